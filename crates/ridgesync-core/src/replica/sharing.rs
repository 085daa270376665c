//! Lets the replicas of one process, as in a simulation, keep a single copy of what they have in common.

use super::{Replica, ReplicaConfig};
use crate::View;
use crate::state::State;
use crate::store::Store;

impl<S: Store> Replica<S> {
    /// A replica with the last flushed state, as [`Replica::open`] would recover it from `store`, which must be
    /// a copy of this one's. Both share their memory. It writes no repairs. `seed` must be new. For simulations.
    pub fn fork(&self, store: S, seed: u64) -> Self {
        let fork =
            Self::from_state(ReplicaConfig { seed, ..self.config }, store, State::clone(&self.flushed.0));
        Self { is_fork: true, ..fork }
    }

    /// Replaces parts of the state by equal parts of `other`. Their memory is freed after the next flush.
    pub fn share_memory(&mut self, other: &View) {
        let (state, mut other) = (&mut self.state, State::clone(&other.0));
        if state.directory == other.directory
            && !state.names.ptr_eq(&other.names)
            && state.names == other.names
        {
            state.names = other.names.clone();
        }
        let mut others = Vec::new();
        other.visit_sets(|set| others.push(set.clone()));
        state.visit_sets(|set| {
            if let Some(equal) = others.iter().find(|other| **other == *set) {
                *set = equal.clone();
            }
        });
        let find_slots =
            |board| other.boards.get(&board).or_else(|| Some(&other.snapshots.get_staged(board)?[0].slots));
        for (&board, slots) in &state.boards.clone() {
            if let Some(shared) = find_slots(board).and_then(|other| slots.share_slots(other)) {
                state.boards.insert(board, shared);
            }
        }
        for (&board, pieces) in &state.snapshots.staged.clone() {
            if let Some(shared) = find_slots(board).and_then(|other| pieces[0].slots.share_slots(other)) {
                state.snapshots.staged[&board][0].slots = shared;
            }
        }
    }
}
