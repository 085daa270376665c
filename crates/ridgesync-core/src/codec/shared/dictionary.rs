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

use std::ops::Range;
use std::sync::OnceLock;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::slots::SlotClass;
use crate::items::{
    BoardMap, BoardState, Effect, ItemKey, Location, SliceOperation, Slot, SlotData, StampedField, Tallies,
    ValueRef, is_removable_marker, prefetch_slots,
};
use crate::types::board_slices::{BoardSlices, EntrySlice};
use crate::varint::Reader;
use crate::{BoardId, Entry, Stamp};

/// One side's view of the receiver's boards.
#[derive(Default)]
pub struct Dictionary {
    boards: BoardMap,
    /// The slices after `from`. Empty on the receiver.
    later: HashMap<BoardId, LaterBoard>,
    /// By the hash of the item key, the rank of the entry and the board of its first later move out.
    first_departures: HashMap<u64, (usize, BoardId)>,
    /// The hashes of the keys of the tasks that a later slice moves to one of the boards.
    arrivals: HashSet<u64>,
}

/// Records the later slices board by board.
pub struct DictionaryBuilder<'a> {
    pub dictionary: Dictionary,
    /// The present board, and its number of slices.
    board: (BoardId, usize),
    later: LaterBoard,
    candidates: Candidates<'a>,
}

#[derive(Default)]
struct LaterBoard {
    /// By the hash of the item key. A collision could only make a frame fail its checksum.
    slots: HashMap<u64, LaterSlices>,
    /// By the [`hash_write`] of each field and create stamp that a later slice has.
    writes: HashMap<u64, LaterWrite>,
    /// By the hash of the item key, the slot's first move out.
    departures: HashMap<u64, Departure>,
    /// The bytes of each [`Departure::arrival`]. A reference would keep all entries in memory until the encoder ends.
    arrival_bytes: Vec<u8>,
    /// The result of [`undo_later_slices`] for each slot of the board.
    receiver_slots: OnceLock<Box<[ReceiverSlot]>>,
}

/// The receiver's tallies of a slot, if it has that slot, and whether it has the same fields.
type ReceiverSlot = Option<(Tallies, bool)>;

/// What one board's slices add to [`LaterBoard::writes`] and [`LaterBoard::departures`], unless the receiver lacks the slot.
/// Most writes are those of creates and arrivals, so that mostly is the case.
#[derive(Default)]
struct Candidates<'a> {
    /// The hash of the item key, the [`hash_write`], and whether the slice carries the field or only lists it.
    writes: Vec<(u64, u64, bool)>,
    /// The hash of the item key, the [`Departure::base_count`], and the arguments of [`find_operation`].
    departures: Vec<(u64, Option<u64>, &'a Entry, BoardId, ItemKey<'a>)>,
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
    arrival: Option<Range<usize>>,
}

#[derive(Clone, Copy, Default)]
struct LaterSlices {
    slice_count: i32,
    task_balance: i32,
    supply_balance: i32,
    has_content: bool,
    /// Whether the receiver is known to lack the slot. All of its fields are then carried, and none is recorded.
    is_new: bool,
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

/// About one slice in this many is the first departure of its task, and as many are a first arrival.
const SLICES_PER_MOVE: usize = 6;

/// The name under which a create stamp is recorded. No valid name is equal to it.
const CREATED: &[u8] = b"\xff";

impl<'a> DictionaryBuilder<'a> {
    /// `boards` is the state at `from` with about `slice_count` later slices applied.
    pub fn new(boards: BoardMap, slice_count: usize) -> Self {
        let mut dictionary = Dictionary { boards, ..Dictionary::default() };
        dictionary.first_departures.reserve(slice_count / SLICES_PER_MOVE);
        dictionary.arrivals.reserve(slice_count / SLICES_PER_MOVE);
        let (board, later, candidates) = Default::default();
        Self { dictionary, board, later, candidates }
    }

    pub fn start_board(&mut self, board: BoardId, slice_count: usize) {
        self.board = (board, slice_count);
        self.later
            .slots
            .reserve(slice_count.min(self.dictionary.boards.get(&board).map_or(0, BoardState::slot_count)));
    }

    /// Adds an operation of `slice` of `entry`. The slices of a board come in stamp order.
    #[inline]
    pub fn add_operation(
        &mut self,
        entry: &'a Entry,
        slice: &EntrySlice<'_>,
        operation: &SliceOperation<'a>,
    ) {
        let (key_hash, departure) = (hash_key(operation.key()), (slice.entry_index, self.board.0));
        self.later.record_operation((entry, slice), operation, key_hash, &mut self.candidates);
        if matches!(operation.effect, Effect::MoveOut { .. }) {
            let first = self.dictionary.first_departures.entry(key_hash).or_insert(departure);
            *first = departure.min(*first);
        } else if matches!(operation.effect, Effect::MoveIn { .. }) {
            self.dictionary.arrivals.insert(key_hash);
        }
    }

    pub fn finish_board(&mut self) {
        let ((board, slice_count), mut later) = (self.board, std::mem::take(&mut self.later));
        if let Some(state) =
            self.dictionary.boards.get(&board).filter(|state| state.is_scan_cheaper(slice_count))
        {
            later.mark_new_slots(state);
        }
        later.record_candidates(&mut self.candidates);
        self.dictionary.later.insert(board, later);
    }
}

impl Dictionary {
    /// `boards` is the state at `from` with the slices of `later_entries` applied.
    pub fn new(boards: BoardMap, later_entries: [&[Entry]; 2]) -> Self {
        let mut entries: Vec<&Entry> = later_entries.into_iter().flatten().collect();
        entries.sort_by_key(|entry| entry.stamp);
        let slices = BoardSlices::new(&entries);
        let mut builder = DictionaryBuilder::new(boards, slices.count_slices());
        for (board, slices) in slices.list_boards() {
            builder.start_board(board, slices.len());
            for slice in slices {
                let entry = entries[slice.entry_index];
                SliceOperation::visit_slice(slice.operations, |operation| {
                    builder.add_operation(entry, slice, operation)
                });
            }
            builder.finish_board();
        }
        builder.dictionary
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
        let state = self.boards.get(&board).inspect(|state| prefetch_slots(state));
        let undone = state.zip(self.later.get(&board)).map(|(state, later)| {
            let undo_slices = |slot| undo_later_slices(slot, Some(later));
            later.receiver_slots.get_or_init(|| state.slots().map(undo_slices).collect())
        });
        state.into_iter().flat_map(BoardState::slots).enumerate().filter_map(move |(index, slot)| {
            let (tallies, is_unchanged) =
                undone.map_or_else(|| undo_later_slices(slot, None), |undone| undone[index])?;
            Some((slot, tallies, is_unchanged))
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
        let is_new =
            later.and_then(|(later, key_hash)| later.slots.get(&key_hash)).is_some_and(|slot| slot.is_new);
        let find_write = |name, stamp| {
            let write =
                later.and_then(|(later, key_hash)| later.writes.get(&hash_write(key_hash, name, stamp)));
            write.copied().unwrap_or(LaterWrite { is_carried: is_new, is_listed_first: false })
        };
        let data = slot.parse();
        let departure = later.and_then(|(later, key_hash)| {
            let departure = later.departures.get(&key_hash)?;
            (undo_later_slices(slot, Some(later))?.0.slice_count == departure.base_count?)
                .then(|| Some(&later.arrival_bytes[departure.arrival.clone()?]))
        });
        let mut arrival = SliceOperation::default();
        let has_arrival =
            departure.flatten().is_some_and(|bytes| arrival.read_in_place(&mut Reader::new(bytes)).is_ok());
        let moved = arrival.effect.content().filter(|_| has_arrival);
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
    fn record_operation<'a>(
        &mut self,
        (entry, slice): (&'a Entry, &EntrySlice<'_>),
        operation: &SliceOperation<'a>,
        key_hash: u64,
        candidates: &mut Candidates<'a>,
    ) {
        let (effect, stamp) = (&operation.effect, operation.get_stamp(slice.get_stamp()));
        let mut tallies = Tallies::default();
        tallies.apply(effect);
        let later = self.slots.entry(key_hash).or_default();
        if let Effect::MoveOut { to, .. } = effect {
            let base_count = operation.stated_count.map(|count| count.wrapping_sub(later.slice_count as u64));
            candidates.departures.push((key_hash, base_count, entry, *to, operation.key()));
        }
        later.slice_count = later.slice_count.wrapping_add(tallies.slice_count as i32);
        later.task_balance = later.task_balance.wrapping_add(tallies.task_balance as i32);
        later.supply_balance = later.supply_balance.wrapping_add(tallies.supply_balance as i32);
        // A new incarnation removes fields without writing any, and a departure removes values.
        later.has_content |= operation.incarnation != Stamp::ZERO || matches!(effect, Effect::MoveOut { .. });
        let mut record_write = |name: &[u8], stamp: Stamp| {
            later.has_content = true;
            candidates.writes.push((key_hash, hash_write(key_hash, name, stamp), true));
        };
        match effect {
            Effect::Create { fields, .. } | Effect::Update { fields, .. } | Effect::Delete { fields, .. } => {
                fields
                    .iter()
                    .for_each(|field| record_write(field.name, operation.get_field_stamp(field.name, stamp)));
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
                    let write_hash = hash_write(key_hash, field.name, field.stamp);
                    let is_written = field.stamp == operation.get_field_stamp(field.name, stamp);
                    candidates.writes.push((key_hash, write_hash, is_written));
                }
            }
        }
    }

    /// Sets [`LaterSlices::is_new`] and `receiver_slots` from the sender's `state` of the board.
    fn mark_new_slots(&mut self, state: &BoardState) {
        prefetch_slots(state);
        let undo_slices = |slot: &Slot| {
            let later = self.slots.get_mut(&hash_key(slot.key()));
            let undone = later.as_deref().copied().unwrap_or_default().undo(slot);
            later.into_iter().for_each(|later| later.is_new = undone.is_none());
            undone
        };
        self.receiver_slots = OnceLock::from(Box::from_iter(state.slots().map(undo_slices)));
    }

    /// Takes all `candidates`, and records those whose slot the receiver may have.
    fn record_candidates(&mut self, Candidates { writes, departures }: &mut Candidates<'_>) {
        let is_shared = |key_hash: &u64| !self.slots[key_hash].is_new;
        writes.retain(|(key_hash, ..)| is_shared(key_hash));
        departures.retain(|(key_hash, ..)| is_shared(key_hash));
        self.writes.reserve(writes.len());
        for (_, write_hash, is_carried) in writes.drain(..) {
            let write = self.writes.entry(write_hash).or_default();
            write.is_carried |= is_carried;
            write.is_listed_first |= !write.is_carried;
        }
        for (key_hash, base_count, entry, to, key) in departures.drain(..) {
            self.departures.entry(key_hash).or_insert_with(|| {
                let arrival = find_operation(entry, to, key).map(|bytes| {
                    self.arrival_bytes.extend_from_slice(bytes);
                    self.arrival_bytes.len() - bytes.len()..self.arrival_bytes.len()
                });
                Departure { base_count, arrival }
            });
        }
    }
}

impl LaterSlices {
    /// `slot` without these slices.
    #[inline]
    fn undo(self, slot: &Slot) -> ReceiverSlot {
        let current = slot.tallies();
        let tallies = Tallies {
            slice_count: current.slice_count.wrapping_sub(self.slice_count as u64),
            task_balance: current.task_balance.wrapping_sub(self.task_balance.into()),
            supply_balance: current.supply_balance.wrapping_sub(self.supply_balance.into()),
        };
        (tallies.slice_count != 0).then_some((tallies, slot.is_located() && !self.has_content))
    }
}

/// The encoded operation of `entry` on the slot of `key` on `board`, if that slice is short.
fn find_operation<'a>(entry: &'a Entry, board: BoardId, key: ItemKey<'_>) -> Option<&'a [u8]> {
    let mut reader = Reader::new(entry.as_ref().slices().find(|(other, _)| *other == board)?.1);
    let mut operation = SliceOperation::default();
    for _ in 0..MAX_SEARCHED_OPERATION_COUNT {
        let start = reader.remaining;
        operation.read_in_place(&mut reader).ok()?;
        if operation.key() == key {
            return Some(&start[..start.len() - reader.remaining.len()]);
        }
    }
    None
}

/// A hash of `key` that is equal on both sides.
#[inline]
pub fn hash_key(key: ItemKey<'_>) -> u64 {
    key.compute_hash()
}

/// What the receiver has of `slot`.
#[inline]
fn undo_later_slices(slot: &Slot, later_board: Option<&LaterBoard>) -> ReceiverSlot {
    let later = later_board.and_then(|later| later.slots.get(&hash_key(slot.key())));
    later.copied().unwrap_or_default().undo(slot)
}

#[inline]
fn hash_write(key_hash: u64, name: &[u8], stamp: Stamp) -> u64 {
    xxh3_64_with_seed(name, key_hash) ^ stamp.compute_hash().wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
