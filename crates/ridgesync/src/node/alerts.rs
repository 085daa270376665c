//! Sending, acknowledging and following alerts.

use std::collections::VecDeque;
use std::sync::Arc;

use ridgesync_core::{AlertError, AlertId, AlertInfo, BoardId};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::Node;
use crate::Result;
use crate::changes::PublishedState;
use crate::restricted::{AlertPosition, BoardAccess, WriteGuard};

impl Node {
    /// Sends `text` to the holders of `boards`, which must be active or joining, and returns after the disk sync. A
    /// repeated `request_id` returns the first alert and writes nothing.
    pub async fn send_alert(
        &self,
        boards: Vec<BoardId>,
        text: impl Into<String>,
        request_id: Option<String>,
    ) -> Result<AlertId> {
        let (text, name, is_refused) =
            (text.into(), self.info().name.clone(), self.host().own_revocation.is_recorded());
        let access = self.0.access.clone();
        let write = self.writer().write_once(request_id.clone(), move |context| {
            let (replica, request_id) = (context.replica, request_id.as_deref());
            if is_refused && request_id.map(|id| replica.find_request(id)).transpose()?.flatten().is_none() {
                return Err(AlertError::DeviceRevoked.into());
            }
            let text = WriteGuard::new(&access, replica, request_id)?.seal_alert(&boards, &text)?;
            replica.send_alert(&boards, &text, request_id, &name, context.now)
        });
        write.await
    }

    /// Records that this device's user has seen the alert `id`, and returns after the disk sync.
    pub async fn acknowledge_alert(&self, id: AlertId) -> Result<()> {
        if self.0.access.present_text_only(self.get_stored_view()).is_alert_hidden(id) {
            return Err(ridgesync_core::ReplicaError::from(AlertError::NotFound(id)).into());
        }
        let name = self.info().name.clone();
        self.writer().write(move |context| context.replica.acknowledge_alert(id, &name, context.now)).await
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

/// Returns each listed alert once, and again whenever it has changed. A slow reader gets fewer versions of an alert,
/// and misses none that is still listed.
pub struct AlertSubscription {
    published_states: watch::Receiver<PublishedState>,
    shutdown: CancellationToken,
    access: Arc<BoardAccess>,
    position: AlertPosition,
    pending: VecDeque<AlertInfo>,
}

impl AlertSubscription {
    /// Waits for the next new or changed alert. Returns `None` after shutdown. Cancel-safe.
    pub async fn next_alert(&mut self) -> Option<AlertInfo> {
        while self.pending.is_empty() {
            self.shutdown.run_until_cancelled(self.published_states.changed()).await?.ok()?;
            let view = self.published_states.borrow_and_update().view.clone();
            self.pending = self.access.list_changed_alerts(view, &mut self.position).into();
        }
        self.pending.pop_front()
    }
}
