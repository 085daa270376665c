//! Sends, acknowledges, stores and expires alerts.

use super::requests::index_request;
use super::staging::Staging;
use super::{Replica, RequestOutcome};
use crate::alerts::{
    AlertBatch, AlertChange, AlertDelivery, AlertEvent, AlertLog, Capacity, Content, MAX_UNARCHIVED_COUNT,
    Thread,
};
use crate::entry::RequestHash;
use crate::error::check_limit;
use crate::items::select_repeated_part;
use crate::store::{Store, StoreError};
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
        let (device, request_hash) =
            (self.staging.state.device(), request_id.map(|id| RequestHash::new(id).0));
        // A retry on a restored disk gets the first id, also if the first alert has not returned yet.
        let nonce = request_id
            .map(|request_id| compute_hash(&(request_id, &boards, select_repeated_part(text.as_bytes()))));
        let id = AlertId::new(device, nonce.unwrap_or_else(|| self.staging.author.draw_random()));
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
        let mut latest_rank = 0;
        for thread in log.list_threads(0).rev() {
            let rank = thread.content().map_or(0, |content| content.get_rank());
            if rank > latest_rank && state.is_alert_listed(thread, &scope) {
                latest_rank = rank;
            }
        }
        let clock_s = self.staging.state.read_alert_clock(now);
        if let retry_after_s @ 1.. = self.staging.state.alerts().get_send_delay_s(clock_s) {
            return Err(AlertError::RateExceeded { retry_after_s }.into());
        }
        let rank_offset = latest_rank.saturating_add(1).saturating_sub(now.wall_s);
        let content = Content { sent_at_s: now.wall_s, rank_offset, request_hash, boards, text: text.into() };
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

/// Removes the threads whose lifetime has ended.
pub fn expire_alerts(staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
    let (clock_s, log) = (staging.state.read_alert_clock(now), staging.state.alerts());
    if log.is_empty() || clock_s < log.clock_s() + staging.state.settings().tuning.alerts.clock_interval_s {
        return Ok(());
    }
    change_alerts(staging, AlertChange::Removed(log.list_expired(clock_s)), clock_s)
}

/// Stages what the log lacks of its second copy.
pub fn recover_alerts(
    staging: &mut Staging<impl Store>,
    copy: &AlertLog,
    now: Time,
) -> Result<(), StoreError> {
    if copy.clock_s() > staging.state.alerts().clock_s() {
        change_alerts(staging, AlertChange::None, copy.clock_s())?;
    }
    let batches = copy.list_recovered_batches(staging.state.alerts());
    batches.into_iter().try_for_each(|batch| merge_alerts(staging, batch, AlertChange::Merged, now))
}

fn merge_alerts(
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
    for (id, hash) in news.list_requests(device) {
        index_request(staging, RequestHash(hash), RequestOutcome::AlertSent { id })?;
    }
    let clock_s = staging.state.read_alert_clock(now);
    change_alerts(staging, create_change(news), clock_s)?;
    let (log, capacity) =
        (staging.state.alerts(), if is_archive { Capacity::ARCHIVE } else { Capacity::TABLET });
    if !log.exceeds_capacity(capacity) {
        return Ok(());
    }
    let excess = log.list_excess(capacity, device, &staging.state.get_own_alert_scope());
    change_alerts(staging, AlertChange::Removed(excess), clock_s)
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
