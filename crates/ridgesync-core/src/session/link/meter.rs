//! Measures whether a link's rate is far below Wi-Fi's, from the acknowledgements of the data that it carries anyway.

use crate::tuning::LinkDurations;

/// A twentieth of the rate of Wi-Fi between two tablets, and six times that of a camp's satellite link.
pub const MIN_LOCAL_BYTES_PER_S: u64 = 128 << 10;

/// A link is slow only after this many acknowledgements.
const MIN_ACK_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct RateMeter {
    byte_count: u64,
    busy_ms: u64,
    ack_count: u32,
    has_paused: bool,
}

impl RateMeter {
    /// Adds `byte_count` bytes that took `busy_ms` beyond the round trip. If that ends a measurement, returns whether
    /// the link is an uplink.
    pub fn record_ack(&mut self, byte_count: u64, busy_ms: u64, durations: &LinkDurations) -> Option<bool> {
        if busy_ms < durations.min_pause_ms || std::mem::replace(&mut self.has_paused, true) {
            self.byte_count += byte_count;
            self.busy_ms += busy_ms;
        }
        self.ack_count += 1;
        let is_local =
            self.byte_count * 1_000 >= MIN_LOCAL_BYTES_PER_S * self.busy_ms.max(durations.measurement_ms);
        (is_local || self.has_enough_samples(durations)).then(|| {
            *self = Self::default();
            !is_local
        })
    }

    pub fn has_enough_samples(&self, durations: &LinkDurations) -> bool {
        self.busy_ms >= durations.measurement_ms && self.ack_count >= MIN_ACK_COUNT
    }

    /// The sum of this unfinished measurement and those of `earlier` sessions. It has only consecutive slow ones, so
    /// occasional delays on a fast link do not add up.
    pub fn sum_parts(&self, earlier: Self, durations: &LinkDurations) -> Self {
        if self.ack_count > 0 && self.byte_count * 1_000 >= MIN_LOCAL_BYTES_PER_S * self.busy_ms {
            Self::default()
        } else if self.busy_ms < durations.min_measurement_part_ms {
            earlier
        } else {
            Self {
                busy_ms: earlier.busy_ms + self.busy_ms,
                ack_count: earlier.ack_count + self.ack_count,
                ..earlier
            }
        }
    }
}
