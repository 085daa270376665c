//! What entries and alerts keep of a `request_id` (journal/decisions/request-identity.md).

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::entry::RequestHash;
use crate::{Dot, EntryRef, WriterId};

/// The high bits of the tag that has an extension. It directly follows the tag of the hash.
const EXTENSION_MARKER: u64 = 1 << RequestIdentity::EXTENSION_BIT_COUNT;

/// The 110 bits by which a device tells its requests apart. Releases before 0.7 stored only `hash`, which is too short for that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RequestIdentity {
    pub hash: RequestHash,
    /// Bits of the id's SHA-256.
    pub extension: Option<u64>,
}

impl RequestIdentity {
    pub const EXTENSION_BIT_COUNT: u32 = 62;

    pub fn new(request_id: &str) -> Self {
        let extension = compute_digest(request_id.as_bytes()) >> (u64::BITS - Self::EXTENSION_BIT_COUNT);
        Self { hash: RequestHash::new(request_id), extension: Some(extension) }
    }

    /// The identity of the entry that records the creation of a board by this request.
    pub fn derive_board_identity(self) -> Self {
        Self { hash: self.hash.derive_hash(0), ..self }
    }

    /// Whether the two are known to have different ids.
    pub fn differs_from(self, other: Self) -> bool {
        self.hash != other.hash
            || self.extension.zip(other.extension).is_some_and(|(own, other)| own != other)
    }

    /// The first header dots of its entry.
    pub fn list_tags(self) -> impl Iterator<Item = Dot> {
        let extension = self.extension.map(|extension| Dot::new(WriterId(EXTENSION_MARKER | extension), 0));
        std::iter::once(self.hash.to_header_dot()).chain(extension)
    }
}

impl From<RequestHash> for RequestIdentity {
    fn from(hash: RequestHash) -> Self {
        Self { hash, extension: None }
    }
}

impl EntryRef<'_> {
    /// Like [`EntryRef::request_hash`], with the extension if the entry has one.
    #[inline]
    pub(crate) fn get_request_identity(self) -> Option<RequestIdentity> {
        let hash = self.request_hash()?;
        let extension = self.list_tags().nth(1).map(|tag| tag.writer.0 ^ EXTENSION_MARKER);
        Some(RequestIdentity { hash, extension: extension.filter(|bits| *bits < EXTENSION_MARKER) })
    }
}

/// The first 64 bits of the SHA-256 of `bytes`.
fn compute_digest(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*Sha256::digest(bytes).first_chunk().expect("a digest has 32 bytes"))
}

/// The serde form of an optional identity. Its first two variants are the `Option<u64>` of release 0.6.0.
pub(crate) mod optional {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Stored {
        None,
        Short(u64),
        Extended(u64, [u8; 8]),
    }

    pub fn serialize<S: Serializer>(
        identity: &Option<RequestIdentity>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let stored = identity.map_or(Stored::None, |RequestIdentity { hash, extension }| {
            extension.map_or(Stored::Short(hash.0), |bits| Stored::Extended(hash.0, bits.to_le_bytes()))
        });
        stored.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<RequestIdentity>, D::Error> {
        Ok(match Stored::deserialize(deserializer)? {
            Stored::None => None,
            Stored::Short(hash) => Some(RequestHash(hash).into()),
            Stored::Extended(hash, bytes) => {
                Some(RequestIdentity { hash: RequestHash(hash), extension: Some(u64::from_le_bytes(bytes)) })
            }
        })
    }
}
