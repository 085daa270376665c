//! One device's replica with its history: what the node's writer thread and a client do.

mod alerts;
mod disk;
mod forks;
mod retries;

use std::collections::BTreeSet;

use ridgesync_core::items::SlotEviction;
use ridgesync_core::store::StoreError;
use ridgesync_core::{
    BoardId, Change, Context, Delivery, DeviceId, DotSet, Replica, ReplicaConfig, ReplicaError, Time, Tuning,
    View,
};

pub use self::alerts::SessionStart;
pub use self::forks::ForkLog;
use self::retries::SentRequest;
use super::environment::{Environment, START_WALL_S};
use super::store::SimulatedStore;
use super::time::{Micros, SECOND, to_seconds};
use crate::history::{BoardContent, Detail, Disk, Outcome, Recorder, Traffic};
use crate::scenario::{Operation, ResolvedOperation, resolve_picks};

/// The interval of `Replica::maintain`, which runs at the device's next event.
const MAINTENANCE_INTERVAL: Micros = 60 * SECOND;

/// A write is tried this many times while the disk is full or entries are damaged.
const MAX_ATTEMPT_COUNT: usize = 3;

/// In a large fleet, a read covers this many boards, in rotation, and records only their hashes.
const SAMPLED_BOARD_COUNT: usize = 4;

/// A fleet with at most this many boards is read whole, item by item.
const MAX_DETAILED_BOARD_COUNT: usize = 200;

/// In a scenario with at most this many events, a device is read after every write that changes it.
const MAX_FULLY_READ_EVENT_COUNT: usize = 2_000;

pub type SimulatedReplica = Replica<SimulatedStore>;

pub struct Host<'a> {
    pub environment: &'a Environment<'a>,
    pub index: usize,
    pub id: DeviceId,
    pub now: Micros,
    pub clock_offset_s: f64,
    pub recorder: Recorder,
    pub replica: SimulatedReplica,
    /// The indexes of the active and joining boards of a tablet.
    replica_set: BTreeSet<usize>,
    backup: Option<(DeviceId, SimulatedStore, BTreeSet<usize>)>,
    /// The disk that the next start finds, unless it is the current one.
    next_disk: Option<(Disk, SimulatedStore)>,
    sent_requests: Vec<SentRequest<'a>>,
    /// With a `retry_count`, the visible cut of the last recorded change or restart.
    recorded_cut: DotSet,
    /// The entries whose damage is recorded, and whose removal is not.
    recorded_damage: DotSet,
    start_count: u64,
    read_count: usize,
    next_maintenance: Micros,
    /// Present if `replica` is a fork.
    fork_log: Option<ForkLog>,
}

/// Opens the `start_count`th run of the scenario's device `index`.
pub fn open_replica(
    environment: &Environment,
    (index, start_count): (usize, u64),
    id: DeviceId,
    store: SimulatedStore,
) -> Result<SimulatedReplica, StoreError> {
    let (device, options) = (&environment.scenario.devices[index], environment.options);
    let mut config = ReplicaConfig::new(id, device.archive, environment.derive_seed((index, start_count)));
    config.relay_budget_bytes = device.relay_budget_bytes.unwrap_or(config.relay_budget_bytes);
    config.retention_s = options.retention_s;
    if options.random_tuning {
        config.tuning = Tuning::from_seed(options.seed);
        let counts = [Some(1), Some(1), Some(8), config.min_coalesced_count];
        config.min_coalesced_count = counts[environment.derive_seed((usize::MAX, 0)) as usize % counts.len()];
    }
    if options.random_durations {
        config.tuning = config.tuning.with_random_durations(options.seed);
    }
    config.tuning.uses_epochs = options.uses_epochs;
    Replica::open(config, store)
}

/// Applies all that `replica` can apply, and makes it durable.
fn settle_replica(replica: &mut SimulatedReplica, now: Time) -> Result<Vec<Change>, StoreError> {
    while replica.advance(now)? {}
    replica.flush()
}

impl<'a> Host<'a> {
    /// The scenario's device `index` at time 0, with `replica` showing `boards`.
    pub fn new(
        environment: &'a Environment<'a>,
        index: usize,
        replica: SimulatedReplica,
        boards: &[usize],
    ) -> Self {
        Self {
            environment,
            index,
            id: DeviceId(index as u32),
            now: 0,
            clock_offset_s: 0.0,
            recorder: Recorder::new(environment.catalog.clone(), index),
            replica,
            replica_set: boards.iter().copied().collect(),
            backup: None,
            next_disk: None,
            sent_requests: Vec::new(),
            recorded_cut: DotSet::new(),
            recorded_damage: DotSet::new(),
            start_count: 0,
            read_count: 0,
            next_maintenance: 0,
            fork_log: None,
        }
    }

    pub fn record_traffic(&mut self, traffic: Traffic) {
        match &mut self.fork_log {
            Some(log) => log.traffic.push(traffic),
            None => self.recorder.record_traffic(to_seconds(self.now), traffic),
        }
    }

    pub fn is_archive(&self) -> bool {
        self.environment.scenario.devices[self.index].archive
    }

    pub fn create_context<'b>(&'b self, view: &'b View) -> Context<'b> {
        Context { view, store: self.replica.store(), now: self.get_time() }
    }

    /// Commits the scenario's transaction with `event_index`.
    pub fn commit_transaction(&mut self, event_index: usize, operations: &'a [Operation]) {
        let (view, board_ids) = (self.replica.view(), &self.environment.board_ids);
        // A board that is not active gets a placeholder, so that the engine has to refuse the transaction.
        let list_task_ids = |board: usize| match view.get_board(board_ids[board]) {
            Ok(state) => state.task_ids().collect(),
            Err(_) => vec!["none"],
        };
        let resolved = resolve_picks(operations, list_task_ids);
        if resolved.is_empty() {
            return;
        }
        self.send_alert(event_index, operations[0].board);
        if let Some((outcome, changes)) = self.send_request(event_index, &resolved) {
            self.recorder.record_commit(to_seconds(self.now), event_index, &resolved, outcome.clone());
            self.record_changes(changes);
            if let Outcome::Accepted(dot) = outcome {
                self.remember_request(event_index, resolved, dot);
            }
        }
    }

    /// Returns `None` if an injected fault prevents the commit.
    fn send_request(
        &mut self,
        event_index: usize,
        resolved: &[ResolvedOperation],
    ) -> Option<(Outcome, Vec<Change>)> {
        let operations =
            Vec::from_iter(resolved.iter().map(|operation| operation.to_core(&self.environment.board_ids)));
        let request_id = (self.environment.options.retry_count > 0).then(|| event_index.to_string());
        self.write(|replica, now| match replica.commit(&operations, request_id.as_deref(), now) {
            Ok(dot) => Ok(Outcome::Accepted(dot)),
            Err(ReplicaError::Store(error)) => Err(error),
            Err(error) => Ok(Outcome::Refused(error.code().into())),
        })
    }

    /// Joins or leaves the board with index `board`.
    pub fn change_replica_set(&mut self, board: usize, is_join: bool) {
        let ids = [self.environment.board_ids[board]];
        let (join, leave) = if is_join { (&ids[..], &[][..]) } else { (&[][..], &ids[..]) };
        let Some(((), changes)) = self.write(|replica, _| change_boards(replica, join, leave)) else {
            return;
        };
        if is_join {
            self.replica_set.insert(board);
            self.recorder.record_join(to_seconds(self.now), board);
        } else {
            self.replica_set.remove(&board);
            self.recorder.record_leave(to_seconds(self.now), board);
        }
        self.record_changes(changes);
    }

    /// Stores and applies `deliveries`. Returns whether they are durable.
    pub fn ingest_deliveries(&mut self, mut deliveries: Vec<Delivery>) -> bool {
        if let Some(log) = &mut self.fork_log {
            log.deliveries.extend(deliveries.iter().cloned());
        }
        let can_fail = self.environment.options.disk_faults > 0;
        let ingest = |replica: &mut SimulatedReplica, now| {
            let attempt = if can_fail { deliveries.clone() } else { std::mem::take(&mut deliveries) };
            attempt.into_iter().try_for_each(|delivery| replica.ingest(delivery, now))
        };
        self.write_and_record(ingest)
    }

    /// Runs the periodic work if it is due.
    pub fn maintain_replica(&mut self) {
        if self.now >= self.next_maintenance {
            self.next_maintenance = self.now + MAINTENANCE_INTERVAL;
            // Replicas share their decompressed slots, so only the small fleets of fault tests evict them.
            if self.environment.options.disk_faults > 0 {
                self.replica.evict_slots(&mut SlotEviction::new(0));
            }
            self.write_and_record(|replica, now| replica.maintain(now));
        }
    }

    /// Records what the device shows and how much it holds back.
    pub fn record_read(&mut self) {
        self.record_boards();
        self.record_held_back();
    }

    fn record_boards(&mut self) {
        let (view, at) = (self.replica.view(), to_seconds(self.now));
        if self.environment.board_ids.len() <= MAX_DETAILED_BOARD_COUNT {
            self.recorder.record_read(at, &self.read_boards(view.boards().keys()), Detail::Items);
        } else {
            self.read_count += 1;
            let start = BoardId(
                self.environment.derive_seed((self.read_count, 0)) % self.environment.board_ids.len() as u64
                    + self.environment.board_ids[0].0,
            );
            let sample = view.boards().range(start..).map(|(id, _)| id).take(SAMPLED_BOARD_COUNT);
            self.recorder.record_read(at, &self.read_boards(sample), Detail::Hashes);
        }
    }

    pub fn record_final_read(&mut self) {
        let boards = self.read_boards(self.replica.view().boards().keys());
        self.recorder.record_final_read(to_seconds(self.now), &boards);
    }

    pub fn record_held_back(&mut self) {
        if let Ok((count, archived_count)) = self.replica.view().count_held_back(self.replica.store()) {
            self.recorder.record_held_back(to_seconds(self.now), count, Some(archived_count));
        }
    }

    /// Writes `mutation` and records its changes. Returns whether it is durable.
    pub fn write_and_record(
        &mut self,
        mutation: impl FnMut(&mut SimulatedReplica, Time) -> Result<(), StoreError>,
    ) -> bool {
        self.write(mutation).map(|((), changes)| self.record_changes(changes)).is_some()
    }

    /// Stages `mutation` and what follows from it, and flushes. Returns `None` if an injected fault
    /// prevents that.
    fn write<T>(
        &mut self,
        mut mutation: impl FnMut(&mut SimulatedReplica, Time) -> Result<T, StoreError>,
    ) -> Option<(T, Vec<Change>)> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (now, replica) = (self.get_time(), &mut self.replica);
            let error =
                match mutation(replica, now).and_then(|value| Ok((value, settle_replica(replica, now)?))) {
                    Ok(result) => {
                        self.record_damage_removal();
                        return Some(result);
                    }
                    Err(error) => error,
                };
            assert!(self.environment.options.disk_faults > 0, "device {} failed: {error}", self.index);
            let (stored, is_full) = (replica.store().list_dots(), error == StoreError::Full);
            let recovery = match error {
                StoreError::Full => replica.release_space(),
                StoreError::DamagedEntries(range) => replica.ingest(Delivery::Damaged(range), now),
                _ => return None,
            };
            let changes = recovery.and_then(|()| replica.flush()).ok()?;
            assert!(changes.is_empty(), "removing entries shows nothing");
            if is_full {
                self.record_drop(&stored);
            }
            self.record_damage_removal();
        }
        None
    }

    fn get_time(&self) -> Time {
        let wall_s = (START_WALL_S as f64 + to_seconds(self.now) + self.clock_offset_s) as u64;
        Time { wall_s, monotonic_ms: self.now / 1000 }
    }

    fn record_changes(&mut self, changes: Vec<Change>) {
        for change in &changes {
            let replaced = self.list_indexes(change.replaced_boards.iter());
            let removed = self.list_indexes(change.removed_boards.iter());
            let transactions = self.list_entered_dots(change);
            self.recorder.record_change(
                to_seconds(self.now),
                &transactions,
                &replaced,
                &removed,
                &change.cut,
            );
        }
        if !changes.is_empty() {
            let changed =
                changes.iter().flat_map(|change| change.boards.iter().chain(&change.replaced_boards));
            self.record_pending(self.list_indexes(changed));
            if self.environment.scenario.events.len() <= MAX_FULLY_READ_EVENT_COUNT {
                self.record_boards();
            }
        }
    }

    /// Records the pending tasks of `boards`, and of the boards that had any.
    fn record_pending(&mut self, mut boards: Vec<usize>) {
        boards.extend(self.recorder.list_pending_boards());
        boards.sort_unstable();
        boards.dedup();
        let view = self.replica.view();
        for board in boards {
            let state = view.boards().get(&self.environment.board_ids[board]);
            let ids = state.into_iter().flat_map(|state| state.pending_tasks().map(|(id, _)| id));
            self.recorder.record_pending(to_seconds(self.now), board, ids);
        }
    }

    fn list_indexes<'b>(&self, boards: impl Iterator<Item = &'b BoardId>) -> Vec<usize> {
        boards.map(|&board| self.environment.get_board_index(board)).collect()
    }

    fn read_boards<'b>(&self, boards: impl Iterator<Item = &'b BoardId>) -> Vec<BoardContent> {
        let (environment, view) = (self.environment, self.replica.view());
        let read_board = |id: &BoardId| {
            environment.reader.read_board(environment.get_board_index(*id), *id, &view.boards()[id])
        };
        boards.map(read_board).collect()
    }
}

/// `Replica::change_replica_set` for a tablet, which the engine has no reason to refuse.
fn change_boards(
    replica: &mut SimulatedReplica,
    join: &[BoardId],
    leave: &[BoardId],
) -> Result<(), StoreError> {
    replica.change_replica_set(join, leave).map_err(|error| match error {
        ReplicaError::Store(error) => error,
        error => panic!("the replica set change was refused: {error}"),
    })
}
