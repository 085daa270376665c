//! Meetings, sessions and live peers.

use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};

use super::cancellation::respond_while_connected;
use super::error::{ApiError, ApiResult};
use super::extract::{JsonBody, QueryString};
use super::socket::SocketObserver;
use super::state::ApiState;
use super::types::{
    Empty, LinkDayList, LinksQuery, NetworkChangeResponse, PeerList, PeersRequest, SessionList, SyncRequest,
};
use crate::{Error, Node, SyncOptions, SyncReport};

/// Runs one meeting in both directions. Closing the connection ends the meeting.
#[utoipa::path(post, path = "/v1/sync", request_body = SyncRequest, responses((status = OK, body = SyncReport)))]
pub(super) async fn sync_with_peer(
    State(state): State<ApiState>,
    Extension(socket): Extension<SocketObserver>,
    JsonBody(request): JsonBody<SyncRequest>,
) -> Response {
    let options = SyncOptions {
        attachments: !request.skip_attachments,
        relay: request.relay.unwrap_or(true),
        names: request.names,
        live: request.live,
        metered: request.metered,
        local: request.local,
        courier: request.courier,
        keep_closed: request.keep_closed,
    };
    let run_meeting = async move {
        let meeting = state.node.sync_and_join(&request.address, &request.join, options);
        Ok(state.stop.run_until_cancelled(meeting).await.ok_or(Error::ShutDown)??)
    };
    respond_while_connected(socket, run_meeting).await
}

/// Lists the open sessions with their progress.
#[utoipa::path(get, path = "/v1/sessions", responses((status = OK, body = SessionList)))]
pub(super) async fn list_sessions(State(node): State<Node>) -> Json<SessionList> {
    Json(SessionList { sessions: node.list_sessions() })
}

/// Lists the bytes of each link and UTC day. They outlast restarts.
#[utoipa::path(get, path = "/v1/links", params(LinksQuery), responses((status = OK, body = LinkDayList)))]
pub(super) async fn list_links(
    State(node): State<Node>,
    QueryString(query): QueryString<LinksQuery>,
) -> ApiResult<Json<LinkDayList>> {
    Ok(Json(LinkDayList { days: node.list_link_days(query.day_count.unwrap_or(7)).await? }))
}

/// Lists the live peers and the saved ones.
#[utoipa::path(get, path = "/v1/peers", responses((status = OK, body = PeerList)))]
pub(super) async fn list_peers(State(node): State<Node>) -> Json<PeerList> {
    Json(PeerList { peers: node.list_peers(), saved: node.list_saved_peers() })
}

/// Removes live peers, then adds others. With `save`, it responds after the change is synced to disk.
#[utoipa::path(patch, path = "/v1/peers", request_body = PeersRequest, responses((status = OK, body = PeerList)))]
pub(super) async fn change_peers(
    State(node): State<Node>,
    JsonBody(request): JsonBody<PeersRequest>,
) -> ApiResult<Json<PeerList>> {
    for (index, peer) in request.add.iter().enumerate() {
        peer.validate().map_err(|error| ApiError::invalid_request(format!("add[{index}]: {error}")))?;
    }
    if request.save {
        node.change_saved_peers(request.add, request.remove).await?;
    } else {
        node.change_live_peers(request.add, &request.remove)?;
    }
    Ok(list_peers(State(node)).await)
}

/// Ends the sessions whose local address is gone, dials each live peer without a session at once, and restarts discovery.
#[utoipa::path(post, path = "/v1/network-change", responses((status = OK, body = NetworkChangeResponse)))]
pub(super) async fn notify_network_changed(
    State(node): State<Node>,
    _: JsonBody<Empty>,
) -> Json<NetworkChangeResponse> {
    Json(NetworkChangeResponse { ended_session_count: node.notify_network_changed() })
}
