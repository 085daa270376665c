//! Wakes the live queries whose results a new view may change, and moves the others on without waking them.
//!
//! The writer thread thus wakes one task for any number of queries, and the views are compared once for all of them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};

use foldhash::HashMap;
use parking_lot::Mutex;
use ridgesync_core::{ReplicaError, View};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio_util::sync::CancellationToken;

use super::follower::{Follower, QueryUpdate};
use super::row::Row;
use super::selection::{Query, QueryResult};
use crate::changes::PublishedState;
use crate::config::get_core_count;
use crate::restricted::BoardAccess;
use crate::supervisor::Supervisor;
use crate::{Error, Result};

/// The most live queries of one node.
pub const MAX_LIVE_QUERY_COUNT: usize = 4096;

/// Reading at most this many bytes of slots takes less time than a switch to a blocking thread.
const MAX_INLINE_BYTE_COUNT: usize = 16 << 10;

/// The live queries of one node. Its task starts with the first of them.
pub(crate) struct Dispatcher {
    /// With the number of the latest view that was taken from it.
    published_states: Mutex<(watch::Receiver<PublishedState>, u64)>,
    access: Arc<BoardAccess>,
    subscribers: Mutex<HashMap<u64, Arc<Subscriber>>>,
    next_subscriber_id: AtomicU64,
    query_permits: Arc<Semaphore>,
    /// Keeps the scans of many queries from taking all threads.
    thread_permits: Arc<Semaphore>,
    task_start: Once,
    runtime: Handle,
    shutdown: CancellationToken,
    supervisor: Supervisor,
}

/// What the dispatcher shares with the reader of one live query.
pub(super) struct Subscriber {
    id: u64,
    position: Mutex<Position>,
    wakeup: Notify,
    _permit: OwnedSemaphorePermit,
}

struct Position {
    follower: Follower,
    /// The number of the follower's view.
    view_number: u64,
    /// Whether a later view is left to the reader.
    is_woken: bool,
}

/// The slots that differ from the dispatcher's view, by the number of an earlier one. `None` wakes a follower of that view.
type ChangedSlots = HashMap<u64, Option<Vec<Row>>>;

/// An update must be computed on a blocking thread.
pub(super) struct TooLarge;

impl Dispatcher {
    pub(crate) fn new(
        published_states: watch::Receiver<PublishedState>,
        access: Arc<BoardAccess>,
        runtime: Handle,
        shutdown: CancellationToken,
        supervisor: Supervisor,
    ) -> Arc<Self> {
        Arc::new(Self {
            published_states: Mutex::new((published_states, 0)),
            access,
            subscribers: Mutex::default(),
            next_subscriber_id: AtomicU64::new(0),
            query_permits: Arc::new(Semaphore::new(MAX_LIVE_QUERY_COUNT)),
            thread_permits: Arc::new(Semaphore::new((get_core_count() / 2).max(2))),
            task_start: Once::new(),
            runtime,
            shutdown,
            supervisor,
        })
    }

    pub(super) fn runtime(&self) -> &Handle {
        &self.runtime
    }

    /// Runs `query` on the latest view. The caller must pass the subscriber to [`Dispatcher::unsubscribe`].
    pub(super) async fn subscribe(self: &Arc<Self>, query: Query) -> Result<(QueryResult, Arc<Subscriber>)> {
        if self.shutdown.is_cancelled() {
            return Err(Error::ShutDown);
        }
        let (value, limit) = (MAX_LIVE_QUERY_COUNT + 1, MAX_LIVE_QUERY_COUNT);
        let _permit = (self.query_permits.clone().try_acquire_owned())
            .map_err(|_| ReplicaError::LimitExceeded { parameter: "live query count", value, limit })?;
        let (view_number, view) = self.get_latest_view();
        let (follower, result) = self.run_on_thread(move || Follower::new(&view, &query)).await??;
        let id = self.next_subscriber_id.fetch_add(1, Ordering::Relaxed);
        let position = Mutex::new(Position { follower, view_number, is_woken: false });
        let subscriber = Arc::new(Subscriber { id, position, wakeup: Notify::new(), _permit });
        self.subscribers.lock().insert(id, subscriber.clone());
        self.task_start.call_once(|| {
            let task = self.clone().dispatch_views(self.published_states.lock().0.clone());
            self.runtime.spawn(self.supervisor.clone().run_task(self.shutdown.clone(), task));
        });
        Ok((result, subscriber))
    }

    pub(super) fn unsubscribe(&self, subscriber: &Subscriber) {
        self.subscribers.lock().remove(&subscriber.id);
    }

    /// Waits until a view after the last [`Dispatcher::advance`] may change the result of `subscriber`. Cancel-safe.
    pub(super) async fn wait_for_wakeup(&self, subscriber: &Subscriber) -> Result<()> {
        self.shutdown.run_until_cancelled(subscriber.wakeup.notified()).await.ok_or(Error::ShutDown)
    }

    /// Moves `subscriber` to the latest view, and returns the update if its result differs there.
    pub(super) fn advance(
        &self,
        subscriber: &Subscriber,
        may_block: bool,
    ) -> Result<Option<QueryUpdate>, TooLarge> {
        let mut position = subscriber.position.lock();
        let (view_number, view) = self.get_latest_view();
        if view_number == position.view_number {
            return Ok(None);
        }
        let max_byte_count = (!may_block).then_some(MAX_INLINE_BYTE_COUNT);
        let difference = position.follower.compare_view(&view, max_byte_count).ok_or(TooLarge)?;
        (position.view_number, position.is_woken) = (view_number, false);
        Ok(position.follower.advance(&view, difference))
    }

    pub(super) async fn run_on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let permit = self.thread_permits.clone().acquire_owned().await;
        let task = self.runtime.spawn_blocking(move || {
            let _permit = permit;
            work()
        });
        task.await.map_err(|error| if error.is_panic() { Error::Panicked } else { Error::ShutDown })
    }

    /// A later view has a greater number.
    fn get_latest_view(&self) -> (u64, View) {
        let (view_number, view) = {
            let (published_states, view_number) = &mut *self.published_states.lock();
            let published = published_states.borrow_and_update();
            *view_number += u64::from(published.has_changed());
            (*view_number, published.view.clone())
        };
        (view_number, self.access.present_view(view))
    }

    async fn dispatch_views(self: Arc<Self>, mut published_states: watch::Receiver<PublishedState>) {
        loop {
            let ((view_number, view), mut changed_slots) = (self.get_latest_view(), ChangedSlots::default());
            let subscribers = Vec::from_iter(self.subscribers.lock().values().cloned());
            for subscriber in subscribers {
                // A reader that has the lock may have taken an earlier view.
                let needs_wakeup = (subscriber.position.try_lock())
                    .is_none_or(|mut position| position.offer_view((view_number, &view), &mut changed_slots));
                if needs_wakeup {
                    subscriber.wakeup.notify_one();
                }
                tokio::task::consume_budget().await;
            }
            drop((view, changed_slots));
            if published_states.changed().await.is_err() {
                return;
            }
        }
    }
}

impl Position {
    /// Moves on to `view` if that is certain to have the same result. Returns whether the reader must be woken.
    fn offer_view(&mut self, (view_number, view): (u64, &View), changed_slots: &mut ChangedSlots) -> bool {
        if self.is_woken || self.view_number >= view_number {
            return false;
        }
        let list_slots = || self.follower.list_changed_slots(view, MAX_INLINE_BYTE_COUNT);
        let slots = changed_slots.entry(self.view_number).or_insert_with(list_slots);
        if slots.as_ref().is_some_and(|slots| self.follower.try_skip_view(view, slots)) {
            self.view_number = view_number;
        } else {
            self.is_woken = true;
        }
        self.is_woken
    }
}
