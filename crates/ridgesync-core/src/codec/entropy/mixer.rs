//! Codes a symbol of a large alphabet under an exact linear mixture of counts.
//!
//! The levels, from the least specific, are the dense counts, the sparse counts and one guessed symbol. Their
//! [`Shares`] are separate for each amount of evidence, so a context that predicts nothing soon costs no bits.

use std::array::from_fn;

use super::counts::{
    BLOCK_LENGTH, Cell, CellPosition, DenseCounts, SparseCounts, UNIT, find_block, find_cell,
    find_last_index, sum_cells,
};
use super::numbers::get_width;
use super::range_coder::Coder;
use super::shares::{MAX_LEVEL_COUNT, Prediction, Shares};

/// Each symbol gets one part of the interval, and the mixture divides `1 << PART_BITS` more.
const PART_BITS: u32 = 26;
/// The fractional bits of a mass, whose unit is one part.
const MASS_BITS: u32 = 24;
const TOTAL_MASS: f32 = (1u64 << (PART_BITS + MASS_BITS)) as f32;
/// A sparse level or a guess with less mass is left out of the mixture.
const MIN_SPARSE_MASS: f32 = TOTAL_MASS / 32.0;
const CLASS_COUNT: usize = 32;

/// A symbol that the caller expects, and how good its reason is.
#[derive(Clone, Copy, Default)]
pub struct Guess {
    /// Below the symbol count.
    pub symbol: u32,
    /// Guesses of one class, from 0 to 31, share their statistics.
    pub class: usize,
}

/// The learned shares for `DENSE` dense and `SPARSE` sparse levels. Allocates on first use.
#[derive(Default)]
pub struct Mixer<const DENSE: usize, const SPARSE: usize> {
    shares: Shares,
    /// See [`Mixer::dense_fraction`].
    dense_fraction: f32,
}

/// The distribution of one symbol. A scale is the mass of one count; 0 leaves the level out.
struct Mixture<'a, const DENSE: usize, const SPARSE: usize> {
    symbol_count: u32,
    uniform_scale: u64,
    /// Each level's prefix sums.
    dense: [(&'a [u32], u64); DENSE],
    block_sums: [&'a [u32]; DENSE],
    sparse: [(&'a [Cell], u64); SPARSE],
    guess: (u32, u64),
}

/// A symbol's part of a [`Mixture`].
struct Interval<const SPARSE: usize> {
    symbol: u32,
    start: u64,
    mass: u64,
    /// The part of `mass` from the uniform and dense levels.
    base_mass: u64,
    /// `None` for a level that neither is mixed nor learns.
    positions: [Option<CellPosition>; SPARSE],
}

impl<const DENSE: usize, const SPARSE: usize> Mixer<DENSE, SPARSE> {
    /// Codes `symbol` and counts it. It and every counted symbol are below `symbol_count`, which is from 1 to
    /// 2^24.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        symbol: (u32, u32),
        mut dense: [&mut DenseCounts; DENSE],
        sparse: [&mut SparseCounts; SPARSE],
        guess: Option<Guess>,
    ) -> u32 {
        let Interval { symbol, mass, base_mass, positions, .. } =
            self.code_symbol(coder, symbol, &mut dense, from_fn(|index| &*sparse[index]), guess);
        // The dense levels count only what the levels above them do not explain.
        let amount = ((base_mass * u64::from(UNIT) + mass * 2 / 3) / mass) as u32;
        if amount > 0 {
            dense.iter_mut().for_each(|counts| counts.add(symbol, amount));
        }
        for index in 0..SPARSE {
            if let Some(position) = positions[index] {
                sparse[index].observe_at(position, symbol);
            }
        }
        symbol
    }

    /// Like [`Mixer::code`], but leaves the counts as they are.
    pub fn code_without_counting<C: Coder>(
        &mut self,
        coder: &mut C,
        symbol: (u32, u32),
        mut dense: [&mut DenseCounts; DENSE],
        sparse: [&SparseCounts; SPARSE],
    ) -> u32 {
        self.code_symbol(coder, symbol, &mut dense, sparse, None).symbol
    }

    /// The fraction of recent symbols that neither a sparse level nor a guess explained. It starts at 0.
    pub fn dense_fraction(&self) -> f32 {
        self.dense_fraction
    }

    #[inline(always)]
    fn code_symbol<C: Coder>(
        &mut self,
        coder: &mut C,
        (symbol, symbol_count): (u32, u32),
        dense: &mut [&mut DenseCounts; DENSE],
        sparse: [&SparseCounts; SPARSE],
        guess: Option<Guess>,
    ) -> Interval<SPARSE> {
        dense.iter_mut().for_each(|counts| counts.extend_to(symbol_count));
        self.shares.start_symbol((DENSE + SPARSE + 1) * CLASS_COUNT);
        let mut predictions = [Prediction::default(); MAX_LEVEL_COUNT];
        let (mut remainder, mut total_mass) = (TOTAL_MASS, 0);
        let mut take_scale = |level: usize, class: usize, total: u32| {
            let share_index = level * CLASS_COUNT + class % CLASS_COUNT;
            predictions[level] = Prediction { share_index, count: 0, total };
            let min_mass = if level < DENSE { 0.0 } else { MIN_SPARSE_MASS };
            let scale = self.shares.take_scale(share_index, (total, min_mass), &mut remainder);
            total_mass += scale * u64::from(total);
            scale
        };
        let mut mixture = Mixture::<DENSE, SPARSE> {
            symbol_count,
            uniform_scale: 1 << MASS_BITS,
            dense: from_fn(|index| (&dense[index].sums()[..=symbol_count as usize], 0)),
            block_sums: from_fn(|index| dense[index].block_sums()),
            sparse: from_fn(|index| (sparse[index].cells(), 0)),
            guess: guess.map_or((0, 0), |guess| (guess.symbol, take_scale(DENSE + SPARSE, guess.class, 1))),
        };
        for index in (0..SPARSE).rev() {
            mixture.sparse[index].1 =
                take_scale(DENSE + index, sparse[index].get_class(), sparse[index].total());
        }
        for index in (0..DENSE).rev() {
            let total = dense[index].total();
            let class = get_width((total / (UNIT / 4 * symbol_count)).into(), CLASS_COUNT - 1);
            mixture.dense[index].1 = take_scale(index, class, total);
        }
        mixture.uniform_scale += (remainder / symbol_count as f32) as i64 as u64;
        total_mass += mixture.uniform_scale * u64::from(symbol_count);

        let part = coder.divide_interval((total_mass >> MASS_BITS) as u32);
        let mut interval = match C::IS_ENCODER {
            true => mixture.find_interval(symbol, |level| find_cell(mixture.sparse[level].0, symbol)),
            false => mixture.search_interval(u64::from(part + 1) << MASS_BITS),
        };
        let first_part = (interval.start >> MASS_BITS) as u32;
        coder.select_parts(first_part, ((interval.start + interval.mass) >> MASS_BITS) as u32 - first_part);

        // A level that is left out counts only its first symbol and those that its share learns from.
        for (position, (cells, _)) in interval.positions.iter_mut().zip(&mixture.sparse) {
            if position.is_none() && (self.shares.is_learning() || cells.is_empty()) {
                *position = Some(find_cell(cells, interval.symbol));
            }
        }
        if self.shares.is_learning() {
            for (prediction, (sums, _)) in predictions.iter_mut().zip(mixture.dense) {
                prediction.count = sums[interval.symbol as usize + 1] - sums[interval.symbol as usize];
            }
            for (prediction, position) in predictions[DENSE..].iter_mut().zip(&interval.positions) {
                prediction.count = position.map_or(0, |position| position.count);
            }
            if SPARSE == 2 {
                // Searching a level takes time, so it must predict clearly better than those below to keep its share.
                predictions[DENSE].total += predictions[DENSE].total / 4;
                predictions[DENSE + 1].total += predictions[DENSE + 1].total / 12;
            }
            predictions[DENSE + SPARSE].count = (mixture.guess.0 == interval.symbol).into();
            let posteriors = self.shares.learn(&predictions[..=DENSE + SPARSE], symbol_count);
            self.dense_fraction += (1.0 - posteriors[DENSE] - self.dense_fraction) / 512.0;
        }
        interval
    }
}

impl<const DENSE: usize, const SPARSE: usize> Mixture<'_, DENSE, SPARSE> {
    /// The mass below `symbol`, without that of the sparse levels.
    #[inline(always)]
    fn sum_below(&self, symbol: u32) -> u64 {
        self.sum_levels(symbol, |level| self.dense[level].0[symbol as usize])
    }

    /// Like [`Mixture::sum_below`]. `get_sum` gives the sum of a dense level's counts below `symbol`.
    #[inline(always)]
    fn sum_levels(&self, symbol: u32, get_sum: impl Fn(usize) -> u32) -> u64 {
        let mut sum =
            self.uniform_scale * u64::from(symbol) + self.guess.1 * u64::from(self.guess.0 < symbol);
        for (level, (_, scale)) in self.dense.iter().enumerate() {
            sum += scale * u64::from(get_sum(level));
        }
        sum
    }

    /// `find_position` gives the position of `symbol` in a sparse level that is mixed.
    #[inline(always)]
    fn find_interval(&self, symbol: u32, find_position: impl Fn(usize) -> CellPosition) -> Interval<SPARSE> {
        let (mut start, mut base_mass) = (self.sum_below(symbol), self.uniform_scale);
        for (sums, scale) in &self.dense {
            base_mass += scale * u64::from(sums[symbol as usize + 1] - sums[symbol as usize]);
        }
        let mut mass = base_mass + self.guess.1 * u64::from(self.guess.0 == symbol);
        let mut positions = [None; SPARSE];
        for (level, &(_, scale)) in self.sparse.iter().enumerate() {
            if scale > 0 {
                let position = positions[level].insert(find_position(level));
                start += scale * u64::from(position.start);
                mass += scale * u64::from(position.count);
            }
        }
        Interval { symbol, start, mass, base_mass, positions }
    }

    /// The last interval that starts below `limit`. The cells of each sparse level narrow the range of symbols.
    /// The first one left usually has a cell, and is the result.
    #[inline(always)]
    fn search_interval(&self, limit: u64) -> Interval<SPARSE> {
        let (mut symbols, mut cell_counts) = (0..self.symbol_count, [0; SPARSE]);
        // The mass that the levels searched so far have below every one of `symbols` but the first.
        let mut settled_mass = 0;
        for level in (0..SPARSE).rev().filter(|&level| self.sparse[level].1 > 0) {
            let (cells, scale) = self.sparse[level];
            let cell_count = find_last_index(
                0..cells.len() + 1,
                #[inline(always)]
                |cell_count| {
                    let symbol = cells[cell_count - 1].symbol();
                    let mut start =
                        self.sum_below(symbol) + scale * u64::from(sum_cells(cells, cell_count - 1));
                    for &(cells, scale) in self.sparse[..level].iter().filter(|(_, scale)| *scale > 0) {
                        start += scale * u64::from(find_cell(cells, symbol).start);
                    }
                    let is_first = level + 1 == SPARSE;
                    (!is_first & (symbol <= symbols.start))
                        | ((is_first | (symbol < symbols.end)) & (settled_mass + start < limit))
                },
            );
            let [last, next] = [cell_count.wrapping_sub(1), cell_count].map(|index| cells.get(index));
            symbols.start = symbols.start.max(last.map_or(0, |cell| cell.symbol()));
            symbols.end = symbols.end.min(next.map_or(u32::MAX, |cell| cell.symbol()));
            settled_mass += scale * u64::from(sum_cells(cells, cell_count));
            cell_counts[level] = cell_count;
        }
        let is_below = |symbol: usize| settled_mass + self.sum_below(symbol as u32) < limit;
        let mut symbol = symbols.start;
        if is_below(symbol as usize + 1) {
            let block_count = self.block_sums.iter().map(|sums| sums.len()).min().unwrap_or(0);
            let symbols = find_block(symbol as usize..symbols.end as usize, block_count, |block| {
                let first_symbol = (block * BLOCK_LENGTH) as u32;
                settled_mass + self.sum_levels(first_symbol, |level| self.block_sums[level][block]) < limit
            });
            symbol = find_last_index(symbols, is_below) as u32;
        }
        self.find_interval(symbol, |level| {
            let (cells, cell_count) = (self.sparse[level].0, cell_counts[level]);
            let has_cell = cells.get(cell_count.wrapping_sub(1)).is_some_and(|cell| cell.symbol() == symbol);
            CellPosition::new(cells, cell_count - usize::from(has_cell), symbol)
        })
    }
}
