//! Live queries across boards.

use super::Node;
use crate::Result;
use crate::query::{LiveQuery, Query, QueryResult};

impl Node {
    /// Returns the result of `query` in the latest view, and the source of its updates. For one result alone, pass
    /// [`Node::view`] to [`find_rows`](crate::query::find_rows).
    pub async fn follow_query(&self, query: Query) -> Result<(QueryResult, LiveQuery)> {
        LiveQuery::start(self.0.query_dispatcher.clone(), query).await
    }
}
