//! Disk space that is set aside, because deleting rows also writes to the write-ahead log.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use super::error::is_space_error;
use crate::files::open_private_file;

const MIN_LENGTH: u64 = 512 << 10;
const MAX_LENGTH: u64 = 64 << 20;
/// A checkpoint can grow the database by this much, or by the length of a longer write-ahead log.
const CHECKPOINT_LENGTH: u64 = 6 << 20;
/// More than SQLite writes at once.
const PROBE_LENGTH: usize = 64 << 10;

/// The lengths in bytes that determine that of the reserve.
#[derive(Clone, Copy)]
pub(super) struct FileLengths {
    pub database: u64,
    pub log: u64,
    pub mirror: u64,
}

/// A file of allocated, unused blocks.
pub(super) struct Reserve {
    /// The free space is measured here, since a user can have removed the file.
    directory: PathBuf,
    file: File,
    pub length: u64,
}

impl Reserve {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file = open_private_file(path)?;
        // A backup tool can have replaced the blocks by holes.
        let length = file.metadata()?.len().min(fs4::FileExt::allocated_size(&file)?);
        Ok(Self { length, file, directory: path.with_file_name(".") })
    }

    /// Grows to the space that deleting everything from the database takes, or rebuilding it from the mirror.
    pub(super) fn grow(&mut self, lengths: FileLengths) -> io::Result<()> {
        self.allocate(compute_length(lengths))
    }

    /// Like [`Reserve::grow`], but leaves space for the write-ahead log, so that the next write does not
    /// fail and release the reserve again.
    pub(super) fn restore(&mut self, lengths: FileLengths) -> io::Result<()> {
        if self.can_restore(lengths) { self.grow(lengths) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    /// The available space shows neither a file size limit nor a quota, so both are probed.
    pub(super) fn can_restore(&mut self, lengths: FileLengths) -> bool {
        self.has_space(self.count_missing_bytes(lengths))
            && self.check_size_limit(lengths.database + CHECKPOINT_LENGTH).is_ok()
    }

    /// The free bytes that [`Reserve::restore`] needs.
    pub(super) fn count_missing_bytes(&self, lengths: FileLengths) -> u64 {
        compute_length(lengths).saturating_sub(self.length) + CHECKPOINT_LENGTH
    }

    /// Fails if the process or the file system limits a file to less than `length` bytes.
    pub(super) fn check_size_limit(&mut self, length: u64) -> io::Result<()> {
        if length <= self.length {
            return Ok(());
        }
        match self.file.set_len(length) {
            Ok(()) => self.file.set_len(self.length),
            Err(error) if error.kind() == io::ErrorKind::FileTooLarge => Err(error),
            Err(_) => Ok(()),
        }
    }

    fn allocate(&mut self, length: u64) -> io::Result<()> {
        if self.length < length {
            match fs4::FileExt::allocate(&self.file, length) {
                // Without `fallocate` the store works, with no reserve.
                Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
                result => result.inspect_err(|_| drop(self.file.set_len(self.length)))?,
            }
            self.length = length;
        }
        Ok(())
    }

    /// The free bytes of the disk, or `u64::MAX` if they are unknown. A quota does not show in them.
    pub(super) fn measure_free_space(&self) -> u64 {
        fs4::available_space(&self.directory).unwrap_or(u64::MAX)
    }

    /// Whether `length` more bytes can be allocated.
    pub(super) fn has_space(&mut self, length: u64) -> bool {
        let reserved_length = self.length;
        fs4::available_space(&self.directory).is_ok_and(|free_length| free_length >= length)
            && self.allocate(reserved_length + length).and_then(|()| self.truncate(reserved_length)).is_ok()
    }

    /// Whether the disk or a quota refuses [`PROBE_LENGTH`] more bytes.
    pub(super) fn is_disk_full(&mut self) -> bool {
        let result = self.file.seek(SeekFrom::End(0)).and_then(|_| self.file.write_all(&[0; PROBE_LENGTH]));
        drop(self.file.set_len(self.length));
        result.is_err_and(|error| is_space_error(&error))
    }

    /// Gives up the part that only an open database needs, which keeps stopped directories small.
    pub(super) fn shrink(&mut self, lengths: FileLengths) -> io::Result<()> {
        self.length = self.length.min(MIN_LENGTH + compute_rebuild_length(lengths) + lengths.database / 8);
        self.file.set_len(self.length)
    }

    pub(super) fn release(&mut self) -> io::Result<()> {
        self.truncate(0)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.length = length;
        self.file.set_len(length)
    }
}

/// A rebuild stores the mirror's entries before the node starts, and a batch of them is also in the write-ahead log.
fn compute_rebuild_length(lengths: FileLengths) -> u64 {
    let entry_length = lengths.mirror.min(lengths.database);
    entry_length + entry_length.min(CHECKPOINT_LENGTH)
}

fn compute_length(lengths: FileLengths) -> u64 {
    let checkpoint_length = lengths.database.min(CHECKPOINT_LENGTH.max(lengths.log));
    let length = MIN_LENGTH + checkpoint_length.max(compute_rebuild_length(lengths)) + lengths.database / 8;
    length.min(MAX_LENGTH).next_multiple_of(MIN_LENGTH)
}
