//! The `pairs` table, which holds every key-value table under a one-byte key prefix.
//!
//! Each row has a checksum. Their wrapping sum, the *digest*, is stored with every commit, so a lost row
//! is detected as well.

use rusqlite::blob::ZeroBlob;
use rusqlite::{Connection, MAIN_DB, OptionalExtension, Row};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::database::get_blob;
use super::error::{DiskError, DiskResult};

/// A value of this length is written straight to its pages. SQLite would first copy a bound parameter twice.
const MIN_STREAMED_LENGTH: usize = 128 << 10;

pub(super) fn get_value(connection: &Connection, table: u8, key: &[u8]) -> DiskResult<Option<Vec<u8>>> {
    let mut statement = connection.prepare_cached("SELECT key, checksum, value FROM pairs WHERE key = ?1")?;
    let mut rows = statement.query([prefix_key(table, key)])?;
    rows.next()?.map(|row| Ok(verify_row(row)?.1.to_vec())).transpose()
}

/// Sets or removes `key`, and updates `digest`.
pub(super) fn put_value(
    connection: &Connection,
    digest: &mut u64,
    table: u8,
    key: &[u8],
    value: Option<&[u8]>,
) -> DiskResult<()> {
    let key = prefix_key(table, key);
    let old_row: Option<(i64, i64)> = connection
        .prepare_cached("SELECT rowid, checksum FROM pairs WHERE key = ?1")?
        .query_row([&key], |row| Ok((row.get(0)?, row.get(1)?)))
        .optional()?;
    if let Some((row_id, checksum)) = old_row {
        connection.prepare_cached("DELETE FROM pairs WHERE rowid = ?1")?.execute([row_id])?;
        *digest = digest.wrapping_sub(get_digest_term(&key, checksum));
    }
    if let Some(value) = value {
        let checksum = compute_checksum(&key, value);
        insert_row(connection, &key, checksum, value)?;
        *digest = digest.wrapping_add(get_digest_term(&key, checksum));
    }
    Ok(())
}

/// Visits each key and value of `table`, ascending by key.
pub(super) fn scan_table(
    connection: &Connection,
    table: u8,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> DiskResult<()> {
    let mut statement = connection
        .prepare_cached("SELECT key, checksum, value FROM pairs WHERE key >= ?1 AND key < ?2 ORDER BY key")?;
    let mut rows = statement.query(([table], [table + 1]))?;
    while let Some(row) = rows.next()? {
        let (key, value) = verify_row(row)?;
        visit(&key[1..], value);
    }
    Ok(())
}

/// Removes every key of `table`, and updates `digest`.
pub(super) fn clear_table(connection: &Connection, digest: &mut u64, table: u8) -> DiskResult<()> {
    *digest = digest.wrapping_sub(compute_digest(connection, table, table + 1)?);
    connection
        .prepare_cached("DELETE FROM pairs WHERE key >= ?1 AND key < ?2")?
        .execute(([table], [table + 1]))?;
    Ok(())
}

/// Checks that the index has exactly the rows that `digest` covers. Reads no values.
pub(super) fn check_digest(connection: &Connection, digest: u64) -> DiskResult<()> {
    if compute_digest(connection, 0, u8::MAX)? == digest {
        return Ok(());
    }
    Err(DiskError::damaged("the key-value index does not match its digest"))
}

/// The total length of the values of `table`.
pub(super) fn measure_table(connection: &Connection, table: u8) -> DiskResult<u64> {
    let mut statement =
        connection.prepare_cached("SELECT total(length(value)) FROM pairs WHERE key >= ?1 AND key < ?2")?;
    Ok(statement.query_row(([table], [table + 1]), |row| row.get::<_, f64>(0))? as u64)
}

/// Returns the prefixed key and the value of a row that has the columns `key, checksum, value`.
pub(super) fn verify_row<'a>(row: &'a Row<'_>) -> DiskResult<(&'a [u8], &'a [u8])> {
    let (key, value) = (get_blob(row, 0)?, get_blob(row, 2)?);
    if key.is_empty() || row.get::<_, i64>(1)? != compute_checksum(key, value) {
        return Err(DiskError::damaged(format!("the value of key {} fails its checksum", hex::encode(key))));
    }
    Ok((key, value))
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
