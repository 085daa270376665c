//! The peer's open requests. A session states each only once, so this side reports those that it does not carry.

use std::collections::BTreeMap;

use super::send_message;
use super::store::AttachmentStore;
use crate::session::channel::{Channel, Inputs};
use crate::session::wire::attachments::{
    AttachmentId, AttachmentMessage, AttachmentOffer, AttachmentRequest,
};

/// The requests that no offer has answered.
#[derive(Default)]
pub(super) struct PeerRequests(BTreeMap<AttachmentId, PeerRequest>);

struct PeerRequest {
    hop_count: u8,
    is_declined: bool,
}

impl PeerRequests {
    pub fn insert_requests(
        &mut self,
        requests: Vec<AttachmentRequest>,
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
    ) {
        for &AttachmentRequest { id, hop_count } in &requests {
            self.0.insert(id, PeerRequest { hop_count, is_declined: false });
        }
        store.record_demand(&requests, inputs.config.is_peer_archive);
        store.carry_requests(requests.into_iter().filter_map(|request| add_hop(request, inputs)).collect());
    }

    /// Removes the requests that this device can answer, and returns their offers.
    pub fn take_answers(&mut self, store: &dyn AttachmentStore) -> Vec<AttachmentOffer> {
        let offers = Vec::from_iter(self.0.keys().filter_map(|id| store.find_offer(*id)));
        offers.iter().for_each(|offer| _ = self.0.remove(&offer.id));
        offers
    }

    /// Asks for the requests again that this device has dropped and can carry now. Declines those that a crew mate must not leave to it.
    pub fn poll_transmit(&mut self, store: &dyn AttachmentStore, inputs: &Inputs<'_>, channel: &mut Channel) {
        if self.0.is_empty() {
            return;
        }
        let has_archive = inputs.state.role().is_archive() || inputs.config.is_peer_archive;
        let can_lead = inputs.is_relaying() && !channel.link.is_uplink() && !has_archive;
        let (mut capacity, mut dropped, mut declined) = (store.count_free_requests(), Vec::new(), Vec::new());
        self.0.retain(|&id, PeerRequest { hop_count, is_declined }| {
            let is_carried = store.find_request(id).is_some();
            let request = AttachmentRequest { id, hop_count: *hop_count };
            if !is_carried && capacity > 0 && add_hop(request, inputs).is_some() {
                capacity -= 1;
                dropped.push(id);
                return false;
            }
            if can_lead && *hop_count > 0 && !*is_declined && (!is_carried || store.lacks_room(id)) {
                *is_declined = true;
                declined.push(id);
            }
            true
        });
        if !dropped.is_empty() {
            send_message(AttachmentMessage::Dropped(dropped), channel);
        }
        if !declined.is_empty() {
            send_message(AttachmentMessage::Declined(declined), channel);
        }
    }
}

fn add_hop(request: AttachmentRequest, inputs: &Inputs<'_>) -> Option<AttachmentRequest> {
    request.add_hop(inputs.state.role().is_archive(), inputs.is_relaying())
}
