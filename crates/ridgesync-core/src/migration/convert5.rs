//! The present value for each stored value of formats 4 and 5.

use super::labels::{ReleasedLabels, apply_label};
use super::origin_ids::OriginIds;
use super::unverified_boards::convert_marks;
use super::{check_installed_boards, drop_staged_snapshot, store5};
use crate::clock::Clock;
use crate::items::BoardState;
use crate::state::board_mirror::{Flags, Record, Summary};
use crate::state::{
    AddedState, Age, BoardSource, Counters, Defect, Event, HeadSummary, JoinRequest, KnownCut, Neighborhood,
    Origin, Piece, Report, Snapshots, State, StateTransfer, StoredReport,
};
use crate::store::{StoreError, describe_damage};
use crate::{Notice, SignedNotice, Stamp};

pub(super) fn convert_state(
    stored: store5::State,
    added: store5::AddedState,
    origin_ids: &mut OriginIds,
) -> Result<State, StoreError> {
    Ok(State {
        device: stored.device,
        is_archive: stored.is_archive,
        visible: stored.visible,
        archived: stored.archived,
        whole: stored.whole,
        coverage: stored.coverage,
        known_cuts: stored.known_cuts.into_iter().map(KnownCut::from).collect(),
        dependencies: stored.dependencies,
        own_dependencies: stored.own_dependencies,
        unforwarded: stored.unforwarded,
        pinned_dots: stored.pinned_dots,
        upstream_dots: stored.upstream_dots,
        active: stored.active,
        joining: stored.joining,
        hidden: stored.hidden,
        snapshots: convert_snapshots(stored.snapshots, origin_ids)?,
        transfer: stored.transfer.map(|transfer| StateTransfer::from(transfer).into()),
        lost_transfer_count: stored.lost_transfer_count,
        ages: stored.ages.into_iter().map(|(age, cut)| (age.into(), cut)).collect(),
        known_dots: stored.known_dots,
        replacements: convert_marks(stored.written_off, stored.stale_until, added.unverified),
        applied_write_offs: stored.applied_write_offs,
        unverified_write_offs: stored.unverified_write_offs,
        repair_deadlines: stored.repair_deadlines,
        retention_checkpoints: stored.retention_checkpoints,
        expired: stored.expired,
        relay_floor: stored.relay_floor,
        archive_expired: stored.archive_expired,
        names: stored.names,
        directory: stored.directory,
        unshared_boards: stored.unshared_boards,
        reports: (stored.reports.into_iter())
            .map(|(device, report)| (device, StoredReport::from(report)))
            .collect(),
        notices: (stored.notices.into_iter())
            .map(|(notice, signed)| (Notice::from(notice), SignedNotice::from(signed)))
            .collect(),
        neighborhood: stored.neighborhood.into(),
        lag: stored.lag,
        meetings: stored.meetings,
        counters: stored.counters.into(),
        added: AddedState {
            unlisted_transactions: Default::default(),
            saved_format: added.saved_format,
            trimmed_cut: Default::default(),
            refill_arrivals_s: added.refill_arrivals_s,
            unindexed_requests: Default::default(),
            released_labels: ReleasedLabels::new(stored.labels, added.first_names, stored.closing_boards),
            copy_holders: added.copy_holders,
            has_counted_foreign_bytes: added.has_counted_foreign_bytes,
            join_request_version: Stamp(added.join_request_version),
            cut_before_lowering: added.cut_before_lowering,
            foreign_writes: added.foreign_writes,
            recovered_transactions: added.recovered_transactions,
            archived_bounds: Default::default(),
            retention_clock: added.retention_clock,
            lag_cut: added.lag_cut,
        },
        ..State::default()
    })
}

/// The event to apply to `state` in place of `stored`, if any.
pub(super) fn convert_event(
    stored: store5::Event,
    state: &mut State,
    origin_ids: &mut OriginIds,
) -> Result<Option<Event>, StoreError> {
    use store5::Event::*;
    Ok(Some(match stored {
        Stored(dots) => Event::Stored(dots),
        Covered(scope, dots) => Event::Covered(scope, dots),
        CutLearned(known) => Event::CutLearned(known.into()),
        Archived(dots) => Event::Archived(dots),
        Committed(dot) => Event::Committed(dot),
        Forwarded(dot) => Event::Forwarded(dot),
        Advanced(dots) => Event::Advanced(dots, None),
        Installed { boards, added } => {
            Event::Installed { boards: check_installed_boards(boards, state)?, added }
        }
        BoardsCreated(boards) => Event::BoardsCreated(boards),
        BoardsNamed(names) => Event::BoardsNamed(names),
        ReplicaSetChanged { join, leave } => {
            let leaving = &mut state.added.released_labels.leaving_boards;
            *leaving = leaving.difference(&join).difference(&leave);
            Event::ReplicaSetChanged { join, leave }
        }
        OriginLearned(origin) => Event::OriginLearned(origin.into()),
        PieceStaged(board, piece) if origin_ids.convert_id(piece.origin_id, &state.snapshots).is_err() => {
            drop_staged_snapshot(board)
        }
        PieceStaged(board, piece) => {
            Event::PieceStaged(board, convert_piece(piece, &state.snapshots, origin_ids)?)
        }
        SnapshotsDropped { staged, retained } => Event::SnapshotsDropped { staged, retained },
        FoundStale(cut) => Event::FoundStale(cut),
        RepairsScheduled(deadlines) => Event::RepairsScheduled(deadlines),
        RetentionCheckpointSet { wall_s } => Event::RetentionCheckpointSet { wall_s },
        NoticeLearned(signed) => Event::NoticeLearned(signed.into()),
        NeighborsLearned(boards) => Event::NeighborsLearned(boards),
        JoinRequested { request, wall_s } => Event::JoinRequested { request: request.into(), wall_s },
        NeighborhoodExpired { wall_s } => Event::NeighborhoodExpired { wall_s },
        Pinned(dots) => Event::Pinned(dots),
        Met { peer, is_archive, wall_s } => Event::Met { peer, is_archive, wall_s },
        Recovered(dots) => Event::Recovered(dots),
        ExpiryLearned(cut) => Event::ExpiryLearned(cut),
        ArchiveHopCountLearned(hop_count) => Event::ArchiveHopCountLearned(hop_count),
        TransferStarted(transfer) => Event::TransferStarted(Box::new((*transfer).into())),
        TransferExtended(difference, next) => Event::TransferExtended(difference, next),
        TransferApplied => Event::TransferApplied(Default::default()),
        TransferDropped => Event::TransferDropped,
        AgeLearned(age, cut) => Event::AgeLearned(age.into(), cut),
        DotsLearned(dots) => Event::DotsLearned(dots),
        RefillRequested(device, request) => Event::RefillRequested(device, request),
        BoardsSaved(boards) => Event::BoardsSaved(boards),
        BoardLabeled(board, label) => {
            apply_label(state, board, label);
            return Ok(None);
        }
        BoardClosing(board) => {
            let leaving = &mut state.added.released_labels.leaving_boards;
            *leaving = leaving.union(&[board].into_iter().collect());
            return Ok(None);
        }
        ReportStored(device, report) => {
            Event::ReportStored(device, report.map(|report| Box::new((*report).into())))
        }
        BoardsRebuilt => Event::Installed {
            boards: state.active.iter().map(|board| (board, BoardSource::Log)).collect(),
            added: Default::default(),
        },
        TableExtended(extension) => Event::TableExtended(extension),
        BoardsHidden(boards) => Event::BoardsHidden(boards),
        GatewayBoardsChanged { join, leave } => Event::GatewayBoardsChanged { join, leave },
        StoredUpstream(dots) => Event::StoredUpstream(dots),
        StoreUpgraded => Event::UpgradedToFormat5,
        BoardsRestored(boards) => Event::BoardsRestored(boards),
        EntriesDropped(dots) => Event::EntriesDropped(dots),
        RefillRequestDated(device, wall_s) => Event::RefillRequestDated(device, wall_s),
        JoinsDated { .. } | JoinsConfirmed(_) => return Ok(None),
        StagedUnverified(boards) => Event::DefectStaged(Defect::Unverified, boards),
        VisibleCutLowered(cut) => Event::VisibleCutLowered(cut),
        CopiesAssigned(device, dots) => Event::CopiesAssigned(device, dots),
        NamesShared(boards) => Event::NamesShared(boards),
        TransferUnverified | RefillingTabletLearned(_) => return Ok(None),
        CopyHolderRemoved(device) => Event::CopyHolderRemoved(device),
        RequestsReturned(_)
        | RequestsChecked(_)
        | VersionsOverwritten(_)
        | OverwritesChecked
        | RetriesMarked(_)
        | RetryMarkersSearched => return Ok(None),
        ForeignWritesLearned(writes) => Event::ForeignWritesLearned(writes),
        FutureAgesRemoved { wall_s } => Event::FutureAgesRemoved { wall_s },
        TransactionsRecovered(dots) => Event::TransactionsRecovered(dots),
        RepairedCutLearned(_) => return Ok(None),
        ArchiveTimeLearned { time_s, wall_s } => Event::ArchiveTimeLearned { time_s, wall_s },
    }))
}

/// The board mirror's record to apply to `state` in place of the stored `bytes`, if any. Its decoder converts the ids of origins.
pub(crate) fn convert_board_mirror_record<'a>(
    bytes: &'a [u8],
    state: &mut State,
) -> Result<Option<Record<'a>>, StoreError> {
    use store5::BoardMirrorRecord::*;
    let released = &mut state.added.released_labels;
    Ok(Some(match postcard::from_bytes(bytes).map_err(describe_damage)? {
        End { device, dependencies, unforwarded, counters, content_hash } => Record::End(Box::new(Summary {
            saved_format: 5,
            device,
            dependencies,
            unforwarded,
            counters: counters.into(),
            content_hash,
        })),
        Dots(index, ranges) => Record::Dots(index, ranges),
        LoweredDots(dots) => Record::LoweredDots(dots),
        Heads(board, heads) => Record::Heads(board, heads),
        Slot(board, bytes) => Record::Slot(board, bytes),
        Origin(id, parts) => Record::Origin(id, Box::new((parts.0.into(), parts.1))),
        Retained(board, piece) => {
            Record::Retained(board, piece.map(|piece| Piece::try_from(*piece)).transpose()?.map(Box::new))
        }
        Name(board, name) => Record::Name(board, name),
        FirstName(board, name) => {
            released.first_names = released.first_names.alter(|_| name, board);
            return Ok(None);
        }
        Label(board, label) => {
            released.set_label(board, label);
            return Ok(None);
        }
        Notice(signed) => Record::Notice(signed.into()),
        Flags(flags) => {
            released.leaving_boards = flags.board_sets[1].clone();
            Record::Flags(Box::new((*flags).into()))
        }
    }))
}

fn convert_snapshots(stored: store5::Snapshots, origin_ids: &mut OriginIds) -> Result<Snapshots, StoreError> {
    let mut snapshots = Snapshots::default();
    for (stored_id, origin) in stored.origins {
        origin_ids.insert_origin(stored_id, origin.into(), &mut snapshots);
    }
    for (board, pieces) in stored.staged {
        let pieces = pieces.into_iter().map(|piece| convert_piece(piece, &snapshots, origin_ids));
        let pieces = pieces.collect::<Result<_, _>>()?;
        snapshots.staged.insert(board, pieces);
    }
    for (board, piece) in stored.retained {
        let piece = convert_piece(piece, &snapshots, origin_ids)?;
        snapshots.retained.insert(board, piece);
    }
    Ok(snapshots)
}

fn convert_piece(
    stored: store5::Piece,
    snapshots: &Snapshots,
    origin_ids: &mut OriginIds,
) -> Result<Piece, StoreError> {
    Ok(Piece { origin_id: origin_ids.convert_id(stored.origin_id, snapshots)?, ..stored.try_into()? })
}

pub(super) fn compute_stored_id(origin: &Origin) -> u64 {
    let stored = store5::Origin {
        cut: Default::default(),
        stamp: origin.stamp.0,
        write_offs: origin.write_offs.clone(),
        dependencies: origin.dependencies.clone(),
    };
    crate::serialization::compute_hash(&(origin.cut.compute_hash(), stored))
}

impl From<store5::Origin> for Origin {
    fn from(stored: store5::Origin) -> Self {
        let store5::Origin { cut, stamp, write_offs, dependencies } = stored;
        Self { cut, stamp: Stamp(stamp), write_offs, dependencies }
    }
}

impl TryFrom<store5::Piece> for Piece {
    type Error = StoreError;

    fn try_from(stored: store5::Piece) -> Result<Self, StoreError> {
        let store5::Piece { origin_id, heads, start, end, slots } = stored;
        let slots = BoardState::from_saved_bytes(&slots).map_err(describe_damage)?;
        Ok(Self { origin_id, heads, start, end, slots })
    }
}

impl From<store5::Counters> for Counters {
    fn from(stored: store5::Counters) -> Self {
        Self {
            clock: Clock { latest: Stamp::from_bits(stored.clock.latest) },
            cursor: stored.cursor,
            foreign_bytes: stored.foreign_bytes,
            custody_bytes: stored.custody_bytes,
            repair_count: stored.repair_count,
        }
    }
}

impl From<store5::KnownCut> for KnownCut {
    fn from(stored: store5::KnownCut) -> Self {
        Self { cut: stored.cut, summary: stored.summary.map(HeadSummary::from) }
    }
}

impl From<store5::HeadSummary> for HeadSummary {
    fn from(stored: store5::HeadSummary) -> Self {
        Self { dominated: stored.dominated, heads: stored.heads, stamp: Stamp(stored.stamp) }
    }
}

impl From<store5::StateTransfer> for StateTransfer {
    fn from(stored: store5::StateTransfer) -> Self {
        Self {
            base: stored.base,
            archived: stored.archived,
            cut: stored.cut,
            scope: stored.scope,
            summary: stored.summary.into(),
            write_off_digest: stored.write_off_digest,
            age: stored.age.map(Age::from),
            entry_count: stored.entry_count,
            difference: stored.difference,
            next: stored.next,
            ..Self::default()
        }
    }
}

impl From<store5::Age> for Age {
    fn from(stored: store5::Age) -> Self {
        Self {
            archive: stored.archive,
            run: Default::default(),
            time_s: stored.time_s,
            entry_count: stored.entry_count,
        }
    }
}

impl From<store5::StoredReport> for StoredReport {
    fn from(stored: store5::StoredReport) -> Self {
        let store5::Report { device, contact_s, path, age, profile_hash } = stored.report;
        Self {
            report: Report { device, contact_s, path, age: age.map(Age::from), profile_hash },
            profile: stored.profile,
            is_delivered: stored.is_delivered,
            archived_profile_hash: stored.archived_profile_hash,
        }
    }
}

impl From<store5::Neighborhood> for Neighborhood {
    fn from(stored: store5::Neighborhood) -> Self {
        let mut neighborhood = Self::default();
        neighborhood.current = stored.current;
        neighborhood.previous = stored.previous;
        neighborhood.period_start_s = stored.period_start_s;
        neighborhood.refill_requests = stored.refill_requests;
        for (device, (request, arrival_s)) in stored.requests {
            neighborhood.requests.insert(device, (request.into(), arrival_s));
        }
        neighborhood
    }
}

impl From<store5::JoinRequest> for JoinRequest {
    fn from(stored: store5::JoinRequest) -> Self {
        let store5::JoinRequest { device, version, boards, hop_count, snapshot_boards } = stored;
        Self { device, version: Stamp(version), boards, hop_count, snapshot_boards }
    }
}

impl From<store5::Flags> for Flags {
    fn from(stored: store5::Flags) -> Self {
        let [written_off, write_offs @ ..] = stored.write_offs;
        let [hidden, _, active, unshared] = stored.board_sets;
        let unverified =
            store5::Unverified { active, retained: stored.unverified_retained, ..Default::default() };
        let replacements = convert_marks(written_off, Default::default(), unverified);
        Self { write_offs, board_sets: [hidden, unshared], replacements }
    }
}
