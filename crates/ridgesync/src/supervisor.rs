//! What a panic in a task does to the node.
//!
//! One that concerns a single connection ends only that connection. One in a task that runs for the life of the node stops
//! the node, as one in the writer does, since nothing would accept, dial or wake readers in that task's place.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::FutureExt;
use tokio_util::sync::CancellationToken;

use crate::{Error, Result};

/// Stops the node if a task panics. Clones share their state.
#[derive(Clone)]
pub(crate) struct Supervisor {
    shutdown: CancellationToken,
    has_unreported_panic: Arc<AtomicBool>,
}

impl Supervisor {
    pub(crate) fn new(shutdown: CancellationToken) -> Self {
        Self { shutdown, has_unreported_panic: Arc::default() }
    }

    /// Runs `task` until `cancellation` is cancelled.
    pub(crate) async fn run_task(self, cancellation: CancellationToken, task: impl Future<Output = ()>) {
        if catch_panic(cancellation.run_until_cancelled(task)).await.is_none() {
            tracing::error!("a task of the node panicked, so the node stops");
            self.has_unreported_panic.store(true, Ordering::SeqCst);
            self.shutdown.cancel();
        }
    }

    /// Fails if a task has panicked since the last call.
    pub(crate) fn check_tasks(&self) -> Result<()> {
        if self.has_unreported_panic.swap(false, Ordering::SeqCst) { Err(Error::Panicked) } else { Ok(()) }
    }
}

/// Returns `None` if `future` panics. The panic hook has then logged it.
pub(crate) fn catch_panic<F: Future>(future: F) -> impl Future<Output = Option<F::Output>> {
    AssertUnwindSafe(future).catch_unwind().map(Result::ok)
}

/// Lets tests make the tasks on their thread panic.
#[cfg(test)]
pub(crate) mod faults {
    use std::cell::Cell;

    thread_local! {
        /// The name of the call of [`pass_fault_point`] that panics next.
        pub(crate) static NEXT_PANIC: Cell<Option<&'static str>> = const { Cell::new(None) };
    }

    pub(crate) fn pass_fault_point(name: &'static str) {
        if NEXT_PANIC.get() == Some(name) {
            NEXT_PANIC.set(None);
            panic!("injected at the fault point {name:?}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::faults::NEXT_PANIC;
    use super::*;
    use crate::{Node, NodeConfig, PeerConfig, enroll_device, init_fleet};

    /// It only keeps a failing test from hanging.
    const TIMEOUT: Duration = Duration::from_secs(120);

    async fn start_nodes(directory: &Path) -> (Node, Node) {
        init_fleet(&directory.join("fleet")).unwrap();
        let start_node = async |name| {
            enroll_device(&directory.join("fleet"), &directory.join(name), name, false).unwrap();
            let (listen_address, config) =
                (([127, 0, 0, 1], 0).into(), NodeConfig::new(directory.join(name)));
            Node::start(NodeConfig { listen_address, is_discovery_enabled: false, ..config }).await.unwrap()
        };
        (start_node("dialer").await, start_node("listener").await)
    }

    #[tokio::test]
    async fn a_live_peer_is_dialed_again_after_a_panic_that_concerns_one_connection() {
        for name in ["handshake", "session"] {
            let directory = tempfile::tempdir().unwrap();
            let (dialer, listener) = start_nodes(directory.path()).await;
            NEXT_PANIC.set(Some(name));
            dialer.add_peer(PeerConfig::new(listener.listen_address().to_string())).unwrap();
            let has_one_session =
                |node: &Node| matches!(&node.list_sessions()[..], [only] if only.is_complete);
            let wait_for_sessions = async {
                while !(has_one_session(&dialer) && has_one_session(&listener)) {
                    sleep(Duration::from_millis(10)).await;
                }
            };
            timeout(TIMEOUT, wait_for_sessions).await.expect(name);
            assert_eq!(NEXT_PANIC.get(), None);
            dialer.shutdown().await.unwrap();
            listener.shutdown().await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_panic_in_the_accepting_task_stops_the_node_and_is_reported_once() {
        let directory = tempfile::tempdir().unwrap();
        let (dialer, listener) = start_nodes(directory.path()).await;
        NEXT_PANIC.set(Some("accept"));
        assert!(dialer.sync(&listener.listen_address().to_string(), false).await.is_err());
        timeout(TIMEOUT, listener.wait_for_shutdown()).await.unwrap();
        assert!(matches!(listener.shutdown().await, Err(Error::Panicked)));
        listener.shutdown().await.unwrap();
        dialer.shutdown().await.unwrap();
    }
}
