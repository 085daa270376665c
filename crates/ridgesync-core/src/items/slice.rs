//! Slices: an entry's net effect on each item of one board, ascending by item key.

use smallvec::SmallVec;

use super::encoding::{
    Element, is_valid_id, is_valid_list, is_valid_name, read_list_into, read_stamp, read_time, write_list,
    write_stamp, write_time,
};
use super::facts::{FACTS_KIND, read_preamble, write_preamble};
use super::value::to_str;
use super::{Address, Birth, Content, Field, ItemKey, Location, OperationFacts, StampedField, Tallies};
use crate::varint::{Reader, write_prefixed, write_signed, write_varint};
use crate::{BoardId, DecodeError, Dot, EntryRef, Stamp};

const KIND_MASK: u8 = 7;
const HAS_INCARNATION: u8 = 8;
const HAS_STATED_COUNT: u8 = 16;
const HAS_BIRTH: u8 = 32;
/// The deltas of a create, the writes of a delete, or the addresses of a payload, follow.
const HAS_EXTENSION: u8 = 64;
const HAS_TIME: u8 = 128;

/// In the wall time of a [`WriteTime`], which is below it.
const HAS_FIELD_STAMPS: u64 = 1 << 63;

/// The effect of one entry on one slot. Any combination of the members has an encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SliceOperation<'a> {
    /// The item id, UTF-8.
    pub item: &'a [u8],
    /// Distinguishes the items with this id.
    pub birth: Birth,
    /// See [`SlotData::incarnation`](super::SlotData::incarnation). It is 0 for a delete without writes.
    pub incarnation: Stamp,
    /// How many slices the author's slot had applied. A slot with the same count is not due afterwards.
    /// `None` for updates and repairs, and if the author's slot was due.
    pub stated_count: Option<u64>,
    /// Set unless the entry's stamp has the author's wall time, and in a request that may be a retry.
    pub time: Option<WriteTime>,
    /// The fields that it writes with another stamp than that of `time`, ascending by name. Empty without a `time`.
    pub field_stamps: Vec<FieldStamp<'a>>,
    /// The transaction of a client's operation on a task, since release 0.7. A reissue keeps that of its original.
    pub dot: Option<Dot>,
    /// `None` for a repair, and for an operation of a release before 0.6.
    pub facts: Option<OperationFacts>,
    /// What changes.
    pub effect: Effect<'a>,
}

/// The time of an operation whose entry had to follow a stamp that was ahead of the author's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteTime {
    /// The author's wall clock, in Unix seconds. It is equal for all operations of an entry.
    pub wall_s: u64,
    /// The stamp that the operation writes, which is at most the entry's.
    pub stamp: Stamp,
}

/// The stamp that an operation writes to one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FieldStamp<'a> {
    /// UTF-8.
    pub name: &'a [u8],
    /// At most the entry's stamp.
    pub stamp: Stamp,
}

/// What a [`SliceOperation`] does. Lists are strictly ascending by name or board.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect<'a> {
    /// Shows a new task, or a supply if there are counters.
    Create {
        /// The initial fields.
        fields: SmallVec<[Field<'a>; 6]>,
        /// The initial counts.
        counters: SmallVec<[Amount<'a>; 2]>,
        /// The sum of the same transaction's additions to each counter. They count even if a concurrent create wins.
        deltas: SmallVec<[Amount<'a>; 2]>,
    },
    /// The `set` and `add` operations on an item that stays where it is.
    Update {
        /// The written fields.
        fields: SmallVec<[Field<'a>; 6]>,
        /// The sum of the additions to each counter.
        deltas: SmallVec<[Amount<'a>; 2]>,
    },
    /// The source half of a move.
    MoveOut {
        /// The destination.
        to: BoardId,
        /// The fields that leave, without values. Releases before 0.4 list none, so their values stay.
        content: Content<'a>,
    },
    /// The destination half of a move.
    MoveIn {
        /// All fields. Those that the same transaction wrote have the operation's stamp.
        content: Content<'a>,
    },
    /// Removes the item.
    Delete {
        /// The kind that the author showed. Only [`Tallies`](super::Tallies) read it.
        is_supply: bool,
        /// The fields of a supply that the same transaction wrote. They show if a concurrent, later create wins.
        fields: SmallVec<[Field<'a>; 6]>,
        /// The same for the sum of the additions to each counter.
        deltas: SmallVec<[Amount<'a>; 2]>,
    },
    /// Joins the slots of a task on several boards. Only the slice on the winning board has values. See also
    /// [`Effect::is_delete`].
    Repair {
        /// The latest version of each field.
        content: Content<'a>,
        /// The location map.
        locations: SmallVec<[Location; 2]>,
    },
}

/// The initial value of a counter, or an addition to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amount<'a> {
    /// UTF-8.
    pub name: &'a [u8],
    /// The value or the delta.
    pub value: i64,
}

impl<'a> SliceOperation<'a> {
    /// The key of the slot.
    #[inline]
    pub fn key(&self) -> ItemKey<'a> {
        ItemKey { id: self.item, birth: self.birth }
    }

    /// The stamp that the operation writes to the location and the counters, if its entry has `entry_stamp`.
    #[inline]
    pub fn get_stamp(&self, entry_stamp: Stamp) -> Stamp {
        self.time.map_or(entry_stamp, |time| time.stamp).with_dot(self.dot)
    }

    /// The stamp that the field `name` has if the operation writes it. A field that a move only copies has another.
    #[inline]
    pub fn get_field_stamp(&self, name: &[u8], entry_stamp: Stamp) -> Stamp {
        match self.field_stamps.binary_search_by_key(&name, |field| field.name) {
            Ok(index) => self.field_stamps[index].stamp.with_dot(self.dot),
            Err(_) => self.get_stamp(entry_stamp),
        }
    }

    /// Every stamp that the operation writes, starting with [`SliceOperation::get_stamp`]. It can repeat one.
    #[inline]
    pub fn list_stamps(&self, entry_stamp: Stamp) -> impl Iterator<Item = Stamp> {
        let field_stamps =
            self.field_stamps.iter().map(move |field| self.get_field_stamp(field.name, entry_stamp));
        std::iter::once(self.get_stamp(entry_stamp)).chain(field_stamps)
    }

    /// `field`, which the operation writes, with its stamp.
    #[inline]
    pub fn stamp_field<'b>(&self, field: &Field<'b>, entry_stamp: Stamp) -> StampedField<'b> {
        StampedField::new(field.name, self.get_field_stamp(field.name, entry_stamp), field.value)
    }

    /// Whether the operation has written `field`, which it lists, and does not only carry it.
    #[inline]
    pub fn has_written(&self, field: &StampedField<'_>, entry_stamp: Stamp) -> bool {
        field.stamp == self.get_field_stamp(field.name, entry_stamp)
    }

    /// Appends the encoding. A slice is the concatenation of its operations.
    pub fn write(&self, output: &mut Vec<u8>) {
        write_preamble(self.facts, self.dot, output);
        let kind = match self.effect {
            Effect::Create { .. } => 0,
            Effect::Update { .. } => 1,
            Effect::MoveOut { .. } => 2,
            Effect::MoveIn { .. } => 3,
            Effect::Delete { is_supply, .. } => 4 + u8::from(is_supply),
            Effect::Repair { .. } => 6,
        };
        let incarnation = (self.incarnation != Stamp::ZERO).then_some(self.incarnation.to_bits());
        let has_extension = match &self.effect {
            Effect::Create { deltas, .. } => !deltas.is_empty(),
            effect @ Effect::Delete { .. } => !effect.is_plain_delete(),
            effect => effect.content().is_some_and(Content::has_addresses),
        };
        let get_flag = |condition: bool, flag: u8| if condition { flag } else { 0 };
        output.push(
            kind | get_flag(incarnation.is_some(), HAS_INCARNATION)
                | get_flag(self.stated_count.is_some(), HAS_STATED_COUNT)
                | get_flag(self.birth != Birth::Unknown, HAS_BIRTH)
                | get_flag(self.time.is_some(), HAS_TIME)
                | get_flag(has_extension, HAS_EXTENSION),
        );
        write_prefixed(output, self.item);
        self.birth.write(output);
        for value in [incarnation, self.stated_count].into_iter().flatten() {
            write_varint(output, value);
        }
        if let Some(WriteTime { wall_s, stamp }) = self.time {
            write_varint(output, wall_s | if self.field_stamps.is_empty() { 0 } else { HAS_FIELD_STAMPS });
            write_time(output, stamp, Stamp::from_seconds(wall_s));
            if !self.field_stamps.is_empty() {
                write_list(output, &self.field_stamps, Stamp::from_seconds(wall_s));
            }
        }
        match &self.effect {
            Effect::Create { fields, counters: amounts, .. } | Effect::Update { fields, deltas: amounts } => {
                write_list(output, fields, Stamp::ZERO);
                write_list(output, amounts, Stamp::ZERO);
            }
            Effect::MoveOut { to, .. } => output.extend_from_slice(&to.0.to_le_bytes()),
            Effect::MoveIn { content } | Effect::Repair { content, .. } => {
                write_stamp(output, content.created, Stamp::ZERO);
                write_list(output, &content.fields, content.created);
                if let Effect::Repair { locations, .. } = &self.effect {
                    write_list(output, locations, content.created);
                }
            }
            Effect::Delete { .. } => {}
        }
        if has_extension {
            if let Effect::Create { deltas, .. } = &self.effect {
                write_list(output, deltas, Stamp::ZERO);
            } else if let Effect::Delete { fields, deltas, .. } = &self.effect {
                write_list(output, fields, Stamp::ZERO);
                write_list(output, deltas, Stamp::ZERO);
            } else if let Some(content) = self.effect.content() {
                content.write_addresses(self.effect.get_base_address(), output);
            }
        }
    }

    /// Reads one operation. Only [`validate_slice`] checks text, order and canonical form.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let mut operation = Self::default();
        operation.read_in_place(reader)?;
        Ok(operation)
    }

    /// Overwrites every member. A loop saves the moves of this large value.
    #[inline]
    pub(crate) fn read_in_place(&mut self, reader: &mut Reader<'a>) -> Result<(), DecodeError> {
        let OperationHeader {
            head,
            item,
            birth,
            incarnation,
            stated_count,
            time,
            has_field_stamps,
            facts,
            dot,
        } = OperationHeader::read(reader)?;
        (self.item, self.birth, self.incarnation) = (item, birth, incarnation);
        (self.stated_count, self.time, self.facts, self.dot) = (stated_count, time, facts, dot);
        self.field_stamps.clear();
        if let Some(time) = time.filter(|_| has_field_stamps) {
            for _ in 0..reader.read_varint()? {
                self.field_stamps.push(FieldStamp::read(Stamp::from_seconds(time.wall_s), reader)?);
            }
        }
        let (effect, zero) = (&mut self.effect, Stamp::ZERO);
        match head & KIND_MASK {
            0 => {
                *effect = Effect::Create {
                    fields: SmallVec::new(),
                    counters: SmallVec::new(),
                    deltas: SmallVec::new(),
                };
            }
            1 => *effect = Effect::Update { fields: SmallVec::new(), deltas: SmallVec::new() },
            2 => *effect = Effect::MoveOut { to: BoardId(reader.read_u64()?), content: Content::default() },
            3 => *effect = Effect::MoveIn { content: Content::default() },
            kind @ (4 | 5) => *effect = Effect::new_delete(kind == 5),
            6 => *effect = Effect::Repair { content: Content::default(), locations: SmallVec::new() },
            _ => return Err(DecodeError::Malformed("operation has an unknown kind")),
        }
        let read_content = |reader: &mut Reader<'a>, content: &mut Content<'a>| {
            content.created = read_stamp(reader, zero)?;
            read_list_into(reader, content.created, &mut content.fields)
        };
        match effect {
            Effect::Create { fields, counters: amounts, .. } | Effect::Update { fields, deltas: amounts } => {
                read_list_into(reader, zero, fields)?;
                read_list_into(reader, zero, amounts)?;
            }
            Effect::MoveIn { content } => read_content(reader, content)?,
            Effect::Repair { content, locations } => {
                read_content(reader, content)?;
                read_list_into(reader, content.created, locations)?;
            }
            Effect::MoveOut { .. } | Effect::Delete { .. } => {}
        }
        if head & HAS_EXTENSION != 0 {
            let base = effect.get_base_address();
            match effect {
                Effect::Create { deltas, .. } => read_list_into(reader, zero, deltas)?,
                Effect::MoveOut { content, .. }
                | Effect::MoveIn { content }
                | Effect::Repair { content, .. } => {
                    content.read_addresses(base, reader)?;
                }
                Effect::Delete { is_supply: true, fields, deltas } => {
                    read_list_into(reader, zero, fields)?;
                    read_list_into(reader, zero, deltas)?;
                }
                Effect::Update { .. } | Effect::Delete { .. } => {}
            }
        }
        Ok(())
    }

    /// Calls `visit` with each operation of [`parse_slice`]. It is faster, since it moves none.
    #[inline]
    pub(crate) fn visit_slice(slice: &'a [u8], mut visit: impl FnMut(&Self)) {
        let (mut reader, mut operation) = (Reader::new(slice), Self::default());
        while !reader.is_empty() && operation.read_in_place(&mut reader).is_ok() {
            visit(&operation);
        }
    }

    /// Checks text, limits and order.
    pub fn is_valid(&self) -> bool {
        is_valid_id(self.item)
            && is_valid_list(&self.field_stamps)
            && self.effect.content().is_none_or(Content::is_valid)
            && match &self.effect {
                Effect::Create { fields, counters, deltas } => {
                    is_valid_list(fields) && is_valid_list(counters) && is_valid_list(deltas)
                }
                Effect::Update { fields, deltas } | Effect::Delete { fields, deltas, .. } => {
                    is_valid_list(fields) && is_valid_list(deltas)
                }
                Effect::Repair { locations, .. } => is_valid_list(locations),
                Effect::MoveOut { .. } | Effect::MoveIn { .. } => true,
            }
    }
}

/// The part of a [`SliceOperation`] that precedes its effect.
struct OperationHeader<'a> {
    head: u8,
    item: &'a [u8],
    birth: Birth,
    incarnation: Stamp,
    stated_count: Option<u64>,
    time: Option<WriteTime>,
    /// Whether that list follows the header.
    has_field_stamps: bool,
    facts: Option<OperationFacts>,
    dot: Option<Dot>,
}

impl<'a> OperationHeader<'a> {
    #[inline(always)]
    fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (mut head, mut facts, mut dot) = (reader.read_byte()?, None, None);
        if head & KIND_MASK == FACTS_KIND {
            (facts, dot) = read_preamble(head, reader)?;
            head = reader.read_byte()?;
        }
        let item = reader.read_prefixed()?;
        let birth = Birth::read(reader, head & HAS_BIRTH != 0)?;
        let incarnation =
            Stamp::from_bits(if head & HAS_INCARNATION == 0 { 0 } else { reader.read_varint()? });
        let stated_count = if head & HAS_STATED_COUNT == 0 { None } else { Some(reader.read_varint()?) };
        let (mut time, mut has_field_stamps) = (None, false);
        if head & HAS_TIME != 0 {
            let flagged_s = reader.read_varint()?;
            let wall_s = flagged_s & !HAS_FIELD_STAMPS;
            has_field_stamps = flagged_s != wall_s;
            time = Some(WriteTime { wall_s, stamp: read_time(reader, Stamp::from_seconds(wall_s))? });
        }
        Ok(Self { head, item, birth, incarnation, stated_count, time, has_field_stamps, facts, dot })
    }
}

impl<'a> Element<'a> for FieldStamp<'a> {
    type Key = &'a [u8];

    fn key(&self) -> &'a [u8] {
        self.name
    }

    fn write(&self, base: Stamp, output: &mut Vec<u8>) {
        write_prefixed(output, self.name);
        write_time(output, self.stamp, base);
    }

    fn read(base: Stamp, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self { name: reader.read_prefixed()?, stamp: read_time(reader, base)? })
    }

    fn is_valid(&self) -> bool {
        is_valid_name(self.name)
    }
}

impl<'a> Element<'a> for Amount<'a> {
    type Key = &'a [u8];

    fn key(&self) -> &'a [u8] {
        self.name
    }

    #[inline]
    fn write(&self, _: Stamp, output: &mut Vec<u8>) {
        write_prefixed(output, self.name);
        write_signed(output, self.value);
    }

    #[inline]
    fn read(_: Stamp, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self { name: reader.read_prefixed()?, value: reader.read_signed()? })
    }

    fn is_valid(&self) -> bool {
        is_valid_name(self.name)
    }
}

/// The operations of `slice`, up to the first malformed one.
#[inline]
pub fn parse_slice(slice: &[u8]) -> impl Iterator<Item = SliceOperation<'_>> {
    let mut reader = Reader::new(slice);
    std::iter::from_fn(move || SliceOperation::read(&mut reader).ok())
}

/// The wall time at which `entry` was committed, in Unix seconds. For a repair it can be earlier.
pub fn find_wall_s(entry: EntryRef<'_>) -> u64 {
    let first = entry.slices().find_map(|(_, slice)| OperationHeader::read(&mut Reader::new(slice)).ok());
    first.and_then(|header| header.time).map_or(entry.stamp.seconds(), |time| time.wall_s)
}

/// The ids of the items that clients have changed in `slice`, ascending.
pub fn slice_item_ids(slice: &[u8]) -> impl Iterator<Item = &str> {
    parse_slice(slice)
        .filter(|operation| !operation.effect.is_maintenance())
        .map(|operation| to_str(operation.item))
}

/// Checks that `slice` is well-formed, and that writing its operations gives the same bytes. It may be empty.
pub fn validate_slice(slice: &[u8]) -> Result<(), DecodeError> {
    let mut reader = Reader::new(slice);
    let mut canonical = Vec::with_capacity(slice.len());
    // Not an empty slice: memcmp on its dangling pointer takes a slow masked load with AVX-512.
    let (mut previous_key, mut operation) = (None, SliceOperation::default());
    while !reader.is_empty() {
        operation.read_in_place(&mut reader)?;
        if !operation.is_valid() || previous_key.replace(operation.key()) >= Some(operation.key()) {
            return Err(DecodeError::Malformed(
                "slice has an invalid id, name or value, or is not ascending",
            ));
        }
        operation.write(&mut canonical);
    }
    if canonical == slice { Ok(()) } else { Err(DecodeError::Malformed("slice is not in canonical form")) }
}

impl Default for Effect<'_> {
    /// The delete of a task.
    #[inline]
    fn default() -> Self {
        Self::new_delete(false)
    }
}

impl<'a> Effect<'a> {
    /// A delete without writes.
    #[inline]
    pub fn new_delete(is_supply: bool) -> Self {
        Self::Delete { is_supply, fields: SmallVec::new(), deltas: SmallVec::new() }
    }

    /// Whether it is a delete without writes. That has no incarnation.
    #[inline]
    pub fn is_plain_delete(&self) -> bool {
        matches!(self, Self::Delete { fields, deltas, .. } if fields.is_empty() && deltas.is_empty())
    }

    /// The payload of a move or a repair.
    #[inline]
    pub fn content(&self) -> Option<&Content<'a>> {
        match self {
            Self::MoveOut { content, .. } | Self::MoveIn { content } | Self::Repair { content, .. } => {
                Some(content)
            }
            Self::Create { .. } | Self::Update { .. } | Self::Delete { .. } => None,
        }
    }

    /// The address that the encoding of the payload's addresses starts from.
    #[inline]
    fn get_base_address(&self) -> Address {
        match self {
            Self::MoveOut { to, .. } => Address { stamp: Stamp::ZERO, board: *to },
            Self::Repair { locations, .. } => Location::find_winning_address(locations),
            _ => Address::default(),
        }
    }

    /// Whether the engine wrote it, and no client.
    #[inline]
    pub fn is_maintenance(&self) -> bool {
        matches!(self, Self::Repair { .. }) && !self.is_delete()
    }

    /// Whether a client deleted the item. The delete of a task that the same
    /// transaction has set is a repair with those fields and the key of the delete alone. No other repair has that form.
    #[inline]
    pub fn is_delete(&self) -> bool {
        match self {
            Self::Repair { content, locations } => {
                !content.fields.is_empty() && matches!(locations[..], [Location { board: None, .. }])
            }
            effect => matches!(effect, Self::Delete { .. }),
        }
    }

    /// Whether it only adds to counters.
    #[inline]
    pub fn is_addition(&self) -> bool {
        matches!(self, Self::Update { fields, deltas } if fields.is_empty() && !deltas.is_empty())
    }
}

impl Tallies {
    /// Counts `effect`.
    #[inline]
    pub fn apply(&mut self, effect: &Effect<'_>) {
        self.merge(Self::from_effect(effect));
    }

    /// Reverses [`Tallies::apply`].
    #[inline]
    pub fn undo(&mut self, effect: &Effect<'_>) {
        self.merge(Self::from_effect(effect).negate());
    }

    #[inline]
    fn from_effect(effect: &Effect<'_>) -> Self {
        let (task_balance, supply_balance) = match effect {
            Effect::Create { counters, .. } if !counters.is_empty() => (0, 1),
            Effect::Create { .. } | Effect::MoveIn { .. } => (1, 0),
            Effect::Delete { is_supply: true, .. } => (0, -1),
            Effect::Delete { is_supply: false, .. } | Effect::MoveOut { .. } => (-1, 0),
            Effect::Update { .. } | Effect::Repair { .. } => (0, 0),
        };
        Self { slice_count: u64::from(!effect.is_addition()), task_balance, supply_balance }
    }
}
