//! What a node reports about itself and its sessions. These types are also the HTTP API's JSON.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ridgesync_core::{DeviceId, ReplicaStatus};
use serde::{Deserialize, Serialize};

use crate::links::LinkUsage;
use crate::{DeviceInfo, PeerConfig};

/// The state of a node.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct NodeStatus {
    /// The device.
    #[serde(flatten)]
    pub info: DeviceInfo,
    /// Whether a peer has refused this device as revoked. It still reads and writes, but its edits no longer spread.
    #[serde(default)]
    pub is_revoked: bool,
    /// Its boards, held-back transactions, relay data and peers.
    #[serde(flatten)]
    #[schema(value_type = crate::schemas::ReplicaStatus)]
    pub replica: ReplicaStatus,
    /// On an archive, the oldest last meeting with another archive to which it has no responsive session. It can lack what
    /// that one has received since.
    pub archive_disconnected_since_s: Option<u64>,
    /// Where peers connect.
    #[schema(value_type = String)]
    pub listen_address: SocketAddr,
    /// Why peers cannot connect there at present. The node keeps trying to bind the address.
    pub listen_error: Option<String>,
    /// What a peer can dial: `listen_address`, or each interface's address if that is unspecified.
    #[schema(value_type = Vec<String>)]
    pub peer_addresses: Vec<SocketAddr>,
    /// The node's wall clock, in Unix seconds.
    pub now_s: u64,
    /// Seconds since the node started.
    pub uptime_s: u64,
    /// Seconds added to the wall clock.
    pub clock_offset_s: i64,
    /// The open sessions, oldest first.
    pub sessions: Vec<SessionStatus>,
    /// The peers that the node keeps dialing.
    pub live_peers: Vec<PeerConfig>,
    /// The live peers whose last attempt failed.
    pub peer_failures: Vec<PeerFailure>,
    /// Why the node started without its saved peers. The next saved change clears it.
    pub saved_peers_error: Option<String>,
    /// The bytes of each link since midnight UTC.
    pub links: Vec<LinkUsage>,
    /// The daily bytes on all uplinks after which they download no relay data.
    pub uplink_quota_bytes: Option<u64>,
    /// The names of the devices that this one has met, and of the possible authors of lost moves, by index.
    #[schema(value_type = BTreeMap<String, String>)]
    pub device_names: BTreeMap<DeviceId, String>,
    /// The attachments.
    #[serde(default)]
    pub attachments: crate::attachments::AttachmentUsage,
    /// What uses the disk.
    pub disk: DiskUsage,
    /// Present on an archive with [`NodeConfig::uses_epochs`](crate::NodeConfig::uses_epochs).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore, value_type = Option<Object>)]
    pub epochs: Option<crate::epochs::EpochStatus>,
    /// Counts since the node started.
    pub totals: Totals,
}

/// What an archive knows of another device. `null` means unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DeviceStatus {
    /// Its index in the register.
    #[schema(value_type = u32)]
    pub device: DeviceId,
    /// Its name, or `#INDEX` until that has arrived.
    pub name: String,
    /// Whether the fleet authority has revoked it.
    pub is_revoked: bool,
    /// The release that it runs.
    pub release: Option<String>,
    /// When it last met this archive or a relay, in Unix seconds. 0 if the recorded time is ahead of the clock.
    pub last_contact_s: u64,
    /// The names of the relays that brought that news, from the device outward. Empty for a direct contact.
    pub path: Vec<String>,
    /// The Unix time up to which its boards had everything that an archive had.
    pub current_as_of_s: Option<u64>,
    /// Its active boards.
    pub board_count: Option<u64>,
}

/// The names of the devices that have reported storing a board of a transaction. Each list is ascending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TransactionHolders {
    /// Those that are known to show it.
    pub shown: Vec<String>,
    /// The others, which may show it or not.
    pub unconfirmed: Vec<String>,
    /// The indexes of the devices in `shown`, in the same order, since names need not be unique.
    #[serde(default)]
    #[schema(value_type = Vec<u32>)]
    pub shown_devices: Vec<DeviceId>,
    /// The same for `unconfirmed`.
    #[serde(default)]
    #[schema(value_type = Vec<u32>)]
    pub unconfirmed_devices: Vec<DeviceId>,
    /// Where its tasks are now. The holders of those boards are listed too.
    pub tasks: Vec<TaskLocation>,
    /// `false` if devices may report to another archive, or this one lacks transactions. More devices can then be holders.
    pub is_complete: bool,
}

/// The board that has a task now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TaskLocation {
    /// The task's id there.
    pub item: String,
    /// The board.
    #[schema(value_type = String)]
    pub board: ridgesync_core::BoardId,
}

/// Why a live peer has no session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct PeerFailure {
    /// The configured `HOST:PORT`.
    pub address: String,
    /// `peer_unreachable`, `peer_rejected`, or `session_failed` if a session began and did not complete.
    pub code: String,
    /// The latest error.
    pub message: String,
    /// The first of the consecutive failures, in Unix seconds.
    pub since_s: u64,
}

/// What this device still waits for after a meeting.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct WaitingCounts {
    /// Transactions on active boards that are received and not yet shown.
    pub held_back_count: u64,
    /// Boards whose data has not arrived.
    pub joining_board_count: u64,
    /// Whether the active boards wait for snapshots, since peers no longer serve the missing history.
    pub needs_snapshots: bool,
    /// Transactions of this device that no archive is known to store.
    pub unarchived_count: u64,
    /// Alerts of this device that no archive is known to store.
    pub unarchived_alert_count: u64,
    /// Acknowledgements of this device that no archive is known to store.
    pub unarchived_acknowledgement_count: u64,
    /// Transactions of other devices that are stored here, and that no archive is known to store.
    pub undelivered_count: u64,
    /// Attachments of this device that no archive is known to store.
    #[serde(default)]
    pub unarchived_attachment_count: u64,
    /// Attachments of other devices that are stored here, and that no archive is known to store.
    #[serde(default)]
    pub undelivered_attachment_count: u64,
    /// Attachments that this device's clients have requested.
    #[serde(default)]
    pub requested_attachment_count: u64,
    /// Attachments that this device must have and lacks.
    #[serde(default)]
    pub missing_attachment_count: u64,
    /// The Unix time up to which the active boards have everything that an archive had.
    pub current_as_of_s: Option<u64>,
}

/// The space that the data directory takes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DiskUsage {
    /// All files. The other sizes add up to it.
    pub total_bytes: u64,
    /// Transactions: this device's, its boards' and relay data.
    pub log_bytes: u64,
    /// The items of the active boards at the last save point.
    pub board_bytes: u64,
    /// Metadata, the write-ahead log, the reserve, the mirror and any quarantined store.
    pub other_bytes: u64,
    /// Free pages in the database, which later writes reuse.
    pub reclaimable_bytes: u64,
    /// Whether the disk is so full that relay data is refused.
    pub is_full: bool,
    /// Why the write-ahead log cannot be copied to the database. It keeps the data, and grows meanwhile.
    pub checkpoint_error: Option<String>,
}

/// Counts since the node started, open sessions included.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Totals {
    /// Local commits acknowledged.
    pub commit_count: u64,
    /// Synced writes of the store. Concurrent commits share one.
    pub flush_count: u64,
    /// Sessions that passed the handshake.
    pub session_count: u64,
    /// Times that a session moved from a silent connection to a new one.
    #[serde(default)]
    pub redial_count: u64,
    /// Incoming connections that failed the handshake or exceeded a limit.
    pub rejected_connection_count: u64,
    /// TCP payload bytes of sessions, TLS included.
    pub bytes_sent: u64,
    /// TCP payload bytes of sessions, TLS included.
    pub bytes_received: u64,
    /// Transactions sent to peers.
    pub entries_sent: u64,
    /// Transactions received from peers.
    pub entries_received: u64,
    /// The part of `bytes_sent` that encodes operations.
    pub operation_bytes_sent: u64,
    /// Times that damaged data was found on the disk.
    pub damage_count: u64,
    /// How often sessions took each named path of the protocol.
    pub path_counts: BTreeMap<String, u64>,
}

/// Why a session exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SessionKind {
    /// The application asked for a meeting.
    Sync,
    /// The peer is one of the live peers.
    Peer,
    /// The peer was found on the local network.
    Discovered,
    /// The peer dialed.
    Accepted,
}

/// One open session.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SessionStatus {
    /// The other device.
    #[schema(value_type = u32)]
    pub peer: DeviceId,
    /// The name in its certificate.
    pub peer_name: String,
    /// Whether it stores every board.
    pub is_peer_archive: bool,
    /// The other end of the TCP connection.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// Why the session exists.
    pub kind: SessionKind,
    /// Whether this device downloads relay data.
    pub relay: bool,
    /// Whether the link is metered, or measured as slow. Between an archive and a tablet it starts as `true`.
    pub is_uplink: bool,
    /// Milliseconds since dialing or accepting.
    pub duration_ms: u64,
    /// As measured in the handshake.
    pub round_trip_ms: u64,
    /// TCP payload bytes, TLS included.
    pub bytes_sent: u64,
    /// TCP payload bytes, TLS included.
    pub bytes_received: u64,
    /// Whether nothing has arrived for 50 s, although the peer sends keep-alives. The link may be down.
    #[serde(default)]
    pub is_silent: bool,
    /// Whether this device's boards have caught up with the peer. It is `false` while `is_silent`, and while a later backlog arrives.
    pub is_current: bool,
    /// Whether each side has received all that it requests of what the other had at the start.
    pub is_complete: bool,
    /// Transactions sent.
    pub entries_sent: u64,
    /// Transactions received.
    pub entries_received: u64,
    /// Transactions that the peer has announced so far.
    pub expected_entries: u64,
    /// The part of `bytes_sent` that encodes operations.
    pub operation_bytes_sent: u64,
}

/// The outcome of a meeting. What it received is durable, also if it is not complete.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SyncReport {
    /// Whether each side has received all that it requests of what the other had at the start.
    pub complete: bool,
    /// TCP payload bytes, TLS included.
    pub bytes_sent: u64,
    /// TCP payload bytes, TLS included.
    pub bytes_received: u64,
    /// The other device.
    #[schema(value_type = u32)]
    pub peer: DeviceId,
    /// The name in its certificate.
    pub peer_name: String,
    /// Transactions sent.
    pub entries_sent: u64,
    /// Transactions received.
    pub entries_received: u64,
    /// The part of `bytes_sent` that encodes operations.
    pub operation_bytes_sent: u64,
    /// Milliseconds since dialing.
    pub duration_ms: u64,
    /// Milliseconds from dialing until this device's boards had caught up, if they did.
    pub current_after_ms: Option<u64>,
    /// The bytes in both directions at that moment.
    pub current_after_bytes: Option<u64>,
    /// Why the meeting is not complete.
    pub error: Option<String>,
    /// What this device still waits for, also after a complete meeting.
    #[serde(flatten)]
    pub waiting: WaitingCounts,
}
