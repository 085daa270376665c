//! What both sides know of the current item, and the stamps that its slots can refer to.

use std::ops::RangeInclusive;

use super::boards::{BoardSymbol, BoardTable};
use super::fields::KnownField;
use super::keys::KnownKey;
use super::layouts::LayoutSymbol;
use super::plan::{LengthBudget, mix_hash};
use super::records::{FROM_BASE, Key, Records, StampIndex, ZERO_STAMP};
use super::stamps::StampUse;
use crate::codec::entropy::numbers::{BitModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::{DecodeError, Stamp};

/// A stamp can refer to this many of the item's latest ones.
const MAX_STAMP_AGE: usize = 32;

/// What a key, a field or a counter counts toward the decoded length of a delta, besides its bytes.
pub const ELEMENT_OVERHEAD: usize = 32;

/// The number of values of [`ItemState::class`].
pub const ITEM_CLASS_COUNT: usize = 6;

/// What both sides know of the current item.
#[derive(Default)]
pub struct ItemState {
    /// 0 for a shown task of the receiver, 1 for a hidden one, 2 for a new task that was born in the scope, 3 for another,
    /// and 4 or 5 for any other item that the receiver has or lacks.
    pub class: usize,
    pub birth_board: BoardSymbol,
    /// [`NONE`] before the first slot of a new item.
    pub created: StampIndex,
    /// Its stamps so far.
    pub stamps: Vec<StampIndex>,
    pub keys: Vec<KnownKey>,
    /// The winning key of the previous slot.
    pub winner: Option<Key>,
    /// The layout and the fields of the previous slot.
    pub layout: LayoutSymbol,
    pub fields: Vec<KnownField>,
    /// The slots that follow the previous one with content, up to the current one.
    pub stays: Vec<Stay>,
}

/// The time that an item has spent on the board of one slot. Its fields can have been written there.
#[derive(Clone)]
pub struct Stay {
    pub board: BoardSymbol,
    /// For a compressed record, its new slices other than moves, at most 2. For the current slot, 3.
    pub edit_class: usize,
    /// In an encoder, the [bits](Stamp::to_bits) of the stamps of its arrival and its departure.
    pub period: RangeInclusive<u64>,
}

/// What both sides know of the current slot.
#[derive(Clone, Copy)]
pub struct SlotContext {
    pub board: BoardSymbol,
    /// The board of the slot before it, or [`NONE`].
    pub previous_board: BoardSymbol,
    /// The number of compressed records between it and the previous slot with content.
    pub skipped_count: usize,
    /// Whether no earlier slot of the item in this delta has content.
    pub is_first: bool,
    pub is_last: bool,
    /// It is known once its keys are coded.
    pub is_located: bool,
}

/// The state that the models of an item's parts share.
pub struct SharedState<'a, 'b> {
    pub records: Records<'a>,
    pub item: ItemState,
    pub budget: &'b mut LengthBudget,
    /// The checksum of what has been read from the base.
    pub base_hash: u64,
    ages: UnaryModel<8>,
}

impl<'a, 'b> SharedState<'a, 'b> {
    pub fn new(boards: BoardTable, budget: &'b mut LengthBudget) -> Self {
        Self {
            records: Records::new(boards),
            item: ItemState::default(),
            budget,
            base_hash: 1,
            ages: UnaryModel::default(),
        }
    }

    /// Makes `stamp`, which the receiver has, one of the item's.
    #[inline]
    pub fn add_base_stamp(&mut self, stamp: &Stamp) -> StampIndex {
        self.base_hash = mix_hash(
            mix_hash(self.base_hash, stamp.compute_hash()),
            stamp.dot().map_or(0, |dot| dot.writer.0 ^ u64::from(dot.sequence)),
        );
        if let Some(age) = self.find_age(stamp) {
            return self.item.stamps[self.item.stamps.len() - 1 - age];
        }
        self.item.stamps.push(FROM_BASE | self.records.base_stamps.len() as u32);
        self.records.base_stamps.push(*stamp);
        self.item.stamps[self.item.stamps.len() - 1]
    }

    /// Codes the stamp of `stamp_use` as 0 or one of the item's, or else adds that use. `is_new` is the model of that choice.
    #[inline]
    pub fn code_stamp<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp_use: StampUse,
        is_new: &mut BitModel,
    ) -> Result<StampIndex, DecodeError> {
        let symbol = match C::IS_ENCODER {
            true if stamp_use.stamp == Stamp::ZERO => Some(0),
            true => self.find_age(&stamp_use.stamp).map(|age| age as u64 + 1),
            false => None,
        };
        if is_new.code(coder, symbol.is_none()) {
            self.budget.add_length(if C::IS_ENCODER { 0 } else { ELEMENT_OVERHEAD })?;
            self.item.stamps.push(self.records.stamp_uses.len() as u32);
            self.records.stamp_uses.push(stamp_use);
            return Ok(self.item.stamps[self.item.stamps.len() - 1]);
        }
        let Some(age) = self.ages.code(coder, symbol.unwrap_or(0)).checked_sub(1) else {
            return Ok(ZERO_STAMP);
        };
        let stamp = self.item.stamps.iter().rev().nth(age.min(MAX_STAMP_AGE as u64) as usize);
        stamp.copied().ok_or(DecodeError::Malformed("a slot refers to a stamp that its item lacks"))
    }

    /// The number of the item's stamps that follow `stamp`.
    #[inline]
    fn find_age(&self, stamp: &Stamp) -> Option<usize> {
        self.item
            .stamps
            .iter()
            .rev()
            .take(MAX_STAMP_AGE)
            .position(|&index| self.records.has_version(index, stamp))
    }
}
