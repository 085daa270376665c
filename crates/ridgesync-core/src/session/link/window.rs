//! Flow control, which bounds the queues on the path.
//!
//! The window of relay data reacts to delay, so relay data also yields to other devices' catch-ups on a shared link. On a local
//! link it follows the delay itself. On an uplink it follows the highest recent delivery rate, because there a lost
//! packet delays everything behind it as a queue would (journal/decisions/lossy-links.md).

use std::collections::VecDeque;

use crate::tuning::LinkDurations;

const MIN_WINDOW_BYTES: u64 = 8 << 10;
const MAX_WINDOW_BYTES: u64 = 16 << 20;
const INITIAL_UPLINK_WINDOW_BYTES: u64 = 16 << 10;
const INITIAL_LOCAL_WINDOW_BYTES: u64 = 64 << 10;

/// The first urgent window is that of a link of 20 kB/s with a round trip of 500 ms.
const INITIAL_URGENT_WINDOW_BYTES: u64 = 40_000;
const INITIAL_CATCH_UP_WINDOW_BYTES: u64 = 60_000;

/// If data has arrived for `min_receiving_ms` below this rate, the first urgent window is the minimum. The usual one would
/// delay the acknowledgements of that data for longer than its window lasts.
const MAX_SLOW_BYTES_PER_S: u64 = 8_000;

#[derive(Debug)]
pub struct Window {
    /// The window of relay data.
    pub window_bytes: u64,
    urgent_window_bytes: u64,
    catch_up_window_bytes: u64,
    /// The sum of the acknowledged bytes of all samples.
    sampled_bytes: u64,
    /// The bytes that have arrived without a pause, and their time.
    received_bytes: u64,
    receiving_ms: u64,
    is_receiving_slowly: bool,
    /// The times and values of the recent delivery rates that no later one exceeds, in bytes per second.
    peak_rates: VecDeque<(u64, u64)>,
}

/// The acknowledgement of one write.
pub struct Sample {
    /// The bytes that were not acknowledged when it was sent, itself included.
    pub unacked_bytes: u64,
    /// The bytes that the acknowledgement adds.
    pub acked_bytes: u64,
    pub delay_ms: u64,
    pub min_round_trip_ms: u64,
}

impl Window {
    pub fn new(is_uplink: bool) -> Self {
        let window_bytes = if is_uplink { INITIAL_UPLINK_WINDOW_BYTES } else { INITIAL_LOCAL_WINDOW_BYTES };
        Self {
            window_bytes,
            urgent_window_bytes: INITIAL_URGENT_WINDOW_BYTES,
            catch_up_window_bytes: INITIAL_CATCH_UP_WINDOW_BYTES,
            sampled_bytes: 0,
            received_bytes: 0,
            receiving_ms: 0,
            is_receiving_slowly: false,
            peak_rates: VecDeque::new(),
        }
    }

    pub fn get_urgent_window_bytes(&self, is_uplink: bool) -> u64 {
        let min_bytes = if is_uplink { 2 * MIN_WINDOW_BYTES } else { INITIAL_LOCAL_WINDOW_BYTES };
        let is_slow = self.sampled_bytes < INITIAL_URGENT_WINDOW_BYTES && self.is_receiving_slowly;
        let window_bytes = if is_slow { 0 } else { self.urgent_window_bytes };
        window_bytes.clamp(min_bytes.max(self.window_bytes), MAX_WINDOW_BYTES)
    }

    /// `byte_count` bytes have arrived, `gap_ms` after the previous ones.
    pub fn record_received(&mut self, byte_count: u64, gap_ms: u64, durations: &LinkDurations) {
        (self.received_bytes, self.receiving_ms) = match gap_ms <= durations.max_receiving_gap_ms {
            true => (self.received_bytes + byte_count, self.receiving_ms + gap_ms),
            false => (0, 0),
        };
        self.is_receiving_slowly = self.receiving_ms >= durations.min_receiving_ms
            && self.received_bytes * 1_000 < MAX_SLOW_BYTES_PER_S * self.receiving_ms;
    }

    pub fn get_catch_up_window_bytes(&self, is_uplink: bool) -> u64 {
        self.catch_up_window_bytes.clamp(self.get_urgent_window_bytes(is_uplink), MAX_WINDOW_BYTES)
    }

    pub fn record_sample(
        &mut self,
        sample: &Sample,
        is_uplink: bool,
        durations: &LinkDurations,
        now_ms: u64,
    ) {
        let round_trip_ms = sample.min_round_trip_ms;
        let target_delay_ms = round_trip_ms + durations.target_queue_delay_ms.max(round_trip_ms / 2);
        let rate = sample.unacked_bytes * 1_000 / sample.delay_ms.max(1);
        let peak_rate = self.record_rate(rate, durations.rate_lifetime_ms, now_ms);
        self.sampled_bytes += sample.acked_bytes;
        // The first writes of a flight understate the rate.
        let size_window = |initial_bytes: u64, queue_delay_ms: u64| {
            let min_bytes = if self.sampled_bytes < initial_bytes { initial_bytes } else { 0 };
            min_bytes.max(peak_rate * (round_trip_ms + queue_delay_ms) / 1_000)
        };
        (self.urgent_window_bytes, self.catch_up_window_bytes) = (
            size_window(INITIAL_URGENT_WINDOW_BYTES, durations.urgent_queue_delay_ms.max(round_trip_ms)),
            // Its acknowledgements are far apart, so a window that shrank at once would idle the link until the next.
            size_window(
                INITIAL_CATCH_UP_WINDOW_BYTES,
                durations.catch_up_queue_delay_ms.max(3 * round_trip_ms),
            )
            .max(self.catch_up_window_bytes.saturating_sub(sample.acked_bytes / 2)),
        );
        let window_bytes = if is_uplink {
            peak_rate * target_delay_ms / 1_000
        } else if sample.delay_ms <= target_delay_ms {
            self.window_bytes + sample.acked_bytes
        } else {
            self.window_bytes.saturating_sub(sample.acked_bytes / 2)
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    /// Returns the highest rate within `lifetime_ms`.
    fn record_rate(&mut self, rate: u64, lifetime_ms: u64, now_ms: u64) -> u64 {
        self.peak_rates.retain(|&(at_ms, peak_rate)| peak_rate > rate && now_ms < at_ms + lifetime_ms);
        self.peak_rates.push_back((now_ms, rate));
        self.peak_rates[0].1
    }
}
