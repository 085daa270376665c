//! Notices input that arrives too slowly to cause an acknowledgement. The dialer's probe queues behind that input, so it
//! would take the silence for a failed link, and redial.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Interval, MissedTickBehavior, interval};

use crate::net::ByteCounts;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// More than the keep-alives and acknowledgements of an idle peer, with their TLS records.
const MIN_UNANSWERED_BYTES: u64 = 128;

pub(super) struct SlowInputMonitor {
    interval: Interval,
    /// The bytes sent and read at the first check after the last write.
    sent_count: u64,
    read_count: u64,
}

impl SlowInputMonitor {
    pub(super) fn new() -> Self {
        let mut interval = interval(CHECK_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { interval, sent_count: 0, read_count: 0 }
    }

    /// Calls `send_keep_alive` at each check that finds bytes without an answer, also those of an incomplete TLS record.
    pub(super) async fn answer_input(
        &mut self,
        counts: &ByteCounts,
        send_keep_alive: impl Fn(),
    ) -> Infallible {
        loop {
            self.interval.tick().await;
            if counts.get_sent() != self.sent_count {
                (self.sent_count, self.read_count) = (counts.get_sent(), counts.get_read_count());
            } else if counts.get_read_count() - self.read_count >= MIN_UNANSWERED_BYTES {
                send_keep_alive();
            }
        }
    }
}
