//! Committing transactions, and following their delivery.

use axum::Json;
use axum::extract::State;
use ridgesync_core::Dot;
use ridgesync_core::items::limits::MAX_OPERATION_COUNT;

use super::error::{ApiError, ApiResult};
use super::extract::{JsonBody, PathId, QueryString, TransactionBody};
use super::types::{
    ItemIdsRequest, ItemIdsResponse, RequestOutcome, RequestReference, TransactionQuery, TransactionRequest,
    TransactionResponse, TransactionStateResponse,
};
use crate::Node;
use crate::schemas;

/// Commits a transaction. Responds after it is synced to disk.
#[utoipa::path(
    post, path = "/v1/transactions", params(TransactionQuery), request_body = TransactionRequest,
    responses((status = OK, body = TransactionResponse))
)]
pub(super) async fn commit_transaction(
    State(node): State<Node>,
    QueryString(TransactionQuery { if_match, is_import, allow_oversized }): QueryString<TransactionQuery>,
    TransactionBody(request): TransactionBody,
) -> ApiResult<Json<TransactionResponse>> {
    if is_import {
        if !if_match.is_empty() || !request.preconditions.is_empty() || request.request_id.is_some() {
            let message = "is_import is true: expected no if_match, preconditions or request_id";
            return Err(ApiError::new("invalid_request", message.to_owned()));
        }
        return Ok(Json(TransactionResponse { id: node.commit_import(request.ops, allow_oversized).await? }));
    }
    if allow_oversized {
        let message = "allow_oversized is true: expected is_import=true";
        return Err(ApiError::new("invalid_request", message.to_owned()));
    }
    let tags = if_match.split_terminator(',').map(str::to_owned).collect();
    Ok(Json(TransactionResponse {
        id: node.commit_if_match(request.ops, request.preconditions, tags, request.request_id).await?,
    }))
}

/// Generates ids for new items. They sync in far fewer bytes than UUIDs. It writes nothing.
#[utoipa::path(
    post, path = "/v1/item-ids", request_body = ItemIdsRequest, responses((status = OK, body = ItemIdsResponse))
)]
pub(super) async fn generate_item_ids(
    State(node): State<Node>,
    JsonBody(ItemIdsRequest { count }): JsonBody<ItemIdsRequest>,
) -> ApiResult<Json<ItemIdsResponse>> {
    if !(1..=MAX_OPERATION_COUNT).contains(&count) {
        return Err(ApiError::new(
            "invalid_request",
            format!("count is {count}: expected 1 to {MAX_OPERATION_COUNT}"),
        ));
    }
    Ok(Json(ItemIdsResponse { ids: (0..count).map(|_| node.generate_item_id()).collect() }))
}

/// Returns how far a transaction that this device wrote has spread.
#[utoipa::path(
    get, path = "/v1/transactions/{id}", params(("id" = String, Path)),
    responses((status = OK, body = TransactionStateResponse))
)]
pub(super) async fn get_transaction_state(
    State(node): State<Node>,
    PathId(id): PathId<Dot>,
) -> ApiResult<Json<TransactionStateResponse>> {
    match node.view().get_transaction_state(id) {
        Some(state) => Ok(Json(TransactionStateResponse { state })),
        None => Err(ApiError::new("not_found", format!("transaction {id} was not written on this device"))),
    }
}

/// Returns the outcome of a write, or `not_found` if it has not taken effect so far.
#[utoipa::path(
    get, path = "/v1/requests", params(RequestReference), responses((status = OK, body = schemas::RequestOutcome))
)]
pub(super) async fn find_request(
    State(node): State<Node>,
    QueryString(RequestReference { request_id }): QueryString<RequestReference>,
) -> ApiResult<Json<RequestOutcome>> {
    let message = format!("no write with request_id {request_id:?} has taken effect");
    node.find_request(request_id).await?.map(Json).ok_or_else(|| ApiError::new("not_found", message))
}

/// Returns what became of a write whose response was lost. If it has not taken effect, this cancels it, so the
/// answer is final.
#[utoipa::path(
    post, path = "/v1/requests/resolve", request_body = RequestReference,
    responses((status = OK, body = schemas::RequestOutcome))
)]
pub(super) async fn resolve_request(
    State(node): State<Node>,
    JsonBody(request): JsonBody<RequestReference>,
) -> ApiResult<Json<RequestOutcome>> {
    Ok(Json(node.resolve_request(request.request_id).await?))
}
