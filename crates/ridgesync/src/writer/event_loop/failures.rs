//! The writer thread's response to a full disk and to damage.

use ridgesync_core::Delivery;
use ridgesync_core::store::StoreError;

use super::EventLoop;
use crate::recovery::rebuild_replica;
use crate::{Error, Result};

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
                tracing::error!(%error, "a write to the store failed");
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
            _ => Err(error.clone()),
        }
    }

    fn rebuild(&mut self, cause: &str) -> Result<()> {
        self.counts.count_damage();
        self.replica = None;
        self.replica = Some(rebuild_replica(&self.lock, &self.config, cause, self.clock.now())?);
        self.generation += 1;
        self.reported_errors.clear();
        self.needs_advance = true;
        Ok(())
    }
}
