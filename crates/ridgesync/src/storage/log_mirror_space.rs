//! How much of the disk the log mirror may take. The database and the attachments have priority.
//!
//! Only a measurement limits the log mirror. A write that fails on a disk with free space is refused instead.

use std::fs;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use crate::DiskStore;
use crate::files::{measure_file_system, open_private_file};

/// The log mirror of a database with fewer used bytes has no limit, since its space would be of no use.
const MIN_DATABASE_LENGTH: u64 = 1 << 20;

/// The margin is a twentieth of the disk, within these bounds. It includes the space that attachments leave free.
const MARGIN_BOUNDS: (u64, u64) = (16 << 20, 256 << 20);
const MARGIN_DIVISOR: u64 = 20;

/// A new database, its write-ahead log and its boards each need up to about the length of its entries.
const MAX_REBUILD_FACTOR: u64 = 3;

const PROBE_FILE_NAME: &str = "quota-probe";

/// Measures the space of one store's data directory.
pub(super) struct SpaceMeter {
    data_directory: PathBuf,
    /// The bytes that the store's reserve and its next checkpoint lack, also for the staged entries. They count as used.
    missing_reserve_bytes: u64,
}

impl SpaceMeter {
    /// `None` if the log mirror of `store` has no limit.
    pub(super) fn new(store: &DiskStore) -> Option<Self> {
        (store.get_used_length() >= MIN_DATABASE_LENGTH).then(|| Self {
            data_directory: store.directory_lock().path.clone(),
            missing_reserve_bytes: store.count_missing_reserve_bytes() + store.staged_entry_bytes,
        })
    }

    /// The meter of a data directory whose store has been set aside.
    pub(super) fn for_rebuild(data_directory: &Path) -> Self {
        Self { data_directory: data_directory.into(), missing_reserve_bytes: 0 }
    }

    /// Whether a store with `entry_bytes` of entries can have failed for lack of space, and can fit with `removed_bytes` more.
    pub(super) fn allows_rebuild_removal(&self, entry_bytes: u64, removed_bytes: u64) -> bool {
        let (free_bytes, margin_bytes) = self.measure_space();
        let max_bytes = MAX_REBUILD_FACTOR * entry_bytes + margin_bytes;
        entry_bytes >= MIN_DATABASE_LENGTH
            && free_bytes.saturating_add(removed_bytes) >= entry_bytes
            && (free_bytes < max_bytes || self.exceeds_quota(max_bytes))
    }

    /// Whether a log mirror of `length` bytes may grow by `added_bytes`. It leaves free the margin or its own length, whichever
    /// is less, and at least `min_free_bytes`.
    pub(super) fn allows_growth(&self, length: u64, added_bytes: u64, min_free_bytes: u64) -> bool {
        let (free_bytes, margin_bytes) = self.measure_space();
        let kept_bytes = margin_bytes.min(length + added_bytes).max(min_free_bytes);
        let needed_bytes = added_bytes + kept_bytes + self.missing_reserve_bytes;
        free_bytes >= needed_bytes && (min_free_bytes == 0 || !self.exceeds_quota(needed_bytes))
    }

    /// The bytes to remove from a log mirror of `length`: none until less than half of what its growth leaves is free.
    pub(super) fn count_excess_bytes(&self, length: u64) -> u64 {
        let (free_bytes, margin_bytes) = self.measure_space();
        let kept_bytes = margin_bytes.min(length) / 2;
        match (kept_bytes + self.missing_reserve_bytes).saturating_sub(free_bytes) {
            0 => 0,
            missing_bytes => missing_bytes + kept_bytes,
        }
    }

    /// Whether `removed_bytes` more let the open commit fit in the write-ahead log and in the database, with `added_bytes` of
    /// further entries. Its `staged_bytes` may be in neither yet, and `missing_reserve_bytes` counts them once.
    pub(super) fn allows_commit(&self, (staged_bytes, added_bytes): (u64, u64), removed_bytes: u64) -> bool {
        let needed_bytes = staged_bytes + 2 * added_bytes + self.missing_reserve_bytes;
        self.measure_space().0.saturating_add(removed_bytes) >= needed_bytes
    }

    /// The margin, if the disk or a quota leaves less than that.
    pub(super) fn confirm_full_disk(&self) -> Option<u64> {
        let (free_bytes, margin_bytes) = self.measure_space();
        (free_bytes < margin_bytes + self.missing_reserve_bytes || self.exceeds_quota(margin_bytes))
            .then_some(margin_bytes)
    }

    /// The free bytes, or `u64::MAX` if they are unknown, and the margin.
    fn measure_space(&self) -> (u64, u64) {
        let (free_bytes, total_bytes) = measure_file_system(&self.data_directory).unwrap_or((u64::MAX, 0));
        (free_bytes, (total_bytes / MARGIN_DIVISOR).clamp(MARGIN_BOUNDS.0, MARGIN_BOUNDS.1))
    }

    /// The free bytes do not show a user's quota, so this allocates `length` bytes.
    fn exceeds_quota(&self, length: u64) -> bool {
        let path = self.data_directory.join(PROBE_FILE_NAME);
        let allocate = || {
            let mut file = open_private_file(&path)?;
            fs::remove_file(&path)?;
            // A file system without `fallocate` can still refuse the write.
            file.seek(SeekFrom::Start(length))?;
            file.write_all(&[0])?;
            fs4::FileExt::allocate(&file, length)
        };
        allocate().is_err_and(|error| error.kind() == io::ErrorKind::QuotaExceeded)
    }
}
