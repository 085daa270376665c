//! Computes the difference between the results of a query in two views.
//!
//! It compares the boards themselves, whose unchanged parts the views share, and never reads transactions. So a state
//! transfer, a join, a recovery and the many steps that a slow reader has skipped all take the same path.

use std::collections::BTreeSet;

use foldhash::HashMap;
use imbl::ordmap::DiffItem;
use ridgesync_core::items::{BoardMap, BoardState};
use ridgesync_core::{BoardId, BoardSet, Cursor, View};

use super::row::{OrderedRow, Row};
use super::selection::{Query, QueryResult, Selection};
use crate::Result;

/// The rows that a query with a limit keeps beyond it. It scans its boards again only after that many have left.
const SPARE_ROW_COUNT: usize = 1024;

/// The difference between two results of a query. No [key](Row::key) occurs twice in its lists of rows, each of which is
/// ascending by board and item id.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct QueryUpdate {
    /// The rows that the earlier result lacks.
    pub added: Vec<Row>,
    /// The rows that have another board, id or value.
    pub changed: Vec<ChangedRow>,
    /// The rows that the later result lacks, as the earlier one has them.
    pub removed: Vec<Row>,
    /// The later [`QueryResult::total_count`].
    pub total_count: usize,
    /// The later [`QueryResult::pending`], if it differs.
    pub pending: Option<Vec<Row>>,
    /// The later [`QueryResult::joining_boards`], if it differs.
    pub joining_boards: Option<Vec<BoardId>>,
    /// The later [`QueryResult::absent_boards`], if it differs.
    pub absent_boards: Option<Vec<BoardId>>,
    /// Names the later view.
    pub cursor: Cursor,
}

/// One item in two results.
#[derive(Clone, Debug, PartialEq)]
pub struct ChangedRow {
    /// In the earlier result.
    pub previous: Row,
    /// In the later result.
    pub row: Row,
}

/// The matching rows of the slots that differ between two views.
#[derive(Default)]
struct Versions {
    earlier: Vec<Row>,
    later: Vec<Row>,
}

/// What differs for one query between the follower's view and a later one.
#[derive(Default)]
pub(super) struct Difference {
    shown: Versions,
    pending: Versions,
    is_board_set_changed: bool,
}

/// A query and what it last reported. Without a limit it keeps no rows, since the boards have them.
pub(super) struct Follower {
    selection: Selection,
    boards: BoardMap,
    /// Of the whole device.
    all_joining_boards: BoardSet,
    window: Option<Window>,
    total_count: usize,
    pending: Vec<Row>,
    joining_boards: Vec<BoardId>,
    absent_boards: Vec<BoardId>,
}

/// The first rows of a query with a `limit`: at least that many, or all.
struct Window {
    rows: BTreeSet<OrderedRow>,
    limit: usize,
}

impl Follower {
    /// Also returns the result in `view`.
    pub fn new(view: &View, query: &Query) -> Result<(Self, QueryResult)> {
        let mut selection = Selection::new(view, query)?;
        let mut result = selection.build_result(view, query.limit.map(|limit| limit + SPARE_ROW_COUNT));
        let window = query.limit.map(|limit| Window::new(&selection, result.rows.clone(), limit));
        result.rows.truncate(query.limit.unwrap_or(usize::MAX));
        let follower = Self {
            selection,
            boards: view.boards().clone(),
            all_joining_boards: view.list_joining_boards(),
            window,
            total_count: result.total_count,
            pending: result.pending.clone(),
            joining_boards: result.joining_boards.clone(),
            absent_boards: result.absent_boards.clone(),
        };
        Ok((follower, result))
    }

    /// Both versions of each slot that differs in `view`, on any board. Returns `None` if they exceed `max_byte_count`, or
    /// if the active or joining boards differ.
    pub fn list_changed_slots(&self, view: &View, max_byte_count: usize) -> Option<Vec<Row>> {
        let (mut slots, mut byte_count) = (Vec::new(), 0);
        for item in self.boards.diff(view.boards()) {
            let DiffItem::Update { old: (&board, earlier), new: (_, later) } = item else { return None };
            for slot in earlier.diff(later).flat_map(|(earlier, later)| earlier.into_iter().chain(later)) {
                byte_count = Some(byte_count + slot.as_bytes().len()).filter(|&sum| sum <= max_byte_count)?;
                slots.push(Row::new(board, slot));
            }
        }
        (self.all_joining_boards == view.list_joining_boards()).then_some(slots)
    }

    /// Moves on to `view` unless the query selects one of its [`Follower::list_changed_slots`]. Returns whether it has.
    pub fn try_skip_view(&mut self, view: &View, changed_slots: &[Row]) -> bool {
        let is_selected = changed_slots.iter().any(|row| {
            let selection = &mut self.selection;
            selection.has_board(row.board())
                && (selection.selector.selects_shown(row.slot())
                    || selection.selector.selects_pending(row.slot()))
        });
        if !is_selected {
            self.boards = view.boards().clone();
        }
        !is_selected
    }

    /// Compares the last view with `view`. Returns `None` if that and [`Follower::advance`] may read more than
    /// `max_byte_count` bytes of slots.
    pub fn compare_view(&mut self, view: &View, max_byte_count: Option<usize>) -> Option<Difference> {
        let (mut difference, mut byte_count, empty) = (Difference::default(), 0, BoardState::default());
        for item in self.boards.diff(view.boards()) {
            difference.is_board_set_changed |= !matches!(item, DiffItem::Update { .. });
            let (&board, earlier, later) = match item {
                DiffItem::Add(board, later) => (board, &empty, later),
                DiffItem::Update { old: (board, earlier), new: (_, later) } => (board, earlier, later),
                DiffItem::Remove(board, earlier) => (board, earlier, &empty),
            };
            if !self.selection.has_board(board) {
                continue;
            }
            for (earlier, later) in earlier.diff(later) {
                let Difference { shown, pending, .. } = &mut difference;
                let sides = [
                    (earlier, &mut shown.earlier, &mut pending.earlier),
                    (later, &mut shown.later, &mut pending.later),
                ];
                for (slot, shown, pending) in sides {
                    let Some(slot) = slot else { continue };
                    byte_count += slot.as_bytes().len();
                    if max_byte_count.is_some_and(|max_byte_count| byte_count > max_byte_count) {
                        return None;
                    } else if self.selection.selector.selects_shown(slot) {
                        shown.push(Row::new(board, slot));
                    } else if self.selection.selector.selects_pending(slot) {
                        pending.push(Row::new(board, slot));
                    }
                }
            }
        }
        let may_scan = self.window.is_some() && !difference.shown.is_empty();
        (!may_scan || max_byte_count.is_none()).then_some(difference)
    }

    /// Moves on to `view`, for which [`Follower::compare_view`] has returned `difference`. Returns `None` if the
    /// result is the same.
    pub fn advance(&mut self, view: &View, difference: Difference) -> Option<QueryUpdate> {
        let Difference { mut shown, mut pending, is_board_set_changed } = difference;
        // The boards order the slots that share an id by birth.
        for rows in [&mut shown.earlier, &mut shown.later, &mut pending.earlier] {
            rows.sort_by(Row::compare_position);
        }
        let earlier_count = self.total_count;
        self.total_count = earlier_count + shown.later.len() - shown.earlier.len();
        self.boards = view.boards().clone();
        if let Some(window) = self.window.as_mut().filter(|_| !shown.is_empty()) {
            let earlier = window.list_rows();
            window.replace_rows(&self.selection, shown, earlier_count);
            if window.rows.len() < window.limit.min(self.total_count) {
                let (rows, _) =
                    self.selection.select_rows(&self.boards, Some(window.limit + SPARE_ROW_COUNT));
                *window = Window::new(&self.selection, rows, window.limit);
            }
            shown = Versions { earlier, later: window.list_rows() };
        }
        let mut update = shown.pair_rows();
        if !pending.is_empty() {
            let is_kept =
                |row: &&Row| pending.earlier.binary_search_by(|other| other.compare_position(row)).is_err();
            let mut rows: Vec<_> =
                self.pending.iter().filter(is_kept).cloned().chain(pending.later).collect();
            rows.sort_by(Row::compare_position);
            update.pending = replace_if_changed(&mut self.pending, rows);
        }
        let is_joining_changed =
            replace_if_changed(&mut self.all_joining_boards, view.list_joining_boards()).is_some();
        if is_board_set_changed || is_joining_changed {
            let (joining_boards, absent_boards) = self.selection.list_inactive_boards(view);
            update.joining_boards = replace_if_changed(&mut self.joining_boards, joining_boards);
            update.absent_boards = replace_if_changed(&mut self.absent_boards, absent_boards);
        }
        (update != QueryUpdate::default() || self.total_count != earlier_count).then(|| QueryUpdate {
            total_count: self.total_count,
            cursor: view.cursor(),
            ..update
        })
    }
}

impl Versions {
    fn is_empty(&self) -> bool {
        self.earlier.is_empty() && self.later.is_empty()
    }

    /// Matches the rows by key, and leaves out those that are equal.
    fn pair_rows(self) -> QueryUpdate {
        let mut indices: HashMap<_, _> = self.earlier.iter().map(Row::key).zip(0..).collect();
        let mut earlier: Vec<_> = self.earlier.into_iter().map(Some).collect();
        let mut update = QueryUpdate::default();
        for row in self.later {
            match indices.remove(&row.key()).and_then(|index: usize| earlier[index].take()) {
                Some(previous) if previous == row => {}
                Some(previous) => update.changed.push(ChangedRow { previous, row }),
                None => update.added.push(row),
            }
        }
        update.removed = earlier.into_iter().flatten().collect();
        update
    }
}

impl Window {
    fn new(selection: &Selection, rows: Vec<Row>, limit: usize) -> Self {
        Self { rows: rows.into_iter().map(|row| selection.order_row(row)).collect(), limit }
    }

    /// The rows of the result, ascending by position.
    fn list_rows(&self) -> Vec<Row> {
        let mut rows: Vec<_> = self.rows.iter().take(self.limit).map(|ordered| ordered.row.clone()).collect();
        rows.sort_by(Row::compare_position);
        rows
    }

    /// Applies `versions` to the first rows of a result of `total_count`. Fewer than `limit` can remain.
    fn replace_rows(&mut self, selection: &Selection, versions: Versions, total_count: usize) {
        // Rows that are not kept here follow the last one, so a new row after it has an unknown rank.
        let last = self.rows.last().filter(|_| self.rows.len() < total_count).cloned();
        for row in versions.earlier {
            self.rows.remove(&selection.order_row(row));
        }
        let later = versions.later.into_iter().map(|row| selection.order_row(row));
        self.rows.extend(later.filter(|row| last.as_ref().is_none_or(|last| row <= last)));
        while self.rows.len() > self.limit + SPARE_ROW_COUNT {
            self.rows.pop_last();
        }
    }
}

/// Stores `later` in `current`, and returns it if the two differ.
fn replace_if_changed<T: Clone + PartialEq>(current: &mut T, later: T) -> Option<T> {
    (std::mem::replace(current, later) != *current).then(|| current.clone())
}
