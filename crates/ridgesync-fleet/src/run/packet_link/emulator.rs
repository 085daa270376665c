//! The queues, losses and address translation of one link, without I/O.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::packet::Packet;
use super::{Subnet, TARGET_ADDRESS};

/// The packets that can wait for their transmission in one direction. Further ones are dropped.
const QUEUE_PACKET_COUNT: usize = 40;
/// The indexes of the directions: from the dialers, and to them.
const UPLOAD: usize = 0;
const DOWNLOAD: usize = 1;

/// What a link does to the packets of each direction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PacketConditions {
    /// It counts the IP and TCP headers.
    pub bytes_per_s: u64,
    pub round_trip: Duration,
    /// The probability that a packet is lost after its transmission.
    pub loss_probability: f64,
    /// Decides which packets are lost.
    pub seed: u64,
}

/// What a link has carried. Each array has the direction from the dialers first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PacketCounts {
    /// The TCP streams up to the last byte that has arrived, without retransmissions.
    pub stream_bytes: [u64; 2],
    /// All transmitted packets, with their headers.
    pub packet_bytes: [u64; 2],
}

pub(super) struct Emulator {
    subnet: Subnet,
    conditions: PacketConditions,
    channels: [Channel; 2],
    /// By the dialer's port and the target's: the sequence number up to which each direction has been counted.
    connections: HashMap<[u16; 2], [Option<u32>; 2]>,
    /// By the target's port.
    counts: HashMap<u16, PacketCounts>,
    address_change_count: u8,
    stall_end: Option<Instant>,
    max_lateness: Duration,
}

/// One direction.
struct Channel {
    /// The packets that wait or are in flight, each with the end of its transmission.
    packets: VecDeque<(Instant, Packet)>,
    random: ChaCha8Rng,
}

impl Emulator {
    pub fn new(subnet: Subnet, conditions: PacketConditions) -> Self {
        let channels = [UPLOAD, DOWNLOAD].map(|direction| {
            let mut random = ChaCha8Rng::seed_from_u64(conditions.seed);
            random.set_stream(direction as u64);
            Channel { packets: VecDeque::new(), random }
        });
        Self {
            subnet,
            conditions,
            channels,
            connections: HashMap::default(),
            counts: HashMap::default(),
            address_change_count: 0,
            stall_end: None,
            max_lateness: Duration::ZERO,
        }
    }

    /// Queues a packet that the kernel has routed to this link.
    pub fn send_packet(&mut self, bytes: &[u8], now: Instant) {
        let Some(packet) = Packet::parse(bytes) else { return };
        let direction = match packet.destination() {
            address if address == self.subnet.get_dialed_address() => UPLOAD,
            address if address == self.subnet.get_public_address(self.address_change_count) => DOWNLOAD,
            _ => return,
        };
        let ports = get_connection_ports(&packet, direction);
        if direction == UPLOAD && packet.is_syn() {
            self.connections.entry(ports).or_default();
        }
        let packets = &mut self.channels[direction].packets;
        let queued_count = packets.iter().rev().take_while(|(end, _)| *end > now).count();
        if queued_count >= QUEUE_PACKET_COUNT || !self.connections.contains_key(&ports) {
            return;
        }
        self.counts.entry(ports[1]).or_default().packet_bytes[direction] += packet.length() as u64;
        let start = packets.back().map_or(now, |(end, _)| now.max(*end));
        let duration = Duration::from_secs_f64(packet.length() as f64 / self.conditions.bytes_per_s as f64);
        packets.push_back((start + duration, packet));
    }

    pub fn get_next_arrival(&self) -> Option<Instant> {
        let ends = self.channels.iter().filter_map(|channel| Some(channel.packets.front()?.0));
        Some(ends.min()? + self.conditions.round_trip / 2)
    }

    /// Removes the packets that are due at `now`, and returns those that are not lost, with their new addresses.
    pub fn take_arrived_packets(&mut self, now: Instant) -> Vec<Vec<u8>> {
        let (mut arrived, delay) = (Vec::new(), self.conditions.round_trip / 2);
        for direction in [UPLOAD, DOWNLOAD] {
            while let Some((end, packet)) =
                self.channels[direction].packets.pop_front_if(|(end, _)| *end + delay <= now)
            {
                self.max_lateness = self.max_lateness.max(now - (end + delay));
                let is_lost = self.channels[direction].random.random_bool(self.conditions.loss_probability)
                    || self.stall_end.is_some_and(|stall_end| end + delay < stall_end);
                if !is_lost {
                    arrived.extend(self.deliver_packet(packet, direction));
                }
            }
        }
        arrived
    }

    pub fn stall_until(&mut self, end: Instant) {
        self.stall_end = Some(end);
    }

    pub fn change_address(&mut self) {
        self.address_change_count = self.address_change_count.wrapping_add(1);
        self.connections.clear();
    }

    pub fn get_counts(&self, port: u16) -> PacketCounts {
        self.counts.get(&port).copied().unwrap_or_default()
    }

    pub fn max_lateness(&self) -> Duration {
        self.max_lateness
    }

    /// Counts and translates `packet`. `None` if the address has changed since its connection was opened.
    fn deliver_packet(&mut self, mut packet: Packet, direction: usize) -> Option<Vec<u8>> {
        let ports = get_connection_ports(&packet, direction);
        let counted_end = &mut self.connections.get_mut(&ports)?[direction];
        // A later connection may use the same ports, with other sequence numbers.
        let counted_end = match packet.is_syn() {
            true => counted_end.insert(packet.payload_start()),
            false => counted_end.get_or_insert(packet.payload_start()),
        };
        let end = packet.payload_start().wrapping_add(packet.payload_length());
        let new_length = end.wrapping_sub(*counted_end).cast_signed();
        if packet.payload_length() > 0 && new_length > 0 {
            *counted_end = end;
            self.counts.entry(ports[1]).or_default().stream_bytes[direction] += new_length as u64;
        }
        let subnet = self.subnet;
        match direction {
            UPLOAD => {
                packet.set_addresses(subnet.get_public_address(self.address_change_count), TARGET_ADDRESS)
            }
            _ => packet.set_addresses(subnet.get_dialed_address(), subnet.get_dialer_address()),
        }
        Some(packet.into_bytes())
    }
}

/// The dialer's port and the target's.
fn get_connection_ports(packet: &Packet, direction: usize) -> [u16; 2] {
    let [source, destination] = packet.ports();
    if direction == UPLOAD { [source, destination] } else { [destination, source] }
}

#[cfg(test)]
mod tests {
    use super::super::packet::build_packet;
    use super::*;

    const SUBNET: Subnet = Subnet(7);
    const TARGET_PORT: u16 = 7420;
    const SECOND: Duration = Duration::from_secs(1);

    /// A link on which a packet of 1,000 bytes takes 1 s and then flies for 1 s. Port 1 has connected before the returned time.
    fn create_emulator(loss_probability: f64) -> (Emulator, Instant) {
        let conditions =
            PacketConditions { bytes_per_s: 1000, round_trip: 2 * SECOND, loss_probability, seed: 1 };
        let (mut emulator, start) = (Emulator::new(SUBNET, conditions), Instant::now());
        emulator.send_packet(&build_syn(1), start);
        emulator.take_arrived_packets(start + 2 * SECOND);
        (emulator, start + 2 * SECOND)
    }

    fn build_syn(port: u16) -> Vec<u8> {
        build_packet(SUBNET.get_dialed_address(), [port, TARGET_PORT], true, u32::MAX - 1, 40)
    }

    /// The segment with `index` of the stream of port 1, whose sequence numbers wrap.
    fn build_upload(index: u32) -> Vec<u8> {
        build_packet(
            SUBNET.get_dialed_address(),
            [1, TARGET_PORT],
            false,
            u32::MAX.wrapping_add(index * 960),
            1000,
        )
    }

    fn build_download() -> Vec<u8> {
        build_packet(SUBNET.get_public_address(0), [TARGET_PORT, 1], false, 0, 1000)
    }

    #[test]
    fn each_direction_has_its_own_rate_and_a_bounded_queue() {
        let (mut emulator, start) = create_emulator(0.0);
        (0..50).for_each(|index| emulator.send_packet(&build_upload(index), start));
        emulator.send_packet(&build_download(), start);
        assert_eq!(emulator.get_next_arrival(), Some(start + 2 * SECOND));
        let counts =
            [1, 2, 3, 100].map(|time_s| emulator.take_arrived_packets(start + time_s * SECOND).len());
        assert_eq!(counts, [0, 2, 1, QUEUE_PACKET_COUNT - 2]);
    }

    #[test]
    fn a_retransmission_counts_as_packet_bytes_only() {
        let (mut emulator, start) = create_emulator(0.0);
        [0, 1, 0].into_iter().for_each(|index| emulator.send_packet(&build_upload(index), start));
        emulator.take_arrived_packets(start + 9 * SECOND);
        let expected = PacketCounts { stream_bytes: [1920, 0], packet_bytes: [3040, 0] };
        assert_eq!(emulator.get_counts(TARGET_PORT), expected);
    }

    #[test]
    fn losses_have_their_probability() {
        let (mut emulator, start) = create_emulator(0.1);
        let transmit_packet = |index| {
            emulator.send_packet(&build_upload(index), start + 2 * index * SECOND);
            emulator.take_arrived_packets(start + 2 * (index + 1) * SECOND).len()
        };
        let arrived_count: usize = (0..10_000).map(transmit_packet).sum();
        assert!((8900..9100).contains(&arrived_count), "arrived_count {arrived_count}");
    }

    #[test]
    fn a_stall_loses_the_packets_that_arrive_before_its_end() {
        let (mut emulator, start) = create_emulator(0.0);
        (0..5).for_each(|index| emulator.send_packet(&build_upload(index), start));
        emulator.stall_until(start + 4 * SECOND);
        assert_eq!(emulator.take_arrived_packets(start + 9 * SECOND).len(), 3);
    }

    #[test]
    fn after_a_change_of_address_only_new_connections_pass() {
        let (mut emulator, start) = create_emulator(0.0);
        emulator.send_packet(&build_upload(0), start);
        emulator.change_address();
        for packet in [build_upload(1), build_download(), build_syn(2)] {
            emulator.send_packet(&packet, start);
        }
        let arrived = emulator.take_arrived_packets(start + 9 * SECOND);
        let sources = Vec::from_iter(arrived.iter().map(|packet| &packet[12..16]));
        assert_eq!(sources, [SUBNET.get_public_address(1).octets()]);
    }
}
