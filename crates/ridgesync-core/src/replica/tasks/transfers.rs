//! Stages a state transfer, and applies it to the boards.

use crate::codec::{DifferencePiece, SlotPosition};
use crate::replica::staging::Staging;
use crate::state::{PreparedBoards, TransferEvent};
use crate::store::{Store, StoreError};
use crate::{BoardSet, Cut};

/// How far the staged transfer has been applied.
#[derive(Debug, Default)]
pub struct TransferApplication {
    /// The boards of the staged transfer that have been applied to copies, and the id of that transfer.
    prepared: (PreparedBoards, u64),
    /// The state in which the staged transfer was last found applicable. That check is linear in the fleet.
    checked: Option<CheckedTransfer>,
}

/// The id of a transfer, and the parts of the state whose change can make it inapplicable.
#[derive(Debug, PartialEq)]
struct CheckedTransfer {
    id: u64,
    visible: Cut,
    active: BoardSet,
    write_off_digest: u32,
}

impl TransferApplication {
    /// Does one unit of work on the staged transfer, and returns whether there was any.
    pub fn run_step(&mut self, staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
        let Some(transfer) = staging.state.transfers().staged().cloned() else { return Ok(false) };
        let id = transfer.compute_id();
        if self.prepared.1 != id {
            self.prepared = (PreparedBoards::default(), id);
        }
        let (visible, active) = (staging.state.visible().clone(), staging.state.active().clone());
        let checked = CheckedTransfer {
            id,
            visible,
            active,
            write_off_digest: staging.state.notices().compute_write_off_digest(),
        };
        let is_checked = self.checked.take().as_ref() == Some(&checked);
        let mut is_applicable = is_checked || staging.state.can_apply_transfer(&transfer, &staging.store)?;
        if is_applicable {
            let has_more = transfer.prepare_boards(&mut self.prepared.0, &staging.state);
            if has_more || transfer.next.is_some() {
                self.checked = Some(checked);
                return Ok(has_more);
            }
            // A complete transfer also needs entries of the log, which `checked` does not describe.
            is_applicable = !is_checked || staging.state.can_apply_transfer(&transfer, &staging.store)?;
        }
        let (prepared, _) = std::mem::take(&mut self.prepared);
        let event = if is_applicable { TransferEvent::Applied(prepared) } else { TransferEvent::Dropped };
        staging.record(event).map(|()| true)
    }
}

/// Stages `piece` if it continues the staged transfer. Two sessions can deliver the same one.
pub fn stage_transfer_piece(
    staging: &mut Staging<impl Store>,
    transfer_id: u64,
    start: &SlotPosition,
    piece: DifferencePiece,
) -> Result<(), StoreError> {
    let Some(transfer) = staging.state.transfers().staged() else { return Ok(()) };
    let is_in_range = |(board, _): &(_, _)| *board >= start.board && transfer.scope.contains(*board);
    if transfer.next.as_ref() != Some(start)
        || transfer.compute_id() != transfer_id
        || !piece.difference.iter().all(is_in_range)
    {
        return Ok(());
    }
    staging.record(TransferEvent::Extended(piece.difference, piece.next))
}
