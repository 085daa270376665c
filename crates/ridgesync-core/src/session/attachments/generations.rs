//! Exchanges the archives' generations. They precede every offer and confirmation, since a new one voids the earlier confirmations.

use super::send_message;
use super::store::AttachmentStore;
use crate::session::channel::{Channel, Inputs};
use crate::session::wire::attachments::{ArchiveGeneration, AttachmentMessage};

#[derive(Default)]
pub(super) struct GenerationExchange {
    /// The store's version at the last poll. `None` until the first message has been sent.
    polled_version: Option<u64>,
    /// The generations that either side has sent.
    shared: Vec<ArchiveGeneration>,
    has_received: bool,
    is_answered: bool,
}

impl GenerationExchange {
    pub fn handle_message(
        &mut self,
        generations: Vec<ArchiveGeneration>,
        store: &dyn AttachmentStore,
        inputs: &Inputs<'_>,
    ) {
        store.merge_generations(&generations);
        // An archive whose clock has gone back raises its generation when it gets this side's message, and sends that.
        let known = store.list_generations();
        self.is_answered |=
            generations.iter().all(|stated| stated.archive != inputs.config.peer || known.contains(stated));
        (self.shared, self.has_received) = (generations, true);
    }

    /// Sends the generations at first, and when one has changed. It sends nothing while neither side uses attachments.
    pub fn poll_transmit(&mut self, store: &dyn AttachmentStore, channel: &mut Channel) {
        let version = store.get_version();
        if self.polled_version == Some(version) || !(self.has_received || store.is_in_use()) {
            return;
        }
        let generations = store.list_generations();
        let is_first = self.polled_version.replace(version).is_none();
        if is_first || generations.iter().any(|generation| !self.shared.contains(generation)) {
            self.shared.clone_from(&generations);
            send_message(AttachmentMessage::Generations(generations), channel);
        }
    }

    pub fn count_archives(&self) -> usize {
        self.shared.len()
    }

    /// Whether this side is a tablet that has yet to learn whether its confirmations still hold.
    pub fn is_waiting(&self, inputs: &Inputs<'_>) -> bool {
        self.polled_version.is_some() && !self.is_answered && !inputs.state.role().is_archive()
    }
}
