//! Board snapshots, in pieces by item id. The models persist across pieces and boards.

mod slots;

use self::slots::SlotModel;
use crate::codec::columns::{Column, ColumnBits, MeteredEncoder};
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::{Coder, Decoder, Encoder};
use crate::codec::limits::{ELEMENT_OVERHEAD, MAX_FRAME_CONTENT, MAX_LARGE_MODEL_MEMORY};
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
            next_id = self.encode_with(
                &mut MeteredEncoder::new(&mut encoder, bits),
                board,
                state.slots_from(&start),
                usize::MAX,
            );
        }
    }

    fn encode_with<'a>(
        &mut self,
        coder: &mut impl Coder,
        board: BoardId,
        mut slots: impl Iterator<Item = &'a Slot>,
        target_length: usize,
    ) -> Option<String> {
        let result = self.0.get_or_insert_default().code_piece(coder, board, &mut slots, target_length);
        result.expect("SlotModel::code keeps every modelled slot within the decoder's limits");
        slots.next().map(|slot| slot.id().to_owned())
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
        let mut decoder = Decoder::new(bytes);
        let state = self.model.get_or_insert_default().code_piece(&mut decoder, board, &mut [].iter(), 0)?;
        decoder.finish()?;
        self.has_failed = false;
        Ok(state)
    }
}

#[derive(Default)]
struct PieceModel {
    /// By whether the piece has a slot yet.
    has_slot: [BitModel; 2],
    slots: SlotModel,
}

impl PieceModel {
    /// An encoder takes from `slots` exactly those that it codes.
    fn code_piece<'a, C: Coder>(
        &mut self,
        coder: &mut C,
        board: BoardId,
        slots: &mut impl Iterator<Item = &'a Slot>,
        target_length: usize,
    ) -> Result<BoardState, DecodeError> {
        let (mut state, mut content_length) = (BoardState::default(), 0);
        while content_length < MAX_FRAME_CONTENT {
            coder.set_column(Column::Framing);
            coder.check_input()?;
            let source = if content_length == 0 || coder.get_bit_position() / 8 < target_length {
                slots.next()
            } else {
                None
            };
            if !self.has_slot[content_length.min(1)].code(coder, source.is_some()) {
                break;
            }
            if self.slots.get_memory_usage() > MAX_LARGE_MODEL_MEMORY {
                self.slots = SlotModel::default();
            }
            let decoded = self.slots.code(coder, board, source)?;
            content_length +=
                source.or(decoded.as_ref()).map_or(0, |slot| slot.as_bytes().len()) + ELEMENT_OVERHEAD;
            decoded.map(|slot| state.push_slot(slot)).transpose()?;
        }
        coder.set_column(Column::Framing);
        Ok(state)
    }
}
