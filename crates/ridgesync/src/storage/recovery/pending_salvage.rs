//! The damaged stores in `pending-salvage`, whose entries wait for space.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{Delivery, Entry, View};

use super::{BATCH_LENGTH, PENDING_DIRECTORY_NAME, remove_directory};
use crate::storage::store::DamagedStore;

/// Copies the entries of the damaged stores for which a tablet's rebuild had no space.
#[derive(Default)]
pub(in crate::storage) struct PendingSalvage {
    /// The size of the archived cut at the last attempt that lacked space, and the free bytes that it needed.
    shortage: Option<(u64, u64)>,
}

impl PendingSalvage {
    /// Deletes each such store once the replica has all of its entries that no archive has, or that it must keep.
    /// If those do not all fit, copies the ones that are not optional relay data. `commit` stages a delivery and flushes.
    pub(in crate::storage) fn resume(
        &mut self,
        data_directory: &Path,
        view: &View,
        store: &dyn StoreReader,
        mut commit: impl FnMut(Delivery) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let Ok(directories) = fs::read_dir(data_directory.join(PENDING_DIRECTORY_NAME)) else {
            return Ok(());
        };
        let archived_count = view.archived_cut().count_dots();
        let fits = |byte_count| fs4::available_space(data_directory).unwrap_or(u64::MAX) >= byte_count;
        if self.shortage.is_some_and(|(count, byte_count)| count == archived_count && !fits(byte_count)) {
            return Ok(());
        }
        self.shortage = None;
        for path in directories.flatten().map(|directory| directory.path()) {
            let damaged_store = DamagedStore::open(&path)?;
            let (mut past, mut byte_counts) = (view.read_required_past(store)?, BTreeMap::new());
            damaged_store.scan_entries(|entries| {
                for entry in entries.iter().map(Entry::as_ref) {
                    past.add_entry(entry);
                    if view.needs_salvaged_entry(entry) {
                        byte_counts.insert(entry.dot, 2 * entry.body.len() as u64);
                    }
                }
                Ok(())
            })?;
            let (required, total_bytes) = (past.collect_dots(), byte_counts.values().sum());
            let mut lacking_bytes = None;
            if !fits(total_bytes) {
                byte_counts.retain(|dot, _| required.contains(*dot));
                let required_bytes = byte_counts.values().sum();
                if !fits(required_bytes) {
                    self.record_shortage(archived_count, required_bytes);
                    continue;
                }
                lacking_bytes = Some(total_bytes - required_bytes);
            }
            let is_needed = |entry: &Entry| entry.as_ref().is_whole() && byte_counts.contains_key(&entry.dot);
            let (mut batch, mut batch_length) = (Vec::new(), 0);
            damaged_store.scan_entries(|entries| {
                batch.extend(
                    entries.into_iter().filter(is_needed).inspect(|entry| batch_length += entry.body.len()),
                );
                if batch_length < BATCH_LENGTH {
                    return Ok(());
                }
                batch_length = 0;
                commit(Delivery::Recovered(std::mem::take(&mut batch)))
            })?;
            commit(Delivery::Recovered(batch))?;
            if let Some(byte_count) = lacking_bytes {
                self.record_shortage(archived_count, byte_count);
                continue;
            }
            drop(damaged_store);
            remove_directory(&path)
                .map_err(|error| StoreError::Io(format!("cannot remove {}: {error}", path.display())))?;
        }
        Ok(())
    }

    fn record_shortage(&mut self, archived_count: u64, byte_count: u64) {
        let min_bytes = self.shortage.map_or(byte_count, |(_, other_bytes)| other_bytes.min(byte_count));
        self.shortage = Some((archived_count, min_bytes));
    }
}
