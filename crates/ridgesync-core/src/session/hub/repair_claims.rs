//! Which of an archive's own entries its sessions are handing to tablets.

use std::collections::BTreeMap;

use crate::DotSet;

#[derive(Debug, Default)]
pub struct RepairClaims {
    /// The own entries that are known to be repairs.
    pub known_repairs: DotSet,
    /// The own entries that a peer stores. Each is archived once all earlier ones are.
    pub stored_elsewhere: DotSet,
    /// The own entries that are known to be too long to be offered to a new holder on an uplink.
    pub long_copies: DotSet,
    /// The wall time at which one of those was last offered to a gateway all the same.
    pub last_long_offer_s: u64,
    /// By session, its share and the time of its response.
    shares: BTreeMap<u64, (DotSet, u64)>,
}

impl RepairClaims {
    /// The entries that are stored elsewhere or on their way there in other sessions, and the number of sessions that
    /// have begun a response lately, this one included.
    pub fn collect_claimed(&mut self, session_id: u64, lifetime_ms: u64, now_ms: u64) -> (DotSet, usize) {
        self.shares.retain(|id, (_, since_ms)| *id != session_id && now_ms < *since_ms + lifetime_ms);
        let shares = self.shares.values().flat_map(|(share, _)| share.ranges());
        (self.stored_elsewhere.union(&shares.collect()), self.shares.len() + 1)
    }

    pub fn claim_share(&mut self, session_id: u64, share: DotSet, now_ms: u64) {
        self.shares.insert(session_id, (share, now_ms));
    }

    pub fn remove_session(&mut self, session_id: u64) {
        self.shares.remove(&session_id);
    }
}
