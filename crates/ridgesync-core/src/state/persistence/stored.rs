//! The stored form of the state, the boards and the journal.

use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Persistence, SharedTable};
use crate::DotSet;
use crate::dot_set::{TableExtension, WriterTable};
use crate::items::BoardState;
use crate::state::snapshots::board_bytes;
use crate::state::{Counters, Event, State};
use crate::store::{Store, StoreError, StoreReader, Table, describe_damage};
use crate::types::serialization::serialize;

/// The key of the state in [`Table::State`]. A store without it is empty, or has format 2 or 3.
const STATE_KEY: &[u8] = b"state 4";

/// The key of the format version of that state, from format 6 on.
const FORMAT_KEY: &[u8] = b"format";

/// A value of [`Table::Boards`].
#[derive(Deserialize)]
pub(crate) struct SavedBoard {
    pub heads: DotSet,
    #[serde(with = "board_bytes")]
    pub slots: BoardState,
}

/// Decodes the tables of one store format. A journal record is the counters after its events, then the events.
pub(crate) trait StoredFormat {
    /// The last byte of the key of a journal record of this format, if that key has a suffix.
    fn get_version(&self) -> u32;

    /// The state at the last save point, if the store has one in this format.
    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError>;

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError>;

    /// Adds the base snapshots of the last save point to `state`, whose boards are loaded. Formats before 6 have none.
    fn read_base_snapshots(
        &mut self,
        _state: &mut State,
        _store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        Ok(())
    }

    /// Splits the counters off the start of `record`.
    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError>;

    /// Splits the next event off the start of `record`, and returns those to apply to `state` in its place.
    fn take_events(&mut self, record: &mut &[u8], state: &mut State) -> Result<Vec<Event>, StoreError>;
}

/// The format that this release writes.
pub(crate) struct PresentFormat;

impl StoredFormat for PresentFormat {
    fn get_version(&self) -> u32 {
        super::STORE_FORMAT_VERSION
    }

    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        if !has_format(store, super::STORE_FORMAT_VERSION)? {
            return Ok(None);
        }
        read_save_point(store, |table, mut bytes| table.use_for_serde(|| take_value(&mut bytes)))
    }

    fn read_base_snapshots(&mut self, state: &mut State, store: &dyn StoreReader) -> Result<(), StoreError> {
        state.read_base_snapshots(store)
    }

    fn decode_board(&mut self, mut bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        take_value(&mut bytes)
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        take_value(record)
    }

    fn take_events(&mut self, record: &mut &[u8], state: &mut State) -> Result<Vec<Event>, StoreError> {
        state.persistence.writer_table().use_for_serde(|| take_value(record)).map(|event| vec![event])
    }
}

impl Persistence {
    /// Appends `event`, which is about to be applied, to the journal's `record`.
    pub fn append_event(&self, event: &Event, record: Vec<u8>) -> Vec<u8> {
        let result = self.writer_table().use_for_serde(|| postcard::to_extend(event, record));
        result.expect("serializing to a vector cannot fail")
    }
}

impl State {
    /// Stages the parts, and the extensions of their writer table that the store lacks.
    pub(super) fn write_parts(&mut self, store: &mut impl Store) -> Result<(), StoreError> {
        let table = &mut self.persistence.table;
        while let Some(TableExtension(bytes)) = table.unsaved_extensions.pop_front() {
            store.put_value(Table::State, &get_extension_key(table.saved_extension_count), Some(&bytes))?;
            table.saved_extension_count += 1;
        }
        store.put_value(Table::State, FORMAT_KEY, Some(&serialize(&super::STORE_FORMAT_VERSION)))?;
        let SharedTable { writers, saved_extension_count, .. } = &self.persistence.table;
        let value = (saved_extension_count, writers.get_hash(), &*self);
        store.put_value(Table::State, STATE_KEY, Some(&writers.use_for_serde(|| serialize(&value))))
    }
}

/// Whether the last save point has `format_version`, which is at least 6.
pub(crate) fn has_format(store: &dyn StoreReader, format_version: u32) -> Result<bool, StoreError> {
    Ok(store.get_value(Table::State, FORMAT_KEY)? == Some(serialize(&format_version)))
}

/// The state that `decode` makes of the value of [`STATE_KEY`], given the writer table to which that value refers.
pub(crate) fn read_save_point(
    store: &dyn StoreReader,
    decode: impl FnOnce(&WriterTable, &[u8]) -> Result<State, StoreError>,
) -> Result<Option<State>, StoreError> {
    let Some(bytes) = store.get_value(Table::State, STATE_KEY)? else { return Ok(None) };
    let mut bytes = &bytes[..];
    let (extension_count, table_hash): (u32, u128) = take_value(&mut bytes)?;
    let read_extension = |index| {
        let value = store.get_value(Table::State, &get_extension_key(index))?;
        let value =
            value.ok_or_else(|| describe_damage(format_args!("table extension {index} is missing")))?;
        Ok(TableExtension(value.into()))
    };
    let extensions = (0..extension_count).map(read_extension).collect::<Result<Vec<_>, StoreError>>()?;
    let table = WriterTable::EMPTY.extend(&extensions).map_err(describe_damage)?;
    if table.get_hash() != table_hash {
        return Err(describe_damage(format_args!(
            "{table:?} differs from the stored hash {table_hash:032x}"
        )));
    }
    let mut state = decode(&table, bytes)?;
    state.persistence.table =
        SharedTable { writers: table, saved_extension_count: extension_count, ..SharedTable::default() };
    Ok(Some(state))
}

fn get_extension_key(index: u32) -> Vec<u8> {
    [b"writers ", &index.to_be_bytes()[..]].concat()
}

/// Splits one postcard value off the start of `bytes`.
pub(crate) fn take_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, StoreError> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(describe_damage)?;
    Ok(value)
}
