//! A board's own properties: its name, whether it is closed, and the conflicts that users have accepted.
//!
//! They are the fields of the slot with the empty id, which clients cannot name. Entries only update that slot, and
//! never create it, so no board shows it. The last writer wins per field, as for any item.

use std::collections::{HashMap, HashSet};

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::limits::MAX_VALUE_LENGTH;
use super::value::to_str;
use super::{
    Birth, BoardState, Conflict, ConflictId, Effect, Field, SliceOperation, Slot, StampedField, ValueRef,
    WriteTime,
};
use crate::Stamp;

/// The id of the slot that holds a board's properties.
const PROPERTIES_ID: &[u8] = b"";

const NAME_FIELD: &[u8] = b"name";
const CLOSED_FIELD: &[u8] = b"closed";
/// With a part's index appended, names a field that lists the fingerprints of the items that the closer showed.
const FINGERPRINTS_PREFIX: &str = "closed items ";
/// With a [`ConflictId`] appended, names a field whose presence accepts that conflict.
const ACCEPTED_PREFIX: &str = "accepted ";

/// The hexadecimal digits of a fingerprint. The first half depends on an item's id, and the second on its values.
const FINGERPRINT_LENGTH: usize = 12;
const HALF_FINGERPRINT_BITS: usize = FINGERPRINT_LENGTH * 2;

/// A change of a board's name, or of whether it is closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BoardUpdate<'a> {
    /// The new name.
    pub name: Option<&'a str>,
    /// Whether the board is closed afterwards.
    pub closed: Option<bool>,
}

impl<'a> BoardUpdate<'a> {
    /// Reads the update that `slice` of an entry with `stamp` makes, with the stamp that it writes.
    #[inline]
    pub fn from_slice(slice: &'a [u8], stamp: Stamp) -> Option<(Stamp, Self)> {
        // The empty id sorts first, and the length of an operation's id is its second byte.
        slice.get(1).filter(|&&id_length| id_length == 0)?;
        let operation = super::parse_slice(slice).next()?;
        let Effect::Update { fields, .. } = &operation.effect else { return None };
        Some((operation.get_stamp(stamp), Self::from_fields(fields.iter().copied())))
    }

    fn from_fields(fields: impl Iterator<Item = Field<'a>>) -> Self {
        fields.fold(Self::default(), |update, field| match (field.name, field.value) {
            (NAME_FIELD, ValueRef::Text(name)) => Self { name: Some(to_str(name)), ..update },
            (CLOSED_FIELD, ValueRef::Bool(closed)) => Self { closed: Some(closed), ..update },
            _ => update,
        })
    }

    /// The slice that makes this update on a board whose state is `state`. Closing a closed board again keeps
    /// its fingerprints, so that the edits after the first closing stay listed.
    pub(crate) fn build_slice(self, state: &BoardState, stamp: Stamp, wall_s: u64) -> Vec<u8> {
        let is_closing = self.closed == Some(true) && !state.is_closed();
        let fingerprints = if is_closing { state.encode_fingerprints() } else { String::new() };
        let part_length = MAX_VALUE_LENGTH - MAX_VALUE_LENGTH % FINGERPRINT_LENGTH;
        let mut parts: Vec<_> = fingerprints.as_bytes().chunks(part_length).map(ValueRef::Text).collect();
        if is_closing || self.closed == Some(false) {
            parts.resize(parts.len().max(state.list_properties(FINGERPRINTS_PREFIX).count()), ValueRef::Null);
        }
        let names: Vec<_> = (0..parts.len()).map(|index| format!("{FINGERPRINTS_PREFIX}{index}")).collect();
        let parts = names.iter().zip(parts).map(|(name, value)| Field { name: name.as_bytes(), value });
        let name = self.name.map(|name| Field { name: NAME_FIELD, value: ValueRef::Text(name.as_bytes()) });
        let closed = self.closed.map(|closed| Field { name: CLOSED_FIELD, value: ValueRef::Bool(closed) });
        build_slice(state, parts.chain(name).chain(closed), stamp, wall_s)
    }
}

/// The slice that accepts the conflicts `ids` on a board.
pub(crate) fn build_acceptance(state: &BoardState, ids: &[ConflictId], stamp: Stamp, wall_s: u64) -> Vec<u8> {
    let names: Vec<_> = ids.iter().map(|id| format!("{ACCEPTED_PREFIX}{id}")).collect();
    let fields = names.iter().map(|name| Field { name: name.as_bytes(), value: ValueRef::Bool(true) });
    build_slice(state, fields, stamp, wall_s)
}

/// The update of `fields` in an entry with `stamp`, by an author whose clock reads `wall_s`.
fn build_slice<'a>(
    state: &BoardState,
    fields: impl Iterator<Item = Field<'a>>,
    stamp: Stamp,
    wall_s: u64,
) -> Vec<u8> {
    let mut fields: SmallVec<[Field<'_>; 6]> = fields.collect();
    fields.sort_unstable_by_key(|field| field.name);
    fields.dedup_by_key(|field| field.name);
    let time = (wall_s < stamp.seconds()).then(|| {
        let overwritten =
            state.list_properties("").filter(|old| fields.iter().any(|new| new.name == old.name));
        let latest = overwritten.map(|field| field.stamp).max().unwrap_or_default();
        WriteTime { wall_s, stamp: latest.follow_at(wall_s).min(stamp) }
    });
    let (effect, mut slice) = (Effect::Update { fields, deltas: SmallVec::new() }, Vec::new());
    SliceOperation {
        item: PROPERTIES_ID,
        birth: Birth::Unknown,
        incarnation: Stamp(0),
        stated_count: None,
        time,
        effect,
    }
    .write(&mut slice);
    slice
}

impl BoardState {
    /// The updates whose values the board has, each with its stamp: at most one name, and one closing or reopening.
    pub fn list_updates(&self) -> impl Iterator<Item = (Stamp, BoardUpdate<'_>)> {
        let updates = self.list_properties("").map(|field| {
            (
                field.stamp,
                BoardUpdate::from_fields([Field { name: field.name, value: field.value }].into_iter()),
            )
        });
        updates.filter(|(_, update)| *update != BoardUpdate::default())
    }

    /// Whether the board refuses operations.
    pub fn is_closed(&self) -> bool {
        self.list_updates().any(|(_, update)| update.closed == Some(true))
    }

    /// The conflicts that users have accepted on this board.
    pub(crate) fn list_accepted_conflicts(&self) -> impl Iterator<Item = ConflictId> {
        let fields = self.list_properties(ACCEPTED_PREFIX);
        fields.filter_map(|field| to_str(&field.name[ACCEPTED_PREFIX.len()..]).parse().ok())
    }

    /// The items of a closed board that differ from what the closer showed. It hashes every item.
    pub(crate) fn list_edits_after_close(&self) -> Vec<Conflict> {
        let parts = self.list_properties(FINGERPRINTS_PREFIX).filter_map(|field| match field.value {
            ValueRef::Text(digits) => Some(digits.chunks(FINGERPRINT_LENGTH)),
            _ => None,
        });
        // Items with equal values can have equal fingerprints, so each is counted.
        let mut unmatched_counts: HashMap<u64, i64> = HashMap::new();
        for fingerprint in parts.flatten().filter_map(|digits| u64::from_str_radix(to_str(digits), 16).ok()) {
            *unmatched_counts.entry(fingerprint).or_default() += 1;
        }
        let mut edits = Vec::new();
        for slot in self.slots().filter(|slot| slot.is_located()) {
            let fingerprint = compute_fingerprint(slot);
            match unmatched_counts.get_mut(&fingerprint) {
                Some(count @ 1..) => *count -= 1,
                _ => edits.push((slot.id(), fingerprint)),
            }
        }
        let unmatched = unmatched_counts.into_iter().filter(|(_, count)| *count > 0);
        // The remaining fingerprints that no changed item explains are of items that were moved away or deleted.
        let mut removed: HashSet<u64> = unmatched.map(|(other, _)| other >> HALF_FINGERPRINT_BITS).collect();
        edits.iter().for_each(|(id, _)| _ = removed.remove(&hash_id(id)));
        let others = self.slots().filter(|slot| !slot.is_located() && slot.id_bytes() != PROPERTIES_ID);
        edits.extend(others.filter(|slot| removed.remove(&hash_id(slot.id()))).map(|slot| (slot.id(), 0)));
        edits
            .into_iter()
            .map(|(id, version)| Conflict::EditAfterClose { item: id.to_owned(), version })
            .collect()
    }

    fn encode_fingerprints(&self) -> String {
        let located = self.slots().filter(|slot| slot.is_located());
        located.map(|slot| format!("{:0FINGERPRINT_LENGTH$x}", compute_fingerprint(slot))).collect()
    }

    fn list_properties(&self, prefix: &'static str) -> impl Iterator<Item = StampedField<'_>> {
        let slot = self.slots().next().filter(|slot| slot.id_bytes() == PROPERTIES_ID);
        let fields = slot.into_iter().flat_map(|slot| slot.parse().content.fields);
        fields.filter(move |field| field.name.starts_with(prefix.as_bytes()))
    }
}

fn hash_id(id: &str) -> u64 {
    xxh3_64(id.as_bytes()) >> (64 - HALF_FINGERPRINT_BITS)
}

fn compute_fingerprint(slot: &Slot) -> u64 {
    let mut values = Vec::new();
    slot.parse().write_values(&mut values);
    hash_id(slot.id()) << HALF_FINGERPRINT_BITS | xxh3_64(&values) >> (64 - HALF_FINGERPRINT_BITS)
}
