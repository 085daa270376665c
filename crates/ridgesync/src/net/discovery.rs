//! Announcing this device and finding its fleet's other devices by multicast DNS.
//!
//! The service type holds part of the fleet's fingerprint, so other fleets are not even listed. Records
//! are only hints: the handshake decides who a peer is.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use mdns_sd::{IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};
use ridgesync_core::DeviceId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::DeviceInfo;

/// The addresses of one device that are tried.
const MAX_ADDRESS_COUNT: usize = 4;

/// How often the interfaces are listed to notice a new network, in seconds.
const INTERFACE_CHECK_INTERVAL_S: u32 = 5;

/// A browse queries after 0, 1, 3, 7 and so on seconds, up to once an hour. Starting it again at this interval keeps
/// the gaps under a minute, so that a device which was out of range is found even if no address has changed.
const BROWSE_INTERVAL: Duration = Duration::from_secs(120);

/// A new browse replays two events per cached device into a channel of 1,000, and a full channel ends it. Among more
/// devices the browse therefore continues, and the responses to their queries announce those that return.
const MAX_REPLAYED_DEVICE_COUNT: usize = 400;

/// The wait before a daemon that failed is started again.
const RESTART_DELAY: Duration = Duration::from_secs(10);

/// The old daemon's goodbye must precede the new one's announcement.
const GOODBYE_DELAY: Duration = Duration::from_secs(1);

/// A change on the local network.
pub(crate) enum DiscoveryEvent {
    /// A device was found, or its addresses changed.
    Found(DeviceId, Vec<SocketAddr>),
    /// A device said goodbye, or its records expired.
    Lost(DeviceId),
}

/// Keeps a daemon running and browsing, until it is dropped.
pub(crate) struct Discovery {
    info: DeviceInfo,
    listen_address: SocketAddr,
    /// Changes when the system has invalidated the listening socket, and so probably the daemon's sockets too.
    listen_error: watch::Receiver<Option<String>>,
    daemon: Option<Daemon>,
    has_failed: bool,
    refresh_time: Instant,
}

/// A responder and browser, on a thread of its own until it is dropped.
struct Daemon {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
    service_type: String,
    service_name: String,
    /// The instance names in the daemon's cache.
    cached_names: BTreeSet<String>,
    has_reported_full_cache: bool,
}

impl Discovery {
    /// Announces `listen_address` on the interfaces that it listens on.
    pub(crate) fn start(
        info: DeviceInfo,
        listen_address: SocketAddr,
        listen_error: watch::Receiver<Option<String>>,
    ) -> Self {
        Self {
            info,
            listen_address,
            listen_error,
            daemon: None,
            has_failed: false,
            refresh_time: Instant::now(),
        }
    }

    /// Waits for the next event. Cancel-safe.
    pub(crate) async fn wait_for_event(&mut self) -> DiscoveryEvent {
        loop {
            let is_running = self.daemon.is_some();
            let receive_event = async { self.daemon.as_mut()?.receive_event().await };
            tokio::select! {
                event = receive_event, if is_running => match event {
                    Some(event) => return event,
                    None => {
                        tracing::warn!("discovery has stopped; restarting it in {RESTART_DELAY:?}");
                        self.stop_daemon(RESTART_DELAY);
                    }
                },
                Ok(()) = self.listen_error.changed() => self.restart_daemon(),
                () = sleep_until(self.refresh_time) => self.refresh_daemon(),
            }
        }
    }

    /// Replaces the daemon and its sockets. A further call does not postpone the new one's start.
    pub(crate) fn restart_daemon(&mut self) {
        if self.daemon.is_some() || self.refresh_time > Instant::now() + GOODBYE_DELAY {
            self.stop_daemon(GOODBYE_DELAY);
        }
    }

    fn stop_daemon(&mut self, restart_delay: Duration) {
        (self.daemon, self.refresh_time) = (None, Instant::now() + restart_delay);
    }

    fn refresh_daemon(&mut self) {
        let result = match self.daemon.take() {
            Some(daemon) => daemon.restart_browse(),
            None => Daemon::start(&self.info, self.listen_address),
        };
        let had_failed = std::mem::replace(&mut self.has_failed, result.is_err());
        match result {
            Ok(daemon) => (self.daemon, self.refresh_time) = (Some(daemon), Instant::now() + BROWSE_INTERVAL),
            Err(error) => {
                if !had_failed {
                    tracing::warn!(%error, "cannot start discovery; retrying every {RESTART_DELAY:?}");
                }
                self.stop_daemon(RESTART_DELAY);
            }
        }
    }
}

impl Daemon {
    fn start(info: &DeviceInfo, listen_address: SocketAddr) -> mdns_sd::Result<Self> {
        // A service name has at most 15 characters.
        let service_type = format!("_rs-{}._tcp.local.", &info.fleet[..12]);
        let instance_name = info.device.0.to_string();
        let host_name = format!("rs-{}-{instance_name}.local.", info.fleet);
        let mut service =
            ServiceInfo::new(&service_type, &instance_name, &host_name, (), listen_address.port(), None)?
                .enable_addr_auto();
        // Names are unique by construction.
        service.set_requires_probe(false);
        let service_name = service.get_fullname().to_owned();

        let daemon = ServiceDaemon::new()?;
        let start_daemon = || {
            daemon.set_ip_check_interval(INTERFACE_CHECK_INTERVAL_S)?;
            select_interfaces(&daemon, listen_address.ip())?;
            daemon.register(service)?;
            daemon.browse(&service_type)
        };
        let events = start_daemon().inspect_err(|_| drop(daemon.shutdown()))?;
        Ok(Self {
            daemon,
            events,
            service_type,
            service_name,
            cached_names: BTreeSet::new(),
            has_reported_full_cache: false,
        })
    }

    /// Replaces the browse. The daemon keeps its cache, and reports the devices in it again.
    fn restart_browse(mut self) -> mdns_sd::Result<Self> {
        if self.cached_names.len() <= MAX_REPLAYED_DEVICE_COUNT {
            self.events = self.daemon.browse(&self.service_type)?;
        }
        Ok(self)
    }

    /// Waits for the next event. Returns `None` if the daemon has stopped, or has ended the browse because its
    /// channel was full. Cancel-safe.
    async fn receive_event(&mut self) -> Option<DiscoveryEvent> {
        loop {
            let event = match self.events.recv_async().await.ok()? {
                ServiceEvent::ServiceResolved(service) => {
                    let ips = service.addresses.iter().map(|address| address.to_ip_addr());
                    // A link-local IPv6 address cannot be dialed without its interface.
                    let ips = ips.filter(|ip| !matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local()));
                    let mut addresses: Vec<_> = ips.map(|ip| SocketAddr::new(ip, service.port)).collect();
                    addresses.sort_unstable();
                    addresses.truncate(MAX_ADDRESS_COUNT);
                    parse_device(&service.fullname).map(|device| DiscoveryEvent::Found(device, addresses))
                }
                ServiceEvent::ServiceFound(_, name) => {
                    self.cached_names.insert(name);
                    None
                }
                ServiceEvent::ServiceRemoved(_, name) => {
                    self.cached_names.remove(&name);
                    parse_device(&name).map(DiscoveryEvent::Lost)
                }
                ServiceEvent::CacheFull(_) if !std::mem::replace(&mut self.has_reported_full_cache, true) => {
                    let device_count = self.cached_names.len();
                    tracing::warn!(
                        device_count,
                        "the discovery cache is full; neighbors are chosen among these devices"
                    );
                    None
                }
                _ => None,
            };
            if event.is_some() {
                return event;
            }
        }
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.daemon.unregister(&self.service_name);
        let _ = self.daemon.shutdown();
    }
}

fn select_interfaces(daemon: &ServiceDaemon, listen_ip: IpAddr) -> mdns_sd::Result<()> {
    if !listen_ip.is_unspecified() {
        daemon.disable_interface(IfKind::All)?;
        return daemon.enable_interface(listen_ip);
    }
    if listen_ip.is_ipv4() { daemon.disable_interface(IfKind::IPv6) } else { Ok(()) }
}

fn parse_device(service_name: &str) -> Option<DeviceId> {
    Some(DeviceId(service_name.split_once('.')?.0.parse().ok()?)).filter(|&device| device <= DeviceId::MAX)
}
