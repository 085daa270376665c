//! The link model: a rate that the flows with queued bytes divide equally, and a fixed delay.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ridgesync_core::DeviceId;

use super::sampling_codec::Content;
use super::time::{Micros, NEVER, SECOND};

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    pub contact: usize,
    pub sender: usize,
    pub receiver: usize,
}

/// The unit that a receiver gets whole or not at all.
#[derive(Clone, Debug, PartialEq)]
pub struct Packet {
    pub flow: Flow,
    /// Counts the dialer's connection attempts within the contact.
    pub attempt: u32,
    /// The bytes that the packet takes on the link.
    pub length: u64,
    pub payload: Payload,
}

/// The content of a [`Packet`].
#[derive(Clone, Debug, PartialEq)]
pub enum Payload {
    /// The flight with this index of the TCP and TLS handshakes, and the sender's id.
    Handshake(usize, DeviceId),
    /// A TLS record. The last record of a write carries the sender's statistics for that write, and the
    /// first one the contents of its placeholders.
    Record { plaintext: Bytes, contents: Vec<Content>, entry_count: u64, operation_bytes: u64 },
    /// A part of a record other than its last. The receiver can read nothing of it yet.
    Segment,
    /// The sender has closed the connection, or refuses it.
    Reset,
}

/// The packets in transmission on one instance of a link.
pub struct Channel {
    bytes_per_s: f64,
    latency: Micros,
    /// Transmission is simulated up to this time.
    now: Micros,
    /// Packets that are not in `queues` yet, each with its send time and the end of its contact.
    written: Vec<(Micros, Micros, Packet)>,
    queues: BTreeMap<Flow, Queue>,
}

struct Queue {
    contact_end: Micros,
    /// The bytes of the first packet that are not transmitted yet.
    remaining_bytes: f64,
    /// Never empty.
    packets: VecDeque<Packet>,
}

impl Channel {
    pub fn new(bytes_per_s: f64, latency: Micros) -> Self {
        Self { bytes_per_s, latency, now: 0, written: Vec::new(), queues: BTreeMap::new() }
    }

    /// Queues `packet` at time `at`. It is lost unless it arrives before `contact_end`. The order of calls
    /// for different flows does not affect the result.
    pub fn write_packet(&mut self, at: Micros, contact_end: Micros, packet: Packet) {
        self.written.push((at, contact_end, packet));
    }

    /// The next time at which a packet is queued, leaves its queue or is lost.
    pub fn get_next_time(&self) -> Micros {
        self.written.iter().map(|(at, ..)| *at).fold(self.get_next_completion(), Micros::min)
    }

    /// Simulates the transmissions before `end`, and calls `deliver` with each packet and its arrival time.
    pub fn run_until(&mut self, end: Micros, mut deliver: impl FnMut(Micros, Packet)) {
        let mut written = std::mem::take(&mut self.written);
        written.sort_by_key(|(at, _, packet)| (*at, packet.flow));
        for (at, contact_end, packet) in written {
            self.complete_transmissions(at, &mut deliver);
            self.transmit_until(at);
            let remaining_bytes = packet.length as f64;
            let create_queue = || Queue { contact_end, remaining_bytes, packets: VecDeque::new() };
            self.queues.entry(packet.flow).or_insert_with(create_queue).packets.push_back(packet);
        }
        self.complete_transmissions(end, &mut deliver);
    }

    fn get_bytes_per_microsecond_and_flow(&self) -> f64 {
        self.bytes_per_s / SECOND as f64 / self.queues.len() as f64
    }

    fn get_next_completion(&self) -> Micros {
        let rate = self.get_bytes_per_microsecond_and_flow();
        let completions = self.queues.values().map(|queue| {
            self.now.saturating_add((queue.remaining_bytes / rate).ceil() as Micros).min(queue.contact_end)
        });
        completions.min().unwrap_or(NEVER)
    }

    fn transmit_until(&mut self, time: Micros) {
        let bytes = time.saturating_sub(self.now) as f64 * self.get_bytes_per_microsecond_and_flow();
        self.queues.values_mut().for_each(|queue| queue.remaining_bytes -= bytes);
        self.now = self.now.max(time);
    }

    fn complete_transmissions(&mut self, end: Micros, deliver: &mut impl FnMut(Micros, Packet)) {
        /// Absorbs the rounding of `remaining_bytes`.
        const TOLERANCE_BYTES: f64 = 1e-6;
        loop {
            let completion = self.get_next_completion();
            if completion >= end {
                return;
            }
            self.transmit_until(completion);
            let (now, arrival) = (self.now, self.now + self.latency);
            self.queues.retain(|_, queue| {
                if queue.remaining_bytes <= TOLERANCE_BYTES {
                    let packet = queue.packets.pop_front().expect("a queue is never empty");
                    queue.remaining_bytes = queue.packets.front().map_or(0.0, |next| next.length as f64);
                    if arrival < queue.contact_end {
                        deliver(arrival, packet);
                    }
                }
                now < queue.contact_end && !queue.packets.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays `(send time in s, sender, length)` at 1,000 B/s with 1 s of latency, in a contact of 10 s.
    fn list_arrivals(writes: &[(u64, usize, u64)]) -> Vec<(u64, usize)> {
        let mut channel = Channel::new(1000.0, SECOND);
        for &(at_s, sender, length) in writes {
            let flow = Flow { contact: 0, sender, receiver: 9 };
            let packet = Packet { flow, attempt: 0, length, payload: Payload::Reset };
            channel.write_packet(at_s * SECOND, 10 * SECOND, packet);
        }
        let mut arrivals = Vec::new();
        channel.run_until(NEVER, |at, packet| arrivals.push((at / 1000, packet.flow.sender)));
        assert_eq!(channel.get_next_time(), NEVER);
        arrivals
    }

    #[test]
    fn flows_divide_the_rate_while_both_have_queued_bytes() {
        assert_eq!(list_arrivals(&[(0, 0, 3000), (1, 1, 500)]), [(3000, 1), (4500, 0)]);
        assert_eq!(list_arrivals(&[(1, 1, 500), (0, 0, 3000)]), [(3000, 1), (4500, 0)]);
    }

    #[test]
    fn the_end_of_the_contact_drops_queued_packets_and_packets_in_flight() {
        assert_eq!(list_arrivals(&[(0, 0, 8000), (0, 0, 1500), (0, 0, 9000)]), [(9000, 0)]);
    }
}
