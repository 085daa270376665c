//! The status, as JSON and as Prometheus metrics.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus::{Gauge, GaugeVec, IntCounter, IntCounterVec, Opts, Registry, TextEncoder};
use ridgesync_core::ArchiveTime;

use super::blocking::run_blocking;
use super::error::{ApiError, ApiResult};
use crate::{DeviceStatus, Node, NodeStatus};

/// The ages by which an archive counts stale devices: 1, 8, 24 and 48 hours, and a week.
const STALE_AGES_S: [u64; 5] = [3600, 8 * 3600, 24 * 3600, 48 * 3600, 7 * 24 * 3600];

/// Returns the delivery state of this device's edits, its peers, what is held back, and its disk use.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = NodeStatus)))]
pub(super) async fn get_status(State(node): State<Node>) -> ApiResult<Json<NodeStatus>> {
    Ok(Json(node.get_status().await?))
}

/// Returns metrics in the Prometheus text format.
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String, content_type = "text/plain")))]
pub(super) async fn get_metrics(State(node): State<Node>) -> ApiResult<impl IntoResponse> {
    let status = node.get_status().await?;
    let text = run_blocking(move || {
        let devices = status.info.is_archive.then(|| node.list_device_statuses()).transpose()?;
        format_metrics(&status, devices).map_err(|error| ApiError::new("internal", error))
    })
    .await?;
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

#[rustfmt::skip]
fn format_metrics(status: &NodeStatus, devices: Option<Vec<DeviceStatus>>) -> prometheus::Result<String> {
    let NodeStatus { replica, disk, totals, .. } = status;
    let get_last_meeting_s = |is_archive_required: bool| {
        let peers = replica.peers.iter().filter(|peer| peer.is_archive || !is_archive_required);
        let times_s = peers.map(|peer| peer.last_met_s);
        times_s.filter(|&time_s| !ArchiveTime::is_future_time(time_s, status.now_s)).max().unwrap_or(0)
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
        ("unarchived_alerts", replica.unarchived_alert_count, "Own alerts that no archive stores."),
        ("unarchived_acknowledgements", replica.unarchived_acknowledgement_count, "Own acknowledgements that no archive stores."),
        ("undelivered_transactions", replica.undelivered_count, "Others' transactions that no archive stores."),
        ("missing_transactions", replica.missing_count, "On an archive, known to exist and not received."),
        ("current_as_of_timestamp_seconds", replica.current_as_of_s.unwrap_or(0), "The boards have all that an archive had then, or 0."),
        ("failing_peers", status.peer_failures.len() as u64, "Live peers whose last attempt failed."),
        ("last_meeting_timestamp_seconds", get_last_meeting_s(false), "Last time current with a peer, or 0."),
        ("last_archive_meeting_timestamp_seconds", get_last_meeting_s(true), "The same for archives."),
        ("attachment_bytes", status.attachments.used_bytes, "Attachments, as the budget counts them."),
        ("unarchived_attachments", status.attachments.unarchived_count, "Own attachments that no archive stores."),
        ("missing_attachments", status.attachments.missing_count, "Attachments that it must have and lacks."),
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
        ("redials_total", totals.redial_count, "Sessions moved from a silent connection to a new one."),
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
    devices.map(|devices| register_device_metrics(&registry, devices, status.now_s)).transpose()?;
    TextEncoder::new().encode_to_string(&registry.gather())
}

/// No label names a device, so the number of series does not grow with the fleet.
fn register_device_metrics(
    registry: &Registry,
    mut devices: Vec<DeviceStatus>,
    now_s: u64,
) -> prometheus::Result<()> {
    devices.retain(|device| !device.is_revoked);
    let known =
        Gauge::new("known_devices", "Devices that this archive has heard of, and that are not revoked.")?;
    known.set(devices.len() as f64);
    registry.register(Box::new(known))?;
    let register_ages = |name: &str, help: &str, times_s: Vec<u64>| {
        let counts = GaugeVec::new(Opts::new(name, help), &["older_than_seconds"])?;
        for age_s in STALE_AGES_S {
            let count = times_s.iter().filter(|&&time_s| now_s.saturating_sub(time_s) > age_s).count();
            counts.with_label_values(&[age_s.to_string()]).set(count as f64);
        }
        registry.register(Box::new(counts))
    };
    let contacts_s = devices.iter().map(|device| device.last_contact_s).collect();
    register_ages("stale_devices", "Known devices by the age of their last contact.", contacts_s)?;
    let with_boards = devices.iter().filter(|device| device.board_count.is_some_and(|count| count > 0));
    let board_times_s = with_boards.filter_map(|device| device.current_as_of_s).collect();
    register_ages("outdated_devices", "Known devices by the reported age of their boards.", board_times_s)
}
