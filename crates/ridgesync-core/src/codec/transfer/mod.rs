//! A state transfer: a difference in frames, ascending by board and item id. The models persist from frame to frame.
//!
//! `frames` divides it into segments. `keys` names the slots of a segment, with `ids` and `origins` for new items.
//! `slots` codes each of them with `locations`, `fields`, `counters` and `dots`, from the receiver's copy of the item (`base`),
//! its slots on earlier boards (`items`) and entries that both sides have (`references`).

mod base;
mod context;
mod counters;
mod dots;
mod fields;
mod frames;
mod ids;
mod items;
mod keys;
mod locations;
mod move_states;
mod origins;
mod pieces;
mod references;
mod sender_dictionary;
mod slots;
mod stamps;
mod times;

use bytes::Bytes;

use self::frames::{Source, TransferModel};
pub use self::pieces::{
    DifferencePiece, MAX_PIECE_LENGTH, PieceSplitter, SlotPosition, decode_bulk_piece, encode_bulk_piece,
};
pub use self::sender_dictionary::TransferDictionary;
use super::columns::ColumnBits;
use super::entropy::metered_encoder::MeteredEncoder;
use super::entropy::range_coder::{Coder, Decoder, Encoder};
use super::lexicon::Lexicon;
use super::shared::dictionary::Dictionary;
use crate::items::BoardMap;
use crate::{BoardId, DecodeError, DotSet, Entry};

/// The bytes of slots that a board outside the dictionary is assumed to have. It bounds only the effort of priming.
const ASSUMED_BOARD_LENGTH: usize = 8 << 10;

/// What both sides know before the first frame.
#[derive(Clone, Debug, Default)]
pub struct TransferContext {
    /// The scope, ascending.
    pub boards: Vec<BoardId>,
    /// The boards of the scope that the receiver shows at the dictionary's cut, ascending.
    pub dictionary_boards: Vec<BoardId>,
    /// The cut that the slots lead to. It predicts the dots of their versions.
    pub cut: DotSet,
    /// The slots below it are not sent.
    pub start: SlotPosition,
    /// Entries that both sides have, in the same order, whose tasks the difference probably changes.
    pub references: Vec<Entry>,
    /// See [`StreamContext::lexicons`](super::StreamContext::lexicons).
    pub lexicons: Vec<Lexicon>,
}

impl TransferContext {
    fn select_dictionary_boards(&self, boards: &BoardMap) -> BoardMap {
        self.dictionary_boards.iter().filter_map(|board| Some((*board, boards.get(board)?.clone()))).collect()
    }
}

/// Writes the frames of one transfer.
pub struct DifferenceEncoder {
    model: Box<TransferModel>,
    source: Source,
}

impl DifferenceEncoder {
    /// Starts to encode `source`, as [`PieceSplitter::new`] takes it, whose boards must be in the scope. `boards` is
    /// the sender's state, and `later_entries` are the entries in it that the dictionary's cut lacks.
    pub fn new(
        context: &TransferContext,
        source: impl Iterator<Item = (BoardId, Bytes)> + Send + Sync + 'static,
        boards: BoardMap,
        later_entries: &[Entry],
    ) -> Self {
        let dictionary = TransferDictionary::new(context.select_dictionary_boards(&boards), later_entries);
        Self::with_dictionary(context, source, dictionary)
    }

    /// Like [`DifferenceEncoder::new`], with a dictionary of exactly `context.dictionary_boards`.
    pub fn with_dictionary(
        context: &TransferContext,
        source: impl Iterator<Item = (BoardId, Bytes)> + Send + Sync + 'static,
        TransferDictionary { dictionary, entry_length, origin }: TransferDictionary,
    ) -> Self {
        let joined_count = context.boards.len().saturating_sub(context.dictionary_boards.len());
        let board_length = (entry_length + joined_count * ASSUMED_BOARD_LENGTH) / context.boards.len().max(1);
        let remaining_count = context.boards.iter().filter(|&&board| board >= context.start.board).count();
        let splitter = PieceSplitter::new(source, &context.start);
        let source = Source { splitter, expected_length: board_length * remaining_count, origin };
        Self { model: Box::new(TransferModel::new(context, dictionary)), source }
    }

    /// Encodes the next piece in about `target_length` bytes. Returns `None` after the last; there is at least one.
    pub fn encode_frame(&mut self, target_length: usize) -> Option<Vec<u8>> {
        let mut encoder = Encoder::new();
        self.encode_with(&mut encoder, target_length).map(|()| encoder.finish())
    }

    /// Like [`DifferenceEncoder::encode_frame`], and adds to `bits` what each column took.
    pub fn encode_frame_with_accounts(
        &mut self,
        target_length: usize,
        bits: &mut ColumnBits,
    ) -> Option<Vec<u8>> {
        let mut encoder = Encoder::new();
        self.encode_with(&mut MeteredEncoder::new(&mut encoder, bits), target_length)
            .map(|()| encoder.finish())
    }

    /// Where the next frame starts. `None` after the last frame.
    pub fn position(&self) -> Option<&SlotPosition> {
        self.model.position()
    }

    fn encode_with(&mut self, coder: &mut impl Coder, target_length: usize) -> Option<()> {
        self.position()?;
        let result = self.model.code_frame(coder, Some(&mut self.source), target_length);
        result.expect("the slots of a difference are valid and ascending by key");
        Some(())
    }
}

/// Reads the frames of one transfer, in order.
pub struct DifferenceDecoder(Option<Box<TransferModel>>);

impl DifferenceDecoder {
    /// Starts a transfer. `boards` holds the receiver's `context.dictionary_boards` exactly at the dictionary's cut.
    pub fn new(context: &TransferContext, boards: BoardMap) -> Self {
        let dictionary = Dictionary::new(context.select_dictionary_boards(&boards), [&[], &[]]);
        Self(Some(Box::new(TransferModel::new(context, dictionary))))
    }

    /// Decodes and validates the next piece. After an error, every later call fails.
    pub fn decode_frame(&mut self, bytes: &[u8]) -> Result<DifferencePiece, DecodeError> {
        let mut model =
            self.0.take().ok_or(DecodeError::Malformed("an earlier frame of the transfer was malformed"))?;
        let mut decoder = Decoder::new(bytes);
        let piece = model.code_frame(&mut decoder, None, 0)?;
        decoder.finish()?;
        self.0 = Some(model);
        Ok(piece)
    }
}
