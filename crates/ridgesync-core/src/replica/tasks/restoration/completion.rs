//! Records in the store that no slot waits for a restoration, so that a start examines only the slots that change later.

use super::SlotRestoration;
use crate::replica::staging::Staging;
use crate::store::{Store, StoreError, Table};

/// [`Table::State`] has this key only while every slot of the stored boards is examined under the stored write-offs.
const COMPLETION_KEY: &[u8] = b"slots examined";

impl SlotRestoration {
    /// On the first call after a start or a roll-back, continues from the flushed boards if they are examined.
    pub(super) fn resume_examination(&mut self, staging: &Staging<impl Store>) -> Result<(), StoreError> {
        if self.is_completion_stored.is_none() {
            let is_stored = staging.store.is_persistent()
                && staging.store.get_value(Table::State, COMPLETION_KEY)?.is_some();
            if is_stored {
                self.write_offs = staging.flushed().notices().applied_write_offs().clone();
                self.examined_boards = staging.flushed().boards().clone();
            }
            self.is_completion_stored = Some(is_stored);
        }
        Ok(())
    }

    /// Stages whether the staged boards are examined. Call it after the last change of each flush. `has_writes` says that the
    /// flush writes to the store in any case: one that changes nothing must need no space.
    pub fn record_completion(
        &mut self,
        staging: &mut Staging<impl Store>,
        has_writes: bool,
    ) -> Result<(), StoreError> {
        self.resume_examination(staging)?;
        let state = &staging.state;
        let is_complete = self.queued.is_empty()
            && self.deferred.is_empty()
            && self.search.is_none()
            && self.write_offs == *state.notices().applied_write_offs()
            && !state.boards().is_empty()
            && self.examined_boards.diff(state.boards()).next().is_none();
        // The first save point clears the table.
        let can_store =
            staging.store.is_persistent() && has_writes && !state.persistence().needs_first_save_point();
        if self.is_completion_stored != Some(is_complete) && (can_store || !is_complete) {
            staging.store.put_value(Table::State, COMPLETION_KEY, is_complete.then_some(&[]))?;
            self.is_completion_stored = Some(is_complete);
        }
        Ok(())
    }
}
