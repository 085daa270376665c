//! The requests of blocked tablets, and the bundles that answer them. See `docs/internals/fallback.md`.
//!
//! A device keeps one request for each requester, and of one bundle the bytes that follow the requester's acknowledgement.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{BoardSet, DeviceId, DotRange};

/// The most bytes of one bundle, and of all unacknowledged ones that a device has written.
pub(crate) const MAX_FALLBACK_LENGTH: u32 = 64 << 20;

/// The most requests that a device keeps.
const MAX_FALLBACK_COUNT: usize = 128;

/// A request of the same version is news if it lasts this much longer.
const MIN_RENEWAL_S: u64 = 86_400;

/// Bytes are stored in chunks of at most this length.
const CHUNK_LENGTH: usize = 64 << 10;

/// What a tablet waits for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Blockage {
    /// Whether its active boards need a rebase.
    pub is_stale: bool,
    pub joining: BoardSet,
    /// Unarchived entries that it lacks, and that entries on its boards follow.
    pub dependencies: Vec<DotRange>,
}

impl Blockage {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// What a source must have to answer. It is constant within an attempt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FallbackNeed {
    pub blockage: Blockage,
    /// The active boards, if the requester takes snapshots of them. A bundle has all or none.
    pub active: BoardSet,
    /// The number of archived entries that it shows, and some of the first that it does not.
    pub shown_count: u64,
    pub missing: Vec<DotRange>,
    /// The number of visible entries that its log cannot replay on a snapshot. The source must show them.
    pub min_entry_count: u64,
    /// The sources whose bundles did not fit or did not arrive.
    pub excluded: Vec<DeviceId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BundleId {
    pub source: DeviceId,
    pub length: u32,
    /// The XXH3 of its bytes.
    pub hash: u64,
}

/// The later of two versions of a request wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FallbackVersion {
    pub attempt: u64,
    /// The first bundle of the attempt that has reached the requester, and the number of its bytes that have.
    pub ack: Option<(BundleId, u32)>,
}

impl FallbackVersion {
    pub fn get_acked_length(&self) -> u32 {
        self.ack.map_or(0, |(_, length)| length)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FallbackRequest {
    pub version: FallbackVersion,
    /// `None` closes the earlier attempts.
    pub need: Option<Arc<FallbackNeed>>,
    pub hop_count: u8,
    /// It expires `lifetime_s` after the wall time `updated_s`. The requester then begins its next attempt.
    pub updated_s: u64,
    pub lifetime_s: u64,
}

impl FallbackRequest {
    pub fn get_remaining_s(&self, wall_s: u64) -> u64 {
        self.lifetime_s.saturating_sub(self.updated_s.abs_diff(wall_s))
    }

    /// The highest rank is evicted first: closed requests, then the farthest, then the least recently updated.
    fn get_rank(&self) -> impl Ord + use<> {
        (self.need.is_none(), self.hop_count, std::cmp::Reverse(self.updated_s))
    }
}

/// Consecutive bytes of one bundle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Flow {
    pub bundle: BundleId,
    /// By offset. It is never empty.
    pub chunks: OrdMap<u32, Arc<[u8]>>,
}

impl Flow {
    pub fn get_end(&self) -> u32 {
        self.chunks.get_max().map_or(0, |(offset, bytes)| offset + bytes.len() as u32)
    }

    pub fn count_bytes(&self) -> u32 {
        self.get_end() - self.chunks.get_min().map_or(0, |(offset, _)| *offset)
    }

    /// At most `max_length` bytes from `offset` on. It is empty if the flow lacks the first.
    pub fn read_bytes(&self, offset: u32, max_length: usize) -> Vec<u8> {
        let Some((&start, _)) = self.chunks.get_prev(&offset) else { return Vec::new() };
        let bytes = self.chunks.range(start..).flat_map(|(_, bytes)| bytes.iter());
        bytes.skip((offset - start) as usize).take(max_length).copied().collect()
    }

    /// Removes the bytes outside `start..end`.
    fn retain_range(&mut self, start: u32, end: u32) {
        let cut_chunk = |(offset, bytes): (u32, Arc<[u8]>)| {
            let first = start.saturating_sub(offset) as usize;
            let last = bytes.len().min(end.saturating_sub(offset) as usize);
            let is_whole = (first, last) == (0, bytes.len());
            (first < last)
                .then(|| (offset.max(start), if is_whole { bytes } else { bytes[first..last].into() }))
        };
        self.chunks = std::mem::take(&mut self.chunks).into_iter().filter_map(cut_chunk).collect();
    }
}

/// Bytes of a bundle for one attempt of `requester`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FlowPart {
    pub requester: DeviceId,
    pub attempt: u64,
    pub bundle: BundleId,
    pub offset: u32,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// The times that separate two rounds of a [`FallbackWait`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RoundStart {
    pub wall_s: u64,
    /// The latest archive time, or 0.
    pub news_s: u64,
}

/// A blockage of this device that its request does not name yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FallbackWait {
    pub blockage: Blockage,
    pub round_start: RoundStart,
    /// The number of rounds since the last progress, and the bytes of its staged snapshots then.
    pub round_count: u8,
    pub staged_bytes: u64,
    /// The active boards at the start of the wait, if it is for a rebase. The snapshot of a later board is no progress.
    pub stale_boards: BoardSet,
}

/// Invariant: each flow belongs to the present attempt of an open request, and to its acknowledged bundle if it has one. It starts
/// at the acknowledged offset, and on the requester at 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fallback {
    pub requests: OrdMap<DeviceId, FallbackRequest>,
    pub flows: OrdMap<DeviceId, Flow>,
    pub wait: Option<FallbackWait>,
    /// Once this device has imported the bundle of its attempt, whether that has rebased its boards.
    pub has_rebased: Option<bool>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FallbackEvent {
    /// `None` removes the request.
    RequestSet(DeviceId, Option<FallbackRequest>),
    /// It continues or starts a flow. The second field is the wall time.
    PartStored(FlowPart, u64),
    /// The flow for this device keeps only so many bytes.
    FlowTrimmed(DeviceId, u32),
    WaitSet(Option<FallbackWait>),
    Imported {
        has_rebased: bool,
    },
}

/// What a session has learned or done for the fallback.
#[derive(Clone, Debug)]
pub struct FallbackDelivery(pub(crate) FallbackNews);

#[derive(Clone, Debug)]
pub(crate) enum FallbackNews {
    Request(DeviceId, FallbackRequest),
    Part(FlowPart),
    /// The preceding deliveries were the bundle of this attempt, whose snapshots add these entries to the visible cut.
    Imported(u64, crate::DotSet),
}

impl Fallback {
    getters! {
        requests: &OrdMap<DeviceId, FallbackRequest>,
        flows: &OrdMap<DeviceId, Flow>,
        wait: &Option<FallbackWait>,
        has_rebased: Option<bool>,
    }

    /// Whether `request` of another device is news, and has room.
    pub fn accepts_request(&self, requester: DeviceId, request: &FallbackRequest) -> bool {
        match self.requests.get(&requester) {
            Some(known) if known.version == request.version => {
                request.lifetime_s >= known.get_remaining_s(request.updated_s).saturating_add(MIN_RENEWAL_S)
            }
            Some(known) => known.version < request.version,
            None => {
                let has_room = self.requests.len() < MAX_FALLBACK_COUNT
                    || self.requests.values().any(|known| known.get_rank() > request.get_rank());
                request.need.is_some() && request.lifetime_s > 0 && has_room
            }
        }
    }

    /// The bundle that the flow for `requester` must belong to, if that is fixed, and the offset at which it continues.
    pub fn get_position(&self, requester: DeviceId) -> Option<(BundleId, u32)> {
        let held = self.flows.get(&requester).map(|flow| (flow.bundle, flow.get_end()));
        held.or(self.requests.get(&requester)?.version.ack)
    }

    /// The bytes of the flows for other devices than `device`: those that it has written if `is_source`, or else those that it relays.
    pub fn count_flow_bytes(&self, device: DeviceId, is_source: bool) -> u64 {
        let flows = self.flows.iter().filter(|(requester, _)| **requester != device);
        let flows = flows.filter(|(_, flow)| (flow.bundle.source == device) == is_source);
        flows.map(|(_, flow)| u64::from(flow.count_bytes())).sum()
    }

    pub(super) fn apply_event(&mut self, event: FallbackEvent, device: DeviceId) {
        match event {
            FallbackEvent::RequestSet(requester, request) => self.set_request(requester, request, device),
            FallbackEvent::PartStored(FlowPart { requester, bundle, offset, bytes, .. }, wall_s) => {
                let flow = self.flows.entry(requester).or_insert(Flow { bundle, chunks: OrdMap::new() });
                flow.chunks.extend((offset..).step_by(CHUNK_LENGTH).zip(bytes.chunks(CHUNK_LENGTH)));
                if let Some(own) = self.requests.get_mut(&requester).filter(|_| requester == device) {
                    (own.version.ack, own.updated_s) = (Some((bundle, flow.get_end())), wall_s);
                }
            }
            FallbackEvent::FlowTrimmed(requester, length) => self.trim_flow(requester, length),
            FallbackEvent::WaitSet(wait) => self.wait = wait,
            FallbackEvent::Imported { has_rebased } => self.has_rebased = Some(has_rebased),
        }
    }

    fn set_request(&mut self, requester: DeviceId, request: Option<FallbackRequest>, device: DeviceId) {
        let version = request.as_ref().map(|request| request.version);
        let previous = match request {
            Some(request) => self.requests.insert(requester, request),
            None => self.requests.remove(&requester),
        };
        let continued = version.filter(|new| previous.is_some_and(|old| old.version.attempt == new.attempt));
        let is_current = |flow: &Flow| {
            continued.is_some_and(|version| version.ack.is_none_or(|(bundle, _)| bundle == flow.bundle))
        };
        if self.flows.get(&requester).is_some_and(is_current) {
            self.trim_flow(requester, MAX_FALLBACK_LENGTH);
        } else {
            self.flows.remove(&requester);
        }
        self.has_rebased.take_if(|_| requester == device);
        if self.requests.len() > MAX_FALLBACK_COUNT {
            let foreign = self.requests.iter().filter(|(other, _)| **other != device);
            let (&last, _) = foreign.max_by_key(|(_, known)| known.get_rank()).expect("requests is full");
            self.set_request(last, None, device);
        }
    }

    /// Keeps `length` bytes from the acknowledged offset on.
    fn trim_flow(&mut self, requester: DeviceId, length: u32) {
        let Some(mut flow) = self.flows.remove(&requester) else { return };
        let start = self.requests[&requester].version.get_acked_length();
        flow.retain_range(start, start.saturating_add(length));
        if !flow.chunks.is_empty() {
            self.flows.insert(requester, flow);
        }
    }
}
