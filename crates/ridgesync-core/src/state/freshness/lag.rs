//! Detects that relays bring news of archived entries, but not the entries on this device's boards.
//!
//! A metered uplink carries only the boards that its device knows to be needed, a gateway may have those only as state,
//! and any relay may have dropped their history. A device that stays behind therefore asks all relays for its boards'
//! history, and then for snapshots (journal/decisions/metered-delivery.md).

use serde::{Deserialize, Serialize};

use super::Freshness;
use crate::state::State;

/// A tablet at most this many meetings from an archive meets the device with the uplink, which can give it state.
const MAX_DIRECT_HOP_COUNT: u8 = 2;

/// That device learns the boards of the tablets that are at most this many meetings from the archive.
const MAX_KNOWN_HOP_COUNT: u8 = 4;

/// A device asks for snapshots after further news has arrived this often, or when its boards are this old.
const MAX_NEWS_COUNT: u8 = 2;
pub(crate) const MAX_LAG_S: u64 = 4 * 86_400;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lag {
    /// The number of meetings over which the latest news of an archive has arrived.
    pub archive_hop_count: u8,
    /// Whether this device asks relays for its boards' history.
    pub needs_history: bool,
    /// The number of archived entries and the latest archive time at the last meeting.
    pub news: (u64, Option<u64>),
    pub open: Option<OpenLag>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OpenLag {
    /// The number of archived entries when a meeting first left this device behind, and when it was last current.
    pub entry_count: u64,
    pub since_s: u64,
    /// How often further news has arrived since.
    pub news_count: u8,
}

impl Lag {
    /// Whether the latest news has come through a relay that had not met the archive itself.
    pub fn is_distant(&self) -> bool {
        self.archive_hop_count > MAX_DIRECT_HOP_COUNT
    }

    /// Whether the last meeting has left this device behind the archived cut.
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// The days since a device that is behind was last current.
    pub fn count_days(&self, wall_s: u64) -> u8 {
        let lag_s = self.open.map_or(0, |open| wall_s.saturating_sub(open.since_s));
        (lag_s.min(MAX_LAG_S) / 86_400) as u8
    }
}

impl Freshness {
    fn get_news_age_s(&self) -> Option<u64> {
        Some(self.get_latest_news_s()?.abs_diff(self.wall_s?))
    }
}

impl State {
    /// Whether this device is stale and still hears from an archive. Its boards would then only take the room of later
    /// snapshots in a relay.
    pub fn expects_snapshots(&self) -> bool {
        self.needs_rebase() && self.freshness.get_news_age_s().is_some_and(|age_s| age_s < MAX_LAG_S)
    }

    /// Whether this device no longer hears from an archive. It then cannot count on later snapshots than its peers have.
    pub fn is_partitioned(&self) -> bool {
        !self.role.is_archive() && self.freshness.get_news_age_s() >= Some(MAX_LAG_S)
    }

    /// Updates `lag` at the end of a meeting. `previous_s` is the time of the one before with the same peer.
    pub(super) fn update_lag(&mut self, previous_s: Option<u64>, wall_s: u64) {
        // Replacing only the older snapshots would leave the others behind in turn, so all are asked for again.
        if self.snapshot_needs().has_mismatched_snapshots() {
            self.replacements.mark_stale(self.custody.archived());
        }
        let news = (self.archived().count_dots(), self.freshness.get_latest_news_s());
        let since_s =
            self.get_current_archive_time().map_or(wall_s, |archive_time| archive_time.time_s.min(wall_s));
        let (shown_count, lag) = (self.find_evictable().count_dots(), &mut self.freshness.lag);
        let has_distant_news = std::mem::replace(&mut lag.news, news) != news && lag.is_distant();
        // The crew's later entries raise `shown_count` while an earlier one is missing.
        let lacks_entries = !self.freshness.lag_cut.is_subset(self.visibility.cut());
        let earlier = lag.open.filter(|open| lacks_entries || shown_count < open.entry_count).map(|open| {
            OpenLag { news_count: open.news_count.saturating_add(has_distant_news.into()), ..open }
        });
        let is_behind = shown_count < news.0 && !self.role.is_archive();
        lag.open = earlier.or(is_behind.then_some(OpenLag { entry_count: news.0, since_s, news_count: 0 }));
        if earlier.is_none() {
            self.freshness.lag_cut =
                if is_behind { self.custody.archived().clone() } else { crate::Cut::new() };
        }
        let is_unknown = lag.archive_hop_count > MAX_KNOWN_HOP_COUNT;
        let Some(open) = lag.open else {
            lag.needs_history &= is_unknown;
            return;
        };
        // A peer that knew this device's boards has returned with news, and without their entries.
        let has_returned = previous_s.is_some_and(|previous_s| previous_s.abs_diff(wall_s) < MAX_LAG_S);
        lag.needs_history = is_unknown
            || (earlier.is_some() && lag.needs_history)
            || (has_distant_news && (earlier.is_some() || has_returned));
        let is_overdue =
            open.news_count >= MAX_NEWS_COUNT || wall_s.saturating_sub(open.since_s) >= MAX_LAG_S;
        if is_overdue && !self.needs_rebase() {
            self.replacements.mark_stale(self.custody.archived());
        }
    }
}
