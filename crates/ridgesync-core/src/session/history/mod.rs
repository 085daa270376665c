//! A part of the log in memory, indexed by board.
//!
//! A catch-up delivers about 4% of the entries that it spans, but needs the stamps and dependencies of all.
//! An archive therefore keeps one [`SharedHistory`] for all its sessions (journal/decisions/archive-planning.md).

mod headers;
mod segment;
mod shared;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use foldhash::HashSet;

pub use self::headers::EntryHeader;
use self::segment::{Piece, ReadOptions, Segment};
pub use self::shared::SharedHistory;
use crate::causality::{WriterIndices, reduce_heads};
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::{BoardId, Dot, DotSet, Stamp};

/// A segment that one response reads for itself keeps up to this many bytes of bodies.
const MAX_PRIVATE_BODY_BYTES: usize = 32 << 20;

/// The entries that one response is planned from.
#[derive(Debug, Default)]
pub struct History {
    /// Its segments have the stored entries among these, and can have others.
    dots: DotSet,
    /// No two have the same dot.
    segments: Vec<Segment>,
    /// The numbers by which the segments name writers.
    indices: Arc<Mutex<WriterIndices>>,
}

impl History {
    /// Reads only the entries of `dots` that have slices on the boards of `filter`, with those slices.
    pub fn read_scope(
        store: &dyn StoreReader,
        dots: &DotSet,
        filter: &BoardFilter,
    ) -> Result<Self, StoreError> {
        let indices = Arc::default();
        let options = ReadOptions { scope: Some(filter), max_body_bytes: MAX_PRIVATE_BODY_BYTES };
        let segment = Segment::read(store, dots, &indices, options, |_, board| filter.contains(board))?;
        Ok(Self { dots: dots.clone(), segments: vec![segment], indices })
    }

    /// Reads the stored entries of `dots` that are missing here, with the slices for which `is_kept` holds.
    pub fn read_missing(
        &mut self,
        store: &dyn StoreReader,
        dots: &DotSet,
        is_kept: impl FnMut(Dot, BoardId) -> bool,
    ) -> Result<(), StoreError> {
        let missing = dots.difference(&self.dots);
        if !missing.is_empty() {
            let options = ReadOptions { scope: None, max_body_bytes: MAX_PRIVATE_BODY_BYTES };
            self.segments.push(Segment::read(store, &missing, &self.indices, options, is_kept)?);
            self.dots.insert_all(&missing);
        }
        Ok(())
    }

    /// Adds to `boards` those outside `filter` that entries of `dots` touch, until it has more than `max_count`.
    pub fn collect_other_boards(
        &self,
        dots: &DotSet,
        filter: &BoardFilter,
        boards: &mut HashSet<BoardId>,
        max_count: usize,
    ) {
        let ranges = dots.list_ranges();
        for board in self.segments.iter().flat_map(|segment| segment.list_boards(&ranges)) {
            if !filter.contains(board) && boards.insert(board) && boards.len() > max_count {
                return;
            }
        }
    }

    /// The smallest vector that has the entries of `dots` that sort before `limit`.
    pub fn find_vector_before(&self, dots: &DotSet, limit: (Stamp, Dot)) -> DotSet {
        let ranges = dots.list_ranges();
        let mut pieces: Vec<Piece<'_>> =
            self.segments.iter().flat_map(|segment| segment.list_pieces(&ranges)).collect();
        pieces.sort_by_key(|piece| piece.range.first_dot());
        let writers = pieces.chunk_by(|left, right| left.range.writer == right.range.writer);
        DotSet::from_prefixes(writers.filter_map(|pieces| {
            // Written-off entries have no stamp, so a writer's stamps need not ascend.
            let keys = pieces.iter().flat_map(Piece::list_keys);
            keys.take_while(|key| *key < limit).last().map(|(_, dot)| dot)
        }))
    }

    /// Drops each writer of the vector `heads` whose last dot precedes another head, as far as the
    /// dependencies of the entries here show.
    pub fn reduce_heads(&self, heads: &DotSet) -> DotSet {
        let ranges = self.dots.list_ranges();
        let pieces = self.segments.iter().flat_map(|segment| segment.list_pieces(&ranges));
        let edges = pieces.map(|piece| piece.select_edges()).collect();
        // The lock is not held during the search.
        let positions = lock(&self.indices).find_positions(heads);
        reduce_heads(heads, positions, edges)
    }

    /// Releases all but the stamps.
    pub fn shrink_to_stamps(&mut self) {
        self.segments.iter_mut().for_each(Segment::shrink_to_stamps);
    }
}

/// A panic leaves each value of this module valid.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
