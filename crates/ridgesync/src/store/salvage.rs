//! Reading what is left of a damaged database, row by row, without its indexes.

use std::path::Path;

use ridgesync_core::store::StoreError;
use ridgesync_core::{Entry, EntryRef};
use rusqlite::{Connection, Row};

use super::block::Block;
use super::database::{connect_reader, get_blob};
use super::error::DiskResult;
use super::recent::CommitRecord;
use super::run::decode_run;
use super::{DATABASE_FILE_NAME, pairs};

/// A damaged database. Every method skips what it cannot read or verify.
pub(crate) struct DamagedStore(Option<Connection>);

impl DamagedStore {
    pub(crate) fn open(store_directory: &Path) -> Self {
        Self(connect_reader(&store_directory.join(DATABASE_FILE_NAME)).ok())
    }

    /// Visits the intact entries, one row's worth at a time, in no particular order.
    pub(crate) fn scan_entries(
        &self,
        mut visit: impl FnMut(Vec<Entry>) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let decode_block = |row: &Row<'_>| {
            let block = Block::decode(get_blob(row, 0)?)?;
            Ok(block.runs.iter().filter_map(|run| run.verify()).flatten().map(EntryRef::to_entry).collect())
        };
        self.scan_rows("block", "blocks", decode_block, &mut visit)?;
        let decode_commit = |row: &Row<'_>| {
            let updates = CommitRecord::decode(get_blob(row, 0)?)?.updates();
            Ok(updates
                .flat_map(|(writer, bytes)| decode_run(writer, bytes))
                .map(EntryRef::to_entry)
                .collect())
        };
        self.scan_rows("record", "commits", decode_commit, visit)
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
        let Some(Ok(mut statement)) = self.0.as_ref().map(|connection| connection.prepare(&sql)) else {
            return Ok(());
        };
        let row_id_index = statement.column_count() - 1;
        let (mut next_row_id, mut failure_count) = (Some(0i64), 0i64);
        while let Some(row_id) = next_row_id {
            let mut read_row =
                || statement.query_row([row_id], |row| Ok((row.get::<_, i64>(row_id_index)?, decode(row))));
            // One failed read does not show that the row is lost.
            let result = read_row().or_else(|_| read_row());
            let step = match result {
                Err(rusqlite::Error::QueryReturnedNoRows) => break,
                Ok((found_row_id, value)) if found_row_id >= row_id => {
                    value.map_or(Ok(()), &mut visit)?;
                    failure_count = 0;
                    (found_row_id - row_id).saturating_add(1)
                }
                // Steps over an unreadable page row by row, and over an unreadable table ever faster.
                _ => {
                    failure_count += 1;
                    1 << (failure_count / 512).min(62)
                }
            };
            next_row_id = row_id.checked_add(step);
        }
        Ok(())
    }
}
