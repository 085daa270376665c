//! The `pairs` table, which holds every key-value table under a one-byte key prefix.
//!
//! Each row has a checksum. Their wrapping sum, the *digest*, is stored with every commit, so a lost row
//! is detected as well. A long value has several rows with one key, in the order of their row ids.

use rusqlite::blob::ZeroBlob;
use rusqlite::{Connection, MAIN_DB, Params, Row};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::database::get_blob;
use super::error::{DiskError, DiskResult};

/// A value of this length is written straight to its pages. SQLite would first copy a bound parameter twice.
const MIN_STREAMED_LENGTH: usize = 128 << 10;

/// The longest part of a value in one row. SQLite refuses a row above 1,000,000,000 bytes.
const MAX_PART_LENGTH: usize = if cfg!(test) { 200_000 } else { 256 << 20 };

/// What the writer keeps current, so that no reader has to scan the rows.
#[derive(Clone, Copy, Default)]
pub(super) struct PairSummary {
    pub digest: u64,
    /// The total length of the values of each of the replica's tables. They only serve the status.
    pub value_lengths: [u64; 8],
}

impl PairSummary {
    /// Checks that the index has exactly the rows that `digest` covers, and measures them. Reads no values.
    pub(super) fn load(connection: &Connection, digest: u64) -> DiskResult<Self> {
        if compute_digest(connection, 0, u8::MAX)? != digest {
            return Err(DiskError::damaged("the key-value index does not match its digest"));
        }
        let mut summary = Self { digest, ..Self::default() };
        // A damaged page is handled by the read that needs its values.
        if let Err(DiskError(error)) = summary.measure_rows(connection) {
            tracing::warn!(%error, "cannot measure the tables, so the status counts some of their bytes as log_bytes");
        }
        Ok(summary)
    }

    /// Reads the rows in the order of their pages, which the index would visit at random.
    fn measure_rows(&mut self, connection: &Connection) -> DiskResult<()> {
        let mut statement = connection.prepare("SELECT key, length(value) FROM pairs")?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            if let Some(table) = get_blob(row, 0)?.first() {
                self.add_length(*table, row.get(1)?);
            }
        }
        Ok(())
    }

    fn add_length(&mut self, table: u8, length: i64) {
        if let Some(total) = self.value_lengths.get_mut(usize::from(table)) {
            *total = total.saturating_add_signed(length);
        }
    }
}

pub(super) fn get_value(connection: &Connection, table: u8, key: &[u8]) -> DiskResult<Option<Vec<u8>>> {
    let (sql, mut result) = ("SELECT key, checksum, value, rowid FROM pairs WHERE key = ?1", None);
    visit_values(connection, sql, [prefix_key(table, key)], |_, value| result = Some(value))?;
    Ok(result)
}

/// Sets or removes `key`, and updates `summary`.
pub(super) fn put_value(
    connection: &Connection,
    summary: &mut PairSummary,
    table: u8,
    key: &[u8],
    value: Option<&[u8]>,
) -> DiskResult<()> {
    let key = prefix_key(table, key);
    let old_rows: Vec<(i64, i64, Option<i64>)> = connection
        .prepare_cached("SELECT rowid, checksum, length(value) FROM pairs WHERE key = ?1")?
        .query_map([&key], |row| Ok((row.get(0)?, row.get(1)?, row.get(2)?)))?
        .collect::<Result<_, _>>()?;
    for (row_id, checksum, length) in old_rows {
        connection.prepare_cached("DELETE FROM pairs WHERE rowid = ?1")?.execute([row_id])?;
        summary.digest = summary.digest.wrapping_sub(get_digest_term(&key, checksum));
        summary.add_length(table, -length.unwrap_or(0));
    }
    let Some(value) = value else { return Ok(()) };
    for part in value.chunks(MAX_PART_LENGTH).chain(value.is_empty().then_some(value)) {
        let checksum = compute_checksum(&key, part);
        insert_row(connection, &key, checksum, part)?;
        summary.digest = summary.digest.wrapping_add(get_digest_term(&key, checksum));
        summary.add_length(table, part.len() as i64);
    }
    Ok(())
}

/// Visits each key and value of `table`, ascending by key.
pub(super) fn scan_table(
    connection: &Connection,
    table: u8,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> DiskResult<()> {
    let sql = "SELECT key, checksum, value, rowid FROM pairs WHERE key >= ?1 AND key < ?2 ORDER BY key";
    visit_values(connection, sql, ([table], [table + 1]), |key, value| visit(&key[1..], &value))
}

/// Removes every key of `table`, and updates `summary`.
pub(super) fn clear_table(connection: &Connection, summary: &mut PairSummary, table: u8) -> DiskResult<()> {
    summary.digest = summary.digest.wrapping_sub(compute_digest(connection, table, table + 1)?);
    summary.add_length(table, i64::MIN);
    connection
        .prepare_cached("DELETE FROM pairs WHERE key >= ?1 AND key < ?2")?
        .execute(([table], [table + 1]))?;
    Ok(())
}

/// Returns the prefixed key and the value of a row that has the columns `key, checksum, value`.
pub(super) fn verify_row<'a>(row: &'a Row<'_>) -> DiskResult<(&'a [u8], &'a [u8])> {
    let (key, value) = (get_blob(row, 0)?, get_blob(row, 2)?);
    if key.is_empty() || row.get::<_, i64>(1)? != compute_checksum(key, value) {
        return Err(DiskError::damaged(format!("the value of key {} fails its checksum", hex::encode(key))));
    }
    Ok((key, value))
}

/// Visits the prefixed keys and the values of the rows of `sql`, which are ordered by key.
fn visit_values(
    connection: &Connection,
    sql: &str,
    parameters: impl Params,
    mut visit: impl FnMut(&[u8], Vec<u8>),
) -> DiskResult<()> {
    let mut statement = connection.prepare_cached(sql)?;
    let mut rows = statement.query(parameters)?;
    let (mut current_key, mut parts) = (Vec::new(), Vec::<(i64, Vec<u8>)>::new());
    let mut visit_parts = |key: &[u8], parts: &mut Vec<(i64, Vec<u8>)>| {
        parts.sort_unstable_by_key(|(row_id, _)| *row_id);
        let mut parts = parts.drain(..).map(|(_, part)| part);
        if let Some(mut value) = parts.next() {
            parts.for_each(|part| value.extend_from_slice(&part));
            visit(key, value);
        }
    };
    while let Some(row) = rows.next()? {
        let (key, part) = verify_row(row)?;
        if key != current_key {
            visit_parts(&current_key, &mut parts);
            current_key = key.to_vec();
        }
        parts.push((row.get(3)?, part.to_vec()));
    }
    visit_parts(&current_key, &mut parts);
    Ok(())
}

fn insert_row(connection: &Connection, key: &[u8], checksum: i64, value: &[u8]) -> DiskResult<()> {
    let mut statement = connection.prepare_cached("INSERT INTO pairs VALUES (?1, ?2, ?3)")?;
    if value.len() >= MIN_STREAMED_LENGTH {
        let row_id = statement.insert((key, checksum, ZeroBlob(value.len() as u64)))?;
        let mut blob = connection.blob_open(MAIN_DB, c"pairs", c"value", row_id, false)?;
        blob.write_at(value, 0)?;
        blob.close()?;
    } else {
        statement.execute((key, checksum, value))?;
    }
    Ok(())
}

fn compute_digest(connection: &Connection, first_table: u8, end_table: u8) -> DiskResult<u64> {
    let mut statement =
        connection.prepare_cached("SELECT key, checksum FROM pairs WHERE key >= ?1 AND key < ?2")?;
    let mut rows = statement.query(([first_table], [end_table]))?;
    let mut digest = 0u64;
    while let Some(row) = rows.next()? {
        digest = digest.wrapping_add(get_digest_term(get_blob(row, 0)?, row.get(1)?));
    }
    Ok(digest)
}

fn compute_checksum(key: &[u8], value: &[u8]) -> i64 {
    xxh3_64_with_seed(value, xxh3_64(key)).cast_signed()
}

fn get_digest_term(key: &[u8], checksum: i64) -> u64 {
    xxh3_64_with_seed(key, checksum.cast_unsigned())
}

fn prefix_key(table: u8, key: &[u8]) -> Vec<u8> {
    [&[table], key].concat()
}
