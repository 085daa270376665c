//! The time that the node gives the protocol.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use boot_time::Instant;
use ridgesync_core::Time;

/// The system's clocks, with an adjustable offset on the wall clock. The monotonic one includes a suspend, which that of
/// `std` omits, so the protocol's timeouts expire at the first call after it.
#[derive(Debug)]
pub(crate) struct Clock {
    start: Instant,
    offset_s: AtomicI64,
}

impl Clock {
    pub(crate) fn new(offset_s: i64) -> Self {
        Self { start: Instant::now(), offset_s: offset_s.into() }
    }

    pub(crate) fn now(&self) -> Time {
        let system_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let wall_s = system_s.saturating_add_signed(self.offset_s());
        Time { wall_s, monotonic_ms: self.start.elapsed().as_millis() as u64 }
    }

    /// The time from now until `monotonic_ms`, or zero if that has passed.
    pub(crate) fn get_duration_until(&self, monotonic_ms: u64) -> Duration {
        Duration::from_millis(monotonic_ms).saturating_sub(self.start.elapsed())
    }

    pub(crate) fn offset_s(&self) -> i64 {
        self.offset_s.load(Ordering::Relaxed)
    }

    pub(crate) fn set_offset(&self, offset_s: i64) {
        self.offset_s.store(offset_s, Ordering::Relaxed);
    }
}
