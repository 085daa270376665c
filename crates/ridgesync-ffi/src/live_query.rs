//! Queries across boards, once or with their updates.

use std::collections::BTreeMap;
use std::sync::Arc;

use ridgesync::query::{self, Operand, Operator};
use ridgesync_core::items::{ItemKind, ItemTags, PendingTask, Value};
use ridgesync_core::{BoardId, Cursor};
use tokio::sync::Mutex;

use crate::cancellation::Cancellation;
use crate::node::Node;
use crate::types::RidgesyncError;

/// Compares a field or a counter with a value. A null value stands for an absent field. `2` equals `2.0`, and text is
/// compared in any letter case. `Lt`, `Le`, `Gt` and `Ge` select only values of the same type.
#[derive(uniffi::Enum)]
#[expect(missing_docs, reason = "every variant has the same fields")]
pub enum Condition {
    /// Equal.
    Eq { field: String, value: Option<Value> },
    /// Selects exactly the items that `Eq` does not.
    Ne { field: String, value: Option<Value> },
    /// Less.
    Lt { field: String, value: Value },
    /// Less or equal.
    Le { field: String, value: Value },
    /// Greater.
    Gt { field: String, value: Value },
    /// Greater or equal.
    Ge { field: String, value: Value },
    /// Equal to one of `values`.
    In { field: String, values: Vec<Option<Value>> },
}

/// Selects items on many boards. The default selects every item of every active board.
#[derive(uniffi::Record)]
pub struct Query {
    /// An item must satisfy all of them.
    #[uniffi(default)]
    pub conditions: Vec<Condition>,
    /// By default, the boards that are active in each view.
    #[uniffi(default = None)]
    pub boards: Option<Vec<BoardId>>,
    /// Whether `boards` may name joining and absent boards, which the result then lists. Otherwise the query fails.
    #[uniffi(default = false)]
    pub allow_inactive_boards: bool,
    /// Words that the id, the values and the counts must contain, in any letter case and with any accents.
    #[uniffi(default = None)]
    pub search: Option<String>,
    /// Selects tasks or supplies.
    #[uniffi(default = None)]
    pub kind: Option<ItemKind>,
    /// The counter or field to order by. Items that lack it come last.
    #[uniffi(default = None)]
    pub sort: Option<String>,
    /// Whether the highest value comes first.
    #[uniffi(default = false)]
    pub descending: bool,
    /// Keeps only this many first rows, from 1 to 10,000.
    #[uniffi(default = None)]
    pub limit: Option<u32>,
    /// Adds `tags` to each row.
    #[uniffi(default = false)]
    pub include_tags: bool,
}

/// An item on a board.
#[derive(uniffi::Record)]
pub struct Row {
    /// The row's identity. It is unique in a result, and unchanged by edits, moves and suffixes of the id.
    pub key: String,
    /// The board that has the item.
    pub board: BoardId,
    /// The id by which operations name the item on that board.
    pub item: String,
    /// By name.
    pub fields: BTreeMap<String, Value>,
    /// By name. Empty for a task.
    pub counters: BTreeMap<String, i64>,
    /// With `include_tags`.
    #[uniffi(default = None)]
    pub tags: Option<ItemTags>,
}

/// One item in two results.
#[derive(uniffi::Record)]
pub struct ChangedRow {
    /// In the earlier result.
    pub previous: Row,
    /// In the later result.
    pub row: Row,
}

/// A task that is withheld from the rows until a value arrives, and may match then.
#[derive(uniffi::Record)]
pub struct PendingRow {
    /// The key of its row.
    pub key: String,
    /// The board that has the task.
    pub board: BoardId,
    /// The id by which operations name the task on that board.
    pub item: String,
    /// Its known values, and what it waits for.
    pub task: PendingTask,
    /// With `include_tags`.
    #[uniffi(default = None)]
    pub tags: Option<ItemTags>,
}

/// The result of a query in one view.
#[derive(uniffi::Record)]
pub struct QueryResult {
    /// In the order of `sort`, then ascending by board and item id.
    pub rows: Vec<Row>,
    /// The number of rows without `limit`.
    pub total_count: u64,
    /// Ascending by board and item id.
    pub pending: Vec<PendingRow>,
    /// The queried boards whose data has not arrived.
    pub joining_boards: Vec<BoardId>,
    /// The named boards that are outside the replica set.
    pub absent_boards: Vec<BoardId>,
    /// Names the view.
    pub cursor: Cursor,
}

/// The difference between two results of a query. No key occurs twice in its lists of rows.
#[derive(uniffi::Record)]
pub struct QueryUpdate {
    /// The rows that the earlier result lacks.
    pub added: Vec<Row>,
    /// The rows that have another board, id or value.
    pub changed: Vec<ChangedRow>,
    /// The rows that the later result lacks, as the earlier one has them.
    pub removed: Vec<Row>,
    /// The number of rows without `limit`.
    pub total_count: u64,
    /// All pending tasks, or null if they are unchanged.
    pub pending: Option<Vec<PendingRow>>,
    /// All joining boards, or null if they are unchanged.
    pub joining_boards: Option<Vec<BoardId>>,
    /// All absent boards, or null if they are unchanged.
    pub absent_boards: Option<Vec<BoardId>>,
    /// Names the later view.
    pub cursor: Cursor,
}

/// The start of a live query.
#[derive(uniffi::Record)]
pub struct FollowedQuery {
    /// The first result.
    pub result: QueryResult,
    /// The differences after it.
    pub updates: Arc<LiveQuery>,
}

/// A query that follows the views of a node, until it is released. A caller that pauses gets one update for all that
/// it has missed.
#[derive(uniffi::Object)]
pub struct LiveQuery {
    live_query: Mutex<query::LiveQuery>,
    converter: RowConverter,
    node: Arc<Node>,
}

#[uniffi::export]
impl Node {
    /// Returns the items that `query` selects on all its boards, from one view.
    pub fn find_rows(&self, query: Query) -> Result<QueryResult, RidgesyncError> {
        let converter = RowConverter { include_tags: query.include_tags };
        Ok(converter.convert_result(query::find_rows(&self.node.view(), &query.into())?))
    }

    /// Like `find_rows`, as the JSON text of `POST /v1/query`. For thousands of rows, parsing that is many times faster.
    pub fn find_rows_json(&self, query: Query) -> Result<String, RidgesyncError> {
        let include_tags = query.include_tags;
        Ok(ridgesync::http::format_query_result(
            query::find_rows(&self.node.view(), &query.into())?,
            include_tags,
        ))
    }

    /// Returns the result of `query`, and the source of its updates.
    pub fn follow_query(self: Arc<Self>, query: Query) -> Result<FollowedQuery, RidgesyncError> {
        let converter = RowConverter { include_tags: query.include_tags };
        let (result, live_query) = self.runtime.block_on(self.node.follow_query(query.into()))?;
        let updates = Arc::new(LiveQuery { live_query: Mutex::new(live_query), converter, node: self });
        Ok(FollowedQuery { result: converter.convert_result(result), updates })
    }
}

#[uniffi::export]
impl LiveQuery {
    /// Waits until the result differs from the last one, and returns null after `timeout_ms`. Fails with `shutting_down`
    /// after the node has shut down.
    #[uniffi::method(default(cancellation = None))]
    pub fn wait_for_update(
        &self,
        timeout_ms: u64,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Option<QueryUpdate>, RidgesyncError> {
        let receive_update = async { Ok(self.live_query.lock().await.next_update().await?) };
        let update = self.node.wait_for_event(receive_update, timeout_ms, cancellation)?;
        Ok(update.map(|update| self.converter.convert_update(update)))
    }
}

impl From<Condition> for query::Condition {
    fn from(condition: Condition) -> Self {
        let (field, op, value) = match condition {
            Condition::Eq { field, value } => (field, Operator::Eq, value),
            Condition::Ne { field, value } => (field, Operator::Ne, value),
            Condition::Lt { field, value } => (field, Operator::Lt, Some(value)),
            Condition::Le { field, value } => (field, Operator::Le, Some(value)),
            Condition::Gt { field, value } => (field, Operator::Gt, Some(value)),
            Condition::Ge { field, value } => (field, Operator::Ge, Some(value)),
            Condition::In { field, values } => {
                return Self { field, op: Operator::In, value: Operand::List(values) };
            }
        };
        Self { field, op, value: Operand::Value(value) }
    }
}

impl From<Query> for query::Query {
    fn from(query: Query) -> Self {
        let Query {
            conditions,
            boards,
            allow_inactive_boards,
            search,
            kind,
            sort,
            descending,
            limit,
            include_tags: _,
        } = query;
        let (conditions, limit) =
            (conditions.into_iter().map(Into::into).collect(), limit.map(|limit| limit as usize));
        Self {
            conditions,
            boards,
            allow_inactive_boards,
            search,
            kind,
            sort,
            descending,
            limit,
            ..Self::default()
        }
    }
}

/// Copies the rows of one query out of a view.
#[derive(Clone, Copy)]
struct RowConverter {
    include_tags: bool,
}

impl RowConverter {
    fn convert_result(self, result: query::QueryResult) -> QueryResult {
        QueryResult {
            rows: self.convert_rows(result.rows),
            total_count: result.total_count as u64,
            pending: self.convert_pending_rows(result.pending),
            joining_boards: result.joining_boards,
            absent_boards: result.absent_boards,
            cursor: result.cursor,
        }
    }

    fn convert_update(self, update: query::QueryUpdate) -> QueryUpdate {
        let convert_change = |changed: query::ChangedRow| ChangedRow {
            previous: self.convert_row(&changed.previous),
            row: self.convert_row(&changed.row),
        };
        QueryUpdate {
            added: self.convert_rows(update.added),
            changed: update.changed.into_iter().map(convert_change).collect(),
            removed: self.convert_rows(update.removed),
            total_count: update.total_count as u64,
            pending: update.pending.map(|rows| self.convert_pending_rows(rows)),
            joining_boards: update.joining_boards,
            absent_boards: update.absent_boards,
            cursor: update.cursor,
        }
    }

    fn convert_rows(self, rows: Vec<query::Row>) -> Vec<Row> {
        rows.iter().map(|row| self.convert_row(row)).collect()
    }

    fn convert_row(self, row: &query::Row) -> Row {
        let (key, item, values) = (row.key().to_string(), row.item_id().to_owned(), row.to_item());
        let tags = self.include_tags.then(|| row.compute_tags());
        Row { key, board: row.board(), item, fields: values.fields, counters: values.counters, tags }
    }

    fn convert_pending_rows(self, rows: Vec<query::Row>) -> Vec<PendingRow> {
        let convert_row = |row: query::Row| PendingRow {
            key: row.key().to_string(),
            board: row.board(),
            item: row.item_id().to_owned(),
            task: row.to_pending_task(),
            tags: self.include_tags.then(|| row.compute_tags()),
        };
        rows.into_iter().map(convert_row).collect()
    }
}
