//! The boards as clients see them: the stored ones with the derived repairs of the open tasks.

use std::collections::{BTreeMap, BTreeSet};

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use super::open_task::{Derivation, OpenTask, TaskKey, TaskSlots};
use super::{BoardMap, BoardState, Inconsistencies, TaskIndex};
use crate::BoardId;

/// The tasks whose repair is derived.
pub type OpenTasks = OrdMap<TaskKey, OpenTask>;

/// An update takes time in proportion to the changed slots and to the boards with open tasks, and not to the number of those tasks.
/// It is empty while no task is open.
#[derive(Clone, Debug, Default)]
pub struct RepairedBoards {
    /// The stored boards of the last update.
    stored: BoardMap,
    /// The repaired copy of each stored board in `task_counts`.
    copies: BoardMap,
    /// `stored` with `copies`.
    boards: BoardMap,
    /// For each result of [`OpenTask::list_boards`], the number of its open tasks.
    task_counts: OrdMap<BoardId, usize>,
    /// Counts the updates that have derived a repair.
    revision: u64,
}

/// What [`RepairedBoards::update`] has changed.
#[derive(Default)]
pub struct RepairedUpdate {
    /// The tasks that have opened or have other inputs, and with `None` those that have closed.
    pub tasks: Vec<(TaskKey, Option<OpenTask>)>,
    /// The boards on which a derived slot has appeared, changed or gone.
    pub boards: BTreeSet<BoardId>,
    /// The inconsistencies that no derived repair has ended.
    pub remaining: Inconsistencies,
}

impl RepairedBoards {
    /// Derives the repairs of `tasks` on `boards`.
    pub fn new(boards: &BoardMap, tasks: &OpenTasks) -> Self {
        let mut repaired = Self { stored: boards.clone(), ..Self::default() };
        for (key, task) in tasks {
            let slots = match task.derive_slots(boards, key.to_item_key()) {
                Derivation::Repaired(slots) => slots,
                Derivation::Consistent | Derivation::NeedsEntry => TaskSlots::new(),
            };
            repaired.insert_task(task, slots, &mut BTreeSet::new());
        }
        repaired.join_boards();
        repaired
    }

    /// `stored` with the repairs. No slot of it may have changed since the last update.
    pub fn get_boards<'a>(&'a self, stored: &'a BoardMap) -> &'a BoardMap {
        if self.task_counts.is_empty() { stored } else { &self.boards }
    }

    /// Whether the last update had `stored`, or no task is open.
    pub fn is_current(&self, stored: &BoardMap) -> bool {
        self.task_counts.is_empty() || self.stored.ptr_eq(stored)
    }

    /// The boards that a device must store to derive all repairs.
    pub fn list_input_boards(&self) -> impl Iterator<Item = BoardId> {
        self.task_counts.keys().copied()
    }

    /// A number that changes whenever a repair is derived.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Takes `boards` as the stored ones. `tasks` were open until now, and `found` is the result of updating `index` with `boards`.
    pub fn update(
        &mut self,
        (boards, index): (&BoardMap, &TaskIndex),
        tasks: &OpenTasks,
        mut found: Inconsistencies,
    ) -> RepairedUpdate {
        let earlier = std::mem::replace(&mut self.stored, boards.clone());
        let mut changed = self.copy_changed_slots(&earlier, tasks);
        for (board, key) in found.list_keys().filter(|(_, key)| key.birth.board().is_some()) {
            changed.entry(key.into()).or_default().push(board);
        }
        let (mut update, mut underived) = (RepairedUpdate::default(), BTreeMap::new());
        for (key, start_boards) in changed {
            let (former, item_key) = (tasks.get(&key), key.to_item_key());
            let start_boards = start_boards.into_iter().chain(index.list_boards(item_key));
            let task = OpenTask::new(boards, item_key, start_boards, former.map(|task| (task, &earlier)));
            former.into_iter().for_each(|task| self.remove_task(&key, task, &mut update.boards));
            let task = match task.derive_slots(boards, item_key) {
                Derivation::Repaired(slots) => {
                    self.insert_task(&task, slots, &mut update.boards);
                    self.revision += 1;
                    Some(task)
                }
                Derivation::Consistent => None,
                Derivation::NeedsEntry => {
                    underived.insert(key.clone(), task);
                    None
                }
            };
            if task.as_ref() != former {
                update.tasks.push((key, task));
            }
        }
        self.join_boards();
        found.retain_keys(|key| key.birth.board().is_none() || underived.contains_key(&key.into()));
        RepairedUpdate { remaining: found, ..update }
    }

    /// Removes the derived repair of the open `task`, and adds the boards that this changes to `changed_boards`.
    pub fn close_task(&mut self, key: &TaskKey, task: &OpenTask, changed_boards: &mut BTreeSet<BoardId>) {
        self.remove_task(key, task, changed_boards);
        self.join_boards();
    }

    /// Writes the slots that have changed since `earlier` to the copies. Returns the changed ones of `tasks`, each with the
    /// boards of its changed slots.
    fn copy_changed_slots(
        &mut self,
        earlier: &BoardMap,
        tasks: &OpenTasks,
    ) -> BTreeMap<TaskKey, Vec<BoardId>> {
        let (mut changed, empty) = (BTreeMap::<_, Vec<_>>::new(), BoardState::default());
        for difference in earlier.diff(&self.stored).take_while(|_| !tasks.is_empty()) {
            let (board, old_slots, new_slots) = match difference {
                DiffItem::Add(board, slots) => (*board, &empty, slots),
                DiffItem::Update { old, new } => (*new.0, old.1, new.1),
                DiffItem::Remove(board, _) => (*board, &empty, &empty),
            };
            let (mut copy, mut is_replaced) =
                (self.copies.get_mut(&board), !self.stored.contains_key(&board));
            for (_, slot) in old_slots.diff(new_slots).filter(|(old, new)| old != new) {
                let Some(slot) = slot else {
                    is_replaced = true;
                    continue;
                };
                copy.iter_mut().for_each(|copy| copy.set_slot(slot.clone()));
                let key = TaskKey::from(slot.key());
                if tasks.contains_key(&key) {
                    changed.entry(key).or_default().push(board);
                }
            }
            // A board cannot remove a slot, so its copy is made again.
            if is_replaced && self.copies.remove(&board).is_some() {
                for (key, _) in
                    tasks.iter().filter(|(_, task)| task.list_boards().any(|other| other == board))
                {
                    changed.entry(key.clone()).or_default();
                }
            }
        }
        changed
    }

    fn insert_task(&mut self, task: &OpenTask, slots: TaskSlots, changed_boards: &mut BTreeSet<BoardId>) {
        task.list_boards().for_each(|board| *self.task_counts.entry(board).or_default() += 1);
        for (board, slot) in slots {
            self.copies.entry(board).or_insert_with(|| self.stored[&board].clone()).set_slot(slot);
            changed_boards.insert(board);
        }
    }

    fn remove_task(&mut self, key: &TaskKey, task: &OpenTask, changed_boards: &mut BTreeSet<BoardId>) {
        for board in task.list_boards() {
            let task_count =
                self.task_counts.get_mut(&board).expect("an open task is counted on each of its boards");
            *task_count -= 1;
            changed_boards.extend(self.copies.contains_key(&board).then_some(board));
            if *task_count == 0 {
                self.task_counts.remove(&board);
                self.copies.remove(&board);
            } else if let Some(copy) = self.copies.get_mut(&board)
                && let Some(slot) = self.stored[&board].get_slot_by_key(key.to_item_key())
            {
                copy.set_slot(slot.clone());
            }
        }
    }

    fn join_boards(&mut self) {
        if self.task_counts.is_empty() {
            *self = Self { revision: self.revision, ..Self::default() };
        } else {
            self.boards = self.stored.clone();
            self.boards.extend(self.copies.clone());
        }
    }
}
