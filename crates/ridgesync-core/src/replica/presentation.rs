//! What a host with a [`Presentation`](crate::Presentation) needs of the staged state.

use super::Replica;
use crate::items::BoardState;
use crate::store::Store;
use crate::{BoardId, Change, ReplicaError, Statements};

impl<S: Store> Replica<S> {
    /// The authority's statements, with the staged ones.
    pub fn get_staged_statements(&self) -> Statements {
        Statements::new(&self.staging.state)
    }

    /// The active `board` as the next commit finds it.
    pub fn read_staged_board(&mut self, board: BoardId) -> Result<BoardState, ReplicaError> {
        self.run_staged(|staging, tasks| tasks.repair.publish_all_repairs(staging))?;
        self.staging.state.get_board(board).cloned()
    }

    /// Stages a change that tells clients of the active boards that they can now read, and of those that they cannot.
    pub fn announce_access(&mut self, replaced_boards: Vec<BoardId>, removed_boards: Vec<BoardId>) {
        if !(replaced_boards.is_empty() && removed_boards.is_empty()) {
            self.staging.push_change(Change { replaced_boards, removed_boards, ..Change::default() });
        }
    }
}
