//! The stored form of the state, the boards and the journal.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::snapshots::board_bytes;
use super::{Counters, Event, State};
use crate::DotSet;
use crate::items::BoardState;
use crate::store::{StoreError, StoreReader, Table, describe_damage};

/// The key of the state in [`Table::State`]. A store without it is empty, or has a released format.
pub(crate) const STATE_KEY: &[u8] = b"state 4";

/// A value of [`Table::Boards`].
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedBoard {
    pub heads: DotSet,
    #[serde(with = "board_bytes")]
    pub slots: BoardState,
}

/// Decodes the tables of one store format. A journal record is the counters after its events, then the events.
pub(crate) trait StoredFormat {
    /// The state at the last save point, if the store has one in this format.
    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError>;

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError>;

    /// Splits the counters off the start of `record`.
    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError>;

    /// Splits the next event to apply to `state` off the start of `record`.
    fn take_event(&mut self, record: &mut &[u8], state: &mut State) -> Result<Event, StoreError>;
}

/// The format that this release writes.
pub(crate) struct PresentFormat;

impl StoredFormat for PresentFormat {
    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        let bytes = store.get_value(Table::State, STATE_KEY)?;
        bytes.map(|bytes| take_value(&mut &bytes[..])).transpose()
    }

    fn decode_board(&mut self, mut bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        take_value(&mut bytes)
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        take_value(record)
    }

    fn take_event(&mut self, record: &mut &[u8], _: &mut State) -> Result<Event, StoreError> {
        take_value(record)
    }
}

/// Splits one postcard value off the start of `bytes`.
pub(crate) fn take_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, StoreError> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(describe_damage)?;
    Ok(value)
}
