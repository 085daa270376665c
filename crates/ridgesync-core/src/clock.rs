//! The hybrid logical clock.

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
    /// Added to the wall clock, so that the clock keeps ticking after it adopts a future stamp.
    pub offset_s: u64,
    /// Roughly the wall clock at the last call.
    pub wall_s: u64,
}

impl Clock {
    /// A wall clock that jumps by more than this has probably been set.
    const JUMP_THRESHOLD_S: u64 = 30 * 86_400;

    /// The wall clock is recorded this coarsely, so that an idle device has nothing to write.
    const WALL_RESOLUTION_S: u64 = 86_400;

    pub fn observe(&mut self, stamp: Stamp) {
        self.latest = self.latest.max(stamp);
    }

    /// Raises the offset until `wall_s` plus the offset is no earlier than the latest stamp.
    pub fn synchronize(&mut self, wall_s: u64) {
        // The offset that made up for a clock in 1970 must not be added to the corrected clock.
        if wall_s > self.wall_s.saturating_add(Self::JUMP_THRESHOLD_S) {
            self.offset_s = 0;
        }
        if wall_s.abs_diff(self.wall_s) > Self::WALL_RESOLUTION_S {
            self.wall_s = wall_s;
        }
        self.offset_s = self.offset_s.max(self.latest.seconds().saturating_sub(wall_s));
    }

    /// The least stamp that exceeds all earlier ones.
    pub fn issue_successor(&mut self) -> Stamp {
        self.latest = Stamp(self.latest.0.saturating_add(1));
        self.latest
    }

    pub fn issue_stamp(&mut self, wall_s: u64) -> Stamp {
        self.synchronize(wall_s);
        let successor = Stamp(self.latest.0.saturating_add(1));
        self.latest = successor.max(Stamp::from_seconds(wall_s.saturating_add(self.offset_s)));
        self.latest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: u64 = 1_800_000_000;

    #[test]
    fn keeps_ticking_after_adopting_a_future_stamp() {
        let mut clock = Clock::default();
        clock.observe(Stamp::from_seconds(NOW_S + 1_000_000));
        clock.synchronize(NOW_S);
        assert_eq!(clock.issue_stamp(NOW_S + 60).seconds(), NOW_S + 1_000_060);
    }

    #[test]
    fn survives_a_reset_to_1970_and_its_correction() {
        let mut clock = Clock::default();
        let before_reset = clock.issue_stamp(NOW_S);
        assert!(clock.issue_stamp(5) > before_reset);
        assert_eq!(clock.issue_stamp(65).seconds(), NOW_S + 60);
        assert_eq!(clock.issue_stamp(NOW_S + 100).seconds(), NOW_S + 100);
    }
}
