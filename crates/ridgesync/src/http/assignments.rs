//! Changing, listing and following assignments.

use axum::Json;
use axum::extract::State;
use ridgesync_core::{AssignmentChange, BoardId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::blocking::run_blocking;
use super::error::{ApiError, ApiResult};
use super::extract::{JsonBody, PathId, QueryString};
use super::types::{Empty, TransactionResponse};
use crate::{AssignmentList, FollowRequest, Node};

/// A change of an assignment: either `boards`, or `add` and `remove`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AssignmentRequest {
    /// Replaces the boards that this device shows in it.
    #[schema(value_type = Option<Vec<String>>)]
    pub boards: Option<Vec<BoardId>>,
    /// The boards to add.
    #[schema(value_type = Vec<String>)]
    pub add: Vec<BoardId>,
    /// The boards to remove.
    #[schema(value_type = Vec<String>)]
    pub remove: Vec<BoardId>,
    /// A repeated id returns the first result and writes nothing.
    pub request_id: Option<String>,
}

/// Selects assignments.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct AssignmentsQuery {
    /// Only that of this board.
    #[param(value_type = Option<String>)]
    pub board: Option<BoardId>,
}

/// Changes the boards that the followers of an active board store, in one transaction.
#[utoipa::path(
    patch, path = "/v1/boards/{board}/assignment", params(("board" = String, Path)), request_body = AssignmentRequest,
    responses((status = OK, body = TransactionResponse))
)]
pub(super) async fn change_assignment(
    State(node): State<Node>,
    PathId(board): PathId<BoardId>,
    JsonBody(AssignmentRequest { boards, add, remove, request_id }): JsonBody<AssignmentRequest>,
) -> ApiResult<Json<TransactionResponse>> {
    let change = match (boards, add.is_empty() && remove.is_empty()) {
        (Some(boards), true) => AssignmentChange::Replace(boards),
        (None, false) => AssignmentChange::Update { add, remove },
        _ => return Err(ApiError::invalid_request("expected either boards, or ids in add or remove")),
    };
    Ok(Json(TransactionResponse { id: node.change_assignment(board, change, request_id).await? }))
}

/// Lists the assignments that this device follows, and those of its active boards.
#[utoipa::path(get, path = "/v1/assignments", params(AssignmentsQuery), responses((status = OK, body = AssignmentList)))]
pub(super) async fn list_assignments(
    State(node): State<Node>,
    QueryString(AssignmentsQuery { board }): QueryString<AssignmentsQuery>,
) -> ApiResult<Json<AssignmentList>> {
    run_blocking(move || Ok(Json(node.list_assignments(board)))).await
}

/// Starts and ends following assignments. Works offline, and is durable on return.
#[utoipa::path(patch, path = "/v1/assignments", request_body = FollowRequest, responses((status = OK, body = Empty)))]
pub(super) async fn follow_assignments(
    State(node): State<Node>,
    JsonBody(request): JsonBody<FollowRequest>,
) -> ApiResult<Json<Empty>> {
    node.follow_assignments(request).await?;
    Ok(Json(Empty {}))
}
