//! Sets of numbers under keys, as sorted ranges. Sets of dots and sets of boards are built on them.

use std::ops::{Deref, Range};
use std::sync::Arc;

/// The numbers from `first` to `last`, inclusive, under one key. Both are below `u64::MAX`.
pub(crate) trait KeyedRange: Copy + Eq {
    type Key: Copy + Ord;

    fn key(self) -> Self::Key;
    fn first(self) -> u64;
    fn last(self) -> u64;
    fn with_bounds(self, first: u64, last: u64) -> Self;

    #[inline]
    fn count_members(self) -> u64 {
        self.last() - self.first() + 1
    }

    #[inline]
    fn precedes(self, other: Self) -> bool {
        if self.key() == other.key() { self.last() < other.first() } else { self.key() < other.key() }
    }

    #[inline]
    fn includes(self, other: Self) -> bool {
        self.key() == other.key() && self.first() <= other.first() && other.last() <= self.last()
    }

    #[inline]
    fn get_start(self) -> (Self::Key, u64) {
        (self.key(), self.first())
    }
}

/// Implements [`KeyedRange`] for a struct with the field `$key`, and the `u32` fields `first` and `last`.
macro_rules! implement_keyed_range {
    ($range:ty, $key:ident: $key_type:ty) => {
        impl $crate::types::range_list::KeyedRange for $range {
            type Key = $key_type;

            #[inline]
            fn key(self) -> $key_type {
                self.$key
            }

            #[inline]
            fn first(self) -> u64 {
                self.first.into()
            }

            #[inline]
            fn last(self) -> u64 {
                self.last.into()
            }

            #[inline]
            fn with_bounds(self, first: u64, last: u64) -> Self {
                Self { first: first as u32, last: last as u32, ..self }
            }
        }
    };
}
pub(crate) use implement_keyed_range;

/// Ranges that are sorted, and neither overlapping nor adjacent. Cloning is O(1), and an operation whose result
/// equals an operand usually shares that operand's memory.
#[derive(Clone, Debug, Eq)]
pub(crate) struct RangeList<R> {
    ranges: Option<Arc<[R]>>,
    /// Each poll of a session compares the sizes of several cuts.
    member_count: u64,
}

impl<R> Default for RangeList<R> {
    fn default() -> Self {
        Self { ranges: None, member_count: 0 }
    }
}

impl<R: PartialEq> PartialEq for RangeList<R> {
    fn eq(&self, other: &Self) -> bool {
        self.member_count == other.member_count
            && (std::ptr::eq(&self[..], &other[..]) || self[..] == other[..])
    }
}

impl<R> Deref for RangeList<R> {
    type Target = [R];

    #[inline]
    fn deref(&self) -> &[R] {
        self.ranges.as_deref().unwrap_or_default()
    }
}

impl<R: KeyedRange> RangeList<R> {
    /// The range that includes all of `inner`.
    #[inline]
    pub fn find_including(&self, inner: R) -> Option<R> {
        let index = self.partition_point(|range| range.precedes(inner));
        self.get(index).copied().filter(|range| range.includes(inner))
    }

    /// The total length of the ranges.
    pub fn count_members(&self) -> u64 {
        self.member_count
    }

    pub fn filter(&self, predicate: impl FnMut(&R) -> bool) -> Self {
        self.replace_by_subset(self.iter().copied().filter(predicate).collect())
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        let (mut ranges, mut others) = (&self[..], &other[..]);
        if std::ptr::eq(ranges, others) {
            return true;
        } else if self.member_count > other.member_count {
            return false;
        }
        while let Some(&range) = ranges.first() {
            split_while(&mut others, |candidate| candidate.precedes(range));
            // Cuts have mostly the same keys, so both sides advance together for long runs.
            let run_length =
                ranges.iter().zip(others).take_while(|(range, other)| other.includes(**range)).count();
            if run_length == 0 {
                return false;
            }
            (ranges, others) = (&ranges[run_length..], &others[run_length - 1..]);
        }
        true
    }

    pub fn union(&self, other: &Self) -> Self {
        if other.is_subset(self) {
            return self.clone();
        }
        if self.is_subset(other) {
            return other.clone();
        }
        let (mut longer, mut shorter) = (&self[..], &other[..]);
        if longer.len() < shorter.len() {
            (longer, shorter) = (shorter, longer);
        }
        let mut ranges = Vec::with_capacity(longer.len() + shorter.len());
        for &range in shorter {
            if let [other, rest @ ..] = longer
                && other.get_start() == range.get_start()
            {
                append_range(&mut ranges, range.with_bounds(range.first(), range.last().max(other.last())));
                longer = rest;
                continue;
            }
            let lower = split_while(&mut longer, |candidate| candidate.get_start() <= range.get_start());
            append_ranges(&mut ranges, lower);
            append_range(&mut ranges, range);
        }
        append_ranges(&mut ranges, longer);
        Self::from_normalized(ranges)
    }

    pub fn intersection(&self, other: &Self) -> Self {
        if other.len() < self.len() {
            return other.intersection(self);
        }
        if self.is_subset(other) {
            return self.clone();
        }
        if other.is_subset(self) {
            return other.clone();
        }
        let mut ranges = Vec::with_capacity(self.len());
        self.visit_overlaps(other, |range, overlaps| {
            ranges.extend(overlaps.iter().map(|overlap| {
                range.with_bounds(range.first().max(overlap.first()), range.last().min(overlap.last()))
            }));
        });
        Self::from_normalized(ranges)
    }

    pub fn difference(&self, other: &Self) -> Self {
        if other.is_empty() {
            return self.clone();
        }
        // Most differences of two cuts are empty, and this test is several times faster than the general case.
        if self.is_subset(other) {
            return Self::default();
        }
        let mut ranges = Vec::with_capacity(self.len());
        self.visit_overlaps(other, |range, overlaps| {
            let mut first = range.first();
            for overlap in overlaps {
                if first < overlap.first() {
                    ranges.push(range.with_bounds(first, overlap.first() - 1));
                }
                first = overlap.last() + 1;
            }
            if first <= range.last() {
                ranges.push(range.with_bounds(first, range.last()));
            }
        });
        self.replace_by_subset(ranges)
    }

    /// Calls `visit` with each range and the ranges of `other` that overlap it.
    fn visit_overlaps(&self, other: &Self, mut visit: impl FnMut(R, &[R])) {
        let mut others = &other[..];
        for &range in self.iter() {
            if let [previous, only, next, ..] = others
                && previous.key() != range.key()
                && only.get_start() == range.get_start()
                && next.key() != range.key()
            {
                others = &others[1..];
                visit(range, &others[..1]);
                continue;
            }
            split_while(&mut others, |candidate| candidate.precedes(range));
            visit(range, split_while(&mut { others }, |candidate| !range.precedes(*candidate)));
        }
    }

    fn replace_by_subset(&self, subset: Vec<R>) -> Self {
        if subset[..] == self[..] { self.clone() } else { Self::from_normalized(subset) }
    }

    fn from_normalized(ranges: Vec<R>) -> Self {
        // A peer's set can have every board id, and so one more member than `u64::MAX`.
        let member_count = ranges.iter().map(|range| range.count_members()).fold(0, u64::saturating_add);
        Self { member_count, ranges: (!ranges.is_empty()).then(|| ranges.into()) }
    }
}

/// The total length of `ranges`.
#[inline]
pub(crate) fn count_members<R: KeyedRange>(ranges: &[R]) -> u64 {
    ranges.iter().map(|range| range.count_members()).sum()
}

/// Accepts ranges in any order.
impl<R: KeyedRange> FromIterator<R> for RangeList<R> {
    fn from_iter<Ranges: IntoIterator<Item = R>>(ranges: Ranges) -> Self {
        let (mut merged, mut is_sorted) = (Vec::<R>::new(), true);
        for range in ranges {
            if merged.last().is_some_and(|previous| range.get_start() < previous.get_start()) {
                merged.push(range);
                is_sorted = false;
            } else {
                append_range(&mut merged, range);
            }
        }
        if !is_sorted {
            merged.sort_unstable_by_key(|range| range.get_start());
            for range in std::mem::take(&mut merged) {
                append_range(&mut merged, range);
            }
        }
        Self::from_normalized(merged)
    }
}

/// Splits off the leading `elements` for which `predicate` holds. It gallops, so that an operation on a long
/// and a short list costs little more than the short one.
#[inline]
pub(crate) fn split_while<'a, T>(elements: &mut &'a [T], predicate: impl Fn(&T) -> bool) -> &'a [T] {
    let (mut length, mut step) = (0, 1);
    while elements.get(length + step - 1).is_some_and(&predicate) {
        (length, step) = (length + step, step * 2);
    }
    if step > 1 {
        length += elements[length..elements.len().min(length + step - 1)].partition_point(predicate);
    }
    elements.split_off(..length).expect("length is within elements")
}

/// Appends the ranks of the overlap of `segment`, which starts at rank `offset`, with `subset`. Returns its length.
pub(crate) fn append_ranks<R: KeyedRange>(
    segment: R,
    offset: u64,
    subset: &mut &[R],
    ranks: &mut Vec<Range<u64>>,
) -> u64 {
    split_while(subset, |range| range.precedes(segment));
    for range in subset.iter().take_while(|range| !segment.precedes(**range)) {
        let start = offset + range.first().max(segment.first()) - segment.first();
        let end = offset + range.last().min(segment.last()) + 1 - segment.first();
        match ranks.last_mut() {
            Some(previous) if previous.end == start => previous.end = end,
            _ => ranks.push(start..end),
        }
    }
    segment.count_members()
}

/// Appends the parts of `segment`, which starts at rank `offset`, that have `ranks`. Returns its length.
pub(crate) fn append_selection<R: KeyedRange>(
    segment: R,
    offset: u64,
    ranks: &mut &[Range<u64>],
    output: &mut Vec<R>,
) -> u64 {
    let length = segment.count_members();
    split_while(ranks, |interval| interval.end <= offset);
    for interval in ranks.iter().take_while(|interval| interval.start < offset + length) {
        let (start, end) = (interval.start.saturating_sub(offset), (interval.end - offset).min(length));
        if start < end {
            output.push(segment.with_bounds(segment.first() + start, segment.first() + end - 1));
        }
    }
    length
}

/// Appends the normalized `higher`, which must not start before the last element.
#[inline]
fn append_ranges<R: KeyedRange>(ranges: &mut Vec<R>, mut higher: &[R]) {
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
fn append_range<R: KeyedRange>(ranges: &mut Vec<R>, range: R) {
    match ranges.last_mut() {
        Some(previous) if previous.key() == range.key() && range.first() <= previous.last() + 1 => {
            *previous = previous.with_bounds(previous.first(), previous.last().max(range.last()));
        }
        _ => ranges.push(range),
    }
}
