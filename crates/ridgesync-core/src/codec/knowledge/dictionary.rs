//! The receiver's boards at `from`, as each side knows them.
//!
//! The receiver has them. The sender has a later state and every slice in between, and derives two things:
//!
//! - **Which slots existed, and their tallies**, exactly, by undoing the later slices. Tallies commute.
//! - **Some fields.** A slot only grows, so the receiver's field is at most the sender's. If no later slice
//!   carries the sender's field to that slot, a slice in `from` did, so the receiver's field is at least that.
//!
//! - **The values of a task that has since moved,** if the move states the count that the slot had then. Its author had
//!   the same slot, and the destination half of the move has the values.
//!
//! No argument depends on the entry being encoded, or on what was concurrent with what.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::items::{
    Birth, BoardMap, Effect, ItemKey, SliceOperation, Slot, StampedField, Tallies, ValueRef, parse_slice,
};
use crate::varint::Reader;
use crate::{BoardId, Entry, Stamp};

/// One side's view of the receiver's boards.
pub struct Dictionary {
    boards: BoardMap,
    /// The slices after `from`. Empty on the receiver.
    later: HashMap<BoardId, LaterBoard>,
}

#[derive(Default)]
struct LaterBoard {
    /// By the hash of the item key. A collision could only make a frame fail its checksum.
    slots: HashMap<u64, LaterSlices>,
    /// The [`hash_write`] of every field and create stamp. A collision only makes a field explicit.
    writes: HashSet<u64>,
    /// By the hash of the item key, the first departure whose destination half is among the later slices.
    departures: HashMap<u64, Departure>,
}

struct Departure {
    /// The slice count that the slot had at `from`, if the author of the move had all slices of `from`.
    base_count: u64,
    /// The encoded destination half.
    arrival: Bytes,
}

#[derive(Clone, Copy, Default)]
struct LaterSlices {
    slice_count: u32,
    task_balance: i32,
    supply_balance: i32,
    has_content: bool,
}

/// The content of a slot at `from`.
#[derive(Default)]
pub struct Base<'a> {
    /// `None` if this side cannot tell that the receiver has it.
    pub created: Option<Stamp>,
    /// Every field of this side's copy, with whether the receiver has its value. If `created` is known, the receiver
    /// has no field with another name. Arrivals are 0.
    pub fields: SmallVec<[(StampedField<'a>, bool); 6]>,
    /// For each of `fields`, whether the receiver has its stamp.
    has_stamps: SmallVec<[bool; 8]>,
}

impl<'a> Base<'a> {
    /// The field called `name`, if the receiver has it.
    #[inline]
    pub fn find_shared_field(&self, name: &[u8]) -> Option<StampedField<'a>> {
        let (field, is_shared) =
            self.fields[self.fields.binary_search_by_key(&name, |(field, _)| field.name).ok()?];
        is_shared.then_some(field)
    }

    /// The stamp of the field called `name`, if the receiver has it, with or without the value.
    #[inline]
    pub fn find_shared_stamp(&self, name: &[u8]) -> Option<Stamp> {
        let index = self.fields.binary_search_by_key(&name, |(field, _)| field.name).ok()?;
        self.has_stamps[index].then_some(self.fields[index].0.stamp)
    }
}

/// A search for the destination half of a move reads at most this many operations, so that it is not quadratic.
const MAX_SEARCHED_OPERATION_COUNT: usize = 16;

/// The name under which a create stamp is recorded. No valid name is equal to it.
const CREATED: &[u8] = b"\xff";

impl Dictionary {
    /// `boards` is the state at `from` with the slices of `later_entries` applied.
    pub fn new(boards: BoardMap, later_entries: [&[Entry]; 2]) -> Self {
        let mut later: HashMap<BoardId, LaterBoard> = HashMap::default();
        let mut entries: Vec<&Entry> = later_entries.into_iter().flatten().collect();
        entries.sort_by_key(|entry| entry.stamp);
        for entry in entries {
            for (board, slice) in entry.as_ref().slices() {
                let later = later.entry(board).or_default();
                parse_slice(slice).for_each(|operation| later.record_operation(entry, &operation));
            }
        }
        Self { boards, later }
    }

    /// The receiver's slots on `board`, ascending by id. Each is this side's copy, with the receiver's tallies,
    /// and with whether its fields are certain to be the receiver's.
    pub fn get_slots(&self, board: BoardId) -> impl Iterator<Item = (&Slot, Tallies, bool)> {
        let later_board = self.later.get(&board);
        self.boards.get(&board).into_iter().flat_map(|state| state.slots()).filter_map(move |slot| {
            undo_later_slices(slot, later_board).map(|(tallies, is_unchanged)| (slot, tallies, is_unchanged))
        })
    }

    /// The tallies of the receiver's slot of `key` on `board`, if it has one.
    pub fn get_tallies(&self, board: BoardId, key: ItemKey<'_>) -> Option<Tallies> {
        Some(undo_later_slices(self.boards.get(&board)?.get_slot_by_key(key)?, self.later.get(&board))?.0)
    }

    /// What this side knows of the receiver's content of the item `key` on `board`.
    pub fn get_base(&self, board: BoardId, key: ItemKey<'_>) -> Base<'_> {
        let slot = self.boards.get(&board).and_then(|state| state.get_slot_by_key(key));
        slot.map(|slot| self.parse_base(board, slot)).unwrap_or_default()
    }

    /// Like [`Dictionary::get_base`], for a `slot` that [`Dictionary::get_slots`] has returned.
    pub fn parse_base<'a>(&'a self, board: BoardId, slot: &'a Slot) -> Base<'a> {
        let later = self.later.get(&board).map(|later| (later, hash_key(slot.key())));
        let is_shared = |name, stamp| {
            later.is_none_or(|(later, key_hash)| !later.writes.contains(&hash_write(key_hash, name, stamp)))
        };
        let content = slot.parse().content;
        // A new incarnation resets `created` to 0 without writing it. Any other shared value proves that both
        // sides have the same incarnation, within which fields are never removed.
        let created = Some(content.created).filter(|&created| created.0 != 0 && is_shared(CREATED, created));
        let arrival = later.filter(|_| !content.absent.is_empty()).and_then(|(later, key_hash)| {
            let Departure { base_count, arrival } = later.departures.get(&key_hash)?;
            let is_stated = undo_later_slices(slot, Some(later))?.0.slice_count == *base_count;
            is_stated.then(|| SliceOperation::read(&mut Reader::new(arrival)).ok())?
        });
        let moved = arrival
            .as_ref()
            .and_then(|arrival| arrival.effect.content())
            .map_or(&[][..], |moved| &moved.fields);
        let mut base = Base { created, ..Base::default() };
        for register in content.registers(board) {
            let (name, stamp) = (register.name, register.stamp);
            let find_moved = || moved.iter().find(|field| (field.name, field.stamp) == (name, stamp));
            let value = register.value.or_else(|| Some(find_moved()?.value));
            let has_stamp = is_shared(name, stamp);
            base.has_stamps.push(has_stamp);
            let field = StampedField::new(name, stamp, value.unwrap_or(ValueRef::Null));
            base.fields.push((field, has_stamp && value.is_some()));
        }
        base
    }
}

impl LaterBoard {
    #[inline]
    fn record_operation(&mut self, entry: &Entry, operation: &SliceOperation<'_>) {
        let (key_hash, effect, stamp) = (hash_key(operation.key()), &operation.effect, entry.stamp);
        let mut tallies = Tallies::default();
        tallies.apply(effect);
        let later = self.slots.entry(key_hash).or_default();
        if let (Effect::MoveOut { to, .. }, Some(stated_count)) = (effect, operation.stated_count)
            && !self.departures.contains_key(&key_hash)
            && let Some(arrival) = find_operation(entry, *to, operation.key())
        {
            let base_count = stated_count.wrapping_sub(later.slice_count.into());
            self.departures.insert(key_hash, Departure { base_count, arrival });
        }
        later.slice_count += tallies.slice_count as u32;
        later.task_balance += tallies.task_balance as i32;
        later.supply_balance += tallies.supply_balance as i32;
        // A new incarnation removes fields without writing any, and a departure removes values.
        later.has_content |= operation.incarnation.0 != 0 || matches!(effect, Effect::MoveOut { .. });
        let mut record_write = |name: &[u8], stamp: Stamp| {
            later.has_content = true;
            self.writes.insert(hash_write(key_hash, name, stamp));
        };
        match effect {
            Effect::Create { fields, .. } | Effect::Update { fields, .. } => {
                fields.iter().for_each(|field| record_write(field.name, stamp));
                if matches!(effect, Effect::Create { .. }) {
                    record_write(CREATED, stamp);
                }
            }
            Effect::MoveIn { content } | Effect::Repair { content, .. } => {
                content.registers(BoardId::default()).for_each(|field| record_write(field.name, field.stamp));
                record_write(CREATED, content.created);
            }
            // The author's slot had every listed field that the same transaction did not write.
            Effect::MoveOut { content, .. } => {
                let written = content.absent.iter().filter(|field| field.stamp >= field.address.stamp);
                written.for_each(|field| record_write(field.name, field.stamp));
            }
            Effect::Delete { .. } => {}
        }
    }
}

/// The encoded operation of `entry` on the slot of `key` on `board`, if that slice is short.
fn find_operation(entry: &Entry, board: BoardId, key: ItemKey<'_>) -> Option<Bytes> {
    let mut reader = Reader::new(entry.as_ref().slices().find(|(other, _)| *other == board)?.1);
    for _ in 0..MAX_SEARCHED_OPERATION_COUNT {
        let start = reader.remaining;
        if SliceOperation::read(&mut reader).ok()?.key() == key {
            return Some(entry.body.slice_ref(start));
        }
    }
    None
}

/// A hash of `key` that is equal on both sides.
#[inline]
pub fn hash_key(key: ItemKey<'_>) -> u64 {
    let board =
        key.birth.board().map_or(u64::from(key.birth == Birth::Unknown), |board| board.0.wrapping_add(2));
    // A short input is only added to the seed, so similar seeds and similar ids would collide.
    let birth = u128::from(board) << 32 | u128::from(key.birth.generation());
    xxh3_64_with_seed(key.id, xxh3_64(&birth.to_le_bytes()))
}

/// The receiver's tallies of `slot`, if it has that slot, and whether it has the same fields.
#[inline]
fn undo_later_slices(slot: &Slot, later_board: Option<&LaterBoard>) -> Option<(Tallies, bool)> {
    let later = later_board.and_then(|later| later.slots.get(&hash_key(slot.key())));
    let (later, current) = (later.copied().unwrap_or_default(), slot.tallies());
    let tallies = Tallies {
        slice_count: current.slice_count.wrapping_sub(later.slice_count.into()),
        task_balance: current.task_balance.wrapping_sub(later.task_balance.into()),
        supply_balance: current.supply_balance.wrapping_sub(later.supply_balance.into()),
    };
    (tallies.slice_count != 0).then_some((tallies, !later.has_content))
}

#[inline]
fn hash_write(key_hash: u64, name: &[u8], stamp: Stamp) -> u64 {
    xxh3_64_with_seed(name, key_hash) ^ stamp.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
