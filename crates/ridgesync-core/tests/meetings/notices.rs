//! The exchange of notices is exact, resumes in short windows, and costs bytes only for the difference.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::{Operation, SEALED_PREFIX};
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{Delivery, DeviceId, Notice, SignedNotice};
use serde_json::{Value, json};

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const TABLET: usize = 1;
const OFFICE: usize = 2;
const MATE: usize = 3;

fn count_orders(fleet: &Fleet, device: usize) -> usize {
    fleet.replicas[device].view().notices().count()
}

/// Gives the archive the notices of `request_count` repeated requests, each of which creates 60 items on B.
fn repeat_requests(fleet: &mut Fleet, request_count: usize) {
    repeat_requests_with(fleet, request_count, None);
}

/// Like [`repeat_requests`]. Each request also sets a field of the supply on `other_board`.
fn repeat_requests_with(fleet: &mut Fleet, request_count: usize, other_board: Option<char>) {
    let (backup, board) = (fleet.replicas[OFFICE].store().clone(), fleet.boards[&'B']);
    let start_s = fleet.now.wall_s;
    for _ in 0..2 {
        fleet.replicas[OFFICE] = fleet.open_replica(OFFICE, false, backup.clone());
        let mut random = ChaCha8Rng::seed_from_u64(start_s);
        for index in 0..request_count {
            let mut build_create = || {
                let item = format!("{:x}{:x}", random.random::<u128>(), random.random::<u128>());
                json!({"op": "create", "board": board, "item": item})
            };
            let build_set = |name| json!({"op": "set", "board": fleet.boards[&name], "item": "supply", "fields": {"index": index}});
            let creates = Value::from_iter((0..60).map(|_| build_create()).chain(other_board.map(build_set)));
            let operations: Vec<Operation> = serde_json::from_value(creates).unwrap();
            fleet.replicas[OFFICE]
                .commit(&operations, Some(&format!("{start_s}-{index}")), fleet.now)
                .unwrap();
        }
        fleet.flush(OFFICE);
        fleet.run_meeting(OFFICE, ARCHIVE, false);
        fleet.now.wall_s += 10;
    }
}

#[test]
fn notices_longer_than_a_window_resume_after_restarts() {
    let mut fleet = Fleet::new(&["*", "A", "AB"]);
    repeat_requests_with(&mut fleet, 8, Some('A'));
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
fn postponed_notices_longer_than_a_window_resume_after_restarts() {
    let mut fleet = Fleet::new(&["*", "A", "B"]);
    repeat_requests(&mut fleet, 8);
    let mut network = Network::new(fleet, ARCHIVE);
    for _ in 0..60 {
        network.fleet.add(ARCHIVE, "A");
        network.fleet.restart(TABLET);
        network.interrupt_meeting([TABLET, ARCHIVE], 2_000);
    }
    assert_eq!(network.fleet.get_count(TABLET, 'A'), Some(60));
    assert!(has_all_notices(&mut network.fleet, TABLET));
}

/// Whether `device` has each notice of the archive: it is then sent none.
fn has_all_notices(fleet: &mut Fleet, device: usize) -> bool {
    fleet.run_meeting(device, ARCHIVE, false) < 2_000
}

#[test]
fn notices_of_other_boards_follow_the_edits_and_still_arrive() {
    for (sender, has_earlier_notices) in [(ARCHIVE, false), (ARCHIVE, true), (MATE, false), (MATE, true)] {
        let mut fleet = Fleet::new(&["*", "A", "B", "A"]);
        if has_earlier_notices {
            repeat_requests(&mut fleet, 40);
            fleet.meet_all();
        }
        repeat_requests(&mut fleet, 40);
        fleet.run_meeting(MATE, ARCHIVE, false);
        let mut network = Network::new(fleet, ARCHIVE);
        for index in 1..=25 {
            network.fleet.add(sender, "A");
            network.fleet.restart(TABLET);
            network.interrupt_meeting([TABLET, sender], 8_000);
            assert_eq!(network.fleet.get_count(TABLET, 'A'), Some(index), "{sender} {has_earlier_notices}");
        }
        assert!(has_all_notices(&mut network.fleet, TABLET), "{sender} {has_earlier_notices}");
    }
}

#[test]
fn the_notice_of_a_task_that_has_moved_to_the_requester_precedes_that_move() {
    for sender in [ARCHIVE, MATE] {
        let mut fleet = Fleet::new(&["*", "A", "AB", "C"]);
        let [target, source] = ['A', 'B'].map(|name| fleet.boards[&name]);
        repeat_requests(&mut fleet, 40);
        fleet.commit(OFFICE, json!([{"op": "create", "board": source, "item": "task"}]));
        fleet.run_meeting(OFFICE, ARCHIVE, false);
        let build_set =
            |status| json!([{"op": "set", "board": source, "item": "task", "fields": {"status": status}}]);
        let request: Vec<Operation> = serde_json::from_value(build_set("started")).unwrap();
        let backup = fleet.replicas[OFFICE].store().clone();
        for is_retry in [false, true] {
            fleet.now.wall_s += 10;
            fleet.replicas[OFFICE] = fleet.open_replica(OFFICE, false, backup.clone());
            fleet.replicas[OFFICE].commit(&request, Some("start"), fleet.now).unwrap();
            let later = json!([{"op": "move", "board": source, "item": "task", "to": target}]);
            fleet.commit(OFFICE, if is_retry { later } else { build_set("done") });
            fleet.run_meeting(OFFICE, ARCHIVE, false);
        }
        fleet.run_meeting(MATE, TABLET, true);
        fleet.run_meeting(MATE, ARCHIVE, true);
        let mut network = Network::new(fleet, ARCHIVE);
        network.interrupt_meeting([TABLET, sender], 8_000);
        let task = network.fleet.replicas[TABLET].view().get_board(target).unwrap().get_item(target, "task");
        assert_eq!(task.map(|task| json!(task.fields)), Some(json!({"status": "done"})), "sender {sender}");
        assert!(!has_all_notices(&mut network.fleet, TABLET));
    }
}

#[test]
fn a_statement_with_a_first_byte_above_zero_follows_the_others() {
    let mut fleet = Fleet::new(&["*", "A"]);
    let create_statement = |index: u8| SignedNotice {
        notice: Notice::Statement([u8::from(index < 20), index].into()),
        signature: vec![0; 64],
    };
    let statements = Delivery::Notices((0..200).map(create_statement).collect());
    apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![statements], fleet.now).unwrap();
    let mut network = Network::new(fleet, ARCHIVE);
    for _ in 0..20 {
        network.interrupt_meeting([TABLET, ARCHIVE], 3_000);
        let view = network.fleet.replicas[TABLET].view();
        let is_early =
            |signed: &&SignedNotice| matches!(&signed.notice, Notice::Statement(content) if content[0] == 0);
        let early_count = view.notices().filter(is_early).count();
        assert!(early_count == 180 || early_count == view.notices().count());
    }
    assert_eq!(count_orders(&network.fleet, TABLET), 200);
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

#[test]
fn entry_on_a_restricted_board_never_precedes_a_statement() {
    let mut fleet = Fleet::new(&["*", "A"]);
    let notice = Notice::Statement([0; 200].into());
    let statement = SignedNotice { notice: notice.clone(), signature: Vec::new() };
    apply_deliveries(&mut fleet.replicas[TABLET], vec![Delivery::Notices(vec![statement])], fleet.now)
        .unwrap();
    let board = fleet.replicas[TABLET].create_board(&format!("{SEALED_PREFIX}name")).unwrap();
    let ordinary = fleet.add(TABLET, "A");
    let restricted = fleet.commit(TABLET, json!([{"op": "create", "board": board, "item": "patient"}]));
    let mut has_ordinary_preceded = false;
    for byte_limit in (0..).step_by(10) {
        let is_complete = fleet.meet_briefly(TABLET, ARCHIVE, byte_limit);
        let view = fleet.replicas[ARCHIVE].view();
        let has_statement = view.get_statements().iter().any(|signed| signed.notice == notice);
        assert!(has_statement || !view.whole_dots().contains(restricted), "after {byte_limit} bytes");
        has_ordinary_preceded |= !has_statement && view.whole_dots().contains(ordinary);
        if is_complete {
            break;
        }
    }
    assert!(has_ordinary_preceded && fleet.replicas[ARCHIVE].view().visible_cut().contains(restricted));
}
