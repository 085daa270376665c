//! Traversals of the dependency graph: forward to extend a cut, backward to find a causal past.

mod ancestry;
mod heads;
mod precedence;
mod prefix;

use std::collections::VecDeque;

use foldhash::HashMap;
use smallvec::SmallVec;

pub(crate) use self::ancestry::Ancestry;
pub(crate) use self::heads::{
    DependencyGraph, Edge, EdgeList, WriterIndices, push_edges, reduce_heads, select_edges,
};
pub(crate) use self::precedence::select_outside_past;
pub(crate) use self::prefix::select_prefix_by_stamp;
use crate::store::{StoreError, StoreReader};
use crate::{Cut, Dot, DotRange, DotSet, WriterId};

/// The most entries of one writer whose dependencies are in memory during a walk.
const READ_AHEAD_COUNT: u32 = 32;

/// A call examines every waiting writer. So it may walk one entry for this many of them, whatever its limit, and all calls
/// together take linear time.
const WRITERS_PER_WALKED_ENTRY: u64 = 8;

/// Extends a cut through the whole entries above it.
///
/// Waiting entries stay in the log. Between calls the walker holds one missing dot per blocked writer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Walker {
    /// For the next entry of a writer, a dependency that was outside the cut.
    missing: HashMap<Dot, Dot>,
}

/// The walk's position in one writer's entries.
struct Cursor {
    /// The entries that have not entered the cut.
    remaining: DotRange,
    /// The dependencies and the length of the first few of them.
    read_ahead: VecDeque<(SmallVec<[Dot; 2]>, usize)>,
    /// The cursors that wait for this writer, each with the sequence number that it needs.
    waiters: Vec<(WriterId, u32)>,
}

impl Walker {
    /// Returns `cut` extended by at most `limit` entries of `whole`, or by a multiple of that if far more writers wait.
    pub fn walk(
        &mut self,
        store: &dyn StoreReader,
        cut: &Cut,
        whole: &DotSet,
        limit: u64,
    ) -> Result<Cut, StoreError> {
        Ok(self.walk_with_length(store, (cut, whole), limit, usize::MAX)?.0)
    }

    /// Like [`Walker::walk`], and also ends once the added entries have `max_length` bytes. Returns their length too.
    pub fn walk_with_length(
        &mut self,
        store: &dyn StoreReader,
        (cut, whole): (&Cut, &DotSet),
        limit: u64,
        max_length: usize,
    ) -> Result<(Cut, usize), StoreError> {
        let candidates = whole
            .difference(cut)
            .filter_ranges(|range| range.first == cut.get_prefix_length(range.writer) + 1);
        let create_cursor =
            |remaining: DotRange| Cursor { remaining, read_ahead: VecDeque::new(), waiters: Vec::new() };
        let mut cursors: HashMap<WriterId, Cursor> =
            candidates.ranges().map(|range| (range.writer, create_cursor(range))).collect();
        self.missing.retain(|waiting, _| !cut.contains(*waiting));
        let mut ready: Vec<WriterId> = candidates.ranges().map(|range| range.writer).collect();
        let scale = (ready.len() as u64 / WRITERS_PER_WALKED_ENTRY).div_ceil(limit.max(1)).max(1);
        let (limit, max_length) = (limit * scale, max_length.saturating_mul(scale as usize));
        let (mut walked_count, mut walked_length) = (0, 0);
        while walked_count < limit
            && walked_length < max_length
            && let Some(&writer) = ready.last()
        {
            let remaining = cursors[&writer].remaining;
            let next = Dot::new(writer, remaining.first);
            let is_missing = |cursors: &HashMap<WriterId, Cursor>, dot: &Dot| match cursors.get(&dot.writer) {
                Some(cursor) => dot.sequence >= cursor.remaining.first,
                None => !cut.contains(*dot),
            };
            let mut missing = self.missing.remove(&next).filter(|dot| is_missing(&cursors, dot));
            if missing.is_none() {
                cursors.get_mut(&writer).expect("ready writers have a cursor").fill_read_ahead(store)?;
                let Some((dependencies, _)) = cursors[&writer].read_ahead.front() else {
                    ready.pop();
                    continue;
                };
                missing = dependencies.iter().copied().find(|dot| is_missing(&cursors, dot));
            }
            if let Some(missing) = missing {
                self.missing.insert(next, missing);
                cursors
                    .entry(missing.writer)
                    .and_modify(|cursor| cursor.waiters.push((writer, missing.sequence)));
                ready.pop();
                continue;
            }
            let cursor = cursors.get_mut(&writer).expect("ready writers have a cursor");
            walked_length += cursor.read_ahead.pop_front().map_or(0, |(_, length)| length);
            cursor.remaining.first += 1;
            ready.extend(
                cursor
                    .waiters
                    .extract_if(.., |(_, sequence)| *sequence <= next.sequence)
                    .map(|(waiter, _)| waiter),
            );
            walked_count += 1;
        }
        let walked = candidates
            .ranges()
            .map(|range| DotRange { last: cursors[&range.writer].remaining.first - 1, ..range });
        Ok((cut.extend(&walked.collect()), walked_length))
    }

    /// A dependency that keeps `waiting`, the next entry of its writer, out of the cut.
    pub fn get_missing_dependency(&self, waiting: Dot) -> Option<Dot> {
        self.missing.get(&waiting).copied()
    }
}

impl Cursor {
    fn fill_read_ahead(&mut self, store: &dyn StoreReader) -> Result<(), StoreError> {
        let DotRange { first, last, .. } = self.remaining;
        if !self.read_ahead.is_empty() || first > last {
            return Ok(());
        }
        let range = DotRange { last: last.min(first.saturating_add(READ_AHEAD_COUNT - 1)), ..self.remaining };
        store.scan_entries(&[range], &mut |entry| {
            if entry.is_whole() && entry.dot.sequence == first + self.read_ahead.len() as u32 {
                self.read_ahead.push_back((entry.dependencies().collect(), entry.body.len()));
            }
        })
    }
}

/// Returns the cut `base` joined with the causal past of `seeds`, which must be whole outside `base`.
pub(crate) fn close_cut(store: &dyn StoreReader, base: &Cut, seeds: &DotSet) -> Result<Cut, StoreError> {
    let mut reached: HashMap<WriterId, u32> = HashMap::default();
    let mut pending: Vec<Dot> = seeds.last_dots().collect();
    while let Some(dot) = pending.pop() {
        let length = reached.entry(dot.writer).or_insert_with(|| base.get_prefix_length(dot.writer));
        if dot.sequence > *length {
            let range = DotRange { first: std::mem::replace(length, dot.sequence) + 1, ..dot.into() };
            store.scan_entries(&[range], &mut |entry| pending.extend(entry.dependencies()))?;
        }
    }
    Ok(base
        .extend(&DotSet::from_prefixes(reached.into_iter().map(|(writer, length)| Dot::new(writer, length)))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Store;
    use crate::{DeviceId, Entry, MemoryStore, Stamp};

    #[test]
    fn a_walk_in_steps_examines_each_waiting_writer_a_bounded_number_of_times() {
        for writer_count in [1_000, 16_000] {
            let dots =
                Vec::from_iter((0..writer_count).map(|id| Dot::new(WriterId::new(DeviceId(id), 0), 1)));
            let mut store = MemoryStore::new();
            for (index, &dot) in dots.iter().enumerate() {
                let (stamp, previous) =
                    (Stamp::from_seconds(index as u64 + 1), index.saturating_sub(1)..index);
                store.put_entries(&[Entry::new(dot, stamp, Some(&dots[previous]), [])]).unwrap();
            }
            let (whole, mut cut, mut walker) = (DotSet::from_iter(dots), Cut::default(), Walker::default());
            let mut examined_count = 0;
            while !whole.is_subset(&cut) {
                let waiting_count = whole.difference(&cut).count_dots();
                examined_count += waiting_count;
                cut = walker.walk(&store, &cut, &whole, 16).unwrap();
                let walked_count = waiting_count - whole.difference(&cut).count_dots();
                assert!((1..=16 + waiting_count / 8).contains(&walked_count), "walked_count {walked_count}");
            }
            assert!(
                examined_count < 9 * u64::from(writer_count),
                "{examined_count} for {writer_count} writers"
            );
        }
    }
}
