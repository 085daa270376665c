//! Keeps the attachments within the budget and the free space of the disk.

use ridgesync_core::AttachmentId;
use ridgesync_core::store::StoreError;

use super::AttachmentError;
use super::format::HEADER_LENGTH;
use super::index::Index;
use super::store::Attachments;
use crate::Result;
use crate::files::measure_file_system;

/// Attachments leave this much of the disk to the log, or a twentieth of it if that is less.
const MAX_RESERVED_BYTES: u64 = 256 << 20;
const RESERVE_DIVISOR: u64 = 20;

impl Attachments {
    /// Evicts until the budget has room for `needed_bytes`. `is_used` says that they are for this device's users.
    pub(super) fn free_budget(&self, index: &mut Index, needed_bytes: u64, is_used: bool) -> Result<()> {
        let Some(budget_bytes) = self.budget_bytes else { return Ok(()) };
        let excess_bytes = (index.used_bytes() + needed_bytes).saturating_sub(budget_bytes);
        (self.evict_bytes(index, excess_bytes, needed_bytes, is_used)).map_err(|kept_bytes| {
            AttachmentError::BudgetExceeded { needed_bytes, kept_bytes, budget_bytes }.into()
        })
    }

    /// The same for the disk.
    pub(super) fn free_disk_space(&self, index: &mut Index, needed_bytes: u64, is_used: bool) -> Result<()> {
        let mut excess_bytes = self.count_missing_disk_bytes(needed_bytes);
        if self.is_archive && excess_bytes > 0 {
            (self.release_space)(excess_bytes);
            excess_bytes = self.count_missing_disk_bytes(needed_bytes);
        }
        self.evict_bytes(index, excess_bytes, needed_bytes, is_used).map_err(|_| StoreError::Full.into())
    }

    /// Evicts what exceeds the budget, or leaves the log no room.
    pub(super) fn evict_excess(&self, index: &mut Index) {
        if index.used_bytes() > 0 {
            let budget_bytes = self.budget_bytes.unwrap_or(u64::MAX);
            let excess_bytes =
                index.used_bytes().saturating_sub(budget_bytes).max(self.count_missing_disk_bytes(0));
            let select = |excess_bytes| index.select_evictions(excess_bytes, 0, true, budget_bytes);
            let evicted = select(excess_bytes)
                .or_else(|kept_bytes| select(index.used_bytes() - kept_bytes))
                .unwrap_or_default();
            self.remove_files(index, evicted);
        }
    }

    /// Whether `id` is requested and offered, and no download of it can start.
    pub(super) fn lacks_room_for(&self, index: &Index, id: AttachmentId) -> bool {
        index.requests.get(&id).filter(|_| index.get_entry(id).is_none()).is_some_and(|request| {
            request.offered_length.is_some_and(|length| !self.has_room(index, length, request.hop_count == 0))
        })
    }

    /// Whether evictions can make room for an attachment whose stored form has `length`.
    fn has_room(&self, index: &Index, length: u32, is_used: bool) -> bool {
        let (needed_bytes, budget_bytes) =
            (HEADER_LENGTH + u64::from(length), self.budget_bytes.unwrap_or(u64::MAX));
        let excess_bytes = (index.used_bytes() + needed_bytes).saturating_sub(budget_bytes);
        let excess_bytes = excess_bytes.max(self.count_missing_disk_bytes(needed_bytes));
        index.select_evictions(excess_bytes, needed_bytes, is_used, budget_bytes).is_ok()
    }

    fn count_missing_disk_bytes(&self, needed_bytes: u64) -> u64 {
        let space = self.directory.parent().and_then(measure_file_system);
        space.map_or(0, |(free_bytes, total_bytes)| {
            (needed_bytes + MAX_RESERVED_BYTES.min(total_bytes / RESERVE_DIVISOR)).saturating_sub(free_bytes)
        })
    }

    /// Fails with the bytes that must stay.
    fn evict_bytes(
        &self,
        index: &mut Index,
        excess_bytes: u64,
        needed_bytes: u64,
        is_used: bool,
    ) -> Result<(), u64> {
        let evicted = index.select_evictions(
            excess_bytes,
            needed_bytes,
            is_used,
            self.budget_bytes.unwrap_or(u64::MAX),
        )?;
        self.remove_files(index, evicted);
        Ok(())
    }
}
