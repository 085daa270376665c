//! The changes of the whole state that no event records, since they change no durable value.
//!
//! The other mutators outside events are those of the [`Counters`](super::Counters), of save points, and of single fields that
//! last for one run.

use std::sync::Arc;

use super::{Settings, State};

use crate::store::StoreReader;

impl State {
    /// Sets what follows from `settings`, `store` and the durable fields.
    pub fn begin_run(&mut self, settings: Settings, store: &dyn StoreReader) {
        self.settings = settings;
        self.log.set_removal_count(store.get_removal_count());
        self.index_active_boards();
    }

    /// This state and its boards, for a new run on the empty `store`.
    pub fn move_to_empty_store(&self, settings: Settings, store: &dyn StoreReader) -> Self {
        let mut state = Self { counters: self.counters.without_log(), ..self.clone() };
        state.log.clear();
        state.persistence.clear();
        state.remote.restart();
        state.transfers.release_applied();
        state.retention.mark_floor_untrimmed();
        state.relay.restart();
        state.directory.restart();
        state.freshness.restart();
        state.begin_run(settings, store);
        state
    }

    /// Sets what readers need of a flushed state. `converted` becomes the result of [`State::get_client_state`].
    pub fn prepare_view(&mut self, store: &dyn StoreReader, converted: Option<Arc<State>>) {
        self.log.set_removal_count(store.get_removal_count());
        self.converted = converted;
        debug_assert!(
            self.repairs.repaired_boards().is_current(self.boards()),
            "the derived repairs are outdated"
        );
        let boards = self.get_client_state().select_client_boards();
        self.visibility.publish_boards(boards);
    }

    /// See [`AlertLog::read_clock`](crate::alerts::AlertLog::read_clock).
    pub fn read_alert_clock(&mut self, now: crate::Time) -> u64 {
        self.alerts.read_clock(now.monotonic_ms)
    }

    /// Replaces parts of this state by equal parts of `other`.
    pub fn share_memory(&mut self, other: &Self) {
        self.directory.share_names(&other.directory);
        let mut others = Vec::new();
        other.clone().visit_sets(&mut |set| others.push(set.clone()));
        self.visit_sets(&mut |set| {
            if let Some(equal) = others.iter().find(|other| **other == *set) {
                *set = equal.clone();
            }
        });
        let find_slots =
            |board| other.boards().get(&board).or_else(|| Some(&other.snapshots.get_staged(board)?[0].slots));
        self.visibility.share_slots(find_slots);
        self.snapshots.share_slots(find_slots);
    }
}
