//! Lets the replicas of one process, as in a simulation, keep a single copy of what they have in common.

use super::Replica;
use crate::View;
use crate::store::Store;

impl<S: Store> Replica<S> {
    /// A replica with the last flushed state, as [`Replica::open`] would recover it from `store`, which must be
    /// a copy of this one's. Both share their memory. It writes no repairs. `seed` must be new. For simulations.
    pub fn fork(&self, store: S, seed: u64) -> Self {
        Self::from_state(store, self.staging.flushed().clone(), self.staging.author.create_passive_copy(seed))
    }

    /// Replaces parts of the state by equal parts of `other`. Their memory is freed after the next flush.
    pub fn share_memory(&mut self, other: &View) {
        self.staging.state.share_memory(&other.0);
    }
}
