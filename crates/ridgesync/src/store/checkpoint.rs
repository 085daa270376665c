//! Decides when the write-ahead log is copied to the database, and on which thread.
//!
//! Received data is copied by another thread, so that neither the next batch nor a local commit waits for it.
//! SQLite restarts the log only if a write finds all of it copied, so the writer copies the remainder itself.

use std::path::PathBuf;
use std::thread::JoinHandle;

use rusqlite::Connection;

use super::database::{DiskResult, PAGE_SIZE, connect_checkpointer};

/// A commit of this many bytes starts the thread, once `MIN_PENDING_LENGTH` bytes are not copied.
const LARGE_COMMIT_LENGTH: u64 = 128 << 10;
const MIN_PENDING_LENGTH: u64 = 1 << 20;

/// From this length of the log on, the writer copies the remainder when both it and the thread are idle.
const SOFT_LOG_LIMIT: u64 = 4 << 20;
/// From this length on, a commit waits for the thread, and then copies the remainder.
const HARD_LOG_LIMIT: u64 = 12 << 20;

/// Dropping it waits for the thread.
pub(super) struct Checkpointer {
    database_path: PathBuf,
    thread: Option<JoinHandle<DiskResult<()>>>,
    /// The length of the write-ahead log after the last commit.
    pub log_length: u64,
    is_deferred: bool,
}

impl Checkpointer {
    pub(super) fn new(database_path: PathBuf) -> Self {
        Self { database_path, thread: None, log_length: 0, is_deferred: false }
    }

    /// Follows each commit on `connection`. A failure leaves the data in the log, for a later call.
    pub(super) fn checkpoint_if_due(&mut self, connection: &Connection) -> DiskResult<()> {
        let (frame_count, copied_count): (u32, u32) = connection
            .prepare_cached("PRAGMA wal_checkpoint(NOOP)")?
            .query_row([], |row| Ok((row.get(1)?, row.get(2)?)))?;
        let previous_length = std::mem::replace(&mut self.log_length, u64::from(frame_count) * PAGE_SIZE);
        let pending_length = u64::from(frame_count.saturating_sub(copied_count)) * PAGE_SIZE;
        let is_large = !(previous_length..previous_length + LARGE_COMMIT_LENGTH).contains(&self.log_length);
        self.is_deferred = false;
        if self.log_length < HARD_LOG_LIMIT {
            if self.thread.as_ref().is_some_and(|thread| !thread.is_finished()) {
                return Ok(());
            }
            if is_large && pending_length >= MIN_PENDING_LENGTH {
                return self.start_thread();
            }
            self.is_deferred = self.log_length >= SOFT_LOG_LIMIT;
            return Ok(());
        }
        self.wait_for_thread();
        run_checkpoint(connection)
    }

    /// Runs the checkpoint that the last commit left for later, if any.
    pub(super) fn run_deferred(&mut self, connection: &Connection) -> DiskResult<()> {
        if std::mem::take(&mut self.is_deferred) { run_checkpoint(connection) } else { Ok(()) }
    }

    pub(super) fn wait_for_thread(&mut self) {
        drop(self.thread.take().map(JoinHandle::join));
    }

    fn start_thread(&mut self) -> DiskResult<()> {
        let path = self.database_path.clone();
        let builder = std::thread::Builder::new().name("ridgesync-checkpoint".into());
        self.thread = Some(builder.spawn(move || run_checkpoint(&connect_checkpointer(&path)?))?);
        Ok(())
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        self.wait_for_thread();
    }
}

fn run_checkpoint(connection: &Connection) -> DiskResult<()> {
    Ok(connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?)
}
