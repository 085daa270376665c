//! Tells from the values of moves whether only one task without a birth has reached a slot.

use std::collections::BTreeSet;

use super::Effect;
use super::restoration::LoggedOperation;
use crate::{BoardId, Stamp};

/// The operations of clients on one incarnation of a key without a birth, which several items can share.
pub(super) struct SharedLog<'l, 'a> {
    operations: Vec<&'l LoggedOperation<'a>>,
}

impl<'l, 'a> SharedLog<'l, 'a> {
    pub fn new(log: &'l [LoggedOperation<'a>], incarnation: Stamp) -> Self {
        let is_edit = |LoggedOperation { operation, .. }: &&LoggedOperation<'_>| {
            !operation.effect.is_maintenance()
                && (operation.incarnation == incarnation || operation.effect.is_delete())
        };
        Self { operations: log.iter().filter(is_edit).collect() }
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
            .filter(|logged| logged.board == board && logged.stamp <= max_stamp && logged.is_arrival());
        find_only_value(arrivals.map(|logged| self.find_origin(logged))).flatten()
    }

    /// The origin of the task that `logged` creates or brings to its board, if only one create fits its values and its moves.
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
        find_only_value(origins.clone()).or_else(|| {
            let sources = self.collect_sources(logged)?;
            find_only_value(origins.filter(|origin| sources.contains(origin)))
        })
    }

    /// The boards from which a chain of moves leads to `arrival`. It is `None` if a write-off has removed the start of one.
    fn collect_sources(&self, arrival: &LoggedOperation<'_>) -> Option<BTreeSet<BoardId>> {
        let earlier = self.operations.iter().filter(|logged| logged.entry.1 <= arrival.entry.1);
        let list_departures = |board| {
            earlier.clone().filter(
                move |logged| matches!(logged.operation.effect, Effect::MoveOut { to, .. } if to == board),
            )
        };
        let mut unvisited =
            Vec::from_iter(list_departures(arrival.board).filter(|logged| logged.entry == arrival.entry));
        let mut sources = BTreeSet::new();
        while let Some(departure) = unvisited.pop() {
            if sources.insert(departure.board) {
                earlier.clone().find(|logged| logged.board == departure.board && logged.is_arrival())?;
                unvisited.extend(list_departures(departure.board));
            }
        }
        Some(sources)
    }
}

/// The value of `values`, if they are all equal.
fn find_only_value<T: PartialEq>(mut values: impl Iterator<Item = T>) -> Option<T> {
    values.next().filter(|first| values.all(|other| other == *first))
}
