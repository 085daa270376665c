//! Spreads the fleet's [`Lexicon`] (journal/decisions/lexicon.md).
//!
//! Each side offers its current lexicon. A device takes the one with the highest generation and id, a part at a time,
//! after all else that it asks for.

use xxhash_rust::xxh3::xxh3_64;

use super::channel::{Channel, Inputs};
use super::hub::LastTraining;
use super::wire::Message;
use super::wire::lexicons::{LexiconMessage, Offer};
use super::work::{PendingWork, Work};
use crate::codec::{Lexicon, decode_lexicon_part, encode_lexicon_part, train_lexicon};
use crate::{DecodeError, ProtocolPath};

/// An archive trains again when its entries have grown by this factor, or when they have grown at all after the interval.
const TRAINING_GROWTH_FACTOR: u64 = 4;

/// An archive keeps the previous lexicon for the tablets that have not replaced it.
const ARCHIVE_LEXICON_COUNT: usize = 2;
/// A session keeps this many, for the streams that the peer has started on earlier offers.
const MAX_SESSION_LEXICON_COUNT: usize = 4;

/// The offers and the parts of one session.
#[derive(Default)]
pub(super) struct LexiconExchange {
    sent_offer: Option<Offer>,
    /// The peer's request, until it is answered.
    peer_request: Option<(u64, u8)>,
    /// While a request is open: the lexicon that its part extends, or `None` for a first part.
    open_request: Option<Option<Lexicon>>,
    received_bytes: u64,
    /// Whether the peer has lacked a part, or sent one that its manifest does not have.
    has_failed: bool,
}

impl LexiconExchange {
    /// Sends the first offer, which must precede every compact frame.
    pub fn start(inputs: &Inputs<'_>, channel: &mut Channel) -> Self {
        let mut exchange = Self::default();
        inputs.hub.lock_lexicons().load_once(inputs.store);
        exchange.send_offer(inputs, channel);
        exchange
    }

    pub fn receive_message(
        &mut self,
        message: LexiconMessage,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), DecodeError> {
        match message {
            LexiconMessage::Offer(offer) => channel.lexicons.peer_offer = Some(offer),
            LexiconMessage::Request { id, index } => self.peer_request = Some((id, index)),
            LexiconMessage::Part { manifest, bytes } => {
                let shorter = self.open_request.take();
                let shorter =
                    shorter.ok_or(DecodeError::Malformed("a part of a lexicon answers no request"))?;
                self.received_bytes += bytes.len() as u64;
                channel.link.is_ack_due = true;
                let part = (!bytes.is_empty()).then(|| decode_lexicon_part(&bytes)).transpose()?;
                let shorter = shorter.or(manifest.map(|manifest| Lexicon::new(manifest, [])));
                let lexicon = shorter.zip(part).and_then(|(shorter, part)| shorter.append_part(part));
                let offered_id = channel.lexicons.peer_offer.map(|offer| offer.id);
                match lexicon.filter(|lexicon| Some(lexicon.id()) == offered_id) {
                    Some(lexicon) => insert_lexicon(lexicon, inputs, channel),
                    None => self.has_failed = true,
                }
            }
        }
        Ok(())
    }

    /// `may_request` tells that this side has all else that it has asked for, and `is_serving` that a response is open.
    pub fn poll_lexicons(
        &mut self,
        may_request: bool,
        is_serving: bool,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) {
        if !is_serving {
            self.answer_request(channel);
            train_if_due(inputs, channel);
        }
        if may_request && self.open_request.is_none() && !self.has_failed {
            self.request_part(inputs, channel);
        }
        // An offer for each part would only add bytes.
        if self.open_request.is_none() {
            self.send_offer(inputs, channel);
        }
    }

    /// Whether this side awaits no part.
    pub fn is_settled(&self) -> bool {
        self.open_request.is_none()
    }

    fn send_offer(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let cache = inputs.hub.lock_lexicons();
        let offer = cache.lexicons().first().map(|lexicon| Offer {
            generation: lexicon.manifest().generation,
            id: lexicon.id(),
            part_count: lexicon.parts().len() as u8,
            is_complete: lexicon.is_complete(),
        });
        let Some(offer) = offer.filter(|offer| self.sent_offer.replace(*offer) != Some(*offer)) else {
            return;
        };
        let own = &mut channel.lexicons.own;
        own.retain(|old| cache.lexicons().iter().all(|new| new.id() != old.id()));
        own.splice(..0, cache.lexicons().iter().cloned());
        own.truncate(MAX_SESSION_LEXICON_COUNT);
        channel.send(Message::Lexicon(LexiconMessage::Offer(offer)));
    }

    fn answer_request(&mut self, channel: &mut Channel) {
        let Some((id, index)) = self.peer_request.take() else { return };
        let lexicon = channel.lexicons.find_own(id);
        let manifest = lexicon.filter(|_| index == 0).map(|lexicon| lexicon.manifest().clone());
        let part = lexicon.and_then(|lexicon| lexicon.parts().get(usize::from(index)));
        let bytes = part.map(|part| encode_lexicon_part(part)).unwrap_or_default();
        channel.send(Message::Lexicon(LexiconMessage::Part { manifest, bytes }));
    }

    fn request_part(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let Some(offer) = channel.lexicons.peer_offer else { return };
        let current = inputs.hub.lock_lexicons().lexicons().first().cloned();
        let current_rank =
            current.as_ref().map(|own| (own.manifest().generation, own.id(), own.parts().len()));
        let is_affordable = match inputs.state.role().is_archive() {
            // Tablets rely on an archive to have every part.
            true => offer.is_complete,
            // On an uplink the parts about double a meeting at most, and a device with little traffic gets none.
            false => {
                let min_bytes = 2 * self.received_bytes + inputs.get_tuning().min_lexicon_session_bytes / 2;
                !channel.link.is_uplink() || channel.link.received_bytes >= min_bytes
            }
        };
        if is_affordable && current_rank < Some((offer.generation, offer.id, offer.part_count.into())) {
            let shorter = current.filter(|own| own.id() == offer.id);
            let index = shorter.as_ref().map_or(0, |own| own.parts().len() as u8);
            self.open_request = Some(shorter);
            channel.send(Message::Lexicon(LexiconMessage::Request { id: offer.id, index }));
        }
    }
}

/// On an archive whose session has carried a long response, trains a lexicon if the boards may have changed enough.
fn train_if_due(inputs: &Inputs<'_>, channel: &mut Channel) {
    let Inputs { state, hub, now, .. } = *inputs;
    if !state.role().is_archive()
        || channel.lifecycle.is_serving_only()
        || channel.link.sent_bytes < inputs.get_tuning().min_lexicon_session_bytes
    {
        return;
    }
    let training = LastTraining { entry_count: state.archived().count_dots(), wall_s: now.wall_s };
    let current = {
        let mut cache = hub.lock_lexicons();
        let last = cache.last_training();
        let is_due = training.entry_count > last.entry_count.saturating_mul(TRAINING_GROWTH_FACTOR)
            || (training.entry_count != last.entry_count
                && training.wall_s.abs_diff(last.wall_s) >= inputs.get_tuning().serve.lexicon_interval_s);
        let work = PendingWork { work: Work::RelayData, start_ms: now.monotonic_ms as i64 };
        if !is_due || !channel.permit.request_work(work) {
            return;
        }
        cache.record_training(training, &mut channel.deliveries);
        cache.lexicons().first().cloned()
    };
    let mut boards: Vec<_> = state.boards().iter().collect();
    boards.sort_by_cached_key(|(board, _)| xxh3_64(&board.0.to_le_bytes()));
    if let Some(lexicon) = train_lexicon(
        boards.into_iter().map(|(_, slots)| slots.clone()),
        current.as_ref(),
        inputs.get_tuning().lexicon,
    ) {
        hub.count_path(ProtocolPath::LexiconTrained);
        insert_lexicon(lexicon, inputs, channel);
    }
}

fn insert_lexicon(lexicon: Lexicon, inputs: &Inputs<'_>, channel: &mut Channel) {
    let max_count = if inputs.state.role().is_archive() { ARCHIVE_LEXICON_COUNT } else { 1 };
    inputs.hub.lock_lexicons().insert_lexicon(lexicon, max_count, &mut channel.deliveries);
}
