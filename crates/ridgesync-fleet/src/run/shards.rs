//! Assigns devices to shards, and ports to devices.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::ops::RangeFrom;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::scenario::Device;

/// Archives get shards of their own when there are at least this many shards for each.
const MIN_SHARDS_PER_DEDICATED_ARCHIVE: usize = 2;

/// The number of tablets in a crew of a generated scenario, by default.
const CREW_LENGTH: usize = 5;

/// Where each device runs. Without hosts, all run here on free loopback ports.
#[derive(Debug)]
pub(super) struct Shards {
    hosts: Vec<SocketAddr>,
    own_index: usize,
    /// By device: its shard, and its position among that shard's devices.
    placements: Vec<(usize, usize)>,
}

impl Shards {
    /// Neighbors in `devices` share a shard, because crews are declared together and meet most often. Gateways
    /// and couriers, which `is_relay` marks, are the busiest devices, so they go to the shards in turn.
    ///
    /// Unless `is_real_time`, so do the crews. A run advances at the pace of the largest camp, whose tablets would
    /// otherwise overload a few shards while the others wait.
    pub fn new(
        devices: &[Device],
        is_relay: &[bool],
        hosts: Vec<SocketAddr>,
        own_index: usize,
        is_real_time: bool,
    ) -> Result<Self> {
        let shard_count = hosts.len().max(1);
        ensure!(
            own_index < shard_count,
            "--shard-index {own_index} is not below the host count {shard_count}"
        );
        let archive_count = devices.iter().filter(|device| device.archive).count();
        let has_room = shard_count >= archive_count * MIN_SHARDS_PER_DEDICATED_ARCHIVE;
        let dedicated_count = if has_room { archive_count } else { 0 };
        let shared_count = shard_count - dedicated_count;
        let relay_count = is_relay.iter().filter(|is_relay| **is_relay).count();
        let (mut archive_indexes, mut relay_indexes, mut other_indexes) = (0.., 0.., 0..);
        let take_index = |indexes: &mut RangeFrom<usize>| indexes.next().expect("the range has no end");
        let (mut placements, mut device_counts) = (Vec::new(), vec![0; shard_count]);
        for (index, device) in devices.iter().enumerate() {
            let shard = if device.archive && has_room {
                take_index(&mut archive_indexes)
            } else if is_relay[index] {
                dedicated_count + take_index(&mut relay_indexes) % shared_count
            } else {
                let other_count = devices.len() - dedicated_count - relay_count;
                let other_index = take_index(&mut other_indexes);
                if is_real_time || other_count < CREW_LENGTH * shared_count {
                    dedicated_count + other_index * shared_count / other_count
                } else {
                    dedicated_count + other_index / CREW_LENGTH % shared_count
                }
            };
            placements.push((shard, device_counts[shard]));
            device_counts[shard] += 1;
        }
        for (host, device_count) in hosts.iter().zip(device_counts) {
            let has_ports =
                host.port() > 0 && usize::from(host.port()) + device_count <= usize::from(u16::MAX);
            ensure!(
                has_ports,
                "host {host} needs a port from 1 to {}",
                65_535usize.saturating_sub(device_count)
            );
        }
        Ok(Self { hosts, own_index, placements })
    }

    pub fn own_index(&self) -> usize {
        self.own_index
    }

    pub fn list_own_devices(&self) -> Vec<usize> {
        (0..self.placements.len()).filter(|&device| self.placements[device].0 == self.own_index).collect()
    }

    /// The address on which this shard receives signals, if there are hosts.
    pub fn get_bind_address(&self) -> Option<SocketAddr> {
        let host = self.hosts.get(self.own_index)?;
        Some(if host.ip().is_loopback() { *host } else { (Ipv4Addr::UNSPECIFIED, host.port()).into() })
    }

    /// The `--listen` address of one of this shard's devices.
    pub fn get_listen_address(&self, device: usize) -> SocketAddr {
        let free_port = (Ipv4Addr::LOCALHOST, 0).into();
        self.get_bind_address().map_or(free_port, |address| self.add_port_offset(address, device))
    }

    /// The signal address of the shard of `device`, unless it is this one.
    pub fn find_remote_shard(&self, device: usize) -> Option<SocketAddr> {
        let shard = self.placements[device].0;
        (shard != self.own_index).then(|| self.hosts[shard])
    }

    /// The peer address of `device`, unless it runs on this shard.
    pub fn find_remote_device(&self, device: usize) -> Option<SocketAddr> {
        self.find_remote_shard(device).map(|address| self.add_port_offset(address, device))
    }

    fn add_port_offset(&self, address: SocketAddr, device: usize) -> SocketAddr {
        (address.ip(), address.port() + 1 + self.placements[device].1 as u16).into()
    }
}

/// Reads and resolves one IPv4 `HOST:PORT` per line.
pub(super) fn read_hosts(path: &Path) -> Result<Vec<SocketAddr>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read --hosts {}", path.display()))?;
    let resolve_host = |line: &str| {
        let mut addresses =
            line.to_socket_addrs().with_context(|| format!("cannot resolve HOST:PORT {line:?}"))?;
        addresses.find(SocketAddr::is_ipv4).with_context(|| format!("host {line:?} has no IPv4 address"))
    };
    let hosts = text.split_whitespace().map(resolve_host).collect::<Result<Vec<_>>>()?;
    ensure!(!hosts.is_empty(), "--hosts {} is empty", path.display());
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One archive, four tablets and two gateways, on shards with the ports `first_port`, `first_port` + 100 and so on.
    fn create_shards(shard_count: u16, own_index: usize, first_port: u16) -> Result<Shards> {
        let create_device =
            |index| Device { name: format!("d{index}"), archive: index == 0, ..Device::default() };
        let hosts = (0..shard_count).map(|index| (Ipv4Addr::LOCALHOST, first_port + 100 * index).into());
        let is_relay: Vec<_> = (0..7).map(|index| index >= 5).collect();
        Shards::new(
            &(0..7).map(create_device).collect::<Vec<_>>(),
            &is_relay,
            hosts.collect(),
            own_index,
            false,
        )
    }

    #[test]
    fn archive_runs_alone_and_tablets_and_gateways_are_split_evenly() {
        let list_devices = |own_index| create_shards(3, own_index, 9_000).unwrap().list_own_devices();
        assert_eq!([0, 1, 2].map(list_devices), [vec![0], vec![1, 2, 5], vec![3, 4, 6]]);
        assert_eq!(create_shards(0, 0, 0).unwrap().list_own_devices(), [0, 1, 2, 3, 4, 5, 6]);
    }

    #[test]
    fn crews_go_to_the_shards_in_turn_only_in_compressed_time() {
        for (is_real_time, expected) in
            [(false, Vec::from_iter((0..5).chain(10..15))), (true, (0..10).collect())]
        {
            let hosts = vec![(Ipv4Addr::LOCALHOST, 9_000).into(); 2];
            let shards = Shards::new(&vec![Device::default(); 20], &[false; 20], hosts, 0, is_real_time);
            assert_eq!(shards.unwrap().list_own_devices(), expected);
        }
    }

    #[test]
    fn other_shards_dial_the_address_on_which_a_device_listens() {
        let (own, other) = (create_shards(3, 2, 9_000).unwrap(), create_shards(3, 0, 9_000).unwrap());
        assert_eq!(own.get_listen_address(4).port(), 9_202);
        assert_eq!(other.find_remote_device(4), Some(own.get_listen_address(4)));
        assert_eq!(own.find_remote_device(4), None);
    }

    #[test]
    fn shard_index_and_ports_must_be_in_range() {
        assert!(create_shards(3, 3, 9_000).unwrap_err().to_string().contains("--shard-index 3"));
        assert!(create_shards(1, 0, 65_533).unwrap_err().to_string().contains("from 1 to 65528"));
    }
}
