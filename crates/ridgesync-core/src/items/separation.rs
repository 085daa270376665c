//! Separates tasks without a birth that concurrent moves have merged in one slot. Only a log tells their values apart.
//!
//! Such a task is known by its *origin*, the board of its create, since concurrent creates on one board are one task.

use std::collections::BTreeMap;

use super::reserved_names::{SEPARATED_PREFIX, format_name};
use super::restoration::{LoggedOperation, list_versions};
use super::succession::FIRST_SUCCESSOR_GENERATION;
use super::{
    Address, Birth, BoardMap, Content, Effect, ItemKey, Location, SlotData, StampedField, ValueRef,
    collect_slices,
};
use crate::serialization::compute_hash;
use crate::{BoardId, Dot, Stamp};

/// The operations of clients on one incarnation of a key without a birth, which several items can share.
pub(super) struct SharedLog<'l, 'a> {
    operations: Vec<&'l LoggedOperation<'a>>,
    /// The result of [`SharedLog::trace_paths`], by the stamp and the destination of the move.
    traced_origins: BTreeMap<(Stamp, BoardId), BoardId>,
}

/// A task that needs a slot of its own.
pub(super) struct MergedTask {
    pub origin: BoardId,
    pub created: Stamp,
    /// The location key of that slot.
    pub arrival: Address,
    /// The stamp of the entry that gave it that slot, if a late separation has found one.
    pub separated: Option<Stamp>,
}

/// The slices that give each task in `merged` on `board` but one a birth and a slot of its own, and give every task its
/// own values. There are none if `boards` has those already.
pub(super) fn build_separation(
    boards: &BoardMap,
    (board, merged): (BoardId, &SlotData<'_>),
    log: &[LoggedOperation<'_>],
) -> Vec<(BoardId, Vec<u8>)> {
    let mut log = SharedLog::new(log, merged.incarnation);
    // A late separation of this slot must choose the same values.
    log.trace_paths();
    let mut tasks = log.list_arrived_tasks(board);
    let (Some(kept), Some(winner)) = (log.find_kept_origin(board), merged.location()) else {
        return Vec::new();
    };
    tasks.remove(&kept);
    // The later arrival gets the suffix, so `merged` keeps the id that clients know.
    let arrival = Address { stamp: Stamp(winner.stamp.0.saturating_add(1)), board };
    let tasks =
        tasks.into_iter().map(|(origin, created)| MergedTask { origin, created, arrival, separated: None });
    separate_tasks(boards, merged.key(), &log, Some((board, merged, kept)), &Vec::from_iter(tasks))
}

/// The slices that give each of `tasks` with the old `key` its slot and its values. `kept` is the board and the slot that
/// have that key, unless it is deleted, and the origin whose values stay there.
pub(super) fn separate_tasks(
    boards: &BoardMap,
    key: ItemKey<'_>,
    log: &SharedLog<'_, '_>,
    kept: Option<(BoardId, &SlotData<'_>, BoardId)>,
    tasks: &[MergedTask],
) -> Vec<(BoardId, Vec<u8>)> {
    // An edit that can be on several tasks goes to the one that had the key last.
    let find_owner = |origins: &[Option<BoardId>]| match kept {
        Some((.., kept)) if origins.is_empty() || origins.contains(&Some(kept)) => Some(kept),
        Some(_) => find_only_value(origins.iter().copied()).flatten(),
        None => {
            let candidates = tasks.iter().filter(|task| origins.contains(&Some(task.origin)));
            let last =
                candidates.max_by_key(|task| (task.separated.unwrap_or(Stamp(u64::MAX)), task.created))?;
            // A task that is not among `tasks` was deleted or succeeded while it had the key.
            let is_listed = |origin: &Option<BoardId>| tasks.iter().any(|task| Some(task.origin) == *origin);
            (last.separated.is_none() || origins.iter().all(is_listed)).then_some(last.origin)
        }
    };
    let collect_fields = |origin| log.collect_fields(|origins| find_owner(origins) == Some(origin));
    let own_fields = kept.map(|(.., origin)| collect_fields(origin)).unwrap_or_default();
    let marks = Vec::from_iter(tasks.iter().map(|task| format_name(SEPARATED_PREFIX, task.origin)));
    let get_old_slot = |board: BoardId| Some(boards.get(&board)?.get_slot_by_key(key)?.parse());
    let (mut old_fields, mut operations) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeMap::new());
    for (&MergedTask { origin, created, arrival, .. }, mark) in tasks.iter().zip(&marks) {
        let (board, mut task) = log.find_separated(boards, key, origin).unwrap_or_else(|| {
            let birth = get_separated_birth(arrival.board, origin);
            (arrival.board, SlotData { id: key.id, birth, ..SlotData::default() })
        });
        task.content.created = task.content.created.max(created);
        let mut content = Content::default();
        for (name, field) in collect_fields(origin) {
            if task.content.get_stamp(name) < Some(field.stamp) {
                content.fields.push(StampedField { arrival: Stamp(0), ..field });
            }
            let Some((board, merged, _)) = kept else { continue };
            let value = own_fields.get(name).map_or(ValueRef::Null, |own| own.value);
            if let Some(shown) =
                merged.content.get_register(board, name).filter(|shown| shown.value != Some(value))
            {
                let correction = StampedField::new(name, Stamp(shown.stamp.0.saturating_add(1)), value);
                old_fields.entry(board).or_default().insert(name, correction);
            }
        }
        let keys = task.locations.is_empty().then(|| Location::new(Some(board), arrival.stamp));
        if keys.is_some() || !content.fields.is_empty() {
            operations.insert(
                (task.birth, board),
                task.encode_repair_with_keys(content, keys.into_iter().collect()),
            );
        }
        // A late operation on the task changes the kept slot, or else one on its path.
        let path = log.list_arrivals().filter(|logged| log.find_origin(logged) == Some(origin));
        let path = path.map(|logged| logged.board).filter(|_| kept.is_none());
        for board in path.chain(kept.map(|(board, ..)| board)) {
            let slot = get_old_slot(board).filter(|slot| kept.is_some() || !slot.is_located(board));
            if let Some(slot) = slot.filter(|slot| slot.content.get_stamp(mark).is_none()) {
                let field = StampedField::new(mark, slot.content.created, ValueRef::Null);
                old_fields.entry(board).or_default().insert(&mark[..], field);
            }
        }
    }
    for (board, fields) in old_fields {
        let content = Content { fields: fields.into_values().collect(), ..Content::default() };
        operations.extend(get_old_slot(board).map(|slot| ((key.birth, board), slot.encode_repair(content))));
    }
    collect_slices(&Vec::from_iter(operations.into_iter().map(|((_, board), bytes)| (board, bytes))))
}

impl Content<'_> {
    /// Whether it has a register with [`SEPARATED_PREFIX`].
    pub(super) fn has_separation_mark(&self) -> bool {
        self.registers(BoardId::default()).any(|field| field.name.starts_with(SEPARATED_PREFIX))
    }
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
    /// arrival on its source. Returns the arrivals of each origin, unless one has none.
    pub fn trace_paths(&mut self) -> Option<BTreeMap<BoardId, Vec<&'l LoggedOperation<'a>>>> {
        self.operations.sort_by_key(|logged| (logged.stamp, is_arrival(logged), logged.board));
        let mut last_origins = BTreeMap::new();
        for logged in self.operations.clone() {
            if let Effect::MoveOut { to, .. } = logged.operation.effect {
                self.traced_origins
                    .extend(last_origins.get(&logged.board).map(|origin| ((logged.stamp, to), *origin)));
            }
            last_origins.extend(self.find_origin(logged).map(|origin| (logged.board, origin)));
        }
        let mut paths = BTreeMap::<BoardId, Vec<_>>::new();
        for logged in self.list_arrivals() {
            paths.entry(self.find_origin(logged)?).or_default().push(logged);
        }
        Some(paths)
    }

    fn list_arrivals(&self) -> impl Iterator<Item = &'l LoggedOperation<'a>> {
        self.operations.iter().copied().filter(|logged| is_arrival(logged))
    }

    pub fn list_deletes(&self) -> impl Iterator<Item = &'l LoggedOperation<'a>> {
        self.operations.iter().copied().filter(|logged| logged.operation.effect.is_delete())
    }

    /// The first slot of the task from `origin` and its board, if that task has been separated from `key`.
    pub fn find_separated<'b>(
        &self,
        boards: &'b BoardMap,
        key: ItemKey<'_>,
        origin: BoardId,
    ) -> Option<(BoardId, SlotData<'b>)> {
        let slots = self.list_arrivals().filter_map(|&LoggedOperation { board, .. }| {
            let key = ItemKey { birth: get_separated_birth(board, origin), ..key };
            Some((board, boards.get(&board)?.get_slot_by_key(key)?))
        });
        slots.min_by_key(|(board, _)| *board).map(|(board, slot)| (board, slot.parse()))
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

    /// The task that keeps a merged slot on `board`: the one with the greatest create stamp, which that slot has.
    pub fn find_kept_origin(&self, board: BoardId) -> Option<BoardId> {
        let tasks = self.list_arrived_tasks(board).into_iter();
        tasks.max_by_key(|&(origin, created)| (created, origin)).map(|(origin, _)| origin)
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
    pub fn find_origin(&self, logged: &LoggedOperation<'_>) -> Option<BoardId> {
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
        let origins = creates.map(|create| create.board);
        let traced = self.traced_origins.get(&(logged.stamp, logged.board)).copied();
        // After a separation, the kept task can have the create stamp of the other.
        let is_kept = |origin: &BoardId| content.get_stamp(&format_name(SEPARATED_PREFIX, *origin)).is_none();
        let all_creates =
            self.operations.iter().filter(|create| matches!(create.operation.effect, Effect::Create { .. }));
        let kept = content.has_separation_mark().then(|| {
            find_only_value(origins.clone().filter(is_kept))
                .or_else(|| find_only_value(all_creates.map(|create| create.board).filter(is_kept)))
                .or(traced.filter(is_kept))
        });
        kept.flatten().or_else(|| find_only_value(origins)).or(traced)
    }

    /// The latest write to each field, of those whose possible origins satisfy `is_selected`. A `set` can be on any task
    /// that its author may have seen on its board.
    fn collect_fields(
        &self,
        is_selected: impl Fn(&[Option<BoardId>]) -> bool,
    ) -> BTreeMap<&'a [u8], StampedField<'a>> {
        let mut arrivals = BTreeMap::<BoardId, Vec<_>>::new();
        for logged in self.list_arrivals() {
            arrivals.entry(logged.board).or_default().push((logged, self.find_origin(logged)));
        }
        let mut fields = BTreeMap::new();
        for logged in &self.operations {
            let earlier = arrivals
                .get(&logged.board)
                .into_iter()
                .flatten()
                .filter(|(arrival, _)| may_precede(arrival, logged));
            let origins: Vec<_> = match self.find_origin(logged) {
                None => earlier.map(|(_, origin)| *origin).collect(),
                origin => vec![origin],
            };
            if is_selected(&origins) {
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

/// Tells the edits and deletes in `log`, the operations on one key without a birth, which earlier arrivals on their board
/// their authors had not seen. For the entry of such an operation and those of the arrivals, `select_unseen` returns the ones
/// that are known to be outside its causal past. It is called only if several tasks have had the key.
pub fn mark_unseen_arrivals<E>(
    log: &mut [LoggedOperation<'_>],
    mut select_unseen: impl FnMut(Dot, &[(Dot, Stamp)]) -> Result<Vec<Dot>, E>,
) -> Result<(), E> {
    let creates = log.iter().filter(|logged| matches!(logged.operation.effect, Effect::Create { .. }));
    if find_only_value(creates.map(|create| create.board)).is_some() {
        return Ok(());
    }
    let mut indices = Vec::from_iter(0..log.len());
    indices.sort_by_key(|&index| log[index].entry.1);
    for index in indices {
        let (logged, effect) = (&log[index], &log[index].operation.effect);
        if !effect.is_delete() && !matches!(effect, Effect::Update { .. }) {
            continue;
        }
        let arrivals = log.iter().filter(|other| is_arrival(other) && may_precede(other, logged));
        let arrivals = Vec::from_iter(arrivals.map(|arrival| arrival.entry));
        if arrivals.len() > 1 {
            let unseen = select_unseen(logged.entry.0, &arrivals)?;
            if unseen.len() < arrivals.len() {
                log[index].unseen_arrivals = unseen;
            }
        }
    }
    Ok(())
}

/// Whether the author of `logged` may have seen `arrival` on its board.
pub(super) fn may_precede(arrival: &LoggedOperation<'_>, logged: &LoggedOperation<'_>) -> bool {
    arrival.board == logged.board
        && arrival.stamp <= logged.stamp
        && !logged.unseen_arrivals.contains(&arrival.entry.0)
}

fn is_arrival(logged: &LoggedOperation<'_>) -> bool {
    matches!(logged.operation.effect, Effect::Create { .. } | Effect::MoveIn { .. })
}

/// The stamp of the create of the task that `arrival` brings to its board.
pub(super) fn get_create_stamp(arrival: &LoggedOperation<'_>) -> Stamp {
    arrival.operation.effect.content().map_or(arrival.stamp, |content| content.created)
}

/// The value of `values`, if they are all equal.
fn find_only_value<T: PartialEq>(mut values: impl Iterator<Item = T>) -> Option<T> {
    values.next().filter(|first| values.all(|other| other == *first))
}
