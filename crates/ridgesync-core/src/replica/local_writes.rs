//! What local clients change: boards, the replica set and transactions.

use super::future_stamps::FutureStamps;
use super::unchecked_copies::find_checked_tag;
use super::{Replica, RequestOutcome};
use crate::entry::{Exemption, RequestHash};
use crate::error::{ReplicaError, check_limit};
use crate::items::limits::MAX_OPERATION_COUNT;
use crate::items::{BoardUpdate, Operation, OperationError, build_slices_with_bounds};
use crate::state::{DirectoryEvent, ReplicaSetEvent, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, Dot, Entry, MAX_BOARD_NAME_LENGTH, Precondition, Stamp, Time};

/// The most boards that a tablet stores or joins.
pub const MAX_REPLICA_SET_SIZE: usize = 250_000;

impl<S: Store> Replica<S> {
    /// Creates a board that is active here at once.
    pub fn create_board(&mut self, name: &str) -> Result<BoardId, ReplicaError> {
        self.create_board_once(name, None)
    }

    /// Like [`Replica::create_board`]. A repeated `request_id` returns the first board and writes nothing.
    pub fn create_board_once(
        &mut self,
        name: &str,
        request_id: Option<&str>,
    ) -> Result<BoardId, ReplicaError> {
        if let Some(request_id) = request_id {
            match self.find_request(request_id)? {
                Some(RequestOutcome::BoardCreated { id }) => return Ok(id),
                Some(outcome) => return Err(outcome.into_error(request_id)),
                None => {}
            }
        }
        check_limit("name length", name.len(), MAX_BOARD_NAME_LENGTH)?;
        if !self.state.role().is_archive() {
            check_limit("board count", self.state.boards().len() + 1, MAX_REPLICA_SET_SIZE)?;
        }
        let board = loop {
            self.next_board_counter = self.next_board_counter.wrapping_add(1);
            let board = BoardId::new(self.config.device, self.next_board_counter);
            if !self.state.directory().boards().contains(board) {
                break board;
            }
        };
        self.run_staged(|replica| {
            replica.drop_gateway_boards()?;
            replica.record(DirectoryEvent::BoardsNamed(vec![(board, name.to_owned())]))?;
            replica.record(VisibilityEvent::BoardsCreated([board].into_iter().collect()))?;
            replica.mark_private(board)?;
            if let Some(request_id) = request_id {
                replica.publish_board_request(request_id, board)?;
            }
            replica.record_request(request_id, RequestOutcome::BoardCreated { id: board })
        })?;
        Ok(board)
    }

    /// Starts joining the boards `join`, and hides the boards `leave` at once.
    pub fn change_replica_set(&mut self, join: &[BoardId], leave: &[BoardId]) -> Result<(), ReplicaError> {
        let (join, leave): (BoardSet, BoardSet) =
            (join.iter().copied().collect(), leave.iter().copied().collect());
        if let Some(board) = join.intersection(&leave).iter().next() {
            return Err(ReplicaError::InvalidRequest(format!("board {board} is in both join and leave")));
        }
        if let Some(board) =
            leave.difference(self.state.joining()).iter().next().filter(|_| self.state.role().is_archive())
        {
            return Err(ReplicaError::InvalidRequest(format!(
                "leave names board {board}, but an archive stores every board"
            )));
        }
        // A gateway's boards are not in its replica set, so a leave changes nothing.
        if self.state.role().is_gateway() && join.is_empty() {
            return Ok(());
        }
        let replica_set = self.state.active().union(self.state.joining()).union(&join).difference(&leave);
        check_limit("board count", replica_set.len(), MAX_REPLICA_SET_SIZE)?;
        Ok(self.run_staged(|replica| {
            replica.drop_gateway_boards()?;
            replica.repair_boards(&leave)?;
            let kept = replica.select_boards_to_keep(&leave)?;
            if !kept.is_empty() {
                replica.record(ReplicaSetEvent::BoardsHidden(kept.clone()))?;
            }
            replica.record(ReplicaSetEvent::Changed { join, leave: leave.difference(&kept) })
        })?)
    }

    /// Stages a transaction and returns its id. A repeated `request_id` returns the first id and writes nothing.
    pub fn commit(
        &mut self,
        operations: &[Operation],
        request_id: Option<&str>,
        now: Time,
    ) -> Result<Dot, ReplicaError> {
        self.commit_if(operations, &[], request_id, now)
    }

    /// Like [`Replica::commit`], but refuses the transaction unless all `preconditions` hold.
    pub fn commit_if(
        &mut self,
        operations: &[Operation],
        preconditions: &[Precondition],
        request_id: Option<&str>,
        now: Time,
    ) -> Result<Dot, ReplicaError> {
        self.commit_slices(request_id, now, |state, stamp, future_stamps| {
            check_limit("precondition count", preconditions.len(), MAX_OPERATION_COUNT)?;
            preconditions.iter().try_for_each(|precondition| precondition.check(state))?;
            for board in operations.iter().flat_map(Operation::boards) {
                if state.get_board(board)?.is_closed() {
                    return Err(ReplicaError::BoardClosed(board));
                }
            }
            Ok(build_slices_with_bounds(
                &state.select_client_boards(),
                operations,
                (stamp, now.wall_s),
                (&|key| future_stamps.get_bound(key), state.remote().archived_bounds().bounds.released()),
            )?)
        })
    }

    /// Fails unless each of `tags` is one of the [`ItemTags`](crate::items::ItemTags) of the item that the operation
    /// with the same index names. It passes if `request_id` has an outcome, since the write then only returns that.
    pub fn check_item_tags(
        &mut self,
        operations: &[Operation],
        tags: &[String],
        request_id: Option<&str>,
    ) -> Result<(), ReplicaError> {
        if tags.is_empty() || self.has_outcome(request_id)? {
            return Ok(());
        }
        if tags.len() > operations.len() {
            let (tag_count, operation_count) = (tags.len(), operations.len());
            let message = format!("if_match has {tag_count} tags, but ops has {operation_count} operations");
            return Err(ReplicaError::InvalidRequest(message));
        }
        self.run_staged(Self::repair_inconsistent_tasks)?;
        for ((board, item), tag) in operations.iter().map(Operation::target).zip(tags) {
            let Some(slot) = self.state.get_board(board)?.get_slot(item.as_bytes()) else {
                return Err(OperationError::ItemNotFound { board, item: item.into() }.into());
            };
            let actual = slot.compute_tags(board);
            if ![&actual.identity, &actual.version].contains(&tag) {
                return Err(ReplicaError::PreconditionFailed(format!(
                    "item {item:?} on board {board} has identity {} and version {}, expected {tag:.100?}",
                    actual.identity, actual.version
                )));
            }
        }
        Ok(())
    }

    /// Fails unless the active `board` has the properties that `expected` gives, or `request_id` has an outcome.
    pub fn check_board_properties(
        &mut self,
        board: BoardId,
        expected: BoardUpdate<'_>,
        request_id: Option<&str>,
    ) -> Result<(), ReplicaError> {
        if expected == BoardUpdate::default() || self.has_outcome(request_id)? {
            return Ok(());
        }
        let slots = self.state.get_board(board)?;
        let name = self.state.get_board_name(board);
        let actual =
            BoardUpdate { name: expected.name.and(name), closed: expected.closed.map(|_| slots.is_closed()) };
        if actual == expected {
            return Ok(());
        }
        Err(ReplicaError::PreconditionFailed(format!(
            "board {board} has name {:?} and closed {}, which differs from if_name or if_closed",
            name.unwrap_or_default(),
            slots.is_closed()
        )))
    }

    fn has_outcome(&mut self, request_id: Option<&str>) -> Result<bool, ReplicaError> {
        Ok(request_id.map(|request_id| self.find_request(request_id)).transpose()?.flatten().is_some())
    }

    /// Stages the slices that `build` returns for the state and the entry's stamp, unless `request_id` is known.
    pub(super) fn commit_slices(
        &mut self,
        request_id: Option<&str>,
        now: Time,
        build: impl Fn(&State, Stamp, &FutureStamps) -> Result<Vec<(BoardId, Vec<u8>)>, ReplicaError>,
    ) -> Result<Dot, ReplicaError> {
        if let Some(request_id) = request_id {
            match self.find_request(request_id)? {
                Some(RequestOutcome::Committed { id }) => return Ok(id),
                Some(outcome) => return Err(outcome.into_error(request_id)),
                None => {}
            }
        }
        self.check_own_past()?;
        self.wall_s = now.wall_s;
        self.run_staged(Self::repair_inconsistent_tasks)?;
        self.run_staged(|replica| replica.update_future_stamps(now.wall_s))?;
        let (mut clock, released) =
            (self.state.counters().clock(), self.state.remote().archived_bounds().bounds.released());
        clock.observe(clock.latest.raise_to_released_position(released, now.wall_s));
        let stamp = clock.issue_stamp(now.wall_s);
        let slices = build(&self.state, stamp, &self.future_stamps)?;
        Ok(self.run_staged(|replica| {
            replica.state.observe_stamp(stamp);
            let dot = replica.append_entry(stamp, request_id.map(RequestHash::new), &slices)?;
            replica.future_stamps.record_commit(now.wall_s, &replica.state);
            replica.record_request(request_id, RequestOutcome::Committed { id: dot })?;
            Ok(dot)
        })?)
    }

    /// Appends and shows an entry that follows everything shown so far.
    pub(super) fn append_entry(
        &mut self,
        stamp: Stamp,
        request_hash: Option<RequestHash>,
        slices: &[(BoardId, Vec<u8>)],
    ) -> Result<Dot, StoreError> {
        self.append_tagged_entry(stamp, request_hash.map(RequestHash::to_header_dot), slices)
    }

    /// Like [`Replica::append_entry`]. `tags` precede the exemptions.
    pub(super) fn append_tagged_entry(
        &mut self,
        stamp: Stamp,
        tags: impl IntoIterator<Item = Dot>,
        slices: &[(BoardId, Vec<u8>)],
    ) -> Result<Dot, StoreError> {
        let dot = self.allocate_dot();
        if dot.sequence == 1 {
            self.record_lineage(dot.writer)?;
        }
        let waiting = self.state.find_waiting_own_dots();
        let heads = self.state.visibility().dependencies().union(&waiting);
        let dependencies = heads.last_dots().filter(|head| head.writer != dot.writer);
        let exemptions = self.state.get_exclusion().list_exemptions(slices).map(Exemption::to_header_dot);
        let checked = find_checked_tag(&self.state, slices.iter().map(|(_, slice)| &slice[..]));
        let header: Vec<Dot> =
            tags.into_iter().chain(exemptions).chain(checked).chain(dependencies).collect();
        let slices = slices.iter().map(|(board, operations)| (*board, operations.as_slice()));
        let entries = [Entry::new(dot, stamp, Some(&header), slices)];
        self.store.put_entries(&entries)?;
        self.record(if waiting.is_empty() {
            VisibilityEvent::Committed(dot)
        } else {
            VisibilityEvent::CommittedDetached(dot)
        })?;
        self.find_duplicates(&entries)?;
        Ok(dot)
    }
}
