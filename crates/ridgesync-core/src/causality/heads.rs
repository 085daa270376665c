//! Reduces a set of dots to its maximal ones.

use std::ops::Range;

use foldhash::HashMap;

use crate::{DotRange, DotSet, EntryRef, WriterId};

/// A head that only more sweeps over the writers would drop stays, which costs a few bytes.
const MAX_SWEEP_COUNT: usize = 64;

/// Numbers writers consecutively from 0.
#[derive(Clone, Debug, Default)]
pub(crate) struct WriterIndices(HashMap<WriterId, u32>);

impl WriterIndices {
    #[inline]
    pub fn assign_index(&mut self, writer: WriterId) -> u32 {
        let next_index = self.0.len() as u32;
        *self.0.entry(writer).or_insert(next_index)
    }

    /// Assigns an index to each writer of `other`, and lists those by its index there.
    pub fn assign_indices(&mut self, other: &Self) -> Vec<u32> {
        let mut writers = vec![WriterId::default(); other.0.len()];
        other.0.iter().for_each(|(writer, index)| writers[*index as usize] = *writer);
        writers.into_iter().map(|writer| self.assign_index(writer)).collect()
    }

    /// The argument of [`reduce_heads`] for `heads`.
    pub fn find_positions(&self, heads: &DotSet) -> HeadPositions {
        let indices = heads.ranges().map(|head| self.0.get(&head.writer).copied()).collect();
        HeadPositions { indices, writer_count: self.0.len() }
    }
}

/// The index of the writer of each head, if it has one.
pub(crate) struct HeadPositions {
    indices: Vec<Option<u32>>,
    writer_count: usize,
}

/// One dependency of the entry with `sequence`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edge {
    sequence: u32,
    dependency_index: u32,
    dependency_sequence: u32,
}

impl Edge {
    /// Replaces the index of its writer by the element of `indices` at that index.
    #[inline]
    pub fn renumber(&mut self, indices: &[u32]) {
        self.dependency_index = indices[self.dependency_index as usize];
    }
}

/// Ascending edges of one writer.
pub(crate) struct EdgeList<'a> {
    writer_index: u32,
    /// At most the sequence number of the first edge. A sweep that does not reach it reads no edge.
    min_sequence: u32,
    edges: &'a [Edge],
}

impl<'a> EdgeList<'a> {
    pub fn new(writer_index: u32, min_sequence: u32, edges: &'a [Edge]) -> Self {
        Self { writer_index, min_sequence, edges }
    }
}

/// The dependencies of the entries of one log scan.
#[derive(Debug, Default)]
pub(crate) struct DependencyGraph {
    indices: WriterIndices,
    /// The index of each author, and the range of its `edges`.
    spans: Vec<(u32, Range<usize>)>,
    edges: Vec<Edge>,
}

impl DependencyGraph {
    /// Adds `entry`. Calls must be in ascending dot order.
    #[inline]
    pub fn insert(&mut self, entry: EntryRef<'_>) {
        let start = self.edges.len();
        push_edges(&mut self.edges, entry, &mut self.indices);
        if self.edges.len() > start {
            let index = self.indices.assign_index(entry.dot.writer);
            let start = self.spans.pop_if(|(last, _)| *last == index).map_or(start, |(_, span)| span.start);
            self.spans.push((index, start..self.edges.len()));
        }
    }

    /// Drops each writer of the vector `heads` whose last dot is known to precede another head.
    pub fn reduce_heads(&self, heads: &DotSet) -> DotSet {
        let lists =
            self.spans.iter().map(|(index, span)| EdgeList::new(*index, 1, &self.edges[span.clone()]));
        reduce_heads(heads, self.indices.find_positions(heads), lists.collect())
    }
}

/// Appends the dependencies of `entry` to `edges`.
#[inline]
pub(crate) fn push_edges(edges: &mut Vec<Edge>, entry: EntryRef<'_>, indices: &mut WriterIndices) {
    edges.extend(entry.dependencies().map(|dependency| Edge {
        sequence: entry.dot.sequence,
        dependency_index: indices.assign_index(dependency.writer),
        dependency_sequence: dependency.sequence,
    }));
}

/// Those of one writer's ascending `edges` whose entries are in `range`.
pub(crate) fn select_edges(edges: &[Edge], range: DotRange) -> &[Edge] {
    let edges = &edges[edges.partition_point(|edge| edge.sequence < range.first)..];
    &edges[..edges.partition_point(|edge| edge.sequence <= range.last)]
}

/// Drops each writer of the vector `heads` whose last dot precedes another head, as far as `unvisited` shows.
pub(crate) fn reduce_heads(
    heads: &DotSet,
    HeadPositions { indices, writer_count }: HeadPositions,
    mut unvisited: Vec<EdgeList<'_>>,
) -> DotSet {
    let (mut referenced, mut reached) = (vec![0; writer_count], vec![0; writer_count]);
    for (head, index) in heads.ranges().zip(&indices) {
        index.iter().for_each(|&index| reached[index as usize] = head.last);
    }
    // Sweeps read each edge once, in the order of memory. A few reach all but the latest entries.
    for _ in 0..MAX_SWEEP_COUNT {
        let mut is_closed = true;
        unvisited.retain_mut(|EdgeList { writer_index, min_sequence, edges }| {
            let last = reached[*writer_index as usize].max(referenced[*writer_index as usize]);
            if last < *min_sequence {
                return true;
            }
            while let [edge, rest @ ..] = *edges {
                if edge.sequence > last {
                    *min_sequence = edge.sequence;
                    return true;
                }
                let length = &mut referenced[edge.dependency_index as usize];
                (*length, *edges, is_closed) = (edge.dependency_sequence.max(*length), rest, false);
            }
            false
        });
        if is_closed {
            break;
        }
    }
    let mut indices = indices.into_iter();
    heads.filter_ranges(|head| {
        let sequence = head.last;
        indices.next().flatten().map(|index| index as usize).is_none_or(|index| referenced[index] < sequence)
    })
}
