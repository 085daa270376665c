//! Decides whether one entry is in the causal past of another, by a search of their dependencies.
//!
//! Only entries with a stamp between the two can be on a path. The search takes the earliest of them first, so
//! it ends long before the later entry if that one's device had received the earlier entry.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, HashMap};
use std::rc::Rc;

use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{Dot, DotRange, Stamp, WriterId};

/// The entries of one writer that one read of the log takes. A block of the log holds about as many.
const CHUNK_LENGTH: u32 = 64;

/// The cache is emptied at this many chunks, about 20 MB.
const MAX_CACHED_CHUNK_COUNT: usize = 4096;

struct Vertex {
    stamp: Stamp,
    dependencies: Box<[Dot]>,
}

/// The whole entries among `CHUNK_LENGTH` consecutive ones.
type Chunk = Vec<Option<Rc<Vertex>>>;

/// Why a search has no answer.
enum Interruption {
    /// It has no reads left, or needs an entry that the log does not hold whole.
    Undetermined,
    Store(StoreError),
}

pub(super) struct CausalSearch<'a> {
    reader: &'a dyn StoreReader,
    chunks: HashMap<(WriterId, u32), Chunk>,
    remaining_read_count: usize,
    /// The present search ends when `remaining_read_count` falls to this.
    reserved_read_count: usize,
}

impl<'a> CausalSearch<'a> {
    /// All searches together read the log at most `max_read_count` times.
    pub(super) fn new(reader: &'a dyn StoreReader, max_read_count: usize) -> Self {
        Self { reader, chunks: HashMap::new(), remaining_read_count: max_read_count, reserved_read_count: 0 }
    }

    /// Whether the author of `later` had seen `earlier`, which has `earlier_stamp`. Returns `None` if
    /// `max_read_count` reads do not decide it.
    pub(super) fn is_ancestor(
        &mut self,
        (earlier, earlier_stamp): (Dot, Stamp),
        later: Dot,
        max_read_count: usize,
    ) -> Result<Option<bool>, StoreError> {
        self.reserved_read_count = self.remaining_read_count.saturating_sub(max_read_count);
        match self.search_path(earlier, earlier_stamp, later) {
            Ok(is_found) => Ok(Some(is_found)),
            Err(Interruption::Undetermined) => Ok(None),
            Err(Interruption::Store(error)) => Err(error),
        }
    }

    fn search_path(&mut self, target: Dot, min_stamp: Stamp, start: Dot) -> Result<bool, Interruption> {
        // For each writer, the reached entries whose dependencies have not been followed.
        let mut pending: HashMap<WriterId, DotRange> = HashMap::new();
        let (mut queue, mut reached) = (BinaryHeap::new(), vec![start]);
        loop {
            if reached.iter().any(|dot| dot.writer == target.writer && dot.sequence >= target.sequence) {
                return Ok(true);
            }
            for dot in reached.drain(..) {
                let range = match pending.entry(dot.writer) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(_) if self.read_vertex(dot)?.stamp <= min_stamp => continue,
                    Entry::Vacant(entry) => {
                        let first = self.find_first_above(dot, min_stamp)?;
                        entry.insert(DotRange { writer: dot.writer, first, last: first - 1 })
                    }
                };
                if range.last < range.first && range.first <= dot.sequence {
                    queue.push(Reverse((self.read_vertex(range.first_dot())?.stamp, dot.writer)));
                }
                range.last = range.last.max(dot.sequence);
            }
            let Some(Reverse((_, writer))) = queue.pop() else { return Ok(false) };
            let range = pending.get_mut(&writer).expect("a queued writer has a range");
            reached.extend(&self.read_vertex(range.first_dot())?.dependencies);
            range.first += 1;
            if range.first <= range.last {
                queue.push(Reverse((self.read_vertex(range.first_dot())?.stamp, writer)));
            }
        }
    }

    /// The first sequence number of the writer of `last` whose stamp exceeds `min_stamp`, as that of `last` does.
    fn find_first_above(&mut self, last: Dot, min_stamp: Stamp) -> Result<u32, Interruption> {
        // The steps double, because the answer is mostly close to `last`.
        let (mut low, mut high, mut step) = (0, last.sequence, 1u32);
        while high - low > 1 {
            let middle = high.saturating_sub(step).max(low + (high - low) / 2);
            if self.read_vertex(Dot::new(last.writer, middle))?.stamp > min_stamp {
                (high, step) = (middle, step.saturating_mul(2));
            } else {
                low = middle;
            }
        }
        Ok(high)
    }

    fn read_vertex(&mut self, dot: Dot) -> Result<Rc<Vertex>, Interruption> {
        let key = (dot.writer, dot.sequence / CHUNK_LENGTH);
        if !self.chunks.contains_key(&key) {
            if self.remaining_read_count <= self.reserved_read_count {
                return Err(Interruption::Undetermined);
            }
            self.remaining_read_count -= 1;
            if self.chunks.len() >= MAX_CACHED_CHUNK_COUNT {
                self.chunks.clear();
            }
            let chunk = self.read_chunk(dot.writer, key.1 * CHUNK_LENGTH).map_err(Interruption::Store)?;
            self.chunks.insert(key, chunk);
        }
        self.chunks[&key][(dot.sequence % CHUNK_LENGTH) as usize].clone().ok_or(Interruption::Undetermined)
    }

    fn read_chunk(&self, writer: WriterId, first: u32) -> Result<Chunk, StoreError> {
        let range = DotRange {
            writer,
            first: first.max(1),
            last: (first + (CHUNK_LENGTH - 1)).min(Dot::MAX_SEQUENCE),
        };
        let mut chunk = vec![None; CHUNK_LENGTH as usize];
        self.reader.scan_entries(&[range], &mut |entry| {
            let build_vertex =
                || Rc::new(Vertex { stamp: entry.stamp, dependencies: entry.dependencies().collect() });
            // The placeholder of a written-off entry has neither its stamp nor its dependencies.
            let is_known = entry.is_whole() && entry.stamp != Stamp::default();
            chunk[(entry.dot.sequence - first) as usize] = is_known.then(build_vertex);
        })?;
        Ok(chunk)
    }
}
