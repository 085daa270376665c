//! Concurrent connections between the devices of a [`Fleet`]. Each device keeps its hub between them.

use std::collections::VecDeque;

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{
    Context, DeviceId, Hub, MemoryStore, PendingWork, Progress, Session, SessionConfig, UnansweredProbe, Work,
};

use crate::fleet::Fleet;

pub const SATELLITE_ROUND_TRIP_MS: u64 = 700;
const TICK_MS: u64 = 20;
const WIFI_BYTES_PER_TICK: usize = 50_000;

pub struct Network {
    pub fleet: Fleet,
    pub hubs: Vec<Hub>,
    pub links: Vec<Link>,
    /// Whether tablets download relay data.
    pub relay: bool,
    /// Changes the settings of each new session.
    pub configure: fn(SessionConfig) -> SessionConfig,
    pub archive: usize,
    /// The name under which every device reports, if any does.
    pub device_name: Option<&'static str>,
}

pub struct Link {
    devices: [usize; 2],
    sessions: [Session; 2],
    /// The bytes on their way to each side.
    in_flight: [Vec<u8>; 2],
    /// The writes that enter `in_flight` after `latency_ms`, each with that time.
    delayed: [VecDeque<(u64, Vec<u8>)>; 2],
    pub latency_ms: u64,
    /// The bytes delivered in both directions.
    pub byte_count: usize,
    /// The longest write of either side. A node puts up to 16 KiB of a write into one TLS record.
    pub max_write_length: usize,
    /// Until then the listener sends only keep-alives.
    pub queued_until_ms: u64,
    /// Whether it delivers nothing.
    pub is_stalled: bool,
    /// Its rate, if that differs from the byte limit of the others.
    pub bytes_per_tick: Option<usize>,
    /// The listener's responses read this store instead of its replica's.
    pub listener_store: Option<MemoryStore>,
    /// The dialer receives with this store instead of its replica's.
    pub dialer_store: Option<MemoryStore>,
}

impl Link {
    pub fn get_dialer_progress(&self) -> Progress {
        self.sessions[0].progress()
    }

    pub fn get_dialer_probe(&self) -> Option<UnansweredProbe> {
        self.sessions[0].get_unanswered_probe()
    }

    /// The delivered bytes and those in flight.
    pub fn count_written_bytes(&self) -> usize {
        let delayed = self.delayed.iter().flatten().map(|(_, bytes)| bytes);
        self.byte_count + delayed.chain(&self.in_flight).map(Vec::len).sum::<usize>()
    }

    pub fn allow_listener_work(&mut self, work: Option<Work>) {
        self.sessions[1].set_allowed_work(work);
    }

    pub fn get_listener_postponed_work(&self) -> Option<PendingWork> {
        self.sessions[1].get_postponed_work()
    }

    pub fn get_listener_requested_work(&self) -> Option<PendingWork> {
        self.sessions[1].get_requested_work()
    }

    pub fn get_listener_progress(&self) -> Progress {
        self.sessions[1].progress()
    }
}

impl Network {
    pub fn new(fleet: Fleet, archive: usize) -> Self {
        Self {
            hubs: fleet.replicas.iter().map(|_| Hub::default()).collect(),
            fleet,
            links: Vec::new(),
            relay: false,
            configure: |config| config,
            archive,
            device_name: None,
        }
    }

    pub fn connect(&mut self, devices: [usize; 2], round_trip_ms: u64) {
        self.hubs.resize_with(self.fleet.replicas.len(), Hub::default);
        let sessions = [0, 1].map(|side| {
            let (replica, peer) = (&self.fleet.replicas[devices[side]], devices[1 - side]);
            let is_peer_archive = self.fleet.replicas[peer].view().is_archive();
            let config = SessionConfig::new(DeviceId(peer as u32), is_peer_archive, side == 0);
            let config = (self.configure)(SessionConfig { relay: self.relay, round_trip_ms, ..config });
            let context = Context { view: &replica.view(), store: replica.store(), now: self.fleet.now };
            let session = Session::new(config, &self.hubs[devices[side]], &context);
            self.device_name.into_iter().fold(session, Session::with_device_name)
        });
        self.links.push(Link {
            devices,
            sessions,
            in_flight: Default::default(),
            delayed: Default::default(),
            latency_ms: 0,
            byte_count: 0,
            max_write_length: 0,
            queued_until_ms: 0,
            is_stalled: false,
            bytes_per_tick: (round_trip_ms < TICK_MS).then_some(WIFI_BYTES_PER_TICK),
            listener_store: None,
            dialer_store: None,
        });
    }

    pub fn dial_archive(&mut self, device: usize) {
        self.connect([device, self.archive], SATELLITE_ROUND_TRIP_MS);
    }

    /// Cuts all links, and reopens the archive from its store.
    pub fn restart_archive(&mut self) {
        self.links.clear();
        let store = self.fleet.replicas[self.archive].store().clone();
        self.fleet.replicas[self.archive] = self.fleet.open_replica(self.archive, true, store);
        self.hubs[self.archive] = Hub::default();
    }

    /// Delivers up to `byte_limit` bytes to each end of each link in every tick, until `condition` holds.
    pub fn run_until(&mut self, byte_limit: usize, condition: impl Fn(&Self) -> bool) {
        let deadline_ms = self.fleet.now.monotonic_ms + 180_000;
        while !condition(self) {
            self.fleet.now.monotonic_ms += TICK_MS;
            let now = self.fleet.now;
            assert!(now.monotonic_ms < deadline_ms, "the condition did not hold within 180 s");
            // A dialer's last bytes are still in flight when it reports completion.
            for side in [1, 0] {
                for link in self.links.iter_mut().filter(|link| !link.is_stalled) {
                    let (replica, session) =
                        (&mut self.fleet.replicas[link.devices[side]], &mut link.sessions[side]);
                    while let Some((_, bytes)) =
                        link.delayed[side].pop_front_if(|(due_ms, _)| *due_ms <= now.monotonic_ms)
                    {
                        link.in_flight[side].extend(bytes);
                    }
                    let length = link.bytes_per_tick.unwrap_or(byte_limit).min(link.in_flight[side].len());
                    let input: Vec<u8> = link.in_flight[side].drain(..length).collect();
                    link.byte_count += length;
                    if length > 0 {
                        let store =
                            link.dialer_store.as_ref().filter(|_| side == 0).unwrap_or(replica.store());
                        session.receive(&input, &Context { view: &replica.view(), store, now }).unwrap();
                    }
                    let mut output = Some(Vec::new());
                    while let Some(bytes) = output {
                        link.max_write_length = link.max_write_length.max(bytes.len());
                        link.delayed[1 - side].push_back((now.monotonic_ms + link.latency_ms, bytes));
                        apply_deliveries(replica, session.take_deliveries(), now).unwrap();
                        let store =
                            link.listener_store.as_ref().filter(|_| side == 1).unwrap_or(replica.store());
                        let context = Context { view: &replica.view(), store, now };
                        output = match side == 1 && now.monotonic_ms < link.queued_until_ms {
                            true => session.poll_keep_alive(now),
                            false => {
                                while session.encode_ahead(&context).unwrap() {}
                                let frame = session.poll_transmit(&context).unwrap();
                                // As a node does while the session waits for a planner.
                                let is_waiting = frame.is_none() && session.get_postponed_work().is_some();
                                if is_waiting { session.poll_keep_alive(now) } else { frame }
                            }
                        };
                    }
                }
            }
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.fleet.now.monotonic_ms + duration_ms;
        self.run_until(400, |network| network.fleet.now.monotonic_ms >= end_ms);
    }

    /// Cuts a meeting of `dialer` with `listener` on a satellite link after `byte_count` bytes.
    pub fn interrupt_meeting(&mut self, [dialer, listener]: [usize; 2], byte_count: usize) {
        self.connect([dialer, listener], SATELLITE_ROUND_TRIP_MS);
        self.run_until(400, |network| {
            network.links[0].byte_count >= byte_count || network.links[0].get_dialer_progress().is_complete
        });
        self.links.clear();
    }

    /// Runs until every dialer reports completion, and cuts the links before their last bytes arrive.
    pub fn complete_meetings(&mut self) -> Vec<Link> {
        self.run_until(400, |network| {
            network.links.iter().all(|link| link.get_dialer_progress().is_complete)
        });
        std::mem::take(&mut self.links)
    }

    /// Returns the bytes of a complete meeting of `device` with the archive on a slow link.
    pub fn meet_archive(&mut self, device: usize) -> usize {
        self.dial_archive(device);
        self.complete_meetings()[0].byte_count
    }
}
