//! The alerts that a device's users see.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::alerts::{AlertId, AlertLog, RankScope, Thread};
use crate::{BoardId, BoardSet, DeviceId, Scope, View};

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
    /// Its index, since names need not be unique.
    #[serde(default)]
    pub device: DeviceId,
    /// The sender's clock, in Unix seconds. It can be wrong.
    pub sent_at_s: u64,
    /// The names of the devices whose acknowledgements have arrived and that are not revoked, sorted.
    pub acknowledged_by: Vec<String>,
    /// Their indexes, in the same order.
    #[serde(default)]
    pub acknowledged_by_devices: Vec<DeviceId>,
    /// The same for the revoked devices. A replacement with such a name may not have seen the alert.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub acknowledged_by_revoked: Vec<String>,
    /// Whether this device has sent it.
    pub is_own: bool,
    /// Whether this device has acknowledged it.
    pub is_acknowledged: bool,
    /// Whether an archive is known to store it.
    pub is_archived: bool,
    /// Whether the sender has been revoked, before or after it sent the alert.
    pub is_sender_revoked: bool,
    /// Only for a follower: the device no longer lists the alert, so it cannot be acknowledged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
}

/// Names the alerts of one [`View`], without keeping its boards in memory. The default precedes all alerts.
#[derive(Clone, Debug, Default)]
pub struct AlertCursor {
    log: AlertLog,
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
        let threads = self.sort_threads(
            &scope,
            threads.filter(|thread| {
                state.is_alert_listed(thread, &scope)
                    && !self.is_alert_withheld(thread)
                    && !(is_unacknowledged && state.is_alert_seen(thread))
            }),
        );
        let latest = &threads[threads.len().saturating_sub(limit)..];
        (latest.iter().filter_map(|thread| self.describe_alert(thread)).collect(), threads.len())
    }

    /// The alerts that are no longer listed since `cursor`, with `is_removed`, and then those of [`View::list_alerts`] that are new
    /// or may have changed. It advances `cursor`.
    pub fn list_changed_alerts(&self, cursor: &mut AlertCursor) -> Vec<AlertInfo> {
        let (state, log, scope) = (&self.0, self.0.alerts(), self.0.get_listed_alert_scope());
        let revoked_devices =
            self.notices().filter_map(|signed| signed.notice.get_revoked_devices()).collect();
        let next = AlertCursor { log: log.clone(), scope: Some(scope.clone()), revoked_devices };
        let previous = std::mem::replace(cursor, next);
        let position =
            Some(previous.log.get_end()).filter(|end| log.has_prefix(*end)).unwrap_or_default().position;
        let was_listed = |thread: &Thread| {
            previous.scope.as_ref().is_some_and(|scope| state.is_alert_listed(thread, scope))
        };
        let is_newly_revoked = |device: DeviceId| {
            self.is_revoked(device)
                && !previous.revoked_devices.iter().any(|devices| devices.contains(&device))
        };
        let has_new_revocations = previous.revoked_devices != cursor.revoked_devices;
        let has_changed = |thread: &Thread| {
            let mut authors = thread
                .list_records(0)
                .iter()
                .map(|record| record.acknowledger.unwrap_or(thread.id().sender()));
            !thread.list_records(position).is_empty()
                || !was_listed(thread)
                || has_new_revocations && authors.any(is_newly_revoked)
        };
        let is_same_scope = previous.scope == cursor.scope;
        let threads = log.list_threads(if is_same_scope && !has_new_revocations { position } else { 0 });
        let changed = threads.filter(|thread| state.is_alert_listed(thread, &scope) && has_changed(thread));

        let added_count = log
            .list_threads(position)
            .filter(|thread| previous.log.get_thread(thread.id()).is_none())
            .count();
        let has_all_threads =
            position > 0 && previous.log.count_threads() + added_count == log.count_threads();
        let is_removed = |thread: &&Thread| {
            was_listed(thread)
                && log.get_thread(thread.id()).is_none_or(|thread| !state.is_alert_listed(thread, &scope))
        };
        let earlier = previous.log.list_threads(if is_same_scope && has_all_threads { u32::MAX } else { 0 });
        let removed = earlier.filter(is_removed).filter_map(|thread| self.describe_alert(thread));
        let changed =
            self.sort_threads(&scope, changed).into_iter().filter_map(|thread| self.describe_alert(thread));
        removed.map(|alert| AlertInfo { is_removed: true, ..alert }).chain(changed).collect()
    }

    /// Whether the alert `id`, which `request_id` has sent, is known to have these `boards` and this `text`.
    /// `is_sealed_text` tells whether a stored text is `text` in its sealed form.
    pub fn has_alert_content(
        &self,
        id: AlertId,
        request_id: &str,
        boards: &[BoardId],
        text: &str,
        is_sealed_text: impl Fn(&str) -> bool,
    ) -> bool {
        let boards = BoardSet::from_iter(boards.iter().copied());
        let content = self.0.alerts().get_thread(id).and_then(Thread::content);
        // Only the id remains of a removed alert, and that of a restricted board derives from its sealed text.
        id == AlertId::from_request(id.sender(), request_id, &boards, text)
            || content.is_some_and(|content| {
                content.boards == boards && (*content.text == *text || is_sealed_text(&content.text))
            })
    }

    /// The number of this device's alerts that no archive is known to store.
    pub fn count_unarchived_alerts(&self) -> u64 {
        count_unarchived(self.0.alerts().list_sent_threads(self.0.device()), None)
    }

    /// The same for the alerts of other devices that this tablet stores, on any board.
    pub fn count_undelivered_alerts(&self) -> u64 {
        let threads = self.0.alerts().list_threads(0).take_while(|_| !self.0.role().is_archive());
        count_unarchived(threads.filter(|thread| thread.id().sender() != self.0.device()), None)
    }

    /// The same for this device's acknowledgements.
    pub fn count_unarchived_acknowledgements(&self) -> u64 {
        let threads = self.0.alerts().list_threads(0).take_while(|_| !self.0.role().is_archive());
        count_unarchived(threads, Some(self.0.device()))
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
        let list_acknowledgers = |is_revoked: bool| -> (Vec<_>, Vec<_>) {
            let devices = acknowledgers.clone().filter(|device| self.is_revoked(*device) == is_revoked);
            let mut named = Vec::from_iter(devices.map(|device| (describe_device(log, device), device)));
            named.sort_unstable();
            named.into_iter().unzip()
        };
        let (acknowledged_by, acknowledged_by_devices) = list_acknowledgers(false);
        Some(AlertInfo {
            id: thread.id(),
            boards: content.boards.iter().collect(),
            text: self.present_text(&content.text)?,
            device_name: describe_device(log, sender),
            device: sender,
            sent_at_s: content.sent_at_s,
            acknowledged_by,
            acknowledged_by_devices,
            acknowledged_by_revoked: list_acknowledgers(true).0,
            is_own: sender == self.0.device(),
            is_acknowledged: thread.find_record(Some(self.0.device())).is_some(),
            is_archived: thread.find_record(None)?.archive.is_some(),
            is_sender_revoked: self.is_revoked(sender),
            is_removed: false,
        })
    }

    /// `scope` is the listed one.
    fn sort_threads<'a>(&self, scope: &Scope, threads: impl Iterator<Item = &'a Thread>) -> Vec<&'a Thread> {
        let (log, mut threads) = (self.0.alerts(), Vec::from_iter(threads));
        if !threads.iter().any(|thread| thread.content().is_some_and(|content| content.has_bounds())) {
            threads.sort_by_key(|thread| (thread.content().map(|content| content.get_tick()), thread.id()));
            return threads;
        }
        let own_boards = collect_boards(log.list_sent_threads(self.0.device()));
        let mut rank_scope = RankScope::new(scope.union(&Scope::Only(own_boards)));
        // These come from the whole log, so that a filter does not change the order.
        let (mut postdated, mut trusted) = (Vec::new(), Vec::new());
        for thread in log.list_threads(0) {
            if thread.is_postdated() {
                postdated.extend(thread.content().map(Arc::as_ref));
            } else if self.0.is_alert_listed(thread, scope) {
                trusted.extend(thread.content().map(|content| (content.as_ref(), log.get_age_s(thread))));
            }
        }
        rank_scope.exclude_conflicting_dates(&postdated, &trusted);
        threads.sort_by_cached_key(|thread| {
            (thread.content().map(|content| content.compute_rank(&rank_scope)), thread.id())
        });
        threads
    }
}

/// Counts the records of `acknowledger`, or with `None` the alerts.
fn count_unarchived<'a>(threads: impl Iterator<Item = &'a Thread>, acknowledger: Option<DeviceId>) -> u64 {
    threads
        .filter_map(|thread| thread.find_record(acknowledger))
        .filter(|record| record.archive.is_none())
        .count() as u64
}

fn collect_boards<'a>(threads: impl Iterator<Item = &'a Thread>) -> BoardSet {
    BoardSet::from_ranges(
        threads.filter_map(Thread::content).flat_map(|content| content.boards.ranges()).copied(),
    )
}

/// Only a batch that did not fit on a full disk can leave a device without its name.
fn describe_device(log: &AlertLog, device: DeviceId) -> String {
    log.get_name(device).map_or_else(|| format!("device {}", device.0), |name| name.to_string())
}
