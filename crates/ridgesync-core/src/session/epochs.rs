//! Keeps a copy of another archive's chain of epochs, for this archive's sealer.

use super::SessionError;
use super::channel::{Channel, Inputs};
use super::wire::Message;
use super::wire::epochs::EpochMessage;
use crate::epochs::{ArchiveStatus, Chain, EpochId};
use crate::types::serialization::serialize;
use crate::versions::EpochNumber;

/// An answer ends with the record that takes it above this length.
const MAX_ANSWER_LENGTH: usize = 256 << 10;

#[derive(Default)]
pub struct EpochExchange {
    /// The head and the flags of the last `Status` in each direction.
    sent_status: Option<EpochMessage>,
    peer_status: Option<((EpochNumber, EpochId), bool, bool)>,
    /// The chain that the last `Status` has named. A request is answered from it, so the answers lead to that head.
    announced: Chain,
    /// The peer's chain as far as it has arrived.
    peer_chain: Chain,
    /// The chain whose ancestors the open request has listed.
    requested_from: Option<Chain>,
}

impl EpochExchange {
    pub fn handle_message(
        &mut self,
        message: EpochMessage,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        if !is_enabled(inputs) {
            return Ok(());
        }
        match message {
            EpochMessage::Status { head, is_ready, needs_epoch } => {
                self.peer_status = Some((head, is_ready, needs_epoch))
            }
            EpochMessage::Request(ancestors) => {
                channel.send(Message::Epochs(self.create_answer(&ancestors)));
                return Ok(());
            }
            EpochMessage::Records { parent, records } => {
                let Some(mut chain) = self.requested_from.take().filter(|chain| chain.contains(parent))
                else {
                    let circumstance = "without a request that names its parent";
                    return Err(SessionError::Unexpected { message: "Epochs::Records", circumstance });
                };
                chain.truncate_after(parent.0);
                let is_last = records.is_empty();
                records.into_iter().for_each(|record| chain.push_record(record));
                // A peer whose chain does not lead to its head is asked again only after its next `Status`.
                self.peer_status.take_if(|(head, ..)| is_last && !chain.contains(*head));
                self.peer_chain = chain;
            }
        }
        self.follow_peer_status(inputs, channel);
        Ok(())
    }

    /// Sends this archive's status if it has changed.
    pub fn poll_transmit(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        if !is_enabled(inputs) {
            return;
        }
        let ArchiveStatus { chain, is_ready, needs_epoch } = inputs.hub.get_epoch_status();
        let status = EpochMessage::Status { head: chain.get_head(), is_ready, needs_epoch };
        if self.sent_status.replace(status.clone()).as_ref() != Some(&status) {
            self.announced = chain;
            channel.send(Message::Epochs(status));
        }
    }

    /// Gives the peer's status to the sealer if its chain is known, and otherwise asks for records.
    fn follow_peer_status(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let Some((head, is_ready, needs_epoch)) = self.peer_status else { return };
        let own_chain = inputs.hub.get_epoch_status().chain;
        let known = [&own_chain, &self.peer_chain].into_iter().find(|chain| chain.contains(head)).cloned();
        if let Some(mut chain) = known {
            chain.truncate_after(head.0);
            if self.requested_from.is_none() {
                self.peer_chain = chain.clone();
            }
            inputs
                .hub
                .set_peer_epoch_status(inputs.config.peer, ArchiveStatus { chain, is_ready, needs_epoch });
        } else if self.requested_from.is_none() {
            let is_outdated = own_chain.contains(self.peer_chain.get_head());
            let chain = if is_outdated { own_chain } else { self.peer_chain.clone() };
            channel.send(Message::Epochs(EpochMessage::Request(chain.list_ancestors())));
            self.requested_from = Some(chain);
            // A peer that writes faster than a round trip is always ahead of the last answer.
            let status = ArchiveStatus { chain: self.peer_chain.clone(), is_ready, needs_epoch: false };
            inputs.hub.set_peer_epoch_status(inputs.config.peer, status);
        }
    }

    fn create_answer(&self, ancestors: &[(EpochNumber, EpochId)]) -> EpochMessage {
        let parent =
            ancestors.iter().copied().find(|epoch| self.announced.contains(*epoch)).unwrap_or_default();
        let mut length = 0;
        let records = (parent.0 + 1..).map_while(|number| {
            let record = self.announced.get_record(number).filter(|_| length <= MAX_ANSWER_LENGTH)?;
            length += serialize(record).len();
            Some(record.clone())
        });
        EpochMessage::Records { parent, records: records.collect() }
    }
}

fn is_enabled(inputs: &Inputs<'_>) -> bool {
    inputs.get_tuning().uses_epochs && inputs.state.role().is_archive() && inputs.config.is_peer_archive
}
