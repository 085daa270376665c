//! The fields of an item on one board. Each is a register that either has its value, or says where the value went.

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::encoding::{is_valid_list, is_valid_name, read_stamp, write_stamp};
use super::reserved_names::Target;
use super::version_dots::get_substitute_rank;
use super::{Address, StampedField, ValueRef};
use crate::varint::{Reader, write_prefixed, write_varint};
use crate::{BoardId, DecodeError, Stamp};

/// A field whose value is on another board.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AbsentField<'a> {
    /// UTF-8.
    pub name: &'a [u8],
    /// The stamp of the entry that wrote the value.
    pub stamp: Stamp,
    /// Where the value went.
    pub address: Address,
}

/// The fields of an item, in a slot or in the payload of an operation. Both lists are strictly ascending by name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content<'a> {
    /// The stamp of the item's latest create, or 0 if no slice has carried it.
    pub created: Stamp,
    /// The fields with values, tombstones included.
    pub fields: SmallVec<[StampedField<'a>; 6]>,
    /// The fields with other names, whose values are elsewhere.
    pub absent: SmallVec<[AbsentField<'a>; 6]>,
}

/// A field of either list of a [`Content`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Register<'a> {
    /// UTF-8.
    pub name: &'a [u8],
    /// The stamp of the entry that wrote the value.
    pub stamp: Stamp,
    /// Where the value is.
    pub address: Address,
    /// `None` if the field is absent.
    pub value: Option<ValueRef<'a>>,
}

impl<'a> Register<'a> {
    /// The register of `field` on `board`.
    #[inline]
    pub fn from_field(
        StampedField { name, stamp, arrival, value }: StampedField<'a>,
        board: BoardId,
    ) -> Self {
        Self { name, stamp, address: Address { stamp: arrival, board }, value: Some(value) }
    }

    /// The greater rank wins. An address with stamp 0 records no transfer, so it never removes a value. A substitute
    /// ranks below the value that it stands for. Otherwise the dots decide only between equal registers, so that all holders
    /// keep the same one.
    #[inline]
    pub(super) fn rank(&self) -> impl Ord + use<'a> {
        let is_unmoved_value = self.address.stamp == Stamp::ZERO && self.value.is_some();
        let dots = (self.stamp.dot(), self.address.stamp.dot());
        let value = self.value.map(|value| (get_substitute_rank(self.stamp).unwrap_or(u32::MAX), value));
        (self.stamp, self.address.stamp, is_unmoved_value, self.address.board, value, dots)
    }
}

impl<'a> From<AbsentField<'a>> for Register<'a> {
    #[inline]
    fn from(AbsentField { name, stamp, address }: AbsentField<'a>) -> Self {
        Self { name, stamp, address, value: None }
    }
}

impl<'a> Content<'a> {
    /// The fields of both lists, ascending by name. `board` stores the values.
    #[inline]
    pub fn registers(&self, board: BoardId) -> impl Iterator<Item = Register<'a>> {
        let (mut fields, mut absent) = (&self.fields[..], &self.absent[..]);
        std::iter::from_fn(move || match (fields.first(), absent.first()) {
            (Some(field), other)
                if other.is_none_or(|other| compare_names(field.name, other.name).is_lt()) =>
            {
                Some(Register::from_field(*fields.split_off_first()?, board))
            }
            _ => Some((*absent.split_off_first()?).into()),
        })
    }

    /// The field `name`, in either list. `board` stores the values.
    pub(super) fn get_register(&self, board: BoardId, name: &[u8]) -> Option<Register<'a>> {
        match self.fields.binary_search_by_key(&name, |field| field.name) {
            Ok(index) => Some(Register::from_field(self.fields[index], board)),
            Err(_) => {
                Some(self.absent[self.absent.binary_search_by_key(&name, |field| field.name).ok()?].into())
            }
        }
    }

    /// The stamp of the field `name`, in either list.
    pub(super) fn get_stamp(&self, name: &[u8]) -> Option<Stamp> {
        self.get_register(BoardId::default(), name).map(|register| register.stamp)
    }

    /// Appends `register`, whose name must exceed all others.
    #[inline]
    pub fn push(&mut self, Register { name, stamp, address, value }: Register<'a>) {
        match value {
            Some(value) => self.fields.push(StampedField { name, stamp, arrival: address.stamp, value }),
            None => self.absent.push(AbsentField { name, stamp, address }),
        }
    }

    /// The same fields as another board sees them, while `board` stores the values.
    pub fn without_values(&self, board: BoardId) -> Self {
        let mut content = Self { created: self.created, ..Self::default() };
        self.registers(board).for_each(|register| content.push(Register { value: None, ..register }));
        content
    }

    /// Merges `other` into the content on `board`. Returns whether a value was added.
    #[inline]
    pub(super) fn merge<'b: 'a>(&mut self, board: BoardId, other: &Content<'b>) -> bool {
        self.created = self.created.max_version(other.created);
        // A field that is listed as being on `board` loses to its value.
        for &field in &other.absent {
            self.merge_register(board, field.into());
        }
        self.merge_fields(board, other.fields.iter().copied())
    }

    /// Merges `fields` into the content on `board`. Returns whether a value was added.
    #[inline]
    pub(super) fn merge_fields<'b: 'a>(
        &mut self,
        board: BoardId,
        fields: impl Iterator<Item = StampedField<'b>>,
    ) -> bool {
        fields.fold(false, |has_changed, field| {
            self.merge_register(board, Register::from_field(field, board)) | has_changed
        })
    }

    /// Returns whether `register` wins.
    #[inline]
    fn merge_register(&mut self, board: BoardId, register: Register<'a>) -> bool {
        let Register { name, stamp, address, value } = register;
        let field_index = self.fields.binary_search_by(|field| compare_names(field.name, name));
        let absent_index = self.absent.binary_search_by(|field| compare_names(field.name, name));
        let current = match (field_index, absent_index) {
            (Ok(index), _) => Some(Register::from_field(self.fields[index], board)),
            (_, Ok(index)) => Some(self.absent[index].into()),
            _ => None,
        };
        if current.is_some_and(|current| current.rank() >= register.rank()) {
            return false;
        }
        let field = value.map(|value| StampedField { name, stamp, arrival: address.stamp, value });
        replace_element(&mut self.fields, field_index, field);
        let absent = value.is_none().then_some(AbsentField { name, stamp, address });
        replace_element(&mut self.absent, absent_index, absent);
        true
    }

    /// Whether the encoding needs [`Content::write_addresses`].
    #[inline]
    pub(super) fn has_addresses(&self) -> bool {
        !self.absent.is_empty() || self.fields.iter().any(|field| field.arrival != Stamp::ZERO)
    }

    /// Appends the arrivals of `fields`, and `absent`. Each address is relative to the one before, starting with `base`.
    #[inline]
    pub(super) fn write_addresses(&self, mut base: Address, output: &mut Vec<u8>) {
        for field in &self.fields {
            let is_explicit =
                field.arrival != Stamp::ZERO && field.arrival.to_version() != base.stamp.to_version();
            output.push(u8::from(field.arrival != Stamp::ZERO) + u8::from(is_explicit));
            if is_explicit {
                write_stamp(output, field.arrival, field.stamp);
                base.stamp = field.arrival;
            }
        }
        write_varint(output, self.absent.len() as u64);
        let mut previous_stamp = self.created;
        for field in &self.absent {
            write_prefixed(output, field.name);
            write_stamp(output, field.stamp, std::mem::replace(&mut previous_stamp, field.stamp));
            let (has_stamp, has_board) = (
                field.address.stamp.to_version() != base.stamp.to_version(),
                field.address.board != base.board,
            );
            output.push(u8::from(has_stamp) | u8::from(has_board) << 1);
            if has_stamp {
                write_stamp(output, field.address.stamp, field.stamp);
            }
            if has_board {
                output.extend_from_slice(&field.address.board.0.to_le_bytes());
            }
            base = field.address;
        }
    }

    /// Reverses [`Content::write_addresses`]. `created` and `fields` must have been read, and `absent` must be empty.
    #[inline]
    pub(super) fn read_addresses(
        &mut self,
        mut base: Address,
        reader: &mut Reader<'a>,
    ) -> Result<(), DecodeError> {
        for field in &mut self.fields {
            let tag = reader.read_byte()?;
            if tag > 1 {
                base.stamp = read_stamp(reader, field.stamp)?;
            }
            field.arrival = if tag == 0 { Stamp::ZERO } else { base.stamp };
        }
        let mut stamp = self.created;
        for _ in 0..reader.read_varint()? {
            let name = reader.read_prefixed()?;
            stamp = read_stamp(reader, stamp)?;
            let flags = reader.read_byte()?;
            if flags & 1 != 0 {
                base.stamp = read_stamp(reader, stamp)?;
            }
            if flags & 2 != 0 {
                base.board = BoardId(reader.read_u64()?);
            }
            self.absent.push(AbsentField { name, stamp, address: base });
        }
        Ok(())
    }

    /// Checks names, values and order, and that no name is in both lists.
    pub(super) fn is_valid(&self) -> bool {
        is_valid_list(&self.fields)
            && self.absent.iter().all(|field| match Target::parse(field.name) {
                Some(Target::Field(name)) => is_valid_name(name),
                _ => is_valid_name(field.name),
            })
            && (self.absent.is_empty()
                || self.registers(BoardId::default()).is_sorted_by(|left, right| left.name < right.name))
    }
}

/// The order of the bytes. Most names of one item differ in the first, which saves a call of `memcmp`.
#[inline]
pub(crate) fn compare_names(left: &[u8], right: &[u8]) -> Ordering {
    left.first().cmp(&right.first()).then_with(|| left.cmp(right))
}

/// Puts `element`, or nothing, at the `position` that a binary search of `list` returned.
#[inline]
fn replace_element<T>(list: &mut SmallVec<[T; 6]>, position: Result<usize, usize>, element: Option<T>) {
    match (position, element) {
        (Ok(index), Some(element)) => list[index] = element,
        (Ok(index), None) => _ = list.remove(index),
        (Err(index), Some(element)) => list.insert(index, element),
        (Err(_), None) => {}
    }
}
