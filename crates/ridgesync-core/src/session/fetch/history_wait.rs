//! How long a tablet that needs every transaction id declines a crew mate's snapshots.
//!
//! The mate also lacks the history that it has taken as state, which a tablet that meets archives itself can still get. The
//! wait ends with the next meeting of the two, unless the tablet is connected to an archive.

use crate::session::channel::{Channel, Inputs, Peer};
use crate::state::MAX_LAG_S;

#[derive(Default)]
pub struct HistoryWait {
    deadline_ms: Option<u64>,
}

impl HistoryWait {
    /// Whether this device ignores the peer's `Response::Stale` on the active boards.
    pub fn ignores_stale(&mut self, inputs: &Inputs<'_>, peer: &Peer) -> bool {
        let Inputs { state, config, now, hub, .. } = *inputs;
        let is_recent_archive =
            |(met_s, is_archive): &&(u64, bool)| *is_archive && met_s.abs_diff(now.wall_s) < MAX_LAG_S;
        let Some((archive_s, _)) = state.freshness().meetings().values().filter(is_recent_archive).max()
        else {
            return false;
        };
        if state.settings().min_coalesced_count.is_some()
            || (config.is_peer_archive || peer.is_gateway || state.role().is_gateway())
            || !state.active().is_subset(&peer.active)
            || !state.retention().archive_expired().is_subset(state.visible())
        {
            return false;
        }
        let has_waited = state.freshness().lag().is_open()
            && state.freshness().meetings().get(&config.peer).is_some_and(|(met_s, _)| met_s >= archive_s);
        if !has_waited || hub.lock_scheduler().has_archive_link() {
            self.deadline_ms.get_or_insert(now.monotonic_ms + inputs.get_tuning().fetch.history_timeout_ms);
        }
        self.deadline_ms.is_some()
    }

    /// Returns whether the wait has just timed out, so that the peer should be asked again.
    pub fn poll_timeout(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        self.deadline_ms.take_if(|deadline_ms| !channel.wait_until(*deadline_ms, inputs.now)).is_some()
    }
}
