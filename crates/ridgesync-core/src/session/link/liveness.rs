//! Probes a silent uplink with `AckRequest`, which tells a failed path from a peer that has nothing to send.

use crate::tuning::LinkDurations;

#[derive(Debug)]
pub struct Liveness {
    last_arrival_ms: u64,
    /// Since when this side has expected input without interruption.
    expecting_since_ms: Option<u64>,
    /// The number of entries that this side had sent at the last update, and whether any has had no answer.
    sent_count: u64,
    has_unanswered_entries: bool,
    /// The time of the probe that nothing has followed.
    probe_ms: Option<u64>,
    /// The latest result of [`Liveness::find_arrival_ms`].
    found_arrival_ms: u64,
}

impl Liveness {
    pub fn new(now_ms: u64) -> Self {
        Self {
            last_arrival_ms: now_ms,
            expecting_since_ms: None,
            sent_count: 0,
            has_unanswered_entries: false,
            probe_ms: None,
            found_arrival_ms: now_ms,
        }
    }

    pub fn record_arrival(&mut self, arrival_ms: u64) {
        (self.last_arrival_ms, self.probe_ms, self.has_unanswered_entries) = (arrival_ms, None, false);
    }

    /// `has_open_stream` says that a request is open in either direction. `sent_count` counts the session's sent entries.
    pub fn update_expectation(&mut self, has_open_stream: bool, sent_count: u64, now_ms: u64) {
        self.has_unanswered_entries |= std::mem::replace(&mut self.sent_count, sent_count) != sent_count;
        let is_expecting = has_open_stream || self.has_unanswered_entries;
        self.expecting_since_ms = is_expecting.then(|| self.expecting_since_ms.unwrap_or(now_ms));
    }

    /// The time at which the silence needs a probe, unless it has had one.
    pub fn get_probe_due_ms(
        &self,
        (round_trip_ms, keep_alive_interval_ms): (u64, u64),
        durations: &LinkDurations,
    ) -> Option<u64> {
        let answer_ms = self.expecting_since_ms.map_or(u64::MAX, |since_ms| since_ms + round_trip_ms);
        let expected_ms =
            answer_ms.clamp(self.last_arrival_ms, self.last_arrival_ms + keep_alive_interval_ms);
        self.probe_ms.is_none().then_some(expected_ms + durations.silence_probe_delay_ms)
    }

    /// Returns whether to send a probe. One is enough for each silence, since TCP repeats it.
    pub fn start_probe(&mut self, now_ms: u64) -> bool {
        let is_first = self.probe_ms.is_none();
        self.probe_ms.get_or_insert(now_ms);
        is_first
    }

    pub fn get_unanswered_probe_ms(&self) -> Option<u64> {
        self.probe_ms
    }

    /// The time of the first arrival from `start_ms` on that a call has seen.
    pub fn find_arrival_ms(&mut self, start_ms: u64) -> Option<u64> {
        if self.found_arrival_ms < start_ms {
            self.found_arrival_ms = self.last_arrival_ms;
        }
        Some(self.found_arrival_ms).filter(|arrival_ms| *arrival_ms >= start_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATIONS: LinkDurations = LinkDurations::DEFAULT;
    /// A round trip and a keep-alive interval.
    const INTERVALS_MS: (u64, u64) = (700, 40_000);

    #[test]
    fn a_probe_is_due_once_an_answer_or_a_keep_alive_is_late() {
        let mut liveness = Liveness::new(1_000);
        let get_due_ms = |liveness: &Liveness| liveness.get_probe_due_ms(INTERVALS_MS, &DURATIONS);
        assert_eq!(get_due_ms(&liveness), Some(43_000));
        liveness.update_expectation(true, 0, 20_000);
        liveness.update_expectation(true, 0, 20_500);
        assert_eq!(get_due_ms(&liveness), Some(22_700));
        liveness.record_arrival(22_000);
        assert_eq!(get_due_ms(&liveness), Some(24_000));
        assert_eq!([24_000, 25_000].map(|now_ms| liveness.start_probe(now_ms)), [true, false]);
        assert_eq!((get_due_ms(&liveness), liveness.get_unanswered_probe_ms()), (None, Some(24_000)));
        liveness.record_arrival(26_000);
        liveness.update_expectation(false, 0, 26_000);
        assert_eq!((get_due_ms(&liveness), liveness.get_unanswered_probe_ms()), (Some(68_000), None));
    }

    #[test]
    fn a_pushed_entry_expects_an_answer_until_anything_arrives() {
        let mut liveness = Liveness::new(0);
        [5_000, 5_100].into_iter().for_each(|now_ms| liveness.update_expectation(false, 1, now_ms));
        assert_eq!(liveness.get_probe_due_ms(INTERVALS_MS, &DURATIONS), Some(7_700));
        liveness.record_arrival(5_700);
        liveness.update_expectation(false, 1, 5_700);
        assert_eq!(liveness.get_probe_due_ms(INTERVALS_MS, &DURATIONS), Some(47_700));
    }

    #[test]
    fn later_arrivals_do_not_replace_the_first_after_a_start() {
        let mut liveness = Liveness::new(0);
        assert_eq!(liveness.find_arrival_ms(100), None);
        for arrival_ms in [150, 300] {
            liveness.record_arrival(arrival_ms);
            assert_eq!(liveness.find_arrival_ms(100), Some(150));
        }
        assert_eq!([200, 400].map(|start_ms| liveness.find_arrival_ms(start_ms)), [Some(300), None]);
    }
}
