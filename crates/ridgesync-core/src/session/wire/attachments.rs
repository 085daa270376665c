//! The messages about attachments. A session without any sends none.

use serde::{Deserialize, Serialize};

use crate::DeviceId;

/// A device carries a request that has passed fewer relays than this. It answers any.
pub const MAX_REQUEST_HOP_COUNT: u8 = 3;

/// The hop count from which an archive's request passes as many relays again. No archive takes it back, so it cannot circulate.
pub const ARCHIVE_HOP_COUNT: u8 = MAX_REQUEST_HOP_COUNT + 1;

/// Names an attachment among peers. The hash that decrypts it cannot be derived from this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttachmentId(pub [u8; 16]);

/// An attachment that a device stores completely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentOffer {
    /// The attachment.
    pub id: AttachmentId,
    /// The length of its stored form, which is also what travels.
    pub length: u32,
    /// Names one addition of these bytes on some device. Later additions have greater ids, unless a clock is wrong.
    pub addition_id: u64,
    /// Whether an archive is known to have had it intact since that addition. That says nothing of any other addition.
    pub is_archived: bool,
}

/// Names a period in which an archive has lost no attachment unnoticed. A confirmation holds until the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveGeneration {
    /// The archive.
    pub archive: DeviceId,
    /// Greater for a later period. It is also the `addition_id` of the copies that need a new confirmation.
    pub generation: u64,
}

/// An attachment that a device lacks and asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentRequest {
    /// The attachment.
    pub id: AttachmentId,
    /// The relays that carry it, the sender included. It is 0 if the sender needs the attachment itself.
    pub hop_count: u8,
}

impl AttachmentRequest {
    /// An archive's request that no relay carries.
    pub fn new_direct(id: AttachmentId) -> Self {
        Self { id, hop_count: ARCHIVE_HOP_COUNT + MAX_REQUEST_HOP_COUNT }
    }

    /// Whether a relay carries it for an archive.
    pub fn is_for_archive(self) -> bool {
        self.hop_count > ARCHIVE_HOP_COUNT
    }

    /// The request as an archive states it to a tablet.
    pub fn with_archive_hop_count(self) -> Self {
        Self { hop_count: self.hop_count.max(ARCHIVE_HOP_COUNT), ..self }
    }

    /// The request as its receiver carries it, or `None` if that does not.
    pub fn add_hop(self, is_archive: bool, is_relaying: bool) -> Option<Self> {
        if is_archive {
            return (!self.is_for_archive()).then(|| self.with_archive_hop_count());
        }
        let relay_count = self.hop_count.checked_sub(ARCHIVE_HOP_COUNT).unwrap_or(self.hop_count);
        (is_relaying && relay_count < MAX_REQUEST_HOP_COUNT)
            .then(|| Self { hop_count: self.hop_count + 1, ..self })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttachmentMessage {
    /// What the sender can serve, and what it asks for. A side numbers its statements from 1.
    Statement {
        offers: Vec<AttachmentOffer>,
        requests: Vec<AttachmentRequest>,
    },
    /// The sender has answered the requests of this many statements, and has what it takes of their offers.
    Settled(u32),
    /// The sender's copies of offered attachments.
    Stored(Vec<AttachmentOffer>),
    /// Asks for an offered attachment from `offset` on. One that a user waits for precedes the others.
    Fetch {
        id: AttachmentId,
        offset: u32,
        is_awaited: bool,
    },
    Cancel(AttachmentId),
    Bytes {
        id: AttachmentId,
        offset: u32,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// Ends a `Fetch`, and withdraws the offer.
    Unavailable(AttachmentId),
    /// All that the sender knows. The first of a session is answered in kind.
    Generations(Vec<ArchiveGeneration>),
    /// The sender no longer carries these requests, and would if they were stated again.
    Dropped(Vec<AttachmentId>),
    /// The sender cannot download the attachments of these requests, so the receiver must not leave them to its leader.
    Declined(Vec<AttachmentId>),
}
