//! The one copy of each entry, which the stores of all simulated devices refer to.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock, RwLockReadGuard};

use ridgesync_core::{DeviceId, Dot, EntryRef, Stamp, WriterId};

/// Tells the stored forms of one dot apart, such as its trimmed ones. The numbers other than [`ORIGINAL`]
/// depend on the timing of threads.
pub type Variant = u8;

/// The form that was stored first: the author's.
pub const ORIGINAL: Variant = 0;

/// An entry on three boards has seven trimmed forms. A repair on dozens has another on almost every device.
const MAX_VARIANT: Variant = 7;

/// Append-only.
pub struct SharedLog {
    /// By device id.
    devices: Vec<RwLock<DeviceLog>>,
}

/// The entries of one device's writers.
#[derive(Default)]
pub struct DeviceLog(BTreeMap<WriterId, WriterLog>);

/// The entries of one writer. The originals are apart, so that a scan of them reads consecutive memory.
#[derive(Default)]
pub struct WriterLog {
    /// By sequence number.
    originals: Vec<Option<Span>>,
    original_bodies: Vec<u8>,
    /// By sequence number, then from variant 1 on.
    others: Vec<Vec<Span>>,
    other_bodies: Vec<u8>,
}

/// An entry's stamp, and the bounds of its body.
#[derive(Clone, Copy)]
struct Span {
    stamp: Stamp,
    start: u32,
    end: u32,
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

    /// Adds `entry` unless the log has an equal one. Returns `None` if its dot has too many variants.
    pub fn intern_entry(&self, entry: EntryRef<'_>) -> Option<Variant> {
        let device = &self.devices[entry.dot.writer.device().0 as usize];
        let mut device = device.write().unwrap_or_else(PoisonError::into_inner);
        let log = device.0.entry(entry.dot.writer).or_default();
        log.find_variant(entry).or_else(|| log.has_room(entry.dot).then(|| log.append_entry(entry)))
    }
}

impl DeviceLog {
    /// The entries of `writer`.
    pub fn get_writer(&self, writer: WriterId) -> &WriterLog {
        static EMPTY: WriterLog = WriterLog {
            originals: Vec::new(),
            original_bodies: Vec::new(),
            others: Vec::new(),
            other_bodies: Vec::new(),
        };
        self.0.get(&writer).unwrap_or(&EMPTY)
    }
}

impl WriterLog {
    /// The entry that was interned as `variant` of `dot`.
    #[inline]
    pub fn get_entry(&self, dot: Dot, variant: Variant) -> EntryRef<'_> {
        self.find_entry(dot, variant).expect("a store refers only to entries that it has interned")
    }

    /// The variant that equals `entry`, whose writer is this log's.
    pub fn find_variant(&self, entry: EntryRef<'_>) -> Option<Variant> {
        let mut variants = (ORIGINAL..).map_while(|variant| self.find_entry(entry.dot, variant));
        variants.position(|variant| variant == entry).map(|index| index as Variant)
    }

    /// Whether `dot` can get another variant.
    pub fn has_room(&self, dot: Dot) -> bool {
        self.find_entry(dot, MAX_VARIANT).is_none()
    }

    #[inline]
    fn find_entry(&self, dot: Dot, variant: Variant) -> Option<EntryRef<'_>> {
        let sequence = dot.sequence as usize;
        let (span, bodies) = match variant {
            ORIGINAL => (self.originals.get(sequence)?.as_ref()?, &self.original_bodies),
            _ => (self.others.get(sequence)?.get(variant as usize - 1)?, &self.other_bodies),
        };
        Some(EntryRef { dot, stamp: span.stamp, body: &bodies[span.start as usize..span.end as usize] })
    }

    fn append_entry(&mut self, entry: EntryRef<'_>) -> Variant {
        let append_body = |bodies: &mut Vec<u8>| {
            bodies.extend_from_slice(entry.body);
            let end = u32::try_from(bodies.len()).expect("the entries of one writer exceed 4 GiB");
            Span { stamp: entry.stamp, start: end - entry.body.len() as u32, end }
        };
        let sequence = entry.dot.sequence as usize;
        if self.originals.len() <= sequence {
            self.originals.resize(sequence + 1, None);
            self.others.resize(sequence + 1, Vec::new());
        }
        if self.originals[sequence].is_none() {
            self.originals[sequence] = Some(append_body(&mut self.original_bodies));
        } else {
            self.others[sequence].push(append_body(&mut self.other_bodies));
        }
        self.others[sequence].len() as Variant
    }
}
