//! Delay-based flow control, which keeps low-priority data out of the queues on the path.

use std::collections::VecDeque;

/// Above the link's round trip by this much, data is waiting in a queue.
const TARGET_QUEUE_DELAY_MS: u64 = 300;

const MIN_WINDOW_BYTES: u64 = 8 << 10;
const SLOW_INITIAL_WINDOW_BYTES: u64 = 16 << 10;
const MAX_WINDOW_BYTES: u64 = 16 << 20;

/// From this window on, a link with a short round trip is limited by CPU time rather than by bytes.
const FAST_WINDOW_BYTES: u64 = 64 << 10;

/// A receiver acknowledges after this many bytes, which is less than the smallest window.
pub(super) const ACK_INTERVAL_BYTES: u64 = 3 << 10;

/// The same during an urgent response, which no window limits.
pub(super) const URGENT_ACK_INTERVAL_BYTES: u64 = 32 << 10;

#[derive(Debug)]
pub(super) struct Flow {
    pub sent_bytes: u64,
    pub acked_bytes: u64,
    window_bytes: u64,
    round_trip_ms: u64,
    is_slow: bool,
    /// The end offset and the time of each low-priority write that is not acknowledged.
    in_flight: VecDeque<(u64, u64)>,
}

impl Flow {
    pub fn new(round_trip_ms: u64, is_slow: bool) -> Self {
        let window_bytes = if is_slow { SLOW_INITIAL_WINDOW_BYTES } else { FAST_WINDOW_BYTES };
        Self {
            sent_bytes: 0,
            acked_bytes: 0,
            window_bytes,
            round_trip_ms,
            is_slow,
            in_flight: VecDeque::new(),
        }
    }

    pub fn is_window_open(&self) -> bool {
        self.sent_bytes - self.acked_bytes < self.window_bytes
    }

    /// The length of a bulk frame, or `None` if the link is slow enough to be worth the compact encoding.
    pub fn get_bulk_frame_length(&self) -> Option<usize> {
        (!self.is_slow && self.window_bytes >= FAST_WINDOW_BYTES)
            .then(|| (self.window_bytes as usize / 4).min(512 << 10))
    }

    pub fn record_write(&mut self, length: usize, is_timed: bool, now_ms: u64) {
        self.sent_bytes += length as u64;
        if is_timed && length as u64 >= ACK_INTERVAL_BYTES {
            self.in_flight.push_back((self.sent_bytes, now_ms));
        }
    }

    pub fn record_ack(&mut self, acked_bytes: u64, now_ms: u64) {
        let acked_bytes = acked_bytes.clamp(self.acked_bytes, self.sent_bytes);
        let new_bytes = acked_bytes - std::mem::replace(&mut self.acked_bytes, acked_bytes);
        let acked_count = self.in_flight.partition_point(|(end, _)| *end <= acked_bytes);
        let Some((_, sent_ms)) = self.in_flight.drain(..acked_count).next_back() else { return };
        let delay_ms = now_ms.saturating_sub(sent_ms);
        self.round_trip_ms = self.round_trip_ms.min(delay_ms);
        self.window_bytes = match delay_ms <= self.round_trip_ms + TARGET_QUEUE_DELAY_MS {
            true => self.window_bytes + if self.is_slow { new_bytes / 2 } else { new_bytes },
            false => self.window_bytes.saturating_sub(new_bytes / 2),
        }
        .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}
