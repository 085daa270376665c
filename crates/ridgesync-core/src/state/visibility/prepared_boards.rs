//! A long step is applied to copies of the boards first, in parts between which local commits can run.

use crate::BoardId;
use crate::items::{BoardMap, BoardState};

/// A part applies about this many bytes, in about 1 ms.
const PART_LENGTH: usize = 48 << 10;

/// For the first boards of a step, a state and the result of applying the step to it.
#[derive(Clone, Debug, Default)]
pub(crate) struct PreparedBoards(Vec<(BoardState, BoardState)>);

impl PreparedBoards {
    /// Prepares the next part of the step's `boards`, and returns whether more remain. `apply_step` takes an
    /// index into `boards`, and returns the bytes that it applied.
    pub(in crate::state) fn extend(
        &mut self,
        states: &BoardMap,
        boards: impl Iterator<Item = BoardId>,
        apply_step: impl Fn(usize, &mut BoardState) -> usize,
    ) -> bool {
        let mut length = 0;
        for (index, board) in boards.enumerate().skip(self.0.len()) {
            if length >= PART_LENGTH {
                return true;
            }
            let before = states.get(&board).cloned().unwrap_or_default();
            let mut after = before.clone();
            length += apply_step(index, &mut after);
            self.0.push((before, after));
        }
        false
    }

    /// Applies the step to its board number `index`. Calls `apply_step` only if `slots` is not as prepared.
    pub(super) fn apply(
        &self,
        index: usize,
        slots: &mut BoardState,
        apply_step: impl FnOnce(&mut BoardState),
    ) {
        match self.0.get(index) {
            Some((before, after)) if before == slots => slots.clone_from(after),
            _ => apply_step(slots),
        }
    }
}
