//! Cuts that an archive has sent to other tablets on the peer's link. A peer that has caught up through one of
//! those names the cut by its hash.

use crate::state::compute_hash;
use crate::{DecodeError, DotSet};

/// The most cuts that one session offers.
const MAX_OFFER_COUNT: usize = 8;

#[derive(Debug, Default)]
pub struct Offers {
    sent: Vec<(u64, DotSet)>,
    received: Vec<u64>,
}

impl Offers {
    /// Returns the hash to send, unless `cut` or too many others have been offered.
    pub fn offer_cut(&mut self, cut: DotSet) -> Option<u64> {
        let hash = compute_hash(&cut);
        let is_new = self.sent.len() < MAX_OFFER_COUNT && self.get_cut(hash).is_err();
        self.sent.extend(is_new.then_some((hash, cut)));
        is_new.then_some(hash)
    }

    pub fn get_cut(&self, hash: u64) -> Result<&DotSet, DecodeError> {
        let offer = self.sent.iter().find(|(offered, _)| *offered == hash);
        offer.map(|(_, cut)| cut).ok_or(DecodeError("the adopted cut was not offered"))
    }

    pub fn receive(&mut self, hash: u64) {
        self.received.extend((self.received.len() < MAX_OFFER_COUNT).then_some(hash));
    }

    /// The hash of `cut`, if the peer has offered it.
    pub fn find_hash(&self, cut: &DotSet) -> Option<u64> {
        (!self.received.is_empty()).then(|| compute_hash(cut)).filter(|hash| self.received.contains(hash))
    }
}
