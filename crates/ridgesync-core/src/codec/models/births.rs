//! The kind and the generation in the birth of an item.

use crate::BoardId;
use crate::codec::entropy::numbers::{BitModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::items::Birth;

/// The births of one kind of operation or slot, except for their boards.
#[derive(Default)]
pub struct BirthKindModel {
    /// Whether it is a task's, and else whether it is a supply's; by the same for the previous birth.
    kinds: [[BitModel; 2]; 3],
    previous_kind: usize,
    generations: UnaryModel<1>,
}

impl BirthKindModel {
    /// Codes `birth`. A task's birth in the result has `own_board`, and the caller codes the true one.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, birth: Birth, own_board: BoardId) -> Birth {
        let [is_task, is_supply] = &mut self.kinds[self.previous_kind];
        let is_task = is_task.code(coder, birth.board().is_some());
        if !is_task && !is_supply.code(coder, birth != Birth::Unknown) {
            self.previous_kind = 2;
            return Birth::Unknown;
        }
        self.previous_kind = usize::from(!is_task);
        // The usual generation of a translated birth, 2^30, becomes 1.
        let generation =
            (self.generations.code(coder, birth.generation().rotate_left(2).into()) as u32).rotate_right(2);
        if is_task { Birth::Task { board: own_board, generation } } else { Birth::Supply { generation } }
    }
}
