//! Reads the state, the boards, the journal and the board mirror of store formats 2 to 7.
//!
//! `store3`, `store5` and `store7` have frozen copies of their types, and each `convert` module gives the present value for each.
//! The converted journal is replayed by the present code. The first flush then writes a save point. If a full disk prevents
//! that, the journal continues in the present format until one fits.

mod convert3;
mod convert5;
mod convert7;
mod cut_ids;
mod labels;
mod past_bounds;
mod store3;
mod store5;
mod store7;
#[cfg(test)]
mod tests;
mod unverified_boards;

use self::convert7::Format;
use self::cut_ids::SnapshotCutIds;
pub(crate) use self::labels::convert_labels;

pub(crate) use self::past_bounds::{scan_unrepaired_entries, walk_future_entries};
use crate::dot_set::WriterTable;
use crate::state::board_mirror::Record;
use crate::state::{
    BoardSource, Counters, Event, PresentFormat, ReleasedLabels, Role, SavedBoard, Settings, SnapshotEvent,
    State, StateImage, StoredFormat, read_save_point, take_value,
};
use crate::store::{Store, StoreError, StoreReader, Table, describe_damage};
use crate::{BoardId, BoardSet, DeviceId};

/// The last flushed state of `store`, whatever its format, or an empty state. It must be that of `device`.
pub(crate) fn load_state(
    (device, is_archive): (DeviceId, bool),
    settings: Settings,
    store: &impl Store,
) -> Result<State, StoreError> {
    let begin_run = |mut state: State| {
        if (state.device(), state.role().is_archive()) != (device, is_archive) {
            return Err(StoreError::Io(format!(
                "the store belongs to device {} (is_archive {}), not {} (is_archive {is_archive})",
                state.device().0,
                state.role().is_archive(),
                device.0
            )));
        }
        state.begin_run(settings, store);
        Ok(state)
    };
    let mut formats: [&mut dyn StoredFormat; _] = [
        &mut Format3::default(),
        &mut Format5::default(),
        &mut Format::<6>::default(),
        &mut Format::<7>::default(),
        &mut PresentFormat,
    ];
    for index in (1..formats.len()).rev() {
        if let Some(mut state) = formats[index].read_state(store)?.map(begin_run).transpose()? {
            return state.replay_journal(&mut formats[index..], store).map(|()| state);
        }
    }
    let saved_state = formats[0].read_state(store)?;
    let (has_save_point, role) = (saved_state.is_some(), convert_role(is_archive, false));
    let mut state = begin_run(
        saved_state.unwrap_or_else(|| StateImage { device, role, ..StateImage::default() }.into()),
    )?;
    state.replay_first_journal(has_save_point, &mut formats, store)?;
    Ok(state)
}

/// The board mirror's record to apply in place of the `bytes` of a released format, if any.
pub(crate) fn convert_board_mirror_record<'a>(
    bytes: &'a [u8],
    released: &mut ReleasedLabels,
) -> Result<Option<Record<'a>>, StoreError> {
    match bytes {
        [0x86, bytes @ ..] => convert7::convert_board_mirror_record::<6>(bytes).map(Some),
        [0x87, bytes @ ..] => convert7::convert_board_mirror_record::<7>(bytes).map(Some),
        _ => convert5::convert_board_mirror_record(bytes, released),
    }
}

fn convert_role(is_archive: bool, is_gateway: bool) -> Role {
    match (is_archive, is_gateway) {
        (true, _) => Role::Archive,
        (false, true) => Role::Gateway,
        (false, false) => Role::Tablet,
    }
}

/// The decoder of formats 4 and 5.
struct Format5 {
    /// Whether any part of the staged transfer comes from a device of release 0.4.0.
    is_transfer_unverified: bool,
    cut_ids: SnapshotCutIds,
}

impl Default for Format5 {
    fn default() -> Self {
        Self { is_transfer_unverified: false, cut_ids: SnapshotCutIds::new(convert5::compute_stored_id) }
    }
}

impl StoredFormat for Format5 {
    fn get_version(&self) -> u32 {
        5
    }

    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        read_save_point(store, |table, mut bytes| {
            let stored = table.use_for_serde(|| take_value(&mut bytes))?;
            let added = (!bytes.is_empty()).then(|| table.use_for_serde(|| take_value(&mut bytes)));
            let added: store5::AddedState = added.transpose()?.unwrap_or_default();
            self.is_transfer_unverified = added.unverified.has_transfer;
            convert5::convert_state(stored, added, &mut self.cut_ids)
        })
    }

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        convert7::convert_board(bytes)
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        take_value::<store5::Counters>(record).map(Counters::from)
    }

    fn take_events(&mut self, record: &mut &[u8], state: &mut State) -> Result<Vec<Event>, StoreError> {
        let stored = state.persistence().writer_table().use_for_serde(|| take_value(record))?;
        let mut events = Vec::from_iter(unverified_boards::track_transfer(
            &stored,
            &mut self.is_transfer_unverified,
            state,
        ));
        convert5::convert_event(stored, state, &mut self.cut_ids, &mut events)?;
        Ok(events)
    }
}

/// The decoder of formats 2 and 3.
struct Format3 {
    cut_ids: SnapshotCutIds,
}

impl Default for Format3 {
    fn default() -> Self {
        Self { cut_ids: SnapshotCutIds::new(convert3::compute_stored_id) }
    }
}

impl StoredFormat for Format3 {
    fn get_version(&self) -> u32 {
        3
    }

    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        let Some(bytes) = store.get_value(Table::State, store3::STATE_KEY)? else { return Ok(None) };
        // With the table first, at most one set at a time has a range for each writer.
        let store3::StateStart { visible, .. } = take_value(&mut &bytes[..])?;
        let extensions = Vec::from_iter(WriterTable::EMPTY.find_extension(&{ visible }.0));
        let table = WriterTable::EMPTY.extend(&extensions).map_err(describe_damage)?;
        let stored = table.use_for_serde(|| take_value(&mut &bytes[..]))?;
        let mut state = convert3::convert_state(stored, &mut self.cut_ids)?;
        state.adopt_writer_table(table, extensions);
        Ok(Some(state))
    }

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        convert3::convert_board(postcard::from_bytes(bytes).map_err(describe_damage)?)
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        take_value::<store3::Counters>(record).map(Counters::from)
    }

    fn take_events(&mut self, record: &mut &[u8], state: &mut State) -> Result<Vec<Event>, StoreError> {
        state.complete_writer_table()?;
        let stored = state.persistence().writer_table().use_for_serde(|| take_value(record))?;
        convert3::convert_event(stored, state, &mut self.cut_ids)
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
        .all(|&(board, is_retained)| is_retained || state.snapshots().get_staged(board).is_some())
    {
        true => Ok(boards.into_iter().map(|(board, is_retained)| (board, get_source(is_retained))).collect()),
        false => Err(describe_damage("an installed snapshot has an unknown snapshot_cut")),
    }
}

/// The event in place of a piece whose snapshot cut is unknown. A peer sends the snapshot again.
fn drop_staged_snapshot(board: BoardId) -> Event {
    SnapshotEvent::Dropped { staged: BoardSet::from_iter([board]), retained: BoardSet::default() }.into()
}
