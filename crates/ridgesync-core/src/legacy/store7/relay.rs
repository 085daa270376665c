//! The neighborhood and the fallback.

use super::*;

#[derive(Deserialize)]
pub struct Relay<const FORMAT: u32> {
    pub neighborhood: Neighborhood<FORMAT>,
    pub refill_arrivals_s: OrdMap<DeviceId, u64>,
    pub join_request_version: Stamp,
    pub has_counted_foreign_bytes: bool,
    pub fallback: Added<Fallback, FORMAT>,
}

#[derive(Deserialize)]
pub struct Neighborhood<const FORMAT: u32> {
    pub current: [BoardSet; 3],
    pub previous: [BoardSet; 3],
    pub period_start_s: u64,
    pub requests: Vec<(DeviceId, (JoinRequest<FORMAT>, u64))>,
    pub refill_requests: Vec<(DeviceId, RefillRequest)>,
}

#[derive(Deserialize)]
pub struct JoinRequest<const FORMAT: u32> {
    pub device: DeviceId,
    pub version: Stamp,
    pub boards: BoardSet,
    pub hop_count: u8,
    pub snapshot_boards: BoardSet,
    pub joining_boards: Added<BoardSet, FORMAT>,
    pub wait_s: Added<u64, FORMAT>,
}

#[derive(Deserialize)]
pub struct RefillRequest {
    pub time_s: u64,
    pub dots: DotSet,
}

#[derive(Deserialize)]
pub enum RelayEvent<const FORMAT: u32> {
    NeighborsLearned([BoardSet; 3]),
    JoinRequested { request: JoinRequest<FORMAT>, wall_s: u64 },
    NeighborhoodExpired { wall_s: u64 },
    RefillRequested(DeviceId, RefillRequest),
    RefillRequestDated(DeviceId, u64),
    ForeignBytesCounted { custody_bytes: u64, relay_bytes: u64 },
    Fallback(FallbackEvent),
}

#[derive(Default, Deserialize)]
pub struct Fallback {
    pub requests: Vec<(DeviceId, FallbackRequest)>,
    pub flows: Vec<(DeviceId, Flow)>,
    pub wait: Option<FallbackWait>,
    pub has_rebased: Option<bool>,
}

#[derive(Deserialize)]
pub struct FallbackRequest {
    pub version: FallbackVersion,
    pub need: Option<FallbackNeed>,
    pub hop_count: u8,
    pub updated_s: u64,
    pub lifetime_s: u64,
}

#[derive(Deserialize)]
pub struct FallbackVersion {
    pub attempt: u64,
    pub ack: Option<(BundleId, u32)>,
}

#[derive(Deserialize)]
pub struct FallbackNeed {
    pub blockage: Blockage,
    pub active: BoardSet,
    pub shown_count: u64,
    pub missing: Vec<DotRange>,
    pub min_entry_count: u64,
    pub excluded: Vec<DeviceId>,
}

#[derive(Deserialize)]
pub struct Blockage {
    pub is_stale: bool,
    pub joining: BoardSet,
    pub dependencies: Vec<DotRange>,
}

#[derive(Deserialize)]
pub struct BundleId {
    pub source: DeviceId,
    pub length: u32,
    pub hash: u64,
}

#[derive(Deserialize)]
pub struct Flow {
    pub bundle: BundleId,
    pub chunks: OrdMap<u32, Arc<[u8]>>,
}

#[derive(Deserialize)]
pub struct FlowPart {
    pub requester: DeviceId,
    pub attempt: u64,
    pub bundle: BundleId,
    pub offset: u32,
    pub bytes: Vec<u8>,
}

#[derive(Deserialize)]
pub struct FallbackWait {
    pub blockage: Blockage,
    pub round_start: RoundStart,
    pub round_count: u8,
    pub staged_bytes: u64,
    pub stale_boards: BoardSet,
}

#[derive(Deserialize)]
pub struct RoundStart {
    pub wall_s: u64,
    pub news_s: u64,
}

#[derive(Deserialize)]
pub enum FallbackEvent {
    RequestSet(DeviceId, Option<FallbackRequest>),
    PartStored(FlowPart, u64),
    FlowTrimmed(DeviceId, u32),
    WaitSet(Option<FallbackWait>),
    Imported { has_rebased: bool },
}
