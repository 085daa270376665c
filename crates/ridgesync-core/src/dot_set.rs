//! Sets of dots as sorted ranges. A version vector is a set whose ranges all start at 1.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::set_cache::{SetOperation, memoize_operation};
use crate::{DeviceId, Dot, WriterId};

/// The dots of `writer` from `first` to `last`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DotRange {
    /// The author of every dot in the range.
    pub writer: WriterId,
    /// The lowest sequence number, at least 1.
    pub first: u32,
    /// The highest sequence number, from `first` to [`Dot::MAX_SEQUENCE`].
    pub last: u32,
}

impl DotRange {
    /// The range from sequence number 1 to `dot`.
    pub fn up_to(dot: Dot) -> Self {
        Self { writer: dot.writer, first: 1, last: dot.sequence }
    }

    /// The lowest dot.
    pub fn first_dot(self) -> Dot {
        Dot::new(self.writer, self.first)
    }

    /// The highest dot.
    pub fn last_dot(self) -> Dot {
        Dot::new(self.writer, self.last)
    }

    /// The number of dots.
    pub fn count_dots(self) -> u32 {
        self.last - self.first + 1
    }

    /// Whether `first` and `last` are within their bounds.
    pub fn is_valid(self) -> bool {
        1 <= self.first && self.first <= self.last && self.last <= Dot::MAX_SEQUENCE
    }

    fn precedes(self, other: Self) -> bool {
        self.writer < other.writer || (self.writer == other.writer && self.last < other.first)
    }

    fn includes(self, other: Self) -> bool {
        self.writer == other.writer && self.first <= other.first && other.last <= self.last
    }
}

impl From<Dot> for DotRange {
    fn from(dot: Dot) -> Self {
        Self { writer: dot.writer, first: dot.sequence, last: dot.sequence }
    }
}

/// A set of dots. Cloning is O(1), and set operations are linear in the number of ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DotSet {
    /// Sorted, and neither overlapping nor adjacent.
    ranges: Arc<Vec<DotRange>>,
}

impl DotSet {
    /// The empty set.
    pub fn new() -> Self {
        Self::default()
    }

    /// The smallest version vector that contains `dots`.
    pub fn from_prefixes(dots: impl IntoIterator<Item = Dot>) -> Self {
        dots.into_iter().map(DotRange::up_to).collect()
    }

    /// The ranges: sorted, and neither overlapping nor adjacent.
    pub fn ranges(&self) -> impl Iterator<Item = DotRange> + Clone + '_ {
        self.ranges.iter().copied()
    }

    /// [`DotSet::ranges`] as a slice.
    pub fn list_ranges(&self) -> Cow<'_, [DotRange]> {
        Cow::Borrowed(&self.ranges)
    }

    /// The number of ranges.
    pub fn count_ranges(&self) -> usize {
        self.ranges.len()
    }

    pub(crate) fn get_address(&self) -> *const DotRange {
        self.ranges.as_ptr()
    }

    /// Every dot, ascending.
    pub fn iter(&self) -> impl Iterator<Item = Dot> + '_ {
        let ranges = self.ranges.iter();
        ranges.flat_map(|range| (range.first..=range.last).map(|sequence| Dot::new(range.writer, sequence)))
    }

    /// The highest dot of each range.
    pub fn last_dots(&self) -> impl Iterator<Item = Dot> + '_ {
        self.ranges.iter().map(|range| range.last_dot())
    }

    /// Whether the set has no dot.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// The number of dots.
    pub fn count_dots(&self) -> u64 {
        self.ranges.iter().map(|range| u64::from(range.count_dots())).sum()
    }

    /// The vector in which each device's writer with nonce 0 has as many dots as the device has here, saturating.
    pub(crate) fn count_by_device(&self) -> Self {
        let count_dots = |ranges: &[DotRange]| {
            DotRange::up_to(Dot::new(WriterId::new(ranges[0].writer.device(), 0), count_saturating(ranges)))
        };
        let devices = self.ranges.chunk_by(|left, right| left.writer.device() == right.writer.device());
        Self::from_normalized(devices.map(count_dots).collect())
    }

    /// The element of [`DotSet::count_by_device`] for `device`.
    pub(crate) fn count_device_dots(&self, device: DeviceId) -> u32 {
        count_saturating(self.get_device_ranges(device))
    }

    /// The ranges of all writers of `device`.
    pub(crate) fn get_device_ranges(&self, device: DeviceId) -> &[DotRange] {
        let start = self.ranges.partition_point(|range| range.writer.device() < device);
        split_while(&mut &self.ranges[start..], |range| range.writer.device() == device)
    }

    /// Whether every range starts at 1.
    pub fn is_vector(&self) -> bool {
        self.ranges.iter().all(|range| range.first == 1)
    }

    /// The ranges from `first_dot` on, in groups of `dot_count` dots. The last group can have fewer.
    pub fn split_ranges(&self, first_dot: Dot, dot_count: u32) -> impl Iterator<Item = Vec<DotRange>> + '_ {
        let first_index = self.ranges.partition_point(|range| range.last_dot() < first_dot);
        let mut ranges = self.ranges[first_index..].iter().copied();
        let clip = |range: DotRange| DotRange { first: range.first_dot().max(first_dot).sequence, ..range };
        let mut remainder = ranges.next().map(clip);
        std::iter::from_fn(move || {
            let (mut group, mut free_count) = (Vec::new(), dot_count);
            while free_count > 0
                && let Some(range) = remainder.take().or_else(|| ranges.next())
            {
                let last = range.last.min(range.first.saturating_add(free_count - 1));
                remainder = (last < range.last).then_some(DotRange { first: last + 1, ..range });
                free_count -= last - range.first + 1;
                group.push(DotRange { last, ..range });
            }
            (!group.is_empty()).then_some(group)
        })
    }

    /// The range that contains `dot`.
    pub fn find_range(&self, dot: Dot) -> Option<DotRange> {
        let index = self.ranges.partition_point(|range| range.precedes(dot.into()));
        self.ranges
            .get(index)
            .copied()
            .filter(|range| range.writer == dot.writer && range.first <= dot.sequence)
    }

    /// Whether `dot` is in the set.
    pub fn contains(&self, dot: Dot) -> bool {
        self.find_range(dot).is_some()
    }

    /// The largest `n` such that the dots 1 to `n` of `writer` are in the set.
    pub fn get_prefix_length(&self, writer: WriterId) -> u32 {
        self.find_range(Dot::new(writer, 1)).map_or(0, |range| range.last)
    }

    /// Whether every dot is also in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        memoize_operation(SetOperation::IsSubset, [self, other], Self::test_subset)
    }

    /// The dots in either set.
    pub fn union(&self, other: &Self) -> Self {
        memoize_operation(SetOperation::Union, [self, other], Self::compute_union)
    }

    /// Adds the dots of `other`, and returns whether any was new.
    pub fn insert_all(&mut self, other: &Self) -> bool {
        let union = self.union(other);
        let has_grown = !Arc::ptr_eq(&union.ranges, &self.ranges);
        *self = union;
        has_grown
    }

    /// The dots in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        memoize_operation(SetOperation::Intersection, [self, other], Self::compute_intersection)
    }

    /// The dots that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        memoize_operation(SetOperation::Difference, [self, other], Self::compute_difference)
    }

    /// The ranges for which `predicate` holds.
    pub fn filter_ranges(&self, predicate: impl FnMut(&DotRange) -> bool) -> Self {
        Self::from_normalized(self.ranges.iter().copied().filter(predicate).collect())
    }

    fn test_subset(&self, other: &Self) -> bool {
        if Arc::ptr_eq(&self.ranges, &other.ranges) {
            return true;
        }
        let (mut ranges, mut others) = (&self.ranges[..], &other.ranges[..]);
        while let Some(&range) = ranges.first() {
            split_while(&mut others, |candidate| candidate.precedes(range));
            // Vectors have mostly the same writers, so both sides advance together for long runs.
            let run_length =
                ranges.iter().zip(others).take_while(|(range, other)| other.includes(**range)).count();
            if run_length == 0 {
                return false;
            }
            (ranges, others) = (&ranges[run_length..], &others[run_length - 1..]);
        }
        true
    }

    fn compute_union(&self, other: &Self) -> Self {
        if other.test_subset(self) {
            return self.clone();
        }
        if self.test_subset(other) {
            return other.clone();
        }
        let (mut longer, mut shorter) = (&self.ranges[..], &other.ranges[..]);
        if longer.len() < shorter.len() {
            (longer, shorter) = (shorter, longer);
        }
        let mut ranges = Vec::with_capacity(longer.len() + shorter.len().min(16));
        for range in shorter {
            if let [other, rest @ ..] = longer
                && (other.writer, other.first) == (range.writer, range.first)
            {
                append_range(&mut ranges, DotRange { last: range.last.max(other.last), ..*range });
                longer = rest;
                continue;
            }
            append_ranges(&mut ranges, split_while(&mut longer, |candidate| candidate <= range));
            append_range(&mut ranges, *range);
        }
        append_ranges(&mut ranges, longer);
        Self::from_normalized(ranges)
    }

    fn compute_intersection(&self, other: &Self) -> Self {
        if other.ranges.len() < self.ranges.len() {
            return other.intersection(self);
        }
        if self.test_subset(other) {
            return self.clone();
        }
        if other.test_subset(self) {
            return other.clone();
        }
        let mut ranges = Vec::with_capacity(self.ranges.len());
        self.visit_overlaps(other, |range, overlaps| {
            ranges.extend(overlaps.iter().map(|overlap| DotRange {
                first: range.first.max(overlap.first),
                last: range.last.min(overlap.last),
                ..range
            }));
        });
        Self::from_normalized(ranges)
    }

    fn compute_difference(&self, other: &Self) -> Self {
        if other.is_empty() {
            return self.clone();
        }
        if Arc::ptr_eq(&self.ranges, &other.ranges) {
            return Self::new();
        }
        let mut ranges = Vec::new();
        self.visit_overlaps(other, |mut range, overlaps| {
            for overlap in overlaps {
                if range.first < overlap.first {
                    ranges.push(DotRange { last: overlap.first - 1, ..range });
                }
                range.first = overlap.last + 1;
            }
            if range.first <= range.last {
                ranges.push(range);
            }
        });
        Self::from_normalized(ranges)
    }

    /// Calls `visit` with each range and the ranges of `other` that overlap it.
    fn visit_overlaps(&self, other: &Self, mut visit: impl FnMut(DotRange, &[DotRange])) {
        let mut others = &other.ranges[..];
        for &range in self.ranges.iter() {
            if let [previous, only, next, ..] = others
                && previous.writer < range.writer
                && (only.writer, only.first) == (range.writer, range.first)
                && next.writer != range.writer
            {
                others = &others[1..];
                visit(range, &others[..1]);
                continue;
            }
            split_while(&mut others, |candidate| candidate.precedes(range));
            visit(range, split_while(&mut { others }, |candidate| !range.precedes(*candidate)));
        }
    }

    fn from_normalized(mut ranges: Vec<DotRange>) -> Self {
        if ranges.capacity() > ranges.len() + ranges.len() / 8 + 4 {
            ranges.shrink_to_fit();
        }
        Self { ranges: Arc::new(ranges) }
    }
}

/// Accepts ranges in any order, and ignores those that are not valid.
impl<Range: Into<DotRange>> FromIterator<Range> for DotSet {
    fn from_iter<Ranges: IntoIterator<Item = Range>>(ranges: Ranges) -> Self {
        let mut unsorted: Vec<DotRange> = Vec::new();
        for range in ranges.into_iter().map(Into::into).filter(|range| range.is_valid()) {
            match unsorted.last() {
                Some(previous) if range < *previous => unsorted.push(range),
                _ => append_range(&mut unsorted, range),
            }
        }
        unsorted.sort_unstable();
        let mut normalized = Vec::with_capacity(unsorted.len());
        unsorted.into_iter().for_each(|range| append_range(&mut normalized, range));
        Self::from_normalized(normalized)
    }
}

fn count_saturating(ranges: &[DotRange]) -> u32 {
    ranges.iter().map(|range| range.count_dots()).fold(0, u32::saturating_add).min(Dot::MAX_SEQUENCE)
}

/// Splits off the leading `ranges` for which `predicate` holds. It gallops, so that an operation on a long
/// and a short set costs little more than the short one.
#[inline]
fn split_while<'a>(ranges: &mut &'a [DotRange], predicate: impl Fn(&DotRange) -> bool) -> &'a [DotRange] {
    let (mut length, mut step) = (0, 1);
    while ranges.get(length + step - 1).is_some_and(&predicate) {
        (length, step) = (length + step, step * 2);
    }
    if step > 1 {
        length += ranges[length..ranges.len().min(length + step - 1)].partition_point(predicate);
    }
    ranges.split_off(..length).expect("length is within ranges")
}

/// Appends the normalized `higher`, which must not start before the last element.
#[inline]
fn append_ranges(ranges: &mut Vec<DotRange>, mut higher: &[DotRange]) {
    while let Some(&range) = higher.split_off_first() {
        let length = ranges.len();
        append_range(ranges, range);
        if ranges.len() > length && !higher.is_empty() {
            return ranges.extend_from_slice(higher);
        }
    }
}

/// Appends `range`, which must not start before the last element, merging the two if they touch.
#[inline]
fn append_range(ranges: &mut Vec<DotRange>, range: DotRange) {
    match ranges.last_mut() {
        Some(previous) if previous.writer == range.writer && range.first <= previous.last + 1 => {
            previous.last = previous.last.max(range.last);
        }
        _ => ranges.push(range),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn generate_dots() -> impl Strategy<Value = Vec<Dot>> {
        prop::collection::vec((0..5u64, 1..24u32).prop_map(|(id, n)| Dot::new(WriterId(id), n)), 0..120)
    }

    proptest! {
        #[test]
        fn operations_match_a_btree_set(left in generate_dots(), right in generate_dots()) {
            let (a, b): (DotSet, DotSet) = (left.iter().copied().collect(), right.iter().copied().collect());
            let (x, y): (BTreeSet<_>, BTreeSet<_>) = (left.into_iter().collect(), right.into_iter().collect());
            prop_assert_eq!(a.iter().collect::<BTreeSet<_>>(), x.clone());
            prop_assert_eq!(a.union(&b), x.union(&y).copied().collect());
            prop_assert_eq!(a.intersection(&b), x.intersection(&y).copied().collect());
            prop_assert_eq!(a.difference(&b), x.difference(&y).copied().collect());
            prop_assert_eq!(a.is_subset(&b), x.is_subset(&y));
            prop_assert_eq!(a.clone().insert_all(&b), !y.is_subset(&x));
            prop_assert_eq!(a.count_dots(), x.len() as u64);
            for dot in y {
                prop_assert_eq!(a.contains(dot), x.contains(&dot));
            }
        }
    }
}
