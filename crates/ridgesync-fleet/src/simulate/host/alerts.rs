//! A user who sends and acknowledges alerts, and what the check of their delivery observes.

use std::collections::BTreeSet;

use ridgesync_core::{BoardId, ReplicaError};

use super::Host;
use crate::simulate::alert_check::{AlertRecord, CompletedSession, Observation};
use crate::simulate::contact::Contact;
use crate::simulate::lock;
use crate::simulate::time::Micros;

/// A link of at least this rate and at most this latency is never measured as an uplink.
const MIN_LOCAL_BYTES_PER_S: f64 = 1e6;
const MAX_LOCAL_LATENCY: Micros = 50_000;

/// What a session's device had when the session began.
pub struct SessionStart {
    at: Micros,
    replica_set: BTreeSet<usize>,
}

impl Host<'_> {
    /// Sends an alert on the first board of the transaction with `event_index`, if the seed selects that.
    pub fn send_alert(&mut self, event_index: usize, board: usize) {
        let interval = self.environment.options.alert_interval;
        if interval == 0
            || !self.environment.derive_seed((event_index, u64::MAX - 1)).is_multiple_of(interval)
        {
            return;
        }
        let (name, board) = (self.id.0.to_string(), self.environment.board_ids[board]);
        let text = format!("Evacuate to drop point {event_index}. The fire has crossed the ridge road.");
        let result = self.write(|replica, now| match replica.send_alert(&[board], &text, None, &name, now) {
            Err(ReplicaError::Store(error)) => Err(error),
            result => Ok(result.ok()),
        });
        let Some((id, changes)) = result else { return };
        self.record_changes(changes);
        id.into_iter().for_each(|id| self.observe_alerts(Observation::Sent(id, board)));
    }

    /// Acknowledges about half of the alerts that wait for it.
    pub fn acknowledge_alerts(&mut self) {
        let (name, (alerts, _)) = (self.id.0.to_string(), self.replica.view().find_alerts(true, usize::MAX));
        for (index, alert) in alerts.iter().enumerate() {
            let is_stored = self.environment.derive_seed((index + self.index, self.now)).is_multiple_of(2)
                && self.write_and_record(|replica, now| {
                    match replica.acknowledge_alert(alert.id, &name, now) {
                        Err(ReplicaError::Store(error)) => Err(error),
                        Err(error) => panic!("the acknowledgement of a listed alert was refused: {error}"),
                        Ok(()) => Ok(()),
                    }
                });
            if is_stored {
                self.observe_alerts(Observation::Acknowledged((alert.id, Some(name.clone()))));
            }
        }
    }

    /// `None` if the simulation has no alerts.
    pub fn describe_session_start(&self) -> Option<SessionStart> {
        let create_start = || SessionStart { at: self.now, replica_set: self.replica_set.clone() };
        (self.environment.options.alert_interval > 0).then(create_start)
    }

    /// Records what the device lists now that its session with `peer` is complete.
    pub fn observe_completion(&self, start: SessionStart, peer: usize, contact: &Contact) {
        let (environment, mut listed) = (self.environment, BTreeSet::<AlertRecord>::new());
        for alert in self.replica.view().list_alerts() {
            listed.extend(
                alert.acknowledged_by.into_iter().map(Some).chain([None]).map(|name| (alert.id, name)),
            );
        }
        let link = &environment.scenario.links[contact.link];
        let boards = start.replica_set.intersection(&self.replica_set);
        let boards: BTreeSet<BoardId> = boards.map(|&board| environment.board_ids[board]).collect();
        self.observe_alerts(Observation::Completed(Box::new(CompletedSession {
            device: self.id,
            peer,
            // The peer's session can have begun one trip earlier.
            start: start.at.saturating_sub(2 * contact.latency),
            is_local: !link.metered
                && link.bytes_per_s >= MIN_LOCAL_BYTES_PER_S
                && contact.latency <= MAX_LOCAL_LATENCY,
            boards,
            listed,
        })));
    }

    pub fn observe_alerts(&self, observation: Observation) {
        if self.environment.options.alert_interval > 0 {
            lock(&self.environment.alert_observations).push((self.now, self.index, observation));
        }
    }
}
