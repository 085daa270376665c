//! The slices of many entries, grouped by board. Work that goes board by board keeps its tables in the CPU's cache.

use foldhash::HashMap;

use super::prefetch::prefetch_bytes;
use crate::{BoardId, Entry, Stamp};

/// One slice of an entry.
#[derive(Clone, Copy, Default)]
pub(crate) struct EntrySlice<'a> {
    /// The index of the entry among those of [`BoardSlices::new`].
    pub entry_index: usize,
    stamp_bits: u64,
    pub operations: &'a [u8],
}

/// See the module documentation.
pub(crate) struct BoardSlices<'a> {
    /// Ascending, each with its number of slices.
    boards: Vec<(BoardId, usize)>,
    slices: Vec<EntrySlice<'a>>,
}

impl EntrySlice<'_> {
    /// The stamp of the entry.
    #[inline]
    pub fn get_stamp(&self) -> Stamp {
        Stamp::from_bits(self.stamp_bits)
    }
}

impl<'a> BoardSlices<'a> {
    /// The slices of each board keep the order of `entries`.
    pub fn new(entries: &[&'a Entry]) -> Self {
        // By board: the number of its slices, and then the position of its next one.
        let mut positions = HashMap::<BoardId, usize>::default();
        for (board, _) in entries.iter().flat_map(|entry| entry.as_ref().slices()) {
            *positions.entry(board).or_default() += 1;
        }
        let mut boards = Vec::from_iter(positions.iter().map(|(board, count)| (*board, *count)));
        boards.sort_unstable();
        let mut end = 0;
        for &(board, count) in &boards {
            positions.insert(board, end);
            end += count;
        }
        let mut slices = vec![EntrySlice::default(); end];
        for (entry_index, entry) in entries.iter().enumerate() {
            for (board, operations) in entry.as_ref().slices() {
                let position = positions.entry(board).or_default();
                slices[*position] = EntrySlice { entry_index, stamp_bits: entry.stamp.to_bits(), operations };
                *position += 1;
            }
        }
        Self { boards, slices }
    }

    /// The number of all slices.
    pub fn count_slices(&self) -> usize {
        self.slices.len()
    }

    /// Each board, ascending, with its slices, which it prefetches. None is without a slice.
    pub fn list_boards(&self) -> impl Iterator<Item = (BoardId, &[EntrySlice<'a>])> {
        let mut remaining = &self.slices[..];
        self.boards.iter().map(move |&(board, count)| {
            let slices;
            (slices, remaining) = remaining.split_at(count);
            prefetch_bytes(slices.iter().map(|slice| slice.operations));
            (board, slices)
        })
    }
}
