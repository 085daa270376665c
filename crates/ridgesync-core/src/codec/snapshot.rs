//! Board snapshots, in pieces by item id. Each slot is coded as its difference from an empty slot. The models persist
//! across pieces and boards.

use super::columns::{Column, ColumnBits};
use super::difference::PieceModel;
use super::entropy::metered_encoder::MeteredEncoder;
use super::entropy::range_coder::{Coder, Decoder, Encoder};
use crate::items::{BoardState, Slot};
use crate::{BoardId, DecodeError};

/// Writes the pieces of one stream of snapshots.
#[derive(Default)]
pub struct SnapshotEncoder(Option<Box<PieceModel>>);

impl SnapshotEncoder {
    /// Starts a stream.
    pub fn new() -> Self {
        Self::default()
    }

    /// Encodes the slots of `state` from the id `start`, in about `target_length` bytes. Also returns the
    /// first id that is not included.
    pub fn encode_piece(
        &mut self,
        board: BoardId,
        state: &BoardState,
        start: &str,
        target_length: usize,
    ) -> (Vec<u8>, Option<String>) {
        let mut encoder = Encoder::new();
        let next_id = self.encode_with(&mut encoder, board, state.slots_from(start), target_length);
        (encoder.finish(), next_id)
    }

    /// Encodes all of `state` only to add to `bits` what each column takes. The stream must not go on to a peer.
    pub fn add_to_accounts(&mut self, board: BoardId, state: &BoardState, bits: &mut ColumnBits) {
        let mut next_id = Some(String::new());
        while let Some(start) = next_id {
            let mut encoder = Encoder::new();
            let mut coder = MeteredEncoder::new(&mut encoder, bits);
            next_id = self.encode_with(&mut coder, board, state.slots_from(&start), usize::MAX);
        }
    }

    fn encode_with<'a>(
        &mut self,
        coder: &mut impl Coder,
        board: BoardId,
        slots: impl Iterator<Item = &'a Slot>,
        target_length: usize,
    ) -> Option<String> {
        let mut slots = slots.peekable();
        let result = self.0.get_or_insert_default().code_piece(coder, board, &mut slots, target_length);
        result.expect("PieceModel keeps every modelled slot within the decoder's limits");
        coder.set_column(Column::Framing);
        slots.next().map(|slot| String::from_utf8_lossy(slot.id_bytes()).into_owned())
    }
}

/// Reads the pieces of one stream of snapshots, in order.
#[derive(Default)]
pub struct SnapshotDecoder {
    model: Option<Box<PieceModel>>,
    has_failed: bool,
}

impl SnapshotDecoder {
    /// Starts a stream.
    pub fn new() -> Self {
        Self::default()
    }

    /// Decodes and validates the next piece, which is of `board`. After an error, every later call fails.
    pub fn decode_piece(&mut self, board: BoardId, bytes: &[u8]) -> Result<BoardState, DecodeError> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(DecodeError("an earlier piece of the stream was malformed"));
        }
        let (mut decoder, model) = (Decoder::new(bytes), self.model.get_or_insert_default());
        let difference = model.code_piece(&mut decoder, board, &mut [].iter().peekable(), 0)?;
        decoder.finish()?;
        self.has_failed = false;
        let mut state = BoardState::default();
        state.apply_difference(board, &difference);
        Ok(state)
    }
}
