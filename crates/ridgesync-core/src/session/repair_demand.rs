//! Has the replica publish the derived repairs that the peer cannot derive, because it lacks one of their boards.
//!
//! A peer that stores those boards derives the same repair, and publishes it for its own peers. So each chain of meetings carries it.
//! The holders in a meeting of several devices would all publish at once, so each first leaves that to its *delegates*: the
//! connected archives, and the tablets with a lower id. The session does not complete until it has the repairs.

use super::channel::{Channel, Inputs, Peer};
use super::hub::LinkState;
use super::wire::{CatchUp, Purpose, Request};
use crate::{BoardSet, Delivery, RepairDemand};

/// No event tells a session that its delegates have changed, so it examines them this often while it waits.
const DELEGATE_POLL_INTERVAL_MS: u64 = 100;

/// The live tablets of a gateway get a conflict at once, and do not know each other. Their ids divide them into this many groups,
/// which publish one after another.
const STAGGER_GROUP_COUNT: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct DemandTracker {
    /// Whether a request has named the peer's active boards.
    has_peer_boards: bool,
    /// The last demand, and the revision of the derived repairs at that time.
    sent: Option<(RepairDemand, u64)>,
    /// While the peer lacks a repair, the monotonic time from which neither a delegate nor a download delays it.
    deadline_ms: Option<u64>,
    /// While a live gateway lacks a repair, the monotonic time at which the group of this device publishes.
    stagger_end_ms: Option<u64>,
}

impl DemandTracker {
    /// Publishes ahead of the response to `request`, unless that can wait. `peer` has the boards of `request`.
    pub fn handle_request(
        &mut self,
        request: &Request,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) {
        let scope = match request {
            Request::CatchUp(CatchUp { purpose: Purpose::Active(active), .. }) => {
                self.has_peer_boards = true;
                inputs.hub.update_link(|link| link.is_peer_gateway = Some(active.is_gateway));
                if channel.lifecycle.is_complete() || may_delay_repairs(inputs, peer) {
                    return;
                }
                None
            }
            Request::Snapshots(request) => Some(request.boards.set.clone()),
            _ => return,
        };
        let demand = self.find_demand(inputs, peer).map(|demand| RepairDemand { scope, ..demand });
        channel.deliveries.extend(demand.map(Delivery::RepairDemand));
    }

    /// Demands the repairs that the peer lacks, unless its own response `is_arriving` and may have them. Returns whether the
    /// session must continue with the next view.
    pub fn poll_demand(
        &mut self,
        is_arriving: bool,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> bool {
        let Some(mut demand) = self.find_demand(inputs, peer).filter(|_| !is_arriving) else {
            (self.deadline_ms, self.stagger_end_ms) = (None, None);
            return false;
        };
        if peer.is_gateway && channel.lifecycle.is_complete() {
            let group = u64::from(inputs.state.device().0 % STAGGER_GROUP_COUNT);
            let delay_ms = group * inputs.get_tuning().meeting.repair_stagger_interval_ms;
            if channel.wait_until(
                *self.stagger_end_ms.get_or_insert(inputs.now.monotonic_ms + delay_ms),
                inputs.now,
            ) {
                return false;
            }
        }
        let (now_ms, revision) =
            (inputs.now.monotonic_ms, inputs.state.repairs().repaired_boards().get_revision());
        // After a timeout, only a later repair starts the next wait.
        let has_timed_out = self.deadline_ms.is_none()
            && self
                .sent
                .as_ref()
                .is_some_and(|(sent, sent_revision)| !sent.may_wait && *sent_revision == revision);
        let timeout_ms = inputs.get_tuning().meeting.repair_delegation_timeout_ms;
        if may_delay_repairs(inputs, peer)
            && !has_timed_out
            && now_ms < *self.deadline_ms.get_or_insert(now_ms + timeout_ms)
        {
            channel.wait_until(now_ms + DELEGATE_POLL_INTERVAL_MS, inputs.now);
            let Some(delegate_boards) =
                list_delegate_boards(inputs).filter(|_| channel.lifecycle.is_current())
            else {
                return false;
            };
            (demand.delegate_boards, demand.may_wait) = (delegate_boards, true);
        } else {
            self.deadline_ms = None;
        }
        let sent = Some((demand.clone(), revision));
        if self.sent == sent {
            return false;
        }
        demand.may_wait |= channel.lifecycle.is_complete();
        channel.deliveries.push(Delivery::RepairDemand(demand));
        (self.sent, channel.wake_ms) = (sent, now_ms);
        true
    }

    /// Whether the peer waits for no repair.
    pub fn is_settled(&self) -> bool {
        self.deadline_ms.is_none()
    }

    /// The demand for all repairs that the peer lacks, if there are any.
    fn find_demand(&self, Inputs { state, config, .. }: &Inputs<'_>, peer: &Peer) -> Option<RepairDemand> {
        if state.repairs().open_tasks().is_empty() {
            return None;
        }
        // Each view of an archive has its repairs. A task that is open at the same cut is so only here: a state transfer or an
        // earlier release has left this device other slots.
        if config.is_peer_archive {
            return (*peer.inventory.as_ref()?.visible == **state.visible()).then(RepairDemand::default);
        }
        // A gateway derives nothing, and serves tablets with any boards.
        let peer_boards = if peer.is_gateway { BoardSet::default() } else { peer.active.clone() };
        (self.has_peer_boards && state.has_repair_beyond(&peer_boards))
            .then(|| RepairDemand { peer_boards, ..RepairDemand::default() })
    }
}

/// Whether another session can bring a repair. A peer that takes no relay data gets the past of a repair only in a response, so
/// it must have the repair by then.
fn may_delay_repairs(inputs: &Inputs<'_>, peer: &Peer) -> bool {
    peer.is_relaying()
        && !inputs.config.is_peer_archive
        && inputs.hub.lock_scheduler().list_links().nth(1).is_some()
}

/// The boards of each delegate, or `None` while one has not named them.
fn list_delegate_boards(inputs: &Inputs<'_>) -> Option<Vec<BoardSet>> {
    let (scheduler, state) = (inputs.hub.lock_scheduler(), inputs.state);
    let is_delegate = |link: &&LinkState| {
        link.is_peer_archive || (link.peer < state.device() && link.is_peer_gateway != Some(true))
    };
    let get_boards = |link: &LinkState| match link.is_peer_archive {
        true => Some(state.repairs().repaired_boards().list_input_boards().collect()),
        false => link.is_peer_gateway.map(|_| link.peer_active.clone()),
    };
    scheduler.list_links().filter(is_delegate).map(get_boards).collect()
}
