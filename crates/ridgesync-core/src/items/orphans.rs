//! Orphans: slots that the location keys of their item's other slots do not lead to, so that no repair joins them.
//!
//! A create or a move leaves them if it is written off or void. A repair of release 0.4 can leave a deleted slot so.

use imbl::ordmap::DiffItem;
use smallvec::SmallVec;

use super::repair_scope::{RepairScope, list_linked_boards};
use super::{
    Amount, Birth, BoardMap, BoardState, Content, Effect, Location, SliceOperation, Slot, SlotData,
    SlotFilter, TaskIndex, WriteTime, build_repair,
};
use crate::types::parallel::{map_items, update_in_parallel};
use crate::{BoardId, Stamp};

/// The stamp of a create that stands for a written-off one. It loses to the original if that is reissued.
pub(crate) const SUBSTITUTE_CREATE_STAMP: Stamp = Stamp::from_bits(1);

/// Calls `visit` with each slot of `boards` that has changed since `earlier`.
pub fn visit_changed_slots(boards: &BoardMap, earlier: &BoardMap, visit: impl FnMut(BoardId, &Slot)) {
    visit_changed_matches(boards, earlier, None, visit);
}

/// Like [`visit_changed_slots`], but it may skip any slot that does not match `filter`.
pub fn visit_changed_matches(
    boards: &BoardMap,
    earlier: &BoardMap,
    filter: Option<SlotFilter>,
    mut visit: impl FnMut(BoardId, &Slot),
) {
    let empty = BoardState::default();
    let mut changes = Vec::from_iter(
        list_changed_boards(boards, earlier, &empty)
            .map(|(board, old_state, state)| (board, old_state, state, SmallVec::<[&Slot; 4]>::new())),
    );
    // A new board is not searched, and its slots could be many.
    update_in_parallel(&mut changes, |(_, old_state, state, slots)| {
        if old_state.slots.count_bytes() > 0 {
            state.slots.visit_changed_slots(&old_state.slots, filter, |slot| slots.push(slot));
        }
    });
    for (board, old_state, state, slots) in changes {
        match old_state.slots.count_bytes() {
            0 => state.slots.visit_changed_slots(&old_state.slots, filter, |slot| visit(board, slot)),
            _ => slots.into_iter().for_each(|slot| visit(board, slot)),
        }
    }
}

/// The results of `map` for the slots of `boards` that have changed since `earlier`, ascending by board and key. It calls `map`
/// on several threads.
pub fn filter_map_changed_slots<R: Send>(
    boards: &BoardMap,
    earlier: &BoardMap,
    map: impl Fn(BoardId, &Slot) -> Option<R> + Sync,
) -> Vec<R> {
    let empty = BoardState::default();
    let changes = Vec::from_iter(list_changed_boards(boards, earlier, &empty));
    let results = map_items(&changes, true, |&(board, old_state, state)| {
        let mut results = Vec::new();
        state.visit_changed_slots(old_state, |slot| results.extend(map(board, slot)));
        results
    });
    results.into_iter().flatten().collect()
}

/// Each of `boards` that differs in `earlier`, with its state there or `empty`, and its present state.
fn list_changed_boards<'a>(
    boards: &'a BoardMap,
    earlier: &'a BoardMap,
    empty: &'a BoardState,
) -> impl Iterator<Item = (BoardId, &'a BoardState, &'a BoardState)> {
    earlier.diff(boards).filter_map(move |difference| match difference {
        DiffItem::Add(board, state) => Some((*board, empty, state)),
        DiffItem::Update { old, new } => Some((*new.0, old.1, new.1)),
        DiffItem::Remove(..) => None,
    })
}

/// Whether [`is_orphan`] holds for `slot` on all boards if it does on `boards`.
pub fn can_identify_orphan(boards: &BoardMap, slot: &Slot) -> bool {
    let key = slot.key();
    let stores_path = |birth_board| {
        let scope = RepairScope::new(boards, [birth_board].into_iter(), key);
        let linked = scope.slots().iter().flat_map(|(board, slot)| list_linked_boards(*board, slot));
        linked.chain([birth_board]).all(|board| boards.contains_key(&board))
    };
    slot.parse().has_only_edits() || key.birth.board().is_some_and(stores_path)
}

/// Whether `slot` on `board` may be an orphan. `boards` must be all boards, or satisfy [`can_identify_orphan`].
pub fn is_orphan(boards: &BoardMap, (board, slot): (BoardId, &Slot), has_write_offs: bool) -> bool {
    if slot.is_located() && !has_write_offs {
        return false;
    }
    let key = slot.key();
    let Some(birth_board) = key.birth.board() else {
        // The slot with the empty id has the board's properties, and never a create.
        return has_write_offs && !key.id.is_empty() && !slot.is_located() && {
            let data = slot.parse();
            data.has_only_edits() && (key.birth != Birth::Unknown || !data.counters.is_empty())
        };
    };
    let data = slot.parse();
    if data.locations.is_empty() {
        return has_write_offs && data.has_only_edits();
    }
    let is_unlinked = || {
        board != birth_board
            && RepairScope::new(boards, [birth_board].into_iter(), key).get_slot(board).is_none()
    };
    !data.has_departed(board) && (is_unlinked() || find_missed_move(boards, &data).is_some())
}

/// The winning move of the task, if that has beaten the delete in `slot` without a repair that tells it so.
fn find_missed_move(boards: &BoardMap, slot: &SlotData<'_>) -> Option<Location> {
    let delete = slot.location().filter(|winner| winner.board.is_none() && !slot.is_due)?;
    let winner = RepairScope::new(boards, slot.birth.board().into_iter(), slot.key()).find_winner()?;
    (winner.board.is_some() && winner.rank() > delete.rank())
        .then(|| Location::new(winner.board, winner.stamp))
}

/// The slices that link `orphan` on `board` to the other slots of its task, at the wall time `wall_s`. An ordinary
/// repair then joins them. If there are none, an edited item is created again, with counts of 0.
pub fn build_orphan_repair(
    boards: &BoardMap,
    index: &TaskIndex,
    (board, orphan): (BoardId, &Slot),
    wall_s: u64,
) -> Vec<(BoardId, Vec<u8>)> {
    let (key, data) = (orphan.key(), orphan.parse());
    if let Some(winner) = find_missed_move(boards, &data) {
        return vec![(
            board,
            data.encode_repair_with_keys(Content::default(), [winner].into_iter().collect()),
        )];
    }
    let birth_board = key.birth.board().filter(|&birth_board| birth_board != board);
    if !data.has_only_edits() {
        return Vec::from_iter(birth_board.map(|birth_board| (birth_board, data.encode_link(board))));
    }
    let mut slices = Vec::new();
    if let Some(birth_board) = birth_board {
        let first_slot = boards.get(&birth_board).and_then(|state| state.get_slot_by_key(key));
        if first_slot.is_some_and(|slot| slot.parse().location().is_some()) {
            return build_repair(boards, index, [(birth_board, key), (board, key)]);
        }
        let keys = [Location::new(Some(board), SUBSTITUTE_CREATE_STAMP)].into_iter().collect();
        slices.push((birth_board, data.encode_repair_with_keys(Content::default(), keys)));
    }
    let counters = data.counters.iter().map(|counter| Amount { name: counter.name, value: 0 }).collect();
    let create = SliceOperation {
        item: key.id,
        birth: key.birth,
        incarnation: data.incarnation,
        stated_count: None,
        time: Some(WriteTime { wall_s, stamp: SUBSTITUTE_CREATE_STAMP }),
        field_stamps: Vec::new(),
        dot: None,
        facts: None,
        effect: Effect::Create { fields: SmallVec::new(), counters, deltas: SmallVec::new() },
    };
    create.write(&mut slices.push_mut((board, Vec::new())).1);
    slices.sort();
    slices
}

impl SlotData<'_> {
    fn has_only_edits(&self) -> bool {
        self.locations.is_empty() && !(self.content.fields.is_empty() && self.counters.is_empty())
    }

    /// The encoded repair that gives another slot the winning key of this one, and a key that leads to its `board`.
    fn encode_link(&self, board: BoardId) -> Vec<u8> {
        let mut link = SlotData::default();
        link.merge_locations(&[Location::new(Some(board), Stamp::ZERO)]);
        link.merge_locations(self.location().map(|key| Location::new(key.board, key.stamp)).as_slice());
        self.encode_repair_with_keys(Content::default(), link.locations)
    }
}
