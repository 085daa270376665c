//! Writes the node's log to standard error from a thread of its own, so that a full pipe blocks no other thread.
//!
//! A line is written before its call returns, unless standard error has stalled. So a kill loses none.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

/// After one line has waited this long, no call waits until the queue is empty again.
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);

/// Further lines are counted and dropped.
const MAX_QUEUED_LINE_COUNT: usize = 4_096;

/// The bytes, and a sender that is dropped once they are written.
type Line = (Vec<u8>, SyncSender<()>);

/// Each call of `write` is one line.
#[derive(Clone)]
pub struct LogWriter {
    lines: SyncSender<Line>,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    is_stalled: AtomicBool,
    dropped_count: AtomicU64,
}

impl LogWriter {
    pub fn start() -> io::Result<Self> {
        let (lines, receiver) = sync_channel(MAX_QUEUED_LINE_COUNT);
        let writer = Self { lines, backlog: Arc::default() };
        let backlog = writer.backlog.clone();
        std::thread::Builder::new()
            .name("ridgesync-log".into())
            .spawn(move || write_lines(&receiver, &backlog))?;
        Ok(writer)
    }
}

impl Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (sender, written) = sync_channel(0);
        if self.lines.try_send((bytes.to_vec(), sender)).is_err() {
            self.backlog.dropped_count.fetch_add(1, Ordering::Relaxed);
        } else if !self.backlog.is_stalled.load(Ordering::Relaxed)
            && written.recv_timeout(WRITE_TIMEOUT) == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
        {
            self.backlog.is_stalled.store(true, Ordering::Relaxed);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Ignores errors, since standard error is where they would be reported.
fn write_lines(lines: &Receiver<Line>, backlog: &Backlog) {
    while let Ok(first) = lines.recv() {
        for (bytes, _sender) in std::iter::once(first).chain(lines.try_iter()) {
            _ = io::stderr().write_all(&bytes);
        }
        backlog.is_stalled.store(false, Ordering::Relaxed);
        let dropped_count = backlog.dropped_count.swap(0, Ordering::Relaxed);
        if dropped_count > 0 {
            _ = writeln!(
                io::stderr(),
                "{dropped_count} lines of the log were dropped while standard error was not read"
            );
        }
    }
}
