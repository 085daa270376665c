//! An archive's view of the fleet.

use axum::Json;
use axum::extract::State;
use ridgesync_core::Dot;

use super::blocking::run_blocking;
use super::error::{ApiError, ApiResult};
use super::extract::{PathId, QueryString};
use super::history::resolve_device;
use super::types::{DeviceBoards, DeviceList, DevicesQuery, HoldersQuery};
use crate::text::Search;
use crate::{Node, TransactionHolders};

/// On an archive, lists the devices that it has met or that relays have told it of.
#[utoipa::path(get, path = "/v1/devices", params(DevicesQuery), responses((status = OK, body = DeviceList)))]
pub(super) async fn list_devices(
    State(node): State<Node>,
    QueryString(query): QueryString<DevicesQuery>,
) -> ApiResult<Json<DeviceList>> {
    run_blocking(move || {
        let (mut devices, mut search) =
            (node.list_device_statuses()?, Search::new(&query.search.unwrap_or_default()));
        devices.retain(|device| search.is_match([&device.name]));
        Ok(Json(DeviceList { devices }))
    })
    .await
}

/// Lists the active boards of a device, from the last report of it that has reached this one.
#[utoipa::path(
    get, path = "/v1/devices/{device}/boards", params(("device" = String, Path)),
    responses((status = OK, body = DeviceBoards))
)]
pub(super) async fn list_device_boards(
    State(node): State<Node>,
    PathId(reference): PathId<String>,
) -> ApiResult<Json<DeviceBoards>> {
    let device = resolve_device(&node, &reference)?;
    let boards = node.list_device_boards(device).await?.ok_or_else(|| {
        let message =
            format!("device {reference:?} has reported no boards here: ask its gateway or an archive");
        ApiError::new("not_found", message)
    })?;
    Ok(Json(DeviceBoards { boards }))
}

/// On an archive, lists the devices that store a board of a transaction, by whether they are known to show it.
#[utoipa::path(
    get, path = "/v1/transactions/{id}/holders", params(("id" = String, Path), HoldersQuery),
    responses((status = OK, body = TransactionHolders))
)]
pub(super) async fn list_holders(
    State(node): State<Node>,
    PathId(id): PathId<Dot>,
    QueryString(HoldersQuery { board }): QueryString<HoldersQuery>,
) -> ApiResult<Json<TransactionHolders>> {
    let create_error =
        || ApiError::new("not_found", format!("transaction {id} has not reached this archive"));
    node.list_board_holders(id, board).await?.map(Json).ok_or_else(create_error)
}
