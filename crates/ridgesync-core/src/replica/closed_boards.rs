//! Decides when a tablet leaves a board that was closed while it stored it.

use super::Replica;
use crate::delivery::Download;
use crate::items::BoardUpdate;
use crate::state::Event;
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, Stamp, Time};

impl<S: Store> Replica<S> {
    /// Notes the time of the joins that users have requested since the last call. Returns whether there were any.
    pub(super) fn date_joins(&mut self, now: Time) -> Result<bool, StoreError> {
        if self.state.added.undated_joins.is_empty() {
            return Ok(false);
        }
        self.record(Event::JoinsDated { wall_s: now.wall_s }).map(|()| true)
    }

    /// Whether the closing of `board` with `closed_stamp`, which is about to be shown, came after this tablet's join. A join
    /// can bring an outdated, open copy of a closed board, so the clocks decide until the tablet has an archive's
    /// state from after the join.
    pub(super) fn is_closed_after_join(&self, board: BoardId, closed_stamp: Stamp) -> bool {
        let was_open = self.flushed.0.boards.get(&board).is_some_and(|earlier| !earlier.is_closed());
        let joined_s = self.state.added.join_times_s.get(&board);
        was_open
            && !self.state.is_archive
            && joined_s.is_none_or(|&joined_s| closed_stamp.seconds() > joined_s)
    }

    /// Stops consulting the clocks for `boards`, whose state is known to be no older than their join.
    pub(super) fn confirm_joins(
        &mut self,
        boards: impl IntoIterator<Item = BoardId>,
    ) -> Result<(), StoreError> {
        let boards: BoardSet =
            boards.into_iter().filter(|board| self.state.added.join_times_s.contains_key(board)).collect();
        if boards.is_empty() { Ok(()) } else { self.record(Event::JoinsConfirmed(boards)) }
    }

    /// Confirms the joins of the boards that are open after a meeting with an archive or a gateway. Call it once that has
    /// been applied. A gateway's copy counts only if its age is no older than the join.
    fn confirm_open_joins(&mut self) -> Result<(), StoreError> {
        if !std::mem::take(&mut self.state.volatile.can_confirm_joins) {
            return Ok(());
        }
        let is_open = |board: &BoardId| {
            !self.state.added.rejoined_boards.contains(*board)
                && self.state.boards.get(board).is_some_and(|slots| !slots.is_closed())
        };
        let archive_meetings = self.state.meetings.values().filter(|(_, is_archive)| *is_archive);
        let current_s = (archive_meetings.map(|(met_s, _)| *met_s))
            .chain(self.state.get_current_age().map(|age| age.time_s))
            .max();
        let joins =
            self.state.added.join_times_s.iter().filter(|(_, joined_s)| Some(**joined_s) <= current_s);
        self.confirm_joins(Vec::from_iter(joins.map(|(board, _)| *board).filter(is_open)))
    }

    /// Leaves each board that was closed while this tablet stored it, once archives have all of its entries. It waits while a
    /// reopening may be on its way: in a download, among archived entries, held back, or in a replacement. Returns whether
    /// it left any.
    pub(super) fn leave_closed_boards(&mut self, now: Time) -> Result<bool, StoreError> {
        if self.state.is_archive {
            return Ok(false);
        }
        self.apply_board_updates()?;
        self.confirm_open_joins()?;
        let state = &self.state;
        if state.closing_boards.is_empty()
            || state.lacks_archived_entries()
            || !state.select_withheld_boards(&state.closing_boards).is_empty()
            || self.downloads.is_open(Download::Other, now)
        {
            return Ok(false);
        }
        // A pinned entry came from an archive, and this device keeps its copy after leaving the board.
        let confirmed = state.archived.union(&state.pinned_dots);
        let is_confirmed =
            |board: &BoardId| state.board_heads.get(board).is_some_and(|heads| heads.is_subset(&confirmed));
        let mut leave: Vec<BoardId> = state.closing_boards.iter().filter(is_confirmed).collect();
        if !leave.is_empty() {
            self.store.scan_dots(&state.whole.difference(&state.visible), &mut |entry| {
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
        self.record(Event::ReplicaSetChanged { join: BoardSet::default(), leave }).map(|()| true)
    }
}
