//! The records that one device stores, numbered in the order in which they have arrived or changed.

use std::sync::Arc;

use foldhash::HashMap;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use super::batch::ThreadPart;
use super::eviction::LIFETIME_S;
use super::{AlertBatch, AlertId, Content, MAX_BURST_COUNT, RecordKey, SEND_INTERVAL_S};
use crate::{BoardId, BoardSet, DeviceId, Scope};

/// A position from before this many runs counts as unknown.
const MAX_RUN_COUNT: usize = 256;

/// The most ids of removed threads that a device remembers.
const MAX_TOMBSTONE_COUNT: usize = 16_384;

/// Names a prefix of one log. No other log has it, nor does a restored disk that has lost a part of that prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    /// A random name of the latest run that had written to the log.
    pub run: [u8; 4],
    pub position: u32,
}

/// An alert or an acknowledgement in its thread.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub position: u32,
    /// `None` for the alert itself.
    pub acknowledger: Option<DeviceId>,
    /// An archive that is known to store it.
    pub archive: Option<DeviceId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Thread {
    pub id: AlertId,
    /// `None` while only acknowledgements have arrived.
    pub content: Option<Arc<Content>>,
    /// The latest time on the log's clock at which the alert can have been sent.
    pub origin_s: i64,
    /// Ascending by position, and not empty.
    pub records: Vec<Record>,
    /// Whether the alert has arrived before its `sent_at_s`, by this device's clock.
    pub is_postdated: bool,
}

/// Cloning is O(1).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AlertLog {
    /// By the position of the last record.
    pub threads: OrdMap<u32, Arc<Thread>>,
    pub last_positions: OrdMap<AlertId, u32>,
    pub record_count: usize,
    pub names: OrdMap<DeviceId, Arc<str>>,
    /// The threads that must not return, each with the time of its removal.
    pub tombstones: OrdMap<AlertId, u64>,
    /// The boards of those of `tombstones` that were evicted. They may return after a join.
    pub evicted_threads: OrdMap<AlertId, BoardSet>,
    /// The threads that were evicted before their alerts arrived, each with the time of its removal.
    pub evicted_acks: OrdMap<AlertId, u64>,
    /// The number of removals of a thread that may return, and for each of their boards the number of the latest.
    pub eviction_count: u32,
    pub evicted_boards: OrdMap<BoardId, u32>,
    /// The last position of each run that has written, oldest first.
    pub runs: Vector<LogPosition>,
    /// The seconds for which the device has been running with alerts. It misses some, and never counts too many.
    pub clock_s: u64,
    /// A reading of the host's monotonic clock in this run, and `clock_s` at that instant.
    #[serde(skip)]
    pub clock_reference: Option<(u64, u64)>,
    /// The time at which the device may send a whole burst again.
    pub burst_restored_s: u64,
}

/// The only way in which a log changes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AlertEvent {
    pub run: [u8; 4],
    pub clock_s: u64,
    pub change: AlertChange,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum AlertChange {
    /// Only the clock advances.
    None,
    Merged(AlertBatch),
    /// Like `Merged`, and counts against the rate limit.
    Sent(AlertBatch),
    /// Each thread, and whether it gets a tombstone.
    Removed(Vec<(AlertId, bool)>),
    /// The threads whose records get new positions, and those that lose their tombstones.
    ScopeExtended {
        renumbered: Vec<AlertId>,
        readmitted: Vec<AlertId>,
    },
    /// See [`Thread::is_postdated`].
    Postdated(Vec<AlertId>),
}

impl Thread {
    pub fn id(&self) -> AlertId {
        self.id
    }

    pub fn content(&self) -> Option<&Arc<Content>> {
        self.content.as_ref()
    }

    pub fn is_postdated(&self) -> bool {
        self.is_postdated
    }

    /// The records after `position`, ascending.
    pub fn list_records(&self, position: u32) -> &[Record] {
        &self.records[self.records.partition_point(|record| record.position <= position)..]
    }

    /// The record of the acknowledgement of `acknowledger`, or with `None` that of the alert.
    pub fn find_record(&self, acknowledger: Option<DeviceId>) -> Option<Record> {
        self.records.iter().find(|record| record.acknowledger == acknowledger).copied()
    }

    pub fn get_key(&self, record: Record) -> RecordKey {
        match record.acknowledger {
            Some(device) => RecordKey::Ack(self.id, device),
            None => RecordKey::Alert(
                self.id,
                self.content.as_ref().map_or((0, 0), |content| content.get_version()),
            ),
        }
    }

    /// Whether the alert names a board of `scope`. Until it has arrived, only an unbounded scope has the thread.
    pub fn is_in_scope(&self, scope: &Scope) -> bool {
        match &self.content {
            Some(content) => !scope.select(&content.boards).is_empty(),
            None => matches!(scope, Scope::Except(_)),
        }
    }

    /// Greater for a thread that is younger.
    pub fn get_recency(&self) -> (i64, (u64, u32)) {
        (self.origin_s, self.content.as_ref().map_or((0, 0), |content| content.get_tick()))
    }

    /// For the author of each acknowledgement, and `None` for the alert, the archive that stores the record.
    pub(super) fn collect_archives(&self) -> HashMap<Option<DeviceId>, Option<DeviceId>> {
        self.records.iter().map(|record| (record.acknowledger, record.archive)).collect()
    }
}

impl AlertLog {
    /// Whether the device stores no thread.
    pub fn is_empty(&self) -> bool {
        self.threads.is_empty()
    }

    pub fn count_threads(&self) -> usize {
        self.threads.len()
    }

    pub fn count_records(&self) -> usize {
        self.record_count
    }

    pub fn get_end(&self) -> LogPosition {
        self.runs.last().copied().unwrap_or_default()
    }

    /// Whether this log continues the one in which `end` was named.
    pub fn has_prefix(&self, end: LogPosition) -> bool {
        end.position == 0
            || self.runs.iter().rev().any(|own| own.run == end.run && own.position >= end.position)
    }

    pub fn get_thread(&self, id: AlertId) -> Option<&Thread> {
        self.threads.get(self.last_positions.get(&id)?).map(|thread| &**thread)
    }

    /// The threads that have a record after `position`, the latest change last.
    pub fn list_threads(&self, position: u32) -> impl DoubleEndedIterator<Item = &Thread> {
        self.threads.range(position.saturating_add(1)..).map(|(_, thread)| &**thread)
    }

    pub fn get_name(&self, device: DeviceId) -> Option<&Arc<str>> {
        self.names.get(&device)
    }

    pub fn list_sent_threads(&self, sender: DeviceId) -> impl Iterator<Item = &Thread> {
        let positions = self.last_positions.range(AlertId::new(sender, 0)..=AlertId::new(sender, u64::MAX));
        positions.map(|(_, position)| &*self.threads[position])
    }

    pub fn count_evictions(&self) -> u32 {
        self.eviction_count
    }

    /// The boards of the threads that were evicted after the first `eviction_count`, and may return.
    pub fn collect_evicted_boards(&self, eviction_count: u32) -> BoardSet {
        let boards = self.evicted_boards.iter().filter(|(_, number)| **number > eviction_count);
        boards.map(|(board, _)| *board).collect()
    }

    /// The threads on `scope` that were evicted with a tombstone.
    pub fn list_evicted(&self, scope: &Scope) -> Vec<AlertId> {
        let threads = self.evicted_threads.iter().filter(|(_, boards)| !scope.select(boards).is_empty());
        threads.map(|(id, _)| *id).collect()
    }

    /// Whether the log would accept the alert `id`.
    pub fn lacks_alert(&self, id: AlertId) -> bool {
        self.get_thread(id).is_none_or(|thread| thread.content.is_none())
            && !self.tombstones.contains_key(&id)
    }

    /// A lower bound on the time since the alert was sent.
    pub fn get_age_s(&self, thread: &Thread) -> u32 {
        (self.clock_s as i64 - thread.origin_s).clamp(0, u32::MAX.into()) as u32
    }

    /// The clock as of the last event.
    pub fn clock_s(&self) -> u64 {
        self.clock_s
    }

    /// The clock for an event at `monotonic_ms`.
    pub fn read_clock(&mut self, monotonic_ms: u64) -> u64 {
        let read = |(reference_ms, reference_s): (u64, u64)| {
            reference_s + monotonic_ms.saturating_sub(reference_ms) / 1_000
        };
        // A recovery moves the clock ahead of its reference.
        self.clock_reference.take_if(|reference| read(*reference) < self.clock_s);
        read(*self.clock_reference.get_or_insert((monotonic_ms, self.clock_s)))
    }

    /// How long after `clock_s` the rate limit allows another alert.
    pub fn get_send_delay_s(&self, clock_s: u64) -> u64 {
        self.burst_restored_s.saturating_sub(clock_s + (MAX_BURST_COUNT - 1) * SEND_INTERVAL_S)
    }

    /// The part of `batch` that would change the log.
    pub fn select_news(&self, mut batch: AlertBatch) -> AlertBatch {
        batch.threads.retain_mut(|part| {
            let Some(thread) = self.get_thread(part.id) else {
                let has_records = part.alert.is_some() || !part.acks.is_empty();
                return has_records && part.age_s < LIFETIME_S && !self.tombstones.contains_key(&part.id);
            };
            let archives = thread.collect_archives();
            let is_news = |author: Option<DeviceId>, archive: Option<DeviceId>| {
                archives.get(&author).is_none_or(|known| known.is_none() && archive.is_some())
            };
            part.acks.retain(|&(device, archive)| is_news(Some(device), archive));
            part.alert.take_if(|(content, archive)| {
                thread.content.as_ref().is_some_and(|known| {
                    match content.get_version().cmp(&known.get_version()) {
                        std::cmp::Ordering::Equal => !is_news(None, *archive),
                        ordering => ordering.is_gt(),
                    }
                })
            });
            part.alert.is_some() || !part.acks.is_empty()
        });
        batch.names.retain(|device, _| !self.names.contains_key(device));
        batch
    }

    pub fn apply_event(&mut self, AlertEvent { run, clock_s, change }: AlertEvent) {
        self.clock_s = self.clock_s.max(clock_s);
        match change {
            AlertChange::None => {}
            AlertChange::Merged(batch) => self.merge_batch(batch, run),
            AlertChange::Sent(batch) => {
                self.burst_restored_s = self.burst_restored_s.max(clock_s) + SEND_INTERVAL_S;
                self.merge_batch(batch, run);
            }
            AlertChange::Removed(ids) => self.remove_threads(ids),
            AlertChange::ScopeExtended { renumbered, readmitted } => {
                for id in renumbered {
                    self.remove_thread(id).into_iter().for_each(|thread| self.insert_thread(thread, 0, run));
                }
                for id in readmitted {
                    self.tombstones.remove(&id);
                    self.evicted_threads.remove(&id).iter().for_each(|boards| self.record_eviction(boards));
                }
            }
            AlertChange::Postdated(ids) => {
                for position in ids.iter().filter_map(|id| self.last_positions.get(id)) {
                    Arc::make_mut(&mut self.threads[position]).is_postdated = true;
                }
            }
        }
    }

    fn record_eviction(&mut self, boards: &BoardSet) {
        self.eviction_count += 1;
        self.evicted_boards.extend(boards.iter().map(|board| (board, self.eviction_count)));
    }

    fn merge_batch(&mut self, batch: AlertBatch, run: [u8; 4]) {
        self.names.extend(batch.names);
        batch.threads.into_iter().for_each(|part| self.merge_part(part, run));
    }

    fn merge_part(&mut self, ThreadPart { id, age_s, alert, mut acks }: ThreadPart, run: [u8; 4]) {
        let origin_s = self.clock_s as i64 - i64::from(age_s);
        let mut thread = self.remove_thread(id).unwrap_or(Thread {
            id,
            content: None,
            origin_s,
            records: Vec::new(),
            is_postdated: false,
        });
        thread.origin_s = thread.origin_s.min(origin_s);
        acks.sort_unstable();
        acks.dedup_by_key(|(device, _)| *device);
        thread.records.retain(|record| match record.acknowledger {
            Some(device) => acks.binary_search_by_key(&device, |(device, _)| *device).is_err(),
            None => alert.is_none(),
        });
        // The earlier acknowledgements of a new alert enter the scopes of its boards only now.
        let unchanged_count =
            if alert.is_some() && thread.content.is_none() { 0 } else { thread.records.len() };
        if let Some((content, archive)) = alert {
            if self.evicted_acks.remove(&id).is_some() {
                self.record_eviction(&content.boards);
            }
            thread.records.insert(unchanged_count, Record { position: 0, acknowledger: None, archive });
            thread.content = Some(content);
        }
        let create_record = |(device, archive)| Record { position: 0, acknowledger: Some(device), archive };
        thread.records.extend(acks.into_iter().map(create_record));
        self.insert_thread(thread, unchanged_count, run);
    }

    /// Gives new positions to the records after the first `unchanged_count`.
    fn insert_thread(&mut self, mut thread: Thread, unchanged_count: usize, run: [u8; 4]) {
        let mut position = self.get_end().position;
        for record in &mut thread.records[unchanged_count..] {
            position += 1;
            record.position = position;
        }
        if self.get_end().run == run {
            self.runs.pop_back();
        } else if self.runs.len() == MAX_RUN_COUNT {
            self.runs.pop_front();
        }
        self.runs.push_back(LogPosition { run, position });
        if let Some(last) = thread.records.last() {
            self.record_count += thread.records.len();
            self.last_positions.insert(thread.id, last.position);
            self.threads.insert(last.position, Arc::new(thread));
        }
    }

    fn remove_thread(&mut self, id: AlertId) -> Option<Thread> {
        let thread = self.threads.remove(&self.last_positions.remove(&id)?)?;
        self.record_count -= thread.records.len();
        Some(Arc::unwrap_or_clone(thread))
    }

    fn remove_threads(&mut self, ids: Vec<(AlertId, bool)>) {
        for (id, has_tombstone) in ids {
            let evicted = self.remove_thread(id).filter(|thread| self.get_age_s(thread) < LIFETIME_S);
            match (evicted.map(|thread| thread.content), has_tombstone) {
                (Some(Some(content)), true) => _ = self.evicted_threads.insert(id, content.boards.clone()),
                (Some(Some(content)), false) => self.record_eviction(&content.boards),
                (Some(None), false) => _ = self.evicted_acks.insert(id, self.clock_s),
                _ => {}
            }
            self.tombstones.extend(has_tombstone.then_some((id, self.clock_s)));
        }
        remove_oldest_ids(&mut self.evicted_acks);
        for id in remove_oldest_ids(&mut self.tombstones) {
            self.evicted_threads.remove(&id);
        }
    }
}

/// Keeps `removal_times` within [`MAX_TOMBSTONE_COUNT`], and returns the ids that it has dropped.
fn remove_oldest_ids(removal_times: &mut OrdMap<AlertId, u64>) -> Vec<AlertId> {
    if removal_times.len() <= MAX_TOMBSTONE_COUNT {
        return Vec::new();
    }
    let mut kept = Vec::from_iter(std::mem::take(removal_times));
    kept.sort_by_key(|(_, removed_s)| std::cmp::Reverse(*removed_s));
    let dropped = kept.split_off(MAX_TOMBSTONE_COUNT * 15 / 16);
    *removal_times = kept.into_iter().collect();
    dropped.into_iter().map(|(id, _)| id).collect()
}
