//! The move state of a slot, if its verdicts do not imply it.

use smallvec::SmallVec;

use super::context::{SharedState, SlotContext};
use super::stamps::{Bounds, StampRole};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, code_tree};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::boards::{BoardRole, Member};
use crate::items::{Location, MoveState};
use crate::{BoardId, DecodeError, Stamp};

const MAX_CANDIDATE_COUNT: usize = 4;

type Key = (Stamp, Option<BoardId>);

/// The models of move states.
#[derive(Default)]
pub struct MoveStateModel {
    flags: [BitModel; 8],
    /// For the last undecided move, the lost move and the winner.
    is_candidate: [[BitModel; MAX_CANDIDATE_COUNT]; 3],
    is_delete: BitModel,
}

impl MoveStateModel {
    /// Codes `source`, the state of a slot with `keys`.
    #[cold]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        source: MoveState,
        (slot, keys): (&SlotContext<'_>, &[Location]),
        state: &mut SharedState,
    ) -> Result<MoveState, DecodeError> {
        coder.set_column(Column::SlotVersions);
        let flags = [source.undecided_through, source.lost_move].map(|stamp| stamp.is_some());
        let flags = flags.into_iter().chain([source.marked_under.is_some()]);
        let flags =
            code_tree(coder, &mut self.flags, flags.fold(0, |bits, flag| bits << 1 | u32::from(flag)), 3);
        let referenced = slot.task.into_iter().flat_map(|task| task.list_keys());
        let mut candidates: SmallVec<[Key; 8]> = keys
            .iter()
            .map(Location::rank)
            .chain(referenced.map(|(board, stamp)| (stamp, Some(board))))
            .collect();
        candidates.sort_unstable_by(|left, right| right.cmp(left));
        candidates.dedup();

        let mut result = MoveState::default();
        let own_board = Some(slot.board_id);
        let stamps = [
            (source.undecided_through, &mut result.undecided_through),
            (source.lost_move, &mut result.lost_move),
        ];
        for (index, (source, result)) in
            stamps.into_iter().enumerate().filter(|(index, _)| flags & 4 >> index != 0)
        {
            let source = source.unwrap_or_default();
            let own_keys = candidates.iter().copied().filter(|(_, board)| *board == own_board);
            *result = Some(match self.code_candidate(coder, index, (source, own_board), own_keys) {
                Some((stamp, _)) => stamp,
                None => state.stamps.code(coder, source, StampRole::Arrival, Bounds::default())?,
            });
        }
        if flags & 1 != 0 {
            let source = source.marked_under.unwrap_or_default();
            result.marked_under = Some(match self.code_candidate(coder, 2, source, candidates.into_iter()) {
                Some(key) => key,
                None => self.code_key(coder, source, slot, state)?,
            });
        }
        Ok(result)
    }

    fn code_candidate<C: Coder>(
        &mut self,
        coder: &mut C,
        index: usize,
        source: Key,
        candidates: impl Iterator<Item = Key>,
    ) -> Option<Key> {
        let mut candidates = candidates.zip(&mut self.is_candidate[index]);
        candidates.find_map(|(key, model)| model.code(coder, key == source).then_some(key))
    }

    fn code_key<C: Coder>(
        &mut self,
        coder: &mut C,
        (stamp, board): Key,
        slot: &SlotContext<'_>,
        SharedState { boards, stamps, .. }: &mut SharedState,
    ) -> Result<Key, DecodeError> {
        let stamp = stamps.code(coder, stamp, StampRole::LosingKey, Bounds::default())?;
        if self.is_delete.code(coder, board.is_none()) {
            return Ok((stamp, None));
        }
        let group = boards.find_group(Member::Board(slot.board));
        let board = boards.code(coder, board.unwrap_or_default(), group, BoardRole::Destination)?;
        Ok((stamp, Some(boards.get_id(board))))
    }
}
