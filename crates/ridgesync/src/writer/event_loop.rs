//! The writer thread's schedule.
//!
//! It alternates between all waiting local writes, which share one flush, and one short unit of
//! background work. So a commit waits for at most one unit, and commits cannot starve a catch-up. On an archive it also
//! waits for the copy of its past, whose units alternate with alerts and background work.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use ridgesync_core::BoardId;
use ridgesync_core::items::SlotEviction;
use ridgesync_core::store::StoreError;

use super::request::{IngestJob, LocalWrite, MaintenanceRequest, Reply, Request, WriteContext};
use crate::clock::Clock;
use crate::storage::Storage;
use crate::{Error, Result};

const FIRST_MAINTENANCE_DELAY: Duration = Duration::from_secs(5);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);
/// How often a full disk is checked for space.
const FULL_DISK_INTERVAL: Duration = Duration::from_secs(2);

/// The local writes that share one flush.
const MAX_GROUP_LENGTH: usize = 256;
/// How often local writes and maintenances are tried if each failure's cause could be removed.
pub(super) const MAX_ATTEMPT_COUNT: usize = 4;

pub(super) struct EventLoop {
    storage: Storage,
    clock: Arc<Clock>,
    local_writes: VecDeque<Box<dyn LocalWrite>>,
    waiting_jobs: VecDeque<IngestJob>,
    /// The jobs that are being ingested. They share the advance and the flush that follow.
    current_jobs: VecDeque<IngestJob>,
    /// Those who wait for the current advance to end and be flushed.
    staged_replies: Vec<Reply<()>>,
    maintenance_requests: Vec<MaintenanceRequest>,
    /// Where the next maintenance continues to save boards, or `None` once it has passed them all.
    next_saved_board: Option<BoardId>,
    needs_advance: bool,
    /// The monotonic time at which `needs_advance` is set again.
    advance_deadline_ms: Option<u64>,
    needs_merge: bool,
    needs_log_mirroring: bool,
    slot_eviction: Option<SlotEviction>,
    is_stopping: bool,
    next_maintenance: Instant,
}

impl EventLoop {
    pub(super) fn new(storage: Storage, clock: Arc<Clock>) -> Self {
        Self {
            storage,
            clock,
            local_writes: VecDeque::new(),
            waiting_jobs: VecDeque::new(),
            current_jobs: VecDeque::new(),
            staged_replies: Vec::new(),
            maintenance_requests: Vec::new(),
            next_saved_board: Some(BoardId(0)),
            needs_advance: true,
            advance_deadline_ms: None,
            needs_merge: false,
            needs_log_mirroring: false,
            slot_eviction: None,
            is_stopping: false,
            next_maintenance: Instant::now() + FIRST_MAINTENANCE_DELAY,
        }
    }

    /// Runs until it is told to stop, or a damaged store cannot be rebuilt.
    pub(super) fn run(mut self, requests: Receiver<Request>) -> Result<()> {
        if let Err(error) = self.storage.resume_upkeep() {
            self.handle_failure(&error)?;
        }
        self.needs_log_mirroring = self.storage.is_log_mirror_lagging();
        while !self.is_stopping || !self.local_writes.is_empty() || self.storage.is_verifying_mirror() {
            if !self.is_stopping {
                self.receive_requests(&requests);
            }
            if self.storage.move_store_to_disk()? {
                // The work in progress fails, as it would have on the store in memory.
                self.fail_staged_work(&StoreError::Full);
                self.needs_advance = true;
            }
            self.run_local_writes()?;
            if let Err(error) = self.run_background_unit() {
                self.handle_failure(&error)?;
            }
        }
        self.storage.close()
    }

    /// Lets the storage recover from `error`, and fails the work that was rolled back.
    fn handle_failure(&mut self, error: &StoreError) -> Result<()> {
        let result = self.storage.recover_from(error);
        self.fail_staged_work(error);
        (self.needs_advance, self.needs_merge) = (result?, false);
        if self.needs_advance {
            // The recovery has removed what may have interrupted the copy.
            self.needs_log_mirroring |= self.storage.is_log_mirror_lagging();
        }
        Ok(())
    }

    fn fail_staged_work(&mut self, error: &StoreError) {
        for reply in self.staged_replies.drain(..).chain(self.current_jobs.drain(..).map(|job| job.reply)) {
            let _ = reply.send(Err(Error::Store(error.clone())));
        }
    }

    /// Sorts the queued requests by kind. Waits for one only if there is no other work.
    fn receive_requests(&mut self, requests: &Receiver<Request>) {
        let is_busy = self.needs_advance
            || self.needs_merge
            || self.needs_log_mirroring
            || self.slot_eviction.is_some()
            || self.storage.has_urgent_work()
            || !self.local_writes.is_empty()
            || !self.waiting_jobs.is_empty()
            || !self.maintenance_requests.is_empty();
        let mut timeout = self.next_maintenance.saturating_duration_since(Instant::now());
        if let Some(deadline_ms) = self.advance_deadline_ms {
            timeout =
                timeout.min(Duration::from_millis(deadline_ms.saturating_sub(self.clock.now().monotonic_ms)));
        }
        if is_busy {
            timeout = Duration::ZERO;
        } else if self.storage.is_full() {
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
                Request::Recover { error, generation } => self.storage.report_error(error, generation),
                Request::SavePeerName(device, name) => self.storage.record_peer_name(device, name),
                Request::ReleaseSpace { missing_bytes, reply } => {
                    self.storage.release_attachment_space(missing_bytes);
                    let _ = reply.send(());
                }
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
        let mut ready_count = self.local_writes.len();
        if self.local_writes.iter().any(|write| !write.is_alert()) && self.storage.prepare_log_mirror() {
            self.local_writes.make_contiguous().sort_by_key(|write| !write.is_alert());
            ready_count = self.local_writes.partition_point(|write| write.is_alert());
        }
        if ready_count == 0 {
            return Ok(());
        }
        let writes = self.local_writes.drain(..ready_count.min(MAX_GROUP_LENGTH)).collect();
        self.run_write_group(writes)
    }

    fn run_write_group(&mut self, mut writes: Vec<Box<dyn LocalWrite>>) -> Result<()> {
        let (mut result, mut full_count, mut attempt_count) = (Ok(()), 0, 0);
        let mut damaged_ranges = Vec::new();
        while attempt_count < MAX_ATTEMPT_COUNT + damaged_ranges.len() {
            attempt_count += 1;
            result = self.commit_local_writes(&mut writes);
            let Err(error) = &result else { break };
            self.handle_failure(error)?;
            full_count += usize::from(*error == StoreError::Full);
            match error {
                StoreError::Full if full_count == 1 => {}
                // This comes last, because the free space lets relaying resume and fill the disk again.
                StoreError::Full if full_count == 2 => self.storage.deallocate_free_pages(),
                // The copy to the log mirror finds one damaged run at a time.
                StoreError::DamagedEntries(range) if !damaged_ranges.contains(range) => {
                    damaged_ranges.push(*range)
                }
                StoreError::Damaged(_) | StoreError::DamagedEntries(_) | StoreError::Unreadable(_) => {}
                _ => break,
            }
        }
        // A write that does not fit must not fail the others.
        if result == Err(StoreError::Full) && writes.len() > 1 {
            return writes.into_iter().try_for_each(|write| self.run_write_group(vec![write]));
        }
        let confirmation = self.storage.confirm_commits();
        for mut write in writes {
            let result = result.clone().or_else(|error| self.repeat_known_request(&mut *write).ok_or(error));
            write.reply(result.and(confirmation.clone()));
        }
        Ok(())
    }

    /// After a roll-back, gives `write` the outcome of its request, if an earlier flush has stored one.
    fn repeat_known_request(&mut self, write: &mut dyn LocalWrite) -> Option<()> {
        let (now, replica) = (self.clock.now(), self.storage.replica());
        replica.find_request(write.get_request_id()?).ok()??;
        write.stage(WriteContext { replica, now, needs_advance: &mut false }).ok()
    }

    fn commit_local_writes(&mut self, writes: &mut [Box<dyn LocalWrite>]) -> Result<(), StoreError> {
        let (now, mut needs_advance) = (self.clock.now(), false);
        for write in writes {
            write.stage(WriteContext {
                replica: self.storage.replica(),
                now,
                needs_advance: &mut needs_advance,
            })?;
        }
        self.storage.flush_local_writes()?;
        self.needs_advance |= needs_advance;
        Ok(())
    }

    /// Nothing is staged once `needs_advance` is false, which the later branches rely on.
    fn run_background_unit(&mut self) -> Result<(), StoreError> {
        let now = self.clock.now();
        if self.storage.run_urgent_unit()? {
            return Ok(());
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
                Some(delivery) => {
                    self.storage.ingest(delivery)?;
                    self.storage.limit_log_mirror_while_staging(&job.units);
                }
                None => self.staged_replies.extend(self.current_jobs.pop_front().map(|job| job.reply)),
            }
        } else if self.needs_advance {
            if !self.storage.replica().advance(now)? {
                if self.staged_replies.is_empty() {
                    self.storage.flush()?
                } else {
                    self.storage.flush_and_publish()?
                }
                self.needs_advance = false;
                self.needs_log_mirroring |= self.storage.has_long_log_mirror_lag();
                self.advance_deadline_ms = self.storage.replica().find_download_deadline_ms(now);
                self.staged_replies.drain(..).for_each(|reply| drop(reply.send(Ok(()))));
            } else if self.storage.replica().is_flush_due() {
                self.storage.flush()?;
            }
        } else if !self.maintenance_requests.is_empty() {
            self.run_maintenance()?;
        } else if self.needs_merge {
            self.needs_merge = self.storage.merge_recent_entries()?;
        } else if let Some(mut eviction) = self.slot_eviction.take() {
            self.storage.evict_slots(&mut eviction)?;
            self.slot_eviction = Some(eviction).filter(|eviction| !eviction.has_ended());
        } else if std::mem::take(&mut self.needs_log_mirroring) {
            self.needs_log_mirroring = self.storage.extend_log_mirror()?;
        } else {
            self.storage.run_idle_unit()?;
        }
        Ok(())
    }

    fn start_waiting_jobs(&mut self) {
        let generation = self.storage.generation();
        let is_current = |job: &IngestJob| job.generation.is_none_or(|expected| expected == generation);
        self.current_jobs.extend(self.waiting_jobs.drain(..).filter(is_current));
    }

    /// The boards of a save point come first, in units of their own.
    fn run_maintenance(&mut self) -> Result<(), StoreError> {
        if let Some(first_board) = self.next_saved_board.take()
            && self.storage.replica().is_save_point_due()
        {
            let next_board = self.storage.replica().save_boards(first_board)?;
            self.storage.flush()?;
            self.next_saved_board = next_board;
            self.start_waiting_jobs();
            return Ok(());
        }
        self.next_saved_board = Some(BoardId(0));
        let requests = std::mem::take(&mut self.maintenance_requests);
        let is_compaction = requests.iter().any(|request| request.is_compaction);
        self.staged_replies.extend(requests.into_iter().filter_map(|request| request.reply));
        self.storage.maintain_files()?;
        self.needs_merge = self.storage.is_merge_due();
        self.needs_log_mirroring |= self.storage.is_log_mirror_lagging();
        self.slot_eviction.get_or_insert_with(|| self.storage.create_slot_eviction());
        self.needs_advance = true;
        let now = self.clock.now();
        if is_compaction { self.storage.replica().compact(now) } else { self.storage.replica().maintain(now) }
    }
}
