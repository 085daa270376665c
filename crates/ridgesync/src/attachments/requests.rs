//! What a device asks its peers for: what its users have read, what it carries for others, and what it is missing.

use ridgesync_core::{AttachmentId, AttachmentRequest};
use serde::{Deserialize, Serialize};

use super::format::compute_size;
use super::index::Index;
use super::inventory::Custody;
use super::store::Attachments;
use super::{AttachmentError, AttachmentKey, AttachmentRequestInfo, AttachmentRequestReason};
use crate::Result;

/// The most open requests of this device's users. A further one is refused.
pub(super) const MAX_OWN_REQUEST_COUNT: usize = 16_384;

/// The most requests that a device carries. The oldest gives way, and an archive's before a tablet's.
const MAX_CARRIED_REQUEST_COUNT: usize = 1_024;

/// Sessions and bundles state this many of the missing attachments, and each maintenance selects the next ones.
const MAX_STATED_MISSING_COUNT: usize = 1_024;

/// A carried request ends after this long, unless a peer renews it.
const REQUEST_LIFETIME_S: u64 = 2 * 86_400;

/// Bytes follow their reference, so no relay carries the request for a reference that an archive has shown for less than this.
const ARRIVAL_TIMEOUT_S: u64 = 600;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Request {
    pub hop_count: u8,
    pub since_s: u64,
    /// The length of the stored form, once a peer has offered it.
    pub offered_length: Option<u32>,
}

impl Index {
    /// Returns whether the request is new, or nearer than the known one.
    pub fn insert_request(
        &mut self,
        AttachmentRequest { id, hop_count }: AttachmentRequest,
        wall_s: u64,
    ) -> bool {
        let known_count = self.requests.get(&id).map(|known| known.hop_count);
        // An echo from another relay renews nothing.
        if self.find_offer(id).is_some()
            || known_count.is_some_and(|known_count| known_count < hop_count)
            || (known_count == Some(hop_count) && hop_count != 1)
        {
            return false;
        }
        let offered_length = self.requests.get(&id).and_then(|known| known.offered_length);
        self.requests.insert(id, Request { hop_count, since_s: wall_s, offered_length });
        if self.requests.len() > MAX_CARRIED_REQUEST_COUNT
            && self.count_requests(false) > MAX_CARRIED_REQUEST_COUNT
        {
            let carried = self.requests.iter().filter(|(_, request)| request.hop_count > 0);
            let oldest = carried.min_by_key(|&(&other, &Request { hop_count, since_s, .. })| {
                (!AttachmentRequest { id: other, hop_count }.is_for_archive(), other == id, since_s)
            });
            let oldest = *oldest.expect("their count is above the limit").0;
            self.requests.remove(&oldest);
        }
        known_count != Some(hop_count)
    }

    /// Returns whether any has expired.
    pub fn expire_requests(&mut self, wall_s: u64) -> bool {
        let previous_count = self.requests.len();
        self.requests.retain(|_, request| {
            request.hop_count == 0 || request.since_s.abs_diff(wall_s) < REQUEST_LIFETIME_S
        });
        self.declined.retain(|id| self.requests.contains_key(id));
        self.requests.len() < previous_count
    }

    /// Counts this device's own requests, or the carried ones.
    pub fn count_requests(&self, is_own: bool) -> usize {
        self.requests.values().filter(|request| (request.hop_count == 0) == is_own).count()
    }

    pub fn count_free_requests(&self) -> usize {
        MAX_CARRIED_REQUEST_COUNT.saturating_sub(self.count_requests(false))
    }

    /// Makes [`Index::missing`] true of `id`, and returns whether that has changed it.
    pub fn update_missing(&mut self, id: AttachmentId, since_s: Option<u64>) -> bool {
        let is_needed = match self.inventory.get_state(id) {
            Some(state) => state == Custody::Kept,
            None => self.is_archive && self.references.contains_key(&id),
        };
        if !is_needed || self.find_offer(id).is_some() {
            return self.missing.remove(&id).is_some();
        }
        !self.missing.contains_key(&id) && self.missing.insert(id, since_s).is_none()
    }

    /// The request for `id` that is stored, or that follows from its being missing, whichever has the lower hop count.
    pub fn find_request(&self, id: AttachmentId, wall_s: u64) -> Option<AttachmentRequest> {
        let own = AttachmentRequest { id, hop_count: 0 };
        let derived = self.missing.get(&id).map(|since_s| match self.inventory.get_state(id) {
            Some(_) => own,
            None if since_s.is_some_and(|since_s| since_s.abs_diff(wall_s) < ARRIVAL_TIMEOUT_S) => {
                AttachmentRequest::new_direct(id)
            }
            None => own.with_archive_hop_count(),
        });
        let stored =
            self.requests.get(&id).map(|request| AttachmentRequest { id, hop_count: request.hop_count });
        stored.into_iter().chain(derived).min_by_key(|request| request.hop_count)
    }

    pub fn list_stated_requests(&self, wall_s: u64) -> Vec<AttachmentRequest> {
        let missing = self.list_rotated_missing().take(MAX_STATED_MISSING_COUNT);
        let ids = self.requests.keys().copied().chain(missing.filter(|id| !self.requests.contains_key(id)));
        ids.filter_map(|id| self.find_request(id, wall_s)).collect()
    }

    pub fn rotate_missing(&mut self) {
        let next = self.list_rotated_missing().nth(MAX_STATED_MISSING_COUNT);
        self.first_stated_missing = next;
    }

    fn list_rotated_missing(&self) -> impl Iterator<Item = AttachmentId> {
        let first = self.first_stated_missing.unwrap_or(AttachmentId([0; 16]));
        self.missing.range(first..).chain(self.missing.range(..first)).map(|(id, _)| *id)
    }
}

impl Attachments {
    /// Requests `id` for this device's users.
    pub(super) fn insert_own_request(&self, index: &mut Index, id: AttachmentId) -> Result<()> {
        if index.requests.get(&id).is_some_and(|request| request.hop_count == 0) {
            return Ok(());
        } else if index.count_requests(true) >= MAX_OWN_REQUEST_COUNT {
            return Err(AttachmentError::TooManyRequests.into());
        }
        if index.insert_request(AttachmentRequest { id, hop_count: 0 }, self.clock.now().wall_s) {
            self.publish_requests(index);
        }
        Ok(())
    }

    /// All open requests, the oldest first.
    pub(crate) fn describe_requests(&self) -> Vec<AttachmentRequestInfo> {
        self.scan_references(|index| {
            let missing = index.missing.keys().filter(|id| !index.requests.contains_key(id));
            let ids = index.requests.keys().chain(missing);
            let mut requests = Vec::from_iter(ids.map(|id| self.describe_request(index, *id)));
            requests.sort_by_key(|request| request.since_s);
            requests
        })
    }

    /// Ends the request for `key`, and removes an incomplete copy. A complete one stays.
    pub(crate) fn cancel_request(&self, AttachmentKey(id): AttachmentKey) {
        self.scan_references(|index| {
            if index.find_offer(id).is_none() {
                self.dismiss_attachment(index, id);
            }
        })
    }

    fn describe_request(&self, index: &Index, id: AttachmentId) -> AttachmentRequestInfo {
        let (stored, missing) = (index.requests.get(&id), index.missing.get(&id));
        let reference = index.references.get(&id).map(|references| &references.sample);
        let reason = match (missing, index.inventory.get_state(id), stored) {
            (Some(_), Some(_), _) => AttachmentRequestReason::Lost,
            (.., Some(Request { hop_count: 0, .. })) => AttachmentRequestReason::Read,
            (Some(_), ..) => AttachmentRequestReason::Referenced,
            (None, ..) => AttachmentRequestReason::Carried,
        };
        let length = index
            .get_entry(id)
            .map(|entry| entry.length)
            .or(stored.and_then(|request| request.offered_length));
        AttachmentRequestInfo {
            id: AttachmentKey(id).to_string(),
            blob: reference.map(|reference| reference.hash()),
            name: reference.and_then(|reference| reference.name()),
            size: length.map(compute_size).or(reference.map(|reference| reference.size())),
            reason,
            since_s: stored.map(|request| request.since_s).or(missing.copied().flatten()),
            lacks_room: self.lacks_room_for(index, id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_requester_renews_a_carried_request() {
        let (mut index, id) = (Index::default(), AttachmentId([1; 16]));
        for (hop_count, expires) in [(2, true), (1, false), (0, false)] {
            assert!(index.insert_request(AttachmentRequest { id, hop_count }, 0));
            assert!(!index.insert_request(AttachmentRequest { id, hop_count }, REQUEST_LIFETIME_S));
            assert_eq!(index.expire_requests(REQUEST_LIFETIME_S), expires, "hop_count {hop_count}");
        }
    }

    #[test]
    fn an_archives_requests_displace_neither_own_ones_nor_those_of_tablets() {
        let mut index = Index::default();
        let hop_counts = [0; 2_000].into_iter().chain([1; 10]).chain([5; 2_000]);
        for (number, hop_count) in (0..).zip(hop_counts) {
            let id = AttachmentId(u128::from(number).to_le_bytes());
            index.insert_request(AttachmentRequest { id, hop_count }, number);
        }
        let count =
            |hop_count| index.requests.values().filter(|request| request.hop_count == hop_count).count();
        assert_eq!([0, 1, 5].map(count), [2_000, 10, MAX_CARRIED_REQUEST_COUNT - 10]);
    }
}
