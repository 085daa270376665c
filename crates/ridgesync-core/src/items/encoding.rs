//! The parts that the slice layout and the slot layout share.

use smallvec::{Array, SmallVec};

use super::ValueRef;
use super::limits::{MAX_ID_LENGTH, MAX_NAME_LENGTH, MAX_VALUE_LENGTH};
use crate::types::stamp::TailElement;
use crate::varint::{Reader, write_prefixed, write_signed, write_varint};
use crate::{BoardId, DecodeError, Dot, Stamp, WriterId};

/// A field that is written with the entry's own stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    /// UTF-8.
    pub name: &'a [u8],
    /// The new value.
    pub value: ValueRef<'a>,
}

/// A last-writer-wins register: the greater `(stamp, arrival, value)` wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StampedField<'a> {
    /// UTF-8.
    pub name: &'a [u8],
    /// The stamp of the entry that wrote `value`.
    pub stamp: Stamp,
    /// The stamp of the location key under which `value` reached this board, or 0 if it was written here.
    pub arrival: Stamp,
    /// The value, or a tombstone.
    pub value: ValueRef<'a>,
}

impl<'a> StampedField<'a> {
    /// A field on the board where it was written.
    #[inline]
    pub fn new(name: &'a [u8], stamp: Stamp, value: ValueRef<'a>) -> Self {
        Self { name, stamp, arrival: Stamp::ZERO, value }
    }
}

/// The location key under which a value last travelled. Only `board` stores the value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    /// The stamp of the key, or 0 if the value has not left the board on which it was written.
    pub stamp: Stamp,
    /// The board of the key.
    pub board: BoardId,
}

/// One key of an item's location map. The greatest `(stamp, board)` says where the item is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    /// The board that the item was created on or moved to; `None` for a delete.
    pub board: Option<BoardId>,
    /// The stamp of the latest such operation.
    pub stamp: Stamp,
    /// Whether a repair says that the operation lost to a concurrent one.
    pub is_superseded: bool,
    /// Whether a repair says that a departure or a later move to its board has followed the operation, although it was marked.
    pub is_retracted: bool,
    /// Whether a repair has reached the board, so that slots remove the key. A slot's own keys have none of these flags.
    pub is_settled: bool,
}

impl Location {
    /// A key without flags.
    pub fn new(board: Option<BoardId>, stamp: Stamp) -> Self {
        Self { board, stamp, is_superseded: false, is_retracted: false, is_settled: false }
    }

    /// Whether a repair says whether the operation has lost.
    #[inline]
    pub fn has_verdict(&self) -> bool {
        self.is_superseded || self.is_retracted
    }

    /// The address of the values that travel under this key. A delete has none.
    #[inline]
    pub fn to_address(self) -> Option<Address> {
        Some(Address { stamp: self.stamp, board: self.board? })
    }

    /// The address of the winner among `locations`, or the default if there is none.
    #[inline]
    pub fn find_winning_address(locations: &[Self]) -> Address {
        locations.iter().copied().max_by_key(Self::rank).and_then(Self::to_address).unwrap_or_default()
    }

    pub(crate) fn rank(&self) -> (Stamp, Option<BoardId>) {
        (self.stamp, self.board)
    }
}

/// An element of a list whose stamps are written relative to a `base` stamp.
pub(super) trait Element<'a>: Sized {
    type Key: Ord + Copy;

    /// Lists are strictly ascending by this key.
    fn key(&self) -> Self::Key;
    fn write(&self, base: Stamp, output: &mut Vec<u8>);
    fn read(base: Stamp, reader: &mut Reader<'a>) -> Result<Self, DecodeError>;
    fn is_valid(&self) -> bool;
}

impl<'a> Element<'a> for Field<'a> {
    type Key = &'a [u8];

    fn key(&self) -> &'a [u8] {
        self.name
    }

    #[inline(always)]
    fn write(&self, _: Stamp, output: &mut Vec<u8>) {
        write_prefixed(output, self.name);
        match self.value {
            ValueRef::Null => output.push(0),
            ValueRef::Bool(value) => output.push(1 + u8::from(value)),
            ValueRef::Int(value) => {
                output.push(3);
                write_signed(output, value);
            }
            ValueRef::UInt(bits) | ValueRef::Float(bits) => {
                output.push(4 + u8::from(matches!(self.value, ValueRef::Float(_))));
                output.extend_from_slice(&bits.to_le_bytes());
            }
            ValueRef::Text(text) => {
                write_varint(output, text.len() as u64 + 6);
                output.extend_from_slice(text);
            }
        }
    }

    #[inline(always)]
    fn read(_: Stamp, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let name = reader.read_prefixed()?;
        let value = match reader.read_varint_u32()? {
            0 => ValueRef::Null,
            tag @ (1 | 2) => ValueRef::Bool(tag == 2),
            3 => ValueRef::Int(reader.read_signed()?),
            4 => ValueRef::UInt(reader.read_u64()?),
            5 => ValueRef::Float(reader.read_u64()?),
            tag => ValueRef::Text(reader.read_bytes(tag as usize - 6)?),
        };
        Ok(Self { name, value })
    }

    fn is_valid(&self) -> bool {
        is_valid_name(self.name)
            && match self.value {
                ValueRef::UInt(value) => i64::try_from(value).is_err(),
                ValueRef::Float(bits) => f64::from_bits(bits).is_finite(),
                ValueRef::Text(text) => {
                    is_valid_text(text, MAX_VALUE_LENGTH)
                        || super::BlobReference::from_value(self.value).is_some()
                }
                _ => true,
            }
    }
}

impl<'a> Element<'a> for StampedField<'a> {
    type Key = &'a [u8];

    fn key(&self) -> &'a [u8] {
        self.name
    }

    #[inline]
    fn write(&self, base: Stamp, output: &mut Vec<u8>) {
        Field { name: self.name, value: self.value }.write(base, output);
        write_stamp(output, self.stamp, base);
    }

    #[inline]
    fn read(base: Stamp, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let Field { name, value } = Field::read(base, reader)?;
        Ok(Self::new(name, read_stamp(reader, base)?, value))
    }

    fn is_valid(&self) -> bool {
        Field { name: self.name, value: self.value }.is_valid()
    }
}

impl Element<'_> for Location {
    type Key = Option<BoardId>;

    fn key(&self) -> Option<BoardId> {
        self.board
    }

    #[inline]
    fn write(&self, base: Stamp, output: &mut Vec<u8>) {
        output.push(
            u8::from(self.board.is_some())
                | u8::from(self.is_superseded) << 1
                | u8::from(self.is_settled) << 2
                | u8::from(self.is_retracted) << 4,
        );
        if let Some(board) = self.board {
            output.extend_from_slice(&board.0.to_le_bytes());
        }
        write_stamp(output, self.stamp, base);
    }

    #[inline]
    fn read(base: Stamp, reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let flags = reader.read_byte()?;
        let board = if flags & 1 == 0 { None } else { Some(BoardId(reader.read_u64()?)) };
        Ok(Self {
            board,
            stamp: read_stamp(reader, base)?,
            is_superseded: flags & (2 | 16) == 2,
            // Slots of release 0.5 can have the flag 8, which means nothing now.
            is_retracted: flags & 16 != 0,
            is_settled: flags & 4 != 0,
        })
    }

    fn is_valid(&self) -> bool {
        true
    }
}

#[inline]
pub(super) fn write_list<'a, T: Element<'a>>(output: &mut Vec<u8>, elements: &[T], base: Stamp) {
    write_varint(output, elements.len() as u64);
    for element in elements {
        element.write(base, output);
    }
}

#[inline(always)]
pub(super) fn read_list_into<'a, A: Array<Item: Element<'a>>>(
    reader: &mut Reader<'a>,
    base: Stamp,
    elements: &mut SmallVec<A>,
) -> Result<(), DecodeError> {
    elements.clear();
    for _ in 0..reader.read_varint()? {
        elements.push(A::Item::read(base, reader)?);
    }
    Ok(())
}

pub(super) fn is_valid_list<'a, T: Element<'a>>(elements: &[T]) -> bool {
    elements.iter().all(T::is_valid) && elements.is_sorted_by(|a, b| a.key() < b.key())
}

pub(super) fn is_valid_id(id: &[u8]) -> bool {
    is_valid_text(id, MAX_ID_LENGTH)
}

pub(super) fn is_valid_name(name: &[u8]) -> bool {
    is_valid_text(name, MAX_NAME_LENGTH)
}

fn is_valid_text(text: &[u8], max_length: usize) -> bool {
    text.len() <= max_length && (text.is_ascii() || str::from_utf8(text).is_ok())
}

/// The forms of a dot that differs from that of the base, in the low bits of the counter that follows the escape.
const NO_DOT: u64 = 0;
const SAME_WRITER: u64 = 1;
const OTHER_WRITER: u64 = 2;
const DOT_FORM_BITS: u32 = 2;

/// Appends the difference in seconds from `base`, and the counter if it differs from that of `base`. The number of further
/// elements is in the bits above that counter, and those follow it.
///
/// The dot is that of `base`, unless the counter of `base` comes first as an escape. The real counter and the dot then follow.
#[inline(always)]
pub(super) fn write_stamp(output: &mut Vec<u8>, stamp: Stamp, base: Stamp) {
    let has_dot = stamp.dot() != stamp.with_dot(base.dot()).dot();
    let has_counter = stamp.counter() != base.counter() || stamp.has_tail() || has_dot;
    write_signed(output, (stamp.seconds() as i64 - base.seconds() as i64) << 1 | i64::from(has_counter));
    if !has_counter {
        return;
    }
    let element_count = if stamp.has_tail() { stamp.list_tail().count() as u64 } else { 0 };
    let counter = element_count << Stamp::COUNTER_BITS | u64::from(stamp.counter());
    match has_dot {
        true => write_counter_and_dot(output, counter, stamp.dot(), base),
        false => write_varint(output, counter),
    }
    if stamp.has_tail() {
        write_tail(output, stamp);
    }
}

#[inline(always)]
pub(super) fn read_stamp(reader: &mut Reader<'_>, base: Stamp) -> Result<Stamp, DecodeError> {
    let head = reader.read_signed()?;
    let (mut counter, mut dot) = (base.counter().into(), base.dot());
    if head & 1 != 0 {
        match reader.read_varint()? {
            escape if escape == counter => (counter, dot) = read_counter_and_dot(reader, base)?,
            other => counter = other,
        }
    }
    let first = Stamp::new(base.seconds().wrapping_add_signed(head >> 1), counter);
    match counter >> Stamp::COUNTER_BITS {
        0 => Ok(first.with_dot(dot)),
        element_count => Ok(read_tail(reader, first, element_count)?.with_dot(dot)),
    }
}

/// Like [`write_stamp`], for a stamp that is no version, and so keeps no dot.
#[inline(always)]
pub(super) fn write_time(output: &mut Vec<u8>, stamp: Stamp, base: Stamp) {
    write_stamp(output, stamp.with_dot(None), base.with_dot(None));
}

#[inline(always)]
pub(super) fn read_time(reader: &mut Reader<'_>, base: Stamp) -> Result<Stamp, DecodeError> {
    Ok(read_stamp(reader, base.with_dot(None))?.with_dot(None))
}

#[inline]
pub(super) fn write_dot(output: &mut Vec<u8>, dot: Dot) {
    output.extend_from_slice(&dot.writer.0.to_le_bytes());
    write_varint(output, dot.sequence.into());
}

#[inline]
pub(super) fn read_dot(reader: &mut Reader<'_>) -> Result<Dot, DecodeError> {
    check_dot(Dot::new(WriterId(reader.read_u64()?), reader.read_varint_u32()?))
}

#[inline]
fn check_dot(dot: Dot) -> Result<Dot, DecodeError> {
    match dot.is_valid() {
        true => Ok(dot),
        false => Err(DecodeError::Malformed("the sequence number of a version is out of range")),
    }
}

#[inline]
fn write_counter_and_dot(output: &mut Vec<u8>, counter: u64, dot: Option<Dot>, base: Stamp) {
    write_varint(output, base.counter().into());
    match (dot, base.dot()) {
        (None, _) => write_varint(output, counter << DOT_FORM_BITS | NO_DOT),
        (Some(dot), Some(base)) if dot.writer == base.writer => {
            write_varint(output, counter << DOT_FORM_BITS | SAME_WRITER);
            write_signed(output, i64::from(dot.sequence) - i64::from(base.sequence));
        }
        (Some(dot), _) => {
            write_varint(output, counter << DOT_FORM_BITS | OTHER_WRITER);
            write_dot(output, dot);
        }
    }
}

#[inline]
fn read_counter_and_dot(reader: &mut Reader<'_>, base: Stamp) -> Result<(u64, Option<Dot>), DecodeError> {
    let head = reader.read_varint()?;
    let dot = match (head & ((1 << DOT_FORM_BITS) - 1), base.dot()) {
        (NO_DOT, _) => None,
        (SAME_WRITER, Some(base)) => {
            let sequence = base.sequence.wrapping_add(reader.read_signed()? as u32);
            Some(check_dot(Dot::new(base.writer, sequence))?)
        }
        (OTHER_WRITER, _) => Some(read_dot(reader)?),
        _ => return Err(DecodeError::Malformed("the dot of a version has an unknown form")),
    };
    Ok((head >> DOT_FORM_BITS, dot))
}

#[cold]
fn write_tail(output: &mut Vec<u8>, stamp: Stamp) {
    for element in stamp.list_tail() {
        write_varint(output, element.distance_s);
        write_varint(output, element.counter);
    }
}

#[cold]
fn read_tail(reader: &mut Reader<'_>, first: Stamp, element_count: u64) -> Result<Stamp, DecodeError> {
    (0..element_count).try_fold(first, |stamp, _| {
        let element = TailElement { distance_s: reader.read_varint()?, counter: reader.read_varint()? };
        stamp.append(element).ok_or(DecodeError::Malformed("an element of a stamp is out of range"))
    })
}
