//! Detects that relays bring news of archived entries, but not the entries on this device's boards.
//!
//! A metered uplink carries only the boards that its device knows to be needed, a gateway may have those only as state,
//! and any relay may have dropped their history. A device that stays behind therefore asks all relays for its boards'
//! history, and then for snapshots (journal/metered-delivery.md).

use serde::{Deserialize, Serialize};

use super::State;

/// A tablet at most this many meetings from an archive meets the device with the uplink, which can give it state.
const MAX_DIRECT_HOP_COUNT: u8 = 2;

/// That device learns the boards of the tablets that are at most this many meetings from the archive.
const MAX_KNOWN_HOP_COUNT: u8 = 4;

/// A device asks for snapshots after further news has arrived this often, or when its boards are this old.
const MAX_NEWS_COUNT: u8 = 2;
const MAX_LAG_S: u64 = 4 * 86_400;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lag {
    /// The number of meetings over which the latest news of an archive has arrived.
    pub archive_hop_count: u8,
    /// Whether this device asks relays for its boards' history.
    pub needs_history: bool,
    open: Option<OpenLag>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct OpenLag {
    /// The number of archived entries when a meeting first left this device behind, and when it was last current.
    entry_count: u64,
    since_s: u64,
    /// The number of archived entries and the latest archive time at the last meeting, and how often they have changed.
    news: (u64, Option<u64>),
    news_count: u8,
}

impl State {
    /// Updates `lag` at the end of a meeting.
    pub(super) fn update_lag(&mut self, wall_s: u64) {
        let news = (self.archived.count_dots(), self.get_latest_news_s());
        let since_s = self.get_current_age().map_or(wall_s, |age| age.time_s.min(wall_s));
        let (shown_count, lag) = (self.find_evictable().count_dots(), &mut self.lag);
        let new = OpenLag { entry_count: news.0, since_s, news, news_count: 0 };
        lag.open = lag.open.into_iter().chain([new]).find(|open| shown_count < open.entry_count);
        let is_unknown = lag.archive_hop_count > MAX_KNOWN_HOP_COUNT;
        let Some(open) = lag.open.as_mut().filter(|_| !self.is_archive) else {
            lag.needs_history &= is_unknown;
            return;
        };
        let has_news = std::mem::replace(&mut open.news, news) != news;
        open.news_count =
            open.news_count.saturating_add((has_news && lag.archive_hop_count > MAX_DIRECT_HOP_COUNT).into());
        lag.needs_history = is_unknown || open.news_count > 0;
        let is_overdue =
            open.news_count >= MAX_NEWS_COUNT || wall_s.saturating_sub(open.since_s) >= MAX_LAG_S;
        if is_overdue && !self.needs_rebase() {
            self.stale_until = self.stale_until.join(&self.archived);
        }
    }
}
