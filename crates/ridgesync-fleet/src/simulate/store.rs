//! A simulated device's disk. It records which entries of the [`SharedLog`] it holds, and can fail.

use std::sync::Arc;

use foldhash::HashMap;
use imbl::OrdMap;
use ridgesync_core::store::{Store, StoreError, StoreReader, Table};
use ridgesync_core::{Dot, DotRange, DotSet, Entry, EntryRef, WriterId};

use super::disk_faults::DiskFaults;
use super::shared_log::{SharedLog, WriterLog};
use super::writer_index::{StoredEntry, WriterIndex};

/// A scan locates and touches this many entries before it visits them, so that their cache misses overlap.
const PREFETCH_COUNT: usize = 128;

/// A [`Store`] that returns exactly the bytes that it was given. A clone is a backup.
#[derive(Clone)]
pub struct SimulatedStore {
    pub faults: Arc<DiskFaults>,
    is_persistent: bool,
    shared_log: Arc<SharedLog>,
    indexes: HashMap<WriterId, WriterIndex>,
    tables: OrdMap<(Table, Vec<u8>), Arc<[u8]>>,
    removal_count: u64,
    /// Reverts the writes since the last commit, when applied last to first.
    undo_log: Vec<Undo>,
}

#[derive(Clone)]
enum Undo {
    Damaged(DotSet),
    Index(WriterId, WriterIndex),
    Tables(OrdMap<(Table, Vec<u8>), Arc<[u8]>>),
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
    pub fn new(shared_log: Arc<SharedLog>, is_persistent: bool) -> Self {
        Self {
            faults: Arc::default(),
            is_persistent,
            shared_log,
            indexes: HashMap::default(),
            tables: OrdMap::new(),
            removal_count: 0,
            undo_log: Vec::new(),
        }
    }

    /// The dots of all stored entries.
    pub fn list_dots(&self) -> DotSet {
        let ranges = self.indexes.keys().map(|&writer| DotRange::up_to(Dot::new(writer, Dot::MAX_SEQUENCE)));
        ranges
            .flat_map(|range| {
                self.list_entries(range).map(move |(sequence, _)| Dot::new(range.writer, sequence))
            })
            .collect()
    }

    /// A new disk with the same settings.
    pub fn create_empty(&self) -> Self {
        Self::new(self.shared_log.clone(), self.is_persistent)
    }

    /// A copy that has no faults.
    pub fn fork(&self) -> Self {
        Self { faults: Arc::default(), ..self.clone() }
    }

    /// Reads every entry to measure it.
    pub fn measure_usage(&self) -> StoreUsage {
        let table_bytes = self.tables.iter().map(|((_, key), value)| (key.len() + value.len()) as u64).sum();
        let mut usage = StoreUsage { table_bytes, ..StoreUsage::default() };
        self.visit_entries(&self.list_dots().list_ranges(), &mut |entry| {
            usage.entry_count += 1;
            usage.entry_bytes += entry.body.len() as u64;
        });
        usage
    }

    fn visit_entries(&self, ranges: &[DotRange], visit: &mut dyn FnMut(EntryRef<'_>)) {
        let (mut batch, mut buffer) = (Vec::new(), Vec::new());
        let mut visit_batch = |batch: &mut Vec<(EntryRef<'_>, StoredEntry)>| {
            std::hint::black_box(batch.iter().fold(0, |sum, (original, _)| {
                sum ^ original.body[0] ^ original.body[original.body.len() / 2]
            }));
            batch.drain(..).for_each(|(original, stored)| visit(stored.read_entry(original, &mut buffer)));
        };
        for range in ranges {
            let Some(index) = self.indexes.get(&range.writer) else { continue };
            for (sequence, stored) in index.list_entries(range.first..=range.last) {
                batch.push((index.log.get_original(Dot::new(range.writer, sequence)), stored));
                if batch.len() == PREFETCH_COUNT {
                    visit_batch(&mut batch);
                }
            }
        }
        visit_batch(&mut batch);
    }

    fn list_entries(&self, range: DotRange) -> impl Iterator<Item = (u32, StoredEntry)> {
        let index = self.indexes.get(&range.writer);
        index.into_iter().flat_map(move |index| index.list_entries(range.first..=range.last))
    }

    /// Applies the changes that `list_changes` returns for the shared log of `writer`.
    fn change_index(
        &mut self,
        writer: WriterId,
        list_changes: impl FnOnce(&WriterLog) -> Vec<(u32, Option<StoredEntry>)>,
    ) {
        let index = self
            .indexes
            .entry(writer)
            .or_insert_with(|| WriterIndex::new(self.shared_log.get_writer(writer)));
        let changed = index.apply_changes(&list_changes(&index.log));
        self.undo_log.push(Undo::Index(writer, std::mem::replace(index, changed)));
    }

    /// Entries that are replaced or removed are no longer damaged.
    fn clear_damage(&mut self, ranges: impl Iterator<Item = DotRange>) {
        let subtract_ranges = |damaged: &DotSet| {
            if damaged.is_empty() { damaged.clone() } else { damaged.difference(&ranges.collect()) }
        };
        self.undo_log.push(Undo::Damaged(self.faults.change_damaged(subtract_ranges)));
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
        Ok(self.tables.get(&(table, key.to_vec())).map(|value| value.to_vec()))
    }

    fn get_removal_count(&self) -> u64 {
        self.removal_count
    }
}

impl Store for SimulatedStore {
    fn put_entries(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        assert!(entries.is_sorted_by(|left, right| left.dot < right.dot), "entries must be ascending by dot");
        self.faults.check_write(entries.len() as u64, 0)?;
        self.clear_damage(entries.iter().map(|entry| entry.dot.into()));
        let mut buffer = Vec::new();
        for entries in entries.chunk_by(|left, right| left.dot.writer == right.dot.writer) {
            self.change_index(entries[0].dot.writer, |log| {
                let intern_entry = |entry: EntryRef<'_>| {
                    (entry.dot.sequence, Some(StoredEntry::new(entry, log.intern_entry(entry), &mut buffer)))
                };
                entries.iter().map(Entry::as_ref).map(intern_entry).collect()
            });
        }
        Ok(())
    }

    fn remove_entries(&mut self, ranges: &[DotRange]) -> Result<(), StoreError> {
        self.removal_count += 1;
        let removed = ranges.iter().flat_map(|&range| self.list_entries(range));
        self.faults
            .check_write(0, removed.filter(|(_, entry)| *entry == StoredEntry::Original).count() as u64)?;
        self.clear_damage(ranges.iter().copied());
        for &range in ranges {
            let changes: Vec<_> = self.list_entries(range).map(|(sequence, _)| (sequence, None)).collect();
            self.change_index(range.writer, |_| changes);
        }
        Ok(())
    }

    fn put_value(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        self.faults.check_write(0, 0)?;
        self.undo_log.push(Undo::Tables(self.tables.clone()));
        match value {
            Some(value) => self.tables.insert((table, key.to_vec()), value.into()),
            None => self.tables.remove(&(table, key.to_vec())),
        };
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
        let previous = self.tables.clone();
        let rows = previous.range((table, Vec::new())..).take_while(|((other, _), _)| *other == table);
        rows.for_each(|(key, _)| drop(self.tables.remove(key)));
        self.undo_log.push(Undo::Tables(previous));
        Ok(())
    }

    fn commit(&mut self) -> Result<(), StoreError> {
        self.faults.check_write(0, 0)?;
        self.undo_log = Vec::new();
        Ok(())
    }

    fn roll_back(&mut self) {
        while let Some(undo) = self.undo_log.pop() {
            match undo {
                Undo::Damaged(damaged) => drop(self.faults.change_damaged(|_| damaged)),
                Undo::Index(writer, index) => drop(self.indexes.insert(writer, index)),
                Undo::Tables(tables) => self.tables = tables,
            }
        }
    }

    fn is_persistent(&self) -> bool {
        self.is_persistent
    }
}
