//! Connects a [`Reply`] with the [`DeltaReply`] of its request.

use super::{Reply, SentCounts};
use crate::DotSet;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::deltas::{DeltaReply, PrecedingEntries};
use crate::session::serve::repair_wait::{RepairWait, collect_unarchived_dots, find_referenced_dots};
use crate::session::serve::snapshots::SnapshotSource;
use crate::session::wire::{Request, Snapshots, Stream};
use crate::store::StoreError;

impl Reply {
    /// Whether the response is a delta that waits for nothing but its assembly.
    pub fn poll_chosen_delta(&mut self, inputs: &Inputs<'_>, channel: &Channel) -> bool {
        let (Some(request), Some(delta)) = (&self.request, &mut self.delta) else { return false };
        delta.poll_resumption(request, inputs, channel)
    }

    /// Whether the request waits for an epoch.
    pub fn poll_epoch(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) -> bool {
        let (Some(request), Some(delta)) = (&self.request, &mut self.delta) else { return false };
        let due_view = self.repair_wait.as_ref().and_then(RepairWait::get_due_view);
        delta.poll_epoch((request, due_view), inputs, peer, channel)
    }

    pub(super) fn has_chosen_delta(&self) -> bool {
        self.delta.as_ref().is_some_and(DeltaReply::is_chosen)
    }

    /// Returns whether the chosen delta is assembled. If not, the next poll plans another response.
    pub(super) fn plan_delta(
        &mut self,
        stream: Stream,
        inputs: &Inputs<'_>,
        peer: &mut Peer,
        channel: &mut Channel,
    ) -> Result<bool, StoreError> {
        let (Some(request), Some(delta)) = (&self.request, self.delta.take()) else { return Ok(false) };
        let mut preceding =
            PrecedingEntries { held: collect_unarchived_dots(peer), referenced: DotSet::new() };
        if let Request::CatchUp(request) = request {
            preceding.referenced = find_referenced_dots(request, &preceding.held, inputs);
        }
        self.repair_wait.iter().for_each(|wait| _ = preceding.held.insert_all(wait.get_handed_over()));
        let Some(mut planned) = delta.plan_response(request, &preceding, inputs, channel)? else {
            channel.wake_ms = inputs.now.monotonic_ms;
            return Ok(false);
        };
        match (request, planned.cut) {
            (Request::CatchUp(request), Some(cut)) => {
                peer.visible = peer.visible.union(&cut);
                self.dots = cut.difference(&request.from).difference(inputs.state.archived());
                self.active_cut = Some(cut);
            }
            (Request::Snapshots(request), _) if !request.boards.is_subset(&planned.joined_boards) => {
                let boards = request.boards.difference(&planned.joined_boards).into();
                let rest = Snapshots { boards, ..request.clone() };
                planned.source.append_source(Box::new(SnapshotSource::new(inputs, (stream, &rest), peer)));
            }
            _ => {}
        }
        (self.request, self.repair_wait) = (None, None);
        self.source = Some(Box::new(planned.source));
        self.queue_responses(planned.opening, SentCounts::default());
        Ok(true)
    }
}
