//! Follows the renames and closings of boards, and leaves the closed boards that a tablet does not keep. `state::replica_set`
//! decides which those are.

use super::due_slots::repair_boards;
use super::repair::ImmediateRepair;
use crate::alerts::LIFETIME_S;
use crate::delivery::Download;
use crate::items::BoardUpdate;
use crate::replica::names::learn_labels;
use crate::replica::staging::Staging;
use crate::state::{AutomaticLeave, Closing, KeepRule, Label, ReplicaSetEvent};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, DeviceId, Time};

/// Updates the labels and the closings of the boards that changed since the last flush.
pub fn apply_board_updates(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let changed =
        staging.changes().iter().flat_map(|change| change.boards.iter().chain(&change.replaced_boards));
    for board in changed.copied().collect::<BoardSet>().iter() {
        let Some(slots) = staging.state.boards().get(&board) else { continue };
        // A state transfer brings updates without their entries.
        let label = Label::from_board(slots);
        if !label.updates.is_empty() && !staging.state.replacements().shows_written_off() {
            learn_labels(staging, [(board, label)])?;
        }
        update_closing(staging, board, None)?;
    }
    Ok(())
}

/// Makes the closing of `board` follow its slots, under `new_rule` if that is given.
pub fn update_closing(
    staging: &mut Staging<impl Store>,
    board: BoardId,
    new_rule: Option<KeepRule>,
) -> Result<(), StoreError> {
    let earlier = staging.state.replica_set().closings().get_closing(board);
    let mut closing = Closing { rule: new_rule.unwrap_or(earlier.rule), ..earlier };
    if let Some(slots) = staging.state.get_repaired_boards().get(&board) {
        let was_open = staging.flushed().boards().get(&board).is_some_and(|earlier| !earlier.is_closed());
        closing = closing.follow_board(slots, was_open);
    }
    if closing == earlier { Ok(()) } else { staging.record(ReplicaSetEvent::ClosingChanged(board, closing)) }
}

/// Lowers the times of the joins of `boards` to `latest_s`, since the local clock can be ahead.
pub fn limit_join_times(
    staging: &mut Staging<impl Store>,
    boards: &BoardSet,
    latest_s: u64,
) -> Result<(), StoreError> {
    for board in boards.iter() {
        let rule = staging.state.replica_set().closings().get_closing(board).rule;
        if matches!(rule, KeepRule::JoinedAt(joined_s) if joined_s > latest_s) {
            update_closing(staging, board, Some(KeepRule::JoinedAt(latest_s)))?;
        }
    }
    Ok(())
}

/// Stops comparing clocks for `boards`. Their copies have each closing that the archives had at the join, so any other
/// counts as later.
pub fn confirm_joins(
    staging: &mut Staging<impl Store>,
    boards: impl Iterator<Item = BoardId>,
) -> Result<(), StoreError> {
    for board in boards {
        // A closing that is staged must still be judged by its date.
        update_closing(staging, board, None)?;
        if let KeepRule::JoinedAt(_) = staging.state.replica_set().closings().get_closing(board).rule {
            // A holder's open copy can still replace the snapshot that has brought this closing.
            let closing = staging.state.find_closed_value(board).filter(|(_, is_closed)| *is_closed);
            let rule = closing.map_or(KeepRule::default(), |(stamp, _)| KeepRule::UntilReopened(stamp));
            update_closing(staging, board, Some(rule))?;
        }
    }
    Ok(())
}

/// Confirms the joins of the active boards after a meeting with `peer`, if they are current as of a later time.
pub fn confirm_active_joins(staging: &mut Staging<impl Store>, peer: DeviceId) -> Result<(), StoreError> {
    let Some(time) = staging.state.get_current_archive_time() else { return Ok(()) };
    let is_direct = time.archive == peer && time.disconnected_s == 0;
    let confirmed = staging.state.replica_set().closings().list_join_times().filter(|&(board, joined_s)| {
        staging.state.active().contains(board) && (is_direct || time.get_shown_time_s() > Some(joined_s))
    });
    let boards = Vec::from_iter(confirmed.map(|(board, _)| board));
    confirm_joins(staging, boards.into_iter())
}

/// Leaves each closed board that this tablet does not keep, once archives have all of its entries. It waits while a
/// reopening may be on its way: in a download, among archived entries, held back, or in a replacement. Returns whether it
/// left any.
pub fn leave_closed_boards(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    now: Time,
) -> Result<bool, StoreError> {
    if staging.state.role().is_archive() {
        return Ok(false);
    }
    apply_board_updates(staging)?;
    let state = &staging.state;
    if state.replica_set().closings().list_leaving_boards().next().is_none()
        || state.lacks_archived_entries()
        || !state
            .replacements()
            .select_withheld_boards(&state.replica_set().closings().list_leaving_boards().collect())
            .is_empty()
        || staging.downloads.is_open(Download::Other, now)
    {
        return Ok(false);
    }
    // A pinned entry came from an archive, and this device keeps its copy after leaving the board.
    let confirmed = state.archived().union(state.custody().pinned_dots());
    let is_confirmed = |board: &BoardId| {
        state.visibility().board_heads().get(board).is_some_and(|heads| heads.is_subset(&confirmed))
    };
    let mut leave: Vec<BoardId> =
        state.replica_set().closings().list_leaving_boards().filter(is_confirmed).collect();
    if !leave.is_empty() {
        staging.store.scan_dots(&state.whole().difference(state.visible()), &mut |entry| {
            for (board, slice) in entry.slices() {
                if BoardUpdate::from_slice(slice, entry.stamp)
                    .is_some_and(|(_, update)| update.closed == Some(false))
                {
                    leave.retain(|&other| other != board);
                }
            }
        })?;
    }
    if leave.is_empty() {
        return Ok(false);
    }
    let leave = BoardSet::from_iter(leave);
    repair_boards(staging, repair, &leave)?;
    let (hidden, clock_s) = (staging.state.hidden().clone(), staging.state.read_alert_clock(now));
    staging.record(ReplicaSetEvent::Changed { join: BoardSet::default(), leave: leave.clone() })?;
    for board in leave.iter() {
        // A gateway can cache a board that it has left as a tablet.
        let earlier_leave = staging.state.replica_set().closings().get_closing(board).leave;
        let leave = (earlier_leave.filter(|leave| !leave.was_hidden)).or(Some(AutomaticLeave {
            end_clock_s: clock_s + u64::from(LIFETIME_S),
            was_hidden: hidden.contains(board),
        }));
        staging.record(ReplicaSetEvent::ClosingChanged(board, Closing { leave, ..Closing::default() }))?;
    }
    Ok(true)
}

/// Removes `boards` from the alert scope, if they are in it only because a closing made this device leave them.
pub fn forget_automatic_leaves(
    staging: &mut Staging<impl Store>,
    boards: &BoardSet,
) -> Result<(), StoreError> {
    for board in boards.iter() {
        let closing = staging.state.replica_set().closings().get_closing(board);
        if closing.leave.is_some_and(|leave| !leave.was_hidden) {
            staging.record(ReplicaSetEvent::ClosingChanged(board, Closing { leave: None, ..closing }))?;
        }
    }
    Ok(())
}
