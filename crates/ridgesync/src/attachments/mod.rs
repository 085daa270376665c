//! Files that fields refer to. Their bytes stay outside the log. See `docs/internals/attachments.md`.
//!
//! `format` encrypts and verifies them, `index` says which ones a device keeps, and `store` has their files.

mod confirmations;
mod downloads;
mod format;
mod index;
mod spool;
mod store;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::format::AttachmentReader;
pub(crate) use self::spool::Spool;
pub(crate) use self::store::{Attachments, DIRECTORY_NAME, find_damaged_file};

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
    /// Those that this device asks for itself.
    pub requested_count: u64,
}

/// Why an attachment cannot be added or removed.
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
}

impl AttachmentError {
    /// The error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::TooLong => "limit_exceeded",
            Self::BudgetExceeded { .. } => "storage_full",
            Self::OnlyCopy => "precondition_failed",
        }
    }
}
