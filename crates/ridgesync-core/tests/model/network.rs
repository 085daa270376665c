//! Devices and their interleaved connections. Every flushed state goes to the oracle.

use ridgesync_core::{
    Context, Delivery, DeviceId, Download, Hub, MemoryStore, Replica, ReplicaConfig, Session, SessionConfig,
    SessionError, Time, View,
};

use crate::heads::CausalGraph;
use crate::oracle::{Oracle, Transactions};

/// The dialer declares a link with this round trip metered.
pub const METERED_ROUND_TRIP_MS: u64 = 40;

pub struct Device {
    pub config: ReplicaConfig,
    pub replica: Replica<MemoryStore>,
    pub hub: Hub,
    pub observed: Transactions,
    pub clock_offset_s: i64,
}

pub struct Connection {
    pub devices: [usize; 2],
    sessions: [Session; 2],
    /// The bytes on their way to each side.
    in_flight: [Vec<u8>; 2],
}

#[derive(Default)]
pub struct Network {
    pub label: String,
    pub devices: Vec<Device>,
    pub connections: Vec<Connection>,
    pub oracle: Oracle,
    pub graph: CausalGraph,
    pub epochs: crate::epochs::EpochOracle,
    pub elapsed_ms: u64,
    /// If set, it collects each flushed view with its device, for another oracle than `oracle`.
    pub flushed_views: Option<Vec<(usize, View)>>,
}

impl Network {
    pub fn get_time(&self, device: usize) -> Time {
        let wall_s = (1_800_000_000 + self.elapsed_ms / 1000)
            .saturating_add_signed(self.devices[device].clock_offset_s);
        Time { wall_s, monotonic_ms: self.elapsed_ms }
    }

    /// Ingests and advances like a node, flushing and checking after each unit of work.
    pub fn ingest_and_advance(&mut self, index: usize, deliveries: Vec<Delivery>) {
        let now = self.get_time(index);
        for delivery in deliveries {
            self.devices[index].replica.ingest(delivery, now).unwrap();
        }
        loop {
            let has_more = self.devices[index].replica.advance(now).unwrap();
            if !self.devices[index].replica.flush().unwrap().is_empty() {
                self.check_view(index, "device");
            }
            if !has_more {
                break;
            }
        }
        if !self.oracle.is_order_lost && self.flushed_views.is_none() {
            let device = &self.devices[index];
            self.graph.record_entries(device.config.device, &device.replica);
            self.graph.check_heads(&device.replica.view(), &format!("{}, device {index}", self.label));
        }
    }

    pub fn restart(&mut self, index: usize, store: MemoryStore) {
        self.disconnect(index);
        let device = &mut self.devices[index];
        device.config.seed = device.config.seed.wrapping_add(1 << 20);
        (device.replica, device.hub) = (Replica::open(device.config, store).unwrap(), Hub::default());
        self.check_view(index, "restart of");
        self.ingest_and_advance(index, Vec::new());
    }

    fn check_view(&mut self, index: usize, context: &str) {
        let device = &mut self.devices[index];
        let (view, label) = (device.replica.view(), format!("{}, {context} {index}", self.label));
        match &mut self.flushed_views {
            Some(views) => views.push((index, view)),
            None => self.oracle.check_view(&view, &mut device.observed, &label),
        }
    }

    pub fn disconnect(&mut self, device: usize) {
        self.connections.retain(|connection| !connection.devices.contains(&device));
    }

    /// Ends both sessions of the last connection as a node does.
    pub fn close_last_connection(&mut self) {
        let devices = self.connections.pop().unwrap().devices;
        for side in 0..2 {
            let end = Delivery::Download(DeviceId(devices[1 - side] as u32), Download::Idle);
            self.ingest_and_advance(devices[side], vec![end]);
        }
    }

    pub fn connect(&mut self, devices: [usize; 2], relay: [bool; 2], round_trip_ms: u64) {
        let sessions = [0, 1].map(|side| {
            let (device, peer) = (&self.devices[devices[side]], devices[1 - side]);
            let is_peer_archive = self.devices[peer].config.is_archive;
            let config = SessionConfig {
                relay: relay[side],
                round_trip_ms,
                is_metered: round_trip_ms == METERED_ROUND_TRIP_MS && side == 0,
                ..SessionConfig::new(DeviceId(peer as u32), is_peer_archive, side == 0)
            };
            let (view, now) = (device.replica.view(), self.get_time(devices[side]));
            Session::new(config, &device.hub, &Context { view: &view, store: device.replica.store(), now })
        });
        self.connections.push(Connection { devices, sessions, in_flight: Default::default() });
    }

    /// Delivers up to `byte_limit` bytes to one side, and polls it. Returns whether any bytes moved.
    pub fn step_connection(
        &mut self,
        index: usize,
        side: usize,
        byte_limit: usize,
    ) -> Result<bool, SessionError> {
        let in_flight = &mut self.connections[index].in_flight[side];
        let bytes: Vec<u8> = in_flight.drain(..byte_limit.min(in_flight.len())).collect();
        let mut has_moved = !bytes.is_empty();
        if has_moved {
            self.call_session(index, side, |session, context| session.receive(&bytes, context))?;
        }
        while let Some(bytes) = self.call_session(index, side, Session::poll_transmit)? {
            self.connections[index].in_flight[1 - side].extend(bytes);
            has_moved = true;
        }
        Ok(has_moved)
    }

    /// Runs all connections until the last one is complete, which must happen.
    pub fn complete_last_connection(&mut self) {
        for _ in 0..2_000 {
            let (mut has_moved, mut index) = (false, 0);
            while index < self.connections.len() {
                has_moved |= self.step_or_time_out(index, 0, usize::MAX) == Some(true);
                has_moved |= index < self.connections.len()
                    && self.step_or_time_out(index, 1, usize::MAX) == Some(true);
                index += 1;
            }
            if self.connections.last().is_some_and(|last| last.sessions[0].progress().is_complete) {
                return;
            }
            self.elapsed_ms += if has_moved { 1 } else { 500 };
        }
        panic!(
            "{}: the meeting of {:?} does not complete",
            self.label,
            self.connections.last().map(|last| last.devices)
        );
    }

    /// A timeout removes the connection. No other error may occur.
    pub fn step_or_time_out(&mut self, index: usize, side: usize, byte_limit: usize) -> Option<bool> {
        let result = self.step_connection(index, side, byte_limit);
        if let Err(error) = &result {
            assert!(
                matches!(error, SessionError::Timeout(_)),
                "{}: session of {:?}: {error}",
                self.label,
                self.connections[index].devices
            );
            self.connections.remove(index);
        }
        result.ok()
    }

    fn call_session<T>(
        &mut self,
        index: usize,
        side: usize,
        call: impl FnOnce(&mut Session, &Context<'_>) -> T,
    ) -> T {
        let device = self.connections[index].devices[side];
        let (replica, now) = (&self.devices[device].replica, self.get_time(device));
        let session = &mut self.connections[index].sessions[side];
        let result = call(session, &Context { view: &replica.view(), store: replica.store(), now });
        let deliveries = session.take_deliveries();
        self.check_epochs(device);
        if !deliveries.is_empty() {
            self.ingest_and_advance(device, deliveries);
        }
        result
    }
}
