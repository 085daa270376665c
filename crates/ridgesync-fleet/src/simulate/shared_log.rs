//! The one copy of each whole entry, which the stores of all simulated devices refer to.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock, RwLockReadGuard};

use ridgesync_core::{DeviceId, Dot, EntryRef, Stamp, WriterId};

/// Append-only. Only an entry's author appends it, and other devices read it causally later.
pub struct SharedLog {
    /// By device id.
    devices: Vec<RwLock<DeviceLog>>,
}

/// The entries of one device's writers.
#[derive(Default)]
pub struct DeviceLog(BTreeMap<WriterId, WriterLog>);

/// The entries of one writer, from sequence number 1 without holes.
#[derive(Default)]
pub struct WriterLog {
    bodies: Vec<u8>,
    /// The stamp of each entry, and the bounds of its body in `bodies`.
    index: Vec<(Stamp, usize, usize)>,
}

impl SharedLog {
    /// A log for the device ids below `device_count`.
    pub fn new(device_count: usize) -> Self {
        Self { devices: (0..device_count).map(|_| RwLock::default()).collect() }
    }

    /// Locks the entries of `device` for reading.
    pub fn read_device(&self, device: DeviceId) -> RwLockReadGuard<'_, DeviceLog> {
        self.devices[device.0 as usize].read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Appends `entry` if it is whole and the next one of its writer. Returns whether it was appended.
    pub fn append_entry(&self, entry: EntryRef<'_>) -> bool {
        let device = &self.devices[entry.dot.writer.device().0 as usize];
        let mut device = device.write().unwrap_or_else(PoisonError::into_inner);
        let log = device.0.entry(entry.dot.writer).or_default();
        let is_next = entry.is_whole() && entry.dot.sequence as usize == log.index.len() + 1;
        if is_next {
            log.index.push((entry.stamp, log.bodies.len(), log.bodies.len() + entry.body.len()));
            log.bodies.extend_from_slice(entry.body);
        }
        is_next
    }
}

impl DeviceLog {
    /// The entries of `writer`.
    pub fn get_writer(&self, writer: WriterId) -> &WriterLog {
        static EMPTY: WriterLog = WriterLog { bodies: Vec::new(), index: Vec::new() };
        self.0.get(&writer).unwrap_or(&EMPTY)
    }
}

impl WriterLog {
    /// The entry `dot`, whose writer is this log's.
    #[inline]
    pub fn get_entry(&self, dot: Dot) -> Option<EntryRef<'_>> {
        let &(stamp, start, end) = self.index.get(dot.sequence as usize - 1)?;
        Some(EntryRef { dot, stamp, body: &self.bodies[start..end] })
    }
}
