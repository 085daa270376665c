//! Responses that are streams of server-sent events.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};

use super::error::ApiResult;
use super::item_json::write_json;
use super::socket::{POLL_INTERVAL, SocketObserver};

/// An idle stream gets a comment after this long.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// The chunks of one event. They are written as the socket takes them, so a stalled client holds one.
pub(super) type EventChunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// Sends `events`. An error becomes an event of type `error`, and ends the stream.
///
/// Once the client's stream has ended, it gets a comment at once and after each [`POLL_INTERVAL`]. A closed socket
/// answers that with a reset, which frees the descriptor and the source of `events`.
pub(super) fn build_event_response(
    socket: SocketObserver,
    events: impl Stream<Item = ApiResult<EventChunks>> + Send + 'static,
) -> Response {
    let events = stream::unfold(Some((events.boxed(), socket, false)), async |state| {
        let (mut events, socket, mut has_input_ended) = state?;
        let comment_interval = if has_input_ended { POLL_INTERVAL } else { KEEP_ALIVE_INTERVAL };
        let event = tokio::select! {
            biased;
            event = events.next() => match event? {
                Ok(event) => event,
                Err(error) => {
                    let mut event = b"event: error\ndata: ".to_vec();
                    write_json(&mut event, &error.into_body());
                    return Some((finish_event(event), None));
                }
            },
            () = socket.wait_for_reset() => return None,
            () = socket.wait_for_end_of_stream(), if !has_input_ended => {
                has_input_ended = true;
                finish_event(b":".into())
            }
            () = tokio::time::sleep(comment_interval) => finish_event(b":".into()),
        };
        Some((event, Some((events, socket, has_input_ended))))
    });
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-cache")];
    (headers, Body::from_stream(events.flat_map(stream_chunks))).into_response()
}

/// Appends the blank line that ends `event`.
pub(super) fn finish_event(mut event: Vec<u8>) -> EventChunks {
    event.extend_from_slice(b"\n\n");
    Box::new(std::iter::once(event))
}

/// Lets other tasks run between two of `chunks`, which are serialized on demand.
pub(super) fn stream_chunks(
    chunks: impl Iterator<Item = Vec<u8>>,
) -> impl Stream<Item = Result<Vec<u8>, Infallible>> {
    stream::iter(chunks.enumerate()).then(|(index, chunk)| async move {
        if index > 0 {
            tokio::task::yield_now().await;
        }
        Ok(chunk)
    })
}
