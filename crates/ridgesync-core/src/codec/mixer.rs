//! Codes a symbol under an exact linear mixture of counts.
//!
//! The levels, from the least specific, are a uniform distribution, the dense counts, the sparse counts and
//! one guessed symbol. Each takes a share of the probability that the levels above it leave. Shares are
//! learned by online expectation maximization, separately for each amount of evidence that a level has, so a
//! context that predicts nothing soon costs neither bits nor time.
//!
//! Only IEEE 754 addition, multiplication and division are used, so every platform computes the same bits.

use std::array::from_fn;
use std::hint::select_unpredictable;

use super::counts::{Cell, CellPosition, DenseCounts, SparseCounts, UNIT, find_cell};
use super::numbers::get_width;
use super::range_coder::Coder;

/// Each symbol gets one part of the interval, and the mixture divides `1 << PART_BITS` more.
const PART_BITS: u32 = 26;
/// The fractional bits of a mass, whose unit is one part.
const MASS_BITS: u32 = 24;
const CLASS_COUNT: usize = 32;

/// A level with a smaller share is left out of the mixture, and counts only the symbols that it learns from.
const MIN_SHARE: f32 = 1.0 / 64.0;
/// A share learns from its first symbols, and then from one in [`LEARNING_INTERVAL`].
const INITIAL_SAMPLE_COUNT: u32 = 256;
const LEARNING_INTERVAL: u32 = 7;

/// A symbol that the caller expects, and how good its reason is.
#[derive(Clone, Copy)]
pub struct Guess {
    /// Below the symbol count.
    pub symbol: u32,
    /// Guesses of one class, from 0 to 31, share their statistics.
    pub class: usize,
}

#[derive(Clone, Copy)]
struct Share {
    value: f32,
    evidence: f32,
    sample_count: u32,
}

/// The learned shares for `DENSE` dense and `SPARSE` sparse levels. Allocates on first use.
#[derive(Default)]
pub struct Mixer<const DENSE: usize, const SPARSE: usize> {
    shares: Option<Box<Shares<DENSE, SPARSE>>>,
    countdown: u32,
}

struct Shares<const DENSE: usize, const SPARSE: usize> {
    dense: [[Share; CLASS_COUNT]; DENSE],
    sparse: [[Share; CLASS_COUNT]; SPARSE],
    guess: [Share; CLASS_COUNT],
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
        dense: [&mut DenseCounts; DENSE],
        sparse: [&mut SparseCounts; SPARSE],
        guess: Option<Guess>,
    ) -> u32 {
        let (dense_counts, sparse_counts) =
            (from_fn(|index| &*dense[index]), from_fn(|index| &*sparse[index]));
        let (symbol, interval) = self.code_symbol(coder, symbol, dense_counts, sparse_counts, guess);
        // The dense levels count only what the levels above them do not explain.
        let amount = ((interval.base_mass * u64::from(UNIT) + interval.mass * 2 / 3) / interval.mass) as u32;
        if amount > 0 {
            dense.into_iter().for_each(|counts| counts.add(symbol, amount));
        }
        for (counts, position) in sparse.into_iter().zip(interval.positions) {
            position.into_iter().for_each(|position| counts.observe_at(position, symbol));
        }
        symbol
    }

    /// Like [`Mixer::code`], but leaves the counts as they are.
    pub fn code_without_counting<C: Coder>(
        &mut self,
        coder: &mut C,
        symbol: (u32, u32),
        dense: [&DenseCounts; DENSE],
        sparse: [&SparseCounts; SPARSE],
    ) -> u32 {
        self.code_symbol(coder, symbol, dense, sparse, None).0
    }

    #[inline(always)]
    fn code_symbol<C: Coder>(
        &mut self,
        coder: &mut C,
        (symbol, symbol_count): (u32, u32),
        dense: [&DenseCounts; DENSE],
        sparse: [&SparseCounts; SPARSE],
        guess: Option<Guess>,
    ) -> (u32, Interval<SPARSE>) {
        let shares = self.shares.get_or_insert_with(|| {
            let guess = [Share { value: 0.5, evidence: 0.0, sample_count: 0 }; CLASS_COUNT];
            Box::new(Shares { dense: [guess; DENSE], sparse: [guess; SPARSE], guess })
        });
        let dense_totals: [u32; DENSE] = from_fn(|index| dense[index].total());
        let sparse_totals: [u32; SPARSE] = from_fn(|index| sparse[index].total());
        let dense_classes: [usize; DENSE] = from_fn(|index| {
            get_width((dense_totals[index] / (UNIT / 4 * symbol_count)).into(), CLASS_COUNT - 1)
        });
        let sparse_classes: [usize; SPARSE] = from_fn(|index| sparse[index].get_class() % CLASS_COUNT);
        let guess_class = guess.map_or(0, |guess| guess.class % CLASS_COUNT);

        self.countdown = self.countdown.checked_sub(1).unwrap_or(LEARNING_INTERVAL - 1);
        let mut is_learning = self.countdown == 0;
        let (mut remainder, mut total_mass) = ((1u64 << (PART_BITS + MASS_BITS)) as f32, 0);
        let mut take_share = |share: &Share, total: u32| {
            is_learning |= total > 0 && share.sample_count < INITIAL_SAMPLE_COUNT;
            if total == 0 || share.value < MIN_SHARE {
                return 0;
            }
            let scale = (remainder * share.value / total as f32) as i64 as u64;
            remainder *= 1.0 - share.value;
            total_mass += scale * u64::from(total);
            scale
        };
        let guess_scale = take_share(&shares.guess[guess_class], guess.is_some().into());
        let mut mixture = Mixture::<DENSE, SPARSE> {
            symbol_count,
            uniform_scale: 1 << MASS_BITS,
            dense: from_fn(|index| (dense[index], 0)),
            sparse: from_fn(|index| (sparse[index].cells(), 0)),
            guess: (guess.map_or(0, |guess| guess.symbol), guess_scale),
        };
        for index in (0..SPARSE).rev() {
            mixture.sparse[index].1 =
                take_share(&shares.sparse[index][sparse_classes[index]], sparse_totals[index]);
        }
        for index in (0..DENSE).rev() {
            mixture.dense[index].1 =
                take_share(&shares.dense[index][dense_classes[index]], dense_totals[index]);
        }
        mixture.uniform_scale += (remainder / symbol_count as f32) as i64 as u64;
        total_mass += mixture.uniform_scale * u64::from(symbol_count);

        let part = coder.divide_interval((total_mass >> MASS_BITS) as u32);
        let limit = u64::from(part + 1) << MASS_BITS;
        let mut candidate =
            if C::IS_ENCODER { Some(symbol) } else { mixture.estimate_symbol(limit, total_mass) };
        let (symbol, interval) = loop {
            let symbol = candidate.unwrap_or_else(|| mixture.search_symbol(limit));
            let interval = mixture.find_interval(symbol, is_learning);
            if C::IS_ENCODER
                || candidate.take().is_none()
                || (interval.start < limit && limit <= interval.start + interval.mass)
            {
                break (symbol, interval);
            }
        };
        let first_part = (interval.start >> MASS_BITS) as u32;
        coder.select_parts(first_part, ((interval.start + interval.mass) >> MASS_BITS) as u32 - first_part);

        if is_learning {
            let dense = shares.dense.iter_mut().enumerate().map(|(index, shares)| {
                (&mut shares[dense_classes[index]], dense[index].get_count(symbol), dense_totals[index])
            });
            let sparse = shares.sparse.iter_mut().enumerate().map(|(index, shares)| {
                let count = interval.positions[index].map_or(0, |position| position.count);
                (&mut shares[sparse_classes[index]], count, sparse_totals[index])
            });
            let guess =
                (&mut shares.guess[guess_class], (mixture.guess.0 == symbol).into(), guess.is_some().into());
            learn_shares(&mut dense.chain(sparse).chain([guess]), 1.0 / symbol_count as f32);
        }
        (symbol, interval)
    }
}

impl<const DENSE: usize, const SPARSE: usize> Mixture<'_, DENSE, SPARSE> {
    #[inline(always)]
    fn find_interval(&self, symbol: u32, is_learning: bool) -> Interval<SPARSE> {
        let (mut start, mut base_mass) = (self.uniform_scale * u64::from(symbol), self.uniform_scale);
        for (counts, scale) in self.dense {
            if scale > 0 {
                start += scale * u64::from(counts.sum_below(symbol));
                base_mass += scale * u64::from(counts.get_count(symbol));
            }
        }
        let (guessed, scale) = self.guess;
        start += scale * u64::from(guessed < symbol);
        let mut mass = base_mass + scale * u64::from(guessed == symbol);
        let mut positions = [None; SPARSE];
        for (output, (cells, scale)) in positions.iter_mut().zip(self.sparse) {
            if scale > 0 || is_learning || cells.is_empty() {
                let position = output.insert(find_cell(cells, symbol));
                start += scale * u64::from(position.start);
                mass += scale * u64::from(position.count);
            }
        }
        Interval { start, mass, base_mass, positions }
    }

    /// If one sparse level has nearly all the mass, the symbol that it alone puts just below `limit`.
    #[inline(always)]
    fn estimate_symbol(&self, limit: u64, total_mass: u64) -> Option<u32> {
        self.sparse.iter().rev().find_map(|&(cells, scale)| {
            let total = u64::from(cells.last()?.end());
            (scale * total > total_mass / 8 * 7).then(|| {
                let count = ((limit >> MASS_BITS) - 1) * total / (total_mass >> MASS_BITS);
                cells[cells.partition_point(|cell| u64::from(cell.end()) <= count)].symbol()
            })
        })
    }

    /// The highest symbol whose interval starts below `limit`, found one bit at a time.
    #[inline(always)]
    fn search_symbol(&self, limit: u64) -> u32 {
        // The cells between the bounds of the search, and the sum of the counts before them.
        let mut windows: [(&[Cell], u32); SPARSE] =
            from_fn(|index| (if self.sparse[index].1 == 0 { &[] } else { self.sparse[index].0 }, 0));
        let has_cells = windows.iter().any(|(cells, _)| !cells.is_empty());
        let (mut symbol, mut base_mass) = (0, 0);
        let mut step = self.symbol_count.next_power_of_two() / 2;
        while step > 0 {
            let candidate = symbol + step;
            let mut next_base_mass = base_mass + self.uniform_scale * u64::from(step);
            for (counts, scale) in self.dense {
                next_base_mass += scale * u64::from(counts.sum_block(symbol, step));
            }
            let mut mass = next_base_mass + self.guess.1 * u64::from(self.guess.0 < candidate);
            if has_cells {
                let (mut lower, mut upper) = (windows, windows);
                for index in 0..SPARSE {
                    let cells = windows[index].0;
                    (lower[index].0, upper[index].0) =
                        cells.split_at(cells.partition_point(|cell| cell.symbol() < candidate));
                    upper[index].1 = lower[index].0.last().map_or(lower[index].1, |cell| cell.end());
                    mass += self.sparse[index].1 * u64::from(upper[index].1);
                }
                windows = from_fn(|index| {
                    let select_cells = select_unpredictable(mass < limit, upper[index].0, lower[index].0);
                    (select_cells, select_unpredictable(mass < limit, upper[index].1, lower[index].1))
                });
            }
            symbol = select_unpredictable(mass < limit, candidate, symbol);
            base_mass = select_unpredictable(mass < limit, next_base_mass, base_mass);
            step /= 2;
        }
        symbol
    }
}

/// `levels` are each share with the symbol's count and the total count, from the least specific. The levels
/// below them gave the symbol `probability`. Returns the posterior probability that it came from those.
fn learn_shares<'a>(levels: &mut impl Iterator<Item = (&'a mut Share, u32, u32)>, probability: f32) -> f32 {
    let Some((share, count, total)) = levels.find(|&(_, _, total)| total > 0) else { return 1.0 };
    let own_probability = share.value * count as f32 / total as f32;
    let probability = own_probability + (1.0 - share.value) * probability;
    let (responsibility, posterior) = (own_probability / probability, learn_shares(levels, probability));
    share.sample_count = (share.sample_count + 1).min(INITIAL_SAMPLE_COUNT);
    share.evidence = (share.evidence + posterior * 0.1).min(60.0);
    let step = (responsibility - share.value) * posterior / (share.evidence + 4.0);
    share.value = (share.value + step).clamp(MIN_SHARE / 4.0, 0.9995);
    posterior * (1.0 - responsibility)
}
