//! The hybrid logical clock, which stamps entries (journal/decisions/clocks.md).

use serde::{Deserialize, Serialize};

use crate::Stamp;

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
}

impl Clock {
    pub fn observe(&mut self, stamp: Stamp) {
        self.latest = self.latest.max(stamp);
    }

    /// The least stamp that exceeds all earlier ones.
    pub fn issue_successor(&mut self) -> Stamp {
        self.issue_stamp(0)
    }

    /// The first stamp of `wall_s` that exceeds all earlier ones. It has one element, so it only counts while they are ahead.
    pub fn issue_stamp(&mut self, wall_s: u64) -> Stamp {
        self.latest = self
            .latest
            .to_first_element()
            .max(Stamp::ABOVE_IMPORTS)
            .successor()
            .max(Stamp::ZERO.follow_at(wall_s));
        self.latest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: u64 = 1_800_000_000;
    const DAY_S: u64 = 86_400;

    #[test]
    fn a_slow_clock_stays_in_the_present_and_issues_the_true_time_once_corrected() {
        for slow_s in [5, NOW_S - 20 * DAY_S, NOW_S - DAY_S] {
            let mut clock = Clock::default();
            let before = clock.issue_stamp(NOW_S);
            assert_eq!(clock.issue_stamp(slow_s), before.successor());
            assert_eq!(clock.issue_stamp(NOW_S + 10), Stamp::from_seconds(NOW_S + 10), "{slow_s}");
        }
    }
}
