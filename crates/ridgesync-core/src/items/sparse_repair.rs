//! The form of a repair that would be too long if each of its boards got every key and every field name.
//!
//! A board gets only what changes the slot that the repairing device has there. A slot that holds more stays due, so a
//! further repair passes that on.

use smallvec::SmallVec;

use super::expiry::EXPIRED_BOARD;
use super::{Content, Effect, Location, Register, SlotData};
use crate::BoardId;

/// An upper bound on the encoded bytes of a location key, or of a register without its name and its text.
pub(super) const ELEMENT_LENGTH: usize = 48;

/// The most bytes of registers without values on the winning board.
const MAX_WINNER_LIST_LENGTH: usize = 7 << 20;

/// The same, for all other boards together.
const MAX_LOSER_LIST_LENGTH: usize = 2 << 20;

/// Divides the joined slots of one task among the boards of its repair.
pub(super) struct SparseRepair<'r> {
    winner: Location,
    locations: &'r [Location],
    /// If a delete wins, the board that links all others, so that a later move leads back to each of their values.
    hub: Option<BoardId>,
    /// The bytes that are left for the losing boards, and for the winning board.
    free_lengths: [usize; 2],
}

impl<'r> SparseRepair<'r> {
    /// `stored_board` is a board of the repair that the device stores.
    pub fn new(winner: Location, locations: &'r [Location], stored_board: Option<BoardId>) -> Self {
        let hub = stored_board.filter(|_| winner.board.is_none());
        Self { winner, locations, hub, free_lengths: [MAX_LOSER_LIST_LENGTH, MAX_WINNER_LIST_LENGTH] }
    }

    /// The part of `content` and of the keys for `board`. `slot` is `None` if the device has no slot there.
    pub fn build_effect<'a>(
        &mut self,
        content: &Content<'a>,
        board: BoardId,
        slot: Option<&SlotData<'_>>,
    ) -> Effect<'a> {
        let own_boards = slot.into_iter().flat_map(SlotData::list_stored_keys).map(|key| key.board);
        let keys = if self.winner.board == Some(board) { self.locations } else { &[] };
        let mut locations: SmallVec<[Location; 2]> = own_boards
            .chain([self.winner.board, Some(board)])
            .chain(self.hub.map(Some))
            .chain(keys.iter().filter(|key| key.has_verdict()).map(|key| key.board))
            .filter_map(|board| self.locations.binary_search_by_key(&board, |key| key.board).ok())
            .map(|index| self.locations[index])
            .collect();
        locations.sort_by_key(|key| key.board);
        locations.dedup();
        if self.hub == Some(board) {
            locations = self.locations.into();
        }
        Effect::Repair { content: self.select_registers(content, board, slot), locations }
    }

    fn select_registers<'a>(
        &mut self,
        content: &Content<'a>,
        board: BoardId,
        slot: Option<&SlotData<'_>>,
    ) -> Content<'a> {
        let mut selected = Content { created: content.created, ..Content::default() };
        let Some(winner) = self.winner.board else { return selected };
        let is_compressed = slot.is_some_and(|slot| slot.is_compressed);
        let free_length = &mut self.free_lengths[usize::from(board == winner)];
        let mut push_register = |register: Register<'a>| {
            let length = if register.value.is_some() { 0 } else { register.name.len() + ELEMENT_LENGTH };
            if let Some(remaining_length) = free_length.checked_sub(length) {
                *free_length = remaining_length;
                selected.push(register);
            }
        };
        if board == winner {
            for register in content.registers(winner) {
                let own = slot.and_then(|slot| slot.content.get_register(board, register.name));
                if is_compressed || own.is_none_or(|own| own.rank() < register.rank()) {
                    push_register(register);
                }
            }
            return selected;
        }
        for own in slot.into_iter().flat_map(|slot| slot.content.registers(board)) {
            let Some(register) = content.get_register(winner, own.name) else { continue };
            let removes_value = own.value.is_some() && own.rank() < register.rank();
            if is_compressed || removes_value || own.address.board == EXPIRED_BOARD {
                push_register(Register { value: None, ..register });
            }
        }
        selected
    }
}
