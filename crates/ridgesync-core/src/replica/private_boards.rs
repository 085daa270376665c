//! Boards that a tablet has created, and that no other device can have written on.
//!
//! A peer that has not heard of a board has neither its history nor a snapshot, so the board would keep the tablet from
//! catching up at that peer. But another device can write on it only after getting its name or a snapshot, or in an entry
//! that follows one of this tablet's on it. Until then every archived entry is covered on the board.
//!
//! A session sends neither before it has delivered [`Delivery::SharedBoards`](crate::Delivery), and its view shows that.

use super::Replica;
use crate::state::LogEvent;
use crate::store::{Store, StoreError};
use crate::types::board_set::Scope;
use crate::{BoardId, DotSet};

impl<S: Store> Replica<S> {
    pub(super) fn mark_private(&mut self, board: BoardId) -> Result<(), StoreError> {
        if !self.state.role().is_archive() {
            self.state.mark_private(board);
        }
        self.cover_private_boards(&DotSet::new())
    }

    /// Covers the archived cut, which has just gained the entries `added`, on the boards that are still private.
    pub(super) fn cover_private_boards(&mut self, added: &DotSet) -> Result<(), StoreError> {
        let state = &self.state;
        let private = state.directory().private_boards().clone();
        if private.is_empty() {
            return Ok(());
        }
        // The entry that renames a board gives its name to every device that stores it, even to one that holds it back.
        let mut shared: Vec<BoardId> =
            private.iter().filter(|board| state.directory().labels().has_updates(*board)).collect();
        let own = state.select_own_dots(added);
        self.store.scan_dots(&own, &mut |entry| shared.extend(entry.slices().map(|(board, _)| board)))?;
        let has_all_slices = own.is_subset(&state.whole().difference(state.notices().applied_write_offs()));
        self.state.mark_shared(&if has_all_slices { shared.into_iter().collect() } else { private });
        let (boards, dots) = (
            self.state.directory().private_boards().clone(),
            self.state.archived().difference(self.state.whole()),
        );
        if boards.is_empty() || dots.is_empty() {
            return Ok(());
        }
        self.record(LogEvent::Covered(Scope::Only(boards), dots))
    }
}
