//! Counts the memory of the responses that a device has planned and not yet encoded.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

#[derive(Debug, Default)]
pub struct PlannedBytes(Arc<AtomicUsize>);

/// One response's part of [`PlannedBytes`], until it is dropped.
#[derive(Debug)]
pub struct Reservation {
    total: Arc<AtomicUsize>,
    byte_count: usize,
}

impl PlannedBytes {
    pub fn get_total(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub fn reserve_bytes(&self, byte_count: usize) -> Reservation {
        self.0.fetch_add(byte_count, Ordering::Relaxed);
        Reservation { total: self.0.clone(), byte_count }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
