//! *Records*: decoded slots whose stamps and values are still indices, and the slots that they become.

use std::ops::Range;

use super::boards::{BoardSymbol, BoardTable};
use super::layouts::{LayoutSymbol, LayoutTable, NameSymbol};
use super::plan::{LengthBudget, NONE};
use super::stamps::StampUse;
use super::values::{DecodedValues, Primer, get_text};
use crate::items::{
    Address, Counter, ItemKey, Location, MoveState, Register, Slot, SlotData, Tallies, ValueRef,
};
use crate::{BoardId, DecodeError, Stamp};

/// An index into [`Records::stamp_uses`], or with [`FROM_BASE`] into [`Records::base_stamps`].
pub type StampIndex = u32;
/// An index into [`Records::new_values`], or with [`FROM_BASE`] into [`Records::base_values`].
pub type ValueIndex = u32;

pub const FROM_BASE: u32 = 1 << 31;
pub const ZERO_STAMP: StampIndex = FROM_BASE;

/// The [`Key::board`] of an address that is [predicted](predict_address), and of one that is the winning key.
pub const PREDICTED: BoardSymbol = NONE - 1;
pub const WINNER: BoardSymbol = NONE - 2;

/// The flags of a [`KeyRecord`]. With one of the last three, it is a member of the slot's [`MoveState`].
pub const IS_SETTLED: u8 = 1;
pub const IS_SUPERSEDED: u8 = 2;
pub const IS_RETRACTED: u8 = 4;
pub const UNDECIDED_THROUGH: u8 = 8;
pub const LOST_MOVE: u8 = 16;
pub const MARKED_UNDER: u8 = 32;

/// A location key or an address.
#[derive(Clone, Copy, PartialEq)]
pub struct Key {
    /// [`NONE`] for a delete.
    pub board: BoardSymbol,
    pub stamp: StampIndex,
}

#[derive(Clone, Copy)]
pub struct KeyRecord {
    pub key: Key,
    pub flags: u8,
}

#[derive(Clone, Copy)]
pub struct FieldRecord {
    pub stamp: StampIndex,
    /// [`NONE`] if the field is absent.
    pub value: ValueIndex,
    pub address: Key,
}

/// A counter whose name and stamps are in its other members.
#[derive(Clone, Copy)]
pub struct CounterRecord {
    pub name: NameSymbol,
    pub initial_stamp: StampIndex,
    pub changed: StampIndex,
    pub initial: i64,
    pub sum: i128,
    pub increase_count: u64,
}

#[derive(Clone, Default)]
pub struct SlotRecord {
    /// Its index in the scope.
    pub board: u32,
    pub tallies: Tallies,
    /// `None` for a forwarding record that is compressed from the item's last slot.
    pub content: Option<u32>,
}

#[derive(Clone, Default)]
pub struct ContentRecord {
    pub is_due: bool,
    pub is_compressed: bool,
    pub has_move_state: bool,
    pub incarnation: u64,
    pub created: StampIndex,
    pub layout: LayoutSymbol,
    pub keys: Range<usize>,
    /// The index of the first of the layout's fields.
    pub first_field: usize,
    pub counters: Range<usize>,
}

/// The structure of a delta. An encoder keeps only the stamp uses, the primer and the new values beyond the current item.
pub struct Records<'a> {
    pub boards: BoardTable,
    pub layouts: LayoutTable,
    /// For each item, its key and the end of its elements of `slots`.
    pub items: Vec<(ItemKey<'a>, usize)>,
    pub slots: Vec<SlotRecord>,
    pub contents: Vec<ContentRecord>,
    pub keys: Vec<KeyRecord>,
    pub fields: Vec<FieldRecord>,
    pub counters: Vec<CounterRecord>,
    pub base_stamps: Vec<Stamp>,
    pub base_values: Vec<ValueRef<'a>>,
    pub stamp_uses: Vec<StampUse>,
    pub primer: Primer<'a>,
    /// A decoder has only the names.
    pub new_values: Vec<(NameSymbol, ValueRef<'a>)>,
}

/// The address of a field with `stamp` on `board`, unless its slot has had a conflict. `winner` is that of the winning key.
#[inline]
pub fn predict_address(
    board: BoardId,
    (winner, created): (&Address, &Stamp),
    stamp: &Stamp,
    has_value: bool,
) -> Address {
    let has_arrived = || winner.board == board && *stamp <= winner.stamp && winner.stamp != *created;
    if !has_value || has_arrived() { *winner } else { Address { stamp: Stamp::ZERO, board } }
}

impl<'a> Records<'a> {
    pub fn new(boards: BoardTable) -> Self {
        let (items, slots, contents, keys, fields, counters, base_values, stamp_uses, new_values) =
            Default::default();
        let (layouts, base_stamps) = (LayoutTable::new(), vec![Stamp::ZERO]);
        Self {
            boards,
            layouts,
            items,
            slots,
            contents,
            keys,
            fields,
            counters,
            base_stamps,
            base_values,
            stamp_uses,
            primer: Primer::default(),
            new_values,
        }
    }

    /// Drops what an encoder does not need after an item.
    #[inline]
    pub fn clear_item(&mut self) {
        self.keys.clear();
        self.fields.clear();
        self.counters.clear();
        self.base_stamps.truncate(1);
        self.base_values.clear();
    }

    /// A decoder has the stamps of uses only after the last section.
    #[inline]
    pub fn get_stamp(&self, index: StampIndex) -> &Stamp {
        match index & FROM_BASE {
            0 => &self.stamp_uses[index as usize].stamp,
            _ => &self.base_stamps[(index - FROM_BASE) as usize],
        }
    }

    /// Whether the stamp at `index` has the time and the dot of `stamp`.
    #[inline]
    pub fn has_version(&self, index: StampIndex, stamp: &Stamp) -> bool {
        self.get_stamp(index).is_same_version(stamp)
    }

    /// Whether `key` has `board`, and the time and the dot of `stamp`.
    #[inline]
    pub fn has_key(&self, key: Key, board: Option<BoardId>, stamp: &Stamp) -> bool {
        self.has_version(key.stamp, stamp) && self.get_board(key) == board
    }

    /// An encoder's value at `index`.
    #[inline]
    pub fn get_source_value(&self, index: ValueIndex) -> ValueRef<'a> {
        match index & FROM_BASE {
            0 => self.new_values[index as usize].1,
            _ => self.base_values[(index - FROM_BASE) as usize],
        }
    }

    /// For each board of the scope, its slots.
    pub fn build_slots(
        &self,
        values: &DecodedValues,
        budget: &mut LengthBudget,
    ) -> Result<Vec<Vec<Slot>>, DecodeError> {
        let (mut all_slots, mut buffer, mut start) =
            (vec![Vec::new(); self.boards.count_scope_boards()], Vec::new(), 0);
        let (mut last, mut other) = (SlotData::default(), SlotData::default());
        for &(key, end) in &self.items {
            let slots = &self.slots[std::mem::replace(&mut start, end)..end];
            let mut last_board = BoardId::default();
            for (index, record) in slots.iter().rev().enumerate() {
                let board = self.boards.get_id(self.boards.get_scope_symbol(record.board));
                let data = match record.content.map(|index| &self.contents[index as usize]) {
                    Some(content) if index == 0 => {
                        last_board = board;
                        self.build_content(board, content, values, &mut last)
                    }
                    Some(content) => self.build_content(board, content, values, &mut other),
                    None => {
                        other.copy_compressed(last_board, &last);
                        &mut other
                    }
                };
                (data.id, data.birth, data.tallies) = (key.id, key.birth, record.tallies);
                // Each field can repeat a long value of the delta, so the bytes count before they are allocated.
                let text_length = data.content.fields.iter().map(|field| get_text(field.value).len()).sum();
                budget.add_length(text_length)?;
                data.validate()?;
                let slot = data.to_slot(board, &mut buffer);
                budget.add_length(buffer.len() - text_length)?;
                all_slots[record.board as usize].push(slot);
            }
        }
        Ok(all_slots)
    }

    #[inline]
    fn get_board(&self, key: Key) -> Option<BoardId> {
        (key.board != NONE).then(|| self.boards.get_id(key.board))
    }

    /// Overwrites all of `data` but its key and its tallies by `record`, which is on `board`.
    fn build_content<'b, 'c>(
        &'b self,
        board: BoardId,
        record: &ContentRecord,
        values: &'b DecodedValues,
        data: &'c mut SlotData<'b>,
    ) -> &'c mut SlotData<'b> {
        (data.is_due, data.is_compressed) = (record.is_due, record.is_compressed);
        (data.incarnation, data.content.created) =
            (Stamp::from_bits(record.incarnation), *self.get_stamp(record.created));
        self.build_keys(record, data);
        data.content.fields.clear();
        data.content.absent.clear();
        let winner = Location::find_winning_address(&data.locations);
        for (&name, field) in
            self.layouts.get_names(record.layout).iter().zip(&self.fields[record.first_field..])
        {
            let value = match field.value {
                NONE => None,
                FROM_BASE.. => Some(self.get_source_value(field.value)),
                index => Some(values.get_value(index)),
            };
            let stamp = *self.get_stamp(field.stamp);
            let address = match field.address.board {
                PREDICTED => {
                    predict_address(board, (&winner, &data.content.created), &stamp, value.is_some())
                }
                WINNER => winner,
                _ => Address {
                    stamp: *self.get_stamp(field.address.stamp),
                    board: self.get_board(field.address).unwrap_or_default(),
                },
            };
            data.content.push(Register { name: self.layouts.get_name(name), stamp, address, value });
        }
        data.counters.clear();
        data.counters.extend(self.counters[record.counters.clone()].iter().map(|counter| Counter {
            name: self.layouts.get_name(counter.name),
            initial_stamp: self.get_stamp(counter.initial_stamp).with_dot(None),
            initial: counter.initial,
            changed: self.get_stamp(counter.changed).with_dot(None),
            sum: counter.sum,
            increase_count: counter.increase_count,
        }));
        data
    }

    fn build_keys(&self, record: &ContentRecord, data: &mut SlotData<'_>) {
        let (mut keys, mut state) = (smallvec::SmallVec::<[Location; 4]>::new(), MoveState::default());
        for &KeyRecord { key, flags } in &self.keys[record.keys.clone()] {
            let (board, stamp) = (self.get_board(key), *self.get_stamp(key.stamp));
            match flags {
                UNDECIDED_THROUGH => state.undecided_through = Some(stamp),
                LOST_MOVE => state.lost_move = Some(stamp),
                MARKED_UNDER => state.marked_under = Some((stamp, board)),
                _ => {
                    let [is_settled, is_superseded, is_retracted] =
                        [IS_SETTLED, IS_SUPERSEDED, IS_RETRACTED].map(|flag| flags & flag != 0);
                    keys.push(Location { board, stamp, is_superseded, is_retracted, is_settled });
                }
            }
        }
        keys.sort_unstable_by_key(|key| (key.board, key.has_verdict()));
        data.locations.clear();
        data.lost_moves = Default::default();
        keys.into_iter().for_each(|key| data.push_stored_key(key));
        if record.has_move_state {
            data.set_move_state(state);
        }
    }
}
