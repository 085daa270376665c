//! A [`Store`] in memory, for tests and small simulations.

use imbl::OrdMap;

use crate::store::{Store, StoreError, StoreReader, Table};
use crate::{Dot, DotRange, Entry, EntryRef};

/// A store whose clone is an O(1) backup, and whose `roll_back` is a power loss.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    current: Content,
    committed: Content,
    removal_count: u64,
}

#[derive(Clone, Debug, Default)]
struct Content {
    entries: OrdMap<Dot, Entry>,
    tables: OrdMap<Table, OrdMap<Vec<u8>, Vec<u8>>>,
}

impl MemoryStore {
    /// An empty store.
    pub fn new() -> Self {
        Self::default()
    }
}

impl StoreReader for MemoryStore {
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError> {
        for range in ranges {
            let entries = self.current.entries.range(Dot::new(range.writer, range.first)..=range.last_dot());
            entries.for_each(|(_, entry)| visit(entry.as_ref()));
        }
        Ok(())
    }

    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.current.tables.get(&table).and_then(|values| values.get(key)).cloned())
    }

    fn get_removal_count(&self) -> u64 {
        self.removal_count
    }
}

impl Store for MemoryStore {
    fn put_entries(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        self.current.entries.extend(entries.iter().map(|entry| (entry.dot, entry.clone())));
        Ok(())
    }

    fn remove_entries(&mut self, ranges: &[DotRange]) -> Result<(), StoreError> {
        self.removal_count += 1;
        let mut dots = Vec::new();
        self.scan_entries(ranges, &mut |entry| dots.push(entry.dot))?;
        for dot in dots {
            self.current.entries.remove(&dot);
        }
        Ok(())
    }

    fn put_value(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        let values = self.current.tables.entry(table).or_default();
        match value {
            Some(value) => values.insert(key.to_vec(), value.to_vec()),
            None => values.remove(key),
        };
        Ok(())
    }

    fn scan_table(&self, table: Table, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<(), StoreError> {
        self.current.tables.get(&table).into_iter().flatten().for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    fn clear_table(&mut self, table: Table) -> Result<(), StoreError> {
        self.current.tables.remove(&table);
        Ok(())
    }

    fn commit(&mut self) -> Result<(), StoreError> {
        self.committed = self.current.clone();
        Ok(())
    }

    fn roll_back(&mut self) {
        self.current = self.committed.clone();
    }
}
