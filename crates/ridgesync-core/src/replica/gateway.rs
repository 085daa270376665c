//! A device without boards of its own that meets an archive is a gateway. It keeps the boards of the tablets that it
//! meets as hidden active boards, so that it can serve them as an archive does.
//!
//! Those boards are a cache within the relay budget, and a gateway writes no repairs. A stale gateway goes on serving its
//! boards until snapshots replace them.

use super::Replica;
use crate::state::{Event, State};
use crate::store::{Store, StoreError};
use crate::{BoardSet, Time};

impl State {
    /// Whether this is a gateway whose boards wait for snapshots.
    pub fn is_stale_gateway(&self) -> bool {
        self.is_gateway() && !self.active.is_empty() && self.needs_rebase()
    }

    /// Those of the `needed` boards that a stale gateway keeps or joins.
    fn select_stale_gateway_boards(&self, needed: &BoardSet) -> BoardSet {
        // A later snapshot cannot become active beside the stale boards. The gateway carries it like any relay for the
        // device that has requested it.
        let replaced = self.snapshots.get_complete_boards().difference(&self.find_stale_snapshots());
        let carried =
            self.neighborhood.collect_requested_boards().difference(&self.active.difference(&replaced));
        // The replacements of the active boards need as much memory again.
        if self.volatile.cached_bytes <= self.get_max_cached_bytes() / 2 {
            needed.difference(&carried)
        } else {
            needed.difference(&carried).intersection(&self.hidden)
        }
    }
}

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
        // Activation would consume the snapshot of a board that this device has left, which can be the last one.
        needed = needed.difference(&state.snapshots.retained.keys().copied().collect());
        // Without an archive it joins no board. Those that it has can be the only state that reaches their tablets.
        if !state.meetings.values().any(is_recent_archive) {
            needed = needed.intersection(&state.active);
        }
        if state.shows_written_off() {
            needed = BoardSet::default();
        } else if state.needs_rebase() {
            needed = state.select_stale_gateway_boards(&needed);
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
