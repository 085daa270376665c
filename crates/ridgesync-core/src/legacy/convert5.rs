//! The present value for each stored value of formats 4 and 5.

use imbl::OrdMap;

use super::convert7::convert_values;
use super::cut_ids::SnapshotCutIds;
use super::unverified_boards::convert_marks;
use super::{check_installed_boards, convert_role, drop_staged_snapshot, store5};
use crate::items::BoardState;
use crate::state::board_mirror::{Flags, Record, Summary};
use crate::state::{
    ArchiveTime, BoardSource, Counters, CustodyEvent, Defect, DirectoryEvent, Event, FreshnessEvent,
    HeadSummary, JoinRequest, KnownCut, LogEvent, Neighborhood, NoticeEvent, PersistenceEvent, Piece,
    RelayEvent, ReleasedLabels, RemoteEvent, RepairEvent, ReplacementEvent, ReplicaSetEvent, Report,
    RetentionEvent, SnapshotCut, SnapshotEvent, State, StateImage, StateTransfer, StoredReport,
    TransferEvent, UpgradeEvent, VisibilityEvent,
};
use crate::store::{StoreError, describe_damage};
use crate::types::clock::Clock;
use crate::{Notice, SignedNotice, Stamp};

pub(super) fn convert_state(
    stored: store5::State,
    added: store5::AddedState,
    cut_ids: &mut SnapshotCutIds,
) -> Result<State, StoreError> {
    let mut released_labels = ReleasedLabels {
        first_names: added.first_names,
        leaving_boards: stored.closing_boards,
        ..Default::default()
    };
    stored.labels.into_iter().for_each(|(board, label)| released_labels.set_label(board, label.into()));
    let mut image = StateImage {
        device: stored.device,
        role: convert_role(stored.is_archive, stored.own_dependencies.is_some()),
        visible: stored.visible,
        archived: stored.archived,
        whole: stored.whole,
        coverage: stored.coverage.into(),
        known_cuts: stored.known_cuts.into_iter().map(KnownCut::from).collect(),
        dependencies: stored.dependencies,
        own_dependencies: stored.own_dependencies,
        unforwarded: stored.unforwarded,
        pinned_dots: stored.pinned_dots,
        upstream_dots: stored.upstream_dots,
        active: stored.active,
        joining: stored.joining,
        hidden: stored.hidden,
        transfer: stored.transfer.map(|transfer| StateTransfer::from(transfer).into()),
        lost_transfer_count: stored.lost_transfer_count,
        archive_times: stored
            .ages
            .into_iter()
            .map(|(archive_time, cut)| (archive_time.into(), cut))
            .collect(),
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
        lag: stored.lag.into(),
        meetings: stored.meetings,
        counters: stored.counters.into(),
        saved_format: added.saved_format,
        refill_arrivals_s: added.refill_arrivals_s,
        released_labels,
        copy_holders: added.copy_holders.into(),
        has_counted_foreign_bytes: added.has_counted_foreign_bytes,
        join_request_version: Stamp::from_bits(added.join_request_version),
        cut_before_lowering: added.cut_before_lowering,
        foreign_writes: added.foreign_writes.into(),
        repaired_cuts: added.repaired_cuts.into(),
        recovered_transactions: added.recovered_transactions,
        retention_clock: added.retention_clock.into(),
        lag_cut: added.lag_cut,
        ..StateImage::default()
    };
    convert_snapshots(stored.snapshots, &mut image, cut_ids)?;
    Ok(image.into())
}

/// Appends to `events` those to apply to `state` in place of `stored`.
pub(super) fn convert_event(
    stored: store5::Event,
    state: &State,
    cut_ids: &mut SnapshotCutIds,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    use store5::Event::*;
    let event = match stored {
        Stored(dots) => LogEvent::Stored(dots).into(),
        Covered(scope, dots) => LogEvent::Covered(scope, dots).into(),
        CutLearned(known) => RemoteEvent::CutLearned(known.into()).into(),
        Archived(dots) => CustodyEvent::Archived(dots).into(),
        Committed(dot) => VisibilityEvent::Committed(dot).into(),
        Forwarded(dot) => CustodyEvent::Forwarded(dot).into(),
        Advanced(dots) => VisibilityEvent::Advanced(dots, None).into(),
        Installed { boards, added } => {
            VisibilityEvent::Installed { boards: check_installed_boards(boards, state)?, added }.into()
        }
        BoardsCreated(boards) => VisibilityEvent::BoardsCreated(boards).into(),
        BoardsNamed(names) => DirectoryEvent::BoardsNamed(names).into(),
        ReplicaSetChanged { join, leave } => {
            events.push(UpgradeEvent::LeavingChanged(join.union(&leave), false).into());
            ReplicaSetEvent::Changed { join, leave }.into()
        }
        OriginLearned(snapshot_cut) => SnapshotEvent::CutLearned(snapshot_cut.into()).into(),
        PieceStaged(board, piece)
            if cut_ids.convert_id(piece.origin_id, state.snapshots().cuts()).is_err() =>
        {
            drop_staged_snapshot(board)
        }
        PieceStaged(board, piece) => {
            SnapshotEvent::PieceStaged(board, convert_piece(piece, state.snapshots().cuts(), cut_ids)?).into()
        }
        SnapshotsDropped { staged, retained } => SnapshotEvent::Dropped { staged, retained }.into(),
        FoundStale(cut) => ReplacementEvent::FoundStale(cut).into(),
        RepairsScheduled(deadlines) => RepairEvent::Scheduled(deadlines).into(),
        RetentionCheckpointSet { wall_s } => RetentionEvent::CheckpointSet { wall_s }.into(),
        NoticeLearned(signed) => NoticeEvent::Learned(signed.into()).into(),
        NeighborsLearned(boards) => RelayEvent::NeighborsLearned(boards).into(),
        JoinRequested { request, wall_s } => {
            RelayEvent::JoinRequested { request: request.into(), wall_s }.into()
        }
        NeighborhoodExpired { wall_s } => RelayEvent::NeighborhoodExpired { wall_s }.into(),
        Pinned(dots) => CustodyEvent::Pinned(dots).into(),
        Met { peer, is_archive, wall_s } => FreshnessEvent::Met { peer, is_archive, wall_s }.into(),
        Recovered(dots) => CustodyEvent::Recovered(dots).into(),
        ExpiryLearned(cut) => RetentionEvent::ExpiryLearned(cut).into(),
        ArchiveHopCountLearned(hop_count) => FreshnessEvent::ArchiveHopCountLearned(hop_count).into(),
        TransferStarted(transfer) => TransferEvent::Started(Box::new((*transfer).into())).into(),
        TransferExtended(difference, next) => {
            TransferEvent::Extended(difference, next.map(Into::into)).into()
        }
        TransferApplied => TransferEvent::Applied(Default::default()).into(),
        TransferDropped => TransferEvent::Dropped.into(),
        AgeLearned(archive_time, cut) => FreshnessEvent::ArchiveTimeLearned(archive_time.into(), cut).into(),
        DotsLearned(dots) => RemoteEvent::DotsLearned(dots).into(),
        RefillRequested(device, request) => RelayEvent::RefillRequested(device, request.into()).into(),
        BoardsSaved(boards) => PersistenceEvent::BoardsSaved(boards).into(),
        BoardLabeled(board, label) => UpgradeEvent::BoardLabeled(board, label.into()).into(),
        BoardClosing(board) => UpgradeEvent::LeavingChanged([board].into_iter().collect(), true).into(),
        ReportStored(device, report) => {
            FreshnessEvent::ReportStored(device, report.map(|report| Box::new((*report).into()))).into()
        }
        BoardsRebuilt => VisibilityEvent::Installed {
            boards: state.active().iter().map(|board| (board, BoardSource::Log)).collect(),
            added: Default::default(),
        }
        .into(),
        TableExtended(extension) => PersistenceEvent::TableExtended(extension).into(),
        BoardsHidden(boards) => ReplicaSetEvent::BoardsHidden(boards).into(),
        GatewayBoardsChanged { join, leave } => ReplicaSetEvent::GatewayBoardsChanged { join, leave }.into(),
        StoredUpstream(dots) => CustodyEvent::StoredUpstream(dots).into(),
        StoreUpgraded => UpgradeEvent::ToFormat5.into(),
        BoardsRestored(boards) => VisibilityEvent::BoardsRestored(boards).into(),
        EntriesDropped(dots) => LogEvent::Dropped(dots).into(),
        RefillRequestDated(device, wall_s) => RelayEvent::RefillRequestDated(device, wall_s).into(),
        JoinsDated { .. } | JoinsConfirmed(_) => return Ok(()),
        StagedUnverified(boards) => ReplacementEvent::DefectStaged(Defect::Unverified, boards).into(),
        VisibleCutLowered(cut) => VisibilityEvent::CutLowered(cut).into(),
        CopiesAssigned(device, dots) => CustodyEvent::CopiesAssigned(device, dots).into(),
        NamesShared(boards) => DirectoryEvent::NamesShared(boards).into(),
        TransferUnverified | RefillingTabletLearned(_) => return Ok(()),
        CopyHolderRemoved(device) => CustodyEvent::CopyHolderRemoved(device).into(),
        RequestsReturned(_)
        | RequestsChecked(_)
        | VersionsOverwritten(_)
        | OverwritesChecked
        | RetriesMarked(_)
        | RetryMarkersSearched => return Ok(()),
        ForeignWritesLearned(writes) => RemoteEvent::ForeignWritesLearned(writes.into()).into(),
        FutureAgesRemoved { wall_s } => FreshnessEvent::FutureTimesRemoved { wall_s }.into(),
        TransactionsRecovered(dots) => VisibilityEvent::TransactionsRecovered(dots).into(),
        RepairedCutLearned(cut) => UpgradeEvent::RepairedCutLearned(cut).into(),
        ArchiveTimeLearned { time_s, wall_s } => {
            RetentionEvent::ArchiveClockLearned { time_s, wall_s }.into()
        }
    };
    events.push(event);
    Ok(())
}

/// The board mirror's record to apply in place of the stored `bytes`, if any. Its decoder converts the ids of snapshot cuts.
pub(super) fn convert_board_mirror_record<'a>(
    bytes: &'a [u8],
    released: &mut ReleasedLabels,
) -> Result<Option<Record<'a>>, StoreError> {
    use store5::BoardMirrorRecord::*;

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
        Origin(id, parts) => Record::SnapshotCut(id, Box::new((parts.0.into(), parts.1))),
        Retained(board, piece) => {
            Record::Retained(board, piece.map(|piece| Piece::try_from(*piece)).transpose()?.map(Box::new))
        }
        Name(board, name) => Record::Name(board, name),
        FirstName(board, name) => {
            released.first_names = released.first_names.alter(|_| name, board);
            return Ok(None);
        }
        Label(board, label) => {
            released.set_label(board, label.map(Into::into).unwrap_or_default());
            return Ok(None);
        }
        Notice(signed) => Record::Notice(signed.into()),
        Flags(flags) => {
            released.leaving_boards = flags.board_sets[1].clone();
            Record::Flags(Box::new((*flags).into()))
        }
    }))
}

fn convert_snapshots(
    stored: store5::Snapshots,
    image: &mut StateImage,
    cut_ids: &mut SnapshotCutIds,
) -> Result<(), StoreError> {
    for (stored_id, origin) in stored.origins {
        cut_ids.insert_snapshot_cut(stored_id, origin.into(), &mut image.snapshot_cuts);
    }
    for (board, pieces) in stored.staged {
        let pieces = pieces.into_iter().map(|piece| convert_piece(piece, &image.snapshot_cuts, cut_ids));
        image.staged.insert(board, pieces.collect::<Result<_, _>>()?);
    }
    for (board, piece) in stored.retained {
        image.retained.insert(board, convert_piece(piece, &image.snapshot_cuts, cut_ids)?);
    }
    Ok(())
}

fn convert_piece(
    stored: store5::Piece,
    cuts: &OrdMap<u64, SnapshotCut>,
    cut_ids: &mut SnapshotCutIds,
) -> Result<Piece, StoreError> {
    Ok(Piece { cut_id: cut_ids.convert_id(stored.origin_id, cuts)?, ..stored.try_into()? })
}

pub(super) fn compute_stored_id(snapshot_cut: &SnapshotCut) -> u64 {
    let stored = store5::Origin {
        cut: Default::default(),
        stamp: snapshot_cut.stamp.to_bits(),
        write_offs: snapshot_cut.write_offs.clone(),
        dependencies: snapshot_cut.dependencies.clone(),
    };
    crate::types::serialization::compute_hash(&(snapshot_cut.cut.compute_hash(), stored))
}

impl From<store5::Origin> for SnapshotCut {
    fn from(stored: store5::Origin) -> Self {
        let store5::Origin { cut, stamp, write_offs, dependencies } = stored;
        Self { cut, stamp: Stamp::from_bits(stamp), write_offs, dependencies }
    }
}

impl TryFrom<store5::Piece> for Piece {
    type Error = StoreError;

    fn try_from(stored: store5::Piece) -> Result<Self, StoreError> {
        let store5::Piece { origin_id: cut_id, heads, start, end, slots } = stored;
        let slots = BoardState::from_saved_bytes(&slots).map_err(describe_damage)?;
        Ok(Self { cut_id, heads, start, end, slots })
    }
}

impl From<store5::Counters> for Counters {
    fn from(stored: store5::Counters) -> Self {
        let clock = Clock { latest: Stamp::from_bits(stored.clock.latest) };
        Self::new(clock, stored.cursor, [stored.foreign_bytes, stored.custody_bytes], stored.repair_count)
    }
}

impl From<store5::KnownCut> for KnownCut {
    fn from(stored: store5::KnownCut) -> Self {
        Self { cut: stored.cut, summary: stored.summary.map(HeadSummary::from) }
    }
}

impl From<store5::HeadSummary> for HeadSummary {
    fn from(stored: store5::HeadSummary) -> Self {
        Self { dominated: stored.dominated, heads: stored.heads, stamp: Stamp::from_bits(stored.stamp) }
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
            archive_time: stored.age.map(ArchiveTime::from),
            entry_count: stored.entry_count,
            difference: stored.difference,
            next: stored.next.map(Into::into),
            ..Self::default()
        }
    }
}

impl From<store5::Age> for ArchiveTime {
    fn from(stored: store5::Age) -> Self {
        Self {
            disconnected_s: 0,
            archive: stored.archive,
            run: Default::default(),
            time_s: stored.time_s,
            entry_count: stored.entry_count,
        }
    }
}

impl From<store5::StoredReport> for StoredReport {
    fn from(stored: store5::StoredReport) -> Self {
        let store5::Report { device, contact_s, path, age: archive_time, profile_hash } = stored.report;
        Self {
            report: Report {
                last_commit: None,
                grant_hash: 0,
                device,
                contact_s,
                path,
                archive_time: archive_time.map(ArchiveTime::from),
                profile_hash,
            },
            profile: stored.profile.map(Into::into),
            is_delivered: stored.is_delivered,
            archived_profile_hash: stored.archived_profile_hash,
        }
    }
}

impl From<store5::Neighborhood> for Neighborhood {
    fn from(stored: store5::Neighborhood) -> Self {
        let mut neighborhood = Self::default();
        neighborhood.demands = crate::state::Demands::from_released([stored.current, stored.previous]);
        neighborhood.period_start_s = stored.period_start_s;
        neighborhood.refill_requests = convert_values(stored.refill_requests);
        for (device, (request, arrival_s)) in stored.requests {
            neighborhood.requests.insert(device, (request.into(), arrival_s));
        }
        neighborhood
    }
}

impl From<store5::JoinRequest> for JoinRequest {
    fn from(stored: store5::JoinRequest) -> Self {
        let store5::JoinRequest { device, version, boards, hop_count, snapshot_boards } = stored;
        Self {
            device,
            version: Stamp::from_bits(version),
            boards,
            hop_count,
            snapshot_boards,
            joining_boards: Default::default(),
            wait_s: 0,
        }
    }
}

impl From<store5::Flags> for Flags {
    fn from(stored: store5::Flags) -> Self {
        let [written_off, write_offs @ ..] = stored.write_offs;
        let [hidden, _, active, unshared] = stored.board_sets;
        let unverified =
            store5::Unverified { active, retained: stored.unverified_retained, ..Default::default() };
        let replacements = convert_marks(written_off, Default::default(), unverified);
        Self { write_offs, board_sets: [hidden, unshared], replacements, detached: Default::default() }
    }
}
