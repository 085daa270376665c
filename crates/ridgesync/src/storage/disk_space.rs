//! Tells the replica how much room its history has.

use std::path::Path;

use ridgesync_core::DiskSpace;
use ridgesync_core::store::StoreError;

use super::Storage;

impl Storage {
    pub(super) fn report_disk_space(&mut self) -> Result<(), StoreError> {
        let (used_bytes, free_page_bytes) = self.store().reader().measure_pages()?;
        let (free_bytes, total_bytes) = measure_file_system(&self.lock.path).unwrap_or((u64::MAX, u64::MAX));
        let available_bytes = free_bytes.saturating_add(free_page_bytes);
        self.replica().set_disk_space(DiskSpace { used_bytes, available_bytes, total_bytes });
        Ok(())
    }
}

/// The available and the total bytes of the file system at `path`, if it reports them.
#[cfg(unix)]
fn measure_file_system(path: &Path) -> Option<(u64, u64)> {
    let statistics = rustix::fs::statvfs(path).ok().filter(|statistics| statistics.f_blocks > 0)?;
    Some(
        [statistics.f_bavail, statistics.f_blocks]
            .map(|count| count.saturating_mul(statistics.f_frsize))
            .into(),
    )
}

#[cfg(not(unix))]
fn measure_file_system(_path: &Path) -> Option<(u64, u64)> {
    None
}
