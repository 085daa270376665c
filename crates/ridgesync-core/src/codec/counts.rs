//! Symbol counts with prefix sums: the components of a [`Mixer`](super::mixer::Mixer).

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

/// Counts for the symbols from 0, in a Fenwick tree that grows with the highest one.
#[derive(Default)]
pub struct DenseCounts {
    /// Both have the same length: 0 or a power of two.
    counts: Vec<u32>,
    tree: Vec<u32>,
}

impl DenseCounts {
    fn new(mut counts: Vec<u32>) -> Self {
        counts.resize(counts.len().next_power_of_two(), 0);
        let mut tree = counts.clone();
        for index in 0..tree.len() - 1 {
            tree[index | (index + 1)] += tree[index];
        }
        Self { counts, tree }
    }

    /// The sum of all counts.
    #[inline]
    pub fn total(&self) -> u32 {
        self.tree.last().copied().unwrap_or(0)
    }

    /// The bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.tree.len() * 8
    }

    /// The count of `symbol`.
    #[inline]
    pub fn get_count(&self, symbol: u32) -> u32 {
        self.counts.get(symbol as usize).copied().unwrap_or(0)
    }

    /// The sum of the counts below `symbol`.
    #[inline]
    pub fn sum_below(&self, symbol: u32) -> u32 {
        let (mut end, mut sum) = ((symbol as usize).min(self.tree.len()), 0);
        while end > 0 {
            sum += self.tree[end - 1];
            end &= end - 1;
        }
        sum
    }

    /// The sum over `start..start + length`. `length` is a power of two, and `start` a multiple of twice that.
    #[inline]
    pub fn sum_block(&self, start: u32, length: u32) -> u32 {
        match self.tree.get((start + length - 1) as usize) {
            Some(&sum) => sum,
            None if start == 0 => self.total(),
            None => 0,
        }
    }

    /// The symbol whose counts include the `index`th count, if each symbol has `prior` more, and the sum of the
    /// counts below it. `index` is below the sum for some number of symbols that the tree has room for.
    #[inline]
    fn find_symbol(&self, index: u32, prior: u32) -> (u32, u32) {
        let (mut symbol, mut start, mut step) = (0, 0, self.tree.len() / 2);
        while step > 0 {
            let next_start = start + self.tree[symbol + step - 1] + prior * step as u32;
            symbol = std::hint::select_unpredictable(next_start <= index, symbol + step, symbol);
            start = std::hint::select_unpredictable(next_start <= index, next_start, start);
            step /= 2;
        }
        (symbol as u32, start)
    }

    /// Codes `symbol` in proportion to its count plus `prior`, and counts it. Exactly the symbols below
    /// `symbol_count` have been added.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, (symbol, symbol_count): (u32, u32), prior: u32) -> u32 {
        let index = coder.divide_interval(self.total() + symbol_count * prior);
        let (symbol, start) = match C::IS_ENCODER {
            true => (symbol, self.sum_below(symbol) + symbol * prior),
            false => self.find_symbol(index, prior),
        };
        coder.select_parts(start, self.get_count(symbol) + prior);
        self.add(symbol, UNIT);
        symbol
    }

    /// Adds `amount` to the count of `symbol`.
    #[inline]
    pub fn add(&mut self, symbol: u32, amount: u32) {
        if symbol as usize >= self.counts.len() || self.total() > MAX_DENSE_TOTAL {
            self.rebuild(symbol as usize + 1);
        }
        let mut index = symbol as usize;
        self.counts[index] += amount;
        while let Some(sum) = self.tree.get_mut(index) {
            *sum += amount;
            index |= index + 1;
        }
    }

    #[cold]
    fn rebuild(&mut self, min_length: usize) {
        let shift = u32::from(self.total() > MAX_DENSE_TOTAL);
        let mut counts = std::mem::take(&mut self.counts);
        counts.iter_mut().for_each(|count| *count >>= shift);
        counts.resize(counts.len().max(min_length).max(2), 0);
        *self = Self::new(counts);
    }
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

/// Finds `symbol` in `cells`.
#[inline]
pub fn find_cell(cells: &[Cell], symbol: u32) -> CellPosition {
    let index = cells.partition_point(|cell| cell.symbol() < symbol);
    let start = cells.get(index.wrapping_sub(1)).map_or(0, |cell| cell.end());
    let count = cells.get(index).filter(|cell| cell.symbol() == symbol).map_or(0, |cell| cell.end() - start);
    CellPosition { index, start, count }
}
