//! Seeded random streams and the distributions that the generator draws from.

use rand::{Rng, SeedableRng};

use super::{DAY_S, HOUR_S};

pub(super) type Random = rand_chacha::ChaCha8Rng;

/// What a random stream is for. With a stream for each purpose, an option changes only what it is about.
#[derive(Clone, Copy)]
pub(super) enum Stream {
    CrewBoards,
    Items,
    Writes,
    CrewMeetings,
    Couriers,
    Outages,
    Faults,
    FinalVisits,
    Options,
    Stalls,
}

/// The stream for `purpose` and the crew, board or device with `index`.
pub(super) fn create_random(seed: u64, purpose: Stream, index: usize) -> Random {
    let mut random = Random::seed_from_u64(seed);
    random.set_stream((purpose as u64) << 32 | index as u64);
    random
}

/// An index below `count`, with a probability close to Zipf's `1 / (index + 1)^exponent`.
pub(super) fn draw_zipf_index(random: &mut Random, count: usize, exponent: f64) -> usize {
    let (low, high, fraction) = (0.5f64, count as f64 + 0.5, random.random::<f64>());
    let power = 1.0 - exponent;
    let rank = if power == 0.0 {
        low * (high / low).powf(fraction)
    } else {
        (low.powf(power) + fraction * (high.powf(power) - low.powf(power))).powf(1.0 / power)
    };
    ((rank - low) as usize).min(count - 1)
}

/// A log-normal factor with mean 1.
pub(super) fn draw_activity(random: &mut Random) -> f64 {
    const SIGMA: f64 = 0.8;
    let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
    (SIGMA * normal - SIGMA * SIGMA / 2.0).exp()
}

/// Poisson arrivals before `duration_s`, ascending.
pub(super) fn draw_times(random: &mut Random, rate_per_day: f64, duration_s: f64) -> Vec<f64> {
    let mut at = 0.0;
    let draw_next = || {
        at -= (1.0 - random.random::<f64>()).ln() * DAY_S / rate_per_day;
        (at < duration_s).then_some(at)
    };
    std::iter::from_fn(draw_next).collect()
}

/// Like [`draw_times`], but the first 16 hours of each day carry 90% of the arrivals.
pub(super) fn draw_daytime_times(random: &mut Random, rate_per_day: f64, duration_s: f64) -> Vec<f64> {
    let mut times = draw_times(random, rate_per_day * 0.9 * 24.0 / 16.0, duration_s);
    times.retain(|at| at % DAY_S < 16.0 * HOUR_S || random.random_bool(2.0 / 9.0));
    times
}

/// A uniformly chosen element of `elements`, which must not be empty.
pub(super) fn draw_element<Element: Copy>(random: &mut Random, elements: &[Element]) -> Element {
    elements[random.random_range(0..elements.len())]
}
