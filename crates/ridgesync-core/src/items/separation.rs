//! Separates tasks without a birth that concurrent moves have merged in one slot. Only a log tells their values apart.
//!
//! Such a task is known by its *origin*, the board of its create, since concurrent creates on one board are one task.

use std::collections::BTreeMap;

use super::restoration::{LoggedOperation, list_versions};
use super::succession::FIRST_SUCCESSOR_GENERATION;
use super::{Birth, BoardState, Content, Effect, Location, SlotData, StampedField, ValueRef};
use crate::serialization::compute_hash;
use crate::{BoardId, Stamp};

/// The operations of clients on one incarnation of a key without a birth, which several items can share.
pub(super) struct SharedLog<'l, 'a>(Vec<&'l LoggedOperation<'a>>);

/// The slice on `board` that gives each task in `merged` but one a birth and a slot of its own, and gives every task its
/// own values. It is empty if `state` has those already.
pub(super) fn build_separation(
    (board, state): (BoardId, &BoardState),
    merged: &SlotData<'_>,
    log: &[LoggedOperation<'_>],
) -> Vec<u8> {
    let log = SharedLog::new(log, merged.incarnation);
    let mut tasks = log.list_arrived_tasks(board);
    // `merged` has the greatest create stamp.
    let kept = tasks.iter().map(|(origin, created)| (*created, *origin)).max();
    let (Some((_, kept)), Some(winner)) = (kept, merged.location()) else { return Vec::new() };
    tasks.remove(&kept);
    let own_fields = log.collect_fields(|origins| origins.contains(&Some(kept)));
    let (mut corrections, mut operations) = (BTreeMap::new(), BTreeMap::new());
    for (origin, created) in tasks {
        let birth =
            Birth::Task { board, generation: FIRST_SUCCESSOR_GENERATION | compute_hash(&origin) as u32 };
        let mut task = SlotData { id: merged.id, birth, ..SlotData::default() };
        task.content.created = created;
        let slot = state.get_slot_by_key(task.key()).map(|slot| slot.parse());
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
        // The later arrival gets the suffix, so `merged` keeps the id that clients know.
        let arrival =
            slot.is_none().then(|| Location::new(Some(board), Stamp(winner.stamp.0.saturating_add(1))));
        if arrival.is_some() || !content.fields.is_empty() {
            operations.insert(birth, task.encode_repair_with_keys(content, arrival.into_iter().collect()));
        }
    }
    if !corrections.is_empty() {
        let content = Content { fields: corrections.into_values().collect(), ..Content::default() };
        operations.insert(merged.birth, merged.encode_repair(content));
    }
    operations.into_values().flatten().collect()
}

impl<'l, 'a> SharedLog<'l, 'a> {
    pub fn new(log: &'l [LoggedOperation<'a>], incarnation: Stamp) -> Self {
        let is_edit = |LoggedOperation { operation, .. }: &&LoggedOperation<'_>| {
            !operation.effect.is_maintenance()
                && (operation.incarnation == incarnation || operation.effect.is_delete())
        };
        Self(log.iter().filter(is_edit).collect())
    }

    /// The board of the creates with the stamp `created`, or with any stamp if that is 0, if they are all on one.
    pub fn find_only_origin(&self, created: Stamp) -> Option<BoardId> {
        let creates = self.0.iter().filter(|logged| {
            matches!(logged.operation.effect, Effect::Create { .. })
                && [Stamp(0), logged.stamp].contains(&created)
        });
        find_only_value(creates.map(|create| create.board))
    }

    /// Whether every create on `board` and every move to it is known to be of the same task.
    pub fn has_one_task_on(&self, board: BoardId) -> bool {
        let arrivals = self.0.iter().filter(|logged| logged.board == board && is_arrival(logged));
        find_only_value(arrivals.map(|logged| self.find_origin(logged))).flatten().is_some()
    }

    /// The origin and the create stamp of each task that has moved to `board` after the last departure and delete there.
    fn list_arrived_tasks(&self, board: BoardId) -> BTreeMap<BoardId, Stamp> {
        let operations = self.0.iter().filter(|logged| logged.board == board);
        let departures = operations.clone().filter(|LoggedOperation { operation, .. }| {
            operation.effect.is_delete() || matches!(operation.effect, Effect::MoveOut { .. })
        });
        let (departure, mut tasks) = (departures.map(|logged| logged.stamp).max(), BTreeMap::new());
        for logged in operations.filter(|logged| Some(logged.stamp) > departure) {
            if let Some(origin) = self.find_origin(logged) {
                let created =
                    logged.operation.effect.content().map_or(logged.stamp, |content| content.created);
                let latest: &mut Stamp = tasks.entry(origin).or_default();
                *latest = created.max(*latest);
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
        let creates = self.0.iter().filter(|create| match &create.operation.effect {
            Effect::Create { fields, .. } if create.stamp == content.created => fields.iter().all(|field| {
                content.get_register(logged.board, field.name).is_some_and(|moved| {
                    moved.stamp != create.stamp || moved.value.is_none_or(|value| value == field.value)
                })
            }),
            _ => false,
        });
        find_only_value(creates.map(|create| create.board))
    }

    /// The latest write to each field, of those whose possible origins satisfy `is_selected`. A `set` can be on any task
    /// that had reached its board by then.
    fn collect_fields(
        &self,
        is_selected: impl Fn(&[Option<BoardId>]) -> bool,
    ) -> BTreeMap<&'a [u8], StampedField<'a>> {
        let mut arrivals = BTreeMap::<BoardId, Vec<_>>::new();
        for logged in &self.0 {
            if is_arrival(logged) {
                arrivals.entry(logged.board).or_default().push((logged.stamp, self.find_origin(logged)));
            }
        }
        let mut fields = BTreeMap::new();
        for logged in &self.0 {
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

/// The value of `values`, if they are all equal.
fn find_only_value<T: PartialEq>(mut values: impl Iterator<Item = T>) -> Option<T> {
    values.next().filter(|first| values.all(|other| other == *first))
}
