//! Separates tasks without a birth that concurrent moves have merged in one slot. Only a log tells their values apart.
//!
//! Such a task is known by its *origin*, the board of its create, since concurrent creates on one board are one task.

use std::collections::BTreeMap;

use super::restoration::{LoggedOperation, find_copy, list_versions};
use super::succession::FIRST_SUCCESSOR_GENERATION;
use super::{
    Address, Birth, BoardMap, Content, Effect, ItemKey, ItemKind, Location, Slot, SlotData, StampedField,
    ValueRef, collect_slices,
};
use crate::serialization::compute_hash;
use crate::{BoardId, Stamp};

/// The operations of clients on one incarnation of a key without a birth, which several items can share.
pub(super) struct SharedLog<'l, 'a> {
    operations: Vec<&'l LoggedOperation<'a>>,
    /// The result of [`SharedLog::trace_moves`], by the stamp and the destination of the move.
    traced_origins: BTreeMap<(Stamp, BoardId), BoardId>,
}

/// A task that needs a slot of its own.
struct MergedTask {
    origin: BoardId,
    created: Stamp,
    /// The location key of that slot.
    arrival: Address,
}

/// The slices that give each task in `merged` on `board` but one a birth and a slot of its own, and give every task its
/// own values. There are none if `boards` has those already.
pub(super) fn build_separation(
    boards: &BoardMap,
    (board, merged): (BoardId, &SlotData<'_>),
    log: &[LoggedOperation<'_>],
) -> Vec<(BoardId, Vec<u8>)> {
    let log = SharedLog::new(log, merged.incarnation);
    let mut tasks = log.list_arrived_tasks(board);
    // `merged` has the greatest create stamp.
    let kept = tasks.iter().map(|(origin, created)| (*created, *origin)).max();
    let (Some((_, kept)), Some(winner)) = (kept, merged.location()) else { return Vec::new() };
    tasks.remove(&kept);
    // The later arrival gets the suffix, so `merged` keeps the id that clients know.
    let arrival = Address { stamp: Stamp(winner.stamp.0.saturating_add(1)), board };
    let tasks = tasks.into_iter().map(|(origin, created)| MergedTask { origin, created, arrival });
    separate_tasks(boards, (board, merged), &log, kept, tasks)
}

/// Whether more tasks without a birth have reached `slot` than have left it, although its board shows none. A move that
/// lost has the same result.
pub(crate) fn may_have_lost_task(slot: &Slot) -> bool {
    !slot.is_located() && slot.key().birth == Birth::Unknown && slot.tallies().task_balance > 0
}

/// Whether `boards`, which must be all boards, show fewer tasks with `key` than were created and not deleted.
pub(crate) fn has_missing_task(boards: &BoardMap, key: ItemKey<'_>) -> bool {
    let slots = boards.values().filter_map(|state| state.get_slot_by_key(key));
    let is_task = |slot: &Slot| slot.is_located() && slot.shown_kind() != Some(ItemKind::Supply);
    slots.map(|slot| slot.tallies().task_balance - i64::from(is_task(slot))).sum::<i64>() > 0
}

/// Like [`build_separation`], for the tasks that have left `board` only as a part of another with `key`. Each returns to
/// the board of its own last move. `boards` and `log` must be complete.
pub(crate) fn build_late_separation(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    log: &[LoggedOperation<'_>],
) -> Option<Vec<(BoardId, Vec<u8>)>> {
    let get_slot = |board: BoardId, birth| boards.get(&board)?.get_slot_by_key(ItemKey { birth, ..key });
    let find_merged = |board| {
        get_slot(board, key.birth).filter(|slot| may_have_lost_task(slot))?;
        find_copy(boards, board, key)
    };
    let (merged_board, merged) = find_merged(board)?;
    let mut log = SharedLog::new(log, merged.incarnation);
    log.trace_moves();
    let mut paths = BTreeMap::<BoardId, Vec<_>>::new();
    for logged in log.operations.iter().filter(|logged| is_arrival(logged)) {
        let origin = log.find_origin(logged)?;
        // After a separation, the values of a move no longer tell its task.
        if get_slot(logged.board, get_separated_birth(logged.board, origin)).is_some() {
            return None;
        }
        paths.entry(origin).or_default().push(*logged);
    }
    let winner = merged.location()?;
    let is_winner = |logged: &&LoggedOperation<'_>| (logged.stamp, Some(logged.board)) == winner.rank();
    let kept = *paths.iter().find(|(_, path)| path.iter().any(is_winner))?.0;
    paths.remove(&kept);
    let may_be_deleted = |arrival: &&LoggedOperation<'_>| {
        let mut deletes = log.operations.iter().filter(|logged| logged.operation.effect.is_delete());
        deletes.any(|delete| delete.board == arrival.board && delete.stamp > arrival.stamp)
    };
    let tasks = paths.iter().filter_map(|(&origin, path)| {
        let last = path.last().filter(|_| !path.iter().any(may_be_deleted))?;
        let arrival = Address { stamp: last.stamp, board: last.board };
        (find_merged(last.board)?.0 == merged_board).then(|| MergedTask {
            origin,
            created: get_create_stamp(last),
            arrival,
        })
    });
    Some(separate_tasks(boards, (merged_board, &merged), &log, kept, tasks))
}

/// The slices that give each of `tasks` its slot and its values, and leave those of the origin `kept` in `merged` on `board`.
fn separate_tasks(
    boards: &BoardMap,
    (board, merged): (BoardId, &SlotData<'_>),
    log: &SharedLog<'_, '_>,
    kept: BoardId,
    tasks: impl Iterator<Item = MergedTask>,
) -> Vec<(BoardId, Vec<u8>)> {
    let own_fields = log.collect_fields(|origins| origins.contains(&Some(kept)));
    let (mut corrections, mut operations) = (BTreeMap::new(), BTreeMap::new());
    for MergedTask { origin, created, arrival } in tasks {
        let birth = get_separated_birth(arrival.board, origin);
        let mut task = SlotData { id: merged.id, birth, ..SlotData::default() };
        task.content.created = created;
        let slot = boards[&arrival.board].get_slot_by_key(task.key()).map(|slot| slot.parse());
        let mut content = Content::default();
        for (name, field) in log.collect_fields(|origins| origins.iter().all(|other| *other == Some(origin)))
        {
            if slot.as_ref().and_then(|slot| slot.content.get_stamp(name)) < Some(field.stamp) {
                content.fields.push(field);
            }
            let value = own_fields.get(name).map_or(ValueRef::Null, |own| own.value);
            if let Some(shown) =
                merged.content.get_register(board, name).filter(|shown| shown.value != Some(value))
            {
                corrections
                    .insert(name, StampedField::new(name, Stamp(shown.stamp.0.saturating_add(1)), value));
            }
        }
        let key = slot.is_none().then(|| Location::new(Some(arrival.board), arrival.stamp));
        if key.is_some() || !content.fields.is_empty() {
            operations.insert(
                birth,
                (arrival.board, task.encode_repair_with_keys(content, key.into_iter().collect())),
            );
        }
    }
    if !corrections.is_empty() {
        let content = Content { fields: corrections.into_values().collect(), ..Content::default() };
        operations.insert(merged.birth, (board, merged.encode_repair(content)));
    }
    collect_slices(&Vec::from_iter(operations.into_values()))
}

/// The birth that a separation on `board` gives to the task from `origin`.
fn get_separated_birth(board: BoardId, origin: BoardId) -> Birth {
    Birth::Task { board, generation: FIRST_SUCCESSOR_GENERATION | compute_hash(&origin) as u32 }
}

impl<'l, 'a> SharedLog<'l, 'a> {
    pub fn new(log: &'l [LoggedOperation<'a>], incarnation: Stamp) -> Self {
        let is_edit = |LoggedOperation { operation, .. }: &&LoggedOperation<'_>| {
            !operation.effect.is_maintenance()
                && (operation.incarnation == incarnation || operation.effect.is_delete())
        };
        Self { operations: log.iter().filter(is_edit).collect(), traced_origins: BTreeMap::new() }
    }

    /// Sorts the operations by stamp, and gives each move whose values do not identify its task the origin of the last
    /// arrival on its source.
    fn trace_moves(&mut self) {
        self.operations.sort_by_key(|logged| (logged.stamp, is_arrival(logged), logged.board));
        let mut last_origins = BTreeMap::new();
        for logged in self.operations.clone() {
            if let Effect::MoveOut { to, .. } = logged.operation.effect {
                self.traced_origins
                    .extend(last_origins.get(&logged.board).map(|origin| ((logged.stamp, to), *origin)));
            }
            last_origins.extend(self.find_origin(logged).map(|origin| (logged.board, origin)));
        }
    }

    /// The board of the creates with the stamp `created`, or with any stamp if that is 0, if they are all on one.
    pub fn find_only_origin(&self, created: Stamp) -> Option<BoardId> {
        let creates = self.operations.iter().filter(|logged| {
            matches!(logged.operation.effect, Effect::Create { .. })
                && [Stamp(0), logged.stamp].contains(&created)
        });
        find_only_value(creates.map(|create| create.board))
    }

    /// Whether every create on `board` and every move to it is known to be of the same task.
    pub fn has_one_task_on(&self, board: BoardId) -> bool {
        self.find_only_task(board, Stamp(u64::MAX)).is_some()
    }

    /// The origin of the creates on `board` and the moves to it up to `max_stamp`, if they are known to be of the same task.
    pub fn find_only_task(&self, board: BoardId, max_stamp: Stamp) -> Option<BoardId> {
        let arrivals = self
            .operations
            .iter()
            .filter(|logged| logged.board == board && logged.stamp <= max_stamp && is_arrival(logged));
        find_only_value(arrivals.map(|logged| self.find_origin(logged))).flatten()
    }

    /// The origin and the create stamp of each task that has moved to `board` after the last departure and delete there.
    fn list_arrived_tasks(&self, board: BoardId) -> BTreeMap<BoardId, Stamp> {
        let operations = self.operations.iter().filter(|logged| logged.board == board);
        let departures = operations.clone().filter(|LoggedOperation { operation, .. }| {
            operation.effect.is_delete() || matches!(operation.effect, Effect::MoveOut { .. })
        });
        let (departure, mut tasks) = (departures.map(|logged| logged.stamp).max(), BTreeMap::new());
        for logged in operations.filter(|logged| Some(logged.stamp) > departure) {
            if let Some(origin) = self.find_origin(logged) {
                let latest: &mut Stamp = tasks.entry(origin).or_default();
                *latest = get_create_stamp(logged).max(*latest);
            }
        }
        tasks
    }

    /// The origin of the task that `logged` creates or brings to its board, if only one create fits its values.
    fn find_origin(&self, logged: &LoggedOperation<'_>) -> Option<BoardId> {
        let content = match &logged.operation.effect {
            Effect::Create { .. } => return Some(logged.board),
            Effect::MoveIn { content } => content,
            _ => return None,
        };
        let creates = self.operations.iter().filter(|create| match &create.operation.effect {
            Effect::Create { fields, .. } if create.stamp == content.created => fields.iter().all(|field| {
                content.get_register(logged.board, field.name).is_some_and(|moved| {
                    moved.stamp != create.stamp || moved.value.is_none_or(|value| value == field.value)
                })
            }),
            _ => false,
        });
        let traced = self.traced_origins.get(&(logged.stamp, logged.board));
        find_only_value(creates.map(|create| create.board)).or(traced.copied())
    }

    /// The latest write to each field, of those whose possible origins satisfy `is_selected`. A `set` can be on any task
    /// that had reached its board by then.
    fn collect_fields(
        &self,
        is_selected: impl Fn(&[Option<BoardId>]) -> bool,
    ) -> BTreeMap<&'a [u8], StampedField<'a>> {
        let mut arrivals = BTreeMap::<BoardId, Vec<_>>::new();
        for logged in &self.operations {
            if is_arrival(logged) {
                arrivals.entry(logged.board).or_default().push((logged.stamp, self.find_origin(logged)));
            }
        }
        let mut fields = BTreeMap::new();
        for logged in &self.operations {
            let earlier =
                arrivals.get(&logged.board).into_iter().flatten().filter(|(stamp, _)| *stamp <= logged.stamp);
            let origins: Vec<_> = match self.find_origin(logged) {
                None => earlier.map(|(_, origin)| *origin).collect(),
                origin => vec![origin],
            };
            if !origins.is_empty() && is_selected(&origins) {
                for field in
                    list_versions(logged).filter(|version| version.is_original).map(|version| version.field)
                {
                    let latest = fields.entry(field.name).or_insert(field);
                    *latest = std::cmp::max_by_key(*latest, field, |field| (field.stamp, field.value));
                }
            }
        }
        fields
    }
}

fn is_arrival(logged: &LoggedOperation<'_>) -> bool {
    matches!(logged.operation.effect, Effect::Create { .. } | Effect::MoveIn { .. })
}

/// The stamp of the create of the task that `arrival` brings to its board.
fn get_create_stamp(arrival: &LoggedOperation<'_>) -> Stamp {
    arrival.operation.effect.content().map_or(arrival.stamp, |content| content.created)
}

/// The value of `values`, if they are all equal.
fn find_only_value<T: PartialEq>(mut values: impl Iterator<Item = T>) -> Option<T> {
    values.next().filter(|first| values.all(|other| other == *first))
}
