//! The JSON bodies of `POST /v1/query`. Their comments are also the OpenAPI descriptions.

use std::collections::BTreeMap;

use ridgesync_core::BoardId;
use ridgesync_core::items::{ItemKind, ItemTags, PendingTask, Value};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::{Condition, Query, Row};
use crate::schemas;

/// Selects items on many boards. An empty request selects every item of every active board.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct QueryRequest {
    /// By default, the boards that are active in each view.
    #[schema(value_type = Option<Vec<String>>)]
    pub boards: Option<Vec<BoardId>>,
    /// With `true`, `boards` may name joining and absent boards, which the response then lists. Otherwise the request fails.
    pub allow_inactive_boards: bool,
    /// An item must satisfy all of them. At most 64, with 10,000 values together.
    #[serde(rename = "where")]
    pub conditions: Vec<Condition>,
    /// With `true`, a number or a boolean in a condition also selects text that shows it, such as `"12"` for `12`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub coerce_text: bool,
    /// Selects the items whose id, field values and counts contain each of these words, ignoring case and accents.
    pub search: Option<String>,
    /// With `true`, an id of 24 hexadecimal digits, as the console generates, matches only a `search` that equals it.
    pub skip_generated_ids: bool,
    /// Selects tasks or supplies.
    #[schema(value_type = Option<schemas::ItemKind>)]
    pub kind: Option<ItemKind>,
    /// Orders by this counter or field: booleans, numbers, then text. Items that lack it come last.
    pub sort: Option<String>,
    /// Reverses the order of the `sort` values.
    pub descending: bool,
    /// Keeps only this many first rows, from 1 to 10,000. By default there is no limit.
    pub limit: Option<usize>,
    /// Adds `tags` to each row.
    pub include_tags: bool,
    /// With `true`, the response is a stream of server-sent events: the result, and then each difference.
    pub follow: bool,
}

/// The result of a query in one view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryResponse {
    /// In the order of `sort`, then ascending by board and item id.
    pub rows: Vec<QueryRow>,
    /// The number of rows without `limit`.
    pub total_count: usize,
    /// The tasks that are withheld from `rows` until a value arrives, and may match then.
    pub pending: Vec<PendingRow>,
    /// The queried boards whose data has not arrived.
    #[schema(value_type = Vec<String>)]
    pub joining_boards: Vec<BoardId>,
    /// The named boards that are outside the replica set.
    #[schema(value_type = Vec<String>)]
    pub absent_boards: Vec<BoardId>,
    /// Names the view, also in the change stream.
    pub cursor: String,
}

/// The difference between two results of a query. No `key` occurs twice in its lists of rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryEvent {
    /// The rows that the earlier result lacks.
    pub added: Vec<QueryRow>,
    /// The rows that have another board, id or value, as the later result has them.
    pub changed: Vec<QueryRow>,
    /// The rows that the later result lacks, as the earlier one has them.
    pub removed: Vec<QueryRow>,
    /// The number of rows without `limit`.
    pub total_count: usize,
    /// All pending tasks. Absent if they are unchanged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending: Option<Vec<PendingRow>>,
    /// All joining boards. Absent if they are unchanged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub joining_boards: Option<Vec<BoardId>>,
    /// All absent boards. Absent if they are unchanged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub absent_boards: Option<Vec<BoardId>>,
    /// Names the later view.
    pub cursor: String,
}

/// An item on a board.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryRow {
    /// The row's identity. It is unique in a result, and unchanged by edits, moves and suffixes of the id.
    pub key: String,
    /// The board that has the item.
    #[schema(value_type = String)]
    pub board: BoardId,
    /// The id by which operations name the item on that board.
    pub item: String,
    /// By name.
    #[schema(value_type = BTreeMap<String, schemas::Value>)]
    pub fields: BTreeMap<String, Value>,
    /// By name. Empty for a task.
    pub counters: BTreeMap<String, i64>,
    /// With `include_tags`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schemas::ItemTags>)]
    pub tags: Option<ItemTags>,
    /// In `changed`: the earlier `board`, if it differs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub previous_board: Option<BoardId>,
    /// In `changed`: the earlier `item`, if it differs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_item: Option<String>,
}

/// A task that is on a board, but withheld until the latest value of each field has arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingRow {
    /// The task with the fields whose latest values are here.
    #[serde(flatten)]
    pub row: QueryRow,
    /// The names of the other fields.
    pub missing_fields: Vec<String>,
    /// The boards that concurrent moves took those values to.
    #[schema(value_type = Vec<String>)]
    pub waiting_for: Vec<BoardId>,
}

/// A server-sent event of a query with `follow`.
#[derive(ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the derived schema is used")]
pub(super) enum QueryMessage {
    /// The first event.
    Result(QueryResponse),
    /// Each later event.
    Difference(QueryEvent),
}

impl From<QueryRequest> for Query {
    fn from(request: QueryRequest) -> Self {
        Self {
            boards: request.boards,
            allow_inactive_boards: request.allow_inactive_boards,
            conditions: request.conditions,
            coerce_text: request.coerce_text,
            search: request.search,
            skip_generated_ids: request.skip_generated_ids,
            kind: request.kind,
            sort: request.sort,
            descending: request.descending,
            limit: request.limit,
        }
    }
}

impl PendingRow {
    pub(super) fn new(row: &Row, include_tags: bool) -> Self {
        let PendingTask { fields, counters, missing_fields, waiting_for } = row.to_pending_task();
        let row = QueryRow {
            key: row.key().to_string(),
            board: row.board(),
            item: row.item_id().to_owned(),
            fields,
            counters,
            tags: include_tags.then(|| row.compute_tags()),
            previous_board: None,
            previous_item: None,
        };
        Self { row, missing_fields, waiting_for }
    }
}
