//! The exchange of notices is exact, resumes in short windows, and costs bytes only for the difference.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::Operation;
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{Delivery, DeviceId, Notice, SignedNotice};
use serde_json::{Value, json};

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const TABLET: usize = 1;
const OFFICE: usize = 2;

fn count_orders(fleet: &Fleet, device: usize) -> usize {
    fleet.replicas[device].view().notices().count()
}

/// Gives the archive the notices of `request_count` repeated requests, each of which creates 60 items on B.
fn repeat_requests(fleet: &mut Fleet, request_count: usize) {
    let (backup, board) = (fleet.replicas[OFFICE].store().clone(), fleet.boards[&'B']);
    for _ in 0..2 {
        fleet.replicas[OFFICE] = fleet.open_replica(OFFICE, false, backup.clone());
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for index in 0..request_count {
            let mut build_create = || {
                let item = format!("{:x}{:x}", random.random::<u128>(), random.random::<u128>());
                json!({"op": "create", "board": board, "item": item})
            };
            let creates = Value::from_iter((0..60).map(|_| build_create()));
            let operations: Vec<Operation> = serde_json::from_value(creates).unwrap();
            fleet.replicas[OFFICE].commit(&operations, Some(&index.to_string()), fleet.now).unwrap();
        }
        fleet.flush(OFFICE);
        fleet.run_meeting(OFFICE, ARCHIVE, false);
        fleet.now.wall_s += 10;
    }
}

#[test]
fn notices_longer_than_a_window_resume_after_restarts() {
    let mut fleet = Fleet::new(&["*", "A", "B"]);
    repeat_requests(&mut fleet, 8);
    fleet.add(ARCHIVE, "A");
    let (mut network, mut window_count) = (Network::new(fleet, ARCHIVE), 0);
    while network.fleet.get_count(TABLET, 'A') != Some(1) {
        window_count += 1;
        assert!(window_count < 60, "the edit has not arrived");
        network.fleet.restart(TABLET);
        network.interrupt_meeting([TABLET, ARCHIVE], 2_000);
    }
    assert!(window_count > 8, "the edit has overtaken the notices after {window_count} windows");
}

#[test]
fn one_new_notice_among_thousands_costs_two_kilobytes() {
    for holder in [ARCHIVE, TABLET] {
        let mut fleet = Fleet::new(&["*", "A"]);
        [ARCHIVE, TABLET].into_iter().for_each(|device| fleet.revoke_devices(device, 100..5_100));
        fleet.revoke_devices(holder, [99]);
        let byte_count = fleet.run_meeting(TABLET, ARCHIVE, false);
        assert!(byte_count < 2_000, "the meeting has {byte_count} bytes");
        assert_eq!([ARCHIVE, TABLET].map(|device| count_orders(&fleet, device)), [5_001; 2]);
    }
}

#[test]
fn a_revocation_precedes_all_other_notices() {
    for devices in [[TABLET, ARCHIVE], [ARCHIVE, TABLET]] {
        let mut fleet = Fleet::new(&["*", "A", "B"]);
        repeat_requests(&mut fleet, 8);
        [ARCHIVE, TABLET].into_iter().for_each(|device| fleet.revoke_devices(device, 100..1_100));
        let create_statement = |index: u32| SignedNotice {
            notice: Notice::Statement(index.to_le_bytes().into()),
            signature: vec![0; 64],
        };
        let statements = Delivery::Notices((0..300).map(create_statement).collect());
        apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![statements], fleet.now).unwrap();
        fleet.revoke_devices(ARCHIVE, [99]);
        let mut network = Network::new(fleet, ARCHIVE);
        network.interrupt_meeting(devices, 4_000);
        assert!(network.fleet.replicas[TABLET].view().is_revoked(DeviceId(99)));
    }
}

#[test]
fn an_edit_arrives_only_after_all_notices_of_its_sender() {
    for seed in 0..40 {
        let (mut random, mut fleet) = (ChaCha8Rng::seed_from_u64(seed), Fleet::new(&["*", "A"]));
        let max_listed_count = [0, 1, 16][random.random_range(0..3)];
        fleet.tuning.max_unsummarized_notice_count = max_listed_count;
        let candidates = 100..100 + [3, 30, 600][random.random_range(0..3)];
        let revoked = [ARCHIVE, TABLET].map(|device| {
            let share = [0.0, 0.1, 0.5, 0.98, 1.0][random.random_range(0..5)];
            let revoked = Vec::from_iter(candidates.clone().filter(|_| random.random_bool(share)));
            fleet.restart(device);
            fleet.revoke_devices(device, revoked.iter().copied());
            fleet.add(device, "A");
            revoked
        });
        let mut network = Network::new(fleet, ARCHIVE);
        for window_index in 0.. {
            assert!(window_index < 40, "seed {seed} does not converge");
            let devices = if random.random() { [TABLET, ARCHIVE] } else { [ARCHIVE, TABLET] };
            network.interrupt_meeting(devices, 8_000);
            let has_edits = [(ARCHIVE, TABLET), (TABLET, ARCHIVE)].map(|(sender, receiver)| {
                let view = network.fleet.replicas[receiver].view();
                let has_edit = network.fleet.get_count(receiver, 'A') == Some(2);
                let has_notices = revoked[sender].iter().all(|index| view.is_revoked(DeviceId(*index)));
                assert!(has_notices || !has_edit, "seed {seed}: device {receiver} lacks a notice");
                has_edit
            });
            if has_edits == [true; 2] {
                break;
            }
        }
    }
}
