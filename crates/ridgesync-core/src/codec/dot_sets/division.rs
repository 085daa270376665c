//! Divides the dots that a set adds for one device into ranges, and names their writers.
//!
//! A device commits at a steadier rate than any of its writers, so its number of dots goes first (`counts`).

use super::MAX_ADDED_RANGE_COUNT;
use super::writer_ids::WriterIdModel;
use crate::codec::entropy::numbers::{BitModel, NumberModel, SignedModel, get_half_octave};
use crate::codec::entropy::range_coder::Coder;
use crate::dot_set::DevicePart;
use crate::{DecodeError, Dot, DotRange, WriterId};

/// The number of contexts for a number of dots.
const CLASS_COUNT: usize = 20;

#[derive(Default)]
pub struct DivisionModel {
    /// A decoder's added dots.
    pub decoded: Vec<DotRange>,
    is_continuation: BitModel,
    /// By whether the reference has the device.
    is_single: [BitModel; 2],
    range_counts: [NumberModel; CLASS_COUNT],
    /// For a device's first range, and for the others.
    is_same_writer: [BitModel; 2],
    writer_ids: WriterIdModel,
    /// For a writer that the reference lacks, and for one that it has.
    is_adjacent: [BitModel; 2],
    starts_at_one: BitModel,
    first_offsets: SignedModel,
    /// Between two ranges of one writer: after a long gap, and after a short one.
    gaps: [NumberModel; 2],
    was_gap_short: bool,
    /// By the mean length of the device's remaining ranges.
    lengths: [NumberModel; CLASS_COUNT],
}

impl DivisionModel {
    /// Codes the `added` ranges, with `dot_count` dots, of the device whose part of the reference is `known`.
    pub fn code_device<C: Coder>(
        &mut self,
        coder: &mut C,
        added: &[DotRange],
        mut dot_count: u64,
        known: DevicePart<'_>,
    ) -> Result<(), DecodeError> {
        let mut previous = known.get_last_dot();
        if let Some(Dot { writer, sequence }) = previous {
            let is_continuation =
                matches!(added, [range] if range.first_dot() == Dot::new(writer, sequence + 1));
            if self.is_continuation.code(coder, is_continuation) {
                return self.push_range::<C>(writer, u64::from(sequence) + 1, dot_count).map(drop);
            }
        }
        let range_count = if dot_count == 1
            || self.is_single[usize::from(previous.is_some())].code(coder, added.len() == 1)
        {
            1
        } else {
            self.range_counts[get_class(dot_count)].code_count(coder, added.len().wrapping_sub(2)) as u64 + 2
        };
        DecodeError::check_limit("the range count of a device", range_count, dot_count)?;
        for index in 0..range_count {
            coder.check_input()?;
            let range = added.get(index as usize).copied().unwrap_or(Dot::new(WriterId(0), 1).into());
            let model = &mut self.is_same_writer[usize::from(index > 0)];
            let (writer, first) = match previous.filter(|dot| model.code(coder, dot.writer == range.writer)) {
                Some(dot) if index > 0 => (dot.writer, self.code_after_gap(coder, range.first, dot.sequence)),
                Some(dot) => (dot.writer, self.code_first(coder, range.first, dot.sequence)),
                None => {
                    let previous_writer = previous.map(|dot| dot.writer);
                    let dot = self.writer_ids.code(coder, range.writer, previous_writer, known)?;
                    (dot.writer, self.code_first(coder, range.first, dot.sequence))
                }
            };
            let length = self.code_length(coder, range.count_dots(), dot_count, range_count - index);
            dot_count -= length;
            previous = Some(self.push_range::<C>(writer, first, length)?);
        }
        Ok(())
    }

    /// Codes the `first` sequence number of a writer whose highest one in the reference is `known_last`, or 0.
    fn code_first<C: Coder>(&mut self, coder: &mut C, first: u32, known_last: u32) -> u64 {
        if self.is_adjacent[usize::from(known_last > 0)].code(coder, first == known_last + 1) {
            u64::from(known_last) + 1
        } else if known_last > 0 && self.starts_at_one.code(coder, first == 1) {
            1
        } else {
            self.first_offsets.code_relative(coder, first.into(), known_last.into())
        }
    }

    /// Codes the `first` sequence number of a range that follows one of the same writer up to `previous_last`.
    fn code_after_gap<C: Coder>(&mut self, coder: &mut C, first: u32, previous_last: u32) -> u64 {
        let min_first = u64::from(previous_last) + 2;
        let gap =
            self.gaps[usize::from(self.was_gap_short)].code(coder, u64::from(first).wrapping_sub(min_first));
        self.was_gap_short = gap < 4;
        min_first.saturating_add(gap)
    }

    /// Codes the share of `dot_count` of the first of `range_count` ranges. Each has at least one dot.
    fn code_length<C: Coder>(&mut self, coder: &mut C, length: u32, dot_count: u64, range_count: u64) -> u64 {
        let spare_count = dot_count - range_count;
        if range_count == 1 || spare_count == 0 {
            return spare_count + 1;
        }
        let model = &mut self.lengths[get_class(dot_count.div_ceil(range_count))];
        model.code(coder, (length - 1).into()).min(spare_count) + 1
    }

    /// Returns the last dot of the range.
    fn push_range<C: Coder>(
        &mut self,
        writer: WriterId,
        first: u64,
        length: u64,
    ) -> Result<Dot, DecodeError> {
        let last = first.saturating_add(length - 1);
        let range = DotRange { writer, first: first as u32, last: last as u32 };
        DecodeError::check_limit("a sequence number", last, Dot::MAX_SEQUENCE.into())?;
        DecodeError::check_limit(
            "the number of added ranges",
            self.decoded.len() + 1,
            MAX_ADDED_RANGE_COUNT,
        )?;
        if first == 0 {
            return Err(DecodeError::for_value("a sequence number", first, "at least 1"));
        }
        if !C::IS_ENCODER {
            self.decoded.push(range);
        }
        Ok(range.last_dot())
    }
}

fn get_class(dot_count: u64) -> usize {
    get_half_octave(dot_count.min(u32::MAX.into()) as u32, CLASS_COUNT - 1)
}
