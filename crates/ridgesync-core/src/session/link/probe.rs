//! Measures an idle uplink again, since load on either device can have made a local link look slow.
//!
//! A probe is a series of padded requests for an acknowledgement. It ends at the first late one, which on a satellite
//! link is the first, after a few bytes.

use super::meter::MIN_LOCAL_BYTES_PER_S;

/// The last exceeds the burst that a traffic shaper allows a slow link.
const PADDING_LENGTHS: [usize; 4] = [0, 1 << 10, 8 << 10, 64 << 10];

/// The interval between two probes grows by this factor, up to `MAX_INTERVAL_FACTOR` times the first.
const BACKOFF_FACTOR: u64 = 4;
const MAX_INTERVAL_FACTOR: u64 = 256;

#[derive(Debug, Default)]
pub struct Probe {
    /// The index of the next padding length, or of the one in flight.
    index: usize,
    /// The stream offset at which the request in flight starts, and the time of its write.
    in_flight: Option<(u64, u64)>,
    /// The time at which the wait for the next probe began.
    wait_start_ms: Option<u64>,
    failure_count: u32,
}

impl Probe {
    /// The time of the next request, unless one is in flight.
    pub fn get_due_ms(&mut self, first_interval_ms: u64, now_ms: u64) -> Option<u64> {
        let factor = BACKOFF_FACTOR.saturating_pow(self.failure_count).min(MAX_INTERVAL_FACTOR);
        self.in_flight
            .is_none()
            .then(|| *self.wait_start_ms.get_or_insert(now_ms) + factor * first_interval_ms)
    }

    /// Returns the padding of the request that starts at the stream offset `offset`.
    pub fn start_request(&mut self, offset: u64, now_ms: u64) -> Vec<u8> {
        self.in_flight = Some((offset, now_ms));
        vec![0; PADDING_LENGTHS[self.index]]
    }

    /// Returns whether this acknowledgement shows the link to be local, with a round trip of `max_round_trip_ms` at most.
    pub fn record_ack(&mut self, acked_bytes: u64, max_round_trip_ms: u64, now_ms: u64) -> bool {
        let length = PADDING_LENGTHS[self.index] as u64;
        let Some((_, sent_ms)) = self.in_flight.take_if(|(offset, _)| acked_bytes > *offset + length) else {
            return false;
        };
        let is_prompt = now_ms <= sent_ms + max_round_trip_ms + length * 1_000 / MIN_LOCAL_BYTES_PER_S;
        if is_prompt && self.index + 1 < PADDING_LENGTHS.len() {
            self.index += 1;
            return false;
        }
        *self = Self { failure_count: self.failure_count + u32::from(!is_prompt), ..Self::default() };
        is_prompt
    }
}
