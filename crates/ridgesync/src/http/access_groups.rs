//! Access groups, and the signed statements that define them.

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::blocking::run_blocking;
use super::error::ApiResult;
use super::extract::JsonBody;
use super::types::Empty;
use crate::{AccessGroup, Node, SignedStatement};

/// The access groups that this device knows of.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AccessGroupList {
    /// Ascending by name.
    pub access_groups: Vec<AccessGroup>,
}

/// Grants and withdrawals that the fleet authority has signed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StatementList {
    /// In any order. A withdrawal is refused unless the node has the new grants of its rotation, or gets them with it.
    pub statements: Vec<SignedStatement>,
}

/// Lists the access groups, their members, and whether this device has their grant.
#[utoipa::path(get, path = "/v1/access-groups", responses((status = OK, body = AccessGroupList)))]
pub(super) async fn list_access_groups(State(node): State<Node>) -> ApiResult<Json<AccessGroupList>> {
    run_blocking(move || Ok(Json(AccessGroupList { access_groups: node.list_access_groups() }))).await
}

/// Lists the signed grants and withdrawals that have reached this device.
#[utoipa::path(get, path = "/v1/statements", responses((status = OK, body = StatementList)))]
pub(super) async fn list_statements(State(node): State<Node>) -> ApiResult<Json<StatementList>> {
    let list_statements =
        move || node.list_statements().iter().filter_map(SignedStatement::from_notice).collect();
    run_blocking(move || Ok(Json(StatementList { statements: list_statements() }))).await
}

/// Verifies and stores grants and withdrawals, which then spread in meetings.
#[utoipa::path(post, path = "/v1/statements", request_body = StatementList, responses((status = OK, body = Empty)))]
pub(super) async fn submit_statements(
    State(node): State<Node>,
    JsonBody(StatementList { statements }): JsonBody<StatementList>,
) -> ApiResult<Json<Empty>> {
    node.submit_notices(statements.iter().map(SignedStatement::to_notice).collect::<Result<_, _>>()?).await?;
    Ok(Json(Empty {}))
}
