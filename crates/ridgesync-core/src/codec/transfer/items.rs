//! What the slots so far have told about each item that has moved, and so may have slots on other boards.

use std::ops::Range;

use foldhash::HashMap;

use super::base::ForwardingRecord;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::models::boards::BoardIndex;
use crate::codec::models::values::{NameSymbol, ValueSymbol};
use crate::codec::shared::dictionary::hash_key;
use crate::items::{Birth, ItemKey, Slot};
use crate::{BoardId, Stamp};

/// The index of an item in the order of first appearance.
pub type ItemIndex = u32;

/// The number of lists in which each board has the items that first appeared on it.
pub const LIST_COUNT: usize = 3;

/// A search among inherited fields is linear, so an item's further fields stay explicit.
const MAX_INHERITED_COUNT: usize = 64;

/// A field that an earlier slot has had.
#[derive(Clone, Copy, Default)]
pub struct KnownRegister {
    pub stamp: Stamp,
    pub name: NameSymbol,
    /// [`KnownRegister::NO_VALUE`] if no slot has had the value.
    pub value: ValueSymbol,
}

impl KnownRegister {
    /// No field has this many values.
    pub const NO_VALUE: ValueSymbol = ValueSymbol::MAX;
}

/// A location key that an earlier slot has had, other than a delete.
#[derive(Clone, Copy)]
pub struct KnownLocation {
    pub board: BoardId,
    pub stamp: Stamp,
    /// Whether it was settled or superseded there.
    pub has_flag: bool,
    /// Whether it named the board of that slot.
    pub is_own: bool,
}

/// A slot that the item has reached from a board that is not known yet.
#[derive(Clone, Copy)]
pub struct OpenArrival {
    pub board: BoardIndex,
    /// The stamp of the slot's winning key.
    pub stamp: Stamp,
    /// Whether that key is the arrival itself, and not a later departure.
    pub is_exact: bool,
}

/// One item.
#[derive(Clone, Default)]
pub struct ItemHistory {
    /// 0 if no slot has had it.
    pub created: Stamp,
    /// The receiver's slot that shows the item.
    pub base: Option<(BoardId, Slot)>,
    /// See [`SlotHead::record`](super::context::SlotHead::record).
    pub record: Option<Box<ForwardingRecord>>,
    /// The lowest and the highest stamp of a winning key.
    pub key_stamps: Option<[Stamp; 2]>,
    pub open_arrival: Option<OpenArrival>,
    /// In [`ItemTable::registers`], the fields that differ from those of `base`, ascending by name.
    pub registers: Range<u32>,
    /// In [`ItemTable::locations`], the last few distinct location keys.
    pub locations: Range<u32>,
}

impl ItemHistory {
    /// Whether the receiver's copy of the item is a forwarding record, which has no values.
    #[inline]
    pub fn has_only_record(&self) -> bool {
        self.base.is_none() && self.record.is_some()
    }
}

struct Item {
    id: Range<u32>,
    birth: Birth,
    /// The board on which it first appeared, and the index of its list there.
    list: (BoardIndex, u8),
    history: ItemHistory,
}

/// An item that probably has a slot on a later board.
#[derive(Clone, Copy)]
pub struct Expectation {
    pub item: ItemIndex,
    /// The stamp of a key that names that board, or 0 if the receiver shows the item there.
    pub arrival: Stamp,
}

#[derive(Default)]
struct BoardItems {
    /// Each is ascending by key.
    lists: [Vec<ItemIndex>; LIST_COUNT],
    expectations: Vec<Expectation>,
}

/// The items.
#[derive(Default)]
pub struct ItemTable {
    items: Vec<Item>,
    ids: Vec<u8>,
    /// By the hash of the key. Of two keys with one hash, only the first is found.
    indices: HashMap<u64, ItemIndex>,
    registers: Vec<KnownRegister>,
    locations: Vec<KnownLocation>,
    boards: Vec<BoardItems>,
    expectation_count: usize,
}

impl ItemTable {
    /// Reserves memory for about `item_count` items.
    pub fn reserve(&mut self, item_count: usize) {
        self.items.reserve(item_count);
        self.indices.reserve(item_count);
        self.registers.reserve(item_count * 5);
        self.locations.reserve(item_count * 2);
    }

    /// The item with `key`.
    #[inline]
    pub fn find(&self, key: ItemKey<'_>) -> Option<ItemIndex> {
        self.indices.get(&hash_key(key)).copied().filter(|&item| self.get_key(item) == key)
    }

    /// The key of `item`.
    #[inline]
    pub fn get_key(&self, item: ItemIndex) -> ItemKey<'_> {
        let Item { id, birth, .. } = &self.items[item as usize];
        ItemKey { id: &self.ids[id.start as usize..id.end as usize], birth: *birth }
    }

    /// What is known about `item`.
    #[inline]
    pub fn get_history(&mut self, item: ItemIndex) -> &mut ItemHistory {
        &mut self.items[item as usize].history
    }

    /// The fields that [`ItemHistory::registers`] refers to.
    #[inline]
    pub fn get_registers(&self, range: &Range<u32>) -> &[KnownRegister] {
        &self.registers[range.start as usize..range.end as usize]
    }

    /// Merges `added` into [`ItemHistory::registers`], which is `range`. The latest version of each field remains.
    #[inline]
    pub fn merge_registers<'a>(
        &mut self,
        range: &mut Range<u32>,
        added: impl Iterator<Item = &'a KnownRegister>,
    ) {
        for register in added {
            let registers = self.get_registers(range);
            match registers.iter().position(|other| other.name == register.name) {
                Some(index) if registers[index].stamp <= register.stamp => {
                    self.registers[range.start as usize + index] = *register;
                }
                Some(_) => {}
                None if registers.len() < MAX_INHERITED_COUNT => {
                    append_element(&mut self.registers, range, *register);
                }
                None => break,
            }
        }
    }

    /// The keys that [`ItemHistory::locations`] refers to.
    #[inline]
    pub fn get_locations(&self, range: &Range<u32>) -> &[KnownLocation] {
        &self.locations[range.start as usize..range.end as usize]
    }

    /// Appends `location` to [`ItemHistory::locations`], which is `range`.
    #[inline]
    pub fn append_location(&mut self, range: &mut Range<u32>, location: KnownLocation) {
        append_element(&mut self.locations, range, location);
    }

    /// Adds the item with `key`, which exceeds those in the list `list_index` of `board`.
    pub fn add(&mut self, key: ItemKey<'_>, (board, list_index): (BoardIndex, usize)) -> ItemIndex {
        let (item, start) = (self.items.len() as ItemIndex, self.ids.len() as u32);
        self.ids.extend_from_slice(key.id);
        let (id, list) = (start..self.ids.len() as u32, (board, list_index as u8));
        self.items.push(Item { id, birth: key.birth, list, history: ItemHistory::default() });
        self.indices.entry(hash_key(key)).or_insert(item);
        get_or_grow(&mut self.boards, board as usize).lists[list_index].push(item);
        item
    }

    /// The board and the list index that `item` was added with.
    #[inline]
    pub fn find_list(&self, item: ItemIndex) -> (BoardIndex, usize) {
        let (board, list_index) = self.items[item as usize].list;
        (board, list_index.into())
    }

    /// The items that were added with `board` and `list_index`, ascending by key.
    #[inline]
    pub fn get_list(&self, (board, list_index): (BoardIndex, usize)) -> &[ItemIndex] {
        self.boards.get(board as usize).map_or(&[], |board| &board.lists[list_index])
    }

    /// Notes that an item probably has a slot on `board`.
    #[inline]
    pub fn add_expectation(&mut self, board: BoardIndex, expectation: Expectation) {
        self.expectation_count += 1;
        get_or_grow(&mut self.boards, board as usize).expectations.push(expectation);
    }

    /// Removes the expectations on `board`, and returns the latest one of each item, ascending by key.
    pub fn take_expectations(&mut self, board: BoardIndex) -> Vec<Expectation> {
        let mut expectations =
            std::mem::take(&mut get_or_grow(&mut self.boards, board as usize).expectations);
        expectations.sort_unstable_by(|left, right| {
            let order = self.get_key(left.item).cmp(&self.get_key(right.item));
            order.then((right.arrival, right.item).cmp(&(left.arrival, left.item)))
        });
        expectations.dedup_by(|left, right| self.get_key(left.item) == self.get_key(right.item));
        expectations
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.items.len() * 150
            + self.ids.len()
            + (self.registers.len() + self.expectation_count) * 16
            + self.locations.len() * 24
    }
}

/// Appends `element` to the list at `range` of `elements`. A list that is not the last one moves to the end.
#[inline]
fn append_element<T: Copy>(elements: &mut Vec<T>, range: &mut Range<u32>, element: T) {
    if range.end as usize != elements.len() {
        let start = elements.len() as u32;
        elements.extend_from_within(range.start as usize..range.end as usize);
        range.start = start;
    }
    elements.push(element);
    range.end = elements.len() as u32;
}
