//! Passes on the [`StampBounds`] of the archived entries, which a device may only ever get trimmed.
//!
//! They precede each message that names archived entries, so they also hold after an interrupted response.

mod buckets;

use std::collections::VecDeque;

use self::buckets::{RowsDownload, has_cached_download, list_cache_removals};
use super::{Channel, Inputs, Peer};
use crate::items::stamp_bounds::{BoundedCut, BoundsChange, MAX_ROW_COUNT, StampBounds};
use crate::session::config::SessionError;
use crate::session::hub::Registration;
use crate::session::wire::Message;
use crate::session::wire::bounds::{Bucket, RowsMessage, RowsOffer};
use crate::state::{ArchiveTime, State};
use crate::store::StoreReader;
use crate::{Delivery, DotSet, Stamp};

/// A statement cannot resume, so the first has at most this many rows. More are offered in [`buckets`].
const MAX_UNOFFERED_ROW_COUNT: usize = 128;

/// The most rows that an archive adds because they are ahead of its peer's clock only. Either clock may be the wrong one.
const MAX_DISPUTED_ROW_COUNT: usize = 128;

/// A write of buckets ends at this length, since a cut TLS record loses all of them.
const BUCKET_WRITE_LENGTH: usize = 1 << 10;

/// The bounds that each side has told the other.
#[derive(Default)]
pub struct BoundsExchange {
    sent: Option<StatedBounds>,
    received: Option<StatedBounds>,
    /// The union of the archived cuts in the peer's messages.
    named_cut: DotSet,
    /// The visible cut in the last inventory of a peer that is an archive.
    repaired_cut: Option<DotSet>,
    offer: OfferState,
    download: Option<RowsDownload>,
    /// The rows of the peer's offer, from their acceptance until the statement that changes them.
    accepted: Option<StampBounds>,
    /// Whether the cache can have buckets, which are obsolete once the peer has stated their cut.
    has_cached_rows: bool,
    /// The floor of this device's own bounds, if those have stood in for the peer's offer.
    min_floor: Stamp,
}

/// What has become of this side's offer of rows.
#[derive(Default)]
enum OfferState {
    /// There is none, or it has ended and statements have all rows.
    #[default]
    Closed,
    /// The offered rows, and the indexes of the requested buckets that have not been sent.
    Open(StampBounds, VecDeque<u8>),
    /// Statements have at most [`MAX_UNOFFERED_ROW_COUNT`] rows until this side has finished.
    Declined(Option<AwaitedAck>),
}

/// The acknowledgement that precedes the declined rows. The peer's next requests arrive with it.
struct AwaitedAck {
    offset: u64,
    /// The number of streams that this side had served at `offset`.
    stream_count: usize,
}

#[derive(Clone, PartialEq)]
struct StatedBounds {
    bounds: StampBounds,
    /// The entries that they hold for, unless those are all that the sender names as archived.
    cut: Option<DotSet>,
}

impl BoundsExchange {
    /// Whether the peer lacks rows.
    pub fn has_unsent_rows(&self) -> bool {
        !matches!(self.offer, OfferState::Closed)
    }

    /// Whether the first statement waits until the peer has downloaded its rows.
    pub fn has_open_offer(&self) -> bool {
        matches!(self.offer, OfferState::Open(..))
    }
}

impl Channel {
    /// Sends what must precede archived cuts and their ages: this side's clock if it was set, and its bounds if they have
    /// changed. An archive gets bounds only if `peer` shows that it lacks their entries. Returns false while an offer is open.
    pub fn send_time_context(&mut self, inputs: &Inputs<'_>, peer: Option<&Peer>) -> bool {
        if self.clocks.has_jumped(inputs.now) {
            self.clocks.record_sent(inputs.now);
            self.send(Message::ClockSet { time_s: inputs.now.wall_s });
        }
        let lacks_entries = || {
            let inventory = peer.and_then(|peer| peer.inventory.as_ref());
            inventory.is_some_and(|inventory| {
                !inputs.state.remote().archived_bounds().cut.is_subset(&inventory.visible)
            })
        };
        if !inputs.config.is_peer_archive || self.bounds.sent.is_some() || lacks_entries() {
            self.send_bounds(inputs);
        }
        !self.bounds.has_open_offer()
    }

    /// Sends the next requested buckets of this side's offer.
    pub fn poll_buckets(&mut self) -> Result<(), SessionError> {
        while self.output.len() < BUCKET_WRITE_LENGTH
            && let OfferState::Open(bounds, indexes) = &mut self.bounds.offer
            && let Some(index) = indexes.pop_front()
        {
            let bucket = Bucket::from_offered(bounds, index)?;
            self.send(Message::BoundRows(RowsMessage::Bucket(bucket)));
        }
        Ok(())
    }

    /// Sends the rows that the peer has declined, once this side has finished and has served `stream_count` streams.
    ///
    /// Their message is long and cannot resume. So it starts a write, and follows a round trip without a further stream.
    pub fn send_remaining_rows(&mut self, stream_count: usize, inputs: &Inputs<'_>) {
        let OfferState::Declined(awaited) = &self.bounds.offer else { return };
        match awaited.as_ref().filter(|awaited| awaited.stream_count == stream_count) {
            None => {
                self.send(Message::AckRequest(Vec::new()));
                let awaited = AwaitedAck { offset: self.get_output_offset(), stream_count };
                self.bounds.offer = OfferState::Declined(Some(awaited));
            }
            Some(awaited) if self.link.acked_bytes >= awaited.offset && self.output.is_empty() => {
                self.bounds.offer = OfferState::Closed;
                self.send_bounds(inputs);
            }
            Some(_) => {}
        }
    }

    pub fn receive_rows_message(
        &mut self,
        message: RowsMessage,
        inputs: &Inputs<'_>,
    ) -> Result<(), SessionError> {
        let exchange = &mut self.bounds;
        match (message, &mut exchange.offer, &mut exchange.download) {
            (RowsMessage::Offer(offer), _, None) if exchange.received.is_none() => {
                self.receive_offer(offer, inputs)?
            }
            (RowsMessage::Bucket(bucket), _, Some(download)) => {
                self.deliveries.push(download.receive_bucket(bucket)?)
            }
            (RowsMessage::Request(indexes), OfferState::Open(_, unsent), _) => unsent.extend(indexes),
            (RowsMessage::Accepted, OfferState::Open(bounds, _), _) => {
                // No statement has an empty cut, so the next one differs from this.
                exchange.sent = Some(StatedBounds { bounds: bounds.clone(), cut: Some(DotSet::new()) });
                exchange.offer = OfferState::Closed;
                self.send_bounds(inputs);
            }
            (RowsMessage::Declined, OfferState::Open(..), _) => {
                exchange.offer = OfferState::Declined(None);
                self.send_bounds(inputs);
            }
            _ => {
                return Err(SessionError::Unexpected {
                    message: "BoundRows",
                    circumstance: "outside its transfer",
                });
            }
        }
        if let Some(download) = self.bounds.download.take_if(|download| download.is_complete()) {
            self.accept_rows(download.bounds);
        } else if let Some(request) = self.bounds.download.as_mut().and_then(RowsDownload::poll_request) {
            self.send(Message::BoundRows(request));
        }
        Ok(())
    }

    fn receive_offer(&mut self, offer: RowsOffer, inputs: &Inputs<'_>) -> Result<(), SessionError> {
        let own = inputs.state.remote().archived_bounds();
        // Bounds on a greater cut hold for the offered one too, but only with their own floor.
        if offer.cut.is_subset(&own.cut) && own.bounds.floor().seconds() <= inputs.now.wall_s {
            self.bounds.min_floor = own.bounds.floor();
            self.accept_rows(own.bounds.clone());
            return Ok(());
        }
        let download = RowsDownload::new(offer, inputs)?;
        self.bounds.has_cached_rows = !download.is_complete() || has_cached_download(inputs);
        if download.is_complete() || download.record_attempt(inputs, &mut self.deliveries) {
            self.bounds.download = Some(download);
        } else {
            self.bounds.has_cached_rows = false;
            self.send(Message::BoundRows(RowsMessage::Declined));
        }
        Ok(())
    }

    fn accept_rows(&mut self, bounds: StampBounds) {
        self.bounds.accepted = Some(bounds);
        self.send(Message::BoundRows(RowsMessage::Accepted));
    }

    /// Reads the bounds or the archived cut in `message`. Returns what the replica gains from that.
    pub fn observe_bounds(&mut self, message: &Message, inputs: &Inputs<'_>) -> Option<Delivery> {
        // An archive names the entries that this device has called archived, also those that it lacks.
        if let Message::Inventory(inventory) = message
            && inputs.config.is_peer_archive
            && !inputs.state.remote().archived_bounds().cut.is_subset(&inventory.visible)
        {
            self.send_bounds(inputs);
        }
        let BoundsExchange { received, named_cut, repaired_cut, accepted, min_floor, .. } = &mut self.bounds;
        let mut apply_change = |mut change: BoundsChange, cut| {
            let earlier = received.take().map(|stated| stated.bounds).or_else(|| accepted.take());
            let mut bounds = earlier.unwrap_or_default();
            change.floor = change.floor.max(*min_floor);
            bounds.apply_change(change);
            *received = Some(StatedBounds { bounds, cut });
        };
        match message {
            Message::StampFloor { offset_s, counter } => {
                let floor = Stamp::new(
                    self.clocks.get_received_s().wrapping_add_signed(*offset_s),
                    (*counter).into(),
                );
                apply_change(BoundsChange { floor, ..BoundsChange::default() }, None);
            }
            Message::StampBounds { change, cut } => apply_change(change.clone(), cut.as_deref().cloned()),
            Message::Inventory(inventory) => {
                *named_cut = named_cut.union(&inventory.archived);
                *repaired_cut = inputs.config.is_peer_archive.then(|| DotSet::clone(&inventory.visible));
                if received.is_some() && std::mem::take(&mut self.bounds.has_cached_rows) {
                    self.deliveries.extend(list_cache_removals());
                }
            }
            _ => return None,
        }
        // The view may precede an earlier delivery of this session, which further rows improve.
        self.build_bounds_delivery(matches!(message, Message::StampBounds { .. }), inputs)
    }

    /// Delivers the peer's bounds on the archived cuts among the deliveries from `first_index` on. The responses do not show
    /// those cuts: a step without entries repeats its whole cut in their place.
    pub fn deliver_bounds(&mut self, first_index: usize, inputs: &Inputs<'_>) {
        let mut has_grown = false;
        for delivery in self.deliveries.iter().skip(first_index) {
            if let Delivery::Archived(cut) = delivery {
                has_grown |= self.bounds.named_cut.insert_all(cut);
            }
        }
        if has_grown {
            self.deliveries.extend(self.build_bounds_delivery(false, inputs));
        }
    }

    fn build_bounds_delivery(&self, is_forced: bool, inputs: &Inputs<'_>) -> Option<Delivery> {
        let StatedBounds { mut bounds, cut } = self.bounds.received.clone()?;
        let cut = cut.unwrap_or_else(|| self.bounds.named_cut.clone());
        bounds.set_repaired(bounds.is_repaired() || self.bounds.repaired_cut.as_ref() == Some(&cut));
        let stated = BoundedCut { cut, bounds };
        (is_forced || inputs.state.remote().archived_bounds().is_improved_by(&stated))
            .then_some(Delivery::StampBounds(stated))
    }

    fn send_bounds(&mut self, inputs: &Inputs<'_>) {
        if self.bounds.has_open_offer() {
            return;
        }
        let Inputs { state, now, .. } = *inputs;
        let earlier_s = self.clocks.estimate_peer_s(now).min(now.wall_s);
        let BoundedCut { cut, mut bounds } =
            collect_bounds(state, inputs.store, inputs.hub, (earlier_s, now.wall_s));
        if cut.is_empty() {
            return;
        }
        // A tablet keeps each row, since only an archive's clock has shown that the floor is in the past.
        let disputed_count = bounds.count_rows_after(earlier_s) - bounds.count_rows_after(now.wall_s);
        if state.role().is_archive() && disputed_count > MAX_DISPUTED_ROW_COUNT {
            bounds.fold_bounds_up_to(now.wall_s);
        }
        let is_declined = matches!(self.bounds.offer, OfferState::Declined(_));
        bounds.shrink_rows(if is_declined { MAX_UNOFFERED_ROW_COUNT } else { MAX_ROW_COUNT });
        if self.bounds.sent.is_none() && !is_declined && bounds.clone().shrink_rows(MAX_UNOFFERED_ROW_COUNT) {
            self.send(Message::BoundRows(RowsMessage::Offer(RowsOffer::new(cut, &bounds))));
            self.bounds.offer = OfferState::Open(bounds, VecDeque::new());
            return;
        }
        // A repaired cut costs bytes, and matters only if the floor would date every moved task.
        bounds.set_repaired(
            bounds.is_repaired() && ArchiveTime::is_future_time(bounds.floor().seconds(), earlier_s),
        );
        let released = state.remote().archived_bounds().bounds.released();
        bounds.set_released(if released.seconds() > earlier_s { released } else { Stamp::ZERO });
        let needs_cut = bounds.is_repaired() || !state.archived().is_subset(&cut);
        let stated = StatedBounds { bounds, cut: needs_cut.then_some(cut) };
        let previous = self.bounds.sent.replace(stated.clone());
        if previous.as_ref() == Some(&stated) {
            return;
        }
        let change = previous.map(|sent| sent.bounds).unwrap_or_default().compute_change(&stated.bounds);
        let (floor, sent_s) = (change.floor, self.clocks.get_sent_s());
        let has_only_floor = change.rows.is_empty() && change.released == Stamp::ZERO;
        self.send(match has_only_floor && !floor.has_tail() && stated.cut.is_none() {
            true => Message::StampFloor {
                offset_s: floor.seconds().wrapping_sub(sent_s) as i64,
                counter: floor.counter(),
            },
            false => Message::StampBounds { change, cut: stated.cut.map(Into::into) },
        });
    }
}

/// The bounds that this device knows. An archive needs those of its peers only for the archived entries that it lacks. It has rows
/// for those that are ahead of `earlier_s`, which is at most its own `wall_s`.
pub fn collect_bounds(
    state: &State,
    store: &dyn StoreReader,
    hub: &Registration,
    (earlier_s, wall_s): (u64, u64),
) -> BoundedCut {
    let learned = state.remote().archived_bounds();
    if !state.role().is_archive() {
        return learned.clone();
    }
    let mut bounds = hub.lock_visible_bounds().compute_bounds(state, store, (earlier_s, wall_s));
    bounds.fold_bounds_up_to(earlier_s);
    bounds.set_repaired(true);
    let own = BoundedCut { cut: state.visible().to_dots(), bounds };
    if learned.cut.is_subset(&own.cut) { own } else { learned.union(&own) }
}
