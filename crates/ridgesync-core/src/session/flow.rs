//! Flow control, which keeps low-priority data out of the queues on the path.
//!
//! On a fast link the window follows the delay. On a slow one it follows the highest recent delivery rate,
//! because there a lost packet delays everything behind it as a queue would (journal/lossy-links.md).

use std::collections::VecDeque;

use crate::{Session, Time};

/// Data may wait in queues for this long, or for half a round trip if that is longer.
const TARGET_QUEUE_DELAY_MS: u64 = 300;

/// A delivery rate counts for this long, which spans the recovery from a lost packet.
const RATE_LIFETIME_MS: u64 = 10_000;

const MIN_WINDOW_BYTES: u64 = 8 << 10;
const SLOW_INITIAL_WINDOW_BYTES: u64 = 16 << 10;
const MAX_WINDOW_BYTES: u64 = 16 << 20;

/// From this window on, a link with a short round trip is limited by CPU time rather than by bytes.
const FAST_WINDOW_BYTES: u64 = 64 << 10;

/// Relay data on a slow link comes in frames of this length. With twice that, the window of a 20 kB/s link
/// stays at two frames, which use three quarters of it.
pub(super) const RELAY_FRAME_LENGTH: usize = 4 << 10;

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
    /// The low-priority writes that are not acknowledged.
    in_flight: VecDeque<TimedWrite>,
    /// The times and values of the recent delivery rates that no later one exceeds, in bytes per second.
    peak_rates: VecDeque<(u64, u64)>,
}

#[derive(Debug)]
struct TimedWrite {
    end_offset: u64,
    sent_ms: u64,
    /// When it was sent, itself included.
    unacked_bytes: u64,
}

impl Session {
    /// Returns an acknowledgement, if one is due and no other message precedes it. A host may call it while it
    /// ingests deliveries, which keeps the peer's window open: it says only that bytes have arrived.
    pub fn poll_ack(&mut self, now: Time) -> Option<Vec<u8>> {
        if self.output.is_empty() { self.poll_keep_alive(now) } else { None }
    }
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
            peak_rates: VecDeque::new(),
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
            let unacked_bytes = self.sent_bytes - self.acked_bytes;
            self.in_flight.push_back(TimedWrite {
                end_offset: self.sent_bytes,
                sent_ms: now_ms,
                unacked_bytes,
            });
        }
    }

    pub fn record_ack(&mut self, acked_bytes: u64, now_ms: u64) {
        let acked_bytes = acked_bytes.clamp(self.acked_bytes, self.sent_bytes);
        let new_bytes = acked_bytes - std::mem::replace(&mut self.acked_bytes, acked_bytes);
        let acked_count = self.in_flight.partition_point(|write| write.end_offset <= acked_bytes);
        let Some(write) = self.in_flight.drain(..acked_count).next_back() else { return };
        let delay_ms = now_ms.saturating_sub(write.sent_ms);
        self.round_trip_ms = self.round_trip_ms.min(delay_ms);
        let target_delay_ms = self.round_trip_ms + TARGET_QUEUE_DELAY_MS.max(self.round_trip_ms / 2);
        let window_bytes = if self.is_slow {
            let peak_rate = self.record_rate(write.unacked_bytes * 1_000 / delay_ms.max(1), now_ms);
            peak_rate * target_delay_ms / 1_000
        } else if delay_ms <= target_delay_ms {
            self.window_bytes + new_bytes
        } else {
            self.window_bytes.saturating_sub(new_bytes / 2)
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    /// Returns the highest rate within `RATE_LIFETIME_MS`.
    fn record_rate(&mut self, rate: u64, now_ms: u64) -> u64 {
        self.peak_rates.retain(|&(at_ms, peak_rate)| peak_rate > rate && now_ms < at_ms + RATE_LIFETIME_MS);
        self.peak_rates.push_back((now_ms, rate));
        self.peak_rates[0].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_LENGTH: u64 = 4_000;

    /// Keeps the window full for 300 frames on a link with a round trip of 700 ms. With `has_loss`,
    /// every twelfth frame is retransmitted once. Returns the rate achieved, in bytes per second.
    fn send_frames(flow: &mut Flow, now_ms: &mut u64, bytes_per_s: u64, has_loss: bool) -> u64 {
        let (start_ms, frame_count) = (*now_ms, 300);
        let (mut acks, mut busy_until_ms) = (VecDeque::new(), 0);
        for index in 1..=frame_count {
            flow.record_write(FRAME_LENGTH as usize, true, *now_ms);
            busy_until_ms = busy_until_ms.max(*now_ms) + FRAME_LENGTH * 1_000 / bytes_per_s;
            let delay_ms = if has_loss && index % 12 == 0 { 1_400 } else { 700 };
            acks.push_back((flow.sent_bytes, busy_until_ms + delay_ms));
            while (!flow.is_window_open() || index == frame_count)
                && let Some((offset, arrival_ms)) = acks.pop_front()
            {
                *now_ms = arrival_ms.max(*now_ms);
                flow.record_ack(offset, *now_ms);
            }
        }
        frame_count * FRAME_LENGTH * 1_000 / (*now_ms - start_ms)
    }

    #[test]
    fn slow_link_stays_busy_with_and_without_loss() {
        for (has_loss, min_rate) in [(false, 19_500), (true, 16_000)] {
            let rate = send_frames(&mut Flow::new(700, true), &mut 0, 20_000, has_loss);
            assert!(rate >= min_rate, "rate {rate} with has_loss {has_loss}");
        }
    }

    #[test]
    fn window_shrinks_with_the_rate() {
        let (mut flow, mut now_ms) = (Flow::new(700, true), 0);
        for bytes_per_s in [100_000, 20_000] {
            send_frames(&mut flow, &mut now_ms, bytes_per_s, false);
            let window_ms = flow.window_bytes * 1_000 / bytes_per_s;
            assert!((700..=1_050).contains(&window_ms), "window_ms {window_ms} at bytes_per_s {bytes_per_s}");
        }
    }
}
