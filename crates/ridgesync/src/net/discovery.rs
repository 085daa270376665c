//! Announcing this device and finding its fleet's other devices by multicast DNS.
//!
//! The service type holds part of the fleet's fingerprint, so other fleets are not even listed. Records
//! are only hints: the handshake decides who a peer is.

use std::net::{IpAddr, SocketAddr};

use mdns_sd::{IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};
use ridgesync_core::DeviceId;

use crate::DeviceInfo;

/// The addresses of one device that are tried.
const MAX_ADDRESS_COUNT: usize = 4;

/// How often the interfaces are listed to notice a new network, in seconds.
const INTERFACE_CHECK_INTERVAL_S: u32 = 5;

/// A change on the local network.
pub(crate) enum DiscoveryEvent {
    /// A device was found, or its addresses changed.
    Found(DeviceId, Vec<SocketAddr>),
    /// A device said goodbye, or its records expired.
    Lost(DeviceId),
}

/// A responder and browser, on a thread of its own until it is dropped.
pub(crate) struct Discovery {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
    service_name: String,
}

impl Discovery {
    /// Announces `listen_address` on the interfaces that it listens on.
    pub(crate) fn start(info: &DeviceInfo, listen_address: SocketAddr) -> mdns_sd::Result<Self> {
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
        Ok(Self { daemon, events, service_name })
    }

    /// Waits for the next event. Returns `None` if the daemon has stopped. Cancel-safe.
    pub(crate) async fn next_event(&self) -> Option<DiscoveryEvent> {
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
                ServiceEvent::ServiceRemoved(_, name) => parse_device(&name).map(DiscoveryEvent::Lost),
                _ => None,
            };
            if event.is_some() {
                return event;
            }
        }
    }
}

impl Drop for Discovery {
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
