//! Cuts entries into response frames: modelled ones for slow links, and bulk ones for fast links and large entries.

use super::chunks::LARGE_ENTRY_LENGTH;
use super::wire::Response;
use super::{EntryCodec, FrameEncoder, Progress};
use crate::Entry;

/// The usual length of an entry's header in a bulk frame, before compression.
const BULK_HEADER_LENGTH: u64 = 5;

/// Encodes a prefix of `entries`, which is not empty, and returns its length.
pub(super) fn encode_entries(
    codec: &dyn EntryCodec,
    encoder: &mut dyn FrameEncoder,
    entries: &[Entry],
    frame_length: usize,
    progress: &mut Progress,
) -> (usize, Response) {
    // No entry takes less than a byte, so looking further ahead would be wasted.
    match entries.iter().take(frame_length).take_while(|entry| !is_large(entry)).count() {
        0 => (1, encode_bulk_response(codec, &entries[..1], progress)),
        small_count => {
            let (entry_count, bytes) = encoder.encode_frame(&entries[..small_count], frame_length);
            progress.count_sent(entry_count, encoder.take_operation_length());
            (entry_count, Response::Entries(bytes))
        }
    }
}

/// Encodes a prefix of `entries`, which is not empty, for a fast link, and returns its length.
pub(super) fn encode_bulk_frame(
    codec: &dyn EntryCodec,
    entries: &[Entry],
    frame_length: usize,
    progress: &mut Progress,
) -> (usize, Response) {
    let mut length = 0;
    let has_room = |entry: &&Entry| {
        length += entry.body.len();
        length - entry.body.len() < frame_length && !is_large(entry)
    };
    let entry_count = entries.iter().take_while(has_room).count().max(1);
    (entry_count, encode_bulk_response(codec, &entries[..entry_count], progress))
}

/// Operations count as their share of the uncompressed entries.
fn encode_bulk_response(codec: &dyn EntryCodec, entries: &[Entry], progress: &mut Progress) -> Response {
    let bytes = codec.encode_bulk(entries);
    let slices = entries.iter().flat_map(|entry| entry.as_ref().slices());
    let slice_length: u64 = slices.map(|(_, slice)| slice.len() as u64).sum();
    let plain_length: u64 = entries.iter().map(|entry| entry.body.len() as u64 + BULK_HEADER_LENGTH).sum();
    progress.count_sent(entries.len(), (bytes.len() as u64 * slice_length / plain_length.max(1)) as usize);
    Response::Bulk(bytes)
}

pub(super) fn is_large(entry: &Entry) -> bool {
    entry.body.len() > LARGE_ENTRY_LENGTH
}
