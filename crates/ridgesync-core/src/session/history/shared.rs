//! The segments that the sessions of an archive share. They change no result.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, TryLockError};

use super::segment::{ReadOptions, Segment, list_overlaps};
use super::{History, lock};
use crate::causality::WriterIndices;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, DotRange, DotSet};

/// Segments within this factor of each other's size are merged once there are this many.
const MERGE_FACTOR: usize = 16;

/// The bodies of one segment take at most one part in this many of the memory.
const BODY_DIVISOR: usize = 4;

/// Its limits.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// About five days of the reference fleet with their bodies, or two days of ten times that fleet without.
    pub max_bytes: usize,
    /// The entries of one segment.
    pub max_entry_count: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_bytes: 448 << 20, max_entry_count: 1 << 16 }
    }
}

/// Whole entries with every slice. Concurrent calls read different segments.
#[derive(Debug, Default)]
pub struct SharedHistory {
    limits: Limits,
    directory: Mutex<Directory>,
}

#[derive(Debug, Default)]
struct Directory {
    records: Vec<Record>,
    /// The dots of all `records`.
    dots: DotSet,
    indices: Arc<Mutex<WriterIndices>>,
    /// The store's removal count for which the segments are valid.
    removal_count: u64,
    load_count: u64,
}

#[derive(Debug)]
struct Record {
    cell: Arc<SegmentCell>,
    /// The `load_count` of the last load that has needed it.
    last_use: u64,
    /// `None` until the segment has been read. Until then its lock can be held for long.
    byte_count: Option<usize>,
}

/// A segment that the first session to need it reads.
#[derive(Debug)]
struct SegmentCell {
    ranges: Vec<DotRange>,
    entry_count: usize,
    segment: Mutex<Option<Segment>>,
}

impl SharedHistory {
    #[cfg(test)]
    pub fn with_limits(limits: Limits) -> Self {
        Self { limits, directory: Mutex::default() }
    }

    #[cfg(test)]
    pub fn count_bytes(&self) -> usize {
        lock(&self.directory).count_bytes()
    }

    /// A history with the whole entries among `dots`. The caller must discard it if `store` has removed entries since `state`.
    pub fn load(&self, state: &State, store: &dyn StoreReader, dots: &DotSet) -> Result<History, StoreError> {
        let dots = dots.intersection(state.whole());
        let (cells, indices) = {
            let (mut directory, removal_count) = (lock(&self.directory), state.log().removal_count());
            if directory.removal_count != removal_count {
                *directory = Directory { removal_count, ..Directory::default() };
            }
            (directory.list_cells(&dots, self.limits.max_entry_count), directory.indices.clone())
        };
        // The first pass skips the segments that other sessions are reading, and the second waits for them.
        for is_waiting in [false, true] {
            cells.iter().try_for_each(|cell| self.fill_cell(cell, store, &indices, is_waiting))?;
        }
        let get_segment =
            |cell: &Arc<SegmentCell>| lock(&cell.segment).clone().expect("fill_cell has read it");
        Ok(History { dots, segments: cells.iter().map(get_segment).collect(), indices })
    }

    /// The share of the loaded slices that are on `boards`. `None` until at least half of the entries have been read.
    pub fn measure_share(&self, boards: Vec<BoardId>) -> Option<f64> {
        let directory = lock(&self.directory);
        let filled = Vec::from_iter(directory.records.iter().filter(|record| record.byte_count.is_some()));
        let entry_count: usize = filled.iter().map(|record| record.cell.entry_count).sum();
        if 2 * entry_count as u64 <= directory.dots.count_dots() {
            return None;
        }
        let segments = Vec::from_iter(filled.iter().filter_map(|record| lock(&record.cell.segment).clone()));
        drop(directory);
        let counts = segments.iter().map(|segment| segment.count_slices(&boards));
        let (count, total_count) = counts.fold((0, 0), |sums, counts| (sums.0 + counts.0, sums.1 + counts.1));
        Some(count as f64 / total_count.max(1) as f64)
    }

    fn fill_cell(
        &self,
        cell: &Arc<SegmentCell>,
        store: &dyn StoreReader,
        indices: &Mutex<WriterIndices>,
        is_waiting: bool,
    ) -> Result<(), StoreError> {
        if !is_waiting && matches!(cell.segment.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(());
        }
        let mut segment = lock(&cell.segment);
        if segment.is_some() {
            return Ok(());
        }
        let options = ReadOptions { scope: None, max_body_bytes: self.limits.max_bytes / BODY_DIVISOR };
        let result = Segment::read(store, &cell.collect_dots(), indices, options, |_, _| true);
        let result = result.map(|read| segment.insert(read).count_bytes());
        drop(segment);
        let mut directory = lock(&self.directory);
        let index = directory.records.iter().position(|record| Arc::ptr_eq(&record.cell, cell));
        match (index, &result) {
            (Some(index), Ok(byte_count)) => {
                directory.records[index].byte_count = Some(*byte_count);
                let last_use = directory.records[index].last_use;
                directory.limit_memory(self.limits.max_bytes, last_use);
            }
            // A later request may not need the damaged entry.
            (Some(index), Err(_)) => directory.remove_record(index),
            (None, _) => {}
        }
        result.map(drop)
    }
}

impl Directory {
    /// The cells that have `dots`, of which it adds the missing ones.
    fn list_cells(&mut self, dots: &DotSet, max_entry_count: u32) -> Vec<Arc<SegmentCell>> {
        self.load_count += 1;
        let missing = dots.difference(&self.dots);
        if let Some(first_dot) = missing.iter().next() {
            self.dots.insert_all(&missing);
            missing.split_ranges(first_dot, max_entry_count).for_each(|ranges| self.add_record(ranges));
            self.merge_records(max_entry_count as usize);
        }
        let (ranges, mut cells) = (dots.list_ranges(), Vec::new());
        for Record { cell, last_use, .. } in &mut self.records {
            if list_overlaps(&cell.ranges, |range| *range, &ranges).next().is_some() {
                *last_use = self.load_count;
                cells.push(cell.clone());
            }
        }
        cells
    }

    fn add_record(&mut self, ranges: Vec<DotRange>) {
        let entry_count = ranges.iter().map(|range| range.count_dots() as usize).sum();
        let cell = Arc::new(SegmentCell { ranges, entry_count, segment: Mutex::default() });
        self.records.push(Record { cell, last_use: self.load_count, byte_count: None });
    }

    fn remove_record(&mut self, index: usize) {
        self.dots = self.dots.difference(&self.records.remove(index).cell.collect_dots());
    }

    /// Replaces each [`MERGE_FACTOR`] short segments of about equal length by one that is read anew. So the number of
    /// segments, and the number of times that an entry is read, are logarithmic in `max_entry_count`.
    fn merge_records(&mut self, max_entry_count: usize) {
        let get_tier = |record: &Record| {
            let entry_count = record.cell.entry_count;
            (entry_count < max_entry_count / MERGE_FACTOR).then(|| entry_count.ilog(MERGE_FACTOR))
        };
        let mut counts = BTreeMap::<u32, usize>::new();
        self.records.iter().filter_map(get_tier).for_each(|tier| *counts.entry(tier).or_default() += 1);
        for (tier, _) in counts.into_iter().filter(|(_, count)| *count >= MERGE_FACTOR) {
            let merged = Vec::from_iter(self.records.extract_if(.., |record| get_tier(record) == Some(tier)));
            let dots: DotSet = merged.iter().flat_map(|record| record.cell.ranges.iter().copied()).collect();
            self.add_record(dots.ranges().collect());
        }
    }

    /// Frees memory down to `max_bytes`: first the segments whose last use precedes `last_use`, then bodies, then any.
    fn limit_memory(&mut self, max_bytes: usize, last_use: u64) {
        while self.count_bytes() > max_bytes {
            let filled = (0..self.records.len()).filter(|&index| self.records[index].byte_count.is_some());
            let oldest = filled.min_by_key(|&index| self.records[index].last_use);
            let oldest = oldest.expect("only a filled record has bytes");
            if self.records[oldest].last_use < last_use || !self.records.iter_mut().any(Record::drop_bodies) {
                self.remove_record(oldest);
            }
        }
    }

    fn count_bytes(&self) -> usize {
        self.records.iter().filter_map(|record| record.byte_count).sum()
    }
}

impl Record {
    /// Returns whether it had any.
    fn drop_bodies(&mut self) -> bool {
        let mut segment = self.byte_count.map(|_| lock(&self.cell.segment));
        let Some(segment) = segment.as_mut().and_then(|segment| segment.as_mut()) else { return false };
        let had_bodies = segment.drop_bodies();
        self.byte_count = Some(segment.count_bytes());
        had_bodies
    }
}

impl SegmentCell {
    fn collect_dots(&self) -> DotSet {
        self.ranges.iter().copied().collect()
    }
}
