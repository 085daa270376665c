//! Random sends, joins, restores and cut meetings. After each complete meeting, each side lists all that the other has
//! listed on its boards.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::{AlertInfo, BoardStatus, SessionConfig};

use crate::fleet::Fleet;
use crate::links::Network;
use crate::seeds::run_seeds;

const REPLICA_SETS: [&str; 7] = ["*", "*", "AB", "BC", "CD", "D", ""];

#[test]
fn a_complete_meeting_leaves_no_listed_record_behind() {
    run_seeds(run_execution);
}

fn run_execution(seed: u64) {
    let (mut network, mut random) = (Network::for_alerts(&REPLICA_SETS), ChaCha8Rng::seed_from_u64(seed));
    let mut backups = Vec::from_iter(network.fleet.replicas.iter().map(|replica| replica.store().clone()));
    for step in 0..80 {
        let (device, board) =
            (random.random_range(0..REPLICA_SETS.len()), random.random_range('A'..='D').to_string());
        let (fleet, is_archive) = (&mut network.fleet, REPLICA_SETS[device] == "*");
        match random.random_range(0..16) {
            0..=2 if fleet.try_send_alert(device, &board, "text", None).is_ok() => {
                fleet.send_many_alerts(device, &board, *[0, 0, 30].choose(&mut random).unwrap());
            }
            3 | 4 => {
                for alert in fleet.list_alerts(device).iter().filter(|_| random.random_bool(0.5)) {
                    fleet.acknowledge_alert(device, alert.id);
                }
            }
            5 if !is_archive => fleet.change_replica_set(device, &board, ""),
            6 if !is_archive => fleet.change_replica_set(device, "", &board),
            7 => match random.random_range(0..4) {
                0 => backups[device] = fleet.replicas[device].store().clone(),
                1 => fleet.replicas[device] = fleet.open_replica(device, is_archive, backups[device].clone()),
                2 => fleet.run_clocks(2 * 86_400),
                _ => fleet.restart(device),
            },
            _ => {
                let peer = (device + random.random_range(1..REPLICA_SETS.len())) % REPLICA_SETS.len();
                run_meeting(&mut network, [device, peer], &mut random, &format!("seed {seed}, step {step}"));
            }
        }
    }
}

fn run_meeting(network: &mut Network, devices: [usize; 2], random: &mut ChaCha8Rng, case: &str) {
    let before = devices.map(|device| network.fleet.list_alerts(device));
    network.relay = random.random_bool(0.7);
    network.configure = |config| SessionConfig { is_live: false, ..config };
    let round_trip_ms = *[1, 700].choose(random).unwrap();
    network.connect(devices, round_trip_ms);
    network.links[0].latency_ms = round_trip_ms / 2;
    let max_byte_count = if random.random_bool(0.3) { random.random_range(0..6_000) } else { usize::MAX };
    let is_complete = |network: &Network| network.links[0].get_dialer_progress().is_complete;
    network.run_until(400, |network| is_complete(network) || network.links[0].byte_count >= max_byte_count);
    if is_complete(network) {
        for (alerts, receiver) in before.iter().zip(devices.into_iter().rev()) {
            check_delivery(&network.fleet, alerts, receiver, case);
        }
    }
    network.links.clear();
}

fn check_delivery(fleet: &Fleet, alerts: &[AlertInfo], receiver: usize, case: &str) {
    let (view, listed) = (fleet.replicas[receiver].view(), fleet.list_alerts(receiver));
    for alert in alerts {
        let is_holder =
            alert.boards.iter().any(|board| view.get_board_info(*board).state != BoardStatus::Absent);
        // A tablet does not upload an archived alert again because it has joined its board.
        let is_due = if view.is_archive() { alert.is_own || !alert.is_archived } else { is_holder };
        if is_due || alert.device_name == format!("d{receiver}") && !view.is_archive() {
            let copy = listed.iter().find(|copy| copy.id == alert.id);
            let copy = copy.unwrap_or_else(|| panic!("{case}: device {receiver} lacks {alert:?}"));
            let has_acks = alert.acknowledged_by.iter().all(|name| copy.acknowledged_by.contains(name));
            assert!(has_acks || view.is_archive(), "{case}: device {receiver} has {copy:?} of {alert:?}");
        }
    }
}
