//! What a device carries for others, and how much room that takes.

mod allowance;
mod budget;
mod demands;
mod fallback;
mod neighborhood;
mod selection;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::allowance::{Allowance, MAX_NEAR_RANK};
use self::allowance::{ArchivedCounts, DailyVolume, SpentAllowance};
pub use self::demands::{DemandSource, DeviceDemand};
pub(crate) use self::demands::{Demands, MAX_DEMAND_RANK, MergedDemand};
pub use self::fallback::FallbackDelivery;
pub(crate) use self::fallback::{
    Blockage, BundleId, Fallback, FallbackEvent, FallbackNeed, FallbackNews, FallbackRequest,
    FallbackVersion, FallbackWait, Flow, FlowPart, MAX_FALLBACK_LENGTH, RoundStart,
};
pub use self::neighborhood::{JoinRequest, RefillRequest};
pub(crate) use self::neighborhood::{Neighborhood, REFILL_RENEWAL_S, VERIFICATION_HOP_COUNT};
pub(crate) use self::selection::HistoryNeed;
use super::{State, StateImage};
use crate::{BoardSet, DeviceId, DotSet, Entry, Stamp};

/// History leaves this much of a disk free, or one part in [`FREE_DISK_DIVISOR`] if that is less.
const MIN_FREE_DISK_BYTES: u64 = 1 << 30;
const FREE_DISK_DIVISOR: u64 = 10;

/// A host's measurement of its store and file system.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// The bytes of the store's data.
    pub used_bytes: u64,
    /// The bytes by which that data can grow.
    pub available_bytes: u64,
    /// The size of the file system.
    pub total_bytes: u64,
}

/// Invariant: what other devices need only steers relaying, and stays within fixed counts and the relay budget.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Relay {
    neighborhood: Neighborhood,
    /// The wall time from which the lifetime of each device's open refill request counts.
    refill_arrivals_s: OrdMap<DeviceId, u64>,
    /// The version of this device's latest join request. Peers can keep that request after it has expired here.
    join_request_version: Stamp,
    /// Whether `foreign_bytes` and `custody_bytes` have been counted since the replica set last changed.
    has_counted_foreign_bytes: bool,
    fallback: Fallback,
    spent_allowance: SpentAllowance,
    archived_counts: ArchivedCounts,
    #[serde(skip)]
    daily_volume: DailyVolume,
    /// Counts the changes, other than new whole entries and steps, after which a peer can download more.
    #[serde(skip)]
    update_count: u64,
    /// The memory of the boards and snapshots that this device keeps only for others.
    #[serde(skip)]
    cached_bytes: u64,
    /// The relay data that is on its way to an archive. It is measured from the time that the budget is exceeded until
    /// it fits in the reserve.
    #[serde(skip)]
    undelivered_bytes: u64,
    /// The entries that have arrived in this run and exceed the whole relay budget. They are not asked for again.
    #[serde(skip)]
    oversized_dots: DotSet,
    /// The relay bytes at which the disk has only its minimum free, if the host has measured it.
    #[serde(skip)]
    max_disk_bytes: Option<u64>,
    /// The free bytes of the disk at that measurement.
    #[serde(skip)]
    available_disk_bytes: Option<u64>,
    #[serde(skip)]
    store_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RelayEvent {
    /// Only in the journal of format 7 or an earlier one: the boards of tablets that are one, two and three meetings away.
    NeighborsLearned([BoardSet; 3]),
    JoinRequested {
        request: JoinRequest,
        wall_s: u64,
    },
    NeighborhoodExpired {
        wall_s: u64,
    },
    RefillRequested(DeviceId, RefillRequest),
    /// Maintenance has first seen the present version of the device's refill request at this wall time.
    RefillRequestDated(DeviceId, u64),
    /// A scan of the whole log has found these bytes of foreign entries in custody, and of other ones.
    ForeignBytesCounted {
        custody_bytes: u64,
        relay_bytes: u64,
    },
    Fallback(FallbackEvent),
    DemandLearned(DemandSource, DeviceDemand),
    AllowanceSpent(SpentAllowance),
}

impl RelayEvent {
    pub(super) fn apply(self, state: &mut State) {
        let relay = &mut state.relay;
        match self {
            Self::NeighborsLearned(boards) => relay.neighborhood.demands.extend_groups(&boards),
            Self::DemandLearned(source, demand) => relay.neighborhood.demands.insert_demand(source, demand),
            Self::AllowanceSpent(spent) => relay.spent_allowance = spent,
            Self::JoinRequested { request, wall_s } => {
                if request.device == state.device {
                    relay.join_request_version = request.version;
                }
                relay.neighborhood.insert_request(request, wall_s);
            }
            Self::NeighborhoodExpired { wall_s } => relay.neighborhood.expire(wall_s),
            Self::RefillRequested(archive, request) => {
                relay.neighborhood.insert_refill_request(archive, request);
                relay.refill_arrivals_s.remove(&archive);
                state.retention.mark_floor_untrimmed();
            }
            Self::RefillRequestDated(device, wall_s) => drop(relay.refill_arrivals_s.insert(device, wall_s)),
            Self::ForeignBytesCounted { custody_bytes, relay_bytes } => {
                relay.has_counted_foreign_bytes = true;
                state.reset_foreign_bytes(custody_bytes, relay_bytes);
            }
            Self::Fallback(event) => relay.fallback.apply_event(event, state.device),
        }
    }
}

impl Relay {
    getters! {
        neighborhood: &Neighborhood,
        fallback: &Fallback,
        refill_arrivals_s: &OrdMap<DeviceId, u64>,
        join_request_version: Stamp,
        has_counted_foreign_bytes: bool,
        update_count: u64,
        cached_bytes: u64,
        undelivered_bytes: u64,
        oversized_dots: &DotSet,
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            neighborhood: image.neighborhood.clone(),
            refill_arrivals_s: image.refill_arrivals_s.clone(),
            join_request_version: image.join_request_version,
            has_counted_foreign_bytes: image.has_counted_foreign_bytes,
            fallback: image.fallback.clone(),
            ..Self::default()
        }
    }

    pub(super) fn count_update(&mut self) {
        self.update_count += 1;
    }

    /// Records that other stored entries may be relay data than when they were counted.
    pub(super) fn invalidate_foreign_bytes(&mut self) {
        self.has_counted_foreign_bytes = false;
    }

    pub(super) fn restart(&mut self) {
        let Self {
            neighborhood,
            refill_arrivals_s,
            join_request_version,
            has_counted_foreign_bytes,
            fallback,
            spent_allowance,
            archived_counts,
            ..
        } = std::mem::take(self);
        *self = Self {
            neighborhood,
            refill_arrivals_s,
            join_request_version,
            has_counted_foreign_bytes,
            fallback,
            spent_allowance,
            archived_counts,
            ..Self::default()
        };
    }
}

impl State {
    pub fn set_disk_space(&mut self, space: DiskSpace) {
        let min_free_bytes = MIN_FREE_DISK_BYTES.min(space.total_bytes / FREE_DISK_DIVISOR);
        let max_bytes = self.budget().count_relay_bytes().saturating_add(space.available_bytes);
        self.relay.max_disk_bytes = Some(max_bytes.saturating_sub(min_free_bytes));
        self.relay.available_disk_bytes = Some(space.available_bytes);
        self.relay.store_bytes = space.used_bytes;
    }

    /// Whether a commit of `byte_count` bytes fits in the write-ahead log and in the database, by the last measurement. An
    /// archive's log mirror yields its space, so an archive's measurement is no limit.
    pub fn has_disk_room(&self, byte_count: u64) -> bool {
        self.role.is_archive() || self.relay.available_disk_bytes.is_none_or(|bytes| 2 * byte_count <= bytes)
    }

    /// Counts the boards and snapshots that only other devices need against the relay budget.
    pub fn measure_cached_boards(&mut self) {
        let active = self.boards().values().take_while(|_| self.role.is_gateway());
        self.relay.cached_bytes = self.snapshots.count_staged_bytes(&self.budget().collect_cached_boards())
            + active.map(|slots| slots.count_bytes()).sum::<u64>();
    }

    /// Notes that `byte_count` bytes of relay data are on their way to an archive.
    pub fn record_undelivered_bytes(&mut self, byte_count: u64) {
        self.relay.undelivered_bytes = byte_count;
    }

    /// Accounts for the new entries `dots`, which add `added_bytes` of relay data in place of `replaced_bytes`.
    pub fn record_stored_bytes(&mut self, dots: &DotSet, added_bytes: u64, replaced_bytes: u64) {
        if added_bytes > 0 && !dots.intersection(self.retention.relay_floor()).is_empty() {
            self.retention.mark_floor_untrimmed();
        }
        self.adjust_foreign_bytes(added_bytes, replaced_bytes);
    }

    /// Moves those of `entries` that can never fit in the relay budget to `oversized_dots`. That counts as an update, so
    /// that a response which one of them has ended is continued.
    pub fn remove_oversized_entries(&mut self, entries: &mut Vec<Entry>) {
        let is_oversized = |entry: &mut Entry| {
            self.budget().count_foreign_bytes(entry.as_ref()) > self.settings.relay_budget_bytes
        };
        let dots: DotSet = entries.extract_if(.., is_oversized).map(|entry| entry.dot).collect();
        self.relay.update_count += u64::from(!dots.is_subset(&self.relay.oversized_dots));
        self.relay.oversized_dots.insert_all(&dots);
    }
}
