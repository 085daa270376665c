//! What other tablets need: their demands, and their open join requests. Both only steer relaying.

use std::sync::{Arc, OnceLock};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::demands::Demands;
use crate::{BoardId, BoardSet, DeviceId, DotSet, Stamp};

/// Demands are remembered for one to two periods.
const PERIOD_S: u64 = 3 * 86_400;

/// A request is kept at least this long after it arrived.
const MIN_REQUEST_LIFETIME_S: u64 = 4 * 86_400;

/// The most requests that a device keeps and forwards, the nearest first.
const MAX_REQUEST_COUNT: usize = 128;

/// A relay refuses a request with a higher hop count. That ends the request of a destroyed device, which relays would
/// otherwise keep learning from each other.
const MAX_HOP_COUNT: u8 = 16;

/// While its version is within this time of a relay's clock, the hop count of a join stays below
/// [`VERIFICATION_HOP_COUNT`], so that it passes any number of relays.
const RECENT_REQUEST_AGE_S: u64 = 14 * 86_400;

/// A request for verified snapshots starts with this hop count, so that relays serve and keep the joins first.
pub(crate) const VERIFICATION_HOP_COUNT: u8 = 10;

/// The most closed refill requests that a device keeps. It keeps every open one, so that restored tablets never keep
/// out an archive's.
const MAX_CLOSED_REFILL_REQUEST_COUNT: usize = 16;

/// A refill request with the same entries is news if it is this much later.
pub(crate) const REFILL_RENEWAL_S: u64 = 86_400;

/// The most boards in all sets and requests together. With any replica set, a peer still decodes their union.
const MAX_NEIGHBORHOOD_BOARD_COUNT: usize = 750_000;

/// Of a set that exceeds the room, a relay takes this many boards whose names it lacks.
const MAX_UNNAMED_BOARD_COUNT: usize = 1_024;

/// The boards that `device` needs from any relay. An empty set closes its earlier request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinRequest {
    pub(crate) device: DeviceId,
    pub(crate) version: Stamp,
    pub(crate) boards: BoardSet,
    pub(crate) hop_count: u8,
    /// Those of `boards` of which it lacks a usable snapshot. Of the others it needs only the history.
    pub(crate) snapshot_boards: BoardSet,
    /// Those of `boards` that it does not show. An old snapshot of them can be of use.
    pub(crate) joining_boards: BoardSet,
    /// How long `device` has waited for snapshots, less the time that this version has spent in earlier relays.
    pub(crate) wait_s: u64,
}

impl JoinRequest {
    /// The lowest rank is kept longest: this device's own, then open ones, then the nearest, then the newest.
    pub(crate) fn get_rank(&self) -> impl Ord + use<> {
        let is_closed = self.hop_count > 0 && self.boards.is_empty();
        (is_closed, self.hop_count, std::cmp::Reverse(self.version))
    }

    /// How long a relay keeps it without a renewal. That grows with the wait, until it exceeds any relay's round trip.
    pub(crate) fn get_lifetime_s(&self) -> u64 {
        self.wait_s.max(MIN_REQUEST_LIFETIME_S)
    }

    /// The `wait_s` of the version that its device issues `age_s` after this one. A clock that jumps at most doubles it.
    pub(crate) fn compute_next_wait_s(&self, age_s: u64) -> u64 {
        if self.snapshot_boards.is_empty() {
            0
        } else {
            self.wait_s.saturating_add(age_s.min(self.get_lifetime_s()))
        }
    }

    /// This device's own open request stays until its renewal, which continues its `wait_s`.
    fn is_expired(&self, age_s: u64) -> bool {
        age_s >= self.get_lifetime_s() && (self.hop_count > 0 || self.boards.is_empty())
    }

    /// Counts the hop to a relay whose clock reads `wall_s`.
    pub(crate) fn count_hop(&mut self, wall_s: u64) {
        let is_recent = self.version.seconds().abs_diff(wall_s) < RECENT_REQUEST_AGE_S;
        if self.hop_count != VERIFICATION_HOP_COUNT - 1 {
            self.hop_count = self.hop_count.saturating_add(1);
        } else if !is_recent {
            self.hop_count = VERIFICATION_HOP_COUNT + 1;
        }
    }

    /// Whether relays need the history of all of `boards`: its device is more than one meeting away, or asks for nothing else.
    pub(super) fn needs_history(&self) -> bool {
        self.hop_count > u8::from(!self.snapshot_boards.is_empty())
    }

    /// Whether it has passed no relay. [`JoinRequest::count_hop`] yields neither of the initial hop counts.
    pub(crate) fn is_from_requester(&self) -> bool {
        matches!(self.hop_count, 0 | VERIFICATION_HOP_COUNT)
    }
}

/// The entries that a device knows to be archived, must keep whole, and lacks. An empty set closes its earlier request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RefillRequest {
    /// Orders the archive's requests: its Unix time, or more.
    pub(crate) time_s: u64,
    pub(crate) dots: DotSet,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Neighborhood {
    pub demands: Demands,
    pub period_start_s: u64,
    /// Each request with the time of its arrival. This device's own has `hop_count` 0.
    pub requests: OrdMap<DeviceId, (JoinRequest, u64)>,
    pub refill_requests: OrdMap<DeviceId, RefillRequest>,
    /// Shared by the clones of the state, and reset when `requests` changes.
    #[serde(skip)]
    requested_boards: Arc<OnceLock<RequestedBoards>>,
}

/// Unions of the open requests, which each poll of a session needs.
#[derive(Debug)]
struct RequestedBoards {
    snapshots: BoardSet,
    history: BoardSet,
    /// Index `n` has the boards of the requests for snapshots with `hop_count` `n`.
    by_hop_count: Vec<BoardSet>,
}

impl Neighborhood {
    /// All of `boards` if they fit, and otherwise those in `directory` and a few others. A replica set can have any number of
    /// ids that no board has, so the room goes to the boards that are known to exist, and then to the shortest ranges.
    pub fn restrict_boards(&self, boards: &BoardSet, directory: &BoardSet) -> BoardSet {
        if self.has_room_for(boards) {
            return boards.clone();
        }
        let (named, mut ranges) =
            (boards.intersection(directory), boards.difference(directory).ranges().to_vec());
        ranges.sort_by_key(|range| range.last.0 - range.first.0);
        let unnamed = ranges.iter().flat_map(|range| (range.first.0..=range.last.0).map(BoardId));
        let extended = named.union(&unnamed.take(MAX_UNNAMED_BOARD_COUNT).collect());
        if self.has_room_for(&extended) { extended } else { named }
    }

    /// Whether `boards` take at most half of the free room, so that large sets leave some for those of usual tablets.
    pub fn has_room_for(&self, boards: &BoardSet) -> bool {
        let requested = || self.requests.values().map(|(request, _)| &request.boards);
        let fits = |known_count: usize, added_count: usize| {
            known_count + 2 * added_count <= MAX_NEIGHBORHOOD_BOARD_COUNT
        };
        fits(self.demands.sum_board_counts() + requested().map(BoardSet::len).sum::<usize>(), boards.len())
            || {
                let known = BoardSet::union_all(requested().cloned()).union(self.demands.get_all_boards());
                fits(known.len(), boards.difference(&known).len())
            }
    }

    pub fn is_expiry_due(&self, wall_s: u64) -> bool {
        self.period_start_s.abs_diff(wall_s) >= PERIOD_S
            || !self.has_room_for(&BoardSet::default())
            || self
                .requests
                .values()
                .any(|(request, arrival_s)| request.is_expired(wall_s.saturating_sub(*arrival_s)))
    }

    pub fn expire(&mut self, wall_s: u64) {
        // This device's own request can exceed the limit, and so can a store of release 0.4.
        if !self.has_room_for(&BoardSet::default()) {
            self.demands.clear();
            self.requests.clear();
        }
        let has_period_ended = wall_s.saturating_sub(self.period_start_s) >= PERIOD_S;
        if has_period_ended {
            self.demands.end_period();
            self.period_start_s = wall_s;
        } else if self.period_start_s.saturating_sub(wall_s) >= PERIOD_S {
            // The clock may have been reset, and its correction will end this period.
            self.demands.renew_all();
            self.period_start_s = wall_s;
        }
        self.requested_boards = Arc::default();
        let requests = self.requests.clone().into_iter();
        // An arrival in the future counts as wrong once the present clock has run for a period.
        let get_age_s = |arrival_s: u64| {
            if has_period_ended { wall_s.abs_diff(arrival_s) } else { wall_s.saturating_sub(arrival_s) }
        };
        self.requests =
            requests.filter(|(_, (request, arrival_s))| !request.is_expired(get_age_s(*arrival_s))).collect();
    }

    /// Whether `insert_request` would keep `request`.
    pub fn accepts_request(&self, request: &JoinRequest) -> bool {
        let is_news = match self.requests.get(&request.device) {
            // The known request can be a result of `restrict_boards`.
            Some((known, _)) => (request.version, request.boards.len()) > (known.version, known.boards.len()),
            None => {
                let has_room = self.requests.len() < MAX_REQUEST_COUNT
                    || self.requests.values().any(|(known, _)| known.get_rank() > request.get_rank());
                !request.boards.is_empty() && request.hop_count <= MAX_HOP_COUNT && has_room
            }
        };
        is_news && self.has_room_for(&request.boards)
    }

    pub fn insert_request(&mut self, mut request: JoinRequest, wall_s: u64) {
        // Only `boards` counts against the room.
        request.joining_boards = request.joining_boards.intersection(&request.boards);
        self.requested_boards = Arc::default();
        self.requests.insert(request.device, (request, wall_s));
        if self.requests.len() > MAX_REQUEST_COUNT {
            let last = self.requests.values().map(|(known, _)| known).max_by_key(|known| known.get_rank());
            let device = last.expect("requests is not empty").device;
            self.requests.remove(&device);
        }
    }

    /// Whether `request` is news. One that comes directly from `archive` may have an earlier time.
    pub fn accepts_refill_request(
        &self,
        archive: DeviceId,
        request: &RefillRequest,
        is_direct: bool,
    ) -> bool {
        match self.refill_requests.get(&archive) {
            Some(known) => {
                let is_renewed =
                    !request.dots.is_empty() && request.time_s.abs_diff(known.time_s) >= REFILL_RENEWAL_S;
                (known.dots != request.dots || is_renewed) && (is_direct || request.time_s > known.time_s)
            }
            None => !request.dots.is_empty(),
        }
    }

    pub fn insert_refill_request(&mut self, archive: DeviceId, request: RefillRequest) {
        let min_time_s = self.refill_requests.get(&archive).map_or(0, |known| known.time_s.saturating_add(1));
        self.refill_requests
            .insert(archive, RefillRequest { time_s: request.time_s.max(min_time_s), ..request });
        let closed = self
            .refill_requests
            .iter()
            .filter(|(device, request)| **device != archive && request.dots.is_empty());
        if closed.clone().count() >= MAX_CLOSED_REFILL_REQUEST_COUNT
            && let Some((&device, _)) = closed.min_by_key(|(_, request)| request.time_s)
        {
            self.refill_requests.remove(&device);
        }
    }

    /// The entries that devices other than `excluded` ask for.
    pub fn collect_refill_dots(&self, excluded: DeviceId) -> DotSet {
        let requests = self.refill_requests.iter().filter(|(archive, _)| **archive != excluded);
        requests.fold(DotSet::new(), |dots, (_, request)| dots.union(&request.dots))
    }

    /// The boards of which any device is known to need snapshots.
    pub fn collect_requested_boards(&self) -> BoardSet {
        self.get_requested_boards().snapshots.clone()
    }

    /// The boards that any device is known to join.
    pub fn collect_joining_boards(&self) -> BoardSet {
        self.collect_boards(|request| Some(&request.joining_boards))
    }

    /// Those of the requested boards that a device waits for, as far as the hop counts tell.
    pub fn collect_awaited_boards(&self) -> BoardSet {
        let by_hop_count = self.get_requested_boards().by_hop_count.iter();
        BoardSet::union_all(by_hop_count.take(usize::from(VERIFICATION_HOP_COUNT) + 1).cloned())
    }

    /// The boards whose history a device needs that is more than one meeting away, or has asked for nothing else.
    pub fn collect_history_boards(&self) -> BoardSet {
        self.get_requested_boards().history.clone()
    }

    /// Every board whose history this device carries for others.
    pub fn collect_all_boards(&self) -> BoardSet {
        let requested_boards = [self.collect_requested_boards(), self.collect_history_boards()];
        BoardSet::union_all(requested_boards).union(self.demands.get_all_boards())
    }

    /// The boards of which devices other than this one and `peer` need snapshots, by hop count, ascending.
    pub fn list_foreign_requests(&self, peer: DeviceId) -> Vec<BoardSet> {
        let mut by_hop_count = self.get_requested_boards().by_hop_count.clone();
        if let Some((own, _)) = self.requests.get(&peer).filter(|(own, _)| !own.snapshot_boards.is_empty()) {
            by_hop_count[usize::from(own.hop_count)] = self.collect_boards(|request| {
                (request.hop_count == own.hop_count && request.device != peer)
                    .then_some(&request.snapshot_boards)
            });
        }
        by_hop_count.into_iter().skip(1).collect()
    }

    fn get_requested_boards(&self) -> &RequestedBoards {
        self.requested_boards.get_or_init(|| {
            let max_hop_count = self.requests.values().map(|(request, _)| request.hop_count).max();
            let collect_hop = |hop_count| {
                self.collect_boards(|request| {
                    (request.hop_count == hop_count).then_some(&request.snapshot_boards)
                })
            };
            let by_hop_count: Vec<BoardSet> = (0..=max_hop_count.unwrap_or(0)).map(collect_hop).collect();
            RequestedBoards {
                snapshots: BoardSet::union_all(by_hop_count.iter().cloned()),
                history: self.collect_boards(|request| request.needs_history().then_some(&request.boards)),
                by_hop_count,
            }
        })
    }

    pub(in crate::state) fn collect_boards(
        &self,
        select_boards: impl Fn(&JoinRequest) -> Option<&BoardSet>,
    ) -> BoardSet {
        BoardSet::union_all(self.requests.values().filter_map(|(request, _)| select_boards(request).cloned()))
    }
}
