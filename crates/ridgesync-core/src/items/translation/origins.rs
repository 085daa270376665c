//! Tells which ids only one task of a release before 0.4 has had. Their translation needs no causal past.

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::BoardId;
use crate::items::{Birth, Effect, SliceOperation};

/// A summary of the operations on the items of releases before 0.4, by the hash of their id.
#[derive(Debug, Default)]
pub(super) struct Origins {
    ids: HashMap<u64, IdSummary>,
    slots: HashMap<(u64, BoardId), SlotSummary>,
    /// The keys of `slots` that have had an operation since [`Origins::find_shared_slots`].
    unchecked_slots: Vec<(u64, BoardId)>,
}

#[derive(Debug, Default)]
struct IdSummary {
    /// The birth of one of its tasks.
    birth: Option<Birth>,
    /// Whether an operation on it can be on another task.
    is_shared: bool,
    operation_count: u32,
}

/// What the operations on one id and one board show.
#[derive(Clone, Copy, Debug, Default)]
struct SlotSummary {
    has_task_arrival: bool,
    has_move_or_repair: bool,
    has_supply: bool,
    is_unchecked: bool,
}

/// Two ids with equal hashes count as shared, which only costs time.
pub(super) fn hash_id(id: &[u8]) -> u64 {
    xxh3_64(id)
}

impl Origins {
    /// Adds `operation` on `board`, in any order.
    pub fn record_operation(&mut self, board: BoardId, operation: &SliceOperation<'_>) {
        let (hash, is_on_supply) = (hash_id(operation.item), operation.is_on_supply());
        let id = self.ids.entry(hash).or_default();
        let birth = match (operation.birth, &operation.effect) {
            (Birth::Unknown, Effect::Create { .. }) if !is_on_supply => {
                Some(Birth::from_released_create(board, operation.incarnation))
            }
            (Birth::Unknown, _) => None,
            (birth, _) => Some(birth),
        };
        id.is_shared |=
            birth.is_some_and(|birth| birth.is_untranslated() || *id.birth.get_or_insert(birth) != birth);
        id.operation_count = id.operation_count.saturating_add(1);
        self.update_slot((hash, board), |slot| match operation.effect {
            _ if is_on_supply => slot.has_supply = true,
            Effect::Create { .. } | Effect::MoveIn { .. } => slot.has_task_arrival = true,
            Effect::Update { .. } => {}
            _ => slot.has_move_or_repair = true,
        });
        // Release 0.3 wrote a delete as a move if its transaction created the id on another board, also as a supply.
        if let Effect::MoveOut { to, .. } = operation.effect {
            self.update_slot((hash, to), |slot| slot.has_move_or_repair = true);
        }
    }

    /// Call it once the recorded operations include their causal past.
    pub fn find_shared_slots(&mut self) {
        for key in std::mem::take(&mut self.unchecked_slots) {
            let slot = self.slots.entry(key).or_default();
            slot.is_unchecked = false;
            let id = self.ids.entry(key.0).or_default();
            // A task without a birth has a written-off create.
            id.is_shared |= slot.is_ambiguous() || (slot.has_task_arrival && id.birth.is_none());
        }
    }

    /// Whether the operations on the id with `hash` need their causal past.
    pub fn is_shared(&self, hash: u64) -> bool {
        self.ids.get(&hash).is_some_and(|id| id.is_shared)
    }

    pub fn count_operations(&self, hash: u64) -> u64 {
        self.ids.get(&hash).map_or(0, |id| id.operation_count.into())
    }

    /// The birth that the untranslated `operation` on `board` must get, if it is on a task whose id is not shared.
    pub fn find_only_birth(&self, board: BoardId, operation: &SliceOperation<'_>) -> Option<Birth> {
        let hash = (operation.birth == Birth::Unknown).then(|| hash_id(operation.item))?;
        self.slots.get(&(hash, board)).filter(|slot| !slot.has_supply)?;
        self.ids.get(&hash).filter(|id| !id.is_shared)?.birth
    }

    fn update_slot(&mut self, key: (u64, BoardId), update: impl FnOnce(&mut SlotSummary)) {
        let slot = self.slots.entry(key).or_default();
        update(slot);
        if !std::mem::replace(&mut slot.is_unchecked, true) {
            self.unchecked_slots.push(key);
        }
    }
}

impl SlotSummary {
    /// Whether it has had both kinds of item, or a write-off has removed the arrival of its task.
    fn is_ambiguous(self) -> bool {
        if self.has_supply {
            self.has_task_arrival || self.has_move_or_repair
        } else {
            !self.has_task_arrival
        }
    }
}
