//! A request that a restored device commits again does not overwrite the edits that followed its first commit.

mod base_snapshots;
mod created_boards;
mod fetched_history;
mod hash_collisions;
mod log_gaps;
mod random_histories;
mod redirections;

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::{BoardUpdate, Operation};
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{
    BoardId, BoardSet, Change, Delivery, DeviceId, Dot, MemoryStore, Notice, Replica, ReplicaConfig,
    SignedNotice, View,
};
use serde_json::{Value, json};

use crate::fleet::Fleet;

const TABLET: usize = 0;
const MATE: usize = 1;
const ARCHIVE: usize = 2;

/// A fleet with the task `t` on X, and a backup of the tablet.
fn create_fleet() -> (Fleet, MemoryStore) {
    let mut fleet = Fleet::new(&["XY", "XYZ", "*"]);
    fleet.commit(TABLET, build_create(&fleet, "t", "open"));
    fleet.meet_all();
    let backup = fleet.replicas[TABLET].store().clone();
    (fleet, backup)
}

fn build_create(fleet: &Fleet, item: &str, status: &str) -> Value {
    json!([{"op": "create", "board": fleet.boards[&'X'], "item": item, "fields": {"status": status}}])
}

fn build_set(fleet: &Fleet, item: &str, status: &str) -> Value {
    json!([{"op": "set", "board": fleet.boards[&'X'], "item": item, "fields": {"status": status}}])
}

fn build_move(fleet: &Fleet, from: char, to: char) -> Value {
    json!([{"op": "move", "board": fleet.boards[&from], "item": "t", "to": fleet.boards[&to]}])
}

fn build_delete(fleet: &Fleet, board: char, item: &str) -> Value {
    json!([{"op": "delete", "board": fleet.boards[&board], "item": item}])
}

fn commit_request(fleet: &mut Fleet, device: usize, operations: &Value, request_id: &str) -> Dot {
    fleet.now.wall_s += 10;
    let operations: Vec<Operation> = serde_json::from_value(operations.clone()).unwrap();
    let dot = fleet.replicas[device].commit(&operations, Some(request_id), fleet.now).unwrap();
    fleet.flush(device);
    dot
}

fn restore_tablet(fleet: &mut Fleet, backup: &MemoryStore) {
    fleet.replicas[TABLET] = fleet.open_replica(TABLET, false, backup.clone());
}

/// Restores the tablet, which then shows its later transactions from the mate's snapshots, without their request hashes.
fn restore_from_snapshots(fleet: &mut Fleet, backup: &MemoryStore) {
    [MATE, ARCHIVE].into_iter().for_each(|device| fleet.compact(device));
    restore_tablet(fleet, backup);
    fleet.run_meeting(TABLET, MATE, true);
    assert_eq!(fleet.hash_board(TABLET, 'X'), fleet.hash_board(MATE, 'X'));
}

/// The board and the status of `item` on the archive, once every device shows the same.
fn find_outcome(fleet: &mut Fleet, item: &str) -> Option<(char, Value)> {
    fleet.meet_all();
    for (device, board) in [(TABLET, 'X'), (TABLET, 'Y'), (MATE, 'X'), (MATE, 'Y'), (MATE, 'Z')] {
        assert_eq!(fleet.hash_board(device, board), fleet.hash_board(ARCHIVE, board));
    }
    let view = fleet.replicas[ARCHIVE].view();
    fleet.boards.iter().find_map(|(&name, &board)| {
        Some((name, json!(view.get_board(board).unwrap().get_item(board, item)?.fields["status"])))
    })
}

#[test]
fn a_retry_keeps_an_edit_that_only_a_snapshot_has_brought() {
    for (kind, status) in [("set", "done"), ("delete", "done"), ("move", "open")] {
        let (mut fleet, backup) = create_fleet();
        let (request, edit) = match kind {
            "move" => (build_move(&fleet, 'X', 'Y'), build_move(&fleet, 'Y', 'X')),
            "delete" => (build_delete(&fleet, 'X', "t"), build_create(&fleet, "t", "done")),
            _ => (build_set(&fleet, "t", "started"), build_set(&fleet, "t", "done")),
        };
        for (device, operations) in [(TABLET, &request), (MATE, &edit)] {
            commit_request(&mut fleet, device, operations, "request");
            fleet.meet_all();
        }
        restore_from_snapshots(&mut fleet, &backup);
        commit_request(&mut fleet, TABLET, &request, "request");
        fleet.restart(TABLET);
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!(status))), "{kind}");
    }
}

#[test]
fn a_move_keeps_a_value_that_has_the_stamp_of_a_void_copy() {
    let (mut fleet, backup) = create_fleet();
    let holder = fleet.add_device("X");
    let request = build_set(&fleet, "t", "done");
    commit_request(&mut fleet, TABLET, &request, "request");
    fleet.meet_all();
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "request");
    let board = fleet.boards[&'X'];
    fleet.commit(MATE, json!([{"op": "set", "board": board, "item": "t", "fields": {"note": "Saw"}}]));
    fleet.now.wall_s += 60;
    fleet.commit(MATE, build_move(&fleet, 'X', 'Z'));
    fleet.run_meeting(holder, MATE, true);
    fleet.commit(MATE, build_move(&fleet, 'Z', 'X'));
    for device in [TABLET, MATE, holder].repeat(2) {
        fleet.run_meeting(device, ARCHIVE, true);
    }
    for device in [TABLET, MATE, ARCHIVE, holder] {
        let task = fleet.replicas[device].view().get_board(board).unwrap().get_item(board, "t");
        let fields = task.map(|task| json!(task.fields));
        assert_eq!(fields, Some(json!({"status": "done", "note": "Saw"})), "device {device}");
    }
}

#[test]
fn a_move_does_not_grow_with_the_void_copies_of_its_task_and_needs_no_repair() {
    let measure_move = |retry_count: usize| {
        let (mut fleet, backup) = create_fleet();
        for _ in 0..2 {
            restore_tablet(&mut fleet, &backup);
            for index in 0..retry_count {
                let request = match index % 3 {
                    0 => build_set(&fleet, "t", &index.to_string()),
                    1 => build_move(&fleet, 'X', 'Y'),
                    _ => build_move(&fleet, 'Y', 'X'),
                };
                commit_request(&mut fleet, TABLET, &request, &index.to_string());
            }
            fleet.meet_all();
        }
        let count_entries = |fleet: &Fleet| fleet.replicas[ARCHIVE].view().visible_cut().count_dots();
        let entry_count = count_entries(&fleet);
        let dot = fleet.commit(MATE, build_move(&fleet, 'X', 'Z'));
        fleet.meet_all();
        assert_eq!(count_entries(&fleet), entry_count + 1);
        let mut length = 0;
        fleet.replicas[MATE]
            .store()
            .scan_entries(&[dot.into()], &mut |entry| length = entry.body.len())
            .unwrap();
        length
    };
    let [few, many] = [3, 90].map(measure_move);
    assert!(many < few + 20, "the move takes {few} B after 3 retries, and {many} B after 90");
}

#[test]
fn a_retried_addition_that_began_its_counter_counts_once() {
    let (mut fleet, backup) = create_fleet();
    let board = fleet.boards[&'X'];
    let request = json!([{"op": "add", "board": board, "item": "supply", "counter": "count", "delta": 3}]);
    let first = commit_request(&mut fleet, TABLET, &request, "request");
    fleet.meet_all();
    restore_from_snapshots(&mut fleet, &backup);
    assert_ne!(commit_request(&mut fleet, TABLET, &request, "request"), first);
    fleet.meet_all();
    for replica in &fleet.replicas {
        let supply = replica.view().get_board(board).unwrap().get_item(board, "supply").unwrap();
        assert_eq!(supply.counters["count"], 3);
    }
}

#[test]
fn a_rebuild_without_the_latest_edit_in_its_log_shows_no_earlier_one() {
    let (mut fleet, backup) = create_fleet();
    for (index, (device, status)) in
        [(TABLET, "a"), (TABLET, "b"), (MATE, "a"), (TABLET, "a")].into_iter().enumerate()
    {
        if index == 3 {
            restore_tablet(&mut fleet, &backup);
        }
        let request = build_set(&fleet, "t", status);
        commit_request(&mut fleet, device, &request, status);
        fleet.meet_all();
    }
    let (view, device) = (fleet.replicas[TABLET].view(), DeviceId(TABLET as u32));
    let (mut records, mut entries) = (Vec::new(), Vec::new());
    view.encode_board_update(None, &mut |record| records.push(record.to_vec()));
    let own = view.visible_cut().select_device(device);
    fleet.replicas[TABLET].store().scan_dots(&own, &mut |entry| entries.push(entry.to_entry())).unwrap();
    let mirrored =
        View::decode_board_updates(device, &Vec::from_iter(records.iter().map(Vec::as_slice))).unwrap();
    fleet.replicas[TABLET] =
        Replica::open_from_view(ReplicaConfig::new(device, false, 99), MemoryStore::new(), &mirrored)
            .unwrap();
    fleet.replicas[TABLET].ingest(Delivery::Recovered(entries), fleet.now).unwrap();
    fleet.flush(TABLET);
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("a"))));
}

#[test]
fn a_reused_request_id_with_other_values_is_a_new_write() {
    let (mut fleet, backup) = create_fleet();
    for status in ["started", "done"] {
        restore_tablet(&mut fleet, &backup);
        let request = build_set(&fleet, "t", status);
        commit_request(&mut fleet, TABLET, &request, "request");
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!(status))));
    }
}

/// Commits each of `history` and spreads it. The tablet's index in `history` is its `request_id`.
fn commit_history(fleet: &mut Fleet, history: &[(usize, &Value)]) {
    for (index, (device, operations)) in history.iter().enumerate() {
        commit_request(fleet, *device, operations, &index.to_string());
        fleet.meet_all();
    }
}

#[test]
fn a_delete_that_is_retried_before_any_meeting_keeps_the_later_item() {
    let (mut fleet, backup) = create_fleet();
    let (request, edit) = (build_delete(&fleet, 'X', "t"), build_create(&fleet, "t", "new"));
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("new"))));
}

#[test]
fn a_retried_delete_of_a_supply_keeps_its_count_and_a_later_addition() {
    let (mut fleet, backup) = create_fleet();
    let request = build_delete(&fleet, 'X', "supply");
    let edit =
        json!([{"op": "create", "board": fleet.boards[&'X'], "item": "supply", "counters": {"count": 7}}]);
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_from_snapshots(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    fleet.add(MATE, "X");
    fleet.meet_all();
    assert_eq!([TABLET, MATE, ARCHIVE].map(|device| fleet.get_count(device, 'X')), [Some(8); 3]);
}

#[test]
fn a_retried_rename_and_closing_keeps_the_later_name_and_reopening() {
    let (mut fleet, backup) = create_fleet();
    let board = fleet.boards[&'X'];
    let update_board = |fleet: &mut Fleet, device: usize, name, closed| {
        fleet.now.wall_s += 10;
        let update = BoardUpdate { name: Some(name), closed: Some(closed) };
        fleet.replicas[device].update_board(board, update, Some("update"), fleet.now).unwrap();
        fleet.flush(device);
    };
    update_board(&mut fleet, TABLET, "first", true);
    fleet.run_meeting(TABLET, MATE, true);
    update_board(&mut fleet, MATE, "second", false);
    // The retry lists other fingerprints than the first commit.
    fleet.commit(MATE, build_set(&fleet, "t", "done"));
    fleet.run_meeting(MATE, ARCHIVE, true);
    restore_from_snapshots(&mut fleet, &backup);
    update_board(&mut fleet, TABLET, "first", true);
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("done"))));
    for replica in &fleet.replicas {
        assert_eq!(replica.view().get_board_info(board).name.as_deref(), Some("second"));
        assert!(!replica.view().get_board(board).unwrap().is_closed());
    }
}

#[test]
fn a_void_delete_does_not_revive_a_task_that_was_deleted_before_the_retry() {
    let (mut fleet, backup) = create_fleet();
    let (request, edit) = (build_delete(&fleet, 'X', "t"), build_create(&fleet, "t", "new"));
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_from_snapshots(&mut fleet, &backup);
    commit_request(&mut fleet, MATE, &request, "unseen");
    commit_request(&mut fleet, TABLET, &request, "0");
    assert_eq!(find_outcome(&mut fleet, "t"), None);
}

#[test]
fn retries_before_and_after_a_meeting_are_both_void() {
    let (mut fleet, backup) = create_fleet();
    let requests = ["first", "second"].map(|status| build_set(&fleet, "t", status));
    commit_history(&mut fleet, &[(TABLET, &requests[0]), (TABLET, &requests[1])]);
    [MATE, ARCHIVE].into_iter().for_each(|device| fleet.compact(device));
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &requests[0], "0");
    fleet.run_meeting(TABLET, MATE, true);
    commit_request(&mut fleet, TABLET, &requests[1], "1");
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("second"))));
}

const TASKS: [&str; 2] = ["a", "b"];

/// An item id, and a field name or [`LOCATION`].
type Register = (String, String);

const LOCATION: &str = "board";

/// Random transactions and retries, and the outcome that the first commits alone have.
struct History {
    fleet: Fleet,
    random: ChaCha8Rng,
    /// The tablet's transactions from before its restore. The index is the `request_id`.
    requests: Vec<Value>,
    /// A deleted task has the location `null`.
    expected: BTreeMap<Register, Value>,
}

impl History {
    /// The board and the fields of each copy of `item` that `device` shows.
    fn list_copies(&self, device: usize, item: &str) -> Vec<(char, Value)> {
        let view = self.fleet.replicas[device].view();
        let find_copy = |(&name, &board)| {
            let slots = view.get_board(board).ok()?;
            let has_suffix = |slot: &ridgesync_core::items::Slot| slot.id().contains('~');
            assert!(!slots.slots().any(has_suffix), "board {name} has two items with one id");
            Some((name, json!(slots.get_item(board, item)?.fields)))
        };
        self.fleet.boards.iter().filter_map(find_copy).collect()
    }

    /// A transaction on one or both tasks. A move also writes one value to the task's `status` and to a supply.
    fn draw_transaction(&mut self, device: usize, may_create: bool) -> Value {
        let (boards, mut operations) = (self.fleet.boards.clone(), Vec::new());
        let tasks = [&TASKS[..1], &TASKS[1..], &TASKS[..]][self.random.random_range(0..3)];
        for &item in tasks {
            let source = self.list_copies(device, item).first().map(|(name, _)| *name);
            let targets = if device == TABLET { &['X', 'Y'][..] } else { &['X', 'Y', 'X', 'Y', 'Z'] };
            let target = *targets.choose(&mut self.random).unwrap();
            let (to, status) = (boards[&target], format!("{target}{}", self.fleet.now.wall_s));
            let set_supply =
                json!({"op": "set", "board": boards[&'X'], "item": "supply", "fields": {item: status}});
            let Some(source) = source else {
                let create = json!({"op": "create", "board": to, "item": item, "fields": {"status": status}});
                operations.extend([create, set_supply].into_iter().filter(|_| may_create));
                continue;
            };
            let board = boards[&source];
            let build_set =
                |name: &str| json!({"op": "set", "board": board, "item": item, "fields": {name: status}});
            match self.random.random_range(0..8) {
                0 => operations.push(json!({"op": "delete", "board": board, "item": item})),
                1..7 if target != source => operations.extend([
                    build_set("status"),
                    json!({"op": "move", "board": board, "item": item, "to": to}),
                    set_supply,
                ]),
                _ => operations.push(build_set("note")),
            }
        }
        operations.into()
    }

    /// Returns whether `device` has committed `operations` as a new transaction.
    fn commit(&mut self, device: usize, operations: &Value, request_id: &str, is_retry: bool) -> bool {
        self.fleet.now.wall_s += 10;
        let (replica, parsed) =
            (&mut self.fleet.replicas[device], serde_json::from_value::<Vec<Operation>>(operations.clone()));
        if replica.find_request(request_id).unwrap().is_some()
            || replica.commit(&parsed.unwrap(), Some(request_id), self.fleet.now).is_err()
        {
            return false;
        }
        self.fleet.flush(device);
        for operation in operations.as_array().unwrap().iter().filter(|_| !is_retry) {
            let (item, kind) = (operation["item"].as_str().unwrap(), operation["op"].as_str().unwrap());
            let mut writes = operation["fields"].as_object().cloned().unwrap_or_default();
            if kind == "create" {
                writes.extend([(LOCATION.into(), operation["board"].clone()), ("note".into(), Value::Null)]);
            } else if kind != "set" {
                writes.insert(LOCATION.into(), operation["to"].clone());
            }
            self.expected.extend(writes.into_iter().map(|(name, value)| ((item.to_owned(), name), value)));
        }
        true
    }

    /// Commits a random transaction, and returns it unless it was refused.
    fn commit_random(&mut self, device: usize, request_id: &str, may_create: bool) -> Option<Value> {
        let operations = self.draw_transaction(device, may_create);
        self.commit(device, &operations, request_id, false).then_some(operations)
    }

    /// Checks that each task is on at most one board, and that its move and its `status` are from one transaction.
    fn check_tasks(&self, device: usize) {
        for item in TASKS {
            let copies = self.list_copies(device, item);
            assert!(copies.len() <= 1, "device {device} shows {copies:?}");
            for (board, fields) in copies {
                assert!(
                    fields["status"].as_str().unwrap().starts_with(board),
                    "device {device} shows {fields} on {board}"
                );
            }
        }
    }

    /// Checks the archive's items.
    fn check_outcome(&self) {
        let supply = self.list_copies(ARCHIVE, "supply").remove(0).1;
        for ((item, name), expected) in &self.expected {
            let copy = self.list_copies(ARCHIVE, item).into_iter().next();
            let actual = match &copy {
                None if name == LOCATION => Value::Null,
                None => continue,
                Some((board, _)) if name == LOCATION => json!(self.fleet.boards[board]),
                Some((_, fields)) => fields[name].clone(),
            };
            assert_eq!(&actual, expected, "{name} of {item}");
            assert!(
                name != "status" || actual == supply[item],
                "{item} has {actual}, and the supply {supply}"
            );
        }
    }
}

/// Returns the count of the retries that have committed.
fn run_history(seed: u64) -> usize {
    let (fleet, backup) = create_fleet();
    let (requests, expected) = Default::default();
    let mut history = History { fleet, random: ChaCha8Rng::seed_from_u64(seed), requests, expected };
    (0..4).for_each(|index| _ = history.commit_random(MATE, &index.to_string(), true));
    for step in 0..10 {
        history.fleet.meet_all();
        if history.random.random() {
            let request = history.commit_random(TABLET, &history.requests.len().to_string(), false);
            history.requests.extend(request);
        } else {
            history.commit_random(MATE, &format!("early {step}"), true);
        }
    }
    history.fleet.meet_all();
    restore_from_snapshots(&mut history.fleet, &backup);
    // In the other histories, a retry can also beat an edit that the tablet has not shown.
    let (meets_before_retry, mut retry_count) = (!seed.is_multiple_of(3), 0);
    for step in 0..16 {
        match history.random.random_range(0..12) {
            0..2 => _ = history.commit_random(TABLET, &format!("late {step}"), false),
            2..4 => _ = history.commit_random(MATE, &format!("late {step}"), false),
            4 => history.fleet.restart(TABLET),
            5 => _ = history.fleet.run_meeting(TABLET, MATE, true),
            _ if history.requests.is_empty() => {}
            _ => {
                let index = history.random.random_range(0..history.requests.len());
                let request = history.requests[index].clone();
                if meets_before_retry {
                    history.fleet.run_meeting(TABLET, MATE, true);
                }
                retry_count += usize::from(history.commit(TABLET, &request, &index.to_string(), true));
            }
        }
        [TABLET, MATE].into_iter().for_each(|device| history.check_tasks(device));
    }
    if history.random.random_ratio(1, 4) {
        history.fleet.change_replica_set(TABLET, "", if history.random.random() { "X" } else { "Y" });
    }
    for _ in 0..4 {
        let device = history.random.random_range(TABLET..=ARCHIVE);
        history.fleet.run_meeting(device, (device + 1) % 3, true);
        (TABLET..=ARCHIVE).for_each(|device| history.check_tasks(device));
    }
    history.fleet.change_replica_set(TABLET, "XY", "");
    history.fleet.meet_all();
    find_outcome(&mut history.fleet, "t");
    history.check_tasks(ARCHIVE);
    history.check_outcome();
    retry_count
}

/// Calls `run` with `seed_count` seeds. It returns the count of the retries that have committed.
fn run_seeds(seed_count: u64, run: fn(u64) -> usize) {
    let results =
        Vec::from_iter((0..seed_count).map(|seed| std::panic::catch_unwind(|| run(seed)).map_err(|_| seed)));
    assert_eq!(
        Vec::from_iter(results.iter().filter_map(|result| result.err())),
        [0u64; 0],
        "these seeds failed"
    );
    assert!(
        results.into_iter().flatten().sum::<usize>() as u64 >= seed_count,
        "too few retries have committed"
    );
}

#[test]
fn random_retries_lose_no_later_edit_duplicate_no_task_and_split_no_transaction() {
    run_seeds(300, run_history);
}

#[test]
fn an_edit_that_directly_follows_a_retry_stays() {
    for (lead_s, lag_s) in [(0, 0), (86_400, 0), (86_400, 60)] {
        let (mut fleet, backup) = create_fleet();
        let [request, edit, last_edit] =
            ["open", "started", "done"].map(|status| build_set(&fleet, "t", status));
        commit_history(&mut fleet, &[(TABLET, &request)]);
        fleet.now.wall_s += lead_s;
        commit_request(&mut fleet, MATE, &edit, "edit");
        fleet.now.wall_s -= lead_s;
        fleet.meet_all();
        restore_from_snapshots(&mut fleet, &backup);
        commit_request(&mut fleet, TABLET, &request, "0");
        fleet.run_meeting(TABLET, MATE, true);
        fleet.now.wall_s -= lag_s;
        fleet.commit(MATE, last_edit);
        fleet.now.wall_s += lag_s;
        fleet.run_meeting(TABLET, ARCHIVE, true);
        assert_eq!(
            find_outcome(&mut fleet, "t"),
            Some(('X', json!("done"))),
            "lead_s {lead_s}, lag_s {lag_s}"
        );
    }
}

/// The tablet only repeats requests, and the mate's further edits reach it after that. Returns the count of the retries.
fn run_unseen_history(seed: u64) -> usize {
    let (mut fleet, _) = create_fleet();
    let second_archive = fleet.add_device("*");
    let (requests, expected) = Default::default();
    let mut history = History { fleet, random: ChaCha8Rng::seed_from_u64(seed), requests, expected };
    (0..4).for_each(|index| _ = history.commit_random(MATE, &index.to_string(), true));
    history.fleet.meet_all();
    let backup = history.fleet.replicas[TABLET].store().clone();
    let is_after_meeting = seed.is_multiple_of(2);
    for step in 0..10 {
        if history.random.random() {
            let shows_tasks =
                TASKS.iter().all(|item| history.list_copies(TABLET, item) == history.list_copies(MATE, item));
            let request = history.commit_random(
                TABLET,
                &history.requests.len().to_string(),
                is_after_meeting && shows_tasks,
            );
            history.requests.extend(request);
        } else {
            history.commit_random(MATE, &format!("early {step}"), is_after_meeting);
        }
        history.fleet.meet_all();
    }
    match is_after_meeting {
        true => restore_from_snapshots(&mut history.fleet, &backup),
        false => restore_tablet(&mut history.fleet, &backup),
    }
    let (mut retry_count, mut repeated) = (0, Vec::new());
    for step in 0..12 {
        if history.requests.is_empty() || history.random.random_ratio(1, 5) {
            history.commit_random(MATE, &format!("late {step}"), false);
        } else {
            let index = history.random.random_range(0..history.requests.len());
            let request = history.requests[index].clone();
            if history.commit(TABLET, &request, &index.to_string(), true) {
                retry_count += 1;
                repeated.push(request.as_array().unwrap().clone());
            }
        }
    }
    for _ in 0..8 {
        let [dialer, listener] =
            [TABLET, MATE, ARCHIVE, second_archive].choose_multiple_array(&mut history.random).unwrap();
        history.fleet.run_meeting(dialer, listener, true);
        if history.random.random_ratio(1, 4) {
            history.fleet.restart(listener);
        }
    }
    history.fleet.meet_all();
    find_outcome(&mut history.fleet, "t");
    history.check_tasks(ARCHIVE);
    history.check_outcome();
    let cut = history.fleet.replicas[ARCHIVE].view().visible_cut().clone();
    history.fleet.restart(ARCHIVE);
    history.fleet.meet_all();
    assert_eq!(*history.fleet.replicas[ARCHIVE].view().visible_cut(), cut, "the repairs do not end");
    retry_count
}

#[test]
fn random_retries_keep_the_edits_that_their_device_has_not_shown() {
    run_seeds(200, run_unseen_history);
}

#[test]
fn the_item_of_a_retried_create_stays_only_with_its_edits() {
    for (is_edited, is_edit_late) in [(false, false), (true, false), (true, true)] {
        let (mut fleet, backup) = create_fleet();
        let (request, edit) = (build_create(&fleet, "new", "open"), build_delete(&fleet, 'X', "new"));
        commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
        restore_from_snapshots(&mut fleet, &backup);
        commit_request(&mut fleet, TABLET, &request, "0");
        fleet.run_meeting(TABLET, MATE, true);
        if is_edited {
            let note =
                json!([{"op": "set", "board": fleet.boards[&'X'], "item": "new", "fields": {"note": 1}}]);
            commit_request(&mut fleet, MATE, &note, "note");
        }
        fleet.run_meeting(if is_edit_late { TABLET } else { MATE }, ARCHIVE, true);
        assert_eq!(find_outcome(&mut fleet, "new"), is_edited.then(|| ('X', json!("open"))));
    }
}

#[test]
fn without_an_archive_the_author_undoes_a_retry_from_its_log() {
    let mut fleet = Fleet::new(&["XY", "XYZ", "XYZ"]);
    fleet.commit(TABLET, build_create(&fleet, "t", "open"));
    let backup = fleet.replicas[TABLET].store().clone();
    let (request, edit) = (build_move(&fleet, 'X', 'Y'), build_move(&fleet, 'Y', 'Z'));
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('Z', json!("open"))));
}

#[test]
fn a_retry_from_a_slow_clock_does_not_undo_its_first_commit() {
    for (lag_s, follows_edit) in [(100, true), (86_400, true), (86_400, false)] {
        let (mut fleet, backup) = create_fleet();
        fleet.now.wall_s += 600;
        let [edit, request] = ["assigned", "done"].map(|status| build_set(&fleet, "t", status));
        commit_request(&mut fleet, MATE, &edit, "edit");
        if follows_edit {
            fleet.meet_all();
        }
        commit_history(&mut fleet, &[(TABLET, &request)]);
        restore_tablet(&mut fleet, &backup);
        fleet.now.wall_s -= lag_s;
        commit_request(&mut fleet, TABLET, &request, "0");
        fleet.now.wall_s += lag_s;
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("done"))), "lag_s {lag_s}");
    }
}

/// The mate creates another item with a clock that is `lead_s` ahead.
fn commit_future_stamp(fleet: &mut Fleet, lead_s: u64) {
    fleet.now.wall_s += lead_s;
    fleet.commit(MATE, build_create(fleet, "other", "open"));
    fleet.now.wall_s -= lead_s;
    fleet.meet_all();
}

#[test]
fn an_own_edit_in_the_second_of_a_retry_stays() {
    let (mut fleet, _) = create_fleet();
    let fast = fleet.add_device("X");
    fleet.meet_all();
    let backup = fleet.replicas[TABLET].store().clone();
    let [request, edit, last_edit] = ["open", "started", "done"].map(|status| build_set(&fleet, "t", status));
    commit_request(&mut fleet, TABLET, &request, "0");
    fleet.run_meeting(TABLET, MATE, true);
    commit_request(&mut fleet, MATE, &edit, "edit");
    fleet.now.wall_s += 86_400;
    fleet.commit(fast, build_create(&fleet, "other", "open"));
    fleet.now.wall_s -= 86_400;
    restore_tablet(&mut fleet, &backup);
    fleet.run_meeting(TABLET, fast, true);
    commit_request(&mut fleet, TABLET, &request, "0");
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, MATE, true));
    fleet.commit(TABLET, last_edit);
    (0..2).for_each(|_| _ = fleet.run_meeting(MATE, ARCHIVE, true));
    fleet.run_meeting(TABLET, MATE, true);
    let (board, view) = (fleet.boards[&'X'], fleet.replicas[TABLET].view());
    assert_eq!(json!(view.get_board(board).unwrap().get_item(board, "t").unwrap().fields["status"]), "done");
}

#[test]
fn a_copy_behind_a_stamp_is_the_first_commit_only_for_the_edits_that_follow_it() {
    for is_retry_slow in [false, true] {
        let (mut fleet, _) = create_fleet();
        commit_future_stamp(&mut fleet, 60);
        let (backup, start_s) = (fleet.replicas[TABLET].store().clone(), fleet.now.wall_s);
        let [request, edit] = ["request", "edit"].map(|status| build_set(&fleet, "t", status));
        if !is_retry_slow {
            commit_history(&mut fleet, &[(TABLET, &request)]);
        }
        fleet.now.wall_s += 600;
        commit_request(&mut fleet, MATE, &edit, "edit");
        if is_retry_slow {
            commit_history(&mut fleet, &[(TABLET, &request)]);
            fleet.now.wall_s = start_s;
        }
        restore_tablet(&mut fleet, &backup);
        commit_request(&mut fleet, TABLET, &request, "0");
        fleet.now.wall_s = start_s + 1200;
        let expected = if is_retry_slow { "request" } else { "edit" };
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!(expected))));
    }
}

#[test]
fn a_delete_in_the_second_of_a_retried_move_stays() {
    for follows_retry in [true, false] {
        let (mut fleet, backup) = create_fleet();
        let other = fleet.add_device("XYZ");
        let (request, edit) = (build_move(&fleet, 'X', 'Y'), build_move(&fleet, 'Y', 'Z'));
        commit_history(&mut fleet, &[(TABLET, &request)]);
        commit_request(&mut fleet, MATE, &edit, "edit");
        fleet.run_meeting(MATE, ARCHIVE, true);
        restore_tablet(&mut fleet, &backup);
        commit_request(&mut fleet, TABLET, &request, "0");
        if follows_retry {
            fleet.run_meeting(other, TABLET, true);
        } else {
            // The delete is the second commit of this second, so its stamp directly follows that of the retry.
            fleet.add(other, "X");
        }
        fleet.commit(other, build_delete(&fleet, 'Y', "t"));
        (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, ARCHIVE, true));
        assert_eq!(find_outcome(&mut fleet, "t"), None, "the deleted task has returned");
    }
}

#[test]
fn a_late_edit_wins_after_two_restores_with_retries_on_its_item() {
    let (mut fleet, backup) = create_fleet();
    let [request, edit, last_edit] = ["open", "started", "done"].map(|status| build_set(&fleet, "t", status));
    let build_note =
        |note| json!([{"op": "set", "board": fleet.boards[&'X'], "item": "t", "fields": {"note": note}}]);
    let [note_request, note_edit] = [1, 2].map(build_note);
    commit_history(&mut fleet, &[(TABLET, &request), (TABLET, &note_request), (MATE, &edit)]);
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    fleet.add(MATE, "X");
    fleet.commit(MATE, last_edit);
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, ARCHIVE, true));
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &note_edit, "note");
    commit_request(&mut fleet, TABLET, &note_request, "1");
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, ARCHIVE, true));
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("done"))));
}

#[test]
fn a_burst_of_requests_or_renames_after_a_fast_clock_takes_one_stamp_for_each() {
    let (mut fleet, _) = create_fleet();
    let board = fleet.boards[&'X'];
    let write_values = |fleet: &mut Fleet, device: usize, value: &str| {
        let operations: Vec<Operation> = serde_json::from_value(build_set(fleet, "t", value)).unwrap();
        fleet.replicas[device].commit(&operations, Some(value), fleet.now).unwrap();
        let update = BoardUpdate { name: Some(value), closed: None };
        fleet.replicas[device].update_board(board, update, None, fleet.now).unwrap();
        fleet.flush(device);
    };
    fleet.now.wall_s += 86_400;
    write_values(&mut fleet, MATE, "fast");
    fleet.now.wall_s -= 86_400;
    commit_future_stamp(&mut fleet, 86_460);
    (0..8).for_each(|index| write_values(&mut fleet, TABLET, &format!("sooner {index}")));
    fleet.now.wall_s += 1;
    write_values(&mut fleet, MATE, "later");
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("later"))));
    assert_eq!(fleet.replicas[ARCHIVE].view().get_board_info(board).name.as_deref(), Some("later"));
}

#[test]
fn retries_that_exchange_two_tasks_with_one_id_are_undone() {
    let (mut fleet, _) = create_fleet();
    fleet.change_replica_set(TABLET, "Z", "");
    fleet.commit(
        MATE,
        json!([{"op": "create", "board": fleet.boards[&'Y'], "item": "t", "fields": {"status": "other"}}]),
    );
    fleet.meet_all();
    let backup = fleet.replicas[TABLET].store().clone();
    let moves = [('X', 'Z'), ('Y', 'X'), ('Z', 'Y')].map(|(from, to)| build_move(&fleet, from, to));
    for (device, is_restored) in [(TABLET, false), (MATE, false), (TABLET, true)] {
        if is_restored {
            restore_tablet(&mut fleet, &backup);
        }
        for (index, request) in moves.iter().enumerate() {
            commit_request(&mut fleet, device, request, &index.to_string());
        }
        fleet.meet_all();
    }
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("open"))));
}

#[test]
fn a_first_commit_behind_a_future_stamp_precedes_a_retry_with_a_lower_entry_stamp() {
    let (mut fleet, backup) = create_fleet();
    commit_future_stamp(&mut fleet, 3_600);
    let [request, edit] = ["request", "edit"].map(|status| build_set(&fleet, "t", status));
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("edit"))));
}

#[test]
fn a_retried_delete_of_a_task_keeps_the_supply_that_has_taken_its_id() {
    let (mut fleet, backup) = create_fleet();
    let (request, mut edit) = (build_delete(&fleet, 'X', "t"), build_create(&fleet, "t", "new"));
    edit[0]["counters"] = json!({"count": 7});
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_from_snapshots(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("new"))));
}

#[test]
fn a_transfer_to_a_replaced_supply_counts_once() {
    for (replacer, is_replaced_first, is_after_meeting, lag_s) in [
        (MATE, false, true, 0),
        (MATE, false, false, 0),
        (MATE, true, false, 0),
        (MATE, true, false, 3_600),
        (TABLET, true, true, 0),
    ] {
        let (mut fleet, backup) = create_fleet();
        let build_add = |board, delta| json!({"op": "add", "board": fleet.boards[&board], "item": "supply", "counter": "count", "delta": delta});
        let transfer = json!([build_add('X', -5), build_add('Y', 5)]);
        let create =
            json!({"op": "create", "board": fleet.boards[&'Y'], "item": "supply", "counters": {"count": 40}});
        let replacement = json!([build_delete(&fleet, 'Y', "supply")[0], create]);
        let mut history = [(TABLET, &transfer), (replacer, &replacement)];
        history.rotate_left(usize::from(is_replaced_first));
        commit_history(&mut fleet, &history);
        match is_after_meeting {
            true => restore_from_snapshots(&mut fleet, &backup),
            false => restore_tablet(&mut fleet, &backup),
        }
        fleet.now.wall_s -= lag_s;
        for (index, (_, request)) in history.iter().enumerate().filter(|(_, (device, _))| *device == TABLET) {
            commit_request(&mut fleet, TABLET, request, &index.to_string());
        }
        fleet.now.wall_s += lag_s;
        fleet.meet_all();
        assert_eq!(
            ['X', 'Y'].map(|board| fleet.get_count(ARCHIVE, board)),
            [Some(-5), Some(if is_replaced_first { 45 } else { 40 })],
            "{replacer} {is_replaced_first} {is_after_meeting} {lag_s}"
        );
    }
}

#[test]
fn a_deleted_item_returns_only_for_an_edit_that_follows_its_delete_and_a_retried_create() {
    for follows_delete in [true, false] {
        let (mut fleet, backup) = create_fleet();
        let (request, delete) = (build_create(&fleet, "new", "open"), build_delete(&fleet, 'X', "new"));
        commit_history(&mut fleet, &[(TABLET, &request), (MATE, &delete)]);
        restore_tablet(&mut fleet, &backup);
        let retry = commit_request(&mut fleet, TABLET, &request, "0");
        // With the first commit in its log, the mate would exclude the retry at once.
        fleet.compact(MATE);
        fleet.copy_entry(retry, TABLET, MATE);
        fleet.commit(if follows_delete { MATE } else { TABLET }, build_set(&fleet, "new", "done"));
        assert_eq!(find_outcome(&mut fleet, "new"), follows_delete.then(|| ('X', json!("done"))));
    }
}

#[test]
fn a_move_that_follows_a_retried_move_does_not_list_the_first_commit_as_lost() {
    let (mut fleet, backup) = create_fleet();
    let request = build_move(&fleet, 'X', 'Y');
    commit_request(&mut fleet, TABLET, &request, "0");
    fleet.run_meeting(TABLET, ARCHIVE, true);
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    fleet.run_meeting(TABLET, MATE, true);
    fleet.commit(MATE, build_move(&fleet, 'Y', 'Z'));
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('Z', json!("open"))));
    assert_eq!(
        fleet.replicas[ARCHIVE].view().list_keyed_conflicts(BoardId(0)..=BoardId(u64::MAX)).count(),
        0
    );
}

/// The tablet adds 1 on X and on Y.
fn commit_draw(fleet: &mut Fleet) -> Dot {
    let build_add = |name| json!({"op": "add", "board": fleet.boards[&name], "item": "supply", "counter": "count", "delta": 1});
    let request = json!(['X', 'Y'].map(build_add));
    commit_request(fleet, TABLET, &request, "draw")
}

fn assert_counts(fleet: &Fleet, expected: i64) {
    for device in 0..fleet.replicas.len() {
        assert_eq!(
            ['X', 'Y'].map(|board| fleet.get_count(device, board)),
            [Some(expected); 2],
            "device {device}"
        );
    }
}

fn deliver(fleet: &mut Fleet, device: usize, delivery: Delivery) -> Vec<Change> {
    apply_deliveries(&mut fleet.replicas[device], vec![delivery], fleet.now).unwrap()
}

fn read_entries(fleet: &Fleet, device: usize, dot: Dot) -> Delivery {
    let mut entries = Vec::new();
    fleet.replicas[device]
        .store()
        .scan_entries(&[dot.into()], &mut |entry| entries.push(entry.to_entry()))
        .unwrap();
    Delivery::Entries(entries)
}

#[test]
fn changes_omit_a_void_copy_or_replace_only_its_boards() {
    for is_retry_first in [false, true] {
        let (mut fleet, backup) = create_fleet();
        let mut copies = [(); 2].map(|()| {
            restore_tablet(&mut fleet, &backup);
            let dot = commit_draw(&mut fleet);
            (dot, read_entries(&fleet, TABLET, dot))
        });
        let (first, retry) = (copies[0].0, copies[1].0);
        copies.rotate_left(usize::from(is_retry_first));
        let changes =
            Vec::from_iter(copies.into_iter().flat_map(|(_, entries)| deliver(&mut fleet, ARCHIVE, entries)));
        let transactions = Vec::from_iter(changes.iter().flat_map(|change| change.transactions.clone()));
        let replaced = BoardSet::from_iter(changes.iter().flat_map(|change| change.replaced_boards.clone()));
        assert_eq!(transactions, if is_retry_first { vec![retry, first] } else { vec![first] });
        assert_eq!(
            replaced,
            ['X', 'Y'].into_iter().filter(|_| is_retry_first).map(|name| fleet.boards[&name]).collect()
        );
        assert_eq!(fleet.get_count(ARCHIVE, 'X'), Some(1));
    }
}

#[test]
fn a_draw_counts_once_after_a_gap_in_the_log_of_the_archive() {
    for (is_retry_first, is_copy_damaged) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut fleet, backup) = create_fleet();
        let unrelated = fleet.commit(MATE, build_set(&fleet, "t", "done"));
        fleet.meet_all();
        let mut copies = [(); 2].map(|()| {
            restore_tablet(&mut fleet, &backup);
            let dot = commit_draw(&mut fleet);
            fleet.copy_entry(dot, TABLET, MATE);
            dot
        });
        copies.rotate_left(usize::from(is_retry_first));
        fleet.copy_entry(copies[0], MATE, ARCHIVE);
        deliver(
            &mut fleet,
            ARCHIVE,
            Delivery::Damaged(if is_copy_damaged { copies[0] } else { unrelated }.into()),
        );
        fleet.copy_entry(copies[1], MATE, ARCHIVE);
        fleet.restart(ARCHIVE);
        // The author takes no part.
        (0..2).for_each(|_| _ = fleet.run_meeting(MATE, ARCHIVE, true));
        assert_eq!([MATE, ARCHIVE].map(|device| fleet.get_count(device, 'X')), [Some(1); 2]);
        fleet.meet_all();
        assert_counts(&fleet, 1);
    }
}

#[test]
fn a_draw_counts_once_if_either_copy_is_written_off_and_reissued() {
    for (index, is_before_meeting) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut fleet, backup) = create_fleet();
        let first = commit_draw(&mut fleet);
        fleet.meet_all();
        restore_tablet(&mut fleet, &backup);
        let range = [first, commit_draw(&mut fleet)][index].into();
        if !is_before_meeting {
            fleet.meet_all();
        }
        let notice = SignedNotice { notice: Notice::WriteOff { range }, signature: Vec::new() };
        deliver(&mut fleet, ARCHIVE, Delivery::Notices(vec![notice]));
        fleet.meet_all();
        assert_counts(&fleet, 1);
    }
}

#[test]
fn a_move_loses_the_values_of_a_retry_on_many_items() {
    let (mut fleet, _) = create_fleet();
    let items = Vec::from_iter((0..100).map(|index| index.to_string()));
    fleet.commit(TABLET, items.iter().map(|item| build_create(&fleet, item, "open")[0].clone()).collect());
    let backup = fleet.replicas[TABLET].store().clone();
    let ids = items.iter().map(String::as_str).chain(["t"]);
    let request = ids.map(|item| build_set(&fleet, item, "started")[0].clone()).collect();
    let edit = build_set(&fleet, "t", "done");
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_tablet(&mut fleet, &backup);
    let retry = commit_request(&mut fleet, TABLET, &request, "0");
    fleet.copy_entry(retry, TABLET, MATE);
    fleet.commit(MATE, build_move(&fleet, 'X', 'Z'));
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('Z', json!("done"))));
}

#[test]
fn a_task_gets_its_expired_values_back_if_its_delete_is_void() {
    let (mut fleet, backup) = create_fleet();
    let request = build_delete(&fleet, 'X', "t");
    let first = commit_request(&mut fleet, TABLET, &request, "0");
    let first_entries = read_entries(&fleet, TABLET, first);
    fleet.commit(MATE, json!([request[0], build_create(&fleet, "t", "new")[0]]));
    restore_tablet(&mut fleet, &backup);
    fleet.meet_all();
    commit_request(&mut fleet, TABLET, &request, "0");
    for _ in 0..10 {
        fleet.pass_day();
        assert_eq!(find_outcome(&mut fleet, "t"), None);
    }
    fleet.compact(ARCHIVE);
    deliver(&mut fleet, ARCHIVE, first_entries);
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("new"))));
}

#[test]
fn relays_bring_snapshots_without_the_retry_to_a_tablet_whose_log_has_a_gap() {
    for replica_sets in [&[""][..], &["Z"], &["X"], &["", ""], &["Z", "Z"]] {
        let (mut fleet, backup) = create_fleet();
        let relays = Vec::from_iter(replica_sets.iter().map(|boards| fleet.add_device(boards)));
        let chain = [&[TABLET], &relays[..], &[ARCHIVE]].concat();
        commit_draw(&mut fleet);
        fleet.meet_all();
        restore_tablet(&mut fleet, &backup);
        fleet.compact(TABLET);
        commit_draw(&mut fleet);
        for _ in 0..4 {
            for pair in chain.windows(2).chain(chain.windows(2).rev()) {
                fleet.pass_time(600);
                fleet.run_meeting(pair[0], pair[1], true);
                assert_eq!(fleet.get_count(TABLET, 'X'), fleet.get_count(TABLET, 'Y'));
            }
        }
        assert_eq!(fleet.get_count(TABLET, 'X'), Some(1), "{replica_sets:?}");
    }
}

#[test]
fn a_client_can_repeat_thousands_of_requests() {
    let (mut fleet, backup) = create_fleet();
    let add =
        json!([{"op": "add", "board": fleet.boards[&'X'], "item": "supply", "counter": "count", "delta": 1}]);
    let operations: Vec<Operation> = serde_json::from_value(add).unwrap();
    for _ in 0..2 {
        restore_tablet(&mut fleet, &backup);
        for index in 0..3_000 {
            fleet.replicas[TABLET].commit(&operations, Some(&index.to_string()), fleet.now).unwrap();
        }
        fleet.meet_all();
    }
    assert_eq!([TABLET, MATE, ARCHIVE].map(|device| fleet.get_count(device, 'X')), [Some(3_000); 3]);
}

#[test]
fn a_retry_counts_once_its_first_commit_is_destroyed_and_written_off() {
    let (mut fleet, backup) = create_fleet();
    let range = commit_draw(&mut fleet).into();
    fleet.meet_all();
    restore_tablet(&mut fleet, &backup);
    commit_draw(&mut fleet);
    fleet.meet_all();
    (TABLET..=ARCHIVE).for_each(|device| _ = deliver(&mut fleet, device, Delivery::Damaged(range)));
    let notice = SignedNotice { notice: Notice::WriteOff { range }, signature: Vec::new() };
    deliver(&mut fleet, ARCHIVE, Delivery::Notices(vec![notice]));
    fleet.meet_all();
    assert_counts(&fleet, 1);
}

#[test]
fn a_copy_that_follows_another_is_void_despite_a_slow_clock_and_a_restart() {
    let (mut fleet, backup) = create_fleet();
    let [request, edit] = ["started", "done"].map(|status| build_set(&fleet, "t", status));
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_from_snapshots(&mut fleet, &backup);
    fleet.now.wall_s -= 3_600;
    commit_request(&mut fleet, TABLET, &request, "0");
    fleet.now.wall_s += 3_600;
    fleet.restart(TABLET);
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("done"))));
}

#[test]
fn a_moved_task_keeps_a_value_with_the_stamp_of_a_retry() {
    for is_one_transaction in [false, true] {
        let (mut fleet, backup) = create_fleet();
        let holder = fleet.add_device("Z");
        let [request, edit] = ["started", "done"].map(|status| build_set(&fleet, "t", status));
        commit_history(&mut fleet, &[(TABLET, &request)]);
        let transactions = [edit, build_move(&fleet, 'X', 'Z')];
        if is_one_transaction {
            // The entry of the move then has a greater stamp than its operations.
            commit_future_stamp(&mut fleet, 3_600);
        }
        restore_tablet(&mut fleet, &backup);
        commit_request(&mut fleet, TABLET, &request, "0");
        match is_one_transaction {
            true => {
                _ = fleet.commit(MATE, transactions.iter().map(|operations| operations[0].clone()).collect())
            }
            false => transactions.into_iter().for_each(|operations| _ = fleet.commit(MATE, operations)),
        }
        [MATE, TABLET, holder].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, true));
        assert_eq!(fleet.hash_board(holder, 'Z'), fleet.hash_board(ARCHIVE, 'Z'));
        assert_eq!(find_outcome(&mut fleet, "t"), Some(('Z', json!("done"))));
    }
}

#[test]
fn only_a_store_that_was_not_replaced_since_proves_its_own_copy_to_be_the_retry() {
    for is_restored_again in [false, true] {
        let (mut fleet, backup) = create_fleet();
        let open_tablet = |fleet: &mut Fleet, store: MemoryStore, seed, lineage| {
            let config =
                ReplicaConfig { lineage, ..ReplicaConfig::new(DeviceId(TABLET as u32), false, seed) };
            fleet.replicas[TABLET] = Replica::open(config, store).unwrap();
        };
        fleet.now.wall_s += 3_600;
        let later_dated = commit_draw(&mut fleet);
        fleet.run_meeting(TABLET, ARCHIVE, true);
        open_tablet(&mut fleet, backup, 100, 1_000);
        fleet.now.wall_s -= 1_800;
        let earlier_dated = commit_draw(&mut fleet);
        fleet.now.wall_s += 1_800;
        let store = fleet.replicas[TABLET].store().clone();
        open_tablet(&mut fleet, store, 101, 1_000 + u64::from(is_restored_again));
        fleet.meet_all();
        let void_dots = Vec::from_iter(fleet.replicas[ARCHIVE].view().excluded_dots().iter());
        assert_eq!(void_dots, [if is_restored_again { later_dated } else { earlier_dated }]);
    }
}
