//! Names a snapshot by its cut, so that a device which asks for another one of a board does not get the same again.

use std::collections::BTreeMap;

use crate::state::{BoardSource, Piece, SnapshotCut, State};
use crate::types::serialization::compute_hash;
use crate::{BoardId, BoardSet};

/// Remembers the hash of each cut.
#[derive(Default)]
pub struct SnapshotHasher(BTreeMap<u64, (u128, u128)>);

impl SnapshotHasher {
    /// A hash that is equal on all devices for the complete snapshots of `board` with the same slots and heads, unless they have
    /// a defect. `snapshot_cut` is that of the first of `pieces`.
    ///
    /// Pieces of several cuts have none. Nor has a board without entries, since it counts only if it comes from a holder.
    pub fn compute_hash(
        &mut self,
        board: BoardId,
        pieces: &[Piece],
        snapshot_cut: &SnapshotCut,
    ) -> Option<u64> {
        let Piece { cut_id, heads, .. } = &pieces[0];
        if heads.is_empty() || pieces.iter().any(|piece| piece.cut_id != *cut_id) {
            return None;
        }
        let hash_cut = || (snapshot_cut.cut.compute_hash(), snapshot_cut.write_offs.compute_hash());
        Some(compute_hash(&(board, *self.0.entry(*cut_id).or_insert_with(hash_cut), heads.compute_hash())))
    }
}

/// The hashes of the complete staged snapshots of `boards` that have no defect.
pub fn list_staged_hashes(state: &State, boards: &BoardSet) -> Vec<u64> {
    let (snapshots, mut hasher) = (state.snapshots(), SnapshotHasher::default());
    let hash_board = |board| {
        let is_exact = state.replacements().get_defect(board, BoardSource::Staged).is_none();
        let pieces = snapshots.get_staged(board).filter(|_| is_exact)?;
        hasher.compute_hash(board, pieces, &snapshots.cuts()[&pieces[0].cut_id])
    };
    boards.intersection(snapshots.get_complete_boards()).iter().filter_map(hash_board).collect()
}
