//! What clients read: items and conflicts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::encoding::{Element, write_stamp};
use super::expiry::EXPIRED_BOARD;
use super::reserved_names::{Target, is_version_marker};
use super::value::to_str;
use super::{Amount, Effect, Field, ItemKind, SliceOperation, Slot, SlotData, Value, ValueRef};
use crate::types::serialization::compute_hash;
use crate::varint::write_prefixed;
use crate::{BoardId, Stamp};

/// An item as a board shows it. The JSON form has `fields` and `counters`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Item {
    /// The fields that are not removed.
    pub fields: BTreeMap<String, Value>,
    /// Empty for a task.
    pub counters: BTreeMap<String, i64>,
    /// The stamp of the latest operation whose effect is shown.
    /// After a wrong clock, a stamp can be ahead of its time.
    #[serde(skip)]
    pub changed: Stamp,
}

impl Item {
    /// Whether the item is a task or a supply.
    pub fn kind(&self) -> ItemKind {
        if self.counters.is_empty() { ItemKind::Task } else { ItemKind::Supply }
    }
}

/// A task that is on a board, but withheld from its items until a conflict is repaired: concurrent moves took its latest
/// values or another copy to other boards. The task can still be set, moved and deleted. A supply is pending while it
/// lacks an expired value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PendingTask {
    /// The fields whose latest values are here.
    pub fields: BTreeMap<String, Value>,
    /// Empty for a task.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub counters: BTreeMap<String, i64>,
    /// The names of the other fields, ascending. It is empty if only the task's board is in doubt.
    pub missing_fields: Vec<String>,
    /// The boards that have those values, or a later move or delete of the task, ascending. No board has an expired value.
    pub waiting_for: Vec<BoardId>,
}

/// An outcome of concurrent operations that a user should review.
#[derive(Clone, Debug, PartialEq)]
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
    /// Two items that were created independently with one id are on this board. The later one has a suffix.
    /// If both are from releases before 0.4, they have merged, and `item` equals `original`.
    DuplicateId {
        /// The id with the suffix, by which operations name the later item.
        item: String,
        /// The id that both were created with.
        original: String,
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
    /// An edit that the board's closer had not seen created, changed or removed the item. The edit counts.
    EditAfterClose {
        /// The item.
        item: String,
        /// A hash of its values, so that a further edit is another conflict.
        version: u64,
    },
    /// An import had a row for an item that existed, but had not reached its device. The item does not have these values.
    IgnoredImport {
        /// The item.
        item: String,
        /// The row's fields that no other transaction has written.
        fields: BTreeMap<String, Value>,
        /// The row's counts for the counters that no other create has.
        counters: BTreeMap<String, i64>,
    },
}

impl Conflict {
    /// The id of the item.
    pub fn item(&self) -> &str {
        let (Self::SupersededMove { item, .. }
        | Self::DuplicateId { item, .. }
        | Self::NegativeCount { item, .. }
        | Self::IgnoredImport { item, .. }
        | Self::EditAfterClose { item, .. }) = self;
        item
    }

    /// The id of this conflict of `board`. A superseded move has the same id on each board that records it. A count
    /// below zero gets another id when it changes.
    pub fn compute_id(&self, board: BoardId) -> ConflictId {
        ConflictId(match self {
            Self::SupersededMove { item, to, stamp, .. } => compute_hash(&(0, to, item, stamp)),
            Self::DuplicateId { item, .. } => compute_hash(&(1, board, item)),
            Self::NegativeCount { item, counter, value } => compute_hash(&(2, board, item, counter, value)),
            Self::EditAfterClose { item, version } => compute_hash(&(3, board, item, version)),
            Self::IgnoredImport { item, .. } => compute_hash(&(4, board, item)),
        })
    }
}

/// Names a [`Conflict`] on every device. Acceptances store it, so its hash is part of the store format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ConflictId(u64);

impl fmt::Display for ConflictId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for ConflictId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        id.map(Self).ok_or_else(|| format!("{text:?} is not a conflict id: expected 16 hexadecimal digits"))
    }
}

impl From<ConflictId> for String {
    fn from(id: ConflictId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for ConflictId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl SlotData<'_> {
    /// The stamps of the operations whose effects are shown. Of the additions to a counter it has the greatest.
    pub fn list_stamps(&self) -> impl Iterator<Item = Stamp> {
        (self.content.fields.iter().map(|field| field.stamp))
            .chain(self.counters.iter().map(|counter| counter.changed))
            .chain(self.location().map(|location| location.stamp))
    }

    /// Whether any effect of `operation`, from the slice on `board` of an entry with `entry_stamp`, is shown.
    pub fn shows_operation(
        &self,
        board: BoardId,
        entry_stamp: Stamp,
        operation: &SliceOperation<'_>,
    ) -> bool {
        let stamp = operation.get_stamp(entry_stamp);
        let shows_field = |name: &[u8], value| {
            self.content.fields.iter().any(|field| {
                (field.name, field.value) == (name, value) && operation.has_written(field, entry_stamp)
            })
        };
        let has_won = self.location().is_some_and(|key| (key.board, key.stamp) == (Some(board), stamp));
        operation.key() == self.key()
            && match &operation.effect {
                Effect::Create { fields, deltas, .. }
                | Effect::Update { fields, deltas }
                | Effect::Delete { fields, deltas, .. } => {
                    (has_won && matches!(operation.effect, Effect::Create { .. }))
                        || !deltas.is_empty()
                        || fields.iter().any(|field| shows_field(field.name, field.value))
                }
                Effect::MoveIn { content } => {
                    has_won || content.fields.iter().any(|field| shows_field(field.name, field.value))
                }
                Effect::MoveOut { .. } | Effect::Repair { .. } => false,
            }
    }

    /// The fields and counts. Call it on the result of [`Slot::parse_shown`].
    pub fn to_item(&self) -> Item {
        Item {
            fields: (self.content.fields.iter())
                .filter_map(|field| Some((to_str(field.name).to_owned(), field.value.to_value()?)))
                .collect(),
            counters: (self.counters.iter())
                .map(|counter| (to_str(counter.name).to_owned(), counter.value()))
                .collect(),
            changed: self.list_stamps().max().unwrap_or_default(),
        }
    }

    /// Appends the fields and counts without their stamps, for hashing. A missing field has only its stamp to stand for its value.
    pub(super) fn write_values(&self, output: &mut Vec<u8>) {
        for field in self.content.fields.iter().filter(|field| field.value != ValueRef::Null) {
            output.push(0);
            Field { name: field.name, value: field.value }.write(Stamp::ZERO, output);
        }
        for counter in &self.counters {
            output.push(1);
            Amount { name: counter.name, value: counter.value() }.write(Stamp::ZERO, output);
        }
        for (name, stamp) in self.list_missing_fields() {
            output.push(2);
            write_prefixed(output, name);
            write_stamp(output, stamp, Stamp::ZERO);
        }
    }

    /// The name of each field whose latest value is on another board, and the stamp of that value. A name can occur twice.
    fn list_missing_fields(&self) -> impl Iterator<Item = (&[u8], Stamp)> {
        self.content.absent.iter().filter_map(|field| match Target::parse(field.name) {
            Some(Target::Field(name)) => Some((name, field.stamp)),
            _ => (!is_version_marker(field.name)).then_some((field.name, field.stamp)),
        })
    }

    /// The known values of a pending slot, and what it waits for. Call it on the result of [`Slot::parse_shown`].
    pub fn to_pending_task(&self) -> PendingTask {
        let absent = &self.content.absent;
        let boards: BTreeSet<BoardId> = absent.iter().map(|field| field.address.board).collect();
        let missing_fields =
            BTreeSet::from_iter(self.list_missing_fields().map(|(name, _)| to_str(name).to_owned()));
        let Item { mut fields, counters, .. } = self.to_item();
        fields.retain(|name, _| !missing_fields.contains(name));
        PendingTask {
            fields,
            counters,
            missing_fields: missing_fields.into_iter().collect(),
            waiting_for: boards.into_iter().filter(|&board| board != EXPIRED_BOARD).collect(),
        }
    }
}

impl Slot {
    pub(super) fn collect_conflicts(&self, board: BoardId, conflicts: &mut Vec<Conflict>) {
        let (data, get_id) = (self.parse(), || self.id().to_owned());
        if self.has_suffix() || (self.is_located() && data.has_merged_items()) {
            conflicts.push(Conflict::DuplicateId { item: get_id(), original: to_str(data.id).to_owned() });
        }
        let winner = data.location().and_then(|location| location.board);
        for (to, stamp) in data.lost_moves.list_marks().filter(|(to, _)| Some(*to) != winner) {
            conflicts.push(Conflict::SupersededMove { item: get_id(), to, stamp, winner });
        }
        if winner != Some(board) {
            return;
        }
        conflicts.extend(data.find_ignored_import(self.id()));
        for counter in self.parse_shown().counters.iter().filter(|counter| counter.value() < 0) {
            let (counter, value) = (to_str(counter.name).to_owned(), counter.value());
            conflicts.push(Conflict::NegativeCount { item: get_id(), counter, value });
        }
    }
}
