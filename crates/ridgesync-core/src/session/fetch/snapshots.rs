//! Receives snapshots: state transfers from the empty cut, which the replica stages board by board.

use std::collections::{BTreeMap, VecDeque};

use crate::codec::TransferContext;
use crate::items::{BoardMap, BoardState};
use crate::session::channel::Channel;
use crate::session::frames::SlotReader;
use crate::session::sets::decode_heads;
use crate::session::wire::{Frame, SnapshotRun};
use crate::state::{Label, Piece, SnapshotCut, StagingOptions};
use crate::{BoardId, BoardSet, DecodeError, Delivery};

/// Buffers the pieces of `boards` across the runs of a response, until a board's last piece arrives. Staging the first
/// one discards the complete snapshot that it replaces.
pub struct DeferredPieces {
    boards: BoardSet,
    deliveries: BTreeMap<BoardId, Vec<Delivery>>,
}

impl DeferredPieces {
    pub fn new(boards: BoardSet) -> Self {
        Self { boards, deliveries: BTreeMap::new() }
    }
}

pub struct SnapshotReceiver {
    snapshot_cut: SnapshotCut,
    cut_id: u64,
    options: StagingOptions,
    /// The joining boards whose last piece confirms the join.
    current_boards: BoardSet,
    reader: SlotReader,
    /// The boards whose heads have not arrived, and the ranges of those that the run has in part.
    later_boards: VecDeque<BoardId>,
    ranges: BTreeMap<BoardId, (String, Option<String>)>,
    /// The boards whose heads have arrived, each with the range that its slots have not reached.
    open_pieces: VecDeque<(BoardId, Piece)>,
    /// What has not been handed to the replica.
    pieces: Vec<(BoardId, Piece)>,
    labels: Vec<(BoardId, Label)>,
}

impl SnapshotReceiver {
    pub fn new(
        run: SnapshotRun,
        options: StagingOptions,
        current_boards: BoardSet,
        deliveries: &mut Vec<Delivery>,
    ) -> Result<Self, DecodeError> {
        if run.ranges.iter().any(|(_, start, end)| end.as_ref().is_some_and(|end| end <= start)) {
            return Err(DecodeError::Malformed("a snapshot has an empty range of item ids"));
        }
        deliveries.push(Delivery::Archived(run.archived.set));
        let snapshot_cut = SnapshotCut {
            dependencies: decode_heads(&run.dependencies, &run.cut)?,
            cut: run.cut.set.try_into()?,
            stamp: run.stamp,
            write_offs: run.write_offs.set,
        };
        let context = TransferContext {
            boards: run.boards.iter().collect(),
            cut: snapshot_cut.cut.to_dots(),
            ..TransferContext::default()
        };
        Ok(Self {
            cut_id: snapshot_cut.compute_id(),
            snapshot_cut,
            options,
            current_boards,
            reader: SlotReader::new(context, BoardMap::default()),
            later_boards: run.boards.iter().collect(),
            ranges: run.ranges.into_iter().map(|(board, start, end)| (board, (start, end))).collect(),
            open_pieces: VecDeque::new(),
            pieces: Vec::new(),
            labels: Vec::new(),
        })
    }

    pub fn receive_heads(&mut self, rows: Vec<(Option<Label>, Vec<u8>)>) -> Result<(), DecodeError> {
        for (label, heads) in rows {
            let board = self
                .later_boards
                .pop_front()
                .ok_or(DecodeError::Malformed("snapshots have more heads than boards"))?;
            let (start, end) = self.ranges.remove(&board).unwrap_or_default();
            let heads = decode_heads(&heads, &self.snapshot_cut.cut)?;
            let piece = Piece { cut_id: self.cut_id, heads, start, end, slots: BoardState::default() };
            self.open_pieces.push_back((board, piece));
            self.labels.extend(label.filter(Label::is_valid).map(|label| (board, label)));
        }
        Ok(())
    }

    pub fn receive_slots(&mut self, frame: &Frame, channel: &Channel) -> Result<(), DecodeError> {
        let decoded = self.reader.decode_frame(frame, channel)?;
        let mut differences = decoded.difference.iter().peekable();
        let is_reached =
            |(board, _): &mut (BoardId, Piece)| decoded.next.as_ref().is_none_or(|next| *board <= next.board);
        while let Some((board, mut piece)) = self.open_pieces.pop_front_if(is_reached) {
            if let Some((_, bytes)) = differences.next_if(|(other, _)| *other == board) {
                piece.slots.apply_difference(board, bytes);
                if !piece.slots.slots().all(|slot| piece.contains_key(slot.key())) {
                    return Err(DecodeError::Malformed(
                        "a slot of a snapshot is outside its range of item ids",
                    ));
                }
            }
            if decoded.next.as_ref().is_none_or(|next| board < next.board) {
                self.pieces.push((board, piece));
                continue;
            }
            // The board continues in the next frame, after the last slot of this one.
            let mut rest = Piece { slots: BoardState::default(), ..piece.clone() };
            if let Some(last_slot) = piece.slots.slots().last() {
                rest.start = Piece::get_id_range(last_slot.key()).end;
                self.pieces.push((board, Piece { end: Some(rest.start.clone()), ..piece }));
            }
            self.open_pieces.push_front((board, rest));
            break;
        }
        differences
            .next()
            .map_or(Ok(()), |_| Err(DecodeError::Malformed("the slots of a snapshot precede its heads")))
    }

    pub fn deliver_pieces(&mut self, deferred: &mut DeferredPieces, deliveries: &mut Vec<Delivery>) {
        if !self.pieces.is_empty() {
            deliveries.push(Delivery::Labels(std::mem::take(&mut self.labels)));
        }
        let complete = self.pieces.iter().filter(|(_, piece)| piece.end.is_none()).map(|(board, _)| *board);
        let confirmed = self.current_boards.intersection(&complete.collect());
        deliveries.extend((!confirmed.is_empty()).then_some(Delivery::JoinsConfirmed(confirmed)));
        for (board, piece) in self.pieces.extract_if(.., |(board, _)| deferred.boards.contains(*board)) {
            let (buffered, is_last) = (deferred.deliveries.entry(board).or_default(), piece.end.is_none());
            buffered.push(Delivery::Snapshots(self.snapshot_cut.clone(), vec![(board, piece)], self.options));
            if is_last {
                deliveries.append(buffered);
            }
        }
        if !self.pieces.is_empty() {
            deliveries.push(Delivery::Snapshots(
                self.snapshot_cut.clone(),
                std::mem::take(&mut self.pieces),
                self.options,
            ));
        }
    }
}
