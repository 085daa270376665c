//! The disk store: one SQLite database with checksums of its own. docs/internals/storage.md gives the format.

mod bad_sectors;
mod block;
mod checkpoint;
mod checksum;
mod copy;
mod counter;
mod database;
mod error;
mod free_pages;
mod lock;
mod log;
mod memory_limit;
mod mirror;
mod pairs;
mod reader;
mod recent;
mod reserve;
mod run;
mod salvage;
#[cfg(test)]
mod tests;
mod unread_mirrors;
mod writer;

use std::cell::{Cell, RefCell, RefMut};
use std::fs::File;
use std::path::Path;

use ridgesync_core::store::{Store, StoreError, StoreReader, Table};
use ridgesync_core::{DeviceId, DotRange, Entry, EntryRef};
use rusqlite::Connection;

pub(crate) use self::checksum::{read_checksummed, write_checksummed};
pub(super) use self::copy::DatabaseSnapshot;
pub use self::database::STORE_FORMAT_VERSION;
use self::error::{DiskError, DiskResult};
pub(crate) use self::error::{convert_io_error, is_space_error};
pub(crate) use self::lock::DirectoryLock;
use self::mirror::Mirror;
pub(crate) use self::mirror::{
    MIRROR_FILE_NAME, MirrorRecord, MirrorVerifier, append_to_mirror, decode_mirror, read_intact_content,
    read_mirror, read_mirror_end, read_mirror_for_recovery,
};
pub use self::reader::DiskReader;
pub(crate) use self::salvage::DamagedStore;
pub(crate) use self::unread_mirrors::UnreadMirrors;
use self::writer::{Contents, StoreWriter};
use crate::files::{create_private_directory, is_file_at, move_content, open_private_file};
use crate::{Error, Result};

/// The subdirectory of a data directory that holds the database.
pub(crate) const STORE_DIRECTORY_NAME: &str = "store";
const DATABASE_FILE_NAME: &str = "store.db";
const LOG_FILE_NAME: &str = "store.db-wal";
const RESERVE_FILE_NAME: &str = "reserve";

/// The key prefix of the names of the peers met, after those of [`Table`].
const PEER_NAME_TABLE: u8 = 128;

/// The writers that one call of [`DiskStore::merge_recent_entries`] moves, in about 2 ms.
const MERGE_WRITER_COUNT: usize = 32;

/// The [`Store`] of a data directory. It holds the directory's lock until it is dropped.
pub struct DiskStore {
    /// In a cell because a replica lends its store only by shared reference, and the node maintains it.
    writer: RefCell<StoreWriter>,
    reader: DiskReader,
    pub(super) device: DeviceId,
    has_removed_own_entries: Cell<bool>,
    /// The used bytes of the database at the start, and those of all entries that were staged since.
    pub(super) entry_byte_count: u64,
    /// The bytes of the entries that the open transaction has added.
    pub(super) staged_entry_bytes: u64,
    lock: DirectoryLock,
}

impl DiskStore {
    /// Locks `data_directory`, and opens or creates the store of `device` in it.
    ///
    /// Damage is an error here. [`open_replica`](crate::open_replica) recovers from it.
    pub fn open(data_directory: &Path, device: DeviceId) -> Result<Self> {
        Self::open_locked(DirectoryLock::acquire(data_directory)?, device)
    }

    pub(super) fn exists(data_directory: &Path) -> Result<bool> {
        let path = data_directory.join(STORE_DIRECTORY_NAME).join(DATABASE_FILE_NAME);
        path.try_exists().map_err(Error::for_path("look up", &path))
    }

    /// Whether the database of a store that is not open has pages that cannot be read. Reads the whole file.
    pub(super) fn has_bad_sectors_in(data_directory: &Path) -> bool {
        File::open(data_directory.join(STORE_DIRECTORY_NAME).join(DATABASE_FILE_NAME))
            .is_ok_and(|file| scan_sectors(&file))
    }

    /// Like [`DiskStore::has_bad_sectors_in`], for this store and its write-ahead log.
    pub(super) fn has_bad_sectors(&self) -> bool {
        let log_path = self.lock.path.join(STORE_DIRECTORY_NAME).join(LOG_FILE_NAME);
        scan_sectors(&self.writer.borrow().database_file)
            || File::open(log_path).is_ok_and(|file| scan_sectors(&file))
    }

    /// Ends the write-ahead log of a store that is not open at its first bad sector. Returns whether it had one.
    pub(super) fn truncate_unreadable_log(data_directory: &Path) -> bool {
        let path = data_directory.join(STORE_DIRECTORY_NAME).join(LOG_FILE_NAME);
        bad_sectors::truncate_at_bad_sector(&path).unwrap_or(false)
    }

    /// Whether another program has removed or replaced the open database, and has left the data directory.
    pub(super) fn is_database_removed(&self) -> bool {
        let path = self.lock.path.join(STORE_DIRECTORY_NAME).join(DATABASE_FILE_NAME);
        !self.writer.borrow().is_in_memory()
            && !is_file_at(&self.writer.borrow().database_file, &path)
            && self.lock.is_in_place()
    }

    /// Closes the store. If its database has been removed, copies the open file back for a rebuild to salvage.
    pub(super) fn close_for_rebuild(self) -> std::io::Result<()> {
        if !self.is_database_removed() {
            return Ok(());
        }
        // The write-ahead log may have been removed too.
        let _ = self.release_reserve();
        let directory = self.lock.path.join(STORE_DIRECTORY_NAME);
        let source = self.writer.borrow().database_file.try_clone()?;
        drop(self);
        create_private_directory(&directory)?;
        move_content(&source, &open_private_file(&directory.join(DATABASE_FILE_NAME))?)
    }

    pub(super) fn open_locked(lock: DirectoryLock, device: DeviceId) -> Result<Self> {
        Ok(Self::from_parts(StoreWriter::open(&lock.path)?, lock, device))
    }

    /// An empty store in memory, for a rebuild that has no space. After [`DiskStore::end_recovery`] each write fails with
    /// [`StoreError::Full`]. The existing `directory` gets an empty reserve.
    pub(super) fn open_in_memory(lock: DirectoryLock, device: DeviceId, directory: &Path) -> Result<Self> {
        Ok(Self::from_parts(StoreWriter::open_in_memory(&lock.path, directory)?, lock, device))
    }

    /// Whether the store is in memory, and the disk now has space for it.
    pub(super) fn can_move_to_disk(&self) -> bool {
        self.writer.borrow_mut().can_move_to_disk()
    }

    fn from_parts(
        (writer, reader): (StoreWriter, DiskReader),
        lock: DirectoryLock,
        device: DeviceId,
    ) -> Self {
        Self {
            entry_byte_count: writer.get_used_length(),
            staged_entry_bytes: 0,
            writer: RefCell::new(writer),
            reader,
            device,
            has_removed_own_entries: Cell::new(false),
            lock,
        }
    }

    /// A handle that reads the committed state from other threads.
    pub fn reader(&self) -> DiskReader {
        self.reader.clone()
    }

    /// Reads the whole database and checks its structure and checksums. Damage that is confined to runs
    /// of entries is not an error here: a scan of those entries reports it.
    pub fn check_integrity(&self) -> Result<(), StoreError> {
        self.read(|connection, _| {
            // The page cache can have the intact copy of a page that is damaged on the disk.
            connection.execute_batch("PRAGMA shrink_memory")?;
            database::check_pages(connection)?;
            recent::RecentEntries::load(connection)?;
            for table in [Table::State, Table::Boards, Table::Journal, Table::Requests, Table::RequestEntries]
            {
                pairs::scan_table(connection, table as u8, |_, _| ())?;
            }
            let mut position = block::LOG_START;
            while position != block::LOG_END {
                position = log::read_block(connection, position, |block| Ok(block.end))?;
            }
            Ok(())
        })
    }

    /// Moves a few writers' recent entries to their blocks and commits, which shortens the next start
    /// and frees memory. Returns whether more remain. Nothing may be staged.
    pub fn merge_recent_entries(&self) -> Result<bool, StoreError> {
        self.write_and_commit(|connection, contents| {
            contents.recent.merge_oldest_runs(connection, MERGE_WRITER_COUNT)
        })?;
        Ok(!self.writer.borrow().committed.recent.is_empty())
    }

    /// See [`StoreWriter::use_archive_caches`].
    pub(super) fn use_archive_caches(&self) {
        self.writer.borrow_mut().use_archive_caches();
    }

    /// Runs the checkpoint that the last commit left for an idle moment. Nothing may be staged.
    pub(super) fn run_deferred_checkpoint(&self) {
        self.writer.borrow_mut().run_deferred_checkpoint();
    }

    /// Why the write-ahead log could not be copied to the database at the last attempt.
    pub(super) fn get_checkpoint_error(&self) -> Option<StoreError> {
        self.writer.borrow().checkpointer.get_error()
    }

    /// The bytes of recent entries that the next start would replay.
    pub(super) fn get_replay_length(&self) -> u64 {
        self.writer.borrow().committed.recent.get_replay_length()
    }

    pub(super) fn has_staged_writes(&self) -> bool {
        !self.writer.borrow().is_idle()
    }

    pub(super) fn get_commit_count(&self) -> u64 {
        self.writer.borrow().committed.recent.get_commit_count()
    }

    /// Whether the database lacked acknowledged commits when it was opened.
    pub(super) fn has_lost_commits(&self) -> bool {
        self.writer.borrow().has_lost_commits
    }

    /// Until [`DiskStore::end_recovery`], commits leave the mirror unchanged, and a restart finds lost commits.
    pub(super) fn begin_recovery(&self) -> Result<(), StoreError> {
        self.reader.randomize_removal_count();
        Ok(self.writer.borrow_mut().begin_recovery()?)
    }

    /// The mirror stays incomplete.
    pub(super) fn end_recovery(&self) {
        self.writer.borrow_mut().end_recovery();
    }

    /// Stores rows of `table` that a recovery has found, and commits. Nothing may be staged.
    pub(super) fn restore_rows(&self, table: Table, rows: &[(&[u8], &[u8])]) -> Result<(), StoreError> {
        self.write_and_commit(|connection, Contents { pair_summary, .. }| {
            for &(key, value) in rows {
                if pairs::get_value(connection, table as u8, key)?.as_deref() != Some(value) {
                    pairs::put_value(connection, pair_summary, table as u8, key, Some(value))?;
                }
            }
            Ok(())
        })
    }

    /// Whether entries of this device were removed since the last call. Only damage causes that.
    pub(super) fn take_own_removal(&self) -> bool {
        self.has_removed_own_entries.take()
    }

    pub(crate) fn directory_lock(&self) -> &DirectoryLock {
        &self.lock
    }

    /// Whether the reserve is missing for lack of space.
    pub(super) fn is_full(&self) -> bool {
        self.writer.borrow().is_full
    }

    /// Whether [`DiskStore::release_reserve`] has any reserve to give up.
    pub(super) fn has_reserve(&self) -> bool {
        self.writer.borrow().reserve.length > 0
    }

    /// The free bytes that a full disk needs to restore the reserve, plus those of a checkpoint that has failed or exceeds the reserve.
    pub(super) fn count_missing_reserve_bytes(&self) -> u64 {
        self.writer.borrow().count_missing_reserve_bytes()
    }

    /// The bytes of the database's used pages after the last commit.
    pub(super) fn get_used_length(&self) -> u64 {
        self.writer.borrow().get_used_length()
    }

    /// Whether a rebuild had no disk space for this store.
    pub(super) fn is_in_memory(&self) -> bool {
        self.writer.borrow().is_in_memory()
    }

    /// Gives up the reserve and the write-ahead log's space. Nothing may be staged.
    pub(super) fn release_reserve(&self) -> Result<(), StoreError> {
        Ok(self.writer.borrow_mut().release_reserve()?)
    }

    /// Gives the space of the database's free pages to the other files. Nothing may be staged.
    pub(super) fn deallocate_free_pages(&self) -> Result<(), StoreError> {
        Ok(self.writer.borrow_mut().deallocate_free_pages()?)
    }

    /// Whether [`DiskStore::restore_reserve`] would find enough free space.
    pub(super) fn has_space_for_reserve(&self) -> bool {
        self.writer.borrow_mut().has_space_for_reserve()
    }

    /// Takes the reserve again if there is space for it.
    pub(super) fn restore_reserve(&self) {
        self.writer.borrow_mut().grow_reserve();
    }

    pub(super) fn borrow_mirror(&self) -> RefMut<'_, Mirror> {
        RefMut::map(self.writer.borrow_mut(), |writer| &mut writer.mirror)
    }

    /// Appends the encoded `records` that the mirror's `content` lacks.
    pub(super) fn complete_mirror(&self, content: &[u8], records: &[u8]) {
        self.writer.borrow_mut().complete_mirror(content, records);
    }

    /// Replaces the mirror with encoded [`MirrorRecord`]s.
    pub(super) fn replace_mirror(&self, records: &[u8]) -> Result<(), StoreError> {
        Ok(self.writer.borrow_mut().replace_mirror(records)?)
    }

    /// The stored names of the peers met.
    pub(super) fn load_peer_names(&self) -> Result<Vec<(DeviceId, String)>, StoreError> {
        let mut names = Vec::new();
        self.read(|connection, _| {
            pairs::scan_table(connection, PEER_NAME_TABLE, |key, name| {
                let device = key.try_into().map(|key| DeviceId(u32::from_be_bytes(key)));
                names.extend(device.ok().zip(String::from_utf8(name.to_vec()).ok()));
            })
        })?;
        Ok(names)
    }

    /// Stores and mirrors the names of peers, and commits. Nothing may be staged.
    pub(super) fn save_peer_names(&self, names: &[(DeviceId, String)]) -> Result<(), StoreError> {
        for (device, name) in names {
            MirrorRecord::PeerName { device: *device, name }
                .encode(&mut self.writer.borrow_mut().staged_mirror_records);
        }
        self.write_and_commit(|connection, Contents { pair_summary, .. }| {
            names.iter().try_for_each(|(device, name)| {
                let key = device.0.to_be_bytes();
                pairs::put_value(connection, pair_summary, PEER_NAME_TABLE, &key, Some(name.as_bytes()))
            })
        })
    }

    fn read<T>(&self, read: impl FnOnce(&Connection, &Contents) -> DiskResult<T>) -> Result<T, StoreError> {
        self.writer.borrow().read(read)
    }

    fn write_and_commit(
        &self,
        write: impl FnOnce(&Connection, &mut Contents) -> DiskResult<()>,
    ) -> Result<(), StoreError> {
        let mut writer = self.writer.borrow_mut();
        assert!(writer.is_idle(), "the replica has staged writes");
        writer.write(write).and_then(|()| writer.commit(&self.reader)).inspect_err(|_| writer.roll_back())
    }
}

impl StoreReader for DiskStore {
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError> {
        self.read(|connection, contents| contents.recent.scan_entries(connection, ranges, visit))
    }

    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.read(|connection, _| read_table_value(connection, table, key))
    }

    fn get_removal_count(&self) -> u64 {
        self.reader.get_removal_count()
    }
}

impl Store for DiskStore {
    fn put_entries(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        let entries: Vec<_> = entries.iter().map(Entry::as_ref).collect();
        assert!(entries.is_sorted_by(|left, right| left.dot < right.dot), "entries are not ascending");
        assert!(entries.iter().all(|entry| entry.dot.is_valid()), "an entry has an invalid dot");
        let byte_count = entries.iter().map(|entry| entry.body.len() as u64).sum::<u64>();
        self.entry_byte_count += byte_count;
        self.staged_entry_bytes += byte_count;
        let writer = self.writer.get_mut();
        for entry in
            entries.iter().filter(|entry| entry.dot.writer.device() == self.device && entry.is_whole())
        {
            let &EntryRef { dot, stamp, body } = entry;
            MirrorRecord::Entry { dot, stamp, body }.encode(&mut writer.staged_mirror_records);
        }
        writer.write(|connection, contents| contents.recent.put_entries(connection, &entries))
    }

    fn remove_entries(&mut self, ranges: &[DotRange]) -> Result<(), StoreError> {
        self.reader.count_removal();
        *self.has_removed_own_entries.get_mut() |=
            ranges.iter().any(|range| range.writer.device() == self.device);
        self.writer.get_mut().write(|connection, contents| contents.recent.remove_entries(connection, ranges))
    }

    fn put_value(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        let writer = self.writer.get_mut();
        if let (Table::Requests, Some(value)) = (table, value) {
            MirrorRecord::Request { key, value }.encode(&mut writer.staged_mirror_records);
        }
        writer.write(|connection, contents| {
            pairs::put_value(connection, &mut contents.pair_summary, table as u8, key, value)
        })
    }

    fn scan_table(&self, table: Table, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<(), StoreError> {
        self.read(|connection, _| pairs::scan_table(connection, table as u8, visit))
    }

    fn clear_table(&mut self, table: Table) -> Result<(), StoreError> {
        let writer = self.writer.get_mut();
        writer.write(|connection, contents| {
            pairs::clear_table(connection, &mut contents.pair_summary, table as u8)
        })
    }

    fn mirror_state(&mut self, records: Vec<Vec<u8>>) {
        let staged = &mut self.writer.get_mut().staged_mirror_records;
        records.iter().for_each(|record| MirrorRecord::encode_state(record, staged));
    }

    fn commit(&mut self) -> Result<(), StoreError> {
        self.staged_entry_bytes = 0;
        self.writer.get_mut().commit(&self.reader)
    }

    fn roll_back(&mut self) {
        self.staged_entry_bytes = 0;
        self.writer.get_mut().roll_back();
    }

    fn has_regained_space(&mut self) -> bool {
        self.writer.get_mut().has_regained_space()
    }
}

impl Drop for DiskStore {
    /// Closes the readers first, so that the writer's connection is the last and checkpoints.
    fn drop(&mut self) {
        self.reader.close();
    }
}

fn scan_sectors(file: &File) -> bool {
    file.metadata().is_ok_and(|metadata| bad_sectors::has_bad_sectors(file, metadata.len()))
}

/// A damaged baseline reads as missing, because losing one costs only bytes.
fn read_table_value(connection: &Connection, table: Table, key: &[u8]) -> DiskResult<Option<Vec<u8>>> {
    match pairs::get_value(connection, table as u8, key) {
        Err(DiskError(StoreError::Damaged(_))) if table == Table::Baselines => Ok(None),
        result => result,
    }
}
