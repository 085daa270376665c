//! The receiver's slots, listed board by board on first use.

use std::sync::Arc;

use crate::BoardId;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::models::boards::BoardIndex;
use crate::codec::shared::dictionary::Dictionary;
use crate::codec::shared::priming::UnchangedSlots;
use crate::codec::shared::slots::SlotClass;
use crate::items::{ItemKey, Slot, Tallies};

/// A slot of the receiver.
#[derive(Clone)]
pub struct BaseSlot {
    /// This side's copy.
    pub slot: Slot,
    /// The receiver's tallies.
    pub tallies: Tallies,
    /// Whether its fields are unchanged, if priming has told.
    pub is_unchanged: Option<bool>,
}

/// The receiver's boards.
pub struct BaseBoards {
    pub dictionary: Arc<Dictionary>,
    /// What priming has told.
    pub unchanged_slots: UnchangedSlots,
    /// The results of [`BaseBoards::list_tasks`].
    tasks: Vec<Option<Box<[Slot]>>>,
}

impl BaseBoards {
    /// Starts without priming.
    pub fn new(dictionary: Arc<Dictionary>) -> Self {
        Self { dictionary, unchanged_slots: UnchangedSlots::new(), tasks: Vec::new() }
    }

    /// Replaces `slots` with those of `board`, ascending by key.
    pub fn open_board(&mut self, (board, id): (BoardIndex, BoardId), slots: &mut Vec<BaseSlot>) {
        slots.clear();
        slots.extend(self.iterate_slots((board, id)).map(|(slot, tallies, is_unchanged)| BaseSlot {
            slot: slot.clone(),
            tallies,
            is_unchanged,
        }));
        // Later boards refer to the moved tasks of this one as items.
        *get_or_grow(&mut self.tasks, board as usize) = None;
    }

    /// The shown tasks of `board` that may have changed, ascending by key.
    pub fn list_tasks(&mut self, (board, id): (BoardIndex, BoardId)) -> &[Slot] {
        if get_or_grow(&mut self.tasks, board as usize).is_none() {
            let tasks = self.iterate_slots((board, id)).filter(|&(_, tallies, is_unchanged)| {
                SlotClass::from_tallies(tallies) == SlotClass::Task && is_unchanged != Some(true)
            });
            self.tasks[board as usize] = Some(tasks.map(|(slot, ..)| slot.clone()).collect());
        }
        self.tasks[board as usize].as_deref().unwrap_or_default()
    }

    /// The index of `key` in [`BaseBoards::list_tasks`].
    pub fn find_task(&mut self, board: (BoardIndex, BoardId), key: ItemKey<'_>) -> Option<usize> {
        self.list_tasks(board).binary_search_by(|slot| slot.key().cmp(&key)).ok()
    }

    fn iterate_slots(
        &self,
        (board, id): (BoardIndex, BoardId),
    ) -> impl Iterator<Item = (&Slot, Tallies, Option<bool>)> {
        let mut flags = self.unchanged_slots.get(board as usize).into_iter().flatten();
        self.dictionary
            .get_slots(id)
            .map(move |(slot, tallies, _)| (slot, tallies, flags.next().copied().flatten()))
    }
}
