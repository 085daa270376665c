//! Reads the state, the boards and the journal of store formats 2 and 3.
//!
//! `store3` has frozen copies of their types, and `convert` gives the present value for each. The converted
//! journal is replayed by the present code. The first flush then replaces all three tables in one
//! transaction. If a full disk prevents that, the journal continues in the present format until a save point fits.

mod convert;
mod store3;

use self::convert::OriginIds;
use crate::dot_set::WriterTable;
use crate::state::{Counters, Event, SavedBoard, State, StoredFormat, take_value};
use crate::store::{Store, StoreError, StoreReader, Table, describe_damage};

/// The decoder of formats 2 and 3.
#[derive(Default)]
pub(crate) struct ReleasedFormat {
    origin_ids: OriginIds,
}

impl StoredFormat for ReleasedFormat {
    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        let Some(bytes) = store.get_value(Table::State, store3::STATE_KEY)? else { return Ok(None) };
        // With the table first, at most one set at a time has a range for each writer.
        let store3::StateStart { visible, .. } = take_value(&mut &bytes[..])?;
        let extensions = Vec::from_iter(WriterTable::EMPTY.find_extension(&{ visible }.0));
        let table = WriterTable::EMPTY.extend(&extensions).map_err(describe_damage)?;
        let stored = table.use_for_serde(|| take_value(&mut &bytes[..]))?;
        let mut state = convert::convert_state(stored, &mut self.origin_ids)?;
        state.volatile.writer_table = table;
        state.volatile.unsaved_table_extensions = extensions.into();
        Ok(Some(state))
    }

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        convert::convert_board(postcard::from_bytes(bytes).map_err(describe_damage)?)
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        take_value::<store3::Counters>(record).map(Counters::from)
    }

    fn take_event(&mut self, record: &mut &[u8], state: &mut State) -> Result<Event, StoreError> {
        while let Some(extension) = state.find_table_extension() {
            state.extend_writer_table(extension)?;
        }
        let stored = state.volatile.writer_table.use_for_serde(|| take_value(record))?;
        convert::convert_event(stored, state, &mut self.origin_ids)
    }
}

/// Completes `state` after the last event of format 2 or 3, since snapshots in the journal can show written-off entries.
pub(crate) fn finish_conversion(state: &mut State) {
    state.unverified_write_offs = state.applied_write_offs.intersection(&state.visible);
}

/// Stages the removal of the rows that the first save point of the present format does not replace.
pub(crate) fn remove_released_rows(store: &mut impl Store) -> Result<(), StoreError> {
    [Table::State, Table::Boards, Table::Baselines].into_iter().try_for_each(|table| store.clear_table(table))
}
