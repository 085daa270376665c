//! Tells a tablet in each session which of this archive's entries it keeps, since a restore makes it forget them.

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::{Message, features};
use crate::{Delivery, DotRange, DotSet};

/// A message of about 500 bytes.
const RANGES_PER_MESSAGE: usize = 128;

/// Of the entries without a holder, one session on an uplink or on a local link assigns this many to its tablet.
const MAX_UPLINK_ASSIGNED_COUNT: usize = 64;
const MAX_LOCAL_ASSIGNED_COUNT: usize = 4_096;

#[derive(Default)]
pub struct CopyAssignments {
    /// The peer's entries that it has not been told of, once they have been listed.
    unsent: Option<Vec<DotRange>>,
}

impl CopyAssignments {
    /// Sends the latest ranges at once, and the others when the session `is_idle`.
    pub fn poll_assignments(
        &mut self,
        is_idle: bool,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) {
        if !inputs.state.is_archive || peer.inventory.is_none() {
            return;
        }
        let mut is_due = is_idle || self.unsent.is_none();
        let unsent =
            self.unsent.get_or_insert_with(|| assign_copies(inputs, peer, channel).ranges().collect());
        while std::mem::replace(&mut is_due, is_idle) && !unsent.is_empty() {
            let part: DotSet = unsent.drain(unsent.len().saturating_sub(RANGES_PER_MESSAGE)..).collect();
            channel.send(Message::Copies(part.encode(&DotSet::new(), Encoding::Plain)));
        }
    }
}

/// Assigns the peer entries whose holder was revoked, or is not recorded. Returns all that it must be told of.
fn assign_copies(inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) -> DotSet {
    let Inputs { state, config, .. } = *inputs;
    let holders = &state.added.copy_holders;
    let unassigned =
        holders.select_unassigned(&state.select_own_dots(&state.archived)).intersection(&state.whole);
    let is_told = !config.is_peer_archive && peer.has_feature(features::COPY_ASSIGNMENTS);
    let max_count =
        if channel.link.is_uplink() { MAX_UPLINK_ASSIGNED_COUNT } else { MAX_LOCAL_ASSIGNED_COUNT };
    let added = if config.is_peer_archive {
        unassigned.intersection(&peer.visible)
    } else if is_told && peer.is_relaying() {
        unassigned.iter().take(max_count).collect()
    } else {
        DotSet::new()
    };
    let told = if is_told { holders.get_dots(config.peer).union(&added) } else { DotSet::new() };
    channel.deliveries.extend((!added.is_empty()).then_some(Delivery::CopyHolder(config.peer, added)));
    told
}
