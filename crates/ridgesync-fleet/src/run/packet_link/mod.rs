//! A link below TCP: the kernel's own TCP runs over a TUN device whose packets are queued, delayed and lost.
//!
//! Dialers and targets are in one network namespace. The link translates addresses like a satellite modem, so that
//! the kernel routes both directions through the device.

mod emulator;
mod packet;
mod system;

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::io::unix::AsyncFd;
use tokio::task::JoinHandle;

pub(crate) use emulator::{PacketConditions, PacketCounts};
pub(crate) use system::{enter_network_namespace, read_congestion_control};

use super::proxy::RUNTIME;
use emulator::Emulator;

/// The address on which the targets of all links listen.
pub(crate) const TARGET_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const MAX_PACKET_LENGTH: usize = 1500;
/// The share of a full packet that is payload, after 52 bytes of IP and TCP headers with timestamps.
pub(crate) const PAYLOAD_SHARE: f64 = (MAX_PACKET_LENGTH - 52) as f64 / MAX_PACKET_LENGTH as f64;
const MAX_SUBNET_INDEX: u32 = 0xffff;

/// The addresses of one link, within 10.0.0.0/8.
#[derive(Clone, Copy, Debug)]
struct Subnet(u32);

impl Subnet {
    fn get_address(self, host: u8) -> Ipv4Addr {
        Ipv4Addr::from_bits(10 << 24 | self.0 << 8 | u32::from(host))
    }

    /// The device's address, and so the source of the dialers' packets.
    fn get_dialer_address(self) -> Ipv4Addr {
        self.get_address(1)
    }

    /// The address that stands for [`TARGET_ADDRESS`] on the dialers' side.
    fn get_dialed_address(self) -> Ipv4Addr {
        self.get_address(2)
    }

    /// The address that the targets see after `change_count` changes of address.
    fn get_public_address(self, change_count: u8) -> Ipv4Addr {
        self.get_address(128 + change_count % 64)
    }
}

/// One link with any number of connections. Dropping it removes the device.
pub(crate) struct PacketLink {
    subnet: Subnet,
    emulator: Arc<Mutex<Emulator>>,
    task: JoinHandle<()>,
}

impl PacketLink {
    /// Creates a link for each of `conditions`. The process must have called [`enter_network_namespace`].
    pub fn create_all(
        conditions: &[PacketConditions],
        congestion_control: Option<&str>,
    ) -> Result<Vec<Self>> {
        // No subnet is used twice, because the kernel remembers the round trip and window of each address.
        static NEXT_SUBNET_INDEX: AtomicU32 = AtomicU32::new(1);
        let _context = RUNTIME.enter();
        let (mut links, mut commands) = (Vec::new(), String::new());
        for &conditions in conditions {
            let index = NEXT_SUBNET_INDEX.fetch_add(1, Ordering::Relaxed);
            ensure!(index <= MAX_SUBNET_INDEX, "link count {index} exceeds the limit {MAX_SUBNET_INDEX}");
            let (subnet, name) = (Subnet(index), format!("uplink{index}"));
            let device = system::create_tun_device(&name)?;
            // SAFETY: a `File` owns its descriptor, and keeps it open and unchanged until it is dropped.
            let device = unsafe { AsyncFd::register(device) }?;
            let (network, address) = (subnet.get_address(0), subnet.get_dialer_address());
            let route_options = congestion_control.map(|name| format!("congctl {name}")).unwrap_or_default();
            commands += &format!(
                "link set {name} mtu {MAX_PACKET_LENGTH} up\naddress add {address}/32 dev {name}\n\
                 route add {network}/24 dev {name} src {address} {route_options}\n"
            );
            let emulator = Arc::new(Mutex::new(Emulator::new(subnet, conditions)));
            let task = tokio::spawn(forward_packets(device, emulator.clone()));
            links.push(Self { subnet, emulator, task });
        }
        system::run_ip_commands(&commands)?;
        Ok(links)
    }

    /// The address to dial in place of `port` on [`TARGET_ADDRESS`].
    pub fn get_address(&self, port: u16) -> SocketAddr {
        (self.subnet.get_dialed_address(), port).into()
    }

    /// What the link has carried to and from the target on `port`.
    pub fn get_counts(&self, port: u16) -> PacketCounts {
        self.emulator.lock().get_counts(port)
    }

    /// The longest time by which a packet was delivered late, for lack of CPU time.
    pub fn get_max_lateness(&self) -> Duration {
        self.emulator.lock().max_lateness()
    }

    /// Loses every packet for `duration`.
    pub fn stall(&self, duration: Duration) {
        self.emulator.lock().stall_until(Instant::now() + duration);
    }

    /// Gives later connections another address. The open ones lose every packet, and neither side is told.
    pub fn change_address(&self) {
        self.emulator.lock().change_address();
    }
}

impl Drop for PacketLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn forward_packets(device: AsyncFd<File>, emulator: Arc<Mutex<Emulator>>) {
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        let arrival = emulator.lock().get_next_arrival();
        tokio::select! {
            ready = device.readable() => {
                let Ok(mut ready) = ready else { return };
                while let Ok(Ok(length)) = ready.try_io(|device| device.get_ref().read(&mut buffer)) {
                    emulator.lock().send_packet(&buffer[..length], Instant::now());
                }
            }
            () = tokio::time::sleep_until(arrival.unwrap_or_else(Instant::now).into()), if arrival.is_some() => {}
        }
        let packets = emulator.lock().take_arrived_packets(Instant::now());
        for packet in packets {
            // A packet that the kernel refuses is lost, and TCP sends it again.
            let _ = device.get_ref().write(&packet);
        }
    }
}
