//! Chooses among the peer's offers, stores their bytes, and confirms what this device has.

use std::collections::BTreeMap;

use super::store::{Admission, AttachmentStore, Downloader};
use super::{CarriedRequests, send_message};
use crate::session::channel::{Channel, Inputs};
use crate::session::wire::attachments::{
    AttachmentId, AttachmentMessage, AttachmentOffer, AttachmentRequest,
};

/// This many downloads are open at once, so that the link does not idle between two. Twice as many if users wait for them.
const MAX_DOWNLOAD_COUNT: usize = 8;

/// After this many failed downloads of an attachment, a meeting no longer waits for it, and each further one is delayed.
const MAX_FAILURE_COUNT: u32 = 8;

/// That delay starts at `stall_ms`, and doubles this many times.
const MAX_DOUBLING_COUNT: u32 = 8;

/// An archive verifies about this many bytes of its copies in one poll. Each file counts with at least `MIN_VERIFIED_BYTES`.
const MAX_VERIFIED_BYTES: u64 = 16 << 20;
const MIN_VERIFIED_BYTES: u32 = 256 << 10;

/// What a tablet downloads for others.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Interest {
    pub carried: CarriedRequests,
    pub takes_unarchived: bool,
}

pub(super) struct Receiver {
    session_id: u64,
    /// A tablet keeps one that it has taken, since it may drop the attachment and need it again.
    offers: BTreeMap<AttachmentId, Offer>,
    /// The next offset of each open download.
    downloads: BTreeMap<AttachmentId, u32>,
    /// The number of failed downloads of each attachment, and the monotonic time of the last. They outlast its offer.
    failures: BTreeMap<AttachmentId, (u32, u64)>,
    /// The peer's statements, those whose offers need nothing more, and those that it has been told of.
    statement_count: u32,
    settled_count: u32,
    reported_count: u32,
    /// The version of the store and the interest for which the downloads were chosen.
    checked: Option<(u64, Interest)>,
    /// When to examine the offers again that could not be taken, although the store has not changed.
    retry_ms: Option<u64>,
}

struct Offer {
    offer: AttachmentOffer,
    statement_number: u32,
    /// Whether this session has brought its last bytes, and so has verified it.
    is_downloaded: bool,
    /// Whether the peer has been told that this device stores it.
    is_confirmed: bool,
}

impl Receiver {
    pub fn new(session_id: u64) -> Self {
        let (offers, downloads, failures) = Default::default();
        Self {
            session_id,
            offers,
            downloads,
            failures,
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
            store.record_holder(offer);
            let statement_number =
                self.offers.get(&offer.id).map_or(self.statement_count, |known| known.statement_number);
            self.offers.insert(
                offer.id,
                Offer { offer, statement_number, is_downloaded: false, is_confirmed: false },
            );
        }
    }

    pub fn remove_offer(&mut self, id: AttachmentId, store: &dyn AttachmentStore, inputs: &Inputs<'_>) {
        self.offers.remove(&id);
        self.record_failure(id, inputs);
        self.close_download(id, store);
    }

    /// Bytes of a cancelled download can still arrive, and overlap those of the next.
    pub fn receive_bytes(
        &mut self,
        (id, offset, bytes): (AttachmentId, u32, &[u8]),
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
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
            self.record_failure(id, inputs);
            return self.cancel_download(id, store, channel);
        }
        *next_offset += bytes.len() as u32;
        if *next_offset == offer.offer.length {
            offer.is_downloaded = true;
            self.failures.remove(&id);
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
        let first_unverified = self.confirm_offers(store, inputs, channel);
        let mut candidates = self.list_candidates(interest, store, inputs);
        let is_delayed =
            candidates.extract_if(.., |(_, offer, _)| self.is_delayed(offer.id, inputs)).count() > 0;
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
        let is_blocked = is_busy || is_delayed || is_full.contains(&true);
        let delay_ms =
            first_unverified.map(|_| 1).or(is_blocked.then_some(inputs.get_tuning().turns.stall_ms));
        self.retry_ms = delay_ms.map(|delay_ms| inputs.now.monotonic_ms + delay_ms);
        self.retry_ms.into_iter().for_each(|retry_ms| _ = channel.wait_until(retry_ms, inputs.now));
        let first_open =
            candidates.iter().map(|(.., statement_number)| *statement_number).chain(first_unverified).min();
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

    /// Tells the peer of each unarchived offer that this device stores, and again when it is archived. An archive first verifies its
    /// copy, since the author may then drop its own. Returns the first statement with an offer that waits for that.
    fn confirm_offers(
        &mut self,
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Option<u32> {
        let is_archive = inputs.state.role().is_archive();
        let (mut stored, mut verified_bytes, mut unverified) = (Vec::new(), 0, Vec::new());
        self.offers.retain(|id, Offer { offer, statement_number, is_downloaded, is_confirmed }| {
            let Some(copy) = store.find_offer(*id) else { return true };
            if is_archive && !offer.is_archived && !std::mem::take(is_downloaded) {
                if verified_bytes >= MAX_VERIFIED_BYTES {
                    unverified.push(*statement_number);
                    return true;
                }
                verified_bytes += u64::from(copy.length.max(MIN_VERIFIED_BYTES));
                if !store.verify_attachment(*id) {
                    return true;
                }
            }
            // The copy can carry only one addition, so it takes this one once another is confirmed.
            if !is_archive && !offer.is_archived && copy.is_archived && copy.addition_id != offer.addition_id
            {
                store.record_holder(*offer);
            }
            let is_archived = is_archive || store.is_addition_confirmed(*offer);
            if (!std::mem::replace(is_confirmed, true) || is_archived) && !offer.is_archived {
                offer.is_archived = is_archived;
                stored.push(*offer);
            }
            !is_archive
        });
        if !stored.is_empty() {
            send_message(AttachmentMessage::Stored(stored), channel);
        }
        unverified.into_iter().min()
    }

    /// The offers that this device takes, each with whether its users wait for it, and the number of its statement.
    fn list_candidates(
        &self,
        interest: Interest,
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
    ) -> Vec<(bool, AttachmentOffer, u32)> {
        let describe_offer = |&Offer { offer, statement_number, .. }: &Offer| {
            let hop_count = store.find_request(offer.id);
            let is_carried =
                |hop_count| interest.carried.contains(AttachmentRequest { id: offer.id, hop_count }, store);
            let is_taken = hop_count.is_some_and(is_carried)
                || (!offer.is_archived && interest.takes_unarchived)
                || inputs.state.role().is_archive();
            (is_taken && store.find_offer(offer.id).is_none()).then_some((
                hop_count == Some(0),
                offer,
                statement_number,
            ))
        };
        self.offers.values().filter_map(describe_offer).collect()
    }

    fn record_failure(&mut self, id: AttachmentId, inputs: &Inputs<'_>) {
        let (count, last_ms) = self.failures.entry(id).or_default();
        (*count, *last_ms) = (*count + 1, inputs.now.monotonic_ms);
    }

    /// Whether the next download of `id` must wait because of earlier failures.
    fn is_delayed(&self, id: AttachmentId, inputs: &Inputs<'_>) -> bool {
        self.failures.get(&id).is_some_and(|(count, last_ms)| {
            count.checked_sub(MAX_FAILURE_COUNT).is_some_and(|excess_count| {
                let delay_ms = inputs.get_tuning().turns.stall_ms << excess_count.min(MAX_DOUBLING_COUNT);
                inputs.now.monotonic_ms < last_ms + delay_ms
            })
        })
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
