//! What an application chooses when it starts a node.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use ridgesync_core::{DeviceId, ReplicaConfig};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

/// The TCP port of [`NodeConfig::new`].
pub const DEFAULT_PORT: u16 = 7420;

/// The async threads only move bytes, so a few serve hundreds of sessions.
const MAX_WORKER_THREAD_COUNT: usize = 4;

/// The settings of a [`Node`](crate::Node).
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// A directory made by [`enroll_device`](crate::enroll_device).
    pub data_directory: PathBuf,
    /// Where peers connect. Port 0 picks a free port.
    pub listen_address: SocketAddr,
    /// The peers to keep a live session with.
    pub peers: Vec<PeerConfig>,
    /// Whether to announce this device by multicast DNS and dial the devices found.
    pub is_discovery_enabled: bool,
    /// Whether sessions that a peer opens download relay data.
    pub relay_on_accept: bool,
    /// Whether every session downloads the fleet's archived history, also on an uplink.
    pub is_courier: bool,
    /// The most bytes of other boards' entries to carry for peers.
    pub relay_budget_bytes: u64,
    /// The most bytes of attachments. `None` is [`DEFAULT_BUDGET_BYTES`](crate::attachments::DEFAULT_BUDGET_BYTES), and no limit on an archive.
    pub attachment_budget_bytes: Option<u64>,
    /// The bytes per UTC day on all uplinks, in both directions, after which they download no relay data.
    pub uplink_quota_bytes: Option<u64>,
    /// How long archived entries of other boards are kept, in seconds.
    pub retention_s: u64,
    /// From this many transactions on, a catch-up may arrive as a state transfer: in fewer bytes, but
    /// as a change that replaces boards and lists no transaction ids. `None` downloads each transaction.
    pub min_coalesced_count: Option<u32>,
    /// Experimental: see [`Tuning::uses_epochs`](ridgesync_core::Tuning::uses_epochs).
    #[doc(hidden)]
    pub uses_epochs: bool,
    /// Seconds added to the wall clock.
    pub clock_offset_s: i64,
    /// A handshake that takes this long, or a session that receives nothing for this long, is ended.
    /// Peers send keep-alives, and the default outlasts them plus a 70 s satellite stall. The protocol itself ends a
    /// session after 100 s of silence, so a longer timeout applies only to handshakes. An idle uplink has fewer
    /// keep-alives, and always times out after 130 s.
    pub silence_timeout: Duration,
}

impl NodeConfig {
    /// The defaults: every IPv4 interface on [`DEFAULT_PORT`], with discovery and relaying on.
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        let replica_defaults = ReplicaConfig::new(DeviceId(0), false, 0);
        Self {
            data_directory: data_directory.into(),
            listen_address: (Ipv4Addr::UNSPECIFIED, DEFAULT_PORT).into(),
            peers: Vec::new(),
            is_discovery_enabled: true,
            relay_on_accept: true,
            is_courier: false,
            relay_budget_bytes: replica_defaults.relay_budget_bytes,
            attachment_budget_bytes: None,
            uplink_quota_bytes: None,
            retention_s: replica_defaults.retention_s,
            min_coalesced_count: replica_defaults.min_coalesced_count,
            uses_epochs: replica_defaults.tuning.uses_epochs,
            clock_offset_s: 0,
            silence_timeout: Duration::from_secs(110),
        }
    }
}

/// A peer that the node dials, and dials again whenever the session ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    /// `HOST:PORT`. The host is resolved at each attempt.
    pub address: String,
    /// Whether to download relay data, beyond what this device's boards need.
    #[serde(default = "get_default_relay")]
    pub relay: bool,
    /// Whether the link is an uplink whatever its rate. An uplink carries only the archived history that this device
    /// and its neighborhood need.
    #[serde(default)]
    pub metered: bool,
    /// Whether the link is local whatever its rate and round trip, unless either side declares it metered.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub local: bool,
    /// Whether relay data includes the fleet's whole archived history also on an uplink.
    #[serde(default)]
    pub courier: bool,
}

impl PeerConfig {
    /// A peer from which relay data is downloaded too.
    pub fn new(address: impl Into<String>) -> Self {
        Self { address: address.into(), relay: true, metered: false, local: false, courier: false }
    }

    /// Checks that `address` has the form `HOST:PORT`.
    pub fn validate(&self) -> crate::Result<()> {
        crate::net::validate_address(&self.address)
    }
}

/// The options of one meeting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncOptions {
    /// Whether to download relay data, beyond what this device's boards need.
    pub relay: bool,
    /// Whether to download the names of other boards even without `relay`.
    pub names: bool,
    /// Whether attachments and their requests travel, in either direction.
    pub attachments: bool,
    /// Whether the session stays open after the meeting is complete, until the link drops.
    pub live: bool,
    /// Whether the link is an uplink whatever its rate. An uplink carries only the archived history that this device
    /// and its neighborhood need.
    pub metered: bool,
    /// Whether the link is local whatever its rate and round trip, unless either side declares it metered.
    pub local: bool,
    /// Whether relay data includes the fleet's whole archived history also on an uplink.
    pub courier: bool,
    /// Whether a tablet keeps the joined boards while they are closed. By default it keeps those that it lists as closed
    /// at the join, or that arrive closed.
    pub keep_closed: Option<bool>,
}

impl Default for SyncOptions {
    /// One meeting that relays.
    fn default() -> Self {
        Self {
            relay: true,
            names: false,
            attachments: true,
            live: false,
            metered: false,
            local: false,
            courier: false,
            keep_closed: None,
        }
    }
}

/// Builds a runtime with at most four worker threads, or `TOKIO_WORKER_THREADS` if that is set.
pub fn build_runtime() -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    if std::env::var_os("TOKIO_WORKER_THREADS").is_none() {
        builder.worker_threads(get_core_count().min(MAX_WORKER_THREAD_COUNT));
    }
    builder.enable_all().build()
}

pub(crate) fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

fn get_default_relay() -> bool {
    true
}
