//! Sending, listing, following and acknowledging alerts.

use std::collections::BTreeSet;
use std::future::ready;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::{StreamExt, stream};
use ridgesync_core::{AlertId, AlertInfo, BoardId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::blocking::run_blocking;
use super::error::{ApiError, ApiResult};
use super::events::{build_event_response, finish_event};
use super::extract::{JsonBody, PathId, QueryString};
use super::item_json::write_json;
use super::socket::SocketObserver;
use super::state::ApiState;
use super::types::Empty;
use crate::{AlertSubscription, Node, schemas};

/// A new alert.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AlertRequest {
    /// Their holders get the alert. Each must be active or joining here.
    #[schema(value_type = Vec<String>)]
    pub boards: Vec<BoardId>,
    /// Plain text of at most 1,024 bytes. It can arrive before any transaction, so it must stand alone.
    pub text: String,
    /// A repeated id returns the first result and writes nothing.
    pub request_id: Option<String>,
}

/// The alert is on this device's disk.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AlertResponse {
    /// Unique in the fleet.
    #[schema(value_type = String)]
    pub id: AlertId,
    /// Present if `request_id` has sent `id` before, with other boards or another text. This request has then sent nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_other_content: bool,
}

/// The alerts that were sent on this device or name an active or joining board.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AlertList {
    /// Oldest first.
    #[schema(value_type = Vec<schemas::Alert>)]
    pub alerts: Vec<AlertInfo>,
    /// The number of alerts without `limit`.
    pub total_count: usize,
}

/// Selects alerts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct AlertsQuery {
    /// Leaves out the alerts that this device has sent or acknowledged.
    pub unacknowledged: bool,
    /// Returns only this many of the latest alerts. Not with `follow`.
    pub limit: Option<usize>,
    /// Streams an event of type `alert` for each listed alert, and then for each one that arrives, changes or is removed.
    pub follow: bool,
}

/// Sends an alert, which travels ahead of transactions. Responds after it is synced to disk.
#[utoipa::path(
    post, path = "/v1/alerts", request_body = AlertRequest, responses((status = OK, body = AlertResponse))
)]
pub(super) async fn send_alert(
    State(node): State<Node>,
    JsonBody(AlertRequest { boards, text, request_id }): JsonBody<AlertRequest>,
) -> ApiResult<Json<AlertResponse>> {
    let alert = node.submit_alert(boards, text, request_id).await?;
    Ok(Json(AlertResponse { id: alert.id, has_other_content: alert.has_other_content }))
}

/// Lists or follows the alerts that were sent on this device or name an active or joining board.
#[utoipa::path(
    get, path = "/v1/alerts", params(AlertsQuery),
    responses((status = OK, content((AlertList = "application/json"), (schemas::Alert = "text/event-stream"))))
)]
pub(super) async fn list_alerts(
    State(ApiState { node, stop, .. }): State<ApiState>,
    Extension(socket): Extension<SocketObserver>,
    QueryString(AlertsQuery { unacknowledged, limit, follow }): QueryString<AlertsQuery>,
) -> ApiResult<Response> {
    if !follow {
        let list_alerts = move || {
            let (alerts, total_count) = node.view().find_alerts(unacknowledged, limit.unwrap_or(usize::MAX));
            Ok(Json(AlertList { alerts, total_count }).into_response())
        };
        return run_blocking(list_alerts).await;
    } else if let Some(limit) = limit {
        return Err(ApiError::invalid_request(format!("limit is {limit}: expected none with follow=true")));
    }
    let receive_alert =
        async |mut subscription: AlertSubscription| Some((subscription.next_alert().await?, subscription));
    let mut unacknowledged_ids = BTreeSet::new();
    // An alert that was streamed as unacknowledged also gets the event with which it leaves that list.
    let mut select_event = move |alert: &AlertInfo| {
        if alert.is_own || alert.is_acknowledged || alert.is_removed {
            unacknowledged_ids.remove(&alert.id)
        } else {
            unacknowledged_ids.insert(alert.id);
            true
        }
    };
    let events = stream::unfold(node.subscribe_to_alerts(), receive_alert)
        .filter(move |alert| ready(!unacknowledged || select_event(alert)))
        .map(|alert| {
            let mut event = b"event: alert\ndata: ".to_vec();
            write_json(&mut event, &alert);
            Ok(finish_event(event))
        })
        .take_until(stop.cancelled_owned());
    Ok(build_event_response(socket, events))
}

/// Records that this device's user has seen an alert. Responds after that is synced to disk, and can be repeated.
#[utoipa::path(
    post, path = "/v1/alerts/{id}/ack", params(("id" = String, Path)), responses((status = OK, body = Empty))
)]
pub(super) async fn acknowledge_alert(
    State(node): State<Node>,
    PathId(id): PathId<AlertId>,
    _: JsonBody<Empty>,
) -> ApiResult<Json<Empty>> {
    node.acknowledge_alert(id).await?;
    Ok(Json(Empty {}))
}
