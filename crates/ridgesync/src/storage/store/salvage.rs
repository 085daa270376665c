//! Reading what is left of a damaged database, row by row, without its indexes.

mod leaf_rows;
mod pages;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::store::StoreError;
use ridgesync_core::{Dot, DotSet, Entry, EntryRef};
use rusqlite::{Connection, OptionalExtension, Row};

use self::leaf_rows::{LeafRow, list_leaf_rows};
use self::pages::PageReader;
use super::bad_sectors::truncate_at_bad_sector;
use super::block::{Block, LOG_END, LOG_START};
use super::database::{build_first_page, connect_salvager, get_blob};
use super::error::{DiskError, DiskResult, is_space_error};
use super::mirror::find_commit_count;
use super::recent::CommitRecord;
use super::run::decode_run;
use super::{DATABASE_FILE_NAME, LOG_FILE_NAME, RESERVE_FILE_NAME, pairs, scan_sectors};
use crate::files::{open_private_file, sync_parent_directory};

/// How often a read is tried before its error counts.
const READ_ATTEMPT_COUNT: usize = 3;

/// A set is extended by this many dots at once, since each union copies it.
const DOT_BATCH_COUNT: usize = 1 << 16;

/// A damaged database. Every method skips the rows that are damaged or on bad sectors, and fails on any other error.
pub(crate) struct DamagedStore {
    /// `None` if the schema is damaged.
    connection: Option<Connection>,
    file: File,
    log_path: PathBuf,
    has_bad_sectors: Cell<bool>,
    /// The number of commits, if the last scan has found every entry of them.
    intact_commit_count: Cell<Option<u64>>,
}

impl DamagedStore {
    /// Frees the reserve, and replaces the header and the schema, so that damage to them hides no row.
    pub(crate) fn open(store_directory: &Path) -> Result<Self, StoreError> {
        let _ = fs::remove_file(store_directory.join(RESERVE_FILE_NAME));
        let log_path = store_directory.join(LOG_FILE_NAME);
        let _ = truncate_at_bad_sector(&log_path);
        let path = store_directory.join(DATABASE_FILE_NAME);
        let mut file = open_private_file(&path).map_err(DiskError::from)?;
        // Without a database and a log there is no row to read.
        let has_content = file.metadata().map_err(DiskError::from)?.len() > 0
            || log_path.try_exists().map_err(DiskError::from)?;
        if has_content
            && let Err(error) = file.write_all(&build_first_page()?)
            && !is_space_error(&error)
            && !scan_sectors(&file)
        {
            return Err(DiskError::from(error).into());
        }
        // SQLite would delete the log of a file that a full disk has left empty. `scan_leaves` needs no connection.
        let is_empty = file.metadata().map_err(DiskError::from)?.len() == 0;
        let mut store = Self {
            connection: None,
            file,
            log_path,
            has_bad_sectors: Cell::new(false),
            intact_commit_count: Cell::new(None),
        };
        if !is_empty {
            store.connection = store.read_unless_damaged(|| connect_salvager(&path))?;
        }
        Ok(store)
    }

    /// Visits the intact entries, one row's worth at a time, in no particular order.
    pub(crate) fn scan_entries(
        &self,
        mut visit: impl FnMut(Vec<Entry>) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (mut block_ends, mut commit_numbers, mut oldest_number) = (BTreeMap::new(), BTreeSet::new(), 0);
        let mut are_runs_intact = true;
        let copy_value = |row: &Row<'_>| Ok(get_blob(row, 0)?.to_vec());
        self.scan_rows("block", "blocks", copy_value, |value| {
            let Ok(block) = Block::decode(&value) else { return Ok(()) };
            block_ends.insert(block.start, block.end);
            are_runs_intact &= block.runs.iter().all(|run| run.verify().is_some());
            visit(list_block_entries(&block).map(EntryRef::to_entry).collect())
        })?;
        self.scan_rows("record", "commits", copy_value, |value| {
            let Ok(record) = CommitRecord::decode(&value) else { return Ok(()) };
            commit_numbers.insert(record.number);
            oldest_number = oldest_number.max(record.oldest_number);
            visit(copy_commit_entries(&record))
        })?;
        let commit_count = commit_numbers.last().map(|number| number + 1);
        self.intact_commit_count.set(commit_count.filter(|&count| {
            are_runs_intact
                && commit_numbers.iter().copied().eq(oldest_number..count)
                && block_ends.keys().chain([&LOG_END]).eq([&LOG_START].into_iter().chain(block_ends.values()))
        }));
        // Free pages have deleted rows, so only what the tables lack counts.
        let is_lacking = |dot: Dot| block_ends.range(..=dot).next_back().is_none_or(|(_, end)| *end <= dot);
        self.scan_leaves(|row, value| {
            let entries = if row.has_integer_key {
                let record = CommitRecord::decode(value).ok();
                record
                    .filter(|record| record.number >= oldest_number && commit_numbers.insert(record.number))
                    .map(|record| copy_commit_entries(&record))
            } else {
                Block::decode(value).ok().map(|block| {
                    let entries = list_block_entries(&block).filter(|entry| is_lacking(entry.dot));
                    entries.map(EntryRef::to_entry).collect()
                })
            };
            entries.filter(|entries| !entries.is_empty()).map_or(Ok(()), &mut visit)
        })
    }

    /// The dots of the whole entries that [`DamagedStore::scan_entries`] visits, and the bytes of their bodies.
    pub(crate) fn measure_whole_entries(&self) -> Result<(DotSet, u64), StoreError> {
        let (mut dots, mut batch, mut byte_count) = (DotSet::new(), Vec::new(), 0);
        self.scan_entries(|entries| {
            for entry in entries.iter().map(Entry::as_ref).filter(|entry| entry.is_whole()) {
                batch.push(entry.dot);
                byte_count += entry.body.len() as u64;
            }
            if batch.len() >= DOT_BATCH_COUNT {
                dots.insert_all(&batch.drain(..).collect());
            }
            Ok(())
        })?;
        Ok((dots.union(&batch.into_iter().collect()), byte_count))
    }

    /// Makes what a scan reads durable. A killed node can have only written it.
    pub(crate) fn sync_files(&self) -> io::Result<()> {
        if self.log_path.try_exists()? {
            File::open(&self.log_path)?.sync_all()?;
        }
        self.file.sync_all()?;
        // The rename that set the store aside may not have been synced either.
        self.log_path.ancestors().take(2).try_for_each(sync_parent_directory)
    }

    /// Whether [`DamagedStore::scan_entries`] has found every entry, up to the last commit that appended to `mirror`.
    pub(crate) fn has_all_entries(&self, mirror: &[u8]) -> bool {
        self.intact_commit_count.get().is_some_and(|count| count >= find_commit_count(mirror, 0))
    }

    /// Visits the rows on every leaf page, each with its value.
    fn scan_leaves(
        &self,
        mut visit: impl FnMut(&LeafRow<'_>, &[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let convert_error = |error: io::Error| match error.kind() {
            ErrorKind::UnexpectedEof => DiskError::damaged("the database is truncated"),
            _ => DiskError(StoreError::Unreadable(error.to_string())),
        };
        let open_reader = || PageReader::open(&self.file, &self.log_path).map_err(convert_error);
        let Some(reader) = self.read_unless_damaged(open_reader)? else { return Ok(()) };
        let read_page = |number| self.read_unless_damaged(|| reader.read_page(number).map_err(convert_error));
        // The first page has the schema.
        for number in 2..=reader.page_count {
            let Some(page) = read_page(number)? else { continue };
            for row in list_leaf_rows(&page) {
                visit(&row, &row.read_value(read_page)?)?;
            }
        }
        Ok(())
    }

    /// Visits the intact keys and values of `table`.
    pub(crate) fn scan_table(
        &self,
        table: u8,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let decode_pair = |row: &Row<'_>| {
            let (key, value) = pairs::verify_row(row)?;
            Ok((key[0] == table).then(|| (key[1..].to_vec(), value.to_vec())))
        };
        self.scan_rows("key, checksum, value", "pairs", decode_pair, |pair| {
            pair.map_or(Ok(()), |(key, value)| visit(&key, &value))
        })
    }

    fn scan_rows<T>(
        &self,
        columns: &str,
        table: &str,
        decode: impl Fn(&Row<'_>) -> DiskResult<T>,
        mut visit: impl FnMut(T) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let sql = format!("SELECT {columns}, rowid FROM {table} WHERE rowid >= ?1 ORDER BY rowid LIMIT 1");
        let Some(connection) = &self.connection else { return Ok(()) };
        let Some(mut statement) = self.read_unless_damaged(|| Ok(connection.prepare(&sql)?))? else {
            return Ok(());
        };
        let row_id_index = statement.column_count() - 1;
        let (mut next_row_id, mut failure_count, mut failed_row_id) = (Some(0i64), 0i64, None);
        while let Some(row_id) = next_row_id {
            let result = self.read_unless_damaged(|| {
                let read_row = |row: &Row<'_>| Ok((row.get::<_, i64>(row_id_index)?, decode(row)));
                Ok(statement.query_row([row_id], read_row).optional()?)
            })?;
            let result =
                result.filter(|row| row.as_ref().is_none_or(|(found_row_id, _)| *found_row_id >= row_id));
            failure_count = if result.is_some() { 0 } else { failure_count + 1 };
            next_row_id = match (result, failed_row_id.take()) {
                // Steps over a damaged page row by row, and over a damaged table ever faster.
                (None, _) => {
                    failed_row_id = Some(row_id);
                    row_id.checked_add(1 << (failure_count / 512).min(62))
                }
                // A long step can have passed intact rows.
                (Some(_), Some(failed_row_id)) if failed_row_id + 1 < row_id => Some(failed_row_id + 1),
                (Some(Some((found_row_id, value))), _) => {
                    value.map_or(Ok(()), &mut visit)?;
                    found_row_id.checked_add(1)
                }
                (Some(None), _) => None,
            };
        }
        Ok(())
    }

    /// Returns `None` only if what `read` needs is damaged or on a bad sector.
    fn read_unless_damaged<T>(
        &self,
        mut read: impl FnMut() -> DiskResult<T>,
    ) -> Result<Option<T>, StoreError> {
        let mut attempt = || {
            super::error::clear_errno();
            read().map_err(StoreError::from)
        };
        let first_result = attempt();
        match (1..READ_ATTEMPT_COUNT).fold(first_result, |result, _| result.or_else(|_| attempt())) {
            Err(StoreError::Damaged(_)) => Ok(None),
            Err(StoreError::Unreadable(_)) if self.has_bad_sectors.get() || scan_sectors(&self.file) => {
                self.has_bad_sectors.set(true);
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

fn list_block_entries<'a>(block: &Block<'a>) -> impl Iterator<Item = EntryRef<'a>> {
    block.runs.iter().filter_map(|run| run.verify()).flatten()
}

fn copy_commit_entries(record: &CommitRecord<'_>) -> Vec<Entry> {
    record.updates().flat_map(|(writer, bytes)| decode_run(writer, bytes)).map(EntryRef::to_entry).collect()
}
