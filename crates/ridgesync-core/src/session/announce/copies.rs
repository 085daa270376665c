//! The second copies of an archive's own entries.
//!
//! The archive offers those that need a holder, and records the device that confirms them. It tells each holder in every
//! session which it keeps, since a restore makes a device forget them.

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::Message;
use crate::state::{State, StoredReport};
use crate::store::StoreError;
use crate::{Delivery, DotRange, DotSet};

/// A message of about 500 bytes.
const RANGES_PER_MESSAGE: usize = 128;

/// An offer has at most this many entries, and this many bytes of bodies unless it is a single entry. That spreads a
/// backlog over many devices.
const UPLINK_OFFER_LIMITS: (usize, usize) = (256, 16 << 10);
const LOCAL_OFFER_LIMITS: (usize, usize) = (4_096, crate::entry::MAX_ENTRY_LENGTH);

/// The archive's side.
#[derive(Default)]
pub struct CopyAssignments {
    /// The peer's entries that it has not been told of, once they have been listed.
    unsent: Option<Vec<DotRange>>,
    last_offer: DotSet,
    /// The wall time at which the session last looked for entries to offer.
    last_check_s: Option<u64>,
}

impl CopyAssignments {
    /// Sends the offer and the latest ranges at once, and the others when the session `is_idle`.
    pub fn poll_assignments(
        &mut self,
        is_idle: bool,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<(), StoreError> {
        let Inputs { state, config, now, .. } = *inputs;
        if !state.role().is_archive() || config.is_peer_archive || peer.inventory.is_none() {
            return Ok(());
        }
        let interval_s = inputs.get_tuning().announce.live_offer_interval_s;
        if peer.is_relaying()
            && !peer.is_relay_paused
            && self
                .last_check_s
                .is_none_or(|check_s| config.is_live && check_s.abs_diff(now.wall_s) >= interval_s)
        {
            self.last_check_s = Some(now.wall_s);
            self.send_offer(inputs, channel)?;
        }
        let mut is_due = is_idle || self.unsent.is_none();
        let holders = state.custody().copy_holders();
        let unsent = self.unsent.get_or_insert_with(|| holders.get_dots(config.peer).ranges().collect());
        while std::mem::replace(&mut is_due, is_idle) && !unsent.is_empty() {
            let dots = unsent.drain(unsent.len().saturating_sub(RANGES_PER_MESSAGE)..).collect();
            channel.send(Message::Copies(encode_dots(&dots)));
        }
        Ok(())
    }

    /// Offers the next entries without a holder, or else those whose only holder meets only relays.
    fn send_offer(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> Result<(), StoreError> {
        let Inputs { state, config, hub, now, .. } = *inputs;
        let (holders, own) = (
            state.custody().copy_holders(),
            state.select_own_dots(state.archived()).intersection(state.whole()),
        );
        // The lock is held until the offer is recorded, so that concurrent sessions offer different entries.
        let mut offers = hub.lock_copy_offers();
        let timeout_s = inputs.get_tuning().announce.offer_timeout_s;
        let select_available = |dots| offers.select_available(config.peer, &dots, timeout_s, now.wall_s);
        let mut candidates = select_available(holders.select_unassigned(&own));
        if candidates.is_empty() {
            candidates = select_available(select_with_remote_holder(
                &holders.select_assignable(config.peer, &own),
                state,
            ));
        }
        let offer = limit_offer(&candidates, channel.link.is_uplink(), inputs)?;
        if !offer.is_empty() && offer != self.last_offer {
            offers.record_offer(config.peer, offer.clone(), hub.id, now.wall_s);
            channel.send(Message::CopiesOffered(encode_dots(&offer)));
        }
        self.last_offer = offer;
        Ok(())
    }
}

/// The delivery that makes this device keep the entries `dots` of the peer for good, unless it does.
pub fn pin_copies(dots: DotSet, inputs: &Inputs<'_>) -> Option<Delivery> {
    let is_new = inputs.config.is_peer_archive && !dots.is_subset(inputs.state.custody().pinned_dots());
    is_new.then_some(Delivery::CopiesAssigned(dots))
}

/// Confirms the offered entries that the flushed state has whole and pinned, and pins those that another session has brought.
pub fn confirm_offered_copies(inputs: &Inputs<'_>, peer: &mut Peer, channel: &mut Channel) {
    if peer.offered_copies.is_empty() {
        return;
    }
    let stored = peer.offered_copies.intersection(inputs.state.whole());
    let confirmed = stored.intersection(inputs.state.custody().pinned_dots());
    channel.deliveries.extend(pin_copies(stored, inputs));
    if !confirmed.is_empty() {
        peer.offered_copies = peer.offered_copies.difference(&confirmed);
        channel.send(Message::CopiesStored(encode_dots(&confirmed)));
    }
}

fn encode_dots(dots: &DotSet) -> Vec<u8> {
    dots.encode(&DotSet::new(), Encoding::Plain)
}

/// The members of `dots` that one holder keeps which meets only relays. After a restore, nothing would tell it of them again.
fn select_with_remote_holder(dots: &DotSet, state: &State) -> DotSet {
    let holders = state.custody().copy_holders();
    let is_remote = |holder: &_| {
        let met_s = state.freshness().meetings().get(holder).map_or(0, |(met_s, _)| *met_s);
        state.freshness().reports().get(holder).is_some_and(|StoredReport { report, .. }| {
            !report.path.is_empty()
                && report.contact_s.saturating_sub(met_s)
                    >= state.settings().tuning.announce.remote_holder_interval_s
        })
    };
    let remote = holders.list_holders().into_iter().filter(is_remote);
    remote
        .map(|holder| holders.get_dots(holder).intersection(dots))
        .find(|kept| !kept.is_empty())
        .unwrap_or_default()
}

/// The first of the `candidates` that fit in one offer. That is at least one, whatever its length.
fn limit_offer(candidates: &DotSet, is_uplink: bool, inputs: &Inputs<'_>) -> Result<DotSet, StoreError> {
    let (max_count, max_length) = if is_uplink { UPLINK_OFFER_LIMITS } else { LOCAL_OFFER_LIMITS };
    let (mut offered, mut total_length) = (Vec::new(), 0);
    for dot in candidates.iter().take(max_count) {
        inputs.store.scan_entries(&[dot.into()], &mut |entry| total_length += entry.body.len())?;
        if total_length > max_length && !offered.is_empty() {
            break;
        }
        offered.push(dot);
    }
    Ok(offered.into_iter().collect())
}
