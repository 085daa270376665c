//! Checks that no transfer blocks another: the three rules of scheduling in docs/internals/protocol.md.
//!
//! It measures waits in the bytes that the link has carried meanwhile, so a paused peer or a stalled link is no violation.

use ridgesync_core::{OutputQueue, OutputQueues};

/// A response may wait for an upload of this length, if it is estimated to be longer still.
const MAX_UPLOAD_WAIT_BYTES: u64 = 512 << 10;

/// Otherwise output may wait for this long on the link, or for this many bytes if that is more.
const MAX_WAIT_S: f64 = 2.0;
const MIN_WAIT_BYTES: u64 = 48 << 10;

/// The check of one session's direction.
#[derive(Default)]
pub struct LinkCheck {
    max_wait_bytes: u64,
    round_trip_bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    responses: Wait,
    changes: Wait,
    carried_entries: Wait,
}

/// A queue, and the byte count of the link since which it has been so.
#[derive(Default)]
struct Wait(OutputQueue, u64);

impl LinkCheck {
    pub fn new(bytes_per_s: f64, round_trip_s: f64) -> Self {
        let max_wait_bytes = MIN_WAIT_BYTES.max((bytes_per_s * MAX_WAIT_S) as u64);
        Self { max_wait_bytes, round_trip_bytes: (bytes_per_s * round_trip_s) as u64, ..Self::default() }
    }

    /// Returns the rule that is broken, if any. The caller passes `queues` before each poll of the session.
    pub fn find_violation(&mut self, queues: OutputQueues) -> Option<String> {
        let max_idle_bytes = MAX_UPLOAD_WAIT_BYTES + self.max_wait_bytes + self.round_trip_bytes;
        let waits = [
            (
                "an idle direction has waited",
                self.responses.measure_bytes(queues.responses, self.received_bytes),
                max_idle_bytes,
            ),
            (
                "a new entry has waited",
                self.changes.measure_bytes(queues.changes, self.sent_bytes),
                self.max_wait_bytes,
            ),
            (
                "a carried entry has waited",
                self.carried_entries.measure_bytes(queues.carried_entries, self.sent_bytes),
                self.max_wait_bytes,
            ),
        ];
        let (rule, byte_count, limit) =
            waits.into_iter().find(|(_, byte_count, limit)| byte_count > limit)?;
        Some(format!("{rule} for {byte_count} B of other transfers, above the limit of {limit} B"))
    }
}

impl Wait {
    /// The bytes for which `queue` has waited without being served.
    fn measure_bytes(&mut self, queue: OutputQueue, byte_count: u64) -> u64 {
        if !queue.is_waiting || queue != self.0 {
            *self = Self(queue, byte_count);
        }
        byte_count - self.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_waits_unserved_breaks_its_rule() {
        let create_queues = |index: usize, served_count| {
            let mut queues = [OutputQueue::default(); 3];
            queues[index] = OutputQueue { is_waiting: true, served_count };
            let [responses, changes, carried_entries] = queues;
            OutputQueues { responses, changes, carried_entries }
        };
        for (index, expected) in
            ["an idle direction", "a new entry", "a carried entry"].into_iter().enumerate()
        {
            let mut check = LinkCheck::new(20_000.0, 0.7);
            let violations = [0, 1, 1].map(|served_count| {
                check.sent_bytes += 1 << 20;
                check.received_bytes += 1 << 20;
                check
                    .find_violation(create_queues(index, served_count))
                    .map(|text| text.starts_with(expected))
            });
            assert_eq!(violations, [None, None, Some(true)]);
        }
    }
}
