//! The host's control over save points. `staging::journal` writes them.

use super::Replica;
use crate::BoardId;
use crate::state::PersistenceEvent;
use crate::store::{Store, StoreError};

/// One call of [`Replica::save_boards`] writes about this many bytes.
const SAVED_BOARDS_LENGTH: usize = 256 << 10;

impl<S: Store> Replica<S> {
    /// Stages a save point, which shortens the next start.
    pub fn save(&mut self) -> Result<(), StoreError> {
        self.run_staged(|staging, tasks| {
            staging.write_save_point().and_then(|()| tasks.save_progress(staging))
        })
    }

    /// Stages some of the changed boards from `first_board` on, which shortens the next save point. Returns
    /// the board to continue with, if any.
    pub fn save_boards(&mut self, first_board: BoardId) -> Result<Option<BoardId>, StoreError> {
        self.run_staged(|staging, _| {
            if staging.state.persistence().needs_first_save_point() {
                return staging.write_save_point().map(|()| None);
            }
            let persistence = staging.state.persistence().clone();
            let mut unsaved = persistence.list_savable_boards(first_board);
            let (mut saved, mut length) = (Vec::new(), 0);
            while length < SAVED_BOARDS_LENGTH
                && let Some(board) = unsaved.next()
            {
                length += staging.state.write_board(board, &mut staging.store)?;
                saved.push(board);
            }
            if !saved.is_empty() {
                staging.record(PersistenceEvent::BoardsSaved(saved.into_iter().collect()))?;
            }
            Ok(unsaved.next())
        })
    }

    /// Whether [`Replica::maintain`] would write a save point to keep the next start short.
    pub fn is_save_point_due(&self) -> bool {
        self.staging.state.persistence().is_save_point_due()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::LogEvent;
    use crate::store::Table;
    use crate::{DeviceId, DotSet, MemoryStore, ReplicaConfig};

    #[test]
    fn a_removal_from_the_log_forces_a_save_point() {
        let mut replica =
            Replica::open(ReplicaConfig::new(DeviceId(1), false, 1), MemoryStore::new()).unwrap();
        replica.flush().unwrap();
        let mut count_records_after = |event: LogEvent| {
            replica.staging.record(event).and_then(|()| replica.flush()).unwrap();
            let mut record_count = 0;
            replica.store().scan_table(Table::Journal, &mut |_, _| record_count += 1).unwrap();
            record_count
        };
        let events = [LogEvent::Stored, LogEvent::Dropped, LogEvent::Removed, LogEvent::Stored];
        assert_eq!(events.map(|create_event| count_records_after(create_event(DotSet::new()))), [1, 2, 0, 1]);
    }
}
