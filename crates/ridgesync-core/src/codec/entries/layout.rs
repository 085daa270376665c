//! An entry's slices in coding order: taken apart by an encoder, and put together by a decoder.

use std::ops::Range;

use smallvec::SmallVec;

use crate::codec::limits::{MAX_ELEMENT_COUNT, MAX_MODELLED_LENGTH, check_length};
use crate::codec::models::shapes::{OperationKind, write_signature_key};
use crate::entry::write_header;
use crate::items::limits::MAX_ID_LENGTH;
use crate::items::{Birth, Content, Effect, ItemKey, Location, SliceOperation, parse_slice};
use crate::varint::{write_prefixed, write_varint};
use crate::{BoardId, DecodeError, Dot, EntryRef, Stamp};

/// An operation of the entry being encoded.
pub struct SourceOperation<'a> {
    /// The board of its slice.
    pub board: BoardId,
    /// The operation.
    pub operation: SliceOperation<'a>,
    /// The operation that is coded for it, which may be itself: the source half of its move, or the copy of its
    /// repair on the winning board.
    primary: Option<usize>,
    key: Range<usize>,
}

/// A slice that is empty or has an operation that no other implies.
pub struct SourceSlice {
    /// Its board.
    pub board: BoardId,
    /// Those operations, as a range of [`SourceEntry::order`].
    pub operations: Range<usize>,
    key: Range<usize>,
}

/// The entry being encoded. A decoder has an empty one.
#[derive(Default)]
pub struct SourceEntry<'a> {
    /// Ascending by board and item.
    pub operations: Vec<SourceOperation<'a>>,
    /// Indices of operations: for each slice, ascending by signature and item.
    pub order: Vec<usize>,
    /// Ascending by shape.
    pub slices: Vec<SourceSlice>,
    /// The key of the entry's shape.
    pub key: Vec<u8>,
    buffer: Vec<u8>,
}

impl<'a> SourceEntry<'a> {
    /// Takes `entry` apart. Returns false if the models cannot reproduce its bytes.
    pub fn parse(&mut self, entry: EntryRef<'a>) -> bool {
        let is_modelled = entry.body.len() <= MAX_MODELLED_LENGTH && self.read_operations(entry);
        if is_modelled {
            self.find_implied_operations();
            self.sort_by_shape();
        }
        is_modelled
    }

    /// The operation on `board` that the one at `index` implies.
    #[inline]
    pub fn find_implied(&self, index: usize, board: BoardId) -> Option<&SliceOperation<'a>> {
        let other = self.find_operation(board, self.operations.get(index)?.operation.key())?;
        let SourceOperation { operation, primary, .. } = &self.operations[other];
        (other != index && *primary == Some(index)).then_some(operation)
    }

    fn read_operations(&mut self, entry: EntryRef<'a>) -> bool {
        self.operations.clear();
        self.slices.clear();
        self.key.clear();
        // Everything but the operations. Only a canonical varint has the length of its canonical form.
        let (framing, mut length, mut element_count) = (&mut self.key, 0, 0);
        write_header(framing, entry.is_whole(), &SmallVec::<[Dot; 4]>::from_iter(entry.list_header_dots()));
        // Exemptions are rare, so they have no model.
        let has_exemption = entry.list_tags().count()
            > entry.get_request_identity().map_or(0, |identity| identity.list_tags().count());
        if has_exemption || !entry.body.starts_with(framing) {
            return false;
        }
        for (board, slice) in entry.slices() {
            let start = self.operations.len();
            self.buffer.clear();
            for operation in parse_slice(slice) {
                let follows = |previous: &SourceOperation<'_>| previous.operation.key() < operation.key();
                if !self.operations[start..].last().is_none_or(follows)
                    || operation.item.len() > MAX_ID_LENGTH
                    || self
                        .operations
                        .first()
                        .is_some_and(|first| get_wall_s(&first.operation) != get_wall_s(&operation))
                    || !operation.effect.content().is_none_or(has_one_arrival)
                    // Only a wrong clock causes them, so they have no model.
                    || !operation.field_stamps.is_empty()
                {
                    return false;
                }
                element_count += count_elements(&operation.effect);
                operation.write(&mut self.buffer);
                self.operations.push(SourceOperation { board, operation, primary: None, key: 0..0 });
            }
            if self.buffer != slice {
                return false;
            }
            write_varint(framing, slice.len() as u64);
            length += size_of::<BoardId>() + slice.len();
            self.slices.push(SourceSlice { board, operations: start..self.operations.len(), key: 0..0 });
        }
        framing.len() + length == entry.body.len()
            && self.slices.is_sorted_by(|a, b| a.board < b.board)
            && element_count + self.slices.len() <= MAX_ELEMENT_COUNT
    }

    fn find_implied_operations(&mut self) {
        for index in 0..self.operations.len() {
            let SourceOperation { operation, primary: None, .. } = &self.operations[index] else {
                continue;
            };
            let is_free = |&other: &usize| self.operations[other].primary.is_none();
            let find_free = |board| self.find_operation(board, operation.key()).filter(is_free);
            let (mut group, mut primary) = (SmallVec::<[usize; 4]>::from_slice(&[index]), index);
            match &operation.effect {
                Effect::MoveOut { to, .. } => group.extend(find_free(*to).filter(|&other| {
                    let other = &self.operations[other].operation;
                    matches!(other.effect, Effect::MoveIn { .. })
                        && (other.time, other.dot) == (operation.time, operation.dot)
                })),
                Effect::Repair { locations, .. } if locations.is_sorted_by(|a, b| a.board < b.board) => {
                    let is_implied = |copy: usize, primary: usize| {
                        let [copy, primary] = [copy, primary].map(|index| &self.operations[index]);
                        let Effect::Repair { content, locations } = &primary.operation.effect else {
                            return false;
                        };
                        let content = derive_repair_content(content, locations);
                        let effect = Effect::Repair { content, locations: locations.clone() };
                        copy.operation
                            == SliceOperation { effect, field_stamps: Vec::new(), ..primary.operation }
                    };
                    // Only a copy on a board of the location map can be implied.
                    let copies = locations.iter().filter_map(|key| find_free(key.board?));
                    primary = find_free(Location::find_winning_address(locations).board)
                        .filter(|&winner| {
                            copies.clone().any(|copy| copy == index) && is_implied(index, winner)
                        })
                        .unwrap_or(index);
                    group.push(primary);
                    group.extend(copies.filter(|&copy| is_implied(copy, primary)));
                }
                _ => continue,
            }
            group.into_iter().for_each(|member| self.operations[member].primary = Some(primary));
        }
    }

    fn sort_by_shape(&mut self) {
        let Self { operations, order, slices, key, buffer } = self;
        order.clear();
        buffer.clear();
        slices.retain_mut(|slice| {
            let start = order.len();
            key.clear();
            for index in slice.operations.clone() {
                let source = &mut operations[index];
                if source.primary.is_none_or(|primary| primary == index) {
                    let key_start = key.len();
                    write_operation_key(key, &source.operation.effect);
                    source.key = key_start..key.len();
                    order.push(index);
                }
            }
            order[start..].sort_by_key(|&index| &key[operations[index].key.clone()]);
            let key_start = buffer.len();
            order[start..]
                .iter()
                .for_each(|&index| write_prefixed(buffer, &key[operations[index].key.clone()]));
            let is_listed = order.len() > start || slice.operations.is_empty();
            (slice.operations, slice.key) = (start..order.len(), key_start..buffer.len());
            is_listed
        });
        slices.sort_by_key(|slice| &buffer[slice.key.clone()]);
        key.clear();
        slices.iter().for_each(|slice| write_prefixed(key, &buffer[slice.key.clone()]));
    }

    #[inline]
    fn find_operation(&self, board: BoardId, item: ItemKey<'_>) -> Option<usize> {
        self.operations
            .binary_search_by_key(&(board, item), |source| (source.board, source.operation.key()))
            .ok()
    }
}

/// The payload of a repair on the losing boards, given `content` on any board. Releases before 0.4, whose arrivals
/// are 0, send the values to every board.
pub fn derive_repair_content<'a>(content: &Content<'a>, locations: &[Location]) -> Content<'a> {
    match content.fields.iter().all(|field| field.arrival == Stamp::ZERO) {
        true => content.clone(),
        false => content.without_values(Location::find_winning_address(locations).board),
    }
}

fn get_wall_s(operation: &SliceOperation<'_>) -> Option<u64> {
    operation.time.map(|time| time.wall_s)
}

fn has_one_arrival(content: &Content<'_>) -> bool {
    content.fields.windows(2).all(|pair| pair[0].arrival == pair[1].arrival)
}

fn count_elements(effect: &Effect<'_>) -> usize {
    1 + effect.content().map_or(0, |content| content.fields.len() + content.absent.len())
        + match effect {
            Effect::Create { fields, counters, deltas } => fields.len() + counters.len() + deltas.len(),
            Effect::Update { fields, deltas } | Effect::Delete { fields, deltas, .. } => {
                fields.len() + deltas.len()
            }
            Effect::Repair { locations, .. } => locations.len(),
            Effect::MoveOut { .. } | Effect::MoveIn { .. } => 0,
        }
}

#[inline]
fn write_operation_key(key: &mut Vec<u8>, effect: &Effect<'_>) {
    let (kind, fields, amounts) = match effect {
        Effect::Create { fields, counters, .. } => (OperationKind::Create, &fields[..], &counters[..]),
        Effect::Update { fields, deltas } => (OperationKind::Update, &fields[..], &deltas[..]),
        Effect::MoveOut { .. } => (OperationKind::MoveOut, &[][..], &[][..]),
        Effect::MoveIn { .. } => (OperationKind::MoveIn, &[][..], &[][..]),
        Effect::Delete { fields, deltas, .. } if !effect.is_plain_delete() => {
            (OperationKind::UpdateAndDelete, &fields[..], &deltas[..])
        }
        Effect::Delete { is_supply: false, .. } => (OperationKind::DeleteTask, &[][..], &[][..]),
        Effect::Delete { is_supply: true, .. } => (OperationKind::DeleteSupply, &[][..], &[][..]),
        Effect::Repair { .. } => (OperationKind::Repair, &[][..], &[][..]),
    };
    write_signature_key(
        key,
        kind,
        fields.iter().map(|field| field.name),
        amounts.iter().map(|amount| amount.name),
    );
}

/// An item key whose id is a range of a buffer.
type KeyRange = (Range<usize>, Birth);

/// The slices of the entry being decoded, in any order.
#[derive(Default)]
pub struct EntryBuilder {
    /// A board, an item key and an encoded operation, with the ranges in `bytes`. An empty slice has an empty part.
    parts: Vec<(BoardId, KeyRange, Range<usize>)>,
    bytes: Vec<u8>,
    operation_length: usize,
}

impl EntryBuilder {
    /// Gives `board` a slice even if it gets no operation.
    pub fn add_board(&mut self, board: BoardId) {
        self.parts.push((board, Default::default(), 0..0));
    }

    /// Adds `operation` to the slice on `board`.
    #[inline]
    pub fn add_operation(
        &mut self,
        board: BoardId,
        operation: &SliceOperation<'_>,
    ) -> Result<(), DecodeError> {
        let id_start = self.bytes.len();
        self.bytes.extend_from_slice(operation.item);
        let start = self.bytes.len();
        operation.write(&mut self.bytes);
        self.parts.push((board, (id_start..start, operation.birth), start..self.bytes.len()));
        self.operation_length += self.bytes.len() - start;
        check_length(self.operation_length)
    }

    /// Appends the body to `output`, and starts the next entry.
    pub fn write_body(&mut self, is_whole: bool, header_dots: &[Dot], output: &mut Vec<u8>) {
        let bytes = &self.bytes;
        self.parts.sort_by_key(|(board, (id, birth), _)| (*board, &bytes[id.clone()], *birth));
        write_header(output, is_whole, header_dots);
        for parts in self.parts.chunk_by(|a, b| a.0 == b.0) {
            output.extend_from_slice(&parts[0].0.0.to_le_bytes());
            write_varint(output, parts.iter().map(|part| part.2.len() as u64).sum());
            parts.iter().for_each(|part| output.extend_from_slice(&bytes[part.2.clone()]));
        }
        self.parts.clear();
        self.bytes.clear();
        self.operation_length = 0;
    }
}
