//! The only way to build a state other than by events: from the values of a released save point or of a board mirror.

use std::sync::Arc;

use imbl::OrdMap;

use super::directory::Labels;
use super::replica_set::Closings;
use super::visibility::DetachedCommits;
use super::{
    ArchiveTime, CopyHolders, Counters, Coverage, Custody, Directory, Fallback, ForeignWrites, Freshness,
    KnownCut, Lag, LogIndex, MoveCheckScope, Neighborhood, Notices, Persistence, Piece, Relay,
    ReleasedLabels, RemoteIndex, RepairSchedule, Replacements, ReplicaSet, Retention, RetentionClock, Role,
    Settings, SnapshotCut, Snapshots, State, StateTransfer, StoredReport, Transfers, UnlistedTransactions,
    Visibility,
};
use crate::alerts::AlertLog;
use crate::items::BoardMap;
use crate::items::stamp_bounds::BoundedCut;
use crate::{BoardId, BoardSet, Cut, DeviceId, DotRange, DotSet, Notice, SignedNotice, Stamp};

/// Decoded values, which the parts document. A field that neither source has belongs only in its part.
#[derive(Default)]
pub(crate) struct StateImage {
    pub saved_format: u32,
    pub device: DeviceId,
    pub role: Role,
    pub counters: Counters,

    pub whole: DotSet,
    pub coverage: Coverage,
    pub unindexed_requests: DotSet,

    pub known_cuts: Vec<KnownCut>,
    pub known_dots: DotSet,
    pub foreign_writes: ForeignWrites,
    pub archived_bounds: BoundedCut,
    pub repaired_cuts: Vec<DotSet>,

    pub visible: Cut,
    pub boards: BoardMap,
    pub board_heads: OrdMap<BoardId, DotSet>,
    pub dependencies: DotSet,
    pub own_dependencies: Option<DotSet>,
    pub cut_before_lowering: Cut,
    pub recovered_transactions: DotSet,
    pub detached: DetachedCommits,
    pub unlisted_transactions: UnlistedTransactions,
    pub foreign_written_boards: BoardSet,

    pub active: BoardSet,
    pub joining: BoardSet,
    pub hidden: BoardSet,
    pub closings: Closings,

    pub archived: Cut,
    pub unforwarded: Vec<DotRange>,
    pub pinned_dots: DotSet,
    pub upstream_dots: DotSet,
    pub copy_holders: CopyHolders,

    pub snapshot_cuts: OrdMap<u64, SnapshotCut>,
    pub staged: OrdMap<BoardId, Vec<Piece>>,
    pub retained: OrdMap<BoardId, Piece>,
    pub rejected_dots: Option<DotSet>,
    pub transfer: Option<Arc<StateTransfer>>,
    pub lost_transfer_count: u32,
    pub replacements: Replacements,
    pub repair_deadlines: OrdMap<(BoardId, String), u64>,
    pub move_check_scope: Option<MoveCheckScope>,

    pub notices: OrdMap<Notice, SignedNotice>,
    pub applied_write_offs: DotSet,
    pub unverified_write_offs: DotSet,

    pub retention_checkpoints: Vec<(u64, Cut)>,
    pub expired: Cut,
    pub relay_floor: Cut,
    pub trimmed_cut: Cut,
    pub archive_expired: Cut,
    pub retention_clock: RetentionClock,

    pub neighborhood: Neighborhood,
    pub refill_arrivals_s: OrdMap<DeviceId, u64>,
    pub join_request_version: Stamp,
    pub has_counted_foreign_bytes: bool,
    pub fallback: Fallback,

    pub names: OrdMap<BoardId, Arc<str>>,
    pub directory: BoardSet,
    pub unshared_boards: BoardSet,
    pub labels: Labels,
    pub released_labels: ReleasedLabels,

    pub archive_times: Vec<(ArchiveTime, DotSet)>,
    pub lag: Lag,
    pub lag_cut: Cut,
    pub meetings: OrdMap<DeviceId, (u64, bool)>,
    pub reports: OrdMap<DeviceId, StoredReport>,

    pub alerts: AlertLog,
}

impl From<StateImage> for State {
    fn from(image: StateImage) -> Self {
        Self {
            device: image.device,
            role: image.role,
            settings: Settings::default(),
            counters: image.counters,
            log: LogIndex::from_image(&image),
            remote: RemoteIndex::from_image(&image),
            visibility: Visibility::from_image(&image),
            replica_set: ReplicaSet::from_image(&image),
            custody: Custody::from_image(&image),
            snapshots: Snapshots::from_image(&image),
            transfers: Transfers::from_image(&image),
            repairs: RepairSchedule::from_image(&image),
            notices: Notices::from_image(&image),
            retention: Retention::from_image(&image),
            relay: Relay::from_image(&image),
            directory: Directory::from_image(&image),
            freshness: Freshness::from_image(&image),
            persistence: Persistence::from_image(&image),
            replacements: image.replacements,
            alerts: image.alerts,
            converted: None,
        }
    }
}
