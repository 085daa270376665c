//! The alerts that a device's users see.

use serde::{Deserialize, Serialize};

use crate::alerts::{AlertId, AlertLog, LogPosition, Thread};

use crate::{BoardId, DeviceId, Scope, View};

/// An alert that was sent on this device, or names one of its active or joining boards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertInfo {
    /// The fleet-unique id.
    pub id: AlertId,
    /// The boards whose holders get it, ascending.
    pub boards: Vec<BoardId>,
    /// Plain text.
    pub text: String,
    /// The name of the sender.
    pub device_name: String,
    /// The sender's clock, in Unix seconds. It can be wrong.
    pub sent_at_s: u64,
    /// The names of the devices whose acknowledgements have arrived, sorted.
    pub acknowledged_by: Vec<String>,
    /// Whether this device has sent it.
    pub is_own: bool,
    /// Whether this device has acknowledged it.
    pub is_acknowledged: bool,
    /// Whether an archive is known to store it.
    pub is_archived: bool,
    /// Whether the sender has been revoked, before or after it sent the alert.
    pub is_sender_revoked: bool,
}

/// Names the alerts of one [`View`], without keeping its state in memory. The default precedes all alerts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AlertCursor {
    end: LogPosition,
    scope: Option<Scope>,
    revoked_devices: Vec<std::ops::RangeInclusive<DeviceId>>,
}

impl View {
    /// The alerts that were sent here or name an active or joining board. Each follows all that its sender had listed,
    /// and they are otherwise in the order of `sent_at_s`.
    pub fn list_alerts(&self) -> Vec<AlertInfo> {
        self.find_alerts(false, usize::MAX).0
    }

    /// The last `limit` of [`View::list_alerts`], and the number of all. With `is_unacknowledged`, it leaves out those that
    /// this device has sent or acknowledged.
    pub fn find_alerts(&self, is_unacknowledged: bool, limit: usize) -> (Vec<AlertInfo>, usize) {
        let (state, scope) = (&self.0, self.0.get_listed_alert_scope());
        let threads = state.alerts().list_threads(0);
        let threads = sort_threads(threads.filter(|thread| {
            state.is_alert_listed(thread, &scope)
                && !self.is_alert_withheld(thread)
                && !(is_unacknowledged && state.is_alert_seen(thread))
        }));
        let latest = &threads[threads.len().saturating_sub(limit)..];
        (latest.iter().filter_map(|thread| self.describe_alert(thread)).collect(), threads.len())
    }

    /// Those of [`View::list_alerts`] that are new or may have changed since `cursor`, which it advances.
    pub fn list_changed_alerts(&self, cursor: &mut AlertCursor) -> Vec<AlertInfo> {
        let (state, log, scope) = (&self.0, self.0.alerts(), self.0.get_listed_alert_scope());
        let revoked_devices =
            self.notices().filter_map(|signed| signed.notice.get_revoked_devices()).collect();
        let next = AlertCursor { end: log.get_end(), scope: Some(scope.clone()), revoked_devices };
        let previous = std::mem::replace(cursor, next);
        let position = if log.has_prefix(previous.end) { previous.end.position } else { 0 };
        let has_changed = |thread: &Thread| {
            let sender = thread.id().sender();
            !thread.list_records(position).is_empty()
                || previous.scope.as_ref().is_none_or(|scope| !state.is_alert_listed(thread, scope))
                || self.is_revoked(sender)
                    && !previous.revoked_devices.iter().any(|devices| devices.contains(&sender))
        };
        let is_same_filter =
            (&previous.scope, &previous.revoked_devices) == (&cursor.scope, &cursor.revoked_devices);
        let threads = log.list_threads(if is_same_filter { position } else { 0 });
        let threads = sort_threads(
            threads.filter(|thread| state.is_alert_listed(thread, &scope) && has_changed(thread)),
        );
        threads.into_iter().filter_map(|thread| self.describe_alert(thread)).collect()
    }

    /// Changes whenever an alert or an acknowledgement arrives, on any board.
    pub fn get_alert_version(&self) -> u32 {
        self.0.alerts().get_end().position
    }

    /// Whether this view's presentation hides the alert `id`.
    pub fn is_alert_hidden(&self, id: AlertId) -> bool {
        self.0.alerts().get_thread(id).is_some_and(|thread| self.is_alert_withheld(thread))
    }

    fn is_alert_withheld(&self, thread: &Thread) -> bool {
        self.1.is_some() && thread.content().is_some_and(|content| self.present_text(&content.text).is_none())
    }

    fn describe_alert(&self, thread: &Thread) -> Option<AlertInfo> {
        let (log, content, sender) = (self.0.alerts(), thread.content()?, thread.id().sender());
        let acknowledgers = thread.list_records(0).iter().filter_map(|record| record.acknowledger);
        let mut acknowledged_by: Vec<_> = acknowledgers.map(|device| describe_device(log, device)).collect();
        acknowledged_by.sort_unstable();
        Some(AlertInfo {
            id: thread.id(),
            boards: content.boards.iter().collect(),
            text: self.present_text(&content.text)?,
            device_name: describe_device(log, sender),
            sent_at_s: content.sent_at_s,
            acknowledged_by,
            is_own: sender == self.0.device(),
            is_acknowledged: thread.find_record(Some(self.0.device())).is_some(),
            is_archived: thread.find_record(None)?.archive.is_some(),
            is_sender_revoked: self.is_revoked(sender),
        })
    }
}

fn sort_threads<'a>(threads: impl Iterator<Item = &'a Thread>) -> Vec<&'a Thread> {
    let mut threads = Vec::from_iter(threads);
    threads.sort_by_key(|thread| (thread.content().map(|content| content.get_rank()), thread.id()));
    threads
}

/// Only a batch that did not fit on a full disk can leave a device without its name.
fn describe_device(log: &AlertLog, device: DeviceId) -> String {
    log.get_name(device).map_or_else(|| format!("device {}", device.0), |name| name.to_string())
}
