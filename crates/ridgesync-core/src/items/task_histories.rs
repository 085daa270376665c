//! Gives each operation on a key without a birth to the task that its author saw, where several tasks have shared a slot.
//!
//! Such a task is known by its *origin*, the board of its create, since concurrent creates on one board are one task.

use std::collections::{BTreeMap, BTreeSet};

use super::reserved_names::is_version_marker;
use super::restoration::{LoggedOperation, is_write_back, list_versions};
use super::succession::FIRST_SUCCESSOR_GENERATION;
use super::{Birth, Content, Effect, Location, SlotData, StampedField, ValueRef};
use crate::serialization::compute_hash;
use crate::{BoardId, Dot, Stamp};

/// One slot without a birth, or all slots with one birth.
type SlotGroup = (Birth, BoardId);

/// The operations on the slots that moves, successions and separations connect with one slot, in a causal order.
pub(super) struct ConnectedLog<'l, 'a> {
    pub operations: Vec<&'l LoggedOperation<'a>>,
    /// For the entry of a client, the entries of the earlier `operations` that its author had not seen, if they are known.
    unseen: BTreeMap<Dot, BTreeSet<Dot>>,
}

/// What clients have done to one task.
#[derive(Default)]
pub(super) struct TaskHistory<'a> {
    pub created: Stamp,
    /// The birth of each of its successors.
    pub successors: BTreeSet<Birth>,
    /// Its creates, arrivals and deletes, each with its index in [`ConnectedLog::operations`].
    keys: Vec<(usize, Location)>,
    versions: Vec<StampedField<'a>>,
}

/// The history of each task, by its origin.
pub(super) type TaskHistories<'a> = BTreeMap<BoardId, TaskHistory<'a>>;

/// The generation of the birth that a separation gives to the task from `origin`.
pub(super) fn get_separated_generation(origin: BoardId) -> u32 {
    FIRST_SUCCESSOR_GENERATION | compute_hash(&origin) as u32
}

/// Whether `log`, the operations on one id, has creates without a birth on several boards.
pub(crate) fn has_several_origins<'a>(log: impl Iterator<Item = LoggedOperation<'a>>) -> bool {
    let mut creates = log.filter(|logged| logged.operation.birth == Birth::Unknown && is_create(logged));
    creates.next().is_some_and(|first| creates.any(|other| other.board != first.board))
}

impl<'l, 'a> ConnectedLog<'l, 'a> {
    /// The part of `log`, the operations on one id, that is connected with the slot of `birth` on `board`. It is `None`
    /// unless it has a separation or the creates of several tasks, all of one incarnation.
    /// Release 0.3 lets a greater incarnation replace a task.
    pub fn new(
        log: impl Iterator<Item = &'l LoggedOperation<'a>>,
        board: BoardId,
        birth: Birth,
    ) -> Option<Self> {
        let mut operations = select_connected(log, board, birth);
        operations.sort_by_key(|logged| (logged.entry.1, logged.entry.0, logged.is_arrival(), logged.board));
        let mut creates = operations.iter().filter(|logged| is_create(logged));
        let first = creates.next()?;
        let is_supported = |logged: &&LoggedOperation<'_>| match &logged.operation.effect {
            // The create that stands for a written-off one can be of any task.
            Effect::Create { counters, .. } if !counters.is_empty() || logged.stamp.seconds() == 0 => false,
            _ => {
                !logged.is_arrival()
                    || logged.operation.birth != Birth::Unknown
                    || logged.operation.incarnation == first.operation.incarnation
            }
        };
        // A write-off can remove the move that connected a separated task with the others.
        let generation = get_separated_generation(first.board);
        let was_shared = creates.any(|create| create.board != first.board)
            || operations.iter().any(|logged| logged.operation.birth.generation() == generation);
        (was_shared && operations.iter().all(is_supported))
            .then(|| Self { operations, unseen: BTreeMap::new() })
    }

    /// Records what the authors had not seen. For an entry and some earlier ones, `select_unseen` returns those outside
    /// its causal past, if it knows them. If its flag is set, each written-off entry in that past stands for its reissue.
    pub fn find_unseen<E>(
        &mut self,
        mut select_unseen: impl FnMut(Dot, &[(Dot, Stamp)], bool) -> Result<Option<Vec<Dot>>, E>,
    ) -> Result<(), E> {
        let mut known_indexes = Vec::new();
        for (index, logged) in self.operations.iter().enumerate() {
            let head = logged.entry.0;
            if logged.operation.effect.is_maintenance()
                || is_create(logged)
                || self.unseen.contains_key(&head)
            {
                continue;
            }
            let mut candidates = self.list_candidates(index);
            // An entry inherits the causal past of one that it follows, so that the walks do not overlap.
            let get_entry = |index: usize| self.operations[index].entry;
            let own_index = known_indexes.iter().rfind(|other| get_entry(**other).0.writer == head.writer);
            for &other_index in known_indexes.last().into_iter().chain(own_index) {
                let entry = get_entry(other_index);
                if select_unseen(head, &[entry], false)?.is_some_and(|unseen| unseen.is_empty()) {
                    let examined = BTreeSet::from_iter(self.list_candidates(other_index));
                    candidates.retain(|other| {
                        !examined.contains(other) || self.unseen[&entry.0].contains(&other.0)
                    });
                    break;
                }
            }
            if let Some(dots) = select_unseen(head, &candidates, false)? {
                self.unseen.insert(head, BTreeSet::from_iter(dots));
                known_indexes.push(index);
            }
        }
        // If the slot of a delete had more slices than its proven past has, the author had written-off entries.
        // No later entry inherits that past, since its author can have applied the write-offs.
        for index in known_indexes {
            let LoggedOperation { entry: (head, _), operation, .. } = self.operations[index];
            if operation.effect.is_delete()
                && let Some(stated_count) = operation.stated_count
                && self.replay_slot(index).tallies.slice_count < stated_count
                && let Some(unseen) = select_unseen(*head, &self.list_candidates(index), true)?
            {
                let previous = self.unseen.insert(*head, BTreeSet::from_iter(unseen)).unwrap_or_default();
                if self.replay_slot(index).tallies.slice_count > stated_count {
                    self.unseen.insert(*head, previous);
                }
            }
        }
        Ok(())
    }

    /// The earlier entries that can decide which task the author of the operation at `index` saw.
    fn list_candidates(&self, index: usize) -> Vec<(Dot, Stamp)> {
        // A walk back to a create is long. One on another board has not changed the author's slot.
        let (board, earlier) = (self.operations[index].board, self.operations[..index].iter());
        let arrival_count =
            earlier.clone().filter(|other| other.board == board && other.is_arrival()).count();
        let earlier =
            earlier.filter(|other| !is_create(other) || (other.board == board && arrival_count > 1));
        earlier.map(|other| other.entry).collect()
    }

    /// The history of each task. It is `None` if the task of an operation is unknown.
    pub fn trace_tasks(&self) -> Option<TaskHistories<'a>> {
        let (mut tasks, mut origin) = (TaskHistories::new(), BoardId::default());
        for (index, logged) in self.operations.iter().enumerate() {
            let (birth, effect) = (logged.operation.birth, &logged.operation.effect);
            let mut key = Some(Location::new(Some(logged.board), logged.stamp));
            match effect {
                Effect::Create { .. } => {
                    let task = tasks.entry(logged.board).or_default();
                    task.created = task.created.max(logged.stamp);
                    origin = logged.board;
                }
                Effect::MoveIn { content } => {
                    let source = self.find_source(index)?;
                    origin = self.identify_task(&tasks, source, content)?;
                    if self.operations[source].operation.birth != birth {
                        tasks.get_mut(&origin)?.successors.insert(birth);
                    }
                }
                Effect::Update { .. } => {
                    key = None;
                    if !self.continues_edit(index) {
                        origin = self.identify_addressed_task(&tasks, index)?;
                    }
                }
                _ if effect.is_delete() && !self.is_succession(logged) => {
                    key = Some(Location::new(None, logged.stamp));
                    origin = self.identify_addressed_task(&tasks, index)?;
                }
                Effect::Repair { locations, .. }
                    if is_write_back(logged) && logged.stamp < logged.entry.1 =>
                {
                    key = Some(locations[0]);
                    origin = self.identify_task(&tasks, index, &Content::default())?;
                }
                _ => continue,
            }
            let task = tasks.get_mut(&origin)?;
            task.keys.extend(key.map(|key| (index, key)));
            task.versions.extend(
                list_versions(logged).filter(|version| version.is_original).map(|version| version.field),
            );
        }
        Some(tasks)
    }

    /// The index of the operation on the slot that the move with the arrival at `index` has left.
    fn find_source(&self, index: usize) -> Option<usize> {
        let (arrival, earlier) = (self.operations[index], &self.operations[..index]);
        let departure = earlier.iter().rposition(|other| {
            (other.entry, other.operation.birth) == (arrival.entry, arrival.operation.birth)
                && matches!(other.operation.effect, Effect::MoveOut { to, .. } if to == arrival.board)
        })?;
        Some(
            earlier.iter().rposition(|other| is_succeeded_by(other, earlier[departure])).unwrap_or(departure),
        )
    }

    fn is_succession(&self, delete: &LoggedOperation<'_>) -> bool {
        self.operations.iter().any(|other| is_succeeded_by(delete, other))
    }

    /// Whether the edit at `index` directly follows one of the same slot, whose author had seen the same operations.
    fn continues_edit(&self, index: usize) -> bool {
        let [.., previous, logged] = self.operations[..=index] else { return false };
        matches!(previous.operation.effect, Effect::Update { .. })
            && has_same_slot(previous, logged)
            && self.unseen.get(&previous.entry.0) == self.unseen.get(&logged.entry.0)
    }

    /// Whether the author of the operation at `index` may have seen the one at `other_index`.
    fn may_have_seen(&self, index: usize, other_index: usize) -> bool {
        let [head, other] = [index, other_index].map(|index| self.operations[index].entry.0);
        other_index < index
            && other != head
            && self.unseen.get(&head).is_none_or(|unseen| !unseen.contains(&other))
    }

    /// The slot on which the author of the operation at `index` has committed it.
    fn replay_slot(&self, index: usize) -> SlotData<'a> {
        let logged = self.operations[index];
        let mut slot = SlotData { birth: logged.operation.birth, ..SlotData::default() };
        for (other_index, other) in self.operations[..index].iter().enumerate() {
            if has_same_slot(other, logged) && self.may_have_seen(index, other_index) {
                slot.apply(other.board, other.entry.1, &other.operation);
            }
        }
        slot
    }

    /// Whether the task from `origin` was in the slot of the operation at `index`, by the operations that its author had seen.
    fn is_present(&self, tasks: &TaskHistories<'_>, origin: BoardId, index: usize) -> bool {
        let keys =
            tasks[&origin].keys.iter().filter(|(other_index, _)| self.may_have_seen(index, *other_index));
        let generation = get_separated_generation(origin);
        let is_separation = |other_index: usize| {
            self.operations[other_index].operation.birth.generation() == generation
                && self.may_have_seen(index, other_index)
        };
        keys.max_by_key(|(_, key)| key.rank()).is_some_and(|(other_index, key)| {
            key.board.is_some() && has_same_slot(self.operations[*other_index], self.operations[index])
        }) && !(0..index).any(is_separation)
    }

    /// The origin of the task that the author of the edit or the delete at `index` saw.
    fn identify_addressed_task(&self, tasks: &TaskHistories<'_>, index: usize) -> Option<BoardId> {
        let logged = self.operations[index];
        let is_separated =
            |origin: &&BoardId| logged.operation.birth.generation() == get_separated_generation(**origin);
        if let Some(origin) = tasks.keys().find(is_separated) {
            return Some(*origin);
        }
        let select_by_arrival = |is_selected: &dyn Fn(usize) -> bool| {
            let is_arrival = |&(other_index, key): &(usize, Location)| {
                key.board.is_some()
                    && has_same_slot(self.operations[other_index], logged)
                    && is_selected(other_index)
            };
            Vec::from_iter(tasks.keys().copied().filter(|origin| tasks[origin].keys.iter().any(is_arrival)))
        };
        // Without the causal past, a replay can show any task that has reached the slot.
        if !self.unseen.contains_key(&logged.entry.0) {
            let [origin] = select_by_arrival(&|_| true)[..] else { return None };
            return Some(origin);
        }
        // If the proven past leaves the slot empty, the author saw an arrival in or before a written-off entry.
        let slot = self.replay_slot(index);
        let is_unproven =
            |other_index| !slot.is_located(logged.board) && !self.may_have_seen(index, other_index);
        match select_by_arrival(&is_unproven)[..] {
            [] => self.identify_task(tasks, index, &slot.content),
            [origin] => Some(origin),
            _ => None,
        }
    }

    /// The origin of the task that the author of the operation at `index` saw in its slot, with `content`.
    fn identify_task(
        &self,
        tasks: &TaskHistories<'_>,
        index: usize,
        content: &Content<'_>,
    ) -> Option<BoardId> {
        let logged = self.operations[index];
        let birth = logged.operation.birth;
        let origins = tasks.keys().copied().filter(|origin| {
            birth == Birth::Unknown
                || tasks[origin].successors.contains(&birth)
                || birth.generation() == get_separated_generation(*origin)
        });
        let origins = select_by_values(tasks, origins.collect(), content);
        if let [origin] = origins[..] {
            return Some(origin);
        }
        let find_arrival = |origin: BoardId| {
            let arrivals = tasks[&origin].keys.iter().filter(|(other_index, key)| {
                key.board == Some(logged.board) && self.may_have_seen(index, *other_index)
            });
            let arrival = arrivals
                .map(|(other_index, key)| (has_same_slot(self.operations[*other_index], logged), key.stamp))
                .max()?;
            Some((self.is_present(tasks, origin, index), arrival, origin))
        };
        origins.into_iter().filter_map(find_arrival).max().map(|(.., origin)| origin)
    }
}

/// The members of `origins` whose task has had every value of `content`. If that mixes several tasks, those that have had
/// the most of its initial values.
pub(super) fn select_by_values(
    tasks: &TaskHistories<'_>,
    mut origins: Vec<BoardId>,
    content: &Content<'_>,
) -> Vec<BoardId> {
    let fields = content.fields.iter().filter(|field| field.value != ValueRef::Null);
    let is_initial = |field: &&StampedField<'_>| tasks.values().any(|task| task.created == field.stamp);
    let compute_score = |origin: &BoardId| {
        let is_own = |field: &&StampedField<'_>| {
            tasks[origin].versions.iter().any(|own| (own.name, own.value) == (field.name, field.value))
        };
        (fields.clone().all(|field| is_own(&field)), fields.clone().filter(is_initial).filter(is_own).count())
    };
    let max_score = origins.iter().map(compute_score).max();
    origins.retain(|origin| Some(compute_score(origin)) == max_score);
    origins
}

impl<'a> TaskHistory<'a> {
    /// Its latest create, move or delete.
    pub fn find_winner(&self) -> Option<Location> {
        self.keys.iter().map(|(_, key)| *key).max_by_key(Location::rank)
    }

    pub fn is_located(&self, board: BoardId) -> bool {
        self.find_winner().is_some_and(|winner| winner.board == Some(board))
    }

    /// The latest write to each field.
    pub fn collect_fields(&self) -> BTreeMap<&'a [u8], StampedField<'a>> {
        let mut versions = self.versions.clone();
        versions.sort_by_key(|field| (field.stamp, field.value));
        versions
            .into_iter()
            .filter(|field| !is_version_marker(field.name))
            .map(|field| (field.name, field))
            .collect()
    }
}

/// The operations of `log`, which are on one id, that are connected with the slot of `birth` on `board`.
pub(super) fn select_connected<'l, 'a>(
    log: impl Iterator<Item = &'l LoggedOperation<'a>>,
    board: BoardId,
    birth: Birth,
) -> Vec<&'l LoggedOperation<'a>> {
    let mut operations =
        Vec::from_iter(log.filter(|logged| logged.operation.birth.is_from_earlier_release()));
    let groups = collect_connected_groups(&operations, get_group(birth, board));
    operations.retain(|logged| groups.contains(&get_group(logged.operation.birth, logged.board)));
    operations
}

fn get_group(birth: Birth, board: BoardId) -> SlotGroup {
    (birth, birth.board().unwrap_or(board))
}

/// The groups that `operations` connect with `start`.
fn collect_connected_groups(operations: &[&LoggedOperation<'_>], start: SlotGroup) -> BTreeSet<SlotGroup> {
    let creates = operations.iter().filter(|logged| is_create(logged));
    let origins =
        BTreeMap::from_iter(creates.map(|create| (get_separated_generation(create.board), create.board)));
    let mut neighbors = BTreeMap::<SlotGroup, Vec<SlotGroup>>::new();
    for logged in operations {
        let (birth, board) = get_group(logged.operation.birth, logged.board);
        let boards = match &logged.operation.effect {
            _ if birth != Birth::Unknown => vec![*origins.get(&birth.generation()).unwrap_or(&board)],
            Effect::MoveOut { to, .. } => vec![*to],
            Effect::Repair { locations, .. } => locations.iter().filter_map(|key| key.board).collect(),
            _ => Vec::new(),
        };
        for other in boards {
            neighbors.entry((birth, board)).or_default().push((Birth::Unknown, other));
            neighbors.entry((Birth::Unknown, other)).or_default().push((birth, board));
        }
    }
    let (mut groups, mut unvisited) = (BTreeSet::new(), vec![start]);
    while let Some(group) = unvisited.pop() {
        groups.insert(group);
        unvisited.extend(neighbors.remove(&group).into_iter().flatten());
    }
    groups
}

/// Whether `delete` and `departure` are the operations on the source of a move that gives a task a successor.
fn is_succeeded_by(delete: &LoggedOperation<'_>, departure: &LoggedOperation<'_>) -> bool {
    (delete.entry, delete.board, delete.operation.birth) == (departure.entry, departure.board, Birth::Unknown)
        && delete.operation.effect.is_delete()
        && matches!(departure.operation.effect, Effect::MoveOut { .. })
        && departure.operation.birth.board() == Some(departure.board)
}

fn has_same_slot(left: &LoggedOperation<'_>, right: &LoggedOperation<'_>) -> bool {
    (left.board, left.operation.birth) == (right.board, right.operation.birth)
}

fn is_create(logged: &LoggedOperation<'_>) -> bool {
    matches!(logged.operation.effect, Effect::Create { .. })
}
