//! Writes the staged state as a journal record or a save point. `state::persistence` encodes and replays them.

use super::Staging;
use crate::state::PersistenceEvent;
use crate::state::arrivals::{record_arrivals, record_run};
use crate::store::{Store, StoreError, Table};
use crate::types::serialization::serialize;

impl<S: Store> Staging<S> {
    /// Checks the staged state, and writes what the store's next commit needs to make it durable.
    pub fn write_changes(&mut self) -> Result<(), StoreError> {
        // A defect, or a peer that lies, fails one session or request and leaves the stored state right.
        self.state.check_invariants(&self.flushed.0).map_err(StoreError::InvariantViolated)?;
        if self.state.role().is_archive() {
            let (previous, state) = (&self.flushed.0, &self.state);
            // A flush without events must need no space.
            if state.visible() != previous.visible() || !self.journal_record.is_empty() {
                record_run(&mut self.store, state.settings().run, previous.visible())?;
            }
            record_arrivals(&mut self.store, previous.visible(), state.visible())?;
        }
        self.write_journal_record()
    }

    pub fn write_save_point(&mut self) -> Result<(), StoreError> {
        self.record_upgrade()?;
        self.journal_record.clear();
        self.state.write_save_point(&mut self.store)
    }

    fn write_journal_record(&mut self) -> Result<(), StoreError> {
        if self.state.visible() != self.flushed.0.visible() || !self.journal_record.is_empty() {
            while let Some(extension) = self.state.find_table_extension() {
                self.record(PersistenceEvent::TableExtended(extension))?;
            }
        }
        if self.store.is_persistent() {
            let records = self.state.list_recovery_changes(&self.flushed.0);
            self.store.mirror_state(records.iter().map(serialize).collect());
        }
        if self.state.persistence().needs_save_point(self.flushed.0.persistence(), self.journal_record.len())
        {
            return self.write_save_point();
        }
        let has_changed =
            !self.journal_record.is_empty() || self.state.counters() != self.flushed.0.counters();
        if !has_changed || !self.store.is_persistent() {
            return Ok(());
        }
        if self.state.persistence().needs_first_save_point()
            && self.flushed.0.persistence().predates_format_5()
        {
            self.store.clear_table(Table::Baselines)?;
        }
        self.state.write_journal_record(std::mem::take(&mut self.journal_record), &mut self.store)
    }
}
