//! The present values for [`store7`]'s alerts.

use std::sync::Arc;

use super::{convert_items, store7};
use crate::alerts;

impl<const FORMAT: u32> From<store7::AlertLog<FORMAT>> for alerts::AlertLog {
    fn from(stored: store7::AlertLog<FORMAT>) -> Self {
        Self {
            threads: stored
                .threads
                .into_iter()
                .map(|(position, thread)| (position, Arc::new(alerts::Thread::from(thread))))
                .collect(),
            last_positions: stored.last_positions,
            record_count: stored.record_count,
            names: stored.names,
            tombstones: stored.tombstones,
            evicted_threads: stored.evicted_threads.0,
            evicted_acks: stored.evicted_acks.0,
            eviction_count: stored.eviction_count.0,
            evicted_boards: stored.evicted_boards.0,
            runs: convert_items(stored.runs),
            clock_s: stored.clock_s,
            burst_restored_s: stored.burst_restored_s,
            ..Self::default()
        }
    }
}

impl<const FORMAT: u32> From<store7::Thread<FORMAT>> for alerts::Thread {
    fn from(stored: store7::Thread<FORMAT>) -> Self {
        Self {
            id: stored.id,
            content: stored.content,
            origin_s: stored.origin_s,
            records: convert_items(stored.records),
            is_postdated: stored.is_postdated.0,
        }
    }
}

impl From<store7::AlertRecord> for alerts::Record {
    fn from(stored: store7::AlertRecord) -> Self {
        Self { position: stored.position, acknowledger: stored.acknowledger, archive: stored.archive }
    }
}

impl From<store7::LogPosition> for alerts::LogPosition {
    fn from(stored: store7::LogPosition) -> Self {
        Self { run: stored.run, position: stored.position }
    }
}

impl From<store7::AlertEvent> for alerts::AlertEvent {
    fn from(stored: store7::AlertEvent) -> Self {
        Self { run: stored.run, clock_s: stored.clock_s, change: stored.change.into() }
    }
}

impl From<store7::AlertChange> for alerts::AlertChange {
    fn from(stored: store7::AlertChange) -> Self {
        match stored {
            store7::AlertChange::None => Self::None,
            store7::AlertChange::Merged(batch) => Self::Merged(batch),
            store7::AlertChange::Sent(batch) => Self::Sent(batch),
            store7::AlertChange::Removed(threads) => Self::Removed(threads),
            store7::AlertChange::ScopeExtended { renumbered, readmitted } => {
                Self::ScopeExtended { renumbered, readmitted }
            }
            store7::AlertChange::Postdated(ids) => Self::Postdated(ids),
        }
    }
}
