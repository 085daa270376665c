//! The one copy of each entry, which the stores of all simulated devices refer to. Reading it takes no lock.

use std::sync::{Arc, Mutex, OnceLock};

use bytes::{Bytes, BytesMut};
use foldhash::HashMap;
use ridgesync_core::{Dot, EntryRef, Stamp, WriterId};

use super::lock;

/// The bodies of one writer are consecutive within buffers of this length, so that a scan reads ahead.
const BUFFER_LENGTH: usize = 8 << 10;

/// Append-only.
#[derive(Default)]
pub struct SharedLog(Mutex<HashMap<WriterId, Arc<WriterLog>>>);

/// The originals of one writer: for each dot the entry that was stored first, which is the author's.
#[derive(Default)]
pub struct WriterLog {
    /// Bucket `n` has the sequence numbers from 2^n to below 2^(n + 1).
    buckets: [OnceLock<Box<[Slot]>>; u32::BITS as usize],
    buffer: Mutex<BytesMut>,
}

type Slot = OnceLock<(Stamp, Bytes)>;

impl SharedLog {
    /// The entries of `writer`.
    pub fn get_writer(&self, writer: WriterId) -> Arc<WriterLog> {
        lock(&self.0).entry(writer).or_default().clone()
    }
}

impl WriterLog {
    /// The original of `dot`.
    #[inline]
    pub fn get_original(&self, dot: Dot) -> EntryRef<'_> {
        let (stamp, body) = self.get_slot(dot).get().expect("a store refers only to interned entries");
        EntryRef { dot, stamp: *stamp, body }
    }

    /// Makes `entry` the original of its dot, unless that has one. Returns the original.
    #[inline]
    pub fn intern_entry(&self, entry: EntryRef<'_>) -> EntryRef<'_> {
        let (stamp, body) = self.get_slot(entry.dot).get_or_init(|| {
            let mut buffer = lock(&self.buffer);
            if buffer.capacity() < entry.body.len() {
                *buffer = BytesMut::with_capacity(BUFFER_LENGTH.max(entry.body.len()));
            }
            buffer.extend_from_slice(entry.body);
            (entry.stamp, buffer.split().freeze())
        });
        EntryRef { dot: entry.dot, stamp: *stamp, body }
    }

    #[inline]
    fn get_slot(&self, dot: Dot) -> &Slot {
        let exponent = dot.sequence.ilog2();
        let create_bucket = || vec![Slot::new(); 1 << exponent].into();
        &self.buckets[exponent as usize].get_or_init(create_bucket)[dot.sequence as usize - (1 << exponent)]
    }
}
