//! Checks the delivery of alerts and acknowledgements, against a model that floods them along the complete sessions.
//!
//! The model knows nothing of logs, positions or budgets. It lets a record pass only where docs/reference/alerts.md
//! promises that, and then expects it on each device that lists its alert.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::{AlertId, BoardId, DeviceId};

use super::time::{Micros, SECOND, to_seconds};
use crate::scenario::Scenario;

/// Relays carry an alert for four days, and devices keep it for 30. The clocks of logs can lag by minutes.
const RELAYED_AGE: Micros = 95 * 3_600 * SECOND;
const KEPT_AGE: Micros = 29 * 86_400 * SECOND;

/// An alert, or with a device's name its acknowledgement.
pub type AlertRecord = (AlertId, Option<String>);

pub enum Observation {
    Sent(AlertId, BoardId),
    Acknowledged(AlertRecord),
    /// The device has got an older or an empty disk.
    DiskReplaced,
    Completed(Box<CompletedSession>),
}

/// One side of a session, when it has become complete.
pub struct CompletedSession {
    pub device: DeviceId,
    /// The index of the other device.
    pub peer: usize,
    pub start: Micros,
    pub is_local: bool,
    /// The boards that were active or joining throughout.
    pub boards: BTreeSet<BoardId>,
    pub listed: BTreeSet<AlertRecord>,
}

/// The result of [`check_alerts`].
#[derive(Debug, Default)]
pub struct AlertFindings {
    pub violations: Vec<String>,
    /// The records that the model has passed to a device which lists them, and those of them that came from a relay.
    pub delivery_count: usize,
    pub relayed_count: usize,
}

/// Each of `observations` has its time and the index of its device.
pub fn check_alerts(
    scenario: &Scenario,
    mut observations: Vec<(Micros, usize, Observation)>,
) -> AlertFindings {
    observations.sort_by_key(|(at, device, _)| (*at, *device));
    // For each device, since when it must have each record, and whether only as a relay.
    let mut stored = vec![BTreeMap::<AlertRecord, (Micros, bool)>::new(); scenario.devices.len()];
    let (mut alerts, mut written, mut findings) =
        (BTreeMap::new(), BTreeSet::new(), AlertFindings::default());
    // A tablet uploads on an uplink only what no archive is known to have.
    let mut has_one_intact_archive = scenario.devices.iter().filter(|device| device.archive).count() == 1;
    for (at, index, observation) in observations {
        let device = &scenario.devices[index];
        let mut report = |text: String| {
            findings.violations.push(format!("device {index} at {} s: {text}", to_seconds(at)))
        };
        let own_record = match observation {
            Observation::Sent(id, board) => {
                if alerts.insert(id, (board, at)).is_some() {
                    report(format!("alert {id} reuses an id"));
                }
                (id, None)
            }
            Observation::Acknowledged(record) => record,
            Observation::DiskReplaced => {
                has_one_intact_archive &= !device.archive;
                stored[index].clear();
                continue;
            }
            Observation::Completed(session) => {
                let is_listed = |id: AlertId| {
                    device.archive || id.sender() == session.device || session.boards.contains(&alerts[&id].0)
                };
                let (offered, is_peer_archive) =
                    (stored[session.peer].clone(), scenario.devices[session.peer].archive);
                let is_offered = |record: &AlertRecord| {
                    offered.get(record).is_some_and(|(since, _)| *since < session.start)
                };
                for (record, &(_, is_relayed)) in offered.iter().filter(|(record, _)| is_offered(record)) {
                    let is_needed = is_listed(record.0)
                        && is_offered(&(record.0, None))
                        && (!device.archive || is_peer_archive || has_one_intact_archive);
                    let is_carried = session.is_local
                        && device.relay_budget_bytes != Some(0)
                        && at < alerts[&record.0].1 + RELAYED_AGE;
                    if (is_needed || is_carried) && !stored[index].contains_key(record) {
                        stored[index].insert(record.clone(), (at, !is_listed(record.0)));
                        findings.delivery_count += usize::from(is_needed);
                        findings.relayed_count += usize::from(is_needed && is_relayed);
                    }
                }
                let is_expected = |(id, _): &&AlertRecord| {
                    is_listed(*id) && stored[index].contains_key(&(*id, None)) && at < alerts[id].1 + KEPT_AGE
                };
                if let Some(record) =
                    stored[index].keys().filter(is_expected).find(|record| !session.listed.contains(record))
                {
                    report(format!(
                        "{record:?} is missing after a complete session with device {}",
                        session.peer
                    ));
                }
                if let Some(record) = session.listed.difference(&written).next() {
                    report(format!("{record:?} is listed, but no device has written it"));
                }
                continue;
            }
        };
        written.insert(own_record.clone());
        stored[index].insert(own_record, (at, false));
    }
    findings
}
