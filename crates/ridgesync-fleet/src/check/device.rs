//! The main pass over one device: checks each record, and collects what later checks compare.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::iter::Peekable;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashSet};
use ridgesync_core::DeviceId;

use super::authorship::{DiskEvent, SentOperation, resolve_commit};
use super::drops::check_drop;
use super::entries::Frontier;
use super::entry_set::EntrySet;
use super::findings::Findings;
use super::holdings::HoldingsEvent;
use super::item_logs::{ItemLogs, OperationPast};
use super::observation::{DetailedRead, Observation};
use super::run::Run;
use super::step::Step;
use super::timeline::Timeline;
use super::visibility::Visibility;
use crate::history::{BoardRead, Commit, CommitResult, Disk, Record, RecordKind};
use crate::report::Measurements;
use crate::report::Promise;
use crate::scenario::{Action, ItemSelector};

/// Above this many devices, only archives have [`HoldingsEvent::Shown`], which takes memory for each pair of
/// a transaction and a holder.
pub(super) const MAX_TRACED_DEVICE_COUNT: usize = 512;

/// A device that was alive at the end.
pub(super) struct FinalState {
    pub at: f64,
    pub boards: Vec<Observation>,
    pub shown: FixedBitSet,
    /// The transactions on active boards that are not shown.
    pub absent: Vec<u32>,
    /// The boards still joining, with the time since which they are.
    pub open_joins: Vec<(usize, f64)>,
}

#[derive(Default)]
pub(super) struct DeviceResult {
    pub findings: Findings,
    pub pasts: Vec<OperationPast>,
    pub observations: Vec<Observation>,
    pub detailed_reads: Vec<DetailedRead>,
    /// The other devices' transactions that reached a board while it was active here. Delay is over these.
    pub delivered: FixedBitSet,
    /// In the order of the records.
    pub holdings_events: Vec<(f64, HoldingsEvent)>,
    /// The last time that the device restarted, wrote, or showed a new transaction or board.
    pub last_progress_at: f64,
    /// The last time that its visible state changed, by another device's repair too.
    pub last_change_at: f64,
    pub final_state: Option<FinalState>,
}

pub(super) fn check_device(
    run: &Run,
    logs: &ItemLogs,
    timeline: &Timeline,
    measurements: &mut Measurements,
) -> DeviceResult {
    let device = timeline.device;
    let mut checker = DeviceChecker {
        run,
        logs,
        device,
        identity: DeviceId(device as u32),
        measurements,
        state: Visibility::new(run, &run.initial_boards[device]),
        backup: None,
        own_entries: run.entries.by_device[device].clone().peekable(),
        join_times: HashMap::default(),
        last_loss_at: None,
        observed: HashSet::default(),
        detailed_read_hashes: HashSet::default(),
        pending_times: BTreeMap::new(),
        result: DeviceResult { delivered: run.entries.create_empty_set(), ..DeviceResult::default() },
    };
    checker.trace_active_boards(0.0);
    let mut held_back = Vec::new();
    for (position, record) in timeline.records().enumerate() {
        match &record.kind {
            RecordKind::HeldBack { count, archived_count } => {
                held_back.push((record.at, *count));
                checker.measurements.add_archived_held_back(*archived_count);
            }
            RecordKind::Traffic(traffic) => checker.measurements.add_traffic(traffic),
            RecordKind::CatchUp(catch_up) => checker.measurements.add_catch_up(run.scenario, catch_up),
            _ => checker.check_record(position, &record),
        }
    }
    for since in checker.pending_times.values() {
        checker.measurements.pending_durations.add(run.scenario.duration_s - since);
    }
    if checker.result.final_state.is_some() {
        checker.measurements.open_pending_count += checker.pending_times.len();
    }
    checker.measurements.add_held_back(run.scenario, device, &held_back);
    checker.result
}

struct DeviceChecker<'a> {
    run: &'a Run<'a>,
    logs: &'a ItemLogs<'a>,
    device: usize,
    identity: DeviceId,
    measurements: &'a mut Measurements,
    state: Visibility,
    backup: Option<Visibility>,
    /// The device's entries that are written at later records.
    own_entries: Peekable<Range<u32>>,
    join_times: HashMap<usize, f64>,
    last_loss_at: Option<f64>,
    /// The board, set hash and content hash of each observation.
    observed: HashSet<(u32, u64, u32)>,
    /// Identifies each of `result.detailed_reads`, so that a repeated one is checked once.
    detailed_read_hashes: HashSet<u64>,
    /// Since when each board has listed each of its pending items.
    pending_times: BTreeMap<(usize, u32), f64>,
    result: DeviceResult,
}

impl DeviceChecker<'_> {
    fn check_record(&mut self, position: usize, record: &Record) {
        let entries = self.run.entries;
        while let Some(entry) =
            self.own_entries.next_if(|&entry| entries.get_detail(entry).position == position)
        {
            self.write_entry(entry, record);
        }
        let collect_entries = || {
            record
                .transactions
                .iter()
                .filter_map(|&dot| entries.find(dot))
                .map(|entry| entry..entry + 1)
                .collect()
        };
        match &record.kind {
            RecordKind::Change { .. } => self.check_step(record, true),
            RecordKind::Commit(commit) => self.check_answer(record.at, commit),
            RecordKind::Join { board } if !self.state.requested_boards.put(*board) => {
                self.join_times.insert(*board, record.at);
                self.trace_event(record.at, HoldingsEvent::Joined(*board));
            }
            RecordKind::Leave { board } => self.state.requested_boards.remove(*board),
            RecordKind::Identity(identity) => self.identity = *identity,
            RecordKind::EntriesDropped { boards } => {
                match check_drop(self.run, &self.state, self.identity, record, boards) {
                    Ok(dropped) => self.trace_event(record.at, HoldingsEvent::Removed(dropped)),
                    Err(message) => self.report(Promise::Saved, record.at, || message),
                }
            }
            RecordKind::EntriesDamaged => {
                self.trace_event(record.at, HoldingsEvent::Damaged(collect_entries()))
            }
            RecordKind::DamageRemoved => {
                self.trace_event(record.at, HoldingsEvent::Removed(collect_entries()))
            }
            RecordKind::WriteOff => self.trace_event(record.at, HoldingsEvent::WrittenOff(collect_entries())),
            RecordKind::Downtime { duration_s } => {
                self.trace_event(record.at + duration_s, HoldingsEvent::DiskFailed)
            }
            RecordKind::Pending { board, items } => self.update_pending(record.at, *board, items),
            RecordKind::Backup => self.backup = Some(self.state.clone()),
            RecordKind::Restart { disk, .. } => self.check_restart(record, *disk),
            RecordKind::Read { boards, is_final } => self.check_read(position, record.at, boards, *is_final),
            _ => {}
        }
    }

    /// An entry follows what was shown before its step. What the same step shows may be later.
    fn write_entry(&mut self, entry: u32, record: &Record) {
        let (run, state) = (self.run, &mut self.state);
        let replaced_boards = match &record.kind {
            RecordKind::Change { replaced_boards, .. }
            | RecordKind::Restart { active_boards: replaced_boards, .. } => &replaced_boards[..],
            _ => &[],
        };
        let is_inactive =
            |board: &usize| !state.active_boards.contains(*board) && !replaced_boards.contains(board);
        if let Some(board) = run.entries.get(entry).boards().find(is_inactive) {
            let describe = || {
                format!("accepted {} while {} was not active", run.describe(entry), run.get_board_name(board))
            };
            self.result.findings.add(Promise::Available, self.device, record.at, describe);
        }
        state.show(run, entry);
        // Its predecessors were shown here, so they are checked already.
        state.extend_closure(run, entry, |_| {});
        self.logs.collect_pasts(run.entries, entry, &state.closure, &mut self.result.pasts);
        self.result.last_progress_at = record.at;
        if self.is_traced() {
            self.trace_event(record.at, HoldingsEvent::Shown(entry..entry + 1));
        }
    }

    fn update_pending(&mut self, at: f64, board: usize, items: &[u32]) {
        let ended = self
            .pending_times
            .extract_if((board, 0)..=(board, u32::MAX), |(_, item), _| !items.contains(item));
        ended.for_each(|(_, since)| self.measurements.pending_durations.add(at - since));
        for &item in items {
            self.pending_times.entry((board, item)).or_insert(at);
        }
    }

    fn check_restart(&mut self, record: &Record, disk: Disk) {
        if let Some(event) = DiskEvent::from_record(&record.kind) {
            let requested_boards = self.state.requested_boards.clone();
            let create_empty = || Visibility { requested_boards, ..Visibility::new(self.run, &[]) };
            event.apply(&mut self.state, &mut self.backup, create_empty);
            self.last_loss_at = Some(record.at);
            self.join_times.clear();
        }
        self.check_step(record, disk == Disk::Kept);
        self.result.last_progress_at = record.at;
    }

    fn check_step(&mut self, record: &Record, is_delay_measured: bool) {
        let (run, at) = (self.run, record.at);
        let step = Step::new(run.entries, record, &mut self.state.active_boards);
        let previous_closure = if self.is_traced() { self.state.closure.clone() } else { Frontier::new() };
        let new_entries = self.state.apply_step(run, self.device, record, &step, &mut self.result.findings);
        self.trace_step(at, &step, &previous_closure, &new_entries);
        for &board in &step.removed_boards {
            if self.state.requested_boards.contains(board) {
                self.report(Promise::Available, at, || {
                    format!("dropped {} without a leave", run.get_board_name(board))
                });
            }
        }
        for board in &step.activated_boards {
            if let Some(requested_at) = self.join_times.remove(board) {
                self.measurements.joins.add(at - requested_at);
            }
        }
        let activated_boards: FixedBitSet = step.activated_boards.iter().copied().collect();
        let mut has_progress = !step.replaced_boards.is_clear();
        for entry in new_entries.into_iter().filter(|&entry| !run.entries.get(entry).is_repair()) {
            has_progress = true;
            let was_active =
                |board: usize| self.state.active_boards.contains(board) && !activated_boards.contains(board);
            let is_delivery = is_delay_measured
                && !run.entries.by_device[self.device].contains(&entry)
                && run.entries.get(entry).boards().any(was_active);
            if is_delivery && !self.result.delivered.put(entry as usize) {
                self.measurements.delays.add(at - run.entries.get(entry).at);
            }
        }
        self.result.last_change_at = at;
        if has_progress {
            self.result.last_progress_at = at;
        }
    }

    fn check_answer(&mut self, at: f64, commit: &Commit) {
        let operations = resolve_commit(self.run.scenario, self.run.catalog, commit);
        let boards = || operations.iter().flat_map(|sent| sent.operation.boards());
        let is_replicated = boards().all(|board| self.state.requested_boards.contains(board));
        let event = commit.event;
        match &commit.result {
            CommitResult::Accepted if !is_replicated => {
                self.report(Promise::Available, at, || {
                    format!("accepted event {event} outside its replica set")
                });
            }
            CommitResult::Refused(code)
                if is_replicated && boards().all(|board| self.state.active_boards.contains(board)) =>
            {
                let is_justified = match code.as_str() {
                    "item_not_found" | "item_exists" | "wrong_item_kind" => !self.must_fit(&operations),
                    "invalid_request" | "limit_exceeded" => true,
                    other => other.starts_with("storage_"),
                };
                if !is_justified {
                    self.report(Promise::Available, at, || {
                        format!("refused event {event} on active boards with {code}")
                    });
                }
            }
            _ => {}
        }
    }

    /// Whether `operations` fit their items in every state, even if one changed between a read and the commit.
    fn must_fit(&self, operations: &[SentOperation]) -> bool {
        let catalog = self.run.catalog;
        operations.iter().all(|&SentOperation { item, operation }| {
            let is_moved_or_deleted = self.logs.uncertain_items.contains(item as usize)
                || self
                    .logs
                    .get_log(item)
                    .iter()
                    .any(|logged| logged.get_location().is_some() && !logged.is_create());
            let origin_count = self.logs.get_log(item).iter().filter(|logged| logged.is_create()).count()
                + usize::from(catalog.find_initial_position(item).is_some());
            match (&operation.item, &operation.action) {
                (ItemSelector::Pick(_), Action::Set { .. } | Action::Move { .. }) => {
                    !is_moved_or_deleted && origin_count == 1
                }
                (ItemSelector::Id(_), Action::Set { .. } | Action::Add { .. }) => {
                    catalog.is_permanent_supply(item)
                        && catalog.get_initial_items(operation.board).contains(&item)
                }
                _ => false,
            }
        })
    }

    fn check_read(&mut self, position: usize, at: f64, reads: &[BoardRead], is_final: bool) {
        let run = self.run;
        let is_acknowledged = |entry: &u32| {
            run.entries.get_detail(*entry).acknowledged_position.is_some_and(|other| other < position)
        };
        if let Some(entry) = self.own_entries.peek().copied().filter(is_acknowledged) {
            self.report(Promise::Saved, at, || {
                format!("a read lacks the acknowledged {}", run.describe(entry))
            });
        }
        let boards: Vec<_> = reads.iter().filter_map(|read| self.check_board_read(at, read)).collect();
        self.collect_detailed_read(&boards);
        if !is_final {
            return;
        }
        let read_boards: FixedBitSet = reads.iter().map(|read| read.board).collect();
        for board in self.state.active_boards.clone().difference(&read_boards) {
            self.report(Promise::Available, at, || {
                format!("the final read lacks {}", run.get_board_name(board))
            });
        }
        let get_start = |board| self.join_times.get(&board).copied().or(self.last_loss_at).unwrap_or(0.0);
        let joining_boards = self.state.requested_boards.difference(&self.state.active_boards);
        self.result.final_state = Some(FinalState {
            at,
            boards,
            shown: self.state.shown.clone(),
            absent: self.state.absent.ones().map(|entry| entry as u32).collect(),
            open_joins: joining_boards.map(|board| (board, get_start(board))).collect(),
        });
    }

    fn collect_detailed_read(&mut self, observations: &[Observation]) {
        let add_pending = |observation: &Observation| {
            let board = observation.board as usize;
            let pending =
                self.pending_times.range((board, 0)..=(board, u32::MAX)).map(|((_, item), _)| *item);
            (observation.clone(), pending.collect::<Vec<u32>>())
        };
        let boards: Vec<_> = observations
            .iter()
            .filter(|observation| observation.changes.is_some())
            .map(add_pending)
            .collect();
        if boards.is_empty() {
            return;
        }
        let contents: Vec<_> =
            boards.iter().map(|(read, pending)| (read.board, read.content_hash, pending)).collect();
        let sets: Vec<_> =
            self.state.active_boards.ones().map(|board| (board, self.state.sums[board].set_hash)).collect();
        if self
            .detailed_read_hashes
            .insert(foldhash::quality::FixedState::default().hash_one((contents, sets)))
        {
            self.result.detailed_reads.push(DetailedRead::new(self.run, self.logs, &self.state, boards));
        }
    }

    fn check_board_read(&mut self, at: f64, read: &BoardRead) -> Option<Observation> {
        let (run, board) = (self.run, read.board);
        if !(self.state.active_boards.contains(board) && self.state.requested_boards.contains(board)) {
            self.report(Promise::Available, at, || {
                format!("a read shows {}, which is not active", run.get_board_name(board))
            });
            return None;
        }
        let sums = self.state.sums[board];
        // An archive activates a board on first sight, so after a loss it can lack even the set-up.
        let is_recovering_archive = run.scenario.devices[self.device].archive && self.last_loss_at.is_some();
        if is_recovering_archive && sums.set_hash == 0 && read.content_hash == 0 {
            return None;
        }
        let surplus = read
            .counter_checksum
            .wrapping_sub(run.initial_checksums[board])
            .wrapping_sub(sums.checksum_change);
        let has_write_off = self.logs.written_off_boards.contains(board);
        let has_known_counters = !has_write_off && !self.logs.uncertain_boards.contains(board);
        let void_checksums =
            self.logs.repeated_requests.compute_void_checksums(run.entries, board, &self.state.shown);
        if has_known_counters && !void_checksums.allowed.contains(&surplus.wrapping_neg()) {
            self.report_wrong_counters(at, board, surplus);
        }
        // The counters are settled above, so observations compare only the rest, except after a write-off.
        let observation = Observation {
            board: board as u32,
            set_hash: sums.set_hash,
            content_hash: read.content_hash ^ if has_write_off { read.counter_checksum } else { 0 },
            has_duplicate: has_known_counters && surplus.wrapping_neg() != void_checksums.expected,
            device: self.device,
            at,
            changes: read.changes.clone(),
        };
        self.measurements.board_read_count += 1;
        if self.observed.insert((observation.board, sums.set_hash, read.content_hash)) {
            self.result.observations.push(observation.clone());
        }
        Some(observation)
    }

    /// If one transaction explains the checksum's `surplus`, the board shows part of it.
    fn report_wrong_counters(&mut self, at: f64, board: usize, surplus: u32) {
        let (run, name) = (self.run, self.run.get_board_name(board));
        let explains_surplus = |entry: &&u32| {
            let change = if self.state.shown[**entry as usize] { surplus.wrapping_neg() } else { surplus };
            run.entries.get(**entry).effects.contains(&(board as u32, change))
        };
        match run.entries.by_board[board].iter().find(explains_surplus) {
            Some(&entry) => self.report(Promise::Atomic, at, || {
                format!("the counters of {name} and the change stream disagree about {}", run.describe(entry))
            }),
            None => self.report(Promise::Convergent, at, || {
                format!("the counters of {name} are not the sums of the shown additions")
            }),
        }
    }

    fn is_traced(&self) -> bool {
        let devices = &self.run.scenario.devices;
        devices[self.device].archive || devices.len() <= MAX_TRACED_DEVICE_COUNT
    }

    fn trace_step(&mut self, at: f64, step: &Step, previous_closure: &Frontier, new_entries: &[u32]) {
        if self.is_traced() {
            for range in self.collect_shown_entries(at, previous_closure, new_entries).ranges() {
                self.trace_event(at, HoldingsEvent::Shown(range));
            }
            for &head in &step.snapshot_heads {
                let chain = &self.run.entries.chains[self.run.entries.get(head).chain as usize];
                self.trace_event(at, HoldingsEvent::Shown(chain.entries.start..head + 1));
            }
        }
        if !(step.activated_boards.is_empty() && step.removed_boards.is_empty()) {
            self.trace_active_boards(at);
        }
    }

    /// The chain prefixes that a step has extended beyond `previous_closure`. A successor of a written-off entry does not
    /// prove that a transaction in that entry's past has arrived. On an active board, that transaction counts only once it
    /// is in `new_entries`, or in the ordered past of one of them.
    fn collect_shown_entries(&self, at: f64, previous_closure: &Frontier, new_entries: &[u32]) -> EntrySet {
        let chains = self.run.entries.chains.iter().zip(&self.state.closure).zip(previous_closure);
        let prefixes: EntrySet = chains
            .filter(|((_, end), previous_end)| end > previous_end)
            .map(|((chain, &end), _)| chain.entries.start..end)
            .collect();
        if self.run.write_off_past.is_none() {
            return prefixes;
        }
        let select_unordered =
            |entry: u32| self.run.is_order_written_off(entry, at).then_some(entry..entry + 1);
        let absent = self.state.absent.ones().map(|entry| entry as u32);
        let skipped: EntrySet = absent
            .filter(|&entry| self.run.entries.is_within(entry, &self.state.closure))
            .filter_map(select_unordered)
            .collect();
        let excused = match skipped == EntrySet::default() {
            true => EntrySet::default(),
            false => skipped.difference(&self.run.collect_ordered_past(new_entries)),
        };
        let late = new_entries.iter().filter_map(|&entry| select_unordered(entry)).collect();
        prefixes.union(&skipped).difference(&excused).union(&late)
    }

    fn trace_active_boards(&mut self, at: f64) {
        self.trace_event(at, HoldingsEvent::ActiveBoardsChanged(Box::new(self.state.active_boards.clone())));
    }

    fn trace_event(&mut self, at: f64, event: HoldingsEvent) {
        self.result.holdings_events.push((at, event));
    }

    fn report(&mut self, promise: Promise, at: f64, describe: impl FnOnce() -> String) {
        self.result.findings.add(promise, self.device, at, describe);
    }
}
