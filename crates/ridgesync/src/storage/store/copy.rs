//! A verified copy of a database that another connection may be writing.

use std::path::Path;

use ridgesync_core::DotRange;
use ridgesync_core::store::StoreError;
use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};

use super::block::{LOG_END, LOG_START};
use super::error::{DiskError, DiskResult, clear_errno};
use super::{DATABASE_FILE_NAME, DiskStore, LOG_FILE_NAME, STORE_DIRECTORY_NAME, database, log};
use crate::files::open_private_file;

/// The pages between two syncs, and reports of progress.
const STEP_PAGE_COUNT: i32 = 2048;

/// One commit of a database. While it exists, the write-ahead log only grows.
pub(in crate::storage) struct DatabaseSnapshot(Connection);

impl DatabaseSnapshot {
    /// The files of a database that no connection has open.
    pub(in crate::storage) const FILE_NAMES: [&str; 2] = [DATABASE_FILE_NAME, LOG_FILE_NAME];

    /// Begins at the last commit. Unless a node is running, that creates files in `data_directory`.
    pub(in crate::storage) fn begin(data_directory: &Path) -> Result<Self, StoreError> {
        let path = data_directory.join(STORE_DIRECTORY_NAME).join(DATABASE_FILE_NAME);
        let begin_transaction = || -> DiskResult<_> {
            // SQLite would delete the write-ahead log of an empty file, from which a rebuild can salvage rows.
            if path.metadata()?.len() < database::PAGE_SIZE {
                return Err(DiskError::damaged("the database lacks its first page"));
            }
            let connection = database::connect_reader(&path)?;
            connection.execute_batch("BEGIN")?;
            database::get_database_length(&connection)?;
            Ok(connection)
        };
        Ok(Self(begin_transaction()?))
    }

    /// Writes and syncs the database of `output_directory`. `on_progress` gets the copied and the total bytes.
    pub(in crate::storage) fn copy_to(
        self,
        output_directory: &Path,
        on_progress: &mut dyn FnMut(u64, u64),
    ) -> Result<(), StoreError> {
        let path = output_directory.join(STORE_DIRECTORY_NAME).join(DATABASE_FILE_NAME);
        let mut copy_pages = || -> DiskResult<()> {
            let file = open_private_file(&path)?;
            clear_errno();
            let mut target = Connection::open(&path)?;
            target.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;")?;
            let backup = Backup::new(&self.0, &mut target)?;
            loop {
                let result = backup.step(STEP_PAGE_COUNT)?;
                // One sync of the whole file would delay the node's commits on the same disk.
                file.sync_data()?;
                let progress = backup.progress();
                let [copied_length, total_length] =
                    [progress.pagecount - progress.remaining, progress.pagecount]
                        .map(|page_count| u64::from(page_count.cast_unsigned()) * database::PAGE_SIZE);
                on_progress(copied_length, total_length);
                match result {
                    StepResult::Done => break,
                    StepResult::More => {}
                    _ => return Err(DiskError(StoreError::Io("the database is locked".into()))),
                }
            }
            drop(backup);
            target.close().map_err(|(_, error)| error)?;
            Ok(file.sync_all()?)
        };
        Ok(copy_pages()?)
    }
}

impl DiskStore {
    /// Checks every run of entries, which [`DiskStore::check_integrity`] leaves out.
    pub(in crate::storage) fn list_damaged_entries(&self) -> Result<Vec<DotRange>, StoreError> {
        self.read(|connection, _| {
            let (mut position, mut ranges) = (LOG_START, Vec::new());
            while position != LOG_END {
                position = log::read_block(connection, position, |block| {
                    ranges
                        .extend(block.runs.iter().filter(|run| run.verify().is_none()).map(|run| run.range));
                    Ok(block.end)
                })?;
            }
            Ok(ranges)
        })
    }
}
