//! Decides which of a tablet's sessions downloads, so that nothing arrives twice.
//!
//! Sessions of one link class take turns, separately for each [`TurnKind`]. An archive has no rows here: each
//! of its peers has other entries.

use std::collections::BTreeMap;

use crate::session::wire::{Claim, Phase};
use crate::tuning::TurnDurations;
use crate::{BoardSet, DeviceId, DotSet};

#[derive(Debug, Default)]
pub struct Scheduler {
    pub version: u64,
    pub durations: TurnDurations,
    links: BTreeMap<u64, LinkState>,
    /// The time of each link's last received byte, and that of the first since it was last silent.
    activity: BTreeMap<u64, (u64, u64)>,
    last_release_ms: u64,
    /// Counts the changes of this device's claim.
    claim_number: u32,
    finished_claim: Option<(Claim, u64)>,
    /// Set after a dictionary failed its checksum, until a catch-up without one completes.
    pub is_dictionary_suspect: bool,
    pub is_gateway: bool,
}

/// What one session tells the others.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LinkState {
    pub peer: DeviceId,
    pub is_peer_archive: bool,
    /// `None` until the peer has named its active boards.
    pub is_peer_gateway: Option<bool>,
    pub is_uplink: bool,
    pub is_live: bool,
    pub round_trip_ms: u64,
    /// Whether the peer lacked many archived entries at its last inventory, as an archive does while it refills.
    pub is_peer_behind: bool,
    /// In a live session with a tablet that is nearer to an archive, the entries below the relay floor of that path.
    pub upstream_floor_count: Option<u64>,
    /// When this session's first response on the active boards began.
    pub response_ms: Option<u64>,
    /// By [`TurnKind`].
    pub turns: [Turn; 5],
    /// In a live session on a local link, the latest whole entries from the peer.
    pub received_dots: DotSet,
    /// On an uplink, this device's download.
    pub claim: Option<Claim>,
    /// On a local link: the peer's active boards and visible cut,
    pub peer_active: BoardSet,
    pub peer_visible: DotSet,
    /// whether both sides take relay data, and so each other's join requests,
    pub exchanges_relay_data: bool,
    /// whether it refuses state transfers,
    pub needs_steps: bool,
    /// the boards of which the peer has been asked for snapshots,
    pub asked_boards: BoardSet,
    /// the peer's download, the number of this device's claim that it has seen,
    pub peer_claim: Option<Claim>,
    pub seen_claim_number: u32,
    /// and whether this device has fetched what the peer has announced.
    pub is_settled: bool,
}

impl LinkState {
    /// Whether the turn `kind` would only be used to wait in an archive's queue for the first catch-up.
    fn is_queued(&self, kind: TurnKind) -> bool {
        kind == TurnKind::Active && self.is_uplink && self.is_peer_archive && self.response_ms.is_none()
    }
}

/// Each priority class has a turn, so that a long download from one peer delays no more urgent one from another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TurnKind {
    Active,
    Join,
    Undelivered,
    Relay,
    Replacement,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Turn {
    #[default]
    Idle,
    /// Waiting since the first time, and last polled at the second.
    Waiting(u64, u64),
    /// Requests have been open since this time.
    Holding(u64),
}

/// The tablets on the local links, as an uplink session to one peer sees them.
#[derive(Debug, Default)]
pub struct Crew {
    pub members: Vec<LinkState>,
    /// Whether each has seen this device's latest claim.
    pub has_seen_claim: bool,
    /// When the first of them counts as departed.
    pub departure_ms: u64,
}

impl Scheduler {
    pub fn insert_link(&mut self, id: u64, link: LinkState, now_ms: u64) {
        self.links.insert(id, link);
        self.activity.insert(id, (now_ms, now_ms));
    }

    pub fn update_link(&mut self, id: u64, update: impl FnOnce(&mut LinkState)) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let before = link.clone();
        update(link);
        self.claim_number = self.claim_number.wrapping_add(u32::from(link.claim != before.claim));
        // Only a session that waits for a turn or follows a claim or a floor reads the rows without cause of its own.
        let has_changed = *link != before;
        let has_floor_changed =
            link.upstream_floor_count.unwrap_or(0) != before.upstream_floor_count.unwrap_or(0);
        let has_reader = link.claim != before.claim || has_floor_changed || self.has_reader(id);
        self.version += u64::from(has_changed && has_reader);
    }

    pub fn remove_link(&mut self, id: u64) {
        let (Some(link), Some((last_ms, _))) = (self.links.remove(&id), self.activity.remove(&id)) else {
            return;
        };
        if let Some(claim) = link.claim {
            let claim = Claim { relay: false, ..claim };
            self.finished_claim = (claim.phase == Phase::Served)
                .then_some((claim, last_ms + self.durations.finished_claim_lifetime_ms));
            self.claim_number = self.claim_number.wrapping_add(1);
        }
        self.version += 1;
    }

    pub fn record_received(&mut self, id: u64, now_ms: u64) {
        if let Some((last_ms, streaming_since_ms)) = self.activity.get_mut(&id)
            && now_ms >= std::mem::replace(last_ms, now_ms) + self.durations.stall_ms
        {
            *streaming_since_ms = now_ms;
            self.version += u64::from(self.links.values().filter(|link| link.is_uplink).count() > 1);
        }
    }

    /// If session `id` lacks the turn `kind` and others hold it, the time since which all of those have been silent.
    pub fn find_holder_silence_ms(&self, id: u64, kind: TurnKind) -> Option<u64> {
        let holders = self.list_rivals(id, kind).filter(|_| self.get_turn_start_ms(id, kind).is_none());
        holders.filter_map(|(id, _)| Some(self.get_turn_start_ms(id, kind)?.max(self.activity[&id].0))).max()
    }

    /// Gives session `id` the turn `kind` if it is free, and returns whether another holder is silent. Otherwise
    /// returns the time at which to ask again. A silent holder keeps the turn at least until `takeover_ms`.
    pub fn request_turn(
        &mut self,
        id: u64,
        kind: TurnKind,
        takeover_ms: u64,
        now_ms: u64,
    ) -> Result<bool, u64> {
        let since_ms = match self.links.get(&id).map(|link| link.turns[kind as usize]) {
            None | Some(Turn::Holding(_)) => return Ok(false),
            Some(Turn::Waiting(since_ms, _)) => since_ms,
            Some(Turn::Idle) => now_ms,
        };
        let get_deadline_ms = |(other_id, turn): (u64, Turn)| match turn {
            Turn::Holding(start_ms) => Some(self.get_stall_ms(other_id, start_ms).max(takeover_ms)),
            Turn::Waiting(other_since_ms, polled_ms) if (other_since_ms, other_id) < (since_ms, id) => {
                Some(polled_ms.max(self.last_release_ms) + self.durations.waiter_lifetime_ms)
            }
            _ => None,
        };
        let deadline_ms =
            self.list_rivals(id, kind).filter_map(get_deadline_ms).max().filter(|ms| now_ms < *ms);
        let is_taken_over = self.list_rivals(id, kind).any(|(_, turn)| matches!(turn, Turn::Holding(_)));
        let turn = &mut self.links.get_mut(&id).expect("the link was found above").turns[kind as usize];
        *turn = if deadline_ms.is_some() { Turn::Waiting(since_ms, now_ms) } else { Turn::Holding(now_ms) };
        deadline_ms.map_or(Ok(is_taken_over), Err)
    }

    /// Gives session `id` the turn `Active` beside its holders, if all of them have waited for `queue_timeout_ms` in other
    /// archives' queues. The archive that starts first then serves this device, so none idles while another has a queue.
    pub fn share_queued_turn(&mut self, id: u64, now_ms: u64) {
        let kind = TurnKind::Active;
        let list_starts =
            || self.list_rivals(id, kind).filter_map(|(id, _)| self.get_turn_start_ms(id, kind));
        let is_due = self.get_turn_start_ms(id, kind).is_none()
            && list_starts()
                .max()
                .is_some_and(|start_ms| now_ms >= start_ms + self.durations.queue_timeout_ms)
            && self.list_rivals(id, kind).all(|(id, _)| self.links[&id].is_queued(kind));
        if let Some(link) = self.links.get_mut(&id).filter(|link| is_due && link.is_queued(kind)) {
            link.turns[kind as usize] = Turn::Holding(now_ms);
        }
    }

    /// Records that a response on the active boards begins in session `id`. Returns `false` if it has waited in an archive's
    /// queue and another archive is sending: its header would replace that transfer.
    pub fn start_response(&mut self, id: u64, now_ms: u64) -> bool {
        let kind = TurnKind::Active;
        let is_late = self.links.get(&id).is_some_and(|link| link.is_queued(kind))
            && self
                .list_rivals(id, kind)
                .any(|(id, _)| self.rank_holder(id, kind, now_ms).is_some_and(|rank| !rank.0));
        match is_late {
            true => self.release_turn(id, kind, now_ms),
            false => self.update_link(id, |link| _ = link.response_ms.get_or_insert(now_ms)),
        }
        !is_late
    }

    /// The time since which session `id` has held the turn `kind`.
    pub fn get_turn_start_ms(&self, id: u64, kind: TurnKind) -> Option<u64> {
        if let Turn::Holding(start_ms) = self.links.get(&id)?.turns[kind as usize] {
            Some(start_ms)
        } else {
            None
        }
    }

    /// The time at which all downloads from the local peers that show any of `boards` count as stalled.
    pub fn find_local_stall_ms(&self, boards: &BoardSet) -> Option<u64> {
        let holders = self
            .links
            .iter()
            .filter(|(_, link)| !link.is_uplink && !link.peer_active.intersection(boards).is_empty());
        let turns = holders.flat_map(|(id, link)| link.turns.map(|turn| (*id, turn)));
        turns
            .filter_map(|(id, turn)| {
                if let Turn::Holding(start_ms) = turn { Some(self.get_stall_ms(id, start_ms)) } else { None }
            })
            .max()
    }

    pub fn release_turn(&mut self, id: u64, kind: TurnKind, now_ms: u64) {
        if self.links.get(&id).is_some_and(|link| link.turns[kind as usize] != Turn::Idle) {
            self.last_release_ms = now_ms;
            self.update_link(id, |link| link.turns[kind as usize] = Turn::Idle);
        }
    }

    /// Whether session `id` holds the turn `kind` together with another session that has been receiving for longer. One that
    /// only waits in an archive's queue wins against none, and loses to all others.
    pub fn has_lost_turn(&self, id: u64, kind: TurnKind, now_ms: u64) -> bool {
        let mut ranks = self.list_rivals(id, kind).filter_map(|(id, _)| self.rank_holder(id, kind, now_ms));
        self.rank_holder(id, kind, now_ms)
            .is_some_and(|own| ranks.any(|other @ (is_queued, ..)| !is_queued && other < own))
    }

    /// Whether an earlier session on an uplink to an archive is working, so that session `id` needs no pushes. Sessions are
    /// ordered by their first responses, and until those by their ids.
    pub fn is_standby(&self, id: u64, now_ms: u64) -> bool {
        let is_archive_uplink = |link: &LinkState| link.is_uplink && link.is_peer_archive;
        let is_stalled = |id| {
            [TurnKind::Active, TurnKind::Join].into_iter().any(|kind| {
                self.get_turn_start_ms(id, kind)
                    .is_some_and(|start_ms| now_ms >= self.get_stall_ms(id, start_ms))
            })
        };
        let get_order = |id: u64| (self.links[&id].response_ms.unwrap_or(u64::MAX), id);
        self.links.get(&id).is_some_and(is_archive_uplink)
            && self.links.iter().any(|(other_id, link)| {
                get_order(*other_id) < get_order(id)
                    && is_archive_uplink(link)
                    && !link.is_peer_behind
                    && !is_stalled(*other_id)
            })
    }

    /// This device's most advanced claim, with its number.
    pub fn get_claim(&self, now_ms: u64) -> (u32, Option<Claim>) {
        let claims = self.links.values().filter_map(|link| link.claim.as_ref());
        let rank_claim = |claim: &&Claim| match claim.phase {
            Phase::Stalled => 0,
            Phase::Served => 1,
            Phase::Following => 2,
            Phase::Claimed => 3,
            Phase::Downloading => 4,
        };
        let finished =
            self.finished_claim.as_ref().filter(|(_, end_ms)| now_ms < *end_ms).map(|(claim, _)| claim);
        (self.claim_number, claims.max_by_key(rank_claim).or(finished).cloned())
    }

    pub fn collect_crew(&self, now_ms: u64) -> Crew {
        let mut crew = Crew { has_seen_claim: true, departure_ms: u64::MAX, ..Crew::default() };
        for (id, link) in self.links.iter().filter(|(_, link)| !link.is_uplink && !link.is_peer_archive) {
            let departure_ms = self.activity[id].0 + self.durations.departure_ms;
            if now_ms < departure_ms {
                crew.has_seen_claim &= link.seen_claim_number == self.claim_number;
                crew.departure_ms = crew.departure_ms.min(departure_ms);
                crew.members.push(link.clone());
            }
        }
        crew
    }

    pub fn list_links(&self) -> impl Iterator<Item = &LinkState> {
        self.links.values()
    }

    pub fn has_archive_link(&self) -> bool {
        self.links.values().any(|link| link.is_peer_archive)
    }

    /// The number of entries below the lowest relay floor of the paths to an archive, or 0 without any path.
    pub fn find_upstream_floor_count(&self) -> u64 {
        let get_count = |link: &LinkState| link.is_peer_archive.then_some(0).or(link.upstream_floor_count);
        self.links.values().filter_map(get_count).min().unwrap_or(0)
    }

    pub fn list_live_local_links(&self) -> impl Iterator<Item = &LinkState> {
        self.links.values().filter(|link| link.is_live && !link.is_uplink)
    }

    pub fn count_local_links(&self) -> usize {
        self.links.values().filter(|link| !link.is_uplink).count()
    }

    /// The turn `kind` of the other sessions of the same link class. A gateway's local peers have different data unless
    /// they are crew mates, and a whole camp must not queue for one turn.
    fn list_rivals(&self, id: u64, kind: TurnKind) -> impl Iterator<Item = (u64, Turn)> {
        let own = self.links.get(&id);
        let is_rival = move |link: &LinkState| {
            own.is_some_and(|own| {
                own.is_uplink == link.is_uplink
                    && (!self.is_gateway || own.is_uplink || own.peer_active == link.peer_active)
            })
        };
        let rivals = self.links.iter().filter(move |(other_id, link)| **other_id != id && is_rival(link));
        rivals.map(move |(id, link)| (*id, link.turns[kind as usize]))
    }

    /// If session `id` holds the turn `kind` and is receiving: whether it is queued, since when it receives, and `id`.
    fn rank_holder(&self, id: u64, kind: TurnKind, now_ms: u64) -> Option<(bool, u64, u64)> {
        let (start_ms, (last_ms, streaming_since_ms)) =
            (self.get_turn_start_ms(id, kind)?, self.activity[&id]);
        let is_streaming = last_ms > start_ms && now_ms < last_ms + self.durations.stall_ms;
        is_streaming.then(|| (self.links[&id].is_queued(kind), streaming_since_ms.max(start_ms), id))
    }

    fn get_stall_ms(&self, id: u64, start_ms: u64) -> u64 {
        self.activity[&id].0.max(start_ms) + self.durations.stall_ms + 2 * self.links[&id].round_trip_ms
    }

    fn has_reader(&self, writer_id: u64) -> bool {
        let is_waiting = |link: &LinkState| link.turns.iter().any(|turn| matches!(turn, Turn::Waiting(..)));
        self.links.iter().any(|(id, link)| *id != writer_id && (link.is_uplink || is_waiting(link)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BoardId;

    #[test]
    fn a_gateway_has_a_turn_for_each_crew_on_local_links() {
        for (is_gateway, is_uplink, expected) in [
            (true, false, [true, false, true]),
            (true, true, [true, false, false]),
            (false, false, [true, false, false]),
        ] {
            let mut scheduler = Scheduler { is_gateway, ..Scheduler::default() };
            let has_turn = [(0, 7), (1, 7), (2, 8)].map(|(id, board)| {
                let peer_active = BoardSet::from_iter([BoardId(board)]);
                scheduler.insert_link(id, LinkState { is_uplink, peer_active, ..LinkState::default() }, 0);
                scheduler.request_turn(id, TurnKind::Relay, 0, 0).is_ok()
            });
            assert_eq!(has_turn, expected, "is_gateway {is_gateway}, is_uplink {is_uplink}");
        }
    }
}
