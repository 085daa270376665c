//! The answers to "has my edit left?", "how fresh am I?" and "what is held back, and for what?".

use std::cell::LazyCell;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::causality::Walker;
use crate::items::{find_wall_s, is_repair};
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Cut, DeviceId, Dot, DotRange, DotSet, Notice, ReplicaError, View};

/// The most rows in [`ReplicaStatus::blocked`] and in [`ReplicaStatus::missing`].
const MAX_BLOCKED_COUNT: usize = 100;

/// The state of one replica, without any item data.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Boards that are shown and writable.
    pub active_board_count: u64,
    /// Boards whose data has not arrived.
    pub joining_board_count: u64,
    /// Those boards.
    pub joining_boards: Vec<BoardId>,
    /// Transactions on active boards that are received and not yet shown.
    pub held_back_count: u64,
    /// The same for each active board that has any.
    pub held_back_counts: BTreeMap<BoardId, u64>,
    /// The part of `held_back_count` that is known to be archived. Only that part has a limit.
    #[serde(default)]
    pub archived_held_back_count: u64,
    /// Transactions on active boards in the steps of a download that has not been applied.
    pub partial_step_count: u64,
    /// The oldest held-back transaction of each writer, oldest first.
    pub blocked: Vec<BlockedTransaction>,
    /// The active boards for which no peer has had the archived entries that `blocked` waits for.
    #[serde(default)]
    pub blocking_boards: Vec<BoardId>,
    /// On an archive, the transactions that are known to exist and have not arrived.
    pub missing_count: u64,
    /// The first ranges of those transactions.
    pub missing: Vec<MissingTransactions>,
    /// Whether the active boards wait for snapshots, since peers no longer serve the missing history.
    pub needs_snapshots: bool,
    /// Data carried for other devices, inside the relay budget.
    pub relay_bytes: u64,
    /// The unarchived causal past of the active boards, outside the relay budget.
    pub custody_bytes: u64,
    /// Transactions of this device that no peer is known to store.
    pub unforwarded_count: u64,
    /// Transactions of this device that no archive is known to store.
    pub unarchived_count: u64,
    /// Alerts of this device that no archive is known to store.
    #[serde(default)]
    pub unarchived_alert_count: u64,
    /// Acknowledgements of this device that no archive is known to store.
    #[serde(default)]
    pub unarchived_acknowledgement_count: u64,
    /// Transactions of other devices that this tablet stores, and that no archive is known to store.
    pub undelivered_count: u64,
    /// Alerts of other devices that this tablet stores, and that no archive is known to store.
    #[serde(default)]
    pub undelivered_alert_count: u64,
    /// See [`View::get_current_as_of_s`].
    pub current_as_of_s: Option<u64>,
    /// Boards that were created here, and whose names no peer is known to have.
    pub unshared_board_count: u64,
    /// Slots that this device has repaired.
    pub repair_count: u64,
    /// The peers with which the active boards were current, the most recent first.
    pub peers: Vec<PeerMeeting>,
}

/// A transaction that cannot be shown yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedTransaction {
    /// The held-back transaction.
    pub waiting: Dot,
    /// An entry of its causal past that has not arrived.
    pub missing: Dot,
    /// The commit time of `waiting`, in Unix seconds.
    pub since_s: u64,
}

/// Consecutive transactions of one writer, which a write-off can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingTransactions {
    /// The first transaction.
    pub first: Dot,
    /// The last transaction.
    pub last: Dot,
}

/// The last meeting with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMeeting {
    /// The peer.
    pub device: DeviceId,
    /// Whether it is an archive.
    pub is_archive: bool,
    /// Unix seconds.
    pub last_met_s: u64,
}

impl View {
    /// Computes the status. It reads the log entries that are above the visible cut.
    pub fn get_status(&self, store: &dyn StoreReader) -> Result<ReplicaStatus, StoreError> {
        let state = &self.0;
        let orphans = self.find_orphaned_repairs(store)?;
        let (held_back, partial_step_count) = self.find_held_back(store, &orphans)?;
        let meetings = state.freshness().meetings().iter();
        let mut peers: Vec<PeerMeeting> = meetings
            .map(|(&device, &(last_met_s, is_archive))| PeerMeeting { device, is_archive, last_met_s })
            .collect();
        peers.sort_by_key(|peer| std::cmp::Reverse(peer.last_met_s));
        let missing =
            if state.role().is_archive() { self.find_missing(store, &orphans)? } else { DotSet::new() };
        let describe_range =
            |range: DotRange| MissingTransactions { first: range.first_dot(), last: range.last_dot() };
        let blocked = self.explain_held_back(store, held_back.oldest_by_writer)?;
        Ok(ReplicaStatus {
            active_board_count: state.active().difference(state.hidden()).len() as u64,
            joining_board_count: state.joining().difference(state.hidden()).len() as u64,
            joining_boards: state.joining().difference(state.hidden()).iter().collect(),
            held_back_count: held_back.count,
            held_back_counts: held_back.counts_by_board,
            archived_held_back_count: held_back.archived_count,
            partial_step_count,
            blocking_boards: self.find_blocking_boards(&blocked).iter().collect(),
            blocked,
            missing_count: missing.count_dots(),
            missing: missing.ranges().take(MAX_BLOCKED_COUNT).map(describe_range).collect(),
            needs_snapshots: state.needs_rebase() && !state.active().is_subset(state.hidden()),
            relay_bytes: state.budget().count_relay_bytes(),
            custody_bytes: state.counters().custody_bytes(),
            unforwarded_count: state.custody().collect_unforwarded().count_dots(),
            unarchived_count: self.count_unarchived(),
            undelivered_alert_count: self.count_undelivered_alerts(),
            unarchived_alert_count: self.count_unarchived_alerts(),
            unarchived_acknowledgement_count: self.count_unarchived_acknowledgements(),
            unshared_board_count: state.directory().unshared_boards().len() as u64,
            undelivered_count: match state.role().is_archive() {
                true => 0,
                // An archive stores its own entries before they count as archived.
                false => state
                    .whole()
                    .difference(state.archived())
                    .filter_devices(|device| device != state.device() && !self.is_known_archive(device))
                    .count_dots(),
            },
            current_as_of_s: self.get_current_as_of_s(),
            repair_count: state.counters().repair_count(),
            peers,
        })
    }

    /// [`ReplicaStatus::held_back_count`], and how many of those transactions are known to be archived.
    pub fn count_held_back(&self, store: &dyn StoreReader) -> Result<(u64, u64), StoreError> {
        let (held_back, _) = self.find_held_back(store, &self.find_orphaned_repairs(store)?)?;
        Ok((held_back.count, held_back.archived_count))
    }

    /// Refuses a write-off of `range` unless this device knows that those entries exist, and lacks them all. A
    /// write-off cannot be withdrawn, and makes the tablets that show the entries take snapshots.
    pub fn check_write_off(&self, store: &dyn StoreReader, range: DotRange) -> Result<(), ReplicaError> {
        let (state, first, last) = (&self.0, range.first_dot(), range.last_dot());
        let unfounded = DotSet::from_iter([range]).difference(&self.find_missing(store, &DotSet::new())?);
        let problem = match unfounded.iter().next() {
            _ if state.notices().all().contains_key(&Notice::WriteOff { range }) => return Ok(()),
            // In a fleet without an archive, the devices that wait are the only ones that can tell.
            _ if !(state.role().is_archive() || (unfounded.is_empty() && state.archived().is_empty())) => {
                "this device is not an archive".to_owned()
            }
            Some(dot) if state.whole().contains(dot) || state.visible().contains(dot) => {
                format!("this archive has {dot}")
            }
            Some(dot) => format!("this archive has no evidence that {dot} exists"),
            None => match state.notices().find_reissue_collision(&DotSet::from_iter([range])) {
                Some(dot) => format!("{dot} would be issued again under the same id as an earlier write-off"),
                None => return Ok(()),
            },
        };
        Err(ReplicaError::InvalidRequest(format!("cannot write off {first} to {last}: {problem}")))
    }

    /// The entries that this device neither shows nor holds whole, although peers count them as archived or an
    /// entry in the log other than `orphans` follows them. Also the damaged ones that keep an archive from replacing its boards.
    fn find_missing(&self, store: &dyn StoreReader, orphans: &DotSet) -> Result<DotSet, StoreError> {
        let state = &self.0;
        let waiting = state.whole().difference(state.visible()).difference(orphans);
        let mut required: Vec<Dot> = waiting.last_dots().collect();
        store.scan_dots(&waiting, &mut |entry| {
            required.extend(
                entry.dependencies().filter(|dot| !waiting.contains(*dot) && !state.visible().contains(*dot)),
            )
        })?;
        let unknown = state.archived().union(&DotSet::from_prefixes(required)).difference(state.visible());
        Ok(unknown.difference(&waiting).union(&state.find_blocking_gaps()))
    }

    fn is_known_archive(&self, device: DeviceId) -> bool {
        let freshness = self.0.freshness();
        (device == self.0.device() && self.0.role().is_archive())
            || freshness.meetings().get(&device).is_some_and(|(_, is_archive)| *is_archive)
            || freshness.archive_times().iter().any(|(archive_time, _)| archive_time.archive == device)
    }

    /// The unarchived repairs of archives that wait only for earlier entries of their writer, and that no other entry in the log
    /// follows. An archive hands them out in shares, and repairs the same conflicts again if it has lost an earlier share.
    fn find_orphaned_repairs(&self, store: &dyn StoreReader) -> Result<DotSet, StoreError> {
        let state = &self.0;
        let waiting = state.whole().difference(state.visible());
        let candidates =
            waiting.difference(state.archived()).filter_devices(|device| self.is_known_archive(device));
        let mut repairs = Vec::new();
        store.scan_dots(&candidates, &mut |entry| {
            let is_orphan = is_repair(entry) && entry.dependencies().all(|dot| state.visible().contains(dot));
            repairs.extend(is_orphan.then_some(entry.dot));
        })?;
        let repairs: DotSet = repairs.into_iter().collect();
        if repairs.is_empty() {
            return Ok(repairs);
        }
        let others = waiting.difference(&repairs);
        let mut required: Vec<Dot> = others.last_dots().collect();
        store.scan_dots(&others, &mut |entry| required.extend(entry.dependencies()))?;
        Ok(repairs.difference(&DotSet::from_prefixes(required)))
    }

    /// Returns the held-back transactions other than `orphans`, and the count of those in unfinished steps.
    fn find_held_back(
        &self,
        store: &dyn StoreReader,
        orphans: &DotSet,
    ) -> Result<(HeldBack, u64), StoreError> {
        let state = &self.0;
        let stored = state.log().collect_stored_dots().difference(state.visible()).difference(orphans);
        let (mut held_back, mut partial_step_count) = (HeldBack::default(), 0);
        let rebase_dots = state.snapshot_needs().collect_rebase_dots();
        let complete_steps = LazyCell::new(|| state.join_complete_steps());
        store.scan_dots(&stored, &mut |entry| {
            if state.role().is_gateway() || !state.replica_set().active_filter().is_touched_by(entry) {
                return;
            }
            if rebase_dots.contains(entry.dot)
                || (state.role().is_tablet() && complete_steps.contains(entry.dot))
                || (!entry.is_whole() && !state.list_cuts().any(|cut| cut.contains(entry.dot)))
            {
                partial_step_count += 1;
                return;
            }
            held_back.count += 1;
            held_back.archived_count += u64::from(state.archived().contains(entry.dot));
            for (board, _) in entry.slices().filter(|(board, _)| state.active().contains(*board)) {
                *held_back.counts_by_board.entry(board).or_default() += 1;
            }
            if held_back.oldest_by_writer.last().is_none_or(|(_, dot)| dot.writer != entry.dot.writer) {
                held_back.oldest_by_writer.push((find_wall_s(entry), entry.dot));
            }
        })?;
        Ok((held_back, partial_step_count))
    }

    /// The shown boards on which the log may lack a slice of an archived entry that one of `blocked` waits for.
    fn find_blocking_boards(&self, blocked: &[BlockedTransaction]) -> BoardSet {
        let state = &self.0;
        if state.role().is_archive() {
            return BoardSet::default();
        }
        let missing: DotSet = blocked.iter().map(|blocked| blocked.missing).collect();
        let dots = missing.intersection(state.archived()).difference(state.whole());
        state.log().coverage().find_uncovered_boards(&state.active().difference(state.hidden()), &dots)
    }

    /// Follows each of `waiting` through blocked writers to an entry that the log does not hold whole.
    fn explain_held_back(
        &self,
        store: &dyn StoreReader,
        mut waiting: Vec<(u64, Dot)>,
    ) -> Result<Vec<BlockedTransaction>, StoreError> {
        waiting.sort_unstable();
        waiting.truncate(MAX_BLOCKED_COUNT);
        let mut walker = Walker::default();
        let cut = if waiting.is_empty() {
            Cut::new()
        } else {
            walker.walk(store, self.0.visible(), self.0.whole(), u64::MAX)?
        };
        let get_next = |dot: Dot| Dot::new(dot.writer, cut.get_prefix_length(dot.writer) + 1);
        let explain = |(since_s, dot): (u64, Dot)| {
            let chain = std::iter::successors(Some(get_next(dot)), |next| {
                walker.get_missing_dependency(*next).map(get_next)
            });
            let missing = chain.take(self.0.whole().count_ranges() + 1).last().unwrap_or(dot);
            BlockedTransaction { waiting: dot, missing, since_s }
        };
        Ok(waiting.into_iter().filter(|(_, dot)| !cut.contains(*dot)).map(explain).collect())
    }
}

#[derive(Default)]
struct HeldBack {
    count: u64,
    archived_count: u64,
    /// Each with its commit time.
    oldest_by_writer: Vec<(u64, Dot)>,
    counts_by_board: BTreeMap<BoardId, u64>,
}
