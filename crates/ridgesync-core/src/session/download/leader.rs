//! Tablets that share a fast network and a slow link download once: one leads, and serves the others.

use std::ops::ControlFlow;

use crate::Session;
use crate::session::hub::Phase;
use crate::session::schedule::Stage;
use crate::state::State;

/// After claiming a slow link, a device waits this long for the claims of its neighbors.
const CLAIM_DELAY_MS: u64 = 100;

/// The same without `relay`, while a neighbor has not dialed: its boards join the request only if it has.
const INCOMPLETE_CLAIM_DELAY_MS: u64 = 250;

impl Session {
    /// Breaks if `stage` must wait for another tablet's download, or for the claims of the neighbors.
    pub(super) fn wait_for_leader(&mut self, stage: Stage, state: &State, now_ms: u64) -> ControlFlow<()> {
        let is_leading = self.download.is_leading();
        if !self.is_slow || state.is_archive {
            return ControlFlow::Continue(());
        }
        if let Some((phase, deadline_ms)) = self.registration.find_leader(state.device, now_ms) {
            self.set_lead(Some(Phase::Following), now_ms);
            // Once the leader has served its neighbors, each checks for itself, and gets its joins.
            let may_proceed = !stage.is_relay()
                && !(stage == Stage::Own
                    && (phase < Phase::Relaying
                        || (self.progress.is_current && state.list_needed_snapshots().is_empty())));
            return self.wait_until((!may_proceed).then_some(deadline_ms));
        }
        let phases: Vec<_> = self.registration.lock().list_neighbor_phases(self.config.peer).collect();
        let was_following = self.download.lead.is_some_and(|(phase, _)| phase == Phase::Following);
        // The leader has served all followers, so they check for themselves at the same time.
        if was_following && !stage.is_relay() && phases.contains(&Some(Phase::Finished)) {
            return ControlFlow::Continue(());
        }
        let can_lead = state.count_free_relay_bytes() > 0;
        if can_lead && !is_leading && !phases.is_empty() {
            let claimed_ms = self
                .download
                .lead
                .filter(|(phase, _)| *phase == Phase::Claimed)
                .map_or(now_ms, |(_, since_ms)| since_ms);
            self.set_lead(Some(Phase::Claimed), claimed_ms);
            let has_all =
                self.relay || phases.iter().all(|phase| phase.is_some_and(|phase| phase < Phase::Finished));
            let delay_ms = if has_all { CLAIM_DELAY_MS } else { INCOMPLETE_CLAIM_DELAY_MS };
            self.wait_until(Some(claimed_ms + delay_ms).filter(|deadline_ms| now_ms < *deadline_ms))?;
        }
        let is_urgent = !stage.is_relay() || matches!(stage, Stage::Unarchived | Stage::LocalPeers);
        let phase = if is_urgent { Phase::Urgent } else { Phase::Relaying };
        self.set_lead(
            can_lead.then_some(phase.max(self.download.lead.map_or(phase, |(phase, _)| phase))),
            now_ms,
        );
        ControlFlow::Continue(())
    }

    pub(super) fn set_lead(&mut self, phase: Option<Phase>, now_ms: u64) {
        if self.download.lead.map(|(phase, _)| phase) != phase {
            self.download.lead = phase.map(|phase| (phase, now_ms));
            self.registration.update_link(|link| link.phase = phase);
        }
    }
}
