//! Decides when the write-ahead log is copied to the database, and on which thread.
//!
//! Received data is copied by another thread, so that neither the next batch nor a local commit waits for it.
//! SQLite restarts the log only if a write finds all of it copied, so the writer copies the remainder itself.

use std::path::PathBuf;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ridgesync_core::store::StoreError;
use rusqlite::Connection;

use super::database::{FRAME_LENGTH, LOG_HEADER_LENGTH, PAGE_SIZE, connect_checkpointer};
use super::error::{DiskError, DiskResult};
use super::reader::DiskReader;

/// A commit of this many bytes starts the thread, once `MIN_PENDING_LENGTH` bytes are not copied.
const LARGE_COMMIT_LENGTH: u64 = 128 << 10;
const MIN_PENDING_LENGTH: u64 = 1 << 20;

/// From this length of the log on, the writer copies the remainder when both it and the thread are idle.
const SOFT_LOG_LIMIT: u64 = 4 << 20;
/// From this length on, a commit waits for the thread, and then copies the remainder.
const HARD_LOG_LIMIT: u64 = 12 << 20;
/// From this length on, overlapping reads have kept the log from restarting. A commit then waits for the node's own.
const STARVED_LOG_LIMIT: u64 = 24 << 20;
const READER_TIMEOUT: Duration = Duration::from_secs(5);

/// Each attempt copies the whole log again, so a failed one is not repeated at every commit.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Dropping it waits for the thread.
pub(super) struct Checkpointer {
    database_path: PathBuf,
    thread: Option<JoinHandle<DiskResult<()>>>,
    /// The length of the write-ahead log after the last commit.
    pub log_length: u64,
    is_deferred: bool,
    /// The error and the time of the last checkpoint, if it failed.
    failure: Option<(StoreError, Instant)>,
}

impl Checkpointer {
    pub(super) fn new(database_path: PathBuf) -> Self {
        Self { database_path, thread: None, log_length: 0, is_deferred: false, failure: None }
    }

    /// Follows each commit on `connection`. A failure leaves the data in the log, for a later call.
    pub(super) fn checkpoint_if_due(&mut self, connection: &Connection, reader: &DiskReader) {
        if let Err(error) = self.schedule_checkpoint(connection, reader) {
            self.record_result(Err(error));
        }
    }

    /// Runs the checkpoint that the last commit left for later, or that has failed.
    pub(super) fn run_deferred(&mut self, connection: &Connection) {
        self.collect_finished_thread();
        let is_due = std::mem::take(&mut self.is_deferred) || self.failure.is_some();
        if is_due && !self.is_retry_delayed() && self.thread.is_none() {
            self.record_result(run_checkpoint(connection));
        }
    }

    /// Follows a commit in place of [`Checkpointer::checkpoint_if_due`], and copies the log whatever its length.
    ///
    /// A lack of space causes no delay here. Space can have been freed since, and a log that takes all of it
    /// can never be copied.
    pub(super) fn run_now(&mut self, connection: &Connection) {
        self.wait_for_thread();
        self.is_deferred = false;
        if !self.is_retry_delayed() || self.get_error() == Some(StoreError::Full) {
            self.record_result(run_checkpoint(connection));
        }
    }

    pub(super) fn get_error(&self) -> Option<StoreError> {
        self.failure.as_ref().map(|(error, _)| error.clone())
    }

    pub(super) fn wait_for_thread(&mut self) {
        if let Some(Ok(result)) = self.thread.take().map(JoinHandle::join) {
            self.record_result(result);
        }
    }

    fn schedule_checkpoint(&mut self, connection: &Connection, reader: &DiskReader) -> DiskResult<()> {
        let (frame_count, copied_count) = read_frame_counts(connection)?;
        let previous_length = std::mem::replace(&mut self.log_length, u64::from(frame_count) * PAGE_SIZE);
        let pending_length = u64::from(frame_count.saturating_sub(copied_count)) * PAGE_SIZE;
        let is_large = !(previous_length..previous_length + LARGE_COMMIT_LENGTH).contains(&self.log_length);
        self.is_deferred = false;
        self.collect_finished_thread();
        if self.is_retry_delayed() {
            return Ok(());
        }
        if self.log_length >= HARD_LOG_LIMIT {
            self.wait_for_thread();
            let mut result = run_checkpoint(connection);
            if self.log_length >= STARVED_LOG_LIMIT {
                result = reader.run_between_reads(READER_TIMEOUT, || run_checkpoint(connection));
            }
            self.record_result(result);
        } else if self.thread.is_none() {
            if is_large && pending_length >= MIN_PENDING_LENGTH {
                return self.start_thread();
            }
            self.is_deferred = self.log_length >= SOFT_LOG_LIMIT;
        }
        Ok(())
    }

    fn is_retry_delayed(&self) -> bool {
        self.failure.as_ref().is_some_and(|(_, time)| time.elapsed() < RETRY_DELAY)
    }

    fn collect_finished_thread(&mut self) {
        if self.thread.as_ref().is_some_and(JoinHandle::is_finished) {
            self.wait_for_thread();
        }
    }

    /// Logs only a change of the result.
    fn record_result(&mut self, result: DiskResult<()>) {
        let error = result.err().map(StoreError::from);
        match &error {
            _ if error == self.get_error() => {}
            Some(error) => tracing::warn!(
                %error,
                log_length = self.log_length,
                "a checkpoint failed; the write-ahead log keeps the data and grows until one succeeds"
            ),
            None => tracing::info!("checkpoints succeed again"),
        }
        self.failure = error.map(|error| (error, Instant::now()));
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

/// The offset in the write-ahead log's file at which its last commit ends.
pub(super) fn read_committed_log_length(connection: &Connection) -> DiskResult<u64> {
    let (frame_count, _) = read_frame_counts(connection)?;
    Ok(LOG_HEADER_LENGTH as u64 + u64::from(frame_count) * FRAME_LENGTH as u64)
}

/// The bytes of the log's committed pages that the database lacks. No transaction may be open on `connection`.
pub(super) fn read_uncopied_log_length(connection: &Connection) -> DiskResult<u64> {
    let (frame_count, copied_count) = read_frame_counts(connection)?;
    Ok(u64::from(frame_count.saturating_sub(copied_count)) * PAGE_SIZE)
}

/// The numbers of committed frames in the log, and of those among them that the database has.
fn read_frame_counts(connection: &Connection) -> DiskResult<(u32, u32)> {
    let mut statement = connection.prepare_cached("PRAGMA wal_checkpoint(NOOP)")?;
    Ok(statement.query_row([], |row| Ok((row.get(1)?, row.get(2)?)))?)
}

/// SQLite reports success also if a reader keeps it from copying frames.
fn run_checkpoint(connection: &Connection) -> DiskResult<()> {
    super::error::clear_errno();
    let (frame_count, copied_count): (i64, i64) =
        connection.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| Ok((row.get(1)?, row.get(2)?)))?;
    if frame_count.abs_diff(copied_count) * PAGE_SIZE >= STARVED_LOG_LIMIT {
        return Err(DiskError(StoreError::Io(
            "a read transaction, such as that of a backup, blocks it".into(),
        )));
    }
    Ok(())
}
