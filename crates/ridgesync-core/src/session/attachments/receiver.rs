//! Chooses among the peer's offers, stores their bytes, and confirms what this device has.

use std::collections::BTreeMap;

use super::messages::AttachmentMessage;
use super::send_message;
use super::store::{Admission, AttachmentId, AttachmentOffer, AttachmentStore, Downloader};
use crate::session::channel::{Channel, Inputs};

/// This many downloads are open at once, so that the link does not idle between two. Twice as many if users wait for them.
const MAX_DOWNLOAD_COUNT: usize = 8;

/// A session gives up an offer after this many downloads that the store has ended.
const MAX_FAILURE_COUNT: u8 = 8;

/// What a tablet downloads for others.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Interest {
    pub carries_requests: bool,
    pub takes_unarchived: bool,
}

pub(super) struct Receiver {
    session_id: u64,
    /// A tablet keeps one that it has taken, since it may drop the attachment and need it again.
    offers: BTreeMap<AttachmentId, Offer>,
    /// The next offset of each open download.
    downloads: BTreeMap<AttachmentId, u32>,
    /// The peer's statements, those whose offers need nothing more, and those that it has been told of.
    statement_count: u32,
    settled_count: u32,
    reported_count: u32,
    /// The version of the store and the interest for which the downloads were chosen.
    checked: Option<(u64, Interest)>,
    /// When to ask again for an attachment that another session downloads.
    retry_ms: Option<u64>,
}

struct Offer {
    offer: AttachmentOffer,
    statement_number: u32,
    failure_count: u8,
    /// Whether the peer has been told that this device stores it.
    is_confirmed: bool,
}

impl Receiver {
    pub fn new(session_id: u64) -> Self {
        let (offers, downloads) = Default::default();
        Self {
            session_id,
            offers,
            downloads,
            statement_count: 0,
            settled_count: 0,
            reported_count: 0,
            checked: None,
            retry_ms: None,
        }
    }

    pub fn count_statements(&self) -> u32 {
        self.statement_count
    }

    pub fn has_settled(&self, statement_count: u32) -> bool {
        self.settled_count >= statement_count
    }

    pub fn has_downloads(&self) -> bool {
        !self.downloads.is_empty()
    }

    pub fn receive_offers(&mut self, offers: Vec<AttachmentOffer>, store: &dyn AttachmentStore) {
        (self.statement_count, self.checked) = (self.statement_count + 1, None);
        for offer in offers {
            store.record_holder(offer.id, offer.is_archived);
            let statement_number = self.statement_count;
            let entry = Offer { offer, statement_number, failure_count: 0, is_confirmed: false };
            self.offers.entry(offer.id).or_insert(entry).offer = offer;
        }
    }

    pub fn remove_offer(&mut self, id: AttachmentId, store: &dyn AttachmentStore) {
        self.offers.remove(&id);
        self.close_download(id, store);
    }

    /// Bytes of a cancelled download can still arrive, and overlap those of the next.
    pub fn receive_bytes(
        &mut self,
        id: AttachmentId,
        offset: u32,
        bytes: &[u8],
        store: &dyn AttachmentStore,
        channel: &mut Channel,
    ) {
        let (Some(next_offset), Some(offer)) = (self.downloads.get_mut(&id), self.offers.get_mut(&id)) else {
            return;
        };
        let Some(bytes @ [_, ..]) =
            next_offset.checked_sub(offset).and_then(|skipped| bytes.get(skipped as usize..))
        else {
            return;
        };
        if !store.append_bytes(id, self.session_id, *next_offset, bytes) {
            offer.failure_count += 1;
            return self.cancel_download(id, store, channel);
        }
        *next_offset += bytes.len() as u32;
        if *next_offset == offer.offer.length {
            channel.link.end_response();
            self.close_download(id, store);
        }
    }

    /// Confirms the offers that this device stores, and opens and cancels downloads.
    pub fn poll_downloads(
        &mut self,
        interest: Interest,
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) {
        let (checked, is_due) = (
            Some((store.get_version(), interest)),
            self.retry_ms.is_some_and(|retry_ms| !channel.wait_until(retry_ms, inputs.now)),
        );
        if self.checked == checked && !is_due {
            return;
        }
        self.confirm_offers(store, inputs, channel);
        let mut candidates = self.list_candidates(interest, store, inputs);
        let is_needed = |id: &AttachmentId| candidates.iter().any(|(_, offer, _)| offer.id == *id);
        for id in Vec::from_iter(self.downloads.keys().copied().filter(|id| !is_needed(id))) {
            self.cancel_download(id, store, channel);
        }
        candidates.sort_unstable_by_key(|(is_awaited, offer, _)| (!is_awaited, offer.length, offer.id));
        let downloader = Downloader {
            session_id: self.session_id,
            peer: inputs.config.peer,
            is_uplink: channel.link.is_uplink(),
        };
        // The second is indexed by `is_awaited`.
        let (mut is_busy, mut is_full) = (false, [false; 2]);
        candidates.retain(|&(is_awaited, offer, _)| {
            if self.downloads.contains_key(&offer.id)
                || self.downloads.len() >= MAX_DOWNLOAD_COUNT << usize::from(is_awaited)
            {
                return true;
            }
            let is_full = &mut is_full[usize::from(is_awaited)];
            match if *is_full { Admission::NoRoom } else { store.begin_download(offer, downloader) } {
                Admission::Started(offset) => {
                    self.downloads.insert(offer.id, offset);
                    send_message(AttachmentMessage::Fetch { id: offer.id, offset, is_awaited }, channel);
                }
                Admission::Busy => is_busy = true,
                Admission::NoRoom => *is_full = true,
                Admission::Refused => return false,
            }
            !*is_full
        });
        self.retry_ms = is_busy.then(|| inputs.now.monotonic_ms + inputs.get_tuning().turns.stall_ms);
        self.retry_ms.into_iter().for_each(|retry_ms| _ = channel.wait_until(retry_ms, inputs.now));
        let first_open = candidates.iter().map(|(.., statement_number)| *statement_number).min();
        self.settled_count =
            self.settled_count.max(first_open.map_or(self.statement_count, |number| number - 1));
        self.checked = checked;
    }

    pub fn send_settlement(&mut self, channel: &mut Channel) {
        if std::mem::replace(&mut self.reported_count, self.settled_count) < self.settled_count {
            send_message(AttachmentMessage::Settled(self.settled_count), channel);
        }
    }

    pub fn end_downloads(&mut self, store: &dyn AttachmentStore) {
        std::mem::take(&mut self.downloads)
            .into_keys()
            .for_each(|id| store.end_download(id, self.session_id));
    }

    /// Tells the peer of each unarchived offer that this device stores, and again when it is archived.
    fn confirm_offers(&mut self, store: &dyn AttachmentStore, inputs: &Inputs<'_>, channel: &mut Channel) {
        let mut stored = Vec::new();
        self.offers.retain(|id, Offer { offer, is_confirmed, .. }| {
            let Some(AttachmentOffer { is_archived, .. }) = store.find_offer(*id) else { return true };
            if (!std::mem::replace(is_confirmed, true) || is_archived) && !offer.is_archived {
                offer.is_archived = is_archived;
                stored.push((*id, is_archived));
            }
            !inputs.state.role().is_archive()
        });
        if !stored.is_empty() {
            send_message(AttachmentMessage::Stored(stored), channel);
        }
    }

    /// The offers that this device takes, each with whether its users wait for it, and the number of its statement.
    fn list_candidates(
        &self,
        interest: Interest,
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
    ) -> Vec<(bool, AttachmentOffer, u32)> {
        let describe_offer = |&Offer { offer, statement_number, failure_count, is_confirmed }: &Offer| {
            let hop_count = store.find_request(offer.id);
            // One that this session has brought and the store has evicted would displace another in turn.
            let is_relayed = !offer.is_archived && interest.takes_unarchived && !is_confirmed;
            let is_taken = hop_count.is_some_and(|hop_count| hop_count == 0 || interest.carries_requests)
                || is_relayed
                || inputs.state.role().is_archive();
            (is_taken && failure_count < MAX_FAILURE_COUNT && store.find_offer(offer.id).is_none())
                .then_some((hop_count == Some(0), offer, statement_number))
        };
        self.offers.values().filter_map(describe_offer).collect()
    }

    fn cancel_download(&mut self, id: AttachmentId, store: &dyn AttachmentStore, channel: &mut Channel) {
        self.close_download(id, store);
        send_message(AttachmentMessage::Cancel(id), channel);
    }

    fn close_download(&mut self, id: AttachmentId, store: &dyn AttachmentStore) {
        self.downloads.remove(&id);
        store.end_download(id, self.session_id);
        self.checked = None;
    }
}
