//! A listening socket with a bound on the connections that have not authenticated.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use super::listener::Listener;

/// The pause while the bound is reached, and after `accept` fails for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// At the bound, a new connection ends the oldest, so idle connections cannot keep real clients out. It waits
/// until the oldest has had `grace_period`, so a burst of real clients loses no connection.
pub(crate) struct BoundedListener {
    listener: Listener,
    unauthenticated: VecDeque<(Instant, JoinHandle<()>)>,
    evicted: Option<JoinHandle<()>>,
    max_unauthenticated_count: usize,
    grace_period: Duration,
}

impl BoundedListener {
    pub(crate) fn new(listener: Listener, max_unauthenticated_count: usize, grace_period: Duration) -> Self {
        Self {
            listener,
            unauthenticated: VecDeque::new(),
            evicted: None,
            max_unauthenticated_count,
            grace_period,
        }
    }

    /// Waits for a connection. Calls `count_eviction` for each older one that it ends. Cancel-safe.
    pub(crate) async fn accept(&mut self, count_eviction: impl Fn()) -> (TcpStream, SocketAddr) {
        loop {
            // An aborted task keeps its descriptor until the runtime has dropped it.
            if let Some(task) = &mut self.evicted {
                let _ = task.await;
                self.evicted = None;
            }
            while self.is_full() && self.unauthenticated[0].0.elapsed() < self.grace_period {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
            let accepted = self.listener.accept().await;
            if (self.is_full() || accepted.is_err())
                && let Some((_, oldest)) = self.unauthenticated.pop_front()
            {
                self.evicted.insert(oldest).abort();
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
        self.unauthenticated.push_back((Instant::now(), task));
    }

    fn is_full(&mut self) -> bool {
        self.unauthenticated.retain(|(_, task)| !task.is_finished());
        self.unauthenticated.len() >= self.max_unauthenticated_count
    }
}
