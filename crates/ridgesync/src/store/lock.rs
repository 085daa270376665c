//! The lock that keeps a second process out of a data directory.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fs4::{FileExt, TryLockError};

use crate::files::open_private_file;
use crate::{Error, Result};

/// Exclusive access to a data directory, until the last clone is dropped or the process ends.
#[derive(Clone, Debug)]
pub(crate) struct DirectoryLock {
    pub path: PathBuf,
    _file: Arc<LockedFile>,
}

#[derive(Debug)]
struct LockedFile(File);

impl DirectoryLock {
    pub(crate) fn acquire(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join("lock");
        let file = open_private_file(&path).map_err(Error::for_path("open", &path))?;
        match FileExt::try_lock(&file) {
            Ok(()) => Ok(Self { path: data_directory.to_owned(), _file: Arc::new(LockedFile(file)) }),
            Err(TryLockError::WouldBlock) => Err(Error::DirectoryInUse(data_directory.to_owned())),
            Err(TryLockError::Error(cause)) => Err(Error::for_path("lock", &path)(cause)),
        }
    }
}

impl Drop for LockedFile {
    /// Closing is not enough: a child that the application is forking shares the descriptor.
    fn drop(&mut self) {
        let _ = FileExt::unlock(&self.0);
    }
}
