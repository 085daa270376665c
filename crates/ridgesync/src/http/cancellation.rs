//! Ends a long request when its client has gone, but not when that has only closed its sending side.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;

use super::error::ApiResult;
use super::socket::SocketObserver;

/// Responds with the result of `work`, which is dropped if the client closes the connection first.
pub(super) async fn respond_while_connected<T: Serialize>(
    socket: SocketObserver,
    work: impl Future<Output = ApiResult<T>> + Send + 'static,
) -> Response {
    tokio::select! {
        biased;
        result = work => result.map(Json).into_response(),
        // No client reads this response.
        () = socket.wait_for_close() => StatusCode::REQUEST_TIMEOUT.into_response(),
    }
}
