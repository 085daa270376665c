//! Slices from the log, grouped by board.

use std::ops::Range;

use crate::duplicates::Exclusion;
use crate::items::BoardState;
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::{BoardId, BoardSet, Dot, DotSet, EntryRef, Stamp};

/// Slices copied out of a log scan, to be applied board by board in stamp order, which is a causal order.
#[derive(Debug, Default)]
pub(crate) struct SliceBatch {
    /// The entries that have a slice in the batch.
    pub entries: Vec<(Stamp, Dot)>,
    /// Whether any of them has a request hash.
    pub has_request: bool,
    slices: Vec<Slice>,
    operations: Vec<u8>,
    dependencies: Vec<Dot>,
}

#[derive(Debug)]
struct Slice {
    board: BoardId,
    stamp: Stamp,
    dot: Dot,
    operations: Range<usize>,
    dependencies: Range<usize>,
}

impl SliceBatch {
    pub fn read(
        store: &dyn StoreReader,
        dots: &DotSet,
        filter: &BoardFilter,
        exclusion: Exclusion<'_>,
    ) -> Result<Self, StoreError> {
        let mut batch = Self::default();
        store.scan_dots(dots, &mut |entry| {
            batch.insert(entry, filter, exclusion);
        })?;
        batch.sort();
        Ok(batch)
    }

    /// Copies the slices of `entry` that pass `filter`, as `exclusion` leaves them, and returns whether there were any.
    #[inline]
    pub fn insert(&mut self, entry: EntryRef<'_>, filter: &BoardFilter, exclusion: Exclusion<'_>) -> bool {
        self.insert_matching(entry, |board| filter.contains(board), exclusion)
    }

    /// Like [`SliceBatch::insert`], for the boards for which `predicate` holds.
    #[inline]
    pub fn insert_matching(
        &mut self,
        entry: EntryRef<'_>,
        predicate: impl Fn(BoardId) -> bool,
        exclusion: Exclusion<'_>,
    ) -> bool {
        let (slice_count, dependency_start) = (self.slices.len(), self.dependencies.len());
        for (board, operations) in entry.slices().filter(|(board, _)| predicate(*board)) {
            if self.slices.len() == slice_count {
                self.entries.push((entry.stamp, entry.dot));
                self.has_request |= entry.request_hash().is_some();
                self.dependencies.extend(entry.dependencies());
            }
            let operations = exclusion.filter_slice(entry, board, operations);
            self.operations.extend_from_slice(&operations);
            self.slices.push(Slice {
                board,
                stamp: entry.stamp,
                dot: entry.dot,
                operations: self.operations.len() - operations.len()..self.operations.len(),
                dependencies: dependency_start..self.dependencies.len(),
            });
        }
        self.slices.len() > slice_count
    }

    /// Removes from `entries` those whose slices are all on `boards`.
    pub fn remove_entries_within(&mut self, boards: &BoardSet) {
        if !boards.is_empty() {
            let outside = self.slices.iter().filter(|slice| !boards.contains(slice.board));
            let kept: foldhash::HashSet<Dot> = outside.map(|slice| slice.dot).collect();
            self.entries.retain(|(_, dot)| kept.contains(dot));
        }
    }

    pub fn sort(&mut self) {
        self.slices.sort_unstable_by_key(|slice| (slice.board, slice.stamp, slice.dot));
    }

    pub fn list_boards(&self) -> impl Iterator<Item = BoardId> + '_ {
        self.slices.chunk_by(|left, right| left.board == right.board).map(|slices| slices[0].board)
    }

    /// The board of each slice whose author has not created that board.
    pub fn list_foreign_written_boards(&self) -> impl Iterator<Item = BoardId> + '_ {
        let is_foreign = |slice: &&Slice| slice.dot.writer.device() != slice.board.creator();
        self.slices.iter().filter(is_foreign).map(|slice| slice.board)
    }

    /// The slices on `board`, each with the stamp of its entry.
    pub fn list_slices(&self, board: BoardId) -> impl Iterator<Item = (Stamp, &[u8])> {
        self.find_slices(board).iter().map(|slice| (slice.stamp, &self.operations[slice.operations.clone()]))
    }

    /// Returns the bytes applied.
    pub fn apply_slices(&self, board: BoardId, slots: &mut BoardState) -> usize {
        let slices = self.find_slices(board);
        for slice in slices {
            slots.apply_slice(board, slice.stamp, &self.operations[slice.operations.clone()]);
        }
        slices.iter().map(|slice| slice.operations.len()).sum()
    }

    pub fn update_heads(&self, board: BoardId, heads: &mut DotSet) {
        let slices = self.find_slices(board);
        let dependencies = slices.iter().flat_map(|slice| &self.dependencies[slice.dependencies.clone()]);
        let dominated = DotSet::from_prefixes(dependencies.copied());
        let applied = DotSet::from_prefixes(slices.iter().map(|slice| slice.dot));
        *heads = heads.union(&applied).filter_ranges(|head| !dominated.contains(head.last_dot()));
    }

    fn find_slices(&self, board: BoardId) -> &[Slice] {
        let slices = &self.slices[self.slices.partition_point(|slice| slice.board < board)..];
        &slices[..slices.partition_point(|slice| slice.board == board)]
    }
}
