//! What a device asks a peer for. Each need has a stream.

use std::collections::BTreeMap;

use crate::session::channel::{Inputs, Peer};
use crate::session::hub::LinkState;
use crate::session::link::Link;
pub use crate::session::streams::*;
use crate::session::wire::Request;
use crate::state::{Allowance, State};
use crate::{BoardSet, DotSet};

/// Indices of the rounds.
pub const URGENT: usize = 0;
pub const RELAY: usize = 1;
pub const REPLACEMENT: usize = 2;

/// The streams of each round, in the order of their requests.
pub const STREAMS: [&[Stream]; 3] = [
    &[ACTIVE, CUSTODY, GAPS, SNAPSHOTS, CREW_BOARDS, OWN_ENTRIES],
    &[
        REFILL,
        UNARCHIVED,
        NEIGHBORHOOD,
        CARRIED_SNAPSHOTS,
        NAMES,
        RENAMES,
        ARCHIVED,
        UNCONFIRMED_NAMES,
        OFFERED_COPIES,
    ],
    &[REPLACING_SNAPSHOTS, REPLACING_HISTORY],
];

/// The most requests on one stream in a round, apart from those that continue a response. Steady changes of the
/// state would otherwise keep a meeting incomplete.
pub const MAX_REQUEST_COUNT: u32 = 4;

/// One pass through the needs of one row of [`STREAMS`].
#[derive(Debug, Default)]
pub struct Round {
    /// What had caused the round: the peer's news, and this device's demand.
    pub news_count: u64,
    pub demand: Demand,
    /// The same at its last renewal. See `Fetch::renew_round`.
    pub renewed_news_count: u64,
    pub renewed_demand: Demand,
    /// Whether the needs have been listed since the round's start and the end of its last response.
    pub is_listed: bool,
    /// While the round waits for the peer's directory: when it lists the needs again, unless a response ends before.
    pub next_listing_ms: Option<u64>,
    /// Whether the meeting's final check needs a request on the active boards.
    pub is_check_due: bool,
    pub asked: BTreeMap<Stream, Asked>,
    /// The boards whose snapshots have been asked for, and those for which the peer has sent all steps that it has.
    pub snapshot_boards: BoardSet,
    pub served_boards: BoardSet,
    /// If `served_boards` are those of the previous round: the peer's archived cut, which [`ARCHIVED`] is expected to bring.
    pub expected_cut: Option<DotSet>,
    /// The history that responses on [`NEIGHBORHOOD`] have omitted in this round or an earlier one.
    pub truncated_cut: DotSet,
    /// The scopes of the requests on [`GAPS`].
    pub gap_scopes: Vec<BoardSet>,
    /// The boards that this round or an earlier one has asked for on [`REPLACING_HISTORY`].
    pub history_boards: BoardSet,
}

/// The requests of a round on one stream.
#[derive(Debug)]
pub struct Asked {
    pub request: Request,
    pub count: u32,
    /// The peer's count of news at the last request.
    pub news_count: u64,
    /// Whether the last response was incomplete, or could not be applied.
    pub is_repeated: bool,
}

impl Round {
    /// Whether `stream` has had no request yet, or its last must be repeated.
    pub fn is_due(&self, stream: Stream) -> bool {
        self.asked.get(&stream).is_none_or(|asked| asked.is_repeated)
    }

    pub fn count_requests(&self, stream: Stream) -> u32 {
        self.asked.get(&stream).map_or(0, |asked| asked.count)
    }

    pub fn get_request(&self, stream: Stream) -> Option<&Request> {
        self.asked.get(&stream).map(|asked| &asked.request)
    }
}

/// What starts a new round when it changes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Demand {
    active: BoardSet,
    /// The boards of which this device needs snapshots, and those of which other devices do.
    pub needed_boards: BoardSet,
    requested_boards: BoardSet,
    /// The boards whose history other devices need. A request for their snapshots can follow, and is a new demand.
    history_boards: BoardSet,
    /// The boards of the tablets that it has met or heard of.
    neighborhood_boards: BoardSet,
    /// The entries of the open refill requests.
    refill_dots: DotSet,
}

impl Demand {
    pub fn new(state: &State, index: usize) -> Self {
        if state.role().is_archive() {
            return Self::default();
        } else if index == REPLACEMENT {
            return Self {
                needed_boards: state.snapshot_needs().collect_defective_copies(),
                ..Self::default()
            };
        }
        let mut demand = Self {
            active: state.active().clone(),
            needed_boards: state.snapshot_needs().list_needed_snapshots(),
            ..Self::default()
        };
        if index == RELAY {
            demand.requested_boards = state.relay().neighborhood().collect_requested_boards();
            demand.history_boards = state.relay().neighborhood().collect_history_boards();
            demand.neighborhood_boards = state.relay().neighborhood().demands.get_all_boards().clone();
            demand.refill_dots = state.relay().neighborhood().collect_refill_dots(state.device());
        }
        demand
    }

    /// Makes a later need for snapshots of `boards` a change.
    pub fn remove_boards(&mut self, boards: &BoardSet) {
        self.needed_boards = self.needed_boards.difference(boards);
        self.requested_boards = self.requested_boards.difference(boards);
    }
}

/// What the choice of a request depends on.
pub struct RequestContext<'a> {
    pub inputs: Inputs<'a>,
    pub peer: &'a Peer,
    pub link: &'a Link,
    pub round: &'a Round,
    /// The open streams, ascending.
    pub open_streams: &'a [Stream],
    /// On an uplink: the tablets on the local links for which this device downloads.
    pub crew: &'a [LinkState],
    /// The boards whose snapshots are not asked for: a local peer may have them.
    pub deferred_boards: &'a BoardSet,
    /// The boards whose staged snapshots this session has lately asked to replace.
    pub refreshed_boards: &'a BoardSet,
    /// The scope of the last request on the active boards, in any round.
    pub announced_scope: Option<&'a BoardSet>,
}

impl RequestContext<'_> {
    pub fn get_allowance(&self) -> Option<Allowance> {
        self.inputs.get_allowance(self.peer.states_large_fleet)
    }

    pub fn is_open(&self, stream: Stream) -> bool {
        self.open_streams.contains(&stream)
    }

    /// Whether the boards of the state are final for this round, so that other requests can build on their cut.
    pub fn has_active_response(&self) -> bool {
        !self.is_open(ACTIVE)
    }
}
