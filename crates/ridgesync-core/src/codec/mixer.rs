//! Codes a symbol of a large alphabet under an exact linear mixture of counts.
//!
//! The levels, from the least specific, are the dense counts, the sparse counts and one guessed symbol. Their
//! [`Shares`] are separate for each amount of evidence, so a context that predicts nothing soon costs no bits.

use std::array::from_fn;
use std::hint::select_unpredictable;

use super::counts::{Cell, CellPosition, DenseCounts, SparseCounts, UNIT, find_cell, search_dense_counts};
use super::numbers::get_width;
use super::range_coder::Coder;
use super::shares::{MAX_LEVEL_COUNT, Prediction, Shares};

/// Each symbol gets one part of the interval, and the mixture divides `1 << PART_BITS` more.
const PART_BITS: u32 = 26;
/// The fractional bits of a mass, whose unit is one part.
const MASS_BITS: u32 = 24;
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
    dense: [(&'a DenseCounts, u64); DENSE],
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
        dense.iter_mut().for_each(|counts| counts.reserve(symbol_count));
        self.shares.start_symbol((DENSE + SPARSE + 1) * CLASS_COUNT);
        let mut predictions = [Prediction::default(); MAX_LEVEL_COUNT];
        let (mut remainder, mut total_mass) = ((1u64 << (PART_BITS + MASS_BITS)) as f32, 0);
        let mut take_scale = |level: usize, class: usize, total: u32| {
            let share_index = level * CLASS_COUNT + class % CLASS_COUNT;
            predictions[level] = Prediction { share_index, count: 0, total };
            let scale = self.shares.take_scale(share_index, total, &mut remainder);
            total_mass += scale * u64::from(total);
            scale
        };
        let mut mixture = Mixture::<DENSE, SPARSE> {
            symbol_count,
            uniform_scale: 1 << MASS_BITS,
            dense: from_fn(|index| (&*dense[index], 0)),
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
            for (prediction, counts) in predictions.iter_mut().zip(&*dense) {
                prediction.count = counts.get_count(interval.symbol);
            }
            for (prediction, position) in predictions[DENSE..].iter_mut().zip(&interval.positions) {
                prediction.count = position.map_or(0, |position| position.count);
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
        let mut sum = self.uniform_scale * u64::from(symbol) + self.guess.1 * u64::from(self.guess.0 < symbol);
        for (counts, scale) in &self.dense {
            sum += scale * u64::from(counts.sum_below(symbol));
        }
        sum
    }

    /// `find_position` gives the position of `symbol` in a sparse level that is mixed.
    #[inline(always)]
    fn find_interval(&self, symbol: u32, find_position: impl Fn(usize) -> CellPosition) -> Interval<SPARSE> {
        let (mut start, mut base_mass) = (self.sum_below(symbol), self.uniform_scale);
        for (counts, scale) in &self.dense {
            base_mass += scale * u64::from(counts.get_count(symbol));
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

    /// The last interval that starts below `limit`. Its symbol usually has a cell or is the guess, so the search
    /// tries those first.
    #[inline(always)]
    fn search_interval(&self, limit: u64) -> Interval<SPARSE> {
        // For each level, the cells that are not known to start below `limit` or not to.
        let mut windows: [(usize, usize); SPARSE] =
            from_fn(|level| (0, if self.sparse[level].1 == 0 { 0 } else { self.sparse[level].0.len() }));
        let mut candidate = None;
        let mut probe = |symbol: u32, source: Option<(usize, usize)>, windows: &mut [(usize, usize); SPARSE]| {
            let (mut start, mut indices) = (self.sum_below(symbol), [0; SPARSE]);
            for (level, &(cells, scale)) in self.sparse.iter().enumerate() {
                let (low, high) = windows[level];
                indices[level] = match source {
                    Some((source_level, index)) if source_level == level => index,
                    _ => low + cells[low..high].partition_point(|cell| cell.symbol() < symbol),
                };
                start += scale * u64::from(CellPosition::new(cells, indices[level], symbol).start);
            }
            for (level, window) in windows.iter_mut().enumerate() {
                let is_source = source.is_some_and(|source| source.0 == level);
                window.0 = select_unpredictable(start < limit, indices[level] + usize::from(is_source), window.0);
                window.1 = select_unpredictable(start < limit, window.1, indices[level]);
            }
            candidate = select_unpredictable(start < limit, Some(symbol), candidate);
        };
        if self.guess.1 > 0 {
            probe(self.guess.0, None, &mut windows);
        }
        for level in (0..SPARSE).rev() {
            while windows[level].0 < windows[level].1 {
                let index = (windows[level].0 + windows[level].1) / 2;
                probe(self.sparse[level].0[index].symbol(), Some((level, index)), &mut windows);
            }
        }
        // Each window is now empty, and follows the cells up to `candidate`.
        if let Some(symbol) = candidate {
            let interval = self.find_interval(symbol, |level| {
                let (cells, end) = (self.sparse[level].0, windows[level].0);
                let has_cell = cells.get(end.wrapping_sub(1)).is_some_and(|cell| cell.symbol() == symbol);
                CellPosition::new(cells, end - usize::from(has_cell), symbol)
            });
            if limit <= interval.start + interval.mass {
                return interval;
            }
        }
        let find_position = |level: usize, symbol| CellPosition::new(self.sparse[level].0, windows[level].0, symbol);
        let mut dense_limit = limit - self.guess.1 * u64::from(Some(self.guess.0) <= candidate);
        for (level, (_, scale)) in self.sparse.iter().enumerate() {
            dense_limit -= scale * u64::from(find_position(level, 0).start);
        }
        let (symbol, _) = search_dense_counts(&self.dense, self.uniform_scale, self.symbol_count, dense_limit);
        self.find_interval(symbol, |level| find_position(level, symbol))
    }
}
