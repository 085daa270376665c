//! The board directory, the replica set, and queries on single boards.

use std::borrow::Cow;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use ridgesync_core::BoardId;
use ridgesync_core::items::{OperationError, Slot, ValueRef};

use super::MAX_PAGE_SIZE;
use super::blocking::run_blocking;
use super::error::{ApiError, ApiResult};
use super::extract::{JsonBody, PathId, QueryString};
use super::types::{
    BoardList, BoardStatus, BoardsQuery, CreateBoardRequest, CreateBoardResponse, Empty, IdentifiedItem,
    ItemDetail, ItemPage, ItemQuery, ItemsQuery, LastChange, ReplicaSetRequest,
};
use crate::Node;
use crate::text::Search;

const DEFAULT_PAGE_SIZE: usize = 100;

/// Creates a board, which is active on this device at once.
#[utoipa::path(
    post, path = "/v1/boards", request_body = CreateBoardRequest,
    responses((status = OK, body = CreateBoardResponse))
)]
pub(super) async fn create_board(
    State(node): State<Node>,
    JsonBody(request): JsonBody<CreateBoardRequest>,
) -> ApiResult<Json<CreateBoardResponse>> {
    Ok(Json(CreateBoardResponse { id: node.create_board_once(request.name, request.request_id).await? }))
}

/// Lists the boards that this device knows of.
#[utoipa::path(get, path = "/v1/boards", params(BoardsQuery), responses((status = OK, body = BoardList)))]
pub(super) async fn list_boards(
    State(node): State<Node>,
    QueryString(query): QueryString<BoardsQuery>,
) -> ApiResult<Response> {
    run_blocking(move || {
        let view = node.view();
        let mut boards = match &query.item {
            None => view.list_boards(),
            Some(item) => (view.boards().iter())
                .filter(|(board, state)| state.get_item(**board, item).is_some())
                .map(|(board, _)| view.get_board_info(*board))
                .collect(),
        };
        boards.retain(|board| !query.replicated_only || board.state != BoardStatus::Absent);
        if let Some(text) = &query.search {
            let (mut search, id) = (Search::new(text), text.trim().to_ascii_lowercase().parse().ok());
            boards.retain(|board| Some(board.id) == id || search.is_match(&board.name));
        }
        Ok(Json(BoardList { boards }).into_response())
    })
    .await
}

/// Joins and leaves boards. Works offline, and is durable on return.
#[utoipa::path(
    patch, path = "/v1/replica-set", request_body = ReplicaSetRequest, responses((status = OK, body = Empty))
)]
pub(super) async fn change_replica_set(
    State(node): State<Node>,
    JsonBody(request): JsonBody<ReplicaSetRequest>,
) -> ApiResult<Json<Empty>> {
    node.change_replica_set(request.join, request.leave).await?;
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
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(ApiError::invalid_request(format!("limit {limit} is not between 1 and {MAX_PAGE_SIZE}")));
    }
    run_blocking(move || {
        let view = node.view();
        let state = view.get_board(board)?;
        let mut search = Search::new(&query.search.unwrap_or_default());
        let mut matches = (state.slots_from(query.after.as_deref().unwrap_or_default()))
            .filter(|slot| slot.shown_kind().is_some_and(|kind| query.kind.is_none_or(|only| only == kind)))
            .filter(|slot| Some(slot.id()) != query.after.as_deref() && is_match(slot, &mut search))
            .filter_map(|slot| {
                Some(IdentifiedItem { id: slot.id().to_owned(), item: state.get_item(board, slot.id())? })
            });
        let items: Vec<_> = matches.by_ref().take(limit).collect();
        let next = matches.next().and(items.last()).map(|item| item.id.clone());
        Ok(Json(ItemPage { items, next, cursor: view.cursor().to_string() }).into_response())
    })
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
    let Some(item) = node.view().get_board(board)?.get_item(board, &id) else {
        return Err(ApiError::new("item_not_found", OperationError::ItemNotFound { board, item: id }));
    };
    let last_change = node.find_last_change(board, id.clone()).await?.map(|(transaction, stamp)| {
        let device = transaction.writer.device();
        LastChange {
            transaction,
            device,
            device_name: node.get_peer_name(device),
            changed_at_s: stamp.seconds(),
        }
    });
    Ok(Json(ItemDetail { id, item, last_change }))
}

/// Applies `search` to the id, the field values and the counts of `slot`.
fn is_match(slot: &Slot, search: &mut Search) -> bool {
    if search.is_empty() {
        return true;
    }
    let data = slot.parse();
    let values = data.content.fields.iter().filter_map(|field| match field.value {
        ValueRef::Text(text) => Some(String::from_utf8_lossy(text)),
        other => Some(serde_json::json!(other.to_value()?).to_string().into()),
    });
    let counts = data.counters.iter().map(|counter| counter.value().to_string().into());
    search.is_match([Cow::Borrowed(slot.id())].into_iter().chain(values).chain(counts))
}
