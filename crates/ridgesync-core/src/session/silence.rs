//! Probes a silent uplink, and decides when another session may replace it.

use super::channel::{Channel, Inputs};
use super::wire::Message;
use crate::Time;

impl Channel {
    /// Probes an uplink that has been silent for too long. Returns when to check again. `has_open_stream` says that a
    /// request is open in either direction.
    pub fn poll_silence_probe(&mut self, has_open_stream: bool, now: Time) -> Option<u64> {
        self.link.liveness.update_expectation(has_open_stream, self.progress.entries_sent, now.monotonic_ms);
        if self.link.get_silence_probe_ms()? <= now.monotonic_ms {
            self.send_probe(now);
        }
        self.link.get_silence_probe_ms()
    }

    /// Asks the peer for an acknowledgement, unless an earlier request is unanswered.
    pub fn send_probe(&mut self, now: Time) {
        if self.link.liveness.start_probe(now.monotonic_ms) {
            self.send(Message::AckRequest(Vec::new()));
        }
    }

    /// The time from which this session may replace another one that counts as silent from `probe_ms` on, or
    /// `u64::MAX` if that is not known yet.
    ///
    /// Both can share a link that has stalled, and would then both download once it returns. So this session's link must
    /// first answer a probe, and the other must stay silent for as long as it would need to redial.
    pub fn poll_takeover_ms(&mut self, probe_ms: u64, inputs: &Inputs<'_>) -> u64 {
        if self.wait_until(probe_ms, inputs.now) {
            return u64::MAX;
        }
        let Some(arrival_ms) = self.link.liveness.find_arrival_ms(probe_ms) else {
            self.send_probe(inputs.now);
            return u64::MAX;
        };
        arrival_ms + inputs.get_tuning().link.takeover_delay_ms + 2 * self.link.get_counted_round_trip_ms()
    }
}
