//! Which marks a device lists. A slot keeps its marks for good unless a later slice reaches it.

use crate::BoardId;
use crate::items::{Birth, BoardMap, Conflict, Location, Slot, SlotData};

/// The conflicts that `board` records, each with its slot, without those that another of `boards` shows to be closed.
pub fn list_current_conflicts(boards: &BoardMap, board: BoardId) -> Vec<(&Slot, Conflict)> {
    let mut conflicts = boards[&board].list_slot_conflicts(board);
    conflicts.retain_mut(|(slot, conflict)| follow_winner(boards, slot, conflict));
    let (slots, marked_count) = (&boards[&board], conflicts.len());
    for slot in slots.due_items().flat_map(|id| slots.slots_with_id(id.as_bytes())) {
        conflicts
            .extend(list_unmarked_moves(boards, board, slot).into_iter().map(|conflict| (slot, conflict)));
    }
    if conflicts.len() > marked_count {
        conflicts.sort_by(|(_, left), (_, right)| left.item().cmp(right.item()));
    }
    conflicts
}

/// The moves out of `board` that have lost to a concurrent departure in `slot`, and that no repair has marked yet. A stored
/// slot on a destination gives the verdict itself, and one on the winner's board can show that the conflict is closed.
fn list_unmarked_moves(boards: &BoardMap, board: BoardId, slot: &Slot) -> Vec<Conflict> {
    if !slot.is_due() || slot.tallies().task_balance >= 0 || slot.key().birth.is_untranslated() {
        return Vec::new();
    }
    let data = slot.parse();
    let mut departures = data.list_concurrent_departures(board);
    let Some(winner) = departures.pop() else { return Vec::new() };
    let task =
        winner.board.and_then(|board| boards.get(&board)).map(|slots| slots.get_slot_by_key(slot.key()));
    let is_open = match task {
        Some(task) => task.is_some_and(|task| task.parse().has_winner(winner)),
        None => !has_later_winner(boards, slot),
    };
    let item = task.flatten().unwrap_or(slot).id();
    let describe_move = |key: Location| {
        let to = key
            .board
            .filter(|to| is_open && !boards.contains_key(to) && !data.lost_moves.has_verdict(*to))?;
        Some(Conflict::SupersededMove { item: item.to_owned(), to, stamp: key.stamp, winner: winner.board })
    };
    departures.into_iter().filter_map(describe_move).collect()
}

impl SlotData<'_> {
    /// The keys of the departures that end the task's last stay on `board`, which holds this slot, ascending. It is empty if a
    /// key can be that of a move between other boards, which a repair or a compression has brought.
    fn list_concurrent_departures(&self, board: BoardId) -> Vec<Location> {
        let arrival =
            self.locations.iter().find(|key| key.board == Some(board)).filter(|_| !self.is_compressed);
        let Some(arrival) = arrival else { return Vec::new() };
        let mut keys = Vec::from_iter(self.locations.iter().copied().filter(|key| key.stamp > arrival.stamp));
        keys.sort_by_key(Location::rank);
        // The balance has counted each departure.
        if keys.len() as i64 > 1 - self.tallies.task_balance { Vec::new() } else { keys }
    }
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
