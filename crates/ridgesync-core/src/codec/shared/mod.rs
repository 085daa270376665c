//! The state that the models of operations and payloads share.

pub mod dictionary;
pub mod priming;
mod ranks;
pub mod slots;

use foldhash::HashMap;

use self::dictionary::{Dictionary, hash_key};
use self::priming::code_priming;
use self::slots::{BOARD_MEMORY, SlotClass, SlotIndex, SlotTable};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::boards::{BoardIndex, BoardModel};
use crate::codec::models::values::ValueModel;
use crate::codec::writers::{DotModel, WriterModel};
use crate::items::ItemKey;
use crate::{BoardId, DecodeError};

/// What both sides know about boards, slots and values.
#[derive(Default)]
pub struct SharedModels {
    /// The boards named so far.
    pub boards: BoardModel,
    /// Their slots.
    pub slots: SlotTable,
    /// The names and values.
    pub values: ValueModel,
    /// The authors and their rates.
    pub writers: WriterModel,
    /// The dots of the versions so far.
    pub dots: DotModel,
    /// The receiver's boards.
    pub dictionary: Option<Dictionary>,
    /// Only an encoder fills it: by the hash of an item key, the last board that the item is known to have left.
    departures: HashMap<u64, BoardIndex>,
    /// The part of the slot table that came from the dictionary. An encoder loads more boards than a decoder.
    loaded_memory: usize,
}

impl SharedModels {
    /// Starts a stream on `scope`.
    pub fn new(scope: &[BoardId], dictionary: Option<Dictionary>) -> Self {
        Self { boards: BoardModel::new(scope), dictionary, ..Self::default() }
    }

    /// Whether the dictionary covers `board`. Then the slot table has all slots of the board.
    #[inline]
    pub fn is_in_dictionary(&self, board: BoardIndex) -> bool {
        self.dictionary.is_some() && (board as usize) < self.boards.scope().len()
    }

    /// Loads the slots of `board` from the dictionary, unless it is open.
    #[inline]
    pub fn open_board<C: Coder>(&mut self, board: BoardIndex) {
        if self.slots.open_board(board)
            && let Some(dictionary) = &self.dictionary
            && let Some(&id) = self.boards.scope().get(board as usize)
        {
            let memory_before = self.slots.get_memory_usage() - BOARD_MEMORY;
            for (slot, tallies, _) in dictionary.get_slots(id) {
                self.slots.append_slot(board, slot.key(), tallies);
                if C::IS_ENCODER && SlotClass::from_tallies(tallies) == SlotClass::Hidden {
                    self.departures.entry(hash_key(slot.key())).or_insert(board);
                }
            }
            self.loaded_memory += self.slots.get_memory_usage() - memory_before;
        }
    }

    /// The slot of `key` on the open `board`, added if there is none.
    #[inline]
    pub fn find_or_add_slot(&mut self, board: BoardIndex, key: ItemKey<'_>) -> SlotIndex {
        match self.slots.find_slot(board, key, SlotClass::Hidden) {
            Some((class, rank)) => self.slots.get_slot_at(board, class, rank),
            None => self.add_slot(board, key),
        }
    }

    /// Adds a slot that `board` is not known to have.
    #[inline]
    pub fn add_slot(&mut self, board: BoardIndex, key: ItemKey<'_>) -> SlotIndex {
        self.slots.add_slot(board, key, self.is_in_dictionary(board).then_some(0))
    }

    /// Notes, on an encoder, that the item of `slot` has left its board.
    #[inline]
    pub fn record_departure(&mut self, slot: SlotIndex) {
        self.departures.insert(hash_key(self.slots.get_key(slot)), self.slots.get(slot).board);
    }

    /// On an encoder, the board and the rank of a hidden slot of the item `key`.
    pub fn find_departure(&self, key: ItemKey<'_>) -> Option<(BoardIndex, usize)> {
        let board = *self.departures.get(&hash_key(key))?;
        let (class, rank) = self.slots.find_slot(board, key, SlotClass::Hidden)?;
        (class == SlotClass::Hidden).then_some((board, rank))
    }

    /// Calls [`code_priming`] if there is a dictionary.
    pub fn code_priming<C: Coder>(&mut self, coder: &mut C, sent_length: usize) -> Result<(), DecodeError> {
        let Some(dictionary) = &self.dictionary else { return Ok(()) };
        code_priming(coder, (dictionary, self.boards.scope()), sent_length, &mut self.values)?;
        Ok(())
    }

    /// An estimate of the bytes allocated for slots, other than from the dictionary. It is the same on both sides.
    pub fn get_slot_memory_usage(&self) -> usize {
        self.slots.get_memory_usage() - self.loaded_memory
    }

    /// Forgets every slot, and so the dictionary.
    pub fn clear_slots(&mut self) {
        (self.slots, self.dictionary, self.departures, self.loaded_memory) = Default::default();
    }
}
