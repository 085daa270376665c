//! What devices report about themselves, which relays carry to archives.

use serde::{Deserialize, Serialize};

use super::ArchiveTime;
use crate::state::State;
use crate::{BoardSet, DeviceId, Dot};

/// The most relays that a report passes.
pub(crate) const MAX_PATH_LENGTH: usize = 4;

/// A tablet keeps the reports of this many devices, and a gateway of four times as many.
const MAX_REPORT_COUNT: usize = 256;

/// One contact with a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub(crate) device: DeviceId,
    /// When its first receiver got it, in Unix seconds.
    pub(crate) contact_s: u64,
    /// The relays that have passed it on, from the device outward.
    pub(crate) path: Vec<DeviceId>,
    /// The archive time of the device's boards.
    pub(crate) archive_time: Option<ArchiveTime>,
    /// The hash of the device's [`Profile`].
    pub(crate) profile_hash: u32,
    /// The last own entry that the device shows, unless `archive_time` covers it.
    pub(crate) last_commit: Option<Dot>,
    /// The host's hash of the grants that have reached the device, or 0 without any.
    pub(crate) grant_hash: u32,
}

/// The part of a report that rarely changes. It is left out if the receiver is known to have it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub(crate) name: String,
    pub(crate) release: String,
    /// The active boards that the device's users see.
    pub(crate) boards: BoardSet,
}

/// The latest report of a device. The boards of its profile are in the store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredReport {
    pub report: Report,
    /// Of the latest profile that has arrived, which can be older than the report.
    pub profile: Option<ProfileSummary>,
    /// Whether this device has passed the report on for good.
    pub is_delivered: bool,
    /// The hash of the profile that an archive has confirmed.
    pub archived_profile_hash: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProfileSummary {
    pub hash: u32,
    pub name: String,
    pub release: String,
    pub board_count: u64,
}

impl Report {
    /// Whether the device has reported showing its own entry `dot`. A later writer proves nothing, since a restore starts one too.
    pub(crate) fn has_own_entry(&self, dot: Dot) -> bool {
        self.last_commit.is_some_and(|last| last.writer == dot.writer && last.sequence >= dot.sequence)
    }

    /// Orders the reports of one device.
    pub(crate) fn get_version(&self) -> (u64, u64) {
        (self.contact_s, self.archive_time.map_or(0, |archive_time| archive_time.entry_count))
    }
}

impl StoredReport {
    /// Whether the stored profile is the one that the report refers to.
    pub fn has_profile(&self) -> bool {
        self.profile.as_ref().is_some_and(|profile| profile.hash == self.report.profile_hash)
    }
}

impl State {
    /// The device whose report must go to make room for another's.
    pub fn find_evicted_report(&self) -> Option<DeviceId> {
        let max_count = if self.role.is_gateway() { 4 * MAX_REPORT_COUNT } else { MAX_REPORT_COUNT };
        let reports = self
            .freshness
            .reports()
            .values()
            .take_while(|_| !self.role.is_archive() && self.freshness.reports().len() > max_count);
        reports
            .min_by_key(|stored| (!stored.is_delivered, stored.report.contact_s))
            .map(|stored| stored.report.device)
    }
}
