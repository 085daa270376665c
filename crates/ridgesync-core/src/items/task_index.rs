//! Finds the slots of a task on all boards of a device, and the tasks that those boards show inconsistently.

use std::collections::BTreeSet;

use foldhash::HashMap;
use hashbrown::HashTable;
use imbl::ordmap::DiffItem;
use smallvec::SmallVec;

use super::key_hashes::{HashIndex, IndexScope};
use super::repair_scope::RepairScope;
use super::unjoined_copies::UnjoinedCopies;
use super::{Birth, BoardMap, BoardState, ItemKey, Slot, parse_slice};
use crate::BoardId;
use crate::types::parallel::map_items;

/// Follows the changes of one device's boards.
///
/// Location keys lead from a due slot to the other copies of its task, but not back, and only through stored boards. So
/// the index has every due or pending slot, and every slot with values of a deleted task, to which a repair of an earlier
/// release may have removed the key. On a device that lacks some boards it also has each slot of a task that may have moved.
/// A slot that has only its create is not listed, since the birth names its board.
#[derive(Clone, Debug, Default)]
pub struct TaskIndex {
    stores_every_board: bool,
    /// The boards as of the last update.
    boards: BoardMap,
    /// Whether `initial_entries` lacks the slots of `boards`.
    needs_build: bool,
    /// See [`TaskIndex::repeats_marks`].
    repeats_marks: bool,
    /// The slots that the boards had before the first update. One stays listed as long as its board, which costs only a search.
    initial_entries: HashIndex,
    entries: HashTable<IndexEntry>,
    board_ids: Vec<BoardId>,
    board_indices: HashMap<BoardId, u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C, packed(4))]
struct IndexEntry {
    /// The hash of the slot's key.
    hash: u64,
    /// An index in `board_ids`.
    board_index: u32,
}

/// The hash of a slot's key, its board, and the slot.
type ChangedSlot<'a> = (u64, BoardId, &'a Slot);

/// A changed slot with all that the index reads of it, so that other threads can compute that.
struct ClassifiedSlot<'a> {
    slot: &'a Slot,
    /// The hash of its key.
    hash: u64,
    /// See [`IndexScope::needs_check`].
    needs_check: bool,
    is_listed: bool,
}

/// What the boards of a device must not show as it is. The public lists are ascending by key.
#[derive(Debug, Default)]
pub struct Inconsistencies {
    /// A slot of each task that a board would show differently after a repair.
    pub slots: Vec<(BoardId, Slot)>,
    /// Encoded operations on one slot each, which add minimum versions.
    pub operations: Vec<(BoardId, Vec<u8>)>,
    /// On a device that lacks some boards, the changed slots that need a verdict. They can be shown without it.
    undecided_slots: Vec<(BoardId, Slot)>,
}

impl Inconsistencies {
    /// Divides `operations` into runs that each fit an entry: about `max_length` bytes, and one operation per slot.
    pub fn divide_operations(&self, max_length: usize) -> impl Iterator<Item = &[(BoardId, Vec<u8>)]> {
        let mut length = 0;
        self.operations.chunk_by(move |left, right| {
            length += left.1.len();
            let fits = length + right.1.len() <= max_length && get_target(left) != get_target(right);
            if !fits {
                length = 0;
            }
            fits
        })
    }

    /// The board and the key of each slot and operation.
    pub(super) fn list_keys(&self) -> impl Iterator<Item = (BoardId, ItemKey<'_>)> {
        let slots = self.slots.iter().chain(&self.undecided_slots).map(|(board, slot)| (*board, slot.key()));
        slots.chain(self.operations.iter().map(get_target).filter_map(|(key, board)| Some((board, key?))))
    }

    /// Keeps the slots and the operations whose key satisfies `is_kept`.
    pub(super) fn retain_keys(&mut self, is_kept: impl Fn(ItemKey<'_>) -> bool) {
        self.slots.retain(|(_, slot)| is_kept(slot.key()));
        self.undecided_slots.retain(|(_, slot)| is_kept(slot.key()));
        self.operations.retain(|operation| get_target(operation).0.is_some_and(&is_kept));
    }

    /// Whether the boards can be shown.
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.operations.is_empty()
    }
}

impl TaskIndex {
    /// Starts with no boards.
    pub fn new(stores_every_board: bool) -> Self {
        Self { stores_every_board, ..Self::default() }
    }

    /// Starts with `boards`, for which an update has returned nothing. The first update indexes them without a check.
    pub fn with_consistent_boards(stores_every_board: bool, boards: BoardMap) -> Self {
        Self { stores_every_board, boards, needs_build: true, ..Self::default() }
    }

    /// Takes `boards` as the current state. Returns the inconsistencies of the changed tasks.
    pub fn update(&mut self, boards: &BoardMap) -> Inconsistencies {
        let earlier = std::mem::replace(&mut self.boards, boards.clone());
        self.repeats_marks = self.stores_every_board && earlier.is_empty() && !self.needs_build;
        if std::mem::take(&mut self.needs_build) {
            self.build_initial_entries(&earlier);
        }
        let mut changed = Vec::new();
        self.insert_changed_slots(&earlier, boards, |slot| changed.push(slot));
        changed.sort_unstable_by_key(|(hash, ..)| *hash);
        let groups = Vec::from_iter(changed.chunk_by(|left, right| left.0 == right.0));
        let results = map_items(&groups, self.stores_every_board, |changes| {
            let mut changes = SmallVec::<[_; 8]>::from_slice(changes);
            changes.sort_unstable_by_key(|(_, board, slot)| (slot.key(), !slot.is_due(), *board));
            let mut inconsistencies = Inconsistencies::default();
            for changes in changes.chunk_by(|left, right| left.2.key() == right.2.key()) {
                self.check_task(boards, changes, &mut inconsistencies);
            }
            inconsistencies
        });
        let mut inconsistencies = Inconsistencies::default();
        let undecided = changed.iter().take_while(|_| !self.stores_every_board);
        let undecided =
            undecided.filter(|(_, board, slot)| slot.is_due() && slot.parse().needs_verdict(*board));
        inconsistencies.undecided_slots.extend(undecided.map(|(_, board, slot)| (*board, (*slot).clone())));
        for Inconsistencies { slots, operations, .. } in results {
            inconsistencies.slots.extend(slots);
            inconsistencies.operations.extend(operations);
        }
        inconsistencies.slots.sort_by(|left, right| left.1.key().cmp(&right.1.key()));
        inconsistencies.operations.sort_by(|left, right| get_target(left).cmp(&get_target(right)));
        inconsistencies
    }

    pub(super) fn stores_every_board(&self) -> bool {
        self.stores_every_board
    }

    /// Indexes `boards` by the hashes that their chunks have stored.
    fn build_initial_entries(&mut self, boards: &BoardMap) {
        let stores_every_board = self.stores_every_board;
        let (mut listed, mut entry_count) = (Vec::new(), 0);
        for (&board, state) in boards {
            let (scope, earlier_count) = (IndexScope { board, stores_every_board }, entry_count);
            state.slots.chunks().for_each(|chunk| chunk.visit_key_hashes(scope, |_| entry_count += 1));
            if entry_count > earlier_count || !stores_every_board {
                listed.push((scope, state, self.insert_board(board)));
            }
        }
        self.initial_entries = HashIndex::new(entry_count, |visit| {
            for &(scope, state, board_index) in &listed {
                state
                    .slots
                    .chunks()
                    .for_each(|chunk| chunk.visit_key_hashes(scope, |hash| visit(hash, board_index)));
            }
        });
    }

    /// Returns the index of `board` in `board_ids`.
    fn insert_board(&mut self, board: BoardId) -> u32 {
        *self.board_indices.entry(board).or_insert_with(|| {
            self.board_ids.push(board);
            self.board_ids.len() as u32 - 1
        })
    }

    /// Indexes the slots that differ between `earlier` and `boards`, and visits those that another board can have.
    fn insert_changed_slots<'a>(
        &mut self,
        earlier: &'a BoardMap,
        boards: &'a BoardMap,
        mut visit: impl FnMut(ChangedSlot<'a>),
    ) {
        let (mut removed, mut changes, empty) = (BTreeSet::new(), Vec::new(), BoardState::default());
        for difference in earlier.diff(boards) {
            let (&board, old_state, state) = match difference {
                DiffItem::Add(board, state) => (board, &empty, state),
                DiffItem::Update { old, new } => (new.0, old.1, new.1),
                DiffItem::Remove(board, _) => {
                    removed.extend(self.board_indices.get(board).copied());
                    continue;
                }
            };
            let has_open_slot = || {
                state.due_items().next().is_some()
                    || state.pending_tasks().next().is_some()
                    || state.slots().any(|slot| slot.may_have_conflict() || slot.has_deleted_values())
            };
            if !self.stores_every_board || !earlier.is_empty() || has_open_slot() {
                changes.push((board, old_state, state));
            }
        }
        let stores_every_board = self.stores_every_board;
        let changed_slots = map_items(&changes, stores_every_board, |&(board, old_state, state)| {
            let (scope, mut slots) = (IndexScope { board, stores_every_board }, Vec::new());
            state.visit_changed_slots(old_state, |slot| slots.extend(ClassifiedSlot::new(scope, slot)));
            slots
        });
        for (&(board, ..), slots) in changes.iter().zip(changed_slots) {
            let board_index = self.insert_board(board);
            for classified in slots.into_iter().filter(|slot| self.insert_slot(board_index, slot)) {
                visit((classified.hash, board, classified.slot));
            }
        }
        if !removed.is_empty() {
            self.entries.retain(|entry| !removed.contains(&{ entry.board_index }));
            self.initial_entries.remove_boards(|board_index| removed.contains(&board_index));
        }
    }

    /// Adds what the task of `changes` needs to `inconsistencies`. A due slot comes first in `changes`.
    fn check_task(
        &self,
        boards: &BoardMap,
        changes: &[ChangedSlot<'_>],
        inconsistencies: &mut Inconsistencies,
    ) {
        let (hash, board, slot) = changes[0];
        let (key, mut indexed_boards) = (slot.key(), self.list_boards_by_hash(hash));
        indexed_boards.extend(self.find_unmoved_copy(key));
        let is_open = slot.is_due() || (self.stores_every_board && slot.is_pending());
        let is_alone =
            indexed_boards.is_empty() || (!is_open && indexed_boards[..] == [board] && changes.len() == 1);
        let may_have_marks =
            key.birth.board().is_some() && changes.iter().any(|(.., slot)| slot.may_have_conflict());
        if is_alone && !may_have_marks {
            return;
        }
        let is_supply = matches!(key.birth, Birth::Supply { .. });
        let start_boards = indexed_boards
            .into_iter()
            .chain(changes.iter().map(|(_, board, _)| *board).filter(|_| self.stores_every_board))
            .filter(|_| !is_supply)
            .chain([board]);
        let changed_slots = changes.iter().map(|&(_, board, slot)| (board, slot));
        let scope = RepairScope::with_known_slots(boards, start_boards, key, changed_slots);
        let (slot_count, mut withheld_links) = (inconsistencies.slots.len(), BTreeSet::new());
        if key.birth == Birth::Unknown {
            // Items of unknown birth on two boards may be different items, so each due slot is followed by itself.
            for &(board, _) in scope.slots().iter().filter(|(_, slot)| slot.is_due) {
                let linked = RepairScope::new(boards, [board].into_iter(), key);
                if self.is_ambiguous(boards, key, &linked) {
                    withheld_links.extend(linked.slots().iter().map(|(other, _)| (board, *other)));
                } else if linked.is_inconsistent() {
                    inconsistencies
                        .slots
                        .extend(boards[&board].get_slot_by_key(key).map(|slot| (board, slot.clone())));
                }
            }
        } else if scope.is_inconsistent() || (self.repeats_marks && scope.may_have_unlogged_marks()) {
            inconsistencies.slots.push((board, slot.clone()));
        }
        if inconsistencies.slots.len() == slot_count
            && !(self.stores_every_board && withheld_links.is_empty())
        {
            let copies = UnjoinedCopies::new(scope.slots(), withheld_links);
            inconsistencies.operations.extend(copies.build_operations());
        }
    }

    /// The board of the create of the task `key`, if its slot is unlisted and shows the task. No key leads to that slot from
    /// the others once the move that left it is written off or void.
    fn find_unmoved_copy(&self, key: ItemKey<'_>) -> Option<BoardId> {
        let board = key.birth.board().filter(|_| !self.stores_every_board)?;
        let slot = self.boards.get(&board)?.get_slot_by_key(key)?;
        (!IndexScope { board, stores_every_board: false }.needs_check(slot)).then_some(board)
    }

    /// Whether the `linked` slots of `key` may belong to several tasks, so that they get no repair.
    pub(super) fn is_ambiguous<'a>(
        &self,
        boards: &'a BoardMap,
        key: ItemKey<'a>,
        linked: &RepairScope<'a>,
    ) -> bool {
        linked.is_ambiguous(|| {
            // An archive's index lacks the forwarding records. Its slots are provisional only while it cannot translate.
            if self.stores_every_board {
                return RepairScope::new(boards, boards.keys().copied(), key);
            }
            let linked_boards = linked.slots().iter().map(|(board, _)| *board);
            RepairScope::new(boards, linked_boards.chain(self.list_boards_by_hash(key.compute_hash())), key)
        })
    }

    /// Whether the last update was the first of an upgraded archive. Release 0.4 saved marks that no repair has under that winner,
    /// so a repair gives them to the other devices.
    pub(super) fn repeats_marks(&self) -> bool {
        self.repeats_marks
    }

    /// The boards that may have a slot of the task `key`, besides those that its location keys lead to.
    pub(super) fn list_boards(&self, key: ItemKey<'_>) -> impl Iterator<Item = BoardId> {
        let hash = key.birth.board().map(|_| key.compute_hash());
        hash.into_iter().flat_map(|hash| self.list_boards_by_hash(hash))
    }

    /// In the order in which the index first saw them.
    fn list_boards_by_hash(&self, hash: u64) -> SmallVec<[BoardId; 8]> {
        let entries = self.entries.iter_hash(hash).filter(|entry| { entry.hash } == hash);
        let mut indices: SmallVec<[u32; 8]> = entries.map(|entry| entry.board_index).collect();
        indices.extend(self.initial_entries.list_board_indexes(hash));
        indices.sort_unstable();
        indices.dedup();
        indices.into_iter().map(|index| self.board_ids[index as usize]).collect()
    }

    /// Returns false if no other board can have the item of `slot`.
    fn insert_slot(&mut self, board_index: u32, slot: &ClassifiedSlot<'_>) -> bool {
        let (hash, entry) = (slot.hash, IndexEntry { hash: slot.hash, board_index });
        if !slot.needs_check {
            return !self.list_boards_by_hash(hash).is_empty();
        }
        if slot.is_listed {
            if self.initial_entries.list_board_indexes(hash).all(|other| other != board_index) {
                self.entries.entry(hash, |other| *other == entry, |other| other.hash).or_insert(entry);
            }
        } else if let Ok(found) = self.entries.find_entry(hash, |other| *other == entry) {
            found.remove();
        }
        true
    }
}

impl<'a> ClassifiedSlot<'a> {
    /// `None` if `slot` alone shows that no other board can have its item.
    fn new(scope: IndexScope, slot: &'a Slot) -> Option<Self> {
        let needs_check = scope.needs_check(slot);
        let is_unlisted_task = || !scope.stores_every_board && slot.key().birth.board().is_some();
        (needs_check || is_unlisted_task()).then(|| Self {
            slot,
            hash: slot.key().compute_hash(),
            needs_check,
            is_listed: needs_check && scope.lists_slot(slot),
        })
    }
}

/// The key and the board of an encoded operation.
fn get_target((board, operation): &(BoardId, Vec<u8>)) -> (Option<ItemKey<'_>>, BoardId) {
    (parse_slice(operation).next().map(|operation| operation.key()), *board)
}
