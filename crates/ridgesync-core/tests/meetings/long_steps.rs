//! Local commits between the parts in which a long step is applied.

use ridgesync_core::Delivery;
use ridgesync_core::items::Operation;
use ridgesync_core::store::StoreReader;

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
