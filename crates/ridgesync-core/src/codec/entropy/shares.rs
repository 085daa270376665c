//! The weights of a linear mixture, learned by online expectation maximization.
//!
//! The levels of a mixture are ordered from the least specific. Each takes a share of the probability that the
//! levels above it leave, and a uniform distribution gets the rest.
//!
//! Only IEEE 754 addition, multiplication and division are used, so every platform computes the same bits.

const MIN_SHARE: f32 = 1.0 / 256.0;
const MAX_SHARE: f32 = 0.9995;

/// A share learns from its first symbols, and then from one in [`LEARNING_INTERVAL`].
const INITIAL_SAMPLE_COUNT: u32 = 96;
const LEARNING_INTERVAL: u32 = 13;

/// The most levels of a mixture.
pub const MAX_LEVEL_COUNT: usize = 6;

#[derive(Clone, Copy)]
struct Share {
    value: f32,
    evidence: f32,
    sample_count: u32,
}

/// The shares of one model, by an index that combines a level with the amount of evidence that it has.
#[derive(Default)]
pub struct Shares {
    shares: Vec<Share>,
    countdown: u32,
    is_learning: bool,
}

/// What one level gave to a symbol.
#[derive(Clone, Copy, Default)]
pub struct Prediction {
    /// The index of the level's share.
    pub share_index: usize,
    /// The symbol's count.
    pub count: u32,
    /// The sum of all counts. A level without counts is ignored.
    pub total: u32,
}

impl Shares {
    /// Starts a symbol. The first call allocates `share_count` shares.
    #[inline]
    pub fn start_symbol(&mut self, share_count: usize) {
        if self.shares.is_empty() {
            self.shares = vec![Share { value: 0.5, evidence: 0.0, sample_count: 0 }; share_count];
        }
        self.countdown = self.countdown.checked_sub(1).unwrap_or(LEARNING_INTERVAL - 1);
        self.is_learning = self.countdown == 0;
    }

    /// Takes the share at `index` from `remainder`, and returns the mass of each of `total` counts. It is 0 if
    /// the level would get less than `min_mass`.
    #[inline(always)]
    pub fn take_scale(&mut self, index: usize, (total, min_mass): (u32, f32), remainder: &mut f32) -> u64 {
        let share = self.shares[index];
        self.is_learning |= (total > 0) & (share.sample_count < INITIAL_SAMPLE_COUNT);
        let mass = *remainder * share.value;
        if total == 0 || mass < min_mass {
            return 0;
        }
        *remainder -= mass;
        (mass / total as f32) as i64 as u64
    }

    /// Whether to call [`Shares::learn`] for this symbol, once every level has taken its scale.
    #[inline]
    pub fn is_learning(&self) -> bool {
        self.is_learning
    }

    /// Learns from the `predictions` of a symbol, one of `symbol_count`. Returns the posterior probability that
    /// it came from each level or a more specific one.
    pub fn learn(&mut self, predictions: &[Prediction], symbol_count: u32) -> [f32; MAX_LEVEL_COUNT] {
        let (mut probability, mut results) = (1.0 / symbol_count as f32, [0.0; MAX_LEVEL_COUNT]);
        for (prediction, responsibility) in predictions.iter().zip(&mut results) {
            if prediction.total > 0 {
                let value = self.shares[prediction.share_index].value;
                let own_probability = value * prediction.count as f32 / prediction.total as f32;
                probability = own_probability + (1.0 - value) * probability;
                *responsibility = own_probability / probability;
            }
        }
        let mut posterior = 1.0;
        for (prediction, result) in predictions.iter().zip(&mut results).rev() {
            if prediction.total > 0 {
                let share = &mut self.shares[prediction.share_index];
                share.sample_count = (share.sample_count + 1).min(INITIAL_SAMPLE_COUNT);
                share.evidence = (share.evidence + posterior * 0.1).min(60.0);
                let step = (*result - share.value) * posterior / (share.evidence + 4.0);
                share.value = (share.value + step).clamp(MIN_SHARE, MAX_SHARE);
                posterior *= 1.0 - *result;
            }
            *result = 1.0 - posterior;
        }
        results
    }
}
