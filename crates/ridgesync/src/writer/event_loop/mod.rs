//! The writer thread's schedule.
//!
//! It alternates between all waiting local writes, which share one flush, and one short unit of
//! background work. So a commit waits for at most one unit, and commits cannot starve a catch-up.

mod disk_space;
mod failures;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use ridgesync_core::store::StoreError;
use ridgesync_core::{BoardId, Change, Delivery, DeviceId, DotSet, Replica, ReplicaConfig};

use super::WriterCounts;
use super::request::{IngestJob, LocalWrite, MaintenanceRequest, Reply, Request, WriteContext};
use super::unsaved_revocations::read_unsaved_notices;
use crate::board_mirror::{BoardMirror, read_mirrored_entries};
use crate::changes::{PublishedState, Publisher};
use crate::clock::Clock;
use crate::loss_marker::LossMarker;
use crate::mirroring::{complete_mirror, confirm_mirror, trim_mirror};
use crate::recovery::{PendingSalvage, open_or_recover, restore_own_entries};
use crate::store::{DirectoryLock, MirrorVerifier};
use crate::{DiskStore, Result};

const FIRST_MAINTENANCE_DELAY: Duration = Duration::from_secs(5);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);
/// How often a full disk is checked for space.
const FULL_DISK_INTERVAL: Duration = Duration::from_secs(2);

/// The local writes that share one flush.
const MAX_GROUP_LENGTH: usize = 256;
/// How often local writes are tried if each failure's cause could be removed.
const MAX_ATTEMPT_COUNT: usize = 4;
/// Maintenance moves recent entries to their blocks if the next start would replay more than this.
const IDLE_REPLAY_LENGTH: u64 = 256 << 10;

pub(super) struct EventLoop {
    /// `None` only while the store is rebuilt, or after that has failed.
    replica: Option<Replica<DiskStore>>,
    config: ReplicaConfig,
    lock: DirectoryLock,
    clock: Arc<Clock>,
    pub publisher: Arc<Publisher>,
    pub counts: Arc<WriterCounts>,
    generation: u64,
    published_commit_count: u64,

    local_writes: VecDeque<Box<dyn LocalWrite>>,
    waiting_jobs: VecDeque<IngestJob>,
    /// The jobs that are being ingested. They share the advance and the flush that follow.
    current_jobs: VecDeque<IngestJob>,
    /// Those who wait for the current advance to end and be flushed.
    staged_replies: Vec<Reply<()>>,
    maintenance_requests: Vec<MaintenanceRequest>,
    reported_errors: Vec<StoreError>,
    /// The last damage that an integrity check did not confirm.
    unconfirmed_damage: Option<StoreError>,
    read_failure_count: u64,
    unsaved_peer_names: Vec<(DeviceId, String)>,
    /// Where the next maintenance continues to save boards, or `None` once it has passed them all.
    next_saved_board: Option<BoardId>,
    mirror_verifier: Option<MirrorVerifier>,
    /// The own entries that peers have reported as archived in this run, whether or not the store has recorded that.
    archived_own_dots: DotSet,
    board_mirror: BoardMirror,
    loss_marker: LossMarker,
    pending_salvage: PendingSalvage,
    needs_advance: bool,
    /// The monotonic time at which `needs_advance` is set again.
    advance_deadline_ms: Option<u64>,
    needs_merge: bool,
    is_stopping: bool,
    next_maintenance: Instant,
}

impl EventLoop {
    pub(super) fn open(lock: DirectoryLock, config: ReplicaConfig, clock: Arc<Clock>) -> Result<Self> {
        let (replica, was_damaged) = open_or_recover(&lock, &config, clock.now())?;
        let counts = WriterCounts { damage_count: u64::from(was_damaged).into(), ..WriterCounts::default() };
        let mirror_verifier = replica.store().borrow_mirror().adopt_recorded_digest();
        // Whatever the first view shows must have its second copy. `run` handles a failure.
        let _ = complete_mirror(replica.store(), &replica.view());
        let board_mirror = BoardMirror::open(&replica);
        Ok(Self {
            publisher: Arc::new(Publisher::new(build_published_state(&replica, 0))),
            published_commit_count: replica.store().get_commit_count(),
            loss_marker: LossMarker::open(&replica),
            replica: Some(replica),
            config,
            board_mirror,
            lock,
            clock,
            counts: Arc::new(counts),
            generation: 0,
            local_writes: VecDeque::new(),
            waiting_jobs: VecDeque::new(),
            current_jobs: VecDeque::new(),
            staged_replies: Vec::new(),
            maintenance_requests: Vec::new(),
            reported_errors: Vec::new(),
            unconfirmed_damage: None,
            read_failure_count: 0,
            unsaved_peer_names: Vec::new(),
            next_saved_board: Some(BoardId(0)),
            mirror_verifier,
            archived_own_dots: DotSet::new(),
            pending_salvage: PendingSalvage::default(),
            needs_advance: true,
            advance_deadline_ms: None,
            needs_merge: false,
            is_stopping: false,
            next_maintenance: Instant::now() + FIRST_MAINTENANCE_DELAY,
        })
    }

    /// The names are only labels, so damaged ones are left out.
    pub(super) fn load_peer_names(&self) -> Vec<(DeviceId, String)> {
        self.store().load_peer_names().unwrap_or_default()
    }

    /// Runs until it is told to stop, or a damaged store cannot be rebuilt.
    pub(super) fn run(mut self, requests: Receiver<Request>) -> Result<()> {
        if let Err(error) =
            self.complete_mirror().and_then(|()| self.save_revocations()).and_then(|()| self.resume_salvage())
        {
            self.handle_failure(&error)?;
        }
        while !self.is_stopping || !self.local_writes.is_empty() || self.mirror_verifier.is_some() {
            if !self.is_stopping {
                self.receive_requests(&requests);
            }
            if self.store().can_move_to_disk() {
                self.move_store_to_disk()?;
            }
            self.run_local_writes()?;
            if let Err(error) = self.run_background_unit() {
                self.handle_failure(&error)?;
            }
        }
        if let Err(error) = self.check_database_file() {
            self.replica().roll_back();
            self.handle_failure(&error)?;
        }
        // The save point only shortens the next start, so its failure is not the shutdown's.
        if let Err(error) =
            self.replica().save().and_then(|()| self.flush()).and_then(|()| self.save_peer_names())
        {
            tracing::warn!(%error, "cannot write a save point");
        }
        if let Err(error) = self.complete_mirror() {
            tracing::warn!(%error, "cannot complete the mirror");
        }
        self.maintain_board_mirror();
        self.sync_board_mirror();
        Ok(())
    }

    /// Sorts the queued requests by kind. Waits for one only if there is no other work.
    fn receive_requests(&mut self, requests: &Receiver<Request>) {
        let is_busy = self.needs_advance
            || self.needs_merge
            || self.mirror_verifier.is_some()
            || !(self.local_writes.is_empty()
                && self.waiting_jobs.is_empty()
                && self.reported_errors.is_empty())
            || !self.maintenance_requests.is_empty();
        let mut timeout = self.next_maintenance.saturating_duration_since(Instant::now());
        if let Some(deadline_ms) = self.advance_deadline_ms {
            timeout =
                timeout.min(Duration::from_millis(deadline_ms.saturating_sub(self.clock.now().monotonic_ms)));
        }
        if is_busy {
            timeout = Duration::ZERO;
        } else if self.store().is_full() {
            timeout = timeout.min(FULL_DISK_INTERVAL);
        }
        let first_request = match requests.recv_timeout(timeout) {
            Ok(request) => Some(request),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => Some(Request::Stop),
        };
        for request in first_request.into_iter().chain(requests.try_iter()) {
            match request {
                Request::Local(write) => self.local_writes.push_back(write),
                Request::Ingest(job) => self.waiting_jobs.push_back(job),
                Request::Maintain(request) => self.maintenance_requests.push(request),
                Request::Recover { error, generation } => {
                    if generation == self.generation && !self.reported_errors.contains(&error) {
                        self.reported_errors.push(error);
                    }
                }
                Request::SavePeerName(device, name) => self.unsaved_peer_names.push((device, name)),
                Request::Stop => self.is_stopping = true,
            }
        }
        let now_ms = self.clock.now().monotonic_ms;
        self.needs_advance |=
            self.advance_deadline_ms.take_if(|deadline_ms| *deadline_ms <= now_ms).is_some();
        if Instant::now() >= self.next_maintenance {
            self.next_maintenance = Instant::now() + MAINTENANCE_INTERVAL;
            self.maintenance_requests.push(MaintenanceRequest { is_compaction: false, reply: None });
        }
    }

    fn run_local_writes(&mut self) -> Result<()> {
        if self.local_writes.is_empty() {
            return Ok(());
        }
        let writes = self.local_writes.drain(..self.local_writes.len().min(MAX_GROUP_LENGTH)).collect();
        self.run_write_group(writes)
    }

    fn run_write_group(&mut self, mut writes: Vec<Box<dyn LocalWrite>>) -> Result<()> {
        let (mut result, mut full_count) = (Ok(()), 0);
        for _ in 0..MAX_ATTEMPT_COUNT {
            result = self.commit_local_writes(&mut writes);
            let Err(error) = &result else { break };
            self.handle_failure(error)?;
            full_count += usize::from(*error == StoreError::Full);
            match error {
                StoreError::Full if full_count == 1 => {}
                // This comes last, because the free space lets relaying resume and fill the disk again.
                StoreError::Full if full_count == 2 => {
                    if let Err(error) = self.store().deallocate_free_pages() {
                        tracing::debug!(%error, "cannot deallocate the database's free pages");
                    }
                }
                StoreError::Damaged(_) | StoreError::DamagedEntries(_) | StoreError::Unreadable(_) => {}
                _ => break,
            }
        }
        // A write that does not fit must not fail the others.
        if result == Err(StoreError::Full) && writes.len() > 1 {
            return writes.into_iter().try_for_each(|write| self.run_write_group(vec![write]));
        }
        let view = self.replica().view();
        let confirmation = confirm_mirror(self.store(), &view);
        for mut write in writes {
            let result = result.clone().or_else(|error| self.repeat_known_request(&mut *write).ok_or(error));
            write.reply(result.and(confirmation.clone()));
        }
        Ok(())
    }

    /// After a roll-back, gives `write` the outcome of its request, if an earlier flush has stored one.
    fn repeat_known_request(&mut self, write: &mut dyn LocalWrite) -> Option<()> {
        let (now, replica) = (self.clock.now(), self.replica());
        replica.find_request(write.get_request_id()?).ok()??;
        write.stage(WriteContext { replica, now, needs_advance: &mut false }).ok()
    }

    fn commit_local_writes(&mut self, writes: &mut [Box<dyn LocalWrite>]) -> Result<(), StoreError> {
        let (now, mut needs_advance) = (self.clock.now(), false);
        for write in writes {
            write.stage(WriteContext { replica: self.replica(), now, needs_advance: &mut needs_advance })?;
        }
        self.flush()?;
        self.sync_board_mirror();
        self.needs_advance |= needs_advance;
        Ok(())
    }

    /// Nothing is staged once `needs_advance` is false, which the later branches rely on.
    fn run_background_unit(&mut self) -> Result<(), StoreError> {
        let now = self.clock.now();
        if let Some(error) = self.reported_errors.pop() {
            // Closes the replica's transaction, as a failure of its own would have.
            self.flush()?;
            return Err(error);
        }
        if self.board_mirror.take_due_rewrite() {
            self.maintain_board_mirror();
            return Ok(());
        }
        if let Some(verifier) = &mut self.mirror_verifier {
            let Some(is_intact) = verifier.verify_part() else { return Ok(()) };
            self.mirror_verifier = None;
            if !is_intact {
                self.store().borrow_mirror().mark_incomplete();
            }
            return self.complete_mirror();
        }
        if self.current_jobs.is_empty()
            && self.staged_replies.is_empty()
            && self.maintenance_requests.is_empty()
        {
            self.start_waiting_jobs();
        }
        if let Some(job) = self.current_jobs.front_mut() {
            self.needs_advance = true;
            match job.units.pop_front() {
                Some(delivery) => self.ingest(delivery)?,
                None => self.staged_replies.extend(self.current_jobs.pop_front().map(|job| job.reply)),
            }
        } else if self.needs_advance {
            if !self.replica().advance(now)? {
                self.flush()?;
                self.needs_advance = false;
                self.advance_deadline_ms = self.replica().find_download_deadline_ms(now);
                self.staged_replies.drain(..).for_each(|reply| drop(reply.send(Ok(()))));
            }
        } else if !self.maintenance_requests.is_empty() {
            self.run_maintenance()?;
        } else if self.needs_merge {
            self.needs_merge = self.store().merge_recent_entries()?;
        } else if self.store().is_full() {
            self.store().restore_reserve();
            self.maintain_board_mirror();
            self.save_revocations()?;
            self.flush()?;
        } else {
            self.store().run_deferred_checkpoint();
            if self.publisher.get_state().checkpoint_error != self.store().get_checkpoint_error() {
                self.publish(Vec::new());
            }
        }
        Ok(())
    }

    fn start_waiting_jobs(&mut self) {
        let is_current = |job: &IngestJob| job.generation.is_none_or(|expected| expected == self.generation);
        self.current_jobs.extend(self.waiting_jobs.drain(..).filter(is_current));
    }

    /// The boards of a save point come first, in units of their own.
    fn run_maintenance(&mut self) -> Result<(), StoreError> {
        if let Some(first_board) = self.next_saved_board.take()
            && self.replica().is_save_point_due()
        {
            let next_board = self.replica().save_boards(first_board)?;
            self.flush()?;
            self.next_saved_board = next_board;
            self.start_waiting_jobs();
            return Ok(());
        }
        self.next_saved_board = Some(BoardId(0));
        let requests = std::mem::take(&mut self.maintenance_requests);
        let is_compaction = requests.iter().any(|request| request.is_compaction);
        self.staged_replies.extend(requests.into_iter().filter_map(|request| request.reply));
        self.store().restore_reserve();
        self.store().reader().release_memory();
        self.check_database_file()?;
        self.maintain_board_mirror();
        self.trim_mirror();
        self.complete_mirror()?;
        self.save_revocations()?;
        if let Err(error) = self.resume_salvage() {
            tracing::warn!(%error, "cannot copy the entries of a damaged store");
        }
        if !self.store().is_full() {
            self.save_peer_names()?;
            self.needs_merge = self.store().get_replay_length() > IDLE_REPLAY_LENGTH;
        }
        self.needs_advance = true;
        let now = self.clock.now();
        self.report_disk_space()?;
        if is_compaction { self.replica().compact(now) } else { self.replica().maintain(now) }
    }

    fn complete_mirror(&mut self) -> Result<(), StoreError> {
        let view = self.replica().view();
        complete_mirror(self.store(), &view)
    }

    fn trim_mirror(&mut self) {
        let view = self.replica().view();
        if let Err(error) = trim_mirror(self.store(), &view, &self.archived_own_dots) {
            tracing::warn!(%error, "cannot trim the mirror");
        }
    }

    /// On a full disk the board mirror is written anew only to shorten it.
    fn maintain_board_mirror(&mut self) {
        let (replica, board_mirror) = self.borrow_board_mirror();
        let maintain =
            if replica.store().is_full() { BoardMirror::release_space } else { BoardMirror::maintain_file };
        match maintain(board_mirror, replica) {
            Err(error @ StoreError::DamagedEntries(_)) => self.reported_errors.push(error),
            Err(error) => {
                tracing::warn!(%error, "cannot replace the board mirror; each maintenance tries again")
            }
            Ok(()) => {}
        }
    }

    fn sync_board_mirror(&mut self) {
        let (replica, board_mirror) = self.borrow_board_mirror();
        board_mirror.sync_received_data(replica);
    }

    fn borrow_board_mirror(&mut self) -> (&Replica<DiskStore>, &mut BoardMirror) {
        (self.replica.as_ref().expect("the loop ends when a rebuild fails"), &mut self.board_mirror)
    }

    fn resume_salvage(&mut self) -> Result<(), StoreError> {
        let (view, directory) = (self.replica().view(), self.lock.path.clone());
        let mut salvage = std::mem::take(&mut self.pending_salvage);
        let result = salvage.resume(&directory, &view, &self.store().reader(), |delivery| {
            self.ingest(delivery).and_then(|()| self.flush())
        });
        self.pending_salvage = salvage;
        result
    }

    /// Once the disk has space, stores the revocations that failed to be stored, so that sessions pass them on.
    fn save_revocations(&mut self) -> Result<(), StoreError> {
        if self.store().is_full() {
            return Ok(());
        }
        let (view, mut notices) = (self.replica().view(), read_unsaved_notices(&self.lock.path));
        notices.retain(|signed| view.notices().all(|stored| stored.notice != signed.notice));
        if notices.is_empty() {
            Ok(())
        } else {
            self.ingest(Delivery::Notices(notices)).and_then(|()| self.flush())
        }
    }

    fn save_peer_names(&mut self) -> Result<(), StoreError> {
        let names = std::mem::take(&mut self.unsaved_peer_names);
        if names.is_empty() { Ok(()) } else { self.store().save_peer_names(&names) }
    }

    fn ingest(&mut self, delivery: Delivery) -> Result<(), StoreError> {
        if let Delivery::Damaged(range) = delivery {
            tracing::error!(error = %StoreError::DamagedEntries(range), "dropping them, to fetch them again");
            self.counts.count_damage();
            let (mut entries, now) = (read_mirrored_entries(&self.lock.path), self.clock.now());
            entries.retain(|entry| (range.first_dot()..=range.last_dot()).contains(&entry.dot));
            self.replica().ingest(delivery, now)?;
            return self.replica().ingest(Delivery::Recovered(entries), now);
        }
        if let Delivery::Archived(cut) = &delivery {
            self.archived_own_dots = self.archived_own_dots.union(&cut.select_device(self.config.device));
        }
        let now = self.clock.now();
        self.replica().ingest(delivery, now)
    }

    /// Publishing wakes every session, so a flush that changed nothing publishes nothing.
    fn flush(&mut self) -> Result<(), StoreError> {
        let now = self.clock.now();
        let replica = self.replica.as_mut().expect("the loop ends when a rebuild fails");
        restore_own_entries(replica, now)
            .and_then(|()| self.loss_marker.update_before_flush(replica))
            .inspect_err(|_| replica.roll_back())?;
        let mut update = None;
        let result = replica.flush_with(|replica| {
            update = self.board_mirror.prepare_update(replica)?;
            Ok(())
        });
        if let Some(update) = update {
            self.board_mirror.finish_update(update, result.is_ok());
        }
        let changes = result?;
        self.loss_marker.update_after_flush(replica);
        let commit_count = self.store().get_commit_count();
        let has_committed = std::mem::replace(&mut self.published_commit_count, commit_count) != commit_count;
        self.counts.flush_count.fetch_add(has_committed.into(), Ordering::Relaxed);
        let is_full_changed = self.publisher.get_state().is_disk_full != self.store().is_full();
        if has_committed || is_full_changed || !self.staged_replies.is_empty() {
            self.publish(changes);
        }
        Ok(())
    }

    fn publish(&mut self, changes: Vec<Change>) {
        let generation = self.generation;
        let published = build_published_state(self.replica(), generation);
        self.publisher.publish(published, changes);
    }

    fn replica(&mut self) -> &mut Replica<DiskStore> {
        self.replica.as_mut().expect("the loop ends when a rebuild fails")
    }

    fn store(&self) -> &DiskStore {
        self.replica.as_ref().expect("the loop ends when a rebuild fails").store()
    }
}

fn build_published_state(replica: &Replica<DiskStore>, generation: u64) -> PublishedState {
    let store = replica.store();
    PublishedState {
        view: replica.view(),
        reader: store.reader(),
        generation,
        is_disk_full: store.is_full(),
        checkpoint_error: store.get_checkpoint_error(),
    }
}
