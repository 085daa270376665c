//! The repairs that this device has not written: the derived ones, and those of due slots, whose times `replica::tasks::due_slots` chooses.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{State, StateImage};
use crate::items::{
    BoardMap, Inconsistencies, OpenTask, OpenTasks, RepairedBoards, RepairedUpdate, TaskIndex, TaskKey,
};
use crate::{BoardId, BoardSet};

/// Invariant: a due slot keeps its deadline across restarts, and an open task its derived repair.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RepairSchedule {
    /// The wall time for each board and item id.
    deadlines: OrdMap<(BoardId, String), u64>,
    /// What the next pass of `replica::tasks::lost_moves` reads, if one is due.
    move_check_scope: Option<MoveCheckScope>,
    open_tasks: OpenTasks,
    /// The wall time at which all of `open_tasks` are published. It ends with the last of them.
    publication_deadline_s: Option<u64>,
    /// It follows from the stored boards and `open_tasks`.
    #[serde(skip)]
    repaired_boards: RepairedBoards,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum MoveCheckScope {
    UndecidedTasks,
    AllTasks,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RepairEvent {
    /// A deadline of `None` removes the slot.
    Scheduled(Vec<((BoardId, String), Option<u64>)>),
    MoveCheckScheduled(Option<MoveCheckScope>),
    /// `None` closes the task.
    OpenTasksChanged(Vec<(TaskKey, Option<OpenTask>)>),
    PublicationScheduled(u64),
}

impl RepairEvent {
    pub(super) fn apply(self, state: &mut State) {
        match self {
            Self::Scheduled(deadlines) => {
                for (slot, deadline) in deadlines {
                    match deadline {
                        Some(deadline) => state.repairs.deadlines.insert(slot, deadline),
                        None => state.repairs.deadlines.remove(&slot),
                    };
                }
            }
            Self::MoveCheckScheduled(scope) => state.repairs.move_check_scope = scope,
            Self::OpenTasksChanged(tasks) => {
                for (key, task) in tasks {
                    match task {
                        Some(task) => state.repairs.open_tasks.insert(key, task),
                        None => state.repairs.open_tasks.remove(&key),
                    };
                }
                state.repairs.publication_deadline_s.take_if(|_| state.repairs.open_tasks.is_empty());
            }
            Self::PublicationScheduled(deadline_s) => state.repairs.publication_deadline_s = Some(deadline_s),
        }
    }
}

impl RepairSchedule {
    getters! {
        deadlines: &OrdMap<(BoardId, String), u64>,
        move_check_scope: Option<MoveCheckScope>,
        open_tasks: &OpenTasks,
        publication_deadline_s: Option<u64>,
        repaired_boards: &RepairedBoards,
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            deadlines: image.repair_deadlines.clone(),
            move_check_scope: image.move_check_scope,
            ..Self::default()
        }
    }
}

impl State {
    /// The active boards with the derived repairs. No peer and no store gets these.
    pub fn get_repaired_boards(&self) -> &BoardMap {
        self.repairs.repaired_boards.get_boards(self.boards())
    }

    /// Whether a device that stores only `boards` cannot derive the repair of some open task.
    pub fn has_repair_beyond(&self, boards: &BoardSet) -> bool {
        self.repairs.repaired_boards.list_input_boards().any(|board| !boards.contains(board))
    }

    /// See [`RepairedBoards::update`]. The caller must record the result's tasks as [`RepairEvent::OpenTasksChanged`].
    pub fn derive_repairs(&mut self, index: &TaskIndex, found: Inconsistencies) -> RepairedUpdate {
        let RepairSchedule { open_tasks, repaired_boards, .. } = &mut self.repairs;
        repaired_boards.update((self.visibility.boards(), index), open_tasks, found)
    }

    /// Like [`State::derive_repairs`], but closes the open ones of the tasks `keys` without a repair.
    pub fn discard_repairs(&mut self, keys: Vec<TaskKey>) -> RepairedUpdate {
        let mut update = RepairedUpdate::default();
        for key in keys {
            if let Some(task) = self.repairs.open_tasks.get(&key) {
                self.repairs.repaired_boards.close_task(&key, task, &mut update.boards);
                update.tasks.push((key, None));
            }
        }
        update
    }

    /// Derives the repairs of the stored open tasks, at a start.
    pub fn restore_repaired_boards(&mut self) {
        self.repairs.repaired_boards = RepairedBoards::new(self.boards(), &self.repairs.open_tasks);
    }

    /// Examines every task, since a board mirror lacks the open ones.
    pub fn find_open_tasks(&mut self) {
        if self.role.is_archive() {
            return;
        }
        let mut index = TaskIndex::new(false);
        let found = index.update(self.boards());
        RepairEvent::OpenTasksChanged(self.derive_repairs(&index, found).tasks).apply(self);
    }
}
