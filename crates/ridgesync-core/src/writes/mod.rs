//! The last-writer-wins writes of slices and slots, in an owned form that can be compared and stored.

mod write_back;

use serde::{Deserialize, Serialize};

pub(crate) use self::write_back::build_write_back;
use crate::items::{
    Birth, BoardMap, Content, Effect, ItemKey, Location, SliceOperation, Slot, ValueRef, parse_slice,
};
use crate::serialization::serialize;
use crate::{BoardId, Stamp};

/// One field of an item, or its location.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WriteTarget {
    pub id: Vec<u8>,
    birth: Birth,
    /// `None` if the birth identifies the item on every board.
    pub board: Option<BoardId>,
    /// `None` for the location.
    pub field: Option<Vec<u8>>,
}

/// What a write has given a [`WriteTarget`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version {
    pub stamp: Stamp,
    pub value: WrittenValue,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum WrittenValue {
    /// A serialized [`ValueRef`].
    Field(Vec<u8>),
    /// `None` for a delete.
    Location(Option<BoardId>),
}

pub(crate) type Write = (WriteTarget, Version);

/// A write of a local commit, and the version that the device showed before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Overwrite {
    pub target: WriteTarget,
    pub written: Version,
    pub previous: Version,
}

impl WriteTarget {
    fn new(board: BoardId, key: ItemKey<'_>, field: Option<&[u8]>) -> Self {
        let board = key.birth.board().is_none().then_some(board);
        Self { id: key.id.to_vec(), birth: key.birth, board, field: field.map(<[u8]>::to_vec) }
    }

    fn get_key(&self) -> ItemKey<'_> {
        ItemKey { id: &self.id, birth: self.birth }
    }

    /// The slot of the item with the latest location, and its board. Of several, the one that holds the item.
    fn find_slot<'a>(&self, boards: &'a BoardMap) -> Option<(BoardId, &'a Slot)> {
        let range = self.board.map_or(BoardId(0)..=BoardId(u64::MAX), |board| board..=board);
        let key = self.get_key();
        let slots =
            boards.range(range).filter_map(|(board, state)| Some((*board, state.get_slot_by_key(key)?)));
        slots.max_by_key(|(_, slot)| (slot.parse().location().map(|key| key.rank()), slot.is_located()))
    }

    /// The version that `boards` have. A field that was never written counts as removed.
    pub fn find_version(&self, boards: &BoardMap) -> Option<Version> {
        let (board, slot) = self.find_slot(boards)?;
        let data = slot.parse();
        let Some(name) = &self.field else { return data.location().map(Version::from_location) };
        Some(match data.content.registers(board).find(|register| register.name == name) {
            Some(register) => Version::from_field(register.stamp, register.value?),
            None => Version::from_field(Stamp(0), ValueRef::Null),
        })
    }
}

impl Version {
    fn from_field(stamp: Stamp, value: ValueRef<'_>) -> Self {
        Self { stamp, value: WrittenValue::Field(serialize(&value)) }
    }

    fn from_location(key: Location) -> Self {
        Self { stamp: key.stamp, value: WrittenValue::Location(key.board) }
    }
}

impl WrittenValue {
    fn parse_field(&self) -> Option<ValueRef<'_>> {
        let Self::Field(bytes) = self else { return None };
        postcard::from_bytes(bytes).ok()
    }
}

/// The writes that the `slices` of an entry with `stamp` make, without those that a move only carries.
pub(crate) fn list_new_writes<'a>(
    stamp: Stamp,
    slices: impl IntoIterator<Item = (BoardId, &'a [u8])>,
) -> Vec<Write> {
    let mut writes = Vec::new();
    for (board, slice) in slices {
        for operation in parse_slice(slice) {
            let listed = operation.list_writes(board, stamp).into_iter();
            writes.extend(listed.filter(|(_, version)| version.stamp == operation.get_stamp(stamp)));
        }
    }
    writes.sort_unstable();
    writes.dedup();
    writes
}

/// The writes of which a slot or a payload on `board` has the values.
fn list_stored_writes(
    board: BoardId,
    key: ItemKey<'_>,
    content: &Content<'_>,
    locations: &[Location],
) -> Vec<Write> {
    let fields =
        content.fields.iter().map(|field| (Some(field.name), Version::from_field(field.stamp, field.value)));
    let versions = fields.chain(locations.iter().map(|location| (None, Version::from_location(*location))));
    versions.map(|(field, version)| (WriteTarget::new(board, key, field), version)).collect()
}

impl SliceOperation<'_> {
    /// The writes that it makes or carries, in the slice on `board` of an entry with `stamp`.
    fn list_writes(&self, board: BoardId, stamp: Stamp) -> Vec<Write> {
        let (key, stamp) = (self.key(), self.get_stamp(stamp));
        let locations = match &self.effect {
            Effect::Create { .. } | Effect::MoveIn { .. } => &[Location::new(Some(board), stamp)][..],
            Effect::MoveOut { to, .. } => &[Location::new(Some(*to), stamp)],
            Effect::Delete { .. } => &[Location::new(None, stamp)],
            Effect::Repair { locations, .. } => locations,
            Effect::Update { .. } => &[],
        };
        let mut writes =
            list_stored_writes(board, key, self.effect.content().unwrap_or(&Content::default()), locations);
        if let Effect::Create { fields, .. } | Effect::Update { fields, .. } = &self.effect {
            writes.extend(fields.iter().map(|field| {
                (WriteTarget::new(board, key, Some(field.name)), Version::from_field(stamp, field.value))
            }));
        }
        writes
    }
}
