//! Separates tasks without a birth that have shared a slot, and undoes what the operations on one have done to another.
//!
//! The [histories](super::task_histories) say where each task is and which values it has. A task keeps a copy under its old
//! key or its successor's only if that is on the right board. Otherwise it gets a *separated* birth. Ordinary repairs
//! delete those other keys, so only a separated one is ever moved or revived here, and no repair undoes another.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::smallvec;

use super::repair_scope::{MAX_CARRIED_LENGTH, RepairScope, measure_register};
use super::reserved_names::SHARED_FIELD;
use super::restoration::LoggedOperation;
use super::task_histories::{
    ConnectedLog, TaskHistories, TaskHistory, get_separated_generation, select_by_values,
};
use super::{
    Address, Birth, BoardMap, Content, ItemKey, ItemKind, Location, Register, Slot, SlotData, StampedField,
    ValueRef, collect_slices,
};
use crate::{BoardId, Dot, Stamp};

/// The slots of one id, by birth and board.
type Slots<'a> = BTreeMap<(Birth, BoardId), SlotData<'a>>;

/// Encoded operations, by the birth and the board of their slot.
type Operations = BTreeMap<(Birth, BoardId), Vec<u8>>;

/// Whether the change of `slot` on `board`, from `earlier` to `boards`, may have mixed up two tasks without a birth.
pub fn may_need_separation(boards: &BoardMap, earlier: &BoardMap, board: BoardId, slot: &Slot) -> bool {
    let key = slot.key();
    if !key.birth.is_from_earlier_release()
        || key.id.is_empty()
        || slot.shown_kind() == Some(ItemKind::Supply)
    {
        return false;
    }
    let is_marked = |slot: &SlotData<'_>| slot.has_merged_items() || slot.content.has_shared_mark();
    let data = slot.parse();
    let is_only_edited = || {
        let previous = earlier.get(&board).and_then(|state| state.get_slot_by_key(key)).map(Slot::parse);
        slot.is_located()
            && previous.is_some_and(|previous| {
                previous.locations == data.locations
                    && previous.tallies.task_balance == data.tallies.task_balance
            })
    };
    // For all slots at once, one search of the log is cheaper than a search of all boards for each.
    (may_be_shared(board, &data)
        && !is_only_edited()
        && (earlier.is_empty() || may_have_namesake(boards, key.id) || may_have_namesake(earlier, key.id)))
        || is_marked(&data)
        || (!slot.is_located()
            && !earlier.is_empty()
            && RepairScope::new(boards, [board].into_iter(), key)
                .slots()
                .iter()
                .any(|(_, slot)| is_marked(slot)))
}

/// Whether a task has reached `slot` on `board` twice, or concurrent operations have.
fn may_be_shared(board: BoardId, slot: &SlotData<'_>) -> bool {
    if slot.is_located(board) {
        return slot.tallies.task_balance != 1 || slot.locations.len() > 1;
    }
    // A repair settles the key of the arrival, or links a deleted slot to the others.
    slot.tallies.task_balance != 0
        || slot.find_arrival(board).is_none_or(|key| key.has_lost())
        || slot.locations.len() > 2
}

/// Whether `boards` have not exactly one task without a birth with `id`, or have a delete that can hide a second.
fn may_have_namesake(boards: &BoardMap, id: &[u8]) -> bool {
    let key = ItemKey { id, birth: Birth::Unknown };
    let slots = Vec::from_iter(boards.values().filter_map(|state| state.get_slot_by_key(key)));
    slots.iter().map(|slot| slot.tallies().task_balance).sum::<i64>() != 1
        || slots.iter().filter(|slot| slot.is_located()).count() != 1
        || slots.iter().any(|slot| slot.parse().locations.iter().any(|key| key.board.is_none()))
}

/// The slices of the next entry that the tasks need which have shared a slot with that of `key` on `board`. `log` must have
/// every operation on its id in the causal past of `boards`. `ConnectedLog::find_unseen` describes `select_unseen`.
pub fn build_separation<'l, 'a: 'l, E>(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    log: impl Iterator<Item = &'l LoggedOperation<'a>>,
    select_unseen: impl FnMut(Dot, &[(Dot, Stamp)], bool) -> Result<Option<Vec<Dot>>, E>,
) -> Result<Vec<(BoardId, Vec<u8>)>, E> {
    let Some(mut log) = ConnectedLog::new(log, board, key.birth) else { return Ok(Vec::new()) };
    log.find_unseen(select_unseen)?;
    let is_stored = |(origin, task): (&BoardId, &TaskHistory<'_>)| {
        let generation = get_separated_generation(*origin);
        let separated =
            log.operations.iter().filter(|logged| logged.operation.birth.generation() == generation);
        let last_board = task.find_winner().and_then(|winner| winner.board);
        separated.map(|logged| logged.board).chain(last_board).all(|board| boards.contains_key(&board))
    };
    let Some(tasks) = log.trace_tasks().filter(|tasks| tasks.iter().all(is_stored)) else {
        return Ok(Vec::new());
    };
    let names =
        BTreeSet::from_iter(log.operations.iter().map(|logged| (logged.operation.birth, logged.board)));
    let slots = names.into_iter().filter_map(|(birth, board)| {
        Some(((birth, board), boards.get(&board)?.get_slot_by_key(ItemKey { birth, ..key })?.parse()))
    });
    let operations = correct_slots(key.id, &tasks, &slots.collect());
    let operations = operations.into_iter().flatten().map(|((_, board), operation)| (board, operation));
    Ok(collect_slices(&Vec::from_iter(operations)))
}

/// The operations that leave each of `tasks` with `id` one copy among `slots`, or none if it is deleted.
fn correct_slots(id: &[u8], tasks: &TaskHistories<'_>, slots: &Slots<'_>) -> Option<Operations> {
    let births = assign_births(tasks, slots);
    let mut operations = Operations::new();
    for (&(birth, board), copy) in slots.iter().filter(|((_, board), slot)| slot.is_located(*board)) {
        let is_assigned = births.iter().any(|(origin, other)| {
            *other == birth && (birth != Birth::Unknown || tasks[origin].is_located(board))
        });
        if !is_assigned {
            operations.insert((birth, board), encode_delete(copy)?);
        }
    }
    // A late operation on a deleted slot changes no copy.
    for (&name, slot) in
        slots.iter().filter(|(_, slot)| slot.location().is_some_and(|key| key.board.is_none()))
    {
        operations.extend(encode_missing_mark(slot).map(|operation| (name, operation)));
    }
    for (origin, task) in tasks {
        let destination = task.find_winner()?.to_address();
        let Some(&birth) = births.get(origin) else {
            let Some(Address { mut stamp, board }) = destination else { continue };
            // The later arrival gets the suffix, so a merged slot keeps the id that clients know.
            if let Some(merged) = slots.get(&(Birth::Unknown, board)).filter(|slot| slot.has_merged_items()) {
                stamp = get_next_stamp(merged.location()?.stamp);
            }
            let birth = Birth::Task { board, generation: get_separated_generation(*origin) };
            let mut slot = SlotData { id, birth, ..SlotData::default() };
            slot.content.created = task.created;
            let keys = smallvec![Location::new(Some(board), stamp)];
            operations
                .insert((birth, board), slot.encode_repair_with_keys(correct_fields(task, &slot), keys));
            continue;
        };
        let own_slots = slots.iter().filter(|((other, _), _)| *other == birth);
        let winner = own_slots.filter_map(|(_, slot)| slot.location()).max_by_key(Location::rank)?;
        let board = winner.board.or(birth.board())?;
        match destination {
            // The other slots without a birth can be those of other tasks.
            Some(Address { board: own, .. }) if birth == Birth::Unknown || winner.board == Some(own) => {
                let copy = slots.get(&(birth, own))?;
                let content = correct_fields(task, copy);
                operations.extend(
                    (!content.fields.is_empty()).then(|| ((birth, own), copy.encode_repair(content))),
                );
            }
            Some(destination) => {
                let destination =
                    Address { stamp: destination.stamp.max(get_next_stamp(winner.stamp)), ..destination };
                let moves = slots.get(&(birth, board))?.encode_late_move(board, destination);
                operations.extend(moves.into_iter().map(|(board, operation)| ((birth, board), operation)));
            }
            None if winner.board.is_some() => {
                _ = operations.insert((birth, board), encode_delete(slots.get(&(birth, board))?)?)
            }
            None => {}
        }
    }
    Some(operations)
}

/// The birth that stands for each of `tasks`, by origin: a separated one, or else that of a copy on the task's board.
fn assign_births(tasks: &TaskHistories<'_>, slots: &Slots<'_>) -> BTreeMap<BoardId, Birth> {
    // Of concurrent separations, the one on the lowest board stays, as of concurrent successions.
    let find_separated = |&origin: &BoardId| {
        let generation = get_separated_generation(origin);
        Some((origin, slots.keys().find(|(birth, _)| birth.generation() == generation)?.0))
    };
    let mut births = BTreeMap::from_iter(tasks.keys().filter_map(find_separated));
    for (&(birth, board), copy) in slots.iter().rev().filter(|((_, board), slot)| slot.is_located(*board)) {
        let candidates = tasks.iter().filter(|(origin, task)| {
            !births.contains_key(origin)
                && task.is_located(board)
                && (birth == Birth::Unknown || task.successors.contains(&birth))
        });
        let origins = select_by_values(tasks, candidates.map(|(origin, _)| *origin).collect(), &copy.content);
        births.extend(
            origins.into_iter().max_by_key(|origin| tasks[origin].created).map(|origin| (origin, birth)),
        );
    }
    births
}

/// The fields that give `copy` the values of `task`, and [`SHARED_FIELD`].
fn correct_fields<'a>(task: &TaskHistory<'a>, copy: &'a SlotData<'_>) -> Content<'a> {
    let mut expected = task.collect_fields();
    for field in &copy.content.fields {
        expected.entry(field.name).or_insert(StampedField::new(field.name, Stamp(0), ValueRef::Null));
    }
    expected.insert(SHARED_FIELD, create_shared_mark(copy));
    let (mut content, mut length) = (Content::default(), 0);
    for StampedField { name, mut stamp, value, .. } in expected.into_values() {
        match copy.content.get_register(BoardId::default(), name) {
            Some(shown) if shown.value == Some(value) && (shown.stamp >= stamp || name == SHARED_FIELD) => {
                continue;
            }
            Some(shown) => stamp = stamp.max(get_next_stamp(shown.stamp)),
            None => {}
        }
        if length < MAX_CARRIED_LENGTH {
            let field = StampedField::new(name, stamp, value);
            length += measure_register(&Register::from_field(field, BoardId::default()));
            content.fields.push(field);
        }
    }
    content
}

/// The encoded operation that deletes `copy`, or that first marks it. With a field, a delete would count as a client's.
fn encode_delete(copy: &SlotData<'_>) -> Option<Vec<u8>> {
    if let Some(operation) = encode_missing_mark(copy) {
        return Some(operation);
    }
    // A restoration can take a delete with the next stamp for an expiry of release 0.4, and undo it.
    let stamp = get_next_stamp(get_next_stamp(copy.location()?.stamp));
    Some(copy.encode_repair_with_keys(Content::default(), smallvec![Location::new(None, stamp)]))
}

fn encode_missing_mark(slot: &SlotData<'_>) -> Option<Vec<u8>> {
    let content = Content { fields: smallvec![create_shared_mark(slot)], ..Content::default() };
    (!slot.content.has_shared_mark()).then(|| slot.encode_repair(content))
}

fn create_shared_mark(copy: &SlotData<'_>) -> StampedField<'static> {
    StampedField::new(SHARED_FIELD, copy.content.created, ValueRef::Null)
}

fn get_next_stamp(stamp: Stamp) -> Stamp {
    Stamp(stamp.0.saturating_add(1))
}

impl Content<'_> {
    /// Whether it has the register [`SHARED_FIELD`].
    pub(super) fn has_shared_mark(&self) -> bool {
        self.get_stamp(SHARED_FIELD).is_some()
    }
}
