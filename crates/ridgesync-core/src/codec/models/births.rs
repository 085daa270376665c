//! The birth in the key of an item that the receiver does not have.

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::boards::{BoardIndex, BoardModel, BoardRole, Member};
use crate::codec::entropy::numbers::{BitModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::items::{Birth, ItemKey};
use crate::{BoardId, DecodeError};

/// Ids that differ only in this many last bytes were probably created together.
const SERIAL_LENGTH: usize = 2;
/// Further stems replace all earlier ones.
const MAX_STEM_COUNT: usize = 1 << 14;

/// The births of one kind of operation or slot.
#[derive(Default)]
pub struct BirthModel {
    /// Whether it is a task's, and else whether it is a supply's; by the same for the previous birth.
    kinds: [[BitModel; 2]; 3],
    previous_kind: usize,
    generations: UnaryModel<1>,
    /// By the hash of an id without its last bytes, the board of the last such birth.
    boards_by_stem: HashMap<u64, BoardId>,
    is_board_of_stem: BitModel,
    is_own_board: [BitModel; 2],
}

impl BirthModel {
    /// Codes the birth of `key`, whose id both sides have, for a slot on `board`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        ItemKey { id, birth }: ItemKey<'_>,
        board: BoardIndex,
        boards: &mut BoardModel,
    ) -> Result<Birth, DecodeError> {
        let [is_task, is_supply] = &mut self.kinds[self.previous_kind];
        let is_task = is_task.code(coder, birth.board().is_some());
        if !is_task && !is_supply.code(coder, birth != Birth::Unknown) {
            self.previous_kind = 2;
            return Ok(Birth::Unknown);
        }
        self.previous_kind = usize::from(!is_task);
        let generation = self.generations.code(coder, birth.generation().into()) as u32;
        if !is_task {
            return Ok(Birth::Supply { generation });
        }
        let (origin, own_id) = (birth.board().unwrap_or_default(), boards.get_id(board));
        let stem = xxh3_64(&id[..id.len().saturating_sub(SERIAL_LENGTH)]);
        let expected = self.boards_by_stem.get(&stem).copied();
        let origin = match expected {
            Some(expected) if self.is_board_of_stem.code(coder, origin == expected) => expected,
            _ if self.is_own_board[usize::from(expected.is_some())].code(coder, origin == own_id) => own_id,
            _ => {
                let group = boards.find_group(Member::Board(board));
                let index = boards.code(coder, origin, group, BoardRole::Destination)?;
                boards.get_id(index)
            }
        };
        if self.boards_by_stem.len() == MAX_STEM_COUNT {
            self.boards_by_stem.clear();
        }
        self.boards_by_stem.insert(stem, origin);
        Ok(Birth::Task { board: origin, generation })
    }
}
