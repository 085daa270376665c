//! The present value for each stored value of formats 2 and 3.

use bytes::Bytes;
use imbl::OrdMap;

use super::cut_ids::SnapshotCutIds;
use super::{check_installed_boards, convert_role, drop_staged_snapshot, store3};
use crate::items::{BoardState, Difference};
use crate::state::{
    Counters, CustodyEvent, DirectoryEvent, Event, FreshnessEvent, HeadSummary, JoinRequest, KnownCut,
    LogEvent, Neighborhood, NoticeEvent, PersistenceEvent, Piece, RelayEvent, RemoteEvent, RepairEvent,
    ReplacementEvent, Replacements, ReplicaSetEvent, RetentionEvent, SavedBoard, SnapshotCut, SnapshotEvent,
    State, StateImage, StateTransfer, TransferEvent, UpgradeEvent, VisibilityEvent, collect_write_offs,
};
use crate::store::{StoreError, describe_damage};
use crate::types::clock::Clock;
use crate::types::serialization::compute_hash;
use crate::{
    BoardId, BoardSet, Cursor, Cut, DeviceId, Dot, DotRange, DotSet, EntryRef, Notice, Scope, SignedNotice,
    Stamp, WriterId,
};

pub(super) fn compute_stored_id(snapshot_cut: &SnapshotCut) -> u64 {
    let store_range =
        |range: DotRange| store3::DotRange { writer: range.writer.0, first: range.first, last: range.last };
    compute_hash(&(Vec::from_iter(snapshot_cut.cut.ranges().map(store_range)), snapshot_cut.stamp.to_bits()))
}

pub(super) fn convert_state(
    stored: store3::State,
    cut_ids: &mut SnapshotCutIds,
) -> Result<State, StoreError> {
    let convert_deadline = |((board, item), deadline_s)| ((BoardId(board), item), deadline_s);
    let mut image = StateImage {
        device: DeviceId(stored.device),
        role: convert_role(stored.is_archive, false),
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
        ..StateImage::default()
    };
    // A tablet dropped the entries and its snapshots when the notice arrived. An archive can still hold the entries.
    if !stored.is_archive {
        image.applied_write_offs = collect_write_offs(&image.notices);
    }
    convert_snapshots(stored.snapshots, &mut image, cut_ids)?;
    Ok(image.into())
}

/// The events to apply to `state` in place of `stored`.
pub(super) fn convert_event(
    stored: store3::Event,
    state: &State,
    cut_ids: &mut SnapshotCutIds,
) -> Result<Vec<Event>, StoreError> {
    use store3::Event::*;
    Ok(vec![match stored {
        Stored(dots) => LogEvent::Stored(dots.0).into(),
        Covered(scope, dots) => LogEvent::Covered(scope.into(), dots.0).into(),
        CutLearned(known) => RemoteEvent::CutLearned(known.into()).into(),
        Archived(dots) => CustodyEvent::Archived(dots.0).into(),
        Committed(dot) => VisibilityEvent::Committed(dot.into()).into(),
        Forwarded(dot) => CustodyEvent::Forwarded(dot.into()).into(),
        Advanced(dots) => VisibilityEvent::Advanced(dots.0, None).into(),
        Installed { boards, added } => {
            let boards = boards.into_iter().map(|(board, is_retained)| (BoardId(board), is_retained));
            VisibilityEvent::Installed {
                boards: check_installed_boards(boards.collect(), state)?,
                added: added.0,
            }
            .into()
        }
        BoardsCreated(boards) => VisibilityEvent::BoardsCreated(boards.into()).into(),
        BoardsNamed(names) => DirectoryEvent::BoardsNamed(
            names.into_iter().map(|(board, name)| (BoardId(board), name)).collect(),
        )
        .into(),
        ReplicaSetChanged { join, leave } => {
            ReplicaSetEvent::Changed { join: join.into(), leave: leave.into() }.into()
        }
        OriginLearned(snapshot_cut) => SnapshotEvent::CutLearned(convert_snapshot_cut(
            snapshot_cut,
            state.notices().applied_write_offs(),
        ))
        .into(),
        PieceStaged(board, piece)
            if cut_ids.convert_id(piece.origin_id, state.snapshots().cuts()).is_err() =>
        {
            drop_staged_snapshot(BoardId(board))
        }
        PieceStaged(board, piece) => SnapshotEvent::PieceStaged(
            BoardId(board),
            convert_piece(piece, state.snapshots().cuts(), cut_ids)?,
        )
        .into(),
        SnapshotsDropped { staged, retained } => {
            SnapshotEvent::Dropped { staged: staged.into(), retained: retained.into() }.into()
        }
        FoundStale(cut) => ReplacementEvent::FoundStale(cut.into()).into(),
        RepairsScheduled(deadlines) => RepairEvent::Scheduled(
            deadlines
                .into_iter()
                .map(|((board, item), deadline_s)| ((BoardId(board), item), deadline_s))
                .collect(),
        )
        .into(),
        MilestoneSet { wall_s } => RetentionEvent::CheckpointSet { wall_s }.into(),
        NoticeLearned(signed) => NoticeEvent::Learned(signed.into()).into(),
        NeighborsLearned(boards) => RelayEvent::NeighborsLearned(boards.map(BoardSet::from)).into(),
        JoinRequested { request, wall_s } => {
            RelayEvent::JoinRequested { request: request.into(), wall_s }.into()
        }
        NeighborhoodExpired { wall_s } => RelayEvent::NeighborhoodExpired { wall_s }.into(),
        Adopted(dots) => CustodyEvent::Pinned(dots.0).into(),
        Met { peer, is_archive, wall_s } => {
            FreshnessEvent::Met { peer: DeviceId(peer), is_archive, wall_s }.into()
        }
        Recovered(dots) => CustodyEvent::Recovered(dots.into_iter().map(Dot::from).collect()).into(),
        FloorRaised(cut) => RetentionEvent::ExpiryLearned(cut.into()).into(),
        CoalescedEntriesApplied(step, entries) => {
            let entries =
                Vec::from_iter(entries.into_iter().map(|(stamp, body)| (Stamp::from_bits(stamp), body)));
            let transfer = convert_step(step, list_changed_boards(&entries));
            return Ok(std::iter::once(UpgradeEvent::EntriesCoalesced(entries).into())
                .chain(transfer)
                .collect());
        }
        CoalescedStepApplied(step, differences) => {
            let content = differences.into_iter().map(|(board, bytes)| (BoardId(board), bytes)).collect();
            return Ok(convert_step(step, content).into());
        }
        BoardsSaved(boards) => PersistenceEvent::BoardsSaved(boards.into()).into(),
    }])
}

pub(super) fn convert_board(stored: store3::SavedBoard) -> Result<SavedBoard, StoreError> {
    Ok(SavedBoard { heads: stored.heads.0, slots: convert_slots(&stored.slots)? })
}

fn convert_slots(bytes: &[u8]) -> Result<BoardState, StoreError> {
    BoardState::from_bytes(bytes).map_err(describe_damage)
}

/// An empty difference for each board that `entries` touch.
fn list_changed_boards(entries: &[(Stamp, Bytes)]) -> Difference {
    let slices = entries
        .iter()
        .flat_map(|(stamp, body)| EntryRef { dot: Dot::default(), stamp: *stamp, body }.slices());
    BoardSet::from_iter(slices.map(|(board, _)| board)).iter().map(|board| (board, Bytes::new())).collect()
}

/// The events that stage a coalesced step as a complete state transfer, and apply it.
fn convert_step(stored: store3::CoalescedStep, difference: Difference) -> [Event; 2] {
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
    [TransferEvent::Started(transfer.into()), TransferEvent::Applied(Default::default())].map(Event::from)
}

fn convert_snapshot_cut(stored: store3::Origin, applied_write_offs: &DotSet) -> SnapshotCut {
    let write_offs = applied_write_offs.intersection(&stored.cut.0);
    SnapshotCut {
        cut: stored.cut.into(),
        stamp: Stamp::from_bits(stored.stamp),
        write_offs,
        dependencies: DotSet::new(),
    }
}

fn convert_snapshots(
    stored: store3::Snapshots,
    image: &mut StateImage,
    cut_ids: &mut SnapshotCutIds,
) -> Result<(), StoreError> {
    for (stored_id, origin) in stored.origins {
        cut_ids.insert_snapshot_cut(
            stored_id,
            convert_snapshot_cut(origin, &image.applied_write_offs),
            &mut image.snapshot_cuts,
        );
    }
    for (board, pieces) in stored.staged {
        let pieces = pieces.into_iter().map(|piece| convert_piece(piece, &image.snapshot_cuts, cut_ids));
        image.staged.insert(BoardId(board), pieces.collect::<Result<_, _>>()?);
    }
    for (board, piece) in stored.retained {
        image.retained.insert(BoardId(board), convert_piece(piece, &image.snapshot_cuts, cut_ids)?);
    }
    Ok(())
}

fn convert_piece(
    stored: store3::Piece,
    cuts: &OrdMap<u64, SnapshotCut>,
    cut_ids: &mut SnapshotCutIds,
) -> Result<Piece, StoreError> {
    Ok(Piece {
        cut_id: cut_ids.convert_id(stored.origin_id, cuts)?,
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
        let clock = Clock { latest: Stamp::from_bits(stored.clock.latest) };
        let cursor = Cursor { change_count: stored.cursor.change_count, digest: stored.cursor.digest };
        Self::new(clock, cursor, [stored.foreign_bytes, stored.custody_bytes], stored.repair_count)
    }
}

impl From<store3::KnownCut> for KnownCut {
    fn from(stored: store3::KnownCut) -> Self {
        Self { cut: stored.cut.into(), summary: stored.summary.map(HeadSummary::from) }
    }
}

impl From<store3::HeadSummary> for HeadSummary {
    fn from(stored: store3::HeadSummary) -> Self {
        Self { dominated: stored.dominated.0, heads: stored.heads.0, stamp: Stamp::from_bits(stored.stamp) }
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
        neighborhood.demands = crate::state::Demands::from_released(
            [stored.current, stored.previous].map(|sets| sets.map(BoardSet::from)),
        );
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
            version: Stamp::from_bits(stored.version),
            boards: boards.clone(),
            hop_count: stored.hop_count,
            snapshot_boards: boards,
            joining_boards: BoardSet::default(),
            wait_s: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_gets_whichever_origin_remains_of_two_with_one_stored_id() {
        let dots = DotSet::from_prefixes([Dot::new(WriterId(1 << 56), 3)]);
        let learned = SnapshotCut {
            cut: Cut::find_within(dots.clone()),
            stamp: Stamp::from_bits(7),
            write_offs: DotSet::new(),
            dependencies: DotSet::new(),
        };
        let (stored_id, left) =
            (compute_stored_id(&learned), SnapshotCut { dependencies: dots, ..learned.clone() });
        let mut cut_ids = SnapshotCutIds::new(compute_stored_id);
        for snapshot_cut in [left.clone(), learned, left] {
            let id = snapshot_cut.compute_id();
            assert_eq!(cut_ids.convert_id(stored_id, &OrdMap::unit(id, snapshot_cut)), Ok(id));
        }
        assert!(cut_ids.convert_id(stored_id, &OrdMap::new()).is_err());
    }
}
