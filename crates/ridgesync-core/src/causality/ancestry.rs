//! Answers many questions about the causal order of one log.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};

use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotRange, Stamp, WriterId};

/// Caches the dependencies that its searches have read, and their results.
pub(crate) struct Ancestry<'a> {
    store: &'a dyn StoreReader,
    get_reissue: &'a dyn Fn(Dot) -> Dot,
    /// The stored entries of each writer, ascending by sequence number and by stamp.
    headers: HashMap<WriterId, Vec<Header>>,
    /// For an entry and a writer, the writer's last sequence number that is known not to follow the entry, and its first
    /// that is known to.
    bounds: HashMap<(Dot, WriterId), (u32, u32)>,
}

struct Header {
    sequence: u32,
    /// For a written-off entry, an upper bound.
    stamp: Stamp,
    dependencies: SmallVec<[Dot; 1]>,
}

impl<'a> Ancestry<'a> {
    /// `get_reissue` maps a written-off dot to that of its reissue, which then stands for it in every causal past.
    pub fn new(store: &'a dyn StoreReader, get_reissue: &'a dyn Fn(Dot) -> Dot) -> Self {
        Self { store, get_reissue, headers: HashMap::default(), bounds: HashMap::default() }
    }

    /// Whether the stored dependencies lead from `head` to the other entry `dot`, which has `stamp`.
    pub fn precedes(&mut self, (stamp, dot): (Stamp, Dot), head: Dot) -> Result<bool, StoreError> {
        if dot.writer == head.writer {
            return Ok(dot.sequence < head.sequence);
        }
        let (low, high) = self.bounds.get(&(dot, head.writer)).copied().unwrap_or((0, u32::MAX));
        if head.sequence <= low || head.sequence >= high {
            return Ok(head.sequence >= high);
        }
        let is_found = self.search_past((stamp, dot), head)?;
        let bounds = if is_found { (low, head.sequence) } else { (head.sequence, high) };
        self.bounds.insert((dot, head.writer), bounds);
        Ok(is_found)
    }

    /// Visits the causal past of `head` above `stamp`, oldest first. So the work depends on how long `target` took to
    /// spread, and not on its age.
    fn search_past(&mut self, (stamp, target): (Stamp, Dot), head: Dot) -> Result<bool, StoreError> {
        // For each writer, the index of its first unvisited header, and its last sequence number in the past so far.
        let mut cursors = HashMap::<WriterId, (usize, u32)>::default();
        let (mut queue, mut reached): (_, SmallVec<[Dot; 1]>) = (BinaryHeap::new(), smallvec![head]);
        loop {
            for dot in reached.drain(..) {
                if dot.writer == target.writer && dot.sequence >= target.sequence {
                    return Ok(true);
                }
                let headers = self.load_headers(dot.writer)?;
                let find_start = || (headers.partition_point(|header| header.stamp < stamp), 0);
                let (index, last) = cursors.entry(dot.writer).or_insert_with(find_start);
                let is_new = |header: &&Header| (*last + 1..=dot.sequence).contains(&header.sequence);
                queue
                    .extend(headers.get(*index).filter(is_new).map(|next| Reverse((next.stamp, dot.writer))));
                *last = dot.sequence.max(*last);
            }
            let Some(Reverse((_, writer))) = queue.pop() else { return Ok(false) };
            let (index, last) = cursors.get_mut(&writer).expect("a queued writer has a cursor");
            let headers = &self.headers[&writer];
            reached.extend_from_slice(&headers[*index].dependencies);
            *index += 1;
            let next = headers.get(*index).filter(|header| header.sequence <= *last);
            queue.extend(next.map(|next| Reverse((next.stamp, writer))));
        }
    }

    fn load_headers(&mut self, writer: WriterId) -> Result<&[Header], StoreError> {
        let vacant = match self.headers.entry(writer) {
            Entry::Occupied(occupied) => return Ok(occupied.into_mut()),
            Entry::Vacant(vacant) => vacant,
        };
        let (mut headers, get_reissue) = (Vec::new(), self.get_reissue);
        self.store.scan_entries(&[DotRange { writer, first: 1, last: Dot::MAX_SEQUENCE }], &mut |entry| {
            let (stamp, dependencies) = match entry.stamp == Stamp::default() {
                true => (Stamp::MAX, smallvec![get_reissue(entry.dot)]),
                false => (entry.stamp, entry.dependencies().collect()),
            };
            headers.push(Header { sequence: entry.dot.sequence, stamp, dependencies });
        })?;
        for index in (1..headers.len()).rev() {
            headers[index - 1].stamp = headers[index - 1].stamp.min(headers[index].stamp);
        }
        Ok(vacant.insert(headers))
    }
}
