//! What all simulated devices share.

use std::sync::{Arc, Mutex};

use ridgesync_core::{BoardId, DeviceId};

use super::SimulationOptions;
use super::alert_check::Observation;
use super::channel::{Channel, Packet};
use super::contact::{Contact, list_contacts};
use super::fork::{Fork, create_forks};
use super::lock;
use super::reader::BoardReader;
use super::shared_log::SharedLog;
use super::time::{Micros, to_micros};
use crate::history::Catalog;
use crate::prepare::InitialBoards;
use crate::scenario::{EventKind, Fault, Scenario};

/// The Unix time of every simulation's time 0: 2027-01-15.
pub const START_WALL_S: u64 = 1_800_000_000;

/// By default, a scenario with more devices is played with shortcuts (docs/internals/tools.md).
const MAX_EXACT_DEVICE_COUNT: usize = 1_000;

const LARGE_FLEET_REORDER_WINDOW_S: u32 = 1_800;
const LARGE_FLEET_SAMPLE_INTERVAL: u32 = 16;

pub struct Environment<'a> {
    pub scenario: &'a Scenario,
    pub options: &'a SimulationOptions,
    pub catalog: Arc<Catalog>,
    pub reader: BoardReader,
    /// By board index. Ascending.
    pub board_ids: Vec<BoardId>,
    pub contacts: Vec<Contact>,
    pub forks: Vec<Fork>,
    /// 0 if sessions use the wire codec.
    pub sample_interval: u32,
    pub channels: Vec<Mutex<Channel>>,
    pub shared_log: Arc<SharedLog>,
    /// Each with its time and the index of its device.
    pub alert_observations: Mutex<Vec<(Micros, usize, Observation)>>,
    pub epoch_hashes: Mutex<super::sealer::EpochHashes>,
    /// Later than every event and contact.
    pub end: Micros,
    /// The indexes of the events that wipe a device.
    wipes: Vec<usize>,
}

impl<'a> Environment<'a> {
    pub fn new(scenario: &'a Scenario, options: &'a SimulationOptions, initial: &InitialBoards) -> Self {
        let mut contacts = list_contacts(scenario);
        let is_large = scenario.devices.len() > MAX_EXACT_DEVICE_COUNT && options.disk_faults == 0;
        let choose_default = |large_fleet_value| if is_large { large_fleet_value } else { 0 };
        let forks = match options.reorder_window_s.unwrap_or(choose_default(LARGE_FLEET_REORDER_WINDOW_S)) {
            0 => Vec::new(),
            // The positions in a fork's log of alerts are not the archive's.
            _ if options.alert_interval > 0 => Vec::new(),
            // A fork has no sealer.
            _ if options.uses_epochs => Vec::new(),
            window_s => create_forks(scenario, &mut contacts, to_micros(window_s.into())),
        };
        let mut channels = Vec::new();
        for contact in &contacts {
            if contact.channel == channels.len() {
                channels.push(Mutex::new(Channel::new(
                    scenario.links[contact.link].bytes_per_s,
                    contact.latency,
                )));
            }
        }
        let is_wipe = |index: &usize| {
            matches!(scenario.events[*index].kind, EventKind::Fault { fault: Fault::Wipe, .. })
        };
        let wipes: Vec<usize> = (0..scenario.events.len()).filter(is_wipe).collect();
        let shared_log = Arc::default();
        let ends = contacts.iter().map(|contact| contact.interval.end);
        let catalog = Arc::new(Catalog::new(scenario).with_indexed_devices());
        Self {
            scenario,
            options,
            reader: BoardReader::new(catalog.clone()),
            catalog,
            board_ids: initial.board_ids.clone(),
            end: ends.fold(to_micros(scenario.duration_s), Micros::max) + 1,
            contacts,
            forks,
            sample_interval: options.sample_interval.unwrap_or(choose_default(LARGE_FLEET_SAMPLE_INTERVAL)),
            channels,
            shared_log,
            epoch_hashes: Mutex::default(),
            alert_observations: Mutex::default(),
            wipes,
        }
    }

    /// Whether the device with `index` is an archive or a fork of one.
    pub fn is_archive(&self, index: usize) -> bool {
        self.scenario.devices.get(index).is_none_or(|device| device.archive)
    }

    /// The id that the wipe with `event_index` enrolls. The id before the first is the initial boards' author.
    pub fn get_replacement_id(&self, event_index: usize) -> DeviceId {
        let wipe_index = self.wipes.partition_point(|&index| index < event_index);
        DeviceId((self.scenario.devices.len() + 1 + wipe_index) as u32)
    }

    /// The scenario's index of `board`.
    pub fn get_board_index(&self, board: BoardId) -> usize {
        self.board_ids.binary_search(&board).expect("simulated devices create no boards")
    }

    /// Sends `packet` at `now`, unless its contact has ended.
    pub fn send_packet(&self, now: Micros, packet: Packet) {
        let contact = &self.contacts[packet.flow.contact];
        if now < contact.interval.end {
            lock(&self.channels[contact.channel]).write_packet(now, contact.interval.end, packet);
        }
    }

    /// A seed that depends only on the simulation's seed and on `key`.
    pub fn derive_seed(&self, key: (usize, u64)) -> u64 {
        let bytes = [key.0 as u64, key.1].map(u64::to_le_bytes);
        xxhash_rust::xxh3::xxh3_64_with_seed(bytes.as_flattened(), self.options.seed)
    }
}
