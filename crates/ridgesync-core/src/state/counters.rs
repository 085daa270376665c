//! The values that change with most events. Each journal record holds them whole, so they have no events.

use serde::{Deserialize, Serialize};

use super::State;
use crate::types::clock::Clock;
use crate::types::serialization::compute_hash;
use crate::{Change, Cursor, DotSet, Stamp};

/// Invariant: the clock exceeds or equals every stamp that this device has shown or issued, and the cursor names what it shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counters {
    clock: Clock,
    cursor: Cursor,
    /// The stored entries of other devices that touch no board of the replica set.
    foreign_bytes: u64,
    /// The share of `foreign_bytes` that is visible and not archived, and so cannot be evicted.
    custody_bytes: u64,
    repair_count: u64,
}

impl Counters {
    pub fn new(
        clock: Clock,
        cursor: Cursor,
        [foreign_bytes, custody_bytes]: [u64; 2],
        repair_count: u64,
    ) -> Self {
        Self { clock, cursor, foreign_bytes, custody_bytes, repair_count }
    }

    getters! { clock: Clock, cursor: Cursor, foreign_bytes: u64, custody_bytes: u64, repair_count: u64, }

    pub fn latest_stamp(&self) -> Stamp {
        self.clock.latest
    }

    /// The counters of the same boards over an empty log.
    pub(super) fn without_log(self) -> Self {
        Self { foreign_bytes: 0, custody_bytes: 0, ..self }
    }

    pub(super) fn add_custody_bytes(&mut self, byte_count: u64) {
        self.custody_bytes += byte_count;
    }

    /// Takes the values of the journal record whose events have just been replayed.
    pub(super) fn finish_replay(&mut self, recorded: Self) {
        // The log can hold more dependencies now than at first, and so lead to heads with later stamps.
        let latest = self.clock.latest;
        *self = recorded;
        self.clock.observe(latest);
    }
}

impl State {
    /// Makes every later stamp of this device exceed `stamp`.
    pub fn observe_stamp(&mut self, stamp: Stamp) {
        self.counters.clock.observe(stamp);
    }

    /// See [`Clock::issue_stamp`].
    pub fn issue_stamp(&mut self, wall_s: u64) -> Stamp {
        self.counters.clock.issue_stamp(wall_s)
    }

    /// See [`Clock::issue_successor`].
    pub fn issue_successor(&mut self) -> Stamp {
        self.counters.clock.issue_successor()
    }

    /// Moves the cursor past `change`, which led to this state. The previous state and the transactions determine the
    /// boards, except for the replaced ones, which the cut and the write-offs determine.
    pub fn advance_cursor(&mut self, change: &Change) -> Cursor {
        let source = (!change.replaced_boards.is_empty())
            .then(|| [&**self.visible(), &self.notices.collect_write_offs()].map(DotSet::compute_hash));
        let cursor = &mut self.counters.cursor;
        let transactions = (&change.transactions, &change.earlier_transactions);
        let summary = (*cursor, transactions, &change.replaced_boards, source, &change.removed_boards);
        *cursor = Cursor { change_count: cursor.change_count + 1, digest: compute_hash(&summary) as u32 };
        *cursor
    }

    pub fn count_repairs(&mut self, slot_count: usize) {
        self.counters.repair_count += slot_count as u64;
    }

    /// Accounts for entries that have become relay data, and for those that no longer are.
    pub fn adjust_foreign_bytes(&mut self, added_bytes: u64, removed_bytes: u64) {
        self.counters.foreign_bytes =
            (self.counters.foreign_bytes + added_bytes).saturating_sub(removed_bytes);
    }

    /// Accounts for visible entries that have been archived or pinned.
    pub fn release_custody_bytes(&mut self, byte_count: u64) {
        self.counters.custody_bytes = self.counters.custody_bytes.saturating_sub(byte_count);
    }

    /// Takes the results of a scan of the whole log.
    pub(super) fn reset_foreign_bytes(&mut self, custody_bytes: u64, relay_bytes: u64) {
        (self.counters.custody_bytes, self.counters.foreign_bytes) =
            (custody_bytes, custody_bytes + relay_bytes);
    }
}
