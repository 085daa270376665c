//! How fresh the boards of this device and of others are.

mod archive_times;
pub(crate) mod arrivals;
mod lag;
mod reports;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub use self::archive_times::{ArchiveTime, RunId};
pub(crate) use self::lag::{Lag, MAX_LAG_S, OpenLag};
pub(crate) use self::reports::{MAX_PATH_LENGTH, ProfileSummary, StoredReport};
pub use self::reports::{Profile, Report};
use super::{State, StateImage};
use crate::{Cut, DeviceId, DotSet};

/// The most peers whose last meeting is remembered.
const MAX_MEETING_COUNT: usize = 8_192;

/// Invariant: the cut of each archive time has all that its archive had then, so no device looks fresher than it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Freshness {
    /// Ascending by time.
    archive_times: Vec<(ArchiveTime, DotSet)>,
    lag: Lag,
    /// The archived cut when a meeting first left this device behind, until it shows that cut.
    lag_cut: Cut,
    /// The wall time at which the own boards were last current with each peer, and whether it is an archive.
    meetings: OrdMap<DeviceId, (u64, bool)>,
    /// The latest report of each other device that has reached this one.
    reports: OrdMap<DeviceId, StoredReport>,
    /// The wall time of the last [`Replica::advance`](crate::Replica::advance).
    #[serde(skip)]
    wall_s: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FreshnessEvent {
    Met {
        peer: DeviceId,
        is_archive: bool,
        wall_s: u64,
    },
    ArchiveTimeLearned(ArchiveTime, DotSet),
    /// The archive times after `wall_s` are from a wrong clock.
    FutureTimesRemoved {
        wall_s: u64,
    },
    ArchiveHopCountLearned(u8),
    /// `None` removes the report.
    ReportStored(DeviceId, Option<Box<StoredReport>>),
    /// A gateway has imported a bundle that the archive wrote at `wall_s`.
    BundleImported {
        archive: DeviceId,
        wall_s: u64,
    },
    /// A recovery has found this entry of `meetings`.
    MeetingRecovered(DeviceId, (u64, bool)),
}

impl FreshnessEvent {
    pub(super) fn apply(self, state: &mut State) {
        let freshness = &mut state.freshness;
        match self {
            Self::Met { peer, is_archive, wall_s } => {
                let previous_s = freshness.record_meeting(peer, is_archive, wall_s);
                state.update_lag(previous_s, wall_s);
                if !state.lacks_archived_entries() {
                    state.transfers.reset_lost_count();
                }
            }
            Self::BundleImported { archive, wall_s } => _ = freshness.record_meeting(archive, true, wall_s),
            Self::MeetingRecovered(peer, (wall_s, is_archive)) => {
                freshness.record_meeting(peer, is_archive, wall_s);
            }
            Self::ArchiveTimeLearned(time, cut) => {
                freshness.learn_archive_time(time, &cut, state.visibility.cut());
                state.record_archived_count(time.time_s, cut.count_dots());
            }
            Self::FutureTimesRemoved { wall_s } => {
                state.retention.keep_latest_news(freshness.get_latest_news_s().unwrap_or(0), wall_s);
                freshness.archive_times.retain(|(time, _)| time.time_s <= wall_s);
            }
            Self::ArchiveHopCountLearned(hop_count) => freshness.lag.archive_hop_count = hop_count,
            Self::ReportStored(device, Some(stored)) => drop(freshness.reports.insert(device, *stored)),
            Self::ReportStored(device, None) => drop(freshness.reports.remove(&device)),
        }
    }
}

impl Freshness {
    getters! {
        archive_times: &[(ArchiveTime, DotSet)],
        lag: &Lag,
        meetings: &OrdMap<DeviceId, (u64, bool)>,
        reports: &OrdMap<DeviceId, StoredReport>,
        wall_s: Option<u64>,
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            archive_times: image.archive_times.clone(),
            lag: image.lag,
            lag_cut: image.lag_cut.clone(),
            meetings: image.meetings.clone(),
            reports: image.reports.clone(),
            wall_s: None,
        }
    }

    pub(super) fn check_invariants(&self) -> Result<(), String> {
        let times_s = self.archive_times.iter().map(|(time, _)| time.time_s);
        match times_s.clone().is_sorted() {
            true => Ok(()),
            false => Err(format!("the archive times {:?} are not ascending", Vec::from_iter(times_s))),
        }
    }

    pub(super) fn restart(&mut self) {
        self.wall_s = None;
    }

    pub(super) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        self.lag_cut.replace_by_equal(&mut *visit);
        self.archive_times.iter_mut().for_each(|(_, cut)| visit(cut));
    }

    /// Returns the wall time of the previous meeting with `peer`.
    fn record_meeting(&mut self, peer: DeviceId, is_archive: bool, wall_s: u64) -> Option<u64> {
        let previous = self.meetings.insert(peer, (wall_s, is_archive));
        if self.meetings.len() > MAX_MEETING_COUNT {
            let oldest = self.meetings.iter().min_by_key(|(_, meeting)| **meeting).map(|(device, _)| *device);
            self.meetings.remove(&oldest.expect("meetings is not empty"));
        }
        previous.map(|(previous_s, _)| previous_s)
    }
}

impl State {
    pub fn record_wall_time(&mut self, wall_s: u64) {
        self.freshness.wall_s = Some(wall_s);
    }
}
