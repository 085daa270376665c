//! Random stale crews and joiners behind relays whose uplink windows are shorter than a snapshot.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::SessionConfig;
use serde_json::json;

use crate::fleet::Fleet;
use crate::gateways::{ARCHIVE, DISPATCHER};
use crate::links::Network;
use crate::seeds::run_seeds;

const BOARDS: &str = "ABC";
const MAX_ROUND_TRIP_COUNT: usize = 60;

/// The addition that every tablet must show. It exceeds the sum of all others.
const MARKER_DELTA: i64 = 1_000;

fn check_seed(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut fleet = Fleet::new(&["*", "ABCZ"]);
    for board in BOARDS.chars() {
        for index in 0..random.random_range(1..30) {
            fleet.create_large_item(DISPATCHER, board, &index.to_string(), 1, 1_000);
        }
    }
    fleet.run_meeting(DISPATCHER, ARCHIVE, false);
    let mut add_devices = |max_count, replica_sets: &[&str]| {
        let count = random.random_range(1..=max_count);
        Vec::from_iter((0..count).map(|_| fleet.add_device(replica_sets.choose(&mut random).unwrap())))
    };
    let (mut tablets, relays) = (add_devices(4, &["A", "AB", "BC", "ABC"]), add_devices(3, &["", "Z", "Z"]));
    for &device in tablets.iter().chain(&relays) {
        fleet.run_meeting(device, ARCHIVE, true);
        if random.random_bool(0.3) {
            fleet.add(ARCHIVE, BOARDS);
            fleet.run_meeting(DISPATCHER, ARCHIVE, false);
        }
    }
    for &tablet in &tablets {
        if fleet.get_count(tablet, 'A').is_some() {
            (0..*[0, 1, 20].choose(&mut random).unwrap()).for_each(|_| _ = fleet.add(tablet, "A"));
        }
        if random.random_bool(0.3) {
            fleet.change_replica_set(tablet, "B", "");
        }
    }
    let create_add = |name| json!({"op": "add", "board": fleet.boards[&name], "item": "supply", "counter": "count", "delta": MARKER_DELTA});
    let operations = BOARDS.chars().map(create_add).collect();
    fleet.commit(DISPATCHER, operations);
    fleet.run_meeting(DISPATCHER, ARCHIVE, false);
    for &relay in &relays {
        fleet.set_relay_budget(relay, *[60_000, 1 << 28, 1 << 28].choose(&mut random).unwrap());
        if random.random_bool(0.7) {
            fleet.run_meeting(relay, ARCHIVE, false);
            fleet.compact(relay);
        }
    }
    fleet.compact(ARCHIVE);
    let mut network = Network { relay: true, ..Network::new(fleet, ARCHIVE) };
    network.configure = |config| SessionConfig { is_metered: config.is_peer_archive, ..config };
    let window_bytes = *[12_000, 20_000, 1 << 20].choose(&mut random).unwrap();
    let written_boards = *["", "Z", "A", BOARDS].choose(&mut random).unwrap();
    for _ in 0..MAX_ROUND_TRIP_COUNT {
        let fleet = &mut network.fleet;
        tablets.shuffle(&mut random);
        tablets.iter().for_each(|&tablet| _ = fleet.run_meeting(tablet, relays[0], true));
        let is_served = |&tablet: &usize| {
            let status = fleet.get_status(tablet);
            !status.needs_snapshots && status.joining_board_count == 0
        };
        let is_current = |&tablet: &usize| {
            BOARDS
                .chars()
                .all(|board| fleet.get_count(tablet, board).is_none_or(|count| count >= MARKER_DELTA))
        };
        if tablets.iter().all(is_served) && tablets.iter().all(is_current) {
            return;
        }
        if !written_boards.is_empty() {
            fleet.add(DISPATCHER, written_boards);
            fleet.run_meeting(DISPATCHER, ARCHIVE, false);
        }
        relays.windows(2).for_each(|pair| _ = fleet.run_meeting(pair[0], pair[1], true));
        network.interrupt_meeting([relays[relays.len() - 1], ARCHIVE], window_bytes);
        relays.windows(2).rev().for_each(|pair| _ = network.fleet.run_meeting(pair[0], pair[1], true));
        network.fleet.pass_time(600);
    }
    panic!("one of tablets {tablets:?} lags with relays {relays:?} and window_bytes {window_bytes}");
}

#[test]
fn stale_crews_become_current_through_short_windows() {
    run_seeds(check_seed);
}
