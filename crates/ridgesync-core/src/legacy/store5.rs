//! The stored types of formats 4 and 5, in postcard. Never change a field, a variant or their order.
//!
//! Format 4 is format 5 without [`AddedState`], the events from `StoreUpgraded` on, and the board mirror. The types of `store7`
//! had the same bytes, and so have those that it shares with the present format.

#![allow(dead_code, reason = "a field that the conversion drops must still be decoded")]

use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::store7::{
    CopyHolders, Coverage, ForeignWrites, Lag, ProfileSummary, RefillRequest, RetentionClock, SlotPosition,
};
use crate::dot_set::TableExtension;
use crate::{BoardId, BoardSet, Cursor, Cut, DeviceId, Dot, DotRange, DotSet, Scope};

pub(super) use super::store3::{Notice, SignedNotice, Stamp};

/// The state of a save point, after the size and the hash of the writer table.
#[derive(Deserialize)]
pub(super) struct State {
    pub device: DeviceId,
    pub is_archive: bool,
    pub visible: Cut,
    pub archived: Cut,
    pub whole: DotSet,
    pub coverage: Coverage,
    pub known_cuts: Vec<KnownCut>,
    pub dependencies: DotSet,
    pub own_dependencies: Option<DotSet>,
    pub unforwarded: Vec<DotRange>,
    pub pinned_dots: DotSet,
    pub upstream_dots: DotSet,
    pub active: BoardSet,
    pub joining: BoardSet,
    pub hidden: BoardSet,
    pub snapshots: Snapshots,
    pub transfer: Option<StateTransfer>,
    pub lost_transfer_count: u32,
    pub ages: Vec<(Age, DotSet)>,
    pub known_dots: DotSet,
    pub stale_until: Cut,
    pub written_off: DotSet,
    pub applied_write_offs: DotSet,
    pub unverified_write_offs: DotSet,
    pub repair_deadlines: OrdMap<(BoardId, String), u64>,
    pub retention_checkpoints: Vec<(u64, Cut)>,
    pub expired: Cut,
    pub relay_floor: Cut,
    pub archive_expired: Cut,
    pub names: OrdMap<BoardId, Arc<str>>,
    pub directory: BoardSet,
    pub unshared_boards: BoardSet,
    pub labels: Vec<(BoardId, BoardLabel)>,
    pub closing_boards: BoardSet,
    pub reports: Vec<(DeviceId, StoredReport)>,
    pub notices: Vec<(Notice, SignedNotice)>,
    pub neighborhood: Neighborhood,
    pub lag: Lag,
    pub meetings: OrdMap<DeviceId, (u64, bool)>,
    pub counters: Counters,
}

/// Follows [`State`] in a save point of format 5.
#[derive(Default, Deserialize)]
pub(super) struct AddedState {
    /// 5, or 0 before `Event::StoreUpgraded`.
    pub saved_format: u32,
    pub refill_arrivals_s: OrdMap<DeviceId, u64>,
    pub returned_requests: DotSet,
    pub overwrites: Vec<Overwrite>,
    pub retry_markers: DotSet,
    pub may_lack_retry_markers: bool,
    pub join_times_s: OrdMap<BoardId, u64>,
    pub rejoined_boards: BoardSet,
    pub undated_joins: BoardSet,
    pub first_names: OrdMap<BoardId, Arc<str>>,
    pub unverified: Unverified,
    pub copy_holders: CopyHolders,
    pub has_counted_foreign_bytes: bool,
    pub refilling_tablets: OrdSet<DeviceId>,
    pub join_request_version: Stamp,
    pub cut_before_lowering: Cut,
    pub foreign_writes: ForeignWrites,
    pub recovered_transactions: DotSet,
    pub repaired_cuts: [DotSet; 2],
    pub retention_clock: RetentionClock,
    pub lag_cut: Cut,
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
pub(super) struct Clock {
    pub latest: Stamp,
    pub future_s: u64,
}

#[derive(Deserialize)]
pub(super) struct KnownCut {
    pub cut: Cut,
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

/// Its id is the XXH3 of the hash of `cut`, followed by the stored form with an empty `cut`.
#[derive(Serialize, Deserialize)]
pub(super) struct Origin {
    pub cut: Cut,
    pub stamp: Stamp,
    pub write_offs: DotSet,
    pub dependencies: DotSet,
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
pub(super) struct StateTransfer {
    pub base: DotSet,
    pub archived: DotSet,
    pub cut: DotSet,
    pub scope: BoardSet,
    pub summary: HeadSummary,
    pub write_off_digest: u32,
    pub age: Option<Age>,
    pub entry_count: u64,
    pub difference: Vec<(BoardId, Bytes)>,
    pub next: Option<SlotPosition>,
}

#[derive(Deserialize)]
pub(super) struct Age {
    pub archive: DeviceId,
    pub time_s: u64,
    pub entry_count: u64,
}

#[derive(Deserialize)]
pub(super) struct BoardLabel {
    pub name_stamp: Stamp,
    pub closed_stamp: Stamp,
    pub is_closed: bool,
    pub has_edits_after_close: bool,
}

#[derive(Deserialize)]
pub(super) struct StoredReport {
    pub report: Report,
    pub profile: Option<ProfileSummary>,
    pub is_delivered: bool,
    pub archived_profile_hash: Option<u32>,
}

#[derive(Deserialize)]
pub(super) struct Report {
    pub device: DeviceId,
    pub contact_s: u64,
    pub path: Vec<DeviceId>,
    pub age: Option<Age>,
    pub profile_hash: u32,
}

#[derive(Deserialize)]
pub(super) struct Neighborhood {
    pub current: [BoardSet; 3],
    pub previous: [BoardSet; 3],
    pub period_start_s: u64,
    /// Each request with the wall time of its arrival.
    pub requests: Vec<(DeviceId, (JoinRequest, u64))>,
    pub refill_requests: Vec<(DeviceId, RefillRequest)>,
}

#[derive(Deserialize)]
pub(super) struct JoinRequest {
    pub device: DeviceId,
    pub version: Stamp,
    pub boards: BoardSet,
    pub hop_count: u8,
    pub snapshot_boards: BoardSet,
}

#[derive(Default, Deserialize)]
pub(super) struct Unverified {
    pub active: BoardSet,
    pub staged: OrdSet<BoardId>,
    pub retained: OrdSet<BoardId>,
    pub has_transfer: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Overwrite {
    pub id: Vec<u8>,
    pub birth: Birth,
    pub board: Option<BoardId>,
    pub field: Option<Vec<u8>>,
    pub written: (Stamp, WrittenValue),
    pub previous: Option<(Stamp, WrittenValue)>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Birth {
    Unknown,
    Supply { generation: u32 },
    Task { board: BoardId, generation: u32 },
}

#[derive(Serialize, Deserialize)]
pub(super) enum WrittenValue {
    Field(Vec<u8>),
    Location(Option<BoardId>),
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
    Installed { boards: Vec<(BoardId, bool)>, added: DotSet },
    BoardsCreated(BoardSet),
    BoardsNamed(Vec<(BoardId, String)>),
    ReplicaSetChanged { join: BoardSet, leave: BoardSet },
    OriginLearned(Origin),
    PieceStaged(BoardId, Piece),
    SnapshotsDropped { staged: BoardSet, retained: BoardSet },
    FoundStale(Cut),
    RepairsScheduled(Vec<((BoardId, String), Option<u64>)>),
    RetentionCheckpointSet { wall_s: u64 },
    NoticeLearned(SignedNotice),
    NeighborsLearned([BoardSet; 3]),
    JoinRequested { request: JoinRequest, wall_s: u64 },
    NeighborhoodExpired { wall_s: u64 },
    Pinned(DotSet),
    Met { peer: DeviceId, is_archive: bool, wall_s: u64 },
    Recovered(Vec<Dot>),
    ExpiryLearned(Cut),
    ArchiveHopCountLearned(u8),
    TransferStarted(Box<StateTransfer>),
    TransferExtended(Vec<(BoardId, Bytes)>, Option<SlotPosition>),
    TransferApplied,
    TransferDropped,
    AgeLearned(Age, DotSet),
    DotsLearned(DotSet),
    RefillRequested(DeviceId, RefillRequest),
    BoardsSaved(BoardSet),
    BoardLabeled(BoardId, BoardLabel),
    BoardClosing(BoardId),
    ReportStored(DeviceId, Option<Box<StoredReport>>),
    BoardsRebuilt,
    TableExtended(TableExtension),
    BoardsHidden(BoardSet),
    GatewayBoardsChanged { join: BoardSet, leave: BoardSet },
    StoredUpstream(DotSet),
    StoreUpgraded,
    BoardsRestored(BoardSet),
    EntriesDropped(DotSet),
    RefillRequestDated(DeviceId, u64),
    RequestsReturned(DotSet),
    RequestsChecked(DotSet),
    JoinsDated { wall_s: u64 },
    JoinsConfirmed(BoardSet),
    StagedUnverified(BoardSet),
    VisibleCutLowered(Cut),
    CopiesAssigned(DeviceId, DotSet),
    NamesShared(BoardSet),
    TransferUnverified,
    RefillingTabletLearned(DeviceId),
    CopyHolderRemoved(DeviceId),
    VersionsOverwritten(Vec<Overwrite>),
    OverwritesChecked,
    RetriesMarked(DotSet),
    RetryMarkersSearched,
    ForeignWritesLearned(ForeignWrites),
    FutureAgesRemoved { wall_s: u64 },
    TransactionsRecovered(DotSet),
    RepairedCutLearned(DotSet),
    ArchiveTimeLearned { time_s: u64, wall_s: u64 },
}

/// A record of the board mirror.
#[derive(Deserialize)]
pub(super) enum BoardMirrorRecord<'a> {
    End {
        device: DeviceId,
        dependencies: DotSet,
        unforwarded: Vec<DotRange>,
        counters: Counters,
        content_hash: u64,
    },
    Dots(usize, Vec<DotRange>),
    LoweredDots(DotSet),
    Heads(BoardId, Option<DotSet>),
    Slot(BoardId, &'a [u8]),
    Origin(u64, Box<(Origin, [DotSet; 2])>),
    Retained(BoardId, Option<Box<Piece>>),
    Name(BoardId, Option<Arc<str>>),
    FirstName(BoardId, Option<Arc<str>>),
    Label(BoardId, Option<BoardLabel>),
    Notice(SignedNotice),
    Flags(Box<Flags>),
}

#[derive(Deserialize)]
pub(super) struct Flags {
    /// `written_off`, `applied_write_offs` and `unverified_write_offs`.
    pub write_offs: [DotSet; 3],
    /// `hidden`, `closing_boards`, `unverified.active` and `unshared_boards`.
    pub board_sets: [BoardSet; 4],
    pub unverified_retained: OrdSet<BoardId>,
}
