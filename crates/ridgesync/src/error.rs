//! The errors of this crate.

use std::io;
use std::path::{Path, PathBuf};

use ridgesync_core::ReplicaError;
use ridgesync_core::store::StoreError;

/// The result of this crate's fallible functions.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. A failed call changes nothing, unless its [code](Error::code) is `outcome_unknown`.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A read or write does not fit the replica: see [`Error::code`].
    #[error(transparent)]
    Replica(ReplicaError),
    /// The disk is full, failed, or holds damaged data.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// An attachment cannot be added or removed.
    #[error(transparent)]
    Attachment(#[from] crate::attachments::AttachmentError),
    /// A bundle cannot be exported.
    #[error(transparent)]
    Bundle(#[from] ridgesync_core::BundleError),
    /// A bundle file is refused.
    #[error(transparent)]
    BundleFile(#[from] crate::bundle::BundleFileError),
    /// An argument is malformed or out of range.
    #[error("{0}")]
    InvalidArgument(String),
    /// Another node has locked the data directory.
    #[error("data directory {0} is in use by another process; stop that node first")]
    DirectoryInUse(PathBuf),
    /// The store has a format version that this release does not read.
    #[error("{path} has store format version {found}, and this release of ridgesync writes {supported}")]
    UnsupportedFormat {
        /// The database file.
        path: PathBuf,
        /// The version of that file.
        found: u32,
        /// The version that this release writes.
        supported: u32,
    },
    /// A key, certificate or register is malformed.
    #[error("{path} is invalid: {reason}")]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// An operating system call failed.
    #[error("cannot {action}: {cause}")]
    Io {
        /// The call and its file or address.
        action: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// No connection to a peer was established.
    #[error("cannot reach peer {address}: {reason}")]
    Connect {
        /// The address that was dialed.
        address: String,
        /// The network's error.
        reason: String,
    },
    /// The peer is not a device of this fleet, is revoked, or speaks another protocol version.
    #[error("handshake with {address} failed: {reason}")]
    Handshake {
        /// The peer's address.
        address: String,
        /// Which check failed.
        reason: String,
    },
    /// The node has been shut down.
    #[error("the node is shut down")]
    ShutDown,
    /// A thread of the node panicked. The data on disk is intact.
    #[error("a thread of the node panicked; see its log")]
    Panicked,
}

impl From<ReplicaError> for Error {
    fn from(error: ReplicaError) -> Self {
        match error {
            ReplicaError::Store(error) => Self::Store(error),
            error => Self::Replica(error),
        }
    }
}

impl Error {
    /// The error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Replica(error) => error.code(),
            Self::Attachment(error) => error.code(),
            Self::Bundle(error) => error.code(),
            Self::BundleFile(error) => error.code(),
            Self::Store(StoreError::Full) => "storage_full",
            Self::Store(StoreError::OutcomeUnknown(_)) => "outcome_unknown",
            Self::Store(_) => "storage_failed",
            Self::InvalidArgument(_) => "invalid_request",
            Self::Connect { .. } => "peer_unreachable",
            Self::Handshake { .. } => "peer_rejected",
            Self::ShutDown => "shutting_down",
            Self::DirectoryInUse(_)
            | Self::Panicked
            | Self::UnsupportedFormat { .. }
            | Self::InvalidFile { .. }
            | Self::Io { .. } => "internal",
        }
    }

    /// Returns a `map_err` argument that reports "cannot `verb` `path`".
    pub(crate) fn for_path<'a>(verb: &'a str, path: &'a Path) -> impl Fn(io::Error) -> Self + 'a {
        move |cause| Self::Io { action: format!("{verb} {}", path.display()), cause }
    }

    pub(crate) fn invalid_file(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile { path: path.to_owned(), reason: reason.to_string() }
    }
}
