//! The difference of one coalesced step, in frames: which items have changed, and on which boards.
//!
//! Board by board, one bit for each of the receiver's slots says whether it is the *anchor* of a changed item. The
//! items that the receiver lacks follow by id. All slots of an item are consecutive, so they share its values.

mod context;
mod fields;
mod keys;
mod piece;
mod slots;
mod source;
mod span;
mod stamps;

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::context::{Anchor, ItemHistory};
pub use self::piece::PieceModel;
use self::slots::SlotDifferenceModel;
pub use self::source::DifferenceSource;
use crate::DecodeError;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel, code_tree, get_half_octave};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::knowledge::Knowledge;
use crate::codec::knowledge::slots::SlotClass;
use crate::codec::limits::{ELEMENT_OVERHEAD, MAX_FRAME_CONTENT, MAX_LARGE_MODEL_MEMORY, exceeds_limits};
use crate::codec::models::boards::{BoardIndex, BoardRole, Member};
use crate::codec::models::item_keys::ItemKeyModel;
use crate::items::{Difference, ItemKey, SlotDifference};
use crate::varint::Reader;

/// A board's share of anchors is coded in this many bits.
const ACTIVITY_BITS: u32 = 3;
const RANK_CLASS_COUNT: usize = 16;

/// A decoder refuses a longer difference. It is several times what the entries of the longest step give.
const MAX_DIFFERENCE_LENGTH: usize = 256 << 20;

/// The models of one step, and the position in it.
#[derive(Default)]
pub struct DifferenceModel {
    /// Whether the last slot has been coded.
    pub is_complete: bool,
    /// The models that refer to the stream's [`Knowledge`] or grow. `None` before the span is coded.
    content: Option<Box<ContentModel>>,
    /// The first board of the scope whose anchors have not been coded.
    next_board: usize,
    /// The anchors on the board before it whose items are still to come.
    anchors: VecDeque<Anchor>,
    board_gaps: NumberModel,
    activities: [BitModel; 1 << ACTIVITY_BITS],
    /// By the board's activity, the slot's class, what priming has told of it or else whether it has changed before,
    /// and its rank in the class.
    is_anchor: [[[[BitModel; RANK_CLASS_COUNT]; 4]; SlotClass::ALL.len()]; 1 << ACTIVITY_BITS],
    has_room: BitModel,
    has_new_item: BitModel,
    item: ItemHistory,
    /// The number of the current item, from 1.
    item_number: usize,
    /// The current item's slots so far. 0 between items.
    item_slot_count: usize,
    /// For each board, the number of the last item that had a slot on it.
    last_item_numbers: Vec<usize>,
    /// By whether a board is expected, whether the item has left the last one, and whether it has had several slots.
    has_next_slot: [[[BitModel; 2]; 2]; 2],
    /// By whether the item has had a slot.
    is_board_expected: [BitModel; 2],
    previous_board: BoardIndex,
    /// Whether the current item has no anchor, and its key is still to come.
    needs_key: bool,
    /// On a decoder, the differences by board.
    output: Vec<Vec<u8>>,
}

#[derive(Default)]
struct ContentModel {
    ids: ItemKeyModel,
    is_raw: BitModel,
    slots: SlotDifferenceModel,
}

impl ContentModel {
    /// Codes `key`, whose first slot is on `board`, into `item`.
    fn code_key<C: Coder>(
        &mut self,
        coder: &mut C,
        (key, board): (ItemKey<'_>, BoardIndex),
        item: &mut ItemHistory,
        knowledge: &mut Knowledge,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::NewIds);
        let group = knowledge.boards.find_group(Member::Board(board));
        let key = self.ids.code(coder, key, (board, group), &mut knowledge.boards)?;
        key.id.clone_into(&mut item.id);
        item.birth = key.birth;
        Ok(())
    }

    /// Codes the encoded difference `bytes` of `item` on `board`. A decoder appends it to `output`.
    fn code_slot<C: Coder>(
        &mut self,
        coder: &mut C,
        (bytes, board): (&[u8], BoardIndex),
        item: &mut ItemHistory,
        knowledge: &mut Knowledge,
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let source = if C::IS_ENCODER { parse_difference(bytes) } else { SlotDifference::default() };
        if !self.is_raw.code(coder, exceeds_limits(&source.change, bytes.len())) {
            return self.slots.code(coder, (&source, board), item, knowledge, output);
        }
        let mut raw = Vec::new();
        coder.code_raw_bytes(bytes, &mut raw)?;
        if !C::IS_ENCODER {
            let difference = SlotDifference::read(&mut Reader::new(&raw))?;
            difference.change.validate()?;
            difference.write(knowledge.boards.get_id(board), output);
        }
        Ok(())
    }

    fn exceeds_memory(&self, knowledge: &Knowledge) -> bool {
        let usage =
            self.ids.get_memory_usage() + self.slots.get_memory_usage() + knowledge.boards.get_memory_usage();
        usage.max(knowledge.values.get_memory_usage()) > MAX_LARGE_MODEL_MEMORY
    }
}

impl DifferenceModel {
    /// Codes the next slots of `source`, in about `target_length` bytes. Returns a hash of them.
    pub fn code_frame<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, target_length): (&mut DifferenceSource, usize),
        knowledge: &mut Knowledge,
    ) -> Result<u64, DecodeError> {
        let (mut content_length, mut checksum) = (0, 0);
        let mut content = self.content.take().unwrap_or_else(|| {
            let mut content = Box::<ContentModel>::default();
            content.slots.stamps.code_span(coder, source.span);
            content
        });
        self.output.resize(knowledge.boards.scope().len(), Vec::new());
        self.last_item_numbers.resize(self.output.len(), 0);
        loop {
            coder.check_input()?;
            if self.item_slot_count == 0 && !self.code_item(coder, source, knowledge)? {
                self.is_complete = true;
                break;
            }
            let slot = source.slots.pop_front().unwrap_or_default();
            let board = self.code_board(coder, slot.board, knowledge)?;
            let start = self.output[board as usize].len();
            if std::mem::take(&mut self.needs_key) {
                let key = parse_difference(&slot.bytes).change.key();
                content.code_key(coder, (key, board), &mut self.item, knowledge)?;
            }
            let output = &mut self.output[board as usize];
            content.code_slot(coder, (&slot.bytes, board), &mut self.item, knowledge, output)?;
            let bytes = if C::IS_ENCODER { &slot.bytes } else { &self.output[board as usize][start..] };
            checksum = xxh3_64_with_seed(bytes, checksum ^ u64::from(board));
            content_length += bytes.len() + ELEMENT_OVERHEAD;

            coder.set_column(Column::Boards);
            self.item
                .expected_boards
                .retain(|&board| self.last_item_numbers[board as usize] != self.item_number);
            let models = &mut self.has_next_slot[self.item.expected_boards.len().min(1)];
            let has_left = self.item.has_left(knowledge.boards.get_id(board));
            let has_next_slot = source.slots.front().is_some_and(|next| next.item_index == slot.item_index);
            if !models[usize::from(has_left)][usize::from(self.item_slot_count > 1)]
                .code(coder, has_next_slot)
            {
                self.item_slot_count = 0;
            }
            coder.set_column(Column::Framing);
            if content_length >= MAX_FRAME_CONTENT
                || content.exceeds_memory(knowledge)
                || !self.has_room.code(coder, coder.get_bit_position() / 8 < target_length)
            {
                break;
            }
        }
        if self.output.iter().map(Vec::len).sum::<usize>() > MAX_DIFFERENCE_LENGTH {
            return Err(DecodeError("a difference exceeds MAX_DIFFERENCE_LENGTH"));
        }
        self.content = Some(content);
        Ok(checksum)
    }

    /// Drops the growing models if they and `knowledge` exceed their limit. Then it returns true, and the caller
    /// must replace `knowledge`.
    pub fn limit_memory(&mut self, knowledge: &Knowledge) -> bool {
        let is_exceeded = self.content.take_if(|content| content.exceeds_memory(knowledge)).is_some();
        if is_exceeded {
            self.item.reset(None);
        }
        is_exceeded
    }

    /// What a decoder has decoded.
    pub fn into_difference(self, knowledge: &Knowledge) -> Difference {
        let boards = knowledge.boards.scope().iter().zip(self.output);
        boards.filter(|(_, bytes)| !bytes.is_empty()).map(|(&board, bytes)| (board, bytes.into())).collect()
    }

    /// Starts the next item. Returns false if there is none.
    fn code_item<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &mut DifferenceSource,
        knowledge: &Knowledge,
    ) -> Result<bool, DecodeError> {
        self.item_number += 1;
        while self.anchors.is_empty() && self.next_board < knowledge.boards.scope().len() {
            self.code_anchors(coder, source, knowledge)?;
        }
        if let Some(anchor) = self.anchors.pop_front() {
            anchor.slot.id_bytes().clone_into(&mut self.item.id);
            self.item.birth = anchor.slot.key().birth;
            self.item.reset(Some(anchor));
            return Ok(true);
        }
        coder.set_column(Column::NewIds);
        if !self.has_new_item.code(coder, !source.slots.is_empty()) {
            return Ok(false);
        }
        self.item.reset(None);
        self.needs_key = true;
        Ok(true)
    }

    /// Codes the next board that has anchors, and which of its slots they are.
    fn code_anchors<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &mut DifferenceSource,
        knowledge: &Knowledge,
    ) -> Result<(), DecodeError> {
        coder.check_input()?;
        coder.set_column(Column::Ranks);
        let scope = knowledge.boards.scope();
        let board = source.anchors.front().map_or(scope.len(), |(board, _)| *board as usize);
        let board =
            self.next_board.saturating_add(self.board_gaps.code_count(coder, board - self.next_board));
        self.next_board = board.saturating_add(1);
        let Some((&id, dictionary)) = scope.get(board).zip(knowledge.dictionary.as_ref()) else {
            return Ok(());
        };
        let slots: Vec<_> = dictionary.get_slots(id).collect();
        let anchor_count = source.anchors.partition_point(|anchor| anchor.0 as usize == board);
        let activity =
            get_half_octave((anchor_count * 15 / slots.len().max(1)) as u32, (1 << ACTIVITY_BITS) - 1);
        let activity = code_tree(coder, &mut self.activities, activity as u32, ACTIVITY_BITS);
        let mut ranks = [0; SlotClass::ALL.len()];
        for ((slot, tallies, _), index) in slots.into_iter().zip(0..) {
            let class = SlotClass::from_tallies(tallies) as usize;
            ranks[class] += 1;
            let history =
                match knowledge.unchanged_slots.get(board).and_then(|slots| *slots.get(index as usize)?) {
                    Some(is_unchanged) => 2 + usize::from(is_unchanged),
                    None => usize::from(tallies.slice_count > 1),
                };
            let models = &mut self.is_anchor[activity as usize][class][history];
            let model = &mut models[get_half_octave(ranks[class], RANK_CLASS_COUNT - 1)];
            let is_next = |anchor: &mut _| *anchor == (board as BoardIndex, index);
            if model.code(coder, C::IS_ENCODER && source.anchors.pop_front_if(is_next).is_some()) {
                let change_class = model.get_class();
                self.anchors.push_back(Anchor {
                    slot: slot.clone(),
                    board: board as BoardIndex,
                    tallies,
                    change_class,
                });
            }
        }
        Ok(())
    }

    /// Codes the board of the current item's next slot.
    fn code_board<C: Coder>(
        &mut self,
        coder: &mut C,
        board: BoardIndex,
        knowledge: &mut Knowledge,
    ) -> Result<BoardIndex, DecodeError> {
        coder.set_column(Column::Boards);
        let (boards, is_expected) =
            (&mut knowledge.boards, &mut self.is_board_expected[self.item_slot_count.min(1)]);
        let board = match self.item.expected_boards.last() {
            Some(&expected) if is_expected.code(coder, board == expected) => expected,
            _ => {
                let id = boards.scope().get(board as usize).copied().unwrap_or_default();
                let group = boards.find_group(Member::Board(self.previous_board));
                boards.code(coder, id, group, BoardRole::TrimmedSlice)?
            }
        };
        match self.last_item_numbers.get_mut(board as usize) {
            Some(number) if *number != self.item_number => *number = self.item_number,
            _ => return Err(DecodeError("a difference is outside the scope, or names a slot twice")),
        }
        self.item_slot_count += 1;
        self.previous_board = board;
        Ok(board)
    }
}

fn parse_difference(bytes: &[u8]) -> SlotDifference<'_> {
    SlotDifference::read(&mut Reader::new(bytes)).unwrap_or_default()
}
