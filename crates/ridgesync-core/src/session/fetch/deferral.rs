//! An uplink leaves the snapshots of joining boards to the local peers that show them.

use crate::BoardSet;
use crate::session::channel::{Channel, Inputs};

#[derive(Default)]
pub struct Deferral {
    /// The joining boards that a local peer shows and has not been asked for, and the time at which they last grew.
    offered_boards: BoardSet,
    start_ms: u64,
}

impl Deferral {
    /// The boards whose snapshots this session does not ask for yet.
    pub fn poll_deferred_boards(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> BoardSet {
        if !channel.link.is_uplink() || inputs.state.joining().is_empty() {
            *self = Self::default();
            return BoardSet::default();
        }
        let (scheduler, now_ms) = (inputs.hub.lock_scheduler(), inputs.now.monotonic_ms);
        let members = scheduler.collect_crew(now_ms).members;
        let offered = members.iter().map(|member| member.peer_active.difference(&member.asked_boards));
        let boards = BoardSet::union_all(offered).intersection(inputs.state.joining());
        if !boards.is_subset(&std::mem::replace(&mut self.offered_boards, boards.clone())) {
            self.start_ms = now_ms;
        }
        let deadline_ms = scheduler
            .find_local_stall_ms(&boards)
            .unwrap_or(0)
            .max(self.start_ms + inputs.get_tuning().fetch.local_snapshot_timeout_ms);
        if !boards.is_empty() && channel.wait_until(deadline_ms, inputs.now) {
            boards
        } else {
            BoardSet::default()
        }
    }
}
