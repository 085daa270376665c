//! The part of the state that entries do not determine. A host keeps a second copy of it, as a list of records.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};

use super::mirrored_heads::{CommitHeads, MirroredHeads};
use super::{Closing, State, StoredReport};
use crate::alerts::AlertLog;
use crate::{BoardId, BoardSet, DeviceId, DotRange, DotSet, Notice, SignedNotice};

/// What a tablet keeps of a board. The variant order is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Membership {
    /// The board is in the replica set.
    Member,
    /// It was left, but the tablet still receives and repairs it.
    Hidden,
    /// It was left, and the tablet may have its only snapshot.
    Retained,
    /// Nothing.
    Absent,
}

/// One change of a [`RecoveryState`]. The variant order is part of the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecoveryRecord {
    /// A revocation or a write-off.
    Notice(SignedNotice),
    /// A board of this device, or on an archive any board.
    Name {
        /// The board.
        board: BoardId,
        /// Its name.
        name: String,
        /// Whether the name comes from the board's creation, so that no earlier state has an entry on it.
        is_new: bool,
    },
    /// Replaces the board's earlier membership.
    Membership(BoardId, Membership),
    /// An archive's entries that this device must not evict.
    Pinned(DotRange),
    /// Alerts and acknowledgements.
    Alerts(crate::MirroredAlerts),
    /// Replaces what a tablet does when the board is closed, and whether it has left the board by itself.
    Closing(BoardId, MirroredClosing),
    /// An archive's latest meeting with a device: its wall time, and whether that device is an archive.
    Meeting(DeviceId, (u64, bool)),
    /// The latest report of a device that an archive has.
    Report(Box<MirroredReport>),
    /// A board that this tablet has created may have shown a write of another device.
    ForeignWrite(BoardId),
    /// The heads of a tablet's boards before an own entry that has dependencies. No state has it, so it is written only once.
    BoardHeads(MirroredHeads),
}

/// The content of a [`RecoveryRecord::Closing`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirroredClosing(Closing);

/// The content of a [`RecoveryRecord::Report`]. It lacks the device's boards, which are unknown until its next report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirroredReport(StoredReport);

/// The part of a replica's state that its entries do not determine, collected from [`RecoveryRecord`]s.
#[derive(Clone, Debug, Default)]
pub struct RecoveryState {
    pub(crate) notices: OrdMap<Notice, SignedNotice>,
    pub(crate) names: OrdMap<BoardId, Arc<str>>,
    /// The keys of `names`.
    pub(crate) directory: BoardSet,
    /// The members of `directory` whose record has `is_new`.
    pub(crate) new_boards: BoardSet,
    /// The boards with each [`Membership`]. They are disjoint, and a board without a record is in none.
    pub(crate) members: BoardSet,
    pub(crate) hidden: BoardSet,
    pub(crate) retained: BoardSet,
    pub(crate) absent: BoardSet,
    pub(crate) foreign_written_boards: BoardSet,
    pub(crate) commit_heads: CommitHeads,
    pub(crate) pinned_dots: DotSet,
    pub(crate) alerts: AlertLog,
    /// A board without a record is missing, and one whose record has the default is not.
    pub(crate) closings: OrdMap<BoardId, Closing>,
    pub(crate) meetings: OrdMap<DeviceId, (u64, bool)>,
    pub(crate) reports: OrdMap<DeviceId, StoredReport>,
}

impl RecoveryState {
    /// The boards that have a name.
    pub fn get_directory(&self) -> &BoardSet {
        &self.directory
    }

    /// The boards of which the device keeps anything.
    pub(crate) fn collect_stored_boards(&self) -> BoardSet {
        self.members.union(&self.hidden).union(&self.retained)
    }
}

impl FromIterator<RecoveryRecord> for RecoveryState {
    fn from_iter<I: IntoIterator<Item = RecoveryRecord>>(records: I) -> Self {
        let (mut notices, mut names) = (OrdMap::new(), OrdMap::<BoardId, Arc<str>>::new());
        let (mut new_boards, mut memberships, mut pinned) = (Vec::new(), BTreeMap::new(), Vec::new());
        let (mut alerts, mut foreign_written_boards) = (AlertLog::default(), Vec::new());
        let (mut closings, mut meetings, mut reports) = (OrdMap::new(), OrdMap::new(), OrdMap::new());
        let mut commit_heads = CommitHeads::default();
        for record in records {
            match record {
                RecoveryRecord::Notice(signed) => drop(notices.insert(signed.notice.clone(), signed)),
                RecoveryRecord::Name { board, name, is_new } => {
                    names.insert(board, name.into());
                    new_boards.extend(is_new.then_some(board));
                }
                RecoveryRecord::Membership(board, membership) => drop(memberships.insert(board, membership)),
                RecoveryRecord::ForeignWrite(board) => foreign_written_boards.push(board),
                RecoveryRecord::BoardHeads(heads) => commit_heads.apply_record(heads),
                RecoveryRecord::Pinned(range) => pinned.push(range),
                RecoveryRecord::Alerts(mirrored) => alerts.insert_mirrored(mirrored),
                RecoveryRecord::Closing(board, closing) => drop(closings.insert(board, closing.0)),
                RecoveryRecord::Meeting(peer, meeting) => drop(meetings.insert(peer, meeting)),
                RecoveryRecord::Report(stored) => drop(reports.insert(stored.0.report.device, stored.0)),
            }
        }
        let select_boards = |membership| {
            memberships.iter().filter(|(_, other)| **other == membership).map(|(board, _)| *board).collect()
        };
        Self {
            notices,
            directory: names.keys().copied().collect(),
            names,
            new_boards: new_boards.into_iter().collect(),
            members: select_boards(Membership::Member),
            hidden: select_boards(Membership::Hidden),
            retained: select_boards(Membership::Retained),
            absent: select_boards(Membership::Absent),
            foreign_written_boards: foreign_written_boards.into_iter().collect(),
            commit_heads,
            pinned_dots: pinned.into_iter().collect(),
            alerts,
            closings,
            meetings,
            reports,
        }
    }
}

impl State {
    pub fn collect_recovery_state(&self) -> RecoveryState {
        let mut state = RecoveryState {
            notices: self.notices.all().clone(),
            names: self.directory.names().clone(),
            directory: self.directory.boards().clone(),
            foreign_written_boards: self.visibility.foreign_written_boards().clone(),
            pinned_dots: self.custody.pinned_dots().clone(),
            alerts: self.alerts.clone(),
            ..RecoveryState::default()
        };
        if self.role.is_archive() {
            state.meetings = self.freshness.meetings().clone();
            state.reports = self.freshness.reports().clone();
        } else {
            state.closings = self.replica_set.closings().get_all().clone();
            // A gateway's boards are a cache.
            let stored = if self.role.is_gateway() {
                BoardSet::default()
            } else {
                self.active().union(self.joining())
            };
            state.new_boards = self.directory.unshared_boards().clone();
            state.members = stored.difference(self.hidden());
            state.hidden = stored.intersection(self.hidden());
            state.retained =
                self.snapshots.retained().keys().copied().collect::<BoardSet>().difference(&stored);
        }
        state
    }

    /// The records of the changes since `previous`. Most flushes have none, which takes no set operation to find.
    pub fn list_recovery_changes(&self, previous: &Self) -> Vec<RecoveryRecord> {
        let is_unchanged = self.notices.all().ptr_eq(previous.notices.all())
            && self.directory.names().ptr_eq(previous.directory.names())
            && self.snapshots.retained().ptr_eq(previous.snapshots.retained())
            && [self.active(), self.joining(), self.hidden()]
                == [previous.active(), previous.joining(), previous.hidden()]
            && self.replica_set.closings().get_all().ptr_eq(previous.replica_set.closings().get_all())
            && self.visibility.foreign_written_boards() == previous.visibility.foreign_written_boards()
            && self.custody.pinned_dots() == previous.custody.pinned_dots();
        if is_unchanged {
            let contacts =
                self.list_contact_records(previous.freshness.meetings(), previous.freshness.reports());
            [self.list_alert_records(&previous.alerts), contacts].concat()
        } else {
            self.list_recovery_records(&previous.collect_recovery_state())
        }
    }

    /// The records that bring `copy` to this state.
    pub fn list_recovery_records(&self, copy: &RecoveryState) -> Vec<RecoveryRecord> {
        let state = self.collect_recovery_state();
        let notices = state.notices.values().filter(|signed| !copy.notices.contains_key(&signed.notice));
        let mut records: Vec<_> = notices.cloned().map(RecoveryRecord::Notice).collect();
        for board in state.directory.difference(&copy.directory).iter() {
            if self.role.is_archive() || board.creator() == self.device {
                let (name, is_new) = (state.names[&board].to_string(), state.new_boards.contains(board));
                records.push(RecoveryRecord::Name { board, name, is_new });
            }
        }
        for (boards, membership) in [
            (state.members.difference(&copy.members), Membership::Member),
            (state.hidden.difference(&copy.hidden), Membership::Hidden),
            (state.retained.difference(&copy.retained), Membership::Retained),
            (copy.collect_stored_boards().difference(&state.collect_stored_boards()), Membership::Absent),
        ] {
            records.extend(boards.iter().map(|board| RecoveryRecord::Membership(board, membership)));
        }
        let foreign_written = state.foreign_written_boards.difference(&copy.foreign_written_boards);
        records.extend(foreign_written.iter().map(RecoveryRecord::ForeignWrite));
        records.extend(state.pinned_dots.difference(&copy.pinned_dots).ranges().map(RecoveryRecord::Pinned));
        records.extend(self.list_alert_records(&copy.alerts));
        for (board, closing) in list_changed_values(&copy.closings, &state.closings) {
            let closing = closing.copied().unwrap_or_default();
            if closing != copy.closings.get(&board).copied().unwrap_or_default() {
                records.push(RecoveryRecord::Closing(board, MirroredClosing(closing)));
            }
        }
        records.extend(self.list_contact_records(&copy.meetings, &copy.reports));
        records
    }

    /// The records that bring `meetings` and `reports` to those of an archive. On a tablet they say how fresh its boards are,
    /// which a recovery can change.
    fn list_contact_records(
        &self,
        meetings: &OrdMap<DeviceId, (u64, bool)>,
        reports: &OrdMap<DeviceId, StoredReport>,
    ) -> Vec<RecoveryRecord> {
        if !self.role.is_archive() {
            return Vec::new();
        }
        let meetings = list_changed_values(meetings, self.freshness.meetings())
            .filter_map(|(peer, meeting)| Some(RecoveryRecord::Meeting(peer, *meeting?)));
        let reports = list_changed_values(reports, self.freshness.reports()).filter_map(|(_, stored)| {
            Some(RecoveryRecord::Report(Box::new(MirroredReport(stored?.clone()))))
        });
        meetings.chain(reports).collect()
    }

    fn list_alert_records(&self, copy: &AlertLog) -> Vec<RecoveryRecord> {
        self.alerts.list_mirrored_records(copy, self.device).into_iter().map(RecoveryRecord::Alerts).collect()
    }
}

/// The keys whose values differ, each with its value in `later`.
pub(super) fn list_changed_values<'a, K: Ord + Copy, V: PartialEq>(
    earlier: &'a OrdMap<K, V>,
    later: &'a OrdMap<K, V>,
) -> impl Iterator<Item = (K, Option<&'a V>)> {
    earlier.diff(later).map(|item| match item {
        DiffItem::Add(key, value) | DiffItem::Update { new: (key, value), .. } => (*key, Some(value)),
        DiffItem::Remove(key, _) => (*key, None),
    })
}
