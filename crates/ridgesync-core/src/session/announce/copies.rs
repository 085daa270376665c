//! Tells a tablet in each session which of this archive's entries it keeps, since a restore makes it forget them.

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::{Message, features};
use crate::store::StoreError;
use crate::{Delivery, DotRange, DotSet};

/// A message of about 500 bytes.
const RANGES_PER_MESSAGE: usize = 128;

/// Of the entries without a holder, one session offers its tablet at most this many, with this many bytes of bodies.
/// They precede relay data, so on an uplink they take only a small part of a window.
const UPLINK_OFFER_LIMITS: (usize, usize) = (64, 4 << 10);
const LOCAL_OFFER_LIMITS: (usize, usize) = (4_096, crate::entry::MAX_ENTRY_LENGTH);

/// An archive offers one longer entry to a gateway at most this often.
const LONG_OFFER_INTERVAL_S: u64 = 3_600;

#[derive(Default)]
pub struct CopyAssignments {
    /// The peer's entries that it has not been told of, once they have been listed.
    unsent: Option<Vec<DotRange>>,
    /// The entries of which it becomes the holder once its `Synced` confirms that it stores them.
    offered: DotSet,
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
        let Inputs { state, config, .. } = *inputs;
        if !state.is_archive || peer.inventory.is_none() {
            return Ok(());
        }
        let mut is_due = is_idle || self.unsent.is_none();
        let is_told = !config.is_peer_archive && peer.has_feature(features::COPY_ASSIGNMENTS);
        if self.unsent.is_none() {
            let holders = &state.added.copy_holders;
            let unassigned =
                holders.select_unassigned(&state.select_own_dots(&state.archived)).intersection(&state.whole);
            if config.is_peer_archive {
                self.offered = unassigned.intersection(&peer.visible);
            } else if is_told && peer.is_relaying() {
                self.offered = limit_offer(&unassigned, channel.link.is_uplink(), inputs)?;
                if self.offered.is_empty() && peer.is_gateway {
                    self.offered = take_long_offer(&unassigned, inputs);
                }
                send_copies(&self.offered, channel);
            }
            self.unsent = Some(holders.get_dots(config.peer).ranges().filter(|_| is_told).collect());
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

/// The first of the `unassigned` entries that fit in one offer.
fn limit_offer(unassigned: &DotSet, is_uplink: bool, inputs: &Inputs<'_>) -> Result<DotSet, StoreError> {
    let (max_count, max_length) = if is_uplink { UPLINK_OFFER_LIMITS } else { LOCAL_OFFER_LIMITS };
    let skipped = if is_uplink { inputs.hub.lock_repair_claims().long_copies.clone() } else { DotSet::new() };
    let (mut offered, mut total_length) = (Vec::new(), 0);
    for dot in unassigned.difference(&skipped).iter().take(max_count) {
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

/// The first of the `unassigned` entries, of any length, if such an offer is due.
fn take_long_offer(unassigned: &DotSet, inputs: &Inputs<'_>) -> DotSet {
    let (mut claims, wall_s) = (inputs.hub.lock_repair_claims(), inputs.now.wall_s);
    if unassigned.is_empty() || claims.last_long_offer_s.abs_diff(wall_s) < LONG_OFFER_INTERVAL_S {
        return DotSet::new();
    }
    claims.last_long_offer_s = wall_s;
    unassigned.iter().take(1).collect()
}
