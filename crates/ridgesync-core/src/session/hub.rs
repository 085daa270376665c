//! Coordinates the sessions of one device, so that they neither download the same data twice nor delay
//! each other's urgent data. Forgetting any of this state is safe, and every wait is bounded.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use super::resumption::SuspendedResponse;
use super::upload::SharedHistory;
use crate::state::CoalescedStep;
use crate::{BoardSet, DeviceId, DotSet, Time};

/// A session waits for its turn to download while the one before it has received data this recently...
const TURN_SILENCE_MS: u64 = 1_000;
/// ...and for at most this long.
const MAX_TURN_WAIT_MS: u64 = 10_000;

/// A link that has been silent for this long holds nobody back.
const LINK_SILENCE_MS: u64 = 15_000;

/// The longest pause of relay data for a handshake: about two round trips of a satellite link.
const HANDSHAKE_PAUSE_MS: u64 = 1_500;

/// A device tells its neighbors on fast links that it downloads from `peer` on a slow one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Uplink {
    pub peer: DeviceId,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Phase {
    /// Waiting for a neighbor that leads.
    Following,
    /// About to start. Among claims, the lowest device wins.
    Claimed,
    /// Downloading its own boards, then its neighbors'.
    Urgent,
    /// Downloading relay data.
    Relaying,
    /// It has led a whole round. It says so until it starts on a slow link again.
    Finished,
}

impl Phase {
    /// Whether the device has dialed, and lets another download for it.
    pub fn is_waiting(self) -> bool {
        self <= Self::Claimed
    }
}

/// The state that the sessions of one device share. Clones refer to the same state.
#[derive(Clone, Debug, Default)]
pub struct Hub {
    shared: Arc<Mutex<Shared>>,
    /// It has its own lock, which is held while the log is read.
    history: Arc<Mutex<SharedHistory>>,
}

#[derive(Debug, Default)]
pub(super) struct Shared {
    version: u64,
    next_id: u64,
    links: BTreeMap<u64, Link>,
    /// The fast sessions that have a request to make, each with the time since when. The first has its turn.
    turns: VecDeque<(u64, u64)>,
    /// The peer of the last round that this device led.
    pub finished_peer: Option<DeviceId>,
    /// Set after a dictionary failed its checksum, until a catch-up without one completes.
    pub is_dictionary_suspect: bool,
    pub suspended_response: Option<Box<SuspendedResponse>>,
    /// The long responses on a peer's active boards that this device has planned.
    pub catch_up_count: u64,
    /// This archive's own entries that are known to be repairs.
    pub known_repairs: DotSet,
    /// This archive's own entries that a peer stores. Each is archived once all earlier ones are.
    pub stored_elsewhere: DotSet,
}

#[derive(Debug, Default)]
pub(super) struct Link {
    pub peer: DeviceId,
    pub is_slow: bool,
    pub group: u64,
    pub last_received_ms: u64,
    /// The peer's active boards and its visible cut, as of its last request.
    pub peer_scope: BoardSet,
    pub peer_cut: DotSet,
    pub peer_uplink: Option<Uplink>,
    /// This device's download on this link, if it is slow.
    pub phase: Option<Phase>,
    /// Whether urgent data is on its way to the peer.
    pub is_sending_urgent: bool,
    /// Until then, another connection of the group is in its handshake.
    pub pause_end_ms: u64,
    /// The repairs that the current response hands to the peer.
    pub claimed_repairs: DotSet,
    /// An archived cut to offer to the peer.
    pub cut_to_offer: Option<DotSet>,
    pub steps_to_forward: Vec<CoalescedStep>,
}

impl Hub {
    /// Changes whenever the device's other sessions must be polled.
    pub fn version(&self) -> u64 {
        self.lock().version
    }

    /// Briefly pauses the relay data of the slow sessions of `link_group`. A host calls it when it accepts a
    /// connection, so that the handshake and the first request do not queue behind that data.
    pub fn pause_relay_data(&self, link_group: u64, now: Time) {
        for link in self.lock().links.values_mut().filter(|link| link.group == link_group) {
            link.pause_end_ms = now.monotonic_ms + HANDSHAKE_PAUSE_MS;
        }
    }

    pub(super) fn register(&self, link: Link) -> Registration {
        let mut shared = self.lock();
        shared.next_id += 1;
        let id = shared.next_id;
        shared.finished_peer.take_if(|_| link.is_slow);
        shared.links.insert(id, link);
        Registration { hub: self.clone(), id }
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One session's entry in a [`Hub`], removed on drop.
#[derive(Debug)]
pub(super) struct Registration {
    hub: Hub,
    id: u64,
}

impl Registration {
    pub fn lock(&self) -> MutexGuard<'_, Shared> {
        self.hub.lock()
    }

    pub fn lock_history(&self) -> MutexGuard<'_, SharedHistory> {
        self.hub.history.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Changes this session's link, and wakes the other sessions if they may wait for the change.
    pub fn update_link(&self, update: impl FnOnce(&mut Link)) {
        let mut shared = self.lock();
        let link = shared.get_link(self.id);
        let (before, group) = ((link.peer_uplink, link.phase, link.is_sending_urgent), link.group);
        update(link);
        let has_ended_urgent = before.2 && !link.is_sending_urgent;
        let has_changed_uplink = (before.0, before.1) != (link.peer_uplink, link.phase);
        if has_changed_uplink
            || (has_ended_urgent
                && !shared.links.values().any(|link| link.group == group && link.is_sending_urgent))
        {
            shared.version += 1;
        }
    }

    /// Replaces this session's claim by the result of `select`. Its arguments are the repairs that other peers
    /// store or are receiving, and the number of sessions that can share them: the slow ones, if this is one.
    pub fn claim_repairs(&self, select: impl FnOnce(&DotSet, usize) -> DotSet) {
        let mut shared = self.lock();
        let own = &shared.links[&self.id];
        let (mut claimed, mut session_count) = (shared.stored_elsewhere.ranges().collect::<Vec<_>>(), 1);
        for (id, link) in &shared.links {
            if *id != self.id && own.last_received_ms < link.last_received_ms + LINK_SILENCE_MS {
                claimed.extend(link.claimed_repairs.ranges());
                session_count += usize::from(own.is_slow && link.is_slow);
            }
        }
        shared.get_link(self.id).claimed_repairs = select(&claimed.into_iter().collect(), session_count);
    }

    /// Has the other slow sessions of this link group offer `cut`, if their peers have made no request yet.
    pub fn share_cut(&self, cut: &DotSet) {
        let shared = &mut *self.lock();
        let group = shared.links[&self.id].group;
        for (id, link) in &mut shared.links {
            if *id != self.id && link.group == group && link.is_slow && link.peer_cut.is_empty() {
                link.cut_to_offer = Some(cut.clone());
                shared.version += 1;
            }
        }
    }

    /// Queues `step` for the neighbors that wait for this session's download.
    pub fn share_step(&self, step: &CoalescedStep) {
        let mut shared = self.lock();
        let peer = shared.links[&self.id].peer;
        for link in shared.links.values_mut() {
            if link.peer_uplink.is_some_and(|uplink| uplink.peer == peer && uplink.phase.is_waiting()) {
                link.steps_to_forward.push(step.clone());
            }
        }
    }

    /// The queued steps that are within `visible`, and the peer's cut.
    pub fn take_steps_to_forward(&self, visible: &DotSet) -> (Vec<CoalescedStep>, DotSet) {
        let mut shared = self.lock();
        let link = shared.get_link(self.id);
        let steps = link.steps_to_forward.extract_if(.., |step| step.cut.is_subset(visible)).collect();
        (steps, link.peer_cut.clone())
    }

    pub fn get_peer_scope(&self) -> BoardSet {
        self.lock().get_link(self.id).peer_scope.clone()
    }

    pub fn get_peer_cut(&self) -> DotSet {
        self.lock().get_link(self.id).peer_cut.clone()
    }

    pub fn take_cut_to_offer(&self) -> Option<DotSet> {
        self.lock().get_link(self.id).cut_to_offer.take()
    }

    /// Queues for a turn to download. Returns the time to ask again, or `None` if the turn has come.
    pub fn request_turn(&self, now_ms: u64) -> Option<u64> {
        let mut shared = self.lock();
        if !shared.turns.iter().any(|(id, _)| *id == self.id) {
            shared.turns.push_back((self.id, now_ms));
        }
        loop {
            let (first_id, since_ms) = shared.turns[0];
            let last_active_ms = since_ms.max(shared.links[&first_id].last_received_ms);
            let deadline_ms = (last_active_ms + TURN_SILENCE_MS).min(since_ms + MAX_TURN_WAIT_MS);
            if first_id == self.id || now_ms < deadline_ms {
                return (first_id != self.id).then_some(deadline_ms);
            }
            shared.end_turn(first_id, now_ms);
        }
    }

    /// Whether this session waits for its turn to download, or has taken it.
    pub fn is_queued_for_turn(&self) -> bool {
        self.lock().turns.iter().any(|(id, _)| *id == self.id)
    }

    /// Whether another session waits for its turn to download, or has taken it.
    pub fn is_turn_contended(&self) -> bool {
        self.lock().turns.iter().any(|(id, _)| *id != self.id)
    }

    pub fn end_turn(&self, now_ms: u64) {
        self.lock().end_turn(self.id, now_ms);
    }

    /// If another slow session of the same link group has urgent data in flight, the time to ask again.
    pub fn get_group_deadline_ms(&self, now_ms: u64) -> Option<u64> {
        let shared = self.lock();
        let group = shared.links[&self.id].group;
        let rivals = shared
            .links
            .iter()
            .filter(|(id, link)| **id != self.id && link.group == group && link.is_sending_urgent);
        rivals
            .map(|(_, link)| link.last_received_ms + LINK_SILENCE_MS)
            .chain([shared.links[&self.id].pause_end_ms])
            .max()
            .filter(|deadline_ms| now_ms < *deadline_ms)
    }

    /// The phase of a neighbor that downloads from this session's peer ahead of `device`, and the time to ask again.
    pub fn find_leader(&self, device: DeviceId, now_ms: u64) -> Option<(Phase, u64)> {
        let shared = self.lock();
        let own = &shared.links[&self.id];
        let leaders = shared.links.values().filter_map(|link| {
            let phase = link
                .peer_uplink
                .filter(|uplink| {
                    uplink.peer == own.peer && (Phase::Claimed..Phase::Finished).contains(&uplink.phase)
                })?
                .phase;
            let is_ahead = match own.phase {
                Some(Phase::Claimed) => phase > Phase::Claimed || link.peer < device,
                Some(Phase::Following) | None => true,
                Some(_) => phase > Phase::Claimed && link.peer < device,
            };
            let deadline_ms = link.last_received_ms + LINK_SILENCE_MS;
            (is_ahead && now_ms < deadline_ms).then_some((phase, deadline_ms))
        });
        leaders.min()
    }
}

impl Shared {
    /// What this device announces on its fast links.
    pub fn find_uplink(&self) -> Option<Uplink> {
        let uplinks =
            self.links.values().filter_map(|link| Some(Uplink { peer: link.peer, phase: link.phase? }));
        let finished = self.finished_peer.map(|peer| Uplink { peer, phase: Phase::Finished });
        uplinks.max_by_key(|uplink| uplink.phase).or(finished)
    }

    /// For each fast link, the neighbor's phase on its slow link to `peer`.
    pub fn list_neighbor_phases(&self, peer: DeviceId) -> impl Iterator<Item = Option<Phase>> {
        let uplinks = self.links.values().filter(|link| !link.is_slow).map(|link| link.peer_uplink);
        uplinks.map(move |uplink| Some(uplink.filter(|uplink| uplink.peer == peer)?.phase))
    }

    /// Whether this device or a neighbor downloads relay data on a slow link.
    pub fn is_relay_data_arriving(&self) -> bool {
        let mut phases =
            self.links.values().flat_map(|link| [link.phase, link.peer_uplink.map(|uplink| uplink.phase)]);
        phases.any(|phase| phase == Some(Phase::Relaying))
    }

    pub fn has_fast_link(&self) -> bool {
        self.links.values().any(|link| !link.is_slow)
    }

    /// The boards of the tablets on fast links: of all, or of those that wait to download from `peer`. Also
    /// the cut that they all show.
    pub fn collect_local_peer_boards(&self, peer: Option<DeviceId>) -> Option<(BoardSet, DotSet)> {
        let is_waiting = |uplink: Uplink| Some(uplink.peer) == peer && uplink.phase.is_waiting();
        let local_peers = self
            .links
            .values()
            .filter(|link| !link.is_slow && (peer.is_none() || link.peer_uplink.is_some_and(is_waiting)));
        let needs = local_peers
            .filter(|link| !link.peer_scope.is_empty())
            .map(|link| (link.peer_scope.clone(), link.peer_cut.clone()));
        needs.reduce(|left, right| (left.0.union(&right.0), left.1.intersection(&right.1)))
    }

    fn get_link(&mut self, id: u64) -> &mut Link {
        self.links.get_mut(&id).expect("a registration has a link")
    }

    fn end_turn(&mut self, id: u64, now_ms: u64) {
        let Some(index) = self.turns.iter().position(|(waiting, _)| *waiting == id) else { return };
        self.turns.remove(index);
        if let Some((_, since_ms)) = self.turns.front_mut().filter(|_| index == 0) {
            *since_ms = now_ms.max(*since_ms);
            self.version += 1;
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.update_link(|link| (link.peer_uplink, link.phase, link.is_sending_urgent) = (None, None, false));
        let mut shared = self.lock();
        let last_active_ms = shared.links.remove(&self.id).map_or(0, |link| link.last_received_ms);
        shared.end_turn(self.id, last_active_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handshake_briefly_pauses_relay_data_in_its_link_group_only() {
        let hub = Hub::default();
        let [shared, other] =
            [1, 2].map(|group| hub.register(Link { group, is_slow: true, ..Link::default() }));
        hub.pause_relay_data(1, Time { wall_s: 0, monotonic_ms: 100 });
        assert_eq!(shared.get_group_deadline_ms(100), Some(100 + HANDSHAKE_PAUSE_MS));
        assert_eq!(shared.get_group_deadline_ms(100 + HANDSHAKE_PAUSE_MS), None);
        assert_eq!(other.get_group_deadline_ms(100), None);
    }
}
