//! A fixed set of threads for protocol calls.
//!
//! tokio's blocking pool starts a thread whenever none is idle at that instant. Under 500 sessions it grew
//! to 290, although only 8 calls ran at a time, and each thread's allocator arena kept its peak.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs in order of arrival. Dropping it ends the threads.
pub(super) struct ComputePool {
    jobs: flume::Sender<Job>,
}

impl ComputePool {
    pub(super) fn start(thread_count: usize) -> io::Result<Self> {
        let (jobs, receiver) = flume::unbounded::<Job>();
        for receiver in std::iter::repeat_n(receiver, thread_count) {
            let run_jobs = move || receiver.iter().for_each(|job| drop(catch_unwind(AssertUnwindSafe(job))));
            std::thread::Builder::new().name("ridgesync-compute".into()).spawn(run_jobs)?;
        }
        Ok(Self { jobs })
    }

    /// Returns `None` if `job` panics. A job whose future is dropped before it starts does not run.
    pub(super) async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let run_job = move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        };
        self.jobs.send(Box::new(run_job)).ok()?;
        receiver.await.ok()
    }
}
