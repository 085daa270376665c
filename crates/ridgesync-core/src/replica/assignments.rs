//! A board's assignment: a set of other boards, among its properties. Only hosts act on it.

use super::Replica;
use super::tasks::closed_boards::update_closing;
use crate::alerts::LIFETIME_S;
use crate::error::{ReplicaError, check_limit};
use crate::state::{AutomaticLeave, Closing, KeepRule, ReplicaSetEvent, State};
use crate::store::Store;
use crate::{BoardId, BoardSet, Dot, Time, View};

/// The most boards that a local write may leave in an assignment. Concurrent writes can add more.
pub const MAX_ASSIGNED_BOARD_COUNT: usize = 4096;

/// How long a board's alerts still concern a tablet that an assignment has made leave it. Unlike a closed board, it gets new ones.
const ALERT_GRACE_PERIOD_S: u64 = 48 * 3600;

/// A change of an assignment. Of concurrent changes, the later one decides for each board that it writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AssignmentChange {
    /// Writes the differences between the shown assignment and these boards.
    Replace(Vec<BoardId>),
    /// Writes each of these boards.
    Update {
        /// The boards to add.
        add: Vec<BoardId>,
        /// The boards to remove.
        remove: Vec<BoardId>,
    },
}

impl View {
    /// Whether [`Replica::set_followed_boards`] would change nothing.
    pub fn has_followed_boards(&self, boards: &BoardSet) -> bool {
        list_rule_changes(&self.0, boards).is_empty()
    }

    /// Whether `other` is listed as closed, but the active `board` has assigned it after that closing. A reopening
    /// has then probably not arrived.
    pub fn is_assigned_after_closing(&self, board: BoardId, other: BoardId) -> bool {
        let Some((closed_stamp, true)) = self.0.find_closed_value(other) else { return false };
        self.0.get_board(board).is_ok_and(|slots| {
            slots.list_assignment_stamps().any(|(assigned, stamp)| assigned == other && stamp > closed_stamp)
        })
    }
}

/// The new rules of the boards that enter or leave the set `followed`.
fn list_rule_changes(state: &State, followed: &BoardSet) -> Vec<(BoardId, KeepRule)> {
    let closings = state.replica_set().closings();
    let own = state.active().union(state.joining()).difference(state.hidden());
    let earlier = closings.collect_boards_with_rule(KeepRule::WhileFollowed);
    let (added, removed) = (followed.intersection(&own).difference(&earlier), earlier.difference(followed));
    let added = added.iter().filter(|&board| closings.get_closing(board).rule != KeepRule::Always);
    added
        .map(|board| (board, KeepRule::WhileFollowed))
        .chain(removed.iter().map(|board| (board, KeepRule::Never)))
        .collect()
}

impl<S: Store> Replica<S> {
    /// Joins and leaves boards because an assignment has changed. The tablet keeps no closed one of `join`, and still
    /// lists the alerts of `leave` for a while, since its users may not have seen them.
    pub fn apply_assignment(
        &mut self,
        join: &[BoardId],
        leave: &[BoardId],
        now: Time,
    ) -> Result<(), ReplicaError> {
        let state = &self.staging.state;
        let own = state.active().union(state.joining()).difference(state.hidden());
        let leave = Vec::from_iter(leave.iter().copied().filter(|&board| own.contains(board)));
        if join.is_empty() && leave.is_empty() {
            return Ok(());
        }
        self.change_replica_set(join, &leave)?;
        self.set_keep_closed(join, false)?;
        Ok(self.run_staged(|staging, _| {
            let clock_s = staging.state.read_alert_clock(now);
            leave.iter().try_for_each(|&board| {
                let is_closed = matches!(staging.state.find_closed_value(board), Some((_, true)));
                let end_clock_s = clock_s + if is_closed { LIFETIME_S.into() } else { ALERT_GRACE_PERIOD_S };
                let closing = staging.state.replica_set().closings().get_closing(board);
                let leave = Some(AutomaticLeave { end_clock_s, was_hidden: false });
                staging.record(ReplicaSetEvent::ClosingChanged(board, Closing { leave, ..closing }))
            })
        })?)
    }

    /// Keeps the joining or active ones of `boards` through a closing, so that their last assignments can be applied. It
    /// ends that for all other boards, and changes none that a client has asked to keep.
    pub fn set_followed_boards(&mut self, boards: &BoardSet) -> Result<(), ReplicaError> {
        let changes = list_rule_changes(&self.staging.state, boards);
        Ok(self.run_staged(|staging, _| {
            changes.iter().try_for_each(|&(board, rule)| update_closing(staging, board, Some(rule)))
        })?)
    }

    /// Stages a transaction that changes the assignment of the active `board`. This device need not know the other boards.
    pub fn change_assignment(
        &mut self,
        board: BoardId,
        change: &AssignmentChange,
        request_id: Option<&str>,
        now: Time,
    ) -> Result<Dot, ReplicaError> {
        self.commit_slices(request_id, now, |state, stamp, _| {
            let slots = state.get_board(board)?;
            if slots.is_closed() {
                return Err(ReplicaError::BoardClosed(board));
            }
            let (shown, collect) =
                (slots.list_assigned_boards(), |boards: &[_]| BoardSet::from_iter(boards.iter().copied()));
            let (add, remove) = match change {
                AssignmentChange::Replace(boards) => {
                    (collect(boards).difference(&shown), shown.difference(&collect(boards)))
                }
                AssignmentChange::Update { add, remove } => (collect(add), collect(remove)),
            };
            if let Some(other) = add.intersection(&remove).iter().next() {
                return Err(ReplicaError::InvalidRequest(format!("board {other} is in both add and remove")));
            } else if add.contains(board) {
                return Err(ReplicaError::InvalidRequest(format!(
                    "board {board} cannot be in its own assignment"
                )));
            }
            check_limit("remove length", remove.difference(&shown).len(), MAX_ASSIGNED_BOARD_COUNT)?;
            let count = shown.union(&add).difference(&remove).len();
            check_limit("assigned board count", count, MAX_ASSIGNED_BOARD_COUNT.max(shown.len()))?;
            // An update needs a field, and removing the board itself changes nothing.
            let remove = if add.is_empty() && remove.is_empty() { collect(&[board]) } else { remove };
            let requested = match change {
                AssignmentChange::Replace(boards) if request_id.is_some() => Some(collect(boards)),
                _ => None,
            };
            Ok(vec![(board, slots.build_assignment(&add, &remove, requested.as_ref(), stamp, now.wall_s))])
        })
    }
}
