//! Keeps the tablets of a crew from pushing each entry to each other.
//!
//! Each tells its local peers who its others are. An entry that came from one of those reaches it directly, so the others
//! only offer it. If it has not arrived after `offer_timeout_ms`, the tablet asks for the push
//! (journal/decisions/push-offers.md).

use std::collections::BTreeMap;

use crate::session::channel::{Channel, Inputs};
use crate::session::hub::LinkState;
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::offers::OfferMessage;
use crate::{DecodeError, DeviceId, DotSet};

/// A device with more local peers names none, since each change of the list costs a message to each of them.
const MAX_PEER_COUNT: usize = 16;

/// A set of received or offered entries starts again above this many. Only the latest can still be pushed.
const MAX_REMEMBERED_COUNT: u64 = 4_096;

#[derive(Default)]
pub struct Offers {
    /// The last `LocalPeers` of this device, and that of the peer.
    sent_peers: Vec<DeviceId>,
    received_peers: Vec<DeviceId>,
    /// The entries that this device has offered, those of them that no message has named yet, and those that the peer misses.
    offered: DotSet,
    unsent: DotSet,
    missing: DotSet,
    /// The peer's offers by their deadline.
    awaited: BTreeMap<u64, DotSet>,
}

impl Offers {
    pub fn handle_message(&mut self, message: OfferMessage, inputs: &Inputs<'_>) -> Result<(), DecodeError> {
        let decode_dots = |bytes: &[u8]| DotSet::decode(bytes, &DotSet::new(), Encoding::Plain);
        match message {
            OfferMessage::LocalPeers(peers) => {
                DecodeError::check_limit("the count of local peers", peers.len(), MAX_PEER_COUNT)?;
                self.received_peers = peers;
            }
            OfferMessage::Offered(bytes) => {
                let deadline_ms = inputs.now.monotonic_ms + inputs.get_tuning().announce.offer_timeout_ms;
                self.awaited.entry(deadline_ms).or_default().insert_all(&decode_dots(&bytes)?);
            }
            OfferMessage::Missing(bytes) => {
                self.missing.insert_all(&decode_dots(&bytes)?.intersection(inputs.state.whole()));
            }
        }
        Ok(())
    }

    pub fn poll_transmit(&mut self, inputs: &Inputs<'_>, channel: &Channel) -> Option<OfferMessage> {
        let encode_dots = |dots: DotSet| dots.encode(&DotSet::new(), Encoding::Plain);
        if !self.unsent.is_empty() {
            return Some(OfferMessage::Offered(encode_dots(std::mem::take(&mut self.unsent))));
        }
        while let Some(due) = self.awaited.first_entry().filter(|due| *due.key() <= inputs.now.monotonic_ms) {
            let missing = due.remove().difference(inputs.state.whole()).difference(inputs.state.visible());
            if !missing.is_empty() {
                return Some(OfferMessage::Missing(encode_dots(missing)));
            }
        }
        let peers = list_local_peers(inputs, channel);
        (peers != self.sent_peers).then(|| {
            self.sent_peers.clone_from(&peers);
            OfferMessage::LocalPeers(peers)
        })
    }

    /// The monotonic time at which `poll_transmit` examines the next offer.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.awaited.keys().next().copied()
    }

    /// Those of `new` that have come from the peer's own local peers.
    pub fn select_offerable(&self, new: &DotSet, inputs: &Inputs<'_>) -> DotSet {
        if self.received_peers.is_empty() || !inputs.config.is_live {
            return DotSet::new();
        }
        let scheduler = inputs.hub.lock_scheduler();
        let sources =
            scheduler.list_live_local_links().filter(|link| self.received_peers.contains(&link.peer));
        sources.fold(DotSet::new(), |all, link| all.union(&link.received_dots.intersection(new)))
    }

    pub fn offer_entries(&mut self, dots: &DotSet) {
        self.unsent.insert_all(dots);
        remember_dots(&mut self.offered, dots);
    }

    /// The latest entries that the peer has been told of, and asks for unless they arrive.
    pub fn get_offered(&self) -> &DotSet {
        &self.offered
    }

    /// Whether the peer waits for a push.
    pub fn has_missing(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn take_missing(&mut self) -> DotSet {
        std::mem::take(&mut self.missing)
    }
}

/// Tells the other sessions that the whole entries `dots` have come over `link`. Call it before the replica has them.
pub fn record_entry_source(link: &mut LinkState, dots: &DotSet) {
    if link.is_live && !link.is_uplink && !dots.is_empty() {
        remember_dots(&mut link.received_dots, dots);
    }
}

fn remember_dots(remembered: &mut DotSet, dots: &DotSet) {
    if remembered.count_dots() > MAX_REMEMBERED_COUNT {
        *remembered = DotSet::new();
    }
    remembered.insert_all(dots);
}

/// The list for `LocalPeers`. A session that is not live can end before an offer's deadline, so it gets none.
fn list_local_peers(inputs: &Inputs<'_>, channel: &Channel) -> Vec<DeviceId> {
    if !inputs.config.is_live || channel.link.is_uplink() || inputs.state.role().is_archive() {
        return Vec::new();
    }
    let scheduler = inputs.hub.lock_scheduler();
    let peers =
        scheduler.list_live_local_links().map(|link| link.peer).filter(|peer| *peer != inputs.config.peer);
    let peers = Vec::from_iter(peers.take(MAX_PEER_COUNT + 1));
    if peers.len() > MAX_PEER_COUNT { Vec::new() } else { peers }
}
