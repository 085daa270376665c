//! What local clients change: boards, the replica set and transactions.

use super::log::append_entry;
use super::lost_past::find_incomplete_board;
use super::private_boards::mark_private;
use super::recovery::check_own_past;
use super::requests::{publish_board_request, read_outcome, record_request};
use super::tasks::closed_boards::{forget_automatic_leaves, update_closing};
use super::tasks::due_slots::repair_boards;
use super::tasks::future_stamps::FutureStamps;
use super::tasks::gateway::drop_gateway_boards;
use super::tasks::hidden_boards::select_boards_to_keep;
use super::{Replica, RequestOutcome};
use crate::error::{ReplicaError, check_limit};
use crate::items::limits::MAX_OPERATION_COUNT;
use crate::items::{BoardUpdate, CommitTime, Operation, assign_dot, build_slices_with_bounds};
use crate::state::{DirectoryEvent, KeepRule, ReplicaSetEvent, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::types::request_identity::RequestIdentity;
use crate::{BoardId, BoardSet, Dot, MAX_BOARD_NAME_LENGTH, Precondition, Stamp, Time};

/// The most boards that a tablet stores or joins.
pub const MAX_REPLICA_SET_SIZE: usize = 250_000;

impl<S: Store> Replica<S> {
    /// Decides whether this tablet keeps the joining or active ones of `boards` while they are closed. Without this call after
    /// a join, it keeps a board that it lists as closed at the join, or that is closed when it is first shown.
    pub fn set_keep_closed(&mut self, boards: &[BoardId], keep_closed: bool) -> Result<(), StoreError> {
        let rule = if keep_closed { KeepRule::Always } else { KeepRule::Never };
        let replica_set = self
            .staging
            .state
            .active()
            .union(self.staging.state.joining())
            .difference(self.staging.state.hidden());
        let mut boards = boards.iter().filter(|board| replica_set.contains(**board));
        self.run_staged(|staging, _| boards.try_for_each(|&board| update_closing(staging, board, Some(rule))))
    }

    /// Makes this tablet also keep each joining one of `boards` that was closed before `now`, although its first copy is
    /// an outdated, open one. Call it after a join without [`Replica::set_keep_closed`].
    pub fn date_joins(&mut self, boards: &[BoardId], now: Time) -> Result<(), StoreError> {
        self.run_staged(|staging, _| {
            boards.iter().try_for_each(|&board| {
                let rule = staging.state.replica_set().closings().get_closing(board).rule;
                match staging.state.joining().contains(board) && rule == KeepRule::default() {
                    true => update_closing(staging, board, Some(KeepRule::JoinedAt(now.wall_s))),
                    false => Ok(()),
                }
            })
        })
    }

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
                Some(RequestOutcome::BoardCreated { id }) => return self.join_returned_board(id, request_id),
                Some(outcome) => return Err(outcome.into_error(request_id)),
                None => {}
            }
        }
        check_limit("name length", name.len(), MAX_BOARD_NAME_LENGTH)?;
        if !self.staging.state.role().is_archive() {
            check_limit("board count", self.staging.state.boards().len() + 1, MAX_REPLICA_SET_SIZE)?;
        }
        Ok(self.run_staged(|staging, _| {
            drop_gateway_boards(staging)?;
            let board = staging.author.allocate_board_id(&staging.state, name);
            staging.record(DirectoryEvent::BoardsNamed(vec![(board, name.to_owned())]))?;
            staging.record(VisibilityEvent::BoardsCreated([board].into_iter().collect()))?;
            mark_private(staging, board)?;
            if let Some(request_id) = request_id {
                publish_board_request(staging, request_id, board)?;
            }
            record_request(staging, request_id, RequestOutcome::BoardCreated { id: board }).map(|()| board)
        })?)
    }

    /// Joins and returns `board` if a replaced disk has created it. That happens once, so a later retry undoes no leave.
    fn join_returned_board(&mut self, board: BoardId, request_id: &str) -> Result<BoardId, ReplicaError> {
        let outcome = RequestOutcome::BoardCreated { id: board };
        if self.run_staged(|staging, _| read_outcome(staging, request_id.as_bytes()))? != Some(outcome) {
            if let Err(ReplicaError::BoardNotReplicated(_)) = self.staging.state.get_board(board) {
                self.change_replica_set(&[board], &[])?;
            }
            self.run_staged(|staging, _| record_request(staging, Some(request_id), outcome))?;
        }
        Ok(board)
    }

    /// Starts joining the boards `join`, and hides the boards `leave` at once.
    pub fn change_replica_set(&mut self, join: &[BoardId], leave: &[BoardId]) -> Result<(), ReplicaError> {
        let (join, leave): (BoardSet, BoardSet) =
            (join.iter().copied().collect(), leave.iter().copied().collect());
        if let Some(board) = join.intersection(&leave).iter().next() {
            return Err(ReplicaError::InvalidRequest(format!("board {board} is in both join and leave")));
        }
        if let Some(board) = leave
            .difference(self.staging.state.joining())
            .iter()
            .next()
            .filter(|_| self.staging.state.role().is_archive())
        {
            return Err(ReplicaError::InvalidRequest(format!(
                "leave names board {board}, but an archive stores every board"
            )));
        }
        // A gateway's boards are not in its replica set, so a leave only ends the alerts of closed boards.
        if self.staging.state.role().is_gateway() && join.is_empty() {
            return Ok(self.run_staged(|staging, _| forget_automatic_leaves(staging, &leave))?);
        }
        let replica_set =
            self.staging.state.active().union(self.staging.state.joining()).union(&join).difference(&leave);
        check_limit("board count", replica_set.len(), MAX_REPLICA_SET_SIZE)?;
        Ok(self.run_staged(|staging, tasks| {
            drop_gateway_boards(staging)?;
            repair_boards(staging, &mut tasks.repair, &leave)?;
            let kept = select_boards_to_keep(staging, &leave)?;
            if !kept.is_empty() {
                staging.record(ReplicaSetEvent::BoardsHidden(kept.clone()))?;
            }
            staging.record(ReplicaSetEvent::Changed { join, leave: leave.difference(&kept) })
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
        self.commit_request((request_id, operations), now, |state, stamp, future_stamps| {
            check_limit("precondition count", preconditions.len(), MAX_OPERATION_COUNT)?;
            preconditions.iter().try_for_each(|precondition| precondition.check(state))?;
            for board in operations.iter().flat_map(Operation::boards) {
                if state.get_board(board)?.is_closed() {
                    return Err(ReplicaError::BoardClosed(board));
                }
            }
            let time = CommitTime {
                stamp,
                wall_s: now.wall_s,
                get_bound: &|register| future_stamps.get_bound(state, register),
                released: state.remote().archived_bounds().bounds.released(),
                has_write_offs: !state.notices().applied_write_offs().is_empty(),
            };
            Ok(build_slices_with_bounds(&state.select_client_boards(), operations, time)?)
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
        if tags.is_empty() || self.has_outcome(request_id, operations)? {
            return Ok(());
        }
        if tags.len() > operations.len() {
            let (tag_count, operation_count) = (tags.len(), operations.len());
            let message = format!("if_match has {tag_count} tags, but ops has {operation_count} operations");
            return Err(ReplicaError::InvalidRequest(message));
        }
        self.run_staged(|staging, tasks| tasks.repair.publish_all_repairs(staging))?;
        for ((board, item), tag) in operations.iter().map(Operation::target).zip(tags) {
            self.staging.state.get_board(board)?.check_tag(board, item, tag)?;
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
        if expected == BoardUpdate::default() || self.has_outcome(request_id, &[])? {
            return Ok(());
        }
        let slots = self.staging.state.get_board(board)?;
        let name = self.staging.state.get_board_name(board);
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

    fn has_outcome(
        &mut self,
        request_id: Option<&str>,
        operations: &[Operation],
    ) -> Result<bool, ReplicaError> {
        Ok(request_id
            .map(|request_id| self.find_request_with(request_id, operations))
            .transpose()?
            .flatten()
            .is_some())
    }

    /// Stages the slices that `build` returns for the state and the entry's stamp, unless `request_id` is known.
    pub(super) fn commit_slices(
        &mut self,
        request_id: Option<&str>,
        now: Time,
        build: impl Fn(&State, Stamp, &FutureStamps) -> Result<Vec<(BoardId, Vec<u8>)>, ReplicaError>,
    ) -> Result<Dot, ReplicaError> {
        self.commit_request((request_id, &[]), now, build)
    }

    /// Like [`Replica::commit_slices`], for a request that has `operations`.
    fn commit_request(
        &mut self,
        (request_id, operations): (Option<&str>, &[Operation]),
        now: Time,
        build: impl Fn(&State, Stamp, &FutureStamps) -> Result<Vec<(BoardId, Vec<u8>)>, ReplicaError>,
    ) -> Result<Dot, ReplicaError> {
        if let Some(request_id) = request_id {
            match self.find_request_with(request_id, operations)? {
                Some(RequestOutcome::Committed { id }) => return Ok(id),
                Some(outcome) => return Err(outcome.into_error(request_id)),
                None => {}
            }
        }
        check_own_past(&self.staging.state)?;
        self.staging.wall_s = now.wall_s;
        // The transaction must follow every repair that its client has seen, on any board.
        self.run_staged(|staging, tasks| tasks.repair.publish_all_repairs(staging))?;
        self.run_staged(|staging, tasks| tasks.future_stamps.update_bounds(staging, now.wall_s))?;
        let (mut clock, released) = (
            self.staging.state.counters().clock(),
            self.staging.state.remote().archived_bounds().bounds.released(),
        );
        clock.observe(clock.latest.raise_to_released_position(released, now.wall_s));
        let stamp = clock.issue_stamp(now.wall_s);
        let mut slices = build(&self.staging.state, stamp, &self.tasks.future_stamps)?;
        if let Some(board) = find_incomplete_board(&self.staging, slices.iter().map(|(board, _)| *board))? {
            return Err(ReplicaError::BoardPastMissing(board));
        }
        Ok(self.run_staged(|staging, tasks| {
            staging.state.observe_stamp(stamp);
            assign_dot(&mut slices, stamp, staging.author.allocate_dot(&staging.state));
            let dot = append_entry(staging, stamp, request_id.map(RequestIdentity::new), &slices)?;
            tasks.future_stamps.record_commit(now.wall_s, &staging.state);
            record_request(staging, request_id, RequestOutcome::Committed { id: dot })?;
            Ok(dot)
        })?)
    }
}
