//! Blocking wrappers for attachments.

use std::path::Path;

use ridgesync::attachments::{
    AttachmentRequestInfo, AttachmentRequestReason, AttachmentState, AttachmentStatus,
};
use ridgesync_core::BoardId;
use ridgesync_core::items::{BlobHash, BlobReference};

use crate::bundles::open_file;
use crate::node::Node;
use crate::types::RidgesyncError;

/// The field value that refers to an attachment.
#[derive(uniffi::Record)]
pub struct Blob {
    /// The SHA-256 of its bytes, as 64 hexadecimal digits.
    pub hash: BlobHash,
    /// Its length in bytes.
    pub size: u64,
    /// The file's name. On a restricted board it is encrypted, unlike the field's name.
    #[uniffi(default = None)]
    pub name: Option<String>,
}

impl Blob {
    fn into_reference(self) -> Result<BlobReference, String> {
        let reference = BlobReference::new(self.hash, self.size)?;
        self.name.map_or(Ok(reference.clone()), |name| reference.with_name(&name))
    }
}

uniffi::custom_type!(BlobReference, Blob, {
    remote,
    lower: |reference| Blob { hash: reference.hash(), size: reference.size(), name: reference.name() },
    try_lift: |blob| Ok(blob.into_reference().map_err(|error| RidgesyncError::new("invalid_request", error))?),
});

/// Where an attachment is, as far as this device knows.
#[uniffi::remote(Enum)]
pub enum AttachmentState {
    Absent,
    Requested,
    Saved,
    Forwarded,
    Archived,
}

/// The state of one attachment.
#[uniffi::remote(Record)]
pub struct AttachmentStatus {
    /// Where it is.
    pub state: AttachmentState,
    /// Its length in bytes, once a peer has offered it.
    pub size: Option<u64>,
    /// How many of those bytes are here.
    pub received_bytes: u64,
    /// Whether it is requested and offered, and the budget or the disk has no room for it.
    pub lacks_room: bool,
    /// Whether it stays on this device until a field refers to it, or a peer requests it.
    pub is_withheld: bool,
}

/// Why a device asks for an attachment.
#[uniffi::remote(Enum)]
pub enum AttachmentRequestReason {
    Read,
    Lost,
    Referenced,
    Carried,
}

/// An open request for an attachment.
#[uniffi::remote(Record)]
pub struct AttachmentRequestInfo {
    /// The name of the attachment among peers.
    pub id: String,
    /// Its hash, if this device shows a reference to it.
    pub blob: Option<BlobHash>,
    /// The file name in that reference.
    pub name: Option<String>,
    /// Its length in bytes, if known.
    pub size: Option<u64>,
    /// Why it is requested.
    pub reason: AttachmentRequestReason,
    /// The Unix time of the request, unless the attachment was missing when the node started.
    pub since_s: Option<u64>,
    /// Whether it is offered, and the budget or the disk has no room for it.
    pub lacks_room: bool,
}

#[uniffi::export]
impl Node {
    /// Stores the file at `path`, of up to 100 MiB, and returns a field value for it after the disk sync.
    pub fn add_attachment(&self, path: &str) -> Result<BlobReference, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.add_attachment(open_file(path)?))?)
    }

    /// A field name for a new attachment of `item`, which reveals nothing of the file and which no other device chooses.
    pub fn choose_attachment_field(&self, board: BoardId, item: &str) -> Result<String, RidgesyncError> {
        Ok(self.node.choose_attachment_field(board, item)?)
    }

    /// Like `add_attachment`, but the bytes stay on this device until a field has the value.
    pub fn stage_attachment(&self, path: &str) -> Result<BlobReference, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.stage_attachment(open_file(path)?))?)
    }

    /// The open requests for attachments, the oldest first.
    pub fn list_attachment_requests(&self) -> Result<Vec<AttachmentRequestInfo>, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.list_attachment_requests())?)
    }

    /// Ends the request for the attachment whose id or hash is `id`. A complete copy stays.
    pub fn cancel_attachment_request(&self, id: &str) -> Result<(), RidgesyncError> {
        let key = id.parse().map_err(|error: String| RidgesyncError::new("invalid_request", error))?;
        Ok(self.runtime.block_on(self.node.cancel_attachment_request(key))?)
    }

    /// Replaces the file at `path` by the attachment, and returns true. If it is not here, requests it from peers and returns false.
    pub fn save_attachment(&self, hash: BlobHash, path: &str) -> Result<bool, RidgesyncError> {
        let reader = self.runtime.block_on(self.node.open_attachment(hash))?;
        Ok(reader.map(|reader| reader.save_as(Path::new(path))).transpose()?.is_some())
    }

    /// Says where the attachment is. It requests nothing.
    pub fn get_attachment_status(&self, hash: BlobHash) -> Result<AttachmentStatus, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.get_attachment_status(hash))?)
    }

    /// Ends the request for the attachment, and removes this device's copy. Without `force`, it refuses one that may be the only copy.
    #[uniffi::method(default(force = false))]
    pub fn remove_attachment(&self, hash: BlobHash, force: bool) -> Result<(), RidgesyncError> {
        Ok(self.runtime.block_on(self.node.remove_attachment(hash, force))?)
    }
}
