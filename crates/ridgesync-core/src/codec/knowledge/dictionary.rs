//! The receiver's boards at `from`, as each side knows them.
//!
//! The receiver has them. The sender has a later state and every slice in between, and derives two things:
//!
//! - **Which slots existed, and their tallies**, exactly, by undoing the later slices. Tallies commute.
//! - **Some fields.** A slot only grows, so the receiver's field is at most the sender's. If no later slice
//!   carries the sender's field to that slot, a slice in `from` did, so the receiver's field is at least that.
//!
//! Neither argument depends on the entry being encoded, or on what was concurrent with what.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::items::{BoardMap, Effect, SliceOperation, Slot, StampedField, Tallies, parse_slice};
use crate::{BoardId, Entry, Stamp};

/// One side's view of the receiver's boards.
pub struct Dictionary {
    boards: BoardMap,
    /// The slices after `from`. Empty on the receiver.
    later: HashMap<BoardId, LaterBoard>,
}

#[derive(Default)]
struct LaterBoard {
    /// By the hash of the item id. A collision could only make a frame fail its checksum.
    slots: HashMap<u64, LaterSlices>,
    /// The [`hash_write`] of every field and create stamp. A collision only makes a field explicit.
    writes: HashSet<u64>,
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
    /// Every field of this side's copy, with whether the receiver has it. If `created` is known, the receiver
    /// has no field with another name.
    pub fields: SmallVec<[(StampedField<'a>, bool); 6]>,
}

impl<'a> Base<'a> {
    /// The field called `name`, if the receiver has it.
    #[inline]
    pub fn find_shared_field(&self, name: &[u8]) -> Option<StampedField<'a>> {
        let (field, is_shared) =
            self.fields[self.fields.binary_search_by_key(&name, |(field, _)| field.name).ok()?];
        is_shared.then_some(field)
    }
}

/// The name under which a create stamp is recorded. No valid name is equal to it.
const CREATED: &[u8] = b"\xff";

impl Dictionary {
    /// `boards` is the state at `from` with the slices of `later_entries` applied.
    pub fn new(boards: BoardMap, later_entries: [&[Entry]; 2]) -> Self {
        let mut later: HashMap<BoardId, LaterBoard> = HashMap::default();
        for entry in later_entries.into_iter().flatten() {
            for (board, slice) in entry.as_ref().slices() {
                let later = later.entry(board).or_default();
                parse_slice(slice).for_each(|operation| later.record_operation(entry.stamp, &operation));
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

    /// The tallies of the receiver's slot of `id` on `board`, if it has one.
    pub fn get_tallies(&self, board: BoardId, id: &[u8]) -> Option<Tallies> {
        Some(undo_later_slices(self.boards.get(&board)?.get_slot(id)?, self.later.get(&board))?.0)
    }

    /// What this side knows of the receiver's content of the item `id` on `board`.
    pub fn get_base(&self, board: BoardId, id: &[u8]) -> Base<'_> {
        let slot = self.boards.get(&board).and_then(|state| state.get_slot(id));
        slot.map(|slot| self.parse_base(board, slot)).unwrap_or_default()
    }

    /// Like [`Dictionary::get_base`], for a `slot` that [`Dictionary::get_slots`] has returned.
    pub fn parse_base<'a>(&self, board: BoardId, slot: &'a Slot) -> Base<'a> {
        let later = self.later.get(&board).map(|later| (later, xxh3_64(slot.id_bytes())));
        let is_shared = |name, stamp| {
            later.is_none_or(|(later, id_hash)| !later.writes.contains(&hash_write(id_hash, name, stamp)))
        };
        let content = slot.parse().content;
        // A new incarnation resets `created` to 0 without writing it. Any other shared value proves that both
        // sides have the same incarnation, within which fields are never removed.
        let created = Some(content.created).filter(|&created| created.0 != 0 && is_shared(CREATED, created));
        Base {
            created,
            fields: content.fields.iter().map(|&field| (field, is_shared(field.name, field.stamp))).collect(),
        }
    }
}

impl LaterBoard {
    #[inline]
    fn record_operation(&mut self, stamp: Stamp, operation: &SliceOperation<'_>) {
        let (id_hash, effect) = (xxh3_64(operation.item), &operation.effect);
        let mut tallies = Tallies::default();
        tallies.apply(effect);
        let later = self.slots.entry(id_hash).or_default();
        later.slice_count += tallies.slice_count as u32;
        later.task_balance += tallies.task_balance as i32;
        later.supply_balance += tallies.supply_balance as i32;
        // A new incarnation removes fields without writing any.
        later.has_content |= operation.incarnation.0 != 0;
        let mut record_write = |name: &[u8], stamp: Stamp| {
            later.has_content = true;
            self.writes.insert(hash_write(id_hash, name, stamp));
        };
        match effect {
            Effect::Create { fields, .. } | Effect::Update { fields, .. } => {
                fields.iter().for_each(|field| record_write(field.name, stamp));
                if matches!(effect, Effect::Create { .. }) {
                    record_write(CREATED, stamp);
                }
            }
            Effect::MoveIn { created, fields } | Effect::Repair { created, fields, .. } => {
                fields.iter().for_each(|field| record_write(field.name, field.stamp));
                record_write(CREATED, *created);
            }
            Effect::MoveOut { .. } | Effect::Delete { .. } => {}
        }
    }
}

/// The receiver's tallies of `slot`, if it has that slot, and whether it has the same fields.
#[inline]
fn undo_later_slices(slot: &Slot, later_board: Option<&LaterBoard>) -> Option<(Tallies, bool)> {
    let later = later_board.and_then(|later| later.slots.get(&xxh3_64(slot.id_bytes())));
    let (later, current) = (later.copied().unwrap_or_default(), slot.tallies());
    let tallies = Tallies {
        slice_count: current.slice_count.wrapping_sub(later.slice_count.into()),
        task_balance: current.task_balance.wrapping_sub(later.task_balance.into()),
        supply_balance: current.supply_balance.wrapping_sub(later.supply_balance.into()),
    };
    (tallies.slice_count != 0).then_some((tallies, !later.has_content))
}

#[inline]
fn hash_write(id_hash: u64, name: &[u8], stamp: Stamp) -> u64 {
    xxh3_64_with_seed(name, id_hash) ^ stamp.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
