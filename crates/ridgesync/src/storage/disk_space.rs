//! Tells the replica how much room its history has.

use ridgesync_core::DiskSpace;
use ridgesync_core::store::StoreError;

use super::Storage;
use crate::files::measure_file_system;

impl Storage {
    pub(super) fn report_disk_space(&mut self) -> Result<(), StoreError> {
        let (used_bytes, free_page_bytes) = self.store().reader().measure_pages()?;
        let (free_bytes, total_bytes) = measure_file_system(&self.lock.path).unwrap_or((u64::MAX, u64::MAX));
        let available_bytes =
            free_bytes.saturating_add(free_page_bytes.saturating_sub(self.store().reader().measure_holes()));
        self.replica().set_disk_space(DiskSpace { used_bytes, available_bytes, total_bytes });
        Ok(())
    }
}
