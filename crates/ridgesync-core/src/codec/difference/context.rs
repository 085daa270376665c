//! What both sides know when they code the difference of a slot.

use crate::codec::entropy::numbers::BitModel;
use crate::codec::knowledge::slots::SlotClass;
use crate::codec::models::boards::BoardIndex;
use crate::codec::models::values::{NameSymbol, ValueSymbol};
use crate::items::{Birth, ItemKey, Location, Slot, Tallies};
use crate::{BoardId, Stamp};

/// The classes of the receiver's slots, and one for a slot that it lacks.
pub const CLASS_COUNT: usize = SlotClass::ALL.len() + 1;
pub const CHANGE_CLASS_COUNT: usize = BitModel::CLASS_COUNT;

/// The receiver's slot by which an item is named. An item without one has no slot on the receiver.
pub struct Anchor {
    /// This side's copy.
    pub slot: Slot,
    pub board: BoardIndex,
    pub tallies: Tallies,
    /// How likely the slot was to change, as a class of [`BitModel`].
    pub change_class: usize,
}

/// The latest version of one field of the current item.
#[derive(Clone, Copy)]
pub struct FieldHistory {
    pub name: NameSymbol,
    pub stamp: Stamp,
    /// `None` if no slot has had the value.
    pub value: Option<ValueSymbol>,
    /// Whether `stamp` is that of the anchor's field.
    pub is_in_base: bool,
}

/// What the earlier slots of the current item have told.
#[derive(Default)]
pub struct ItemHistory {
    pub id: Vec<u8>,
    pub birth: Birth,
    pub anchor: Option<Anchor>,
    pub change_class: usize,
    /// Boards of the scope on which the item has probably changed too.
    pub expected_boards: Vec<BoardIndex>,
    pub incarnation: Stamp,
    pub created: Stamp,
    /// The latest version of each field.
    pub fields: Vec<FieldHistory>,
    /// The winning key of the previous slot.
    pub location: Option<Location>,
}

impl ItemHistory {
    pub fn key(&self) -> ItemKey<'_> {
        ItemKey { id: &self.id, birth: self.birth }
    }

    /// Starts the next item. `id` and `birth` stay.
    pub fn reset(&mut self, anchor: Option<Anchor>) {
        self.change_class = anchor.as_ref().map_or(0, |anchor| anchor.change_class);
        (self.incarnation, self.created, self.location) = Default::default();
        self.fields.clear();
        self.expected_boards.clear();
        self.expected_boards.extend(anchor.as_ref().map(|anchor| anchor.board));
        self.anchor = anchor;
    }

    /// Whether the item is known to be elsewhere than on `board`.
    pub fn has_left(&self, board: BoardId) -> bool {
        self.location.is_some_and(|key| key.board != Some(board))
    }
}

/// The slot being coded.
#[derive(Clone, Copy)]
pub struct SlotContext {
    pub board: BoardIndex,
    /// The receiver's tallies.
    pub tallies: Tallies,
    /// Below [`CLASS_COUNT`].
    pub class: usize,
    /// The create stamp in the difference, or 0.
    pub created: Stamp,
}
