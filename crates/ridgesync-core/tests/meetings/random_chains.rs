//! Random camps behind chains of small relays. After any faults, round trips alone deliver everything, while writes go on.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::SessionConfig;
use serde_json::json;

use crate::fleet::Fleet;
use crate::gateways::{ARCHIVE, DISPATCHER};
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};
use crate::seeds::run_seeds;

const BOARDS: &str = "ABCDEF";

/// The smallest holds one full board, and a fifth of the history.
const BUDGETS_BYTES: [u64; 3] = [16_000, 40_000, 1 << 28];
const FIELD_COUNT: usize = 8;
const FIELD_LENGTH: usize = 1_000;

const FAULT_STEP_COUNT: usize = 60;
const MAX_ROUND_TRIP_COUNT: usize = 40;

struct Execution {
    network: Network,
    random: ChaCha8Rng,
    tablets: Vec<usize>,
    /// Each with its budget.
    relays: Vec<(usize, u64)>,
    /// From the tablets to the archive.
    links: Vec<[usize; 2]>,
    /// The additions so far, for each of `BOARDS`.
    counts: Vec<i64>,
}

impl Execution {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fleet = Fleet::new(&["*", &format!("{BOARDS}Z")]);
        let (mut tablets, mut relays, mut links) = (Vec::new(), Vec::new(), vec![[DISPATCHER, ARCHIVE]]);
        for _ in 0..random.random_range(1..=2) {
            let mut chain: Vec<usize> = (0..random.random_range(1..=3))
                .map(|_| fleet.add_device(["", "Z"].choose(&mut random).unwrap()))
                .collect();
            relays.extend(chain.iter().map(|&relay| (relay, *BUDGETS_BYTES.choose(&mut random).unwrap())));
            for _ in 0..random.random_range(1..=3) {
                let boards: String = BOARDS.chars().filter(|_| random.random_bool(0.6)).collect();
                tablets.push(fleet.add_device(&boards));
                links.push([fleet.replicas.len() - 1, chain[0]]);
            }
            chain.push(ARCHIVE);
            links.extend(chain.windows(2).map(|pair| [pair[0], pair[1]]));
        }
        if random.random() {
            fleet.meet_all();
        }
        relays.iter().for_each(|&(relay, budget_bytes)| fleet.set_relay_budget(relay, budget_bytes));
        let mut network = Network { relay: true, ..Network::new(fleet, ARCHIVE) };
        if random.random() {
            network.configure = |config| SessionConfig { is_metered: true, ..config };
        }
        Self { network, random, tablets, relays, links, counts: vec![0; BOARDS.len()] }
    }

    fn run_meeting(&mut self, link: [usize; 2]) {
        self.network.connect(link, SATELLITE_ROUND_TRIP_MS);
        self.network.complete_meetings();
    }

    fn run_round_trip(&mut self) {
        for link in [self.links.clone(), self.links.iter().rev().copied().collect()].concat() {
            self.run_meeting(link);
            if self.random.random_bool(0.3) {
                self.network.fleet.pass_time(60);
            }
        }
        self.network.fleet.pass_time(3_600);
    }

    /// Commits `count` transactions that each add 1 on a board and overwrite a long field.
    fn write_transactions(&mut self, count: usize) {
        let device = *[&self.tablets[..], &[DISPATCHER]].concat().choose(&mut self.random).unwrap();
        for _ in 0..count {
            let (fleet, index) = (&mut self.network.fleet, self.random.random_range(0..BOARDS.len()));
            let name = BOARDS.as_bytes()[index].into();
            if fleet.get_count(device, name).is_some() {
                let (board, field) =
                    (fleet.boards[&name], self.random.random_range(0..FIELD_COUNT).to_string());
                let text = self.counts[index].to_string().repeat(FIELD_LENGTH)[..FIELD_LENGTH].to_owned();
                let operations = json!([
                    {"op": "add", "board": board, "item": "supply", "counter": "count", "delta": 1},
                    {"op": "set", "board": board, "item": "supply", "fields": {field: text}},
                ]);
                fleet.commit(device, operations);
                self.counts[index] += 1;
            }
        }
    }

    fn run_fault_step(&mut self) {
        let (tablet, &(relay, budget_bytes)) =
            (*self.tablets.choose(&mut self.random).unwrap(), self.relays.choose(&mut self.random).unwrap());
        let board = BOARDS[self.random.random_range(0..BOARDS.len())..][..1].to_owned();
        let fleet = &mut self.network.fleet;
        match self.random.random_range(0..40) {
            0 => fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, Default::default()),
            1 => {
                fleet.replicas[relay] = fleet.open_replica(relay, false, Default::default());
                fleet.set_relay_budget(relay, budget_bytes);
            }
            2 => fleet.set_relay_budget(relay, budget_bytes),
            3 => fleet.compact(relay),
            4 => fleet.compact(ARCHIVE),
            5 => (0..9).for_each(|_| fleet.pass_day()),
            6..9 => fleet.pass_day(),
            9..11 => fleet.change_replica_set(tablet, &board, ""),
            11 => fleet.change_replica_set(tablet, "", &board),
            12..22 => self.write_transactions(15),
            22..26 => self.run_round_trip(),
            _ => {
                let link = *self.links.choose(&mut self.random).unwrap();
                self.run_meeting(link);
            }
        }
    }

    /// The devices that join a board, or show fewer additions than `counts`.
    fn list_lagging_devices(&self, counts: &[i64]) -> Vec<usize> {
        let fleet = &self.network.fleet;
        let is_lagging = |device: &usize| {
            let lacks_additions = |(board, count): (char, &i64)| {
                fleet.get_count(*device, board).map_or(*device == ARCHIVE, |shown| shown < *count)
            };
            fleet.get_status(*device).joining_board_count > 0
                || BOARDS.chars().zip(counts).any(lacks_additions)
        };
        self.tablets.iter().copied().chain([ARCHIVE, DISPATCHER]).filter(is_lagging).collect()
    }

    /// Runs round trips, each after `write_count` transactions, until every device shows the earlier ones.
    fn require_delivery(&mut self, write_count: usize) {
        let counts = self.counts.clone();
        for _ in 0..MAX_ROUND_TRIP_COUNT {
            self.write_transactions(write_count);
            self.run_round_trip();
            if self.list_lagging_devices(&counts).is_empty() {
                return;
            }
        }
        let devices = self.list_lagging_devices(&counts);
        panic!(
            "devices {devices:?} lag with write_count {write_count}, relays {:?} and links {:?}",
            self.relays, self.links
        );
    }
}

fn check_seed(seed: u64) {
    let mut execution = Execution::new(seed);
    (0..FAULT_STEP_COUNT).for_each(|_| execution.run_fault_step());
    execution.require_delivery(1);
    execution.require_delivery(0);
    for &(relay, budget_bytes) in &execution.relays {
        let relay_bytes = execution.network.fleet.get_status(relay).relay_bytes;
        assert!(relay_bytes <= budget_bytes, "relay {relay} has {relay_bytes} of {budget_bytes} bytes");
    }
}

#[test]
fn round_trips_alone_deliver_everything_after_random_faults() {
    run_seeds(check_seed);
}

#[test]
fn a_large_relay_replaces_the_snapshots_that_a_small_one_rejects() {
    check_seed(30_495);
}

#[test]
fn the_boards_of_a_stale_gateway_give_way_to_later_snapshots() {
    check_seed(30_923);
}
