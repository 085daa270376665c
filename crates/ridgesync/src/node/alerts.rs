//! Sending, acknowledging and following alerts.

use std::collections::VecDeque;
use std::sync::Arc;

use ridgesync_core::{AlertError, AlertId, AlertInfo, BoardId, ReplicaError};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::Node;
use crate::Result;
use crate::changes::PublishedState;
use crate::restricted::{AlertPosition, BoardAccess, WriteGuard};

/// The result of a request to send an alert.
pub(crate) struct SubmittedAlert {
    pub id: AlertId,
    /// Whether the `request_id` has sent `id` before, with other boards or another text.
    pub has_other_content: bool,
}

impl Node {
    /// Sends `text` to the holders of `boards`, which must be active or joining, and returns after the disk sync. A
    /// repeated `request_id` writes nothing. It returns the first alert, or fails if that has other `boards` or `text`.
    pub async fn send_alert(
        &self,
        boards: Vec<BoardId>,
        text: impl Into<String>,
        request_id: Option<String>,
    ) -> Result<AlertId> {
        match self.submit_alert(boards, text.into(), request_id).await? {
            SubmittedAlert { id, has_other_content: false } => Ok(id),
            SubmittedAlert { id, .. } => Err(ReplicaError::from(AlertError::RequestReused(id)).into()),
        }
    }

    /// Like [`Node::send_alert`], but reports other content in its result.
    pub(crate) async fn submit_alert(
        &self,
        boards: Vec<BoardId>,
        text: String,
        request_id: Option<String>,
    ) -> Result<SubmittedAlert> {
        let (name, is_refused) = (self.info().name.clone(), self.host().own_revocation.is_recorded());
        let (access, request) = (self.0.access.clone(), (boards.clone(), text.clone(), request_id.clone()));
        let write = self.writer().write_alert(request_id.clone(), move |context| {
            let (boards, text, request_id) = &request;
            let (replica, request_id) = (context.replica, request_id.as_deref());
            let is_repeated = request_id.map(|id| replica.find_request(id)).transpose()?.flatten().is_some();
            if is_refused && !is_repeated {
                return Err(AlertError::DeviceRevoked.into());
            }
            let text = WriteGuard::new(&access, replica, request_id)?.seal_alert(boards, text)?;
            Ok((replica.send_alert(boards, &text, request_id, &name, context.now)?, is_repeated))
        });
        let (id, is_repeated) = write.await?;
        let has_other_content = request_id.filter(|_| is_repeated).is_some_and(|request_id| {
            let is_sealed_text = |stored: &str| self.0.access.is_sealed_alert(stored, &request_id, &text);
            !self.get_stored_view().has_alert_content(id, &request_id, &boards, &text, is_sealed_text)
        });
        Ok(SubmittedAlert { id, has_other_content })
    }

    /// Records that this device's user has seen the alert `id`, and returns after the disk sync.
    pub async fn acknowledge_alert(&self, id: AlertId) -> Result<()> {
        if self.0.access.present_text_only(self.get_stored_view()).is_alert_hidden(id) {
            return Err(ReplicaError::from(AlertError::NotFound(id)).into());
        }
        let name = self.info().name.clone();
        self.writer()
            .write_alert(None, move |context| context.replica.acknowledge_alert(id, &name, context.now))
            .await
    }

    /// The alerts that were sent here or name an active or joining board, oldest first.
    pub fn list_alerts(&self) -> Vec<AlertInfo> {
        self.0.access.present_text_only(self.get_stored_view()).list_alerts()
    }

    /// Follows the alerts, starting with those of [`Node::list_alerts`].
    pub fn subscribe_to_alerts(&self) -> AlertSubscription {
        let mut published_states = self.writer().publisher.watch_states();
        published_states.mark_changed();
        AlertSubscription {
            published_states,
            shutdown: self.0.network.shutdown.clone(),
            access: self.0.access.clone(),
            position: AlertPosition::default(),
            pending: VecDeque::new(),
        }
    }
}

/// Returns each listed alert once, again whenever it has changed, and with `is_removed` once it is no longer listed. A slow
/// reader gets fewer versions of an alert, and misses none that is still listed.
pub struct AlertSubscription {
    published_states: watch::Receiver<PublishedState>,
    shutdown: CancellationToken,
    access: Arc<BoardAccess>,
    position: AlertPosition,
    pending: VecDeque<AlertInfo>,
}

impl AlertSubscription {
    /// Waits for the next new, changed or removed alert. Returns `None` after shutdown. Cancel-safe.
    pub async fn next_alert(&mut self) -> Option<AlertInfo> {
        while self.pending.is_empty() {
            self.shutdown.run_until_cancelled(self.published_states.changed()).await?.ok()?;
            let view = self.published_states.borrow_and_update().view.clone();
            self.pending = self.access.list_changed_alerts(view, &mut self.position).into();
        }
        self.pending.pop_front()
    }
}
