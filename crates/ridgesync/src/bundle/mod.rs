//! Sync through a file: a signed, optionally encrypted wrapper around a bundle of the core. See `docs/internals/bundles.md`.

mod attachments;
mod container;
mod destination;
mod file;

use ridgesync_core::{BoardId, ReplyTarget};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub(crate) use self::attachments::{Manifest, PendingAttachments};
pub(crate) use self::destination::BundleDestination;
pub use self::file::BundleFile;
pub(crate) use self::file::read_bundle_file;
use crate::{Error, Result};

/// What to export.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BundleOptions {
    /// The boards whose whole state the file has. A device can use them only if they include all of its active boards.
    #[schema(value_type = Vec<String>)]
    pub boards: Vec<BoardId>,
    /// Adds every board that this device stores.
    pub all_boards: bool,
    /// Archived attachments to add: the `reply_attachments` of an import.
    pub attachments: Vec<String>,
    /// Makes the file a reply: the `reply_to` of an import.
    pub reply_to: Option<String>,
    /// Leaves out the attachments that no archive is known to have.
    pub skip_attachments: bool,
    /// Encrypts the file.
    pub passphrase: Option<String>,
}

pub(crate) fn parse_reply_target(text: &str) -> Result<ReplyTarget> {
    hex::decode(text).ok().and_then(|bytes| ReplyTarget::decode(&bytes).ok()).ok_or_else(|| {
        Error::InvalidArgument(format!("reply_to is {text:?}: expected the reply_to of an import"))
    })
}

/// What a file has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BundleSummary {
    /// The transactions that its writer did not know to be archived.
    pub transaction_count: u64,
    /// The boards whose whole state it has.
    pub board_count: u64,
    /// The alerts.
    pub alert_count: u64,
    /// The attachments.
    pub attachment_count: u64,
}

/// The result of an import.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BundleReport {
    /// The device that has signed the file.
    pub device_name: String,
    /// Whether that is an archive.
    pub is_archive: bool,
    /// Its clock at the export, in Unix seconds.
    pub exported_at_s: u64,
    /// What the file has.
    pub contents: BundleSummary,
    /// Whether this device already had all that it can use of the file.
    pub is_redundant: bool,
    /// The transactions that were new here.
    pub new_transaction_count: u64,
    /// The transactions on other boards that were not stored, since they exceed the relay budget.
    pub refused_transaction_count: u64,
    /// The alerts that were new here.
    pub new_alert_count: u64,
    /// The attachments that were new here.
    pub new_attachment_count: u64,
    /// Those that were not stored, since the budget or the disk has no room.
    pub refused_attachment_count: u64,
    /// The boards that the file has brought up to date, or whose join it has completed.
    pub updated_board_count: u64,
    /// This device's boards whose state in the file could not be applied.
    #[schema(value_type = Vec<String>)]
    pub unapplied_boards: Vec<BoardId>,
    /// The active boards that the file lacks, if that is the cause. Otherwise the file is too old for this device.
    #[schema(value_type = Vec<String>)]
    pub missing_boards: Vec<BoardId>,
    /// The transactions on active boards that wait for earlier ones, after the import.
    pub held_back_count: u64,
    /// The writer's boards that this device can export in reply.
    #[schema(value_type = Vec<String>)]
    pub reply_boards: Vec<BoardId>,
    /// Opaque ids of the attachments that the writer requests and this device has.
    pub reply_attachments: Vec<String>,
    /// An opaque value that names the writer, and the transactions that only a reply returns to it.
    pub reply_to: String,
}

/// Why a file is refused. Nothing of it is stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BundleFileError {
    /// It is some other file.
    #[error("the file is not a ridgesync bundle")]
    NotBundle,
    /// Another release has written it.
    #[error("the bundle has format version {found}, and this release reads {expected}")]
    UnsupportedVersion {
        /// The file's version.
        found: u8,
        /// This release's.
        expected: u8,
    },
    /// Another fleet has written it.
    #[error("the bundle is from another fleet: its fleet is {found}, and this device's is {expected}")]
    ForeignFleet {
        /// The fingerprint in the file.
        found: String,
        /// That of this device's fleet.
        expected: String,
    },
    /// It ends early.
    #[error("the bundle is truncated after {0} bytes: copy or export it again")]
    Truncated(u64),
    /// A checksum fails, or bytes follow its end.
    #[error("the bundle is damaged at or after byte {0}: copy or export it again")]
    Damaged(u64),
    /// It is encrypted.
    #[error("the bundle is encrypted, and no passphrase was given")]
    MissingPassphrase,
    /// It is intact, and has another key.
    #[error("the passphrase does not decrypt the bundle")]
    WrongPassphrase,
    /// Its signature is invalid, its signer is revoked, or its content is malformed.
    #[error("the bundle is refused: {0}")]
    Refused(String),
}

impl BundleFileError {
    /// The error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::MissingPassphrase | Self::WrongPassphrase => "wrong_passphrase",
            _ => "invalid_bundle",
        }
    }
}
