//! The satellite links between the crews and the archives, through proxies or as packet links.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::super::testbed::Testbed;
use super::options::ShiftChangeOptions;
use crate::run::packet_link::{PAYLOAD_SHARE, PacketConditions, PacketLink, read_congestion_control};
use crate::run::{LinkConditions, Proxy, Rate};

/// Round trips before the first byte of a response: the TLS handshake and the request. A proxy does not delay TCP's own.
const PROXY_ROUND_TRIP_COUNT: f64 = 2.0;
const PACKET_ROUND_TRIP_COUNT: f64 = 3.0;

/// The bytes of the TCP streams, TLS included.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct Traffic {
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
    /// On a packet link: both directions with headers, acknowledgements and retransmissions.
    pub packet_bytes: u64,
}

impl Traffic {
    pub fn count_bytes(&self) -> u64 {
        self.uploaded_bytes + self.downloaded_bytes
    }
}

/// One crew's link to all archives.
pub(super) enum Link {
    /// One for each archive. They share a rate.
    Proxies(Vec<Proxy>),
    /// With the port of each archive.
    Packets(PacketLink, Vec<u16>),
}

impl Link {
    pub fn create_all(
        testbed: &Testbed,
        options: &ShiftChangeOptions,
        link_count: usize,
        archive_addresses: &[SocketAddr],
    ) -> Result<Vec<Self>> {
        if options.uses_packet_links() {
            let conditions = Vec::from_iter((0..link_count).map(|index| PacketConditions {
                bytes_per_s: options.link_bytes_per_s,
                round_trip: options.get_round_trip(index),
                loss_probability: options.get_loss_probability(),
                seed: options.link_seed.rotate_left(32) ^ index as u64,
            }));
            let ports = Vec::from_iter(archive_addresses.iter().map(SocketAddr::port));
            let links = PacketLink::create_all(&conditions, options.congestion_control.as_deref())?;
            return Ok(links.into_iter().map(|link| Self::Packets(link, ports.clone())).collect());
        }
        let create_link = |index| {
            let conditions = testbed.create_slow_link(index, options.get_round_trip(index));
            let rate = conditions.rate.as_ref().map(|_| Rate::new(options.link_bytes_per_s));
            let conditions = LinkConditions { rate, ..conditions };
            let proxies = archive_addresses.iter().map(|&address| Proxy::start(address, conditions.clone()));
            Ok(Self::Proxies(proxies.collect::<Result<_, _>>()?))
        };
        (0..link_count).map(create_link).collect()
    }

    /// The addresses that the tablets dial, by archive.
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        match self {
            Self::Proxies(proxies) => proxies.iter().map(Proxy::address).collect(),
            Self::Packets(link, ports) => ports.iter().map(|&port| link.get_address(port)).collect(),
        }
    }

    /// The traffic so far, by archive.
    pub fn list_traffic(&self) -> Vec<Traffic> {
        match self {
            Self::Proxies(proxies) => Vec::from_iter(proxies.iter().map(|proxy| {
                let uploaded_bytes = proxy.uploaded_byte_count();
                Traffic {
                    uploaded_bytes,
                    downloaded_bytes: proxy.byte_count() - uploaded_bytes,
                    packet_bytes: 0,
                }
            })),
            Self::Packets(link, ports) => Vec::from_iter(ports.iter().map(|&port| {
                let counts = link.get_counts(port);
                let [uploaded_bytes, downloaded_bytes] = counts.stream_bytes;
                Traffic { uploaded_bytes, downloaded_bytes, packet_bytes: counts.packet_bytes.iter().sum() }
            })),
        }
    }

    /// The traffic so far with all archives.
    pub fn sum_traffic(&self) -> Traffic {
        self.list_traffic().iter().fold(Traffic::default(), |sum, traffic| Traffic {
            uploaded_bytes: sum.uploaded_bytes + traffic.uploaded_bytes,
            downloaded_bytes: sum.downloaded_bytes + traffic.downloaded_bytes,
            packet_bytes: sum.packet_bytes + traffic.packet_bytes,
        })
    }

    pub fn as_packet_link(&self) -> Option<&PacketLink> {
        if let Self::Packets(link, _) = self { Some(link) } else { None }
    }
}

/// The least seconds in which the link with `index` can connect and carry `traffic`.
pub(super) fn compute_link_time_s(options: &ShiftChangeOptions, index: usize, traffic: Traffic) -> f64 {
    let (bytes_per_s, round_trip_s) =
        (options.link_bytes_per_s as f64, options.get_round_trip(index).as_secs_f64());
    if !options.uses_packet_links() {
        return traffic.count_bytes() as f64 / bytes_per_s + PROXY_ROUND_TRIP_COUNT * round_trip_s;
    }
    let payload_bytes_per_s = bytes_per_s * PAYLOAD_SHARE * (1.0 - options.get_loss_probability());
    traffic.uploaded_bytes.max(traffic.downloaded_bytes) as f64 / payload_bytes_per_s
        + PACKET_ROUND_TRIP_COUNT * round_trip_s
}

pub(super) fn describe_links(testbed: &Testbed, options: &ShiftChangeOptions) -> Result<String> {
    let round_trips = Vec::from_iter(options.round_trips_ms.iter().map(u64::to_string)).join(" and ");
    let bytes_per_s = options.link_bytes_per_s;
    Ok(if options.uses_packet_links() {
        let congestion_control =
            options.congestion_control.clone().map_or_else(read_congestion_control, Ok)?;
        let loss_percent = options.loss_percent.unwrap_or(0.0);
        format!("{bytes_per_s} B/s each way, {round_trips} ms, {loss_percent}% loss, {congestion_control}")
    } else if testbed.is_unshaped() {
        "unlimited rate".into()
    } else {
        format!("{bytes_per_s} B/s for both directions, {round_trips} ms")
    })
}

/// The longest time by which one of the packet links among `links` was late.
pub(super) fn find_max_lateness(links: &[Link]) -> Option<Duration> {
    links.iter().filter_map(Link::as_packet_link).map(PacketLink::get_max_lateness).max()
}
