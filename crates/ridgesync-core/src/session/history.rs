//! A part of the log in memory, in the columns that planning a response reads.
//!
//! A catch-up delivers about 4% of the entries that it spans, but needs the stamps and dependencies of all.
//! An archive therefore keeps one [`History`] for all its sessions (journal/archive-planning.md).

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;

use crate::board_set::BoardFilter;
use crate::causality::{Edge, WriterIndices, push_edges, reduce_heads};
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::varint::{Reader, write_prefixed};
use crate::{BoardId, Dot, DotRange, DotSet, Entry, EntryRef, Stamp, WriterId};

/// The memory of the shared history: about five days of the reference fleet.
const MAX_SHARED_BYTES: usize = 448 << 20;

/// One part in this many of that memory is reserved for new entries. No writer's entries are read into more.
const RESERVE_DIVISOR: usize = 8;

const NO_LIMITS: (usize, usize) = (usize::MAX, usize::MAX);

/// Bodies are aligned to this length, so that 32-bit offsets cover 32 GiB for each writer.
const WORD_LENGTH: usize = 8;

/// Cloning costs one reference count per writer.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// For each author and each writer that a dependency names, its index in `runs`.
    indices: Arc<WriterIndices>,
    runs: Vec<Option<Arc<Run>>>,
}

/// The entries of one writer. Each list ascends by sequence number.
#[derive(Clone, Debug, Default)]
struct Run {
    /// From its first entry to its last, once it is part of a history.
    range: Option<DotRange>,
    stamps: Vec<(u32, Stamp)>,
    edges: Vec<Edge>,
    slices: Vec<Slice>,
    bodies: Bodies,
}

/// The length-prefixed bodies of trimmed entries. Selected entries share this memory.
#[derive(Clone, Debug, Default)]
struct Bodies(Arc<Vec<u8>>);

impl AsRef<[u8]> for Bodies {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Clone, Copy, Debug)]
struct Slice {
    board: BoardId,
    sequence: u32,
    /// The start of its entry in `Run::bodies`, in units of `WORD_LENGTH`.
    word_offset: u32,
}

impl History {
    /// Reads only the entries of `dots` that have slices on the boards of `filter`, with those slices.
    pub fn read_scope(
        store: &dyn StoreReader,
        dots: &DotSet,
        filter: &BoardFilter,
    ) -> Result<Self, StoreError> {
        let mut history = Self::default();
        history.read_runs(store, dots, Some(filter), |_, board| filter.contains(board), NO_LIMITS)?;
        Ok(history)
    }

    /// Reads the stored entries of each writer of `dots` of which some are missing here, with the slices for
    /// which `is_kept` holds.
    pub fn read_missing(
        &mut self,
        store: &dyn StoreReader,
        dots: &DotSet,
        is_kept: impl FnMut(Dot, BoardId) -> bool,
    ) -> Result<(), StoreError> {
        let writers: HashSet<WriterId> =
            dots.difference(&self.collect_dots()).ranges().map(|range| range.writer).collect();
        for index in writers.iter().filter_map(|writer| self.indices.get_index(*writer)) {
            self.runs[index] = None;
        }
        let missing = dots.filter_ranges(|range| writers.contains(&range.writer));
        self.read_runs(store, &missing, None, is_kept, NO_LIMITS)
    }

    /// The entries of `dots` that have slices on the boards of `filter`, trimmed to those, ascending by dot.
    /// An entry is copied only if it has a slice here outside `filter`.
    pub fn select_entries(&self, dots: &DotSet, filter: &BoardFilter) -> Vec<Entry> {
        let (mut entries, mut hits, mut located, mut buffer) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (range, run) in self.list_runs(dots) {
            hits.extend(run.list_slices(range).filter(|slice| filter.contains(slice.board)).copied());
            hits.dedup_by_key(|slice| slice.sequence);
            // This pass has the cache misses. It does little else, so that they overlap.
            located.extend(hits.drain(..).map(|slice| run.get_entry(range.writer, slice)));
            let mut bodies = None;
            entries.extend(located.drain(..).map(|entry| {
                if entry.slices().all(|(board, _)| filter.contains(board)) {
                    let bodies = bodies.get_or_insert_with(|| Bytes::from_owner(run.bodies.clone()));
                    Entry { dot: entry.dot, stamp: entry.stamp, body: bodies.slice_ref(entry.body) }
                } else {
                    entry.trim_into(&mut buffer, |board| filter.contains(board)).to_entry()
                }
            }));
        }
        entries
    }

    /// Adds to `boards` those outside `filter` that entries of `dots` touch, until it has more than `max_count`.
    pub fn collect_other_boards(
        &self,
        dots: &DotSet,
        filter: &BoardFilter,
        boards: &mut HashSet<BoardId>,
        max_count: usize,
    ) {
        for slice in self.list_runs(dots).flat_map(|(range, run)| run.list_slices(range)) {
            if !filter.contains(slice.board) && boards.insert(slice.board) && boards.len() > max_count {
                return;
            }
        }
    }

    /// The smallest vector that has the entries of `dots` that sort before `limit`.
    pub fn find_vector_before(&self, dots: &DotSet, limit: (Stamp, Dot)) -> DotSet {
        DotSet::from_prefixes(self.list_runs(dots).filter_map(|(range, run)| {
            // Written-off entries have no stamp, so a writer's stamps need not ascend.
            let keys = run.select_stamps(range).iter();
            let keys = keys.map(|&(sequence, stamp)| (stamp, Dot::new(range.writer, sequence)));
            keys.take_while(|key| *key < limit).last().map(|(_, dot)| dot)
        }))
    }

    /// Drops each writer of the vector `heads` whose last dot precedes another head, as far as the
    /// dependencies of the entries outside the cut `base` show.
    pub fn reduce_heads(&self, heads: &DotSet, base: &DotSet) -> DotSet {
        let edges = self.runs.iter().map(|run| run.as_ref().map_or(&[][..], |run| &run.edges)).collect();
        reduce_heads(heads, base, &self.indices, edges)
    }

    /// Frees all but the stamps, unless another history or a selected entry shares them.
    pub fn shrink_to_stamps(&mut self) {
        for run in self.runs.iter_mut().flatten().filter_map(Arc::get_mut) {
            *run = Run { stamps: std::mem::take(&mut run.stamps), ..Run::default() };
        }
    }

    /// For each writer, the range from its first entry here to its last.
    fn collect_dots(&self) -> DotSet {
        self.runs.iter().flatten().filter_map(|run| run.range).collect()
    }

    fn count_bytes(&self) -> usize {
        self.runs.iter().flatten().map(|run| run.count_bytes()).sum()
    }

    fn list_runs<'a>(&'a self, dots: &'a DotSet) -> impl Iterator<Item = (DotRange, &'a Run)> {
        let get_run = |range: &DotRange| self.runs[self.indices.get_index(range.writer)?].as_deref();
        dots.ranges().filter_map(move |range| Some((range, get_run(&range)?)))
    }

    /// Adds the entries of `dots`, or only those on `scope`. They extend a writer's run if they follow it, and
    /// replace it otherwise.
    /// A writer is left out if its entries exceed `max_run_bytes`, or what remains of `max_bytes`.
    fn read_runs(
        &mut self,
        store: &dyn StoreReader,
        dots: &DotSet,
        scope: Option<&BoardFilter>,
        mut is_kept: impl FnMut(Dot, BoardId) -> bool,
        (mut max_bytes, max_run_bytes): (usize, usize),
    ) -> Result<(), StoreError> {
        let (indices, runs) = (Arc::make_mut(&mut self.indices), &mut self.runs);
        let (mut run, mut author, mut is_left_out) = (Run::default(), WriterId::default(), false);
        let mut buffer = Vec::new();
        let result = store.scan_dots(dots, &mut |entry| {
            if scope.is_some_and(|scope| !scope.is_touched_by(entry)) {
                return;
            }
            if entry.dot.writer != author {
                max_bytes -= run.count_bytes();
                run.move_into(runs, indices.assign_index(author), author);
                (author, is_left_out) = (entry.dot.writer, false);
            }
            if !is_left_out {
                run.push(entry, indices, &mut buffer, |board| is_kept(entry.dot, board));
                if run.count_bytes() > max_bytes.min(max_run_bytes) {
                    (run, is_left_out) = (Run::default(), true);
                }
            }
        });
        run.move_into(runs, indices.assign_index(author), author);
        runs.resize(indices.count_writers(), None);
        result
    }
}

impl Run {
    #[inline]
    fn push(
        &mut self,
        entry: EntryRef<'_>,
        indices: &mut WriterIndices,
        buffer: &mut Vec<u8>,
        mut is_kept: impl FnMut(BoardId) -> bool,
    ) {
        let sequence = entry.dot.sequence;
        self.stamps.push((sequence, entry.stamp));
        push_edges(&mut self.edges, entry, indices);
        let (slice_count, word_offset) = (self.slices.len(), count_words(&self.bodies));
        let trimmed = entry.trim_into(buffer, |board| {
            let is_kept = is_kept(board);
            self.slices.extend(is_kept.then_some(Slice { board, sequence, word_offset }));
            is_kept
        });
        if self.slices.len() > slice_count {
            let bodies = Arc::make_mut(&mut self.bodies.0);
            write_prefixed(bodies, trimmed.body);
            bodies.resize(bodies.len().next_multiple_of(WORD_LENGTH), 0);
        }
    }

    /// Moves the entries to `runs[index]`, and keeps the capacity for the next writer.
    fn move_into(&mut self, runs: &mut Vec<Option<Arc<Self>>>, index: u32, writer: WriterId) {
        let Some((&(first, _), &(last, _))) = self.stamps.first().zip(self.stamps.last()) else { return };
        runs.resize(runs.len().max(index as usize + 1), None);
        let target = &mut runs[index as usize];
        target.take_if(|run| run.stamps.last().is_some_and(|(last, _)| *last >= first));
        let target = Arc::make_mut(target.get_or_insert_default());
        target.range =
            Some(DotRange { writer, first: target.range.map_or(first, |range| range.first), last });
        let word_count = count_words(&target.bodies);
        self.slices.iter_mut().for_each(|slice| slice.word_offset += word_count);
        append_exact(&mut target.stamps, &mut self.stamps);
        append_exact(&mut target.edges, &mut self.edges);
        append_exact(&mut target.slices, &mut self.slices);
        append_exact(Arc::make_mut(&mut target.bodies.0), Arc::make_mut(&mut self.bodies.0));
    }

    fn select_stamps(&self, range: DotRange) -> &[(u32, Stamp)] {
        select_range(&self.stamps, range, |(sequence, _)| *sequence)
    }

    #[inline]
    fn get_stamp(&self, sequence: u32) -> Stamp {
        // Only a tablet's runs have holes.
        let row = self.stamps.get((sequence - self.stamps[0].0) as usize).filter(|row| row.0 == sequence);
        row.unwrap_or_else(|| &self.stamps[self.stamps.partition_point(|row| row.0 < sequence)]).1
    }

    fn list_slices(&self, range: DotRange) -> std::slice::Iter<'_, Slice> {
        select_range(&self.slices, range, |slice| slice.sequence).iter()
    }

    #[inline]
    fn get_entry(&self, writer: WriterId, slice: Slice) -> EntryRef<'_> {
        let mut reader = Reader::new(&self.bodies.0[slice.word_offset as usize * WORD_LENGTH..]);
        let body = reader.read_prefixed().expect("push has written a body at word_offset");
        EntryRef { dot: Dot::new(writer, slice.sequence), stamp: self.get_stamp(slice.sequence), body }
    }

    #[inline]
    fn count_bytes(&self) -> usize {
        size_of_val(&self.stamps[..])
            + size_of_val(&self.edges[..])
            + size_of_val(&self.slices[..])
            + self.bodies.0.len()
    }
}

/// The `rows` whose sequence numbers are in `range`. Mostly that is all, which saves the searches' cache misses.
fn select_range<T>(mut rows: &[T], range: DotRange, get_sequence: impl Fn(&T) -> u32) -> &[T] {
    if rows.first().is_some_and(|row| get_sequence(row) < range.first) {
        rows = &rows[rows.partition_point(|row| get_sequence(row) < range.first)..];
    }
    if rows.last().is_some_and(|row| get_sequence(row) > range.last) {
        rows = &rows[..rows.partition_point(|row| get_sequence(row) <= range.last)];
    }
    rows
}

fn count_words(bodies: &Bodies) -> u32 {
    u32::try_from(bodies.0.len() / WORD_LENGTH).expect("a run in memory is under 32 GiB")
}

fn append_exact<T>(target: &mut Vec<T>, source: &mut Vec<T>) {
    target.reserve_exact(source.len());
    target.append(source);
}

/// The history that the sessions of an archive share, with every slice. It changes no result.
#[derive(Debug)]
pub struct SharedHistory {
    history: History,
    /// The first dots of the ranges that did not fit.
    rejected: DotSet,
    removal_count: u64,
    max_bytes: usize,
}

impl Default for SharedHistory {
    fn default() -> Self {
        let (history, rejected) = Default::default();
        Self { history, rejected, removal_count: 0, max_bytes: MAX_SHARED_BYTES }
    }
}

impl SharedHistory {
    /// A history with as much of `dots` as fits. Its runs have no holes.
    pub fn load(
        &mut self,
        state: &State,
        store: &dyn StoreReader,
        dots: &DotSet,
    ) -> Result<History, StoreError> {
        // An early return leaves the shared history empty.
        let (mut history, mut rejected) =
            (std::mem::take(&mut self.history), std::mem::take(&mut self.rejected));
        if std::mem::replace(&mut self.removal_count, state.volatile.removal_count) != self.removal_count {
            (history, rejected) = Default::default();
        }
        let loaded = history.collect_dots();
        let extended = fill_gaps(&loaded.union(dots));
        let is_covered = |set: &DotSet, range: &DotRange| {
            set.find_range(Dot::new(range.writer, range.first)).is_some_and(|found| range.last <= found.last)
        };
        let readable = state.whole.difference(&rejected).union(&loaded);
        let extended = extended.filter_ranges(|range| is_covered(&readable, range));
        let starts_loaded = |range: &DotRange| loaded.contains(Dot::new(range.writer, range.first));
        let appended = extended.filter_ranges(starts_loaded).difference(&loaded);
        let replaced = extended.filter_ranges(|range| !starts_loaded(range));
        let reserve = self.max_bytes / RESERVE_DIVISOR;
        for (dots, max_bytes) in [(&appended, self.max_bytes), (&replaced, self.max_bytes - reserve)] {
            if !dots.is_empty() {
                let free_bytes = max_bytes.saturating_sub(history.count_bytes());
                history.read_runs(store, dots, None, |_, _| true, (free_bytes, reserve))?;
            }
        }
        // Requests move on in time, so a history without room for new entries starts again.
        let loaded = history.collect_dots();
        if appended.is_subset(&loaded) && store.get_removal_count() == self.removal_count {
            let left_out = replaced.ranges().filter(|range| !is_covered(&loaded, range));
            self.rejected =
                rejected.union(&left_out.map(|range| Dot::new(range.writer, range.first)).collect());
            self.history = history.clone();
        }
        Ok(history)
    }
}

/// For each writer of `dots`, the range from its first dot to its last.
fn fill_gaps(dots: &DotSet) -> DotSet {
    let ranges = dots.list_ranges();
    let by_writer = ranges.chunk_by(|left, right| left.writer == right.writer);
    by_writer.map(|ranges| DotRange { last: ranges[ranges.len() - 1].last, ..ranges[0] }).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::MemoryStore;
    use crate::causality::DependencyGraph;
    use crate::store::Store;

    /// Each row is an author, the distance to the entry that it depends on, and a mask of boards.
    fn create_entries(rows: &[(u64, usize, u8)]) -> Vec<Entry> {
        let mut entries: Vec<Entry> = Vec::new();
        for (index, &(writer, distance, board_mask)) in rows.iter().enumerate() {
            let count = entries.iter().filter(|entry| entry.dot.writer.0 == writer).count();
            let dependency = index.checked_sub(distance).map(|index| entries[index].dot);
            let operations = vec![index as u8; distance];
            let boards = (0..4).filter(|board| board_mask >> board & 1 == 1);
            entries.push(Entry::new(
                Dot::new(WriterId(writer), count as u32 + 1),
                Stamp(index as u64),
                Some(dependency.as_slice()),
                boards.map(|board| (BoardId(board), &operations[..])),
            ));
        }
        entries
    }

    #[test]
    fn only_entries_with_slices_outside_the_filter_are_copied() -> Result<(), StoreError> {
        let entries = create_entries(&[(0, 1, 0b0010), (0, 1, 0b0110), (0, 1, 0b0011)]);
        let dots = entries.iter().map(|entry| entry.dot).collect();
        let (mut store, mut history) = (MemoryStore::new(), History::default());
        entries.chunks(1).try_for_each(|entry| store.put_entries(entry))?;
        history.read_missing(&store, &dots, |_, _| true)?;
        let filter = BoardFilter::new(&[BoardId(1), BoardId(2)].into_iter().collect());
        let [first, second] = [(); 2].map(|()| history.select_entries(&dots, &filter));
        let is_shared =
            first.iter().zip(&second).map(|(left, right)| left.body.as_ptr() == right.body.as_ptr());
        assert_eq!(is_shared.collect::<Vec<_>>(), [true, true, false]);
        Ok(())
    }

    proptest! {
        #[test]
        fn a_shared_history_answers_like_the_log_whatever_it_was_asked_before(
            rows in prop::collection::vec((0..5u64, 1..9usize, 0..16u8), 60),
            requests in prop::collection::vec((0..50usize, 1..11usize), 1..12),
            max_bytes in prop_oneof![Just(MAX_SHARED_BYTES), 300..6_000usize],
        ) {
            let entries = create_entries(&rows);
            let collect_dots = |entries: &[Entry]| entries.iter().map(|entry| entry.dot).collect::<DotSet>();
            let state = State { whole: collect_dots(&entries), ..State::default() };
            let mut store = MemoryStore::new();
            entries.chunks(1).try_for_each(|entry| store.put_entries(entry))?;
            let mut shared = SharedHistory { max_bytes, ..SharedHistory::default() };
            let filter = BoardFilter::new(&[BoardId(1), BoardId(2)].into_iter().collect());
            for (start, length) in requests {
                let (base, dots) = (collect_dots(&entries[..start]), collect_dots(&entries[start..][..length]));
                let mut history = shared.load(&state, &store, &dots)?;
                prop_assert!(history.count_bytes() <= max_bytes);
                prop_assert!(max_bytes < MAX_SHARED_BYTES || dots.is_subset(&history.collect_dots()));
                history.read_missing(&store, &dots, |_, board| filter.contains(board))?;
                let (mut expected, mut graph) = (Vec::new(), DependencyGraph::default());
                store.scan_dots(&dots, &mut |entry| {
                    graph.insert(entry);
                    expected.extend(filter.is_touched_by(entry).then(|| entry.trim(|board| filter.contains(board))));
                })?;
                let heads = DotSet::from_prefixes(expected.iter().map(|entry| entry.dot)).union(&base);
                prop_assert_eq!(history.select_entries(&dots, &filter), expected);
                prop_assert_eq!(history.reduce_heads(&heads, &base), graph.reduce_heads(&heads));
                let middle = &entries[start + length / 2];
                let cut = history.find_vector_before(&dots, (middle.stamp, middle.dot)).union(&base);
                prop_assert_eq!(cut, collect_dots(&entries[..start + length / 2]));
            }
        }
    }
}
