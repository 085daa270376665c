//! Archive times, lag and reports.

use super::*;

#[derive(Deserialize)]
pub struct Freshness<const FORMAT: u32> {
    pub archive_times: Vec<(ArchiveTime, DotSet)>,
    pub lag: Lag,
    pub lag_cut: Cut,
    pub meetings: OrdMap<DeviceId, (u64, bool)>,
    pub reports: Vec<(DeviceId, StoredReport<FORMAT>)>,
}

#[derive(Deserialize)]
pub struct Lag {
    pub archive_hop_count: u8,
    pub needs_history: bool,
    pub news: (u64, Option<u64>),
    pub open: Option<OpenLag>,
}

#[derive(Deserialize)]
pub struct OpenLag {
    pub entry_count: u64,
    pub since_s: u64,
    pub news_count: u8,
}

#[derive(Deserialize)]
pub struct StoredReport<const FORMAT: u32> {
    pub report: Report<FORMAT>,
    pub profile: Option<ProfileSummary>,
    pub is_delivered: bool,
    pub archived_profile_hash: Option<u32>,
}

#[derive(Deserialize)]
pub struct Report<const FORMAT: u32> {
    pub device: DeviceId,
    pub contact_s: u64,
    pub path: Vec<DeviceId>,
    pub archive_time: Option<ArchiveTime>,
    pub profile_hash: u32,
    pub last_commit: Option<Dot>,
    pub grant_hash: Added<u32, FORMAT>,
}

#[derive(Deserialize)]
pub struct ProfileSummary {
    pub hash: u32,
    pub name: String,
    pub release: String,
    pub board_count: u64,
}

#[derive(Deserialize)]
pub enum FreshnessEvent<const FORMAT: u32> {
    Met { peer: DeviceId, is_archive: bool, wall_s: u64 },
    ArchiveTimeLearned(ArchiveTime, DotSet),
    FutureTimesRemoved { wall_s: u64 },
    ArchiveHopCountLearned(u8),
    ReportStored(DeviceId, Option<Box<StoredReport<FORMAT>>>),
    BundleImported { archive: DeviceId, wall_s: u64 },
    MeetingRecovered(DeviceId, (u64, bool)),
}
