//! What the devices of one shard share during a run.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ridgesync::SyncReport;
use ridgesync_core::BoardId;

use super::contacts::Contact;
use super::failures::Failures;
use super::plan::Plan;
use super::progress::Progress;
use super::shards::Shards;
use super::signals::Signals;
use super::{LinkConditions, Proxy, RunArguments};
use crate::history::{Catalog, HistoryWriter};
use crate::scenario::Scenario;

pub(super) struct Fleet {
    pub arguments: RunArguments,
    pub scenario: Scenario,
    pub plan: Plan,
    pub shards: Shards,
    pub signals: Arc<Signals>,
    pub failures: Arc<Failures>,
    pub progress: Progress,
    pub catalog: Arc<Catalog>,
    pub history: Mutex<HistoryWriter>,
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
        let links = &self.scenario.links;
        let medium_index =
            if links[contact.link].shared { contact.link } else { links.len() + contact.meeting };
        let conditions = LinkConditions { address_index: 1 + medium_index as u32, ..conditions };
        Proxy::start(target, conditions).with_context(|| format!("cannot start a proxy towards {target}"))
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

/// Maps between the scenario's board indexes and the engine's ids.
pub(super) struct BoardIds {
    pub ids: Vec<BoardId>,
    indexes: HashMap<BoardId, usize>,
}

impl BoardIds {
    pub fn new(ids: Vec<BoardId>) -> Self {
        Self { indexes: ids.iter().copied().zip(0..).collect(), ids }
    }

    pub fn list_ids(&self, indexes: impl IntoIterator<Item = usize>) -> Vec<BoardId> {
        indexes.into_iter().map(|index| self.ids[index]).collect()
    }

    pub fn get_index(&self, id: &BoardId) -> Result<usize> {
        self.indexes.get(id).copied().with_context(|| format!("board {id} is not in the scenario"))
    }

    pub fn list_indexes<'a>(&self, ids: impl IntoIterator<Item = &'a BoardId>) -> Result<Vec<usize>> {
        ids.into_iter().map(|id| self.get_index(id)).collect()
    }
}

/// The layout of the work directory. Devices go by index, because their names are arbitrary text.
pub(super) struct Directories(pub PathBuf);

impl Directories {
    pub fn get_authority_directory(&self) -> PathBuf {
        self.0.join("fleet")
    }

    pub fn get_data_directory(&self, device: usize) -> PathBuf {
        self.0.join(format!("device-{device}"))
    }

    pub fn get_backup_directory(&self, device: usize) -> PathBuf {
        self.0.join(format!("backup-{device}"))
    }
}

/// Relates scenario time to the monotonic clock, so that setting the system clock does not disturb a run.
pub(super) struct Clock {
    origin: Instant,
    /// The scenario time at `origin`.
    origin_at: f64,
}

impl Clock {
    /// A clock that now shows the scenario time `at`.
    pub fn new(at: f64) -> Self {
        Self { origin: Instant::now(), origin_at: at }
    }

    /// The scenario time of a run in real time.
    pub fn read_time(&self) -> f64 {
        self.origin_at + self.origin.elapsed().as_secs_f64()
    }

    /// When [`Clock::read_time`] reaches `at`, or the clock's creation if that is later.
    pub fn get_instant(&self, at: f64) -> Instant {
        self.origin + Duration::from_secs_f64((at - self.origin_at).clamp(0.0, f64::from(u32::MAX)))
    }
}

pub(super) fn read_unix_time_s() -> f64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
