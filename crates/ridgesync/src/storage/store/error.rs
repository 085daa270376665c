//! What the errors of SQLite and of the system mean for the store.

use std::io::{self, ErrorKind};

use ridgesync_core::DecodeError;
use ridgesync_core::store::StoreError;
use rusqlite::{ErrorCode, ffi};

/// A [`StoreError`] that `?` can produce from each error type of this module's callers.
#[derive(Debug)]
pub(super) struct DiskError(pub StoreError);

pub(super) type DiskResult<T> = Result<T, DiskError>;

impl DiskError {
    pub(super) fn damaged(description: impl Into<String>) -> Self {
        Self(StoreError::Damaged(description.into()))
    }

    /// SQLite also reports a read that fails with `EIO` or `ENXIO` as corruption. Call this before any other
    /// system call, since it reads `errno`.
    pub(super) fn from_corruption(description: String) -> Self {
        let cause = io::Error::last_os_error();
        if is_device_error(&cause) {
            Self(StoreError::Unreadable(cause.to_string()))
        } else {
            Self::damaged(description)
        }
    }
}

impl From<DiskError> for StoreError {
    fn from(error: DiskError) -> Self {
        error.0
    }
}

impl From<DiskError> for crate::Error {
    fn from(error: DiskError) -> Self {
        error.0.into()
    }
}

impl From<DecodeError> for DiskError {
    fn from(error: DecodeError) -> Self {
        Self::damaged(error.to_string())
    }
}

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        Self(if is_space_error(&error) { StoreError::Full } else { StoreError::Io(error.to_string()) })
    }
}

impl From<rusqlite::Error> for DiskError {
    /// SQLite's codes do not tell a quota from a failing disk, so this reads `errno`.
    fn from(error: rusqlite::Error) -> Self {
        let cause = io::Error::last_os_error();
        let failure = match &error {
            rusqlite::Error::SqliteFailure(failure, _)
            | rusqlite::Error::SqlInputError { error: failure, .. } => failure,
            // A column has the wrong type, or a row that must exist is missing.
            _ => return Self::damaged(error.to_string()),
        };
        Self(match (failure.code, failure.extended_code.get()) {
            (ErrorCode::DiskFull, _) | (_, ffi::SQLITE_IOERR_SHMSIZE) => StoreError::Full,
            // The file ends inside a value.
            (_, ffi::SQLITE_IOERR_SHORT_READ) => StoreError::Damaged("the database is truncated".into()),
            (_, ffi::SQLITE_IOERR_READ | ffi::SQLITE_IOERR_CORRUPTFS) => {
                StoreError::Unreadable(cause.to_string())
            }
            (ErrorCode::SystemIoFailure | ErrorCode::CannotOpen, _) if is_space_error(&cause) => {
                StoreError::Full
            }
            (ErrorCode::SystemIoFailure | ErrorCode::CannotOpen, _) => {
                StoreError::Io(format!("{error}: {cause}"))
            }
            // The statements are constant, so a generic error or a violated constraint means that the
            // stored schema or an index has changed.
            (
                ErrorCode::DatabaseCorrupt
                | ErrorCode::NotADatabase
                | ErrorCode::ConstraintViolation
                | ErrorCode::TypeMismatch
                | ErrorCode::Unknown,
                _,
            ) => return Self::from_corruption(error.to_string()),
            _ => StoreError::Io(error.to_string()),
        })
    }
}

/// Whether a `COMMIT` that failed with `error` can have left all of its frames in the write-ahead log.
pub(super) fn is_commit_recoverable(error: &rusqlite::Error) -> bool {
    let code = error.sqlite_error().map(|failure| failure.extended_code.get());
    !matches!(code, Some(ffi::SQLITE_FULL | ffi::SQLITE_IOERR_WRITE))
}

pub(crate) fn convert_io_error(error: io::Error) -> StoreError {
    DiskError::from(error).0
}

/// Must precede each use of a connection. The `errno` of an earlier failure on this thread would make damage look like a
/// failed read, or another error like a full disk. SQLite saves none for the failed reads that it reports as corruption.
pub(super) fn clear_errno() {
    errno::set_errno(errno::Errno(0));
}

pub(crate) fn is_space_error(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}

#[cfg(unix)]
fn is_device_error(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NXIO))
}

/// SQLite's other platforms report failed reads as such.
#[cfg(not(unix))]
fn is_device_error(_: &io::Error) -> bool {
    false
}
