//! The board directory, the replica set, and queries on single boards.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use ridgesync_core::BoardId;

use super::blocking::run_blocking;
use super::error::{ApiError, ApiResult};
use super::extract::{JsonBody, PathId, QueryString};
use super::types::{
    AttachmentField, BoardList, BoardStatus, BoardsQuery, CreateBoardRequest, CreateBoardResponse, Empty,
    FieldList, FieldsQuery, ItemDetail, ItemLocation, ItemLocationQuery, ItemPage, ItemQuery, ItemsQuery,
    LastChange, PendingTask, ReplicaSetRequest, TransactionResponse, UpdateBoardQuery, UpdateBoardRequest,
};
use crate::text::Search;
use crate::{Node, query};

/// Creates a board, which is active on this device at once.
#[utoipa::path(
    post, path = "/v1/boards", request_body = CreateBoardRequest,
    responses((status = OK, body = CreateBoardResponse))
)]
pub(super) async fn create_board(
    State(node): State<Node>,
    JsonBody(request): JsonBody<CreateBoardRequest>,
) -> ApiResult<Json<CreateBoardResponse>> {
    let id = node.create_board_in_group(request.name, request.access_group, request.request_id).await?;
    Ok(Json(CreateBoardResponse { id }))
}

/// Lists the boards that this device knows of.
#[utoipa::path(get, path = "/v1/boards", params(BoardsQuery), responses((status = OK, body = BoardList)))]
pub(super) async fn list_boards(
    State(node): State<Node>,
    QueryString(query): QueryString<BoardsQuery>,
) -> ApiResult<Response> {
    run_blocking(move || {
        let view = node.view();
        let mut ids = query.ids.as_deref().map(parse_board_ids).transpose()?;
        if let Some(item) = &query.item {
            let boards = view.boards().iter().filter(|(_, state)| state.get_slot(item.as_bytes()).is_some());
            let is_selected = |board: &BoardId| ids.as_ref().is_none_or(|ids| ids.contains(board));
            ids = Some(boards.map(|(&board, _)| board).filter(is_selected).collect());
        }
        let mut boards = match ids {
            None => view.list_boards(),
            Some(ids) => ids.into_iter().map(|board| view.get_board_info(board)).collect(),
        };
        node.apply_clock_to_ages(&view, &mut boards);
        boards.retain(|board| !query.replicated_only || board.state != BoardStatus::Absent);
        if let Some(text) = &query.search {
            let (mut search, id) = (Search::new(text), text.trim().to_ascii_lowercase().parse().ok());
            boards.retain(|board| Some(board.id) == id || search.is_match(&board.name));
        }
        Ok(Json(BoardList { boards }).into_response())
    })
    .await
}

fn parse_board_ids(text: &str) -> ApiResult<BTreeSet<BoardId>> {
    let parse_id = |id: &str| id.parse().map_err(|error| ApiError::invalid_request(format!("ids: {error}")));
    text.split_terminator(',').map(parse_id).collect()
}

/// Renames, closes or reopens an active board, in one transaction.
#[utoipa::path(
    patch, path = "/v1/boards/{board}", params(("board" = String, Path), UpdateBoardQuery),
    request_body = UpdateBoardRequest,
    responses((status = OK, body = TransactionResponse))
)]
pub(super) async fn update_board(
    State(node): State<Node>,
    PathId(board): PathId<BoardId>,
    QueryString(UpdateBoardQuery { if_name, if_closed }): QueryString<UpdateBoardQuery>,
    JsonBody(UpdateBoardRequest { name, closed, request_id }): JsonBody<UpdateBoardRequest>,
) -> ApiResult<Json<TransactionResponse>> {
    let id = node.update_board_if(board, (name, closed), (if_name, if_closed), request_id).await?;
    Ok(Json(TransactionResponse { id }))
}

/// Joins and leaves boards. Works offline, and is durable on return.
#[utoipa::path(
    patch, path = "/v1/replica-set", request_body = ReplicaSetRequest, responses((status = OK, body = Empty))
)]
pub(super) async fn change_replica_set(
    State(node): State<Node>,
    JsonBody(request): JsonBody<ReplicaSetRequest>,
) -> ApiResult<Json<Empty>> {
    node.change_replica_set_with(request.join, request.leave, request.keep_closed).await?;
    Ok(Json(Empty {}))
}

/// Returns one page of a board's items.
#[utoipa::path(
    get, path = "/v1/boards/{board}/items", params(("board" = String, Path), ItemsQuery),
    responses((status = OK, body = ItemPage))
)]
pub(super) async fn list_items(
    State(node): State<Node>,
    PathId(board): PathId<BoardId>,
    QueryString(query): QueryString<ItemsQuery>,
) -> ApiResult<Response> {
    run_blocking(move || Ok(Json(query::list_items(&node.view(), board, &query)?).into_response())).await
}

/// Lists the fields that a board's items use, with their values, for offering filters and defaults.
#[utoipa::path(
    get, path = "/v1/boards/{board}/fields", params(("board" = String, Path), FieldsQuery),
    responses((status = OK, body = FieldList))
)]
pub(super) async fn list_fields(
    State(node): State<Node>,
    PathId(board): PathId<BoardId>,
    QueryString(FieldsQuery { kind }): QueryString<FieldsQuery>,
) -> ApiResult<Json<FieldList>> {
    run_blocking(move || Ok(Json(FieldList { fields: query::summarize_fields(&node.view(), board, kind)? })))
        .await
}

/// Returns one item, and who last changed it.
#[utoipa::path(
    get, path = "/v1/boards/{board}/item", params(("board" = String, Path), ItemQuery),
    responses((status = OK, body = ItemDetail))
)]
pub(super) async fn get_item(
    State(node): State<Node>,
    PathId(board): PathId<BoardId>,
    QueryString(ItemQuery { id }): QueryString<ItemQuery>,
) -> ApiResult<Json<ItemDetail>> {
    node.view().get_board(board)?;
    let (view, last_change) = node.find_last_change_with_view(board, id.clone()).await?;
    let (item, PendingTask { missing_fields, waiting_for, .. }) =
        query::read_item(view.get_board(board)?, board, &id)?;
    let last_change = last_change.map(|(transaction, changed_at_s)| {
        let device = transaction.writer.device();
        LastChange { transaction, device, device_name: node.get_peer_name(device), changed_at_s }
    });
    Ok(Json(ItemDetail { id, item, missing_fields, waiting_for, last_change }))
}

/// Names a field for a new attachment of the item. It writes nothing.
#[utoipa::path(
    get, path = "/v1/boards/{board}/item/attachment-field", params(("board" = String, Path), ItemQuery),
    responses((status = OK, body = AttachmentField))
)]
pub(super) async fn choose_attachment_field(
    State(node): State<Node>,
    PathId(board): PathId<BoardId>,
    QueryString(ItemQuery { id }): QueryString<ItemQuery>,
) -> ApiResult<Json<AttachmentField>> {
    run_blocking(move || Ok(Json(AttachmentField { field: node.choose_attachment_field(board, &id)? }))).await
}

/// Follows an item that the board has shown. Fails with `item_not_found` unless an active board has that same item.
#[utoipa::path(
    get, path = "/v1/boards/{board}/item/location", params(("board" = String, Path), ItemLocationQuery),
    responses((status = OK, body = ItemLocation))
)]
pub(super) async fn locate_item(
    State(node): State<Node>,
    PathId(board): PathId<BoardId>,
    QueryString(ItemLocationQuery { id, identity }): QueryString<ItemLocationQuery>,
) -> ApiResult<Json<ItemLocation>> {
    run_blocking(move || Ok(Json(query::locate_item(&node.view(), board, &id, &identity)?))).await
}
