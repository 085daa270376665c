//! The durable state of one device. It changes only through [`Event`]s, which the journal records, and
//! it is cheap to clone, so a clone serves as a reader's snapshot and as the roll-back point.

mod added;
mod ages;
mod apply;
pub(crate) mod board_mirror;
mod budget;
mod closings;
mod cuts;
mod events;
mod foreign_writes;
mod invariants;
mod labels;
mod lag;
mod neighborhood;
mod prepared_boards;
mod recovery;
mod replacements;
mod reports;
mod required_past;
mod retention;
mod retention_clock;
mod second_copies;
mod slice_batch;
mod snapshot_needs;
mod snapshots;
mod stored;
mod transfer;
mod unlisted_transactions;
mod write_offs;
mod writer_table;

use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

pub(crate) use self::added::AddedState;
pub use self::added::STORE_FORMAT_VERSION;
pub use self::ages::{Age, RunId};
pub(crate) use self::apply::LoadedStep;
pub(crate) use self::closings::{Closing, KeepRule};
pub(crate) use self::cuts::HeadSummary;
pub use self::cuts::KnownCut;
pub(crate) use self::events::Event;
pub use self::foreign_writes::ForeignWrites;
pub(crate) use self::labels::{Label, NameOrigin};
pub(crate) use self::lag::{Lag, MAX_LAG_S};
pub(crate) use self::neighborhood::{
    BoardsByDistance, Neighborhood, REFILL_RENEWAL_S, VERIFICATION_HOP_COUNT,
};
pub use self::neighborhood::{JoinRequest, RefillRequest};
pub(crate) use self::prepared_boards::PreparedBoards;
pub use self::recovery::{Membership, RecoveryRecord, RecoveryState};
pub(crate) use self::replacements::{BoardSource, Defect, Replacements};
pub(crate) use self::reports::{MAX_PATH_LENGTH, ProfileSummary, StoredReport};
pub use self::reports::{Profile, Report};
pub use self::required_past::RequiredPast;
pub use self::retention::DiskSpace;
pub(crate) use self::retention::Retention;
pub(crate) use self::retention_clock::RetentionClock;
pub(crate) use self::second_copies::CopyHolders;
pub(crate) use self::snapshots::Snapshots;
pub use self::snapshots::{Origin, Piece, StagingOptions};
pub(crate) use self::stored::{PresentFormat, SavedBoard, StoredFormat, read_save_point, take_value};
pub use self::transfer::StateTransfer;
pub(crate) use self::write_offs::{MAX_REISSUE_HEAD_COUNT, create_placeholder};
use crate::board_set::BoardFilter;
use crate::clock::Clock;
use crate::coverage::Coverage;
use crate::dot_set::{TableExtension, WriterTable};
use crate::items::BoardMap;
use crate::{BoardId, BoardSet, Cursor, Cut, DeviceId, DotRange, DotSet, Notice, SignedNotice, Tuning};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub device: DeviceId,
    pub is_archive: bool,

    /// Each active board shows exactly the slices of the entries in this cut.
    pub visible: Cut,
    /// The cut that archives are known to store. Only these entries may be omitted, trimmed or evicted.
    pub archived: Cut,
    /// The entries that the log holds whole.
    pub whole: DotSet,
    pub coverage: Coverage,
    pub known_cuts: Vec<KnownCut>,
    /// A vector whose causal past includes everything that this device has shown or committed.
    pub dependencies: DotSet,
    /// On a gateway, `dependencies` as they were before it had hidden boards. What it only relays creates none.
    pub own_dependencies: Option<DotSet>,
    /// The entries committed here that no other device is known to store, in commit order.
    pub unforwarded: Vec<DotRange>,
    /// An archive's own entries of which this device took the first copy, or that it was assigned. Like its own, it never evicts
    /// them, so every entry outlives the loss of an archive's disk.
    pub pinned_dots: DotSet,
    /// The unarchived entries that the last peer nearer to an archive stored, or knew to be stored further on. Empty
    /// unless the budget was nearly full.
    pub upstream_dots: DotSet,

    pub active: BoardSet,
    pub joining: BoardSet,
    /// The active and joining boards that clients neither see nor write. Sessions treat them like the others.
    pub hidden: BoardSet,
    #[serde(skip)]
    pub boards: BoardMap,
    /// For each active board, a vector whose causal past includes every entry applied to it.
    #[serde(skip)]
    pub board_heads: OrdMap<BoardId, DotSet>,
    pub snapshots: Snapshots,
    /// The state transfer whose pieces are arriving, and how many in a row were overtaken before their end.
    pub transfer: Option<Arc<StateTransfer>>,
    pub lost_transfer_count: u32,
    /// Cuts that have all that an archive had at some instant, ascending by time.
    pub ages: Vec<(Age, DotSet)>,
    /// The parts of a long set that a session has received.
    pub known_dots: DotSet,
    pub replacements: Replacements,
    /// The written-off dots that the log and the stored snapshots count as empty.
    pub applied_write_offs: DotSet,
    /// Those that a tablet applied under release 0.3, whose snapshots came from an archive that may have had the entries.
    pub unverified_write_offs: DotSet,
    /// The slots that are due, each with the wall time at which this device repairs it.
    pub repair_deadlines: OrdMap<(BoardId, String), u64>,

    /// The archived part of the visible cut at earlier wall times, oldest first.
    pub retention_checkpoints: Vec<(u64, Cut)>,
    /// The history that is past retention. Tablets have dropped it, except for their own entries.
    pub expired: Cut,
    /// The relay data that is not fetched again. Includes `expired`.
    pub relay_floor: Cut,
    /// The history that an archive is known to serve no longer, from that archive or through tablets.
    pub archive_expired: Cut,

    /// The first name of each board.
    pub names: OrdMap<BoardId, Arc<str>>,
    /// The keys of `names`.
    pub directory: BoardSet,
    /// The boards that were created here, and whose names no peer is known to have.
    pub unshared_boards: BoardSet,
    pub labels: labels::Labels,
    pub closings: closings::Closings,
    /// The latest report of each other device that has reached this one.
    pub reports: OrdMap<DeviceId, StoredReport>,
    pub notices: OrdMap<Notice, SignedNotice>,
    pub neighborhood: Neighborhood,
    pub lag: Lag,
    /// The wall time at which the own boards were last current with each peer, and whether it is an archive.
    pub meetings: OrdMap<DeviceId, (u64, bool)>,
    pub counters: Counters,

    pub added: AddedState,
    #[serde(skip)]
    pub volatile: Volatile,
}

/// Values that change with most events. Each journal record holds them whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub clock: Clock,
    pub cursor: Cursor,
    /// The stored entries of other devices that touch no board of the replica set.
    pub foreign_bytes: u64,
    /// The share of `foreign_bytes` that is visible and not archived, and so cannot be evicted.
    pub custody_bytes: u64,
    pub repair_count: u64,
}

/// What is derived from the rest of the state, or lasts for one run.
#[derive(Clone, Debug, Default)]
pub(crate) struct Volatile {
    /// `active`, or every board on an archive.
    pub active_filter: Arc<BoardFilter>,
    /// `boards` without the hidden ones, as of the last flush.
    pub client_boards: BoardMap,
    pub relay_budget_bytes: u64,
    pub retention: Retention,
    /// The wall time of the last [`Replica::advance`](crate::Replica::advance).
    pub wall_s: Option<u64>,
    pub min_coalesced_count: Option<u32>,
    pub run: RunId,
    /// The store's removal count when this state was flushed.
    pub removal_count: u64,
    /// Every dot that this run has removed from the log.
    pub removed: DotSet,
    /// Counts the changes, other than new whole entries and steps, after which a peer can download more.
    pub update_count: u64,
    /// Counts the steps received. Trimmed entries can be served only once a step has followed them.
    pub step_count: u64,
    /// Counts [`Event::VisibleCutLowered`].
    pub lowering_count: u64,
    /// When the neighborhood last grew, in Unix seconds.
    pub neighbors_learned_s: u64,
    pub tuning: Tuning,
    /// The last state transfer, which the tablets of this device's crew can apply too.
    pub applied_transfer: Option<Arc<StateTransfer>>,
    /// The stored entries on the active boards that were not visible when they arrived. `None` until it is counted.
    pub backlog: Option<DotSet>,
    /// The largest cut that a walk of the log has reached. Its entries outside `visible` are relay data.
    pub walked_cut: Cut,
    /// The memory of the boards and snapshots that this device keeps only for others.
    pub cached_bytes: u64,
    /// The relay data that is on its way to an archive. It is measured from the time that the budget is exceeded until
    /// it fits in the reserve.
    pub undelivered_bytes: u64,
    /// The entries that have arrived in this run and exceed the whole relay budget. They are not asked for again.
    pub oversized_dots: DotSet,
    /// Whether the log is known to have nothing to evict within `relay_floor`.
    pub is_floor_trimmed: bool,
    /// The table that the sets share. The store has it as its extensions.
    pub writer_table: WriterTable,
    pub saved_table_extension_count: u32,
    pub unsaved_table_extensions: Vector<TableExtension>,
    /// The boards that differ from their copy in the store.
    pub unsaved_boards: OrdSet<BoardId>,
    /// The boards that this run has created, and that no other device can write on yet. It must not be durable: a
    /// restored disk would take a shared board for private. Clones share it, so that a session needs no flush to remove one.
    pub private_boards: Arc<std::sync::Mutex<BoardSet>>,
    /// The boards that were left since the last save point.
    pub left_boards: BoardSet,
    /// The entries that a restart would replay.
    pub unsaved_entry_count: u64,
    /// Whether the store is empty or has format 2 or 3, so that the next flush must write a save point with every board.
    pub needs_first_save_point: bool,
    /// Whether a full disk has prevented that save point, or that of an upgrade, so that flushes append to the journal instead.
    pub is_first_save_point_deferred: bool,
    pub journal_length: u64,
    pub journal_bytes: u64,
}

impl State {
    pub fn set_active_boards(&mut self, active: BoardSet) {
        if !self.is_archive || matches!(*self.volatile.active_filter, BoardFilter::Only(..)) {
            let filter = if self.is_archive { BoardFilter::All } else { BoardFilter::new(&active) };
            self.volatile.active_filter = Arc::new(filter);
        }
        self.volatile.backlog = active.is_empty().then(DotSet::new);
        self.active = active;
    }

    /// Sets [`Volatile::client_boards`].
    pub fn update_client_boards(&mut self) {
        self.volatile.client_boards = self.select_client_boards();
    }

    /// `boards` without the hidden ones.
    pub fn select_client_boards(&self) -> BoardMap {
        let mut boards = BoardMap::new();
        if !self.active.is_subset(&self.hidden) {
            boards = self.boards.clone();
            self.hidden.iter().for_each(|board| _ = boards.remove(&board));
        }
        boards
    }

    /// Whether this device keeps its active boards only for the tablets that it meets.
    pub fn is_gateway(&self) -> bool {
        self.own_dependencies.is_some()
    }

    /// Whether this device evicts no visible entry: it is an archive, or knows of none.
    pub fn keeps_whole_log(&self) -> bool {
        self.is_archive || self.archived.is_empty()
    }

    /// Every dot that this device has heard of.
    pub fn collect_known_dots(&self) -> DotSet {
        self.archived.union(&self.visible).union(&self.whole).union(&self.known_dots)
    }

    /// The archived entries on the active boards that are stored and not visible.
    pub fn collect_archived_backlog(&self) -> DotSet {
        let backlog = self.volatile.backlog.clone().unwrap_or_default();
        backlog.difference(&self.visible).intersection(&self.archived)
    }

    /// How many more archived entries this device would hold back.
    pub fn get_backlog_limit(&self) -> u32 {
        if self.is_gateway() {
            return u32::MAX;
        }
        u64::from(self.volatile.tuning.max_backlog_count)
            .saturating_sub(self.collect_archived_backlog().count_dots()) as u32
    }

    pub fn collect_unforwarded(&self) -> DotSet {
        self.unforwarded.iter().copied().collect()
    }

    /// Custody: only archived entries may leave the log once they are visible.
    pub fn find_evictable(&self) -> Cut {
        self.visible.meet(&self.archived)
    }

    /// The members of `dots` that any run of this device committed.
    pub fn select_own_dots(&self, dots: &DotSet) -> DotSet {
        dots.select_device(self.device)
    }
}
