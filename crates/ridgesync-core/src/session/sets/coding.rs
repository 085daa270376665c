//! The encodings of sets: the codec's, and a plain one for bundles and short sets.
//!
//! A plain set is two lists of ranges: those added to the reference, and those removed from it. A list is a varint
//! count and three varints for each range: the distance from the previous range's key modulo 2^64, the first value and the number
//! of further values. The key of a range of dots is its writer, and that of a board its id.

use crate::codec::{decode_board_set, decode_dot_set, encode_board_set, encode_dot_set};
use crate::varint::{Reader, write_varint};
use crate::{BoardId, BoardSet, DecodeError, DeviceId, Dot, DotRange, DotSet, WriterId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Plain,
    Compact,
}

/// A set that a [`SetTable`](super::table::SetTable) holds.
pub trait WireSet: Clone + Default + PartialEq {
    fn count_members(&self) -> u64;
    fn join(&self, other: &Self) -> Self;
    /// A number that grows with the length of `self` when it is coded against `reference`. From `limit` on, the result
    /// can be any number that is at least `limit`.
    fn estimate_cost(&self, reference: &Self, limit: usize) -> usize;
    fn encode(&self, reference: &Self, encoding: Encoding) -> Vec<u8>;
    fn decode(bytes: &[u8], reference: &Self, encoding: Encoding) -> Result<Self, DecodeError>;
}

/// An added range usually brings a writer's id, and takes this many times the bytes of a device that loses dots.
const ADDED_RANGE_COST: usize = 3;

impl WireSet for DotSet {
    fn count_members(&self) -> u64 {
        self.count_dots()
    }

    fn join(&self, other: &Self) -> Self {
        self.union(other)
    }

    fn estimate_cost(&self, reference: &Self, limit: usize) -> usize {
        let added = self.difference(reference);
        let min_added_cost = ADDED_RANGE_COST * added.get_min_range_count();
        if min_added_cost >= limit {
            return limit;
        }
        let removed_cost = reference.difference(self).count_devices();
        if min_added_cost + removed_cost >= limit {
            return limit;
        }
        ADDED_RANGE_COST * added.count_ranges() + removed_cost
    }

    fn encode(&self, reference: &Self, encoding: Encoding) -> Vec<u8> {
        if encoding == Encoding::Compact {
            return encode_dot_set(self, reference);
        }
        let mut output = Vec::new();
        for dots in [self.difference(reference), reference.difference(self)] {
            let rows = dots
                .ranges()
                .map(|range| (encode_writer(range.writer), range.first.into(), range.last - range.first));
            write_rows(&mut output, rows);
        }
        output
    }

    fn decode(bytes: &[u8], reference: &Self, encoding: Encoding) -> Result<Self, DecodeError> {
        if encoding == Encoding::Compact {
            return decode_dot_set(bytes, reference);
        }
        let mut reader = Reader::new(bytes);
        let mut read_dots = || -> Result<Self, DecodeError> {
            let create_range = |(writer, first, extra_count): Row| {
                let first = u32::try_from(first).ok()?;
                Some(DotRange { writer: decode_writer(writer), first, last: first.checked_add(extra_count)? })
                    .filter(|range| range.is_valid())
            };
            let ranges = read_rows(&mut reader)?.into_iter().map(create_range);
            ranges
                .collect::<Option<Self>>()
                .ok_or(DecodeError::Malformed("a plain set has an invalid range of dots"))
        };
        Ok(reference.union(&read_dots()?).difference(&read_dots()?))
    }
}

impl WireSet for BoardSet {
    fn count_members(&self) -> u64 {
        self.len() as u64
    }

    fn join(&self, other: &Self) -> Self {
        self.union(other)
    }

    fn estimate_cost(&self, reference: &Self, _: usize) -> usize {
        ADDED_RANGE_COST * self.difference(reference).len() + reference.difference(self).len()
    }

    fn encode(&self, reference: &Self, encoding: Encoding) -> Vec<u8> {
        if encoding == Encoding::Compact {
            return encode_board_set(self, reference);
        }
        let mut output = Vec::new();
        for boards in [self.difference(reference), reference.difference(self)] {
            write_rows(&mut output, boards.iter().map(|board| (board.0, 0, 0)));
        }
        output
    }

    fn decode(bytes: &[u8], reference: &Self, encoding: Encoding) -> Result<Self, DecodeError> {
        if encoding == Encoding::Compact {
            return decode_board_set(bytes, reference);
        }
        let mut reader = Reader::new(bytes);
        let mut read_boards = || {
            read_rows(&mut reader).map(|rows| rows.into_iter().map(|row| BoardId(row.0)).collect::<Self>())
        };
        Ok(reference.union(&read_boards()?).difference(&read_boards()?))
    }
}

/// Codes the vector `heads`, a subset of the vector `cut`. For each head, the varints are the distance from the
/// previous head's device, the index of its writer from the device's last, and its distance from the cut.
pub fn encode_heads(heads: &DotSet, cut: &DotSet) -> Vec<u8> {
    let (mut output, mut previous_device) = (Vec::new(), 0);
    let mut device_ranges = DeviceRanges::default();
    for head in heads.last_dots() {
        let device = head.writer.device();
        let ranges = device_ranges.load_ranges(cut, device);
        let position = ranges.partition_point(|range| range.writer < head.writer);
        let (range, later_ranges) =
            ranges[position..].split_first().expect("heads are a subset of their cut");
        write_varint(&mut output, (device.0 - std::mem::replace(&mut previous_device, device.0)).into());
        let distance = u64::from(range.last - head.sequence);
        write_varint(&mut output, (later_ranges.len() as u64) << 1 | u64::from(distance > 0));
        if distance > 0 {
            write_varint(&mut output, distance);
        }
    }
    output
}

pub fn decode_heads(bytes: &[u8], cut: &DotSet) -> Result<DotSet, DecodeError> {
    let (mut reader, mut device, mut heads) = (Reader::new(bytes), DeviceId(0), Vec::new());
    let mut device_ranges = DeviceRanges::default();
    while !reader.is_empty() {
        device.0 = device.0.saturating_add(reader.read_varint_u32()?);
        let code = reader.read_varint_u32()?;
        let distance = if code & 1 == 1 { reader.read_varint_u32()? } else { 0 };
        let range = device_ranges
            .load_ranges(cut, device)
            .iter()
            .nth_back(code as usize >> 1)
            .filter(|range| distance < range.last)
            .ok_or(DecodeError::Malformed("a head is outside its cut"))?;
        heads.push(Dot::new(range.writer, range.last - distance));
    }
    Ok(DotSet::from_prefixes(heads))
}

/// The ranges of one device in a cut. Each reissue is a writer and a head, so one device can have thousands of both.
#[derive(Default)]
struct DeviceRanges {
    device: Option<DeviceId>,
    ranges: Vec<DotRange>,
}

impl DeviceRanges {
    /// Reads `cut` only if `device` differs from that of the last call.
    fn load_ranges(&mut self, cut: &DotSet, device: DeviceId) -> &[DotRange] {
        if self.device.replace(device) != Some(device) {
            self.ranges.clear();
            self.ranges.extend(cut.get_device(device).ranges());
        }
        &self.ranges
    }
}

/// Keys ascend like the writers: the device, and then the 40 bits that tell its runs apart.
fn encode_writer(writer: WriterId) -> u64 {
    u64::from(writer.device().0) << 40 | writer.run()
}

fn decode_writer(key: u64) -> WriterId {
    WriterId::from_run(DeviceId((key >> 40) as u32), key & ((1 << 40) - 1))
}

/// A key, a first value, and the number of further values.
type Row = (u64, u64, u32);

fn write_rows(output: &mut Vec<u8>, rows: impl Iterator<Item = Row>) {
    let (rows, mut previous_key): (Vec<Row>, _) = (rows.collect(), 0);
    write_varint(output, rows.len() as u64);
    for (key, first, extra_count) in rows {
        let distance = key.wrapping_sub(std::mem::replace(&mut previous_key, key));
        [distance, first, extra_count.into()].into_iter().for_each(|value| write_varint(output, value));
    }
}

fn read_rows(reader: &mut Reader<'_>) -> Result<Vec<Row>, DecodeError> {
    let (mut rows, mut key) = (Vec::new(), 0u64);
    for _ in 0..reader.read_varint()? {
        key = key.wrapping_add(reader.read_varint()?);
        rows.push((key, reader.read_varint()?, reader.read_varint_u32()?));
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_dots() -> impl Strategy<Value = DotSet> {
        let dot = (0..4u32, 0..4u32, 1..30u32).prop_map(|(device, nonce, sequence)| {
            Dot::new(WriterId::from_ordinal(DeviceId(device), nonce, (3 - nonce).into()), sequence)
        });
        prop::collection::vec(dot, 0..200).prop_map(DotSet::from_iter)
    }

    proptest! {
        #[test]
        fn plain_sets_round_trip(dots in generate_dots(), reference in generate_dots()) {
            let bytes = dots.encode(&reference, Encoding::Plain);
            prop_assert_eq!(DotSet::decode(&bytes, &reference, Encoding::Plain), Ok(dots.clone()));
            let list_boards = |dots: &DotSet| dots.iter().map(|dot| BoardId(dot.writer.0 + u64::from(dot.sequence))).collect();
            let (boards, other_boards): (BoardSet, BoardSet) = (list_boards(&dots), list_boards(&reference));
            let bytes = boards.encode(&other_boards, Encoding::Plain);
            prop_assert_eq!(BoardSet::decode(&bytes, &other_boards, Encoding::Plain), Ok(boards));
        }

        #[test]
        fn heads_round_trip(left in generate_dots(), right in generate_dots()) {
            let heads = DotSet::from_prefixes(left.last_dots());
            let cut = heads.union(&DotSet::from_prefixes(right.last_dots()));
            prop_assert_eq!(decode_heads(&encode_heads(&heads, &cut), &cut), Ok(heads));
        }
    }
}
