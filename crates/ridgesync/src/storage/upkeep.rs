//! The work on the files that no commit waits for.

use ridgesync_core::items::SlotEviction;
use ridgesync_core::store::StoreError;
use ridgesync_core::{Delivery, Replica};

use super::Storage;
use super::board_mirror::BoardMirror;
use super::mirroring::{complete_mirror, trim_mirror};
use super::unsaved_revocations::read_unsaved_notices;
use crate::{DiskStore, Result};

/// Maintenance moves recent entries to their blocks if the next start would replay more than this.
const IDLE_REPLAY_LENGTH: u64 = 256 << 10;

/// The memory up to which unused slots stay decompressed on a tablet: about 70,000 slots.
const TABLET_SLOT_CACHE_BYTES: u64 = 12 << 20;

/// The same on an archive: about 3 million slots.
const ARCHIVE_SLOT_CACHE_BYTES: u64 = 512 << 20;

impl Storage {
    /// Continues what the last run has left unfinished.
    pub(crate) fn resume_upkeep(&mut self) -> Result<(), StoreError> {
        self.complete_mirror()?;
        self.save_notices()?;
        self.resume_salvage()
    }

    /// Whether [`Storage::run_urgent_unit`] is known to have work.
    pub(crate) fn has_urgent_work(&self) -> bool {
        self.is_verifying_mirror() || self.failures.has_reported_error()
    }

    /// Whether the mirror that the start has adopted may still turn out to be damaged.
    pub(crate) fn is_verifying_mirror(&self) -> bool {
        self.mirror_verifier.is_some()
    }

    /// Runs one unit of the work that precedes all received data, and returns whether there was any.
    pub(crate) fn run_urgent_unit(&mut self) -> Result<bool, StoreError> {
        if let Some(error) = self.failures.take_reported_error() {
            // Closes the replica's transaction, as a failure of its own would have.
            self.flush()?;
            return Err(error);
        }
        if self.board_mirror.take_due_rewrite() {
            self.maintain_board_mirror();
            return Ok(true);
        }
        let Some(verifier) = &mut self.mirror_verifier else { return Ok(false) };
        if let Some(is_intact) = verifier.verify_part() {
            self.mirror_verifier = None;
            if !is_intact {
                self.store().borrow_mirror().mark_incomplete();
            }
            self.complete_mirror()?;
        }
        Ok(true)
    }

    /// Checks, completes and trims the files, and tells the replica its free space. Nothing may be staged.
    pub(crate) fn maintain_files(&mut self) -> Result<(), StoreError> {
        self.restore_reserve();
        self.store().reader().release_memory();
        self.check_database_file()?;
        self.verify_suspected_store()?;
        self.limit_log_mirror();
        self.maintain_board_mirror();
        if let Err(error @ (StoreError::Damaged(_) | StoreError::DamagedEntries(_))) = self.trim_mirror() {
            self.report_error(error, self.generation);
        }
        self.complete_mirror()?;
        self.save_notices()?;
        if let Err(error) = self.resume_salvage() {
            tracing::warn!(%error, "cannot copy the entries of a damaged store");
        }
        if !self.is_full() {
            self.save_peer_names()?;
        }
        self.report_disk_space()
    }

    /// Whether [`Storage::merge_recent_entries`] should shorten the next start.
    pub(crate) fn is_merge_due(&self) -> bool {
        !self.is_full() && self.store().get_replay_length() > IDLE_REPLAY_LENGTH
    }

    /// Runs one unit, and returns whether another remains. Nothing may be staged.
    pub(crate) fn merge_recent_entries(&mut self) -> Result<bool, StoreError> {
        self.store().merge_recent_entries()
    }

    /// Whether [`Storage::extend_log_mirror`] has work on an archive.
    pub(crate) fn is_log_mirror_lagging(&mut self) -> bool {
        let view = self.replica().view();
        self.config.is_archive && self.log_mirror.is_lagging(view.whole_dots()) && !self.is_full()
    }

    /// Runs one unit, and returns whether another remains. Nothing may be staged.
    pub(crate) fn extend_log_mirror(&mut self) -> Result<bool, StoreError> {
        let replica = self.replica.as_ref().expect("the writer ends when a rebuild fails");
        self.log_mirror.extend_copy(replica.view().whole_dots(), replica.store())
    }

    /// Whether [`Storage::extend_log_mirror`] should not wait for a maintenance.
    pub(crate) fn has_long_log_mirror_lag(&self) -> bool {
        self.config.is_archive && !self.is_full() && self.log_mirror.has_long_lag(self.store())
    }

    /// Runs one unit of a long copy that a commit would have to make, and returns whether another remains. The commit itself
    /// copies what has arrived meanwhile, and finds any failure again.
    pub(crate) fn prepare_log_mirror(&mut self) -> bool {
        let (awaited_dots, view) = (self.awaited_dots.take(), self.replica().view());
        if !(self.has_long_log_mirror_lag() || self.config.is_archive && self.log_mirror.needs_completion) {
            return false;
        }
        let dots = awaited_dots.unwrap_or_else(|| view.whole_dots().clone());
        let replica = self.replica.as_ref().expect("the writer ends when a rebuild fails");
        let has_more = self.log_mirror.append_batch(&dots, replica.store()) == Ok(true);
        self.awaited_dots = has_more.then_some(dots);
        has_more
    }

    /// The pass for [`Storage::evict_slots`] that follows a maintenance.
    pub(crate) fn create_slot_eviction(&self) -> SlotEviction {
        SlotEviction::new(if self.config.is_archive {
            ARCHIVE_SLOT_CACHE_BYTES
        } else {
            TABLET_SLOT_CACHE_BYTES
        })
    }

    /// Runs one step of `eviction`, and replaces the views that have the evicted slots. Nothing may be staged.
    pub(crate) fn evict_slots(&mut self, eviction: &mut SlotEviction) -> Result<(), StoreError> {
        if self.replica().evict_slots(eviction) {
            self.flush_and_publish()?;
            let (replica, board_mirror) = self.borrow_board_mirror();
            board_mirror.append_update(replica);
        }
        Ok(())
    }

    /// Looks for space on a full disk, and otherwise runs a deferred checkpoint. Nothing may be staged.
    pub(crate) fn run_idle_unit(&mut self) -> Result<(), StoreError> {
        if self.is_full() {
            self.restore_reserve();
            self.maintain_board_mirror();
            self.save_notices()?;
            return self.flush();
        }
        self.store().run_deferred_checkpoint();
        if self.publisher.get_state().checkpoint_error != self.store().get_checkpoint_error() {
            self.publish(Vec::new());
        }
        Ok(())
    }

    /// Writes a save point and completes the mirrors. Fails only if a removed database cannot be rebuilt.
    pub(crate) fn close(mut self) -> Result<()> {
        if let Err(error) = self.check_database_file() {
            self.replica().roll_back();
            self.recover_from(&error)?;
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
        if let Err(error) = self.confirm_commits() {
            tracing::warn!(%error, "cannot sync the mirrors");
        }
        Ok(())
    }

    /// The updates that the board mirror has omitted come first. They would otherwise take the space that the reserve
    /// leaves free, and the next received data would find the disk full.
    fn restore_reserve(&mut self) {
        let (replica, board_mirror) = self.borrow_board_mirror();
        if board_mirror.is_saving_space() && replica.store().has_space_for_reserve() {
            board_mirror.append_omitted_updates(replica);
        }
        replica.store().restore_reserve();
    }

    pub(super) fn complete_mirror(&mut self) -> Result<(), StoreError> {
        let (replica, board_mirror) = self.borrow_board_mirror();
        complete_mirror(replica.store(), &replica.view(), board_mirror)
    }

    pub(super) fn trim_mirror(&mut self) -> Result<(), StoreError> {
        let replica = self.replica.as_ref().expect("the writer ends when a rebuild fails");
        let mirrors = (&mut self.board_mirror, &mut self.log_mirror);
        trim_mirror(replica, &self.archived_own_dots, mirrors)
            .inspect_err(|error| tracing::warn!(%error, "cannot trim the mirror"))
    }

    /// On a full disk the board mirror is written anew only to shorten it.
    pub(super) fn maintain_board_mirror(&mut self) {
        let (replica, board_mirror) = self.borrow_board_mirror();
        let maintain =
            if replica.store().is_full() { BoardMirror::release_space } else { BoardMirror::maintain_file };
        match maintain(board_mirror, replica) {
            Err(error @ StoreError::DamagedEntries(_)) => self.report_error(error, self.generation),
            Err(error) => {
                tracing::warn!(%error, "cannot replace the board mirror; each maintenance tries again")
            }
            Ok(()) => {}
        }
    }

    pub(super) fn borrow_board_mirror(&mut self) -> (&Replica<DiskStore>, &mut BoardMirror) {
        (self.replica.as_ref().expect("the writer ends when a rebuild fails"), &mut self.board_mirror)
    }

    pub(super) fn resume_salvage(&mut self) -> Result<(), StoreError> {
        let (view, directory) = (self.replica().view(), self.lock.path.clone());
        let mut salvage = std::mem::take(&mut self.pending_salvage);
        let result = salvage.resume(&directory, &view, &self.store().reader(), |delivery| {
            self.ingest(delivery).and_then(|()| self.flush())
        });
        self.pending_salvage = salvage;
        result
    }

    /// Once the disk has space, stores the notices that failed to be stored, so that sessions pass them on.
    pub(super) fn save_notices(&mut self) -> Result<(), StoreError> {
        if self.store().is_full() {
            return Ok(());
        }
        let mut notices = std::mem::take(&mut self.unsaved_notices);
        notices.extend(
            read_unsaved_notices(&self.lock.path).into_iter().map(|signed| (signed.notice.clone(), signed)),
        );
        self.replica().view().notices().for_each(|stored| drop(notices.remove(&stored.notice)));
        if notices.is_empty() {
            return Ok(());
        }
        let result =
            self.ingest(Delivery::Notices(notices.values().cloned().collect())).and_then(|()| self.flush());
        if result == Err(StoreError::Full) {
            self.unsaved_notices = notices;
        }
        result
    }

    pub(super) fn save_peer_names(&mut self) -> Result<(), StoreError> {
        let names = std::mem::take(&mut self.unsaved_peer_names);
        if names.is_empty() { Ok(()) } else { self.store().save_peer_names(&names) }
    }
}
