//! The present events for each event in a journal of format 6 or 7.

use super::snapshots::convert_piece;
use super::{SnapshotCutIds, convert_box, convert_values, store7};
use crate::state::{
    CustodyEvent, DirectoryEvent, Event, FreshnessEvent, LogEvent, NoticeEvent, PersistenceEvent, RelayEvent,
    RemoteEvent, RepairEvent, ReplacementEvent, ReplicaSetEvent, RetentionEvent, SnapshotEvent, State,
    TransferEvent, UpgradeEvent, VisibilityEvent,
};
use crate::store::StoreError;

/// The events to apply to `state` in place of `stored`. They must leave the visible cut, the boards and the log's index as
/// `stored` did, since later events rely on those. An event that changed only a dropped cache needs none.
pub(super) fn convert_event<const FORMAT: u32>(
    stored: store7::Event<FORMAT>,
    state: &State,
    cut_ids: &mut SnapshotCutIds,
) -> Result<Vec<Event>, StoreError> {
    use store7::Event::*;
    let event = match stored {
        Log(event) => match event {
            store7::LogEvent::Stored(dots) => LogEvent::Stored(dots).into(),
            store7::LogEvent::Covered(scope, dots) => LogEvent::Covered(scope, dots).into(),
            store7::LogEvent::Removed(dots) => LogEvent::Removed(dots).into(),
            store7::LogEvent::Dropped(dots) => LogEvent::Dropped(dots).into(),
            store7::LogEvent::RequestsIndexed(dots) => LogEvent::RequestsIndexed(dots).into(),
        },
        Remote(event) => match event {
            store7::RemoteEvent::CutLearned(known) => RemoteEvent::CutLearned(known.into()).into(),
            store7::RemoteEvent::DotsLearned(dots) => RemoteEvent::DotsLearned(dots).into(),
            store7::RemoteEvent::ArchivedDotsRemoved => RemoteEvent::ArchivedDotsRemoved.into(),
            store7::RemoteEvent::ForeignWritesLearned(writes) => {
                RemoteEvent::ForeignWritesLearned(writes.into()).into()
            }
            store7::RemoteEvent::BoundsChanged { cut, change } => {
                RemoteEvent::BoundsChanged { cut, change: change.into() }.into()
            }
        },
        Visibility(event) => match event {
            store7::VisibilityEvent::Committed(dot) => VisibilityEvent::Committed(dot).into(),
            store7::VisibilityEvent::CommittedDetached(dot) => VisibilityEvent::CommittedDetached(dot).into(),
            store7::VisibilityEvent::Advanced(dots) => VisibilityEvent::Advanced(dots, None).into(),
            store7::VisibilityEvent::Installed { boards, added } => {
                VisibilityEvent::Installed { boards: convert_values(boards), added }.into()
            }
            store7::VisibilityEvent::BoardsCreated(boards) => VisibilityEvent::BoardsCreated(boards).into(),
            store7::VisibilityEvent::BoardsRestored(boards) => VisibilityEvent::BoardsRestored(boards).into(),
            store7::VisibilityEvent::SlotsRelabeled(relabelings) => {
                VisibilityEvent::SlotsRelabeled(convert_values(relabelings)).into()
            }
            store7::VisibilityEvent::CutLowered(cut) => VisibilityEvent::CutLowered(cut).into(),
            store7::VisibilityEvent::LostEntriesExcluded(cut) => {
                VisibilityEvent::LostEntriesExcluded(cut).into()
            }
            store7::VisibilityEvent::DependenciesAdded(dots) => {
                VisibilityEvent::DependenciesAdded(dots).into()
            }
            store7::VisibilityEvent::HeadsReplaced(dot) => VisibilityEvent::HeadsReplaced(dot).into(),
            store7::VisibilityEvent::HeadsAdded(dots) => VisibilityEvent::HeadsAdded(dots).into(),
            store7::VisibilityEvent::TransactionsRecovered(dots) => {
                VisibilityEvent::TransactionsRecovered(dots).into()
            }
            store7::VisibilityEvent::TransactionsUnlisted(gap) => {
                VisibilityEvent::TransactionsUnlisted(gap.into()).into()
            }
            store7::VisibilityEvent::TransactionsListed(dots) => {
                VisibilityEvent::TransactionsListed(dots).into()
            }
            store7::VisibilityEvent::ReplayedWithGaps => VisibilityEvent::ReplayedWithGaps.into(),
            store7::VisibilityEvent::CommittedRange(range) => VisibilityEvent::CommittedRange(range).into(),
            store7::VisibilityEvent::ForeignWritesRecovered(boards) => {
                VisibilityEvent::ForeignWritesRecovered(boards).into()
            }
            store7::VisibilityEvent::AdditionsSubtracted(copies) => {
                VisibilityEvent::AdditionsSubtracted(copies).into()
            }
        },
        ReplicaSet(event) => match event {
            store7::ReplicaSetEvent::Changed { join, leave } => {
                ReplicaSetEvent::Changed { join, leave }.into()
            }
            store7::ReplicaSetEvent::BoardsHidden(boards) => ReplicaSetEvent::BoardsHidden(boards).into(),
            store7::ReplicaSetEvent::GatewayBoardsChanged { join, leave } => {
                ReplicaSetEvent::GatewayBoardsChanged { join, leave }.into()
            }
            store7::ReplicaSetEvent::ClosingChanged(board, closing) => {
                ReplicaSetEvent::ClosingChanged(board, closing.into()).into()
            }
        },
        Custody(event) => match event {
            store7::CustodyEvent::Archived(dots) => CustodyEvent::Archived(dots).into(),
            store7::CustodyEvent::Forwarded(dot) => CustodyEvent::Forwarded(dot).into(),
            store7::CustodyEvent::Recovered(dots) => CustodyEvent::Recovered(dots).into(),
            store7::CustodyEvent::Reissued(dots) => CustodyEvent::Reissued(dots).into(),
            store7::CustodyEvent::Pinned(dots) => CustodyEvent::Pinned(dots).into(),
            store7::CustodyEvent::StoredUpstream(dots) => CustodyEvent::StoredUpstream(dots).into(),
            store7::CustodyEvent::CopiesAssigned(device, dots) => {
                CustodyEvent::CopiesAssigned(device, dots).into()
            }
            store7::CustodyEvent::CopyHolderRemoved(device) => CustodyEvent::CopyHolderRemoved(device).into(),
        },
        Snapshot(event) => match event {
            store7::SnapshotEvent::CutLearned(snapshot_cut) => {
                SnapshotEvent::CutLearned(snapshot_cut.into()).into()
            }
            store7::SnapshotEvent::PieceStaged(board, piece) => {
                SnapshotEvent::PieceStaged(board, convert_piece(piece, state.snapshots().cuts(), cut_ids)?)
                    .into()
            }
            store7::SnapshotEvent::Dropped { staged, retained } => {
                SnapshotEvent::Dropped { staged, retained }.into()
            }
            store7::SnapshotEvent::BasesRetained(snapshot_cut, pieces) => SnapshotEvent::BasesRetained(
                snapshot_cut.into(),
                pieces.into_iter().map(|(board, piece)| Ok((board, piece.try_into()?))).collect::<Result<
                    _,
                    StoreError,
                >>(
                )?,
            )
            .into(),
            store7::SnapshotEvent::Rejected(dots) => SnapshotEvent::Rejected(dots).into(),
        },
        Transfer(event) => match event {
            store7::TransferEvent::Started(transfer) => TransferEvent::Started(convert_box(transfer)).into(),
            store7::TransferEvent::Extended(difference, next) => {
                TransferEvent::Extended(difference, next.map(Into::into)).into()
            }
            store7::TransferEvent::Applied => TransferEvent::Applied(Default::default()).into(),
            store7::TransferEvent::Dropped => TransferEvent::Dropped.into(),
        },
        Replacement(event) => match event {
            store7::ReplacementEvent::FoundStale(cut) => ReplacementEvent::FoundStale(cut).into(),
            store7::ReplacementEvent::DefectFound(defect, boards) => {
                ReplacementEvent::DefectFound(defect.into(), boards).into()
            }
            store7::ReplacementEvent::DefectStaged(defect, boards) => {
                ReplacementEvent::DefectStaged(defect.into(), boards).into()
            }
            store7::ReplacementEvent::TranslationsAwaited(dots) => {
                ReplacementEvent::TranslationsAwaited(dots).into()
            }
        },
        Repair(event) => match event {
            store7::RepairEvent::Scheduled(deadlines) => RepairEvent::Scheduled(deadlines).into(),
            store7::RepairEvent::MoveCheckScheduled(scope) => {
                RepairEvent::MoveCheckScheduled(scope.map(Into::into)).into()
            }
        },
        Notice(event) => match event {
            store7::NoticeEvent::Learned(signed) => NoticeEvent::Learned(signed).into(),
            store7::NoticeEvent::DuplicatesLearned(notices) => NoticeEvent::DuplicatesLearned(notices).into(),
            store7::NoticeEvent::EmptyEntriesWrittenOff(dots) => {
                NoticeEvent::EmptyEntriesWrittenOff(dots).into()
            }
            store7::NoticeEvent::WriteOffsApplied { dots, reissued } => {
                NoticeEvent::WriteOffsApplied { dots, reissued }.into()
            }
            store7::NoticeEvent::UnverifiedReissued(dots) => NoticeEvent::UnverifiedReissued(dots).into(),
        },
        Retention(event) => match event {
            store7::RetentionEvent::CheckpointSet { wall_s } => {
                RetentionEvent::CheckpointSet { wall_s }.into()
            }
            store7::RetentionEvent::FutureCheckpointsRemoved { max_date_s } => {
                RetentionEvent::FutureCheckpointsRemoved { max_date_s }.into()
            }
            store7::RetentionEvent::ArchiveClockLearned { time_s, wall_s } => {
                RetentionEvent::ArchiveClockLearned { time_s, wall_s }.into()
            }
            store7::RetentionEvent::ExpiryLearned(cut) => RetentionEvent::ExpiryLearned(cut).into(),
            store7::RetentionEvent::Expired(cut) => RetentionEvent::Expired(cut).into(),
            store7::RetentionEvent::TrimmedToNeighborhood(cut) => {
                RetentionEvent::TrimmedToNeighborhood(cut).into()
            }
            store7::RetentionEvent::TrimmedToActiveBoards(cut) => {
                RetentionEvent::TrimmedToActiveBoards(cut).into()
            }
        },
        Relay(event) => match event {
            store7::RelayEvent::NeighborsLearned(boards) => RelayEvent::NeighborsLearned(boards).into(),
            store7::RelayEvent::JoinRequested { request, wall_s } => {
                RelayEvent::JoinRequested { request: request.into(), wall_s }.into()
            }
            store7::RelayEvent::NeighborhoodExpired { wall_s } => {
                RelayEvent::NeighborhoodExpired { wall_s }.into()
            }
            store7::RelayEvent::RefillRequested(device, request) => {
                RelayEvent::RefillRequested(device, request.into()).into()
            }
            store7::RelayEvent::RefillRequestDated(device, wall_s) => {
                RelayEvent::RefillRequestDated(device, wall_s).into()
            }
            store7::RelayEvent::ForeignBytesCounted { custody_bytes, relay_bytes } => {
                RelayEvent::ForeignBytesCounted { custody_bytes, relay_bytes }.into()
            }
            store7::RelayEvent::Fallback(event) => RelayEvent::Fallback(event.into()).into(),
        },
        Directory(event) => match event {
            store7::DirectoryEvent::BoardsNamed(names) => DirectoryEvent::BoardsNamed(names).into(),
            store7::DirectoryEvent::BoardsLabeled(labels) => {
                DirectoryEvent::BoardsLabeled(convert_values(labels)).into()
            }
            store7::DirectoryEvent::NamesShared(boards) => DirectoryEvent::NamesShared(boards).into(),
        },
        Freshness(event) => match event {
            store7::FreshnessEvent::Met { peer, is_archive, wall_s } => {
                FreshnessEvent::Met { peer, is_archive, wall_s }.into()
            }
            store7::FreshnessEvent::ArchiveTimeLearned(archive_time, dots) => {
                FreshnessEvent::ArchiveTimeLearned(archive_time, dots).into()
            }
            store7::FreshnessEvent::FutureTimesRemoved { wall_s } => {
                FreshnessEvent::FutureTimesRemoved { wall_s }.into()
            }
            store7::FreshnessEvent::ArchiveHopCountLearned(hop_count) => {
                FreshnessEvent::ArchiveHopCountLearned(hop_count).into()
            }
            store7::FreshnessEvent::ReportStored(device, report) => {
                FreshnessEvent::ReportStored(device, report.map(convert_box)).into()
            }
            store7::FreshnessEvent::BundleImported { archive, wall_s } => {
                FreshnessEvent::BundleImported { archive, wall_s }.into()
            }
            store7::FreshnessEvent::MeetingRecovered(device, meeting) => {
                FreshnessEvent::MeetingRecovered(device, meeting).into()
            }
        },
        Persistence(event) => match event {
            store7::PersistenceEvent::BoardsSaved(boards) => PersistenceEvent::BoardsSaved(boards).into(),
            store7::PersistenceEvent::TableExtended(extension) => {
                PersistenceEvent::TableExtended(extension).into()
            }
        },
        Upgrade(event) => match event {
            store7::UpgradeEvent::ToFormat5 => UpgradeEvent::ToFormat5.into(),
            store7::UpgradeEvent::ToFormat6 => UpgradeEvent::ToFormat6.into(),
            store7::UpgradeEvent::ToFormat7 => UpgradeEvent::ToFormat7.into(),
        },
        Alert(event) => Event::Alert(event.into()),
    };
    Ok(vec![event])
}
