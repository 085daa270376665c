//! Files and directories that only their owner can read, and durable replacement of a file.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
#[cfg(unix)]
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::{Error, Result};

const TEMPORARY_EXTENSION: &str = "new";

/// Creates `path` and its missing parents with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    builder.mode(0o700);
    builder.recursive(true).create(path)
}

/// The directory for `purpose` of the user who owns `owned_path`, in a file system in memory. No restore of a disk changes it.
pub(crate) fn open_memory_directory(purpose: &str, owned_path: &Path) -> Option<PathBuf> {
    let parent = Some(Path::new("/dev/shm")).filter(|path| path.is_dir())?;
    let path = parent.join(format!("ridgesync-{purpose}-{}", find_owner(owned_path)?));
    create_private_directory(&path).ok().map(|()| path)
}

#[cfg(unix)]
fn find_owner(path: &Path) -> Option<u32> {
    Some(fs::metadata(path).ok()?.uid())
}

#[cfg(not(unix))]
fn find_owner(_: &Path) -> Option<u32> {
    None
}

/// Succeeds if `path` is missing or empty. `noun` names it in the error.
pub(crate) fn check_empty_directory(noun: &str, path: &Path) -> Result<()> {
    let mut entries = match fs::read_dir(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(()),
        entries => entries.map_err(Error::for_path("list", path))?,
    };
    // The root of a newly formatted ext4 volume holds `lost+found`.
    if entries.any(|entry| !entry.is_ok_and(|entry| entry.file_name() == "lost+found")) {
        return Err(Error::InvalidArgument(format!("{noun} {} is not empty", path.display())));
    }
    Ok(())
}

/// Opens `path` for reading and writing, and creates it with mode 0600 if it is missing.
pub(crate) fn open_private_file(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    options.mode(0o600);
    options.read(true).write(true).create(true).truncate(false).open(path)
}

/// Replaces `path` atomically and durably with a private file that holds `content`.
pub(crate) fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_file_with(path, |mut file| file.write_all(content))
}

/// Like [`replace_file`], with the content that `write` gives the new file.
pub(crate) fn replace_file_with<T>(path: &Path, write: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
    let temporary_path = path.with_added_extension(TEMPORARY_EXTENSION);
    let write_and_rename = || {
        let file = open_private_file(&temporary_path)?;
        file.set_len(0)?;
        let result = write(&file)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path).map(|()| result)
    };
    let result = write_and_rename().inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
    sync_parent_directory(path).map(|()| result)
}

/// Like [`replace_file_with`], for a `path` outside the locked directories. Its temporary file has an unused name.
pub(crate) fn replace_user_file_with(
    path: &Path,
    write: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let file = tempfile::Builder::new().prefix("ridgesync-").suffix(".tmp").tempfile_in(directory)?;
    write(file.as_file())?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    sync_directory(directory)
}

/// Frees the space of what an interrupted [`replace_file`] of `path` has written.
pub(crate) fn remove_temporary_file(path: &Path) {
    let _ = fs::remove_file(path.with_added_extension(TEMPORARY_EXTENSION));
}

/// Whether `path` is what a [`replace_file`] writes before it renames that.
pub(crate) fn is_temporary_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION)
}

/// False only if `path` is known to be missing, or to name another file than the open `file`.
pub(crate) fn is_file_at(file: &File, path: &Path) -> bool {
    match (file.metadata(), fs::metadata(path)) {
        #[cfg(unix)]
        (Ok(opened), Ok(named)) => (opened.dev(), opened.ino()) == (named.dev(), named.ino()),
        (_, Err(error)) => error.kind() != io::ErrorKind::NotFound,
        _ => true,
    }
}

/// Replaces the content of `target` by that of `source`, and syncs it. If `source` has no name any more, it shrinks as
/// `target` grows, so this needs no free space.
pub(crate) fn move_content(mut source: &File, mut target: &File) -> io::Result<()> {
    const PART_LENGTH: u64 = 1 << 20;
    let metadata = source.metadata()?;
    target.set_len(0)?;
    for offset in (0..metadata.len().div_ceil(PART_LENGTH)).rev().map(|index| index * PART_LENGTH) {
        let mut part = Vec::new();
        source.seek(SeekFrom::Start(offset))?;
        source.take(PART_LENGTH).read_to_end(&mut part)?;
        #[cfg(unix)]
        if metadata.nlink() == 0 {
            source.set_len(offset)?;
        }
        target.seek(SeekFrom::Start(offset))?;
        target.write_all(&part)?;
    }
    target.sync_all()
}

/// Makes the creation or renaming of `path` durable.
pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), sync_directory)
}

/// Makes the names in the directory `path` durable.
pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(Path::new(".").join(path))?.sync_all() } else { Ok(()) }
}

/// The available and the total bytes of the file system at `path`, if it reports them.
#[cfg(unix)]
pub(crate) fn measure_file_system(path: &Path) -> Option<(u64, u64)> {
    let statistics = rustix::fs::statvfs(path).ok().filter(|statistics| statistics.f_blocks > 0)?;
    Some(
        [statistics.f_bavail, statistics.f_blocks]
            .map(|count| count.saturating_mul(statistics.f_frsize))
            .into(),
    )
}

#[cfg(not(unix))]
pub(crate) fn measure_file_system(_path: &Path) -> Option<(u64, u64)> {
    None
}
