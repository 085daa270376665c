//! Splits a long response or batch of notices into chunks, so that its transfer resumes in a later session.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64;

use super::frames::LARGE_VALUE_LENGTH;
use super::streams::UNARCHIVED;
use super::wire::{Chunk, Response, Stream, deserialize};
use crate::codec::MAX_PIECE_LENGTH;
use crate::store::StoreReader;
use crate::store::peer_cache::CacheKey;
use crate::types::serialization::serialize;
use crate::{DecodeError, Delivery, DeviceId};

/// A chunk needs one unbroken window, so those of a frame double from the first length to the second in each session.
const CHUNK_LENGTHS: (usize, usize) = (512, 2 << 10);

/// The length above which a frame is split: that of its first chunk if `is_resumable`, and otherwise more than the usual compact
/// frame, and the link's `bulk_length`.
pub(super) fn choose_split_length(bulk_length: Option<usize>, is_resumable: bool) -> usize {
    if is_resumable { CHUNK_LENGTHS.0 } else { bulk_length.unwrap_or(0).max(LARGE_VALUE_LENGTH / 2) }
}

/// Returns `response` as chunks if its frame exceeds `max_length`, without the part that the peer announced in
/// `partial_frames`.
pub(super) fn split_response(
    response: Response,
    max_length: usize,
    partial_frames: &[(u64, u32)],
) -> Vec<Response> {
    if response.get_frame().is_none_or(|frame| frame.as_bytes().len() <= max_length) {
        return vec![response];
    }
    split_bytes(&serialize(&response), partial_frames).into_iter().map(Response::Chunk).collect()
}

/// Returns the nonempty `bytes` as chunks, without the part that the peer announced in `partial_frames`.
pub(super) fn split_bytes(bytes: &[u8], partial_frames: &[(u64, u32)]) -> Vec<Chunk> {
    let hash = xxh3_64(bytes);
    let known = partial_frames.iter().filter(|(known, _)| *known == hash).max();
    let known_length = known.map_or(0, |(_, length)| *length as usize);
    let start = known_length.min(bytes.len() - 1);
    let find_end =
        |offset: usize| bytes.len().min(offset + (offset - start).clamp(CHUNK_LENGTHS.0, CHUNK_LENGTHS.1));
    let create_chunk = |offset: usize| Chunk {
        hash,
        total_length: bytes.len() as u32,
        offset: offset as u32,
        bytes: bytes[offset..find_end(offset)].to_vec(),
    };
    let offsets = std::iter::successors(Some(start), |offset| Some(find_end(*offset)));
    offsets.take_while(|offset| *offset < bytes.len()).map(create_chunk).collect()
}

/// The hash in the chunks of `response`.
pub(super) fn hash_response(response: &Response) -> u64 {
    xxh3_64(&serialize(response))
}

/// A hash, and the start of the bytes that have it.
type Part = (u64, Vec<u8>);

/// The receiving side. It stores a part for each peer, so that two peers' frames do not displace each other. A tablet
/// also stores the latest part from any peer, since the next one probably has the same frame.
#[derive(Debug)]
pub(super) struct Reassembly {
    /// The peer's key, and on a tablet the shared one, each with its part from an earlier session.
    resumable: Vec<(CacheKey, Option<Part>)>,
    /// Those of these parts that are no longer stored. The peer may still continue them in this session.
    obsolete_hashes: BTreeSet<u64>,
    /// Notices have no stream, and are the most urgent.
    current: BTreeMap<Option<Stream>, Part>,
    /// The hash and the length of the part that this session has stored under those keys.
    saved: Option<(u64, usize)>,
    /// The same two for `UNARCHIVED`, whose chunks can alternate with those of a more urgent stream.
    carried: (CacheKey, Option<Part>),
    saved_carried: Option<(u64, usize)>,
}

impl Reassembly {
    pub fn load(store: &dyn StoreReader, peer: DeviceId, is_archive: bool) -> Self {
        let owners = std::iter::once(Some(peer)).chain((!is_archive).then_some(None));
        let resumable = owners.map(CacheKey::PartialFrame).map(|key| (key, key.load_value(store))).collect();
        let key = CacheKey::CarriedPartialFrame(peer);
        let carried = (key, key.load_value(store));
        Self {
            resumable,
            carried,
            saved_carried: None,
            obsolete_hashes: BTreeSet::new(),
            current: BTreeMap::new(),
            saved: None,
        }
    }

    /// The hash and the length of each part that the peer may continue.
    pub fn list_partial_frames(&self) -> Vec<(u64, u32)> {
        let parts = self.list_parts().filter_map(|(hash, _)| self.find_longest_part(*hash));
        let mut frames: Vec<_> = parts.map(|(hash, bytes)| (*hash, bytes.len() as u32)).collect();
        frames.dedup();
        frames
    }

    fn list_parts(&self) -> impl Iterator<Item = &Part> {
        self.resumable.iter().chain([&self.carried]).filter_map(|(_, part)| part.as_ref())
    }

    fn find_longest_part(&self, hash: u64) -> Option<&Part> {
        self.list_parts().filter(|(known, _)| *known == hash).max_by_key(|(_, bytes)| bytes.len())
    }

    /// Returns `response`, or if it is a chunk, the response that it completes.
    pub fn insert_response(
        &mut self,
        stream: Stream,
        response: Response,
        deliveries: &mut Vec<Delivery>,
    ) -> Result<Option<Response>, DecodeError> {
        let Response::Chunk(chunk) = response else {
            self.current.remove(&Some(stream));
            return Ok(Some(response));
        };
        let Some(bytes) = self.insert_chunk(Some(stream), chunk, deliveries)? else { return Ok(None) };
        let response: Response = deserialize(&bytes)?;
        response
            .get_frame()
            .is_some()
            .then_some(Some(response))
            .ok_or(DecodeError::Malformed("chunks hold no frame"))
    }

    /// Returns the bytes that `chunk` completes.
    pub fn insert_chunk(
        &mut self,
        stream: Option<Stream>,
        chunk: Chunk,
        deliveries: &mut Vec<Delivery>,
    ) -> Result<Option<Vec<u8>>, DecodeError> {
        let current = self.current.remove(&stream);
        let has_hash = |(known, _): &Part| *known == chunk.hash;
        let known = current.filter(has_hash).or_else(|| self.find_longest_part(chunk.hash).cloned());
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
        let is_overwritten = self.saved.take().is_some();
        for (key, part) in &self.resumable {
            let is_shared = matches!(key, CacheKey::PartialFrame(None));
            // The peer's earlier part is stored again if only a more urgent frame has replaced it.
            let is_completed = part.as_ref().is_some_and(has_hash);
            self.obsolete_hashes.extend(is_completed.then_some(chunk.hash));
            if is_completed || is_overwritten {
                let kept =
                    part.as_ref().filter(|(hash, _)| !is_shared && !self.obsolete_hashes.contains(hash));
                deliveries.push(kept.map_or(key.remove_value(), |part| key.store_value(part)));
            }
        }
        if xxh3_64(&bytes) != chunk.hash {
            return Err(DecodeError::Malformed("chunks do not match their hash"));
        }
        Ok(Some(bytes))
    }

    /// Stores the most urgent part and that of `UNARCHIVED`, if they have grown enough to be worth rewriting.
    pub fn save_part(&mut self, deliveries: &mut Vec<Delivery>) {
        let Some((&stream, part)) = self.current.first_key_value() else { return };
        if record_growth(&mut self.saved, part) {
            deliveries.extend(self.resumable.iter().map(|(key, _)| key.store_value(part)));
        }
        if let Some(part) = self.current.get(&Some(UNARCHIVED)).filter(|_| stream != Some(UNARCHIVED))
            && record_growth(&mut self.saved_carried, part)
        {
            deliveries.push(self.carried.0.store_value(part));
        }
    }

    /// Removes the peer's stored parts, which no response of a whole meeting has continued.
    pub fn remove_unused_part(&mut self, deliveries: &mut Vec<Delivery>) {
        if self.saved_carried.take().is_some() || self.carried.1.is_some() {
            deliveries.push(self.carried.0.remove_value());
        }
        let (key, part) = &self.resumable[0];
        if part.as_ref().is_some_and(|(hash, _)| self.obsolete_hashes.insert(*hash)) {
            deliveries.push(key.remove_value());
        }
    }
}

/// Sets `saved` to the hash and the length of `part` and returns true, unless it is about the same already.
fn record_growth(saved: &mut Option<(u64, usize)>, (hash, bytes): &Part) -> bool {
    let has_grown =
        saved.is_none_or(|(saved_hash, length)| saved_hash != *hash || bytes.len() > length + length / 128);
    if has_grown {
        *saved = Some((*hash, bytes.len()));
    }
    has_grown
}
