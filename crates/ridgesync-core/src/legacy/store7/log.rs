//! The index of the log, the knowledge of other logs, custody, notices and retention.

use super::*;

#[derive(Deserialize)]
pub struct LogIndex {
    pub whole: DotSet,
    pub coverage: Coverage,
    pub unindexed_requests: DotSet,
}

#[derive(Deserialize)]
pub struct Coverage {
    pub records: Vec<(Scope, DotSet)>,
}

#[derive(Deserialize)]
pub enum LogEvent {
    Stored(DotSet),
    Covered(Scope, DotSet),
    Removed(DotSet),
    Dropped(DotSet),
    RequestsIndexed(DotSet),
}

#[derive(Deserialize)]
pub struct RemoteIndex<const FORMAT: u32> {
    pub cuts: Vec<KnownCut>,
    pub dots: DotSet,
    pub foreign_writes: ForeignWrites,
    pub archived_bounds: BoundedCut<FORMAT>,
    pub repaired_cuts: Vec<DotSet>,
}

#[derive(Deserialize)]
pub struct KnownCut {
    pub cut: Cut,
    pub summary: Option<HeadSummary>,
}

#[derive(Deserialize)]
pub struct HeadSummary {
    pub dominated: DotSet,
    pub heads: DotSet,
    pub stamp: Stamp,
}

#[derive(Default, Deserialize)]
pub struct ForeignWrites {
    pub dots: DotSet,
    pub boards: BoardSet,
}

#[derive(Deserialize)]
pub struct BoundedCut<const FORMAT: u32> {
    pub cut: DotSet,
    pub bounds: StampBounds<FORMAT>,
}

#[derive(Deserialize)]
pub struct StampBounds<const FORMAT: u32> {
    pub floor: Stamp,
    pub rows: BoundRows<FORMAT>,
    pub released: Stamp,
    pub is_repaired: Added<bool, FORMAT>,
}

#[derive(Deserialize)]
pub struct BoundsChange<const FORMAT: u32> {
    pub floor: Stamp,
    pub rows: BoundRows<FORMAT>,
    pub released: Stamp,
    pub is_repaired: Added<bool, FORMAT>,
}

#[derive(Deserialize)]
pub enum RemoteEvent<const FORMAT: u32> {
    CutLearned(KnownCut),
    DotsLearned(DotSet),
    ArchivedDotsRemoved,
    ForeignWritesLearned(ForeignWrites),
    BoundsChanged { cut: Option<DotSet>, change: BoundsChange<FORMAT> },
}

#[derive(Deserialize)]
pub struct Custody {
    pub archived: Cut,
    pub unforwarded: Vec<DotRange>,
    pub pinned_dots: DotSet,
    pub upstream_dots: DotSet,
    pub copy_holders: CopyHolders,
}

#[derive(Default, Deserialize)]
pub struct CopyHolders {
    pub by_device: OrdMap<DeviceId, DotSet>,
    pub assigned: DotSet,
    pub assigned_twice: DotSet,
}

#[derive(Deserialize)]
pub enum CustodyEvent {
    Archived(DotSet),
    Forwarded(Dot),
    Recovered(Vec<Dot>),
    Reissued(DotSet),
    Pinned(DotSet),
    StoredUpstream(DotSet),
    CopiesAssigned(DeviceId, DotSet),
    CopyHolderRemoved(DeviceId),
}

#[derive(Deserialize)]
pub struct Notices {
    pub all: OrdMap<Notice, SignedNotice>,
    pub applied_write_offs: DotSet,
    pub unverified_write_offs: DotSet,
}

#[derive(Deserialize)]
pub enum NoticeEvent {
    Learned(SignedNotice),
    DuplicatesLearned(Vec<Notice>),
    EmptyEntriesWrittenOff(DotSet),
    WriteOffsApplied { dots: DotSet, reissued: DotSet },
    UnverifiedReissued(DotSet),
}

#[derive(Deserialize)]
pub struct Retention {
    pub checkpoints: Vec<(u64, Cut)>,
    pub expired: Cut,
    pub relay_floor: Cut,
    pub trimmed_cut: Cut,
    pub archive_expired: Cut,
    pub clock: RetentionClock,
}

#[derive(Default, Deserialize)]
pub struct RetentionClock {
    pub archive_s: u64,
    pub received_s: u64,
    pub removed_news_s: u64,
    pub checkpoint_wall_times_s: OrdMap<u64, u64>,
}

#[derive(Deserialize)]
pub enum RetentionEvent {
    CheckpointSet { wall_s: u64 },
    FutureCheckpointsRemoved { max_date_s: u64 },
    ArchiveClockLearned { time_s: u64, wall_s: u64 },
    ExpiryLearned(Cut),
    Expired(Cut),
    TrimmedToNeighborhood(Cut),
    TrimmedToActiveBoards(Cut),
}

/// The rows of stamp bounds. Format 6 has one stamp for the hash of each id.
pub struct BoundRows<const FORMAT: u32>(pub(crate) Vec<(TaskHash, Row)>);

impl<'de, const FORMAT: u32> Deserialize<'de> for BoundRows<FORMAT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if FORMAT >= 7 {
            return Vec::deserialize(deserializer).map(Self);
        }
        let rows = Vec::<(u32, Stamp)>::deserialize(deserializer)?.into_iter();
        Ok(Self(rows.map(|(id, stamp)| (TaskHash::from_id_hash(id), Row::from_stamp(stamp))).collect()))
    }
}
