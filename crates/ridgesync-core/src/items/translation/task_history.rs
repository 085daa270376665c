//! What the translated operations say about one task, and what the author of a later entry had seen of that.

use std::cell::RefCell;
use std::collections::BTreeMap;

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::causality::Ancestry;
use crate::items::reserved_names::{LINEAGE_PREFIX, is_identity_marker};
use crate::items::{Address, Content, Effect, Location, Register, SliceOperation, StampedField, ValueRef};
use crate::store::StoreError;
use crate::{BoardId, Dot, Stamp};

/// The stamp and the dot of an entry.
pub(super) type EntryId = (Stamp, Dot);

/// The entries that have written one thing. Concurrent ones can write the same.
type Sources = SmallVec<[EntryId; 1]>;

/// The causal past of one entry at a time. After a failed read its answers are void, and [`CausalPast::finish`] says so.
pub(super) struct CausalPast<'p, 's> {
    pub head: EntryId,
    search: RefCell<(&'p mut Ancestry<'s>, Option<StoreError>)>,
}

impl<'p, 's> CausalPast<'p, 's> {
    pub fn new(ancestry: &'p mut Ancestry<'s>) -> Self {
        Self { head: EntryId::default(), search: RefCell::new((ancestry, None)) }
    }

    pub fn contains(&self, entry: EntryId) -> bool {
        let (ancestry, failure @ None) = &mut *self.search.borrow_mut() else { return false };
        let result = ancestry.precedes(entry, self.head.1);
        result.map_err(|error| *failure = Some(error)).unwrap_or(false)
    }

    fn contains_any(&self, sources: &Sources) -> bool {
        sources.iter().any(|entry| self.contains(*entry))
    }

    pub fn finish(self) -> Result<(), StoreError> {
        self.search.into_inner().1.map_or(Ok(()), Err)
    }
}

/// It is built from translated operations alone, so it is equal on a device that has received those and on one that has
/// translated them.
#[derive(Default)]
pub(super) struct TaskHistory<'a> {
    /// The stamps of its creates.
    created: BTreeMap<Stamp, Sources>,
    /// Its creates, arrivals and deletes, by the rank of their location key.
    keys: BTreeMap<(Stamp, Option<BoardId>), Sources>,
    /// By name, the versions of each field, each with an entry that has written it.
    versions: BTreeMap<&'a [u8], Vec<(StampedField<'a>, EntryId)>>,
    /// The name, the stamp and the address under which an operation has put a value on a board.
    addresses: HashMap<(&'a [u8], Stamp, Stamp, BoardId), Sources>,
    /// Whether its authors' slots can have applied operations that its own slots lack.
    pub has_shared_slot: bool,
}

impl<'a> TaskHistory<'a> {
    /// Adds the translated `operation` on `board` of `entry`, except for its versions.
    pub fn record_operation(&mut self, entry: EntryId, board: BoardId, operation: &SliceOperation<'a>) {
        let created = match &operation.effect {
            Effect::Create { .. } => Some(operation.get_stamp(entry.0)),
            // The create can be written off.
            Effect::MoveIn { content, .. } => Some(content.created).filter(|stamp| !self.has_create(*stamp)),
            _ => None,
        };
        created.into_iter().for_each(|stamp| self.created.entry(stamp).or_default().push(entry));
        if let Some(key) = find_written_key(entry.0, board, operation) {
            let sources = self.keys.entry(key.rank()).or_default();
            sources.push(entry);
            sources.dedup();
        }
        for field in list_values(entry.0, operation) {
            self.addresses.entry((field.name, field.stamp, field.arrival, board)).or_default().push(entry);
        }
    }

    pub fn add_version(&mut self, field: StampedField<'a>, entry: EntryId) {
        let versions = self.versions.entry(field.name).or_default();
        let index =
            versions.partition_point(|(other, _)| (other.stamp, other.value) < (field.stamp, field.value));
        versions.insert(index, (field, entry));
    }

    pub fn has_version(&self, field: &StampedField<'a>) -> bool {
        self.versions.get(field.name).is_some_and(|versions| {
            versions
                .binary_search_by_key(&(field.stamp, field.value), |(other, _)| (other.stamp, other.value))
                .is_ok()
        })
    }

    pub fn has_create(&self, stamp: Stamp) -> bool {
        self.created.contains_key(&stamp)
    }

    /// Whether it has been created or moved with `stamp`.
    pub fn has_arrival_at(&self, stamp: Stamp) -> bool {
        self.keys
            .range((stamp, Some(BoardId::default()))..)
            .next()
            .is_some_and(|((other, _), _)| *other == stamp)
    }

    /// Whether `entry` has its create with `stamp`.
    pub fn is_created_by(&self, stamp: Stamp, entry: EntryId) -> bool {
        self.created.get(&stamp).is_some_and(|sources| sources.contains(&entry))
    }

    /// The stamp of its only create, or of the latest in `past`. It is 0 if a write-off has removed that.
    pub fn find_created(&self, past: &CausalPast<'_, '_>) -> Stamp {
        let latest =
            self.created.iter().rfind(|(_, sources)| self.created.len() == 1 || past.contains_any(sources));
        latest.map_or(Stamp::ZERO, |(stamp, _)| *stamp)
    }

    /// Whether `key`, which an author with `past` has, is one of its own. One with the stamp 0 only links a board.
    pub fn has_key(&self, key: &Location, past: &CausalPast<'_, '_>) -> bool {
        let mut on_board = self.keys.iter().filter(|((_, board), _)| *board == key.board);
        self.keys.get(&key.rank()).is_some_and(|sources| self.is_source(sources, past))
            || (key.stamp == Stamp::ZERO && on_board.any(|(_, sources)| self.is_source(sources, past)))
    }

    /// Whether an operation has put the value of `register`, which an author with `past` has, at its address.
    pub fn has_address(&self, register: &Register<'a>, past: &CausalPast<'_, '_>) -> bool {
        let Register { name, stamp, address: Address { stamp: arrival, board }, .. } = *register;
        self.addresses
            .get(&(name, stamp, arrival, board))
            .is_some_and(|sources| self.is_source(sources, past))
    }

    /// Whether an author with `past` has what `sources` wrote from one of them. Without a shared slot it has no other source.
    fn is_source(&self, sources: &Sources, past: &CausalPast<'_, '_>) -> bool {
        !self.has_shared_slot || past.contains_any(sources)
    }

    /// Whether its winning key in `past` names `board`.
    pub fn is_located(&self, board: BoardId, past: &CausalPast<'_, '_>) -> bool {
        self.find_location(past) == Some(Some(board))
    }

    /// Whether its winning key in `past` is that of a delete.
    pub fn is_deleted(&self, past: &CausalPast<'_, '_>) -> bool {
        self.find_location(past) == Some(None)
    }

    fn find_location(&self, past: &CausalPast<'_, '_>) -> Option<Option<BoardId>> {
        self.keys.iter().rfind(|(_, sources)| past.contains_any(sources)).map(|((_, board), _)| *board)
    }

    /// The key of its latest create or move in `past`.
    pub fn find_arrival(&self, past: &CausalPast<'_, '_>) -> Option<Location> {
        let arrival =
            self.keys.iter().rfind(|((_, board), sources)| board.is_some() && past.contains_any(sources));
        arrival.map(|(&(stamp, board), _)| Location::new(board, stamp))
    }

    /// The values that clients have written with `stamp`, ascending by name.
    pub fn list_values_at(&self, stamp: Stamp) -> impl Iterator<Item = ValueRef<'a>> {
        let lists = self.versions.iter().filter(|(name, _)| !is_identity_marker(name));
        let fields = lists.flat_map(move |(_, versions)| {
            versions.iter().take_while(move |(field, _)| field.stamp <= stamp)
        });
        fields.filter(move |(field, _)| field.stamp == stamp).map(|(field, _)| field.value)
    }

    /// Whether it has had the field `name` in `past`.
    pub fn has_field(&self, name: &[u8], past: &CausalPast<'_, '_>) -> bool {
        self.versions.get(name).into_iter().flatten().any(|(_, entry)| past.contains(*entry))
    }

    /// Whether release 0.4 or 0.5 has given it a birth in `past`.
    pub fn has_former_birth(&self, past: &CausalPast<'_, '_>) -> bool {
        self.versions.keys().any(|name| name.starts_with(LINEAGE_PREFIX) && self.has_field(name, past))
    }

    /// The latest version in `past` of each field.
    pub fn collect_content(&self, past: &CausalPast<'_, '_>) -> Content<'a> {
        let lists = self.versions.iter().filter(|(name, _)| !is_identity_marker(name));
        let latest =
            lists.filter_map(|(_, versions)| versions.iter().rfind(|(_, entry)| past.contains(*entry)));
        let fields = latest.map(|(field, _)| *field).collect();
        Content { created: self.find_created(past), fields, ..Content::default() }
    }
}

/// The location key that `operation` on `board` writes for a client, if its entry has `entry_stamp`.
pub(super) fn find_written_key(
    entry_stamp: Stamp,
    board: BoardId,
    operation: &SliceOperation<'_>,
) -> Option<Location> {
    let stamp = operation.get_stamp(entry_stamp);
    match &operation.effect {
        Effect::Create { .. } | Effect::MoveIn { .. } => Some(Location::new(Some(board), stamp)),
        Effect::MoveOut { to, .. } => Some(Location::new(Some(*to), stamp)),
        Effect::Delete { .. } => Some(Location::new(None, stamp)),
        Effect::Update { .. } => None,
        effect @ Effect::Repair { locations, .. } => {
            // Release 0.5 undid a repeated request with a *write-back*: a repair whose only key has its own, earlier stamp.
            let [key] = locations[..] else { return None };
            (effect.is_delete() || (key.stamp == stamp && stamp < entry_stamp)).then_some(key)
        }
    }
}

/// The values that `operation` writes or carries, if its entry has `entry_stamp`.
pub(super) fn list_values<'a>(
    entry_stamp: Stamp,
    operation: &SliceOperation<'a>,
) -> impl Iterator<Item = StampedField<'a>> {
    let written = match &operation.effect {
        Effect::Create { fields, .. } | Effect::Update { fields, .. } => &fields[..],
        _ => &[],
    };
    let carried = operation.effect.content().into_iter().flat_map(|content| content.fields.iter().copied());
    written.iter().map(move |field| operation.stamp_field(field, entry_stamp)).chain(carried)
}
