//! The immutable unit of a history: some entries as rows in dot order, with an index of the rows by board.

use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use foldhash::HashMap;

use super::lock;
use crate::causality::{Edge, EdgeList, WriterIndices, push_edges, select_edges};
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::types::range_list::split_while;
use crate::{BoardId, Dot, DotRange, DotSet, EntryRef, Stamp};

/// A binary search among the boards of a segment costs about as much as testing this many of them.
const BOARD_SEARCH_COST: usize = 64;

/// About the bytes of a slice's board and length in a body.
const SLICE_HEADER_LENGTH: usize = 10;

/// Clones share all parts.
#[derive(Clone, Debug)]
pub struct Segment {
    rows: Arc<Rows>,
    index: Arc<Index>,
    /// `None` if they did not fit in memory.
    bodies: Option<Arc<Bodies>>,
    /// After [`Segment::shrink_to_stamps`], the bodies for as long as the shared history keeps them.
    shared_bodies: Weak<Bodies>,
}

#[derive(Debug, Default)]
struct Rows {
    /// Ascending.
    runs: Vec<Run>,
    /// As [`Stamp::to_bits`] gives them.
    stamps: Vec<u64>,
}

/// Entries with consecutive dots, and so consecutive rows.
#[derive(Debug)]
struct Run {
    range: DotRange,
    writer_index: u32,
    first_row: u32,
    edges: Range<u32>,
}

#[derive(Debug, Default)]
struct Index {
    edges: Vec<Edge>,
    /// Ascending.
    boards: Vec<BoardId>,
    /// For each of `boards`, its start in `slices`, and then the end of the last.
    board_starts: Vec<u32>,
    slices: Vec<IndexedSlice>,
}

#[derive(Clone, Copy, Debug, Default)]
struct IndexedSlice {
    row: u32,
    /// The result of [`measure_slice`].
    length: u32,
}

/// The trimmed body of each row, or nothing for a row without a kept slice.
#[derive(Debug)]
pub struct Bodies {
    /// For each row, its start in `bytes`, and then the end of the last.
    starts: Vec<u32>,
    bytes: Vec<u8>,
}

/// What [`Segment::read`] leaves out.
#[derive(Clone, Copy)]
pub struct ReadOptions<'a> {
    /// An entry without a slice on these boards gets no row.
    pub scope: Option<&'a BoardFilter>,
    /// If the bodies have more bytes, none is kept.
    pub max_body_bytes: usize,
}

/// The entries of one run that are in a requested range.
pub struct Piece<'a> {
    pub range: DotRange,
    run: &'a Run,
    segment: &'a Segment,
}

/// A set of the rows of one segment.
struct RowSet(Vec<u64>);

impl Segment {
    /// Reads the stored entries of `dots`, with the slices for which `is_kept` holds. `indices` numbers their writers.
    pub fn read(
        store: &dyn StoreReader,
        dots: &DotSet,
        indices: &Mutex<WriterIndices>,
        ReadOptions { scope, max_body_bytes }: ReadOptions<'_>,
        mut is_kept: impl FnMut(Dot, BoardId) -> bool,
    ) -> Result<Self, StoreError> {
        let (mut rows, mut edges, mut own_indices) = (Rows::default(), Vec::new(), WriterIndices::default());
        let (mut slices, mut bodies) = (Vec::new(), Some(Bodies { starts: vec![0], bytes: Vec::new() }));
        store.scan_dots(dots, &mut |entry| {
            if scope.is_some_and(|scope| !scope.is_touched_by(entry)) {
                return;
            }
            let (row, first_edge, first_slice) = (to_u32(rows.stamps.len()), edges.len(), slices.len());
            push_edges(&mut edges, entry, &mut own_indices);
            rows.push(entry, to_u32(first_edge)..to_u32(edges.len()), &mut own_indices);
            let kept = entry.slices().filter(|(board, _)| is_kept(entry.dot, *board));
            slices.extend(
                kept.map(|(board, slice)| (board, IndexedSlice { row, length: measure_slice(slice) })),
            );
            if let Some(Bodies { starts, bytes }) = &mut bodies {
                let mut kept = slices[first_slice..].iter().peekable();
                if kept.peek().is_some() {
                    entry.append_trimmed(bytes, |board| kept.next_if(|(kept, _)| *kept == board).is_some());
                }
                starts.push(to_u32(bytes.len()));
            }
            bodies.take_if(|bodies| bodies.bytes.len() > max_body_bytes);
        })?;
        // Other threads read their segments at the same time, so `indices` is locked only here.
        let shared_indices = lock(indices).assign_indices(&own_indices);
        edges.iter_mut().for_each(|edge| edge.renumber(&shared_indices));
        rows.runs.iter_mut().for_each(|run| run.writer_index = shared_indices[run.writer_index as usize]);
        rows.runs.shrink_to_fit();
        rows.stamps.shrink_to_fit();
        edges.shrink_to_fit();
        if let Some(Bodies { starts, bytes }) = &mut bodies {
            starts.shrink_to_fit();
            bytes.shrink_to_fit();
        }
        Ok(Self {
            rows: rows.into(),
            index: Index::new(edges, &slices).into(),
            bodies: bodies.map(Arc::new),
            shared_bodies: Weak::new(),
        })
    }

    /// Calls `visit` with the dot, the bits of the stamp and the row of each entry in `ranges` that has slices on the boards
    /// of `filter`, and with the sum of [`measure_slice`] over those.
    pub fn visit_entries(
        &self,
        ranges: &[DotRange],
        filter: &BoardFilter,
        mut visit: impl FnMut(Dot, u64, u32, u32),
    ) {
        let mut on_scope = None;
        for piece in self.list_pieces(ranges) {
            let (on_scope, lengths) = on_scope.get_or_insert_with(|| self.collect_rows_on(filter));
            let rows = piece.get_rows();
            on_scope.visit_rows(rows.clone(), |row| {
                let dot = Dot::new(piece.range.writer, piece.range.first + (row - rows.start) as u32);
                visit(dot, self.rows.stamps[row], row as u32, lengths[row]);
            });
        }
    }

    /// `None` if they are not in memory.
    pub fn get_bodies(&self) -> Option<Arc<Bodies>> {
        self.bodies.clone().or_else(|| self.shared_bodies.upgrade())
    }

    /// The boards on which the entries in `ranges` have kept slices.
    pub fn list_boards(&self, ranges: &[DotRange]) -> impl Iterator<Item = BoardId> + use<'_> {
        let mut rows = RowSet::new(self.rows.stamps.len());
        self.list_pieces(ranges).flat_map(|piece| piece.get_rows()).for_each(|row| rows.insert(row));
        let is_touched =
            move |index| self.index.get_slices(index).iter().any(|slice| rows.contains(slice.row as usize));
        let boards = self.index.boards.iter().enumerate();
        boards.filter(move |(index, _)| is_touched(*index)).map(|(_, board)| *board)
    }

    /// The number of kept slices on `boards`, and on all boards.
    pub fn count_slices(&self, boards: &[BoardId]) -> (usize, usize) {
        let indexes = boards.iter().filter_map(|board| self.index.boards.binary_search(board).ok());
        (indexes.map(|index| self.index.get_slices(index).len()).sum(), self.index.slices.len())
    }

    /// The entries in `ranges`, ascending.
    pub fn list_pieces<'a, 'b>(
        &'a self,
        ranges: &'b [DotRange],
    ) -> impl Iterator<Item = Piece<'a>> + use<'a, 'b> {
        let overlaps = list_overlaps(&self.rows.runs, |run| run.range, ranges);
        overlaps.map(move |(run, range)| Piece { range, run, segment: self })
    }

    /// Returns whether it had bodies.
    pub fn drop_bodies(&mut self) -> bool {
        self.bodies.take().is_some()
    }

    /// Afterwards only [`Piece::list_keys`] and [`Segment::get_bodies`] may be used.
    pub fn shrink_to_stamps(&mut self) {
        self.shared_bodies = self.get_bodies().as_ref().map_or_else(Weak::new, Arc::downgrade);
        (self.index, self.bodies) = Default::default();
    }

    /// The bytes allocated.
    pub fn count_bytes(&self) -> usize {
        let Index { edges, boards, board_starts, slices } = &*self.index;
        size_of_val(&self.rows.runs[..])
            + size_of_val(&self.rows.stamps[..])
            + size_of_val(&edges[..])
            + size_of_val(&boards[..])
            + size_of_val(&board_starts[..])
            + size_of_val(&slices[..])
            + self.bodies.as_ref().map_or(0, |bodies| size_of_val(&bodies.starts[..]) + bodies.bytes.len())
    }

    /// The rows with slices on the boards of `filter`, and for each row the length of those.
    fn collect_rows_on(&self, filter: &BoardFilter) -> (RowSet, Vec<u32>) {
        let (row_count, boards) = (self.rows.stamps.len(), &self.index.boards);
        let (mut rows, mut lengths) = (RowSet::new(row_count), vec![0; row_count]);
        let add_board = |index| {
            for &IndexedSlice { row, length } in self.index.get_slices(index) {
                rows.insert(row as usize);
                lengths[row as usize] += length;
            }
        };
        match filter {
            BoardFilter::Only(scope, _) if scope.len() < boards.len() / BOARD_SEARCH_COST => {
                scope.iter().filter_map(|board| boards.binary_search(&board).ok()).for_each(add_board);
            }
            _ => (0..boards.len()).filter(|&index| filter.contains(boards[index])).for_each(add_board),
        }
        (rows, lengths)
    }
}

impl Bodies {
    #[inline]
    pub fn get_body(&self, row: usize) -> &[u8] {
        &self.bytes[self.starts[row] as usize..self.starts[row + 1] as usize]
    }
}

impl Rows {
    /// Appends `entry`, whose dependencies are at `edges`.
    #[inline]
    fn push(&mut self, entry: EntryRef<'_>, edges: Range<u32>, indices: &mut WriterIndices) {
        let Dot { writer, sequence } = entry.dot;
        match self.runs.last_mut().filter(|run| run.range.writer == writer && run.range.last + 1 == sequence)
        {
            Some(run) => (run.range.last, run.edges.end) = (sequence, edges.end),
            None => self.runs.push(Run {
                range: entry.dot.into(),
                writer_index: indices.assign_index(writer),
                first_row: to_u32(self.stamps.len()),
                edges,
            }),
        }
        self.stamps.push(entry.stamp.to_bits());
    }
}

impl Index {
    fn new(edges: Vec<Edge>, slices: &[(BoardId, IndexedSlice)]) -> Self {
        // By board: the number of its slices, and then the position of its next one.
        let mut positions = HashMap::<BoardId, u32>::default();
        slices.iter().for_each(|(board, _)| *positions.entry(*board).or_default() += 1);
        let mut boards = Vec::from_iter(positions.keys().copied());
        boards.sort_unstable();
        let (mut board_starts, mut end) = (Vec::with_capacity(boards.len() + 1), 0);
        for board in &boards {
            board_starts.push(end);
            end += std::mem::replace(positions.entry(*board).or_default(), end);
        }
        board_starts.push(to_u32(slices.len()));
        let mut grouped = vec![IndexedSlice::default(); slices.len()];
        for &(board, slice) in slices {
            let position = positions.entry(board).or_default();
            grouped[*position as usize] = slice;
            *position += 1;
        }
        Self { edges, boards, board_starts, slices: grouped }
    }

    /// The slices on the board at `index`.
    #[inline]
    fn get_slices(&self, index: usize) -> &[IndexedSlice] {
        &self.slices[self.board_starts[index] as usize..self.board_starts[index + 1] as usize]
    }
}

impl<'a> Piece<'a> {
    /// The stamp and the dot of each entry.
    pub fn list_keys(&self) -> impl Iterator<Item = (Stamp, Dot)> + use<'a> {
        let DotRange { writer, first, last } = self.range;
        let stamps = self.segment.rows.stamps[self.get_rows()].iter().zip(first..=last);
        stamps.map(move |(bits, sequence)| (Stamp::from_bits(*bits), Dot::new(writer, sequence)))
    }

    /// The dependencies of the entries.
    pub fn select_edges(&self) -> EdgeList<'a> {
        let Run { range, writer_index, edges, .. } = self.run;
        let edges = &self.segment.index.edges[edges.start as usize..edges.end as usize];
        // Mostly the piece is the whole run, which saves the cache misses of two searches.
        let edges = if *range == self.range { edges } else { select_edges(edges, self.range) };
        EdgeList::new(*writer_index, self.range.first, edges)
    }

    #[inline]
    fn get_rows(&self) -> Range<usize> {
        let start = (self.run.first_row + (self.range.first - self.run.range.first)) as usize;
        start..start + self.range.count_dots() as usize
    }
}

impl RowSet {
    fn new(row_count: usize) -> Self {
        Self(vec![0; row_count.div_ceil(64)])
    }

    #[inline]
    fn insert(&mut self, row: usize) {
        self.0[row / 64] |= 1 << (row % 64);
    }

    #[inline]
    fn contains(&self, row: usize) -> bool {
        self.0[row / 64] >> (row % 64) & 1 == 1
    }

    /// Calls `visit` with each member among `rows`, ascending.
    #[inline]
    fn visit_rows(&self, mut rows: Range<usize>, mut visit: impl FnMut(usize)) {
        while rows.start < rows.end {
            match self.0[rows.start / 64] >> (rows.start % 64) {
                0 => rows.start = (rows.start + 1).next_multiple_of(64),
                bits => {
                    rows.start += bits.trailing_zeros() as usize;
                    rows.next().into_iter().for_each(&mut visit);
                }
            }
        }
    }
}

/// Each overlap of the range of one of `elements` with one of `ranges`. Both lists are ascending and disjoint. The time
/// follows the shorter one.
pub fn list_overlaps<'a, T>(
    mut elements: &'a [T],
    get_range: impl Fn(&T) -> DotRange,
    mut ranges: &[DotRange],
) -> impl Iterator<Item = (&'a T, DotRange)> {
    std::iter::from_fn(move || {
        loop {
            let (element, range) = (elements.first()?, *ranges.first()?);
            let own = get_range(element);
            if own.last_dot() < range.first_dot() {
                split_while(&mut elements, |element| get_range(element).last_dot() < range.first_dot());
            } else if range.last_dot() < own.first_dot() {
                split_while(&mut ranges, |range| range.last_dot() < own.first_dot());
            } else {
                let (first, last) = (own.first.max(range.first), own.last.min(range.last));
                elements = &elements[usize::from(last == own.last)..];
                ranges = &ranges[usize::from(last == range.last)..];
                return Some((element, DotRange { first, last, ..own }));
            }
        }
    })
}

/// About the bytes that `slice` takes in a body.
#[inline]
pub fn measure_slice(slice: &[u8]) -> u32 {
    to_u32(SLICE_HEADER_LENGTH + slice.len())
}

#[inline]
fn to_u32(count: usize) -> u32 {
    u32::try_from(count)
        .expect("a segment in memory has fewer than 2^32 rows, slices, dependencies and bytes")
}
