//! The compressed form of a board, and which chunks stay decompressed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::chunk::{Chunk, CompressedChunk, SLOT_OVERHEAD_BYTES};
use super::key_hashes::IndexScope;
use super::slot_list::SlotList;
use super::{BoardMap, BoardState};
use crate::{BoardId, DecodeError};

/// The first byte of the compressed form. The plain form starts with the length of a slot, which is never 0.
pub(super) const COMPRESSED_MARKER: u8 = 0;

/// One step of a [`SlotEviction`] ends with the chunk that takes it above this many evicted bytes.
const MAX_STEP_BYTES: u64 = 1 << 20;

/// Or with the board that takes it above this many examined slots.
const MAX_STEP_SLOT_COUNT: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct CompressedBoard {
    due_ids: imbl::OrdSet<Box<str>>,
    conflict_count: usize,
    pending_count: usize,
    chunks: Vec<Arc<CompressedChunk>>,
}

/// One pass over all boards, which leaves only the compressed form of the chunks that were not used since the previous pass.
#[derive(Debug)]
pub struct SlotEviction {
    /// A board and the index of a chunk, or `None` once the pass has ended.
    position: Option<(BoardId, usize)>,
    /// The memory that further unused chunks may keep.
    remaining_bytes: u64,
}

impl BoardState {
    /// The disk form of an active board. It compresses only the chunks that have changed since the last call.
    pub(crate) fn to_compressed_bytes(&self, scope: IndexScope) -> Vec<u8> {
        let board = CompressedBoard {
            due_ids: self.due_ids.clone(),
            conflict_count: self.conflict_count,
            pending_count: self.pending_count,
            chunks: self.slots.chunks().map(|chunk| chunk.compress(scope).clone()).collect(),
        };
        postcard::to_extend(&board, vec![COMPRESSED_MARKER]).expect("serializing to a vector cannot fail")
    }

    /// Reads what [`BoardState::to_compressed_bytes`] wrote after the marker. It decompresses nothing.
    pub(super) fn from_compressed_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let CompressedBoard { due_ids, conflict_count, pending_count, chunks } = postcard::from_bytes(bytes)
            .map_err(|_| DecodeError::Malformed("the compressed form of a board does not parse"))?;
        let slots =
            SlotList::from_chunks(chunks.into_iter().map(Chunk::from_compressed).map(Arc::new).collect());
        Ok(Self { slots, due_ids, conflict_count, pending_count })
    }

    /// The memory of the slots that are decompressed.
    pub fn count_decompressed_bytes(&self) -> u64 {
        self.slots.chunks().map(|chunk| chunk.count_decompressed_bytes()).sum()
    }
}

impl SlotEviction {
    /// Unused chunks stay decompressed until they, and the used ones before them, have `max_bytes`. A scan that returns to all
    /// boards then finds the same ones in memory each time.
    pub fn new(max_bytes: u64) -> Self {
        Self { position: Some(Default::default()), remaining_bytes: max_bytes }
    }

    /// Whether the pass has examined every board.
    pub fn has_ended(&self) -> bool {
        self.position.is_none()
    }

    /// Examines some of `boards`, and returns an equal state for each that has a chunk to evict.
    pub(crate) fn run_step(
        &mut self,
        boards: &BoardMap,
        stores_every_board: bool,
    ) -> Vec<(BoardId, BoardState)> {
        let Some((first_board, mut first_index)) = self.position.take() else { return Vec::new() };
        let measure =
            |state: &BoardState| state.count_bytes() + state.slot_count() as u64 * SLOT_OVERHEAD_BYTES;
        let is_first_step = (first_board, first_index) == Default::default();
        if is_first_step && boards.values().map(measure).sum::<u64>() <= self.remaining_bytes {
            return Vec::new();
        }
        let (mut replacements, mut evicted_bytes, mut slot_count) = (Vec::new(), 0, 0);
        for (&board, state) in boards.range(first_board..) {
            let mut chunks: Option<Vec<_>> = None;
            for (index, chunk) in state.slots.chunks().enumerate().skip(std::mem::take(&mut first_index)) {
                if evicted_bytes > MAX_STEP_BYTES || slot_count > MAX_STEP_SLOT_COUNT {
                    self.position = Some((board, index));
                    break;
                }
                let bytes = chunk.count_decompressed_bytes();
                if bytes == 0 || chunk.take_use() || bytes <= self.remaining_bytes {
                    self.remaining_bytes = self.remaining_bytes.saturating_sub(bytes);
                    continue;
                }
                evicted_bytes += bytes;
                let compressed = chunk.compress(IndexScope { board, stores_every_board }).clone();
                chunks.get_or_insert_with(|| state.slots.chunks().cloned().collect())[index] =
                    Arc::new(Chunk::from_compressed(compressed));
            }
            let slots = chunks.map(SlotList::from_chunks);
            replacements.extend(slots.map(|slots| (board, BoardState { slots, ..state.clone() })));
            if self.position.is_some() {
                break;
            }
            slot_count += state.slot_count();
        }
        replacements
    }
}
