//! The plain format of a delta: one zstd frame with, for each board, its id, its slots and its tombstones.

use std::io::Write;

use super::{BoardChanges, OwnedKey};
use crate::codec::decompress_up_to;
use crate::codec::delta::SLOT_OVERHEAD;
use crate::items::Slot;
use crate::types::prefetch::{PREFETCH_COUNT, prefetch_bytes};
use crate::types::serialization::serialize;
use crate::varint::{Reader, write_prefixed, write_varint};
use crate::{BoardId, DecodeError};

const COMPRESSION_LEVEL: i32 = 1;

/// Encodes `changes`, which are ascending by board, in the plain format. It omits the empty ones.
pub fn encode_plain_delta(changes: &[BoardChanges]) -> Vec<u8> {
    compress_changes(changes).expect("compressing in memory cannot fail")
}

fn compress_changes(changes: &[BoardChanges]) -> std::io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    let mut buffer = Vec::new();
    for changes in changes.iter().filter(|changes| !changes.is_empty()) {
        buffer.extend_from_slice(&changes.board.0.to_le_bytes());
        write_varint(&mut buffer, changes.slots.len() as u64);
        write_varint(&mut buffer, changes.removed.len() as u64);
        for slots in changes.slots.chunks(PREFETCH_COUNT) {
            prefetch_bytes(slots.iter().map(Slot::as_bytes));
            slots.iter().for_each(|slot| write_prefixed(&mut buffer, slot.as_bytes()));
            encoder.write_all(&buffer)?;
            buffer.clear();
        }
        changes.removed.iter().for_each(|key| write_prefixed(&mut buffer, &serialize(key)));
    }
    encoder.write_all(&buffer)?;
    encoder.finish()
}

/// Reverses [`encode_plain_delta`], and also returns the decoded length. It validates each slot, but not the order of slots and boards.
pub(super) fn decode_plain_delta(
    bytes: &[u8],
    max_length: usize,
) -> Result<(Vec<BoardChanges>, usize), DecodeError> {
    let plain = decompress_up_to(bytes, max_length).filter(|_| !bytes.is_empty());
    let plain = plain.ok_or(DecodeError::Malformed("a plain delta is damaged or exceeds max_length"))?;
    let (mut reader, mut all_changes, mut length) = (Reader::new(&plain), Vec::new(), 0usize);
    while !reader.is_empty() {
        let mut changes = BoardChanges::new(BoardId(reader.read_u64()?));
        let (slot_count, removed_count) = (reader.read_varint()?, reader.read_varint()?);
        let mut read_element = || {
            let bytes = reader.read_prefixed()?;
            length = length.saturating_add(bytes.len() + SLOT_OVERHEAD);
            DecodeError::check_limit("the decoded length of a delta", length, max_length).map(|()| bytes)
        };
        for _ in 0..slot_count {
            changes.slots.push(Slot::from_bytes(read_element()?)?);
        }
        for _ in 0..removed_count {
            let key = postcard::from_bytes::<OwnedKey>(read_element()?);
            changes.removed.push(key.map_err(|_| DecodeError::Malformed("a tombstone does not parse"))?);
        }
        if changes.is_empty() {
            return Err(DecodeError::for_value("a board of a delta", changes.board, "one with a change"));
        }
        all_changes.push(changes);
    }
    Ok((all_changes, length))
}
