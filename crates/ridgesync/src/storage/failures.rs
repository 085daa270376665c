//! The response to a full disk, to failed reads and to damage.

use ridgesync_core::store::StoreError;
use ridgesync_core::{BoardId, Delivery};

use super::Storage;
use super::loss_marker::LossMarker;
use super::recovery::{rebuild_replica, remove_quarantine};
use crate::Result;
use crate::storage::store::read_mirror_for_recovery;

/// The database is scanned for bad sectors at this many failed reads, and at each doubling.
const MIN_SCAN_FAILURE_COUNT: u64 = 2;

/// An empty file that a backup leaves in the data directory if its copy of the store is damaged.
pub(super) const SUSPECTED_DAMAGE_FILE_NAME: &str = "suspected-damage";

/// What is known of the present store's faults.
#[derive(Default)]
pub(super) struct Failures {
    /// The errors of readers and of upkeep, whose causes have not been examined.
    reported_errors: Vec<StoreError>,
    /// The last damage that an integrity check did not confirm.
    unconfirmed_damage: Option<StoreError>,
    read_failure_count: u64,
    /// Whether a recovery has let the replica go on.
    can_advance: bool,
}

impl Failures {
    pub(super) fn has_reported_error(&self) -> bool {
        !self.reported_errors.is_empty()
    }

    pub(super) fn take_reported_error(&mut self) -> Option<StoreError> {
        self.reported_errors.pop()
    }
}

impl Storage {
    /// Makes [`Storage::run_urgent_unit`] fail with `error`, if that is from the present store.
    pub(crate) fn report_error(&mut self, error: StoreError, generation: u64) {
        if generation == self.generation && !self.failures.reported_errors.contains(&error) {
            self.failures.reported_errors.push(error);
        }
    }

    /// After a roll-back, removes the cause of `error` if it can, and returns whether the replica should advance. Fails
    /// only if the node cannot go on.
    pub(crate) fn recover_from(&mut self, error: &StoreError) -> Result<bool> {
        // Dropping damaged entries can need space, and dropping relay data can find damage.
        let result = self.remove_cause(error).or_else(|second_error| match second_error {
            StoreError::Full | StoreError::DamagedEntries(_) if second_error != *error => {
                self.remove_cause(&second_error).and_then(|()| self.remove_cause(error))
            }
            _ => Err(second_error),
        });
        match result {
            Err(StoreError::Damaged(cause)) => {
                self.counts.count_damage();
                self.rebuild(&cause)?;
            }
            Err(error) => tracing::error!(%error, "an operation on the store failed"),
            Ok(()) => {}
        }
        self.publish(Vec::new());
        Ok(std::mem::take(&mut self.failures.can_advance))
    }

    /// Gives the space of the database's free pages to the other files. That lets relaying fill the disk again.
    pub(crate) fn deallocate_free_pages(&mut self) {
        if let Err(error) = self.store().deallocate_free_pages() {
            tracing::debug!(%error, "cannot deallocate the database's free pages");
        }
    }

    /// If the store is in memory and the disk has space again, repeats the rebuild and returns true.
    pub(crate) fn move_store_to_disk(&mut self) -> Result<bool> {
        if self.store().can_move_to_disk() {
            self.rebuild("the disk has space again")?;
            self.publish(Vec::new());
        }
        Ok(std::mem::take(&mut self.failures.can_advance))
    }

    fn remove_cause(&mut self, error: &StoreError) -> Result<(), StoreError> {
        self.check_database_file()?;
        match *error {
            StoreError::Full => self.release_space(),
            StoreError::DamagedEntries(range) => {
                // Own entries are dropped only if the mirror can restore them.
                if range.writer.device() == self.config.device {
                    read_mirror_for_recovery(&self.lock.path)?;
                }
                self.ingest(Delivery::Damaged(range))?;
                self.flush()?;
                self.failures.can_advance = true;
                Ok(())
            }
            // A rebuild drops the trimmed entries and ends every session, so the damage must be found twice.
            StoreError::Damaged(_)
                if self.failures.unconfirmed_damage.replace(error.clone()).as_ref() != Some(error) =>
            {
                self.store().reader().release_memory();
                self.store().check_integrity()?;
                tracing::warn!(%error, "a read failed its check, but the store is intact");
                self.failures.can_advance = true;
                Ok(())
            }
            StoreError::Unreadable(_) => {
                self.failures.read_failure_count += 1;
                if self.failures.read_failure_count.is_power_of_two()
                    && self.failures.read_failure_count >= MIN_SCAN_FAILURE_COUNT
                    && self.store().has_bad_sectors()
                {
                    return Err(StoreError::Damaged("the database has bad sectors".into()));
                }
                Err(error.clone())
            }
            _ => Err(error.clone()),
        }
    }

    /// Frees what a full disk allows, in commits that each fit in the space of the reserve.
    fn release_space(&mut self) -> Result<(), StoreError> {
        if !self.store().is_full() {
            tracing::warn!("the disk is full; dropping relay data");
        }
        self.shrink_log_mirror_after_failure();
        if !self.store().has_reserve() {
            let (replica, board_mirror) = self.borrow_board_mirror();
            board_mirror.remove_full_disk_updates(replica);
        }
        self.store().release_reserve()?;
        // The next maintenance reports any damage, since repairing that can lack space again.
        let _ = self.trim_mirror();
        if self.config.is_archive {
            return Ok(());
        }
        remove_quarantine(&self.lock.path);
        self.maintain_board_mirror();
        self.replica().drop_cached_values()?;
        self.flush()?;
        for dots in self.replica().list_droppable_entries()? {
            self.replica().drop_entries(&dots)?;
            self.flush()?;
        }
        // The rest takes a save point, whose boards go first.
        if self.replica().has_relay_data() {
            self.replica().drop_cached_boards()?;
            let mut next_board = Some(BoardId(0));
            while let Some(first_board) = next_board {
                next_board = self.replica().save_boards(first_board)?;
                self.flush()?;
            }
            self.replica().release_space()?;
            self.flush()?;
        }
        self.store().release_reserve()
    }

    /// Reads the whole store if a backup has found damage, and reports what it finds.
    pub(super) fn verify_suspected_store(&mut self) -> Result<(), StoreError> {
        if std::fs::remove_file(self.lock.path.join(SUSPECTED_DAMAGE_FILE_NAME)).is_ok() {
            self.store().reader().release_memory();
            self.store().check_integrity()?;
            for range in self.store().list_damaged_entries()? {
                self.report_error(StoreError::DamagedEntries(range), self.generation);
            }
        }
        Ok(())
    }

    /// The writer can go on with a removed database, but no reader and no later start can open it.
    pub(super) fn check_database_file(&self) -> Result<(), StoreError> {
        match self.store().is_database_removed() {
            true => Err(StoreError::Damaged("the database is missing".into())),
            false => Ok(()),
        }
    }

    fn rebuild(&mut self, cause: &str) -> Result<()> {
        let view = self.replica().view();
        if let Some(Err(error)) = self.replica.take().map(|replica| replica.into_store().close_for_rebuild())
        {
            tracing::warn!(%error, "cannot copy the removed database");
        }
        self.replica = Some(rebuild_replica(&self.lock, &self.config, cause, Some(&view), self.clock.now())?);
        self.loss_marker = LossMarker::open(self.replica());
        self.log_mirror.reload_if_changed();
        self.mirror_verifier = None;
        self.generation += 1;
        // The new store counts its commits from 0, and the caller publishes its state.
        self.published_commit_count = self.store().get_commit_count();
        let reported_errors = Vec::from_iter(self.complete_mirror().err());
        self.failures = Failures { reported_errors, can_advance: true, ..Failures::default() };
        self.maintain_board_mirror();
        Ok(())
    }
}
