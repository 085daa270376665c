//! The writer thread's response to a full disk, to failed reads and to damage.

use ridgesync_core::Delivery;
use ridgesync_core::store::StoreError;

use super::EventLoop;
use crate::recovery::rebuild_replica;
use crate::{Error, Result};

/// The database is scanned for bad sectors at this many failed reads, and at each doubling.
const MIN_SCAN_FAILURE_COUNT: u64 = 2;

impl EventLoop {
    /// Fails the work that was rolled back, and removes the cause of `error` if it can. Returns an error
    /// only if the node cannot go on.
    pub(super) fn handle_failure(&mut self, error: &StoreError) -> Result<()> {
        let replies = self.staged_replies.drain(..).chain(self.current_jobs.drain(..).map(|job| job.reply));
        let replies: Vec<_> = replies.collect();
        (self.needs_advance, self.needs_merge) = (false, false);
        let result = match self.remove_cause(error) {
            Err(StoreError::Damaged(cause)) => self.rebuild(&cause),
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
        match *error {
            StoreError::Full => {
                if !self.store().is_full() {
                    tracing::warn!("the disk is full; dropping relay data");
                }
                self.store().release_reserve()?;
                self.replica().release_space()?;
                self.flush()?;
                self.store().release_reserve()
            }
            StoreError::DamagedEntries(range) => {
                self.ingest(Delivery::Damaged(range))?;
                self.flush()?;
                self.needs_advance = true;
                Ok(())
            }
            // A rebuild drops a tablet's boards, so the damage must be found twice.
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

    fn rebuild(&mut self, cause: &str) -> Result<()> {
        self.counts.count_damage();
        self.replica = None;
        self.replica = Some(rebuild_replica(&self.lock, &self.config, cause, self.clock.now())?);
        self.generation += 1;
        self.reported_errors.clear();
        (self.unconfirmed_damage, self.read_failure_count) = (None, 0);
        self.needs_advance = true;
        Ok(())
    }
}
