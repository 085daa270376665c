//! Bounds a log by the age of its threads, and by their number.

use std::collections::BTreeMap;

use super::{AlertId, AlertLog, Thread};
use crate::{DeviceId, Scope};

/// A thread is removed at this age.
pub(crate) const LIFETIME_S: u32 = 30 * 86_400;

/// The most threads, and the most records in all of them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Capacity {
    pub thread_count: usize,
    pub record_count: usize,
}

impl Capacity {
    pub const TABLET: Self = Self { thread_count: 4_096, record_count: 1 << 18 };
    pub const ARCHIVE: Self = Self { thread_count: 65_536, record_count: 1 << 22 };
}

impl AlertLog {
    /// The threads whose lifetime has ended at `clock_s`. Each gets a tombstone, since a device that was switched off
    /// takes it for younger.
    pub fn list_expired(&self, clock_s: u64) -> Vec<(AlertId, bool)> {
        let elapsed_s = clock_s - self.clock_s();
        let is_expired =
            |thread: &&Thread| u64::from(self.get_age_s(thread)) + elapsed_s >= LIFETIME_S.into();
        self.list_threads(0).filter(is_expired).map(|thread| (thread.id(), true)).collect()
    }

    pub fn exceeds_capacity(&self, capacity: Capacity) -> bool {
        self.count_threads() > capacity.thread_count || self.count_records() > capacity.record_count
    }

    /// The threads without which the log has a sixteenth of `capacity` free.
    ///
    /// Those that `device` only relays go before those on `own_scope`, and archived ones before the others. Among equals,
    /// the sender with the most threads loses its oldest, so one sender cannot displace the alerts of the others.
    pub fn list_excess(
        &self,
        capacity: Capacity,
        device: DeviceId,
        own_scope: &Scope,
    ) -> Vec<(AlertId, bool)> {
        let mut threads = Vec::from_iter(self.list_threads(0));
        threads.sort_by_key(|thread| std::cmp::Reverse(thread.get_recency()));
        let mut younger_counts = BTreeMap::<(DeviceId, bool), usize>::new();
        let mut ranked: Vec<_> = (threads.into_iter())
            .map(|thread| {
                let (sender, records) = (thread.id().sender(), thread.list_records(0));
                let is_listed = sender == device || thread.is_in_scope(own_scope);
                let mut unarchived = records.iter().filter(|record| record.archive.is_none());
                let is_unarchived = unarchived.clone().next().is_some();
                let is_last_copy = unarchived.any(|record| record.acknowledger.unwrap_or(sender) == device);
                let younger_count = younger_counts.entry((sender, is_listed)).or_default();
                *younger_count += 1;
                let rank = (is_listed, is_last_copy, is_unarchived && !is_listed);
                (rank, std::cmp::Reverse(*younger_count), thread.get_recency(), thread.id(), records.len())
            })
            .collect();
        ranked.sort_unstable();
        let (mut thread_count, mut record_count, mut excess) =
            (self.count_threads(), self.count_records(), Vec::new());
        for ((is_listed, ..), _, _, id, length) in ranked {
            if thread_count <= capacity.thread_count * 15 / 16
                && record_count <= capacity.record_count * 15 / 16
            {
                break;
            }
            (thread_count, record_count) = (thread_count - 1, record_count - length);
            // A relayed thread must be able to return after a join.
            excess.push((id, is_listed));
        }
        excess
    }
}
