//! The input of an encoder, and the limits of a decoder.

use std::ops::Range;

use crate::codec::Lexicon;
use crate::items::{ItemKind, Slot};
use crate::{BoardId, DecodeError, DotSet};

/// What a slot or a tombstone counts toward the decoded length of a delta, besides its bytes.
pub(crate) const SLOT_OVERHEAD: usize = 64;

/// Stands for no element in a table of indices.
pub(super) const NONE: u32 = u32::MAX;

/// What both sides of a delta know.
#[derive(Clone, Copy)]
pub(crate) struct DeltaModels<'a> {
    /// The scope, ascending. Other types name a board by its index here.
    pub boards: &'a [BoardId],
    pub cut: &'a DotSet,
    pub lexicon: Option<&'a Lexicon>,
    pub compresses_paths: bool,
}

/// The slots that a delta changes, grouped by item.
#[derive(Default)]
pub(crate) struct DeltaPlan<'a> {
    /// For each board, the number of the receiver's slots in each class.
    pub base_counts: Vec<[u32; SlotClass::COUNT]>,
    /// Those with an anchor come first, ascending by its board, class and rank.
    pub items: Vec<ChangedItem<'a>>,
    pub changes: Vec<ChangedSlot<'a>>,
}

/// An item with at least one changed slot.
pub(crate) struct ChangedItem<'a> {
    pub anchor: Option<Anchor<'a>>,
    /// Its elements of [`DeltaPlan::changes`].
    pub changes: Range<u32>,
}

/// The slot of the receiver that names an item.
#[derive(Clone, Copy)]
pub(crate) struct Anchor<'a> {
    pub board: u32,
    pub class: SlotClass,
    /// Its index among the board's slots of that class.
    pub rank: u32,
    pub slot: &'a Slot,
}

#[derive(Clone, Copy)]
pub(crate) struct ChangedSlot<'a> {
    pub board: u32,
    pub slot: &'a Slot,
    /// The receiver's slot with that key on that board.
    pub base: Option<&'a Slot>,
}

/// The slots of one class change about equally often.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SlotClass {
    Task,
    Supply,
    /// Not shown: a forwarding record, or a deleted or pending item.
    Hidden,
}

/// The bytes that a decoder may still allocate.
pub(super) struct LengthBudget {
    length: usize,
    max_length: usize,
}

impl<'a> DeltaPlan<'a> {
    #[inline]
    pub(super) fn get_changes(&self, item: &ChangedItem<'_>) -> &[ChangedSlot<'a>] {
        &self.changes[item.changes.start as usize..item.changes.end as usize]
    }
}

impl SlotClass {
    pub const COUNT: usize = 3;

    #[inline]
    pub fn from_slot(slot: &Slot) -> Self {
        match slot.shown_kind() {
            Some(ItemKind::Task) => Self::Task,
            Some(ItemKind::Supply) => Self::Supply,
            None => Self::Hidden,
        }
    }
}

impl LengthBudget {
    pub fn new(max_length: usize) -> Self {
        Self { length: 0, max_length }
    }

    /// Counts `length` more bytes, and fails if the sum exceeds the limit.
    #[inline]
    pub fn add_length(&mut self, length: usize) -> Result<(), DecodeError> {
        self.length = self.length.saturating_add(length);
        DecodeError::check_limit("the decoded length of a delta", self.length, self.max_length)
    }
}

/// Adds `value` to the checksum `hash` of what both sides have read from the base.
#[inline]
pub(super) fn mix_hash(hash: u64, value: u64) -> u64 {
    (hash.rotate_left(29) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
