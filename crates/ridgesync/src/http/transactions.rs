//! Committing transactions, and following their delivery.

use axum::Json;
use axum::extract::State;
use ridgesync_core::Dot;

use super::error::{ApiError, ApiResult};
use super::extract::{PathId, TransactionBody};
use super::types::{TransactionRequest, TransactionResponse, TransactionStateResponse};
use crate::Node;

/// Commits a transaction. Responds after it is synced to disk.
#[utoipa::path(
    post, path = "/v1/transactions", request_body = TransactionRequest,
    responses((status = OK, body = TransactionResponse))
)]
pub(super) async fn commit_transaction(
    State(node): State<Node>,
    TransactionBody(request): TransactionBody,
) -> ApiResult<Json<TransactionResponse>> {
    Ok(Json(TransactionResponse { id: node.commit(request.ops, request.request_id).await? }))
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
