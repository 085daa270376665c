//! A simulated device's disk. It records which entries of the [`SharedLog`] it holds, and can fail.

use std::collections::BTreeMap;
use std::sync::Arc;

use ridgesync_core::store::{Store, StoreError, StoreReader, Table};
use ridgesync_core::{DeviceId, Dot, DotRange, DotSet, Entry, EntryRef};

use super::disk_faults::DiskFaults;
use super::shared_log::{SharedLog, WriterLog};

/// A [`Store`] that returns exactly the bytes that it was given. A clone is a backup.
#[derive(Clone)]
pub struct SimulatedStore {
    pub faults: Arc<DiskFaults>,
    device: DeviceId,
    is_persistent: bool,
    shared_log: Arc<SharedLog>,
    /// The entries that equal those of `shared_log`.
    shared: DotSet,
    /// The other entries. No key is in `shared`.
    private: BTreeMap<Dot, PrivateEntry>,
    tables: BTreeMap<(Table, Vec<u8>), Vec<u8>>,
    removal_count: u64,
    /// Reverts the writes since the last commit, when applied last to first.
    undo_log: Vec<Undo>,
}

#[derive(Clone)]
enum PrivateEntry {
    /// The shared entry, trimmed to the slices whose index is a set bit.
    Trimmed(u64),
    /// An entry that is not committed yet, or that differs from the author's.
    Literal(Box<Entry>),
}

#[derive(Clone)]
enum Undo {
    Sets { shared: DotSet, damaged: DotSet },
    Private(Dot, Option<PrivateEntry>),
    Value((Table, Vec<u8>), Option<Vec<u8>>),
}

/// What a store holds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StoreUsage {
    pub entry_count: u64,
    /// The sum of the entries' body lengths.
    pub entry_bytes: u64,
    /// The sum of the key and value lengths of all tables.
    pub table_bytes: u64,
}

impl SimulatedStore {
    pub fn new(device: DeviceId, shared_log: Arc<SharedLog>, is_persistent: bool) -> Self {
        Self {
            faults: Arc::default(),
            device,
            is_persistent,
            shared_log,
            shared: DotSet::new(),
            private: BTreeMap::new(),
            tables: BTreeMap::new(),
            removal_count: 0,
            undo_log: Vec::new(),
        }
    }

    /// The dots of all stored entries.
    pub fn list_dots(&self) -> DotSet {
        self.shared.union(&self.private.keys().copied().collect())
    }

    /// A new disk for `device`, with the same settings.
    pub fn create_empty(&self, device: DeviceId) -> Self {
        Self::new(device, self.shared_log.clone(), self.is_persistent)
    }

    /// Reads every entry to measure it.
    pub fn measure_usage(&self) -> StoreUsage {
        let table_bytes = self.tables.iter().map(|((_, key), value)| (key.len() + value.len()) as u64).sum();
        let mut usage = StoreUsage { table_bytes, ..StoreUsage::default() };
        self.visit_entries(self.list_dots().ranges(), &mut |entry| {
            usage.entry_count += 1;
            usage.entry_bytes += entry.body.len() as u64;
        });
        usage
    }

    fn visit_entries(&self, ranges: &[DotRange], visit: &mut dyn FnMut(EntryRef<'_>)) {
        let mut shared_ranges = self.shared.ranges();
        for writer_ranges in ranges.chunk_by(|left, right| left.writer == right.writer) {
            let writer = writer_ranges[0].writer;
            shared_ranges = &shared_ranges[shared_ranges.partition_point(|held| held.writer < writer)..];
            let held_count = shared_ranges.iter().take_while(|held| held.writer == writer).count();
            let held_ranges = &shared_ranges[..held_count];
            let mut private = self.private.range(Dot::new(writer, writer_ranges[0].first)..).peekable();
            if held_ranges.is_empty() && private.peek().is_none_or(|(dot, _)| dot.writer != writer) {
                continue;
            }
            let device_log = self.shared_log.read_device(writer.device());
            let log = device_log.get_writer(writer);
            for range in writer_ranges {
                while private.next_if(|(dot, _)| **dot < Dot::new(writer, range.first)).is_some() {}
                let skipped_count = held_ranges.partition_point(|held| held.last < range.first);
                for held in held_ranges[skipped_count..].iter().take_while(|held| held.first <= range.last) {
                    while let Some((dot, entry)) = private.next_if(|(dot, _)| **dot < held.last_dot()) {
                        entry.visit(*dot, log, visit);
                    }
                    for sequence in held.first.max(range.first)..=held.last.min(range.last) {
                        visit(get_shared_entry(log, Dot::new(writer, sequence)));
                    }
                }
                while let Some((dot, entry)) = private.next_if(|(dot, _)| **dot <= range.last_dot()) {
                    entry.visit(*dot, log, visit);
                }
            }
        }
    }

    /// Removes the entries in `dots`, except that those in `shared` now equal the shared log's.
    fn replace_dots(&mut self, dots: &DotSet, shared: &DotSet) {
        let damaged = self.faults.change_damaged(|damaged| damaged.difference(dots));
        self.undo_log.push(Undo::Sets { shared: self.shared.clone(), damaged });
        self.shared = self.shared.difference(&dots.difference(shared)).union(shared);
        for range in dots.ranges() {
            let bounds = Dot::new(range.writer, range.first)..=range.last_dot();
            let removed = self.private.extract_if(bounds, |_, _| true);
            self.undo_log.extend(removed.map(|(dot, entry)| Undo::Private(dot, Some(entry))));
        }
    }

    /// Moves this device's new entries to the shared log.
    fn share_own_entries(&mut self) {
        let mut appended = Vec::new();
        for undo in &self.undo_log {
            if let Undo::Private(dot, None) = undo
                && dot.writer.device() == self.device
                && let Some(PrivateEntry::Literal(entry)) = self.private.get(dot)
                && self.shared_log.append_entry(Entry::as_ref(entry))
            {
                self.private.remove(dot);
                appended.push(*dot);
            }
        }
        if !appended.is_empty() {
            self.shared.insert_all(&appended.into_iter().collect());
        }
    }
}

impl PrivateEntry {
    /// The smallest form of `entry`, whose author wrote `original`.
    fn new(entry: &Entry, original: Option<EntryRef<'_>>) -> Self {
        let find_mask = || {
            let original = original.filter(|_| !entry.as_ref().is_whole())?;
            let is_kept = |board| entry.as_ref().slices().any(|(kept, _)| kept == board);
            let slices = original.slices().zip(0..u64::BITS);
            let mask = slices.map(|((board, _), index)| u64::from(is_kept(board)) << index).sum();
            (trim_entry(original, mask) == *entry).then_some(mask)
        };
        find_mask().map_or_else(|| Self::Literal(Box::new(entry.as_ref().to_entry())), Self::Trimmed)
    }

    fn visit(&self, dot: Dot, log: &WriterLog, visit: &mut dyn FnMut(EntryRef<'_>)) {
        match self {
            Self::Trimmed(mask) => visit(trim_entry(get_shared_entry(log, dot), *mask).as_ref()),
            Self::Literal(entry) => visit(Entry::as_ref(entry)),
        }
    }
}

fn get_shared_entry(log: &WriterLog, dot: Dot) -> EntryRef<'_> {
    log.get_entry(dot).expect("a store refers only to entries that it has found in the shared log")
}

fn trim_entry(entry: EntryRef<'_>, mask: u64) -> Entry {
    let mut bits = (0..u64::BITS).map(|index| mask >> index & 1 == 1);
    entry.trim(|_| bits.next().unwrap_or(false))
}

fn set_or_remove<Key: Ord, Value>(
    map: &mut BTreeMap<Key, Value>,
    key: Key,
    value: Option<Value>,
) -> Option<Value> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}

impl StoreReader for SimulatedStore {
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError> {
        let is_disjoint =
            |left: &DotRange, right: &DotRange| left.last_dot() < Dot::new(right.writer, right.first);
        assert!(ranges.is_sorted_by(is_disjoint), "ranges must be ascending and disjoint");
        self.faults.check_scan(ranges)?;
        self.visit_entries(ranges, visit);
        Ok(())
    }

    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.faults.check_read()?;
        Ok(self.tables.get(&(table, key.to_vec())).cloned())
    }

    fn get_removal_count(&self) -> u64 {
        self.removal_count
    }
}

impl Store for SimulatedStore {
    fn put_entries(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        assert!(entries.is_sorted_by(|left, right| left.dot < right.dot), "entries must be ascending by dot");
        self.faults.check_write(entries.len() as u64, 0)?;
        let (mut shared, mut private) = (Vec::with_capacity(entries.len()), Vec::new());
        for writer_entries in entries.chunk_by(|left, right| left.dot.writer == right.dot.writer) {
            let writer = writer_entries[0].dot.writer;
            let device_log = self.shared_log.read_device(writer.device());
            let log = device_log.get_writer(writer);
            for entry in writer_entries {
                match log.get_entry(entry.dot) {
                    Some(original) if original == entry.as_ref() => shared.push(entry.dot),
                    original => private.push((entry.dot, PrivateEntry::new(entry, original))),
                }
            }
        }
        self.replace_dots(&entries.iter().map(|entry| entry.dot).collect(), &shared.into_iter().collect());
        self.undo_log.extend(private.iter().map(|(dot, _)| Undo::Private(*dot, None)));
        self.private.extend(private);
        Ok(())
    }

    fn remove_entries(&mut self, ranges: &[DotRange]) -> Result<(), StoreError> {
        self.removal_count += 1;
        let dots: DotSet = ranges.iter().copied().collect();
        self.faults.check_write(0, dots.intersection(&self.shared).count_dots())?;
        self.replace_dots(&dots, &DotSet::new());
        Ok(())
    }

    fn put_value(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        self.faults.check_write(0, 0)?;
        let previous = set_or_remove(&mut self.tables, (table, key.to_vec()), value.map(<[u8]>::to_vec));
        self.undo_log.push(Undo::Value((table, key.to_vec()), previous));
        Ok(())
    }

    fn scan_table(&self, table: Table, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<(), StoreError> {
        self.faults.check_read()?;
        let rows = self.tables.range((table, Vec::new())..).take_while(|((other, _), _)| *other == table);
        rows.for_each(|((_, key), value)| visit(key, value));
        Ok(())
    }

    fn clear_table(&mut self, table: Table) -> Result<(), StoreError> {
        self.faults.check_write(0, 0)?;
        let removed = self.tables.extract_if((table, Vec::new()).., |(other, _), _| *other == table);
        self.undo_log.extend(removed.map(|(key, value)| Undo::Value(key, Some(value))));
        Ok(())
    }

    fn commit(&mut self) -> Result<(), StoreError> {
        self.faults.check_write(0, 0)?;
        self.share_own_entries();
        self.undo_log = Vec::new();
        Ok(())
    }

    fn roll_back(&mut self) {
        while let Some(undo) = self.undo_log.pop() {
            match undo {
                Undo::Sets { shared, damaged } => {
                    self.shared = shared;
                    self.faults.change_damaged(|_| damaged);
                }
                Undo::Private(dot, entry) => drop(set_or_remove(&mut self.private, dot, entry)),
                Undo::Value(key, value) => drop(set_or_remove(&mut self.tables, key, value)),
            }
        }
    }

    fn is_persistent(&self) -> bool {
        self.is_persistent
    }
}
