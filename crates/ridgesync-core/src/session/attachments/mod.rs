//! Exchanges attachments, after all else. See `docs/internals/attachments.md`.
//!
//! Each side states its offers and requests. The `receiver` chooses among the peer's offers, and the `sender` fills an idle link.

mod generations;
mod peer_requests;
mod receiver;
mod sender;
mod store;

use std::sync::Arc;

use self::generations::GenerationExchange;
use self::receiver::Receiver;
use self::sender::Sender;
pub use self::store::{Admission, AttachmentStore, Downloader, OfferScope};
use super::channel::{Channel, Inputs, Peer};
use super::wire::Message;
use super::wire::attachments::{AttachmentMessage, AttachmentRequest};

/// What the rest of the session allows in one poll.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    /// Whether this side's boards wait for nothing from the peer.
    pub is_current: bool,
    /// Whether no response uses this side's direction.
    pub is_link_idle: bool,
    /// Whether a crew mate downloads the uplink's relay data.
    pub is_relay_delegated: bool,
}

/// The requests of other devices that a session passes on, and downloads for.
#[derive(Clone, Copy, PartialEq)]
struct CarriedRequests {
    scope: RequestScope,
    /// Whether it leaves those to a crew mate that none has declined.
    is_delegated: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum RequestScope {
    None,
    /// The peer is an archive, or is nearer to one. What an archive lacks need not come from there.
    OfTablets,
    All,
}

impl CarriedRequests {
    fn contains(self, request: AttachmentRequest, store: &dyn AttachmentStore) -> bool {
        let is_in_scope = match self.scope {
            RequestScope::None => false,
            RequestScope::OfTablets => !request.is_for_archive(),
            RequestScope::All => true,
        };
        request.hop_count == 0 || (is_in_scope && (!self.is_delegated || store.is_declined(request.id)))
    }
}

pub(super) struct AttachmentExchange {
    store: Arc<dyn AttachmentStore>,
    generations: GenerationExchange,
    /// Whether the last poll has waited for the peer's generations.
    is_blocked: bool,
    sender: Sender,
    receiver: Receiver,
    /// The peer's statements that this side waits for, since they answer its first ones.
    awaited_count: u32,
    /// If false, this side only learns what the archives may lack, and settles the peer's statements unread.
    transfers_attachments: bool,
    unread_count: u32,
}

impl AttachmentExchange {
    pub fn new(store: Arc<dyn AttachmentStore>, session_id: u64, transfers_attachments: bool) -> Self {
        Self {
            store,
            generations: GenerationExchange::default(),
            is_blocked: false,
            sender: Sender::default(),
            receiver: Receiver::new(session_id),
            awaited_count: 0,
            transfers_attachments,
            unread_count: 0,
        }
    }

    pub fn receive_message(
        &mut self,
        message: AttachmentMessage,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) {
        let store = &*self.store;
        match message {
            AttachmentMessage::Statement { ref requests, .. } if !self.transfers_attachments => {
                store.record_demand(requests, inputs.config.is_peer_archive);
                settle_unread(&message, &mut self.unread_count, channel);
            }
            AttachmentMessage::Statement { offers, requests } => {
                self.sender.receive_requests(requests, store, inputs);
                self.receiver.receive_offers(offers, store);
            }
            AttachmentMessage::Settled(count) => {
                if self.sender.receive_settlement(count) {
                    self.awaited_count = self.receiver.count_statements();
                }
            }
            AttachmentMessage::Stored(copies) => {
                copies.into_iter().for_each(|copy| self.sender.receive_confirmation(copy, store))
            }
            AttachmentMessage::Fetch { id, offset, is_awaited } => {
                self.sender.open_upload(id, offset, is_awaited, store, channel)
            }
            AttachmentMessage::Cancel(id) => self.sender.cancel_upload(id),
            AttachmentMessage::Bytes { id, offset, bytes } => {
                self.receiver.receive_bytes((id, offset, &bytes), store, inputs, channel)
            }
            AttachmentMessage::Unavailable(id) => {
                self.receiver.remove_offer(id, store, inputs);
                self.sender.repeat_request(id);
            }
            AttachmentMessage::Generations(generations) => {
                self.generations.handle_message(generations, store, inputs)
            }
            AttachmentMessage::Dropped(ids) => ids.into_iter().for_each(|id| self.sender.repeat_request(id)),
            AttachmentMessage::Declined(ids) => store.record_declines(ids),
        }
    }

    pub fn poll_attachments(
        &mut self,
        allowance: Allowance,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) {
        let store = &*self.store;
        self.generations.poll_transmit(store, channel);
        self.is_blocked = self.generations.is_waiting(inputs);
        let Some(inventory) = peer
            .inventory
            .as_ref()
            .filter(|_| allowance.is_current && !self.is_blocked && self.transfers_attachments)
        else {
            return;
        };
        let (own_count, peer_count) =
            (inputs.state.freshness().lag().archive_hop_count, inventory.archive_hop_count);
        let is_local = !channel.link.is_uplink();
        let (is_archive, is_peer_archive) = (inputs.state.role().is_archive(), inputs.config.is_peer_archive);
        let scope = match (is_archive, is_peer_archive) {
            (true, true) => OfferScope::All,
            (false, true) => OfferScope::Unarchived,
            _ if peer.is_relaying() && (is_local || is_nearer(peer_count, own_count)) => {
                OfferScope::Unarchived
            }
            _ => OfferScope::Own,
        };
        let is_on_path = is_local || !is_nearer(peer_count, own_count);
        // The request may be this archive's own and outdated, so only a link that can afford the download passes it to one.
        let connects_archives =
            (is_local || inputs.config.is_courier) && !is_archive && self.generations.count_archives() > 1;
        let request_scope = match inputs.is_relaying() {
            false => RequestScope::None,
            true if (is_on_path || is_archive) && !is_peer_archive => RequestScope::All,
            true if is_peer_archive && connects_archives => RequestScope::All,
            true => RequestScope::OfTablets,
        };
        let carried = CarriedRequests { scope: request_scope, is_delegated: allowance.is_relay_delegated };
        self.sender.poll_statement((scope, carried), allowance.is_link_idle, store, inputs, channel);
        let takes_unarchived = inputs.is_relaying() && (is_local || is_nearer(own_count, peer_count));
        let interest = receiver::Interest { carried, takes_unarchived };
        self.receiver.poll_downloads(interest, store, inputs, channel);
        if self.sender.has_answered() {
            self.receiver.send_settlement(channel);
        }
        if allowance.is_link_idle {
            self.sender.send_bytes(store, channel);
        }
    }

    /// Whether the meeting may end: the peer has what it takes of the first offers, and this side what answers its first requests.
    pub fn is_settled(&self) -> bool {
        !self.is_blocked && self.sender.is_settled() && self.receiver.has_settled(self.awaited_count)
    }

    /// Whether the peer may still send an attachment that this device's users have requested.
    pub fn awaits_own_requests(&self) -> bool {
        self.transfers_attachments
            && !(self.sender.has_stated_all() && self.is_settled())
            && self.store.list_requests().iter().any(|request| request.hop_count == 0)
    }

    /// Whether bytes are due in either direction.
    pub fn is_busy(&self) -> bool {
        self.sender.has_uploads() || self.receiver.has_downloads()
    }
}

impl Drop for AttachmentExchange {
    fn drop(&mut self) {
        self.receiver.end_downloads(&*self.store);
    }
}

/// Answers `message` for a host that stores no attachments, so that the peer does not wait.
pub(super) fn settle_unread(message: &AttachmentMessage, statement_count: &mut u32, channel: &mut Channel) {
    match message {
        AttachmentMessage::Statement { .. } => {
            *statement_count += 1;
            send_message(AttachmentMessage::Settled(*statement_count), channel);
        }
        AttachmentMessage::Generations(_) => {
            send_message(AttachmentMessage::Generations(Vec::new()), channel)
        }
        _ => {}
    }
}

/// Whether a tablet whose news of an archive has come over `hop_count` meetings is nearer to one than a tablet with `other_count`.
/// One that has heard of none reports 0.
fn is_nearer(hop_count: u8, other_count: u8) -> bool {
    hop_count.wrapping_sub(1) < other_count.wrapping_sub(1)
}

fn send_message(message: AttachmentMessage, channel: &mut Channel) {
    channel.send(Message::Attachments(message));
}
