//! Which of an archive's own entries its sessions are handing to tablets.

use crate::DotSet;

#[derive(Debug, Default)]
pub struct RepairClaims {
    /// The own entries that have been examined, and the repairs among them.
    pub examined_dots: DotSet,
    pub known_repairs: DotSet,
    /// The own entries that a peer stores. Each is archived once all earlier ones are.
    pub stored_elsewhere: DotSet,
    shares: Vec<Share>,
}

/// Entries that have had no receipt.
#[derive(Debug)]
struct Share {
    session_id: u64,
    dots: DotSet,
    start_ms: u64,
}

impl RepairClaims {
    /// The entries that are stored elsewhere, or on their way there for less than `timeout_ms`.
    pub fn collect_claimed(&mut self, timeout_ms: u64, now_ms: u64) -> DotSet {
        self.shares.retain(|share| !share.dots.is_subset(&self.stored_elsewhere));
        let shares = self.shares.iter().filter(|share| now_ms < share.start_ms + timeout_ms);
        self.stored_elsewhere.union(&shares.flat_map(|share| share.dots.ranges()).collect())
    }

    pub fn claim_share(&mut self, session_id: u64, dots: DotSet, now_ms: u64) {
        self.shares.push(Share { session_id, dots, start_ms: now_ms });
    }

    pub fn remove_session(&mut self, session_id: u64) {
        self.shares.retain(|share| share.session_id != session_id);
    }
}
