//! The single writer of one device's state.
//!
//! [`Replica`] is the interface of hosts. `staging` holds what has changed since the last flush, and `tasks` lists the work that
//! no request asks for.

mod alerts;
mod assignments;
mod board_updates;
mod bundles;
mod deltas;
mod duplicates;
mod full_disk;
mod imports;
mod ingest;
mod lineage;
mod local_writes;
mod log;
mod lost_past;
mod maintenance;
mod names;
mod persistence;
mod precondition;
mod presentation;
mod private_boards;
mod recovery;
mod reports;
mod requests;
mod returned_entries;
mod sharing;
mod staging;
mod tasks;

use std::sync::Arc;

pub use self::assignments::{AssignmentChange, MAX_ASSIGNED_BOARD_COUNT};
pub use self::lineage::LineageEvidence;
pub use self::local_writes::MAX_REPLICA_SET_SIZE;
use self::log::forget_entries;
pub use self::precondition::Precondition;
pub use self::requests::{MAX_REQUEST_ID_LENGTH, RequestOutcome};
use self::returned_entries::record_returned_dots;
use self::staging::Staging;
use self::staging::author::Author;
use self::tasks::Tasks;
use crate::legacy::load_state;
use crate::state::{RunId, Settings, State};
use crate::store::{Store, StoreError};
use crate::{Change, DeviceId, DotRange, DotSet, Tuning, View};

/// The settings of a [`Replica`].
#[derive(Clone, Copy, Debug)]
pub struct ReplicaConfig {
    /// This device.
    pub device: DeviceId,
    /// Whether it stores every board and all history.
    pub is_archive: bool,
    /// Fresh entropy at every start. The writer id and new board ids derive from it.
    pub seed: u64,
    /// Equal at two starts only if the store has not been replaced by a copy between them. By default it is `seed`.
    pub lineage: u64,
    /// By default `lineage` is certain, and no earlier one is known.
    pub lineage_evidence: LineageEvidence,
    /// The most bytes carried for other devices, besides those that custody requires.
    pub relay_budget_bytes: u64,
    /// How long deleted values are kept, and the active boards' history at least. Older history stays while there is room.
    pub retention_s: u64,
    /// From this many transactions on, a catch-up may arrive as a state transfer: in fewer
    /// bytes, but without transaction ids. `None` always downloads each transaction.
    pub min_coalesced_count: Option<u32>,
    /// Only tests change it.
    pub tuning: Tuning,
}

impl ReplicaConfig {
    /// 2 GiB.
    pub const DEFAULT_RELAY_BUDGET_BYTES: u64 = 2 << 30;
    /// About 30 kB of transactions.
    pub const DEFAULT_MIN_COALESCED_COUNT: u32 = 4_096;
    /// Seven days.
    pub const DEFAULT_RETENTION_S: u64 = 7 * 86_400;

    /// The default settings.
    pub fn new(device: DeviceId, is_archive: bool, seed: u64) -> Self {
        Self {
            device,
            is_archive,
            seed,
            lineage: seed,
            lineage_evidence: LineageEvidence::default(),
            relay_budget_bytes: Self::DEFAULT_RELAY_BUDGET_BYTES,
            retention_s: Self::DEFAULT_RETENTION_S,
            min_coalesced_count: Some(Self::DEFAULT_MIN_COALESCED_COUNT),
            tuning: Tuning::default(),
        }
    }

    fn to_settings(self) -> Settings {
        let Self { seed, relay_budget_bytes, retention_s, min_coalesced_count, tuning, .. } = self;
        Settings { run: RunId::from_seed(seed), relay_budget_bytes, retention_s, min_coalesced_count, tuning }
    }
}

/// One device's boards, log and knowledge, over a [`Store`].
///
/// Every mutation is staged, and [`Replica::flush`] makes all staged ones durable together. Nothing may be
/// acknowledged, shown or sent before that: [`Replica::view`] returns only flushed state. A
/// [`StoreError`] from any method rolls back everything since the last flush.
///
/// After [`Replica::open`], [`Replica::ingest`] or [`Replica::change_replica_set`], call
/// [`Replica::advance`] until it returns `false`. Call [`Replica::maintain`] about once a minute.
#[derive(Debug)]
pub struct Replica<S> {
    staging: Staging<S>,
    tasks: Tasks,
    /// What clients read while a full disk prevents the conversion of an earlier release's store.
    converted_state: Option<Arc<State>>,
    /// Log entries that failed their checksum and are still counted as held.
    damaged: Vec<DotRange>,
}

impl<S: Store> Replica<S> {
    /// Recovers the last flushed state of `store`, or starts empty.
    pub fn open(config: ReplicaConfig, store: S) -> Result<Self, StoreError> {
        let state = load_state((config.device, config.is_archive), config.to_settings(), &store)?;
        debug_assert_eq!(state.list_violations(), [""; 0], "after recovery");
        let mut replica =
            Self::from_state(store, state, Author::new(config.seed, config.lineage, config.lineage_evidence));
        if replica.staging.state.persistence().needs_upgrade() {
            replica.convert_store()?;
        }
        if replica.staging.state.persistence().needs_upgrade() {
            replica.staging.state.defer_first_save_point();
            replica.converted_state = None;
            replica.publish_state();
            replica.convert_store()?;
        }
        Ok(replica)
    }

    /// Repairs what an earlier release left inconsistent, before the first view shows it. If the disk is full, reads get
    /// the converted state from memory. Nothing can change it until a flush has succeeded.
    fn convert_store(&mut self) -> Result<(), StoreError> {
        let mut converted_state = None;
        let result = self.run_staged(|staging, tasks| {
            staging.record_upgrade()?;
            converted_state = Some(Arc::new(staging.state.clone()));
            // Each device has its own result of that release's merge.
            tasks.repair.publish_all_repairs(staging)?;
            converted_state = Some(Arc::new(staging.state.clone()));
            Ok(())
        });
        let result = result.and_then(|()| self.flush());
        if result.as_ref().is_err_and(|error| *error == StoreError::Full) {
            self.converted_state = converted_state;
            self.publish_state();
            return Ok(());
        }
        result.map(drop)
    }

    fn from_state(store: S, mut state: State, author: Author) -> Self {
        state.restore_repaired_boards();
        let staging = Staging::new(store, state, author);
        Self { tasks: Tasks::new(&staging.state), staging, converted_state: None, damaged: Vec::new() }
    }

    /// The invariants that the stored state breaks. A flush refuses to add one, so a host reports them once, after the start.
    pub fn list_invariant_violations(&self) -> Vec<String> {
        self.staging.flushed().list_violations()
    }

    /// The last flushed state.
    pub fn view(&self) -> View {
        self.staging.view().clone()
    }

    /// The state with the staged mutations, for its second copy. Nothing of it may be shown or sent.
    pub fn create_staged_view(&self) -> View {
        View(Arc::new(self.staging.state.clone()), None)
    }

    /// The store, with the staged writes.
    pub fn store(&self) -> &S {
        &self.staging.store
    }

    /// Discards what was not flushed, and returns the store.
    pub fn into_store(mut self) -> S {
        self.staging.store.roll_back();
        self.staging.store
    }

    /// Makes the staged mutations durable, and returns the steps that users may now see.
    pub fn flush(&mut self) -> Result<Vec<Change>, StoreError> {
        self.flush_with(|_| Ok(()))
    }

    /// Like [`Replica::flush`], and calls `prepare` just before the store commits. Its failure rolls the flush back.
    pub fn flush_with(
        &mut self,
        prepare: impl FnOnce(&Self) -> Result<(), StoreError>,
    ) -> Result<Vec<Change>, StoreError> {
        let is_unconverted = self.converted_state.is_some();
        let has_record = self.run_staged(|staging, tasks| {
            // A repeated request stages nothing, so its answer does not wait for the space that the conversion needs.
            if is_unconverted
                && staging.state.persistence().needs_upgrade()
                && staging.state.counters() == staging.flushed().counters()
            {
                return Ok(false);
            }
            staging.record_upgrade()?;
            tasks.run_before_flush(staging)?;
            record_returned_dots(staging)?;
            staging.write_changes().map(|()| true)
        })?;
        let result =
            if has_record { prepare(self) } else { Ok(()) }.and_then(|()| self.staging.store.commit());
        result.inspect_err(|error| self.handle_failure(error))?;
        self.tasks.record_flush();
        self.publish_state();
        Ok(self.staging.take_changes())
    }

    /// Discards the staged mutations.
    pub fn roll_back(&mut self) {
        self.staging.roll_back();
        self.publish_state();
        self.tasks.roll_back(&self.staging.state);
    }

    /// Runs `mutation`, and rolls back to the last flush if it fails.
    fn run_staged<T>(
        &mut self,
        mutation: impl FnOnce(&mut Staging<S>, &mut Tasks) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        // Peers are asked for them again, like for any other relay data above the floor.
        let damaged: DotSet = std::mem::take(&mut self.damaged).into_iter().collect();
        forget_entries(&mut self.staging, &damaged)
            .and_then(|()| mutation(&mut self.staging, &mut self.tasks))
            .inspect_err(|error| self.handle_failure(error))
    }

    fn handle_failure(&mut self, error: &StoreError) {
        self.roll_back();
        if let StoreError::DamagedEntries(range) = error {
            self.damaged.push(*range);
        }
    }

    fn publish_state(&mut self) {
        self.converted_state.take_if(|_| !self.staging.state.persistence().needs_upgrade());
        self.staging.publish_state(self.converted_state.clone());
    }
}
