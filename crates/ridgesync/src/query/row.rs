//! The rows of a query, their identity and their order.

use std::cmp::Ordering;
use std::fmt;

use ridgesync_core::BoardId;
use ridgesync_core::items::{Birth, Item, ItemTags, PendingTask, Slot};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::values::{SortKey, list_counts, list_fields};

/// An item on a board, as one view has it. It shares the view's memory, and decodes its values on request.
#[derive(Clone, Debug)]
pub struct Row {
    board: BoardId,
    slot: Slot,
}

/// The identity of a row. It is unique in a result, and unchanged by edits, moves and suffixes of the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowKey(pub(crate) u64);

impl Row {
    pub(super) fn new(board: BoardId, slot: &Slot) -> Self {
        Self { board, slot: slot.clone() }
    }

    /// The board that has the item.
    pub fn board(&self) -> BoardId {
        self.board
    }

    /// The id by which operations name the item on that board.
    pub fn item_id(&self) -> &str {
        self.slot.id()
    }

    /// The identity of this row.
    pub fn key(&self) -> RowKey {
        let key = self.slot.key();
        // Without a birth, only the board tells apart the items that share an id.
        let (kind, board) = match key.birth {
            Birth::Task { board, .. } => (0, board),
            Birth::Supply { .. } => (1, self.board),
            Birth::Unknown => (2, self.board),
        };
        let origin = kind << 96 | u128::from(key.birth.generation()) << 64 | u128::from(board.0);
        RowKey(xxh3_64_with_seed(key.id, xxh3_64(&origin.to_le_bytes())))
    }

    /// Decodes the fields and counters. For a pending row, call [`Row::to_pending_task`].
    pub fn to_item(&self) -> Item {
        self.slot.parse_shown().to_item()
    }

    /// Decodes the known values of a pending row, and what it waits for.
    pub fn to_pending_task(&self) -> PendingTask {
        self.slot.parse_shown().to_pending_task()
    }

    /// The tags by which a write names this item or this state of it.
    pub fn compute_tags(&self) -> ItemTags {
        self.slot.compute_tags(self.board)
    }

    pub(crate) fn slot(&self) -> &Slot {
        &self.slot
    }

    /// Orders by board, by item id without its suffix, and then by the suffix.
    pub(super) fn compare_position(&self, other: &Self) -> Ordering {
        (self.board.cmp(&other.board))
            .then_with(|| self.slot.id_bytes().cmp(other.slot.id_bytes()))
            .then_with(|| (self.item_id(), self.slot.key()).cmp(&(other.item_id(), other.slot.key())))
    }
}

/// Compares what a client sees. Stamps and the other bookkeeping of the slots may differ.
impl PartialEq for Row {
    fn eq(&self, other: &Self) -> bool {
        let has_equal_values = || {
            let (left, right) = (self.slot.parse_shown(), other.slot.parse_shown());
            list_fields(&left).eq(list_fields(&right)) && list_counts(&left).eq(list_counts(&right))
        };
        let has_equal_content = || {
            (self.slot.key(), self.item_id(), self.slot.is_pending())
                == (other.slot.key(), other.item_id(), other.slot.is_pending())
                && has_equal_values()
                && (!self.slot.is_pending() || self.to_pending_task() == other.to_pending_task())
        };
        self.board == other.board && (self.slot == other.slot || has_equal_content())
    }
}

impl fmt::Display for RowKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// A row in the order of a query: by `sort_key`, and then by position.
#[derive(Clone, Debug)]
pub(super) struct OrderedRow {
    pub sort_key: SortKey,
    pub row: Row,
}

impl Ord for OrderedRow {
    fn cmp(&self, other: &Self) -> Ordering {
        self.sort_key.compare(&other.sort_key).then_with(|| self.row.compare_position(&other.row))
    }
}

impl PartialOrd for OrderedRow {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for OrderedRow {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for OrderedRow {}
