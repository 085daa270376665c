//! Tells a tablet in each session which of this archive's entries it keeps, since a restore makes it forget them.

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::Message;
use crate::state::{State, StoredReport};
use crate::store::StoreError;
use crate::{Delivery, DotRange, DotSet};

/// A message of about 500 bytes.
const RANGES_PER_MESSAGE: usize = 128;

/// Of the entries that lack a holder, one session offers its tablet at most this many, with this many bytes of bodies.
/// They precede relay data, so on an uplink they take only a small part of a window.
const UPLINK_OFFER_LIMITS: (usize, usize) = (64, 4 << 10);
const LOCAL_OFFER_LIMITS: (usize, usize) = (4_096, crate::entry::MAX_ENTRY_LENGTH);

#[derive(Default)]
pub struct CopyAssignments {
    /// The peer's entries that it has not been told of, once they have been listed.
    unsent: Option<Vec<DotRange>>,
    /// The entries of which it becomes a holder once its `Synced` confirms that it stores them.
    offered: DotSet,
    /// The further offers of a live session. No message confirms them, so they stay unassigned.
    live_offers: DotSet,
    last_offer_s: u64,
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
        if !state.role().is_archive() || peer.inventory.is_none() {
            return Ok(());
        }
        let mut is_due = is_idle || self.unsent.is_none();
        let is_told = !config.is_peer_archive;
        let holders = state.custody().copy_holders();
        let select_own = || state.select_own_dots(state.archived()).intersection(state.whole());
        if self.unsent.is_none() {
            self.last_offer_s = now.wall_s;
            if is_told && peer.is_relaying() {
                let own = select_own();
                self.offered = select_offer(&holders.select_unassigned(&own), inputs, peer, channel)?;
                if self.offered.is_empty() {
                    let dots =
                        select_with_remote_holder(&holders.select_assignable(config.peer, &own), state);
                    self.offered = limit_offer(&dots, !channel.link.is_known_local(), inputs)?;
                }
                send_copies(&self.offered, channel);
            }
            self.unsent = Some(holders.get_dots(config.peer).ranges().filter(|_| is_told).collect());
        } else if is_told
            && config.is_live
            && peer.is_relaying()
            && self.last_offer_s.abs_diff(now.wall_s) >= inputs.get_tuning().announce.live_offer_interval_s
        {
            self.last_offer_s = now.wall_s;
            let unassigned = holders.select_unassigned(&select_own()).difference(&self.live_offers);
            let offer = select_offer(&unassigned, inputs, peer, channel)?;
            self.live_offers.insert_all(&offer);
            send_copies(&offer, channel);
        }
        let unsent = self.unsent.get_or_insert_default();
        while std::mem::replace(&mut is_due, is_idle) && !unsent.is_empty() {
            send_copies(&unsent.drain(unsent.len().saturating_sub(RANGES_PER_MESSAGE)..).collect(), channel);
        }
        if peer.is_synced && !self.offered.is_empty() {
            channel.deliveries.push(Delivery::CopyHolder(config.peer, std::mem::take(&mut self.offered)));
        }
        Ok(())
    }
}

fn send_copies(dots: &DotSet, channel: &mut Channel) {
    if !dots.is_empty() {
        channel.send(Message::Copies(dots.encode(&DotSet::new(), Encoding::Plain)));
    }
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

/// The next offer of the `unassigned` entries.
fn select_offer(
    unassigned: &DotSet,
    inputs: &Inputs<'_>,
    peer: &Peer,
    channel: &Channel,
) -> Result<DotSet, StoreError> {
    let offer = limit_offer(unassigned, channel.link.is_uplink(), inputs)?;
    Ok(if offer.is_empty() && peer.is_gateway { take_long_offer(unassigned, inputs) } else { offer })
}

/// The first of the `candidates` that fit in one offer.
fn limit_offer(candidates: &DotSet, is_uplink: bool, inputs: &Inputs<'_>) -> Result<DotSet, StoreError> {
    let (max_count, max_length) = if is_uplink { UPLINK_OFFER_LIMITS } else { LOCAL_OFFER_LIMITS };
    let skipped = if is_uplink { inputs.hub.lock_repair_claims().long_copies.clone() } else { DotSet::new() };
    let (mut offered, mut total_length) = (Vec::new(), 0);
    for dot in candidates.difference(&skipped).iter().take(max_count) {
        let mut length = 0;
        inputs.store.scan_entries(&[dot.into()], &mut |entry| length = entry.body.len())?;
        if length > max_length {
            inputs.hub.lock_repair_claims().long_copies.insert_all(&DotSet::from_iter([dot]));
        } else if total_length + length <= max_length {
            total_length += length;
            offered.push(dot);
        } else {
            break;
        }
    }
    Ok(offered.into_iter().collect())
}

/// The first of the `candidates`, of any length, if such an offer is due.
fn take_long_offer(candidates: &DotSet, inputs: &Inputs<'_>) -> DotSet {
    let (mut claims, wall_s) = (inputs.hub.lock_repair_claims(), inputs.now.wall_s);
    if candidates.is_empty()
        || claims.last_long_offer_s.abs_diff(wall_s) < inputs.get_tuning().announce.long_offer_interval_s
    {
        return DotSet::new();
    }
    claims.last_long_offer_s = wall_s;
    candidates.iter().take(1).collect()
}
