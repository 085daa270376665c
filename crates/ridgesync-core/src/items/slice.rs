//! Slices: an entry's net effect on each item of one board, ascending by item id.

use smallvec::SmallVec;

use super::encoding::{
    Element, is_valid_id, is_valid_list, is_valid_name, read_list, read_stamp, write_list, write_stamp,
};
use super::value::to_str;
use super::{Field, Location, StampedField};
use crate::varint::{Reader, write_prefixed, write_signed, write_varint};
use crate::{BoardId, DecodeError, Stamp};

const KIND_MASK: u8 = 7;
const HAS_INCARNATION: u8 = 8;
const HAS_STATED_COUNT: u8 = 16;

/// The effect of one entry on one slot. Any combination of the members has an encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SliceOperation<'a> {
    /// The item id, UTF-8.
    pub item: &'a [u8],
    /// The incarnation that the values belong to. It is 0 unless the id was created anew, and for effects
    /// without values.
    pub incarnation: Stamp,
    /// How many slices the author's slot had applied. A slot with the same count is not due afterwards.
    /// `None` for updates and repairs, and if the author's slot was due.
    pub stated_count: Option<u64>,
    /// What changes.
    pub effect: Effect<'a>,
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
    },
    /// The destination half of a move.
    MoveIn {
        /// The stamp of the task's latest create.
        created: Stamp,
        /// All fields, tombstones included. Those that the same transaction wrote have the entry's stamp.
        fields: SmallVec<[StampedField<'a>; 6]>,
    },
    /// Removes the item.
    Delete {
        /// The kind that the author showed. Only [`Tallies`](super::Tallies) read it.
        is_supply: bool,
    },
    /// Merges a due slot. Every slice of a repair holds the same payload.
    Repair {
        /// The stamp of the item's latest create.
        created: Stamp,
        /// All fields, tombstones included.
        fields: SmallVec<[StampedField<'a>; 6]>,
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
    /// Appends the encoding. A slice is the concatenation of its operations.
    pub fn write(&self, output: &mut Vec<u8>) {
        let kind = match self.effect {
            Effect::Create { .. } => 0,
            Effect::Update { .. } => 1,
            Effect::MoveOut { .. } => 2,
            Effect::MoveIn { .. } => 3,
            Effect::Delete { is_supply } => 4 + u8::from(is_supply),
            Effect::Repair { .. } => 6,
        };
        let incarnation = (self.incarnation.0 != 0).then_some(self.incarnation.0);
        output.push(
            kind | incarnation.map_or(0, |_| HAS_INCARNATION)
                | self.stated_count.map_or(0, |_| HAS_STATED_COUNT),
        );
        write_prefixed(output, self.item);
        for value in [incarnation, self.stated_count].into_iter().flatten() {
            write_varint(output, value);
        }
        match &self.effect {
            Effect::Create { fields, counters: amounts } | Effect::Update { fields, deltas: amounts } => {
                write_list(output, fields, Stamp(0));
                write_list(output, amounts, Stamp(0));
            }
            Effect::MoveOut { to } => output.extend_from_slice(&to.0.to_le_bytes()),
            Effect::MoveIn { created, fields } | Effect::Repair { created, fields, .. } => {
                write_stamp(output, *created, Stamp(0));
                write_list(output, fields, *created);
                if let Effect::Repair { locations, .. } = &self.effect {
                    write_list(output, locations, *created);
                }
            }
            Effect::Delete { .. } => {}
        }
    }

    /// Reads one operation. Only [`validate_slice`] checks text, order and canonical form.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let head = reader.read_byte()?;
        let item = reader.read_prefixed()?;
        let incarnation = Stamp(if head & HAS_INCARNATION == 0 { 0 } else { reader.read_varint()? });
        let stated_count = if head & HAS_STATED_COUNT == 0 { None } else { Some(reader.read_varint()?) };
        let zero = Stamp(0);
        let effect = match head & KIND_MASK {
            0 => Effect::Create { fields: read_list(reader, zero)?, counters: read_list(reader, zero)? },
            1 => Effect::Update { fields: read_list(reader, zero)?, deltas: read_list(reader, zero)? },
            2 => Effect::MoveOut { to: BoardId(reader.read_u64()?) },
            3 => {
                let created = read_stamp(reader, zero)?;
                Effect::MoveIn { created, fields: read_list(reader, created)? }
            }
            kind @ (4 | 5) => Effect::Delete { is_supply: kind == 5 },
            6 => {
                let created = read_stamp(reader, zero)?;
                let fields = read_list(reader, created)?;
                Effect::Repair { created, fields, locations: read_list(reader, created)? }
            }
            _ => return Err(DecodeError("unknown operation kind")),
        };
        Ok(Self { item, incarnation, stated_count, effect })
    }

    fn is_valid(&self) -> bool {
        is_valid_id(self.item)
            && match &self.effect {
                Effect::Create { fields, counters: amounts } | Effect::Update { fields, deltas: amounts } => {
                    is_valid_list(fields) && is_valid_list(amounts)
                }
                Effect::MoveIn { fields, .. } => is_valid_list(fields),
                Effect::Repair { fields, locations, .. } => is_valid_list(fields) && is_valid_list(locations),
                Effect::MoveOut { .. } | Effect::Delete { .. } => true,
            }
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

/// The ids of the items that `slice` changes, ascending.
pub fn slice_item_ids(slice: &[u8]) -> impl Iterator<Item = &str> {
    parse_slice(slice).map(|operation| to_str(operation.item))
}

/// Checks that `slice` is well-formed, and that writing its operations gives the same bytes. It may be empty.
pub fn validate_slice(slice: &[u8]) -> Result<(), DecodeError> {
    let mut reader = Reader::new(slice);
    let mut canonical = Vec::with_capacity(slice.len());
    // Not an empty slice: memcmp on its dangling pointer takes a slow masked load with AVX-512.
    let mut previous_item = None;
    while !reader.is_empty() {
        let operation = SliceOperation::read(&mut reader)?;
        if !operation.is_valid() || previous_item.replace(operation.item) >= Some(operation.item) {
            return Err(DecodeError("slice has an invalid id, name or value, or is not ascending"));
        }
        operation.write(&mut canonical);
    }
    if canonical == slice { Ok(()) } else { Err(DecodeError("slice is not in canonical form")) }
}

impl Effect<'_> {
    /// Whether it only adds to counters.
    #[inline]
    pub fn is_addition(&self) -> bool {
        matches!(self, Self::Update { fields, deltas } if fields.is_empty() && !deltas.is_empty())
    }
}
