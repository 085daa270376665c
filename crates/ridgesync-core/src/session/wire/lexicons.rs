//! The messages that spread the fleet's lexicon.

use serde::{Deserialize, Serialize};

use crate::codec::LexiconManifest;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LexiconMessage {
    /// The sender decodes and serves this lexicon for the rest of the session.
    Offer(Offer),
    /// Asks for the part `index` of an offered lexicon. At most one request is open.
    Request { id: u64, index: u8 },
    /// Answers a request with the compact part, or with no bytes if the sender lacks it. The first has the manifest.
    Part {
        manifest: Option<LexiconManifest>,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub generation: u32,
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
    pub part_count: u8,
    pub is_complete: bool,
}
