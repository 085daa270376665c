//! Receives a run of slices. Its entries come in dot order, so each frame covers the run's dots up to its last entry.

use crate::session::channel::Channel;
use crate::session::wire::{Frame, Slices};
use crate::state::State;
use crate::types::board_set::Scope;
use crate::{BoardSet, DecodeError, Delivery, DotSet};

pub struct SliceReceiver {
    scope: BoardSet,
    /// The dots of the run that no frame has covered yet.
    remaining: DotSet,
    removal_count: u64,
}

impl SliceReceiver {
    /// `state` is the one from which `request` was made.
    pub fn new(run: Slices, request: &Slices, state: &State) -> Result<Self, DecodeError> {
        if run.scope.is_empty() || !run.scope.is_subset(&request.scope) || !run.dots.is_subset(&request.dots)
        {
            return Err(DecodeError::Malformed("a run of slices is outside its request"));
        }
        Ok(Self { scope: run.scope.set, remaining: run.dots.set, removal_count: state.log().removal_count() })
    }

    pub fn receive_entries(&mut self, frame: &Frame, channel: &mut Channel) -> Result<(), DecodeError> {
        let entries = channel.codec.decode_bulk(frame.as_bytes())?;
        if !entries.is_sorted_by_key(|entry| entry.dot)
            || !entries.iter().all(|entry| self.remaining.contains(entry.dot))
        {
            return Err(DecodeError::Malformed(
                "the entries of a run of slices are not its dots in ascending order",
            ));
        }
        let Some(last_dot) = entries.last().map(|entry| entry.dot) else { return Ok(()) };
        let covered = (self.remaining.filter_ranges(|range| range.last_dot() < last_dot))
            .union(&self.remaining.intersection(&DotSet::from_prefixes([last_dot])));
        channel.deliver_entries(entries, true);
        self.deliver_coverage(covered, &mut channel.deliveries);
        Ok(())
    }

    /// Call it once the sender has sent all entries of the run.
    pub fn finish_run(&mut self, deliveries: &mut Vec<Delivery>) {
        self.deliver_coverage(self.remaining.clone(), deliveries);
    }

    fn deliver_coverage(&mut self, dots: DotSet, deliveries: &mut Vec<Delivery>) {
        self.remaining = self.remaining.difference(&dots);
        let scope = Scope::Only(self.scope.clone());
        deliveries.push(Delivery::Coverage { scope, dots, removal_count: self.removal_count });
    }
}
