//! An item as its rank in a board's list of tasks, supplies or other slots.
//!
//! Four predictions are mixed, with shares learned by online expectation maximization: every rank alike, the
//! ranks that were chosen on all boards, each slot's own number of slices, and the slot chosen last.

use std::hint::select_unpredictable;
use std::ops::Range;

use crate::codec::entropy::range_coder::Coder;

/// The number of ranks with their own counts.
const COUNTED_RANK_COUNT: usize = 128;
const MAX_RANK_TOTAL: u32 = 1 << 22;
const MIN_USE_COUNT_SHARE: f64 = 0.08;
/// The model learns from its first ranks, and then from one in [`LEARNING_INTERVAL`].
const INITIAL_SAMPLE_COUNT: u64 = 4096;
const LEARNING_INTERVAL: u64 = 5;
const PART_COUNT: f64 = (1 << 24) as f64;
/// The fractional bits of a mass, whose unit is one part.
const MASS_BITS: u32 = 28;
const TOTAL_MASS: f64 = PART_COUNT * (1 << MASS_BITS) as f64;

/// The slots that a rank is chosen from.
pub struct Candidates<'a> {
    /// How often each slot was used, at least 1.
    pub use_counts: &'a [u16],
    /// The sum of `use_counts`.
    pub total_use_count: u64,
    /// The rank that was chosen last.
    pub last_rank: usize,
}

/// Ranks in one kind of list.
pub struct RankModel {
    /// The sum of the counts below each rank.
    starts: [u32; COUNTED_RANK_COUNT + 1],
    shares: [f64; 4],
    sample_count: u64,
}

impl RankModel {
    /// Starts with equal shares.
    pub fn new() -> Self {
        Self {
            starts: std::array::from_fn(|rank| rank as u32),
            shares: [0.3, 0.3, 0.3, 0.1],
            sample_count: 0,
        }
    }

    /// Codes `rank`, the lowest of `draw_count` ranks that are all at least `min_rank`. `min_rank` must be
    /// below the number of candidates. Coding the lowest first spends nothing on the order of the draws.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        rank: usize,
        candidates: &Candidates<'_>,
        min_rank: usize,
        draw_count: usize,
    ) -> usize {
        let &Candidates { use_counts, total_use_count, last_rank } = candidates;
        let count = use_counts.len();
        let get_start = |rank: usize| self.starts[rank.min(COUNTED_RANK_COUNT)];
        let totals = [count as f64, get_start(count).into(), total_use_count as f64, 1.0];
        let scales: [f64; 4] = std::array::from_fn(|index| self.shares[index] / totals[index]);
        // Summing use counts is linear in the length of the list, so it is done only where they predict.
        let use_count_scale = if self.shares[2] < MIN_USE_COUNT_SHARE { 0.0 } else { scales[2] };
        let sum_use_counts = |start: usize, end: usize| match use_count_scale == 0.0 {
            true => 0,
            false => use_counts[start..end].iter().map(|&use_count| u64::from(use_count)).sum::<u64>(),
        };
        let [uniform_scale, rank_scale, use_count_scale, last_scale] =
            [scales[0], scales[1], use_count_scale, scales[3]]
                .map(|scale| (scale * TOTAL_MASS) as i64 as u64);
        // The mass below `rank`, given the sum of the use counts below it.
        let get_mass = |rank: usize, use_count_below: u64| {
            uniform_scale * rank as u64
                + rank_scale * u64::from(get_start(rank))
                + use_count_scale * use_count_below
                + last_scale * u64::from(last_rank < rank)
        };
        let (total_mass, use_count_below) = (get_mass(count, total_use_count), sum_use_counts(0, min_rank));
        let skipped_mass = get_mass(min_rank, use_count_below);
        let ranks = (rank, min_rank..count);
        let low = if draw_count == 1 {
            let get_part = |rank, use_count_below| {
                ((get_mass(rank, use_count_below) - skipped_mass) >> MASS_BITS) as u32
            };
            code_by_parts(coder, ranks, (use_count_below, total_use_count), sum_use_counts, get_part)
        } else {
            let inverse_tail = 1.0 / (total_mass - skipped_mass) as i64 as f64;
            code_by_parts(
                coder,
                ranks,
                (use_count_below, total_use_count),
                sum_use_counts,
                |rank, use_count_below| {
                    let survival = ((total_mass - get_mass(rank, use_count_below)) as i64 as f64
                        * inverse_tail)
                        .min(1.0);
                    let all_survive = (1..draw_count.min(16)).fold(survival, |product, _| product * survival);
                    ((1.0 - all_survive) * PART_COUNT) as u32
                },
            )
        };

        self.sample_count += 1;
        if self.sample_count < INITIAL_SAMPLE_COUNT || self.sample_count.is_multiple_of(LEARNING_INTERVAL) {
            let counts =
                [1, get_start(low + 1) - get_start(low), use_counts[low].into(), (low == last_rank).into()];
            self.update_shares(low, std::array::from_fn(|index| scales[index] * f64::from(counts[index])));
        }
        low
    }

    /// `masses` are what each prediction gave to `rank`.
    fn update_shares(&mut self, rank: usize, masses: [f64; 4]) {
        let rate = 1.0 / (16 + self.sample_count.min(2000) / 20) as f64;
        let scale = rate / masses.iter().sum::<f64>();
        for (share, mass) in self.shares.iter_mut().zip(masses) {
            *share = (*share * (1.0 - rate) + mass * scale).max(0.002);
        }
        self.starts[(rank + 1).min(COUNTED_RANK_COUNT + 1)..].iter_mut().for_each(|start| *start += 1);
        if self.starts[COUNTED_RANK_COUNT] > MAX_RANK_TOTAL {
            self.starts.iter_mut().zip(0..).for_each(|(start, rank)| *start = *start / 2 + rank);
        }
    }
}

/// Codes `rank`, one of `ranks`. `get_part` gives the parts below a rank from the sum of the use counts below it, and each
/// rank gets one part more.
#[inline(always)]
fn code_by_parts<C: Coder>(
    coder: &mut C,
    (rank, ranks): (usize, Range<usize>),
    (mut use_count_below, total_use_count): (u64, u64),
    sum_use_counts: impl Fn(usize, usize) -> u64,
    get_part: impl Fn(usize, u64) -> u32,
) -> usize {
    let get_start =
        |rank: usize, use_count_below| get_part(rank, use_count_below) + (rank - ranks.start) as u32;
    let (part, mut low) = (coder.divide_interval(get_start(ranks.end, total_use_count)), ranks.start);
    if C::IS_ENCODER {
        (low, use_count_below) = (rank, use_count_below + sum_use_counts(low, rank));
    } else {
        let mut length = ranks.len();
        while length > 1 {
            let middle = low + length / 2;
            let middle_use_count = use_count_below + sum_use_counts(low, middle);
            let is_above = get_start(middle, middle_use_count) <= part;
            low = select_unpredictable(is_above, middle, low);
            use_count_below = select_unpredictable(is_above, middle_use_count, use_count_below);
            length -= length / 2;
        }
    }
    let start = get_start(low, use_count_below);
    coder.select_parts(start, get_start(low + 1, use_count_below + sum_use_counts(low, low + 1)) - start);
    low
}
