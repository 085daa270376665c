//! What the devices of one shard share during a run.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use ridgesync::SyncReport;
use ridgesync::http::types::SyncRequest;

use super::board_ids::BoardIds;
use super::clock::Clock;
use super::contacts::Contact;
use super::failures::Failures;
use super::plan::Plan;
use super::session_log::SessionLog;
use super::shards::Shards;
use super::signals::Signals;
use super::work_directory::Directories;
use super::{LinkConditions, Proxy, RunArguments};
use crate::history::{Catalog, HistoryWriter};
use crate::progress::Progress;
use crate::scenario::Scenario;

pub(super) struct Fleet {
    pub arguments: RunArguments,
    pub scenario: Scenario,
    /// By device: whether it is a gateway or a courier, which starts without boards.
    pub is_relay: Vec<bool>,
    pub plan: Plan,
    pub shards: Shards,
    pub signals: Arc<Signals>,
    pub failures: Arc<Failures>,
    pub progress: Progress,
    pub catalog: Arc<Catalog>,
    pub history: Mutex<HistoryWriter>,
    pub session_log: SessionLog,
    pub boards: BoardIds,
    pub executable: PathBuf,
    pub directories: Directories,
    /// The Unix time of scenario time 0.
    pub start_wall_s: u64,
    /// Without a start time it is set once all nodes are running.
    pub clock: OnceLock<Clock>,
    /// By device: the port on which it listened last, if it runs on this shard.
    pub listen_ports: Vec<AtomicU16>,
}

impl Fleet {
    /// Starts a proxy towards the acceptor of `contact`.
    pub fn start_proxy(&self, contact: &Contact, conditions: LinkConditions) -> Result<Proxy> {
        let acceptor = contact.devices[1];
        let own_ip = self.shards.get_bind_address().map(|address| address.ip()).filter(IpAddr::is_loopback);
        let port = self.listen_ports[acceptor].load(Ordering::SeqCst);
        let local_address = SocketAddr::new(own_ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), port);
        let target = self.shards.find_remote_device(acceptor).unwrap_or(local_address);
        let conditions = LinkConditions { address_index: 1 + contact.medium as u32, ..conditions };
        Proxy::start(target, conditions).with_context(|| format!("cannot start a proxy towards {target}"))
    }

    /// The request with which the dialer of `contact` opens a session through `proxy`.
    pub fn create_sync_request(&self, contact: &Contact, proxy: &Proxy) -> SyncRequest {
        SyncRequest {
            address: proxy.address().to_string(),
            metered: self.scenario.links[contact.link].metered,
            relay: Some(!self.scenario.links[contact.link].no_relay),
            courier: self.scenario.devices[contact.devices[0]].courier,
            ..SyncRequest::default()
        }
    }

    pub fn get_clock(&self) -> &Clock {
        self.clock.get_or_init(|| Clock::new(0.0))
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.arguments.timeout_s.into())
    }
}

/// When a session made its dialer's own boards current.
pub(super) fn find_current_point(report: &SyncReport) -> Option<(Duration, u64)> {
    report.current_after_ms.map(Duration::from_millis).zip(report.current_after_bytes)
}
