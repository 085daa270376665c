//! Sends, acknowledges, stores and expires alerts.

use super::requests::index_request;
use super::staging::Staging;
use super::{Replica, RequestOutcome};
use crate::alerts::{
    AlertBatch, AlertChange, AlertDelivery, AlertEvent, AlertLog, Capacity, Content, Holder,
    MAX_UNARCHIVED_COUNT, Order, Thread,
};
use crate::error::check_limit;
use crate::store::{Store, StoreError};
use crate::types::request_identity::RequestIdentity;
use crate::types::serialization::compute_hash;
use crate::{
    AlertError, AlertId, BoardId, BoardSet, MAX_ALERT_BOARD_COUNT, MAX_ALERT_TEXT_LENGTH, ReplicaError, Time,
};

impl<S: Store> Replica<S> {
    /// Stages an alert for the holders of `boards`, which must be active or joining. `device_name` is this device's name.
    /// A repeated `request_id` returns the first alert and stages nothing.
    pub fn send_alert(
        &mut self,
        boards: &[BoardId],
        text: &str,
        request_id: Option<&str>,
        device_name: &str,
        now: Time,
    ) -> Result<AlertId, ReplicaError> {
        if let Some(request_id) = request_id {
            match self.find_request(request_id)? {
                Some(RequestOutcome::AlertSent { id }) => return Ok(id),
                Some(outcome) => return Err(outcome.into_error(request_id)),
                None => {}
            }
        }
        check_limit("text length", text.len(), MAX_ALERT_TEXT_LENGTH)?;
        let boards: BoardSet = boards.iter().copied().collect();
        check_limit("boards length", boards.len(), MAX_ALERT_BOARD_COUNT)?;
        for (is_missing, message) in [
            (text.trim().is_empty(), "text is empty or only white space: expected a message"),
            (boards.is_empty(), "boards is empty: expected at least one board id"),
        ] {
            if is_missing {
                return Err(ReplicaError::InvalidRequest(message.to_owned()));
            }
        }
        let (device, request) = (self.staging.state.device(), request_id.map(RequestIdentity::new));
        let id = match request_id {
            Some(request_id) => AlertId::from_request(device, request_id, &boards, text),
            None => AlertId::new(device, self.staging.author.draw_random()),
        };
        let (state, log, scope) =
            (&self.staging.state, self.staging.state.alerts(), self.staging.state.get_listed_alert_scope());
        for board in
            boards.iter().filter(|board| !state.joining().contains(*board) || state.hidden().contains(*board))
        {
            state.get_board(board)?;
        }
        if self.staging.view().is_revoked(device) {
            return Err(AlertError::DeviceRevoked.into());
        }
        let is_unarchived =
            |thread: &&Thread| thread.find_record(None).is_some_and(|alert| alert.archive.is_none());
        let unarchived_count = log.list_sent_threads(device).filter(is_unarchived).count() + 1;
        check_limit(
            "count of this device's alerts that no archive has",
            unarchived_count,
            MAX_UNARCHIVED_COUNT,
        )?;
        let listed = log.list_threads(0).filter(|thread| state.is_alert_listed(thread, &scope));
        let listed = Vec::from_iter(listed.filter_map(|thread| Some(&**thread.content()?)));
        let order = Order::follow_alerts(&listed, now.wall_s, &boards);
        let clock_s = self.staging.state.read_alert_clock(now);
        if let retry_after_s @ 1.. = self.staging.state.alerts().get_send_delay_s(clock_s) {
            return Err(AlertError::RateExceeded { retry_after_s }.into());
        }
        let content = Content { sent_at_s: now.wall_s, order, request, boards, text: text.into() };
        let batch = AlertBatch::from_alert(id, content, device_name);
        self.run_staged(|staging, _| merge_alerts(staging, batch, AlertChange::Sent, now))?;
        Ok(id)
    }

    /// Stages that the user of this device, which is named `device_name`, has seen the listed alert `id`. A repeated call
    /// stages nothing.
    pub fn acknowledge_alert(
        &mut self,
        id: AlertId,
        device_name: &str,
        now: Time,
    ) -> Result<(), ReplicaError> {
        let (state, device) = (&self.staging.state, self.staging.state.device());
        let thread = state.alerts().get_thread(id);
        let thread = thread.filter(|thread| state.is_alert_listed(thread, &state.get_listed_alert_scope()));
        if thread.ok_or(AlertError::NotFound(id))?.find_record(Some(device)).is_some() {
            return Ok(());
        }
        let batch = AlertBatch::from_ack(id, device, device_name);
        Ok(self.run_staged(|staging, _| merge_alerts(staging, batch, AlertChange::Merged, now))?)
    }
}

pub fn ingest_alerts(
    staging: &mut Staging<impl Store>,
    AlertDelivery(batch): AlertDelivery,
    now: Time,
) -> Result<(), StoreError> {
    merge_alerts(staging, batch, AlertChange::Merged, now)
}

/// Removes the threads whose lifetime has ended, and those that a recovery has returned beyond the capacity.
pub fn expire_alerts(staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
    evict_alerts(staging)?;
    let (clock_s, log) = (staging.state.read_alert_clock(now), staging.state.alerts());
    // The clock also ends the time for which a left board stays in the scope.
    let is_idle = log.is_empty() && staging.state.collect_left_alert_boards(true).is_empty();
    if is_idle || clock_s < log.clock_s() + staging.state.settings().tuning.alerts.clock_interval_s {
        return Ok(());
    }
    change_alerts(staging, AlertChange::Removed(log.list_expired(clock_s)), clock_s)
}

/// Follows the boards that the staged changes have added to the alert scopes. An archive's position in this log has passed the
/// archived threads that were outside the own scope, so those get new positions. Evicted threads of a newly listed board may return.
pub fn follow_alert_scopes(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let (state, flushed, log) = (&staging.state, staging.flushed(), staging.state.alerts());
    if state.role().is_archive()
        || log.get_end().position == 0
        || [state.active(), state.joining(), state.hidden()]
            == [flushed.active(), flushed.joining(), flushed.hidden()]
    {
        return Ok(());
    }
    let (scope, earlier_scope) = (state.get_own_alert_scope(), flushed.get_own_alert_scope());
    let added_scope = scope.difference(&earlier_scope);
    let was_withheld = |thread: &&Thread| {
        thread.is_in_scope(&added_scope)
            && !thread.is_in_scope(&earlier_scope)
            && thread.id().sender() != state.device()
            && thread.list_records(0).iter().any(|record| record.archive.is_some())
    };
    let renumbered = Vec::from_iter(log.list_threads(0).filter(was_withheld).map(Thread::id));
    let joined_scope = state.get_listed_alert_scope().difference(&flushed.get_listed_alert_scope());
    let readmitted = log.list_evicted(&added_scope.union(&joined_scope));
    if renumbered.is_empty() && readmitted.is_empty() {
        return Ok(());
    }
    let clock_s = log.clock_s();
    change_alerts(staging, AlertChange::ScopeExtended { renumbered, readmitted }, clock_s)
}

/// Stages what the log lacks of its second copy. That has the evicted threads too, but only maintenance evicts them again,
/// since the recovery has yet to restore the replica set.
pub fn recover_alerts(
    staging: &mut Staging<impl Store>,
    copy: &AlertLog,
    now: Time,
) -> Result<(), StoreError> {
    if copy.clock_s() > staging.state.alerts().clock_s() {
        change_alerts(staging, AlertChange::None, copy.clock_s())?;
    }
    let batches = copy.list_recovered_batches(staging.state.alerts());
    batches.into_iter().try_for_each(|batch| insert_alerts(staging, batch, AlertChange::Merged, now))
}

fn merge_alerts(
    staging: &mut Staging<impl Store>,
    batch: AlertBatch,
    create_change: fn(AlertBatch) -> AlertChange,
    now: Time,
) -> Result<(), StoreError> {
    insert_alerts(staging, batch, create_change, now)?;
    evict_alerts(staging)
}

fn insert_alerts(
    staging: &mut Staging<impl Store>,
    batch: AlertBatch,
    create_change: fn(AlertBatch) -> AlertChange,
    now: Time,
) -> Result<(), StoreError> {
    let (device, is_archive) = (staging.state.device(), staging.state.role().is_archive());
    let news =
        staging.state.alerts().select_news(if is_archive { batch.mark_archived(device) } else { batch });
    if news.is_empty() && news.list_named_devices().next().is_none() {
        return Ok(());
    }
    // That includes the alerts which this device has sent from a disk that was since replaced.
    for (id, identity) in news.list_requests(device) {
        index_request(staging, identity, RequestOutcome::AlertSent { id })?;
    }
    let clock_s = staging.state.read_alert_clock(now);
    let postdated = news.list_postdated(now.wall_s);
    change_alerts(staging, create_change(news), clock_s)?;
    if postdated.is_empty() {
        Ok(())
    } else {
        change_alerts(staging, AlertChange::Postdated(postdated), clock_s)
    }
}

fn evict_alerts(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let (state, log, is_archive) =
        (&staging.state, staging.state.alerts(), staging.state.role().is_archive());
    let capacity = Capacity::new(state.settings().tuning.max_alert_count, is_archive);
    if !log.exceeds_capacity(capacity) {
        return Ok(());
    }
    let (own_scope, listed_scope) = (state.get_own_alert_scope(), state.get_listed_alert_scope());
    let excess =
        log.list_excess(capacity, &Holder { device: state.device(), is_archive, own_scope, listed_scope });
    let clock_s = log.clock_s();
    if excess.is_empty() { Ok(()) } else { change_alerts(staging, AlertChange::Removed(excess), clock_s) }
}

fn change_alerts(
    staging: &mut Staging<impl Store>,
    change: AlertChange,
    clock_s: u64,
) -> Result<(), StoreError> {
    // The run 0 is that of a second copy.
    let run = (compute_hash(&(staging.author.seed(), "alerts")) as u32).max(1).to_le_bytes();
    staging.record(AlertEvent { run, clock_s, change })
}
