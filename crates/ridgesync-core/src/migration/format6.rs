//! Reads store format 6, whose types are the present ones without the [added fields](crate::types::released_format).

use serde::Deserialize;

use crate::items::BoardState;
use crate::state::{
    Counters, Event, Piece, PresentFormat, SavedBoard, State, StoredFormat, read_versioned_state,
};
use crate::store::{StoreError, StoreReader};
use crate::types::released_format::decode_released;

/// The decoder `F` of a released format, within which the present types read the layout that they had in format 6.
#[derive(Default)]
pub(super) struct Released<F>(F);

impl<F: StoredFormat> StoredFormat for Released<F> {
    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        decode_released(|| self.0.read_state(store))
    }

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        // A full disk can have made this release write a board ahead of its first save point.
        self.0.decode_board(bytes)
    }

    fn read_base_snapshots(&mut self, state: &mut State, store: &dyn StoreReader) -> Result<(), StoreError> {
        decode_released(|| self.0.read_base_snapshots(state, store))
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        decode_released(|| self.0.take_counters(record))
    }

    fn take_events(&mut self, record: &mut &[u8], state: &mut State) -> Result<Vec<Event>, StoreError> {
        decode_released(|| self.0.take_events(record, state))
    }
}

#[derive(Default)]
pub(super) struct Format6;

impl StoredFormat for Format6 {
    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        read_versioned_state(store, 6)
    }

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        PresentFormat.decode_board(bytes)
    }

    fn read_base_snapshots(&mut self, state: &mut State, store: &dyn StoreReader) -> Result<(), StoreError> {
        state.read_released_base_snapshots(store, StoredPiece::into_piece)
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        PresentFormat.take_counters(record)
    }

    fn take_events(&mut self, record: &mut &[u8], state: &mut State) -> Result<Vec<Event>, StoreError> {
        PresentFormat.take_events(record, state)
    }
}

/// A base snapshot as its difference from the board.
#[derive(Deserialize)]
struct StoredPiece {
    /// It has only the slots that the board lacks or has changed.
    piece: Piece,
    /// The indexes of the board's slots that the snapshot does not have, ascending.
    changed_indexes: Vec<usize>,
}

impl StoredPiece {
    /// It can fail if `board` was written after the save point.
    fn into_piece(self, board: &BoardState) -> Option<Piece> {
        if self.piece.slots.slot_count() == 0 && self.changed_indexes.is_empty() {
            return Some(Piece { slots: board.clone(), ..self.piece });
        }
        let shared =
            board.slots().enumerate().filter(|(index, _)| self.changed_indexes.binary_search(index).is_err());
        let mut sorted = Vec::from_iter(shared.map(|(_, slot)| slot).chain(self.piece.slots.slots()));
        sorted.sort_by_key(|slot| slot.key());
        let mut slots = BoardState::default();
        sorted.into_iter().try_for_each(|slot| slots.push_slot(slot.clone())).ok()?;
        Some(Piece { slots, ..self.piece })
    }
}
