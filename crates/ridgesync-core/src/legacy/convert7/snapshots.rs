//! The present values for [`store7`]'s snapshots and state transfers.

use imbl::OrdMap;

use super::{SnapshotCutIds, store7};
use crate::items::BoardState;
use crate::state::{BasePiece, Piece, SnapshotCut, StateImage, StoredPiece};
use crate::store::{StoreError, describe_damage};
use crate::types::serialization::compute_hash;
use crate::{Cut, codec, state};

pub(super) fn convert_snapshots<const FORMAT: u32>(
    stored: store7::Snapshots<FORMAT>,
    image: &mut StateImage,
    cut_ids: &mut SnapshotCutIds,
) -> Result<(), StoreError> {
    for (stored_id, snapshot_cut) in stored.cuts {
        cut_ids.insert_snapshot_cut(stored_id, snapshot_cut.into(), &mut image.snapshot_cuts);
    }
    for (board, pieces) in stored.staged {
        let pieces = pieces.into_iter().map(|piece| convert_piece(piece, &image.snapshot_cuts, cut_ids));
        image.staged.insert(board, pieces.collect::<Result<_, _>>()?);
    }
    for (board, piece) in stored.retained {
        image.retained.insert(board, convert_piece(piece, &image.snapshot_cuts, cut_ids)?);
    }
    image.rejected_dots = stored.rejected_dots.0;
    Ok(())
}

/// Also converts the `cut_id`, whose snapshot cut must be in `cuts`.
pub(super) fn convert_piece(
    stored: store7::Piece,
    cuts: &OrdMap<u64, SnapshotCut>,
    cut_ids: &mut SnapshotCutIds,
) -> Result<Piece, StoreError> {
    Ok(Piece { cut_id: cut_ids.convert_id(stored.cut_id, cuts)?, ..stored.try_into()? })
}

pub(super) fn compute_stored_id(snapshot_cut: &SnapshotCut) -> u64 {
    let stored = store7::SnapshotCut {
        cut: Cut::new(),
        stamp: snapshot_cut.stamp,
        write_offs: snapshot_cut.write_offs.clone(),
        dependencies: snapshot_cut.dependencies.clone(),
    };
    compute_hash(&(snapshot_cut.cut.compute_hash(), stored))
}

/// It can fail if `board` was written after the save point.
pub(super) fn convert_base_piece_6(stored: store7::BasePiece6, board: &BoardState) -> Option<BasePiece> {
    let (piece, changed_indexes) = (Piece::try_from(stored.piece).ok()?, stored.changed_indexes);
    if piece.slots.slot_count() == 0 && changed_indexes.is_empty() {
        return Some(BasePiece::new(Piece { slots: board.clone(), ..piece }));
    }
    let shared = board.slots().enumerate().filter(|(index, _)| changed_indexes.binary_search(index).is_err());
    let mut sorted = Vec::from_iter(shared.map(|(_, slot)| slot).chain(piece.slots.slots()));
    sorted.sort_by_key(|slot| slot.key());
    let mut slots = BoardState::default();
    sorted.into_iter().try_for_each(|slot| slots.push_slot(slot.clone())).ok()?;
    Some(BasePiece::new(Piece { slots, ..piece }))
}

pub(super) fn convert_base_piece_7(stored: store7::BasePiece7, board: &BoardState) -> Option<BasePiece> {
    let store7::BasePiece7 { cut_id, heads, slots } = stored;
    BasePiece::from_stored(StoredPiece { cut_id, heads, slots }, board).ok()
}

impl TryFrom<store7::Piece> for Piece {
    type Error = StoreError;

    fn try_from(stored: store7::Piece) -> Result<Self, StoreError> {
        let store7::Piece { cut_id, heads, start, end, slots } = stored;
        let slots = BoardState::from_saved_bytes(&slots).map_err(describe_damage)?;
        Ok(Self { cut_id, heads, start, end, slots })
    }
}

impl From<store7::SnapshotCut> for state::SnapshotCut {
    fn from(stored: store7::SnapshotCut) -> Self {
        Self {
            cut: stored.cut,
            stamp: stored.stamp,
            write_offs: stored.write_offs,
            dependencies: stored.dependencies,
        }
    }
}

impl From<store7::StateTransfer> for state::StateTransfer {
    fn from(stored: store7::StateTransfer) -> Self {
        Self {
            base: stored.base,
            archived: stored.archived,
            cut: stored.cut,
            scope: stored.scope,
            summary: stored.summary.into(),
            write_off_digest: stored.write_off_digest,
            archive_time: stored.archive_time,
            entry_count: stored.entry_count,
            difference: stored.difference,
            next: stored.next.map(Into::into),
            ..Self::default()
        }
    }
}

impl From<store7::SlotPosition> for codec::SlotPosition {
    fn from(stored: store7::SlotPosition) -> Self {
        Self { board: stored.board, item: stored.item }
    }
}
