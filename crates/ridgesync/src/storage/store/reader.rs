//! Read access to the committed state from any thread.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use ridgesync_core::store::{StoreError, StoreReader, Table};
use ridgesync_core::{DotRange, EntryRef};
use rusqlite::Connection;

use super::database::{connect_reader, get_database_length, get_free_length};
use super::error::{DiskError, DiskResult};
use super::free_pages::measure_holes;
use super::read_table_value;
use super::recent::RecentEntries;
use super::writer::Contents;

/// Reads what a [`DiskStore`](super::DiskStore) has committed, until that store is dropped. Clones share
/// a pool with one connection for each concurrent call.
#[derive(Clone)]
pub struct DiskReader(Arc<SharedState>);

struct SharedState {
    database_path: PathBuf,
    committed: Mutex<Contents>,
    /// `None` once closed. Each read holds the read lock, so closing waits for it.
    pool: RwLock<Option<Mutex<Vec<Connection>>>>,
    removal_count: AtomicU64,
}

/// How the database's pages are used, in bytes.
pub(crate) struct DatabaseUsage {
    pub used_bytes: u64,
    pub free_bytes: u64,
    pub board_bytes: u64,
    pub other_pair_bytes: u64,
}

impl DiskReader {
    pub(super) fn new(database_path: PathBuf, committed: Contents) -> Self {
        let pool = RwLock::new(Some(Mutex::default()));
        Self(Arc::new(SharedState {
            database_path,
            committed: Mutex::new(committed),
            pool,
            removal_count: 0.into(),
        }))
    }

    /// Must follow the database commit. Entries only move from `recent` to the blocks, so a scan that
    /// pairs an older `recent` with newer blocks misses none.
    pub(super) fn publish(&self, committed: Contents) {
        let _previous = std::mem::replace(&mut *self.0.committed.lock(), committed);
    }

    pub(super) fn count_removal(&self) {
        self.0.removal_count.fetch_add(1, Ordering::SeqCst);
    }

    /// Makes the count differ from every count of the store that this one replaces, which invalidates caches of its log.
    pub(super) fn randomize_removal_count(&self) {
        self.0.removal_count.store(rand::random::<u64>() >> 1, Ordering::SeqCst);
    }

    pub(super) fn close(&self) {
        *self.0.pool.write() = None;
    }

    /// Runs `action` once the current reads have ended, or after `timeout`. Later reads wait meanwhile.
    pub(super) fn run_between_reads<T>(&self, timeout: Duration, action: impl FnOnce() -> T) -> T {
        let _pool = self.0.pool.try_write_for(timeout);
        action()
    }

    /// Closes the idle connections, which frees their page caches.
    pub(crate) fn release_memory(&self) {
        if let Some(pool) = &*self.0.pool.read() {
            pool.lock().clear();
        }
    }

    pub(crate) fn measure_usage(&self) -> Result<DatabaseUsage, StoreError> {
        let (used_bytes, free_bytes) = self.measure_pages()?;
        let lengths = self.0.committed.lock().pair_summary.value_lengths;
        let board_bytes = lengths[Table::Boards as usize];
        let other_pair_bytes = lengths.iter().sum::<u64>() - board_bytes;
        Ok(DatabaseUsage { used_bytes, free_bytes, board_bytes, other_pair_bytes })
    }

    /// The bytes of the database's used pages, and of its free ones.
    pub(crate) fn measure_pages(&self) -> Result<(u64, u64), StoreError> {
        self.with_connection(|connection| {
            let free_bytes = get_free_length(connection)?;
            Ok((get_database_length(connection)?.saturating_sub(free_bytes), free_bytes))
        })
    }

    /// The bytes of the free pages that the file system already counts as free.
    pub(crate) fn measure_holes(&self) -> u64 {
        measure_holes(&self.0.database_path)
    }

    /// Reads the rows of the entries that a scan takes from memory.
    pub(crate) fn verify_recent_entries(&self) -> Result<(), StoreError> {
        self.with_connection(|connection| RecentEntries::load(connection).map(drop))
    }

    fn with_connection<T>(&self, read: impl FnOnce(&Connection) -> DiskResult<T>) -> Result<T, StoreError> {
        let pool = self.0.pool.read();
        let pool = pool.as_ref().ok_or_else(|| DiskError(StoreError::Io("the store is closed".into())))?;
        let idle_connection = pool.lock().pop();
        let connection = idle_connection.map_or_else(|| connect_reader(&self.0.database_path), Ok)?;
        super::error::clear_errno();
        let result = read(&connection);
        pool.lock().push(connection);
        Ok(result?)
    }
}

impl StoreReader for DiskReader {
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError> {
        let recent = self.0.committed.lock().recent.clone();
        self.with_connection(|connection| recent.scan_entries(connection, ranges, visit))
    }

    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.with_connection(|connection| read_table_value(connection, table, key))
    }

    fn get_removal_count(&self) -> u64 {
        self.0.removal_count.load(Ordering::SeqCst)
    }
}
