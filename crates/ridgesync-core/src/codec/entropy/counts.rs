//! Symbol counts with prefix sums: the components of a [`Mixer`](super::mixer::Mixer).
//!
//! The sums are stored, so that reading one is a single load. Updating them is linear in the number of symbols, so
//! observations stay pending until enough have accumulated.

use std::hint::select_unpredictable;
use std::ops::Range;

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

/// [`DenseCounts`] keeps one observation pending for this many symbols, or for this many observations if that is more.
const SYMBOLS_PER_PENDING_OBSERVATION: usize = 4;
const OBSERVATIONS_PER_PENDING_OBSERVATION: u32 = 32;
/// [`SparseCounts`] with at most this many cells after a symbol count it at once.
const MAX_IMMEDIATE_LENGTH: usize = 16;

/// A search of [`DenseCounts`] first finds a block of this many symbols, in a table that stays in the CPU's cache.
pub const BLOCK_LENGTH: usize = 16;
const MIN_BLOCKED_LENGTH: usize = 1024;

/// The mean count above which [`SparseCounts`] are saturated.
const SATURATED_COUNT: u32 = 16 * UNIT;

/// Counts for the symbols from 0.
#[derive(Default)]
pub struct DenseCounts {
    /// The counts with the pending observations.
    counts: Vec<u32>,
    /// The sum of the counts below each symbol, and the total. Empty if `counts` is.
    sums: Vec<u32>,
    /// The element of `sums` for each symbol that starts a block, once there are `MIN_BLOCKED_LENGTH` symbols.
    block_sums: Vec<u32>,
    pending_count: usize,
}

impl DenseCounts {
    /// The sum of the counts below each symbol, and the total.
    #[inline]
    pub fn sums(&self) -> &[u32] {
        &self.sums
    }

    /// Every [`BLOCK_LENGTH`]th of [`DenseCounts::sums`], as far as they were at the last update of the sums.
    #[inline]
    pub fn block_sums(&self) -> &[u32] {
        &self.block_sums
    }

    /// The sum of all counts.
    #[inline]
    pub fn total(&self) -> u32 {
        self.sums.last().copied().unwrap_or(0)
    }

    /// The bytes in use.
    pub fn get_memory_usage(&self) -> usize {
        self.counts.len() * 8
    }

    /// The count of `symbol`, with its pending observations.
    #[inline]
    pub fn get_count(&self, symbol: u32) -> u32 {
        self.counts.get(symbol as usize).copied().unwrap_or(0)
    }

    /// Gives each symbol below `symbol_count` a count, if only 0.
    #[inline]
    pub fn extend_to(&mut self, symbol_count: u32) {
        if symbol_count as usize > self.counts.len() {
            self.counts.resize(symbol_count as usize, 0);
            self.sums.resize(symbol_count as usize + 1, self.total());
        }
    }

    /// Codes `symbol` in proportion to its count plus `prior`, and counts it. It and every counted symbol are
    /// below `symbol_count`.
    pub fn code<C: Coder>(&mut self, coder: &mut C, (symbol, symbol_count): (u32, u32), prior: u32) -> u32 {
        self.extend_to(symbol_count);
        let get_start = |symbol: usize| self.sums[symbol] + symbol as u32 * prior;
        let part = coder.divide_interval(get_start(symbol_count as usize));
        let symbol = match C::IS_ENCODER {
            true => symbol as usize,
            false => {
                let is_below =
                    |block: usize| self.block_sums[block] + (block * BLOCK_LENGTH) as u32 * prior <= part;
                let symbols = find_block(0..symbol_count as usize, self.block_sums.len(), is_below);
                find_last_index(symbols, |symbol| get_start(symbol) <= part)
            }
        };
        coder.select_parts(get_start(symbol), get_start(symbol + 1) - get_start(symbol));
        self.add(symbol as u32, UNIT);
        symbol as u32
    }

    /// Adds `amount` to the count of `symbol`.
    #[inline]
    pub fn add(&mut self, symbol: u32, amount: u32) {
        self.extend_to(symbol + 1);
        self.counts[symbol as usize] += amount;
        if symbol as usize + 1 == self.counts.len() {
            self.sums[symbol as usize + 1] += amount;
        }
        self.pending_count += 1;
        let min_pending_count = (self.total() / (OBSERVATIONS_PER_PENDING_OBSERVATION * UNIT)) as usize;
        if self.pending_count > min_pending_count.max(self.counts.len() / SYMBOLS_PER_PENDING_OBSERVATION) {
            self.update_sums();
        }
    }

    fn update_sums(&mut self) {
        if self.total() > MAX_DENSE_TOTAL {
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
        let mut total = 0;
        for (sum, count) in self.sums[1..].iter_mut().zip(&self.counts) {
            total += count;
            *sum = total;
        }
        self.pending_count = 0;
        if self.counts.len() >= MIN_BLOCKED_LENGTH {
            self.block_sums.clear();
            // The last sum is left out, since it changes between updates.
            self.block_sums.extend(self.sums[..self.counts.len()].iter().step_by(BLOCK_LENGTH));
        }
    }
}

/// The last of `indices` for which `predicate` holds. It holds for a prefix of them, and is not called for the first.
#[inline(always)]
pub fn find_last_index(indices: Range<usize>, predicate: impl Fn(usize) -> bool) -> usize {
    let (mut index, mut length) = (indices.start, indices.len());
    while length > 1 {
        let middle = index + length / 2;
        index = select_unpredictable(predicate(middle), middle, index);
        length -= length / 2;
    }
    index
}

/// Narrows `symbols` to those of the last block whose first symbol `is_below` a bound. Only the first `block_count`
/// blocks are known, so the last of them extends to the end.
#[inline(always)]
pub fn find_block(
    symbols: Range<usize>,
    block_count: usize,
    is_below: impl Fn(usize) -> bool,
) -> Range<usize> {
    let blocks = symbols.start / BLOCK_LENGTH..symbols.end.div_ceil(BLOCK_LENGTH).min(block_count);
    let block = find_last_index(blocks.clone(), is_below);
    let end = if block + 1 < blocks.end { (block + 1) * BLOCK_LENGTH } else { symbols.end };
    symbols.start.max(block * BLOCK_LENGTH)..end
}

/// One symbol of [`SparseCounts`] in 24 bits, its pending observations in 8, and a sum in 32. It is one integer
/// so that adding to a range of cells vectorizes.
#[derive(Clone, Copy)]
pub struct Cell(u64);

impl Cell {
    fn new(symbol: u32, end: u32) -> Self {
        Self(u64::from(symbol) << 40 | u64::from(end))
    }

    /// The symbol.
    #[inline]
    pub fn symbol(self) -> u32 {
        (self.0 >> 40) as u32
    }

    /// The sum of its count and of all lower symbols' counts.
    #[inline]
    pub fn end(self) -> u32 {
        self.0 as u32
    }

    #[inline]
    fn pending_count(self) -> u32 {
        u32::from((self.0 >> 32) as u8)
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

    /// Whether its symbols have recurred so often that mixing in other counts gains little. Such counts have
    /// classes of their own.
    #[inline]
    pub fn is_saturated(&self) -> bool {
        self.total() > SATURATED_COUNT * self.cells.len() as u32
    }

    /// Codes the symbol at `position` in proportion to its count, and counts it.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, position: CellPosition) -> u32 {
        let part = coder.divide_interval(self.total());
        let index = if C::IS_ENCODER {
            position.index
        } else {
            self.cells.partition_point(|cell| cell.end() <= part)
        };
        let symbol = self.cells[index].symbol();
        let position = CellPosition::new(&self.cells, index, symbol);
        coder.select_parts(position.start, position.count);
        self.observe_at(position, symbol);
        symbol
    }

    /// Records one observation of `symbol`.
    #[inline]
    pub fn observe(&mut self, symbol: u32) {
        self.observe_at(find_cell(&self.cells, symbol), symbol);
    }

    /// Records one observation of `symbol`, for which [`find_cell`] has returned `position`.
    #[inline]
    pub fn observe_at(&mut self, position: CellPosition, symbol: u32) {
        if position.count == 0 || self.cells.len() - position.index <= MAX_IMMEDIATE_LENGTH {
            return self.add(position, symbol, if position.count == 0 { FIRST_COUNT } else { UNIT });
        }
        let cell = &mut self.cells[position.index];
        cell.0 += 1 << 32;
        if cell.pending_count() > (position.count / (4 * UNIT)).clamp(1, 32) {
            self.update_sums();
        }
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

    fn update_sums(&mut self) {
        let mut pending_sum = 0;
        for cell in &mut self.cells {
            pending_sum += cell.pending_count() * UNIT;
            *cell = Cell::new(cell.symbol(), cell.end() + pending_sum);
        }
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
        let start = sum_cells(cells, index);
        let get_count = |cell: &Cell| select_unpredictable(cell.symbol() == symbol, cell.end() - start, 0);
        Self { index, start, count: cells.get(index).map_or(0, get_count) }
    }
}

/// The sum of the counts of the first `cell_count` cells.
#[inline(always)]
pub fn sum_cells(cells: &[Cell], cell_count: usize) -> u32 {
    cells.get(cell_count.wrapping_sub(1)).map_or(0, |cell| cell.end())
}

/// Finds `symbol` in `cells`.
#[inline]
pub fn find_cell(cells: &[Cell], symbol: u32) -> CellPosition {
    CellPosition::new(cells, cells.partition_point(|cell| cell.symbol() < symbol), symbol)
}
