//! Consecutive slots of one board, as differences from empty slots.

use std::iter::Peekable;

use super::ContentModel;
use super::context::ItemHistory;
use super::span::Span;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::knowledge::Knowledge;
use crate::codec::limits::{ELEMENT_OVERHEAD, MAX_FRAME_CONTENT};
use crate::codec::models::boards::{BoardRole, Member};
use crate::items::{Slot, SlotDifference};
use crate::{BoardId, DecodeError};

/// The models of a stream of snapshots.
#[derive(Default)]
pub struct PieceModel {
    /// By whether the piece has a slot yet.
    has_slot: [BitModel; 2],
    content: Option<Box<(ContentModel, Knowledge)>>,
    item: ItemHistory,
}

impl PieceModel {
    /// An encoder takes from `slots` exactly those that it codes, and never parts two with one id. A decoder returns
    /// their differences.
    pub fn code_piece<'a, C: Coder>(
        &mut self,
        coder: &mut C,
        board_id: BoardId,
        slots: &mut Peekable<impl Iterator<Item = &'a Slot>>,
        target_length: usize,
    ) -> Result<Vec<u8>, DecodeError> {
        let (mut output, mut bytes, mut length, mut board) = (Vec::new(), Vec::new(), 0, None);
        loop {
            coder.set_column(Column::Framing);
            coder.check_input()?;
            let has_room =
                length == 0 || (length < MAX_FRAME_CONTENT && coder.get_bit_position() / 8 < target_length);
            let slot = slots.next_if(|slot| has_room || slot.id_bytes() == self.item.id);
            if !self.has_slot[length.min(1)].code(coder, slot.is_some()) {
                return Ok(output);
            }
            if output.len() > MAX_PIECE_LENGTH {
                return Err(DecodeError("a piece exceeds MAX_PIECE_LENGTH"));
            }
            if self.content.take_if(|content| content.0.exceeds_memory(&content.1)).is_some() {
                board = None;
            }
            let (content, knowledge) = &mut **self.content.get_or_insert_with(|| {
                let mut content = Box::<(ContentModel, Knowledge)>::default();
                let latest_s =
                    slot.and_then(|slot| slot.parse().location()).map_or(0, |key| key.stamp.seconds());
                content.0.slots.stamps.code_span(coder, Span { first_s: latest_s, last_s: latest_s });
                content
            });
            let board = match board {
                Some(board) => board,
                None => {
                    let group = knowledge.boards.find_group(Member::Board(0));
                    *board.insert(knowledge.boards.code(coder, board_id, group, BoardRole::WholeSlice)?)
                }
            };
            if knowledge.boards.get_id(board) != board_id {
                return Err(DecodeError("a piece is of another board"));
            }
            bytes.clear();
            if let Some(slot) = slot {
                SlotDifference { change: slot.parse(), ..SlotDifference::default() }
                    .write(board_id, &mut bytes);
            }
            self.item.reset(None);
            content.code_key(
                coder,
                (slot.map(Slot::key).unwrap_or_default(), board),
                &mut self.item,
                knowledge,
            )?;
            content.code_slot(coder, (&bytes, board), &mut self.item, knowledge, &mut output)?;
            length += bytes.len() + ELEMENT_OVERHEAD;
        }
    }
}

/// A decoder refuses a longer piece. Only the slots of one id can take a piece above [`MAX_FRAME_CONTENT`].
const MAX_PIECE_LENGTH: usize = 8 * MAX_FRAME_CONTENT;
