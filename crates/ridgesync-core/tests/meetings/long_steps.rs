//! Local commits between the parts in which a long step is applied.

use ridgesync_core::Delivery;
use ridgesync_core::items::Operation;
use ridgesync_core::store::StoreReader;
use serde_json::json;

use crate::fleet::Fleet;

#[test]
fn a_step_that_is_applied_in_parts_keeps_the_commits_in_between() {
    let mut fleet = Fleet::new(&["ABCD", "ABCD", "*"]);
    for (index, board) in "ABCD".chars().cycle().take(40).enumerate() {
        fleet.create_large_item(0, board, &index.to_string(), 1, 10_000);
    }
    fleet.run_meeting(0, 2, false);
    let (archive, mut entries) = (&fleet.replicas[2], Vec::new());
    let view = archive.view();
    archive.store().scan_dots(view.visible_cut(), &mut |entry| entries.push(entry.to_entry())).unwrap();
    for delivery in view.create_bootstrap(&[]).into_iter().chain([Delivery::Entries(entries)]) {
        fleet.replicas[1].ingest(delivery, fleet.now).unwrap();
    }

    let operations = fleet.boards.values().map(|&board| Operation::Add {
        board,
        item: "supply".into(),
        counter: "count".into(),
        delta: 1,
    });
    let (operations, mut commit_count) = (operations.collect::<Vec<_>>(), 0);
    while fleet.replicas[1].advance(fleet.now).unwrap() {
        fleet.replicas[1].commit(&operations, None, fleet.now).unwrap();
        commit_count += 1;
    }
    fleet.flush(1);
    assert!(commit_count >= 4, "the step had only {commit_count} parts");
    let boards = fleet.replicas[1].view().boards().clone();
    assert!(boards.values().all(|slots| slots.count_items() == 11));
    assert!("ABCD".chars().all(|board| fleet.get_count(1, board) == Some(commit_count)));
    fleet.restart(1);
    assert!(*fleet.replicas[1].view().boards() == boards);
}

const ARCHIVE: usize = 0;
const TASK_COUNT: u64 = 12_000;

/// The tablets 1 and 2 have moved all tasks to different boards, 500 in each transaction. `ARCHIVE` has the moves of tablet 1.
fn create_conflicting_moves() -> Fleet {
    let mut fleet = Fleet::new(&["*", "ABC", "ABC"]);
    let [source, first, second] = ['A', 'B', 'C'].map(|name| fleet.boards[&name]);
    let items = Vec::from_iter((0..TASK_COUNT).map(|index| format!("task-{index}")));
    for items in items.chunks(500) {
        let create = |item| json!({"op": "create", "board": source, "item": item, "fields": {"title": item}});
        fleet.commit(1, items.iter().map(create).collect());
    }
    fleet.meet_all();
    for (device, to) in [(1, first), (2, second)] {
        for items in items.chunks(500) {
            let move_task = |item| json!({"op": "move", "board": source, "item": item, "to": to});
            fleet.commit(device, items.iter().map(move_task).collect());
        }
        fleet.now.wall_s += 10;
    }
    fleet.run_meeting(1, ARCHIVE, false);
    fleet
}

/// Gives `ARCHIVE` all entries of tablet 2 at once. Returns the slots that it repairs before each flush that it asks for,
/// and before the last one.
fn merge_upload(fleet: &mut Fleet) -> Vec<u64> {
    let (tablet, mut entries) = (&fleet.replicas[2], Vec::new());
    tablet
        .store()
        .scan_dots(tablet.view().whole_dots(), &mut |entry| entries.push(entry.to_entry()))
        .unwrap();
    fleet.replicas[ARCHIVE].ingest(Delivery::Entries(entries), fleet.now).unwrap();
    let (mut counts, mut has_more) = (Vec::new(), true);
    while has_more {
        has_more = fleet.replicas[ARCHIVE].advance(fleet.now).unwrap();
        if !has_more || fleet.replicas[ARCHIVE].is_flush_due() {
            fleet.replicas[ARCHIVE].flush().unwrap();
            counts.push(fleet.get_status(ARCHIVE).repair_count - counts.iter().sum::<u64>());
            let view = fleet.replicas[ARCHIVE].view();
            let item_count: usize = view.boards().values().map(|slots| slots.count_items()).sum();
            assert_eq!(item_count as u64, TASK_COUNT + 3);
            assert!(view.boards().values().all(|slots| slots.due_items().next().is_none()));
        }
    }
    counts
}

#[test]
fn an_archive_repairs_and_flushes_a_long_upload_in_parts() {
    let mut fleet = create_conflicting_moves();
    let counts = merge_upload(&mut fleet);
    assert!(counts.iter().all(|count| *count <= TASK_COUNT / 3), "counts {counts:?}");
    assert_eq!(counts.iter().sum::<u64>(), TASK_COUNT);
    let boards = fleet.replicas[ARCHIVE].view().boards().clone();
    fleet.restart(ARCHIVE);
    assert!(*fleet.replicas[ARCHIVE].view().boards() == boards);
}

#[test]
fn an_archive_repeats_no_repair_that_ends_a_long_upload() {
    let mut fleet = create_conflicting_moves();
    fleet.run_meeting(2, 1, false);
    assert_eq!(merge_upload(&mut fleet).iter().sum::<u64>(), 0);
}
