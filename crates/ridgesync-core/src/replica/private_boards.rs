//! Boards that a tablet has created, and that no other device can have written on.
//!
//! A peer that has not heard of a board has neither its history nor a snapshot, so the board would keep the tablet from
//! catching up at that peer. But another device can write on it only after getting its name or a snapshot, or in an entry
//! that follows one of this tablet's on it. Until then every archived entry is covered on the board.
//!
//! A session sends neither before it has delivered [`Delivery::SharedBoards`](crate::Delivery), and its view shows that.

use super::staging::Staging;
use crate::state::LogEvent;
use crate::store::{Store, StoreError};
use crate::types::board_set::Scope;
use crate::{BoardId, DotSet};

pub fn mark_private(staging: &mut Staging<impl Store>, board: BoardId) -> Result<(), StoreError> {
    if !staging.state.role().is_archive() {
        staging.state.mark_private(board);
    }
    cover_private_boards(staging, &DotSet::new())
}

/// Covers the archived cut, which has just gained the entries `added`, on the boards that are still private.
pub fn cover_private_boards(staging: &mut Staging<impl Store>, added: &DotSet) -> Result<(), StoreError> {
    let state = &staging.state;
    let private = state.directory().private_boards().clone();
    if private.is_empty() {
        return Ok(());
    }
    // The entry that renames a board gives its name to every device that stores it, even to one that holds it back.
    let mut shared: Vec<BoardId> =
        private.iter().filter(|board| state.directory().labels().has_updates(*board)).collect();
    let own = state.select_own_dots(added);
    staging.store.scan_dots(&own, &mut |entry| shared.extend(entry.slices().map(|(board, _)| board)))?;
    let has_all_slices = own.is_subset(&state.whole().difference(state.notices().applied_write_offs()));
    staging.state.mark_shared(&if has_all_slices { shared.into_iter().collect() } else { private });
    let (boards, dots) = (
        staging.state.directory().private_boards().clone(),
        staging.state.archived().difference(staging.state.whole()),
    );
    if boards.is_empty() || dots.is_empty() {
        return Ok(());
    }
    staging.record(LogEvent::Covered(Scope::Only(boards), dots))
}
