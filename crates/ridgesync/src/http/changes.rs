//! The change stream, as server-sent events.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use ridgesync_core::{Change, Cursor, DotSet};
use tokio_util::sync::CancellationToken;

use super::cut_json::write_cut;
use super::error::{ApiError, ApiResult};
use super::extract::QueryString;
use super::item_json::{write_json, write_key};
use super::state::ApiState;
use super::types::{ChangeEvent, ChangesQuery};
use crate::{Error, Subscription};

/// An idle stream gets a comment after this long.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// The chunks of one event. They are written as the socket takes them, so a stalled client holds one.
type EventChunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// Streams one event per atomic step of the visible state.
///
/// A client that falls too far behind gets an event of type `error` with the code `cursor_expired`, and the
/// stream ends. Without `follow`, a shutdown before the last event gives such an error with the code `shutting_down`.
#[utoipa::path(
    get, path = "/v1/changes", params(ChangesQuery),
    responses((status = OK, body = ChangeEvent, content_type = "text/event-stream"))
)]
pub(super) async fn stream_changes(
    State(state): State<ApiState>,
    headers: HeaderMap,
    QueryString(query): QueryString<ChangesQuery>,
) -> ApiResult<impl IntoResponse> {
    let last_event_id =
        headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()).into_owned());
    let after = last_event_id.or(query.after).map(|text| parse_cursor(&text)).transpose()?;
    let source = EventSource {
        subscription: state.node.subscribe(after)?,
        previous_cut: query.include_cut.then(DotSet::new),
        is_following: query.follow.unwrap_or(true),
        stop: state.stop,
    };
    let events = stream::unfold(Some(source), async |source| {
        let mut source = source?;
        Some(match tokio::time::timeout(KEEP_ALIVE_INTERVAL, source.receive_change()).await {
            Ok(Ok(change)) => (source.build_event(change?.as_ref()), Some(source)),
            Ok(Err(error)) => {
                let mut event = b"event: error\ndata: ".to_vec();
                write_json(&mut event, &error.into_body());
                (finish_event(event), None)
            }
            Err(_) => (finish_event(b":".into()), Some(source)),
        })
    });
    let chunks = events.flat_map(stream::iter);
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-cache")];
    Ok((headers, Body::from_stream(chunks.map(Ok::<_, Infallible>))))
}

fn finish_event(mut event: Vec<u8>) -> EventChunks {
    event.extend_from_slice(b"\n\n");
    Box::new(std::iter::once(event))
}

struct EventSource {
    subscription: Subscription,
    /// `None` unless events include the cut.
    previous_cut: Option<DotSet>,
    is_following: bool,
    stop: CancellationToken,
}

impl EventSource {
    async fn receive_change(&mut self) -> ApiResult<Option<Arc<Change>>> {
        if self.is_following {
            return Ok(self
                .stop
                .run_until_cancelled(self.subscription.next_change())
                .await
                .transpose()?
                .flatten());
        }
        match self.subscription.try_next_change()? {
            Some(_) if self.stop.is_cancelled() => Err(Error::ShutDown.into()),
            change => Ok(change),
        }
    }

    fn build_event(&mut self, change: &Change) -> EventChunks {
        let event = ChangeEvent {
            cursor: change.cursor.to_string(),
            transactions: change.transactions.clone(),
            earlier_transactions: change.earlier_transactions.clone(),
            boards: change.boards.clone(),
            replaced_boards: change.replaced_boards.clone(),
            removed_boards: change.removed_boards.clone(),
            cut: None,
        };
        let mut output = format!("id: {}\ndata: ", event.cursor).into_bytes();
        write_json(&mut output, &event);
        let Some(previous) = &mut self.previous_cut else { return finish_event(output) };
        // The cut goes before the object's closing brace.
        output.pop();
        write_key(&mut output, b"cut");
        let advance = change.cut.difference(&std::mem::replace(previous, change.cut.clone()));
        Box::new(write_cut(output, advance, b"}\n\n"))
    }
}

fn parse_cursor(text: &str) -> ApiResult<Cursor> {
    text.parse().map_err(|_| {
        ApiError::invalid_request(format!("after: {text:?} is not the cursor of a read or of an event"))
    })
}
