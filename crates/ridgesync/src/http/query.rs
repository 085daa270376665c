//! Queries across boards, once or as server-sent events.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};

use super::blocking::run_blocking;
use super::error::ApiResult;
use super::events::{EventChunks, build_event_response, stream_chunks};
use super::extract::JsonBody;
use super::query_json::JsonChunks;
use super::query_types::{QueryMessage, QueryRequest, QueryResponse};
use super::socket::SocketObserver;
use super::state::ApiState;
use crate::Error;
use crate::query::find_rows;

/// Finds items on many boards in one view.
///
/// With `follow`, the first server-sent event is that result. Each later one is the difference to the result in a later
/// view, so a slow reader gets fewer and larger events. The stream ends when the node stops.
#[utoipa::path(
    post, path = "/v1/query", request_body = QueryRequest,
    responses((status = OK, content((QueryResponse = "application/json"), (QueryMessage = "text/event-stream"))))
)]
pub(super) async fn run_query(
    State(ApiState { node, stop, .. }): State<ApiState>,
    Extension(socket): Extension<SocketObserver>,
    JsonBody(request): JsonBody<QueryRequest>,
) -> ApiResult<Response> {
    let include_tags = request.include_tags;
    if !request.follow {
        let result = run_blocking(move || Ok(find_rows(&node.view(), &request.into())?)).await?;
        let mut chunks = JsonChunks::from_result(result, include_tags);
        let first_chunk = chunks.next().unwrap_or_default();
        let body = match chunks.is_finished() {
            true => Body::from(first_chunk),
            false => Body::from_stream(stream_chunks([first_chunk].into_iter().chain(chunks))),
        };
        return Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response());
    }
    let (result, live_query) = node.follow_query(request.into()).await?;
    let build_event = |chunks: JsonChunks| -> EventChunks { Box::new(chunks.into_event()) };
    let first_event = build_event(JsonChunks::from_result(result, include_tags));
    let later_events = stream::unfold((live_query, stop), move |(mut live_query, stop)| async move {
        let event = match stop.run_until_cancelled(live_query.next_update()).await? {
            Ok(update) => Ok(build_event(JsonChunks::from_update(update, include_tags))),
            Err(Error::ShutDown) => return None,
            Err(error) => Err(error.into()),
        };
        Some((event, (live_query, stop)))
    });
    Ok(build_event_response(socket, stream::iter([Ok(first_event)]).chain(later_events)))
}
