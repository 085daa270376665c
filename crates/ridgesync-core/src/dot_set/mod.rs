//! Exact sets of dots. A version vector is a set whose ranges all start at 1.
//!
//! Each restart adds a writer to every cut for good. So the finished writers are kept once, in a shared `table`, and
//! a set has one span of table positions for each run of a device's dots, and plain ranges only for the dots that
//! the table lacks. The size of a cut, and the time of a set operation, then follow the number of devices.

mod cut;
mod device_counts;
mod device_part;
mod range;
mod stored;
mod table;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::fmt;
use std::iter::from_fn;
use std::ops::Range;

pub use self::cut::Cut;
pub use self::device_counts::DeviceCounts;
pub(crate) use self::device_part::DevicePart;
pub use self::range::DotRange;
pub(crate) use self::stored::TableExtension;
use self::table::Span;
pub(crate) use self::table::WriterTable;
use crate::types::range_list::{RangeList, count_members, split_while};
use crate::{DeviceId, Dot, WriterId};

/// The length of [`DotSet::compute_bucket_hashes`].
pub const BUCKET_COUNT: usize = 256;

/// The index of `device` in [`DotSet::compute_bucket_hashes`].
pub fn get_bucket(device: DeviceId) -> usize {
    device.0 as usize % BUCKET_COUNT
}

/// A set of dots. Cloning is O(1). For a replica's cuts and the sets derived from them, a method is O(devices),
/// unless it visits each range.
#[derive(Clone, Default)]
pub struct DotSet {
    /// Empty if `spans` is, so that a set of recent dots keeps no table alive.
    table: WriterTable,
    /// The dots that `table` has.
    spans: RangeList<Span>,
    /// The other dots.
    plain: RangeList<DotRange>,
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

    /// The ranges: ascending, and neither overlapping nor adjacent. A cut has one for each writer.
    pub fn ranges(&self) -> impl Iterator<Item = DotRange> + Clone + '_ {
        let is_plain = self.spans.is_empty();
        let mut plain = self.plain.iter().copied();
        let mut merged = self.devices().flat_map(DevicePart::ranges);
        from_fn(move || if is_plain { plain.next() } else { merged.next() })
    }

    /// [`DotSet::ranges`] as a slice.
    pub fn list_ranges(&self) -> Cow<'_, [DotRange]> {
        if self.spans.is_empty() { Cow::Borrowed(&self.plain) } else { self.ranges().collect() }
    }

    /// Every dot, ascending.
    pub fn iter(&self) -> impl Iterator<Item = Dot> + '_ {
        let list_dots = |range: DotRange| {
            (range.first..=range.last).map(move |sequence| Dot::new(range.writer, sequence))
        };
        self.ranges().flat_map(list_dots)
    }

    /// The highest dot of each range.
    pub fn last_dots(&self) -> impl Iterator<Item = Dot> + '_ {
        self.ranges().map(DotRange::last_dot)
    }

    /// The ranges from `first_dot` on, in groups of `dot_count` dots. The last group can have fewer.
    pub fn split_ranges(&self, first_dot: Dot, dot_count: u32) -> impl Iterator<Item = Vec<DotRange>> + '_ {
        let parts = self.list_parts_from(first_dot.writer.device());
        let mut ranges =
            parts.flat_map(DevicePart::ranges).skip_while(move |range| range.last_dot() < first_dot);
        let clip = |range: DotRange| DotRange { first: range.first_dot().max(first_dot).sequence, ..range };
        let mut remainder = ranges.next().map(clip);
        from_fn(move || {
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

    /// Whether the set has no dot.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty() && self.plain.is_empty()
    }

    /// Whether every range starts at 1.
    pub fn is_vector(&self) -> bool {
        // Most cuts need no look-up in the table.
        (self.spans.iter().all(|span| span.first == 1) && self.plain.iter().all(|range| range.first == 1))
            || self.devices().all(DevicePart::is_vector)
    }

    /// The number of dots.
    pub fn count_dots(&self) -> u64 {
        self.spans.count_members() + self.plain.count_members()
    }

    /// The number of ranges.
    pub fn count_ranges(&self) -> usize {
        if self.spans.is_empty() {
            self.plain.len()
        } else {
            self.devices().map(DevicePart::count_ranges).sum()
        }
    }

    /// At most [`DotSet::count_ranges`], in constant time.
    pub(crate) fn get_min_range_count(&self) -> usize {
        self.spans.len().max(self.plain.len())
    }

    /// The number of devices that have a dot.
    pub fn count_devices(&self) -> usize {
        self.list_device_ranges(DeviceId(0)).count()
    }

    /// The number of dots of each device.
    pub fn count_by_device(&self) -> DeviceCounts {
        let devices = self.list_device_ranges(DeviceId(0));
        devices.map(|(device, spans, plain)| (device, count_members(spans) + count_members(plain))).collect()
    }

    /// The number of ranges of each device that has a dot, ascending by device.
    pub fn count_ranges_by_device(&self) -> impl Iterator<Item = (DeviceId, usize)> + '_ {
        self.devices().map(|part| (part.device(), part.count_ranges()))
    }

    /// The bytes that the set allocates besides the shared table.
    pub fn get_memory_usage(&self) -> usize {
        size_of_val(&*self.spans) + size_of_val(&*self.plain)
    }

    /// A hash that depends only on the dots, and is equal on every device.
    pub fn compute_hash(&self) -> u128 {
        self.devices().map(DevicePart::compute_hash).fold(0, u128::wrapping_add)
    }

    /// [`DotSet::compute_hash`] of the devices in each of [`BUCKET_COUNT`] buckets.
    pub fn compute_bucket_hashes(&self) -> Vec<u128> {
        let mut hashes = vec![0u128; BUCKET_COUNT];
        for part in self.devices() {
            let hash = &mut hashes[get_bucket(part.device())];
            *hash = hash.wrapping_add(part.compute_hash());
        }
        hashes
    }

    /// The range that contains `dot`.
    #[inline]
    pub fn find_range(&self, dot: Dot) -> Option<DotRange> {
        if self.spans.is_empty() {
            self.plain.find_including(dot.into())
        } else {
            self.get_device(dot.writer.device()).find_range(dot)
        }
    }

    /// Whether `dot` is in the set.
    #[inline]
    pub fn contains(&self, dot: Dot) -> bool {
        match self.table.get_device(dot.writer.device()).split_range(dot.into()) {
            (Some(span), _) => dot.sequence > 0 && self.spans.find_including(span).is_some(),
            (None, _) => self.plain.find_including(dot.into()).is_some(),
        }
    }

    /// The largest `n` such that the dots 1 to `n` of `writer` are in the set.
    #[inline]
    pub fn get_prefix_length(&self, writer: WriterId) -> u32 {
        self.find_range(Dot::new(writer, 1)).map_or(0, |range| range.last)
    }

    /// Whether every dot is also in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        let (_, [left, right]) = self.convert_to_common_table(other);
        left.plain.is_subset(&right.plain) && left.spans.is_subset(&right.spans)
    }

    /// The dots in either set.
    pub fn union(&self, other: &Self) -> Self {
        let (table, [left, right]) = self.convert_to_common_table(other);
        Self::from_parts(table, left.spans.union(&right.spans), left.plain.union(&right.plain))
    }

    /// Adds the dots of `other`, and returns whether any was new.
    pub fn insert_all(&mut self, other: &Self) -> bool {
        let has_new_dots = !other.is_subset(self);
        if has_new_dots {
            *self = self.union(other);
        }
        has_new_dots
    }

    /// The dots in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        let (table, [left, right]) = self.convert_to_common_table(other);
        Self::from_parts(table, left.spans.intersection(&right.spans), left.plain.intersection(&right.plain))
    }

    /// The dots that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        let (table, [left, right]) = self.convert_to_common_table(other);
        Self::from_parts(table, left.spans.difference(&right.spans), left.plain.difference(&right.plain))
    }

    /// The dots that are in exactly one of both sets.
    pub fn symmetric_difference(&self, other: &Self) -> Self {
        self.difference(other).union(&other.difference(self))
    }

    /// The ranges for which `predicate` holds. It visits each range.
    pub fn filter_ranges(&self, predicate: impl FnMut(&DotRange) -> bool) -> Self {
        if self.spans.is_empty() {
            return Self { plain: self.plain.filter(predicate), ..Self::new() };
        }
        Self::from_iter(self.ranges().filter(predicate)).share_table(self)
    }

    /// The dots of the devices for which `predicate` holds.
    pub fn filter_devices(&self, predicate: impl Fn(DeviceId) -> bool) -> Self {
        let spans = self.spans.filter(|span| predicate(span.device));
        Self::from_parts(&self.table, spans, self.plain.filter(|range| predicate(range.writer.device())))
    }

    /// The dots of `device`, in time that follows its share of the set.
    pub fn select_device(&self, device: DeviceId) -> Self {
        let DevicePart { spans, plain, .. } = self.get_device(device);
        Self::from_parts(&self.table, spans.iter().copied().collect(), plain.iter().copied().collect())
    }

    /// The lowest dots of each device, at most as many as `counts` has for it. Writers with ordinals sort by age.
    pub fn select_prefix(&self, counts: &DeviceCounts) -> Self {
        self.select_ranks(
            counts.iter().map(|(device, count)| (device, std::array::from_fn::<_, 1, _>(|_| 0..count))),
        )
    }

    /// An equal set that uses the writer table of `other`, if `other` has one. A set that is kept for long would
    /// otherwise keep its own table alive after the replica has replaced it.
    pub fn share_table(&self, other: &Self) -> Self {
        if other.spans.is_empty() { self.clone() } else { self.convert_to(&other.table).into_owned() }
    }

    /// The part of each device that has a dot, ascending.
    pub(crate) fn devices(&self) -> impl Iterator<Item = DevicePart<'_>> + Clone {
        self.list_parts_from(DeviceId(0))
    }

    /// The part of `device`, which can be empty.
    pub(crate) fn get_device(&self, device: DeviceId) -> DevicePart<'_> {
        let (mut spans, mut plain) = self.skip_to_device(device);
        self.create_part(split_device(device, &mut spans, &mut plain))
    }

    /// A faster [`DotSet::get_device`] for strictly ascending devices.
    pub(crate) fn create_device_cursor<'a>(&'a self) -> impl FnMut(DeviceId) -> DevicePart<'a> {
        let (mut spans, mut plain) = (&self.spans[..], &self.plain[..]);
        move |device| {
            split_while(&mut spans, |span| span.device < device);
            split_while(&mut plain, |range| range.writer.device() < device);
            self.create_part(split_device(device, &mut spans, &mut plain))
        }
    }

    /// For each device of `subset`, ascending, the ranks of its dots among this set's dots of that device.
    pub(crate) fn find_ranks(&self, subset: &Self) -> Vec<(DeviceId, Vec<Range<u64>>)> {
        let subset = subset.convert_to(&self.table);
        let mut get_part = self.create_device_cursor();
        subset.devices().map(|part| (part.device(), get_part(part.device()).find_ranks(part))).collect()
    }

    /// Reverses [`DotSet::find_ranks`]. The devices must be strictly ascending. Ranks beyond a device's dots select nothing.
    pub(crate) fn select_ranks(
        &self,
        ranks: impl Iterator<Item = (DeviceId, impl AsRef<[Range<u64>]>)>,
    ) -> Self {
        let (mut spans, mut plain, mut get_part) = (Vec::new(), Vec::new(), self.create_device_cursor());
        for (device, ranks) in ranks {
            get_part(device).select_ranks(ranks.as_ref(), &mut spans, &mut plain);
        }
        Self::from_parts(&self.table, spans.into_iter().collect(), plain.into_iter().collect())
    }

    /// Like [`DotSet::share_table`], in place and for any `table`.
    pub(crate) fn use_table(&mut self, table: &WriterTable) {
        if let Cow::Owned(converted) = self.convert_to(table) {
            *self = converted;
        }
    }

    /// An equal set whose spans are positions in `table`.
    pub(crate) fn convert_to(&self, table: &WriterTable) -> Cow<'_, Self> {
        if self.table.is_same(table) || self.is_empty() {
            return Cow::Borrowed(self);
        }
        if self.table.get_hash() == table.get_hash() {
            return Cow::Owned(Self { table: table.clone(), ..self.clone() });
        }
        let mut spans = Vec::with_capacity(self.plain.len().max(self.spans.len()));
        let mut plain = Vec::with_capacity(self.plain.len());
        for ranges in self.plain.chunk_by(|left, right| left.writer.device() == right.writer.device()) {
            let target = table.get_device(ranges[0].writer.device());
            for (inside, beyond) in ranges.iter().map(|&range| target.split_range(range)) {
                spans.extend(inside);
                plain.extend(beyond);
            }
        }
        let located = if spans.is_empty() {
            Self { plain: self.plain.clone(), ..Self::new() }
        } else {
            Self::from_parts(table, spans.drain(..).collect(), plain.iter().copied().collect())
        };
        plain.clear();
        for &span in self.spans.iter() {
            let [source, target] = [&self.table, table].map(|table| table.get_device(span.device));
            source.translate_span(span, target, &mut spans, &mut plain);
        }
        let spans = located.spans.union(&spans.into_iter().collect());
        Cow::Owned(Self::from_parts(table, spans, located.plain.union(&plain.into_iter().collect())))
    }

    /// Converts both sets to the larger of their tables, which is usually the later one.
    #[inline]
    fn convert_to_common_table<'a>(&'a self, other: &'a Self) -> (&'a WriterTable, [Cow<'a, Self>; 2]) {
        let table =
            if other.table.count_dots() > self.table.count_dots() { &other.table } else { &self.table };
        (table, [self.convert_to(table), other.convert_to(table)])
    }

    fn from_parts(table: &WriterTable, spans: RangeList<Span>, plain: RangeList<DotRange>) -> Self {
        Self { table: if spans.is_empty() { WriterTable::default() } else { table.clone() }, spans, plain }
    }

    fn list_parts_from(&self, first_device: DeviceId) -> impl Iterator<Item = DevicePart<'_>> + Clone {
        self.list_device_ranges(first_device).map(|ranges| self.create_part(ranges))
    }

    /// It needs no look-up in the table.
    fn list_device_ranges(&self, first_device: DeviceId) -> impl Iterator<Item = DeviceRanges<'_>> + Clone {
        let (mut spans, mut plain) = self.skip_to_device(first_device);
        from_fn(move || {
            let in_plain = plain.first().map(|range| range.writer.device());
            let device = spans.first().map(|span| span.device).into_iter().chain(in_plain).min()?;
            Some(split_device(device, &mut spans, &mut plain))
        })
    }

    #[inline]
    fn skip_to_device(&self, device: DeviceId) -> (&[Span], &[DotRange]) {
        let spans = &self.spans[self.spans.partition_point(|span| span.device < device)..];
        (spans, &self.plain[self.plain.partition_point(|range| range.writer.device() < device)..])
    }

    #[inline]
    fn create_part<'a>(&'a self, (device, spans, plain): DeviceRanges<'a>) -> DevicePart<'a> {
        DevicePart { table: self.table.get_device(device), spans, plain }
    }
}

/// A device with its spans and its plain ranges.
type DeviceRanges<'a> = (DeviceId, &'a [Span], &'a [DotRange]);

/// Splits those of `device` off the start of `spans` and `plain`.
#[inline]
fn split_device<'a>(
    device: DeviceId,
    spans: &mut &'a [Span],
    plain: &mut &'a [DotRange],
) -> DeviceRanges<'a> {
    let spans = split_while(spans, |span| span.device == device);
    (device, spans, split_while(plain, |range| range.writer.device() == device))
}

/// Accepts ranges in any order, and ignores those that are not valid.
impl<Range: Into<DotRange>> FromIterator<Range> for DotSet {
    fn from_iter<Ranges: IntoIterator<Item = Range>>(ranges: Ranges) -> Self {
        Self {
            plain: ranges.into_iter().map(Into::into).filter(|range| range.is_valid()).collect(),
            ..Self::new()
        }
    }
}

impl PartialEq for DotSet {
    fn eq(&self, other: &Self) -> bool {
        let (_, [left, right]) = self.convert_to_common_table(other);
        left.plain == right.plain && left.spans == right.spans
    }
}

impl Eq for DotSet {}

impl std::hash::Hash for DotSet {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write_u128(self.compute_hash());
    }
}

impl fmt::Debug for DotSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.ranges()).finish()
    }
}
