//! The receiver's boards at `from`, as each side knows them.
//!
//! The receiver has them. The sender has a later state and every slice in between, and derives two things:
//!
//! - **Which slots existed, and their tallies**, exactly, by undoing the later slices. Tallies commute.
//! - **Some fields.** A slot only grows, so the receiver's field is at most the sender's. If no later slice
//!   carries the sender's field to that slot, or a move out lists it before one does, a slice in `from` did. So the
//!   receiver's field is at least that.
//! - **That the receiver has the values of a task that has since moved,** if the first move states the count that the slot
//!   had then. Its author had the same slot. The destination half of the move has those values.
//!
//! No argument depends on the entry being encoded, or on what was concurrent with what.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::slots::SlotClass;
use crate::items::{
    Birth, BoardMap, Effect, ItemKey, Location, SliceOperation, Slot, SlotData, StampedField, Tallies,
    ValueRef, is_removable_marker, parse_slice, prefetch_slots,
};
use crate::varint::Reader;
use crate::{BoardId, Entry, Stamp};

/// One side's view of the receiver's boards.
pub struct Dictionary {
    boards: BoardMap,
    /// The slices after `from`. Empty on the receiver.
    later: HashMap<BoardId, LaterBoard>,
    /// By the hash of the item key, the rank of the entry and the board of its first later move out.
    first_departures: HashMap<u64, (usize, BoardId)>,
    /// The hashes of the keys of the tasks that a later slice moves to one of the boards.
    arrivals: HashSet<u64>,
}

#[derive(Default)]
struct LaterBoard {
    /// By the hash of the item key. A collision could only make a frame fail its checksum.
    slots: HashMap<u64, LaterSlices>,
    /// By the [`hash_write`] of each field and create stamp that a later slice has.
    writes: HashMap<u64, LaterWrite>,
    /// By the hash of the item key, the slot's first move out.
    departures: HashMap<u64, Departure>,
}

/// What the later slices do with one field or create stamp.
#[derive(Clone, Copy, Default)]
struct LaterWrite {
    /// A slice carries it to the slot.
    is_carried: bool,
    /// A move out lists it before any slice carries it there.
    is_listed_first: bool,
}

struct Departure {
    /// The slice count that the slot had at `from`, if the author of the move had all slices of `from`.
    base_count: Option<u64>,
    /// The encoded destination half, if it is among the later slices.
    arrival: Option<Bytes>,
}

#[derive(Clone, Copy, Default)]
struct LaterSlices {
    slice_count: i32,
    task_balance: i32,
    supply_balance: i32,
    has_content: bool,
}

/// The content of a slot at `from`.
#[derive(Default)]
pub struct Base<'a> {
    /// `None` if this side cannot tell that the receiver has it.
    pub created: Option<Stamp>,
    /// Every field of this side's copy, with whether both sides have its value. Arrivals are 0.
    pub fields: SmallVec<[(StampedField<'a>, bool); 6]>,
    /// Whether the receiver has no field with another name than those of `fields`.
    pub has_all_names: bool,
    /// For each of `fields`, what the receiver has of it.
    shares: SmallVec<[Share; 8]>,
}

/// What the receiver is known to have of a field.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Share {
    Nothing,
    Stamp,
    /// The sender may lack that value.
    StampAndValue,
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
        (self.shares[index] >= Share::Stamp).then_some(self.fields[index].0.stamp)
    }

    /// Whether the receiver has `value`, which is that of the field called `name` with its shared stamp.
    #[inline]
    pub fn has_value(&self, name: &[u8], value: ValueRef<'_>) -> bool {
        self.fields.binary_search_by_key(&name, |(field, _)| field.name).is_ok_and(|index| {
            let (field, is_known) = self.fields[index];
            self.shares[index] == Share::StampAndValue && (!is_known || field.value == value)
        })
    }

    /// The names of `fields`.
    #[inline]
    pub fn names(&self) -> impl Iterator<Item = &'a [u8]> {
        self.fields.iter().map(|(field, _)| field.name)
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
        let (mut first_departures, mut arrivals) = (HashMap::default(), HashSet::default());
        let mut entries: Vec<&Entry> = later_entries.into_iter().flatten().collect();
        entries.sort_by_key(|entry| entry.stamp);
        // Board by board, the tables that are filled stay in the CPU's cache.
        let mut slices = Vec::with_capacity(2 * entries.len());
        for (index, entry) in entries.iter().enumerate() {
            slices.extend(entry.as_ref().slices().map(|(board, slice)| (board, index, slice)));
        }
        slices.sort_unstable_by_key(|&(board, index, _)| (board, index));
        for slices in slices.chunk_by(|left, right| left.0 == right.0) {
            let later = later.entry(slices[0].0).or_default();
            for &(board, index, slice) in slices {
                for operation in parse_slice(slice) {
                    let key_hash = hash_key(operation.key());
                    later.record_operation(entries[index], &operation, key_hash);
                    if matches!(operation.effect, Effect::MoveOut { .. }) {
                        let first = first_departures.entry(key_hash).or_insert((index, board));
                        *first = (index, board).min(*first);
                    } else if matches!(operation.effect, Effect::MoveIn { .. }) {
                        arrivals.insert(key_hash);
                    }
                }
            }
        }
        Self { boards, later, first_departures, arrivals }
    }

    /// On the sender, the board that the task `key` has left first after `from`.
    pub fn find_first_departure(&self, key: ItemKey<'_>) -> Option<BoardId> {
        self.first_departures.get(&hash_key(key)).map(|(_, board)| *board)
    }

    /// On the sender, whether the task of `slot` on `board` arrives on a board after `from`, while no later slice names
    /// that slot. The receiver then has the same fields, or later ones if its slot is compressed.
    pub fn is_earlier_record(&self, board: BoardId, slot: &Slot) -> bool {
        let key_hash = hash_key(slot.key());
        self.arrivals.contains(&key_hash)
            && self.later.get(&board).is_none_or(|later| !later.slots.contains_key(&key_hash))
    }

    /// On the sender, whether the board of `winner` shows the task of `change`, with the same field stamps. No compressed
    /// slot is then ahead of `change`, so a stamp that it shares with an earlier record is that of the receiver's record.
    pub fn has_latest_fields(&self, change: &SlotData<'_>, winner: Location) -> bool {
        let slot = winner.board.and_then(|board| self.boards.get(&board)?.get_slot_by_key(change.key()));
        slot.filter(|slot| slot.is_located() && !slot.is_due()).is_some_and(|slot| {
            let (slot, board) = (slot.parse(), BoardId::default());
            let stamps = slot.content.registers(board).map(|field| (field.name, field.stamp));
            stamps.eq(change.content.registers(board).map(|field| (field.name, field.stamp)))
        })
    }

    /// The receiver's slots on `board`, ascending by id. Each is this side's copy, with the receiver's tallies,
    /// and with whether its fields are certain to be the receiver's.
    pub fn get_slots(&self, board: BoardId) -> impl Iterator<Item = (&Slot, Tallies, bool)> {
        let later_board = self.later.get(&board);
        self.boards
            .get(&board)
            .inspect(|state| prefetch_slots(state))
            .into_iter()
            .flat_map(|state| state.slots())
            .filter_map(move |slot| {
                undo_later_slices(slot, later_board)
                    .map(|(tallies, is_unchanged)| (slot, tallies, is_unchanged))
            })
    }

    /// What this side knows of the receiver's content of the item `key` on `board`.
    pub fn get_base(&self, board: BoardId, key: ItemKey<'_>) -> Base<'_> {
        let slot = self.boards.get(&board).and_then(|state| state.get_slot_by_key(key));
        let Some(slot) = slot else { return Base::default() };
        let (base, receiver_slot) =
            (self.parse_base(board, slot), undo_later_slices(slot, self.later.get(&board)));
        // Either side may have compressed the slot of a task that has left.
        match receiver_slot.is_some_and(|(tallies, _)| SlotClass::from_tallies(tallies) == SlotClass::Hidden)
        {
            true => Base { created: base.created, ..Base::default() },
            false => base,
        }
    }

    /// Like [`Dictionary::get_base`], for a `slot` that [`Dictionary::get_slots`] has returned.
    pub fn parse_base<'a>(&'a self, board: BoardId, slot: &'a Slot) -> Base<'a> {
        let later = self.later.get(&board).map(|later| (later, hash_key(slot.key())));
        let find_write = |name, stamp| {
            let write =
                later.and_then(|(later, key_hash)| later.writes.get(&hash_write(key_hash, name, stamp)));
            write.copied().unwrap_or_default()
        };
        let data = slot.parse();
        let departure = later.and_then(|(later, key_hash)| {
            let departure = later.departures.get(&key_hash)?;
            (undo_later_slices(slot, Some(later))?.0.slice_count == departure.base_count?)
                .then_some(departure)
        });
        let arrival = departure
            .and_then(|departure| SliceOperation::read(&mut Reader::new(departure.arrival.as_ref()?)).ok());
        let moved = arrival.as_ref().and_then(|arrival| arrival.effect.content());
        // A new incarnation resets `created` to 0 without writing it. Any other shared value proves that both
        // sides have the same incarnation, within which fields are never removed.
        let created = Some(data.content.created)
            .filter(|&created| created != Stamp::ZERO && !find_write(CREATED, created).is_carried);
        let has_all_names = created.is_some() || data.incarnation == Stamp::ZERO;
        let mut base =
            Base { created, has_all_names: has_all_names && !data.is_compressed, ..Base::default() };
        // The receiver may have a marker that the sender has removed since.
        for register in data.content.registers(board).filter(|field| !is_removable_marker(field.name)) {
            let (name, stamp) = (register.name, register.stamp);
            let LaterWrite { is_carried, is_listed_first } = find_write(name, stamp);
            let find_moved = || moved?.fields.iter().find(|field| (field.name, field.stamp) == (name, stamp));
            let (share, value) = if data.is_compressed && register.value.is_none() {
                (Share::Nothing, None)
            } else if register.value.is_some() && !is_carried {
                (Share::StampAndValue, register.value)
            } else if is_listed_first && departure.is_some() {
                (Share::StampAndValue, find_moved().map(|field| field.value))
            } else {
                (if is_listed_first || !is_carried { Share::Stamp } else { Share::Nothing }, None)
            };
            base.shares.push(share);
            base.fields
                .push((StampedField::new(name, stamp, value.unwrap_or(ValueRef::Null)), value.is_some()));
        }
        base
    }
}

impl LaterBoard {
    #[inline]
    fn record_operation(&mut self, entry: &Entry, operation: &SliceOperation<'_>, key_hash: u64) {
        let (effect, stamp) = (&operation.effect, operation.get_stamp(entry.stamp));
        let mut tallies = Tallies::default();
        tallies.apply(effect);
        let later = self.slots.entry(key_hash).or_default();
        if let Effect::MoveOut { to, .. } = effect {
            self.departures.entry(key_hash).or_insert_with(|| Departure {
                base_count: operation.stated_count.map(|count| count.wrapping_sub(later.slice_count as u64)),
                arrival: find_operation(entry, *to, operation.key()),
            });
        }
        later.slice_count = later.slice_count.wrapping_add(tallies.slice_count as i32);
        later.task_balance = later.task_balance.wrapping_add(tallies.task_balance as i32);
        later.supply_balance = later.supply_balance.wrapping_add(tallies.supply_balance as i32);
        // A new incarnation removes fields without writing any, and a departure removes values.
        later.has_content |= operation.incarnation != Stamp::ZERO || matches!(effect, Effect::MoveOut { .. });
        let mut record_write = |name: &[u8], stamp: Stamp| {
            later.has_content = true;
            self.writes.entry(hash_write(key_hash, name, stamp)).or_default().is_carried = true;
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
                for field in &content.absent {
                    let write = self.writes.entry(hash_write(key_hash, field.name, field.stamp)).or_default();
                    write.is_carried |= field.stamp >= field.address.stamp;
                    write.is_listed_first |= !write.is_carried;
                }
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
            // A reference would keep the buffer of all selected entries in memory until the encoder ends.
            return Some(Bytes::copy_from_slice(&start[..start.len() - reader.remaining.len()]));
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
        slice_count: current.slice_count.wrapping_sub(later.slice_count as u64),
        task_balance: current.task_balance.wrapping_sub(later.task_balance.into()),
        supply_balance: current.supply_balance.wrapping_sub(later.supply_balance.into()),
    };
    (tallies.slice_count != 0).then_some((tallies, slot.is_located() && !later.has_content))
}

#[inline]
fn hash_write(key_hash: u64, name: &[u8], stamp: Stamp) -> u64 {
    xxh3_64_with_seed(name, key_hash) ^ stamp.compute_hash().wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
