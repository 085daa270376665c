//! The present value for each stored value of formats 2 and 3.

use bytes::Bytes;

use super::origin_ids::OriginIds;
use super::{check_installed_boards, drop_staged_snapshot, store3};
use crate::clock::Clock;
use crate::items::{BoardState, Difference};
use crate::serialization::compute_hash;
use crate::state::{
    Counters, Event, HeadSummary, JoinRequest, KnownCut, Neighborhood, Origin, Piece, Replacements,
    SavedBoard, Snapshots, State, StateTransfer,
};
use crate::store::{StoreError, describe_damage};
use crate::{
    BoardId, BoardSet, Cursor, Cut, DeviceId, Dot, DotRange, DotSet, EntryRef, Notice, Scope, SignedNotice,
    Stamp, WriterId,
};

pub(super) fn compute_stored_id(origin: &Origin) -> u64 {
    let store_range =
        |range: DotRange| store3::DotRange { writer: range.writer.0, first: range.first, last: range.last };
    compute_hash(&(Vec::from_iter(origin.cut.ranges().map(store_range)), origin.stamp.0))
}

pub(super) fn convert_state(stored: store3::State, origin_ids: &mut OriginIds) -> Result<State, StoreError> {
    let convert_deadline = |((board, item), deadline_s)| ((BoardId(board), item), deadline_s);
    let mut state = State {
        device: DeviceId(stored.device),
        is_archive: stored.is_archive,
        visible: stored.visible.into(),
        archived: stored.archived.into(),
        whole: stored.whole.0,
        coverage: stored.coverage.into_iter().map(|(scope, dots)| (scope.into(), dots.0)).collect(),
        known_cuts: stored.known_cuts.into_iter().map(KnownCut::from).collect(),
        dependencies: stored.dependencies.0,
        unforwarded: stored.unforwarded.into_iter().map(DotRange::from).collect(),
        pinned_dots: stored.adopted.0,
        active: stored.active.into(),
        joining: stored.joining.into(),
        replacements: Replacements::new(stored.written_off.0, stored.stale_until.into()),
        repair_deadlines: stored.repair_deadlines.into_iter().map(convert_deadline).collect(),
        retention_checkpoints: stored
            .milestones
            .into_iter()
            .map(|(wall_s, cut)| (wall_s, cut.into()))
            .collect(),
        expired: stored.expired.into(),
        relay_floor: stored.relay_floor.into(),
        names: stored.names.into_iter().map(|(board, name)| (BoardId(board), name)).collect(),
        directory: stored.directory.into(),
        notices: (stored.notices.into_iter())
            .map(|(notice, signed)| (Notice::from(notice), SignedNotice::from(signed)))
            .collect(),
        neighborhood: stored.neighborhood.into(),
        meetings: stored.meetings.into_iter().map(|(peer, meeting)| (DeviceId(peer), meeting)).collect(),
        counters: stored.counters.into(),
        ..State::default()
    };
    // A tablet dropped the entries and its snapshots when the notice arrived. An archive can still hold the entries.
    if !state.is_archive {
        state.applied_write_offs = state.collect_write_offs();
    }
    state.snapshots = convert_snapshots(stored.snapshots, &state, origin_ids)?;
    Ok(state)
}

/// The event to apply to `state` in place of `stored`.
pub(super) fn convert_event(
    stored: store3::Event,
    state: &mut State,
    origin_ids: &mut OriginIds,
) -> Result<Event, StoreError> {
    use store3::Event::*;
    Ok(match stored {
        Stored(dots) => Event::Stored(dots.0),
        Covered(scope, dots) => Event::Covered(scope.into(), dots.0),
        CutLearned(known) => Event::CutLearned(known.into()),
        Archived(dots) => Event::Archived(dots.0),
        Committed(dot) => Event::Committed(dot.into()),
        Forwarded(dot) => Event::Forwarded(dot.into()),
        Advanced(dots) => Event::Advanced(dots.0, None),
        Installed { boards, added } => {
            let boards = boards.into_iter().map(|(board, is_retained)| (BoardId(board), is_retained));
            Event::Installed { boards: check_installed_boards(boards.collect(), state)?, added: added.0 }
        }
        BoardsCreated(boards) => Event::BoardsCreated(boards.into()),
        BoardsNamed(names) => {
            Event::BoardsNamed(names.into_iter().map(|(board, name)| (BoardId(board), name)).collect())
        }
        ReplicaSetChanged { join, leave } => {
            Event::ReplicaSetChanged { join: join.into(), leave: leave.into() }
        }
        OriginLearned(origin) => Event::OriginLearned(convert_origin(origin, state)),
        PieceStaged(board, piece) if origin_ids.convert_id(piece.origin_id, &state.snapshots).is_err() => {
            drop_staged_snapshot(BoardId(board))
        }
        PieceStaged(board, piece) => {
            Event::PieceStaged(BoardId(board), convert_piece(piece, &state.snapshots, origin_ids)?)
        }
        SnapshotsDropped { staged, retained } => {
            Event::SnapshotsDropped { staged: staged.into(), retained: retained.into() }
        }
        FoundStale(cut) => Event::FoundStale(cut.into()),
        RepairsScheduled(deadlines) => Event::RepairsScheduled(
            deadlines
                .into_iter()
                .map(|((board, item), deadline_s)| ((BoardId(board), item), deadline_s))
                .collect(),
        ),
        MilestoneSet { wall_s } => Event::RetentionCheckpointSet { wall_s },
        NoticeLearned(signed) => Event::NoticeLearned(signed.into()),
        NeighborsLearned(boards) => Event::NeighborsLearned(boards.map(BoardSet::from)),
        JoinRequested { request, wall_s } => Event::JoinRequested { request: request.into(), wall_s },
        NeighborhoodExpired { wall_s } => Event::NeighborhoodExpired { wall_s },
        Adopted(dots) => Event::Pinned(dots.0),
        Met { peer, is_archive, wall_s } => Event::Met { peer: DeviceId(peer), is_archive, wall_s },
        Recovered(dots) => Event::Recovered(dots.into_iter().map(Dot::from).collect()),
        FloorRaised(cut) => Event::ExpiryLearned(cut.into()),
        CoalescedEntriesApplied(step, entries) => {
            stage_step(step, apply_coalesced_entries(&entries, state), state)
        }
        CoalescedStepApplied(step, differences) => {
            let content = differences.into_iter().map(|(board, bytes)| (BoardId(board), bytes)).collect();
            stage_step(step, content, state)
        }
        BoardsSaved(boards) => Event::BoardsSaved(boards.into()),
    })
}

pub(super) fn convert_board(stored: store3::SavedBoard) -> Result<SavedBoard, StoreError> {
    Ok(SavedBoard { heads: stored.heads.0, slots: convert_slots(&stored.slots)? })
}

fn convert_slots(bytes: &[u8]) -> Result<BoardState, StoreError> {
    BoardState::from_bytes(bytes).map_err(describe_damage)
}

/// Applies the slices of `entries` to the active boards. Returns an empty difference for each board that they touch.
fn apply_coalesced_entries(entries: &[(store3::Stamp, Bytes)], state: &mut State) -> Difference {
    let mut changed_boards = Vec::new();
    for (stamp, body) in entries {
        let entry = EntryRef { dot: Dot::default(), stamp: Stamp(*stamp), body };
        for (board, slice) in entry.slices() {
            if let Some(slots) = state.boards.get_mut(&board) {
                slots.apply_slice(board, entry.stamp, slice);
            }
            changed_boards.push(board);
        }
    }
    BoardSet::from_iter(changed_boards).iter().map(|board| (board, Bytes::new())).collect()
}

/// Stages a coalesced step as a complete state transfer, and returns the event that applies it.
fn stage_step(stored: store3::CoalescedStep, difference: Difference, state: &mut State) -> Event {
    let transfer = StateTransfer {
        base: stored.base.0,
        cut: stored.cut.0,
        archived: stored.archived.0,
        scope: stored.scope.into(),
        summary: stored.summary.into(),
        // No tablet of this release can apply it.
        write_off_digest: u32::MAX,
        difference,
        ..StateTransfer::default()
    };
    state.transfer = Some(transfer.into());
    Event::TransferApplied(Default::default())
}

fn convert_snapshots(
    stored: store3::Snapshots,
    state: &State,
    origin_ids: &mut OriginIds,
) -> Result<Snapshots, StoreError> {
    let mut snapshots = Snapshots::default();
    for (stored_id, origin) in stored.origins {
        origin_ids.insert_origin(stored_id, convert_origin(origin, state), &mut snapshots);
    }
    for (board, pieces) in stored.staged {
        let pieces = pieces.into_iter().map(|piece| convert_piece(piece, &snapshots, origin_ids));
        let pieces = pieces.collect::<Result<_, _>>()?;
        snapshots.staged.insert(BoardId(board), pieces);
    }
    for (board, piece) in stored.retained {
        let piece = convert_piece(piece, &snapshots, origin_ids)?;
        snapshots.retained.insert(BoardId(board), piece);
    }
    Ok(snapshots)
}

fn convert_origin(stored: store3::Origin, state: &State) -> Origin {
    let write_offs = state.applied_write_offs.intersection(&stored.cut.0);
    Origin { cut: stored.cut.into(), stamp: Stamp(stored.stamp), write_offs, dependencies: DotSet::new() }
}

fn convert_piece(
    stored: store3::Piece,
    snapshots: &Snapshots,
    origin_ids: &mut OriginIds,
) -> Result<Piece, StoreError> {
    Ok(Piece {
        origin_id: origin_ids.convert_id(stored.origin_id, snapshots)?,
        heads: stored.heads.0,
        start: stored.start,
        end: stored.end,
        slots: convert_slots(&stored.slots)?,
    })
}

impl From<store3::Dot> for Dot {
    fn from(stored: store3::Dot) -> Self {
        Self::new(WriterId(stored.writer), stored.sequence)
    }
}

impl From<store3::DotRange> for DotRange {
    fn from(stored: store3::DotRange) -> Self {
        Self { writer: WriterId(stored.writer), first: stored.first, last: stored.last }
    }
}

impl From<Vec<store3::DotRange>> for store3::DotSet {
    fn from(ranges: Vec<store3::DotRange>) -> Self {
        Self(DotSet::from_stored_ranges(ranges))
    }
}

impl From<store3::DotSet> for Cut {
    fn from(stored: store3::DotSet) -> Self {
        Self::find_within(stored.0)
    }
}

impl From<store3::BoardSet> for BoardSet {
    fn from(stored: store3::BoardSet) -> Self {
        let list_boards = |range: store3::DotRange| {
            (range.first..=range.last)
                .map(move |sequence| BoardId(range.writer << 24 | u64::from(sequence - 1)))
        };
        stored.0.into_iter().flat_map(list_boards).collect()
    }
}

impl From<store3::Scope> for Scope {
    fn from(stored: store3::Scope) -> Self {
        match stored {
            store3::Scope::Only(boards) => Self::Only(boards.into()),
            store3::Scope::Except(boards) => Self::Except(boards.into()),
        }
    }
}

impl From<store3::Counters> for Counters {
    fn from(stored: store3::Counters) -> Self {
        Self {
            clock: Clock { latest: Stamp::from_bits(stored.clock.latest) },
            cursor: Cursor { change_count: stored.cursor.change_count, digest: stored.cursor.digest },
            foreign_bytes: stored.foreign_bytes,
            custody_bytes: stored.custody_bytes,
            repair_count: stored.repair_count,
        }
    }
}

impl From<store3::KnownCut> for KnownCut {
    fn from(stored: store3::KnownCut) -> Self {
        Self { cut: stored.cut.into(), summary: stored.summary.map(HeadSummary::from) }
    }
}

impl From<store3::HeadSummary> for HeadSummary {
    fn from(stored: store3::HeadSummary) -> Self {
        Self { dominated: stored.dominated.0, heads: stored.heads.0, stamp: Stamp(stored.stamp) }
    }
}

impl From<store3::Notice> for Notice {
    fn from(stored: store3::Notice) -> Self {
        match stored {
            store3::Notice::Revocation { device } => Self::Revocation { device: DeviceId(device) },
            store3::Notice::WriteOff { range } => Self::WriteOff { range: range.into() },
        }
    }
}

impl From<store3::SignedNotice> for SignedNotice {
    fn from(stored: store3::SignedNotice) -> Self {
        Self { notice: stored.notice.into(), signature: stored.signature }
    }
}

impl From<store3::Neighborhood> for Neighborhood {
    fn from(stored: store3::Neighborhood) -> Self {
        let mut neighborhood = Self::default();
        neighborhood.current = stored.current.map(BoardSet::from);
        neighborhood.previous = stored.previous.map(BoardSet::from);
        neighborhood.period_start_s = stored.period_start_s;
        for (_, (request, arrival_s)) in stored.requests {
            neighborhood.insert_request(request.into(), arrival_s);
        }
        neighborhood
    }
}

impl From<store3::JoinRequest> for JoinRequest {
    fn from(stored: store3::JoinRequest) -> Self {
        let boards: BoardSet = stored.boards.into();
        Self {
            device: DeviceId(stored.device),
            version: Stamp(stored.version),
            boards: boards.clone(),
            hop_count: stored.hop_count,
            snapshot_boards: boards,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_gets_whichever_origin_remains_of_two_with_one_stored_id() {
        let dots = DotSet::from_prefixes([Dot::new(WriterId(1 << 56), 3)]);
        let learned = Origin {
            cut: Cut::find_within(dots.clone()),
            stamp: Stamp(7),
            write_offs: DotSet::new(),
            dependencies: DotSet::new(),
        };
        let (stored_id, left) =
            (compute_stored_id(&learned), Origin { dependencies: dots, ..learned.clone() });
        let mut origin_ids = OriginIds::new(compute_stored_id);
        for origin in [left.clone(), learned, left] {
            let (id, mut snapshots) = (origin.compute_id(), Snapshots::default());
            snapshots.origins.insert(id, origin);
            assert_eq!(origin_ids.convert_id(stored_id, &snapshots), Ok(id));
        }
        assert!(origin_ids.convert_id(stored_id, &Snapshots::default()).is_err());
    }
}
