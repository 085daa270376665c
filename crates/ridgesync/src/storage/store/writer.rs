//! The connection that writes: its transaction, and the files that follow each commit.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ridgesync_core::store::StoreError;
use rusqlite::Connection;

use super::checkpoint::{Checkpointer, read_committed_log_length, read_uncopied_log_length};
use super::counter::{CommitCounter, CounterRecord};
use super::database::{self, LogIndex, STORE_FORMAT_VERSION};
use super::error::{DiskError, DiskResult, clear_errno, is_commit_recoverable, is_space_error};
use super::free_pages::{deallocate_free_pages, measure_holes};
use super::mirror::{Mirror, MirrorRecord, find_commit_count, read_mirror_for_recovery};
use super::recent::RecentEntries;
use super::reserve::{FileLengths, Reserve};
use super::{
    DATABASE_FILE_NAME, DiskReader, LOG_FILE_NAME, RESERVE_FILE_NAME, STORE_DIRECTORY_NAME, log, pairs,
};
use crate::files::{create_private_directory, open_private_file, sync_parent_directory};
use crate::{Error, Result};

/// An empty file that keeps an inode for the write-ahead log, which SQLite deletes at a stop.
const SPARE_FILE_NAME: &str = "spare";

/// How long the connection waits for a lock, which is rusqlite's default.
const BUSY_TIMEOUT: Duration = Duration::from_secs(5);

/// How long emptying the write-ahead log waits for readers. Commits wait meanwhile.
const TRUNCATION_TIMEOUT: Duration = Duration::from_millis(250);

const REVOCATION_ATTEMPT_COUNT: usize = 3;

/// More than the changed pages of a transaction that only its commit writes to the write-ahead log.
const MAX_UNWRITTEN_LENGTH: u64 = 128 << 20;

/// More than the rebuild of an empty store writes.
const MIN_REBUILD_LENGTH: u64 = 512 << 10;

pub(super) struct StoreWriter {
    /// Dropped before `connection`, which must be the last to close.
    pub checkpointer: Checkpointer,
    connection: Connection,
    /// Dropped after `connection`, since closing any descriptor of the file releases SQLite's POSIX locks.
    pub database_file: File,
    /// Dropped after `connection`, which frees the inode of the write-ahead log.
    _spare_file: Option<SpareFile>,
    transaction: DatabaseTransaction,
    staged: Contents,
    pub committed: Contents,
    pub staged_mirror_records: Vec<u8>,
    pub mirror: Mirror,
    counter: CommitCounter,
    pub reserve: Reserve,
    /// The length of the database after the last commit and a checkpoint.
    database_length: u64,
    /// The part of that in free pages.
    free_length: u64,
    /// An upper bound of the bytes that uncopied commits have taken from the free pages.
    reused_length: u64,
    pub is_full: bool,
    /// The bytes that were available to the last transaction that was rolled back.
    rolled_back_length: u64,
    log_path: PathBuf,
    /// The commit count when the free pages were last deallocated.
    deallocated_commit_count: u64,
    /// Whether the database lacked acknowledged commits when it was opened.
    pub has_lost_commits: bool,
    /// During a recovery, commits change neither the mirror, which is its source, nor the counter.
    is_recovering: bool,
    /// Whether the next commit must raise the format version, so that an older release refuses the store.
    has_old_format: bool,
    medium: Medium,
}

/// Creates the file `SPARE_FILE_NAME` at a stop, in case the start has used its inode.
struct SpareFile(PathBuf);

impl Drop for SpareFile {
    fn drop(&mut self) {
        let _ = open_private_file(&self.0);
    }
}

/// Empties the file `SPARE_FILE_NAME` when it is dropped.
struct SpareSpace(File);

impl Drop for SpareSpace {
    fn drop(&mut self) {
        let _ = self.0.set_len(0);
    }
}

#[derive(PartialEq)]
enum Medium {
    Disk,
    /// A recovery is filling a database in memory.
    Memory,
    /// That recovery has ended, with `free_length` bytes left on the disk. A further write would not be durable.
    ReadOnlyMemory {
        free_length: u64,
    },
}

#[derive(Clone, Default)]
pub(super) struct Contents {
    pub recent: RecentEntries,
    pub pair_summary: pairs::PairSummary,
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
        let (reserve, mirror, (counter, record)) = (|| {
            let counter = CommitCounter::open(&directory.join("commit-count"))?;
            Ok((Reserve::open(&directory.join(RESERVE_FILE_NAME))?, Mirror::open(data_directory)?, counter))
        })()
        .map_err(Error::for_path("open the files in", data_directory))?;
        let CounterRecord { commit_count: recorded_commit_count, mirror_digest, mirror_length } = record;
        // Creates the file, whose mode SQLite also gives to the write-ahead log.
        let database_file = open_private_file(&path).map_err(DiskError::from)?;
        // SQLite would delete the write-ahead log of an empty file, from which a rebuild can salvage rows.
        if recorded_commit_count > 0 && database_file.metadata().map_err(DiskError::from)?.len() == 0 {
            return Err(DiskError::damaged("the database is empty").into());
        }
        let connect = |log_index| database::connect_writer(&path, &database_file, log_index);
        let connection = connect(create_log_files(&directory)).or_else(|error| match error.0 {
            StoreError::Full => connect(LogIndex::Memory),
            _ => Err(error),
        })?;
        drop(open_private_file(&directory.join(SPARE_FILE_NAME)).map(SpareSpace));
        let format_version = database::read_format_version(&connection)?;
        let contents = match format_version {
            Some(database::MIN_STORE_FORMAT_VERSION..=STORE_FORMAT_VERSION) => {
                let (recent, pair_digest) = RecentEntries::load(&connection)?;
                let pair_summary = pairs::PairSummary::load(&connection, pair_digest)?;
                // A killed process can have written a commit without syncing it.
                let log_path = directory.join(LOG_FILE_NAME);
                // The counter follows each sync. If it has the last commit, a sync that lacks space must not prevent reads.
                let is_synced = recorded_commit_count == recent.get_commit_count();
                sync_log(&log_path)
                    .or_else(|error| if is_synced && is_space_error(&error) { Ok(()) } else { Err(error) })
                    .map_err(Error::for_path("sync", &log_path))?;
                Contents { recent, pair_summary }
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
        let commit_count = contents.recent.get_commit_count();
        let mirror =
            mirror.with_recorded_digest(mirror_digest.filter(|_| recorded_commit_count == commit_count));
        // After a power loss the counter can be stale, and so differs from the mirror.
        let has_lost_commits = recorded_commit_count > commit_count
            || !mirror.has_recorded_digest()
                && find_commit_count(&read_mirror_for_recovery(data_directory)?, mirror_length)
                    > commit_count;
        let reader = DiskReader::new(path.clone(), contents.clone());
        let mut writer = Self {
            checkpointer: Checkpointer::new(path),
            database_length: database::get_database_length(&connection)?,
            free_length: database::get_free_length(&connection)?,
            reused_length: fs::metadata(directory.join(LOG_FILE_NAME)).map_or(0, |metadata| metadata.len()),
            connection,
            database_file,
            _spare_file: Some(SpareFile(directory.join(SPARE_FILE_NAME))),
            transaction: DatabaseTransaction::Idle,
            staged: contents.clone(),
            committed: contents,
            staged_mirror_records: Vec::new(),
            mirror,
            counter,
            reserve,
            is_full: false,
            rolled_back_length: 0,
            log_path: directory.join(LOG_FILE_NAME),
            deallocated_commit_count: 0,
            has_lost_commits,
            is_recovering: false,
            has_old_format: format_version.is_some_and(|version| version < STORE_FORMAT_VERSION),
            medium: Medium::Disk,
        };
        writer.grow_reserve();
        Ok((writer, reader))
    }

    /// See [`DiskStore::open_in_memory`](super::DiskStore::open_in_memory).
    pub(super) fn open_in_memory(data_directory: &Path, directory: &Path) -> Result<(Self, DiskReader)> {
        let reserve_path = directory.join(RESERVE_FILE_NAME);
        let open_files = || {
            Ok((
                Reserve::open(&reserve_path)?,
                open_private_file(&reserve_path)?,
                Mirror::open(data_directory)?,
            ))
        };
        let (reserve, empty_file, mirror) =
            open_files().map_err(Error::for_path("open the files in", data_directory))?;
        let (connection, path) = database::connect_memory_writer()?;
        let contents = create_database(&connection)?;
        let reader = DiskReader::new(path.clone(), contents.clone());
        let writer = Self {
            checkpointer: Checkpointer::new(path),
            database_length: 0,
            free_length: 0,
            reused_length: 0,
            connection,
            database_file: empty_file,
            _spare_file: None,
            transaction: DatabaseTransaction::Idle,
            staged: contents.clone(),
            committed: contents,
            staged_mirror_records: Vec::new(),
            mirror,
            counter: CommitCounter::default(),
            reserve,
            is_full: true,
            rolled_back_length: 0,
            log_path: directory.join(LOG_FILE_NAME),
            deallocated_commit_count: 0,
            has_lost_commits: false,
            is_recovering: true,
            has_old_format: false,
            medium: Medium::Memory,
        };
        Ok((writer, reader))
    }

    pub(super) fn is_in_memory(&self) -> bool {
        self.medium != Medium::Disk
    }

    pub(super) fn can_move_to_disk(&mut self) -> bool {
        let Medium::ReadOnlyMemory { free_length } = self.medium else { return false };
        self.has_space_for_rewrite(free_length)
    }

    pub(super) fn has_regained_space(&mut self) -> bool {
        !self.is_in_memory() && self.has_space_for_rewrite(self.rolled_back_length)
    }

    /// Whether to try a rewrite of the store again, for which `free_length` bytes were too few. The database, its write-ahead
    /// log and a second save point each need up to its length. They can need less, so a growth by half of that length suffices.
    fn has_space_for_rewrite(&mut self, free_length: u64) -> bool {
        let length = (3 * self.database_length).min(free_length.saturating_add(self.database_length / 2));
        self.reserve.has_space(length + MIN_REBUILD_LENGTH)
    }

    /// Lets the writer use more memory for fewer reads and writes. Nothing may be staged.
    pub(super) fn use_archive_caches(&mut self) {
        self.staged.recent.is_archive = true;
        self.committed.recent.is_archive = true;
        if let Err(error) = self.connection.execute_batch("PRAGMA cache_size = -65536") {
            tracing::warn!(%error, "cannot enlarge the page cache");
        }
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
        clear_errno();
        Ok(read(&self.connection, &self.staged)?)
    }

    /// Runs `write` in the current transaction, and begins one if there is none.
    pub(super) fn write(
        &mut self,
        write: impl FnOnce(&Connection, &mut Contents) -> DiskResult<()>,
    ) -> Result<(), StoreError> {
        if self.is_idle() {
            self.limit_reused_length();
        }
        clear_errno();
        let begun = match &self.transaction {
            DatabaseTransaction::Failed(error) => return Err(error.clone()),
            DatabaseTransaction::Open => Ok(()),
            DatabaseTransaction::Idle if matches!(self.medium, Medium::ReadOnlyMemory { .. }) => {
                return Err(StoreError::Full);
            }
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
            self.mirror.release_space();
            return Err(if failure.is_recoverable {
                self.revoke_commit(failure.error, reader)
            } else {
                failure.error
            });
        }
        self.has_old_format = false;
        if self.is_full {
            // Without a reserve, a growing write-ahead log would take the space that its checkpoint needs.
            self.checkpointer.run_now(&self.connection);
        } else {
            self.checkpointer.checkpoint_if_due(&self.connection, reader);
            self.grow_reserve();
        }
        Ok(())
    }

    fn commit_transaction(&mut self, reader: &DiskReader) -> Result<(), CommitFailure> {
        let mut records = Vec::new();
        if !self.staged_mirror_records.is_empty() && !self.is_recovering {
            records =
                prefix_commit_count(self.staged.recent.get_commit_count() + 1, &self.staged_mirror_records);
        }
        let (database_length, free_length) = self
            .prepare_commit(records.len())
            .map_err(|error| CommitFailure { error, is_recoverable: false })?;
        let checkpoint_space = self
            .reserve_checkpoint_space(database_length, free_length)
            .map_err(|error| CommitFailure { error, is_recoverable: false })?;
        let mut is_recoverable = false;
        let result = self.write(|connection, _| {
            let result = connection.prepare_cached("COMMIT")?.execute([]);
            is_recoverable = result.as_ref().is_err_and(is_commit_recoverable);
            Ok(result.map(drop)?)
        });
        drop(checkpoint_space);
        result.map_err(|error| CommitFailure { error, is_recoverable })?;
        self.transaction = DatabaseTransaction::Idle;
        self.reused_length += self.free_length.saturating_sub(free_length);
        (self.committed, self.database_length, self.free_length) =
            (self.staged.clone(), database_length, free_length);
        reader.publish(self.staged.clone());
        self.staged_mirror_records = Vec::new();
        if !self.is_recovering {
            self.mirror.append(&records);
            self.write_counter();
        }
        Ok(())
    }

    /// Writes the commit's row, and checks that the files can take what follows the commit. Returns the lengths of the database
    /// and of its free pages.
    fn prepare_commit(&mut self, mirror_record_length: usize) -> Result<(u64, u64), StoreError> {
        self.write(|connection, contents| {
            contents.recent.write_row(connection, contents.pair_summary.digest)
        })?;
        // Beyond a file size limit no checkpoint could succeed, and so no later removal either.
        let database_length = database::get_database_length(&self.connection)?;
        if database_length > self.database_length && !self.is_in_memory() {
            self.reserve.check_size_limit(database_length).map_err(DiskError::from)?;
        }
        // Any other error means that the mirror is the damaged file, which must not stop the writes.
        if mirror_record_length > 0
            && self.mirror.allocate_space(mirror_record_length).is_err_and(|error| is_space_error(&error))
        {
            return Err(StoreError::Full);
        }
        Ok((database_length, database::get_free_length(&self.connection)?))
    }

    /// Sets aside the blocks that the database's new pages and its reused holes will take, unless the reserve or the free space
    /// is known to hold them. A commit that fitted only in the write-ahead log could never be copied, and so would keep all
    /// further writes out.
    fn reserve_checkpoint_space(
        &self,
        database_length: u64,
        free_length: u64,
    ) -> Result<Option<SpareSpace>, StoreError> {
        if self.is_recovering {
            return Ok(None);
        }
        let reused_length = self.free_length.saturating_sub(free_length);
        let mut length = self.measure_uncopied_growth(database_length, self.reused_length + reused_length);
        if self.is_full {
            let added_length = database_length.saturating_sub(self.database_length);
            length = length.max(added_length + self.measure_reused_holes(reused_length));
        }
        if length == 0 {
            return Ok(None);
        }
        let Ok(file) = open_private_file(&self.log_path.with_file_name(SPARE_FILE_NAME)) else {
            return Ok(None);
        };
        let space = SpareSpace(file);
        match fs4::FileExt::allocate(&space.0, length) {
            Err(error) if is_space_error(&error) => Err(StoreError::Full),
            _ => Ok(Some(space)),
        }
    }

    /// The bytes that a checkpoint allocates to extend the file to `database_length` and to write `reused_length` bytes of free
    /// pages, or 0 if they are sure to fit. A backup blocks checkpoints, so they can be those of many commits.
    fn measure_uncopied_growth(&self, database_length: u64, reused_length: u64) -> u64 {
        let length = self.measure_checkpoint_blocks(database_length, reused_length);
        let is_fitting = length <= self.reserve.length
            || self.reserve.measure_free_space() >= length + MAX_UNWRITTEN_LENGTH;
        if is_fitting { 0 } else { length }
    }

    /// Like [`StoreWriter::measure_uncopied_growth`], whether or not the bytes fit.
    fn measure_checkpoint_blocks(&self, database_length: u64, reused_length: u64) -> u64 {
        let file_length = self.database_file.metadata().map_or(database_length, |metadata| metadata.len());
        database_length.saturating_sub(file_length) + self.measure_reused_holes(reused_length)
    }

    /// The part of `reused_length` bytes of free pages that may have no blocks.
    fn measure_reused_holes(&self, reused_length: u64) -> u64 {
        match reused_length {
            0 => 0,
            _ => reused_length.min(measure_holes(&self.log_path.with_file_name(DATABASE_FILE_NAME))),
        }
    }

    /// Lowers `reused_length` to what checkpoints have left in the write-ahead log. No transaction may be open.
    fn limit_reused_length(&mut self) {
        if self.reused_length > 0
            && let Ok(uncopied_length) = read_uncopied_log_length(&self.connection)
        {
            self.reused_length = self.reused_length.min(uncopied_length);
        }
    }

    pub(super) fn begin_recovery(&mut self) -> DiskResult<()> {
        self.is_recovering = true;
        Ok(self.counter.mark_recovery()?)
    }

    pub(super) fn end_recovery(&mut self) {
        if self.is_in_memory() {
            self.medium = Medium::ReadOnlyMemory { free_length: self.reserve.measure_free_space() };
            return;
        }
        self.is_recovering = false;
        self.mirror.append(&prefix_commit_count(self.committed.recent.get_commit_count(), &[]));
        self.write_counter();
        self.counter.sync_record();
    }

    pub(super) fn complete_mirror(&mut self, content: &[u8], records: &[u8]) {
        self.mirror
            .append_missing(content, &prefix_commit_count(self.committed.recent.get_commit_count(), records));
        self.write_counter();
        self.counter.sync_record();
    }

    pub(super) fn replace_mirror(&mut self, records: &[u8]) -> DiskResult<()> {
        self.mirror.replace(
            &[records, &prefix_commit_count(self.committed.recent.get_commit_count(), &[])].concat(),
        )?;
        self.write_counter();
        self.counter.sync_record();
        Ok(())
    }

    fn write_counter(&mut self) {
        self.counter.write(CounterRecord {
            commit_count: self.committed.recent.get_commit_count(),
            mirror_digest: self.mirror.get_digest(),
            mirror_length: self.mirror.length,
        });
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
        if !self.is_idle() {
            let log_length = fs::metadata(&self.log_path).map_or(0, |metadata| metadata.len());
            self.rolled_back_length = self.reserve.measure_free_space().saturating_add(log_length);
        }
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
        self.reserve.release()?;
        let result = self.truncate_log().or_else(|error| match error.0 {
            StoreError::Full => self.remove_uncommitted_frames().and_then(|()| self.truncate_log()),
            _ => Err(error),
        });
        match result.map(drop) {
            // A removal may still fit in the write-ahead log.
            Err(DiskError(StoreError::Full)) => Ok(()),
            result => result,
        }
    }

    /// A transaction that did not fit leaves its frames in the write-ahead log, in the space that a checkpoint needs.
    fn remove_uncommitted_frames(&self) -> DiskResult<()> {
        let length = read_committed_log_length(&self.connection)?;
        let file = open_private_file(&self.log_path)?;
        if file.metadata()?.len() > length {
            file.set_len(length)?;
        }
        Ok(())
    }

    pub(super) fn deallocate_free_pages(&mut self) -> DiskResult<()> {
        clear_errno();
        let commit_count = self.committed.recent.get_commit_count();
        if self.is_in_memory()
            || self.deallocated_commit_count == commit_count
            || database::get_free_length(&self.connection)? == 0
            || !self.truncate_log()?
        {
            return Ok(());
        }
        self.deallocated_commit_count = commit_count;
        database::check_pages(&self.connection)?;
        Ok(deallocate_free_pages(&self.database_file)?)
    }

    /// Copies the write-ahead log to the database and empties it. Returns false if a reader prevented that.
    fn truncate_log(&mut self) -> DiskResult<bool> {
        self.checkpointer.wait_for_thread();
        self.checkpointer.log_length = 0;
        clear_errno();
        self.connection.busy_timeout(TRUNCATION_TIMEOUT)?;
        let is_busy =
            self.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get::<_, bool>(0));
        self.connection.busy_timeout(BUSY_TIMEOUT)?;
        Ok(!is_busy?)
    }

    pub(super) fn has_space_for_reserve(&mut self) -> bool {
        !self.is_in_memory() && self.get_file_lengths().is_ok_and(|lengths| self.reserve.can_restore(lengths))
    }

    pub(super) fn grow_reserve(&mut self) {
        if !self.is_in_memory()
            && let Ok(lengths) = self.get_file_lengths()
        {
            let allocate = if self.is_full { Reserve::restore } else { Reserve::grow };
            self.is_full = allocate(&mut self.reserve, lengths).is_err();
        }
    }

    pub(super) fn count_missing_reserve_bytes(&self) -> u64 {
        let lengths = self.is_full.then(|| self.get_file_lengths().ok()).flatten();
        // While checkpoints fail, the growth can pass the reserve's length with any commit, which then needs all of it at once.
        let growth_length = match self.checkpointer.get_error() {
            Some(_) => self.measure_checkpoint_blocks(self.database_length, self.reused_length),
            None => self.measure_uncopied_growth(self.database_length, self.reused_length),
        };
        lengths.map_or(0, |lengths| self.reserve.count_missing_bytes(lengths)) + growth_length
    }

    pub(super) fn get_used_length(&self) -> u64 {
        self.database_length.saturating_sub(self.free_length)
    }

    fn get_file_lengths(&self) -> DiskResult<FileLengths> {
        let database = database::get_database_length(&self.connection)?;
        Ok(FileLengths { database, log: self.checkpointer.log_length, mirror: self.mirror.length })
    }
}

impl Drop for StoreWriter {
    fn drop(&mut self) {
        if let Ok(lengths) = self.get_file_lengths() {
            let _ = self.reserve.shrink(lengths);
        }
    }
}

fn prefix_commit_count(commit_count: u64, records: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    MirrorRecord::Commit { commit_count }.encode(&mut bytes);
    bytes.extend_from_slice(records);
    bytes
}

/// Creates the write-ahead log and its index before the first connection, since SQLite does not report a lack of inodes as a
/// full disk. Returns where the index can be.
fn create_log_files(directory: &Path) -> LogIndex {
    let lacks_space = |name: &str| {
        let path = directory.join(name);
        !path.exists() && open_private_file(&path).is_err_and(|error| is_space_error(&error))
    };
    if lacks_space(LOG_FILE_NAME) {
        let _ = fs::remove_file(directory.join(SPARE_FILE_NAME));
        return LogIndex::Memory;
    }
    if lacks_space(&format!("{DATABASE_FILE_NAME}-shm")) { LogIndex::Memory } else { LogIndex::File }
}

/// SQLite holds no lock on the write-ahead log, so closing a second descriptor of it releases none.
fn sync_log(path: &Path) -> std::io::Result<()> {
    let file = open_private_file(path)?;
    if file.metadata()?.len() == 0 {
        return Ok(());
    }
    file.sync_all().and_then(|()| sync_parent_directory(path))
}

fn create_database(connection: &Connection) -> DiskResult<Contents> {
    let mut contents = Contents::default();
    execute(connection, "BEGIN IMMEDIATE")?;
    database::create_schema(connection)?;
    log::create_log(connection)?;
    contents.recent.write_row(connection, contents.pair_summary.digest)?;
    execute(connection, "COMMIT")?;
    Ok(contents)
}

fn execute(connection: &Connection, sql: &str) -> DiskResult<()> {
    connection.prepare_cached(sql)?.execute([])?;
    Ok(())
}
