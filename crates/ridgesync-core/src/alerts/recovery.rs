//! The second copy of a log: every alert, this device's acknowledgements, and those of the alerts that it has sent. Meetings
//! return the other acknowledgements.

use serde::{Deserialize, Serialize};

use super::eviction::LIFETIME_S;
use super::{AlertBatch, AlertChange, AlertEvent, AlertLog, BatchBuilder, Record, Thread};
use crate::DeviceId;

/// The second copy follows the log's clock in steps of this length, so that a recovery returns no expired alert.
const CLOCK_STEP_S: u64 = 3_600;

/// One record has about this many bytes at most, which bounds what one damaged byte destroys.
const MAX_RECORD_LENGTH: usize = 4 << 10;

/// Records of a log, with their ages at `clock_s`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirroredAlerts {
    clock_s: u64,
    #[serde(with = "serde_bytes")]
    batch: Vec<u8>,
}

impl AlertLog {
    /// What the log `copy` of `device` lacks of the second copy of this one.
    pub fn list_mirrored_records(&self, copy: &Self, device: DeviceId) -> Vec<MirroredAlerts> {
        let position = if self.has_prefix(copy.get_end()) { copy.get_end().position } else { 0 };
        let is_mirrored = |thread: &Thread, record: Record| {
            thread.id().sender() == device || record.acknowledger.is_none_or(|author| author == device)
        };
        let mut batches = self.collect_missing(copy, position, is_mirrored);
        if batches.is_empty() && self.clock_s() / CLOCK_STEP_S > copy.clock_s() / CLOCK_STEP_S {
            batches.push(AlertBatch::default());
        }
        batches
            .iter()
            .map(|batch| MirroredAlerts { clock_s: self.clock_s(), batch: batch.encode() })
            .collect()
    }

    /// Adds `mirrored` to a log that is built from a second copy. No device has a prefix of that log.
    pub fn insert_mirrored(&mut self, MirroredAlerts { clock_s, batch }: MirroredAlerts) {
        let batch = self.select_news(AlertBatch::decode(&batch).unwrap_or_default());
        self.apply_event(AlertEvent { run: [0; 4], clock_s, change: AlertChange::Merged(batch) });
    }

    /// What `damaged` lacks of this log, which is built from a second copy.
    pub fn list_recovered_batches(&self, damaged: &Self) -> Vec<AlertBatch> {
        let is_alive =
            |thread: &Thread, _| u64::from(self.get_age_s(thread)) + CLOCK_STEP_S < u64::from(LIFETIME_S);
        self.collect_missing(damaged, 0, is_alive)
    }

    /// The records after `position` that `is_selected` accepts and `other` lacks.
    fn collect_missing(
        &self,
        other: &Self,
        position: u32,
        is_selected: impl Fn(&Thread, Record) -> bool,
    ) -> Vec<AlertBatch> {
        let create_builder = || BatchBuilder::new(self, &|_| false);
        let (mut batches, mut builder) = (Vec::new(), create_builder());
        for thread in self.list_threads(position) {
            let mut known = None;
            for &record in thread.list_records(position).iter().filter(|record| is_selected(thread, **record))
            {
                let collect_known =
                    || other.get_thread(thread.id()).map(Thread::collect_archives).unwrap_or_default();
                if !known.get_or_insert_with(collect_known).contains_key(&record.acknowledger) {
                    builder.push_record(thread, record);
                }
                if builder.estimate_length() >= MAX_RECORD_LENGTH {
                    batches.push(std::mem::replace(&mut builder, create_builder()).finish());
                }
            }
        }
        batches.extend(Some(builder.finish()).filter(|batch| !batch.is_empty()));
        batches
    }
}
