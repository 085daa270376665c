//! The state of one device, as parts that each own one invariant. docs/internals/architecture.md lists them.
//!
//! Only a part's module can write its fields, and no mutable reference to a part leaves this module. Durable values change
//! through [`Event`]s, which the journal records. `unjournaled` has the other changes. The state is cheap to clone, so a clone
//! serves as a reader's snapshot and as the roll-back point.

/// Defines a getter for each listed field, which returns a reference or a copy.
macro_rules! getters {
    () => {};
    ($field:ident: &$type:ty, $($rest:tt)*) => {
        pub fn $field(&self) -> &$type {
            &self.$field
        }
        getters!($($rest)*);
    };
    ($field:ident: $type:ty, $($rest:tt)*) => {
        pub fn $field(&self) -> $type {
            self.$field
        }
        getters!($($rest)*);
    };
}

mod alert_scopes;
pub(crate) mod board_mirror;
mod change;
mod counters;
mod custody;
mod cuts;
mod directory;
mod events;
mod freshness;
mod image;
mod invariants;
mod log_index;
mod mirrored_heads;
mod notices;
mod persistence;
mod recovery;
mod relay;
mod remote_index;
mod repairs;
mod replacements;
mod replica_set;
mod retention;
mod role;
mod snapshots;
mod transfers;
mod unjournaled;
mod upgrade;
mod visibility;

use serde::{Deserialize, Serialize};

pub use self::change::{Change, Cursor};
pub(crate) use self::counters::Counters;
pub use self::custody::RequiredPast;
pub(crate) use self::custody::{CopyHolders, Custody, CustodyEvent};
pub use self::directory::MAX_BOARD_NAME_LENGTH;
pub(crate) use self::directory::{
    Directory, DirectoryEvent, Label, LabelUpdate, LabelValue, Labels, NameOrigin, ReleasedLabel,
    ReleasedLabels,
};
pub(crate) use self::events::Event;
pub use self::freshness::{ArchiveTime, Profile, Report, RunId};
pub(crate) use self::freshness::{
    Freshness, FreshnessEvent, Lag, MAX_LAG_S, MAX_PATH_LENGTH, OpenLag, ProfileSummary, StoredReport,
    arrivals,
};
pub(crate) use self::image::StateImage;
pub(crate) use self::log_index::{Coverage, LogEvent, LogIndex, insert_class};
pub(crate) use self::mirrored_heads::CommitHeads;
pub(crate) use self::notices::{
    MAX_REISSUE_HEAD_COUNT, NoticeEvent, Notices, collect_write_offs, create_placeholder,
};
pub use self::persistence::STORE_FORMAT_VERSION;
pub(crate) use self::persistence::{
    Persistence, PersistenceEvent, PresentFormat, SavedBoard, StoredFormat, has_format, read_save_point,
    take_value,
};
pub use self::recovery::{Membership, RecoveryRecord, RecoveryState};
pub(crate) use self::relay::{Allowance, Demands, HistoryNeed, MAX_DEMAND_RANK, MAX_NEAR_RANK, MergedDemand};
pub(crate) use self::relay::{
    Blockage, BundleId, Fallback, FallbackEvent, FallbackNeed, FallbackNews, FallbackRequest,
    FallbackVersion, FallbackWait, Flow, FlowPart, MAX_FALLBACK_LENGTH, RoundStart,
};
pub use self::relay::{DemandSource, DeviceDemand, DiskSpace, FallbackDelivery, JoinRequest, RefillRequest};
pub(crate) use self::relay::{Neighborhood, REFILL_RENEWAL_S, Relay, RelayEvent, VERIFICATION_HOP_COUNT};
pub use self::remote_index::{ForeignWrites, KnownCut};
pub(crate) use self::remote_index::{HeadSummary, RemoteEvent, RemoteIndex};
pub(crate) use self::repairs::{MoveCheckScope, RepairEvent, RepairSchedule};
pub(crate) use self::replacements::{BoardSource, Defect, ReplacementEvent, Replacements, VoidCopies};
pub(crate) use self::replica_set::{AutomaticLeave, Closing, KeepRule, ReplicaSet, ReplicaSetEvent};
pub(crate) use self::retention::{Retention, RetentionClock, RetentionEvent};
pub(crate) use self::role::Role;
pub use self::snapshots::{Piece, SnapshotCut, StagingOptions};
pub(crate) use self::snapshots::{SnapshotEvent, Snapshots};
pub use self::transfers::StateTransfer;
pub(crate) use self::transfers::{TransferEvent, Transfers};
pub(crate) use self::upgrade::UpgradeEvent;
pub(crate) use self::visibility::{
    BasePiece, DeltaTarget, DetachedCommits, EpochDelta, LoadedStep, PreparedBoards, SliceBatch, StoredPiece,
    UnlistedGap, UnlistedTransactions, Visibility, VisibilityEvent,
};
use crate::alerts::AlertLog;
use crate::items::{BoardMap, BoardState};
use crate::{BoardId, BoardSet, Cut, DeviceId, DotSet, ReplicaError, Tuning};

/// The order of the fields, also within each part, is part of the present disk format. `legacy` has the released ones.
/// A skipped field lasts for one run, or is derived.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    device: DeviceId,
    role: Role,
    #[serde(skip)]
    settings: Settings,
    counters: Counters,
    log: LogIndex,
    remote: RemoteIndex,
    visibility: Visibility,
    replica_set: ReplicaSet,
    custody: Custody,
    snapshots: Snapshots,
    transfers: Transfers,
    replacements: Replacements,
    repairs: RepairSchedule,
    notices: Notices,
    retention: Retention,
    relay: Relay,
    directory: Directory,
    freshness: Freshness,
    persistence: Persistence,
    alerts: AlertLog,
    /// See [`State::get_client_state`].
    #[serde(skip)]
    converted: Option<std::sync::Arc<State>>,
}

/// What the [`ReplicaConfig`](crate::ReplicaConfig) of this run fixes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Settings {
    pub run: RunId,
    pub relay_budget_bytes: u64,
    pub retention_s: u64,
    pub min_coalesced_count: Option<u32>,
    pub tuning: Tuning,
}

impl State {
    getters! {
        device: DeviceId,
        role: Role,
        settings: &Settings,
        counters: &Counters,
        log: &LogIndex,
        remote: &RemoteIndex,
        visibility: &Visibility,
        replica_set: &ReplicaSet,
        custody: &Custody,
        snapshots: &Snapshots,
        transfers: &Transfers,
        replacements: &Replacements,
        repairs: &RepairSchedule,
        notices: &Notices,
        retention: &Retention,
        relay: &Relay,
        directory: &Directory,
        freshness: &Freshness,
        persistence: &Persistence,
        alerts: &AlertLog,
    }

    /// The state whose boards, labels and conflicts clients read. It is this one, unless a full disk has kept an earlier release's
    /// store from its conversion. It is then the converted one, which no peer may see, since the log lacks its repairs.
    pub fn get_client_state(&self) -> &Self {
        self.converted.as_deref().unwrap_or(self)
    }

    /// Each active board shows exactly the slices of the entries in this cut.
    pub fn visible(&self) -> &Cut {
        self.visibility.cut()
    }

    /// The slots of the active boards.
    pub fn boards(&self) -> &BoardMap {
        self.visibility.boards()
    }

    /// The cut that archives are known to store.
    pub fn archived(&self) -> &Cut {
        self.custody.archived()
    }

    /// The entries that the log holds whole.
    pub fn whole(&self) -> &DotSet {
        self.log.whole()
    }

    pub fn active(&self) -> &BoardSet {
        self.replica_set.active()
    }

    pub fn joining(&self) -> &BoardSet {
        self.replica_set.joining()
    }

    /// The active and joining boards that clients neither see nor write. Sessions treat them like the others.
    pub fn hidden(&self) -> &BoardSet {
        self.replica_set.hidden()
    }

    /// The slots of `board`, or the reason why clients cannot read it.
    pub fn get_board(&self, board: BoardId) -> Result<&BoardState, ReplicaError> {
        if self.hidden().contains(board) {
            return Err(ReplicaError::BoardNotReplicated(board));
        }
        self.boards().get(&board).ok_or_else(|| {
            match self.role.is_archive() || self.joining().contains(board) {
                true => ReplicaError::BoardJoining(board),
                false => ReplicaError::BoardNotReplicated(board),
            }
        })
    }

    /// Every dot that this device has heard of.
    pub fn collect_known_dots(&self) -> DotSet {
        self.archived().union(self.visible()).union(self.whole()).union(self.remote.dots())
    }

    /// The members of `dots` that any run of this device committed.
    pub fn select_own_dots(&self, dots: &DotSet) -> DotSet {
        dots.select_device(self.device)
    }
}
