//! The attachments and requests of a device in memory, and which attachments give way to which.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use ridgesync_core::{AttachmentId, AttachmentOffer, Downloader};

use super::confirmations::Confirmations;
use super::format::{Flags, HEADER_LENGTH};
use super::inventory::Inventory;
use super::references::References;
use super::requests::Request;

/// A withheld attachment can be evicted once the device has all that an archive had this much later, and so its requests too.
const WITHHOLDING_PERIOD_S: u64 = 30 * 86_400;

/// Other devices' attachments displace those that were used here from at most this fraction of the budget.
const RELAY_SHARE_DIVISOR: u64 = 4;

pub(super) struct Entry {
    /// Of the complete stored form.
    pub length: u32,
    pub flags: Flags,
    pub last_use_s: u64,
    /// `None` once it is complete.
    pub download: Option<Download>,
}

#[derive(Default)]
pub(super) struct Download {
    /// Locked during writes, which the index is not.
    pub progress: Arc<Mutex<Progress>>,
    /// The session that has it, and the monotonic time of its last bytes.
    pub claim: Option<(Downloader, u64)>,
    /// Whether another session waits for the end of that claim.
    pub is_contended: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub stored_length: u32,
    /// The end of the chunks that were verified in this run.
    pub verified_length: u32,
    /// Whether the file may have all its bytes, and the disk has only failed to read some.
    pub has_read_error: bool,
}

/// The order in which attachments are evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// No device is known to wait for it.
    Cached,
    /// It is on its way to an archive or a requester. Its author still has it.
    Carried,
    Used,
    /// It may be the only copy.
    Pinned,
}

#[derive(Default)]
pub(super) struct Index {
    /// An archive evicts only downloads that no session has.
    pub is_archive: bool,
    entries: BTreeMap<AttachmentId, Entry>,
    /// The complete ones that are not archived.
    unarchived: BTreeSet<AttachmentId>,
    used_bytes: u64,
    /// The entries with [`Entry::is_unsent`]. Commits read it without the lock.
    pub unsent_count: Arc<AtomicUsize>,
    /// Whether the last download that this device needed had no room. Sessions repeat it, and only the first failure is logged.
    pub lacks_room: bool,
    pub requests: BTreeMap<AttachmentId, Request>,
    /// Whether the last write of `requests` has failed.
    pub has_unsaved_requests: bool,
    /// The requests that a crew mate has declined.
    pub declined: BTreeSet<AttachmentId>,
    pub confirmations: Confirmations,
    pub inventory: Inventory,
    /// Those of the last scan.
    pub references: BTreeMap<AttachmentId, References>,
    /// What the inventory keeps or an archive's boards refer to, and is not complete. The time is `None` if that was so at the start.
    pub missing: BTreeMap<AttachmentId, Option<u64>>,
    pub first_stated_missing: Option<AttachmentId>,
    /// At the last scan, the device had all that an archive had at this time.
    pub current_as_of_s: u64,
}

impl Entry {
    pub fn is_pinned(&self) -> bool {
        (self.flags.is_own || self.flags.is_retained) && !self.flags.is_archived
    }

    /// Whether it was added here, and no other device is known to have had it.
    pub fn is_unsent(&self) -> bool {
        let Flags { is_own, is_forwarded, is_archived, is_retained, .. } = self.flags;
        is_own && !is_forwarded && !is_archived && !is_retained
    }

    /// Whether the inventory lists it. A download has its full length only if it was complete, and then found damaged.
    pub fn is_kept(&self, is_archive: bool) -> bool {
        let has_all_bytes = |download: &Download| download.progress.lock().stored_length == self.length;
        self.flags.is_own || (is_archive && self.download.as_ref().is_none_or(has_all_bytes))
    }

    pub fn count_bytes(&self) -> u64 {
        HEADER_LENGTH + u64::from(self.length)
    }

    fn get_rank(&self) -> Rank {
        match &self.download {
            _ if self.is_pinned() => Rank::Pinned,
            _ if self.flags.is_used => Rank::Used,
            Some(download) if download.claim.is_some() => Rank::Carried,
            None if !self.flags.is_archived => Rank::Carried,
            _ => Rank::Cached,
        }
    }

    fn is_claimed(&self) -> bool {
        self.download.as_ref().is_some_and(|download| download.claim.is_some())
    }
}

impl Index {
    pub fn new(is_archive: bool) -> Self {
        Self { is_archive, ..Self::default() }
    }

    pub fn get_entry(&self, id: AttachmentId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    pub fn get_download(&mut self, id: AttachmentId) -> Option<&mut Download> {
        self.entries.get_mut(&id)?.download.as_mut()
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn find_offer(&self, id: AttachmentId) -> Option<AttachmentOffer> {
        let entry = self.entries.get(&id).filter(|entry| entry.download.is_none())?;
        let Flags { addition_id, is_archived, .. } = entry.flags;
        Some(AttachmentOffer { id, length: entry.length, addition_id, is_archived })
    }

    pub fn list_ids(&self) -> impl Iterator<Item = AttachmentId> {
        self.entries.keys().copied()
    }

    pub fn list_downloads(&self) -> Vec<AttachmentId> {
        self.entries.iter().filter(|(_, entry)| entry.download.is_some()).map(|(id, _)| *id).collect()
    }

    pub fn list_unarchived(&self) -> impl Iterator<Item = (AttachmentId, &Entry)> {
        self.unarchived.iter().map(|id| (*id, &self.entries[id]))
    }

    pub fn list_withheld(&self) -> impl Iterator<Item = AttachmentId> {
        self.list_unarchived().filter(|(_, entry)| entry.flags.is_withheld).map(|(id, _)| id)
    }

    /// A complete `entry` ends the request for it.
    pub fn insert_entry(&mut self, id: AttachmentId, entry: Entry) {
        self.remove_entry(id);
        if entry.download.is_none() {
            self.requests.remove(&id);
            self.missing.remove(&id);
            self.unarchived.extend((!entry.flags.is_archived).then_some(id));
        }
        self.unsent_count.fetch_add(entry.is_unsent().into(), Ordering::Relaxed);
        self.used_bytes += entry.count_bytes();
        self.entries.insert(id, entry);
    }

    pub fn remove_entry(&mut self, id: AttachmentId) -> Option<Entry> {
        self.unarchived.remove(&id);
        self.entries.remove(&id).inspect(|entry| {
            self.used_bytes -= entry.count_bytes();
            self.unsent_count.fetch_sub(entry.is_unsent().into(), Ordering::Relaxed);
        })
    }

    /// The attachments to evict, so that `excess_bytes` are freed for one of `needed_bytes`. Fails with the bytes that must stay.
    pub fn select_evictions(
        &self,
        excess_bytes: u64,
        needed_bytes: u64,
        is_used: bool,
        budget_bytes: u64,
    ) -> Result<Vec<AttachmentId>, u64> {
        if excess_bytes == 0 {
            return Ok(Vec::new());
        }
        let carried = self.entries.values().filter(|entry| entry.get_rank() == Rank::Carried);
        let has_share =
            carried.map(Entry::count_bytes).sum::<u64>() + needed_bytes <= budget_bytes / RELAY_SHARE_DIVISOR;
        // Two downloads that evicted each other would both never end.
        let is_evictable = |entry: &Entry| match entry.get_rank() {
            _ if self.is_archive => entry.download.is_some() && !entry.is_claimed(),
            Rank::Cached => true,
            Rank::Carried => is_used,
            Rank::Used => (is_used || has_share) && !entry.is_claimed(),
            Rank::Pinned => {
                is_used
                    && entry.flags.is_withheld
                    && entry.last_use_s + WITHHOLDING_PERIOD_S <= self.current_as_of_s
            }
        };
        let mut candidates = Vec::from_iter(self.entries.iter().filter(|(_, entry)| is_evictable(entry)));
        candidates.sort_by_key(|(_, entry)| (entry.get_rank(), entry.last_use_s));
        let (mut freed_bytes, mut evicted) = (0, Vec::new());
        for (id, entry) in candidates {
            if freed_bytes >= excess_bytes {
                break;
            }
            freed_bytes += entry.count_bytes();
            evicted.push(*id);
        }
        if freed_bytes >= excess_bytes { Ok(evicted) } else { Err(self.used_bytes - freed_bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET_BYTES: u64 = 800;

    /// Each takes 100 bytes, and is named by its index.
    fn build_index(flags: &[Flags]) -> Index {
        let mut index = Index::default();
        for (number, &flags) in (0..).zip(flags) {
            let entry = Entry {
                length: 100 - HEADER_LENGTH as u32,
                flags,
                last_use_s: number.into(),
                download: None,
            };
            index.insert_entry(AttachmentId([number; 16]), entry);
        }
        index
    }

    #[test]
    fn an_unarchived_own_attachment_stays_and_relayed_ones_take_only_their_share() {
        let (carried, cached) = (Flags::default(), Flags { is_archived: true, ..Flags::default() });
        let (own, used) =
            (Flags { is_own: true, is_used: true, ..carried }, Flags { is_used: true, ..cached });
        let index = build_index(&[own, used, carried, cached, used]);
        let select = |excess_bytes, needed_bytes, is_used| {
            let ids = index.select_evictions(excess_bytes, needed_bytes, is_used, BUDGET_BYTES)?;
            Ok::<_, u64>(Vec::from_iter(ids.iter().map(|id| id.0[0])))
        };
        assert_eq!(select(400, 400, true), Ok(vec![3, 2, 1, 4]));
        assert_eq!(select(401, 401, true), Err(100));
        assert_eq!(select(200, 100, false), Ok(vec![3, 1]));
        assert_eq!(select(200, 200, false), Err(400));
    }

    #[test]
    fn a_retained_copy_stays_and_a_withheld_one_until_an_archive_could_have_requested_it() {
        let withheld = Flags { is_own: true, is_withheld: true, ..Flags::default() };
        let mut index = build_index(&[withheld, Flags { is_retained: true, ..Flags::default() }]);
        assert_eq!(index.select_evictions(1, 1, true, BUDGET_BYTES), Err(200));
        index.current_as_of_s = 2 * WITHHOLDING_PERIOD_S;
        assert_eq!(index.select_evictions(101, 1, true, BUDGET_BYTES), Err(100));
    }
}
