//! What sessions hand to the replica.

use crate::codec::{DifferencePiece, SlotPosition};
use crate::state::{
    ArchiveTime, EpochDelta, JoinRequest, KnownCut, Piece, Profile, RefillRequest, Report, SnapshotCut,
    StagingOptions, StateTransfer,
};
use crate::store::peer_cache::CacheKey;
use crate::store::staged_delta::{DeltaKind, StagingUpdate};
use crate::types::board_set::Scope;
use crate::types::serialization::serialize;
use crate::{BoardId, BoardSet, DeviceId, DotRange, DotSet, Entry, SignedNotice};

/// Validated data or knowledge from a peer. Deliveries of one session must be ingested in order.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Delivery {
    /// Whole entries. Those that touch no active board are subject to the relay budget.
    Entries(Vec<Entry>),
    /// Whole or trimmed entries that a cut needs, whatever the budget.
    NeededEntries(Vec<Entry>),
    /// Whole entries from a damaged store. This device's own count as stored nowhere else.
    Recovered(Vec<Entry>),
    /// For these dots, every slice on the scope has been delivered.
    Coverage {
        /// The boards.
        scope: Scope,
        /// The entries.
        dots: DotSet,
        /// The store's removal count at the time of the request, which told the peer what to skip.
        removal_count: u64,
    },
    /// A version vector that is closed under dependencies.
    Cut(KnownCut),
    /// A state transfer without any slots yet. It replaces the staged one.
    TransferStarted(Box<StateTransfer>),
    /// The next slots of a state transfer.
    TransferPiece {
        /// Names the transfer.
        transfer_id: u64,
        /// The position that the transfer must have reached.
        start: SlotPosition,
        /// The slots.
        piece: DifferencePiece,
    },
    /// Bytes of a delta, or its versions.
    Delta(DeltaDelivery),
    /// The cut has all that an archive had at this instant.
    ArchiveTime(ArchiveTime, DotSet),
    /// Dots that exist. Later sessions need not name their writers again.
    KnownDots(DotSet),
    /// A cut that archives store.
    Archived(DotSet),
    /// Entries that the peer, an archive, wrote itself. This device keeps the unarchived ones for good.
    Pinned(DotSet),
    /// Entries of the peer, an archive, that has recorded this device as the holder of their second copy.
    CopiesAssigned(DotSet),
    /// The peer is to keep the second copy of these entries of this archive.
    CopyHolder(DeviceId, DotSet),
    /// Boards whose names the peer has.
    PeerNames(crate::BoardSet),
    /// Boards that this device has created, and on which the peer can write once it has the response that waits for this.
    SharedBoards(BoardSet),
    /// Entries that the peer stores.
    PeerStores(DotSet),
    /// The unarchived entries that a peer nearer to an archive stores.
    StoredUpstream(DotSet),
    /// Pieces of snapshots that were taken at one cut.
    Snapshots(SnapshotCut, Vec<(BoardId, Piece)>, StagingOptions),
    /// A bundle that this archive has written at this Unix time has arrived.
    ArchiveBundle(DeviceId, u64),
    /// The complete snapshots of a bundle. They replace all active boards at once or none, and complete joins.
    BundleSnapshots {
        /// The cut of all of them.
        snapshot_cut: SnapshotCut,
        /// One for each board.
        pieces: Vec<(BoardId, Piece)>,
        /// How to stage them.
        options: StagingOptions,
        /// Whether the bundle answers one of this device.
        is_reply: bool,
    },
    /// The peer no longer serves the history below this cut.
    Stale(DotSet),
    /// An archive no longer serves the history below this cut, so it is no use asking for it as relay data.
    Expired(DotSet),
    /// The neighborhood's history above this cut fills the relay budget, so the earlier one counts as evicted.
    Truncated(DotSet),
    /// What is still arriving from a peer. It counts for 30 seconds at most. A host delivers [`Download::Idle`] when
    /// a session may have ended within a response.
    Download(DeviceId, Download),
    /// Has the replica publish the derived repairs that a peer cannot derive.
    RepairDemand(RepairDemand),
    /// These entries of another archive stay invisible until its next such delivery, or the end of its download.
    Withheld(DeviceId, DotSet),
    /// A peer has served a join, which therefore does not wait for another peer's response.
    JoinServed,
    /// The snapshots of these joining boards, whose last pieces follow, have all that the archives had at their join.
    JoinsConfirmed(BoardSet),
    /// By a peer's clock, these boards were joined no later than this Unix time.
    JoinsDated(BoardSet, u64),
    /// The boards that a device other than their creator has written on.
    ForeignWrites(crate::state::ForeignWrites),
    /// The peer needs a later snapshot than a carried one with these entries.
    SnapshotRejected(DotSet),
    /// Bounds on the stamps that some archived entries have written.
    StampBounds(crate::items::stamp_bounds::BoundedCut),
    /// The first names of boards.
    Names(Vec<(BoardId, String)>),
    /// A peer's first names, renames and closings of boards.
    Labels(Vec<(BoardId, crate::state::Label)>),
    /// The host must drop the notices whose signature is invalid before it ingests these.
    Notices(Vec<SignedNotice>),
    /// What another tablet needs from relays.
    Demand(crate::state::DemandSource, crate::state::DeviceDemand),
    /// The number of meetings over which the latest news of an archive has arrived.
    ArchiveHopCount(u8),
    /// A device's open request for snapshots or history.
    JoinRequest(JoinRequest),
    /// An archive's request for the entries that it has lost.
    RefillRequest(DeviceId, RefillRequest),
    /// The own boards are current with a peer.
    Met {
        /// The peer.
        peer: DeviceId,
        /// Whether it is an archive.
        is_archive: bool,
    },
    /// A blocked tablet's request, or bytes of the bundle that answers it.
    Fallback(crate::state::FallbackDelivery),
    /// A device's report, with its profile unless the peer knows that this device has it.
    Report(Report, Option<Profile>),
    /// The peer has stored a report that this device carries.
    ReportConfirmed {
        /// The report as it was sent.
        report: Report,
        /// Whether the peer is an archive.
        is_archive: bool,
        /// Whether the peer has the report's profile.
        has_profile: bool,
    },
    /// Alerts and acknowledgements. They depend on no other delivery, so a host may ingest them first.
    Alerts(crate::AlertDelivery),
    /// A value that saves bytes in a later session; `None` removes the key.
    Cache(Vec<u8>, Option<Vec<u8>>),
    /// A session found these log entries damaged.
    Damaged(DotRange),
}

/// What a session has received of a delta.
#[derive(Clone, Debug)]
pub struct DeltaDelivery(pub(crate) DeltaNews);

#[derive(Clone, Debug)]
pub(crate) enum DeltaNews {
    Staged(DeltaKind, StagingUpdate),
    /// The complete delta on the active boards.
    Decoded(Box<EpochDelta>),
}

impl From<DeltaNews> for Delivery {
    fn from(news: DeltaNews) -> Self {
        Self::Delta(DeltaDelivery(news))
    }
}

/// The most urgent response that a session is in the middle of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Download {
    /// There is none, apart from a tablet's relay data.
    Idle,
    /// Repairs that can wait do, since the rest may hold the same ones.
    Other,
    /// Joins wait too, since the rest does not cover their boards.
    ActiveBoards,
}

/// Selects the derived repairs that a peer needs. The default selects all, at once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepairDemand {
    /// The active boards of the peer.
    pub peer_boards: BoardSet,
    /// If given, only the tasks on any of these boards are selected.
    pub scope: Option<BoardSet>,
    /// The active boards of each other device that is expected to publish the repairs which it derives.
    pub delegate_boards: Vec<BoardSet>,
    /// Whether the publication waits for the open downloads, which may bring the same repairs.
    pub may_wait: bool,
}

impl Delivery {
    /// Whether a replica on a full disk must ingest it too.
    pub(crate) fn is_ingested_on_full_disk(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::SharedBoards(_) | Self::Alerts(_) | Self::Notices(_))
    }

    /// Whether its session can go on before the replica has ingested it.
    pub fn is_advisory(&self) -> bool {
        matches!(
            self,
            Self::PeerStores(_)
                | Self::CopyHolder(..)
                | Self::PeerNames(_)
                | Self::Met { .. }
                | Self::Cache(..)
        )
    }
}

impl CacheKey {
    /// The delivery that stores `value`.
    pub fn store_value(self, value: &impl serde::Serialize) -> Delivery {
        Delivery::Cache(self.to_bytes(), Some(serialize(value)))
    }

    /// The delivery that removes the value.
    pub fn remove_value(self) -> Delivery {
        Delivery::Cache(self.to_bytes(), None)
    }
}
