//! What a device asks a peer for, in priority order. One pass through the stages is a *round*.

use super::Session;
use super::gossip::Inventory;
use super::wire::{CatchUp, Limit, Purpose, Request};
use crate::state::{Piece, State};
use crate::{BoardSet, DotSet};

/// The most bytes of entries in one response. Higher stages can run again between two responses.
const SLOW_BYTE_LIMIT: u64 = 1 << 20;
const FAST_BYTE_LIMIT: u64 = 4 << 20;

/// The most requests for one class of neighborhood boards in a round.
const MAX_NEIGHBORHOOD_REQUEST_COUNT: u32 = 4;

/// The most boards, and the most distinct cuts, of the snapshots that a relay carries.
const MAX_CARRIED_BOARD_COUNT: usize = 2_048;
const MAX_CARRIED_ORIGIN_COUNT: usize = 16;

/// A carried snapshot is replaced when a request for it is this much newer.
const MAX_CARRIED_AGE_S: u64 = 86_400;

/// Up to this many ranges, listing the missing entries is shorter than listing the stored ones.
const MAX_LISTED_RANGE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// The steps on the active boards.
    Own,
    /// On an archive: the peer's own entries and their causal past.
    Uploads,
    /// The snapshots that this device needs and does not have.
    Snapshots,
    /// The unarchived entries of the snapshots that replace the active boards.
    Custody,
    /// `Own` again, to reach the heads of those snapshots.
    Required,
    /// The slices that those snapshots lack of the visible cut.
    Gaps,
    /// Other snapshots, where those are still blocked: their holder may have been lost with its entries.
    Refresh,
    Unarchived,
    /// The boards of the tablets on this device's fast links. Without `relay`, only of those that would
    /// otherwise download them from the same peer themselves.
    LocalPeers,
    /// The boards of the tablets met in the last days.
    Near,
    /// The boards of the tablets that those have met.
    Far,
    /// The snapshots that other devices ask for.
    Carried,
    Names,
    Archived,
}

use Stage::*;

pub(super) const TABLET_STAGES: &[Stage] = &[
    Own, Snapshots, Custody, Required, Gaps, Refresh, Custody, Required, Gaps, Unarchived, LocalPeers, Near,
    Far, Carried, Names, Archived,
];
pub(super) const ARCHIVE_STAGES: &[Stage] = &[Uploads, Names, Unarchived, Archived];

impl Stage {
    /// Whether the device's own boards can do without it.
    pub fn is_relay(self) -> bool {
        matches!(self, Unarchived | LocalPeers | Near | Far | Carried | Names | Archived)
    }
}

/// What a round has already asked for.
#[derive(Debug, Default)]
pub(super) struct Round {
    pub required: DotSet,
    /// The neighborhood boards for which the peer has sent all it has.
    pub served_boards: BoardSet,
    /// The requests of the current stage.
    pub request_count: u32,
}

impl Session {
    /// The next request of `stage`, or `None` if the peer has nothing to add to it.
    pub(super) fn create_request(
        &self,
        stage: Stage,
        state: &State,
        peer: &Inventory,
    ) -> Option<Request<DotSet>> {
        let round = &self.download.round;

        match stage {
            Own => Some(self.request_own_steps(state)),
            Required => (!state.find_required_dots().is_subset(&round.required))
                .then(|| self.request_own_steps(state)),
            Uploads => self
                .request_entries(peer.unarchived.intersection(&peer.visible).difference(&state.whole), None),
            Snapshots => {
                let is_missing = |board: &_| state.snapshots.get_staged(*board).is_none();
                self.request_snapshots(
                    state,
                    self.list_snapshots_to_ask(state).iter().filter(is_missing).collect(),
                    None,
                )
            }
            Gaps => request_gaps(state, peer),
            Refresh => self.request_other_snapshots(state, peer),
            Custody if state.needs_rebase() => {
                let added = state.find_rebase_cut().difference(&state.visible);
                self.request_entries(added.difference(&state.archived).difference(&state.whole), None)
            }
            Unarchived => self.request_unarchived_entries(state, peer),
            LocalPeers if self.is_slow => {
                let (boards, cut) = self.collect_local_peer_boards()?;
                self.request_neighborhood(
                    Purpose::LocalPeers,
                    (boards, cut.intersection(&state.archived)),
                    state,
                    peer,
                )
            }
            Near | Far => {
                let near = || state.neighborhood.get_boards(0).union(&state.active);
                let far = || state.neighborhood.get_boards(1).union(&state.neighborhood.get_boards(2));
                let boards = match stage {
                    Near if self.is_slow => near(),
                    // Each request costs the peer a scan of its log, which on a fast link outweighs the bytes.
                    Near => near().union(&far()),
                    _ => far(),
                };
                self.request_neighborhood(Purpose::Neighborhood, (boards, DotSet::new()), state, peer)
            }
            Carried => self.request_snapshots(
                state,
                self.list_snapshots_to_carry(state),
                Some(state.count_spare_relay_bytes()),
            ),
            Names => match &peer.directory {
                Some(directory) => Some(directory.difference(&state.directory))
                    .filter(|boards| !boards.is_empty())
                    .map(|boards| Request::Names { boards: boards.as_dots().clone(), is_exclusion: false }),
                None => {
                    Some(Request::Names { boards: state.directory.as_dots().clone(), is_exclusion: true })
                }
            },
            Archived => self.request_archived_entries(state, peer),
            Custody | LocalPeers => None,
        }
    }

    fn request_other_snapshots(&self, state: &State, peer: &Inventory) -> Option<Request<DotSet>> {
        // A peer that shows the missing heads, and could not serve them, has only later ones.
        let is_ahead =
            |piece: &Piece| !piece.heads.is_subset(&state.visible) && piece.heads.is_subset(&peer.visible);
        let is_replaceable =
            |board: &_| state.active.contains(*board) || !state.snapshots.staged[board].iter().any(is_ahead);
        let blocked: BoardSet = find_blocked_boards(state).iter().filter(is_replaceable).collect();
        let blocked = blocked.union(&find_boards_without_custody(state));
        let boards = blocked.difference(&self.download.refreshed_boards);
        self.request_snapshots(state, boards.intersection(&self.list_snapshots_to_ask(state)), None)
    }

    fn request_unarchived_entries(&self, state: &State, peer: &Inventory) -> Option<Request<DotSet>> {
        let dots = peer.unarchived.difference(&state.whole).difference(&state.relay_floor);
        // Archived relay data is evicted to make room.
        let can_evict = !state.find_evictable().is_subset(&state.relay_floor);
        let free_bytes =
            state.count_free_relay_bytes().max(if can_evict { state.get_relay_reserve_bytes() } else { 0 });
        self.request_entries(dots, Some(free_bytes))
    }

    fn request_archived_entries(&self, state: &State, peer: &Inventory) -> Option<Request<DotSet>> {
        let stored =
            if state.is_archive { state.whole.clone() } else { state.whole.union(&state.relay_floor) };
        let missing = peer.archived.difference(&stored);
        if missing.count_ranges() <= MAX_LISTED_RANGE_COUNT {
            return self.request_entries(missing, Some(state.count_spare_relay_bytes()));
        }
        Some(Request::Entries {
            dots: stored,
            is_exclusion: true,
            limit: self.create_entry_limit(Some(state.count_spare_relay_bytes()))?,
        })
    }

    fn request_own_steps(&self, state: &State) -> Request<DotSet> {
        let (allows_dictionary, has_local_peers) = {
            let hub = self.registration.lock();
            (!hub.is_dictionary_suspect && state.written_off.is_empty(), self.is_slow && hub.has_fast_link())
        };
        // Without boards nothing is covered in particular, and `find_covered` would name every known cut.
        let covered = if state.active.is_empty() { DotSet::new() } else { state.find_covered(&state.active) };
        // The inventory already names the unarchived entries.
        let have = state.visible.union(&covered.difference(&state.whole.difference(&state.archived)));
        let local_peer_scope = self.select_local_peer_scope(state, &have).unwrap_or_default();
        let prefers_coalesced = (self.is_slow || !self.relay)
            && (!has_local_peers || self.can_forward_steps(state, &state.active.union(&local_peer_scope)))
            && self.download.lost_responses.allows_coalescing();
        Request::CatchUp(CatchUp {
            purpose: Purpose::Own,
            scope: state.active.as_dots().clone(),
            local_peer_scope: local_peer_scope.as_dots().clone(),
            from: state.visible.clone(),
            have,
            lead_counts: Vec::new(),
            required: state.find_required_dots(),
            dependencies: state.dependencies.clone(),
            allows_dictionary,
            write_off_digest: state.compute_write_off_digest(),
            min_coalesced_count: state.volatile.min_coalesced_count.filter(|_| prefers_coalesced),
        })
    }

    /// The boards of waiting tablets that join the request on the active boards. One response sends each entry's
    /// header once, and a move between the two sets by reference. It may at most double in scope.
    fn select_local_peer_scope(&self, state: &State, have: &DotSet) -> Option<BoardSet> {
        let is_leader =
            self.config.is_peer_archive && self.download.is_leading() && !self.progress.is_current;
        let boards = is_leader.then(|| self.collect_local_peer_boards())??.0.difference(&state.active);
        let is_covered = || have.difference(&state.visible).is_subset(&state.find_covered(&boards));
        ((1..=state.active.len()).contains(&boards.len()) && is_covered()).then_some(boards)
    }

    fn collect_local_peer_boards(&self) -> Option<(BoardSet, DotSet)> {
        self.registration.lock().collect_local_peer_boards((!self.relay).then_some(self.config.peer))
    }

    /// Asks for the largest class of `boards` whose coverage is behind the peer's archived cut. Nobody needs
    /// the entries of the cut `floor`.
    fn request_neighborhood(
        &self,
        purpose: Purpose,
        (boards, floor): (BoardSet, DotSet),
        state: &State,
        peer: &Inventory,
    ) -> Option<Request<DotSet>> {
        let round = &self.download.round;
        let boards = boards.difference(&round.served_boards);
        if boards.is_empty()
            || round.request_count >= MAX_NEIGHBORHOOD_REQUEST_COUNT
            || state.count_free_relay_bytes() == 0
        {
            return None;
        }
        // An archive moves on during a round. Reaching the own boards' cut is what lets this device serve others.
        let goal = if self.config.is_peer_archive {
            self.download.own_cut.intersection(&peer.archived)
        } else {
            peer.archived.clone()
        };
        let floor = floor.union(&state.relay_floor);
        let goal = goal.difference(&floor);
        let mut classes = state.coverage.partition(&boards, &state.whole);
        classes.retain(|(_, covered)| !goal.is_subset(covered));
        let is_last_request = round.request_count + 1 == MAX_NEIGHBORHOOD_REQUEST_COUNT;
        let (boards, covered) = match is_last_request {
            true => classes
                .iter()
                .cloned()
                .reduce(|left, right| (left.0.union(&right.0), left.1.intersection(&right.1)))?,
            false => classes.iter().max_by_key(|(boards, _)| boards.len())?.clone(),
        };
        let covered = covered.union(&floor);
        let from = state.join_known_cuts(&floor, &covered);
        let mut request = request_steps(purpose, &boards, from, &covered.intersection(&state.archived));
        if is_last_request
            && !self.config.is_peer_archive
            && let Request::CatchUp(request) = &mut request
        {
            request.lead_counts = count_leads(&classes, &state.archived.difference(&request.have));
        }
        Some(request)
    }

    /// `relay_bytes` is the budget for relay data, or `None` for data that the own boards need.
    fn request_entries(&self, dots: DotSet, relay_bytes: Option<u64>) -> Option<Request<DotSet>> {
        let limit = self.create_entry_limit(relay_bytes).filter(|_| !dots.is_empty())?;
        Some(Request::Entries { dots, is_exclusion: false, limit })
    }

    fn request_snapshots(
        &self,
        state: &State,
        boards: BoardSet,
        relay_bytes: Option<u64>,
    ) -> Option<Request<DotSet>> {
        let limit = self.create_limit(relay_bytes).filter(|_| !boards.is_empty())?;
        let resume_ids =
            boards.iter().filter_map(|board| Some((board, state.snapshots.get_resume_id(board)?.to_owned())));
        Some(Request::Snapshots {
            resume_ids: resume_ids.collect(),
            active: boards.intersection(&state.active).as_dots().clone(),
            boards: boards.as_dots().clone(),
            from: state.visible.clone(),
            limit,
        })
    }

    /// On a fast link, relay data comes in one response, which this device interrupts for other requests.
    fn create_entry_limit(&self, relay_bytes: Option<u64>) -> Option<Limit> {
        let limit = self.create_limit(relay_bytes)?;
        let Some(relay_bytes) = relay_bytes.filter(|_| !self.is_slow) else { return Some(limit) };
        Some(Limit { byte_count: relay_bytes.try_into().unwrap_or(u32::MAX), ..limit })
    }

    fn create_limit(&self, relay_bytes: Option<u64>) -> Option<Limit> {
        let link_bytes =
            if self.is_slow && relay_bytes.is_some() { SLOW_BYTE_LIMIT } else { FAST_BYTE_LIMIT };
        let byte_count = link_bytes.min(relay_bytes.unwrap_or(u64::MAX)) as u32;
        (byte_count > 0).then_some(Limit { byte_count, is_urgent: relay_bytes.is_none() })
    }

    /// The needed snapshots that this peer may serve.
    fn list_snapshots_to_ask(&self, state: &State) -> BoardSet {
        state.list_needed_snapshots()
    }

    fn list_snapshots_to_carry(&self, state: &State) -> BoardSet {
        let snapshots = &state.snapshots;
        let mut boards = BoardSet::default();
        let mut requests: Vec<_> = state.neighborhood.requests.values().map(|(request, _)| request).collect();
        requests.retain(|request| request.hop_count > 0 && request.device != self.config.peer);
        requests.sort_by_key(|request| request.hop_count);
        for request in requests {
            let is_missing = |board: &_| match snapshots.get_staged(*board) {
                Some(pieces) => {
                    let taken_s = snapshots.origins[&pieces[0].origin_id].stamp.seconds();
                    request.version.seconds() > taken_s + MAX_CARRIED_AGE_S
                        && !self.download.refreshed_boards.contains(*board)
                }
                None => true,
            };
            let has_room = snapshots.staged.len() + boards.len() < MAX_CARRIED_BOARD_COUNT
                && (snapshots.origins.len() < MAX_CARRIED_ORIGIN_COUNT || request.hop_count == 1);
            if has_room {
                let foreign = request.boards.difference(&state.active).difference(&state.joining);
                boards =
                    boards.union(&foreign.iter().filter(is_missing).take(MAX_CARRIED_BOARD_COUNT).collect());
            }
        }
        boards
    }
}

fn request_steps(purpose: Purpose, boards: &BoardSet, from: DotSet, covered: &DotSet) -> Request<DotSet> {
    Request::CatchUp(CatchUp {
        purpose,
        scope: boards.as_dots().clone(),
        local_peer_scope: DotSet::new(),
        have: covered.union(&from),
        from,
        lead_counts: Vec::new(),
        required: DotSet::new(),
        dependencies: DotSet::new(),
        allows_dictionary: false,
        write_off_digest: 0,
        min_coalesced_count: None,
    })
}

fn request_gaps(state: &State, peer: &Inventory) -> Option<Request<DotSet>> {
    let boards = find_blocked_boards(state);
    let from =
        state.snapshots.list_staged_cuts(&boards).cloned().reduce(|left, right| left.intersection(&right))?;
    let have = state.find_covered(&boards).union(&from);
    // A snapshot that waits only for its heads has no gap.
    let has_gap = state.needs_rebase() || !state.visible.is_subset(&have) || !peer.visible.is_subset(&have);
    has_gap.then(|| request_steps(Purpose::Joining, &boards, from, &have))
}

/// For each board of `classes`, in ascending order, how many of `dots` its class covers.
fn count_leads(classes: &[(BoardSet, DotSet)], dots: &DotSet) -> Vec<u64> {
    let mut counts = std::collections::BTreeMap::new();
    for (boards, covered) in classes {
        counts.extend(boards.iter().zip(std::iter::repeat(covered.intersection(dots).count_dots())));
    }
    counts.into_values().collect()
}

/// The needed boards whose staged snapshot the log cannot bring to the cut at which it would be shown.
fn find_blocked_boards(state: &State) -> BoardSet {
    let is_staged = |board: &_| state.snapshots.get_staged(*board).is_some();
    let staged: BoardSet = state.list_needed_snapshots().iter().filter(is_staged).collect();
    let find_blocked = |boards: BoardSet, cut: DotSet| {
        boards.difference(&state.find_replayable(&boards, &cut).into_iter().map(|(board, _)| board).collect())
    };
    if staged.is_empty() {
        return staged;
    }
    find_blocked(staged.intersection(&state.joining), state.visible.clone())
        .union(&find_blocked(staged.intersection(&state.active), state.find_rebase_cut()))
}

/// The active boards whose staged snapshot includes unarchived entries that the log lacks. `Stage::Custody`
/// has asked for those, and they may have been lost with the snapshot's holder.
fn find_boards_without_custody(state: &State) -> BoardSet {
    if !state.needs_rebase() {
        return BoardSet::default();
    }
    let held = state.visible.union(&state.archived).union(&state.whole);
    let lacks_entries = |piece: &Piece| !state.snapshots.get_cut(piece).is_subset(&held);
    let is_blocked =
        |board: &_| state.snapshots.get_staged(*board).is_some_and(|pieces| pieces.iter().any(lacks_entries));
    state.active.iter().filter(is_blocked).collect()
}
