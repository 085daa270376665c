//! The tasks of entries that both sides have. A repair of their conflicts repeats their ids, keys and values.

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::codec::entropy::range_coder::Trainer;
use crate::codec::models::boards::{BoardIndex, BoardRole, Member};
use crate::codec::models::fields::{KnownField, KnownFields};
use crate::codec::shared::SharedModels;
use crate::codec::shared::dictionary::hash_key;
use crate::codec::shared::slots::{SlotClass, SlotIndex};
use crate::items::{Birth, Effect, ItemKey, SliceOperation, StampedField, parse_slice};
use crate::{BoardId, DecodeError, Entry, Stamp};

/// A task keeps this many of its boards, and of its stamps.
const MAX_KEY_COUNT: usize = 8;

/// What the entries tell of a task's location keys.
#[derive(Default)]
pub struct KnownTask {
    /// The slot that collects the fields.
    first_slot: SlotIndex,
    /// The boards on which it has been.
    pub boards: SmallVec<[BoardIndex; 2]>,
    /// The stamps of its create and its moves, ascending.
    pub stamps: SmallVec<[Stamp; 2]>,
}

/// By the hash of the key. A collision only costs bytes.
#[derive(Default)]
pub struct KnownTasks(HashMap<u64, KnownTask>);

impl KnownTasks {
    /// Adds the tasks of `entries` to `shared` as hidden slots, each with all fields that the entries have.
    pub fn load(entries: &[Entry], shared: &mut SharedModels) -> Result<Self, DecodeError> {
        let (mut tasks, mut slots) = (Self::default(), Vec::new());
        for entry in entries {
            for (board, slice) in entry.as_ref().slices() {
                for operation in parse_slice(slice) {
                    if !matches!(operation.birth, Birth::Supply { .. }) && !operation.effect.is_addition() {
                        slots.push(tasks.load_operation(&operation, (board, entry.stamp), shared)?);
                    }
                }
            }
        }
        slots.into_iter().for_each(|(first_slot, slot)| shared.slots.share_fields(first_slot, slot));
        Ok(tasks)
    }

    pub fn find_task(&self, key: ItemKey<'_>) -> Option<&KnownTask> {
        if self.0.is_empty() { None } else { self.0.get(&hash_key(key)) }
    }

    /// Returns the task's first slot, and that of `operation`.
    fn load_operation(
        &mut self,
        operation: &SliceOperation<'_>,
        (board, entry_stamp): (BoardId, Stamp),
        shared: &mut SharedModels,
    ) -> Result<(SlotIndex, SlotIndex), DecodeError> {
        let group = shared.boards.find_group(Member::Board(0));
        let board = shared.boards.code(&mut Trainer, board, group, BoardRole::Destination)?;
        shared.open_board::<Trainer>(board);
        let slot = shared.find_or_add_slot(board, operation.key());
        shared.slots.set_class(slot, SlotClass::Hidden)?;
        shared.record_departure(slot);

        let task = self.0.entry(hash_key(operation.key()));
        let task = task.or_insert_with(|| KnownTask { first_slot: slot, ..KnownTask::default() });
        if task.boards.len() < MAX_KEY_COUNT && !task.boards.contains(&board) {
            task.boards.push(board);
        }
        let stamp = operation.get_stamp(entry_stamp);
        let (fields, created): (SmallVec<[_; 6]>, _) = match &operation.effect {
            Effect::Create { fields, .. } | Effect::Update { fields, .. } => (
                fields.iter().map(|field| StampedField::new(field.name, stamp, field.value)).collect(),
                matches!(operation.effect, Effect::Create { .. }).then_some(stamp),
            ),
            Effect::MoveIn { content } => (content.fields.clone(), Some(content.created)),
            Effect::MoveOut { .. } | Effect::Delete { .. } | Effect::Repair { .. } => Default::default(),
        };
        let has_key = !matches!(operation.effect, Effect::Update { .. } | Effect::Repair { .. });
        for stamp in created.into_iter().chain(has_key.then_some(stamp)) {
            if let (Err(index), ..MAX_KEY_COUNT) = (task.stamps.binary_search(&stamp), task.stamps.len()) {
                task.stamps.insert(index, stamp);
            }
        }
        let observe_field = |StampedField { name, stamp, value, .. }| {
            let name = shared.values.observe_name(name);
            KnownField { name, value: shared.values.observe_value(name, value), stamp }
        };
        let fields: KnownFields = fields.into_iter().map(observe_field).collect();
        shared.slots.merge_fields(task.first_slot, &fields);
        let record = shared.slots.get_mut(task.first_slot);
        record.created = created.unwrap_or(record.created);
        Ok((task.first_slot, slot))
    }
}
