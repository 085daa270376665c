//! Derives the repair of one task from its stored slots, without an entry.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::expiry::EXPIRED_BOARD;
use super::repair::{MAX_REPAIR_ROUND_COUNT, TaskRepair};
use super::repair_scope::{MAX_UNIFORM_LENGTH, RepairScope, list_fields};
use super::unjoined_copies::UnjoinedCopies;
use super::{Birth, BoardMap, ItemKey, Register, Slot, SlotData, has_substitute, parse_slice};
use crate::{BoardId, Stamp};

/// An owned [`ItemKey`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskKey {
    id: Box<[u8]>,
    birth: Birth,
}

impl TaskKey {
    pub fn to_item_key(&self) -> ItemKey<'_> {
        ItemKey { id: &self.id, birth: self.birth }
    }
}

impl From<ItemKey<'_>> for TaskKey {
    fn from(ItemKey { id, birth }: ItemKey<'_>) -> Self {
        Self { id: id.into(), birth }
    }
}

/// The inputs of a repair that clients see, and that no visible entry has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenTask {
    /// The stored boards whose slots the repair joins, ascending.
    boards: Vec<BoardId>,
    /// The values that a losing move has taken to unstored boards while the task was open, as an encoded slot for each of those
    /// boards. Such a slot has no location key, so it decides no verdict.
    retained_slots: Vec<(BoardId, Vec<u8>)>,
    /// Whether clients have seen the join of the slots, and not only minimum versions.
    is_joined: bool,
    /// The board of the winning key, if that is not stored although the task `is_joined` and a stored slot has a copy of it. Minimum
    /// versions would bring that copy back as a pending task.
    unstored_winner: Option<BoardId>,
}

/// Slots of one task, each with its board.
pub type TaskSlots = SmallVec<[(BoardId, Slot); 4]>;

/// The result of [`OpenTask::derive_slots`].
pub enum Derivation {
    /// The stored slots need no repair.
    Consistent,
    /// The slots that the repair changes.
    Repaired(TaskSlots),
    /// Only an entry can apply the repair.
    NeedsEntry,
}

impl OpenTask {
    /// The inputs for `key` on `boards`, whose slots are found from `start_boards`. `former` has the task's last inputs, if it was
    /// open, and the boards of that time.
    pub fn new(
        boards: &BoardMap,
        key: ItemKey<'_>,
        start_boards: impl Iterator<Item = BoardId>,
        former: Option<(&Self, &BoardMap)>,
    ) -> Self {
        let retained = former.map_or_else(TaskSlots::new, |(task, _)| task.read_retained_slots());
        let former_boards = former.iter().flat_map(|(task, _)| task.boards.iter().copied());
        let scope = RepairScope::new(
            boards,
            key.birth.board().into_iter().chain(start_boards).chain(former_boards),
            key,
        );
        let mut joined_boards = Vec::from_iter(scope.slots().iter().map(|(board, _)| *board));
        joined_boards.sort_unstable();
        let retained_slots = former.map_or_else(Vec::new, |(task, earlier)| {
            let stored = task.boards.iter().filter_map(|board| earlier.get(board)?.get_slot_by_key(key));
            retain_departed_values(&scope, boards, stored.chain(retained.iter().map(|(_, slot)| slot)))
        });
        let is_joined = former.is_some_and(|(task, _)| task.is_joined) || needs_join(&scope);
        let winning_board = scope.find_winner().and_then(|winner| winner.board);
        let unstored_winner =
            winning_board.filter(|board| is_joined && !boards.contains_key(board) && has_copy(&scope));
        Self { boards: joined_boards, retained_slots, is_joined, unstored_winner }
    }

    /// The boards that a device must store to derive the same repair.
    pub fn list_boards(&self) -> impl Iterator<Item = BoardId> {
        self.boards
            .iter()
            .copied()
            .chain(self.retained_slots.iter().map(|(board, _)| *board))
            .chain(self.unstored_winner)
    }

    /// The next entry's operations on the task `key`, unless its slots on `boards` are consistent.
    pub fn build_repair<'a>(&self, boards: &BoardMap, key: ItemKey<'a>) -> Option<TaskRepair<'a>> {
        self.build_next_repair(boards, key, &self.read_retained_slots())
    }

    /// Applies the results of [`OpenTask::build_repair`] to copies of the slots, until those are consistent.
    pub fn derive_slots(&self, boards: &BoardMap, key: ItemKey<'_>) -> Derivation {
        let get_stored_slot = |board: BoardId| boards.get(&board)?.get_slot_by_key(key);
        let (mut slots, mut buffer) = (self.read_retained_slots(), Vec::new());
        for round in 0..MAX_REPAIR_ROUND_COUNT {
            let Some(repair) = self.build_next_repair(boards, key, &slots) else {
                slots.drain(..self.retained_slots.len());
                return if round == 0 { Derivation::Consistent } else { Derivation::Repaired(slots) };
            };
            if round == 0 && self.needs_entry(boards, key) {
                break;
            }
            for (board, bytes) in repair.list_operations().filter(|(board, _)| boards.contains_key(board)) {
                let derived_slot =
                    slots.iter().position(|(other, _)| *other == board).map(|index| slots.remove(index).1);
                let slot = derived_slot.as_ref().or_else(|| get_stored_slot(board));
                let Some(mut data) = slot.filter(|_| self.boards.contains(&board)).map(Slot::parse) else {
                    return Derivation::NeedsEntry;
                };
                // A repair writes no stamp of its entry into a slot.
                parse_slice(bytes).for_each(|operation| data.apply(board, Stamp::ZERO, &operation));
                slots.push((board, data.to_slot(board, &mut buffer)));
            }
        }
        Derivation::NeedsEntry
    }

    /// Whether a slot is compressed, so that other holders show other items until they have the entry. The correction of a
    /// substitute needs the entry too, since it reads the stored boards.
    fn needs_entry(&self, boards: &BoardMap, key: ItemKey<'_>) -> bool {
        let mut slots =
            self.boards.iter().filter_map(|board| Some((*board, boards[board].get_slot_by_key(key)?)));
        slots.any(|(board, slot)| slot.parse().may_hide_arrival(board) || has_substitute(slot))
    }

    /// `slots` count in place of those of `boards`.
    fn build_next_repair<'a>(
        &self,
        boards: &BoardMap,
        key: ItemKey<'a>,
        slots: &TaskSlots,
    ) -> Option<TaskRepair<'a>> {
        let known_slots = slots.iter().map(|(board, slot)| (*board, slot));
        let scope = RepairScope::with_known_slots(boards, self.list_boards(), key, known_slots);
        let mut repair = TaskRepair::new(key, 1);
        if needs_join(&scope) || (self.unstored_winner.is_some() && has_copy(&scope)) {
            let operations = scope.build_operations(scope.find_winner()?, MAX_UNIFORM_LENGTH);
            for (board, operation) in operations {
                repair.push_operation(board, |bytes| operation.write(bytes));
            }
        } else {
            for (board, operation) in
                UnjoinedCopies::new(scope.slots(), Default::default()).build_operations()
            {
                repair.push_operation(board, |bytes| bytes.extend(operation));
            }
        }
        (repair.count_bytes() > 0).then_some(repair)
    }

    fn read_retained_slots(&self) -> TaskSlots {
        self.retained_slots.iter().map(|(board, bytes)| (*board, Slot::from_saved_bytes(bytes))).collect()
    }
}

fn needs_join(scope: &RepairScope<'_>) -> bool {
    scope.is_inconsistent() || scope.slots().iter().any(|(board, slot)| slot.needs_verdict(*board))
}

/// Whether a board of `scope` lists the task, as an item or as pending.
fn has_copy(scope: &RepairScope<'_>) -> bool {
    scope.slots().iter().any(|(board, slot)| slot.is_located(*board))
}

/// The encoded slots with the values of `former_slots` that the task of `scope` lacks on its winning board, and whose last
/// address is outside `boards`.
fn retain_departed_values<'a>(
    scope: &RepairScope<'a>,
    boards: &BoardMap,
    former_slots: impl Iterator<Item = &'a Slot> + Clone,
) -> Vec<(BoardId, Vec<u8>)> {
    let Some(winning_slot) = scope.find_winner().and_then(|winner| scope.get_slot(winner.board?)) else {
        return Vec::new();
    };
    let mut registers =
        Vec::from_iter(scope.slots().iter().flat_map(|(board, slot)| list_fields(*board, slot)));
    registers.sort_by(|left, right| left.name.cmp(right.name).then_with(|| right.rank().cmp(&left.rank())));
    let (mut retained, mut former) = (BTreeMap::<BoardId, SlotData<'_>>::new(), None);
    for copies in registers.chunk_by(|left, right| left.name == right.name) {
        let latest @ Register { name, stamp, address, .. } = copies[0];
        if copies.iter().any(|copy| copy.stamp == stamp && copy.value.is_some())
            || boards.contains_key(&address.board)
            || address.board == EXPIRED_BOARD
        {
            continue;
        }
        let former = former.get_or_insert_with(|| Vec::from_iter(former_slots.clone().map(Slot::parse)));
        let mut fields = former.iter().flat_map(|slot| &slot.content.fields);
        if let Some(field) =
            fields.find(|field| field.name == name && field.stamp.to_version() == stamp.to_version())
        {
            let SlotData { id, birth, incarnation, .. } = *winning_slot;
            let slot = retained.entry(address.board).or_insert(SlotData {
                id,
                birth,
                incarnation,
                ..SlotData::default()
            });
            slot.content.created = winning_slot.content.created;
            slot.content.push(Register { value: Some(field.value), ..latest });
        }
    }
    let encode_slot = |(board, slot): (BoardId, SlotData<'_>)| {
        let mut bytes = Vec::new();
        slot.write(board, &mut bytes);
        (board, bytes)
    };
    retained.into_iter().map(encode_slot).collect()
}
