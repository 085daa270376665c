//! A board's own properties: its name, whether it is closed, its assignment, and the conflicts that users have accepted.
//!
//! They are the fields of the slot with the empty id, which clients cannot name. Entries only update that slot, and
//! never create it, so no board shows it. The last writer wins per field, as for any item.

use std::collections::HashMap;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::board::strip_suffix;
use super::limits::MAX_VALUE_LENGTH;
use super::sealed_text::{BoardCipher, SEALED_PREFIX};
use super::value::to_str;
use super::{
    Birth, BoardState, CommitTime, Conflict, Content, Effect, Field, FieldStamp, SliceOperation, Slot,
    StampedField, ValueRef, WriteTime,
};
use crate::types::serialization::compute_hash;
use crate::{BoardId, BoardSet, Stamp};

/// The id of the slot that holds a board's properties.
const PROPERTIES_ID: &[u8] = b"";

const NAME_FIELD: &[u8] = b"name";
const CLOSED_FIELD: &[u8] = b"closed";
/// With a part's index appended, names a field that lists the fingerprints of the items that the closer showed.
const FINGERPRINTS_PREFIX: &str = "closed items ";
/// With a key of the module `conflicts` appended, names a field that accepts a conflict.
const ACCEPTED_PREFIX: &str = "accepted ";
/// With a board's id appended, names a field that says whether that is in the assignment.
const ASSIGNED_PREFIX: &str = "assigned ";
/// Has a hash of the boards of a request that replaces the assignment. Its other fields depend on what its author showed.
const REQUESTED_ASSIGNMENT_FIELD: &[u8] = b"assignment";

/// The hexadecimal digits of a fingerprint. The first half depends on an item's id, and the second on its values.
const FINGERPRINT_LENGTH: usize = 12;
const HALF_FINGERPRINT_BITS: usize = FINGERPRINT_LENGTH * 2;

/// The digits in a sealed field. Sealing adds a third and a header.
const MAX_SEALED_PART_LENGTH: usize = MAX_VALUE_LENGTH / 2;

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

    /// Whether the property `name` lists the items that a closer showed.
    pub(crate) fn is_fingerprint_field(name: &[u8]) -> bool {
        name.starts_with(FINGERPRINTS_PREFIX.as_bytes())
    }

    fn from_fields(fields: impl Iterator<Item = Field<'a>>) -> Self {
        fields.fold(Self::default(), |update, field| match (field.name, field.value) {
            (NAME_FIELD, ValueRef::Text(name)) => Self { name: Some(to_str(name)), ..update },
            (CLOSED_FIELD, ValueRef::Bool(closed)) => Self { closed: Some(closed), ..update },
            _ => update,
        })
    }

    /// The slice that makes this update on a board whose state is `state`. Closing a closed board again repeats
    /// its fingerprints: the edits after the first closing stay listed, also if this beats a concurrent reopening.
    /// With a `cipher` they are those of the decrypted values, and are sealed.
    pub(crate) fn build_slice(
        self,
        state: &BoardState,
        cipher: Option<&dyn BoardCipher>,
        stamp: Stamp,
        wall_s: u64,
    ) -> Vec<u8> {
        let decrypted =
            cipher.filter(|_| self.closed == Some(true)).map(|cipher| cipher.decrypt_board(state));
        let state = decrypted.as_ref().unwrap_or(state);
        let fingerprints = match self.closed {
            Some(true) if state.is_closed() => encode_fingerprints(state.list_closed_fingerprints()),
            Some(true) => {
                encode_fingerprints(state.slots().filter(|slot| slot.is_located()).map(compute_fingerprint))
            }
            _ => String::new(),
        };
        let max_length = if cipher.is_some() { MAX_SEALED_PART_LENGTH } else { MAX_VALUE_LENGTH };
        let seal_part = |digits| {
            cipher.map_or_else(|| to_str(digits).to_owned(), |cipher| cipher.seal_text(to_str(digits)))
        };
        let texts = Vec::from_iter(
            fingerprints.as_bytes().chunks(max_length - max_length % FINGERPRINT_LENGTH).map(seal_part),
        );
        let mut parts = Vec::from_iter(texts.iter().map(|text| ValueRef::Text(text.as_bytes())));
        if self.closed.is_some() {
            parts.resize(parts.len().max(state.list_properties(FINGERPRINTS_PREFIX).count()), ValueRef::Null);
        }
        let names: Vec<_> = (0..parts.len()).map(|index| format!("{FINGERPRINTS_PREFIX}{index}")).collect();
        let parts = names.iter().zip(parts).map(|(name, value)| Field { name: name.as_bytes(), value });
        let name = self.name.map(|name| Field { name: NAME_FIELD, value: ValueRef::Text(name.as_bytes()) });
        let closed = self.closed.map(|closed| Field { name: CLOSED_FIELD, value: ValueRef::Bool(closed) });
        build_slice(state, parts.chain(name).chain(closed), stamp, wall_s)
    }
}

/// The slice that writes the keys and values of `acceptances` on a board.
pub(crate) fn build_acceptance(
    state: &BoardState,
    acceptances: &[(String, bool)],
    stamp: Stamp,
    wall_s: u64,
) -> Vec<u8> {
    let named: Vec<_> =
        acceptances.iter().map(|(key, value)| (format!("{ACCEPTED_PREFIX}{key}"), *value)).collect();
    let fields =
        named.iter().map(|(name, value)| Field { name: name.as_bytes(), value: ValueRef::Bool(*value) });
    build_slice(state, fields, stamp, wall_s)
}

impl<'a> SliceOperation<'a> {
    /// The field that names the request of this operation, if that has replaced an assignment.
    pub(crate) fn find_requested_assignment(&self) -> Option<Field<'a>> {
        let Effect::Update { fields, .. } = &self.effect else { return None };
        fields
            .iter()
            .copied()
            .find(|field| self.item == PROPERTIES_ID && field.name == REQUESTED_ASSIGNMENT_FIELD)
    }

    /// Whether this operation writes the value true for the acceptance `key`.
    pub(crate) fn has_acceptance(&self, key: &str) -> bool {
        let is_match = |field: &Field<'_>| {
            field.name.strip_prefix(ACCEPTED_PREFIX.as_bytes()) == Some(key.as_bytes())
                && field.value == ValueRef::Bool(true)
        };
        self.item == PROPERTIES_ID
            && matches!(&self.effect, Effect::Update { fields, .. } if fields.iter().any(is_match))
    }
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
    let commit_time = CommitTime::without_bounds(stamp, wall_s);
    let (mut time, mut field_stamps) = (None, Vec::new());
    if commit_time.is_ahead() {
        let old_stamps =
            HashMap::<_, _>::from_iter(state.list_properties("").map(|old| (old.name, old.stamp)));
        // A label has one stamp, and the fingerprints belong to their closing.
        let is_label = |name: &[u8]| {
            [NAME_FIELD, CLOSED_FIELD].contains(&name) || BoardUpdate::is_fingerprint_field(name)
        };
        let get_old_stamp = |name| old_stamps.get(name).copied().unwrap_or_default();
        let names = fields.iter().map(|field| field.name);
        let label = names.clone().filter(|name| is_label(name)).map(get_old_stamp).max();
        let others = names.filter(|name| !is_label(name));
        let stamps = commit_time.choose_stamps(
            label,
            others.map(|name| FieldStamp { name, stamp: get_old_stamp(name) }).collect(),
        );
        (time, field_stamps) = (Some(WriteTime { wall_s, stamp: stamps.stamp }), stamps.fields);
    }
    let (effect, mut slice) = (Effect::Update { fields, deltas: SmallVec::new() }, Vec::new());
    SliceOperation {
        item: PROPERTIES_ID,
        birth: Birth::Unknown,
        incarnation: Stamp::ZERO,
        stated_count: None,
        time,
        field_stamps,
        dot: None,
        facts: None,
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

    /// The boards that this board's followers store.
    pub fn list_assigned_boards(&self) -> BoardSet {
        self.list_assignment_stamps().map(|(board, _)| board).collect()
    }

    /// The assigned boards, each with the stamp of the write that has added it.
    pub(crate) fn list_assignment_stamps(&self) -> impl Iterator<Item = (BoardId, Stamp)> {
        let fields =
            self.list_properties(ASSIGNED_PREFIX).filter(|field| field.value == ValueRef::Bool(true));
        fields.filter_map(|field| {
            Some((to_str(&field.name[ASSIGNED_PREFIX.len()..]).parse().ok()?, field.stamp))
        })
    }

    /// The slice that changes [`BoardState::list_assigned_boards`]. `requested` are the boards of a replacement that can be retried.
    pub(crate) fn build_assignment(
        &self,
        add: &BoardSet,
        remove: &BoardSet,
        requested: Option<&BoardSet>,
        stamp: Stamp,
        wall_s: u64,
    ) -> Vec<u8> {
        let changes = add.iter().map(|board| (board, true)).chain(remove.iter().map(|board| (board, false)));
        let named =
            Vec::from_iter(changes.map(|(board, value)| (format!("{ASSIGNED_PREFIX}{board}"), value)));
        let fields =
            named.iter().map(|(name, value)| Field { name: name.as_bytes(), value: ValueRef::Bool(*value) });
        let hash = requested.map(|boards| ValueRef::Int(compute_hash(boards) as i64));
        let request = hash.map(|value| Field { name: REQUESTED_ASSIGNMENT_FIELD, value });
        build_slice(self, fields.chain(request), stamp, wall_s)
    }

    /// The keys of the acceptances whose value is true, each with the stamp of its write.
    pub(crate) fn list_acceptances(&self) -> impl Iterator<Item = (&str, Stamp)> {
        let fields =
            self.list_properties(ACCEPTED_PREFIX).filter(|field| field.value == ValueRef::Bool(true));
        fields.map(|field| (to_str(&field.name[ACCEPTED_PREFIX.len()..]), field.stamp))
    }

    /// The slice that writes the acceptance `key` with `stamp`. It is a repair, so history does not list it.
    pub(crate) fn encode_acceptance_repair(&self, key: &str, stamp: Stamp) -> Option<Vec<u8>> {
        let (name, mut content) = (format!("{ACCEPTED_PREFIX}{key}"), Content::default());
        content.fields.push(StampedField::new(name.as_bytes(), stamp, ValueRef::Bool(true)));
        Some(self.slots_with_id(PROPERTIES_ID).next()?.parse().encode_repair(content))
    }

    /// The items of a closed board that differ from what the closer showed. It hashes every item.
    ///
    /// Sealed fingerprints need the `decrypted` copy of the board. Without it any item may differ, so all are listed, each with
    /// the conflict that it would have.
    pub(crate) fn list_edits_after_close(&self, decrypted: Option<&Self>) -> Vec<(&Slot, Conflict)> {
        let edited = match decrypted {
            _ if !self.has_fingerprint_text(|text| text.starts_with(SEALED_PREFIX.as_bytes())) => {
                self.list_edited_slots()
            }
            // The key of the closing has not arrived.
            Some(copy) if copy.has_fingerprint_text(|text| !text.iter().all(u8::is_ascii_hexdigit)) => {
                Vec::new()
            }
            Some(copy) => {
                copy.list_edited_slots().iter().filter_map(|slot| self.get_slot_by_key(slot.key())).collect()
            }
            None => self.slots().filter(|slot| slot.id_bytes() != PROPERTIES_ID).collect(),
        };
        let describe_edit = |slot: &Slot| Conflict::EditAfterClose {
            item: slot.id().to_owned(),
            version: if slot.is_located() { compute_fingerprint(&slot.with_suffix(false)) } else { 0 },
        };
        edited.into_iter().map(|slot| (slot, describe_edit(slot))).collect()
    }

    fn has_fingerprint_text(&self, is_match: impl Fn(&[u8]) -> bool) -> bool {
        self.list_properties(FINGERPRINTS_PREFIX)
            .any(|field| matches!(field.value, ValueRef::Text(text) if is_match(text)))
    }

    fn list_edited_slots(&self) -> Vec<&Slot> {
        let mut unmatched = HashCounts::from_iter(self.list_closed_fingerprints());
        let located = self.slots().filter(|slot| slot.is_located());
        let mut edited: Vec<_> =
            located.filter(|slot| !unmatched.take_match(self, slot, compute_fingerprint)).collect();
        // The remaining fingerprints that no changed item explains are of items that were moved away or deleted.
        let mut removed =
            HashCounts::from_iter(unmatched.list_hashes().map(|hash| hash >> HALF_FINGERPRINT_BITS));
        edited.iter().for_each(|slot| _ = removed.take_match(self, slot, hash_id));
        // Of several earlier items with one id, the closer has shown the last to leave.
        let mut others: Vec<_> =
            self.slots().filter(|slot| !slot.is_located() && slot.id_bytes() != PROPERTIES_ID).collect();
        others.sort_by_cached_key(|slot| slot.parse().location().map(|key| key.stamp));
        edited.extend(others.into_iter().rev().filter(|slot| removed.take_match(self, slot, hash_id)));
        edited
    }

    /// The fingerprints of the items that the closer showed.
    fn list_closed_fingerprints(&self) -> impl Iterator<Item = u64> {
        let parts = self.list_properties(FINGERPRINTS_PREFIX).filter_map(|field| match field.value {
            ValueRef::Text(digits) => Some(digits.chunks(FINGERPRINT_LENGTH)),
            _ => None,
        });
        parts.flatten().filter_map(|digits| u64::from_str_radix(to_str(digits), 16).ok())
    }

    fn list_properties(&self, prefix: &'static str) -> impl Iterator<Item = StampedField<'_>> {
        // Only `PROPERTIES_ID` is below this key. The comparison decompresses nothing, so a list of all boards stays cheap.
        let next_key = super::ItemKey { id: b"\0", ..Default::default() };
        let first_chunk =
            self.slots.chunks().next().filter(|chunk| chunk.compare_first_key(0, next_key).is_lt());
        let slot = first_chunk.map(|chunk| &chunk.slots()[0].slot);
        let fields = slot.into_iter().flat_map(|slot| slot.parse().content.fields);
        fields.filter(move |field| field.name.starts_with(prefix.as_bytes()))
    }
}

/// Different items can have equal hashes, so each is counted.
struct HashCounts(HashMap<u64, usize>);

impl HashCounts {
    fn list_hashes(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|(&hash, &count)| std::iter::repeat_n(hash, count))
    }

    /// Removes one hash of `slot`, and returns whether there was one. The closer has hashed the id that it showed, and a
    /// suffix may have come or gone since.
    fn take_match(&mut self, state: &BoardState, slot: &Slot, compute_hash: fn(&Slot) -> u64) -> bool {
        let may_have_suffix =
            state.slots_with_id(slot.id_bytes()).nth(1).is_some() || strip_suffix(slot.id_bytes()).is_some();
        may_have_suffix.then_some(true).into_iter().chain([false]).any(|has_suffix| {
            let count = self.0.get_mut(&compute_hash(&slot.with_suffix(has_suffix)));
            count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
        })
    }
}

impl FromIterator<u64> for HashCounts {
    fn from_iter<I: IntoIterator<Item = u64>>(hashes: I) -> Self {
        let mut counts = HashMap::new();
        hashes.into_iter().for_each(|hash| *counts.entry(hash).or_default() += 1);
        Self(counts)
    }
}

fn encode_fingerprints(fingerprints: impl Iterator<Item = u64>) -> String {
    fingerprints.map(|fingerprint| format!("{fingerprint:0FINGERPRINT_LENGTH$x}")).collect()
}

fn hash_id(slot: &Slot) -> u64 {
    xxh3_64(slot.id().as_bytes()) >> (64 - HALF_FINGERPRINT_BITS)
}

fn compute_fingerprint(slot: &Slot) -> u64 {
    let mut values = Vec::new();
    slot.parse_shown().write_values(&mut values);
    hash_id(slot) << HALF_FINGERPRINT_BITS | xxh3_64(&values) >> (64 - HALF_FINGERPRINT_BITS)
}
