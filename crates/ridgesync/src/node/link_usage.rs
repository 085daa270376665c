//! The node's record of bytes per link, and the task that saves it.

use std::sync::Arc;
use std::time::Duration;

use super::{Network, Node};
use crate::links::{LinkDay, MAX_LINK_DAY_COUNT};
use crate::{Error, Result};

/// The longest time for which the bytes of an open session are not saved.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// The shortest time between two saves.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// The bytes of each link on the last `day_count` UTC days, the latest first. Days without traffic are omitted.
    pub async fn list_link_days(&self, day_count: u64) -> Result<Vec<LinkDay>> {
        if !(1..=MAX_LINK_DAY_COUNT).contains(&day_count) {
            let message = format!("day_count {day_count} is not between 1 and {MAX_LINK_DAY_COUNT}");
            return Err(Error::InvalidArgument(message));
        }
        let host = self.0.network.host.clone();
        let read = move || host.links.list_days(day_count, host.clock.now().wall_s);
        let result = self.0.network.runtime.spawn_blocking(read).await.map_err(|_| Error::Panicked)?;
        result.map_err(|cause| Error::Io { action: "read the bytes per link".into(), cause })
    }
}

/// Saves when a session begins or ends, and once per [`SAVE_INTERVAL`] while bytes flow. An idle node does not wake.
pub(super) async fn save_link_usage(network: Arc<Network>) {
    let mut sessions = network.host.registry.watch_sessions();
    loop {
        network.host.links.changes.notified().await;
        let _ = tokio::time::timeout(SAVE_INTERVAL, sessions.changed()).await;
        let host = network.host.clone();
        let _ = network.host.tasks.spawn_blocking(move || host.links.save()).await;
        tokio::time::sleep(MIN_SAVE_INTERVAL).await;
    }
}
