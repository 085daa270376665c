//! Decides which session computes next (journal/decisions/archive-capacity.md).
//!
//! Every call into the protocol holds a [`Permit`]. A *short* call takes input and writes frames that exist already,
//! and goes first. A call that plans or encodes waits for the more urgent ones, and then runs to the end of its
//! response, so that no more encoders exist than planners.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgesync_core::{PendingWork, Work};
use tokio::sync::oneshot;

/// The work of a call, or `None` for a short one, and the id of its session. The lowest goes first.
type Rank = (Option<PendingWork>, u64);

/// Beyond this many planners, each further one needs `SESSIONS_PER_PLANNER` sessions. A planner takes ten times the memory
/// of a session that waits, and a link takes far longer to carry a response than a planner to encode four.
const MIN_PLANNER_COUNT: usize = 3;
const SESSIONS_PER_PLANNER: usize = 4;

/// Clones share their state.
#[derive(Clone)]
pub(super) struct WorkQueue(Arc<Mutex<State>>);

struct State {
    /// At most this many calls may plan or encode at once. One more call may run if it is short.
    planner_count: usize,
    /// As many may, however few sessions are registered.
    min_planner_count: usize,
    session_count: usize,
    running_count: usize,
    waiters: BTreeMap<Rank, oneshot::Sender<Permit>>,
}

/// Counts a session until it is dropped.
pub(super) struct SessionGuard(WorkQueue);

/// The right to one call, until it is dropped.
pub(super) struct Permit {
    /// `None` if the permit was never counted.
    queue: Option<WorkQueue>,
    /// The least urgent work that the call may do.
    pub allowed_work: Option<Work>,
}

impl WorkQueue {
    /// A queue whose number of planners follows its registered sessions, up to `planner_count`.
    pub(super) fn new(planner_count: usize) -> Self {
        Self::from_counts(MIN_PLANNER_COUNT, planner_count)
    }

    /// A queue that needs no registered session for its `permit_count` permits.
    pub(super) fn with_fixed_count(permit_count: usize) -> Self {
        Self::from_counts(permit_count, permit_count)
    }

    fn from_counts(min_planner_count: usize, planner_count: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            planner_count,
            min_planner_count,
            session_count: 0,
            running_count: 0,
            waiters: BTreeMap::new(),
        })))
    }

    pub(super) fn register_session(&self) -> SessionGuard {
        let mut state = self.0.lock();
        state.session_count += 1;
        self.grant_permits(&mut state);
        SessionGuard(self.clone())
    }

    /// Waits for a permit that allows at least `work`. A session waits for one permit at a time. Cancel-safe, and
    /// a repeated call has the same position in the queue.
    pub(super) async fn acquire_permit(&self, work: Option<PendingWork>, session_id: u64) -> Permit {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.waiters.insert((work, session_id), sender);
            self.grant_permits(&mut state);
        }
        receiver.await.expect("only a later call of the same session replaces a waiter")
    }

    fn grant_permits(&self, state: &mut State) {
        let planner_count =
            state.planner_count.min(state.min_planner_count.max(state.session_count / SESSIONS_PER_PLANNER));
        while let Some(waiter) = state.waiters.first_entry() {
            let (work, has_planner) =
                (waiter.key().0.map(|pending| pending.work), state.running_count < planner_count);
            if !(has_planner || (work.is_none() && state.running_count == planner_count)) {
                break;
            }
            let sender = waiter.remove();
            // A call that delays no other may do anything, which saves an idle node a second call.
            let allowed_work =
                if has_planner && state.waiters.is_empty() { Some(Work::RelayData) } else { work };
            match sender.send(Permit { queue: Some(self.clone()), allowed_work }) {
                Ok(()) => state.running_count += 1,
                Err(mut permit) => permit.queue = None,
            }
        }
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.0.0.lock().session_count -= 1;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(queue) = &self.queue {
            let mut state = queue.0.lock();
            state.running_count -= 1;
            queue.grant_permits(&mut state);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    type Waiter<'a> = Pin<Box<dyn Future<Output = Permit> + 'a>>;

    fn poll_waiter(waiter: &mut Waiter<'_>) -> Option<Permit> {
        match waiter.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(permit) => Some(permit),
            Poll::Pending => None,
        }
    }

    fn create_waiter(queue: &WorkQueue, (work, start_ms): (Option<Work>, u64)) -> Waiter<'_> {
        let pending = work.map(|work| PendingWork { work, start_ms: start_ms as i64 });
        Box::pin(queue.acquire_permit(pending, u64::MAX - start_ms))
    }

    #[test]
    fn permits_follow_urgency_and_then_the_start_of_the_wait() {
        let queue = WorkQueue::new(1);
        let mut permit = poll_waiter(&mut create_waiter(&queue, (None, 0))).unwrap();
        assert_eq!(permit.allowed_work, Some(Work::RelayData));
        let ranks = [(Work::RelayData, 1), (Work::CatchUp, 5), (Work::Update, 2), (Work::CatchUp, 4)];
        let mut waiters = ranks.map(|(work, start_ms)| create_waiter(&queue, (Some(work), start_ms)));
        assert!(waiters.iter_mut().all(|waiter| poll_waiter(waiter).is_none()));
        for index in [3, 1, 2, 0] {
            drop(permit);
            permit = poll_waiter(&mut waiters[index]).unwrap();
            assert_eq!(permit.allowed_work, Some(ranks[index].0));
        }
    }

    #[test]
    fn the_number_of_planners_follows_the_number_of_sessions() {
        for (session_count, expected) in [(2, 2), (6, 3), (24, 6), (80, 16)] {
            let queue = WorkQueue::new(16);
            let _guards = Vec::from_iter((0..session_count).map(|_| queue.register_session()));
            let acquire_permit =
                |index| poll_waiter(&mut create_waiter(&queue, (Some(Work::CatchUp), index)));
            let permits = Vec::from_iter((0..session_count).filter_map(acquire_permit));
            assert_eq!(permits.len(), expected, "session_count {session_count}");
        }
    }

    #[test]
    fn a_fixed_count_needs_no_registered_session() {
        let queue = WorkQueue::with_fixed_count(96);
        let acquire_permit = |index| poll_waiter(&mut create_waiter(&queue, (Some(Work::CatchUp), index)));
        assert_eq!(Vec::from_iter((0..100).filter_map(acquire_permit)).len(), 96);
    }

    #[test]
    fn one_short_call_runs_beside_the_planners_and_a_cancelled_waiter_takes_no_permit() {
        let queue = WorkQueue::new(1);
        let planning = poll_waiter(&mut create_waiter(&queue, (Some(Work::CatchUp), 1))).unwrap();
        assert!(poll_waiter(&mut create_waiter(&queue, (Some(Work::CatchUp), 2))).is_none());
        let short = poll_waiter(&mut create_waiter(&queue, (None, 3))).unwrap();
        assert_eq!(short.allowed_work, None);
        assert!(poll_waiter(&mut create_waiter(&queue, (None, 4))).is_none());
        drop((planning, short));
        assert!(poll_waiter(&mut create_waiter(&queue, (Some(Work::RelayData), 5))).is_some());
    }
}
