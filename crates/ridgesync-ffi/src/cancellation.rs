//! Ends a blocking call from another thread.

use std::sync::Arc;
use std::time::Duration;

use tokio_util::sync::CancellationToken;

use crate::node::Node;
use crate::types::RidgesyncError;

/// Once cancelled, it makes each running or later call that is given it fail with `cancelled`.
#[derive(Default, uniffi::Object)]
pub struct Cancellation(CancellationToken);

#[uniffi::export]
impl Cancellation {
    /// Creates one that is not cancelled.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns at once. A meeting ends, and what has arrived stays saved. A subscription keeps its position.
    pub fn cancel(&self) {
        self.0.cancel();
    }
}

/// Never returns if `cancellation` is `None`.
pub(crate) async fn wait_for_cancellation(cancellation: Option<Arc<Cancellation>>) {
    match cancellation {
        Some(cancellation) => cancellation.0.cancelled().await,
        None => std::future::pending().await,
    }
}

impl Node {
    /// Blocks until `event`, which must be cancel-safe. Returns `None` after `timeout_ms`.
    pub(crate) fn wait_for_event<T>(
        &self,
        event: impl Future<Output = Result<T, RidgesyncError>>,
        timeout_ms: u64,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Option<T>, RidgesyncError> {
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                () = wait_for_cancellation(cancellation) => Err(RidgesyncError::new("cancelled", "the wait was cancelled")),
                result = tokio::time::timeout(Duration::from_millis(timeout_ms), event) => result.ok().transpose(),
            }
        })
    }
}
