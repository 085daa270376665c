//! A state transfer: a difference in frames, ascending by board and item id.

mod pieces;

use bytes::Bytes;

pub use self::pieces::{DifferencePiece, PieceSplitter, SlotPosition, decode_bulk_piece, encode_bulk_piece};
use crate::items::BoardMap;
use crate::{BoardId, DecodeError, Entry};

/// What both sides know before the first frame.
#[derive(Clone, Debug, Default)]
pub struct TransferContext {
    /// The scope, ascending.
    pub boards: Vec<BoardId>,
    /// The boards of the scope that the receiver shows at the dictionary's cut, ascending.
    pub dictionary_boards: Vec<BoardId>,
    /// The slots below it are not sent.
    pub start: SlotPosition,
}

/// Writes the frames of one transfer.
pub struct DifferenceEncoder(PieceSplitter);

impl DifferenceEncoder {
    /// Starts to encode `source`, as [`PieceSplitter::new`] takes it. `boards` is the sender's state, and
    /// `later_entries` are the entries in it that the dictionary's cut lacks.
    pub fn new(
        context: &TransferContext,
        source: impl Iterator<Item = (BoardId, Bytes)> + Send + Sync + 'static,
        _boards: BoardMap,
        _later_entries: &[Entry],
    ) -> Self {
        Self(PieceSplitter::new(source, &context.start))
    }

    /// Encodes the next piece in about `target_length` bytes. Returns `None` after the last; there is at least one.
    pub fn encode_frame(&mut self, target_length: usize) -> Option<Vec<u8>> {
        self.0.take_piece(target_length.saturating_mul(3)).as_ref().map(encode_bulk_piece)
    }

    /// Where the next frame starts. `None` after the last frame.
    pub fn position(&self) -> Option<&SlotPosition> {
        self.0.position()
    }
}

/// Reads the frames of one transfer, in order.
pub struct DifferenceDecoder(());

impl DifferenceDecoder {
    /// Starts a transfer. `boards` holds the receiver's `context.dictionary_boards` exactly at the dictionary's cut.
    pub fn new(_context: &TransferContext, _boards: BoardMap) -> Self {
        Self(())
    }

    /// Decodes and validates the next piece.
    pub fn decode_frame(&mut self, bytes: &[u8]) -> Result<DifferencePiece, DecodeError> {
        decode_bulk_piece(bytes)
    }
}
