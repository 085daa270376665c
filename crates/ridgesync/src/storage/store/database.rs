//! The SQLite file: its schema and its settings.

use std::fs::File;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};

pub use ridgesync_core::STORE_FORMAT_VERSION;
use ridgesync_core::store::StoreError;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, MAIN_DB, OpenFlags, Row};

use super::error::{DiskError, DiskResult, clear_errno};
use super::memory_limit::compute_memory_limit;

/// The oldest version that opens. `Replica::open` converts its state, boards and journal.
pub(super) const MIN_STORE_FORMAT_VERSION: u32 = 2;

/// "Rdgs", which `file` and SQLite's tools show as the application id.
const APPLICATION_ID: u32 = 0x5264_6773;

pub(super) const PAGE_SIZE: u64 = 4096;

/// The layout of the write-ahead log.
pub(super) const LOG_HEADER_LENGTH: usize = 32;
pub(super) const FRAME_HEADER_LENGTH: usize = 24;
pub(super) const FRAME_LENGTH: usize = FRAME_HEADER_LENGTH + PAGE_SIZE as usize;

/// Fields of the header of a SQLite file.
const WRITE_VERSION_OFFSET: usize = 18;
const PAGE_COUNT_OFFSET: usize = 28;

/// Starts the URI of a database in memory, which the connections of this process share.
const MEMORY_URI_PREFIX: &str = "file:/ridgesync-memory-";

const SCHEMA: &str = "
    CREATE TABLE blocks(start BLOB PRIMARY KEY, block BLOB);
    CREATE TABLE commits(number INTEGER PRIMARY KEY, record BLOB);
    CREATE TABLE pairs(key BLOB, checksum INTEGER, value BLOB);
    CREATE INDEX pairs_by_key ON pairs(key, checksum);";

/// Where the first connection of the process puts the index of the write-ahead log. Later ones share it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LogIndex {
    File,
    /// It needs no disk space, but locks out every other process.
    Memory,
    /// Like `Memory`, but private to the connection and without any lock. No connection may write the database meanwhile.
    Unlocked,
}

/// Opens the connection that writes. Each commit syncs the write-ahead log.
///
/// A transaction may keep 4 MiB of changed pages. If a spilled page changes again, SQLite reads the whole
/// transaction back to recompute its checksums.
pub(super) fn connect_writer(path: &Path, mut file: &File, log_index: LogIndex) -> DiskResult<Connection> {
    let mut header = Vec::new();
    file.rewind()?;
    file.take(WRITE_VERSION_OFFSET as u64 + 1)
        .read_to_end(&mut header)
        .map_err(|error| DiskError(StoreError::Unreadable(error.to_string())))?;
    // SQLite would open the file read-only, which looks like a lack of permission.
    if let Some(version @ 3..) = header.get(WRITE_VERSION_OFFSET) {
        return Err(DiskError::damaged(format!("the header's write version {version} exceeds 2")));
    }
    let connection = connect(path, OpenFlags::SQLITE_OPEN_READ_WRITE, log_index)?;
    connection.pragma_update(None, "page_size", PAGE_SIZE.cast_signed())?;
    connection.execute_batch("PRAGMA journal_mode = WAL")?;
    let mode: String = connection.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
    if mode != "wal" {
        let message = format!("journal_mode is {mode}, expected wal; the file system must be local");
        return Err(DiskError(StoreError::Io(message)));
    }
    connection.execute_batch(
        "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
         PRAGMA journal_size_limit = 16777216; PRAGMA cache_size = -1024; PRAGMA cache_spill = 1024;
         PRAGMA wal_autocheckpoint = 0; PRAGMA temp_store = MEMORY;",
    )?;
    Ok(connection)
}

/// Creates a database in memory. Returns its writer, and the path for [`connect_reader`].
///
/// The `memdb` VFS would limit it to 1 GiB. A shared cache locks tables, so readers must not run until the last commit.
pub(super) fn connect_memory_writer() -> DiskResult<(Connection, PathBuf)> {
    let path =
        PathBuf::from(format!("{MEMORY_URI_PREFIX}{:016x}?mode=memory&cache=shared", rand::random::<u64>()));
    let connection = connect(&path, OpenFlags::SQLITE_OPEN_READ_WRITE, LogIndex::File)?;
    connection.pragma_update(None, "page_size", PAGE_SIZE.cast_signed())?;
    connection.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA temp_store = MEMORY;")?;
    // SQLite ignores a `max_page_count` of 0.
    let max_length = compute_memory_limit(Path::new("/")).max(PAGE_SIZE);
    connection.pragma_update(None, "max_page_count", (max_length / PAGE_SIZE).cast_signed())?;
    Ok((connection, path))
}

/// Opens a connection that only copies the write-ahead log to the database.
pub(super) fn connect_checkpointer(path: &Path) -> DiskResult<Connection> {
    let connection = connect(path, OpenFlags::SQLITE_OPEN_READ_WRITE, LogIndex::File)?;
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;")?;
    Ok(connection)
}

/// Opens a connection that sees only committed writes.
pub(super) fn connect_reader(path: &Path) -> DiskResult<Connection> {
    configure_reader(connect(path, OpenFlags::SQLITE_OPEN_READ_ONLY, LogIndex::File)?)
}

/// Opens a damaged database. It writes nothing, so it needs no disk space, and no lock that a backup could hold.
pub(super) fn connect_salvager(path: &Path) -> DiskResult<Connection> {
    let connection = connect(path, OpenFlags::SQLITE_OPEN_READ_WRITE, LogIndex::Unlocked)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    configure_reader(connection)
}

/// The header and the schema, whose root pages are the same in every store. SQLite takes the page count from the file.
pub(super) fn build_first_page() -> DiskResult<Vec<u8>> {
    let mut connection = Connection::open_in_memory()?;
    connection.pragma_update(None, "page_size", PAGE_SIZE.cast_signed())?;
    create_schema(&connection)?;
    let mut page = connection.serialize(MAIN_DB)?[..PAGE_SIZE as usize].to_vec();
    page[WRITE_VERSION_OFFSET..][..2].fill(2);
    page[PAGE_COUNT_OFFSET..][..4].fill(0);
    Ok(page)
}

fn configure_reader(connection: Connection) -> DiskResult<Connection> {
    // `writable_schema` lets a truncated file be read up to its end instead of being refused.
    connection.execute_batch("PRAGMA writable_schema = ON; PRAGMA cache_size = -256;")?;
    Ok(connection)
}

fn connect(path: &Path, access: OpenFlags, log_index: LogIndex) -> DiskResult<Connection> {
    clear_errno();
    let mut flags = access | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    flags.set(OpenFlags::SQLITE_OPEN_URI, path.to_string_lossy().starts_with(MEMORY_URI_PREFIX));
    let connection = match log_index {
        LogIndex::Memory if cfg!(unix) => Connection::open_with_flags_and_vfs(path, flags, c"unix-excl")?,
        LogIndex::Unlocked if cfg!(unix) => {
            let connection = Connection::open_with_flags_and_vfs(path, flags, c"unix-none")?;
            // A VFS without shared memory reads a write-ahead log only in this mode.
            connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
            connection
        }
        _ => Connection::open_with_flags(path, flags)?,
    };
    connection.set_prepared_statement_cache_capacity(32);
    connection.execute_batch("PRAGMA cell_size_check = ON;")?;
    Ok(connection)
}

/// Returns the format version, or `None` for a file without a schema.
///
/// `user_version` holds the version twice, so that a flipped byte is not taken for a newer release.
pub(super) fn read_format_version(connection: &Connection) -> DiskResult<Option<u32>> {
    let stored: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    match (stored >> 16, stored & 0xffff) {
        (0, 0) => Ok(None),
        (high, low) if high == low => Ok(Some(low)),
        _ => Err(DiskError::damaged(format!("user_version {stored:#x} is not a format version"))),
    }
}

/// Creates the tables inside the caller's transaction.
pub(super) fn create_schema(connection: &Connection) -> DiskResult<()> {
    connection.execute_batch(SCHEMA)?;
    connection.pragma_update(None, "application_id", APPLICATION_ID)?;
    write_format_version(connection)
}

/// Sets the present format version inside the caller's transaction.
pub(super) fn write_format_version(connection: &Connection) -> DiskResult<()> {
    Ok(connection.pragma_update(None, "user_version", STORE_FORMAT_VERSION << 16 | STORE_FORMAT_VERSION)?)
}

/// The length of the database file after a checkpoint.
pub(super) fn get_database_length(connection: &Connection) -> DiskResult<u64> {
    let page_count: u32 = connection.prepare_cached("PRAGMA page_count")?.query_row([], |row| row.get(0))?;
    Ok(u64::from(page_count) * PAGE_SIZE)
}

/// The length of the pages that deleted rows have left for reuse.
pub(super) fn get_free_length(connection: &Connection) -> DiskResult<u64> {
    let page_count: u32 = connection.pragma_query_value(None, "freelist_count", |row| row.get(0))?;
    Ok(u64::from(page_count) * PAGE_SIZE)
}

/// Checks the structure of every page.
pub(super) fn check_pages(connection: &Connection) -> DiskResult<()> {
    let result: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    if result == "ok" { Ok(()) } else { Err(DiskError::from_corruption(result)) }
}

/// Borrows a BLOB column.
pub(super) fn get_blob<'a>(row: &'a Row<'_>, index: usize) -> DiskResult<&'a [u8]> {
    row.get_ref(index)?.as_blob().map_err(|_| DiskError::damaged("a column is not a BLOB"))
}
