//! The messages about attachments. A session without any sends none.

use serde::{Deserialize, Serialize};

use super::store::{AttachmentId, AttachmentOffer, AttachmentRequest};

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
}
