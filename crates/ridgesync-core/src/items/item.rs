//! What clients read: items and conflicts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::value::to_str;
use super::{SlotData, Value};
use crate::{BoardId, Stamp};

/// Whether an item has counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ItemKind {
    /// Has no counters, and can move.
    Task,
    /// Has counters, and stays on its board.
    Supply,
}

/// An item as a board shows it. The JSON form has `fields` and `counters`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Item {
    /// The fields that are not removed.
    pub fields: BTreeMap<String, Value>,
    /// Empty for a task.
    pub counters: BTreeMap<String, i64>,
    /// The stamp of the latest operation whose effect is shown. An addition that arrived in a coalesced step
    /// has the latest stamp of that step.
    #[serde(skip)]
    pub changed: Stamp,
}

impl Item {
    /// Whether the item is a task or a supply.
    pub fn kind(&self) -> ItemKind {
        if self.counters.is_empty() { ItemKind::Task } else { ItemKind::Supply }
    }
}

/// An outcome of concurrent operations that a user should review.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// A move lost to a concurrent move or delete. The other operations of its transaction still count.
    SupersededMove {
        /// The task.
        item: String,
        /// The destination of the move that lost.
        to: BoardId,
        /// The stamp of the move that lost.
        stamp: Stamp,
        /// Where the task is, as far as this board knows; `None` if it is deleted.
        winner: Option<BoardId>,
    },
    /// A count is below zero.
    NegativeCount {
        /// The supply.
        item: String,
        /// The counter's name.
        counter: String,
        /// The count.
        value: i64,
    },
}

impl SlotData<'_> {
    pub(super) fn to_item(&self) -> Item {
        let fields = &self.content.fields;
        let stamps = (fields.iter().map(|field| field.stamp))
            .chain(self.counters.iter().map(|counter| counter.changed))
            .chain(self.location().map(|location| location.stamp));
        Item {
            fields: (fields.iter())
                .filter_map(|field| Some((to_str(field.name).to_owned(), field.value.to_value()?)))
                .collect(),
            counters: (self.counters.iter())
                .map(|counter| (to_str(counter.name).to_owned(), counter.value()))
                .collect(),
            changed: stamps.max().unwrap_or_default(),
        }
    }

    pub(super) fn collect_conflicts(&self, board: BoardId, conflicts: &mut Vec<Conflict>) {
        let get_id = || to_str(self.id).to_owned();
        let winner = self.location().and_then(|location| location.board);
        for location in self.locations.iter().filter(|location| location.is_superseded) {
            if let Some(to) = location.board.filter(|&to| Some(to) != winner) {
                conflicts.push(Conflict::SupersededMove {
                    item: get_id(),
                    to,
                    stamp: location.stamp,
                    winner,
                });
            }
        }
        for counter in self.counters.iter().filter(|counter| winner == Some(board) && counter.value() < 0) {
            let (counter, value) = (to_str(counter.name).to_owned(), counter.value());
            conflicts.push(Conflict::NegativeCount { item: get_id(), counter, value });
        }
    }
}
