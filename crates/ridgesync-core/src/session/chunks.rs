//! Splits a long response frame into chunks, so that its transfer resumes in a later session.

use xxhash_rust::xxh3::xxh3_64;

use super::wire::{MAX_FRAME_LENGTH, Response, deserialize};
use crate::peer_cache::CacheKey;
use crate::state::serialize;
use crate::store::StoreReader;
use crate::{DecodeError, Delivery, DeviceId};

/// Entries above this length get a stateless frame of their own, which is the same from every peer.
pub(super) const LARGE_ENTRY_LENGTH: usize = 24 << 10;

const CHUNK_LENGTH: usize = 8 << 10;

/// Returns `response` as chunks if it is long, without the part that the peer announced as `partial_frame`.
pub(super) fn split_response(response: Response, partial_frame: Option<(u64, u32)>) -> Vec<Response> {
    let bytes = serialize(&response);
    if bytes.len() <= LARGE_ENTRY_LENGTH {
        return vec![response];
    }
    let hash = xxh3_64(&bytes);
    let known_length =
        partial_frame.filter(|(known, _)| *known == hash).map_or(0, |(_, length)| length as usize);
    let create_chunk = |offset: usize| Response::Chunk {
        hash,
        total_length: bytes.len() as u32,
        offset: offset as u32,
        bytes: bytes[offset..bytes.len().min(offset + CHUNK_LENGTH)].to_vec(),
    };
    (known_length.min(bytes.len() - 1)..bytes.len()).step_by(CHUNK_LENGTH).map(create_chunk).collect()
}

/// The receiving side.
#[derive(Debug)]
pub(super) struct Reassembly {
    key: CacheKey,
    /// The part from an earlier session, which the peer may continue at any time.
    resumable: Option<(u64, Vec<u8>)>,
    current: Option<(u64, Vec<u8>)>,
    saved_length: usize,
}

impl Reassembly {
    /// An archive keeps a part for each `peer`; a tablet passes `None` and keeps one for all peers.
    pub fn load(store: &dyn StoreReader, peer: Option<DeviceId>) -> Self {
        let key = CacheKey::PartialFrame(peer);
        Self { key, resumable: key.load_value(store), current: None, saved_length: 0 }
    }

    pub fn describe_partial_frame(&self) -> Option<(u64, u32)> {
        self.resumable.as_ref().map(|(hash, bytes)| (*hash, bytes.len() as u32))
    }

    /// Adds a chunk, and returns the response that it completes.
    pub fn insert_chunk(
        &mut self,
        (hash, total_length, offset): (u64, u32, u32),
        chunk: &[u8],
        deliveries: &mut Vec<Delivery>,
    ) -> Result<Option<Response>, DecodeError> {
        let has_hash = |(known, _): &(u64, Vec<u8>)| *known == hash;
        let known = self.current.take().filter(has_hash).or_else(|| self.resumable.clone().filter(has_hash));
        let mut bytes = known.map(|(_, bytes)| bytes).unwrap_or_default();
        if offset as usize > bytes.len() || total_length as usize > MAX_FRAME_LENGTH {
            return Err(DecodeError("chunk offset skips bytes, or total_length exceeds MAX_FRAME_LENGTH"));
        }
        bytes.truncate(offset as usize);
        bytes.extend_from_slice(chunk);
        if bytes.len() < total_length as usize {
            self.current = Some((hash, bytes));
            return Ok(None);
        }
        self.saved_length = 0;
        deliveries.push(self.key.remove_value());
        if xxh3_64(&bytes) != hash {
            return Err(DecodeError("chunks do not match their hash"));
        }
        deserialize(&bytes).map(Some)
    }

    /// The delivery that stores the current part, if it has grown enough to be worth rewriting.
    pub fn take_delivery(&mut self) -> Option<Delivery> {
        let current = self
            .current
            .as_ref()
            .filter(|(_, bytes)| bytes.len() > self.saved_length + self.saved_length / 128)?;
        self.saved_length = current.1.len();
        Some(self.key.store_value(current))
    }
}
