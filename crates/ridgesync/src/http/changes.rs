//! The change stream, as server-sent events.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use futures_util::stream;
use ridgesync_core::{Change, Cursor, DotSet};
use tokio_util::sync::CancellationToken;

use super::cut_json::write_cut;
use super::error::{ApiError, ApiResult};
use super::events::{EventChunks, build_event_response, finish_event};
use super::extract::QueryString;
use super::item_json::{write_json, write_key};
use super::socket::SocketObserver;
use super::state::ApiState;
use super::types::{ChangeEvent, ChangesQuery};
use crate::{Error, Subscription};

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
    Extension(socket): Extension<SocketObserver>,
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
    Ok(build_event_response(
        socket,
        stream::unfold(source, async |mut source| {
            let event = source.receive_change().await.transpose()?.map(|change| source.build_event(&change));
            Some((event, source))
        }),
    ))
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
