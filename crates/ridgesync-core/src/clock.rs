//! The hybrid logical clock, and the stamps that follow a stamp from the future (journal/decisions/clocks.md).

use serde::{Deserialize, Serialize};

use crate::Stamp;

/// 2027-01-01, which precedes this release. An earlier wall clock is slow, so the stamps ahead of it may be true ones.
const MIN_PLAUSIBLE_WALL_S: u64 = 1_798_761_600;

/// A later wall clock counts as this, which leaves room for the stamps that follow.
const MAX_WALL_S: u64 = 1 << 38;

/// A stamp that is ahead of the wall clock grows by this much per second.
const STEP_PER_SECOND: u64 = 8;

/// Bursts of writes can take such stamps this far ahead of their wall time without starting a new block.
const MAX_BURST_STEP: u64 = 3_600 * STEP_PER_SECOND;

const STAMPS_PER_SECOND: u64 = 1 << Stamp::COUNTER_BITS;

/// The end of each block that is left to bursts.
const BLOCK_RESERVE: u64 = STAMPS_PER_SECOND / 4;

/// A block of one second has a position for each second of a lead up to this, which is 12.1 days.
const MAX_EXACT_LEAD_S: u64 = STAMPS_PER_SECOND / STEP_PER_SECOND / 2;

/// The positions that it has for the longer leads of a clock that is known to be slow, on a logarithmic scale.
const COARSE_POSITION_COUNT: u64 = 1 << 18;

/// No position in a block of one second has a lower counter.
const MAX_PLAIN_COUNTER: u32 = 1 << 14;

/// The host's clocks. The core never reads one itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Unix seconds. May be wrong, and may jump.
    pub wall_s: u64,
    /// Milliseconds since any fixed instant of this process. Never decreases.
    pub monotonic_ms: u64,
}

/// Issues stamps that exceed every stamp issued or observed before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clock {
    pub latest: Stamp,
    /// The second of `latest` when that was last seen to be in the future.
    pub future_s: u64,
}

impl Clock {
    pub fn observe(&mut self, stamp: Stamp) {
        self.latest = self.latest.max(stamp);
    }

    /// Notes whether the latest stamp is ahead of `wall_s`.
    pub fn compare(&mut self, wall_s: u64) {
        if self.latest.seconds() > wall_s {
            self.future_s = self.latest.seconds();
        }
    }

    /// The least stamp that exceeds all earlier ones.
    pub fn issue_successor(&mut self) -> Stamp {
        self.latest = Stamp(self.latest.0.saturating_add(1));
        self.latest
    }

    pub fn issue_stamp(&mut self, wall_s: u64) -> Stamp {
        // In the second in which the wall clock reaches a future stamp, other devices' writes are still above it.
        let has_just_caught_up = [self.future_s, self.latest.seconds()] == [wall_s; 2];
        self.latest = if has_just_caught_up {
            self.latest.follow_in_block(wall_s)
        } else {
            self.latest.follow_at(wall_s)
        };
        self.latest
    }
}

impl Stamp {
    /// The stamp of a write at `wall_s` that must exceed this stamp.
    ///
    /// If this stamp is in the future, the result is in a *block* of stamps just above it, at a position that
    /// grows with `wall_s`. Writes that follow this stamp or each other share the block, so their wall times order
    /// them, and nothing runs further ahead. The block is one second, or a few millionths of the lead if that is more.
    pub fn follow_at(self, wall_s: u64) -> Self {
        let wall_s = wall_s.min(MAX_WALL_S);
        match self.seconds() > wall_s {
            true => self.follow_in_block(wall_s),
            false => Self(self.0 + 1).max(Self::from_seconds(wall_s)),
        }
    }

    /// The successor. A client's write skips it, since a write-back of the overwritten value can have it.
    pub(crate) fn get_write_back_stamp(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// `wall_s` must not be after this stamp.
    fn follow_in_block(self, wall_s: u64) -> Self {
        let (lead_s, successor) = (self.seconds() - wall_s, Self(self.0.saturating_add(1)));
        let block_length = (2 * lead_s * STEP_PER_SECOND).next_power_of_two().max(STAMPS_PER_SECOND);
        let is_long = block_length > STAMPS_PER_SECOND;
        // A longer block above a true stamp would lie in the future.
        if is_long && wall_s < MIN_PLAUSIBLE_WALL_S {
            return successor
                .max(Self(Self::from_seconds(self.seconds()).0 + compute_coarse_counter(lead_s)));
        }
        let find_position = |block_index: u64| {
            let end = (block_index + 1).checked_mul(block_length)?;
            Some(end - BLOCK_RESERVE - (end / STAMPS_PER_SECOND - wall_s) * STEP_PER_SECOND)
        };
        let block_index = self.0 / block_length;
        match find_position(block_index) {
            Some(position) if position > self.0 => Self(position),
            Some(position) if self.0 - position > MAX_BURST_STEP => {
                if is_long && self.is_recent_position(wall_s, 2 * block_length / STAMPS_PER_SECOND) {
                    return self.follow_within_second(position);
                }
                find_position(block_index + 1).map_or(successor, Self)
            }
            _ => successor,
        }
    }

    /// Whether this is the position of a clock that read `wall_s`, or this stamp's own second, within `tolerance_s`. A slow
    /// and a right clock that write in turn produce those, and a further block for each would take them ever further ahead.
    fn is_recent_position(self, wall_s: u64, tolerance_s: u64) -> bool {
        let is_near = |time_s: u64| self.estimate_wall_s(time_s).abs_diff(time_s) <= tolerance_s;
        self.counter() >= MAX_PLAIN_COUNTER && (is_near(wall_s) || is_near(self.seconds()))
    }

    /// The next stamp that has the wall time of the lower `position`, or the successor within a burst.
    fn follow_within_second(self, position: u64) -> Self {
        let period = STAMPS_PER_SECOND - STEP_PER_SECOND;
        let excess = (self.0 - position) % period;
        Self(self.0.saturating_add(if excess > MAX_BURST_STEP { period - excess } else { 1 }))
    }

    /// The wall time of the write with this stamp, for a reader whose clock reads `now_s`. A stamp that had to follow
    /// one from the future has its time only modulo 24 days, so it counts as written within the last 23.
    pub fn infer_wall_s(self, now_s: u64) -> u64 {
        let latest_s = self.seconds().min(now_s);
        let is_coarse =
            u64::from(self.counter()) <= compute_coarse_counter(MAX_EXACT_LEAD_S) && self.seconds() <= now_s;
        match self.counter() < MAX_PLAIN_COUNTER || is_coarse {
            true => self.seconds(),
            false => self.estimate_wall_s(latest_s.saturating_sub(11 * 86_400)),
        }
    }

    /// The wall time that gives this position in a block of [`Stamp::follow_at`]. A position repeats every 24 days,
    /// and the result is the time nearest to `near_s`.
    pub(crate) fn estimate_wall_s(self, near_s: u64) -> u64 {
        let period_s = STAMPS_PER_SECOND / STEP_PER_SECOND - 1;
        let first_s = near_s.saturating_sub(period_s / 2);
        let position = self.0.wrapping_add(BLOCK_RESERVE) / STEP_PER_SECOND;
        first_s.wrapping_add((position % period_s + period_s - first_s % period_s) % period_s)
    }
}

/// The counter for a `lead_s` of at least [`MAX_EXACT_LEAD_S`]. It is below those of shorter leads, and falls as `lead_s` grows.
fn compute_coarse_counter(lead_s: u64) -> u64 {
    const MANTISSA_BITS: u32 = 14;
    let compute_logarithm = |value: u64| {
        let exponent = value.ilog2() - MANTISSA_BITS;
        (u64::from(exponent) << MANTISSA_BITS) + (value >> exponent)
    };
    let distance = compute_logarithm(lead_s) - compute_logarithm(MAX_EXACT_LEAD_S);
    u64::from(MAX_PLAIN_COUNTER) + COARSE_POSITION_COUNT.saturating_sub(distance)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const NOW_S: u64 = 1_800_000_000;
    const DAY_S: u64 = 86_400;

    #[test]
    fn a_corrected_slow_clock_issues_the_true_time() {
        for slow_s in [5, NOW_S - 20 * DAY_S, NOW_S - DAY_S] {
            let mut clock = Clock::default();
            let before = clock.issue_stamp(NOW_S);
            assert!(clock.issue_stamp(slow_s) > before);
            assert_eq!(clock.issue_stamp(NOW_S + 10), Stamp::from_seconds(NOW_S + 10), "{slow_s}");
        }
    }

    #[test]
    fn wall_times_order_the_writes_that_follow_a_future_stamp() {
        for lead_s in [30, 3_600, DAY_S, 20 * DAY_S, 365 * DAY_S, 36_500 * DAY_S] {
            let future = Stamp::from_seconds(NOW_S + lead_s);
            let burst = (0..10).fold(future, |stamp, _| stamp.follow_at(NOW_S));
            for later_s in [NOW_S + 3, NOW_S + 3_600, NOW_S + 2 * DAY_S] {
                let mut clock = Clock { latest: future, ..Clock::default() };
                clock.compare(NOW_S);
                let later = clock.issue_stamp(later_s);
                assert!(burst < later && later < burst.follow_at(later_s + 1), "{lead_s} {later_s}");
            }
            assert_eq!(future.follow_at(NOW_S).estimate_wall_s(NOW_S - 7 * DAY_S), NOW_S);
            assert_eq!(future.follow_at(NOW_S).infer_wall_s(NOW_S + 20 * DAY_S), NOW_S, "{lead_s}");
            assert_eq!(future.infer_wall_s(NOW_S), NOW_S + lead_s);
        }
    }

    #[test]
    fn a_reset_clock_keeps_the_stamps_in_the_present() {
        for reset_s in [5, NOW_S - 5 * 365 * DAY_S, NOW_S - 365 * DAY_S, MIN_PLAUSIBLE_WALL_S - 1] {
            let alternate = |stamp: Stamp, delay_s| stamp.follow_at(NOW_S + delay_s).follow_at(reset_s);
            assert_eq!((0..=20).fold(Stamp(0), alternate).seconds(), NOW_S + 20, "{reset_s}");
        }
    }

    #[test]
    fn a_reset_clock_that_reads_later_never_has_an_earlier_position() {
        let stamp = Stamp::from_seconds(NOW_S + 365 * DAY_S);
        let positions = (0..MIN_PLAUSIBLE_WALL_S).step_by(9_973).map(|wall_s| stamp.follow_at(wall_s));
        assert!(positions.clone().is_sorted());
        assert!(positions.clone().all(|position| position.infer_wall_s(stamp.seconds()) == stamp.seconds()));
        let wall_s = MIN_PLAUSIBLE_WALL_S - 365 * DAY_S;
        assert!(stamp.follow_at(wall_s) < stamp.follow_at(wall_s + 3_600));
    }

    #[test]
    fn a_slow_and_a_right_clock_that_write_in_turn_take_one_block() {
        for true_s in (0..256).map(|offset_s| NOW_S + 6 * 365 * DAY_S + offset_s) {
            let slow_s = true_s - 5 * 365 * DAY_S;
            let alternate = |stamp: Stamp, delay_s| {
                stamp.follow_at(true_s + delay_s).follow_at(slow_s + delay_s).follow_at(slow_s + delay_s)
            };
            assert!((0..20).fold(Stamp(0), alternate).seconds() <= true_s + 256 + 40, "{true_s}");
        }
    }

    #[test]
    fn a_burst_of_writes_stays_in_the_second_of_a_future_stamp() {
        let future = Stamp::from_seconds(NOW_S + 1);
        assert_eq!((0..25_000).fold(future, |stamp, _| stamp.follow_at(NOW_S)).seconds(), NOW_S + 1);
    }

    proptest! {
        #[test]
        fn a_stamp_is_always_exceeded(stamp in 0..u64::MAX, stamp_shift in 0..12, wall_s: u64, wall_shift in 0..64) {
            let stamp = Stamp(stamp >> stamp_shift);
            prop_assert!(stamp.follow_at(wall_s >> wall_shift) > stamp);
        }
    }
}
