//! When the replica writes save points and journal records. `state::persistence` writes and replays them.

use super::Replica;
use crate::BoardId;
use crate::state::PersistenceEvent;
use crate::store::{Store, StoreError, Table};
use crate::types::serialization::serialize;

/// One call of [`Replica::save_boards`] writes about this many bytes.
const SAVED_BOARDS_LENGTH: usize = 256 << 10;

impl<S: Store> Replica<S> {
    /// Stages a save point, which shortens the next start.
    pub fn save(&mut self) -> Result<(), StoreError> {
        self.run_staged(Self::write_save_point)
    }

    /// Stages some of the changed boards from `first_board` on, which shortens the next save point. Returns
    /// the board to continue with, if any.
    pub fn save_boards(&mut self, first_board: BoardId) -> Result<Option<BoardId>, StoreError> {
        self.run_staged(|replica| {
            if replica.state.persistence().needs_first_save_point() {
                return replica.write_save_point().map(|()| None);
            }
            let persistence = replica.state.persistence().clone();
            let mut unsaved = persistence.list_savable_boards(first_board);
            let (mut saved, mut length) = (Vec::new(), 0);
            while length < SAVED_BOARDS_LENGTH
                && let Some(board) = unsaved.next()
            {
                length += replica.state.write_board(board, &mut replica.store)?;
                saved.push(board);
            }
            if !saved.is_empty() {
                replica.record(PersistenceEvent::BoardsSaved(saved.into_iter().collect()))?;
            }
            Ok(unsaved.next())
        })
    }

    /// Whether [`Replica::maintain`] would write a save point to keep the next start short.
    pub fn is_save_point_due(&self) -> bool {
        self.state.persistence().is_save_point_due()
    }

    pub(super) fn write_save_point(&mut self) -> Result<(), StoreError> {
        self.record_upgrade()?;
        self.journal_record.clear();
        self.state.write_save_point(&mut self.store)
    }

    pub(super) fn write_journal_record(&mut self) -> Result<(), StoreError> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::LogEvent;
    use crate::{DeviceId, DotSet, MemoryStore, ReplicaConfig};

    #[test]
    fn a_removal_from_the_log_forces_a_save_point() {
        let mut replica =
            Replica::open(ReplicaConfig::new(DeviceId(1), false, 1), MemoryStore::new()).unwrap();
        replica.flush().unwrap();
        let mut count_records_after = |event: LogEvent| {
            replica.record(event).and_then(|()| replica.flush()).unwrap();
            let mut record_count = 0;
            replica.store.scan_table(Table::Journal, &mut |_, _| record_count += 1).unwrap();
            record_count
        };
        let events = [LogEvent::Stored, LogEvent::Dropped, LogEvent::Removed, LogEvent::Stored];
        assert_eq!(events.map(|create_event| count_records_after(create_event(DotSet::new()))), [1, 2, 0, 1]);
    }
}
