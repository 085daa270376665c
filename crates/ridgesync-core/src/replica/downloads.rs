//! What sessions are in the middle of: responses that repairs and joins wait for, and the staged state transfer.

use std::collections::BTreeMap;

use super::Replica;
use crate::codec::{DifferencePiece, SlotPosition};
use crate::delivery::Download;
use crate::state::{PreparedBoards, TransferEvent};
use crate::store::{Store, StoreError};
use crate::{BoardSet, Cut, DeviceId, Time};

/// A response that has delivered nothing for this long counts as interrupted.
const DOWNLOAD_TIMEOUT_MS: u64 = 30_000;

#[derive(Debug, Default)]
pub(super) struct Downloads {
    /// For each peer, its open response and the monotonic time until which more of that is expected.
    open: BTreeMap<DeviceId, (Download, u64)>,
    /// Whether the open responses have caused a repair. Their rest probably has more conflicts, and then their repairs.
    has_caused_repair: bool,
    /// Whether a step was taken back, and the visible cut has not caught up since. A second one could starve the cut.
    pub has_undone_step: bool,
    /// Whether a response has ended, and the visible cut has not caught up since. Its steps wait for no other response.
    has_ended_response: bool,
    /// Whether a peer has served a join, and [`Replica::advance`] has not run out of work since.
    pub has_served_join: bool,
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

impl Downloads {
    pub fn record_download(&mut self, peer: DeviceId, download: Download, now: Time) {
        self.open.retain(|other, (_, deadline_ms)| *other != peer && now.monotonic_ms < *deadline_ms);
        self.has_caused_repair &= download != Download::Idle;
        self.has_ended_response |= download == Download::Idle;
        if download != Download::Idle {
            self.open.insert(peer, (download, now.monotonic_ms + DOWNLOAD_TIMEOUT_MS));
        }
    }

    /// Notes that the boards needed a repair at once.
    pub fn record_repair(&mut self) {
        self.has_caused_repair = !self.open.is_empty();
    }

    /// Whether the visible cut waits until any peer's response ends. Each step before that would repeat repairs that
    /// are still to arrive (journal/decisions/move-rules.md).
    pub fn delays_steps(&self, now: Time) -> bool {
        self.has_caused_repair && !self.has_ended_response && self.is_open(Download::Other, now)
    }

    /// Notes that the visible cut has every step that it can have.
    pub fn record_catch_up(&mut self) {
        (self.has_undone_step, self.has_ended_response) = (false, false);
    }

    /// Ends that wait, since an entry on the active boards has arrived outside the responses that it is for.
    pub fn release_steps(&mut self) {
        self.has_caused_repair = false;
    }

    /// Whether a step that needs a repair may wait until a response ends.
    pub fn may_undo_step(&self, now: Time) -> bool {
        !self.has_undone_step && self.is_open(Download::Other, now) && !self.has_ended_response
    }

    /// Lets joins go ahead of the open responses, while `has_served_join` is set and until those deliver more.
    pub fn release_joins(&mut self) {
        self.has_served_join = true;
        self.open.values_mut().for_each(|(download, _)| *download = Download::Other);
    }

    /// Whether a response that is at least as urgent as `download` is still arriving.
    pub fn is_open(&self, download: Download, now: Time) -> bool {
        self.open.values().any(|(open, deadline_ms)| *open >= download && now.monotonic_ms < *deadline_ms)
    }
}

impl<S: Store> Replica<S> {
    /// The monotonic time after `now` at which an open response times out, and [`Replica::advance`] may have work again.
    pub fn find_download_deadline_ms(&self, now: Time) -> Option<u64> {
        let deadlines_ms = self.downloads.open.values().map(|(_, deadline_ms)| *deadline_ms);
        deadlines_ms.filter(|deadline_ms| now.monotonic_ms < *deadline_ms).min()
    }

    /// Stages `piece` if it continues the staged transfer. Two sessions can deliver the same one.
    pub(super) fn stage_transfer_piece(
        &mut self,
        transfer_id: u64,
        start: &SlotPosition,
        piece: DifferencePiece,
    ) -> Result<(), StoreError> {
        let Some(transfer) = self.state.transfers().staged() else { return Ok(()) };
        let is_in_range = |(board, _): &(_, _)| *board >= start.board && transfer.scope.contains(*board);
        if transfer.next.as_ref() != Some(start)
            || transfer.compute_id() != transfer_id
            || !piece.difference.iter().all(is_in_range)
        {
            return Ok(());
        }
        self.record(TransferEvent::Extended(piece.difference, piece.next))
    }

    /// Does one unit of work on the staged transfer, and returns whether there was any.
    pub(super) fn advance_transfer(&mut self) -> Result<bool, StoreError> {
        let Some(transfer) = self.state.transfers().staged().cloned() else { return Ok(false) };
        let id = transfer.compute_id();
        if self.downloads.prepared.1 != id {
            self.downloads.prepared = (PreparedBoards::default(), id);
        }
        let (visible, active) = (self.state.visible().clone(), self.state.active().clone());
        let checked = CheckedTransfer {
            id,
            visible,
            active,
            write_off_digest: self.state.notices().compute_write_off_digest(),
        };
        let is_checked = self.downloads.checked.take().as_ref() == Some(&checked);
        let mut is_applicable = is_checked || self.state.can_apply_transfer(&transfer, &self.store)?;
        if is_applicable {
            let has_more = transfer.prepare_boards(&mut self.downloads.prepared.0, &self.state);
            if has_more || transfer.next.is_some() {
                self.downloads.checked = Some(checked);
                return Ok(has_more);
            }
            // A complete transfer also needs entries of the log, which `checked` does not describe.
            is_applicable = !is_checked || self.state.can_apply_transfer(&transfer, &self.store)?;
        }
        let (prepared, _) = std::mem::take(&mut self.downloads.prepared);
        let event = if is_applicable { TransferEvent::Applied(prepared) } else { TransferEvent::Dropped };
        self.record(event).map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::apply_deliveries;
    use crate::state::{Piece, SnapshotCut, StagingOptions};
    use crate::{BoardId, Delivery, MemoryStore, ReplicaConfig};

    #[test]
    fn a_served_join_is_activated_although_a_catch_up_delivers_more_first() {
        let (board, now) = (BoardId::new(DeviceId(2), 1), Time::default());
        let mut replica =
            Replica::open(ReplicaConfig::new(DeviceId(1), false, 1), MemoryStore::new()).unwrap();
        replica.change_replica_set(&[board], &[]).unwrap();
        let piece = Piece { cut_id: SnapshotCut::default().compute_id(), ..Piece::default() };
        let snapshot =
            Delivery::Snapshots(SnapshotCut::default(), vec![(board, piece)], StagingOptions::default());
        let catch_up = Delivery::Download(DeviceId(0), Download::ActiveBoards);
        apply_deliveries(&mut replica, vec![catch_up.clone(), snapshot], now).unwrap();
        assert!(!replica.state.active().contains(board));
        apply_deliveries(&mut replica, vec![Delivery::JoinServed, catch_up], now).unwrap();
        assert!(replica.state.active().contains(board));
    }
}
