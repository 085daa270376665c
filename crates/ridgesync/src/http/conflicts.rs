//! Listing and accepting conflicts.

use axum::Json;
use axum::extract::State;

use super::error::ApiResult;
use super::extract::{JsonBody, QueryString};
use super::types::{AcceptRequest, ConflictList, ConflictsQuery, TransactionResponse};
use crate::Node;

/// Lists the outcomes of concurrent operations that no user has accepted.
#[utoipa::path(get, path = "/v1/conflicts", params(ConflictsQuery), responses((status = OK, body = ConflictList)))]
pub(super) async fn list_conflicts(
    State(node): State<Node>,
    QueryString(query): QueryString<ConflictsQuery>,
) -> ApiResult<Json<ConflictList>> {
    Ok(Json(node.list_conflicts(query).await?))
}

/// Commits a transaction that removes conflicts from the list of each device that it reaches. It changes no item.
#[utoipa::path(
    post, path = "/v1/conflicts/accept", request_body = AcceptRequest,
    responses((status = OK, body = TransactionResponse))
)]
pub(super) async fn accept_conflicts(
    State(node): State<Node>,
    JsonBody(request): JsonBody<AcceptRequest>,
) -> ApiResult<Json<TransactionResponse>> {
    Ok(Json(TransactionResponse { id: node.accept_conflicts(request.conflicts, request.request_id).await? }))
}
