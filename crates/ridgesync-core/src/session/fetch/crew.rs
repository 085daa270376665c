//! Tablets that share a local network and an uplink download once: one leads, and serves the others.
//!
//! A tablet announces a claim on its local links, and leads once each peer has confirmed it. A confirmation follows
//! that peer's own claim on the same connection, so of two simultaneous claims each side sees the other's in time.

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::hub::{Crew, LinkState, Turn};
use crate::session::link::Link;
use crate::session::peer_messages::collect_missing_dots;
use crate::session::sets::BaselineHint;
use crate::session::wire::{BaselineSets, Claim, Phase};
use crate::{DeviceId, ProtocolPath};

/// This device's part in the first download of one session on an uplink.
#[derive(Debug, Default)]
pub struct CrewRole {
    /// The announced phase, and since when.
    phase: Option<(Phase, u64)>,
    /// Since when a follower has known that its leader is served.
    forwarding_start_ms: Option<u64>,
    /// Since when a follower has known that its leader's uplink is silent.
    stall_start_ms: Option<u64>,
    /// When a poll first found the claim's timeout about to end.
    claim_overdue_ms: Option<u64>,
    has_started: bool,
    /// Whether the crew had one cut at the election, and since when it has not had one.
    was_level: bool,
    unlevel_since_ms: Option<u64>,
    /// Whether the peer is an archive that lacks archived entries, and so does not stand for another archive.
    is_archive_incomplete: bool,
    has_followed: bool,
    /// In a live session, whether a local peer downloaded the relay data at the last poll.
    was_delegating: bool,
    /// In a single meeting, the local peer that has downloaded the relay data at any time since its start.
    relay_leader: Option<DeviceId>,
    /// The baseline of a local peer that has been served, and this session's own.
    pub leader_baseline: Option<BaselineHint>,
    pub baseline: Option<BaselineSets>,
}

impl CrewRole {
    /// Whether the session may make its first request.
    pub fn poll_start(&mut self, inputs: &Inputs<'_>, peer: &mut Peer, channel: &mut Channel) -> bool {
        self.is_archive_incomplete = self.phase.is_some()
            && inputs.config.is_peer_archive
            && !collect_missing_dots(inputs, peer).is_empty();
        inputs.hub.update_link(|link| {
            // A quota can end the relaying of an open session.
            link.exchanges_relay_data = inputs.is_relaying() && peer.is_relaying();
            let is_silent = link.turns.iter().any(|turn| {
                let Turn::Holding(start_ms) = *turn else { return false };
                let deadline_ms = channel.link.get_last_received_ms().max(start_ms)
                    + inputs.get_tuning().fetch.leader_silence_ms;
                link.claim.is_some() && !channel.wait_until(deadline_ms, inputs.now)
            });
            if let Some(claim) = &mut link.claim {
                claim.relay = can_relay_for_crew(inputs) && !is_silent;
                claim.is_peer_archive = self.has_complete_archive(inputs);
            }
        });
        if !channel.link.is_uplink() || inputs.state.role().is_archive() {
            self.set_phase(None, inputs);
            self.has_started = true;
        } else if !self.has_started {
            self.has_started = self.elect_leader(inputs, channel);
            self.was_level = is_crew_level(inputs);
        } else if let Some(deadline_ms) = self.check_silence(inputs, &channel.link) {
            channel.wait_until(deadline_ms, inputs.now);
        }
        if !inputs.config.is_live {
            self.relay_leader = self.find_relay_leader(inputs, &channel.link);
        } else if self.is_relay_delegated(inputs, &channel.link) {
            self.was_delegating = true;
            channel.wait_until(collect_crew(inputs).departure_ms, inputs.now);
        } else {
            // The earlier rounds have left out the requests that the leader was to make.
            peer.news_count += u64::from(std::mem::take(&mut self.was_delegating));
        }
        self.has_started && !self.poll_forwarding(inputs, peer, channel)
    }

    /// Whether the first request waits until the crew has the state transfer that another session has just brought. The
    /// request would leave out the boards of the members that are behind, and each would then download its own transfer.
    fn poll_forwarding(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) -> bool {
        if !self.was_level || !self.is_leading() || peer.inventory.is_some() || is_crew_level(inputs) {
            return false;
        }
        let start_ms = *self.unlevel_since_ms.get_or_insert(inputs.now.monotonic_ms);
        channel.wait_until(start_ms + inputs.get_tuning().fetch.crew_level_timeout_ms, inputs.now)
    }

    /// Whether a leader's download has brought all that the archive had when this session was dialed. A lost packet can
    /// delay one handshake of a crew until the archive has answered another.
    pub fn is_served_by_leader(&self, Inputs { state, config, .. }: &Inputs<'_>, peer: &Peer) -> bool {
        let dial_s = peer.hello.as_ref().map(|hello| hello.time_s.saturating_sub(config.dial_ms / 1_000));
        self.has_followed
            && dial_s.zip(state.get_current_archive_time()).is_some_and(|(dial_s, archive_time)| {
                archive_time.archive == config.peer && archive_time.time_s >= dial_s
            })
    }

    fn has_complete_archive(&self, inputs: &Inputs<'_>) -> bool {
        inputs.config.is_peer_archive && !self.is_archive_incomplete
    }

    /// Announces whether the uplink of a leader is silent. Returns when to check again, while it is not.
    pub fn check_silence(&mut self, inputs: &Inputs<'_>, link: &Link) -> Option<u64> {
        let (phase, since_ms) = self.phase.filter(|_| self.is_leading())?;
        let start_ms = if phase == Phase::Downloading { since_ms } else { 0 };
        let deadline_ms =
            link.get_last_received_ms().max(start_ms) + inputs.get_tuning().fetch.stalled_claim_ms;
        let is_silent = inputs.now.monotonic_ms >= deadline_ms;
        self.set_phase(Some(if is_silent { Phase::Stalled } else { Phase::Downloading }), inputs);
        (!is_silent).then_some(deadline_ms)
    }

    /// Lets the followers go on.
    pub fn finish_download(&mut self, inputs: &Inputs<'_>) {
        if self.is_leading() {
            self.set_phase(Some(Phase::Served), inputs);
        }
    }

    fn is_leading(&self) -> bool {
        matches!(self.phase, Some((Phase::Downloading | Phase::Stalled, _)))
    }

    /// The local peers whose boards this device downloads: all if it relays, and otherwise those that wait for it.
    pub fn list_followers(&self, inputs: &Inputs<'_>) -> Vec<LinkState> {
        let mut members = if self.phase.is_some() { collect_crew(inputs).members } else { Vec::new() };
        let is_waiting =
            |member: &LinkState| matches!(get_phase(member, inputs), Some(Phase::Following | Phase::Claimed));
        members.retain(|member| inputs.is_relaying() || is_waiting(member));
        members
    }

    /// Whether a local peer downloads the uplink's relay data, so that this device gets it from there.
    pub fn is_relay_delegated(&self, inputs: &Inputs<'_>, link: &Link) -> bool {
        self.find_relay_leader(inputs, link).is_some()
    }

    /// That peer. Of several that have led a download, it is the one with the lowest id. A download that ended before
    /// this session began does not count, since it lacks what has been uploaded or requested since.
    fn find_relay_leader(&self, inputs: &Inputs<'_>, link: &Link) -> Option<DeviceId> {
        // A courier wants more than a leader downloads, and a gateway serves tablets that the leader never meets.
        let state = inputs.state;
        if !link.is_uplink()
            || inputs.config.is_courier
            || state.role().is_gateway()
            || state.role().is_archive()
        {
            return None;
        }
        let is_leader = |member: &LinkState| {
            let is_relaying = member.peer_claim.as_ref().is_some_and(|claim| claim.relay);
            let has_download = match get_phase(member, inputs) {
                Some(Phase::Downloading) => is_relaying,
                Some(Phase::Served) => is_relaying || self.relay_leader == Some(member.peer),
                _ => false,
            };
            has_download
                && member.exchanges_relay_data
                && (self.phase.is_none() || member.peer < state.device())
        };
        collect_crew(inputs).members.into_iter().find(is_leader).map(|member| member.peer)
    }

    fn elect_leader(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        let (crew, now) = (collect_crew(inputs), inputs.now);
        let is_leader = |member: &LinkState| match get_phase(member, inputs) {
            Some(Phase::Downloading) => true,
            Some(Phase::Claimed) => member.peer < inputs.state.device(),
            _ => false,
        };
        let has_leader = crew.members.iter().any(is_leader);
        let is_stalled = !has_leader
            && crew.members.iter().any(|member| get_phase(member, inputs) == Some(Phase::Stalled));
        self.stall_start_ms = is_stalled.then(|| self.stall_start_ms.unwrap_or(now.monotonic_ms));
        let takeover_ms =
            self.stall_start_ms.map_or(0, |start_ms| channel.poll_takeover_ms(start_ms, inputs));
        if has_leader || channel.wait_until(takeover_ms, now) {
            if self.set_phase(Some(Phase::Following), inputs) {
                self.has_followed = true;
                inputs.hub.count_path(ProtocolPath::LeaderFollowed);
            }
            channel.wait_until(crew.departure_ms, now);
            return false;
        }
        let served = crew.members.iter().find(|member| get_phase(member, inputs) == Some(Phase::Served));
        self.leader_baseline = served.and_then(|member| {
            let claim = member.peer_claim.as_ref().filter(|claim| claim.peer == inputs.config.peer)?;
            Some((member.peer, claim.baseline.as_ref()?.into()))
        });
        if let (Some(leader), Some((Phase::Following, _))) = (served, self.phase) {
            // The leader has served all followers, so they check for themselves at the same time.
            let start_ms = *self.forwarding_start_ms.get_or_insert(now.monotonic_ms);
            let is_waiting = !leader.is_settled
                && channel.wait_until(start_ms + inputs.get_tuning().fetch.forwarding_timeout_ms, now);
            return !is_waiting && self.set_phase(None, inputs);
        }
        if inputs.state.budget().count_claimable_bytes() == 0 {
            self.set_phase(None, inputs);
            return true;
        }
        self.set_phase(Some(Phase::Claimed), inputs);
        let crew = collect_crew(inputs);
        // Without relaying, a peer's other boards join the request only if it has dialed too.
        let is_ready = |member: &LinkState| {
            member.is_settled
                && (inputs.is_relaying()
                    || member.peer_claim.is_some()
                    || member.peer_active.is_subset(inputs.state.active()))
        };
        let is_confirmed = crew.has_seen_claim && crew.members.iter().all(is_ready);
        (is_confirmed || self.poll_claim_timeout(inputs, channel))
            && self.set_phase(Some(Phase::Downloading), inputs)
    }

    /// Whether the claim has waited for `claim_timeout_ms`. The last part of that starts at a poll, so that a device
    /// whose process was stalled reads the claims that have arrived meanwhile before it leads.
    fn poll_claim_timeout(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        let (timeout_ms, now) = (inputs.get_tuning().fetch.claim_timeout_ms, inputs.now);
        let (claimed_ms, last_part_ms) = (self.phase.map_or(0, |(_, since_ms)| since_ms), timeout_ms / 4);
        !channel.wait_until(claimed_ms + timeout_ms - last_part_ms, now)
            && !channel.wait_until(*self.claim_overdue_ms.get_or_insert(now.monotonic_ms) + last_part_ms, now)
    }

    /// Returns whether the phase has changed.
    fn set_phase(&mut self, phase: Option<Phase>, inputs: &Inputs<'_>) -> bool {
        let has_changed = self.phase.map(|(phase, _)| phase) != phase;
        if has_changed {
            self.phase = phase.map(|phase| (phase, inputs.now.monotonic_ms));
            self.claim_overdue_ms = None;
            let claim = phase.map(|phase| Claim {
                peer: inputs.config.peer,
                is_peer_archive: self.has_complete_archive(inputs),
                phase,
                relay: can_relay_for_crew(inputs),
                baseline: self.baseline.clone(),
            });
            inputs.hub.update_link(|link| link.claim = claim);
        }
        has_changed
    }
}

/// With a smaller relay budget, a leader can lack room for what its crew mates would carry.
const MIN_LEADER_BUDGET_BYTES: u64 = 256 << 20;

/// Whether crew mates may leave the relay data to this device.
fn can_relay_for_crew(inputs: &Inputs<'_>) -> bool {
    inputs.is_relaying() && inputs.state.settings().relay_budget_bytes >= MIN_LEADER_BUDGET_BYTES
}

/// Whether this device can give each local peer the entries that it shows and that peer does not.
fn is_crew_level(inputs: &Inputs<'_>) -> bool {
    let state = inputs.state;
    let members = collect_crew(inputs).members;
    members.iter().all(|member| state.visible().difference(&member.peer_visible).is_subset(state.whole()))
}

fn collect_crew(inputs: &Inputs<'_>) -> Crew {
    inputs.hub.lock_scheduler().collect_crew(inputs.now.monotonic_ms)
}

/// The phase of `member`'s download, if that is from this session's peer. Any two archives count as one peer.
fn get_phase(member: &LinkState, inputs: &Inputs<'_>) -> Option<Phase> {
    let config = inputs.config;
    let is_same_peer =
        |claim: &&Claim| claim.peer == config.peer || (claim.is_peer_archive && config.is_peer_archive);
    member.peer_claim.as_ref().filter(is_same_peer).map(|claim| claim.phase)
}
