//! Drops the steps of a response on the neighborhood that add nothing.
//!
//! A device announces each step to its other peers, which then ask it again. Three live devices would otherwise answer each
//! other with the same steps for as long as their sessions last (journal/bugs/0.8/repeated-steps-circulate.md).

use foldhash::HashSet;

use super::receiver::OpenStream;
use crate::Delivery;
use crate::session::wire::{CatchUp, Purpose, Request};
use crate::types::serialization::compute_hash;

/// The most steps that a session remembers.
const MAX_STEP_COUNT: usize = 4_096;

#[derive(Default)]
pub struct RepeatedSteps {
    /// The cut and the scope of each step. A device keeps only so many cuts and coverage records, so the state alone can
    /// take the same step for news again.
    hashes: HashSet<(u128, u64)>,
}

impl RepeatedSteps {
    /// `open` has just received a step, and has added the `deliveries` from `first_index` on.
    pub fn filter_step(&mut self, open: &OpenStream, deliveries: &mut Vec<Delivery>, first_index: usize) {
        let (Request::CatchUp(CatchUp { purpose: Purpose::Neighborhood { .. }, .. }), Some(scope)) =
            (&open.request, open.get_step_scope())
        else {
            return;
        };
        let (state, added) = (&open.view.0, &deliveries[first_index..]);
        let Some(index) = added.iter().position(|delivery| matches!(delivery, Delivery::Cut(_))) else {
            return;
        };
        let Delivery::Cut(new) = &added[index] else { unreachable!("index is that of a cut") };
        let adds_coverage = |delivery: &Delivery| matches!(delivery, Delivery::Coverage { dots, .. } if !dots.is_subset(&state.find_covered(scope)));
        let is_news = added.iter().any(adds_coverage) || !state.list_cuts().any(|known| *known == new.cut);
        if self.hashes.len() >= MAX_STEP_COUNT {
            self.hashes.clear();
        }
        if !is_news || !self.hashes.insert((new.cut.compute_hash(), compute_hash(scope))) {
            deliveries.remove(first_index + index);
        }
    }
}
