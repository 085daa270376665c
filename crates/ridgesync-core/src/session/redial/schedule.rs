//! When the dialer of a silent uplink opens another connection.

use crate::tuning::LinkDurations;

/// The pause after a completed handshake doubles up to this many times.
const MAX_DOUBLING_COUNT: u32 = 4;

/// After this many bytes, a handshake of 1.3 kB has been worth its cost, and the pause starts at its minimum again.
const MIN_USEFUL_LENGTH: u64 = 32 << 10;

/// A probe that nothing has followed. See [`Session::get_unanswered_probe`](crate::Session::get_unanswered_probe).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnansweredProbe {
    /// The monotonic time at which it was sent.
    pub sent_ms: u64,
    /// The link's least round trip.
    pub round_trip_ms: u64,
}

/// The attempts of one session. One attempt runs at a time, and any input on the old connection ends it.
#[derive(Clone, Debug)]
pub struct RedialSchedule {
    durations: LinkDurations,
    /// No attempt starts before this time.
    next_attempt_ms: u64,
    /// The handshakes that have brought less than `MIN_USEFUL_LENGTH`, and the stream's length at the first of them.
    handshake_count: u32,
    start_length: u64,
}

impl RedialSchedule {
    /// The schedule of a new session.
    pub fn new(durations: LinkDurations) -> Self {
        Self { durations, next_attempt_ms: 0, handshake_count: 0, start_length: 0 }
    }

    /// The time of the next attempt, while `probe` stays unanswered.
    ///
    /// `last_segment_ms` is when the kernel last received a TCP segment of the connection, if it tells. One that follows the
    /// probe shows that the path works: the peer is busy, or TCP is repairing a loss. It can also come from a proxy whose
    /// link has failed, so it only postpones the attempt.
    pub fn get_attempt_ms(&self, probe: UnansweredProbe, last_segment_ms: Option<u64>) -> u64 {
        let answer_ms = probe.sent_ms + probe.round_trip_ms + self.durations.probe_margin_ms;
        let segment_ms = last_segment_ms.filter(|segment_ms| *segment_ms >= probe.sent_ms);
        let repair_ms = segment_ms.map_or(0, |segment_ms| segment_ms + self.durations.segment_silence_ms);
        answer_ms.max(repair_ms).max(self.next_attempt_ms)
    }

    /// Within an attempt, a further TCP connection starts after this long without one.
    pub fn get_connect_interval_ms(&self) -> u64 {
        self.durations.redial_connect_interval_ms
    }

    /// An attempt fails if its TLS handshake takes this long.
    pub fn get_handshake_timeout_ms(&self, probe: UnansweredProbe) -> u64 {
        self.durations.redial_retry_interval_ms + 2 * probe.round_trip_ms
    }

    /// Records that an attempt which began at `start_ms` was refused or has timed out.
    pub fn record_failure(&mut self, start_ms: u64) {
        self.next_attempt_ms = start_ms + self.durations.redial_retry_interval_ms;
    }

    /// Records that an attempt has completed its handshake. `stream_length` counts the session's bytes in both directions.
    pub fn record_handshake(&mut self, probe: UnansweredProbe, stream_length: u64, now_ms: u64) {
        if stream_length >= self.start_length + MIN_USEFUL_LENGTH {
            (self.handshake_count, self.start_length) = (0, stream_length);
        }
        // The probe is sent again one round trip later, and answered after two.
        let pause_ms = self.durations.segment_silence_ms << self.handshake_count.min(MAX_DOUBLING_COUNT);
        self.next_attempt_ms = now_ms + 2 * probe.round_trip_ms + pause_ms;
        self.handshake_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROBE: UnansweredProbe = UnansweredProbe { sent_ms: 10_000, round_trip_ms: 700 };

    #[test]
    fn an_attempt_follows_the_probes_round_trip_and_waits_while_segments_arrive() {
        let schedule = RedialSchedule::new(LinkDurations::DEFAULT);
        let segments_ms = [None, Some(9_999), Some(10_700), Some(13_000)];
        let attempts_ms = segments_ms.map(|segment_ms| schedule.get_attempt_ms(PROBE, segment_ms));
        assert_eq!(attempts_ms, [11_400, 11_400, 14_700, 17_000]);
    }

    #[test]
    fn a_peer_that_refuses_or_never_answers_is_dialed_once_in_10_s() {
        let mut schedule = RedialSchedule::new(LinkDurations::DEFAULT);
        schedule.record_failure(11_400);
        assert_eq!(schedule.get_attempt_ms(PROBE, None), 21_400);
    }

    #[test]
    fn handshakes_that_bring_little_become_rare_until_one_brings_much() {
        let (mut schedule, mut now_ms) = (RedialSchedule::new(LinkDurations::DEFAULT), 20_000);
        let pauses_ms = [0, 100, 200, 300, 400, 500, 50_000, 50_100].map(|stream_length| {
            schedule.record_handshake(PROBE, stream_length, now_ms);
            let start_ms = std::mem::replace(&mut now_ms, schedule.get_attempt_ms(PROBE, None));
            now_ms - start_ms - 2 * PROBE.round_trip_ms
        });
        assert_eq!(pauses_ms, [4_000, 8_000, 16_000, 32_000, 64_000, 64_000, 4_000, 8_000]);
    }
}
