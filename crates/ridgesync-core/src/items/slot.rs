//! Slots: everything that one board knows about one item id, encoded and parsed.

use std::fmt;
use std::sync::Arc;

use smallvec::SmallVec;

use super::encoding::{
    Element, is_valid_id, is_valid_list, is_valid_name, read_list_into, read_stamp, write_list, write_stamp,
};
use super::value::to_str;
use super::{Effect, ItemKind, Location, StampedField};
use crate::varint::{Reader, write_prefixed, write_signed, write_varint};
use crate::{BoardId, DecodeError, Stamp};

const IS_SHOWN: u8 = 1;
const IS_SUPPLY: u8 = 2;
const IS_DUE: u8 = 4;
const MAY_HAVE_CONFLICT: u8 = 8;

/// An encoded slot in one shared allocation. It always parses.
#[derive(Clone, PartialEq, Eq)]
pub struct Slot(Arc<[u8]>);

/// A parsed slot. Lists are strictly ascending by name or board.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotData<'a> {
    /// The item id, UTF-8.
    pub id: &'a [u8],
    /// Whether other boards may lack what this slot knows. It can depend on the order of application.
    pub is_due: bool,
    /// Sums over the applied slices.
    pub tallies: Tallies,
    /// The part that moves and repairs copy to other boards.
    pub content: Content<'a>,
    /// The location map.
    pub locations: SmallVec<[Location; 2]>,
    /// Not empty exactly if the item is a supply. Counters never leave their board.
    pub counters: SmallVec<[Counter<'a>; 1]>,
}

/// The fields of one incarnation of an item.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content<'a> {
    /// 0 unless the id was created anew. Values of a greater incarnation replace all values of a smaller one.
    pub incarnation: Stamp,
    /// The stamp of the incarnation's latest create.
    pub created: Stamp,
    /// All fields, tombstones included.
    pub fields: SmallVec<[StampedField<'a>; 6]>,
}

/// One counter of a supply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counter<'a> {
    /// UTF-8.
    pub name: &'a [u8],
    /// The stamp of the latest create that named the counter, or 0.
    pub initial_stamp: Stamp,
    /// The value in that create.
    pub initial: i64,
    /// The stamp of the latest create or addition.
    pub changed: Stamp,
    /// The exact sum of all additions.
    pub sum: i128,
}

/// Sums over the slices that a slot has applied. They do not depend on the order, so subtracting later
/// slices gives exactly the tallies that any device had at an earlier cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tallies {
    /// The slices that named the item, except for mere additions, which a sender may sum. The slot exists exactly if this is not 0.
    pub slice_count: u64,
    /// Task creates and moves in, minus moves out and task deletes. Without conflicts, 1 for a shown task.
    pub task_balance: i64,
    /// Supply creates minus supply deletes. Without conflicts, 1 for a shown supply.
    pub supply_balance: i64,
}

impl Tallies {
    /// Counts `effect`.
    #[inline]
    pub fn apply(&mut self, effect: &Effect<'_>) {
        self.add(effect, 1);
    }

    /// Reverses [`Tallies::apply`].
    #[inline]
    pub fn undo(&mut self, effect: &Effect<'_>) {
        self.add(effect, -1);
    }

    #[inline]
    fn add(&mut self, effect: &Effect<'_>, sign: i64) {
        let (task_delta, supply_delta) = match effect {
            Effect::Create { counters, .. } if !counters.is_empty() => (0, sign),
            Effect::Create { .. } | Effect::MoveIn { .. } => (sign, 0),
            Effect::Delete { is_supply: true } => (0, -sign),
            Effect::Delete { is_supply: false } | Effect::MoveOut { .. } => (-sign, 0),
            Effect::Update { .. } | Effect::Repair { .. } => (0, 0),
        };
        let slice_count = (sign * i64::from(!effect.is_addition())) as u64;
        self.merge(Self { slice_count, task_balance: task_delta, supply_balance: supply_delta });
    }

    /// Adds the sums over other slices.
    #[inline]
    pub(super) fn merge(&mut self, other: Self) {
        self.slice_count = self.slice_count.wrapping_add(other.slice_count);
        self.task_balance = self.task_balance.wrapping_add(other.task_balance);
        self.supply_balance = self.supply_balance.wrapping_add(other.supply_balance);
    }
}

impl Slot {
    /// Checks `bytes`, which [`Slot::as_bytes`] gave, and copies them.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        SlotData::read(&mut Reader::new(bytes))?.validate()?;
        Ok(Self(bytes.into()))
    }

    /// The encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Parses the slot.
    #[inline]
    pub fn parse(&self) -> SlotData<'_> {
        let mut data = SlotData::default();
        self.parse_into(&mut data);
        data
    }

    #[inline]
    pub(super) fn parse_into<'a>(&'a self, data: &mut SlotData<'a>) {
        data.read_in_place(&mut Reader::new(&self.0))
            .expect("a Slot is written by SlotData or checked by from_bytes");
    }

    /// The item id.
    #[inline]
    pub fn id(&self) -> &str {
        to_str(self.id_bytes())
    }

    /// The item id, without the cost of a UTF-8 check.
    #[inline]
    pub fn id_bytes(&self) -> &[u8] {
        Reader::new(&self.0[1..]).read_prefixed().unwrap_or_default()
    }

    /// The kind of the item, if the board shows it.
    #[inline]
    pub fn shown_kind(&self) -> Option<ItemKind> {
        let kind = if self.0[0] & IS_SUPPLY == 0 { ItemKind::Task } else { ItemKind::Supply };
        (self.0[0] & IS_SHOWN != 0).then_some(kind)
    }

    /// See [`SlotData::is_due`].
    #[inline]
    pub fn is_due(&self) -> bool {
        self.0[0] & IS_DUE != 0
    }

    /// Whether a location is superseded or a count is below zero, without parsing the slot.
    pub(super) fn may_have_conflict(&self) -> bool {
        self.0[0] & MAY_HAVE_CONFLICT != 0
    }

    /// The tallies, without parsing the rest.
    #[inline]
    pub fn tallies(&self) -> Tallies {
        read_head(&mut Reader::new(&self.0)).map_or_else(|_| Tallies::default(), |(_, _, tallies)| tallies)
    }
}

impl fmt::Debug for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {:?}", self.id(), self.parse())
    }
}

impl<'a> SlotData<'a> {
    /// The winning key of the location map.
    #[inline]
    pub fn location(&self) -> Option<Location> {
        self.locations.iter().copied().max_by_key(Location::rank)
    }

    /// Whether `board`, which holds this slot, shows the item.
    #[inline]
    pub fn is_shown(&self, board: BoardId) -> bool {
        self.location().is_some_and(|location| location.board == Some(board))
    }

    /// Checks text, limits and order. Call it before [`SlotData::to_slot`] on data from a peer.
    pub fn validate(&self) -> Result<(), DecodeError> {
        let is_valid = is_valid_id(self.id)
            && is_valid_list(&self.content.fields)
            && is_valid_list(&self.locations)
            && is_valid_list(&self.counters);
        if is_valid { Ok(()) } else { Err(DecodeError("slot has an invalid or unordered id, name or value")) }
    }

    /// Encodes the slot for `board`. `buffer` is scratch space.
    pub fn to_slot(&self, board: BoardId, buffer: &mut Vec<u8>) -> Slot {
        buffer.clear();
        self.write(board, buffer);
        Slot(buffer.as_slice().into())
    }

    pub(super) fn write(&self, board: BoardId, buffer: &mut Vec<u8>) {
        let get_flag = |condition: bool, flag: u8| if condition { flag } else { 0 };
        let may_have_conflict = self.locations.iter().any(|location| location.is_superseded)
            || self.counters.iter().any(|counter| counter.exact_value() < 0);
        buffer.push(
            get_flag(self.is_shown(board), IS_SHOWN)
                | get_flag(!self.counters.is_empty(), IS_SUPPLY)
                | get_flag(self.is_due, IS_DUE)
                | get_flag(may_have_conflict, MAY_HAVE_CONFLICT),
        );
        write_prefixed(buffer, self.id);
        write_varint(buffer, self.tallies.slice_count);
        write_signed(buffer, self.tallies.task_balance);
        write_signed(buffer, self.tallies.supply_balance);
        let created = self.content.created;
        write_varint(buffer, self.content.incarnation.0);
        write_stamp(buffer, created, Stamp(0));
        write_list(buffer, &self.content.fields, created);
        write_list(buffer, &self.locations, created);
        write_list(buffer, &self.counters, created);
    }

    #[inline]
    pub(super) fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let mut data = Self::default();
        data.read_in_place(reader)?;
        Ok(data)
    }

    /// Overwrites every member. A loop saves the moves of this large value.
    #[inline]
    pub(super) fn read_in_place(&mut self, reader: &mut Reader<'a>) -> Result<(), DecodeError> {
        let (flags, id, tallies) = read_head(reader)?;
        (self.id, self.is_due, self.tallies) = (id, flags & IS_DUE != 0, tallies);
        self.content.incarnation = Stamp(reader.read_varint()?);
        let created = read_stamp(reader, Stamp(0))?;
        self.content.created = created;
        read_list_into(reader, created, &mut self.content.fields)?;
        read_list_into(reader, created, &mut self.locations)?;
        read_list_into(reader, created, &mut self.counters)
    }
}

#[inline]
fn read_head<'a>(reader: &mut Reader<'a>) -> Result<(u8, &'a [u8], Tallies), DecodeError> {
    let (flags, id) = (reader.read_byte()?, reader.read_prefixed()?);
    let slice_count = reader.read_varint()?;
    let tallies =
        Tallies { slice_count, task_balance: reader.read_signed()?, supply_balance: reader.read_signed()? };
    Ok((flags, id, tallies))
}

impl Counter<'_> {
    /// The exact count, which concurrent additions can take outside 64 bits.
    pub fn exact_value(&self) -> i128 {
        self.sum.saturating_add(self.initial.into())
    }

    /// The count that clients see: the exact one, saturated.
    pub fn value(&self) -> i64 {
        self.exact_value().clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }
}

impl<'a> Element<'a> for Counter<'a> {
    type Key = &'a [u8];

    fn key(&self) -> &'a [u8] {
        self.name
    }

    #[inline]
    fn write(&self, base: Stamp, output: &mut Vec<u8>) {
        write_prefixed(output, self.name);
        write_stamp(output, self.initial_stamp, base);
        write_signed(output, self.initial);
        write_stamp(output, self.changed, base);
        let low = self.sum as i64;
        write_signed(output, low);
        write_signed(output, (self.sum.wrapping_sub(low.into()) >> 64) as i64);
    }

    #[inline]
    fn read(base: Stamp, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            name: reader.read_prefixed()?,
            initial_stamp: read_stamp(reader, base)?,
            initial: reader.read_signed()?,
            changed: read_stamp(reader, base)?,
            sum: i128::from(reader.read_signed()?).wrapping_add(i128::from(reader.read_signed()?) << 64),
        })
    }

    fn is_valid(&self) -> bool {
        is_valid_name(self.name)
    }
}
