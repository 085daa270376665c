//! The change stream, as server-sent events.

use std::sync::Arc;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{StreamExt, stream};
use ridgesync_core::{Change, Cursor, DotSet};

use super::error::{ApiError, ApiResult};
use super::extract::QueryString;
use super::state::ApiState;
use super::types::{ChangeEvent, ChangesQuery};
use crate::{CursorExpired, Subscription};

/// Streams one event per atomic step of the visible state.
///
/// A client that falls too far behind gets an event of type `error` with the code `cursor_expired`, and the
/// stream ends.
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
    };
    let events = stream::unfold(Some(source), async |source| {
        let mut source = source?;
        Some(match source.receive_change().await {
            Ok(change) => (source.build_event(change?.as_ref()), Some(source)),
            Err(error) => {
                (Event::default().event("error").json_data(ApiError::from(error).into_body()), None)
            }
        })
    });
    Ok(Sse::new(events.take_until(state.stop.cancelled_owned())).keep_alive(KeepAlive::new()))
}

struct EventSource {
    subscription: Subscription,
    /// `None` unless events include the cut.
    previous_cut: Option<DotSet>,
    is_following: bool,
}

impl EventSource {
    async fn receive_change(&mut self) -> Result<Option<Arc<Change>>, CursorExpired> {
        if self.is_following {
            self.subscription.next_change().await
        } else {
            self.subscription.try_next_change()
        }
    }

    fn build_event(&mut self, change: &Change) -> Result<Event, axum::Error> {
        let cut = self.previous_cut.as_mut().map(|previous| {
            let previous = std::mem::replace(previous, change.cut.clone());
            change.cut.difference(&previous).last_dots().collect()
        });
        let event = ChangeEvent {
            cursor: change.cursor.to_string(),
            transactions: change.transactions.clone(),
            boards: change.boards.clone(),
            replaced_boards: change.replaced_boards.clone(),
            removed_boards: change.removed_boards.clone(),
            cut,
        };
        Event::default().id(&event.cursor).json_data(event)
    }
}

fn parse_cursor(text: &str) -> ApiResult<Cursor> {
    text.parse().map_err(|_| {
        ApiError::invalid_request(format!("after: {text:?} is not the cursor of a read or of an event"))
    })
}
