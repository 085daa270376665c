//! Counts the memory of the responses that a device has planned and not yet sent.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use super::lock;

#[derive(Debug, Default)]
pub struct PlannedBytes(Arc<Mutex<Usage>>);

#[derive(Debug, Default)]
struct Usage {
    total: usize,
    /// The part of `total` that was reserved at each monotonic time.
    byte_counts: BTreeMap<u64, usize>,
}

/// One response's part of [`PlannedBytes`], until it is dropped.
#[derive(Debug)]
pub struct Reservation {
    usage: Arc<Mutex<Usage>>,
    start_ms: u64,
    byte_count: usize,
}

impl Usage {
    fn count_bytes(&self, time_ms: u64) -> [usize; 2] {
        [self.total, self.total - self.byte_counts.range(time_ms..).map(|(_, count)| count).sum::<usize>()]
    }
}

impl PlannedBytes {
    pub fn get_total(&self) -> usize {
        lock(&self.0).total
    }

    /// The total, and its part that was reserved before `time_ms`.
    pub fn count_bytes(&self, time_ms: u64) -> [usize; 2] {
        lock(&self.0).count_bytes(time_ms)
    }

    pub fn reserve_bytes(&self, byte_count: usize, now_ms: u64) -> Reservation {
        let mut usage = lock(&self.0);
        self.add_reservation(&mut usage, byte_count, now_ms)
    }

    /// Reserves `byte_count` unless `check` fails for [`PlannedBytes::count_bytes`] of `time_ms`. No other reservation comes between the two.
    pub fn try_reserve_bytes<E>(
        &self,
        byte_count: usize,
        (time_ms, now_ms): (u64, u64),
        check: impl FnOnce([usize; 2]) -> Result<(), E>,
    ) -> Result<Reservation, E> {
        let mut usage = lock(&self.0);
        check(usage.count_bytes(time_ms)).map(|()| self.add_reservation(&mut usage, byte_count, now_ms))
    }

    fn add_reservation(&self, usage: &mut Usage, byte_count: usize, start_ms: u64) -> Reservation {
        if byte_count > 0 {
            usage.total += byte_count;
            *usage.byte_counts.entry(start_ms).or_default() += byte_count;
        }
        Reservation { usage: self.0.clone(), start_ms, byte_count }
    }
}

impl Reservation {
    /// Releases what exceeds `byte_count`.
    pub fn shrink_to(&mut self, byte_count: usize) {
        let released_count = self.byte_count.saturating_sub(byte_count);
        if released_count == 0 {
            return;
        }
        let mut usage = lock(&self.usage);
        (self.byte_count, usage.total) = (byte_count, usage.total - released_count);
        let remaining_count = usage.byte_counts.remove(&self.start_ms).unwrap_or(0) - released_count;
        usage.byte_counts.extend((remaining_count > 0).then_some((self.start_ms, remaining_count)));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
