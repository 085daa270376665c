//! Scenario time and Unix time.

use std::time::{Duration, Instant};

/// Relates scenario time to the monotonic clock, so that setting the system clock does not disturb a run.
pub(super) struct Clock {
    origin: Instant,
    /// The scenario time at `origin`.
    origin_at: f64,
}

impl Clock {
    /// A clock that now shows the scenario time `at`.
    pub fn new(at: f64) -> Self {
        Self { origin: Instant::now(), origin_at: at }
    }

    /// The scenario time of a run in real time.
    pub fn read_time(&self) -> f64 {
        self.origin_at + self.origin.elapsed().as_secs_f64()
    }

    /// When [`Clock::read_time`] reaches `at`, or the clock's creation if that is later.
    pub fn get_instant(&self, at: f64) -> Instant {
        self.origin + Duration::from_secs_f64((at - self.origin_at).clamp(0.0, f64::from(u32::MAX)))
    }
}

pub(super) fn read_unix_time_s() -> f64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
