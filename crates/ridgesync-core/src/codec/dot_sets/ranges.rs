//! Any set of dots, writer by writer.
//!
//! The writers of the reference come first, in order: runs of unchanged or absent ones, and the ranges of
//! each changed one. The writers that the reference lacks follow.

use super::{GrowthPredictor, MAX_ADDED_RANGE_COUNT};
use crate::codec::entropy::numbers::{BitModel, NumberModel, SignedModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::{DecodeError, DeviceId, DotRange, DotSet, WriterId};

#[derive(Clone, Copy, Default, PartialEq)]
enum Action {
    #[default]
    Change,
    Keep,
    Drop,
}

/// The number of contexts for the expected growth of a writer's prefix.
const GROWTH_CLASS_COUNT: usize = 7;

#[derive(Default)]
pub struct RangeModel {
    omits_nonces: bool,
    decoded: Vec<DotRange>,
    max_range_count: usize,
    previous_action: Action,
    is_changed: [BitModel; 3],
    is_dropped: [BitModel; 3],
    run_lengths: [NumberModel; 2],
    is_prefix: [BitModel; 2],
    /// Decaying sums over changed prefixes. Their ratio predicts growth from the reference's length.
    growth_sum: f32,
    length_sum: f32,
    /// By whether the predictor gave the mean.
    growths: [[SignedModel; GROWTH_CLASS_COUNT]; 2],
    range_counts: NumberModel,
    shared_counts: NumberModel,
    starts_at_one: BitModel,
    first_offsets: SignedModel,
    ends_with_reference: BitModel,
    gaps: [NumberModel; 2],
    lengths: [NumberModel; 2],
    new_writer_count: NumberModel,
    device_gaps: NumberModel,
    nonce_gaps: NumberModel,
}

impl RangeModel {
    /// A model for sets in which every nonce is 0.
    pub fn without_nonces() -> Self {
        Self { omits_nonces: true, ..Self::default() }
    }

    /// A decoder returns the set, and an encoder an empty one.
    pub fn code_set<C: Coder>(
        mut self,
        coder: &mut C,
        mut set: &[DotRange],
        mut reference: &[DotRange],
        predictor: GrowthPredictor<'_>,
    ) -> Result<DotSet, DecodeError> {
        self.decoded.reserve(if C::IS_ENCODER { 0 } else { reference.len() });
        self.max_range_count = reference.len() + MAX_ADDED_RANGE_COUNT;
        let mut new_writers = Vec::new();
        // Where most writers have grown, a growth of 0 is shorter than a run of one unchanged writer.
        let mut change_history = 0u32;
        while let Some(&DotRange { writer, .. }) = reference.first() {
            while set.first().is_some_and(|range| range.writer < writer) {
                new_writers.push(split_writer(&mut set));
            }
            let (action, run_length) = find_run(set, reference);
            let is_dense = change_history.count_ones() > 8 && run_length < 8;
            let is_changed =
                action == Action::Change || (action == Action::Keep && is_dense && is_prefix(&set[..1]));
            change_history =
                change_history.unbounded_shl(if is_changed { 1 } else { run_length.min(32) as u32 })
                    | u32::from(action == Action::Change);
            let previous = self.previous_action as usize;
            if self.is_changed[previous].code(coder, is_changed) {
                self.previous_action = Action::Change;
                let (ranges, known) = (split_writer(&mut set), split_writer(&mut reference));
                self.code_changed_writer(coder, ranges, known, predictor(writer))?;
                continue;
            }
            let is_dropped = self.is_dropped[previous].code(coder, action == Action::Drop);
            self.previous_action = if is_dropped { Action::Drop } else { Action::Keep };
            let model = &mut self.run_lengths[usize::from(is_dropped)];
            let run_length = model.code_count(coder, run_length.saturating_sub(1)) + 1;
            let run =
                reference.split_off(..run_length).ok_or(DecodeError("a run exceeds the reference set"))?;
            match (is_dropped, C::IS_ENCODER) {
                (true, _) => {}
                (false, true) => set = &set[run_length..],
                (false, false) => self.decoded.extend_from_slice(run),
            }
        }
        while !set.is_empty() {
            new_writers.push(split_writer(&mut set));
        }
        self.code_new_writers(coder, &new_writers)?;
        Ok(self.decoded.into_iter().collect())
    }

    fn code_changed_writer<C: Coder>(
        &mut self,
        coder: &mut C,
        ranges: &[DotRange],
        known: &[DotRange],
        predicted_growth: Option<f32>,
    ) -> Result<(), DecodeError> {
        let DotRange { writer, last: known_last, .. } = known[known.len() - 1];
        if !self.is_prefix[0].code(coder, is_prefix(ranges)) {
            let shared_count = ranges.iter().zip(known).take_while(|(a, b)| a == b).count();
            let shared_count = self.shared_counts.code_count(coder, shared_count);
            let shared = known.get(..shared_count).ok_or(DecodeError("a run exceeds the reference set"))?;
            if !C::IS_ENCODER {
                self.decoded.extend_from_slice(shared);
            }
            return self.code_ranges(
                coder,
                writer,
                ranges.get(shared_count..).unwrap_or_default(),
                known_last,
            );
        }
        let growth = ranges.first().map_or(0, |range| i64::from(range.last) - i64::from(known_last));
        let length = known_last as f32 + 1.0;
        let mean = predicted_growth.unwrap_or(length * self.growth_sum / (self.length_sum + 1.0));
        let class = get_width((mean * 2.0) as u64, GROWTH_CLASS_COUNT - 1);
        let model = &mut self.growths[usize::from(predicted_growth.is_some())][class];
        let growth = model.code_near(coder, growth, if mean < 4.0 { 0 } else { mean as u32 });
        self.push_range::<C>(writer, 1, u64::from(known_last).wrapping_add(growth as u64))?;
        if predicted_growth.is_none() {
            self.growth_sum = self.growth_sum * 0.99 + growth.max(0) as f32;
            self.length_sum = self.length_sum * 0.99 + length;
        }
        Ok(())
    }

    fn code_new_writers<C: Coder>(
        &mut self,
        coder: &mut C,
        writers: &[&[DotRange]],
    ) -> Result<(), DecodeError> {
        let mut previous = WriterId::default();
        for index in 0..self.new_writer_count.code_count(coder, writers.len()) {
            coder.check_input()?;
            let ranges = writers.get(index).copied().unwrap_or_default();
            let writer = ranges.first().map_or(previous, |range| range.writer);
            previous = match self.device_gaps.code(coder, (writer.device().0 - previous.device().0).into()) {
                0 => WriterId(previous.0.wrapping_add(self.nonce_gaps.code(coder, writer.0 - previous.0))),
                gap => {
                    let nonce = coder.code_raw_bits(writer.0, if self.omits_nonces { 0 } else { u32::BITS });
                    WriterId::new(DeviceId(previous.device().0.wrapping_add(gap as u32)), nonce as u32)
                }
            };
            if self.is_prefix[1].code(coder, is_prefix(ranges)) {
                let last = self.lengths[1].code(coder, ranges.first().map_or(0, |range| range.last.into()));
                self.push_range::<C>(previous, 1, last)?;
            } else {
                self.code_ranges(coder, previous, ranges, 0)?;
            }
        }
        Ok(())
    }

    /// Codes any ranges of `writer`, whose highest dot in the reference is `known_last`, or 0.
    fn code_ranges<C: Coder>(
        &mut self,
        coder: &mut C,
        writer: WriterId,
        ranges: &[DotRange],
        known_last: u32,
    ) -> Result<(), DecodeError> {
        let known_last = u64::from(known_last);
        let count = self.range_counts.code_count(coder, ranges.len());
        let (mut last, mut was_adjacent) = (0u64, false);
        for index in 0..count {
            coder.check_input()?;
            let (first, next_last) =
                ranges.get(index).map_or((0, 0), |range| (range.first.into(), range.last.into()));
            let first = if index > 0 {
                let gap =
                    self.gaps[usize::from(was_adjacent)].code(coder, u64::wrapping_sub(first, last + 2));
                was_adjacent = gap < 4;
                gap.saturating_add(last + 2)
            } else if self.starts_at_one.code(coder, first == 1) {
                1
            } else {
                self.first_offsets.code_relative(coder, first, known_last)
            };
            let may_end_with_reference = index + 1 == count && first <= known_last;
            last = if may_end_with_reference && self.ends_with_reference.code(coder, next_last == known_last)
            {
                known_last
            } else {
                let model = &mut self.lengths[usize::from(first == 1)];
                first.saturating_add(model.code(coder, next_last.wrapping_sub(first)))
            };
            self.push_range::<C>(writer, first, last)?;
        }
        Ok(())
    }

    fn push_range<C: Coder>(&mut self, writer: WriterId, first: u64, last: u64) -> Result<(), DecodeError> {
        if !C::IS_ENCODER {
            let range = DotRange { writer, first: first as u32, last: last as u32 };
            if (first | last) >> 32 != 0 || !range.is_valid() || self.decoded.len() >= self.max_range_count {
                return Err(DecodeError("a dot set has an invalid range or exceeds MAX_ADDED_RANGE_COUNT"));
            }
            self.decoded.push(range);
        }
        Ok(())
    }
}

/// What happens to the first writer of `reference`, and for how many ranges. Runs hold whole writers.
fn find_run(set: &[DotRange], reference: &[DotRange]) -> (Action, usize) {
    let Some(next) = set.first() else { return (Action::Drop, reference.len()) };
    if next.writer > reference[0].writer {
        return (Action::Drop, reference.partition_point(|range| range.writer < next.writer));
    }
    let mut length = set.iter().zip(reference).take_while(|(a, b)| a == b).count();
    let continues_writer = |length: usize| {
        let writer = set[length - 1].writer;
        [set, reference].iter().any(|ranges| ranges.get(length).is_some_and(|range| range.writer == writer))
    };
    while length > 0 && continues_writer(length) {
        length -= 1;
    }
    (if length == 0 { Action::Change } else { Action::Keep }, length)
}

/// Removes and returns the ranges of the first writer.
fn split_writer<'a>(ranges: &mut &'a [DotRange]) -> &'a [DotRange] {
    let head;
    (head, *ranges) =
        ranges.split_at(ranges.iter().take_while(|range| range.writer == ranges[0].writer).count());
    head
}

fn is_prefix(ranges: &[DotRange]) -> bool {
    matches!(ranges, [DotRange { first: 1, .. }])
}
