//! The receiver's slots, listed board by board on first use.

use std::sync::Arc;

use foldhash::HashMap;

use crate::codec::entropy::tables::get_or_grow;
use crate::codec::models::boards::BoardIndex;
use crate::codec::shared::dictionary::{Dictionary, hash_key};
use crate::codec::shared::priming::UnchangedSlots;
use crate::codec::shared::slots::SlotClass;
use crate::items::{ItemKey, Slot, Tallies};
use crate::{BoardId, Stamp};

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

/// A hidden slot of the receiver, from which its task has left or on which it was deleted.
#[derive(Clone)]
pub struct ForwardingRecord {
    pub board: BoardId,
    pub slot: Slot,
    /// The stamp of its winning key.
    departure: Stamp,
}

impl ForwardingRecord {
    /// The record in `slot` on `board`.
    pub fn new(board: BoardId, slot: &Slot) -> Self {
        let departure = slot.parse().location().map_or(Stamp::ZERO, |key| key.stamp);
        Self { board, slot: slot.clone(), departure }
    }
}

/// Where the receiver has a [`ForwardingRecord`].
#[derive(Clone, Copy, Default)]
pub struct RecordPosition {
    pub board: BoardIndex,
    /// The index among the board's hidden slots, and their number.
    pub index: usize,
    pub count: usize,
}

/// The receiver's boards.
pub struct BaseBoards {
    pub dictionary: Arc<Dictionary>,
    /// What priming has told.
    pub unchanged_slots: UnchangedSlots,
    /// The results of [`BaseBoards::list_tasks`].
    tasks: Vec<Option<Box<[Slot]>>>,
    /// On an encoder, by the hash of its key, the latest record of each task that arrives.
    latest_records: Option<HashMap<u64, (RecordPosition, ForwardingRecord)>>,
    /// On a decoder, each board's hidden slots.
    records: Vec<Option<Box<[Slot]>>>,
}

impl BaseBoards {
    /// Starts without priming.
    pub fn new(dictionary: Arc<Dictionary>) -> Self {
        let (unchanged_slots, tasks, latest_records, records) = Default::default();
        Self { dictionary, unchanged_slots, tasks, latest_records, records }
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

    /// On an encoder, the receiver's latest record of the task `key` on the boards of `scope`.
    pub fn find_record(
        &mut self,
        scope: &[BoardId],
        key: ItemKey<'_>,
    ) -> Option<&(RecordPosition, ForwardingRecord)> {
        let records = self.latest_records.get_or_insert_with(|| index_records(&self.dictionary, scope));
        records.get(&hash_key(key)).filter(|(_, record)| record.slot.key() == key)
    }

    /// On a decoder, the hidden slots of `board`, ascending by key.
    pub fn list_records(&mut self, (board, id): (BoardIndex, BoardId)) -> &[Slot] {
        let records = get_or_grow(&mut self.records, board as usize);
        records.get_or_insert_with(|| iterate_records(&self.dictionary, id).cloned().collect())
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

fn iterate_records(dictionary: &Dictionary, board: BoardId) -> impl Iterator<Item = &Slot> {
    let slots = dictionary.get_slots(board);
    slots
        .filter(|(_, tallies, _)| SlotClass::from_tallies(*tallies) == SlotClass::Hidden)
        .map(|(slot, ..)| slot)
}

fn index_records(
    dictionary: &Dictionary,
    scope: &[BoardId],
) -> HashMap<u64, (RecordPosition, ForwardingRecord)> {
    let (mut latest, mut found) = (HashMap::<u64, (RecordPosition, ForwardingRecord)>::default(), Vec::new());
    for (board, &id) in (0..).zip(scope) {
        let mut count = 0;
        for slot in iterate_records(dictionary, id) {
            found.extend(
                dictionary.is_earlier_record(id, slot).then(|| (count, ForwardingRecord::new(id, slot))),
            );
            count += 1;
        }
        for (index, record) in found.drain(..) {
            let key_hash = hash_key(record.slot.key());
            if latest.get(&key_hash).is_none_or(|(_, other)| other.departure < record.departure) {
                latest.insert(key_hash, (RecordPosition { board, index, count }, record));
            }
        }
    }
    latest
}
