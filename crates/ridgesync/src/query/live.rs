//! Runs a [`Follower`] on the views that a node publishes.

use std::sync::Arc;

use ridgesync_core::{ReplicaError, View};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::follower::{Follower, QueryUpdate};
use super::selection::{Query, QueryResult};
use crate::changes::PublishedState;
use crate::config::get_core_count;
use crate::{Error, Result};

/// The most live queries of one node.
pub const MAX_LIVE_QUERY_COUNT: usize = 4096;

/// An update that reads at most this many bytes of slots takes less time than a switch to another thread.
const MAX_INLINE_BYTE_COUNT: usize = 16 << 10;

/// Computes a large update on a blocking thread.
type UpdateTask = JoinHandle<Result<(Follower, Option<QueryUpdate>)>>;

/// Bounds the live queries of one node, and the threads that their scans take from its other work.
pub(crate) struct QueryPermits {
    queries: Arc<Semaphore>,
    threads: Arc<Semaphore>,
}

impl Default for QueryPermits {
    fn default() -> Self {
        let thread_count = (get_core_count() / 2).max(2);
        Self {
            queries: Arc::new(Semaphore::new(MAX_LIVE_QUERY_COUNT)),
            threads: Arc::new(Semaphore::new(thread_count)),
        }
    }
}

/// A query that follows the views of a node. It queues nothing: a reader that pauses delays nobody, and then gets one
/// update for all that it has missed. Meanwhile it keeps the earlier versions of the changed items in memory.
pub struct LiveQuery {
    /// `None` while `task` has it, or after that has failed.
    follower: Option<Follower>,
    task: Option<UpdateTask>,
    published_states: watch::Receiver<PublishedState>,
    shutdown: CancellationToken,
    runtime: Handle,
    threads: Arc<Semaphore>,
    _permit: OwnedSemaphorePermit,
}

impl LiveQuery {
    pub(crate) async fn start(
        query: Query,
        mut published_states: watch::Receiver<PublishedState>,
        permits: &QueryPermits,
        (runtime, shutdown): (Handle, CancellationToken),
    ) -> Result<(QueryResult, Self)> {
        if shutdown.is_cancelled() {
            return Err(Error::ShutDown);
        }
        let _permit =
            permits.queries.clone().try_acquire_owned().map_err(|_| ReplicaError::LimitExceeded {
                parameter: "live query count",
                value: MAX_LIVE_QUERY_COUNT + 1,
                limit: MAX_LIVE_QUERY_COUNT,
            })?;
        let (view, threads) = (published_states.borrow_and_update().view.clone(), permits.threads.clone());
        let scan = run_on_thread(runtime.clone(), threads.clone(), move || Follower::new(&view, &query));
        let (follower, result) = scan.await??;
        let follower = Some(follower);
        Ok((result, Self { follower, task: None, published_states, shutdown, runtime, threads, _permit }))
    }

    /// Waits until the result in the node's latest view differs from the last one, and returns the difference. Fails with
    /// [`Error::ShutDown`] once the node has stopped. Cancel-safe.
    pub async fn next_update(&mut self) -> Result<QueryUpdate> {
        loop {
            let update = match &mut self.task {
                Some(task) => {
                    let outcome = task.await;
                    self.task = None;
                    let (follower, update) = outcome.map_err(|_| Error::ShutDown)??;
                    self.follower = Some(follower);
                    update
                }
                None => {
                    tokio::select! {
                        biased;
                        Ok(()) = self.published_states.changed() => {}
                        () = self.shutdown.cancelled() => return Err(Error::ShutDown),
                    }
                    let view = self.published_states.borrow_and_update().view.clone();
                    self.advance_follower(view)?
                }
            };
            if let Some(update) = update {
                return Ok(update);
            }
        }
    }

    /// Computes a small update at once, and starts `task` for a large one.
    fn advance_follower(&mut self, view: View) -> Result<Option<QueryUpdate>> {
        let mut follower = self.follower.take().ok_or(Error::Panicked)?;
        if let Some(difference) = follower.compare_view(&view, MAX_INLINE_BYTE_COUNT) {
            return Ok(self.follower.insert(follower).advance(&view, difference));
        }
        let advance = move || {
            let difference = follower.compare_view(&view, usize::MAX);
            let update = difference.and_then(|difference| follower.advance(&view, difference));
            (follower, update)
        };
        self.task =
            Some(self.runtime.spawn(run_on_thread(self.runtime.clone(), self.threads.clone(), advance)));
        Ok(None)
    }
}

async fn run_on_thread<T: Send + 'static>(
    runtime: Handle,
    threads: Arc<Semaphore>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let permit = threads.acquire_owned().await;
    let task = runtime.spawn_blocking(move || {
        let _permit = permit;
        work()
    });
    task.await.map_err(|error| if error.is_panic() { Error::Panicked } else { Error::ShutDown })
}
