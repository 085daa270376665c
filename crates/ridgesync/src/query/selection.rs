//! A query across boards, and its result in one view.

use std::collections::{BTreeSet, BinaryHeap};

use rayon::prelude::*;
use ridgesync_core::items::limits::MAX_NAME_LENGTH;
use ridgesync_core::items::{BoardMap, BoardState, ItemKind};
use ridgesync_core::{BoardId, Cursor, ReplicaError, View};

use super::condition::{Condition, Predicate};
use super::id_order::order_by_id;
use super::page::check_page_size;
use super::row::{OrderedRow, Row};
use super::selector::Selector;
use super::values::SortKey;
use crate::{Error, Result};

/// The most conditions of a [`Query`].
pub const MAX_CONDITION_COUNT: usize = 64;
/// The most values in all conditions of a [`Query`] together.
pub const MAX_OPERAND_COUNT: usize = 10_000;
/// The longest [`Query::search`], in bytes.
pub const MAX_SEARCH_LENGTH: usize = 4096;

/// A scan is divided among threads in parts of about this many slots or more, each of which takes a few milliseconds.
const MIN_PART_SLOT_COUNT: usize = 8_000;
const MAX_PART_COUNT: usize = 8;

/// Selects items on many boards. The default selects every item of every active board.
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// By default, the boards that are active in each view.
    pub boards: Option<Vec<BoardId>>,
    /// Whether `boards` may name joining and absent boards, which the result then lists. Otherwise the query fails.
    pub allow_inactive_boards: bool,
    /// An item must satisfy all of them.
    pub conditions: Vec<Condition>,
    /// Whether a number or a boolean in a condition also selects text that shows it, such as `"12"` for `12`.
    pub coerce_text: bool,
    /// Words that the id, the field values and the counts must contain, ignoring case and accents.
    pub search: Option<String>,
    /// Whether an id of 24 hexadecimal digits, as the console generates, matches only a `search` that equals it.
    pub skip_generated_ids: bool,
    /// Selects tasks or supplies.
    pub kind: Option<ItemKind>,
    /// Orders by this counter or field: booleans, numbers, then text. Items that lack it come last.
    pub sort: Option<String>,
    /// Reverses the order of the `sort` values.
    pub descending: bool,
    /// Keeps only this many first rows, from 1 to 10,000.
    pub limit: Option<usize>,
}

/// The result of a [`Query`] in one view.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryResult {
    /// In the order of `sort`, then ascending by board and item id.
    pub rows: Vec<Row>,
    /// The number of rows without `limit`.
    pub total_count: usize,
    /// The tasks that are withheld from `rows` until a value arrives, and may match then. Ascending by board and id.
    pub pending: Vec<Row>,
    /// The queried boards whose data has not arrived, ascending.
    pub joining_boards: Vec<BoardId>,
    /// The named boards that are outside the replica set, ascending.
    pub absent_boards: Vec<BoardId>,
    /// Names the view.
    pub cursor: Cursor,
}

/// Returns the rows that `query` selects in `view`. It takes time in proportion to the items of the queried boards.
pub fn find_rows(view: &View, query: &Query) -> Result<QueryResult> {
    Ok(Selection::new(view, query)?.build_result(view, query.limit))
}

/// Rows of consecutive boards in the query's order, and the number of all that it selects there.
type Scan = (Vec<OrderedRow>, usize);

/// A valid [`Query`] without its limit, prepared for many items.
#[derive(Clone, Debug)]
pub(super) struct Selection {
    boards: Option<BTreeSet<BoardId>>,
    sort: Option<String>,
    is_descending: bool,
    pub selector: Selector,
}

impl Selection {
    pub fn new(view: &View, query: &Query) -> Result<Self> {
        check_query(query)?;
        for &board in query.boards.iter().flatten().filter(|_| !query.allow_inactive_boards) {
            view.get_board(board)?;
        }
        let build_predicate = |Condition { field, op, value }: &_| {
            Predicate::new(field, *op, value.as_slice(), query.coerce_text)
        };
        let predicates = query.conditions.iter().map(build_predicate).collect();
        Ok(Self {
            boards: query.boards.as_ref().map(|boards| boards.iter().copied().collect()),
            sort: query.sort.clone(),
            is_descending: query.descending,
            selector: Selector::new(
                query.kind,
                predicates,
                query.search.as_deref(),
                query.skip_generated_ids,
            ),
        })
    }

    pub fn has_board(&self, board: BoardId) -> bool {
        self.boards.as_ref().is_none_or(|boards| boards.contains(&board))
    }

    pub fn build_result(&mut self, view: &View, limit: Option<usize>) -> QueryResult {
        let (rows, total_count) = self.select_rows(view.boards(), limit);
        let mut pending = Vec::new();
        for (board, state) in self.list_boards(view.boards()) {
            let slots = state.pending_slots().filter(|slot| self.selector.selects_pending(slot));
            pending.extend(order_by_id(slots).map(|slot| Row::new(board, slot)));
        }
        let (joining_boards, absent_boards) = self.list_inactive_boards(view);
        QueryResult { rows, total_count, pending, joining_boards, absent_boards, cursor: view.cursor() }
    }

    /// Returns the first `limit` rows of `boards` in order, and the number of all.
    pub fn select_rows(&mut self, boards: &BoardMap, limit: Option<usize>) -> (Vec<Row>, usize) {
        let (boards, limit) = (self.list_boards(boards), limit.unwrap_or(usize::MAX));
        let slot_count: usize = boards.iter().map(|(_, state)| state.slot_count()).sum();
        let part_count = (slot_count / MIN_PART_SLOT_COUNT).min(MAX_PART_COUNT).min(boards.len());
        let (rows, total_count) = if part_count > 1 {
            let parts = boards.par_chunks(boards.len().div_ceil(part_count));
            let scans = parts.map(|part| self.scan_boards(part, limit));
            scans.reduce_with(|left, right| self.merge_scans(left, right)).unwrap_or_default()
        } else {
            self.scan_boards(&boards, limit)
        };
        (rows.into_iter().take(limit).map(|ordered| ordered.row).collect(), total_count)
    }

    fn scan_boards(&self, boards: &[(BoardId, &BoardState)], limit: usize) -> Scan {
        let mut selector = self.selector.clone();
        let (mut rows, mut sorted_rows, mut total_count) = (Vec::new(), BinaryHeap::new(), 0);
        for &(board, state) in boards {
            for slot in order_by_id(state.slots().filter(|slot| selector.selects_shown(slot))) {
                total_count += 1;
                if self.sort.is_some() {
                    let row = self.order_row(Row::new(board, slot));
                    if total_count <= limit {
                        sorted_rows.push(row);
                    } else if let Some(mut last) = sorted_rows.peek_mut().filter(|last| row < **last) {
                        *last = row;
                    }
                } else if total_count <= limit {
                    rows.push(self.order_row(Row::new(board, slot)));
                }
            }
        }
        if self.sort.is_some() {
            rows = sorted_rows.into_vec();
            rows.sort_unstable();
        }
        (rows, total_count)
    }

    /// The boards of `left` precede those of `right`.
    fn merge_scans(&self, (mut rows, left_count): Scan, (right_rows, right_count): Scan) -> Scan {
        rows.extend(right_rows);
        if self.sort.is_some() {
            // The stable sort merges two ordered runs in linear time.
            rows.sort();
        }
        (rows, left_count + right_count)
    }

    pub fn order_row(&self, row: Row) -> OrderedRow {
        let sort_key = self.sort.as_ref().map(|name| SortKey::new(row.slot(), name, self.is_descending));
        OrderedRow { sort_key: sort_key.unwrap_or_default(), row }
    }

    /// The queried boards that are joining, and those that are absent.
    pub fn list_inactive_boards(&self, view: &View) -> (Vec<BoardId>, Vec<BoardId>) {
        let Some(boards) = &self.boards else {
            return (view.list_joining_boards().iter().collect(), Vec::new());
        };
        let inactive = boards.iter().filter(|&&board| view.get_board(board).is_err());
        inactive.partition(|&&board| matches!(view.get_board(board), Err(ReplicaError::BoardJoining(_))))
    }

    /// The queried ones of `boards`, ascending.
    fn list_boards<'a>(&self, boards: &'a BoardMap) -> Vec<(BoardId, &'a BoardState)> {
        match &self.boards {
            Some(named) => named.iter().filter_map(|board| Some((*board, boards.get(board)?))).collect(),
            None => boards.iter().map(|(&board, state)| (board, state)).collect(),
        }
    }
}

fn check_query(query: &Query) -> Result<()> {
    let check_limit = |parameter, value, limit| match value > limit {
        true => Err(ReplicaError::LimitExceeded { parameter, value, limit }),
        false => Ok(()),
    };
    let operand_count = query.conditions.iter().map(|condition| condition.value.as_slice().len()).sum();
    check_limit("where: condition count", query.conditions.len(), MAX_CONDITION_COUNT)?;
    check_limit("where: value count", operand_count, MAX_OPERAND_COUNT)?;
    check_limit("search length", query.search.as_ref().map_or(0, String::len), MAX_SEARCH_LENGTH)?;
    check_limit("sort length", query.sort.as_ref().map_or(0, String::len), MAX_NAME_LENGTH)?;
    for (index, condition) in query.conditions.iter().enumerate() {
        check_limit("where: field length", condition.field.len(), MAX_NAME_LENGTH)?;
        let build_error = |reason| Error::InvalidArgument(format!("where[{index}].value {reason}"));
        condition.check_operand().map_err(build_error)?;
    }
    if query.descending && query.sort.is_none() {
        return Err(Error::InvalidArgument("descending is true, but sort is absent".into()));
    }
    query.limit.map_or(Ok(()), check_page_size)
}
