//! Separates merged tasks without a birth after the result has left the board of the merge, and gives each separated task
//! the operations on its old key that reach an archive later.
//!
//! The old key keeps at most one of the tasks. It is never moved or revived here, only deleted, so no repair undoes another.

use std::collections::BTreeMap;

use smallvec::smallvec;

use super::repair_scope::RepairScope;
use super::restoration::{LoggedOperation, find_copy};
use super::separation::{MergedTask, SharedLog, get_create_stamp, may_precede, separate_tasks};
use super::succession::is_succession;
use super::{
    Address, Birth, BoardMap, Content, Effect, ItemKey, ItemKind, Location, Slot, SlotData, collect_slices,
};
use crate::{BoardId, Stamp};

/// Whether more tasks without a birth have reached `slot` than have left it, although its board shows none. A move that
/// lost has the same result.
pub fn may_have_lost_task(slot: &Slot) -> bool {
    !slot.is_located() && slot.key().birth == Birth::Unknown && slot.tallies().task_balance > 0
}

/// Whether a task has been separated from the key of `slot`, so that a change of `slot` can be meant for that task.
pub fn has_separated_task(slot: &Slot) -> bool {
    slot.key().birth == Birth::Unknown && slot.parse().content.has_separation_mark()
}

/// Whether `boards`, which must be all boards, show fewer tasks with `key` than were created and not deleted.
pub fn has_missing_task(boards: &BoardMap, key: ItemKey<'_>) -> bool {
    let slots = boards.values().filter_map(|state| state.get_slot_by_key(key));
    let is_task = |slot: &Slot| slot.is_located() && slot.shown_kind() != Some(ItemKind::Supply);
    slots.map(|slot| slot.tallies().task_balance - i64::from(is_task(slot))).sum::<i64>() > 0
}

/// The slices of the next entry that the tasks in the slot of `key` on `board` need. Each that has left a board only as a
/// part of another returns to the board of its own last move. `log` has the operations on `key`, and `namesake_log` the
/// others on its id. They and `boards` must be complete.
pub fn build_late_separation(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    log: &[LoggedOperation<'_>],
    namesake_log: &[LoggedOperation<'_>],
) -> Option<Vec<(BoardId, Vec<u8>)>> {
    let get_slot = |board: BoardId| boards.get(&board)?.get_slot_by_key(key);
    let find_winner = |board| RepairScope::new(boards, [board].into_iter(), key).find_winner();
    let slot = get_slot(board).filter(|slot| may_have_lost_task(slot) || has_separated_task(slot))?.parse();
    let (winner, copy) = (find_winner(board)?, find_copy(boards, board, key));
    if copy.as_ref().map(|(board, _)| *board) != winner.board {
        return None;
    }
    let mut log = SharedLog::new(log, copy.as_ref().map_or(&slot, |(_, copy)| copy).incarnation);
    let paths = log.trace_paths().filter(|paths| paths.len() > 1)?;
    let separated: BTreeMap<_, _> =
        paths.keys().filter_map(|&origin| Some((origin, log.find_separated(boards, key, origin)?))).collect();
    let find_succeeded = |delete: &LoggedOperation<'_>| {
        let mut operations = namesake_log.iter().filter(|logged| {
            (logged.stamp, logged.operation.birth.board()) == (delete.stamp, Some(delete.board))
                && !logged.operation.birth.is_from_create()
        });
        operations.find_map(|logged| log.find_origin(logged))
    };
    let list_own_operations =
        |birth| namesake_log.iter().filter(move |logged| logged.operation.birth == birth);
    let find_separation_stamp = |origin: &BoardId| {
        list_own_operations(separated.get(origin)?.1.birth).map(|logged| logged.stamp).min()
    };
    // On a board that has held several, a delete is of the one that had the key last, once none of them has it.
    let is_deleted_by = |origin: &BoardId, delete: &LoggedOperation<'_>| {
        let mut candidates =
            paths.iter().filter(|(_, path)| path.iter().any(|arrival| may_precede(arrival, delete)));
        candidates.clone().any(|(other, _)| other == origin)
            && candidates.all(|(other, _)| {
                other == origin
                    || find_separation_stamp(other)
                        .is_some_and(|stamp| Some(stamp) < find_separation_stamp(origin))
            })
    };
    for (origin, (first_board, first)) in &separated {
        // The succession was concurrent with the separation. A task that clients have changed since must stay.
        let has_successor = log.list_deletes().any(|delete| find_succeeded(delete) == Some(*origin));
        if has_successor
            && list_own_operations(first.birth).all(|logged| logged.operation.effect.is_maintenance())
        {
            match find_copy(boards, *first_board, first.key()) {
                Some((board, copy)) => return Some(vec![(board, copy.encode_overruling_delete()?)]),
                None => continue,
            }
        }
        let deletes = log
            .list_deletes()
            .filter(|delete| is_deleted_by(origin, delete) && !is_succession(delete, namesake_log));
        let keys = (paths[origin].iter().map(|arrival| Location::new(Some(arrival.board), arrival.stamp)))
            .chain(deletes.map(|delete| Location::new(None, delete.stamp)));
        let is_client_key = |logged: &LoggedOperation<'_>| {
            let effect = &logged.operation.effect;
            logged.has_key(first.key()) && (effect.is_delete() || matches!(effect, Effect::MoveIn { .. }))
        };
        let (key, has_own_key) = (keys.max_by_key(Location::rank)?, namesake_log.iter().any(is_client_key));
        let operations = encode_late_key(boards, (*first_board, first), key, has_own_key);
        if !operations.is_empty() {
            return Some(collect_slices(&operations));
        }
    }
    let last_arrivals = paths.iter().filter_map(|(&origin, path)| Some((origin, *path.last()?)));
    let mut kept = None;
    if let Some((board, copy)) = &copy {
        let is_winner = |logged: &&LoggedOperation<'_>| (logged.stamp, Some(logged.board)) == winner.rank();
        let mover = *paths.iter().find(|(_, path)| path.iter().any(is_winner))?.0;
        let present = (last_arrivals.clone())
            .filter(|(origin, last)| last.board == *board && !separated.contains_key(origin))
            .max_by_key(|(_, last)| last.stamp);
        // While the slot has its mark, `build_separation` writes its values too. Another choice would undo them without end.
        let merged = copy.has_merged_items().then(|| log.find_kept_origin(*board)).flatten();
        let is_unseparated = |origin: &BoardId| !separated.contains_key(origin);
        kept = match merged {
            Some(_) => merged.filter(is_unseparated),
            None => Some(mover).filter(is_unseparated).or(present.map(|(origin, _)| origin)),
        };
        // The separated task has taken over the winning move. The next call separates the others.
        if kept.is_none() {
            return Some(vec![(*board, copy.encode_overruling_delete()?)]);
        }
    }
    // A successor stands for its task, also after a later move.
    let may_be_deleted = |origin: &BoardId, last: &LoggedOperation<'_>| {
        log.list_deletes().any(|delete| {
            if let Some(succeeded) = find_succeeded(delete) {
                return succeeded == *origin;
            }
            let precedes = |arrival: &&LoggedOperation<'_>| may_precede(arrival, delete);
            (delete.stamp > last.stamp || is_succession(delete, namesake_log))
                && (paths[origin].iter().any(precedes) || !paths.values().flatten().any(precedes))
        })
    };
    // Concurrent departures cancel a return in `task_balance`. The delete of a succession proves the loss without it.
    let is_succession_winner = log
        .list_deletes()
        .any(|delete| (delete.stamp, None) == winner.rank() && find_succeeded(delete).is_some());
    let is_lost = |last: &LoggedOperation<'_>| {
        get_slot(last.board)
            .is_some_and(|slot| may_have_lost_task(slot) || !separated.is_empty() || is_succession_winner)
            && find_winner(last.board).is_some_and(|other| other.rank() == winner.rank())
    };
    let tasks = last_arrivals.filter(|(origin, last)| {
        Some(*origin) != kept
            && (separated.contains_key(origin) || (!may_be_deleted(origin, last) && is_lost(last)))
    });
    let tasks = tasks.map(|(origin, last)| MergedTask {
        origin,
        created: get_create_stamp(last),
        arrival: Address { stamp: last.stamp, board: last.board },
        separated: find_separation_stamp(&origin),
    });
    let kept = copy.as_ref().zip(kept).map(|((board, copy), origin)| (*board, copy, origin));
    Some(separate_tasks(boards, key, &log, kept, &Vec::from_iter(tasks)))
}

/// The encoded operations, each with its board, that give the separated task whose first slot is `first` on `board` the
/// move or the delete `key`, if that beats its own. Unless a client has moved or deleted it since (`has_own_key`), that
/// key always does: a separation can give a task a later stamp than its last move had.
fn encode_late_key(
    boards: &BoardMap,
    (board, first): (BoardId, &SlotData<'_>),
    mut key: Location,
    has_own_key: bool,
) -> Vec<(BoardId, Vec<u8>)> {
    let winner = RepairScope::new(boards, [board].into_iter(), first.key()).find_winner();
    if let Some(winner) =
        winner.filter(|winner| !has_own_key && winner.board.is_some() && winner.board != key.board)
    {
        key.stamp = key.stamp.max(Stamp(winner.stamp.0.saturating_add(1)));
    }
    match key.to_address() {
        _ if winner.is_some_and(|winner| winner.rank() >= key.rank()) => Vec::new(),
        Some(destination) => first.encode_late_move(board, destination),
        None => vec![(board, first.encode_repair_with_keys(Content::default(), smallvec![key]))],
    }
}
