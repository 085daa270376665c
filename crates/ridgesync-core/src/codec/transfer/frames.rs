//! The frames of a transfer. A frame is a list of *segments*, each of which has consecutive slots of one board.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::TransferContext;
use super::base::BaseBoards;
use super::context::SharedState;
use super::keys::{KeyList, KeyModel};
use super::pieces::{DifferencePiece, PieceSplitter, SlotPosition, find_segment_end};
use super::references::ReferencedTasks;
use super::slots::SlotModel;
use crate::codec::bulk::MAX_BULK_LENGTH;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::lexicon::{Lexicon, code_lexicon};
use crate::codec::limits::{MAX_FRAME_CONTENT, MAX_PEAK_MEMORY, MAX_TRANSFER_MEMORY};
use crate::codec::models::boards::BoardIndex;
use crate::codec::models::values::ValueModel;
use crate::codec::shared::dictionary::Dictionary;
use crate::codec::shared::priming::code_priming;
use crate::items::SlotDifference;
use crate::{BoardId, DecodeError, DotSet, Entry, Stamp};

/// A segment has twice the bytes of slots that its frame should take when coded, within these bounds.
const MIN_SEGMENT_LENGTH: usize = 256;
const MAX_SEGMENT_LENGTH: usize = 32 << 10;

/// An encoder reserves its tables for one item that moves in this many bytes, which saves copying them as they grow.
const BYTES_PER_MOVED_ITEM: usize = 1024;
const MAX_RESERVED_ITEM_COUNT: usize = 1 << 16;

/// What only an encoder has.
pub struct Source {
    pub splitter: PieceSplitter,
    /// The number of bytes of slots that the transfer is expected to have.
    pub expected_length: usize,
    /// A recent stamp, if one is known before the first slot.
    pub origin: Option<Stamp>,
}

/// What an encoder and a decoder keep in step.
pub struct TransferModel {
    state: SharedState,
    content: Box<ContentModel>,
    cut: DotSet,
    /// The first frame takes both.
    lexicons: Vec<Lexicon>,
    references: Vec<Entry>,
    /// Where the next segment starts. `None` after the last one.
    position: Option<SlotPosition>,
    /// The index in the scope of the board at `position`, once the first frame has coded it.
    board: Option<BoardIndex>,
    board_gaps: NumberModel,
    is_last_segment: BitModel,
    has_room: BitModel,
}

/// The models that are replaced with the [`SharedState`] when they exceed their memory limit.
#[derive(Default)]
struct ContentModel {
    /// The board that `keys` and `slots` have started. `None` before the first segment.
    board: Option<BoardIndex>,
    keys: KeyModel,
    slots: SlotModel,
    key_list: KeyList,
}

/// The slots of one segment. A decoder has none.
#[derive(Default)]
struct Segment<'a> {
    bytes: &'a [u8],
    sources: Vec<SlotDifference<'a>>,
    /// The encoding of each of `sources`.
    source_bytes: Vec<&'a [u8]>,
}

impl<'a> Segment<'a> {
    /// Takes and parses about `target_length` bytes of `slots`, the result of [`PieceSplitter::peek_slots`].
    fn take(splitter: &mut PieceSplitter, slots: &'a [u8], target_length: usize) -> Self {
        let capacity = slots.len().min(target_length) / 64 + 2;
        let (mut sources, mut source_bytes) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let end = find_segment_end(slots, target_length, |reader| {
            let start = reader.remaining;
            sources.resize_with(sources.len() + 1, SlotDifference::default);
            let source: &mut SlotDifference<'a> = &mut sources[source_bytes.len()];
            source.read_in_place(reader).expect("SlotDifference::write wrote the difference");
            source_bytes.push(&start[..start.len() - reader.remaining.len()]);
            Ok(source.change.id)
        });
        splitter.split_segment(end);
        source_bytes.truncate(sources.len() - usize::from(end.is_some()));
        sources.truncate(source_bytes.len());
        Self { bytes: &slots[..end.map_or(slots.len(), |(length, _)| length)], sources, source_bytes }
    }
}

impl TransferModel {
    /// Starts a transfer.
    pub fn new(context: &TransferContext, dictionary: Dictionary) -> Self {
        let (content, board_gaps, is_last_segment, has_room) = Default::default();
        let state =
            SharedState::new(&context.boards, BaseBoards::new(dictionary.into()), context.cut.clone());
        Self {
            state,
            content,
            cut: context.cut.clone(),
            lexicons: context.lexicons.clone(),
            references: context.references.clone(),
            position: Some(context.start.clone()),
            board: None,
            board_gaps,
            is_last_segment,
            has_room,
        }
    }

    /// Where the next frame starts. `None` after the last frame.
    pub fn position(&self) -> Option<&SlotPosition> {
        self.position.as_ref()
    }

    /// Codes the next segments of `source` in about `target_length` bytes. Only a decoder's piece has slots.
    pub fn code_frame<C: Coder>(
        &mut self,
        coder: &mut C,
        mut source: Option<&mut Source>,
        target_length: usize,
    ) -> Result<DifferencePiece, DecodeError> {
        if self.position.is_none() {
            return Err(DecodeError::Malformed("a frame follows the last frame of a transfer"));
        }
        if self.board.is_none() {
            self.code_start(coder, source.as_deref_mut())?;
        }
        let (mut output, mut ends) = (Vec::new(), Vec::<(BoardId, usize)>::new());
        let (mut content_length, mut checksum) = (0, 0);
        let segment_length = target_length.saturating_mul(2).clamp(MIN_SEGMENT_LENGTH, MAX_SEGMENT_LENGTH);
        while let Some((board, position)) = self.board.zip(self.position.take()) {
            coder.check_input()?;
            let slots = source.as_mut().and_then(|source| source.splitter.peek_slots()).unwrap_or_default();
            let segment =
                source.as_mut().map(|source| Segment::take(&mut source.splitter, &slots, segment_length));
            let segment = segment.unwrap_or_default();
            let next_board = source.as_mut().and_then(|source| source.splitter.peek_board());
            coder.set_column(Column::Framing);
            let is_last = self.is_last_segment.code(coder, next_board != Some(position.board));
            let start = output.len();
            let origin = source.as_ref().and_then(|source| source.origin);
            let next =
                self.code_segment(coder, (&segment, is_last, origin), (board, &position), &mut output)?;
            let bytes = if C::IS_ENCODER { segment.bytes } else { &output[start..] };
            checksum = xxh3_64_with_seed(bytes, checksum ^ position.board.0);
            content_length += bytes.len();
            ends.pop_if(|(board, _)| *board == position.board);
            ends.push((position.board, output.len()));
            coder.set_column(Column::Framing);
            if is_last {
                self.code_next_board(coder, next_board, board as usize + 1, &SlotPosition::default());
            } else {
                self.position = Some(next);
            }
            let has_room = coder.get_bit_position() / 8 < target_length - target_length / 8;
            if self.position.is_none()
                || content_length >= MAX_FRAME_CONTENT
                || !self.has_room.code(coder, has_room)
            {
                break;
            }
        }
        checksum ^= self.position.as_ref().map_or(0, |next| xxh3_64_with_seed(&next.item, next.board.0));
        if coder.code_raw_bits(checksum >> 32, 32) != checksum >> 32 {
            return Err(DecodeError::Malformed("a frame fails its checksum: the dictionaries differ"));
        }
        coder.set_column(Column::Framing);
        let (mut output, mut start) = (Bytes::from(output), 0);
        let split_board = |(board, end)| (board, output.split_to(end - std::mem::replace(&mut start, end)));
        Ok(DifferencePiece {
            difference: ends.into_iter().map(split_board).collect(),
            next: self.position.clone(),
        })
    }

    /// Codes the first board with slots, and primes the value models.
    fn code_start<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Option<&mut Source>,
    ) -> Result<(), DecodeError> {
        let (first_board, expected_length) =
            source.map_or((None, 0), |source| (source.splitter.peek_board(), source.expected_length));
        let start = self.position.take().unwrap_or_default();
        let min_index = self.state.boards.scope().partition_point(|&board| board < start.board);
        self.code_next_board(coder, first_board, min_index, &start);
        if self.position.is_some() {
            let SharedState { base, boards, values, references, items, dots, .. } = &mut self.state;
            let item_count = (expected_length / BYTES_PER_MOVED_ITEM).min(MAX_RESERVED_ITEM_COUNT);
            items.reserve(item_count);
            dots.reserve(item_count * 2);
            *values = ValueModel::new(code_lexicon(coder, &std::mem::take(&mut self.lexicons))?);
            *references = ReferencedTasks::load(&std::mem::take(&mut self.references), values).into();
            base.unchanged_slots =
                code_priming(coder, (&base.dictionary, boards.scope()), expected_length, values)?;
        }
        Ok(())
    }

    /// Codes `board`, whose index in the scope is at least `min_index`, and moves to it, but not below `start`.
    fn code_next_board<C: Coder>(
        &mut self,
        coder: &mut C,
        board: Option<BoardId>,
        min_index: usize,
        start: &SlotPosition,
    ) {
        let scope = self.state.boards.scope();
        let find_board =
            |board| scope.binary_search(&board).expect("the boards of a difference are in the scope");
        let gap = board.map_or(scope.len(), find_board).checked_sub(min_index);
        let gap = gap.expect("the boards of a difference are ascending");
        let index = min_index.saturating_add(self.board_gaps.code_count(coder, gap));
        self.position =
            scope.get(index).map(|&board| SlotPosition { board, item: Vec::new() }.max(start.clone()));
        self.board = Some(index as BoardIndex);
    }

    /// Codes the slots of `segment`, which start at `position`. Returns the position after them.
    fn code_segment<C: Coder>(
        &mut self,
        coder: &mut C,
        (Segment { sources, source_bytes, .. }, is_last, origin): (&Segment<'_>, bool, Option<Stamp>),
        (board, position): (BoardIndex, &SlotPosition),
        output: &mut Vec<u8>,
    ) -> Result<SlotPosition, DecodeError> {
        self.limit_memory();
        let (ContentModel { board: started_board, keys, slots, key_list }, state) =
            (&mut *self.content, &mut self.state);
        if started_board.is_none() {
            let list_stamps = |slot: &SlotDifference<'_>| slot.change.location().map(|key| key.stamp);
            let origin = origin.or_else(|| sources.iter().filter_map(list_stamps).max());
            state.stamps.code_origin(coder, origin.unwrap_or_default());
        }
        if started_board.replace(board) != Some(board) {
            keys.start_board(board, &position.item, state);
            slots.start_board();
        }
        keys.code(coder, (sources, is_last), state, key_list)?;

        let mut heads = std::mem::take(&mut key_list.heads);
        let mut order: Vec<usize> = (0..heads.len()).collect();
        order.sort_by_key(|&index| key_list.get_key(index));
        let (empty, mut previous, references) = (SlotDifference::default(), None, state.references.clone());
        for (source_index, &index) in order.iter().enumerate() {
            coder.check_input()?;
            let key = key_list.get_key(index);
            if previous.replace(key).map_or(key.id < &position.item[..], |previous| previous >= key) {
                return Err(DecodeError::Malformed("the keys of a segment are not ascending"));
            }
            let source = sources
                .get(source_index)
                .map_or((&empty, &[][..]), |source| (source, source_bytes[source_index]));
            let task = references.find_index(key).map(|index| references.get_task(index));
            slots.code(
                coder,
                source,
                (key, std::mem::take(&mut heads[index]), board, task),
                state,
                output,
            )?;
            if !C::IS_ENCODER
                && (output.len() > MAX_BULK_LENGTH || state.get_memory_usage() > MAX_PEAK_MEMORY)
            {
                return Err(DecodeError::Malformed(
                    "the slots of a frame exceed MAX_BULK_LENGTH or MAX_PEAK_MEMORY",
                ));
            }
        }
        let next = previous.map(|last| SlotPosition::after(position.board, last.id));
        key_list.heads = heads;
        next.ok_or(DecodeError::Malformed("a segment has no slots"))
    }

    /// Replaces the models if their estimated size exceeds the limit. Both sides compute the same estimate.
    fn limit_memory(&mut self) {
        let ContentModel { keys, slots, .. } = &*self.content;
        if self.state.get_memory_usage() + keys.get_memory_usage() + slots.get_memory_usage()
            > MAX_TRANSFER_MEMORY
        {
            let base = BaseBoards::new(self.state.base.dictionary.clone());
            let values = ValueModel::new(self.state.values.get_lexicon());
            self.state =
                SharedState { values, ..SharedState::new(self.state.boards.scope(), base, self.cut.clone()) };
            *self.content = ContentModel::default();
        }
    }
}
