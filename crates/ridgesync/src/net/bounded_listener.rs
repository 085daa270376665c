//! A listening socket with a bound on the connections that have not authenticated.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// The pause after `accept` fails, which it does when the process has no descriptors left.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// At the bound, a new connection ends the oldest, so idle connections cannot keep real clients out.
pub(crate) struct BoundedListener {
    listener: TcpListener,
    unauthenticated: VecDeque<JoinHandle<()>>,
    max_unauthenticated_count: usize,
}

impl BoundedListener {
    pub(crate) fn new(listener: TcpListener, max_unauthenticated_count: usize) -> Self {
        Self { listener, unauthenticated: VecDeque::new(), max_unauthenticated_count }
    }

    /// Waits for a connection. Calls `count_eviction` for each older one that it ends. Cancel-safe.
    pub(crate) async fn accept(&mut self, count_eviction: impl Fn()) -> (TcpStream, SocketAddr) {
        loop {
            let accepted = self.listener.accept().await;
            self.unauthenticated.retain(|task| !task.is_finished());
            if (accepted.is_err() || self.unauthenticated.len() >= self.max_unauthenticated_count)
                && let Some(oldest) = self.unauthenticated.pop_front()
            {
                oldest.abort();
                count_eviction();
            }
            match accepted {
                Ok(connection) => return connection,
                Err(error) => tracing::debug!(%error, "cannot accept a connection"),
            }
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }

    /// `task` owns a connection until that has authenticated, and then finishes.
    pub(crate) fn track_authentication(&mut self, task: JoinHandle<()>) {
        self.unauthenticated.push_back(task);
    }
}
