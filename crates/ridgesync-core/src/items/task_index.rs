//! Finds the slots of a task on all boards of a device, and the tasks that those boards show inconsistently.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use imbl::ordmap::DiffItem;
use smallvec::SmallVec;

use super::repair_scope::RepairScope;
use super::{Birth, BoardMap, BoardState, ItemKey, Slot};
use crate::BoardId;

/// Follows the changes of one device's boards.
///
/// Location keys lead from a due slot to the other copies of its task, but not back, and only through stored boards. So
/// the index has every due slot. On a device that lacks some boards it also has each slot of a task that may have moved.
#[derive(Clone, Debug, Default)]
pub struct TaskIndex {
    stores_every_board: bool,
    /// The boards as of the last update.
    boards: BoardMap,
    /// The hash of a key, and an index in `board_ids`.
    entries: BTreeSet<(u64, u32)>,
    board_ids: Vec<BoardId>,
    board_indices: HashMap<BoardId, u32>,
}

impl TaskIndex {
    /// Starts with no boards.
    pub fn new(stores_every_board: bool) -> Self {
        Self { stores_every_board, ..Self::default() }
    }

    /// Takes `boards` as the current state. Returns a slot of each changed task that a board would show differently
    /// after a repair, ascending by key.
    pub fn update(&mut self, boards: &BoardMap) -> Vec<(BoardId, Slot)> {
        let earlier = std::mem::replace(&mut self.boards, boards.clone());
        let (mut changed, mut removed) = (Vec::new(), BTreeSet::new());
        for difference in earlier.diff(boards) {
            let (&board, old_state, state) = match difference {
                DiffItem::Add(board, state) => (board, &BoardState::default(), state),
                DiffItem::Update { old, new } => (new.0, old.1, new.1),
                DiffItem::Remove(board, _) => {
                    removed.extend(self.board_indices.get(board).copied());
                    continue;
                }
            };
            let is_skipped =
                self.stores_every_board && earlier.is_empty() && state.due_items().next().is_none();
            if !is_skipped {
                state.visit_changed_slots(old_state, |slot| {
                    changed.extend(
                        self.insert_slot(board, slot).map(|hash| (hash, slot.key(), !slot.is_due(), board)),
                    );
                });
            }
        }
        if !removed.is_empty() {
            self.entries.retain(|(_, board_index)| !removed.contains(board_index));
        }
        changed.sort_unstable();
        let mut inconsistent = Vec::new();
        for changes in changed.chunk_by(|left, right| left.1 == right.1) {
            let (hash, key, is_stated, board) = changes[0];
            // Items of unknown birth on two boards may be different items, so each due slot is followed by itself.
            let mut start_boards: SmallVec<[BoardId; 4]> = self.list_boards_by_hash(hash).collect();
            if key.birth != Birth::Unknown {
                let is_alone = start_boards.is_empty()
                    || (is_stated && !self.stores_every_board && start_boards[..] == [board]);
                // A listed board may have lost its slot to a snapshot.
                start_boards = (!is_alone).then_some(board).into_iter().collect();
            }
            start_boards.retain(|board| {
                RepairScope::new(boards, self.list_boards(key).chain([*board]), key).is_inconsistent()
            });
            let slots = start_boards.into_iter().map(|board| (board, boards.get(&board)));
            inconsistent.extend(
                slots.filter_map(|(board, state)| Some((board, state?.get_slot_by_key(key)?.clone()))),
            );
        }
        inconsistent.sort_by(|left, right| left.1.key().cmp(&right.1.key()));
        inconsistent
    }

    /// The boards that may have a slot of the task `key`, besides those that its location keys lead to.
    pub(super) fn list_boards(&self, key: ItemKey<'_>) -> impl Iterator<Item = BoardId> {
        let hash = key.birth.board().map(|_| hash_key(key));
        hash.into_iter().flat_map(|hash| self.list_boards_by_hash(hash))
    }

    fn list_boards_by_hash(&self, hash: u64) -> impl Iterator<Item = BoardId> {
        let entries = self.entries.range((hash, 0)..=(hash, u32::MAX));
        entries.map(|&(_, board_index)| self.board_ids[board_index as usize])
    }

    /// Returns the hash of the key of `slot`, unless no other board can have the item.
    fn insert_slot(&mut self, board: BoardId, slot: &Slot) -> Option<u64> {
        let key = slot.key();
        let is_unmoved =
            key.birth.board() == Some(board) && slot.tallies().slice_count == 1 && slot.is_located();
        if !slot.is_due() && (is_unmoved || (matches!(key.birth, Birth::Supply { .. }) && slot.is_located()))
        {
            return None;
        }
        let board_index = *self.board_indices.entry(board).or_insert_with(|| {
            self.board_ids.push(board);
            self.board_ids.len() as u32 - 1
        });
        let hash = hash_key(key);
        if slot.is_due() || (!self.stores_every_board && key.birth.board().is_some()) {
            self.entries.insert((hash, board_index));
        } else {
            self.entries.remove(&(hash, board_index));
        }
        Some(hash)
    }
}

fn hash_key(key: ItemKey<'_>) -> u64 {
    FixedState::default().hash_one(key)
}
