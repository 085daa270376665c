//! Reduces a set of dots to its maximal ones.

use std::ops::Range;

use foldhash::HashMap;

use crate::{Dot, DotSet, EntryRef, WriterId};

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

    pub fn get_index(&self, writer: WriterId) -> Option<usize> {
        self.0.get(&writer).map(|&index| index as usize)
    }

    pub fn count_writers(&self) -> usize {
        self.0.len()
    }
}

/// One dependency of the entry with `sequence`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edge {
    sequence: u32,
    dependency_index: u32,
    dependency_sequence: u32,
}

/// The dependencies of the entries of one log scan.
#[derive(Debug, Default)]
pub(crate) struct DependencyGraph {
    indices: WriterIndices,
    /// By writer index, the range of its `edges`.
    spans: Vec<Range<usize>>,
    edges: Vec<Edge>,
}

impl DependencyGraph {
    /// Adds `entry`. Calls must be in ascending dot order.
    #[inline]
    pub fn insert(&mut self, entry: EntryRef<'_>) {
        let start = self.edges.len();
        push_edges(&mut self.edges, entry, &mut self.indices);
        if self.edges.len() > start {
            let index = self.indices.assign_index(entry.dot.writer) as usize;
            self.spans.resize(self.indices.count_writers(), 0..0);
            self.spans[index] = start - self.spans[index].len()..self.edges.len();
        }
    }

    /// Drops each writer of the vector `heads` whose last dot is known to precede another head.
    pub fn reduce_heads(&self, heads: &DotSet) -> DotSet {
        let edges = self.spans.iter().map(|span| &self.edges[span.clone()]).collect();
        reduce_heads(heads, &DotSet::new(), &self.indices, edges)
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

/// Drops each writer of the vector `heads` whose last dot precedes another head, as far as the entries outside
/// the cut `base` show. `unvisited` has the ascending edges of each writer of `indices`.
pub(crate) fn reduce_heads(
    heads: &DotSet,
    base: &DotSet,
    indices: &WriterIndices,
    mut unvisited: Vec<&[Edge]>,
) -> DotSet {
    let find_position = |dot: Dot| Some((indices.get_index(dot.writer)?, dot.sequence));
    // `base` has every writer of the season, and `indices` only the recent ones.
    for (&writer, &index) in indices.0.iter().filter(|_| !base.is_empty()) {
        split_edges(&mut unvisited[index as usize], base.get_prefix_length(writer));
    }
    let (mut referenced, mut reached) = (vec![0; unvisited.len()], vec![0; unvisited.len()]);
    heads.last_dots().filter_map(find_position).for_each(|(index, sequence)| reached[index] = sequence);
    // Sweeps read each edge once and without a branch. A few reach all but the latest entries.
    for _ in 0..MAX_SWEEP_COUNT {
        let mut is_closed = true;
        for (index, edges) in unvisited.iter_mut().enumerate() {
            for edge in split_edges(edges, reached[index].max(referenced[index])) {
                let length = &mut referenced[edge.dependency_index as usize];
                (*length, is_closed) = (edge.dependency_sequence.max(*length), false);
            }
        }
        if is_closed {
            break;
        }
    }
    heads.filter_ranges(|head| {
        find_position(head.last_dot()).is_none_or(|(index, sequence)| referenced[index] < sequence)
    })
}

/// Splits off the leading `edges` of the entries up to `sequence`.
fn split_edges<'a>(edges: &mut &'a [Edge], sequence: u32) -> &'a [Edge] {
    if edges.first().is_none_or(|edge| edge.sequence > sequence) {
        return &[];
    }
    let length = edges.partition_point(|edge| edge.sequence <= sequence);
    edges.split_off(..length).expect("length is within edges")
}
