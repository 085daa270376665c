//! A device without boards of its own that meets an archive is a gateway. It keeps the boards of the tablets that it
//! meets as hidden active boards, so that it can serve them as an archive does.
//!
//! Those boards are a cache within the relay budget. A gateway writes no repairs, and where a tablet would replace its
//! boards by snapshots, it drops them and joins each again.

use super::Replica;
use crate::state::Event;
use crate::store::{Store, StoreError};
use crate::{BoardSet, Time};

impl<S: Store> Replica<S> {
    /// Makes a gateway's boards those that its neighbors need. Returns whether that changed any.
    pub(super) fn update_gateway_boards(&mut self, now: Time) -> Result<bool, StoreError> {
        let state = &self.state;
        let cached = state.active.union(&state.joining);
        if state.is_archive
            || state.volatile.relay_budget_bytes == 0 && cached.is_empty()
            || !(state.is_gateway() || cached.is_empty())
        {
            return Ok(false);
        }
        let is_recent_archive = |(met_s, is_archive): &(u64, bool)| {
            *is_archive && met_s.abs_diff(now.wall_s) < self.config.retention_s
        };
        let mut needed =
            state.neighborhood.get_boards(0).union(&state.neighborhood.collect_requested_boards());
        if state.needs_rebase() || !state.meetings.values().any(is_recent_archive) {
            needed = BoardSet::default();
        }
        let leave = cached.difference(&needed).union(&state.select_excess_boards());
        let join = needed.difference(&cached);
        if join.is_empty() && leave.is_empty() {
            return Ok(false);
        }
        self.measured_update_count = None;
        self.record(Event::GatewayBoardsChanged { join, leave }).map(|()| true)
    }

    /// Ends the role, before the device gets a board of its own.
    pub(super) fn drop_gateway_boards(&mut self) -> Result<(), StoreError> {
        if self.state.is_gateway() {
            self.measured_update_count = None;
            self.record(Event::GatewayBoardsChanged {
                join: BoardSet::default(),
                leave: self.state.hidden.clone(),
            })?;
        }
        Ok(())
    }

    /// Counts the boards and snapshots that only other devices need against the relay budget, if they may have changed.
    pub(super) fn measure_cached_boards(&mut self) {
        let state = &mut self.state;
        if self.measured_update_count.replace(state.volatile.update_count)
            == Some(state.volatile.update_count)
        {
            return;
        }
        let active = state.boards.values().take_while(|_| state.is_gateway());
        state.volatile.cached_bytes = state.snapshots.count_staged_bytes(&state.collect_cached_boards())
            + active.map(|slots| slots.count_bytes()).sum::<u64>();
    }
}
