//! Measures what a data directory holds.

use std::fs;
use std::path::Path;

use ridgesync_core::store::StoreError;

use crate::changes::PublishedState;
use crate::{DiskUsage, attachments};

/// The attachments count as `attachment_bytes`, since an archive has too many files to list for each status.
pub(super) fn measure_disk_usage(
    data_directory: &Path,
    attachment_bytes: u64,
    published: &PublishedState,
) -> Result<DiskUsage, StoreError> {
    let database = published.reader.measure_usage()?;
    let (board_bytes, reclaimable_bytes) = (database.board_bytes, database.free_bytes);
    let log_bytes = database.used_bytes.saturating_sub(board_bytes + database.other_pair_bytes);
    let attributed_bytes = log_bytes + board_bytes + reclaimable_bytes;
    let total_bytes = measure_directory(data_directory).max(attributed_bytes) + attachment_bytes;
    let (other_bytes, is_full) = (total_bytes - attributed_bytes, published.is_disk_full);
    let checkpoint_error = published.checkpoint_error.as_ref().map(StoreError::to_string);
    Ok(DiskUsage {
        total_bytes,
        log_bytes,
        board_bytes,
        other_bytes,
        reclaimable_bytes,
        is_full,
        checkpoint_error,
    })
}

/// The length of the files under `directory`, without attachments. One that vanishes or cannot be read counts as empty.
fn measure_directory(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    entries.filter(|entry| entry.file_name() != attachments::DIRECTORY_NAME).map(measure_entry).sum()
}
