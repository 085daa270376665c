//! Exchanges alerts and their acknowledgements, before all else. See `docs/internals/alerts.md`.
//!
//! Each side follows the other's log. The `receiver` remembers how far it has come, and the `sender` continues from there.

mod left_boards;
mod receiver;
mod selection;
mod sender;
#[cfg(test)]
mod tests;

use self::left_boards::{LeftBoardGossip, record_left_boards};
use self::receiver::Receiver;
use self::sender::Sender;
use super::channel::{Channel, Inputs, Peer};
use super::config::SessionError;
use super::fetch::CrewRole;
use super::peer_messages::collect_missing_dots;
use super::serve::Serve;
use super::wire::Message;
use super::wire::alerts::{AlertMessage, AlertPositions, ScopeStatement, Tier};
use crate::alerts::{AlertBatch, AlertDelivery};
use crate::{DecodeError, Delivery};

pub(super) struct AlertExchange {
    receiver: Receiver,
    sender: Sender,
    has_requested_refill: bool,
    left_boards: LeftBoardGossip,
}

impl AlertExchange {
    pub fn new(inputs: &Inputs<'_>) -> Self {
        let receiver = Receiver::load(inputs);
        Self {
            sender: Sender::new(receiver.get_verified_position()),
            receiver,
            has_requested_refill: false,
            left_boards: LeftBoardGossip::default(),
        }
    }

    /// For this side's `Hello`.
    pub fn get_positions(&self) -> Option<AlertPositions> {
        self.receiver.get_positions()
    }

    pub fn receive_message(
        &mut self,
        message: AlertMessage,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        match message {
            AlertMessage::Records(bytes) => {
                let batch = AlertBatch::decode(&bytes)?;
                self.sender.record_received(&batch, inputs);
                self.receiver.count_batch();
                if has_lost_records(&batch, inputs) {
                    self.receiver.set_refill_due(true);
                }
                deliver_batch(batch, channel);
            }
            AlertMessage::Checkpoint(checkpoint) => self.receiver.receive_checkpoint(checkpoint),
            AlertMessage::Stored(batch_count) => {
                self.sender.receive_confirmation(batch_count, inputs, channel)?
            }
            AlertMessage::ScopeRequest(tier) => self.receiver.receive_scope_request(tier),
            AlertMessage::Reset => {
                self.receiver.forget_positions();
                self.receive_message(AlertMessage::RefillRequest, inputs, channel)?;
            }
            AlertMessage::RefillRequest if is_upload(inputs) => self.receiver.set_refill_due(true),
            AlertMessage::RefillRequest => {}
            AlertMessage::LeftBoards(boards) => {
                self.receiver.count_batch();
                record_left_boards(&boards, inputs, channel);
            }
            AlertMessage::Withheld(ids) => {
                self.receiver.count_batch();
                let log = inputs.state.alerts();
                if inputs.state.role().is_archive() && ids.into_iter().any(|id| log.lacks_alert(id)) {
                    self.receiver.set_refill_due(true);
                }
            }
        }
        Ok(())
    }

    pub fn receive_scope(
        &mut self,
        statement: ScopeStatement,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), DecodeError> {
        self.sender.receive_scope(statement, inputs, peer, channel)
    }

    /// The peer has ignored all that followed `Base`.
    pub fn repeat_scopes(&mut self) {
        self.receiver.repeat_scopes();
    }

    /// Returns whether it has sent records. The link should then start on them before the session computes anything else.
    pub fn poll_records(
        &mut self,
        serve: &Serve,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> bool {
        self.poll_refill(inputs, peer);
        self.request_refill(inputs, peer, channel);
        self.left_boards.poll_boards((&mut self.receiver, &mut self.sender), inputs, peer, channel);
        self.receiver.confirm_batches(channel);
        let has_sent = self.sender.poll_records(serve, inputs, peer, channel);
        self.receiver.set_verified_position(self.sender.get_verified_position());
        self.receiver.save_progress(inputs, channel);
        has_sent
    }

    /// An uplink carries the archived records of other crews to an archive only after that has lost a part of its log, or
    /// has reported missing entries. The upload stays due across sessions, until the archive has confirmed it.
    fn poll_refill(&mut self, inputs: &Inputs<'_>, peer: &Peer) {
        if !is_upload(inputs) || inputs.state.alerts().is_empty() {
            return;
        }
        if !self.sender.is_carried_tier_paused() {
            if self.sender.is_confirmed() {
                self.receiver.set_refill_due(false);
            }
        } else if self.receiver.is_refill_due() || !collect_missing_dots(inputs, peer).is_empty() {
            self.receiver.set_refill_due(true);
            if inputs.is_relaying() {
                self.sender.resume_carried_tier();
            }
        }
    }

    /// Tells a tablet that this archive has lost records. That tablet sends them only once, so the request stays due across
    /// sessions until a meeting is complete.
    fn request_refill(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        if !inputs.state.role().is_archive() || !self.receiver.is_refill_due() {
            return;
        }
        if !std::mem::replace(&mut self.has_requested_refill, true) {
            send_message(AlertMessage::RefillRequest, channel);
        }
        self.receiver.set_refill_due(!peer.is_synced);
    }

    /// Names this side's own boards, if the peer needs them. A follower has no set tables while its leader downloads.
    pub fn poll_own_scope(&mut self, has_sets: bool, inputs: &Inputs<'_>, channel: &mut Channel) {
        self.receiver.poll_scope(Tier::Own, (false, has_sets), inputs, channel);
    }

    /// The same for the boards that it carries, unless a crew mate downloads those. The set tables must have started.
    pub fn poll_carried_scope(&mut self, crew: &CrewRole, inputs: &Inputs<'_>, channel: &mut Channel) {
        let is_paused = !inputs.is_relaying() || crew.is_relay_delegated(inputs, &channel.link);
        self.receiver.poll_scope(Tier::Carried, (is_paused, true), inputs, channel);
    }

    /// Whether the peer has stored this side's records. It does not ask for them, so its `Synced` does not show that.
    pub fn is_delivered(&self) -> bool {
        self.sender.is_confirmed()
    }

    /// Whether the meeting may end.
    pub fn is_settled(&self, inputs: &Inputs<'_>) -> bool {
        self.receiver.is_settled() && self.sender.is_settled(inputs)
    }
}

/// Whether the link carries only the records that its receiver has a use for.
fn is_scarce(inputs: &Inputs<'_>, channel: &Channel) -> bool {
    channel
        .link
        .get_known_class()
        .unwrap_or(inputs.config.round_trip_ms > inputs.get_tuning().alerts.max_local_round_trip_ms)
}

/// Whether this side is a tablet, and the peer an archive.
fn is_upload(inputs: &Inputs<'_>) -> bool {
    inputs.config.is_peer_archive && !inputs.state.role().is_archive()
}

/// Whether this side is an archive, and lacks a record of a tablet's `batch` that it has once confirmed.
fn has_lost_records(batch: &AlertBatch, Inputs { state, config, .. }: &Inputs<'_>) -> bool {
    state.role().is_archive()
        && !config.is_peer_archive
        && batch.names_archive(state.device())
        && state.alerts().select_news(batch.clone()).names_archive(state.device())
}

fn send_message(message: AlertMessage, channel: &mut Channel) {
    channel.send(Message::Alerts(message));
}

fn deliver_batch(batch: AlertBatch, channel: &mut Channel) {
    channel.deliveries.push(Delivery::Alerts(AlertDelivery(batch)));
}
