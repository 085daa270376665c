//! States this device's offers and requests, and sends the attachments that the peer fetches.

use std::collections::{BTreeMap, BTreeSet};

use super::peer_requests::PeerRequests;
use super::store::{AttachmentStore, OfferScope};
use super::{CarriedRequests, send_message};
use crate::session::channel::{Channel, Inputs};
use crate::session::wire::attachments::{
    AttachmentId, AttachmentMessage, AttachmentOffer, AttachmentRequest,
};

/// The bytes in a frame on an uplink, on a local link, and on a local link with a large window.
const UPLINK_FRAME_LENGTH: usize = 4 << 10;
const LOCAL_FRAME_LENGTH: usize = 16 << 10;
const MAX_FRAME_LENGTH: usize = 64 << 10;

/// Bounds the buffers of a transfer on a fast link, whose window is far larger.
const MAX_UNACKED_BYTES: u64 = 2 << 20;

/// A statement of about 20 kB. One with more offers follows when the window has room.
const MAX_OFFER_COUNT: usize = 1_024;

/// Until a meeting is complete, an archive asks a tablet for this many of the attachments that it lacks. Their authors offer most of them anyway.
const MAX_ARCHIVE_REQUEST_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Sender {
    /// The version of the store and the parameters for which all is stated.
    stated: Option<(u64, OfferScope, CarriedRequests, bool)>,
    /// Whether the first offers and requests have been sent, and whether the meeting waits for that.
    has_stated_all: bool,
    is_statement_due: bool,
    /// The offers that the peer has, and has not confirmed as archived. One that has changed is stated again.
    offered: BTreeMap<AttachmentId, AttachmentOffer>,
    /// The hop count with which each open request was sent.
    requested: BTreeMap<AttachmentId, u8>,
    peer_requests: PeerRequests,
    has_new_requests: bool,
    /// The statements that were sent, that the meeting waits for, and that the peer has settled.
    sent_count: u32,
    required_count: u32,
    settled_count: u32,
    uploads: BTreeMap<AttachmentId, Upload>,
}

struct Upload {
    offset: u32,
    length: u32,
    is_awaited: bool,
}

impl Sender {
    pub fn receive_requests(
        &mut self,
        requests: Vec<AttachmentRequest>,
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
    ) {
        self.has_new_requests |= !requests.is_empty();
        self.peer_requests.insert_requests(requests, store, inputs);
    }

    /// The peer forgets an offer once its `copy` is archived. So one that is evicted here and arrives again needs a new offer.
    pub fn receive_confirmation(&mut self, copy: AttachmentOffer, store: &dyn AttachmentStore) {
        store.record_holder(copy);
        if copy.is_archived && self.offered.remove(&copy.id).is_some() {
            self.stated = None;
        }
    }

    /// The peer no longer has `id` or its request, so it must get that request again.
    pub fn repeat_request(&mut self, id: AttachmentId) {
        self.requested.remove(&id);
        self.stated = None;
    }

    /// Returns whether that completes the statements that the meeting waits for.
    pub fn receive_settlement(&mut self, count: u32) -> bool {
        let previous = std::mem::replace(&mut self.settled_count, count);
        previous < self.required_count && self.required_count <= count
    }

    pub fn open_upload(
        &mut self,
        id: AttachmentId,
        offset: u32,
        is_awaited: bool,
        store: &dyn AttachmentStore,
        channel: &mut Channel,
    ) {
        match store.find_offer(id).filter(|offer| offset < offer.length && !store.is_withheld(id)) {
            Some(offer) => _ = self.uploads.insert(id, Upload { offset, length: offer.length, is_awaited }),
            None => self.withdraw_offer(id, channel),
        }
    }

    pub fn cancel_upload(&mut self, id: AttachmentId) {
        self.uploads.remove(&id);
    }

    pub fn has_uploads(&self) -> bool {
        !self.uploads.is_empty()
    }

    /// Whether each request of the peer has had its offer, if there is one.
    pub fn has_answered(&self) -> bool {
        !self.has_new_requests
    }

    pub fn has_stated_all(&self) -> bool {
        self.has_stated_all
    }

    pub fn is_settled(&self) -> bool {
        !self.is_statement_due && self.has_answered() && self.settled_count >= self.required_count
    }

    /// Sends the offers and requests that are new to the peer, once no response uses the link.
    pub fn poll_statement(
        &mut self,
        (scope, carried): (OfferScope, CarriedRequests),
        is_link_idle: bool,
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) {
        let is_unlimited = inputs.config.is_live && channel.lifecycle.is_complete();
        let parameters = Some((store.get_version(), scope, carried, is_unlimited));
        if self.stated == parameters && !self.has_new_requests {
            return;
        }
        let is_polling = inputs.state.role().is_archive() && !inputs.config.is_peer_archive;
        if is_polling && !self.has_stated_all && is_link_idle {
            store.refresh_requests();
        }
        // An archive's requests would otherwise add a round trip to every tablet's meeting.
        let is_required = !(self.has_stated_all || (is_polling && !inputs.config.is_dialer));
        if !is_link_idle || !has_window_room(channel) {
            let has_content = || !store.list_offers(scope).is_empty() || !store.list_requests().is_empty();
            self.is_statement_due = is_required && (self.is_statement_due || has_content());
            return;
        }
        let mut offers = self.peer_requests.take_answers(store);
        self.peer_requests.poll_transmit(store, inputs, channel);
        let is_answer = self.has_new_requests && !offers.is_empty();
        self.offered.extend(offers.iter().map(|offer| (offer.id, *offer)));
        let mut unoffered = store.list_offers(scope);
        unoffered.retain(|offer| self.offered.get(&offer.id) != Some(offer));
        let is_complete = unoffered.len() <= MAX_OFFER_COUNT;
        unoffered.truncate(MAX_OFFER_COUNT);
        self.offered.extend(unoffered.iter().map(|offer| (offer.id, *offer)));
        offers.extend(unoffered);
        let requests = self.select_requests(carried, (is_polling, is_unlimited), store, inputs);
        if !offers.is_empty() || !requests.is_empty() {
            send_message(AttachmentMessage::Statement { offers, requests }, channel);
            self.sent_count += 1;
            if is_answer || is_required {
                self.required_count = self.sent_count;
            }
        }
        (self.has_stated_all, self.is_statement_due) =
            (self.has_stated_all || is_complete, is_required && !is_complete);
        (self.stated, self.has_new_requests) = (parameters.filter(|_| is_complete), false);
    }

    /// Sends one frame of the upload with the fewest remaining bytes, if the window of relay data has room.
    pub fn send_bytes(&mut self, store: &dyn AttachmentStore, channel: &mut Channel) {
        while channel.output.is_empty()
            && has_window_room(channel)
            && let Some((&id, upload)) = self
                .uploads
                .iter_mut()
                .min_by_key(|(_, upload)| (!upload.is_awaited, upload.length - upload.offset))
        {
            let max_length = match channel.link.is_uplink() {
                true => UPLINK_FRAME_LENGTH,
                false => channel.link.get_bulk_frame_length().unwrap_or(LOCAL_FRAME_LENGTH),
            };
            let read_bytes = || store.read_bytes(id, upload.offset, max_length.min(MAX_FRAME_LENGTH));
            let Some(bytes) = (!store.is_withheld(id)).then(read_bytes).flatten() else {
                self.withdraw_offer(id, channel);
                continue;
            };
            let offset = upload.offset;
            upload.offset += bytes.len() as u32;
            if upload.offset >= upload.length {
                self.uploads.remove(&id);
            }
            channel.is_output_timed = true;
            return send_message(AttachmentMessage::Bytes { id, offset, bytes }, channel);
        }
    }

    /// The requests that the peer has not been sent. `is_polling` limits them to a few, which differ between sessions, unless `is_unlimited`.
    fn select_requests(
        &mut self,
        carried: CarriedRequests,
        (is_polling, is_unlimited): (bool, bool),
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
    ) -> Vec<AttachmentRequest> {
        let mut requests = store.list_requests();
        let open = BTreeSet::from_iter(requests.iter().map(|request| request.id));
        self.requested.retain(|id, _| open.contains(id));
        requests.retain(|request| {
            // Otherwise each new reference would cost a message in every live session.
            !(is_polling && is_unlimited && *request == AttachmentRequest::new_direct(request.id))
                && carried.contains(*request, store)
                && self.requested.get(&request.id).is_none_or(|sent_count| request.hop_count < *sent_count)
        });
        if is_polling && !is_unlimited && !requests.is_empty() {
            let start = (inputs.hub.id as usize).wrapping_mul(MAX_ARCHIVE_REQUEST_COUNT) % requests.len();
            requests.rotate_left(start);
            requests.truncate(MAX_ARCHIVE_REQUEST_COUNT.saturating_sub(self.requested.len()));
        }
        self.requested.extend(requests.iter().map(|request| (request.id, request.hop_count)));
        requests
            .iter_mut()
            .filter(|_| is_polling)
            .for_each(|request| *request = request.with_archive_hop_count());
        requests
    }

    fn withdraw_offer(&mut self, id: AttachmentId, channel: &mut Channel) {
        self.uploads.remove(&id);
        self.offered.remove(&id);
        self.stated = None;
        send_message(AttachmentMessage::Unavailable(id), channel);
    }
}

fn has_window_room(channel: &Channel) -> bool {
    channel.link.count_unacked_bytes() < channel.link.get_relay_window_bytes().min(MAX_UNACKED_BYTES)
}
