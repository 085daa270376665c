//! Finds items: one page of a board with [`list_items`], or the rows of many boards with [`find_rows`].
//! [`Node::follow_query`](crate::Node::follow_query) keeps those rows current. See `docs/guide/queries.md`.

mod condition;
mod dispatcher;
mod follower;
mod id_order;
mod live;
mod location;
mod page;
mod row;
mod selection;
mod selector;
mod values;

pub use condition::{Condition, Operand, Operator};
pub(crate) use dispatcher::Dispatcher;
pub use dispatcher::MAX_LIVE_QUERY_COUNT;
pub use follower::{ChangedRow, QueryUpdate};
pub use live::LiveQuery;
pub use location::locate_item;
pub(crate) use location::read_item;
pub use page::{
    FieldSummary, IdentifiedItem, ItemPage, ItemsQuery, MAX_PAGE_SIZE, MAX_SUMMARY_LENGTH, list_items,
    summarize_fields,
};
pub use row::{Row, RowKey};
pub use selection::{
    MAX_CONDITION_COUNT, MAX_OPERAND_COUNT, MAX_SEARCH_LENGTH, Query, QueryResult, find_rows,
};
