//! The last-writer-wins writes of slices and slots, in an owned form that can be compared and stored.

mod compensations;
mod item_log;
mod retries;
mod retry_log;
mod write_back;

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

pub(crate) use self::compensations::{build_compensations, hash_additions, is_same_compensation};
pub(crate) use self::retries::Retries;
pub(crate) use self::retry_log::RetryLog;
use crate::entry::RequestHash;
use crate::items::{
    Birth, BoardMap, BoardUpdate, Effect, Field, ItemKey, Location, Register, SliceOperation, Slot,
    StampedField, ValueRef, parse_slice,
};
use crate::serialization::serialize;
use crate::{BoardId, EntryRef, Stamp};

/// The request hash of every write-back.
pub(crate) const WRITE_BACK_HASH: RequestHash = RequestHash(1);

pub(crate) type Slices = Vec<(BoardId, Vec<u8>)>;

/// One field of an item, or its location.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WriteTarget {
    id: Vec<u8>,
    birth: Birth,
    /// `None` if the birth identifies the item on every board.
    board: Option<BoardId>,
    /// `None` for the location.
    field: Option<Vec<u8>>,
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

/// The id, the board and the field of a [`WriteTarget`].
pub(crate) type TargetName<'a> = (&'a [u8], Option<BoardId>, Option<&'a [u8]>);

pub(crate) type Write = (WriteTarget, Version);

/// A write of a local commit, and the version that the device showed before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Overwrite {
    pub target: WriteTarget,
    pub written: Version,
    /// `None` for a new item, and for a value that was on another board.
    pub previous: Option<Version>,
}

impl WriteTarget {
    pub fn new(board: BoardId, key: ItemKey<'_>, field: Option<&[u8]>) -> Self {
        let board = key.birth.board().is_none().then_some(board);
        Self { id: key.id.to_vec(), birth: key.birth, board, field: field.map(<[u8]>::to_vec) }
    }

    /// What a request names, which lacks the birth. `None` for the fingerprints that the engine adds to a closing.
    pub fn get_name(&self) -> Option<TargetName<'_>> {
        let is_fingerprint =
            self.id.is_empty() && self.field.as_deref().is_some_and(BoardUpdate::is_fingerprint_field);
        (!is_fingerprint).then_some((&self.id, self.board, self.field.as_deref()))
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
    /// The value of a removed field.
    fn get_null() -> &'static Self {
        static NULL: LazyLock<WrittenValue> =
            LazyLock::new(|| WrittenValue::Field(serialize(&ValueRef::Null)));
        &NULL
    }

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
        writes.extend(parse_slice(slice).flat_map(|operation| operation.list_new_writes(board, stamp)));
    }
    writes.sort_unstable();
    writes.dedup();
    writes
}

/// The locations of the items that `entry` creates.
pub(crate) fn list_created_items(entry: EntryRef<'_>) -> impl Iterator<Item = WriteTarget> {
    entry.slices().flat_map(|(board, slice)| {
        let creates = parse_slice(slice).filter(|other| matches!(other.effect, Effect::Create { .. }));
        creates.map(move |create| WriteTarget::new(board, create.key(), None))
    })
}

impl<'a> SliceOperation<'a> {
    /// The writes that it makes, in the slice on `board` of an entry with `entry_stamp`.
    fn list_new_writes(&self, board: BoardId, entry_stamp: Stamp) -> Vec<Write> {
        let stamp = self.get_stamp(entry_stamp);
        let fields = self.list_registers(board, stamp).filter_map(|register| {
            Some((Some(register.name), Version::from_field(register.stamp, register.value?)))
        });
        let locations =
            self.list_locations(board, stamp).into_iter().map(|key| (None, Version::from_location(key)));
        let versions = fields.chain(locations).filter(|(_, version)| version.stamp == stamp);
        versions.map(|(field, version)| (WriteTarget::new(board, self.key(), field), version)).collect()
    }

    /// The stamps that it writes, carries or lists, in the slice on `board` of an entry with `entry_stamp`.
    fn list_stamps(&self, board: BoardId, entry_stamp: Stamp) -> Vec<(WriteTarget, Stamp)> {
        let stamp = self.get_stamp(entry_stamp);
        let fields = self.list_registers(board, stamp).map(|register| (Some(register.name), register.stamp));
        let stamps = fields.chain(self.list_locations(board, stamp).into_iter().map(|key| (None, key.stamp)));
        stamps.map(|(field, stamp)| (WriteTarget::new(board, self.key(), field), stamp)).collect()
    }

    /// Whether it is the half of a move that leaves `board`. The other half has all its writes.
    fn is_departure(&self, board: BoardId) -> bool {
        match &self.effect {
            Effect::Repair { locations, .. } => {
                matches!(locations[..], [key] if key.board.is_some_and(|other| other != board))
            }
            effect => matches!(effect, Effect::MoveOut { .. }),
        }
    }

    /// Its fields, if it is on `board` and writes `stamp`.
    fn list_registers(&self, board: BoardId, stamp: Stamp) -> impl Iterator<Item = Register<'a>> {
        let written = match &self.effect {
            Effect::Create { fields, .. } | Effect::Update { fields, .. } => &fields[..],
            _ => &[],
        };
        let to_register =
            move |&Field { name, value }| Register::from_field(StampedField::new(name, stamp, value), board);
        let carried = self.effect.content().into_iter().flat_map(move |content| content.registers(board));
        written.iter().map(to_register).chain(carried)
    }

    /// Its location keys, if it is on `board` and writes `stamp`.
    fn list_locations(&self, board: BoardId, stamp: Stamp) -> Vec<Location> {
        match &self.effect {
            Effect::Create { .. } | Effect::MoveIn { .. } => vec![Location::new(Some(board), stamp)],
            Effect::MoveOut { to, .. } => vec![Location::new(Some(*to), stamp)],
            Effect::Delete { .. } => vec![Location::new(None, stamp)],
            Effect::Repair { locations, .. } => locations.to_vec(),
            Effect::Update { .. } => Vec::new(),
        }
    }
}
