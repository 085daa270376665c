//! The stored types of formats 2 and 3, in postcard. Never change a field, a variant or their order.
//!
//! Format 2 is format 3 without the last two events.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(super) const STATE_KEY: &[u8] = b"state";

pub(super) type BoardId = u64;
pub(super) type DeviceId = u32;
pub(super) type Stamp = u64;

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Dot {
    pub writer: u64,
    pub sequence: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DotRange {
    pub writer: u64,
    pub first: u32,
    pub last: u32,
}

/// Stored as a sequence of [`DotRange`]. It is converted while it is read, since a state has about 30 sets
/// with a range for each writer.
#[derive(Deserialize)]
#[serde(from = "Vec<DotRange>")]
pub(super) struct DotSet(pub crate::DotSet);

/// `writer` has the high 40 bits of a board id, and a sequence number is 1 plus the low 24.
#[derive(Deserialize)]
pub(super) struct BoardSet(pub Vec<DotRange>);

#[derive(Deserialize)]
pub(super) enum Scope {
    Only(BoardSet),
    Except(BoardSet),
}

/// The first fields of [`State`].
#[derive(Deserialize)]
pub(super) struct StateStart {
    _device: DeviceId,
    _is_archive: bool,
    pub visible: DotSet,
}

/// The value of [`STATE_KEY`] in `Table::State`.
#[derive(Deserialize)]
pub(super) struct State {
    pub device: DeviceId,
    pub is_archive: bool,
    pub visible: DotSet,
    pub archived: DotSet,
    pub whole: DotSet,
    pub coverage: Vec<(Scope, DotSet)>,
    pub known_cuts: Vec<KnownCut>,
    pub dependencies: DotSet,
    pub unforwarded: Vec<DotRange>,
    pub adopted: DotSet,
    pub active: BoardSet,
    pub joining: BoardSet,
    pub snapshots: Snapshots,
    pub stale_until: DotSet,
    pub written_off: DotSet,
    pub repair_deadlines: Vec<((BoardId, String), u64)>,
    pub milestones: Vec<(u64, DotSet)>,
    pub expired: DotSet,
    pub relay_floor: DotSet,
    pub names: Vec<(BoardId, String)>,
    pub directory: BoardSet,
    pub notices: Vec<(Notice, SignedNotice)>,
    pub neighborhood: Neighborhood,
    /// The wall time of the last meeting with each peer, and whether it is an archive.
    pub meetings: Vec<(DeviceId, (u64, bool))>,
    pub counters: Counters,
}

/// A value of `Table::Boards`.
#[derive(Deserialize)]
pub(super) struct SavedBoard {
    pub heads: DotSet,
    pub slots: Bytes,
}

/// The start of each record of `Table::Journal`. Events follow.
#[derive(Deserialize)]
pub(super) struct Counters {
    pub clock: Clock,
    pub cursor: Cursor,
    pub foreign_bytes: u64,
    pub custody_bytes: u64,
    pub repair_count: u64,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the present clock has no offset")]
pub(super) struct Clock {
    pub latest: Stamp,
    pub offset_s: u64,
    pub wall_s: u64,
}

#[derive(Deserialize)]
pub(super) struct Cursor {
    pub change_count: u64,
    pub digest: u32,
}

#[derive(Deserialize)]
pub(super) struct KnownCut {
    pub cut: DotSet,
    pub summary: Option<HeadSummary>,
}

#[derive(Deserialize)]
pub(super) struct HeadSummary {
    pub dominated: DotSet,
    pub heads: DotSet,
    pub stamp: Stamp,
}

#[derive(Deserialize)]
pub(super) struct Snapshots {
    pub origins: Vec<(u64, Origin)>,
    pub staged: Vec<(BoardId, Vec<Piece>)>,
    pub retained: Vec<(BoardId, Piece)>,
}

/// Its id is the XXH3 of its stored form.
#[derive(Deserialize)]
pub(super) struct Origin {
    pub cut: DotSet,
    pub stamp: Stamp,
}

#[derive(Deserialize)]
pub(super) struct Piece {
    pub origin_id: u64,
    pub heads: DotSet,
    pub start: String,
    pub end: Option<String>,
    pub slots: Bytes,
}

#[derive(Deserialize)]
pub(super) enum Notice {
    Revocation { device: DeviceId },
    WriteOff { range: DotRange },
}

#[derive(Deserialize)]
pub(super) struct SignedNotice {
    pub notice: Notice,
    pub signature: Vec<u8>,
}

#[derive(Deserialize)]
pub(super) struct Neighborhood {
    pub current: [BoardSet; 3],
    pub previous: [BoardSet; 3],
    pub period_start_s: u64,
    /// Each request with the wall time of its arrival.
    pub requests: Vec<(DeviceId, (JoinRequest, u64))>,
}

#[derive(Deserialize)]
pub(super) struct JoinRequest {
    pub device: DeviceId,
    pub version: Stamp,
    pub boards: BoardSet,
    pub hop_count: u8,
}

#[derive(Deserialize)]
pub(super) struct CoalescedStep {
    pub base: DotSet,
    pub cut: DotSet,
    pub archived: DotSet,
    pub scope: BoardSet,
    pub summary: HeadSummary,
}

#[derive(Deserialize)]
pub(super) enum Event {
    Stored(DotSet),
    Covered(Scope, DotSet),
    CutLearned(KnownCut),
    Archived(DotSet),
    Committed(Dot),
    Forwarded(Dot),
    Advanced(DotSet),
    /// With each board, whether it is shown from its retained snapshot.
    Installed {
        boards: Vec<(BoardId, bool)>,
        added: DotSet,
    },
    BoardsCreated(BoardSet),
    BoardsNamed(Vec<(BoardId, String)>),
    ReplicaSetChanged {
        join: BoardSet,
        leave: BoardSet,
    },
    OriginLearned(Origin),
    PieceStaged(BoardId, Piece),
    SnapshotsDropped {
        staged: BoardSet,
        retained: BoardSet,
    },
    FoundStale(DotSet),
    RepairsScheduled(Vec<((BoardId, String), Option<u64>)>),
    MilestoneSet {
        wall_s: u64,
    },
    NoticeLearned(SignedNotice),
    NeighborsLearned([BoardSet; 3]),
    JoinRequested {
        request: JoinRequest,
        wall_s: u64,
    },
    NeighborhoodExpired {
        wall_s: u64,
    },
    Adopted(DotSet),
    Met {
        peer: DeviceId,
        is_archive: bool,
        wall_s: u64,
    },
    Recovered(Vec<Dot>),
    FloorRaised(DotSet),
    /// Only release 0.1 writes it. The content is the stamps and bodies of trimmed entries, in a causal order.
    CoalescedEntriesApplied(CoalescedStep, Vec<(Stamp, Bytes)>),
    /// The content is the slot differences of each changed board.
    CoalescedStepApplied(CoalescedStep, Vec<(BoardId, Bytes)>),
    BoardsSaved(BoardSet),
}
