//! The conflicts that users have yet to review.

use std::collections::HashSet;
use std::ops::RangeBounds;

use crate::items::{Conflict, ConflictId};
use crate::state::State;
use crate::{BoardId, ReplicaError, View};

impl View {
    /// The open conflicts on `board`, ascending by item id.
    pub fn list_conflicts(&self, board: BoardId) -> Result<Vec<Conflict>, ReplicaError> {
        self.get_board(board)?;
        Ok(self.list_open_conflicts(board..=board).map(|(.., conflict)| conflict).collect())
    }

    /// The conflicts on the active boards in `boards` that none of those has accepted, ascending by board and item
    /// id. Each board that was involved records a superseded move, and only the first lists it.
    pub fn list_open_conflicts(
        &self,
        boards: impl RangeBounds<BoardId> + Clone,
    ) -> impl Iterator<Item = (ConflictId, BoardId, Conflict)> {
        let accepted =
            self.boards().range(boards.clone()).flat_map(|(_, slots)| slots.list_accepted_conflicts());
        let mut omitted: HashSet<_> = accepted.collect();
        self.0.list_recorded_conflicts(boards).filter(move |(id, ..)| omitted.insert(*id))
    }
}

impl State {
    /// The conflicts on the active boards in `boards`, accepted or not. A board keeps its record of a superseded
    /// move for good, so the move is left out once the task is known to have left the board that won.
    pub fn list_recorded_conflicts(
        &self,
        boards: impl RangeBounds<BoardId>,
    ) -> impl Iterator<Item = (ConflictId, BoardId, Conflict)> {
        let shown = self.boards.range(boards).filter(|(board, _)| !self.hidden.contains(**board));
        shown.flat_map(move |(&board, slots)| {
            let mut conflicts = slots.list_conflicts(board);
            conflicts.retain(|conflict| match conflict {
                Conflict::SupersededMove { item, winner: Some(winner), .. } => {
                    self.boards.get(winner).is_none_or(|other| other.get_slot(item.as_bytes()).is_some())
                }
                _ => true,
            });
            if self.get_label(board).has_edits_after_close {
                conflicts.extend(slots.list_edits_after_close());
                conflicts.sort_by(|left, right| left.item().cmp(right.item()));
            }
            conflicts.into_iter().map(move |conflict| (conflict.compute_id(board), board, conflict))
        })
    }
}
