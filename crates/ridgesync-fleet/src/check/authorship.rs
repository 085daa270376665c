//! The first pass over one device: which entries it wrote, at which record, and when it lost its disk.

use anyhow::{Context, Result, ensure};
use foldhash::{HashMap, HashSet};
use ridgesync_core::{DeviceId, Dot, DotSet, WriterId};

use super::timeline::Timeline;
use crate::history::{Catalog, Commit, CommitResult, Disk, Record, RecordKind};
use crate::scenario::{EventKind, ItemSelector, Operation, Scenario};

/// An operation as it was sent.
#[derive(Clone, Copy)]
pub(super) struct SentOperation<'a> {
    pub item: u32,
    pub operation: &'a Operation,
}

/// A transaction or a repair on the device that wrote it.
pub(super) struct OwnEntry<'a> {
    pub dot: Dot,
    pub at: f64,
    /// The index of the record at which it was written. It follows what the records before that one show.
    pub position: usize,
    /// The index of the record that acknowledged it. A repair has none.
    pub acknowledged_position: Option<usize>,
    /// Empty for a repair, and for a transaction that is written off.
    pub operations: Vec<SentOperation<'a>>,
}

/// An event that sets what a device's disk holds, or can later hold.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DiskEvent {
    Backup,
    Restore,
    Erase,
}

impl DiskEvent {
    pub fn from_record(kind: &RecordKind) -> Option<Self> {
        match kind {
            RecordKind::Backup => Some(Self::Backup),
            RecordKind::Restart { disk: Disk::Restored, .. } => Some(Self::Restore),
            RecordKind::Restart { disk: Disk::Wiped | Disk::Damaged, .. } => Some(Self::Erase),
            _ => None,
        }
    }

    /// Updates the `state` that some pass keeps for a disk, and its `backup`.
    pub fn apply<State: Clone>(
        self,
        state: &mut State,
        backup: &mut Option<State>,
        create_empty: impl FnOnce() -> State,
    ) {
        match self {
            Self::Backup => *backup = Some(state.clone()),
            Self::Restore => *state = backup.clone().unwrap_or_else(create_empty),
            Self::Erase => *state = create_empty(),
        }
    }
}

/// What one device wrote.
#[derive(Default)]
pub(super) struct Authorship<'a> {
    /// In the order of writing.
    pub entries: Vec<OwnEntry<'a>>,
    /// The operations of the commits whose outcome stayed unknown.
    pub uncertain_operations: Vec<SentOperation<'a>>,
    /// The operations of its transactions that an archive wrote off.
    pub written_off_operations: Vec<SentOperation<'a>>,
    /// What this archive wrote off, and when.
    pub write_offs: Vec<(f64, Dot)>,
    /// How long the device keeps archived history, unless that is the default.
    pub retention_s: Option<u64>,
    /// The positions at which the device lost data. Later entries need not follow earlier ones.
    pub loss_positions: Vec<usize>,
    pub disk_events: Vec<(f64, DiskEvent)>,
    /// Unscripted intervals in which the device could not work.
    pub downtimes: Vec<(f64, f64)>,
}

/// Reads and validates every record of `timeline`.
pub(super) fn find_authorship<'a>(
    scenario: &'a Scenario,
    catalog: &Catalog,
    timeline: &Timeline,
) -> Result<Authorship<'a>> {
    let mut scan = Scan { identity: Some(DeviceId(timeline.device as u32)), ..Scan::default() };
    for (position, record) in timeline.validate_records(scenario).enumerate() {
        let name = &scenario.devices[timeline.device].name;
        let result = record.and_then(|record| scan.add_record(scenario, catalog, position, &record));
        result.with_context(|| format!("record {position} in the history of device {name:?}"))?;
    }
    let mut authorship = scan.authorship;
    authorship.entries.sort_by_key(|entry| (entry.position, entry.dot.sequence));
    authorship.uncertain_operations = scan.unknown_commits.into_values().flatten().collect();
    Ok(authorship)
}

/// The operations of `commit`, with the items that its picks selected.
pub(super) fn resolve_commit<'a>(
    scenario: &'a Scenario,
    catalog: &Catalog,
    commit: &Commit,
) -> Vec<SentOperation<'a>> {
    let EventKind::Transaction { operations, .. } = &scenario.events[commit.event].kind else {
        return Vec::new();
    };
    let mut picks = commit.picks.iter();
    let sent = operations.iter().enumerate().filter(|(index, _)| !commit.dropped_operations.contains(index));
    sent.filter_map(|(_, operation)| {
        let item = match &operation.item {
            ItemSelector::Id(id) => catalog.find_item(id),
            ItemSelector::Pick(_) => {
                catalog.get_initial_items(operation.board).start.wrapping_add_signed(*picks.next()?)
            }
        };
        Some(SentOperation { item, operation })
    })
    .collect()
}

#[derive(Default)]
struct Scan<'a> {
    authorship: Authorship<'a>,
    identity: Option<DeviceId>,
    /// The index in `authorship.entries` of each own dot.
    indexes: HashMap<Dot, usize>,
    /// Commits of the running process that its change stream has not listed yet.
    unlisted: HashSet<Dot>,
    /// Writers of earlier processes. Their dots can return from peers, and are not written then.
    retired_writers: HashSet<WriterId>,
    /// The position and the cut of the last restart.
    last_restart: (usize, DotSet),
    unknown_commits: HashMap<usize, Vec<SentOperation<'a>>>,
}

impl<'a> Scan<'a> {
    fn add_record(
        &mut self,
        scenario: &'a Scenario,
        catalog: &Catalog,
        position: usize,
        record: &Record,
    ) -> Result<()> {
        if let Some(event) = DiskEvent::from_record(&record.kind) {
            self.authorship.disk_events.push((record.at, event));
            self.authorship.loss_positions.extend((event != DiskEvent::Backup).then_some(position));
        }
        match &record.kind {
            RecordKind::Identity(id) => self.identity = Some(*id),
            RecordKind::Retention { retention_s } => self.authorship.retention_s = Some(*retention_s),
            RecordKind::WriteOff => {
                self.authorship.write_offs.extend(record.transactions.iter().map(|&dot| (record.at, dot)))
            }
            RecordKind::Downtime { duration_s } => {
                self.authorship.downtimes.push((record.at, record.at + duration_s))
            }
            RecordKind::Change { .. } => {
                record.transactions.iter().for_each(|&dot| self.add_listing(position, record.at, dot))
            }
            RecordKind::Restart { disk, .. } => {
                self.identity = self.identity.filter(|_| *disk != Disk::Wiped);
                self.unlisted.clear();
                self.retired_writers.extend(self.indexes.keys().chain(&record.cut).map(|dot| dot.writer));
                self.last_restart = (position, DotSet::from_prefixes(record.cut.iter().copied()));
            }
            RecordKind::Commit(commit) => {
                self.unknown_commits.remove(&commit.event);
                let operations = resolve_commit(scenario, catalog, commit);
                match commit.result {
                    CommitResult::Accepted => self.add_commit(position, record, operations)?,
                    CommitResult::Unknown => drop(self.unknown_commits.insert(commit.event, operations)),
                    CommitResult::Refused(_) => {}
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn add_listing(&mut self, position: usize, at: f64, dot: Dot) {
        if Some(dot.writer.device()) != self.identity {
            return;
        }
        if self.unlisted.remove(&dot) {
            self.authorship.entries[self.indexes[&dot]].position = position;
        } else if !self.retired_writers.contains(&dot.writer) && !self.indexes.contains_key(&dot) {
            self.add_entry(OwnEntry {
                dot,
                at,
                position,
                acknowledged_position: None,
                operations: Vec::new(),
            });
        }
    }

    fn add_commit(
        &mut self,
        position: usize,
        record: &Record,
        operations: Vec<SentOperation<'a>>,
    ) -> Result<()> {
        let dot = *record.transactions.first().context("an accepted commit has no id")?;
        let identity = *self.identity.get_or_insert(dot.writer.device());
        ensure!(
            dot.writer.device() == identity,
            "transaction {dot} is not of the device's id {}",
            identity.0
        );
        ensure!(!operations.is_empty(), "transaction {dot} has no operation");
        let entry =
            OwnEntry { dot, at: record.at, position, acknowledged_position: Some(position), operations };
        match self.indexes.get(&dot).map(|&index| &mut self.authorship.entries[index]) {
            // The change stream was faster than the answer.
            Some(listed) if listed.operations.is_empty() => {
                *listed = OwnEntry { position: listed.position, ..entry }
            }
            // A repeated request got the first answer.
            Some(first) if std::ptr::eq(first.operations[0].operation, entry.operations[0].operation) => {}
            // The previous process wrote it, and was killed before it could answer or list it.
            None if self.last_restart.1.contains(dot) => {
                self.add_entry(OwnEntry { position: self.last_restart.0, ..entry })
            }
            _ => {
                self.unlisted.insert(dot);
                self.add_entry(entry);
            }
        }
        Ok(())
    }

    fn add_entry(&mut self, entry: OwnEntry<'a>) {
        self.indexes.insert(entry.dot, self.authorship.entries.len());
        self.authorship.entries.push(entry);
    }
}
