//! The writer thread's response to a full disk, to failed reads and to damage.

use ridgesync_core::store::StoreError;
use ridgesync_core::{BoardId, Delivery};

use super::EventLoop;
use crate::loss_marker::LossMarker;
use crate::recovery::{rebuild_replica, remove_quarantine};
use crate::store::read_mirror_for_recovery;
use crate::writer::request::Reply;
use crate::{Error, Result};

/// The database is scanned for bad sectors at this many failed reads, and at each doubling.
const MIN_SCAN_FAILURE_COUNT: u64 = 2;

impl EventLoop {
    /// Fails the work that was rolled back, and removes the cause of `error` if it can. Returns an error
    /// only if the node cannot go on.
    pub(super) fn handle_failure(&mut self, error: &StoreError) -> Result<()> {
        let replies = self.take_replies();
        (self.needs_advance, self.needs_merge) = (false, false);
        // Dropping damaged entries can need space, and dropping relay data can find damage.
        let result = self.remove_cause(error).or_else(|second_error| match second_error {
            StoreError::Full | StoreError::DamagedEntries(_) if second_error != *error => {
                self.remove_cause(&second_error).and_then(|()| self.remove_cause(error))
            }
            _ => Err(second_error),
        });
        let result = match result {
            Err(StoreError::Damaged(cause)) => {
                self.counts.count_damage();
                self.rebuild(&cause)
            }
            Err(error) => {
                tracing::error!(%error, "an operation on the store failed");
                Ok(())
            }
            Ok(()) => Ok(()),
        };
        if result.is_ok() {
            self.publish(Vec::new());
        }
        replies.into_iter().for_each(|reply| drop(reply.send(Err(Error::Store(error.clone())))));
        result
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
                self.needs_advance = true;
                Ok(())
            }
            // A rebuild drops the trimmed entries and ends every session, so the damage must be found twice.
            StoreError::Damaged(_)
                if self.unconfirmed_damage.replace(error.clone()).as_ref() != Some(error) =>
            {
                self.store().reader().release_memory();
                self.store().check_integrity()?;
                tracing::warn!(%error, "a read failed its check, but the store is intact");
                self.needs_advance = true;
                Ok(())
            }
            StoreError::Unreadable(_) => {
                self.read_failure_count += 1;
                if self.read_failure_count.is_power_of_two()
                    && self.read_failure_count >= MIN_SCAN_FAILURE_COUNT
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
        if !self.store().has_reserve() {
            let (replica, board_mirror) = self.borrow_board_mirror();
            board_mirror.remove_full_disk_updates(replica);
        }
        self.store().release_reserve()?;
        self.trim_mirror();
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

    /// The writer can go on with a removed database, but no reader and no later start can open it.
    pub(super) fn check_database_file(&self) -> Result<(), StoreError> {
        match self.store().is_database_removed() {
            true => Err(StoreError::Damaged("the database is missing".into())),
            false => Ok(()),
        }
    }

    /// Repeats the rebuild that had no space. The work in progress fails, as it would have on the store in memory.
    pub(super) fn move_store_to_disk(&mut self) -> Result<()> {
        let replies = self.take_replies();
        self.rebuild("the disk has space again")?;
        self.publish(Vec::new());
        replies.into_iter().for_each(|reply| drop(reply.send(Err(StoreError::Full.into()))));
        Ok(())
    }

    fn take_replies(&mut self) -> Vec<Reply<()>> {
        self.staged_replies.drain(..).chain(self.current_jobs.drain(..).map(|job| job.reply)).collect()
    }

    fn rebuild(&mut self, cause: &str) -> Result<()> {
        let view = self.replica().view();
        if let Some(Err(error)) = self.replica.take().map(|replica| replica.into_store().close_for_rebuild())
        {
            tracing::warn!(%error, "cannot copy the removed database");
        }
        self.replica = Some(rebuild_replica(&self.lock, &self.config, cause, Some(&view), self.clock.now())?);
        self.loss_marker = LossMarker::open(self.replica());
        self.mirror_verifier = None;
        self.generation += 1;
        // The new store counts its commits from 0, and the caller publishes its state.
        self.published_commit_count = self.store().get_commit_count();
        self.reported_errors = Vec::from_iter(self.complete_mirror().err());
        (self.unconfirmed_damage, self.read_failure_count) = (None, 0);
        self.maintain_board_mirror();
        self.needs_advance = true;
        Ok(())
    }
}
