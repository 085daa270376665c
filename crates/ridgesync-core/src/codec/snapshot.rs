//! Board snapshots, in pieces by item id.

use super::bulk::decompress;
use crate::items::BoardState;
use crate::varint::write_prefixed;
use crate::{BoardId, DecodeError};

/// The compression ratio that sizes a piece.
const EXPECTED_RATIO: usize = 3;

/// Writes the pieces of one stream of snapshots.
#[derive(Default)]
pub struct SnapshotEncoder(());

impl SnapshotEncoder {
    /// Starts a stream.
    pub fn new() -> Self {
        Self::default()
    }

    /// Encodes the slots of `state` from the id `start`, in about `target_length` bytes. Also returns the
    /// first id that is not included.
    pub fn encode_piece(
        &mut self,
        _board: BoardId,
        state: &BoardState,
        start: &str,
        target_length: usize,
    ) -> (Vec<u8>, Option<String>) {
        let max_length = target_length.clamp(1, 1 << 20) * EXPECTED_RATIO;
        let mut slots = state.slots_from(start).peekable();
        let mut plain = Vec::new();
        while let Some(slot) = slots.next_if(|_| plain.len() < max_length) {
            write_prefixed(&mut plain, slot.as_bytes());
        }
        let piece = zstd::bulk::compress(&plain, 3).expect("zstd accepts any input at level 3");
        (piece, slots.next().map(|slot| slot.id().to_owned()))
    }
}

/// Reads the pieces of one stream of snapshots, in order.
#[derive(Default)]
pub struct SnapshotDecoder(());

impl SnapshotDecoder {
    /// Starts a stream.
    pub fn new() -> Self {
        Self::default()
    }

    /// Decodes and validates the next piece, which is of `board`.
    pub fn decode_piece(&mut self, _board: BoardId, bytes: &[u8]) -> Result<BoardState, DecodeError> {
        BoardState::from_bytes(&decompress(bytes)?)
    }
}
