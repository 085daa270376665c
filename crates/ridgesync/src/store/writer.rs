//! The connection that writes: its transaction, and the files that follow each commit.

use std::fs::File;
use std::path::Path;

use ridgesync_core::store::StoreError;
use rusqlite::Connection;

use super::checkpoint::Checkpointer;
use super::counter::CommitCounter;
use super::database::{self, STORE_FORMAT_VERSION};
use super::error::{DiskError, DiskResult, is_commit_recoverable};
use super::mirror::Mirror;
use super::recent::RecentEntries;
use super::reserve::Reserve;
use super::{DATABASE_FILE_NAME, DiskReader, STORE_DIRECTORY_NAME, log, pairs};
use crate::files::{create_private_directory, open_private_file, sync_parent_directory};
use crate::{Error, Result};

const REVOCATION_ATTEMPT_COUNT: usize = 3;

pub(super) struct StoreWriter {
    /// Dropped before `connection`, which must be the last to close.
    pub checkpointer: Checkpointer,
    connection: Connection,
    /// Dropped after `connection`, since closing any descriptor of the file releases SQLite's POSIX locks.
    pub database_file: File,
    transaction: DatabaseTransaction,
    staged: Contents,
    pub committed: Contents,
    pub staged_mirror_records: Vec<u8>,
    pub mirror: Mirror,
    counter: CommitCounter,
    reserve: Reserve,
    pub is_full: bool,
    pub lost_commit_count: u64,
    /// Whether the next commit must raise the format version, so that an older release refuses the store.
    has_old_format: bool,
}

#[derive(Clone, Default)]
pub(super) struct Contents {
    pub recent: RecentEntries,
    pub pair_digest: u64,
}

struct CommitFailure {
    error: StoreError,
    /// Whether the next start could find the whole commit in the write-ahead log.
    is_recoverable: bool,
}

enum DatabaseTransaction {
    Idle,
    Open,
    /// A write failed, and SQLite may have rolled back by itself. Nothing commits until `roll_back`.
    Failed(StoreError),
}

impl StoreWriter {
    /// Opens or creates the store in `data_directory`. Also returns the reader to which commits are published.
    pub(super) fn open(data_directory: &Path) -> Result<(Self, DiskReader)> {
        let directory = data_directory.join(STORE_DIRECTORY_NAME);
        let path = directory.join(DATABASE_FILE_NAME);
        create_private_directory(&directory).map_err(Error::for_path("create", &directory))?;
        let (mut reserve, mirror, (counter, recorded_commit_count, mirror_digest)) = (|| {
            let counter = CommitCounter::open(&directory.join("commit-count"))?;
            Ok((Reserve::open(&directory.join("reserve"))?, Mirror::open(data_directory)?, counter))
        })()
        .map_err(Error::for_path("open the files in", data_directory))?;
        // Creates the file, whose mode SQLite also gives to the write-ahead log.
        let database_file = open_private_file(&path).map_err(DiskError::from)?;
        let connect = || database::connect_writer(&path, &database_file);
        let connection = connect().or_else(|error| match error.0 {
            StoreError::Full => reserve.release().map_err(DiskError::from).and_then(|()| connect()),
            _ => Err(error),
        })?;
        let format_version = database::read_format_version(&connection)?;
        let contents = match format_version {
            Some(database::MIN_STORE_FORMAT_VERSION..=STORE_FORMAT_VERSION) => {
                let (recent, pair_digest) = RecentEntries::load(&connection)?;
                pairs::check_digest(&connection, pair_digest)?;
                Contents { recent, pair_digest }
            }
            Some(found) => {
                return Err(Error::UnsupportedFormat { path, found, supported: STORE_FORMAT_VERSION });
            }
            None if recorded_commit_count > 0 => {
                return Err(DiskError::damaged("the database is empty").into());
            }
            None => {
                let contents = create_database(&connection)?;
                sync_parent_directory(&path)
                    .and_then(|()| sync_parent_directory(&directory))
                    .map_err(Error::for_path("sync", &directory))?;
                contents
            }
        };
        let lost_commit_count = recorded_commit_count.saturating_sub(contents.recent.get_commit_count());
        let mirror_digest =
            mirror_digest.filter(|_| recorded_commit_count == contents.recent.get_commit_count());
        let reader = DiskReader::new(path.clone(), contents.recent.clone());
        let mut writer = Self {
            checkpointer: Checkpointer::new(path),
            connection,
            database_file,
            transaction: DatabaseTransaction::Idle,
            staged: contents.clone(),
            committed: contents,
            staged_mirror_records: Vec::new(),
            mirror: mirror.with_recorded_digest(mirror_digest),
            counter,
            reserve,
            is_full: false,
            lost_commit_count,
            has_old_format: format_version.is_some_and(|version| version < STORE_FORMAT_VERSION),
        };
        writer.grow_reserve();
        Ok((writer, reader))
    }

    pub(super) fn is_idle(&self) -> bool {
        matches!(self.transaction, DatabaseTransaction::Idle)
    }

    /// Runs `read` on the staged state.
    pub(super) fn read<T>(
        &self,
        read: impl FnOnce(&Connection, &Contents) -> DiskResult<T>,
    ) -> Result<T, StoreError> {
        if let DatabaseTransaction::Failed(error) = &self.transaction {
            return Err(error.clone());
        }
        Ok(read(&self.connection, &self.staged)?)
    }

    /// Runs `write` in the current transaction, and begins one if there is none.
    pub(super) fn write(
        &mut self,
        write: impl FnOnce(&Connection, &mut Contents) -> DiskResult<()>,
    ) -> Result<(), StoreError> {
        let begun = match &self.transaction {
            DatabaseTransaction::Failed(error) => return Err(error.clone()),
            DatabaseTransaction::Open => Ok(()),
            DatabaseTransaction::Idle => execute(&self.connection, "BEGIN IMMEDIATE"),
        };
        let result =
            begun.and_then(|()| write(&self.connection, &mut self.staged)).map_err(|error| match error.0 {
                // SQLite's rollback can overwrite the `errno` that names a quota.
                StoreError::Io(_) if self.reserve.is_disk_full() => StoreError::Full,
                error => error,
            });
        self.transaction =
            result.clone().map_or_else(DatabaseTransaction::Failed, |()| DatabaseTransaction::Open);
        result
    }

    pub(super) fn commit(&mut self, reader: &DiskReader) -> Result<(), StoreError> {
        if self.is_idle() {
            return Ok(());
        }
        if self.has_old_format {
            self.write(|connection, _| database::write_format_version(connection))?;
        }
        if let Err(failure) = self.commit_transaction(reader) {
            return Err(if failure.is_recoverable {
                self.revoke_commit(failure.error, reader)
            } else {
                failure.error
            });
        }
        self.has_old_format = false;
        self.checkpointer.checkpoint_if_due(&self.connection);
        if !self.is_full {
            self.grow_reserve();
        }
        Ok(())
    }

    fn commit_transaction(&mut self, reader: &DiskReader) -> Result<(), CommitFailure> {
        let mut is_recoverable = false;
        let result = self.write(|connection, contents| {
            contents.recent.write_row(connection, contents.pair_digest)?;
            let result = connection.prepare_cached("COMMIT")?.execute([]);
            is_recoverable = result.as_ref().is_err_and(is_commit_recoverable);
            Ok(result.map(drop)?)
        });
        result.map_err(|error| CommitFailure { error, is_recoverable })?;
        self.transaction = DatabaseTransaction::Idle;
        self.committed = self.staged.clone();
        reader.publish(self.staged.recent.clone());
        self.mirror.append(&std::mem::take(&mut self.staged_mirror_records));
        self.counter.write(self.staged.recent.get_commit_count(), self.mirror.digest);
        Ok(())
    }

    /// Makes an empty commit after one that failed with `error`. Its frames overwrite the first of the failed
    /// commit, whose other frames then fail their chained checksums. Returns the error to report.
    fn revoke_commit(&mut self, error: StoreError, reader: &DiskReader) -> StoreError {
        let is_revoked = (0..REVOCATION_ATTEMPT_COUNT).any(|_| {
            self.roll_back();
            self.commit_transaction(reader).is_ok()
        });
        if is_revoked { error } else { StoreError::OutcomeUnknown(error.to_string()) }
    }

    pub(super) fn roll_back(&mut self) {
        let result =
            if self.connection.is_autocommit() { Ok(()) } else { execute(&self.connection, "ROLLBACK") };
        self.transaction =
            result.map_or_else(|error| DatabaseTransaction::Failed(error.0), |()| DatabaseTransaction::Idle);
        self.staged = self.committed.clone();
        self.staged_mirror_records = Vec::new();
    }

    pub(super) fn run_deferred_checkpoint(&mut self) {
        self.checkpointer.run_deferred(&self.connection);
    }

    pub(super) fn release_reserve(&mut self) -> DiskResult<()> {
        self.is_full = true;
        self.checkpointer.wait_for_thread();
        self.checkpointer.log_length = 0;
        self.reserve.release()?;
        Ok(self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    pub(super) fn grow_reserve(&mut self) {
        if let Ok(database_length) = database::get_database_length(&self.connection) {
            let allocate = if self.is_full { Reserve::restore } else { Reserve::grow };
            self.is_full =
                allocate(&mut self.reserve, database_length, self.checkpointer.log_length).is_err();
        }
    }
}

impl Drop for StoreWriter {
    fn drop(&mut self) {
        if let Ok(database_length) = database::get_database_length(&self.connection) {
            let _ = self.reserve.shrink(database_length);
        }
    }
}

fn create_database(connection: &Connection) -> DiskResult<Contents> {
    let mut contents = Contents::default();
    execute(connection, "BEGIN IMMEDIATE")?;
    database::create_schema(connection)?;
    log::create_log(connection)?;
    contents.recent.write_row(connection, contents.pair_digest)?;
    execute(connection, "COMMIT")?;
    Ok(contents)
}

fn execute(connection: &Connection, sql: &str) -> DiskResult<()> {
    connection.prepare_cached(sql)?.execute([])?;
    Ok(())
}
