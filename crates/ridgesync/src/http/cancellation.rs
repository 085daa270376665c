//! Ends a long request when its client has gone, but not when that has only closed its sending side.

use std::convert::Infallible;

use axum::Json;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use serde::Serialize;
use tokio::time::timeout;

use super::error::ApiResult;
use super::socket::{POLL_INTERVAL, SocketObserver};

/// Responds with the result of `work`.
///
/// If the client's stream ends first, the response starts with status 200, and has a space for each [`POLL_INTERVAL`]
/// until the result or error. A closed socket answers those with a reset, upon which hyper drops the body and `work`.
pub(super) async fn respond_while_connected<T: Serialize>(
    socket: SocketObserver,
    work: impl Future<Output = ApiResult<T>> + Send + 'static,
) -> Response {
    let mut work = Box::pin(work);
    tokio::select! {
        biased;
        result = &mut work => return result.map(Json).into_response(),
        () = socket.wait_for_end_of_stream() => {}
    }
    let chunks = stream::unfold(Some(work), async |work| {
        let mut work = work?;
        let json = match timeout(POLL_INTERVAL, &mut work).await {
            Err(_) => return Some((Ok::<_, Infallible>(b" ".to_vec()), Some(work))),
            Ok(Ok(value)) => serde_json::to_vec(&value),
            Ok(Err(error)) => serde_json::to_vec(&error.into_body()),
        };
        Some((Ok(json.expect("a response has only string keys")), None))
    });
    ([(header::CONTENT_TYPE, "application/json")], Body::from_stream(chunks)).into_response()
}
