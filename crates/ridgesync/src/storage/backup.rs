//! A verified copy of a data directory, whose node may be running in this process or in another.
//!
//! The files are copied in the order of their writes, reversed: those that await a recovery, `commit-count`, the mirror, the database, and then those that
//! the database refers to. So the copy is a directory that a power loss could have left.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use ridgesync_core::store::StoreError;
use serde::Serialize;

use super::failures::SUSPECTED_DAMAGE_FILE_NAME;
use super::store::{DatabaseSnapshot, DirectoryLock, MIRROR_FILE_NAME, STORE_DIRECTORY_NAME};
use crate::files::{
    check_empty_directory, create_private_directory, is_temporary_file, open_private_file, replace_file,
    sync_directory, sync_parent_directory,
};
use crate::identity::{IDENTITY_FILE_NAME, Identity};
use crate::{DeviceInfo, DiskStore, Error, Result, attachments, read_device_info};

/// Prefixes of the names that belong to one run or one disk, that a start writes anew, or that hold damaged data.
const OMITTED_PREFIXES: [&str; 11] = [
    "api-address",
    "board-mirror",
    crate::epochs::CHECKPOINT_FILE_NAME,
    "history-index",
    "identity.pem.copy",
    "lock",
    super::log_mirror::DIRECTORY_NAME,
    "lost+found",
    "quarantine",
    "salvage",
    SUSPECTED_DAMAGE_FILE_NAME,
];

/// Prefixes of the names whose acknowledged transactions the database has yet to get.
const UNRECOVERED_PREFIXES: [&str; 2] = ["pending-salvage", "unread-mirror"];

/// What [`create_backup`] has written.
#[derive(Clone, Debug, Serialize)]
pub struct BackupReport {
    /// The device whose directory it is.
    #[serde(flatten)]
    pub info: DeviceInfo,
    /// The length of all its files.
    pub total_bytes: u64,
    /// The attachments that it has intact.
    pub attachment_count: u64,
    /// Those of which it has only a part: downloads, and damaged copies of other devices' attachments on a tablet.
    pub incomplete_attachment_count: u64,
}

/// Writes a data directory with every write that `data_directory` had acknowledged at the call, and verifies each checksum
/// of its store and its attachments. It fails if an attachment that the device must have is missing. The node keeps running, if it does. `on_progress` gets the copied and the total bytes of the database.
///
/// `output_directory` must be missing or empty, and a failure leaves it empty. It gets the device's identity last, so no
/// node starts on an interrupted backup.
pub fn create_backup(
    data_directory: &Path,
    output_directory: &Path,
    mut on_progress: impl FnMut(u64, u64),
) -> Result<BackupReport> {
    // SQLite reads a relative path that starts with `file:` as a URI.
    let resolve_path = |path| std::path::absolute(path).map_err(Error::for_path("resolve", path));
    let (data_directory, output_directory) =
        (&resolve_path(data_directory)?, &resolve_path(output_directory)?);
    let info = read_device_info(data_directory)?;
    let lock = lock_output_directory(data_directory, output_directory)?;
    let result = copy_data_directory(data_directory, &lock, &info, &mut on_progress);
    if result.is_err() {
        for entry in fs::read_dir(output_directory).into_iter().flatten().flatten() {
            if entry.file_name() != "lost+found" {
                let _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
            }
        }
    }
    result.map(|(total_bytes, copied)| BackupReport {
        info,
        total_bytes,
        attachment_count: copied.complete_count,
        incomplete_attachment_count: copied.incomplete_count,
    })
}

fn lock_output_directory(data_directory: &Path, output_directory: &Path) -> Result<DirectoryLock> {
    check_empty_directory("output directory", output_directory)?;
    let source = fs::canonicalize(data_directory).map_err(Error::for_path("resolve", data_directory))?;
    if output_directory
        .ancestors()
        .find_map(|path| fs::canonicalize(path).ok())
        .is_some_and(|path| path.starts_with(&source))
    {
        let (output, data) = (output_directory.display(), data_directory.display());
        return Err(Error::InvalidArgument(format!(
            "output directory {output} is inside data directory {data}"
        )));
    }
    if !output_directory.exists() {
        create_private_directory(output_directory)
            .and_then(|()| sync_parent_directory(output_directory))
            .map_err(Error::for_path("create", output_directory))?;
    }
    let lock = DirectoryLock::acquire(output_directory)?;
    // Fails if a concurrent backup has finished since the check.
    let store_directory = output_directory.join(STORE_DIRECTORY_NAME);
    check_empty_directory("output directory", &store_directory)?;
    create_private_directory(&store_directory).map_err(Error::for_path("create", &store_directory))?;
    Ok(lock)
}

/// Returns the number of bytes, and those of attachments.
fn copy_data_directory(
    source: &Path,
    lock: &DirectoryLock,
    info: &DeviceInfo,
    on_progress: &mut dyn FnMut(u64, u64),
) -> Result<(u64, attachments::CopiedAttachments)> {
    let target = &lock.path;
    let copy_named = |name: &Path| copy_path(&source.join(name), &target.join(name));
    let store_directory = Path::new(STORE_DIRECTORY_NAME);
    for name in list_names(source)?.iter().filter(|name| has_prefix(name, &UNRECOVERED_PREFIXES)) {
        copy_named(name.as_ref())?;
    }
    copy_named(&store_directory.join("commit-count"))?;
    copy_named(MIRROR_FILE_NAME.as_ref())?;
    if DiskStore::exists(source)? || source.join(MIRROR_FILE_NAME).exists() {
        copy_database(source, target, on_progress)?;
        verify_store(lock, info).map_err(|error| describe_failure(error, source, target))?;
    }
    for name in list_names(source)? {
        let is_omitted = has_prefix(&name, &OMITTED_PREFIXES)
            || has_prefix(&name, &UNRECOVERED_PREFIXES)
            || has_prefix(&name, &[attachments::NAME_PREFIX]);
        if !is_omitted
            && ![STORE_DIRECTORY_NAME, MIRROR_FILE_NAME, IDENTITY_FILE_NAME].map(OsStr::new).contains(&&*name)
        {
            copy_named(name.as_ref())?;
        }
    }
    let copied = attachments::copy_attachments((source, target), info.is_archive, copy_named)?;
    let identity_path = target.join(IDENTITY_FILE_NAME);
    let identity = Identity::read_file(source)?.1;
    sync_directory(&target.join(store_directory))
        .and_then(|()| sync_directory(target))
        .and_then(|()| replace_file(&identity_path, &identity))
        .map(|()| (measure_path(target), copied))
        .map_err(Error::for_path("write to", target))
}

fn list_names(directory: &Path) -> Result<Vec<OsString>> {
    let names =
        fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect());
    names.map_err(Error::for_path("list", directory))
}

fn has_prefix(name: &OsStr, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| name.to_string_lossy().starts_with(prefix))
}

/// Locks a stopped node's directory only if a connection cannot create its files there, as on a full or read-only disk.
fn copy_database(source: &Path, target: &Path, on_progress: &mut dyn FnMut(u64, u64)) -> Result<()> {
    let check_no_rebuild = || match source.join("salvage").exists() {
        true => Err(Error::InvalidArgument(format!(
            "the store of data directory {} is being rebuilt; let its node finish that, and repeat the backup",
            source.display()
        ))),
        false => Ok(()),
    };
    check_no_rebuild()?;
    let copy_store_file = |name| {
        let path = Path::new(STORE_DIRECTORY_NAME).join(name);
        copy_path(&source.join(&path), &target.join(&path))
    };
    let snapshot = DatabaseSnapshot::begin(source);
    let source_lock = snapshot.as_ref().err().map(|error| {
        DirectoryLock::acquire_read_only(source).map_err(|_| Error::Io {
            action: format!("read the store of {}", source.display()),
            cause: io::Error::other(format!(
                "{error}. If its node has started on a full disk, stop it for the backup"
            )),
        })
    });
    check_no_rebuild()?;
    let _source_lock = source_lock.transpose()?;
    copy_store_file("lost-entries")?;
    match snapshot {
        Ok(snapshot) => snapshot
            .copy_to(target, on_progress)
            .map_err(|error| describe_failure(error.into(), source, target)),
        Err(_) => DatabaseSnapshot::FILE_NAMES.into_iter().try_for_each(copy_store_file),
    }
}

/// Changes neither the database, which may have an earlier format, nor the record of its lost commits.
fn verify_store(lock: &DirectoryLock, info: &DeviceInfo) -> Result<()> {
    if !DiskStore::exists(&lock.path)? && measure_path(&lock.path.join(MIRROR_FILE_NAME)) > 0 {
        return Err(StoreError::Damaged("the database is missing".into()).into());
    }
    let store = DiskStore::open_locked(lock.clone(), info.device)?;
    if store.has_lost_commits() {
        let reason = "the database lacks acknowledged commits, which the node recovers at its next start";
        return Err(StoreError::Damaged(reason.into()).into());
    }
    store.check_integrity()?;
    if let Some(&range) = store.list_damaged_entries()?.first() {
        return Err(StoreError::DamagedEntries(range).into());
    }
    drop(store);
    // Only a running node needs that space.
    let _ = fs::remove_file(lock.path.join(STORE_DIRECTORY_NAME).join("reserve"));
    Ok(())
}

/// After damage, also asks the node of `source` to look for it. The node may never read that data by itself.
fn describe_failure(error: Error, source: &Path, target: &Path) -> Error {
    let action = format!("copy the store of {} to {}", source.display(), target.display());
    let cause = match error {
        Error::Store(StoreError::Full) => ErrorKind::StorageFull.into(),
        Error::Store(error @ (StoreError::Damaged(_) | StoreError::DamagedEntries(_))) => {
            let _ = open_private_file(&source.join(SUSPECTED_DAMAGE_FILE_NAME));
            io::Error::other(format!("{error}. Keep the earlier backups"))
        }
        error => io::Error::other(error.to_string()),
    };
    Error::Io { action, cause }
}

/// Copies and syncs a file or a directory, without temporary files and those that the node removes meanwhile.
fn copy_path(source: &Path, target: &Path) -> Result<()> {
    let describe_error =
        |cause| Error::Io { action: format!("copy {} to {}", source.display(), target.display()), cause };
    let Some(metadata) = ignore_missing(fs::metadata(source)).map_err(describe_error)? else { return Ok(()) };
    if metadata.is_dir() {
        create_private_directory(target).map_err(describe_error)?;
        for entry in ignore_missing(fs::read_dir(source)).map_err(describe_error)?.into_iter().flatten() {
            let name = entry.map_err(describe_error)?.file_name();
            copy_path(&source.join(&name), &target.join(name))?;
        }
        sync_directory(target).map_err(describe_error)?;
    } else if metadata.is_file()
        && !is_temporary_file(source)
        && let Some(mut file) = ignore_missing(File::open(source)).map_err(describe_error)?
    {
        let mut copy = open_private_file(target).map_err(describe_error)?;
        io::copy(&mut file, &mut copy).and_then(|_| copy.sync_all()).map_err(describe_error)?;
    }
    Ok(())
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

fn measure_path(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| measure_path(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| metadata.len()),
    }
}
