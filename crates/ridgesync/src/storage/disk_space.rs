//! Divides the disk: tells the replica how much room its history has, and takes space from the log mirror.

use ridgesync_core::DiskSpace;
use std::collections::VecDeque;

use ridgesync_core::Delivery;
use ridgesync_core::store::{StoreError, StoreReader};

use super::Storage;
use super::log_mirror_space::SpaceMeter;
use crate::files::measure_file_system;

/// A commit with fewer bytes of entries fits in the half of the margin that the log mirror always leaves.
const MIN_MEASURED_STAGED_BYTES: u64 = 2 << 20;

impl Storage {
    pub(super) fn report_disk_space(&mut self) -> Result<(), StoreError> {
        let (used_bytes, free_page_bytes) = self.store().reader().measure_pages()?;
        let (free_bytes, total_bytes) = measure_file_system(&self.lock.path).unwrap_or((u64::MAX, u64::MAX));
        let available_bytes =
            free_bytes.saturating_add(free_page_bytes.saturating_sub(self.store().reader().measure_holes()));
        self.replica().set_disk_space(DiskSpace { used_bytes, available_bytes, total_bytes });
        Ok(())
    }

    /// Shortens the log mirror if the free space is low.
    pub(super) fn limit_log_mirror(&mut self) {
        if let Some(meter) = self.create_space_meter() {
            let excess_bytes = meter.count_excess_bytes(self.log_mirror.get_length());
            self.shrink_log_mirror(excess_bytes);
        }
    }

    /// Like [`Storage::limit_log_mirror`], within a commit that can exceed the margin, such as that of a bundle.
    /// It removes nothing if the commit cannot fit with the entries of its `remaining` deliveries.
    pub(crate) fn limit_log_mirror_while_staging(&mut self, remaining: &VecDeque<Delivery>) {
        if self.store().staged_entry_bytes < MIN_MEASURED_STAGED_BYTES {
            return;
        }
        let Some(meter) = self.create_space_meter() else { return };
        let entries = remaining.iter().flat_map(|delivery| match delivery {
            Delivery::Entries(entries) | Delivery::NeededEntries(entries) => &entries[..],
            _ => &[],
        });
        let length = self.log_mirror.get_length();
        let excess_bytes = meter.count_excess_bytes(length);
        if excess_bytes > 0
            && meter.allows_commit(
                (self.store().staged_entry_bytes, entries.map(|entry| entry.body.len() as u64).sum()),
                length,
            )
        {
            self.shrink_log_mirror(excess_bytes);
        }
    }

    /// Shortens the log mirror for a write that has failed with [`StoreError::Full`], if a measurement confirms that. Call it
    /// while the write-ahead log still has the frames of that write.
    pub(super) fn shrink_log_mirror_after_failure(&mut self) {
        if let Some(margin_bytes) = self.create_space_meter().and_then(|meter| meter.confirm_full_disk()) {
            let removed_bytes = self.shrink_log_mirror(margin_bytes);
            self.log_mirror.increase_margin(removed_bytes);
        }
    }

    /// Takes the `missing_bytes` that an attachment needs from the log mirror, if that has so many.
    pub(crate) fn release_attachment_space(&mut self, missing_bytes: u64) {
        if self.create_space_meter().is_some() && self.log_mirror.get_length() >= missing_bytes {
            self.shrink_log_mirror(missing_bytes);
        }
    }

    /// `None` if the log mirror must stay whole. It is the only durable copy of a store that is in memory or removed.
    fn create_space_meter(&self) -> Option<SpaceMeter> {
        let store = self.store();
        let is_limited = self.config.is_archive && !store.is_in_memory() && !store.is_database_removed();
        is_limited.then(|| SpaceMeter::new(store)).flatten()
    }

    /// Removes only segments whose entries have just been read intact from the database. Damage is reported, so that the segments
    /// that stay repair it. Returns the removed bytes.
    fn shrink_log_mirror(&mut self, byte_count: u64) -> u64 {
        if byte_count == 0 || self.log_mirror.get_length() == 0 {
            return 0;
        }
        let (view, reader) = (self.replica().view(), self.store().reader());
        reader.release_memory();
        if let Err(error) = reader.verify_recent_entries() {
            self.report_error(error, self.generation);
            return 0;
        }
        let mut errors = Vec::new();
        let removed_bytes = self.log_mirror.remove_segments(byte_count, |dots| {
            dots.is_subset(view.whole_dots())
                && reader.scan_dots(dots, &mut |_| ()).map_err(|error| errors.push(error)).is_ok()
        });
        errors.into_iter().for_each(|error| self.report_error(error, self.generation));
        removed_bytes
    }
}
