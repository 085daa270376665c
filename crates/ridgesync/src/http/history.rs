//! Who changed an item, and what a device changed.

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use ridgesync_core::{BoardId, DeviceId};

use super::blocking::run_blocking;
use super::error::{ApiError, ApiResult};
use super::extract::{PathId, QueryString};
use crate::Node;
use crate::history::{DeviceChanges, DeviceChangesQuery, ItemHistory, ItemHistoryQuery};

/// Returns the changes of an item on all boards that it has been on, and the values that lost a conflict.
#[utoipa::path(
    get, path = "/v1/boards/{board}/item/history", params(("board" = String, Path), ItemHistoryQuery),
    responses((status = OK, body = ItemHistory))
)]
pub(super) async fn read_item_history(
    State(node): State<Node>,
    PathId(board): PathId<BoardId>,
    QueryString(query): QueryString<ItemHistoryQuery>,
) -> ApiResult<Response> {
    let history = node.read_item_history(board, query).await?;
    run_blocking(move || Ok(Json(history).into_response())).await
}

/// Returns the transactions of one device, given by its name or index, since a time.
#[utoipa::path(
    get, path = "/v1/devices/{device}/changes", params(("device" = String, Path), DeviceChangesQuery),
    responses((status = OK, body = DeviceChanges))
)]
pub(super) async fn read_device_changes(
    State(node): State<Node>,
    PathId(reference): PathId<String>,
    QueryString(query): QueryString<DeviceChangesQuery>,
) -> ApiResult<Response> {
    let page = node.read_device_changes(resolve_device(&node, &reference)?, query).await?;
    run_blocking(move || Ok(Json(page).into_response())).await
}

/// A name takes precedence over an index. `#INDEX` is always an index.
pub(super) fn resolve_device(node: &Node, reference: &str) -> ApiResult<DeviceId> {
    let parse_index = |text: &str| text.parse().ok().map(DeviceId).filter(|&device| device <= DeviceId::MAX);
    if let Some(device) = reference.strip_prefix('#').and_then(parse_index) {
        return Ok(device);
    }
    match node.find_devices(reference).as_slice() {
        [device] => Ok(*device),
        [] => parse_index(reference).ok_or_else(|| {
            ApiError::new("not_found", format!("device {reference:?} is neither a known name nor an index"))
        }),
        devices => {
            let indexes: Vec<_> = devices.iter().map(|device| format!("#{}", device.0)).collect();
            Err(ApiError::invalid_request(format!(
                "device {reference:?} is ambiguous: use one of {}",
                indexes.join(", ")
            )))
        }
    }
}
