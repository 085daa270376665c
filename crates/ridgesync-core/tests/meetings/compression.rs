//! Slots stay compressed until they are used, and no answer depends on their form.

use ridgesync_core::items::{BoardState, Operation, SlotEviction};
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{Delivery, DeviceId, Dot, Entry, Stamp, View, WriterId};
use serde_json::{Value, json};

use crate::fleet::Fleet;

const ARCHIVE: usize = 0;
const TABLET: usize = 1;

/// Enough for more than ten chunks on a board.
const TASK_COUNT: usize = 2_000;

/// Board A has only forwarding records besides its supply, and B has their tasks.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(&["*", "AB"]);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    for indexes in Vec::from_iter(0..TASK_COUNT).chunks(100) {
        let ids = indexes.iter().map(|index| format!("task {index}"));
        let create = |id| json!({"op": "create", "board": source, "item": id, "fields": {"title": id}});
        fleet.commit(TABLET, ids.clone().map(create).collect());
        fleet.commit(TABLET, ids.map(|id| build_move(&fleet, &id, 'A', 'B')).collect());
    }
    fleet.meet_all();
    assert_eq!(fleet.replicas[ARCHIVE].view().boards()[&destination].count_items(), TASK_COUNT + 1);
    fleet
}

fn build_move(fleet: &Fleet, id: &str, source: char, destination: char) -> Value {
    json!({"op": "move", "board": fleet.boards[&source], "item": id, "to": fleet.boards[&destination]})
}

fn save_and_restart(fleet: &mut Fleet, device: usize) {
    fleet.replicas[device].save().unwrap();
    fleet.replicas[device].flush().unwrap();
    fleet.restart(device);
}

fn count_decompressed_bytes(view: &View) -> u64 {
    view.boards().values().map(BoardState::count_decompressed_bytes).sum()
}

/// Runs a whole pass, and returns the memory of the slots that stay decompressed.
pub fn evict_slots(fleet: &mut Fleet, device: usize, max_bytes: u64) -> u64 {
    let mut eviction = SlotEviction::new(max_bytes);
    while !eviction.has_ended() {
        fleet.replicas[device].evict_slots(&mut eviction);
        fleet.flush(device);
    }
    count_decompressed_bytes(&fleet.replicas[device].view())
}

#[test]
fn a_start_decompresses_no_slot_and_a_commit_only_the_chunks_of_its_items() {
    let mut fleet = create_fleet();
    for (device, id) in [(ARCHIVE, "task 7"), (TABLET, "task 700")] {
        let expected = fleet.replicas[device].view();
        save_and_restart(&mut fleet, device);
        fleet.replicas[device].maintain(fleet.now).unwrap();
        fleet.flush(device);
        let started = fleet.replicas[device].view();
        assert!(started.boards().values().all(|slots| slots.list_updates().next().is_none()));
        assert_eq!(count_decompressed_bytes(&started), 0, "device {device}");
        fleet.commit(device, json!([build_move(&fleet, id, 'B', 'A')]));
        let used_bytes = count_decompressed_bytes(&fleet.replicas[device].view());
        assert!((1..count_decompressed_bytes(&expected) / 4).contains(&used_bytes), "{used_bytes} bytes");
        assert_eq!(started.boards(), expected.boards());
    }
}

#[test]
fn an_eviction_keeps_the_used_chunks_and_the_budget_and_changes_no_slot() {
    let mut fleet = create_fleet();
    let earlier = fleet.replicas[TABLET].view();
    let total_bytes = count_decompressed_bytes(&earlier);
    assert_eq!(evict_slots(&mut fleet, TABLET, 0), total_bytes, "every chunk was used");
    let kept_bytes = evict_slots(&mut fleet, TABLET, total_bytes / 2);
    assert!((total_bytes / 3..=total_bytes / 2).contains(&kept_bytes), "{kept_bytes} of {total_bytes} bytes");
    assert_eq!(evict_slots(&mut fleet, TABLET, 0), 0);

    let evicted = fleet.replicas[TABLET].view();
    evicted.encode_board_update(Some(&earlier), &mut |record| panic!("the update has {record:?}"));
    assert_eq!(count_decompressed_bytes(&evicted), 0, "the comparison needs no slot");
    let board = fleet.boards[&'B'];
    assert!(evicted.boards()[&board].get_item(board, "task 1500").is_some());
    assert!((1..total_bytes / 8).contains(&evict_slots(&mut fleet, TABLET, 0)));
    for (board, slots) in earlier.boards() {
        assert_eq!(evicted.boards()[board].to_bytes(), slots.to_bytes());
    }
}

#[test]
fn a_write_between_a_save_point_and_its_flush_outlasts_an_eviction() {
    let mut fleet = Fleet::new(&["*", "A"]);
    fleet.meet_all();
    let add =
        json!({"op": "add", "board": fleet.boards[&'A'], "item": "supply", "counter": "count", "delta": 1});
    let operations: [Operation; 1] = [serde_json::from_value(add).unwrap()];
    for device in [ARCHIVE, TABLET] {
        // The first write copies the chunk, so the second changes an unshared one that the save point has compressed.
        let replica = &mut fleet.replicas[device];
        replica.commit(&operations, None, fleet.now).unwrap();
        replica.save().unwrap();
        replica.commit(&operations, None, fleet.now).unwrap();
        fleet.flush(device);
        (0..2).for_each(|_| _ = evict_slots(&mut fleet, device, 0));
        assert_eq!(fleet.get_count(device, 'A'), Some(2), "device {device}");
    }
}

#[test]
fn base_snapshots_keep_no_slot_decompressed() {
    let mut fleet = create_fleet();
    for id in ["task 7", "task 700"] {
        let operations: Vec<Operation> =
            serde_json::from_value(json!([build_move(&fleet, id, 'B', 'A')])).unwrap();
        fleet.replicas[TABLET].commit(&operations, Some(id), fleet.now).unwrap();
        let total_bytes = fleet.replicas[TABLET].view().boards().values().map(BoardState::count_bytes).sum();
        save_and_restart(&mut fleet, TABLET);
        fleet.flush(TABLET);
        assert_eq!(count_decompressed_bytes(&fleet.replicas[TABLET].view()), 0);
        fleet.commit(TABLET, json!([build_move(&fleet, id, 'A', 'B')]));
        assert!(evict_slots(&mut fleet, TABLET, 0) < total_bytes);
        assert_eq!(evict_slots(&mut fleet, TABLET, 0), 0);
    }
}

#[test]
fn a_restarted_tablet_joins_the_copies_that_no_location_key_links() {
    let mut fleet = Fleet::new(&["ABC", "AD", "CD"]);
    let create = fleet.commit(0, json!([{"op": "create", "board": fleet.boards[&'A'], "item": "task"}]));
    fleet.copy_entry(create, 0, 1);
    let moves = [('A', 'B'), ('B', 'C')]
        .map(|(from, to)| fleet.commit(0, json!([build_move(&fleet, "task", from, to)])));
    fleet.now.wall_s += 10;
    let concurrent_move = fleet.commit(1, json!([build_move(&fleet, "task", 'A', 'D')]));
    [create, moves[0], moves[1]].into_iter().for_each(|dot| fleet.copy_entry(dot, 0, 2));
    let count_tasks = |fleet: &Fleet| {
        ['C', 'D'].map(|name| fleet.replicas[2].view().boards()[&fleet.boards[&name]].task_ids().count())
    };
    assert_eq!(count_tasks(&fleet), [1, 0]);
    save_and_restart(&mut fleet, 2);
    fleet.copy_entry(concurrent_move, 1, 2);
    assert_eq!(count_tasks(&fleet), [0, 1]);
}

#[test]
fn a_restarted_archive_expires_values_and_resumes_their_restoration() {
    const LONG_LOG_COUNT: u32 = 600_000;
    let mut fleet = Fleet::new(&["*", "AB", "AB"]);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    fleet.commit(1, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.meet_all();
    fleet.commit(1, json!([{"op": "set", "board": source, "item": "task", "fields": {"note": "expired"}}]));
    fleet.commit(1, json!([{"op": "delete", "board": source, "item": "task"}]));
    fleet.run_meeting(1, ARCHIVE, true);
    save_and_restart(&mut fleet, ARCHIVE);
    (0..8).for_each(|_| fleet.pass_day());
    let bytes = fleet.replicas[ARCHIVE].view().boards()[&source].to_bytes();
    assert!(!bytes.windows(7).any(|window| window == b"expired"));

    let (writer, stamp) = (WriterId::from_ordinal(DeviceId(9), WriterId::FIRST_ORDINAL, 1), fleet.now.wall_s);
    let create_entry = |sequence: u32| {
        Entry::new(
            Dot::new(writer, sequence),
            Stamp::new(stamp - 1_000 + u64::from(sequence / 1_000), (sequence % 1_000).into()),
            Some(&[]),
            [],
        )
    };
    let entries = Delivery::Entries((1..=LONG_LOG_COUNT).map(create_entry).collect());
    apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![entries], fleet.now).unwrap();
    let late_move = fleet.commit(2, json!([build_move(&fleet, "task", 'A', 'B')]));
    fleet.copy_entry(late_move, 2, ARCHIVE);
    let count_pending =
        |fleet: &Fleet| fleet.replicas[ARCHIVE].view().boards()[&destination].pending_tasks().count();
    assert_eq!(count_pending(&fleet), 1, "the search of the log takes several steps");
    save_and_restart(&mut fleet, ARCHIVE);
    (0..10).for_each(|_| fleet.flush(ARCHIVE));
    assert_eq!(count_pending(&fleet), 0);
}
