//! The lock that keeps a second process out of a data directory.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fs4::{FileExt, TryLockError};

use crate::files::{is_file_at, open_private_file};
use crate::{Error, Result};

const LOCK_FILE_NAME: &str = "lock";

/// Exclusive access to a data directory, until the last clone is dropped or the process ends.
#[derive(Clone, Debug)]
pub(crate) struct DirectoryLock {
    pub path: PathBuf,
    file: Arc<LockedFile>,
}

#[derive(Debug)]
struct LockedFile(File);

impl DirectoryLock {
    pub(crate) fn acquire(data_directory: &Path) -> Result<Self> {
        Self::lock_file(data_directory, open_private_file)
    }

    /// Writes nothing, so the directory must have been locked before.
    pub(crate) fn acquire_read_only(data_directory: &Path) -> Result<Self> {
        Self::lock_file(data_directory, |path| File::open(path))
    }

    fn lock_file(data_directory: &Path, open_file: fn(&Path) -> std::io::Result<File>) -> Result<Self> {
        let path = data_directory.join(LOCK_FILE_NAME);
        let file = open_file(&path).map_err(Error::for_path("open", &path))?;
        match FileExt::try_lock(&file) {
            Ok(()) => Ok(Self { path: data_directory.to_owned(), file: Arc::new(LockedFile(file)) }),
            Err(TryLockError::WouldBlock) => Err(Error::DirectoryInUse(data_directory.to_owned())),
            Err(TryLockError::Error(cause)) => Err(Error::for_path("lock", &path)(cause)),
        }
    }

    /// Whether `path` still names the locked directory.
    pub(super) fn is_in_place(&self) -> bool {
        is_file_at(&self.file.0, &self.path.join(LOCK_FILE_NAME))
    }
}

impl Drop for LockedFile {
    /// Closing is not enough: a child that the application is forking shares the descriptor.
    fn drop(&mut self) {
        let _ = FileExt::unlock(&self.0);
    }
}
