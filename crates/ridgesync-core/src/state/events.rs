//! The transitions of the state. The variant order is part of the disk format.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Age, BoardSource, BoardsByDistance, Closing, Defect, JoinRequest, KnownCut, Label, LoadedStep, Origin,
    Piece, PreparedBoards, RefillRequest, State, StateTransfer, StoredReport,
};
use crate::board_set::Scope;
use crate::codec::SlotPosition;
use crate::dot_set::TableExtension;
use crate::items::{Difference, Relabeling};
use crate::serialization::compute_hash;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Change, Cursor, Cut, DeviceId, Dot, DotRange, DotSet, SignedNotice};

/// The most peers whose last meeting is remembered.
const MAX_MEETING_COUNT: usize = 8_192;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Event {
    /// The log holds these entries whole.
    Stored(DotSet),
    Covered(Scope, DotSet),
    CutLearned(KnownCut),
    Archived(DotSet),
    /// This device committed the stored entry.
    Committed(Dot),
    /// Like `Committed`, for an entry that depends on others outside the visible cut.
    CommittedDetached(Dot),
    /// Another device stores this entry, and the unforwarded ones before it.
    Forwarded(Dot),
    /// These dots enter the visible cut, which stays closed.
    Advanced(DotSet, #[serde(skip)] Option<Box<LoadedStep>>),
    /// Each board is shown from its source, and `added` enters the visible cut.
    Installed {
        boards: Vec<(BoardId, BoardSource)>,
        added: DotSet,
    },
    BoardsCreated(BoardSet),
    BoardsNamed(Vec<(BoardId, String)>),
    ReplicaSetChanged {
        join: BoardSet,
        leave: BoardSet,
    },
    OriginLearned(Origin),
    PieceStaged(BoardId, Piece),
    SnapshotsDropped {
        staged: BoardSet,
        retained: BoardSet,
    },
    FoundStale(Cut),
    /// A deadline of `None` removes the slot.
    RepairsScheduled(Vec<((BoardId, String), Option<u64>)>),
    RetentionCheckpointSet {
        wall_s: u64,
    },
    NoticeLearned(SignedNotice),
    NeighborsLearned(BoardsByDistance),
    JoinRequested {
        request: JoinRequest,
        wall_s: u64,
    },
    NeighborhoodExpired {
        wall_s: u64,
    },
    Pinned(DotSet),
    Met {
        peer: DeviceId,
        is_archive: bool,
        wall_s: u64,
    },
    /// Entries of earlier runs, in commit order, that no other device is known to store.
    Recovered(Vec<Dot>),
    /// An archive no longer serves the history below the cut.
    ExpiryLearned(Cut),
    ArchiveHopCountLearned(u8),
    TransferStarted(Box<StateTransfer>),
    TransferExtended(Difference, Option<SlotPosition>),
    TransferApplied(#[serde(skip)] PreparedBoards),
    /// Something has overtaken the staged transfer.
    TransferDropped,
    AgeLearned(Age, DotSet),
    DotsLearned(DotSet),
    RefillRequested(DeviceId, RefillRequest),
    /// These boards were written to the store, ahead of the next save point.
    BoardsSaved(BoardSet),
    /// Each label replaces that of its board.
    BoardsLabeled(Vec<(BoardId, Label)>),
    ClosingChanged(BoardId, Closing),
    /// `None` removes the report.
    ReportStored(DeviceId, Option<Box<StoredReport>>),
    /// The active ones of these boards must be replaced.
    DefectFound(Defect, BoardSet),
    /// These boards have provisional slots, and some of their slots change their birth.
    SlotsRelabeled(BTreeMap<BoardId, Relabeling>),
    /// The sets of later events refer to the extended table.
    TableExtended(TableExtension),
    /// Clients no longer see these boards. Joining or leaving one ends that.
    BoardsHidden(BoardSet),
    /// A gateway starts and stops caching boards. It is one while it has any.
    GatewayBoardsChanged {
        join: BoardSet,
        leave: BoardSet,
    },
    /// A device nearer to an archive stores these unarchived entries.
    StoredUpstream(DotSet),
    /// Starts the repair of what release 0.4.0 or an earlier one has damaged. It precedes `StoreUpgraded`.
    UpgradedToFormat5,
    /// This release takes over the state that an earlier one wrote.
    StoreUpgraded,
    /// A recovery shows these boards, which this device once created, as empty. No visible entry touches them.
    BoardsRestored(BoardSet),
    /// A full disk has removed these relay entries from the log.
    EntriesDropped(DotSet),
    /// Maintenance has first seen the present version of the device's refill request at this wall time.
    RefillRequestDated(DeviceId, u64),
    /// Notices of repeated requests.
    DuplicatesLearned(Vec<crate::Notice>),
    /// The requests of these entries of an earlier release have been indexed.
    RequestsIndexed(DotSet),
    /// The staged snapshots of these boards have a piece with this defect.
    DefectStaged(Defect, BoardSet),
    /// A device that has shown nothing returns to this lower cut.
    VisibleCutLowered(Cut),
    /// The device keeps the second copy of these entries of this archive.
    CopiesAssigned(DeviceId, DotSet),
    /// A peer has the names of these boards.
    NamesShared(BoardSet),
    /// This archive no longer counts on the copies that the device keeps.
    CopyHolderRemoved(DeviceId),
    ForeignWritesLearned(super::ForeignWrites),
    FutureAgesRemoved {
        wall_s: u64,
    },
    /// Those of the `Recovered` entries that a client has written.
    TransactionsRecovered(DotSet),
    /// The bounds on the archived entries now hold for `cut`, or else for the archived cut.
    BoundsChanged {
        cut: Option<DotSet>,
        change: crate::stamp_bounds::BoundsChange,
    },
    ArchiveTimeLearned {
        time_s: u64,
        wall_s: u64,
    },
    /// Snapshots of these boards have made these dots visible.
    TransactionsUnlisted(BoardSet, DotSet),
    /// A change has listed these dots since, or none can.
    TransactionsListed(DotSet),
}

impl State {
    /// Applies `event`, and returns the change that users can see, if any. The change has no cursor yet.
    pub fn apply_event(
        &mut self,
        event: Event,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        let changes_cut = matches!(event, Event::Advanced(..) | Event::VisibleCutLowered(_));
        let change = self.run_transition(event, store)?;
        if changes_cut || change.is_some() {
            self.update_void_copies();
        }
        Ok(change)
    }

    fn run_transition(
        &mut self,
        event: Event,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        use Event::*;
        match event {
            BoardsNamed(_)
            | BoardsLabeled(_)
            | PieceStaged(..)
            | Installed { .. }
            | TransferApplied(_)
            | RefillRequested(..)
            | JoinRequested { .. } => self.volatile.update_count += 1,
            CutLearned(_) => self.volatile.step_count += 1,
            _ => {}
        }
        match event {
            Stored(dots) => self.whole = self.whole.union(&dots),
            Covered(scope, dots) => self.coverage.insert(scope, &dots, &self.whole),
            CutLearned(known) => self.learn_cut(known),
            Archived(dots) => self.archived = Cut::find_within(self.archived.union(&dots)),
            Pinned(dots) => self.pinned_dots = self.pinned_dots.union(&dots),
            CopiesAssigned(holder, dots) => self.added.copy_holders.assign_dots(holder, &dots),
            NamesShared(boards) => self.unshared_boards = self.unshared_boards.difference(&boards),
            CopyHolderRemoved(holder) => self.added.copy_holders.remove_holder(holder),
            StoredUpstream(dots) => self.upstream_dots = dots,
            ForeignWritesLearned(added) => self.added.foreign_writes.extend(&added),
            UpgradedToFormat5 => {
                if self.is_archive {
                    self.added.foreign_writes.boards = self.active.clone();
                }
                crate::migration::mark_all_unverified(self);
                self.added.saved_format = 5;
            }
            StoreUpgraded => {
                self.added.archived_bounds.bounds.set_released(self.counters.clock.latest);
                // The transfers of an earlier release can have its defects.
                (self.transfer, self.volatile.applied_transfer) = (None, None);
                self.added.unindexed_requests = self.whole.clone();
                self.added.saved_format = super::STORE_FORMAT_VERSION;
            }
            Recovered(dots) => dots.into_iter().for_each(|dot| self.mark_unforwarded(dot)),
            TransactionsRecovered(dots) => {
                self.added.recovered_transactions = self.added.recovered_transactions.union(&dots)
            }
            Committed(dot) => {
                let added = self.store_commit(dot);
                self.dependencies = DotSet::from_prefixes([dot]);
                return self.apply_entries(&added, store);
            }
            CommittedDetached(dot) => {
                let added = self.store_commit(dot);
                return self.detach_commit(&added, store);
            }
            Forwarded(dot) => self.mark_forwarded(dot),
            Advanced(added, step) => return self.advance_visible_cut(&added, step, store),
            Installed { boards, added } => return self.install_boards(&boards, &added, store).map(Some),
            EntriesDropped(dots) => {
                self.whole = self.whole.difference(&dots);
                self.coverage.remove_dots(&dots);
                self.relay_floor = self.relay_floor.join(&self.find_evictable());
            }
            BoardsCreated(boards) | BoardsRestored(boards) => {
                // No visible entry touches a new board, so the omitted ones are covered on it.
                let omitted = self.visible.difference(&self.whole);
                if !omitted.is_empty() {
                    self.coverage.insert(Scope::Only(boards.clone()), &omitted, &self.whole);
                }
                let own_boards = boards.iter().filter(|board| board.creator() == self.device).collect();
                self.unshared_boards = self.unshared_boards.union(&own_boards);
                let (added, change) = (boards.difference(&self.active), self.activate_boards(&boards));
                return self.replay_detached_commits(&added, store).map(|()| Some(change));
            }
            BoardsNamed(names) => {
                self.directory = self.directory.union(&names.iter().map(|(board, _)| *board).collect());
                self.names.extend(names);
            }
            ReportStored(device, Some(stored)) => drop(self.reports.insert(device, *stored)),
            ReportStored(device, None) => drop(self.reports.remove(&device)),
            BoardsLabeled(labels) => self.set_labels(labels),
            ClosingChanged(board, closing) => self.closings.set_closing(board, closing),
            ReplicaSetChanged { join, leave } => {
                self.added.has_counted_foreign_bytes = false;
                self.set_default_keep_rules(&join);
                return Ok(self.change_replica_set(&join, &leave));
            }

            RequestsIndexed(dots) => {
                self.added.unindexed_requests = self.added.unindexed_requests.difference(&dots)
            }
            OriginLearned(origin) => drop(self.snapshots.origins.insert(origin.compute_id(), origin)),
            PieceStaged(board, piece) => {
                if piece.start.is_empty() {
                    self.replacements.unmark_staged(board);
                }
                self.snapshots.stage_piece(board, piece)
            }
            VisibleCutLowered(cut) => self.lower_visible_cut(cut),
            DefectStaged(defect, boards) => {
                boards.iter().for_each(|board| self.replacements.mark_staged(board, defect))
            }
            SnapshotsDropped { staged, retained } => self.drop_snapshots(&staged, &retained),
            ExpiryLearned(cut) => {
                self.relay_floor = self.relay_floor.join(&cut.meet(&self.find_evictable()));
                self.volatile.is_floor_trimmed = false;
                self.archive_expired = self.archive_expired.join(&cut);
            }
            TransferStarted(transfer) => {
                // A peer that cannot continue the staged transfer starts another.
                self.lost_transfer_count += u32::from(self.transfer.replace(transfer.into()).is_some())
            }
            TransferExtended(difference, next) => self.extend_transfer(difference, next),
            TransferApplied(prepared) => return self.apply_transfer(&prepared, store),
            TransferDropped => {
                let is_lost =
                    self.transfer.take().is_some_and(|transfer| !transfer.archived.is_subset(&self.visible));
                self.lost_transfer_count += u32::from(is_lost);
            }
            BoundsChanged { cut, change } => {
                self.added.archived_bounds.cut = cut.unwrap_or_else(|| self.archived.to_dots());
                self.added.archived_bounds.bounds.apply_change(change);
            }
            AgeLearned(age, cut) => self.learn_age(age, cut),
            FutureAgesRemoved { wall_s } => self.remove_future_ages(wall_s),
            ArchiveTimeLearned { time_s, wall_s } => self.learn_archive_time(time_s, wall_s),
            DotsLearned(dots) => self.known_dots = self.known_dots.union(&dots),
            RefillRequested(archive, request) => {
                self.neighborhood.insert_refill_request(archive, request);
                self.added.refill_arrivals_s.remove(&archive);
                self.volatile.is_floor_trimmed = false;
            }
            RefillRequestDated(device, wall_s) => drop(self.added.refill_arrivals_s.insert(device, wall_s)),
            BoardsSaved(boards) => {
                boards.iter().for_each(|board| _ = self.volatile.unsaved_boards.remove(&board))
            }
            TableExtended(extension) => self.extend_writer_table(extension)?,
            FoundStale(cut) => self.replacements.mark_stale(&cut),
            RepairsScheduled(deadlines) => {
                for (slot, deadline) in deadlines {
                    match deadline {
                        Some(deadline) => self.repair_deadlines.insert(slot, deadline),
                        None => self.repair_deadlines.remove(&slot),
                    };
                }
            }
            RetentionCheckpointSet { wall_s } => self.set_retention_checkpoint(wall_s),
            NoticeLearned(signed) => {
                if let crate::Notice::Revocation { device } = signed.notice {
                    self.added.copy_holders.remove_holder(device);
                }
                self.notices.insert(signed.notice.clone(), signed);
            }
            DuplicatesLearned(notices) => {
                let signed = notices.into_iter().map(|notice| SignedNotice { notice, signature: Vec::new() });
                self.notices.extend(signed.map(|signed| (signed.notice.clone(), signed)));
                self.reindex_copies();
            }
            BoardsHidden(boards) => {
                self.hidden = self.hidden.union(&boards);
                let removed_boards = boards.intersection(&self.active).iter().collect();
                return Ok(Some(Change { removed_boards, ..Change::default() }));
            }
            GatewayBoardsChanged { join, leave } => return Ok(self.change_gateway_boards(&join, &leave)),
            DefectFound(defect, boards) => self.mark_defective(defect, &boards),
            SlotsRelabeled(relabelings) => return Ok(Some(self.relabel_slots(&relabelings))),
            ArchiveHopCountLearned(hop_count) => self.lag.archive_hop_count = hop_count,
            NeighborsLearned(boards) => self.neighborhood.insert_boards(&boards),
            JoinRequested { request, wall_s } => {
                if request.device == self.device {
                    self.added.join_request_version = request.version;
                }
                self.neighborhood.insert_request(request, wall_s);
            }
            TransactionsUnlisted(boards, dots) => self.added.unlisted_transactions.insert_gap(boards, dots),
            TransactionsListed(dots) => self.added.unlisted_transactions.remove_dots(&dots),
            NeighborhoodExpired { wall_s } => self.neighborhood.expire(wall_s),
            Met { peer, is_archive, wall_s } => self.record_meeting(peer, is_archive, wall_s),
        }
        Ok(None)
    }

    /// Moves the cursor past `change`, which led to this state. The previous state and the transactions determine the
    /// boards, except for the replaced ones, which the cut and the write-offs determine.
    pub fn advance_cursor(&mut self, change: &Change) -> Cursor {
        let source = (!change.replaced_boards.is_empty())
            .then(|| [&*self.visible, &self.collect_write_offs()].map(DotSet::compute_hash));
        let cursor = &mut self.counters.cursor;
        let transactions = (&change.transactions, &change.earlier_transactions);
        let summary = (*cursor, transactions, &change.replaced_boards, source, &change.removed_boards);
        *cursor = Cursor { change_count: cursor.change_count + 1, digest: compute_hash(&summary) as u32 };
        *cursor
    }

    /// The last unforwarded entry that, like all before it, is in `stored`.
    pub fn find_forwarded(&self, stored: &DotSet) -> Option<Dot> {
        let mut forwarded = None;
        for range in &self.unforwarded {
            let Some(overlap) = stored.find_range(Dot::new(range.writer, range.first)) else { break };
            forwarded = Some(Dot::new(range.writer, overlap.last.min(range.last)));
            if overlap.last < range.last {
                break;
            }
        }
        forwarded
    }

    /// Removes from `unforwarded` the entries up to `dot`.
    fn mark_forwarded(&mut self, dot: Dot) {
        let is_reached = |range: &DotRange| range.writer == dot.writer && range.first <= dot.sequence;
        let Some(index) = self.unforwarded.iter().position(is_reached) else { return };
        self.unforwarded[index].first = dot.sequence + 1;
        let is_exhausted = self.unforwarded[index].last <= dot.sequence;
        self.unforwarded.drain(..index + usize::from(is_exhausted));
        self.archive_visible_entries();
    }

    /// An archive's own entry counts as archived only after another device has stored it.
    pub(super) fn archive_visible_entries(&mut self) {
        if self.is_archive {
            let forwarded = self.visible.difference(&self.collect_unforwarded());
            self.archived = Cut::find_within(self.archived.union(&forwarded));
        }
    }

    fn mark_unforwarded(&mut self, dot: Dot) {
        match self.unforwarded.last_mut() {
            Some(range) if range.writer == dot.writer && range.last + 1 == dot.sequence => {
                range.last = dot.sequence
            }
            _ => self.unforwarded.push(dot.into()),
        }
    }

    fn store_commit(&mut self, dot: Dot) -> DotSet {
        self.mark_unforwarded(dot);
        let added: DotSet = [dot].into_iter().collect();
        self.whole = self.whole.union(&added);
        added
    }

    pub(super) fn activate_boards(&mut self, boards: &BoardSet) -> Change {
        for board in boards.iter() {
            self.boards.entry(board).or_default();
            self.volatile.unsaved_boards.insert(board);
        }
        self.set_active_boards(self.active.union(boards));
        self.joining = self.joining.difference(boards);
        Change { replaced_boards: boards.iter().collect(), ..Change::default() }
    }

    fn relabel_slots(&mut self, relabelings: &BTreeMap<BoardId, Relabeling>) -> Change {
        for (&board, relabeling) in relabelings {
            self.boards.get_mut(&board).into_iter().for_each(|slots| slots.relabel_slots(board, relabeling));
            self.volatile.unsaved_boards.insert(board);
        }
        self.mark_defective(Defect::ProvisionalIds, &relabelings.keys().copied().collect());
        Change { replaced_boards: relabelings.keys().copied().collect(), ..Change::default() }
    }

    fn change_gateway_boards(&mut self, join: &BoardSet, leave: &BoardSet) -> Option<Change> {
        let own_dependencies = self.own_dependencies.get_or_insert_with(|| self.dependencies.clone()).clone();
        let change = self.change_replica_set(join, leave);
        self.hidden = self.active.union(&self.joining);
        if self.hidden.is_empty() {
            (self.dependencies, self.own_dependencies) = (own_dependencies, None);
        }
        change
    }

    fn change_replica_set(&mut self, join: &BoardSet, leave: &BoardSet) -> Option<Change> {
        self.joining = self.joining.union(join).difference(leave).difference(&self.active);
        let replaced_boards: Vec<BoardId> =
            join.intersection(&self.hidden).intersection(&self.active).iter().collect();
        self.hidden = self.hidden.difference(join).difference(leave);
        leave.iter().for_each(|board| self.closings.set_closing(board, Closing::default()));
        let removed = self.active.intersection(leave);
        if removed.is_empty() {
            return (!replaced_boards.is_empty()).then(|| Change { replaced_boards, ..Change::default() });
        }
        let origin = self.create_origin();
        let origin_id = origin.compute_id();
        self.snapshots.origins.insert(origin_id, origin);
        let withheld = self.select_unshareable_boards(&removed);
        for board in removed.iter() {
            if !withheld.contains(board) && !self.is_gateway() {
                self.replacements
                    .mark_retained(board, self.replacements.get_defect(board, BoardSource::Shown));
                self.snapshots.retained.insert(board, self.create_piece(board, origin_id));
            }
            self.boards.remove(&board);
            self.board_heads.remove(&board);
            self.volatile.unsaved_boards.insert(board);
        }
        self.replacements.unmark_boards(&removed, &self.active);
        self.set_active_boards(self.active.difference(&removed));
        self.volatile.is_floor_trimmed = false;
        self.volatile.left_boards = self.volatile.left_boards.union(&removed);
        Some(Change { removed_boards: removed.iter().collect(), replaced_boards, ..Change::default() })
    }

    fn record_meeting(&mut self, peer: DeviceId, is_archive: bool, wall_s: u64) {
        let previous = self.meetings.insert(peer, (wall_s, is_archive));
        self.update_lag(previous.map(|(previous_s, _)| previous_s), wall_s);
        if self.archived.is_subset(&self.visible) {
            self.lost_transfer_count = 0;
        }
        if self.meetings.len() > MAX_MEETING_COUNT {
            let oldest = self.meetings.iter().min_by_key(|(_, meeting)| **meeting).map(|(device, _)| *device);
            self.meetings.remove(&oldest.expect("meetings is not empty"));
        }
    }
}
