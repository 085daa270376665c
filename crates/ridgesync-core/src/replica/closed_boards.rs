//! Leaves the closed boards that a tablet does not keep. `state::replica_set` decides which those are.

use super::Replica;
use crate::delivery::Download;
use crate::items::BoardUpdate;
use crate::state::{Closing, KeepRule, ReplicaSetEvent};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, Time};

impl<S: Store> Replica<S> {
    /// Decides whether this tablet keeps the joining or active ones of `boards` while they are closed. Without this call after
    /// a join, it keeps a board that it lists as closed at the join, or that is closed when it is first shown.
    pub fn set_keep_closed(&mut self, boards: &[BoardId], keep_closed: bool) -> Result<(), StoreError> {
        let rule = if keep_closed { KeepRule::Always } else { KeepRule::Never };
        let replica_set = self.state.active().union(self.state.joining()).difference(self.state.hidden());
        let mut boards = boards.iter().filter(|board| replica_set.contains(**board));
        self.run_staged(|replica| boards.try_for_each(|&board| replica.update_closing(board, Some(rule))))
    }

    /// Makes the closing of `board` follow its slots, under `new_rule` if that is given.
    pub(super) fn update_closing(
        &mut self,
        board: BoardId,
        new_rule: Option<KeepRule>,
    ) -> Result<(), StoreError> {
        let earlier = self.state.replica_set().closings().get_closing(board);
        let mut closing = Closing { rule: new_rule.unwrap_or(earlier.rule), ..earlier };
        if let Some(slots) = self.state.boards().get(&board) {
            let was_open = self.flushed.0.boards().get(&board).is_some_and(|earlier| !earlier.is_closed());
            closing = closing.follow_board(slots, was_open);
        }
        if closing == earlier { Ok(()) } else { self.record(ReplicaSetEvent::ClosingChanged(board, closing)) }
    }

    /// Leaves each closed board that this tablet does not keep, once archives have all of its entries. It waits while a
    /// reopening may be on its way: in a download, among archived entries, held back, or in a replacement. Returns whether
    /// it left any.
    pub(super) fn leave_closed_boards(&mut self, now: Time) -> Result<bool, StoreError> {
        if self.state.role().is_archive() {
            return Ok(false);
        }
        self.apply_board_updates()?;
        let state = &self.state;
        if state.replica_set().closings().list_leaving_boards().next().is_none()
            || state.lacks_archived_entries()
            || !state
                .replacements()
                .select_withheld_boards(&state.replica_set().closings().list_leaving_boards().collect())
                .is_empty()
            || self.downloads.is_open(Download::Other, now)
        {
            return Ok(false);
        }
        // A pinned entry came from an archive, and this device keeps its copy after leaving the board.
        let confirmed = state.archived().union(state.custody().pinned_dots());
        let is_confirmed = |board: &BoardId| {
            state.visibility().board_heads().get(board).is_some_and(|heads| heads.is_subset(&confirmed))
        };
        let mut leave: Vec<BoardId> =
            state.replica_set().closings().list_leaving_boards().filter(is_confirmed).collect();
        if !leave.is_empty() {
            self.store.scan_dots(&state.whole().difference(state.visible()), &mut |entry| {
                for (board, slice) in entry.slices() {
                    if BoardUpdate::from_slice(slice, entry.stamp)
                        .is_some_and(|(_, update)| update.closed == Some(false))
                    {
                        leave.retain(|&other| other != board);
                    }
                }
            })?;
        }
        if leave.is_empty() {
            return Ok(false);
        }
        let leave = BoardSet::from_iter(leave);
        self.repair_boards(&leave)?;
        self.record(ReplicaSetEvent::Changed { join: BoardSet::default(), leave }).map(|()| true)
    }
}
