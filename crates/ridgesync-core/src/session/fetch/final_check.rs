//! Keeps a tablet's meeting with an archive open until neither has an entry that the meeting itself has caused.
//!
//! A tablet repairs conflicts and repeated requests after its download, and an archive repairs after each upload. An upload
//! can also release entries that the archive has held back. One more request on the active boards exchanges all of those.

use crate::session::channel::{Channel, Inputs};
use crate::state::State;

/// Repairs end after two or three checks. Steady commits would keep the meeting incomplete.
const MAX_CHECK_COUNT: u32 = 6;

#[derive(Default)]
pub struct FinalCheck {
    /// The number of own entries at the last request on the active boards, and of entries sent before the end of its
    /// response.
    counts: Option<(u64, u64)>,
    check_count: u32,
}

impl FinalCheck {
    pub fn is_needed(Inputs { state, config, .. }: &Inputs<'_>) -> bool {
        config.is_peer_archive && !state.role().is_archive()
    }

    /// `state` is the one from which the request was made.
    pub fn record_response(&mut self, state: &State, channel: &Channel) {
        self.counts = Some(count_entries(state, channel));
    }

    /// Returns whether to ask again, and counts that.
    pub fn start_check(&mut self, inputs: &Inputs<'_>, channel: &Channel) -> bool {
        let counts = count_entries(inputs.state, channel);
        // Either side can have evicted the history between two snapshots while they arrived.
        let is_stale = self.check_count == 0 && inputs.state.snapshot_needs().has_begun_rebase();
        // The replacements can have lacked an untranslated entry, or have been staged in an earlier meeting.
        let is_provisional = inputs.state.has_provisional_boards();
        // The archive can have planned its response before it showed the upload. On a local link, a check costs little.
        let may_lack_repairs = self.check_count == 0 && counts.1 > 0 && !channel.link.is_uplink();
        let is_forced = is_stale || is_provisional || may_lack_repairs;
        let is_due = Self::is_needed(inputs)
            && !channel.lifecycle.is_complete()
            && self.check_count < MAX_CHECK_COUNT
            && self.counts.take_if(|earlier| is_forced || *earlier != counts).is_some();
        self.check_count += u32::from(is_due);
        is_due
    }
}

/// An upload causes nothing that a device without boards needs.
fn count_entries(state: &State, channel: &Channel) -> (u64, u64) {
    let sent_count = if state.active().is_empty() && state.joining().is_empty() {
        0
    } else {
        channel.progress.entries_sent
    };
    (state.select_own_dots(state.visible()).count_dots(), sent_count)
}
