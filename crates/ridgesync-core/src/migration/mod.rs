//! Reads the state, the boards, the journal and the board mirror of store formats 2 to 5.
//!
//! `store3` and `store5` have frozen copies of their types, and `convert3` and `convert5` give the present value for each.
//! The converted journal is replayed by the present code. The first flush then writes a save point. If a full disk prevents
//! that, the journal continues in the present format until one fits.

mod convert3;
mod convert5;
mod future_stamps;
mod labels;
mod origin_ids;
mod store3;
mod store5;
mod unverified_boards;

pub(crate) use self::convert5::convert_board_mirror_record;
pub(crate) use self::labels::ReleasedLabels;
use self::origin_ids::OriginIds;
pub(crate) use self::unverified_boards::mark_all_unverified;
use crate::dot_set::WriterTable;
use crate::state::{
    BoardSource, Counters, Event, PresentFormat, SavedBoard, State, StoredFormat, read_save_point, take_value,
};
use crate::store::{Store, StoreError, StoreReader, Table, describe_damage};
use crate::{BoardId, BoardSet};

/// The decoder of formats 4 and 5.
pub(crate) struct Format5 {
    /// Whether any part of the staged transfer comes from a device of release 0.4.0.
    is_transfer_unverified: bool,
    origin_ids: OriginIds,
}

impl Default for Format5 {
    fn default() -> Self {
        Self { is_transfer_unverified: false, origin_ids: OriginIds::new(convert5::compute_stored_id) }
    }
}

impl StoredFormat for Format5 {
    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        read_save_point(store, |table, mut bytes| {
            let stored = table.use_for_serde(|| take_value(&mut bytes))?;
            let added = (!bytes.is_empty()).then(|| table.use_for_serde(|| take_value(&mut bytes)));
            let added: store5::AddedState = added.transpose()?.unwrap_or_default();
            self.is_transfer_unverified = added.unverified.has_transfer;
            convert5::convert_state(stored, added, &mut self.origin_ids)
        })
    }

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        PresentFormat.decode_board(bytes)
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        take_value::<store5::Counters>(record).map(Counters::from)
    }

    fn take_event(&mut self, record: &mut &[u8], state: &mut State) -> Result<Option<Event>, StoreError> {
        let stored = state.volatile.writer_table.use_for_serde(|| take_value(record))?;
        unverified_boards::track_transfer(&stored, &mut self.is_transfer_unverified, state);
        convert5::convert_event(stored, state, &mut self.origin_ids)
    }
}

/// The decoder of formats 2 and 3.
pub(crate) struct Format3 {
    origin_ids: OriginIds,
}

impl Default for Format3 {
    fn default() -> Self {
        Self { origin_ids: OriginIds::new(convert3::compute_stored_id) }
    }
}

impl StoredFormat for Format3 {
    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        let Some(bytes) = store.get_value(Table::State, store3::STATE_KEY)? else { return Ok(None) };
        // With the table first, at most one set at a time has a range for each writer.
        let store3::StateStart { visible, .. } = take_value(&mut &bytes[..])?;
        let extensions = Vec::from_iter(WriterTable::EMPTY.find_extension(&{ visible }.0));
        let table = WriterTable::EMPTY.extend(&extensions).map_err(describe_damage)?;
        let stored = table.use_for_serde(|| take_value(&mut &bytes[..]))?;
        let mut state = convert3::convert_state(stored, &mut self.origin_ids)?;
        state.volatile.writer_table = table;
        state.volatile.unsaved_table_extensions = extensions.into();
        Ok(Some(state))
    }

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        convert3::convert_board(postcard::from_bytes(bytes).map_err(describe_damage)?)
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        take_value::<store3::Counters>(record).map(Counters::from)
    }

    fn take_event(&mut self, record: &mut &[u8], state: &mut State) -> Result<Option<Event>, StoreError> {
        while let Some(extension) = state.find_table_extension() {
            state.extend_writer_table(extension)?;
        }
        let stored = state.volatile.writer_table.use_for_serde(|| take_value(record))?;
        convert3::convert_event(stored, state, &mut self.origin_ids).map(Some)
    }
}

/// The sources of `boards`, if each that is not shown from its retained (`true`) snapshot has a staged one.
fn check_installed_boards(
    boards: Vec<(BoardId, bool)>,
    state: &State,
) -> Result<Vec<(BoardId, BoardSource)>, StoreError> {
    let get_source = |is_retained| if is_retained { BoardSource::Retained } else { BoardSource::Staged };
    match boards
        .iter()
        .all(|&(board, is_retained)| is_retained || state.snapshots.get_staged(board).is_some())
    {
        true => Ok(boards.into_iter().map(|(board, is_retained)| (board, get_source(is_retained))).collect()),
        false => Err(describe_damage("an installed snapshot has an unknown origin")),
    }
}

/// The event in place of a piece whose origin is unknown. A peer sends the snapshot again.
fn drop_staged_snapshot(board: BoardId) -> Event {
    Event::SnapshotsDropped { staged: BoardSet::from_iter([board]), retained: BoardSet::default() }
}

/// Completes `state` after the last event of format 2 or 3, since snapshots in the journal can show written-off entries.
pub(crate) fn finish_conversion(state: &mut State) {
    state.unverified_write_offs = state.applied_write_offs.intersection(&state.visible);
}

/// Stages the removal of the rows of format 2 or 3 that the first save point of the present format does not replace.
pub(crate) fn remove_released_rows(store: &mut impl Store) -> Result<(), StoreError> {
    [Table::State, Table::Boards, Table::Baselines].into_iter().try_for_each(|table| store.clear_table(table))
}
