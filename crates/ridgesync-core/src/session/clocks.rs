//! What each side of a session knows of the other's wall clock.

use crate::Time;

/// A side tells its clock again once that differs by more than this from what the peer expects.
const MAX_UNREPORTED_JUMP_S: u64 = 30;

/// The readings that were last sent and received, each with this side's monotonic time.
#[derive(Default)]
pub(super) struct ClockReadings {
    sent: Time,
    received: Option<Time>,
}

impl ClockReadings {
    pub fn record_sent(&mut self, now: Time) {
        self.sent = now;
    }

    pub fn record_received(&mut self, wall_s: u64, now: Time) {
        self.received = Some(Time { wall_s, ..now });
    }

    pub fn get_sent_s(&self) -> u64 {
        self.sent.wall_s
    }

    pub fn get_received_s(&self) -> u64 {
        self.received.unwrap_or_default().wall_s
    }

    /// Whether this side's clock has been set since its last reading was sent.
    pub fn has_jumped(&self, now: Time) -> bool {
        extrapolate_reading(self.sent, now).abs_diff(now.wall_s) > MAX_UNREPORTED_JUMP_S
    }

    /// The peer's wall time, or this side's before the peer's `Hello`.
    pub fn estimate_peer_s(&self, now: Time) -> u64 {
        extrapolate_reading(self.received.unwrap_or(now), now)
    }
}

fn extrapolate_reading(reading: Time, now: Time) -> u64 {
    reading.wall_s.saturating_add(now.monotonic_ms.saturating_sub(reading.monotonic_ms) / 1_000)
}
