//! The large items that this device has lately begun to send in snapshots.
//!
//! A frame resumes only with the same bytes. An item that is edited between a joiner's windows is therefore sent again as it
//! was, and the joiner replays the later slices. For a peer whose frames get cut, the store has the piece too.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use super::lock;
use crate::BoardId;
use crate::state::{Defect, Piece, SnapshotCut};

/// The oldest pieces are forgotten above this many bytes of slots. Unchanged ones share the memory of their board.
const MAX_KEPT_BYTES: u64 = 64 << 20;

/// Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct LargePieces(Arc<Mutex<VecDeque<LargePiece>>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LargePiece {
    pub frame_hash: u64,
    pub board: BoardId,
    pub piece: Piece,
    pub snapshot_cut: SnapshotCut,
    pub defect: Option<Defect>,
    /// The store format of the release that took the piece. That of an earlier release is not sent again.
    pub store_format: u32,
}

impl LargePieces {
    pub fn insert_piece(&self, large: LargePiece) {
        let mut pieces = lock(&self.0);
        pieces.retain(|kept| kept.frame_hash != large.frame_hash);
        let mut byte_count = 0;
        pieces.retain(|kept| {
            byte_count += kept.piece.slots.count_bytes();
            byte_count <= MAX_KEPT_BYTES
        });
        pieces.push_front(large);
    }

    pub fn find_piece(&self, frame_hash: u64) -> Option<LargePiece> {
        lock(&self.0).iter().find(|kept| kept.frame_hash == frame_hash).cloned()
    }
}
