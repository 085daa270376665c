//! Slots: everything that one board knows about one item, encoded and parsed.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::encoding::{
    Element, is_valid_id, is_valid_list, is_valid_name, read_list_into, read_stamp, read_time, write_list,
    write_stamp, write_time,
};
use super::lost_moves::LostMoves;
use super::value::to_str;
use super::{Birth, Content, ItemKey, Location, StampedField, Tallies};
use crate::varint::{Reader, write_prefixed, write_signed, write_varint};
use crate::{BoardId, DecodeError, Stamp};

const IS_SHOWN: u8 = 1;
/// In a slot without counters, which is then not shown, it stands for [`SlotData::is_compressed`].
const IS_SUPPLY: u8 = 2;
const IS_DUE: u8 = 4;
const MAY_HAVE_CONFLICT: u8 = 8;
const HAS_BIRTH: u8 = 16;
/// The addresses follow the lists.
const HAS_EXTENSION: u8 = 32;
const IS_PENDING: u8 = 64;
/// The id in the encoding ends with a suffix that is not part of the key.
const HAS_SUFFIX: u8 = 128;

/// In the length of a counter's name, which is below it.
const HAS_INCREASE_COUNT: u64 = 1 << 13;

/// The bytes of `~` and 8 hexadecimal digits.
pub(super) const SUFFIX_LENGTH: usize = 9;

/// An encoded slot in one shared allocation. It always parses.
#[derive(Clone, PartialEq, Eq)]
pub struct Slot(Arc<[u8]>);

/// A parsed slot. Lists are strictly ascending by name or board.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotData<'a> {
    /// The item id, UTF-8.
    pub id: &'a [u8],
    /// Distinguishes the items with this id.
    pub birth: Birth,
    /// 0 unless a release before 0.4 created the id anew. The values of a greater incarnation replace all others.
    pub incarnation: Stamp,
    /// Whether other boards may lack what this slot knows. It can depend on the order of application.
    pub is_due: bool,
    /// Whether it has a key or field stamps from a later slot of its task, which no slice on its board has.
    pub is_compressed: bool,
    /// Sums over the applied slices.
    pub tallies: Tallies,
    /// The part that moves and repairs copy to other boards.
    pub content: Content<'a>,
    /// The location map.
    pub locations: SmallVec<[Location; 2]>,
    /// The moves that have lost.
    pub lost_moves: LostMoves,
    /// Not empty exactly if the item is a supply. Counters never leave their board.
    pub counters: SmallVec<[Counter<'a>; 1]>,
}

/// Whether an item has counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ItemKind {
    /// Has no counters, and can move.
    Task,
    /// Has counters, and stays on its board.
    Supply,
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
    /// The number of positive additions that have [facts](super::OperationFacts). No value recurs without one.
    pub increase_count: u64,
}

impl Slot {
    /// Checks `bytes`, which [`Slot::as_bytes`] gave, and copies them.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        SlotData::read(&mut Reader::new(bytes))?.validate()?;
        str::from_utf8(Reader::new(&bytes[1..]).read_prefixed()?)
            .map_err(|_| DecodeError::Malformed("the suffix of a slot's id is not UTF-8"))?;
        Ok(Self(bytes.into()))
    }

    /// Copies `bytes` without a check. They must be what [`Slot::as_bytes`] gave, or a later method panics.
    pub(crate) fn from_saved_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    /// The encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub(super) fn is_same_allocation(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Parses the slot.
    #[inline]
    pub fn parse(&self) -> SlotData<'_> {
        let mut data = SlotData::default();
        self.parse_into(&mut data);
        data
    }

    #[inline]
    pub(crate) fn parse_into<'a>(&'a self, data: &mut SlotData<'a>) {
        data.read_in_place(&mut Reader::new(&self.0))
            .expect("a Slot is written by SlotData or checked by from_bytes");
    }

    /// The id that clients see. It has a suffix while the board has an earlier item with the same id.
    #[inline]
    pub fn id(&self) -> &str {
        to_str(Reader::new(&self.0[1..]).read_prefixed().unwrap_or_default())
    }

    /// The id in the key, which never has a suffix.
    #[inline]
    pub fn id_bytes(&self) -> &[u8] {
        read_id(self.0[0], &mut Reader::new(&self.0[1..])).unwrap_or_default()
    }

    /// The identity of the item.
    #[inline]
    pub fn key(&self) -> ItemKey<'_> {
        read_key(self.0[0], &mut Reader::new(&self.0[1..])).unwrap_or_default()
    }

    /// Whether the task is on this board, but withheld because one of its values is still on another.
    #[inline]
    pub fn is_pending(&self) -> bool {
        self.0[0] & IS_PENDING != 0
    }

    /// Whether the item is on this board: shown or pending.
    #[inline]
    pub fn is_located(&self) -> bool {
        self.0[0] & (IS_SHOWN | IS_PENDING) != 0
    }

    pub(super) fn has_suffix(&self) -> bool {
        self.0[0] & HAS_SUFFIX != 0
    }

    /// The same slot with or without the suffix of its id.
    pub fn with_suffix(&self, has_suffix: bool) -> Self {
        let mut reader = Reader::new(&self.0[1..]);
        let mut id = read_id(self.0[0], &mut reader).unwrap_or_default().to_vec();
        let mut bytes = vec![self.0[0] & !HAS_SUFFIX];
        if has_suffix {
            bytes[0] |= HAS_SUFFIX;
            id.extend_from_slice(self.format_suffix().as_bytes());
        }
        write_prefixed(&mut bytes, &id);
        bytes.extend_from_slice(reader.remaining);
        Self(bytes.into())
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

    /// Whether a move may have lost, a count is below zero, two items merged or the id has a suffix, without parsing the slot.
    pub(super) fn may_have_conflict(&self) -> bool {
        self.0[0] & (MAY_HAVE_CONFLICT | HAS_SUFFIX) != 0
    }

    /// The [`SlotData::lost_moves`] of this slot on `board`. It parses only a slot that may have any.
    #[inline]
    pub(super) fn parse_lost_moves(&self, board: BoardId) -> LostMoves {
        if !self.may_have_conflict() {
            return LostMoves::default();
        }
        let mut data = self.parse();
        data.resolve_move_state(board);
        data.lost_moves
    }

    /// Whether it has values of a deleted task, which a later move can bring back. It parses no forwarding record.
    #[inline]
    pub(super) fn has_deleted_values(&self) -> bool {
        let has_task_values = || {
            let mut reader = Reader::new(&self.0);
            let (_, key, _) = read_head(&mut reader)?;
            let (_incarnation, _created) = (reader.read_varint()?, read_stamp(&mut reader, Stamp::ZERO)?);
            Ok::<_, DecodeError>(key.birth.board().is_some() && reader.read_varint()? > 0)
        };
        !self.is_located()
            && has_task_values().unwrap_or(false)
            && self.parse().location().is_some_and(|key| key.board.is_none())
    }

    /// The fields of [`Slot::parse_shown`], tombstones included, without parsing the rest. It is `None` if the slot may
    /// have counters or hidden values.
    #[inline]
    pub fn read_plain_fields(&self) -> Option<impl Iterator<Item = StampedField<'_>>> {
        if self.0[0] & (IS_SUPPLY | MAY_HAVE_CONFLICT) != 0 {
            return None;
        }
        let mut reader = Reader::new(&self.0);
        let (_head, _incarnation) = (read_head(&mut reader).ok()?, reader.read_varint().ok()?);
        let created = read_stamp(&mut reader, Stamp::ZERO).ok()?;
        Some(
            (0..reader.read_varint().ok()?).map_while(move |_| StampedField::read(created, &mut reader).ok()),
        )
    }

    /// The create stamp, without parsing the rest.
    #[inline]
    pub(crate) fn read_created(&self) -> Stamp {
        let mut reader = Reader::new(&self.0);
        let _incarnation = read_head(&mut reader).and_then(|_| reader.read_varint());
        read_stamp(&mut reader, Stamp::ZERO).unwrap_or_default()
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

    /// The identity of the item.
    #[inline]
    pub fn key(&self) -> ItemKey<'a> {
        ItemKey { id: self.id, birth: self.birth }
    }

    /// Whether the winning key names `board`, which holds this slot. It shows the item unless a field is absent.
    #[inline]
    pub fn is_located(&self, board: BoardId) -> bool {
        self.location().is_some_and(|location| location.board == Some(board))
    }

    /// The stamp of the winning key, if that is a move to `board`, which holds this slot.
    #[inline]
    pub fn find_winning_move(&self, board: BoardId) -> Option<Stamp> {
        let is_move =
            |key: &Location| key.board == Some(board) && key.stamp != super::SUBSTITUTE_CREATE_STAMP;
        let stamp = self.location().filter(is_move)?.stamp;
        // A task that moves in the transaction of its create has that create on its destination.
        (stamp != self.content.created || self.birth.board().is_some_and(|first| first != board))
            .then_some(stamp)
    }

    /// Whether the winning key names another board than `board`, which holds this slot.
    #[inline]
    pub fn has_departed(&self, board: BoardId) -> bool {
        self.location().and_then(|location| location.board).is_some_and(|winner| winner != board)
    }

    /// Checks text, limits and order. Call it before [`SlotData::to_slot`] on data from a peer.
    pub fn validate(&self) -> Result<(), DecodeError> {
        let is_valid = is_valid_id(self.id)
            && self.content.is_valid()
            && is_valid_list(&self.locations)
            && is_valid_list(&self.counters);
        if is_valid {
            Ok(())
        } else {
            Err(DecodeError::Malformed("slot has an invalid or unordered id, name or value"))
        }
    }

    /// Encodes the slot for `board`. `buffer` is scratch space.
    pub fn to_slot(&self, board: BoardId, buffer: &mut Vec<u8>) -> Slot {
        buffer.clear();
        self.write(board, buffer);
        Slot(buffer.as_slice().into())
    }

    pub(super) fn write(&self, board: BoardId, buffer: &mut Vec<u8>) {
        let get_flag = |condition: bool, flag: u8| if condition { flag } else { 0 };
        let may_have_conflict = !self.lost_moves.is_empty()
            || self.counters.iter().any(|counter| counter.exact_value() < 0)
            || self.has_hidden_import()
            || self.has_merged_items();
        let address = Location::find_winning_address(&self.locations);
        let has_extension = self.content.has_addresses();
        buffer.push(
            get_flag(
                self.is_located(board),
                if self.content.absent.is_empty() { IS_SHOWN } else { IS_PENDING },
            ) | get_flag(self.birth != Birth::Unknown, HAS_BIRTH)
                | get_flag(has_extension, HAS_EXTENSION)
                | get_flag(!self.counters.is_empty() || self.is_compressed, IS_SUPPLY)
                | get_flag(self.is_due, IS_DUE)
                | get_flag(may_have_conflict, MAY_HAVE_CONFLICT),
        );
        write_prefixed(buffer, self.id);
        self.birth.write(buffer);
        write_varint(buffer, self.tallies.slice_count);
        write_signed(buffer, self.tallies.task_balance);
        write_signed(buffer, self.tallies.supply_balance);
        let created = self.content.created;
        write_varint(buffer, self.incarnation.to_bits());
        write_stamp(buffer, created, Stamp::ZERO);
        write_list(buffer, &self.content.fields, created);
        self.write_locations(board, buffer);
        write_list(buffer, &self.counters, created);
        if has_extension {
            self.content.write_addresses(address, buffer);
        }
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
        let (flags, key, tallies) = read_head(reader)?;
        (self.id, self.birth, self.is_due, self.tallies) = (key.id, key.birth, flags & IS_DUE != 0, tallies);
        self.incarnation = Stamp::from_bits(reader.read_varint()?);
        let created = read_stamp(reader, Stamp::ZERO)?;
        self.content.created = created;
        read_list_into(reader, created, &mut self.content.fields)?;
        self.read_locations(reader)?;
        read_list_into(reader, created, &mut self.counters)?;
        self.is_compressed = flags & IS_SUPPLY != 0 && self.counters.is_empty();
        self.content.absent.clear();
        if flags & HAS_EXTENSION != 0 {
            self.content.read_addresses(Location::find_winning_address(&self.locations), reader)?;
        }
        Ok(())
    }
}

#[inline(always)]
fn read_id<'a>(flags: u8, reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let id = reader.read_prefixed()?;
    Ok(if flags & HAS_SUFFIX == 0 { id } else { &id[..id.len().saturating_sub(SUFFIX_LENGTH)] })
}

#[inline(always)]
fn read_key<'a>(flags: u8, reader: &mut Reader<'a>) -> Result<ItemKey<'a>, DecodeError> {
    Ok(ItemKey { id: read_id(flags, reader)?, birth: Birth::read(reader, flags & HAS_BIRTH != 0)? })
}

#[inline(always)]
fn read_head<'a>(reader: &mut Reader<'a>) -> Result<(u8, ItemKey<'a>, Tallies), DecodeError> {
    let flags = reader.read_byte()?;
    let key = read_key(flags, reader)?;
    let slice_count = reader.read_varint()?;
    let tallies =
        Tallies { slice_count, task_balance: reader.read_signed()?, supply_balance: reader.read_signed()? };
    Ok((flags, key, tallies))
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
        let flag = if self.increase_count == 0 { 0 } else { HAS_INCREASE_COUNT };
        write_varint(output, self.name.len() as u64 | flag);
        output.extend_from_slice(self.name);
        write_time(output, self.initial_stamp, base);
        write_signed(output, self.initial);
        write_time(output, self.changed, base);
        let low = self.sum as i64;
        write_signed(output, low);
        write_signed(output, (self.sum.wrapping_sub(low.into()) >> 64) as i64);
        if flag != 0 {
            write_varint(output, self.increase_count);
        }
    }

    #[inline]
    fn read(base: Stamp, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let head = reader.read_varint()?;
        Ok(Self {
            name: reader.read_bytes((head & !HAS_INCREASE_COUNT) as usize)?,
            initial_stamp: read_time(reader, base)?,
            initial: reader.read_signed()?,
            changed: read_time(reader, base)?,
            sum: i128::from(reader.read_signed()?).wrapping_add(i128::from(reader.read_signed()?) << 64),
            increase_count: if head & HAS_INCREASE_COUNT == 0 { 0 } else { reader.read_varint()? },
        })
    }

    fn is_valid(&self) -> bool {
        is_valid_name(self.name)
    }
}
