//! The single writer of one device's state.

mod advance;
mod alerts;
mod backlog;
mod births;
mod board_updates;
mod closed_boards;
mod downloads;
mod duplicates;
mod earlier_transactions;
mod eviction;
mod full_disk;
mod future_stamps;
mod gateway;
mod hidden_boards;
mod imports;
mod ingest;
mod local_writes;
mod lost_moves;
mod names;
mod persistence;
mod precondition;
mod private_boards;
mod recovery;
mod refills;
mod released_acceptances;
mod repair;
mod replacement;
mod reports;
mod requests;
mod restoration;
mod retention;
mod sharing;
mod slot_expiry;
mod snapshots;
mod unchecked_copies;
mod write_offs;

use std::sync::Arc;

use self::advance::Frontier;
use self::births::BirthProgress;
use self::downloads::Downloads;
use self::future_stamps::FutureStamps;
pub use self::local_writes::MAX_REPLICA_SET_SIZE;
use self::lost_moves::MoveCheck;
pub use self::precondition::Precondition;
pub use self::requests::{MAX_REQUEST_ID_LENGTH, RequestOutcome};
use self::restoration::RestorationProgress;
use self::slot_expiry::ExpiryProgress;
use crate::items::{BoardMap, TaskIndex};
use crate::migration::load_state;
use crate::state::arrivals::{record_arrivals, record_run};
use crate::state::{Event, RunId, Settings, State, UpgradeEvent, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::types::serialization::compute_hash;
use crate::{BoardSet, Change, DeviceId, Dot, DotRange, DotSet, Tuning, View, WriterId};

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
    config: ReplicaConfig,
    store: S,
    state: State,
    flushed: View,
    /// The serialized events since the last flush or save point.
    journal_record: Vec<u8>,
    changes: Vec<Change>,
    /// The writer of this run, once it has committed.
    writer: Option<WriterId>,
    /// The highest writer of this run whose commit has failed.
    failed_writer: Option<WriterId>,
    /// The number of values drawn from `config.seed`.
    draw_count: u64,
    next_board_counter: u64,
    /// The wall time of the latest commit, ingest or advance.
    wall_s: u64,
    frontier: Frontier,
    /// The boards that may have slots that became due, or stopped being due.
    unchecked_boards: BoardSet,
    expiry: ExpiryProgress,
    task_index: TaskIndex,
    births: BirthProgress,
    restoration: RestorationProgress,
    move_check: Option<MoveCheck>,
    future_stamps: FutureStamps,
    /// Whether anything but a local transaction has changed the boards since `task_index` was updated.
    has_unchecked_changes: bool,
    /// Set by [`Replica::fork`]. The original writes the repairs.
    is_fork: bool,
    /// What clients read while a full disk prevents the conversion of an earlier release's store.
    unconverted_boards: Option<BoardMap>,
    downloads: Downloads,
    /// The update count at which the cached boards and snapshots were last measured.
    measured_update_count: Option<u64>,
    /// The cached values of the peers that were last met before this wall time have been removed.
    cache_cutoff_s: u64,
    /// Log entries that failed their checksum and are still counted as held.
    damaged: Vec<DotRange>,
}

impl<S: Store> Replica<S> {
    /// Recovers the last flushed state of `store`, or starts empty.
    pub fn open(config: ReplicaConfig, store: S) -> Result<Self, StoreError> {
        let state = load_state((config.device, config.is_archive), config.to_settings(), &store)?;
        debug_assert_eq!(state.check_invariants(&state), Ok(()), "after recovery");
        let mut replica = Self::from_state(config, store, state);
        if replica.state.persistence().needs_upgrade() {
            replica.convert_store()?;
        }
        if replica.state.persistence().needs_upgrade() {
            replica.state.defer_first_save_point();
            replica.unconverted_boards = None;
            replica.publish_state();
            replica.convert_store()?;
        }
        Ok(replica)
    }

    /// Repairs what an earlier release left inconsistent, before the first view shows it. If the disk is full, reads get
    /// the repaired boards from memory. Nothing can change them until a flush has succeeded.
    fn convert_store(&mut self) -> Result<(), StoreError> {
        let mut repaired_boards = None;
        let result = self.run_staged(Self::repair_inconsistent_tasks).and_then(|()| {
            repaired_boards = Some(self.state.select_client_boards());
            self.flush()
        });
        if result.as_ref().is_err_and(|error| *error == StoreError::Full) {
            self.unconverted_boards = repaired_boards;
            self.publish_state();
            return Ok(());
        }
        result.map(drop)
    }

    fn from_state(config: ReplicaConfig, store: S, mut state: State) -> Self {
        state.prepare_view(&store, None);
        let task_index = create_task_index(&state);
        let mut replica = Self {
            config,
            store,
            flushed: View(Arc::new(state.clone())),
            unchecked_boards: state.active().clone(),
            state,
            journal_record: Vec::new(),
            changes: Vec::new(),
            writer: None,
            failed_writer: None,
            draw_count: 0,
            next_board_counter: 0,
            wall_s: 0,
            frontier: Frontier::default(),
            births: BirthProgress::default(),
            restoration: RestorationProgress::default(),
            move_check: None,
            future_stamps: FutureStamps::default(),
            expiry: ExpiryProgress::default(),
            task_index,
            has_unchecked_changes: true,
            is_fork: false,
            unconverted_boards: None,
            downloads: Downloads::default(),
            measured_update_count: None,
            cache_cutoff_s: 0,
            damaged: Vec::new(),
        };
        replica.next_board_counter = replica.draw_random();
        replica
    }

    /// The last flushed state.
    pub fn view(&self) -> View {
        self.flushed.clone()
    }

    /// The state with the staged mutations, for its second copy. Nothing of it may be shown or sent.
    pub fn create_staged_view(&self) -> View {
        View(Arc::new(self.state.clone()))
    }

    /// The store, with the staged writes.
    pub fn store(&self) -> &S {
        &self.store
    }

    /// Discards what was not flushed, and returns the store.
    pub fn into_store(mut self) -> S {
        self.store.roll_back();
        self.store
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
        self.run_staged(|replica| {
            // A repeated request stages nothing, so its answer does not wait for the space that the conversion needs.
            if replica.unconverted_boards.is_some()
                && replica.state.persistence().needs_upgrade()
                && replica.state.counters() == replica.flushed.0.counters()
            {
                return replica.store.commit();
            }
            replica.record_upgrade()?;
            replica.has_unchecked_changes = true;
            replica.repair_inconsistent_tasks()?;
            replica.restore_staged_slots()?;
            replica.apply_board_updates()?;
            replica.check_invariants()?;
            if replica.state.role().is_archive() {
                let (previous, state) = (&replica.flushed.0, &replica.state);
                // A flush without events must need no space.
                if state.visible() != previous.visible() || !replica.journal_record.is_empty() {
                    record_run(&mut replica.store, state.settings().run, previous.visible())?;
                }
                record_arrivals(&mut replica.store, previous.visible(), state.visible())?;
            }
            replica.write_journal_record()?;
            prepare(replica)?;
            replica.store.commit()
        })?;
        self.births.record_flush();
        self.publish_state();
        Ok(std::mem::take(&mut self.changes))
    }

    /// Refuses a flush that breaks an invariant, so that a defect, or a peer that lies, fails one session or request
    /// and leaves the stored state right. A violation that the flushed state already has must not block every write.
    fn check_invariants(&self) -> Result<(), StoreError> {
        let flushed = &self.flushed.0;
        match self.state.check_invariants(flushed) {
            Err(violation) if flushed.check_invariants(flushed).is_ok() => {
                Err(StoreError::Io(format!("the staged changes break an invariant: {violation}")))
            }
            _ => Ok(()),
        }
    }

    /// Discards the staged mutations.
    pub fn roll_back(&mut self) {
        self.store.roll_back();
        // A commit that reported a failure may still be on the disk, so its dots are never used again.
        let has_committed = |writer: &mut WriterId| {
            self.state.whole().get_prefix_length(*writer) != self.flushed.0.whole().get_prefix_length(*writer)
        };
        self.failed_writer = self.failed_writer.max(self.writer.take_if(has_committed));
        // A session waits until the boards that it has reported are shared, also if a full disk prevents every flush.
        let shared =
            self.flushed.0.directory().private_boards().difference(self.state.directory().private_boards());
        self.state = State::clone(&self.flushed.0);
        self.state.mark_shared(&shared);
        self.publish_state();
        // The pattern has no `..`, so that a new field is either reset here or declared independent of the staged state.
        let Self {
            state,
            journal_record,
            changes,
            frontier,
            unchecked_boards,
            expiry,
            task_index,
            births,
            restoration,
            move_check,
            future_stamps,
            has_unchecked_changes,
            downloads,
            measured_update_count,
            cache_cutoff_s,
            config: _,
            store: _,
            flushed: _,
            writer: _,
            failed_writer: _,
            draw_count: _,
            next_board_counter: _,
            wall_s: _,
            is_fork: _,
            unconverted_boards: _,
            damaged: _,
        } = self;
        journal_record.clear();
        changes.clear();
        *frontier = Frontier::default();
        *unchecked_boards = state.active().clone();
        *expiry = ExpiryProgress::default();
        *task_index = create_task_index(state);
        births.roll_back();
        *restoration = RestorationProgress::default();
        *move_check = None;
        *future_stamps = FutureStamps::default();
        *has_unchecked_changes = true;
        // The host can drop the end of a response with the failed work. One that continues reports itself again.
        *downloads = Downloads::default();
        (*measured_update_count, *cache_cutoff_s) = (None, 0);
    }

    /// Runs `mutation`, and rolls back to the last flush if it fails.
    fn run_staged<T>(
        &mut self,
        mutation: impl FnOnce(&mut Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let result = self.forget_damaged_entries().and_then(|()| mutation(self));
        if let Err(error) = &result {
            self.roll_back();
            if let StoreError::DamagedEntries(range) = error {
                self.damaged.push(*range);
            }
        }
        result
    }

    fn publish_state(&mut self) {
        self.unconverted_boards.take_if(|_| !self.state.persistence().needs_upgrade());
        self.state.prepare_view(&self.store, self.unconverted_boards.clone());
        self.flushed = View(Arc::new(self.state.clone()));
    }

    /// Stages the first events of this release in a store that an earlier one wrote.
    fn record_upgrade(&mut self) -> Result<(), StoreError> {
        if self.state.persistence().predates_format_5() {
            self.record(UpgradeEvent::ToFormat5)?;
        }
        if self.state.persistence().needs_upgrade() {
            self.record(UpgradeEvent::ToFormat6)?;
            self.upgrade_labels()?;
        }
        Ok(())
    }

    /// Applies `event` and stages it for the journal.
    fn record(&mut self, event: impl Into<Event>) -> Result<(), StoreError> {
        let event = event.into();
        if !matches!(event, Event::Upgrade(_)) {
            self.record_upgrade()?;
        }
        if self.store.is_persistent() {
            self.journal_record =
                self.state.persistence().append_event(&event, std::mem::take(&mut self.journal_record));
        }
        if let Event::Visibility(VisibilityEvent::Installed { boards, .. }) = &event {
            self.births.record_installation(&self.state, boards);
        }
        let is_local = event.is_local_commit();
        let (was_hidden, listed) = (self.state.hidden().clone(), self.get_listed_state());
        if let Some(change) = self.state.apply_event(event, &self.store)? {
            self.has_unchecked_changes |= !is_local;
            let changed_boards =
                change.boards.iter().chain(&change.replaced_boards).chain(&change.removed_boards);
            self.unchecked_boards = self.unchecked_boards.union(&changed_boards.copied().collect());
            if !change.replaced_boards.is_empty() || !change.removed_boards.is_empty() {
                self.frontier = Frontier::default();
            }
            let Some(change) = change.hide_boards(&was_hidden, self.state.hidden()) else { return Ok(()) };
            let unlisted = listed.and_then(|before| self.find_unlisted_transactions(before, &change));
            self.push_change(change);
            unlisted.map_or(Ok(()), |event| self.record(event))?;
        }
        Ok(())
    }

    /// Stages `change`, which has led to the present state, for clients.
    fn push_change(&mut self, mut change: Change) {
        change.cursor = self.state.advance_cursor(&change);
        change.cut = self.state.visible().to_dots();
        self.changes.push(change);
    }

    /// The dot of the next local entry. Its writer is the highest of this device that the replica knows, so that a
    /// cut has the lowest dots of each device.
    fn allocate_dot(&mut self) -> Dot {
        let device = self.config.device;
        let known = [&**self.state.visible(), self.state.whole(), self.state.archived()].map(DotSet::clone);
        let latest_dots = known.iter().filter_map(|dots| dots.get_device(device).get_last_dot());
        let latest = latest_dots.map(|dot| dot.writer).max().max(self.failed_writer);
        let has_successor =
            |writer| latest.is_some_and(|latest| latest > writer && latest.ordinal() < WriterId::MAX_ORDINAL);
        if let Some(writer) = self.writer.filter(|&writer| !has_successor(writer)) {
            let next = Dot::new(writer, self.state.visibility().find_last_sequence(writer) + 1);
            if next.is_valid() {
                return next;
            }
        }
        loop {
            let first = Dot::new(WriterId::create_successor(device, latest, self.draw_random()), 1);
            if !known.iter().any(|dots| dots.contains(first)) {
                self.writer = Some(first.writer);
                return first;
            }
        }
    }

    fn draw_random(&mut self) -> u64 {
        self.draw_count += 1;
        compute_hash(&(self.config.seed, self.draw_count))
    }
}

/// The index for the flushed `state`. Each flush repairs the inconsistent tasks, unless it is a gateway's or that of an
/// earlier release.
fn create_task_index(state: &State) -> TaskIndex {
    match state.role().is_gateway() || state.persistence().needs_upgrade() {
        true => TaskIndex::new(state.role().is_archive()),
        false => TaskIndex::with_consistent_boards(state.role().is_archive(), state.boards().clone()),
    }
}
