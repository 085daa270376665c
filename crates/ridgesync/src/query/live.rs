//! The reader's side of a live query.

use std::sync::Arc;

use tokio::task::JoinHandle;

use super::dispatcher::{Dispatcher, Subscriber, TooLarge};
use super::follower::QueryUpdate;
use super::selection::{Query, QueryResult};
use crate::{Error, Result};

/// A query that follows the views of a node. It queues nothing: a reader that pauses delays nobody, and then gets one
/// update for all that it has missed. Meanwhile it keeps the earlier versions of the changed items in memory.
pub struct LiveQuery {
    dispatcher: Arc<Dispatcher>,
    subscriber: Arc<Subscriber>,
    /// Computes a large update on a blocking thread.
    task: Option<JoinHandle<Result<Option<QueryUpdate>>>>,
    /// Whether an update was lost with its task, so that no later one would be valid.
    has_failed: bool,
}

impl LiveQuery {
    pub(crate) async fn start(dispatcher: Arc<Dispatcher>, query: Query) -> Result<(QueryResult, Self)> {
        let (result, subscriber) = dispatcher.subscribe(query).await?;
        Ok((result, Self { dispatcher, subscriber, task: None, has_failed: false }))
    }

    /// Waits until the result in the node's latest view differs from the last one, and returns the difference. Fails with
    /// [`Error::ShutDown`] once the node has stopped. Cancel-safe.
    pub async fn next_update(&mut self) -> Result<QueryUpdate> {
        while !self.has_failed {
            if let Some(task) = &mut self.task {
                let outcome = task.await.unwrap_or(Err(Error::ShutDown));
                (self.task, self.has_failed) = (None, outcome.is_err());
                match outcome? {
                    Some(update) => return Ok(update),
                    None => continue,
                }
            }
            match self.dispatcher.advance(&self.subscriber, false) {
                Ok(Some(update)) => return Ok(update),
                Ok(None) => self.dispatcher.wait_for_wakeup(&self.subscriber).await?,
                Err(TooLarge) => self.start_task(),
            }
        }
        Err(Error::ShutDown)
    }

    fn start_task(&mut self) {
        let (dispatcher, subscriber) = (self.dispatcher.clone(), self.subscriber.clone());
        let advance = move || dispatcher.advance(&subscriber, true).ok().flatten();
        let dispatcher = self.dispatcher.clone();
        self.task =
            Some(self.dispatcher.runtime().spawn(async move { dispatcher.run_on_thread(advance).await }));
    }
}

impl Drop for LiveQuery {
    fn drop(&mut self) {
        self.dispatcher.unsubscribe(&self.subscriber);
        self.task.iter().for_each(JoinHandle::abort);
    }
}
