//! Blocking wrappers for alerts.

use std::sync::Arc;

use ridgesync_core::{AlertId, AlertInfo, BoardId, DeviceId};
use tokio::sync::Mutex;

use crate::cancellation::Cancellation;
use crate::node::Node;
use crate::types::RidgesyncError;

/// An alert that was sent on this device, or names one of its active or joining boards.
#[uniffi::remote(Record)]
pub struct AlertInfo {
    /// The fleet-unique id.
    pub id: AlertId,
    /// The boards whose holders get it.
    pub boards: Vec<BoardId>,
    /// Plain text.
    pub text: String,
    /// The name of the sender.
    pub device_name: String,
    /// The sender's clock, in Unix seconds. It can be wrong.
    pub sent_at_s: u64,
    /// The names of the devices whose acknowledgements have arrived and that are not revoked, sorted.
    pub acknowledged_by: Vec<String>,
    /// The same for the revoked devices. A replacement with such a name may not have seen the alert.
    pub acknowledged_by_revoked: Vec<String>,
    /// Whether this device has sent it.
    pub is_own: bool,
    /// Whether this device has acknowledged it.
    pub is_acknowledged: bool,
    /// Whether an archive is known to store it.
    pub is_archived: bool,
    /// Whether the sender has been revoked, before or after it sent the alert.
    pub is_sender_revoked: bool,
    /// Only for a subscription: the device no longer lists the alert, so it cannot be acknowledged.
    pub is_removed: bool,
    /// The index of the sender, since names need not be unique.
    pub device: DeviceId,
    /// The indexes of the devices in `acknowledged_by`, in the same order.
    pub acknowledged_by_devices: Vec<DeviceId>,
}

#[uniffi::export]
impl Node {
    /// Sends `text` to the holders of `boards`, ahead of transactions, and returns after it is synced to disk. A repeated
    /// `request_id` writes nothing. It returns the first alert, or fails if that has other `boards` or `text`.
    #[uniffi::method(default(request_id = None))]
    pub fn send_alert(
        &self,
        boards: Vec<BoardId>,
        text: String,
        request_id: Option<String>,
    ) -> Result<AlertId, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.send_alert(boards, text, request_id))?)
    }

    /// Lists the alerts that were sent here or name an active or joining board, oldest first.
    pub fn list_alerts(&self) -> Vec<AlertInfo> {
        self.node.list_alerts()
    }

    /// Records that this device's user has seen the alert `id`.
    pub fn acknowledge_alert(&self, id: AlertId) -> Result<(), RidgesyncError> {
        Ok(self.runtime.block_on(self.node.acknowledge_alert(id))?)
    }

    /// Follows the alerts, starting with those of `list_alerts`.
    pub fn subscribe_to_alerts(self: Arc<Self>) -> AlertSubscription {
        AlertSubscription { subscription: Mutex::new(self.node.subscribe_to_alerts()), node: self }
    }
}

/// Returns each listed alert once, again whenever it has changed, and with `is_removed` once it is no longer listed.
#[derive(uniffi::Object)]
pub struct AlertSubscription {
    subscription: Mutex<ridgesync::AlertSubscription>,
    node: Arc<Node>,
}

#[uniffi::export]
impl AlertSubscription {
    /// Waits for the next new, changed or removed alert, and returns null after `timeout_ms`. Fails with `shutting_down` after
    /// the node has shut down.
    #[uniffi::method(default(cancellation = None))]
    pub fn wait_for_alert(
        &self,
        timeout_ms: u64,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Option<AlertInfo>, RidgesyncError> {
        let receive_alert = async {
            Ok(self.subscription.lock().await.next_alert().await.ok_or(ridgesync::Error::ShutDown)?)
        };
        self.node.wait_for_event(receive_alert, timeout_ms, cancellation)
    }
}
