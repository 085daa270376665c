//! Which marks a device lists. A slot keeps its marks for good unless a later slice reaches it.

use crate::BoardId;
use crate::items::{Birth, BoardMap, Conflict, Slot};

/// The conflicts that `board` records, each with its slot, without those that another of `boards` shows to be closed.
pub fn list_current_conflicts(boards: &BoardMap, board: BoardId) -> Vec<(&Slot, Conflict)> {
    let mut conflicts = boards[&board].list_slot_conflicts(board);
    conflicts.retain_mut(|(slot, conflict)| follow_winner(boards, slot, conflict));
    conflicts
}

/// Gives a superseded move the id that its task has on the board that won, and returns whether it is open. Every repair reaches
/// that board, and the task's departure closes the conflict there. So if it is stored, its slot decides.
fn follow_winner(boards: &BoardMap, slot: &Slot, conflict: &mut Conflict) -> bool {
    let Conflict::SupersededMove { item, to, stamp, winner: Some(winner) } = conflict else { return true };
    let Some(slots) = boards.get(winner) else { return !has_later_winner(boards, slot) };
    let Some(task) = slots.get_slot_by_key(slot.key()).filter(|task| task.is_located()) else {
        return false;
    };
    task.id().clone_into(item);
    task.parse().lost_moves.list_marks().any(|mark| mark == (*to, *stamp))
}

/// Whether one of `boards` has the task of `slot`, or marks, under a later winner than `slot` has. That closes the conflicts of
/// `slot`, or records them anew. No other slot counts, since a [compressed](crate::items::compress_paths) one can know of more.
fn has_later_winner(boards: &BoardMap, slot: &Slot) -> bool {
    let winner = slot.parse().location().map(|key| key.rank());
    let mut others = boards.values().filter_map(|state| state.get_slot_by_key(slot.key()));
    // Slots without a birth may be of different items.
    slot.key().birth != Birth::Unknown
        && others.any(|other| {
            let data = other.parse();
            (other.is_located() || data.lost_moves.list_marks().next().is_some())
                && data.location().map(|key| key.rank()) > winner
        })
}
