//! The writer table: a version vector of finished writers, which numbers each device's dots consecutively.
//!
//! The table is local to one replica and no part of a set's meaning. It only decides which dots a set can store as
//! [`Span`]s, so no table, however old or incomplete, can make an answer wrong.

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::DotRange;
use crate::types::range_list::implement_keyed_range;
use crate::{DecodeError, DeviceId, Dot, WriterId};

const POSITION_BITS: u32 = u64::BITS - WriterId::RUN_BITS;

/// The most dots of one device in a table. Sets keep its further writers as plain ranges.
pub(super) const MAX_POSITION: u32 = (1 << POSITION_BITS) - 1;

/// The dots of `device` at the table positions from `first` to `last`, inclusive. Positions start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    pub device: DeviceId,
    pub first: u32,
    pub last: u32,
}

implement_keyed_range!(Span, device: DeviceId);

/// An immutable table of 8 bytes per writer. Cloning is O(1).
#[derive(Clone, Default)]
pub(crate) struct WriterTable(Option<Arc<Contents>>);

#[derive(Clone, Default)]
struct Contents {
    /// In the order of insertion, which mostly ascends. A pass over a set's devices then reads consecutive memory.
    devices: Vec<DeviceRows>,
    device_indices: HashMap<DeviceId, u32>,
    writer_count: usize,
    dot_count: u64,
    hash: u128,
}

#[derive(Clone, Default)]
struct DeviceRows {
    rows: Arc<[u64]>,
    /// The position of the last dot. With it, most look-ups of a span read no row.
    dot_count: u32,
    /// The last of `rows`, or 0. With it, a look-up of a later writer reads no row.
    last_row: u64,
    hash: u128,
    /// See [`DeviceTable::previous_hash`].
    previous_hash: u128,
}

impl DeviceRows {
    #[inline]
    fn as_table(&self, device: DeviceId) -> DeviceTable<'_> {
        let Self { ref rows, dot_count, last_row, ref hash, ref previous_hash } = *self;
        DeviceTable { device, rows, dot_count, last_row, hash, previous_hash }
    }
}

impl WriterTable {
    /// The table without writers.
    pub const EMPTY: &Self = &Self(None);

    pub fn count_writers(&self) -> usize {
        self.0.as_ref().map_or(0, |contents| contents.writer_count)
    }

    pub(super) fn count_dots(&self) -> u64 {
        self.0.as_ref().map_or(0, |contents| contents.dot_count)
    }

    /// The hash of the table's dots as a set.
    pub fn get_hash(&self) -> u128 {
        self.0.as_ref().map_or(0, |contents| contents.hash)
    }

    /// Whether both are one allocation.
    #[inline]
    pub fn is_same(&self, other: &Self) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }

    #[inline]
    pub(super) fn get_device(&self, device: DeviceId) -> DeviceTable<'_> {
        let contents = self.0.as_deref();
        match contents
            .and_then(|contents| contents.devices.get(*contents.device_indices.get(&device)? as usize))
        {
            Some(rows) => rows.as_table(device),
            None => DeviceTable { device, rows: &[], dot_count: 0, last_row: 0, hash: &0, previous_hash: &0 },
        }
    }

    /// This table with each writer of `last_dots` up to its dot. Fails if a device would exceed [`MAX_POSITION`].
    /// Each run of one device's dots copies that device's rows.
    pub(super) fn insert_prefixes(&self, last_dots: impl Iterator<Item = Dot>) -> Result<Self, DecodeError> {
        let (mut contents, mut rows) = (self.0.as_deref().cloned().unwrap_or_default(), Vec::new());
        let mut last_dots = last_dots.peekable();
        while let Some(device) = last_dots.peek().map(|dot| dot.writer.device()) {
            rows.clear();
            while let Some(Dot { writer, sequence }) = last_dots.next_if(|dot| dot.writer.device() == device)
            {
                if !(1..=MAX_POSITION).contains(&sequence) {
                    let expected = format_args!("1 to {MAX_POSITION}");
                    return Err(DecodeError::for_value(
                        "a writer's count in the writer table",
                        sequence,
                        expected,
                    ));
                }
                rows.push(create_row(writer, sequence));
            }
            let index = *contents.device_indices.entry(device).or_insert_with(|| {
                contents.devices.push(DeviceRows::default());
                contents.devices.len() as u32 - 1
            }) as usize;
            let old = contents.devices[index].as_table(device);
            let new_rows = old.insert_rows(&mut rows)?;
            let new = new_rows.as_table(device);
            contents.writer_count += new.rows.len() - old.rows.len();
            contents.dot_count += u64::from(new.count_dots() - old.count_dots());
            contents.hash = contents.hash.wrapping_sub(*old.hash).wrapping_add(*new.hash);
            contents.devices[index] = new_rows;
        }
        Ok(Self((contents.writer_count > 0).then(|| Arc::new(contents))))
    }
}

impl std::fmt::Debug for WriterTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "WriterTable({} writers, hash {:032x})", self.count_writers(), self.get_hash())
    }
}

/// One device's writers, ascending.
#[derive(Clone, Copy)]
pub(super) struct DeviceTable<'a> {
    pub device: DeviceId,
    /// Each has a writer's run in the high bits, and the position of its last dot in the low ones.
    rows: &'a [u64],
    dot_count: u32,
    /// See [`DeviceRows::last_row`].
    last_row: u64,
    /// The hash of all its dots.
    hash: &'a u128,
    /// That hash before the last extension if it only appended dots, and otherwise 0. With it, converting a set to the
    /// next table reads no row.
    previous_hash: &'a u128,
}

impl<'a> DeviceTable<'a> {
    #[inline]
    pub fn count_dots(self) -> u32 {
        self.dot_count
    }

    /// The position of the dot before the first of `writer`, and the number of dots of `writer`.
    #[inline]
    pub fn locate_writer(self, writer: WriterId) -> (u32, u32) {
        if self.last_row >> POSITION_BITS < writer.run() {
            return (self.dot_count, 0);
        }
        let index = self.find_row(|row| row >> POSITION_BITS < writer.run());
        let offset = self.count_dots_before_row(index);
        let row = self.rows.get(index).filter(|&row| row >> POSITION_BITS == writer.run());
        (offset, row.map_or(0, |&row| get_end(row) - offset))
    }

    /// The number of the table's dots that are below `dot`.
    #[inline]
    pub fn count_dots_before(self, dot: Dot) -> u32 {
        let (offset, count) = self.locate_writer(dot.writer);
        offset + count.min(dot.sequence.saturating_sub(1))
    }

    /// The part of `range` that the table has, and the part beyond that.
    #[inline]
    pub fn split_range(self, range: DotRange) -> (Option<Span>, Option<DotRange>) {
        let (offset, count) = self.locate_writer(range.writer);
        let create_span = || Span {
            device: self.device,
            first: offset + range.first,
            last: offset + range.last.min(count),
        };
        let beyond = DotRange { first: range.first.max(count + 1), ..range };
        ((range.first <= count).then(create_span), (range.last > count).then_some(beyond))
    }

    /// The dots of `span`, as one range for each writer.
    #[inline]
    pub fn expand_span(self, span: Span) -> impl DoubleEndedIterator<Item = DotRange> + Clone + use<'a> {
        self.find_span_rows(span).map(move |index| self.get_range(index, span))
    }

    pub fn count_span_writers(self, span: Span) -> usize {
        self.find_span_rows(span).len()
    }

    /// Reads the rows inside `span` or those outside it, whichever are fewer. A cut has nearly all rows.
    pub fn hash_span(self, span: Span) -> u128 {
        let sum_hashes = |first, last| {
            let spans = (first <= last).then_some(Span { first, last, ..span }).into_iter();
            let ranges = spans.flat_map(|span| self.expand_span(span));
            ranges.map(DotRange::compute_hash).fold(0, u128::wrapping_add)
        };
        if self.count_span_writers(span) <= self.rows.len() / 2 {
            return sum_hashes(span.first, span.last);
        }
        let outside =
            sum_hashes(1, span.first - 1).wrapping_add(sum_hashes(span.last + 1, self.count_dots()));
        self.hash.wrapping_sub(outside)
    }

    /// Appends the dots of `span` to `spans` as positions of `target`, or to `ranges` where `target` lacks them.
    pub fn translate_span(
        self,
        mut span: Span,
        target: Self,
        spans: &mut Vec<Span>,
        ranges: &mut Vec<DotRange>,
    ) {
        if span.last <= target.count_dots() && self.starts_like(target) {
            return spans.push(span);
        }
        while span.first <= span.last {
            let index = self.find_row(|row| get_end(row) < span.first);
            let range = self.get_range(index, span);
            let (inside, beyond) = target.split_range(range);
            spans.extend(inside);
            ranges.extend(beyond);
            span.first += range.count_dots();
            // The rows that follow in both tables with equal writers and counts move by one distance.
            let next_index = target.find_row(|row| row >> POSITION_BITS <= range.writer.run());
            let shift = target.count_dots_before_row(next_index).wrapping_sub(get_end(self.rows[index]));
            let pairs = self.rows[index + 1..].iter().zip(&target.rows[next_index..]);
            let is_shifted = |(row, other): &(&u64, &u64)| {
                row.wrapping_add_signed((shift as i32).into()) == **other && get_end(**row) <= span.last
            };
            let last = get_end(self.rows[index + pairs.take_while(is_shifted).count()]).min(span.last);
            if span.first <= last {
                spans.push(Span {
                    first: span.first.wrapping_add(shift),
                    last: last.wrapping_add(shift),
                    ..span
                });
                span.first = last + 1;
            }
        }
    }

    /// Whether the positions that both tables have are the same dots. They are, unless a restored disk, a clone or a
    /// writer without an ordinal has put dots between older ones.
    fn starts_like(self, other: Self) -> bool {
        let [shorter, longer] =
            if self.count_dots() <= other.count_dots() { [self, other] } else { [other, self] };
        let shared = Span { device: self.device, first: 1, last: shorter.count_dots() };
        [longer.hash, longer.previous_hash].contains(&shorter.hash)
            || longer.hash_span(shared) == *shorter.hash
    }

    /// The rows after inserting `added`, whose low bits are their writers' own counts.
    fn insert_rows(self, added: &mut Vec<u64>) -> Result<DeviceRows, DecodeError> {
        let mut hash = *self.hash;
        added.sort_unstable();
        let is_appended = self
            .rows
            .last()
            .zip(added.first())
            .is_none_or(|(last, first)| last >> POSITION_BITS <= first >> POSITION_BITS);
        let previous_hash = if is_appended { hash } else { 0 };
        // Of two rows of one writer, the later has the higher count.
        added.dedup_by(|later, earlier| {
            let is_same_writer = *later >> POSITION_BITS == *earlier >> POSITION_BITS;
            if is_same_writer {
                *earlier = *later;
            }
            is_same_writer
        });
        let (mut rows, mut copied_count, mut growth) =
            (Vec::with_capacity(self.rows.len() + added.len()), 0, 0);
        for &mut row in added {
            let writer = WriterId::from_run(self.device, row >> POSITION_BITS);
            let (offset, count) = self.locate_writer(writer);
            let range = DotRange { writer, first: count + 1, last: get_end(row) };
            if range.first > range.last {
                continue;
            }
            DecodeError::check_limit(
                "the number of a device's dots in the writer table",
                self.count_dots() + growth + range.count_dots(),
                MAX_POSITION,
            )?;
            let index = self.find_row(|row| row >> POSITION_BITS < writer.run());
            if copied_count < index {
                rows.extend(self.rows[copied_count..index].iter().map(|row| row + u64::from(growth)));
            }
            rows.push(create_row(writer, offset + growth + range.last));
            copied_count = index + usize::from(count > 0);
            growth += range.count_dots();
            hash = hash.wrapping_add(range.compute_hash());
        }
        rows.extend(self.rows[copied_count..].iter().map(|row| row + u64::from(growth)));
        let last_row = rows.last().copied().unwrap_or(0);
        Ok(DeviceRows {
            rows: rows.into(),
            dot_count: self.dot_count + growth,
            last_row,
            hash,
            previous_hash,
        })
    }

    /// The index of the first row for which `is_before` is false. Most searches end at the first or the last row.
    #[inline]
    fn find_row(self, is_before: impl Fn(u64) -> bool) -> usize {
        match self.rows {
            [.., last] if is_before(*last) => self.rows.len(),
            [.., previous, _] if is_before(*previous) => self.rows.len() - 1,
            [first, ..] if is_before(*first) => self.rows.partition_point(|&row| is_before(row)),
            _ => 0,
        }
    }

    #[inline]
    fn find_span_rows(self, span: Span) -> std::ops::Range<usize> {
        // Most spans start at the first row or end at the last, which takes no cache miss to tell.
        let find_row = |position: u32| self.find_row(|row| get_end(row) < position);
        let start = if span.first == 1 { 0 } else { find_row(span.first) };
        start..if span.last == self.dot_count { self.rows.len() } else { find_row(span.last) + 1 }
    }

    #[inline]
    fn count_dots_before_row(self, index: usize) -> u32 {
        index.checked_sub(1).map_or(0, |previous| get_end(self.rows[previous]))
    }

    /// The dots of the row at `index` that are within `span`.
    #[inline]
    fn get_range(self, index: usize, span: Span) -> DotRange {
        let (row, offset) = (self.rows[index], self.count_dots_before_row(index));
        DotRange {
            writer: WriterId::from_run(self.device, row >> POSITION_BITS),
            first: span.first.max(offset + 1) - offset,
            last: span.last.min(get_end(row)) - offset,
        }
    }
}

#[inline]
fn create_row(writer: WriterId, end: u32) -> u64 {
    writer.run() << POSITION_BITS | u64::from(end)
}

#[inline]
fn get_end(row: u64) -> u32 {
    row as u32 & MAX_POSITION
}
