//! Receives a delta. The replica stages its bytes as they arrive, and gets its versions once all have.

use std::collections::{BTreeMap, VecDeque};

use xxhash_rust::xxh3::xxh3_64;

use super::context::OwnedContext;
use super::request::{DeltaRequest, describe_delta};
use crate::delivery::{DeltaDelivery, DeltaNews};
use crate::items::{BoardMap, BoardState};
use crate::session::channel::{Channel, Inputs};
use crate::session::config::SessionError;
use crate::session::sets::decode_heads;
use crate::session::wire::Request;
use crate::session::wire::deltas::{DeltaEffect, DeltaHeader, DeltaIdentity, DeltaStart};
use crate::state::{ArchiveTime, DeltaTarget, EpochDelta, Label, Piece, SnapshotCut, StagingOptions, State};
use crate::store::staged_delta::{DeltaKind, StagingUpdate};
use crate::versions::{BoardChanges, MAX_DELTA_LENGTH};
use crate::{BoardId, BoardSet, Cut, DecodeError, Delivery, DotSet, ProtocolPath, View};

pub struct DeltaReceiver {
    kind: DeltaKind,
    identity: DeltaIdentity,
    context: OwnedContext,
    /// The bytes from offset 0, until they are decoded.
    bytes: Vec<u8>,
    is_resumed: bool,
    status: DeltaStatus,
    effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeltaStatus {
    Receiving,
    Decoded,
    /// The delta is of no use. The caller discards the rest of the response, and asks again.
    Lost,
}

enum Effect {
    CatchUp(Box<CatchUp>),
    Join(Box<Join>),
}

struct CatchUp {
    target: DeltaTarget,
    archive_time: Option<ArchiveTime>,
    /// In the mode base, the view of the request, and the boards and the cut of the dictionary.
    base: Option<(View, BoardSet, Cut)>,
    /// The entries that the delta stands for, and those of them that count as received.
    entry_counts: (u64, u64),
    /// The size of the visible cut, the active boards and the number of notices for which `target` was last accepted.
    checked: Option<(u64, BoardSet, usize)>,
}

struct Join {
    epoch: SnapshotCut,
    /// The boards whose heads have not arrived.
    later_boards: VecDeque<BoardId>,
    /// The boards that have all that the archives had at their join.
    current_boards: BoardSet,
    changes: BTreeMap<BoardId, BoardChanges>,
}

impl DeltaReceiver {
    /// `view` is the one from which `request` was made. `date_joins` gets the boards of a join, and returns those that a
    /// snapshot of the present would confirm.
    pub fn new(
        header: DeltaHeader,
        (delta, request, view): (&mut DeltaRequest, &Request, &View),
        date_joins: impl FnOnce(&BoardSet, &mut Channel) -> BoardSet,
        channel: &mut Channel,
    ) -> Result<Self, DecodeError> {
        let DeltaHeader { range, epoch_cut, heads, stamp, exclusions, effect } = header;
        let offer = delta.offer.as_ref().ok_or(DecodeError::Malformed("a delta follows no offer"))?;
        let is_resumed = offer.resumption.as_ref().is_some_and(|staged| {
            (&staged.identity, &*staged.scope, staged.offset)
                == (&range.identity, &*range.scope, range.offset)
        });
        DecodeError::check_limit("the length of a delta", range.identity.length, MAX_DELTA_LENGTH as u64)?;
        if range.offset > range.identity.length || (range.offset > 0 && !is_resumed) {
            return Err(DecodeError::for_value(
                "the offset of a delta",
                range.offset,
                "0, or the offered one",
            ));
        }
        let context =
            OwnedContext::new(&range.identity.start, range.identity.encoding, &range.scope, channel)
                .ok_or(DecodeError::Malformed("a delta uses parts of a lexicon that the receiver lacks"))?;
        let epoch = SnapshotCut {
            dependencies: decode_heads(&heads, &epoch_cut)?,
            cut: epoch_cut.set.try_into()?,
            stamp,
            write_offs: exclusions.set,
        };
        let archived = epoch.cut.to_dots();
        let effect = match (effect, request, &range.identity.start) {
            (DeltaEffect::Join(boards), Request::Snapshots(request), DeltaStart::Join)
                if boards.is_subset(&request.boards.intersection(&range.scope)) =>
            {
                // The epoch of a resumed delta can precede the join.
                let current_boards = Some(date_joins(&boards, channel)).filter(|_| !is_resumed);
                let (current_boards, later_boards) =
                    (current_boards.unwrap_or_default(), boards.iter().collect());
                Effect::Join(Box::new(Join { epoch, later_boards, current_boards, changes: BTreeMap::new() }))
            }
            (
                DeltaEffect::CatchUp { cut, base_cut, archive_time, entry_count },
                Request::CatchUp(request),
                start,
            ) if epoch.cut.is_subset(&cut) && (is_resumed || range.scope.set == request.scope.set) => {
                let base = match (start, base_cut) {
                    (DeltaStart::NoBase(_), None) => None,
                    (DeltaStart::Base(_, missing), Some(base_cut)) if base_cut.is_subset(&request.from) => {
                        Some((view.clone(), range.scope.difference(missing), base_cut.set.try_into()?))
                    }
                    _ => {
                        return Err(DecodeError::Malformed(
                            "the base of a delta does not fit its mode and its request",
                        ));
                    }
                };
                let (from, scope) = (view.0.visible().clone(), range.scope.set.clone());
                let target = DeltaTarget { from, epoch, cut: cut.set.try_into()?, scope };
                channel.progress.expected_entries =
                    channel.progress.entries_received.saturating_add(entry_count);
                let entry_counts = (entry_count, 0);
                Effect::CatchUp(Box::new(CatchUp { target, archive_time, base, entry_counts, checked: None }))
            }
            _ => {
                return Err(DecodeError::Malformed(
                    "the mode, the scope or the cut of a delta does not fit its request",
                ));
            }
        };
        channel.deliveries.push(Delivery::Archived(archived));
        let mut bytes = std::mem::take(&mut delta.staged_bytes);
        if !is_resumed {
            bytes = Vec::new();
            let update =
                StagingUpdate::Started { hash: range.identity.hash, description: describe_delta(&range) };
            channel.deliveries.push(DeltaNews::Staged(delta.kind, update).into());
        }
        let (kind, identity) = (delta.kind, range.identity);
        Ok(Self { kind, identity, context, bytes, is_resumed, status: DeltaStatus::Receiving, effect })
    }

    pub fn get_status(&self) -> DeltaStatus {
        self.status
    }

    /// Call it at the end of a response that claims to be complete.
    pub fn check_end(&self) -> Result<(), DecodeError> {
        let has_all_boards = !matches!(&self.effect, Effect::Join(join) if !join.later_boards.is_empty());
        (self.status == DeltaStatus::Decoded && has_all_boards)
            .then_some(())
            .ok_or(DecodeError::Malformed("a response ends within its delta"))
    }

    /// The cut and the scope of a decoded delta on the active boards.
    pub fn get_reached(&self) -> Option<(DotSet, BoardSet)> {
        let Effect::CatchUp(catch_up) = &self.effect else { return None };
        let DeltaTarget { cut, scope, .. } = &catch_up.target;
        (self.status == DeltaStatus::Decoded).then(|| (cut.to_dots(), scope.clone()))
    }

    /// Gives the delta up as soon as the state, which has all of this session's deliveries, could not install it.
    pub fn check_state(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let (state, DeltaStatus::Receiving) = (inputs.state, self.status) else { return };
        let (is_usable, is_final) = match &mut self.effect {
            Effect::Join(join) => (state.accepts_snapshot_cut(&join.epoch), true),
            Effect::CatchUp(catch_up) => {
                // The checks are linear in the fleet.
                let checked =
                    (state.visible().count_dots(), state.active().clone(), state.notices().all().len());
                let earlier = catch_up.checked.replace(checked);
                if earlier == catch_up.checked {
                    return;
                }
                let has_base = earlier.is_some()
                    || catch_up
                        .base
                        .as_ref()
                        .is_none_or(|(view, boards, cut)| view.0.has_delta_base(boards, cut));
                let is_accepted = state.accepts_delta(&catch_up.target);
                // A later epoch, or another scope, can help if the delta is from an earlier meeting or the state has changed.
                (is_accepted && has_base, !is_accepted && earlier.is_none() && !self.is_resumed)
            }
        };
        if !is_usable {
            self.give_up(is_final, inputs, channel);
        }
    }

    /// Stages the next `bytes`, and decodes the delta after its last.
    pub fn receive_bytes(
        &mut self,
        bytes: &[u8],
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        let (offset, length) = (self.bytes.len() as u64, self.identity.length);
        if self.status != DeltaStatus::Receiving || offset + bytes.len() as u64 > length {
            return Err(DecodeError::Malformed("a delta has more bytes than its header states").into());
        }
        self.stage_bytes(bytes, &mut channel.deliveries);
        self.bytes.extend_from_slice(bytes);
        if let Effect::CatchUp(catch_up) = &mut self.effect {
            let (total_count, counted) = &mut catch_up.entry_counts;
            let count =
                (*total_count).min(u32::MAX.into()) * (self.bytes.len() as u64).max(1) / length.max(1);
            channel.progress.entries_received += count - std::mem::replace(counted, count);
        }
        if self.bytes.len() as u64 == length { self.decode_bytes(inputs, channel) } else { Ok(()) }
    }

    /// Delivers the next boards of a decoded join as snapshots.
    pub fn receive_heads(
        &mut self,
        rows: Vec<(Option<Label>, Vec<u8>)>,
        deliveries: &mut Vec<Delivery>,
    ) -> Result<(), DecodeError> {
        let (Effect::Join(join), DeltaStatus::Decoded) = (&mut self.effect, self.status) else {
            return Err(DecodeError::Malformed("the heads of boards follow no complete join"));
        };
        let (cut_id, mut labels, mut pieces) = (join.epoch.compute_id(), Vec::new(), Vec::new());
        for (label, heads) in rows {
            let board = join.later_boards.pop_front();
            let board = board.ok_or(DecodeError::Malformed("a join has more heads than boards"))?;
            let mut slots = BoardState::default();
            join.changes.remove(&board).into_iter().for_each(|changes| changes.overwrite_slots(&mut slots));
            let heads = decode_heads(&heads, &join.epoch.cut)?;
            pieces.push((board, Piece { cut_id, heads, slots, ..Piece::default() }));
            labels.extend(label.filter(Label::is_valid).map(|label| (board, label)));
        }
        let confirmed = join.current_boards.intersection(&pieces.iter().map(|(board, _)| *board).collect());
        deliveries.push(Delivery::Labels(labels));
        deliveries.extend((!confirmed.is_empty()).then_some(Delivery::JoinsConfirmed(confirmed)));
        deliveries.push(Delivery::Snapshots(join.epoch.clone(), pieces, StagingOptions::default()));
        if join.later_boards.is_empty() {
            deliveries.push(DeltaNews::Staged(self.kind, StagingUpdate::Completed).into());
        }
        Ok(())
    }

    /// Consecutive frames share a delivery, and so a row of the store.
    fn stage_bytes(&self, bytes: &[u8], deliveries: &mut Vec<Delivery>) {
        match deliveries.last_mut() {
            Some(Delivery::Delta(DeltaDelivery(DeltaNews::Staged(
                kind,
                StagingUpdate::Extended { bytes: staged, .. },
            )))) if *kind == self.kind => staged.extend_from_slice(bytes),
            _ => {
                let (hash, offset) = (self.identity.hash, self.bytes.len() as u64);
                let update = StagingUpdate::Extended { hash, offset, bytes: bytes.to_vec() };
                deliveries.push(DeltaNews::Staged(self.kind, update).into());
            }
        }
    }

    fn decode_bytes(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> Result<(), SessionError> {
        let bytes = std::mem::take(&mut self.bytes);
        if xxh3_64(&bytes) != self.identity.hash {
            self.give_up(true, inputs, channel);
            return Ok(());
        }
        let (cut, base) = match &self.effect {
            Effect::CatchUp(catch_up) => (&catch_up.target.epoch.cut, catch_up.base.as_ref()),
            Effect::Join(join) => (&join.epoch.cut, None),
        };
        let build_base =
            |(view, boards, cut): &(View, _, _)| view.0.build_delta_base(boards, cut, inputs.store);
        let dictionary = base.map_or(Ok(BoardMap::new()), build_base)?;
        let changes = match channel.codec.decode_delta(&self.context.to_context(cut), &bytes, &dictionary) {
            Ok(changes) => changes,
            // A wrong base can also make the bytes look malformed.
            Err(_) if base.is_some() => {
                self.give_up(false, inputs, channel);
                return Ok(());
            }
            Err(error) => {
                self.give_up(true, inputs, channel);
                return Err(DecodeError::for_value("a delta", error, "one that follows its format").into());
            }
        };
        drop((bytes, dictionary));
        self.status = DeltaStatus::Decoded;
        match &mut self.effect {
            Effect::CatchUp(catch_up) => {
                catch_up.deliver_changes(changes, inputs.state, &mut channel.deliveries)
            }
            Effect::Join(join) => {
                join.changes = changes.into_iter().map(|changes| (changes.board, changes)).collect()
            }
        }
        Ok(())
    }

    fn give_up(&mut self, is_final: bool, inputs: &Inputs<'_>, channel: &mut Channel) {
        inputs.hub.count_path(ProtocolPath::DeltaLost);
        (self.status, self.bytes) = (DeltaStatus::Lost, Vec::new());
        channel.deliveries.push(DeltaNews::Staged(self.kind, StagingUpdate::Lost { is_final }).into());
    }
}

impl CatchUp {
    fn deliver_changes(&self, changes: Vec<BoardChanges>, state: &State, deliveries: &mut Vec<Delivery>) {
        let delta = EpochDelta::new(self.target.clone(), changes, state);
        deliveries.push(DeltaNews::Decoded(Box::new(delta)).into());
        deliveries
            .extend(self.archive_time.map(|time| Delivery::ArchiveTime(time, self.target.cut.to_dots())));
    }
}
