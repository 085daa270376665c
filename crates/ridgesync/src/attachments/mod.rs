//! Files that fields refer to. Their bytes stay outside the log. See `docs/internals/attachments.md`.
//!
//! `format` encrypts and verifies them, `index` says which ones a device keeps, and `store` has their files.

mod backup;
mod confirmations;
mod directory;
mod downloads;
mod format;
mod generations;
mod index;
mod inventory;
mod references;
mod requests;
mod space;
mod spool;
mod store;

use std::fmt;
use std::str::FromStr;

use ridgesync_core::AttachmentId;
use ridgesync_core::items::BlobHash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub(crate) use self::backup::{CopiedAttachments, NAME_PREFIX, copy_attachments};
pub use self::format::AttachmentReader;
pub(crate) use self::references::TouchedReferences;
pub(crate) use self::spool::Spool;
pub(crate) use self::store::{Attachments, DIRECTORY_NAME};

/// The default budget of a tablet or a gateway: 2 GiB. An archive has none.
pub const DEFAULT_BUDGET_BYTES: u64 = 2 << 30;

/// Where an attachment is, as far as this device knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AttachmentState {
    /// This device neither has it nor asks for it.
    Absent,
    /// This device asks its peers for it.
    Requested,
    /// It was added here, and no other device is known to store it.
    Saved,
    /// It is here and on another device, but on no archive as far as is known.
    Forwarded,
    /// It is here and on an archive.
    Archived,
}

/// The state of one attachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentStatus {
    /// Where it is.
    pub state: AttachmentState,
    /// Its length in bytes, once a peer has offered it.
    pub size: Option<u64>,
    /// How many of those bytes are here.
    pub received_bytes: u64,
    /// Whether it is requested and offered, and the budget or the disk has no room for it. Omitted if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_room: bool,
    /// Whether it stays on this device until a field refers to it, or a peer requests it. Omitted if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_withheld: bool,
}

/// Why a device asks for an attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AttachmentRequestReason {
    /// A client has tried to read it.
    Read,
    /// This device must have it, and its file is damaged or missing.
    Lost,
    /// This archive shows a reference to it.
    Referenced,
    /// Another device asks for it.
    Carried,
}

/// An open request for an attachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentRequestInfo {
    /// The name of the attachment among peers and of its file: 32 hexadecimal digits.
    pub id: String,
    /// Its hash, if this device shows a reference to it.
    #[schema(value_type = Option<String>)]
    pub blob: Option<BlobHash>,
    /// The file name in that reference.
    pub name: Option<String>,
    /// Its length in bytes, if known.
    pub size: Option<u64>,
    /// Why it is requested.
    pub reason: AttachmentRequestReason,
    /// The Unix time of the request. It is `null` if the attachment was missing when the node started.
    pub since_s: Option<u64>,
    /// Whether it is offered, and the budget or the disk has no room for it.
    pub lacks_room: bool,
}

/// Names an attachment. It is parsed from the hash, or from the `id` of an [`AttachmentRequestInfo`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttachmentKey(pub(crate) AttachmentId);

impl From<BlobHash> for AttachmentKey {
    fn from(hash: BlobHash) -> Self {
        Self(format::compute_id(hash))
    }
}

impl FromStr for AttachmentKey {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let id = hex::decode(text).ok().and_then(|bytes| bytes.try_into().ok()).map(AttachmentId);
        id.map(Self).or_else(|| text.parse::<BlobHash>().ok().map(Self::from)).ok_or_else(|| {
            format!("{text:?} is neither the id nor the hash of an attachment: expected 32 or 64 hexadecimal digits")
        })
    }
}

/// The id.
impl fmt::Display for AttachmentKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0.0))
    }
}

/// The attachments of a device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentUsage {
    /// The bytes that count against the budget.
    pub used_bytes: u64,
    /// `null` on an archive without one.
    pub budget_bytes: Option<u64>,
    /// Those that were added here, and that no archive is known to store.
    pub unarchived_count: u64,
    /// Those of other devices that are here, and that no archive is known to store.
    pub undelivered_count: u64,
    /// Those that this device's clients have requested.
    pub requested_count: u64,
    /// Those that this device must have and lacks: its damaged or missing files, and on an archive the shown references without bytes.
    #[serde(default)]
    pub missing_count: u64,
    /// Those that were added here and are not sent, since no field refers to them. `unarchived_count` omits them.
    #[serde(default)]
    pub withheld_count: u64,
}

/// Why an attachment cannot be added, requested or removed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum AttachmentError {
    /// It is too long.
    #[error("the attachment's size exceeds the limit of {} bytes", ridgesync_core::items::MAX_BLOB_SIZE)]
    TooLong,
    /// The attachments that cannot be evicted leave no room.
    #[error(
        "the attachment needs {needed_bytes} bytes, and those that this device must keep take {kept_bytes} of the attachment budget of \
         {budget_bytes}: sync until an archive has them, or raise the budget"
    )]
    BudgetExceeded {
        /// The length of its file.
        needed_bytes: u64,
        /// The bytes that cannot be evicted.
        kept_bytes: u64,
        /// The budget.
        budget_bytes: u64,
    },
    /// This device must keep it.
    #[error("this device may have the only copy of the attachment: pass force to remove it anyway")]
    OnlyCopy,
    /// The device has the most open requests that it can have.
    #[error(
        "the open requests for attachments have reached the limit of {}: sync, or cancel some",
        requests::MAX_OWN_REQUEST_COUNT
    )]
    TooManyRequests,
}

impl AttachmentError {
    /// The error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::TooLong | Self::TooManyRequests => "limit_exceeded",
            Self::BudgetExceeded { .. } => "storage_full",
            Self::OnlyCopy => "precondition_failed",
        }
    }
}
