//! Splits a long response into chunks, so that its transfer resumes in a later session.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::frames::LARGE_VALUE_LENGTH;
use super::wire::{Chunk, Response, Stream, deserialize};
use crate::codec::MAX_PIECE_LENGTH;
use crate::peer_cache::CacheKey;
use crate::serialization::serialize;
use crate::store::StoreReader;
use crate::{DecodeError, Delivery, DeviceId};

const CHUNK_LENGTH: usize = 8 << 10;

/// Returns `response` as chunks if it is long, without the part that the peer announced as `partial_frame`. A frame
/// is long if it exceeds the usual compact one, and the link's `bulk_length`.
pub(super) fn split_response(
    response: Response,
    bulk_length: Option<usize>,
    partial_frame: Option<(u64, u32)>,
) -> Vec<Response> {
    let max_length = bulk_length.unwrap_or(0).max(LARGE_VALUE_LENGTH / 2);
    if response.get_frame().is_none_or(|frame| frame.as_bytes().len() <= max_length) {
        return vec![response];
    }
    let bytes = serialize(&response);
    let hash = xxh3_64(&bytes);
    let known_length =
        partial_frame.filter(|(known, _)| *known == hash).map_or(0, |(_, length)| length as usize);
    let create_chunk = |offset: usize| {
        Response::Chunk(Chunk {
            hash,
            total_length: bytes.len() as u32,
            offset: offset as u32,
            bytes: bytes[offset..bytes.len().min(offset + CHUNK_LENGTH)].to_vec(),
        })
    };
    (known_length.min(bytes.len() - 1)..bytes.len()).step_by(CHUNK_LENGTH).map(create_chunk).collect()
}

/// The hash in the chunks of `response`.
pub(super) fn hash_response(response: &Response) -> u64 {
    xxh3_64(&serialize(response))
}

/// A hash, and the start of the bytes that have it.
type Part = (u64, Vec<u8>);

/// The receiving side.
#[derive(Debug)]
pub(super) struct Reassembly {
    key: CacheKey,
    /// The part from an earlier session, which the peer may continue at any time.
    resumable: Option<Part>,
    current: BTreeMap<Stream, Part>,
    saved_length: usize,
}

impl Reassembly {
    /// An archive keeps a part for each `peer`; a tablet passes `None` and keeps one for all peers.
    pub fn load(store: &dyn StoreReader, peer: Option<DeviceId>) -> Self {
        let key = CacheKey::PartialFrame(peer);
        Self { key, resumable: key.load_value(store), current: BTreeMap::new(), saved_length: 0 }
    }

    pub fn describe_partial_frame(&self) -> Option<(u64, u32)> {
        self.resumable.as_ref().map(|(hash, bytes)| (*hash, bytes.len() as u32))
    }

    /// Returns `response`, or if it is a chunk, the response that it completes.
    pub fn insert_response(
        &mut self,
        stream: Stream,
        response: Response,
        deliveries: &mut Vec<Delivery>,
    ) -> Result<Option<Response>, DecodeError> {
        let current = self.current.remove(&stream);
        let Response::Chunk(chunk) = response else { return Ok(Some(response)) };
        let has_hash = |(known, _): &Part| *known == chunk.hash;
        let known = current.filter(has_hash).or_else(|| self.resumable.clone().filter(has_hash));
        let mut bytes = known.map(|(_, bytes)| bytes).unwrap_or_default();
        if chunk.offset as usize > bytes.len() {
            return Err(DecodeError::Malformed("a chunk's offset skips bytes"));
        }
        DecodeError::check_limit("a chunk's total_length", chunk.total_length as usize, MAX_PIECE_LENGTH)?;
        bytes.truncate(chunk.offset as usize);
        bytes.extend_from_slice(&chunk.bytes);
        if bytes.len() < chunk.total_length as usize {
            self.current.insert(stream, (chunk.hash, bytes));
            return Ok(None);
        }
        if std::mem::take(&mut self.saved_length) > 0 || self.resumable.as_ref().is_some_and(has_hash) {
            deliveries.push(self.key.remove_value());
        }
        if xxh3_64(&bytes) != chunk.hash {
            return Err(DecodeError::Malformed("chunks do not match their hash"));
        }
        let response: Response = deserialize(&bytes)?;
        response
            .get_frame()
            .is_some()
            .then_some(Some(response))
            .ok_or(DecodeError::Malformed("chunks hold no frame"))
    }

    /// The delivery that stores the most urgent part, if it has grown enough to be worth rewriting.
    pub fn take_delivery(&mut self) -> Option<Delivery> {
        let part = self.current.values().next();
        let part = part.filter(|(_, bytes)| bytes.len() > self.saved_length + self.saved_length / 128)?;
        self.saved_length = part.1.len();
        Some(self.key.store_value(part))
    }
}
