//! A fixed set of threads for protocol calls.
//!
//! tokio's blocking pool starts a thread whenever none is idle at that instant. Under 500 sessions it grew
//! to 290, although only 8 calls ran at a time, and each thread's allocator arena kept its peak.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, Thread};

use parking_lot::Mutex;
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs in order of arrival. Dropping it ends the threads.
pub(super) struct ComputePool(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// The last takes the next job. So the number of threads with a large arena follows the load, and not the cores.
    idle_threads: Vec<Thread>,
    is_closed: bool,
}

impl ComputePool {
    pub(super) fn start(thread_count: usize) -> io::Result<Self> {
        let pool = Self(Arc::default());
        for state in std::iter::repeat_n(pool.0.clone(), thread_count) {
            thread::Builder::new().name("ridgesync-compute".into()).spawn(move || run_jobs(&state))?;
        }
        Ok(pool)
    }

    /// Returns `None` if `job` panics. A job whose future is dropped before it starts does not run.
    pub(super) async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let run_job = move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        };
        let idle_thread = {
            let mut state = self.0.lock();
            state.jobs.push_back(Box::new(run_job));
            state.idle_threads.pop()
        };
        idle_thread.inspect(|thread| thread.unpark());
        receiver.await.ok()
    }
}

impl Drop for ComputePool {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.is_closed = true;
        state.idle_threads.drain(..).for_each(|thread| thread.unpark());
    }
}

/// Returns once the pool is closed and has no job.
fn run_jobs(shared: &Mutex<State>) {
    let current = thread::current();
    loop {
        let mut state = shared.lock();
        // `park` can return without an `unpark`.
        state.idle_threads.retain(|thread| thread.id() != current.id());
        if let Some(job) = state.jobs.pop_front() {
            drop(state);
            drop(catch_unwind(AssertUnwindSafe(job)));
        } else if state.is_closed {
            return;
        } else {
            state.idle_threads.push(current.clone());
            drop(state);
            thread::park();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    use super::*;

    const THREAD_COUNT: usize = 4;

    #[tokio::test]
    async fn consecutive_jobs_run_on_one_thread() {
        let (pool, mut thread_ids) = (ComputePool::start(THREAD_COUNT).unwrap(), HashSet::new());
        for _ in 0..20 {
            while pool.0.lock().idle_threads.len() < THREAD_COUNT {
                thread::yield_now();
            }
            thread_ids.insert(pool.run(|| thread::current().id()).await.unwrap());
        }
        assert_eq!(thread_ids.len(), 1);
    }

    #[tokio::test]
    async fn all_threads_run_jobs_at_once_after_a_job_has_panicked() {
        let (pool, barrier) =
            (ComputePool::start(THREAD_COUNT).unwrap(), Arc::new(Barrier::new(THREAD_COUNT)));
        assert_eq!(pool.run(|| -> bool { panic!("the job fails") }).await, None);
        let wait_for_all = || {
            let barrier = barrier.clone();
            pool.run(move || barrier.wait().is_leader())
        };
        let results = tokio::join!(wait_for_all(), wait_for_all(), wait_for_all(), wait_for_all());
        assert_eq!(
            <[_; THREAD_COUNT]>::from(results).iter().filter(|result| **result == Some(true)).count(),
            1
        );
    }
}
