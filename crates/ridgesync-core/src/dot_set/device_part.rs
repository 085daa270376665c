//! The dots of one device in a set, and their ranks: the lowest dot has rank 0.

use std::iter::from_fn;
use std::ops::Range;

use super::DotRange;
use super::table::{DeviceTable, Span};
use crate::types::range_list::{KeyedRange, append_ranks, append_selection, count_members, split_while};
use crate::{DeviceId, Dot, WriterId};

/// One device's share of a set. Except for iterating over its ranges, no method reads all of its writers.
#[derive(Clone, Copy)]
pub(crate) struct DevicePart<'a> {
    pub(super) table: DeviceTable<'a>,
    pub(super) spans: &'a [Span],
    /// The dots that `table` lacks.
    pub(super) plain: &'a [DotRange],
}

/// Dots that have consecutive ranks.
#[derive(Clone, Copy)]
enum Segment {
    Span(Span),
    Plain(DotRange),
}

impl<'a> DevicePart<'a> {
    pub fn device(self) -> DeviceId {
        self.table.device
    }

    pub fn count_dots(self) -> u64 {
        count_members(self.spans) + count_members(self.plain)
    }

    pub fn count_ranges(self) -> usize {
        let in_spans: usize = self.spans.iter().map(|&span| self.table.count_span_writers(span)).sum();
        in_spans + self.plain.iter().filter(|range| !self.continues_span(**range)).count()
    }

    pub fn compute_hash(self) -> u128 {
        let span_hashes = self.spans.iter().map(|&span| self.table.hash_span(span));
        span_hashes.chain(self.plain.iter().map(|range| range.compute_hash())).fold(0, u128::wrapping_add)
    }

    /// Whether every range starts at 1.
    pub fn is_vector(self) -> bool {
        let starts_writer = |span: &Span| {
            span.first == 1 || self.table.expand_span(*span).take(1).all(|range| range.first == 1)
        };
        self.spans.iter().all(starts_writer)
            && self.plain.iter().all(|&range| range.first == 1 || self.continues_span(range))
    }

    /// The highest dot.
    pub fn get_last_dot(self) -> Option<Dot> {
        let in_span = self.spans.last().and_then(|&span| self.table.expand_span(span).next_back());
        in_span.iter().chain(self.plain.last()).map(|range| range.last_dot()).max()
    }

    /// The ranges: ascending, and neither overlapping nor adjacent.
    pub fn ranges(self) -> impl Iterator<Item = DotRange> + Clone + use<'a> {
        self.list_ranges_from(WriterId::from_run(self.device(), 0))
    }

    /// The ranges of `first_writer` and of the higher writers.
    pub fn list_ranges_from(
        self,
        first_writer: WriterId,
    ) -> impl Iterator<Item = DotRange> + Clone + use<'a> {
        let Self { table, mut spans, mut plain } = self;
        let (offset, _) = table.locate_writer(first_writer);
        split_while(&mut spans, |span| span.last <= offset);
        split_while(&mut plain, |range| range.writer < first_writer);
        let expand_span =
            move |&span: &Span| table.expand_span(Span { first: span.first.max(offset + 1), ..span });
        let mut expanded = spans.iter().flat_map(expand_span).peekable();
        from_fn(move || {
            let Some(&next) = plain.first() else { return expanded.next() };
            match expanded.next_if(|range| range.writer <= next.writer) {
                Some(range) if (range.writer, range.last + 1) != (next.writer, next.first) => Some(range),
                lower => {
                    plain = &plain[1..];
                    Some(DotRange { first: lower.unwrap_or(next).first, ..next })
                }
            }
        })
    }

    /// The range that contains `dot`.
    pub fn find_range(self, dot: Dot) -> Option<DotRange> {
        let (offset, count) = self.table.locate_writer(dot.writer);
        let find_in_spans = |sequence: u32| {
            let span = self.find_span(offset + sequence).filter(|_| sequence > 0)?;
            let (first, last) = (span.first.max(offset + 1) - offset, (span.last - offset).min(count));
            Some(DotRange { writer: dot.writer, first, last })
        };
        let find_in_plain = |sequence: u32| {
            let inner = DotRange::from(Dot { sequence, ..dot });
            let index = self.plain.partition_point(|range| range.precedes(inner));
            self.plain.get(index).copied().filter(|range| range.includes(inner))
        };
        if dot.sequence <= count {
            let range = find_in_spans(dot.sequence)?;
            let higher = if range.last == count { find_in_plain(count + 1) } else { None };
            Some(DotRange { last: higher.unwrap_or(range).last, ..range })
        } else {
            let range = find_in_plain(dot.sequence)?;
            let lower = if range.first == count + 1 { find_in_spans(count) } else { None };
            Some(DotRange { first: lower.unwrap_or(range).first, ..range })
        }
    }

    /// The ranks of the dots of `subset`, which has the same table: ascending, and not adjacent.
    pub(super) fn find_ranks(self, mut subset: Self) -> Vec<Range<u64>> {
        let (mut ranks, mut offset) = (Vec::new(), 0);
        for segment in self.list_segments() {
            offset += match segment {
                Segment::Span(span) => append_ranks(span, offset, &mut subset.spans, &mut ranks),
                Segment::Plain(range) => append_ranks(range, offset, &mut subset.plain, &mut ranks),
            };
        }
        ranks
    }

    /// Appends the dots that have the ascending, disjoint `ranks`.
    pub(super) fn select_ranks(
        self,
        mut ranks: &[Range<u64>],
        spans: &mut Vec<Span>,
        plain: &mut Vec<DotRange>,
    ) {
        let mut offset = 0;
        for segment in self.list_segments() {
            offset += match segment {
                Segment::Span(span) => append_selection(span, offset, &mut ranks, spans),
                Segment::Plain(range) => append_selection(range, offset, &mut ranks, plain),
            };
        }
    }

    /// All dots, ascending. A span is divided where a plain range lies between its dots.
    fn list_segments(self) -> impl Iterator<Item = Segment> + use<'a> {
        let (mut spans, mut plain) = (self.spans.iter().copied(), self.plain);
        let mut next_span = spans.next();
        from_fn(move || {
            let Some(span) = next_span else { return plain.split_off_first().copied().map(Segment::Plain) };
            let limit =
                plain.first().map_or(span.last, |range| self.table.count_dots_before(range.first_dot()));
            if limit < span.first {
                return plain.split_off_first().copied().map(Segment::Plain);
            }
            next_span =
                if limit < span.last { Some(Span { first: limit + 1, ..span }) } else { spans.next() };
            Some(Segment::Span(Span { last: span.last.min(limit), ..span }))
        })
    }

    fn find_span(self, position: u32) -> Option<Span> {
        let index = self.spans.partition_point(|span| span.last < position);
        self.spans.get(index).copied().filter(|span| span.first <= position)
    }

    /// Whether the dot before the plain `range` is in a span.
    fn continues_span(self, range: DotRange) -> bool {
        if range.first == 1 || self.spans.is_empty() {
            return false;
        }
        let (offset, count) = self.table.locate_writer(range.writer);
        range.first == count + 1 && self.find_span(offset + count).is_some()
    }
}
