//! Symbol counts with prefix sums: the components of a [`Mixer`](super::mixer::Mixer).

use std::hint::select_unpredictable;

use smallvec::SmallVec;

use super::range_coder::Coder;

/// What one observation adds to a count. Smaller amounts are fractions of an observation.
pub const UNIT: u32 = 16;

/// What the first observation of a symbol adds to [`SparseCounts`].
pub const FIRST_COUNT: u32 = 6;

/// Counts are halved at this total, which keeps them adaptive and within 32 bits.
const MAX_DENSE_TOTAL: u32 = UNIT << 20;
const MAX_SPARSE_TOTAL: u32 = UNIT << 14;

/// An update of [`SparseCounts`] is linear in its length, so further symbols are not recorded.
const MAX_SPARSE_LENGTH: usize = 1024;

const NODE_BITS: u32 = 4;
const NODE_LENGTH: usize = 1 << NODE_BITS;
const MAX_DEPTH: usize = 32 / NODE_BITS as usize;

/// For each child of a node, the sum of the counts under it and under the children before it. It fills a cache line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Node([u32; NODE_LENGTH]);

impl Node {
    #[inline(always)]
    fn sum_below(&self, child: usize) -> u32 {
        select_unpredictable(child.is_multiple_of(NODE_LENGTH), 0, self.0[child.wrapping_sub(1) % NODE_LENGTH])
    }

    #[inline(always)]
    fn add(&mut self, child: usize, amount: u32) {
        static MASKS: [[u32; NODE_LENGTH]; 2] = [[0; NODE_LENGTH], [u32::MAX; NODE_LENGTH]];
        let masks = &MASKS.as_flattened()[NODE_LENGTH - child % NODE_LENGTH..][..NODE_LENGTH];
        self.0.iter_mut().zip(masks).for_each(|(sum, mask)| *sum += amount & mask);
    }
}

/// Counts for the symbols from 0, in a tree of prefix sums that grows with the highest one.
#[derive(Default)]
pub struct DenseCounts {
    /// Level by level, from the leaves to the root.
    nodes: Vec<Node>,
    /// The index of each level's first node.
    level_starts: [u32; MAX_DEPTH],
    depth: u32,
    /// The number of symbols that the leaves have room for.
    capacity: u32,
    total: u32,
}

impl DenseCounts {
    /// The sum of all counts.
    #[inline]
    pub fn total(&self) -> u32 {
        self.total
    }

    /// The bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.nodes.len() * size_of::<Node>()
    }

    /// The count of `symbol`.
    #[inline(always)]
    pub fn get_count(&self, symbol: u32) -> u32 {
        if symbol >= self.capacity {
            return 0;
        }
        let (leaf, child) = (self.get_node(0, symbol), symbol as usize % NODE_LENGTH);
        leaf.0[child] - leaf.sum_below(child)
    }

    /// The sum of the counts below `symbol`, for which there is room.
    #[inline(always)]
    pub fn sum_below(&self, symbol: u32) -> u32 {
        let (mut sum, mut index) = (0, symbol as usize);
        for &start in self.level_starts.iter().take(self.depth as usize) {
            sum += self.nodes[start as usize + index / NODE_LENGTH].sum_below(index);
            index /= NODE_LENGTH;
        }
        sum
    }

    /// Makes room for the symbols below `symbol_count`.
    #[inline]
    pub fn reserve(&mut self, symbol_count: u32) {
        if symbol_count > self.capacity {
            self.rebuild(symbol_count, 0);
        }
    }

    /// Codes `symbol` in proportion to its count plus `prior`, and counts it. It and every counted symbol are
    /// below `symbol_count`.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, (symbol, symbol_count): (u32, u32), prior: u32) -> u32 {
        self.reserve(symbol_count);
        let part = coder.divide_interval(self.total + symbol_count * prior);
        let (symbol, start) = match C::IS_ENCODER {
            true => (symbol, (self.sum_below(symbol) + symbol * prior).into()),
            false => search_dense_counts(&[(self, 1)], prior.into(), symbol_count, u64::from(part) + 1),
        };
        coder.select_parts(start as u32, self.get_count(symbol) + prior);
        self.add(symbol, UNIT);
        symbol
    }

    /// Adds `amount` to the count of `symbol`.
    #[inline]
    pub fn add(&mut self, symbol: u32, amount: u32) {
        if symbol >= self.capacity || self.total > MAX_DENSE_TOTAL {
            self.rebuild(symbol + 1, (self.total > MAX_DENSE_TOTAL).into());
        }
        self.add_within_capacity(symbol, amount);
    }

    #[inline(always)]
    fn add_within_capacity(&mut self, symbol: u32, amount: u32) {
        let mut index = symbol as usize;
        for &start in self.level_starts.iter().take(self.depth as usize) {
            self.nodes[start as usize + index / NODE_LENGTH].add(index, amount);
            index /= NODE_LENGTH;
        }
        self.total += amount;
    }

    /// The node on `level` that `symbol` is under.
    #[inline(always)]
    fn get_node(&self, level: u32, symbol: u32) -> &Node {
        let index = symbol >> (level * NODE_BITS) >> NODE_BITS;
        &self.nodes[(self.level_starts[level as usize % MAX_DEPTH] + index) as usize]
    }

    /// Makes room for `symbol_count` symbols, and divides each count by `1 << shift`.
    #[cold]
    fn rebuild(&mut self, symbol_count: u32, shift: u32) {
        let capacity = symbol_count.max(self.capacity).max(NODE_LENGTH as u32).next_power_of_two();
        let old = std::mem::replace(self, Self { capacity, depth: count_levels(capacity), ..Self::default() });
        let (mut node_count, mut level_length) = (0, capacity);
        for start in &mut self.level_starts[..self.depth as usize] {
            level_length = level_length.div_ceil(NODE_LENGTH as u32);
            (*start, node_count) = (node_count, node_count + level_length);
        }
        self.nodes = vec![Node::default(); node_count as usize];
        (0..old.capacity).for_each(|symbol| self.add_within_capacity(symbol, old.get_count(symbol) >> shift));
    }
}

/// The depth of the smallest tree with `symbol_count` symbols.
#[inline]
fn count_levels(symbol_count: u32) -> u32 {
    (32 - (symbol_count - 1).leading_zeros()).div_ceil(NODE_BITS)
}

/// The highest symbol that has a mass of less than `limit` below it, and that mass. A symbol's mass is
/// `uniform_scale` plus each of its counts times a scale. `limit` is at most the mass of `symbol_count` symbols,
/// for which all counts have room.
#[inline(always)]
pub fn search_dense_counts<const COUNT: usize>(
    scaled_counts: &[(&DenseCounts, u64); COUNT],
    uniform_scale: u64,
    symbol_count: u32,
    limit: u64,
) -> (u32, u64) {
    let (mut symbol, mut start) = (0, 0);
    for level in (0..count_levels(symbol_count)).rev() {
        let nodes: [&Node; COUNT] = std::array::from_fn(|index| scaled_counts[index].0.get_node(level, symbol));
        let (child_scale, node_start, mut child) = (uniform_scale << (level * NODE_BITS), start, 0);
        for bit in (0..NODE_BITS).rev() {
            let candidate = child + (1 << bit);
            let mut mass = node_start + child_scale * candidate as u64;
            for index in 0..COUNT {
                mass += scaled_counts[index].1 * u64::from(nodes[index].0[(candidate - 1) % NODE_LENGTH]);
            }
            child = select_unpredictable(mass < limit, candidate, child);
            start = select_unpredictable(mass < limit, mass, start);
        }
        symbol += (child as u32) << (level * NODE_BITS);
    }
    (symbol, start)
}

/// One symbol of [`SparseCounts`]. It is one integer so that adding to a range of cells vectorizes.
#[derive(Clone, Copy)]
pub struct Cell(u64);

impl Cell {
    fn new(symbol: u32, end: u32) -> Self {
        Self(u64::from(symbol) << 32 | u64::from(end))
    }

    /// The symbol.
    #[inline]
    pub fn symbol(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// The sum of its count and of all lower symbols' counts.
    #[inline]
    pub fn end(self) -> u32 {
        self.0 as u32
    }
}

/// Counts of the few symbols seen in one context. The first observation of a symbol is discounted, as in
/// Kneser-Ney smoothing.
#[derive(Default)]
pub struct SparseCounts {
    cells: SmallVec<[Cell; 2]>,
}

impl SparseCounts {
    /// The cells, ascending by symbol.
    #[inline]
    pub fn cells(&self) -> &[Cell] {
        &self.cells
    }

    /// The sum of all counts.
    #[inline]
    pub fn total(&self) -> u32 {
        self.cells.last().map_or(0, |cell| cell.end())
    }

    /// The count of `symbol`.
    #[inline]
    pub fn get_count(&self, symbol: u32) -> u32 {
        find_cell(&self.cells, symbol).count
    }

    /// Below 32: how many symbols there are, and how often each has recurred.
    #[inline]
    pub fn get_class(&self) -> usize {
        const REPETITIONS: &[u8; 33] = b"012233333344444444444444444444445";
        const LENGTHS: &[u8; 13] = b"0011222222223";
        let length = self.cells.len();
        let half_counts = self.total() / (UNIT / 2 * length.max(1) as u32);
        let repetition = REPETITIONS[half_counts.min(32) as usize] - b'0';
        usize::from(repetition * 5 + LENGTHS[length.min(12)] - b'0') + usize::from(length >= 48)
    }

    /// Records one observation of `symbol`.
    #[inline]
    pub fn observe(&mut self, symbol: u32) {
        self.observe_at(find_cell(&self.cells, symbol), symbol);
    }

    /// Records one observation of `symbol`, for which [`find_cell`] has returned `position`.
    #[inline]
    pub fn observe_at(&mut self, position: CellPosition, symbol: u32) {
        self.add(position, symbol, if position.count == 0 { FIRST_COUNT } else { UNIT });
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        let mut start = 0;
        for cell in &other.cells {
            let position = find_cell(&self.cells, cell.symbol());
            let discount = if position.count == 0 { 0 } else { UNIT - FIRST_COUNT };
            self.add(position, cell.symbol(), cell.end() - start + discount);
            start = cell.end();
        }
    }

    #[inline]
    fn add(&mut self, position: CellPosition, symbol: u32, amount: u32) {
        if position.count == 0 {
            if self.cells.len() == MAX_SPARSE_LENGTH {
                return;
            }
            self.cells.insert(position.index, Cell::new(symbol, position.start));
        }
        self.cells[position.index..].iter_mut().for_each(|cell| cell.0 += u64::from(amount));
        if self.total() > MAX_SPARSE_TOTAL {
            self.halve_counts();
        }
    }

    #[cold]
    fn halve_counts(&mut self) {
        let (mut old_end, mut new_end) = (0, 0);
        self.cells.retain(|cell| {
            let count = (cell.end() - old_end) / 2;
            (old_end, new_end) = (cell.end(), new_end + count);
            *cell = Cell::new(cell.symbol(), new_end);
            count > 0
        });
    }
}

/// Where a symbol is, or would be inserted, in a list of cells.
#[derive(Clone, Copy, Default)]
pub struct CellPosition {
    index: usize,
    /// The sum of the counts of lower symbols.
    pub start: u32,
    /// The symbol's count; 0 if it has no cell.
    pub count: u32,
}

impl CellPosition {
    /// The position of `symbol`, given that `index` of the `cells` have lower symbols.
    #[inline(always)]
    pub fn new(cells: &[Cell], index: usize, symbol: u32) -> Self {
        let start = cells.get(index.wrapping_sub(1)).map_or(0, |cell| cell.end());
        let get_count = |cell: &Cell| select_unpredictable(cell.symbol() == symbol, cell.end() - start, 0);
        Self { index, start, count: cells.get(index).map_or(0, get_count) }
    }
}

/// Finds `symbol` in `cells`.
#[inline]
pub fn find_cell(cells: &[Cell], symbol: u32) -> CellPosition {
    CellPosition::new(cells, cells.partition_point(|cell| cell.symbol() < symbol), symbol)
}
