//! Pieces: consecutive slots of a difference, and their stateless encoding for fast links and disks.

use std::iter::Peekable;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::bulk::{compress_bulk_part, decompress_up_to};
use crate::items::{Difference, SlotDifference};
use crate::varint::{Reader, write_prefixed, write_varint};
use crate::{BoardId, DecodeError};

/// The most bytes of slots in one piece. All slots of an id share a piece, also those of its deleted items, so this is
/// the size of a very large board.
pub const MAX_PIECE_LENGTH: usize = 1 << 30;

/// A lower bound on the board and the item id of slots. The default precedes every slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotPosition {
    /// The lowest board.
    pub board: BoardId,
    /// The lowest id on `board`. It need not be UTF-8.
    #[serde(with = "serde_bytes")]
    pub item: Vec<u8>,
}

impl SlotPosition {
    /// The lowest position above the slots of `id` on `board`.
    pub(super) fn after(board: BoardId, id: &[u8]) -> Self {
        Self { board, item: [id, &[0]].concat() }
    }
}

/// All slots of a difference from the previous piece's `next` up to this one's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DifferencePiece {
    /// The slots, ascending by board and key.
    pub difference: Difference,
    /// Where the next piece starts. `None` in the last piece.
    pub next: Option<SlotPosition>,
}

type Source = Box<dyn Iterator<Item = (BoardId, Bytes)> + Send + Sync>;

/// Divides a difference into pieces. It reads its source one board ahead.
pub struct PieceSplitter {
    /// The boards that have slots left.
    source: Peekable<Source>,
    next: Option<SlotPosition>,
}

impl PieceSplitter {
    /// Starts at `start`. `source` is ascending by board, and each board's slots are ascending by key.
    pub fn new(
        source: impl Iterator<Item = (BoardId, Bytes)> + Send + Sync + 'static,
        start: &SlotPosition,
    ) -> Self {
        let SlotPosition { board: first_board, item: first_id } = start.clone();
        let source = source.filter_map(move |(board, mut slots)| {
            if board == first_board {
                let mut reader = Reader::new(&slots);
                let mut remaining_length = slots.len();
                while read_id(&mut reader).is_ok_and(|id| id < &first_id[..]) {
                    remaining_length = reader.remaining.len();
                }
                slots = slots.split_off(slots.len() - remaining_length);
            }
            (board >= first_board && !slots.is_empty()).then_some((board, slots))
        });
        Self { source: (Box::new(source) as Source).peekable(), next: Some(start.clone()) }
    }

    /// Where the next piece starts. `None` after the last piece.
    pub fn position(&self) -> Option<&SlotPosition> {
        self.next.as_ref()
    }

    /// Takes about `target_length` bytes of slots. Returns `None` after the last piece; there is at least one.
    pub fn take_piece(&mut self, target_length: usize) -> Option<DifferencePiece> {
        self.next.as_ref()?;
        let (mut difference, mut length) = (Difference::new(), 0);
        while let Some((board, slots)) = self.take_segment(target_length - length) {
            length += slots.len();
            difference.push((board, slots));
            if length >= target_length {
                break;
            }
        }
        Some(DifferencePiece { difference, next: self.next.clone() })
    }

    /// The board of the next slot.
    pub(super) fn peek_board(&mut self) -> Option<BoardId> {
        self.source.peek().map(|(board, _)| *board)
    }

    /// The slots that the board of the next slot has left.
    pub(super) fn peek_slots(&mut self) -> Option<Bytes> {
        self.source.peek().map(|(_, slots)| slots.clone())
    }

    /// Takes the slots of one board up to the first change of id beyond `target_length` bytes.
    fn take_segment(&mut self, target_length: usize) -> Option<(BoardId, Bytes)> {
        let slots = self.peek_slots().unwrap_or_default();
        let end = (slots.len() > target_length).then(|| find_segment_end(&slots, target_length, read_id));
        self.split_segment(end.flatten())
    }

    /// Takes the slots of one board up to `end`, the result of [`find_segment_end`] for [`PieceSplitter::peek_slots`].
    pub(super) fn split_segment(&mut self, end: Option<(usize, &[u8])>) -> Option<(BoardId, Bytes)> {
        if let Some((length, last_id)) = end {
            let (board, slots) = self.source.peek_mut()?;
            self.next = Some(SlotPosition::after(*board, last_id));
            return Some((*board, slots.split_to(length)));
        }
        let segment = self.source.next();
        self.next = self.peek_board().map(|board| SlotPosition { board, item: Vec::new() });
        segment
    }
}

/// The length of `slots` up to the first change of id beyond `target_length` bytes, and the id before it, if there is such
/// a change. `read_slot` then also reads the slot that follows. It returns a slot's id.
pub(super) fn find_segment_end<'a>(
    slots: &'a [u8],
    target_length: usize,
    mut read_slot: impl FnMut(&mut Reader<'a>) -> Result<&'a [u8], DecodeError>,
) -> Option<(usize, &'a [u8])> {
    let (mut reader, mut last_id) = (Reader::new(slots), None);
    while !reader.is_empty() {
        let (length, id) = (slots.len() - reader.remaining.len(), read_slot(&mut reader).ok()?);
        if let Some(last_id) = last_id.replace(id).filter(|&last_id| length >= target_length && last_id != id)
        {
            return Some((length, last_id));
        }
    }
    None
}

/// Reads one slot and returns its id.
fn read_id<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let mut slot = SlotDifference::default();
    slot.read_in_place(reader).map(|()| slot.change.id)
}

/// Encodes `piece`, whose slots must be within [`MAX_PIECE_LENGTH`], under zstd.
pub fn encode_bulk_piece(piece: &DifferencePiece) -> Vec<u8> {
    let mut plain = Vec::with_capacity(piece.difference.iter().map(|(_, slots)| slots.len() + 12).sum());
    let next = piece.next.iter().map(|next| (next.board, &next.item[..]));
    write_varint(&mut plain, piece.difference.len() as u64);
    for (board, bytes) in piece.difference.iter().map(|(board, slots)| (*board, &slots[..])).chain(next) {
        plain.extend_from_slice(&board.0.to_le_bytes());
        write_prefixed(&mut plain, bytes);
    }
    compress_bulk_part(&plain)
}

/// Reverses [`encode_bulk_piece`], and validates the slots and their order. The boards share one buffer.
pub fn decode_bulk_piece(bytes: &[u8]) -> Result<DifferencePiece, DecodeError> {
    let plain = decompress_up_to(bytes, MAX_PIECE_LENGTH).map(Bytes::from);
    let plain = plain.ok_or(DecodeError::Malformed("a zstd frame is damaged or exceeds MAX_PIECE_LENGTH"))?;
    let (mut reader, mut piece, mut last) = (Reader::new(&plain), DifferencePiece::default(), None);
    for _ in 0..reader.read_varint()? {
        let (board, slots) = (BoardId(reader.read_u64()?), reader.read_prefixed()?);
        if slots.is_empty() || last.is_some_and(|(last_board, _)| last_board >= board) {
            return Err(DecodeError::Malformed("the boards of a piece are empty or not ascending"));
        }
        last = Some((board, validate_slots(slots)?));
        piece.difference.push((board, plain.slice_ref(slots)));
    }
    if !reader.is_empty() {
        let next = (BoardId(reader.read_u64()?), reader.read_prefixed()?);
        if !reader.is_empty() || last >= Some(next) {
            return Err(DecodeError::Malformed("a piece does not end with a position above its slots"));
        }
        piece.next = Some(SlotPosition { board: next.0, item: next.1.to_vec() });
    }
    Ok(piece)
}

/// Checks the slots of one board and their order, and returns the last id.
fn validate_slots(slots: &[u8]) -> Result<&[u8], DecodeError> {
    let (mut reader, mut slot, mut last_key) = (Reader::new(slots), SlotDifference::default(), None);
    while !reader.is_empty() {
        slot.read_in_place(&mut reader)?;
        slot.change.validate()?;
        if last_key.replace(slot.change.key()) >= Some(slot.change.key()) {
            return Err(DecodeError::Malformed("the slots of a piece are not ascending"));
        }
    }
    Ok(last_key.unwrap_or_default().id)
}
