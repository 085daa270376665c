//! Lets the replicas of one process, as in a simulation, keep a single copy of what they have in common.

use super::{Replica, ReplicaConfig};
use crate::state::State;
use crate::store::Store;
use crate::{DotSet, View};

impl<S: Store> Replica<S> {
    /// A replica with the last flushed state, as [`Replica::open`] would recover it from `store`, which must be
    /// a copy of this one's. Both share their memory. `seed` must be new. For simulations.
    pub fn fork(&self, store: S, seed: u64) -> Self {
        let fork =
            Self::from_state(ReplicaConfig { seed, ..self.config }, store, State::clone(&self.flushed.0));
        Self { unchecked_boards: self.unchecked_boards.clone(), ..fork }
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
        let others: Vec<DotSet> = list_sets(&mut other).map(|set| set.clone()).collect();
        for set in list_sets(state) {
            if let Some(equal) = others.iter().find(|other| **other == *set) {
                *set = equal.clone();
            }
        }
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

/// The sets of `state` that can have a range for each writer.
fn list_sets(state: &mut State) -> impl Iterator<Item = &mut DotSet> {
    let known_cuts = state.known_cuts.iter_mut().map(|known| &mut known.cut);
    let milestones = state.milestones.iter_mut().map(|(_, cut)| cut);
    let current = [&mut state.visible, &mut state.archived, &mut state.whole];
    current.into_iter().chain(known_cuts).chain(milestones).chain(state.coverage.list_sets_mut())
}
