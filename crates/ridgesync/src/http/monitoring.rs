//! The status, as JSON and as Prometheus metrics.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus::{Gauge, GaugeVec, IntCounter, IntCounterVec, Opts, Registry, TextEncoder};

use super::error::{ApiError, ApiResult};
use crate::{Node, NodeStatus};

/// Returns the delivery state of this device's edits, its peers, what is held back, and its disk use.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = NodeStatus)))]
pub(super) async fn get_status(State(node): State<Node>) -> ApiResult<Json<NodeStatus>> {
    Ok(Json(node.get_status().await?))
}

/// Returns metrics in the Prometheus text format.
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String, content_type = "text/plain")))]
pub(super) async fn get_metrics(State(node): State<Node>) -> ApiResult<impl IntoResponse> {
    let text = format_metrics(&node.get_status().await?).map_err(|error| ApiError::new("internal", error))?;
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

#[rustfmt::skip]
fn format_metrics(status: &NodeStatus) -> prometheus::Result<String> {
    let NodeStatus { replica, disk, totals, .. } = status;
    let get_last_meeting_s = |is_archive_required: bool| {
        let peers = replica.peers.iter().filter(|peer| peer.is_archive || !is_archive_required);
        peers.map(|peer| peer.last_met_s).max().unwrap_or(0)
    };
    let oldest_held_back_s = replica.blocked.iter().map(|blocked| blocked.since_s).min().unwrap_or(0);
    let metrics = [
        ("uptime_seconds", status.uptime_s, "Time since the node started."),
        ("active_boards", replica.active_board_count, "Boards that are shown and writable."),
        ("joining_boards", replica.joining_board_count, "Boards whose data has not arrived."),
        ("held_back_transactions", replica.held_back_count, "Received and not yet shown."),
        ("oldest_held_back_timestamp_seconds", oldest_held_back_s, "Its commit time, or 0."),
        ("unforwarded_transactions", replica.unforwarded_count, "Own transactions that no peer stores."),
        ("unarchived_transactions", replica.unarchived_count, "Own transactions that no archive stores."),
        ("undelivered_transactions", replica.undelivered_count, "Others' transactions that no archive stores."),
        ("current_as_of_timestamp_seconds", replica.current_as_of_s.unwrap_or(0), "The boards have all that an archive had then, or 0."),
        ("failing_peers", status.peer_failures.len() as u64, "Live peers whose last attempt failed."),
        ("last_meeting_timestamp_seconds", get_last_meeting_s(false), "Last time current with a peer, or 0."),
        ("last_archive_meeting_timestamp_seconds", get_last_meeting_s(true), "The same for archives."),
        ("relay_bytes", replica.relay_bytes, "Data carried for other devices."),
        ("custody_bytes", replica.custody_bytes, "Unarchived causal past of the active boards."),
        ("disk_bytes", disk.total_bytes, "Size of the data directory."),
        ("disk_full", u64::from(disk.is_full), "1 if the disk is too full for relay data."),
        ("checkpoint_failing", u64::from(disk.checkpoint_error.is_some()), "1 if the last checkpoint failed."),
        ("revoked", u64::from(status.is_revoked), "1 if a peer has refused this device as revoked."),
        ("listening", u64::from(status.listen_error.is_none()), "1 if peers can connect."),
        ("open_sessions", status.sessions.len() as u64, "Sessions with peers."),
        ("commits_total", totals.commit_count, "Local transactions acknowledged."),
        ("flushes_total", totals.flush_count, "Synced writes of the store."),
        ("repairs_total", replica.repair_count, "Items repaired after concurrent moves."),
        ("sessions_total", totals.session_count, "Sessions that passed the handshake."),
        ("rejected_connections_total", totals.rejected_connection_count, "Incoming connections refused."),
        ("sent_bytes_total", totals.bytes_sent, "Bytes sent to peers, TLS included."),
        ("received_bytes_total", totals.bytes_received, "Bytes received from peers, TLS included."),
        ("sent_transactions_total", totals.entries_sent, "Transactions sent to peers."),
        ("received_transactions_total", totals.entries_received, "Transactions received from peers."),
        ("damage_events_total", totals.damage_count, "Times that damaged data was found on the disk."),
    ];
    let registry = Registry::new_custom(Some("ridgesync".into()), None)?;
    for (name, value, help) in metrics {
        if name.ends_with("_total") {
            let counter = IntCounter::new(name, help)?;
            counter.inc_by(value);
            registry.register(Box::new(counter))?;
        } else {
            let gauge = Gauge::new(name, help)?;
            gauge.set(value as f64);
            registry.register(Box::new(gauge))?;
        }
    }
    let help = "Bytes of one link since midnight UTC, TLS included.";
    let link_bytes = GaugeVec::new(Opts::new("link_bytes_today", help), &["peer", "link", "direction"])?;
    for link in &status.links {
        let kind = if link.is_uplink { "uplink" } else { "local" };
        for (direction, byte_count) in [("sent", link.bytes_sent), ("received", link.bytes_received)] {
            link_bytes.with_label_values(&[link.peer_name.as_str(), kind, direction]).set(byte_count as f64);
        }
    }
    registry.register(Box::new(link_bytes))?;
    let help = "Times that sessions took a named path of the protocol.";
    let paths = IntCounterVec::new(Opts::new("protocol_paths_total", help), &["path"])?;
    totals.path_counts.iter().for_each(|(path, count)| paths.with_label_values(&[path]).inc_by(*count));
    registry.register(Box::new(paths))?;
    TextEncoder::new().encode_to_string(&registry.gather())
}
