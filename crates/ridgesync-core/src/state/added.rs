//! The durable fields that store format 4 lacks.

use serde::{Deserialize, Serialize};

use super::State;

/// The version of the schema and of every stored encoding.
pub const STORE_FORMAT_VERSION: u32 = 6;

/// A store of format 4 or lower has the default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AddedState {
    /// [`STORE_FORMAT_VERSION`], from the first flush of this release on. Until then it is 5, or 0 for any lower format.
    pub saved_format: u32,
    /// The wall time from which the lifetime of each device's open refill request counts.
    pub refill_arrivals_s: imbl::OrdMap<crate::DeviceId, u64>,
    /// The entries that an earlier release has stored, until [`Table::RequestEntries`](crate::store::Table) has their requests.
    pub unindexed_requests: crate::DotSet,
    #[serde(skip)]
    pub released_labels: crate::migration::ReleasedLabels,
    pub copy_holders: super::second_copies::CopyHolders,
    /// Whether `foreign_bytes` and `custody_bytes` have been counted since the replica set last changed.
    pub has_counted_foreign_bytes: bool,
    /// The version of this device's latest join request. Peers can keep that request after it has expired here.
    pub join_request_version: crate::Stamp,
    /// The union of the visible cuts that [`Event::VisibleCutLowered`](super::Event) has replaced.
    pub cut_before_lowering: crate::Cut,
    pub foreign_writes: super::ForeignWrites,
    /// The transactions of this device's clients that a recovery has restored. A commit waits until they are visible.
    pub recovered_transactions: crate::DotSet,
    /// What peers have stated about the stamps of the archived entries.
    pub archived_bounds: crate::stamp_bounds::BoundedCut,
    pub retention_clock: super::retention_clock::RetentionClock,
    /// The archived cut when a meeting first left this device behind, until it shows that cut.
    pub lag_cut: crate::Cut,
    /// The history whose whole entries have been trimmed to the neighborhood. They are not requested again.
    pub trimmed_cut: crate::Cut,
    pub unlisted_transactions: super::unlisted_transactions::UnlistedTransactions,
}

impl State {
    /// Whether an earlier release wrote this state, which [`Event::StoreUpgraded`](super::Event) ends.
    pub fn needs_upgrade(&self) -> bool {
        self.added.saved_format < STORE_FORMAT_VERSION
    }

    /// Whether release 0.4.0 or an earlier one wrote this state, and its boards are not yet marked as unverified.
    pub fn predates_format_5(&self) -> bool {
        self.added.saved_format < 5
    }
}
