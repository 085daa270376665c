//! A session's part in the [backoff of repairs](crate::Delivery::RepairBackoff).

use super::channel::{Channel, Inputs};
use super::lifecycle::Lifecycle;
use super::wire::Message;
use crate::Delivery;

#[derive(Default)]
pub struct BackoffControl {
    /// Whether this side has sent `OtherSessions`.
    has_reported_sessions: bool,
    /// Whether the peer has sent `OtherSessions`.
    pub has_peer_other_sessions: bool,
    /// The state in which the meeting has last waited for a backoff, and the latest end of that backoff.
    awaited: Option<(Lifecycle, u64)>,
}

impl BackoffControl {
    /// Sends `OtherSessions` once it holds.
    pub fn poll_report(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let is_due = !self.has_reported_sessions
            && channel.link.local_link_count > 1
            && !channel.link.is_uplink()
            && !inputs.config.is_peer_archive;
        if is_due {
            self.has_reported_sessions = true;
            channel.send(Message::OtherSessions);
        }
    }

    /// Tells the replica whether the repairs for the deliveries from `first_index` on may wait.
    pub fn observe_deliveries(&self, first_index: usize, inputs: &Inputs<'_>, channel: &mut Channel) {
        let may_cause_repair = |delivery: &Delivery| {
            matches!(
                delivery,
                Delivery::Entries(_) | Delivery::NeededEntries(_) | Delivery::Cut(_) | Delivery::Download(..)
            )
        };
        let is_enabled = self.allows_backoff(inputs, channel);
        if (is_enabled || inputs.state.repairs().backoff_end_ms().is_some())
            && channel.deliveries[first_index..].iter().any(may_cause_repair)
        {
            channel.deliveries.push(Delivery::RepairBackoff(is_enabled));
        }
    }

    /// Whether the meeting must stay in its state, because the replica delays a step or a repair. Call it only when nothing
    /// else keeps the meeting there. It waits for one backoff in each state, so steady conflicts do not keep it incomplete.
    pub fn poll_backoff(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        let (Lifecycle::CatchingUp | Lifecycle::Current, Some(end_ms)) =
            (channel.lifecycle, inputs.state.repairs().backoff_end_ms())
        else {
            return false;
        };
        self.awaited.take_if(|(lifecycle, _)| *lifecycle != channel.lifecycle);
        if self.awaited.get_or_insert((channel.lifecycle, end_ms)).1 != end_ms {
            return false;
        }
        if !self.allows_backoff(inputs, channel) || !channel.wait_until(end_ms, inputs.now) {
            channel.deliveries.push(Delivery::RepairBackoff(false));
        }
        true
    }

    /// Whether another tablet's repair can arrive in this session within a backoff. An archive's arrives with its conflict.
    fn allows_backoff(&self, Inputs { state, config, .. }: &Inputs<'_>, channel: &Channel) -> bool {
        (config.is_live || self.has_peer_other_sessions)
            && state.role().is_tablet()
            && !config.is_peer_archive
            && !channel.link.is_uplink()
    }
}
