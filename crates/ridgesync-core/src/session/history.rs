//! A part of the log in memory, in the columns that planning a response reads.
//!
//! A catch-up delivers about 4% of the entries that it spans, but needs the stamps and dependencies of all.
//! An archive therefore keeps one [`History`] for all its sessions (journal/decisions/archive-planning.md).

use std::sync::Arc;

use foldhash::HashSet;
use smallvec::SmallVec;

use crate::causality::{Edge, WriterIndices, push_edges, reduce_heads};
use crate::entry::{split_bodies, write_header, write_slices};
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::varint::{Reader, write_prefixed};
use crate::{BoardId, Dot, DotRange, DotSet, Entry, EntryRef, Stamp, WriterId};

/// The memory of the shared history: about five days of the reference fleet.
const MAX_SHARED_BYTES: usize = 448 << 20;

/// One part in this many of that memory is reserved for new entries. No writer's entries are read into more.
const RESERVE_DIVISOR: usize = 8;

const NO_LIMITS: (usize, usize) = (usize::MAX, usize::MAX);

/// The operations of each slice are aligned to this length, so that 32-bit offsets cover 32 GiB for each writer.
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
    /// As [`Stamp::to_bits`] gives them.
    stamps: Vec<(u32, u64)>,
    /// The writer of each of an entry's [tags](EntryRef::list_tags).
    tags: Vec<(u32, WriterId)>,
    edges: Vec<Edge>,
    slices: Vec<Slice>,
    /// The length-prefixed operations of `slices`.
    operations: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Slice {
    board: BoardId,
    sequence: u32,
    /// Its start in `Run::operations`, in units of `WORD_LENGTH`.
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
    /// They share one buffer, which the later passes over them find in the CPU's cache.
    pub fn select_entries(&self, dots: &DotSet, filter: &BoardFilter) -> Vec<Entry> {
        let (mut headers, mut bodies, mut hits, mut located) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (range, run) in self.list_runs(dots) {
            hits.clear();
            hits.extend(run.list_slices(range).filter(|slice| filter.contains(slice.board)).copied());
            // This pass has the cache misses. It does little else, so that they overlap.
            located.clear();
            located.extend(hits.iter().map(|slice| (*slice, run.get_operations(*slice))));
            for slices in located.chunk_by(|(left, _), (right, _)| left.sequence == right.sequence) {
                let (start, sequence) = (bodies.len(), slices[0].0.sequence);
                let dot = Dot::new(range.writer, sequence);
                write_header(&mut bodies, false, &run.list_tags(dot));
                write_slices(
                    &mut bodies,
                    slices.iter().map(|(slice, operations)| (slice.board, *operations)),
                );
                headers.push((dot, run.get_stamp(sequence), bodies.len() - start));
            }
        }
        split_bodies(headers, bodies.into())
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
            let keys =
                keys.map(|&(sequence, bits)| (Stamp::from_bits(bits), Dot::new(range.writer, sequence)));
            keys.take_while(|key| *key < limit).last().map(|(_, dot)| dot)
        }))
    }

    /// Drops each writer of the vector `heads` whose last dot precedes another head, as far as the
    /// dependencies of the entries outside the cut `base` show.
    pub fn reduce_heads(&self, heads: &DotSet, base: &DotSet) -> DotSet {
        let edges = self.runs.iter().map(|run| run.as_ref().map_or(&[][..], |run| &run.edges)).collect();
        reduce_heads(heads, base, &self.indices, edges)
    }

    /// Frees all but the stamps, unless another history shares them.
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
                run.push(entry, indices, |board| is_kept(entry.dot, board));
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
        mut is_kept: impl FnMut(BoardId) -> bool,
    ) {
        let sequence = entry.dot.sequence;
        self.stamps.push((sequence, entry.stamp.to_bits()));
        self.tags.extend(entry.list_tags().map(|tag| (sequence, tag.writer)));
        push_edges(&mut self.edges, entry, indices);
        for (board, operations) in entry.slices().filter(|(board, _)| is_kept(*board)) {
            self.slices.push(Slice { board, sequence, word_offset: count_words(&self.operations) });
            write_prefixed(&mut self.operations, operations);
            self.operations.resize(self.operations.len().next_multiple_of(WORD_LENGTH), 0);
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
        let word_count = count_words(&target.operations);
        self.slices.iter_mut().for_each(|slice| slice.word_offset += word_count);
        append_exact(&mut target.stamps, &mut self.stamps);
        append_exact(&mut target.tags, &mut self.tags);
        append_exact(&mut target.edges, &mut self.edges);
        append_exact(&mut target.slices, &mut self.slices);
        append_exact(&mut target.operations, &mut self.operations);
    }

    fn select_stamps(&self, range: DotRange) -> &[(u32, u64)] {
        select_range(&self.stamps, range, |(sequence, _)| *sequence)
    }

    #[inline]
    fn get_stamp(&self, sequence: u32) -> Stamp {
        // Only a tablet's runs have holes.
        let row = self.stamps.get((sequence - self.stamps[0].0) as usize).filter(|row| row.0 == sequence);
        let row = row.unwrap_or_else(|| &self.stamps[self.stamps.partition_point(|row| row.0 < sequence)]);
        Stamp::from_bits(row.1)
    }

    #[inline]
    fn list_tags(&self, dot: Dot) -> SmallVec<[Dot; 2]> {
        let rows = select_range(&self.tags, dot.into(), |(sequence, _)| *sequence);
        rows.iter().map(|&(_, writer)| Dot::new(writer, 0)).collect()
    }

    fn list_slices(&self, range: DotRange) -> std::slice::Iter<'_, Slice> {
        select_range(&self.slices, range, |slice| slice.sequence).iter()
    }

    #[inline]
    fn get_operations(&self, slice: Slice) -> &[u8] {
        let mut reader = Reader::new(&self.operations[slice.word_offset as usize * WORD_LENGTH..]);
        reader.read_prefixed().expect("push has written operations at word_offset")
    }

    #[inline]
    fn count_bytes(&self) -> usize {
        size_of_val(&self.stamps[..])
            + size_of_val(&self.tags[..])
            + size_of_val(&self.edges[..])
            + size_of_val(&self.slices[..])
            + self.operations.len()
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

fn count_words(bytes: &[u8]) -> u32 {
    u32::try_from(bytes.len() / WORD_LENGTH).expect("a run in memory is under 32 GiB")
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
        if std::mem::replace(&mut self.removal_count, state.log().removal_count()) != self.removal_count {
            (history, rejected) = Default::default();
        }
        let loaded = history.collect_dots();
        let extended = fill_gaps(&loaded.union(dots));
        let is_covered = |set: &DotSet, range: &DotRange| {
            set.find_range(Dot::new(range.writer, range.first)).is_some_and(|found| range.last <= found.last)
        };
        let readable = state.whole().difference(&rejected).union(&loaded);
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
    use crate::entry::RequestHash;
    use crate::store::Store;

    /// Each row is an author, the distance to the entry that it depends on, and a mask of boards.
    fn create_entries(rows: &[(u64, usize, u8)]) -> Vec<Entry> {
        let mut entries: Vec<Entry> = Vec::new();
        for (index, &(writer, distance, board_mask)) in rows.iter().enumerate() {
            let count = entries.iter().filter(|entry| entry.dot.writer.0 == writer).count();
            let dependency = index.checked_sub(distance).map(|index| entries[index].dot);
            let request = (index % 3 == 0).then(|| RequestHash::new(&index.to_string()).to_header_dot());
            let operations = vec![index as u8; distance];
            let boards = (0..4).filter(|board| board_mask >> board & 1 == 1);
            entries.push(Entry::new(
                Dot::new(WriterId(writer), count as u32 + 1),
                Stamp::from_bits(index as u64),
                Some(&Vec::from_iter(request.into_iter().chain(dependency))),
                boards.map(|board| (BoardId(board), &operations[..])),
            ));
        }
        entries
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
            let state = State::from(crate::state::StateImage { whole: collect_dots(&entries), ..Default::default() });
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
