//! A stream of entries for slow links, in frames.

use super::{decode_bulk, encode_bulk};
use crate::items::BoardMap;
use crate::{BoardId, DecodeError, DotSet, Entry};

/// The compression ratio that sizes a frame.
const EXPECTED_RATIO: usize = 3;

/// What both sides know before the first frame.
#[derive(Clone, Debug, Default)]
pub struct StreamContext {
    /// The receiver's cut.
    pub from: DotSet,
    /// The scope, ascending. It may be empty.
    pub boards: Vec<BoardId>,
}

/// What a sender needs to refer to the receiver's boards.
#[derive(Clone, Copy)]
pub struct SenderDictionary<'a> {
    /// The sender's state at a cut that contains `from`. It has every board of the scope.
    pub boards: &'a BoardMap,
    /// The entries that will be encoded, in order.
    pub sent: &'a [Entry],
    /// The other entries on the scope that are in the sender's cut and not in `from`.
    pub unsent: &'a [Entry],
}

/// Writes the frames of one stream.
pub struct EntryEncoder(());

impl EntryEncoder {
    /// Starts a stream. The receiver must pass a dictionary exactly if `dictionary` is given.
    pub fn new(_context: &StreamContext, _dictionary: Option<SenderDictionary<'_>>) -> Self {
        Self(())
    }

    /// Encodes a prefix of `entries` in about `target_length` bytes. Returns the length of the prefix, which
    /// is at least 1 unless `entries` is empty, and the frame.
    pub fn encode_frame(&mut self, entries: &[Entry], target_length: usize) -> (usize, Vec<u8>) {
        let max_length = target_length.clamp(1, 1 << 20) * EXPECTED_RATIO;
        let mut length = 0;
        let has_room = |entry: &&Entry| {
            let previous_length = length;
            length += entry.body.len() + 12;
            previous_length < max_length
        };
        let count = entries.iter().take_while(has_room).count();
        (count, encode_bulk(&entries[..count]))
    }
}

/// Reads the frames of one stream, in order.
pub struct EntryDecoder(());

impl EntryDecoder {
    /// Starts a stream. `dictionary` holds the receiver's boards exactly at `context.from`.
    pub fn new(_context: &StreamContext, _dictionary: Option<BoardMap>) -> Self {
        Self(())
    }

    /// Decodes the next frame.
    pub fn decode_frame(&mut self, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        decode_bulk(bytes)
    }
}
