//! Entries that archives have lost, and what a write-off does to the copies that survive.

use ridgesync_core::items::{
    BoardUpdate, Conflict, Content, Effect, SliceOperation, StampedField, Value, ValueRef, build_slices,
};
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{
    Delivery, DeviceId, Dot, Entry, MissingTransactions, Notice, SignedNotice, Stamp, TransactionState,
    WriterId,
};

use serde_json::json;

use crate::fleet::Fleet;

const AUTHOR: usize = 0;
const TABLET: usize = 1;
const ARCHIVE: usize = 2;

/// The archive loses a transaction on X and Y, which the author holds whole and the tablet trimmed to X.
/// The tablet then adds 1 to X.
fn lose_transaction(other_replica_sets: &[&str]) -> (Fleet, Dot) {
    let mut fleet = Fleet::new(&[&["XY", "X", "*"], other_replica_sets].concat());
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let lost = fleet.add(AUTHOR, "XY");
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.add(TABLET, "X");
    (fleet, lost)
}

/// Commits `operations` on `device`. If `is_released`, that applies the entry of a further device instead, whose versions have no
/// dots, like those of release 0.6.
fn commit_in_format(
    fleet: &mut Fleet,
    device: usize,
    operations: serde_json::Value,
    is_released: bool,
) -> Dot {
    if !is_released {
        return fleet.commit(device, operations);
    }
    let (view, stamp) = (fleet.replicas[device].view(), Stamp::new(fleet.now.wall_s, 100));
    let slices =
        build_slices(view.boards(), &serde_json::from_value::<Vec<_>>(operations).unwrap(), stamp).unwrap();
    let dot = Dot::new(WriterId::create_successor(DeviceId(9), None, 1), 1);
    let dependencies = Vec::from_iter(view.visible_cut().last_dots());
    let entry =
        Entry::new(dot, stamp, Some(&dependencies), slices.iter().map(|(board, slice)| (*board, &slice[..])));
    apply_deliveries(&mut fleet.replicas[device], vec![Delivery::Entries(vec![entry])], fleet.now).unwrap();
    dot
}

fn write_off(fleet: &mut Fleet, device: usize, dot: Dot) {
    let replica = &mut fleet.replicas[device];
    replica.view().check_write_off(replica.store(), dot.into()).unwrap();
    let notice = SignedNotice { notice: Notice::WriteOff { range: dot.into() }, signature: Vec::new() };
    apply_deliveries(replica, vec![Delivery::Notices(vec![notice])], fleet.now).unwrap();
}

#[test]
fn a_copy_that_another_archive_receives_before_the_notice_counts_once_everywhere() {
    let ((mut fleet, lost), other_archive) = (lose_transaction(&["*"]), 3);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    assert_eq!(fleet.get_count(ARCHIVE, 'X'), Some(1));
    fleet.run_meeting(AUTHOR, other_archive, false);
    fleet.meet_all();
    assert_eq!(
        [AUTHOR, TABLET, ARCHIVE, other_archive].map(|device| fleet.get_count(device, 'X')),
        [Some(2); 4]
    );
    assert_eq!([AUTHOR, ARCHIVE, other_archive].map(|device| fleet.get_count(device, 'Y')), [Some(1); 3]);
    assert_eq!(fleet.replicas[AUTHOR].view().get_transaction_state(lost), Some(TransactionState::Archived));
}

#[test]
fn a_tablet_that_waits_for_snapshots_does_not_count_the_reissue_twice() {
    let (mut fleet, lost) = lose_transaction(&[]);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    for byte_limit in (0..1_500).step_by(25) {
        fleet.meet_briefly(TABLET, AUTHOR, byte_limit);
        assert_eq!(fleet.get_count(TABLET, 'X'), Some(2), "after {byte_limit} bytes");
    }
    assert!(!fleet.get_status(TABLET).needs_snapshots);
}

#[test]
fn a_tablet_behind_a_gateway_drops_a_transaction_of_which_no_whole_copy_survives() {
    let ((mut fleet, lost), gateway) = (lose_transaction(&[""]), 3);
    fleet.run_meeting(TABLET, gateway, true);
    fleet.run_meeting(gateway, ARCHIVE, true);
    write_off(&mut fleet, ARCHIVE, lost);
    for _ in 0..2 {
        fleet.run_meeting(gateway, ARCHIVE, true);
        fleet.run_meeting(TABLET, gateway, true);
    }
    assert_eq!([TABLET, ARCHIVE].map(|device| fleet.get_count(device, 'X')), [Some(1); 2]);
    assert!(!fleet.get_status(TABLET).needs_snapshots);
}

#[test]
fn a_snapshot_from_before_the_notice_is_not_shown_after_it() {
    let (mut fleet, lost) = lose_transaction(&[""]);
    let joiner = 3;
    let deliveries = fleet.replicas[TABLET].view().create_bootstrap(&[fleet.boards[&'X']]);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    fleet.run_meeting(joiner, ARCHIVE, true);
    fleet.change_replica_set(joiner, "X", "");
    apply_deliveries(&mut fleet.replicas[joiner], deliveries, fleet.now).unwrap();
    assert_eq!(fleet.get_count(joiner, 'X'), None);
    fleet.run_meeting(joiner, ARCHIVE, true);
    assert_eq!(fleet.get_count(joiner, 'X'), Some(1));
}

#[test]
fn an_archive_names_a_lost_transaction_that_nothing_follows() {
    let mut fleet = Fleet::new(&["X", "Y", "*"]);
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let [first, last] = [0, 1].map(|_| fleet.add(AUTHOR, "X"));
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    let status = fleet.get_status(ARCHIVE);
    assert_eq!((status.missing_count, status.missing), (2, vec![MissingTransactions { first, last }]));
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    assert_eq!(fleet.get_status(ARCHIVE).missing_count, 0);
}

#[test]
fn without_an_archive_the_device_that_waits_takes_the_write_off() {
    let mut fleet = Fleet::new(&["X", "X"]);
    let [lost, later] = [0, 1].map(|_| fleet.add(AUTHOR, "X"));
    fleet.copy_entry(later, AUTHOR, TABLET);
    assert_eq!(fleet.get_status(TABLET).blocked[0].missing, lost);
    write_off(&mut fleet, TABLET, lost);
    assert_eq!((fleet.get_count(TABLET, 'X'), fleet.get_status(TABLET).held_back_count), (Some(1), 0));
    fleet.meet_all();
    assert_eq!([AUTHOR, TABLET].map(|device| fleet.get_count(device, 'X')), [Some(2); 2]);
}

#[test]
fn an_archive_whose_copy_was_damaged_rebuilds_its_boards() {
    let (mut fleet, other_archive) = (Fleet::new(&["XY", "X", "*", "*"]), 3);
    let lost = fleet.add(AUTHOR, "XY");
    fleet.run_meeting(AUTHOR, other_archive, false);
    fleet.run_meeting(TABLET, other_archive, false);
    fleet.add(TABLET, "X");
    let damaged = &mut fleet.replicas[other_archive];
    apply_deliveries(damaged, vec![Delivery::Damaged(lost.into())], fleet.now).unwrap();
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    fleet.run_meeting(other_archive, ARCHIVE, true);
    let counts = |device| ['X', 'Y'].map(|board| fleet.get_count(device, board));
    assert_eq!([counts(ARCHIVE), counts(other_archive)], [[Some(1), Some(0)]; 2]);
}

#[test]
fn later_edits_survive_the_write_off_of_the_create_or_the_move_that_they_follow() {
    let mut fleet = Fleet::new(&["XYZ", "XY", "*"]);
    let [x, y, z] = ['X', 'Y', 'Z'].map(|board| fleet.boards[&board]);
    fleet.commit(
        AUTHOR,
        json!([{"op": "create", "board": z, "item": "moved", "fields": {"title": "Cut line"}}]),
    );
    fleet.meet_all();
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let lost = fleet.commit(
        AUTHOR,
        json!([
            {"op": "create", "board": x, "item": "water", "counters": {"count": 500}},
            {"op": "create", "board": x, "item": "new", "fields": {"title": "Lay hose"}},
            {"op": "move", "board": z, "item": "moved", "to": y},
        ]),
    );
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.commit(
        TABLET,
        json!([
            {"op": "add", "board": x, "item": "water", "counter": "count", "delta": 200},
            {"op": "set", "board": x, "item": "new", "fields": {"status": "done"}},
            {"op": "set", "board": y, "item": "moved", "fields": {"status": "done"}},
        ]),
    );
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, ARCHIVE, false));
    let get_item = |fleet: &Fleet, device: usize, board, id| {
        fleet.replicas[device].view().boards()[&board].get_item(board, id)
    };
    let list_fields = |fleet: &Fleet, device, board, id| {
        get_item(fleet, device, board, id).map(|item| item.fields.into_values().collect::<Vec<_>>())
    };
    let build_texts =
        |texts: &[&str]| Some(texts.iter().map(|text| Value::Text((*text).into())).collect::<Vec<_>>());
    for device in [TABLET, ARCHIVE] {
        assert_eq!(get_item(&fleet, device, x, "water").unwrap().counters["count"], 200);
        assert_eq!(list_fields(&fleet, device, x, "new"), build_texts(&["done"]));
        assert_eq!(list_fields(&fleet, device, y, "moved"), None);
    }
    assert_eq!(list_fields(&fleet, ARCHIVE, z, "moved"), build_texts(&["done", "Cut line"]));

    // The author was only offline.
    fleet.meet_all();
    for device in [AUTHOR, TABLET, ARCHIVE] {
        assert_eq!(get_item(&fleet, device, x, "water").unwrap().counters["count"], 700);
        assert_eq!(list_fields(&fleet, device, x, "new"), build_texts(&["done", "Lay hose"]));
        assert_eq!(list_fields(&fleet, device, y, "moved"), build_texts(&["done", "Cut line"]));
    }
    assert_eq!(list_fields(&fleet, ARCHIVE, z, "moved"), None);
}

#[test]
fn a_task_is_not_withheld_for_a_value_that_is_written_off() {
    let mut fleet = Fleet::new(&["XYZ", "XY", "*"]);
    let [x, y, z] = ['X', 'Y', 'Z'].map(|board| fleet.boards[&board]);
    fleet.commit(
        AUTHOR,
        json!([{"op": "create", "board": x, "item": "task", "fields": {"title": "Cut line"}}]),
    );
    fleet.meet_all();
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let lost = fleet.commit(
        AUTHOR,
        json!([
            {"op": "set", "board": x, "item": "task", "fields": {"text": "lost"}},
            {"op": "move", "board": x, "item": "task", "to": z},
        ]),
    );
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    // The later move wins, and the tablet's repair lists the field `text`, whose value is on Z.
    fleet.now.wall_s += 10;
    fleet.commit(TABLET, json!([{"op": "move", "board": x, "item": "task", "to": y}]));
    fleet.copy_entry(lost, AUTHOR, TABLET);
    fleet.publish_repairs(TABLET);
    apply_deliveries(&mut fleet.replicas[TABLET], vec![Delivery::Damaged(lost.into())], fleet.now).unwrap();
    assert_eq!(fleet.replicas[TABLET].view().boards()[&y].pending_tasks().count(), 1);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, ARCHIVE, false));
    for device in [TABLET, ARCHIVE] {
        let task = fleet.replicas[device].view().boards()[&y].get_item(y, "task").unwrap();
        assert_eq!(Vec::from_iter(task.fields.into_keys()), ["title"]);
    }
}

#[test]
fn a_reissue_that_arrives_before_its_notice_does_not_count() {
    let (mut fleet, lost) = lose_transaction(&[]);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    let [holder, tablet] = [ARCHIVE, TABLET].map(|device| fleet.replicas[device].view());
    let reissue = holder.visible_cut().difference(tablet.visible_cut()).iter().next().unwrap();
    fleet.copy_entry(reissue, ARCHIVE, TABLET);
    assert_eq!(fleet.get_count(TABLET, 'X'), Some(2));
}

/// The board and the fields of each copy of `task` that `device` shows.
fn list_copies(fleet: &Fleet, device: usize) -> serde_json::Value {
    let view = fleet.replicas[device].view();
    let copies = fleet.boards.iter().filter_map(|(name, &board)| {
        Some((name.to_string(), json!(view.boards().get(&board)?.get_item(board, "task")?.fields)))
    });
    copies.collect()
}

/// Destroys the last copy of an edit of the `note` of `task` on X, whose author is the fourth device. The archive then cannot
/// exclude lost versions without dots, and writes substitutes for them.
fn create_log_gap(fleet: &mut Fleet) {
    let (retired, board) = (3, fleet.boards[&'X']);
    let edit =
        fleet.commit(retired, json!([{"op": "set", "board": board, "item": "task", "fields": {"note": ""}}]));
    fleet.run_meeting(retired, ARCHIVE, false);
    [AUTHOR, TABLET].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    for replica in &mut fleet.replicas {
        apply_deliveries(replica, vec![Delivery::Damaged(edit.into())], fleet.now).unwrap();
    }
}

#[test]
fn a_repair_does_not_keep_a_written_off_move_and_its_reissue_brings_its_values_back() {
    for (has_log_gap, is_released) in [(false, false), (false, true), (true, false)] {
        [TABLET, AUTHOR].into_iter().for_each(|first| check_reissue_of_move(first, has_log_gap, is_released));
    }
}

#[test]
fn a_reissue_replaces_the_substitutes_that_a_move_has_carried() {
    [TABLET, AUTHOR].into_iter().for_each(|first_uploader| check_reissue_of_move(first_uploader, true, true));
}

/// The tablet moves the task with its substitutes. `first_uploader` then meets the archive before the other device does.
fn check_reissue_of_move(first_uploader: usize, has_log_gap: bool, is_released: bool) {
    let mut fleet = Fleet::new(&["XYZ", "XYZ", "*", "X"]);
    let [x, y, z] = ['X', 'Y', 'Z'].map(|board| fleet.boards[&board]);
    let fields = json!({"title": "Cut line", "status": "open"});
    fleet.commit(AUTHOR, json!([{"op": "create", "board": x, "item": "task", "fields": fields}]));
    fleet.meet_all();
    if has_log_gap {
        create_log_gap(&mut fleet);
    }
    let backup = fleet.replicas[ARCHIVE].store().clone();
    fleet.now.wall_s += 60;
    let lost = commit_in_format(
        &mut fleet,
        AUTHOR,
        json!([
            {"op": "set", "board": x, "item": "task", "fields": {"status": "done", "crew": 7}},
            {"op": "move", "board": x, "item": "task", "to": y},
        ]),
        is_released,
    );
    fleet.commit(TABLET, json!([{"op": "set", "board": x, "item": "task", "fields": {"note": "Dogs"}}]));
    fleet.copy_entry(lost, AUTHOR, TABLET);
    apply_deliveries(&mut fleet.replicas[TABLET], vec![Delivery::Damaged(lost.into())], fleet.now).unwrap();
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, ARCHIVE, false));
    let (name, board) = if has_log_gap && is_released { ("Y", y) } else { ("X", x) };
    assert_eq!(
        list_copies(&fleet, TABLET),
        json!({name: {"title": "Cut line", "status": "open", "note": "Dogs"}})
    );

    fleet.commit(TABLET, json!([{"op": "move", "board": board, "item": "task", "to": z}]));
    (0..2).for_each(|_| _ = fleet.run_meeting(first_uploader, ARCHIVE, false));
    fleet.meet_all();
    let expected = json!({"Z": {"title": "Cut line", "status": "done", "crew": 7, "note": "Dogs"}});
    (0..3).for_each(|device| assert_eq!(list_copies(&fleet, device), expected));
}

#[test]
fn a_move_or_a_delete_that_follows_a_written_off_move_removes_the_task_from_its_first_board() {
    for is_deleted in [false, true] {
        let mut fleet = Fleet::new(&["XY", "YZ", "*"]);
        let [x, y, z] = ['X', 'Y', 'Z'].map(|board| fleet.boards[&board]);
        fleet.commit(AUTHOR, json!([{"op": "create", "board": x, "item": "task", "fields": {"crew": 7}}]));
        fleet.meet_all();
        let backup = fleet.replicas[ARCHIVE].store().clone();
        let lost = fleet.commit(AUTHOR, json!([{"op": "move", "board": x, "item": "task", "to": y}]));
        fleet.run_meeting(AUTHOR, ARCHIVE, false);
        fleet.run_meeting(TABLET, ARCHIVE, false);
        fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
        let (operation, expected) = match is_deleted {
            true => (json!({"op": "delete", "board": y, "item": "task"}), json!({})),
            false => (json!({"op": "move", "board": y, "item": "task", "to": z}), json!({"Z": {"crew": 7}})),
        };
        fleet.commit(TABLET, json!([operation]));
        fleet.run_meeting(TABLET, ARCHIVE, false);
        write_off(&mut fleet, ARCHIVE, lost);
        assert_eq!(list_copies(&fleet, ARCHIVE), expected);
    }
}

#[test]
fn a_tablet_applies_a_move_or_a_delete_after_a_written_off_move_to_the_first_board_without_an_archive() {
    for (is_deleted, joins_later) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fleet = Fleet::new(&["XY", "YZ", "*", if joins_later { "YZ" } else { "XYZ" }, "X"]);
        let [x, y, z] = ['X', 'Y', 'Z'].map(|board| fleet.boards[&board]);
        fleet.commit(AUTHOR, json!([{"op": "create", "board": x, "item": "task", "fields": {"crew": 7}}]));
        fleet.meet_all();
        let backup = fleet.replicas[ARCHIVE].store().clone();
        let lost = fleet.commit(AUTHOR, json!([{"op": "move", "board": x, "item": "task", "to": y}]));
        [AUTHOR, TABLET].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
        fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
        let (operation, expected) = match is_deleted {
            true => (json!({"op": "delete", "board": y, "item": "task"}), json!({})),
            false => (json!({"op": "move", "board": y, "item": "task", "to": z}), json!({"Z": {"crew": 7}})),
        };
        let later = fleet.commit(TABLET, json!([operation]));
        fleet.run_meeting(TABLET, ARCHIVE, false);
        write_off(&mut fleet, ARCHIVE, lost);
        let notice = SignedNotice { notice: Notice::WriteOff { range: lost.into() }, signature: Vec::new() };
        for device in [MATE, OTHER_AUTHOR] {
            apply_deliveries(
                &mut fleet.replicas[device],
                vec![Delivery::Notices(vec![notice.clone()])],
                fleet.now,
            )
            .unwrap();
        }
        fleet.copy_entry(later, TABLET, MATE);
        if joins_later {
            fleet.change_replica_set(MATE, "X", "");
            fleet.run_meeting(MATE, OTHER_AUTHOR, false);
        }
        assert_eq!(fleet.get_count(MATE, 'X'), Some(0));
        assert_eq!(list_copies(&fleet, MATE), expected, "is_deleted {is_deleted}, joins_later {joins_later}");
    }
}

#[test]
fn a_tablet_that_waits_for_snapshots_does_not_count_the_reissue_of_a_reissue() {
    let (mut fleet, lost) = lose_transaction(&[]);
    let mut dot = lost;
    for _ in 0..2 {
        let list_dots =
            |fleet: &Fleet| fleet.replicas[AUTHOR].view().visible_cut().iter().collect::<Vec<_>>();
        let earlier_dots = list_dots(&fleet);
        let notice = SignedNotice { notice: Notice::WriteOff { range: dot.into() }, signature: Vec::new() };
        for device in [AUTHOR, TABLET] {
            apply_deliveries(
                &mut fleet.replicas[device],
                vec![Delivery::Notices(vec![notice.clone()])],
                fleet.now,
            )
            .unwrap();
        }
        dot = list_dots(&fleet).into_iter().find(|dot| !earlier_dots.contains(dot)).unwrap();
    }
    fleet.copy_entry(dot, AUTHOR, TABLET);
    assert!(fleet.replicas[TABLET].view().visible_cut().contains(dot));
    assert_eq!(fleet.get_count(TABLET, 'X'), Some(2));
}

#[test]
fn an_edit_that_arrives_after_a_write_off_replaces_the_substitute_of_a_later_value() {
    [(false, false), (false, true), (true, false), (true, true)].into_iter().for_each(check_late_edit);
}

fn check_late_edit((has_log_gap, is_released): (bool, bool)) {
    let (mut fleet, late) = (Fleet::new(&["XY", "X", "*", "X", "XY"]), 4);
    let [source, destination] = ['X', 'Y'].map(|name| fleet.boards[&name]);
    let build_set = |fields| json!({"op": "set", "board": source, "item": "task", "fields": fields});
    fleet.commit(
        AUTHOR,
        json!([{"op": "create", "board": source, "item": "task", "fields": {"priority": "low"}}]),
    );
    fleet.meet_all();
    if has_log_gap {
        create_log_gap(&mut fleet);
    }
    let backup = fleet.replicas[ARCHIVE].store().clone();
    fleet.now.wall_s += 60;
    fleet.commit(TABLET, json!([build_set(json!({"note": "steep"}))]));
    fleet.commit(late, json!([build_set(json!({"priority": "high"}))]));
    fleet.now.wall_s += 60;
    let move_task = json!({"op": "move", "board": source, "item": "task", "to": destination});
    let lost = commit_in_format(
        &mut fleet,
        AUTHOR,
        json!([build_set(json!({"priority": "urgent"})), move_task]),
        is_released,
    );
    // The archive's repair names the stamp of the new `priority` on X, without its value.
    [AUTHOR, TABLET, TABLET].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    for (device, priority) in [(TABLET, "low"), (late, "high")] {
        fleet.run_meeting(device, ARCHIVE, false);
        let view = fleet.replicas[ARCHIVE].view();
        let board = if has_log_gap && is_released { destination } else { source };
        let task = view.get_board(board).unwrap().get_item(board, "task").unwrap();
        assert_eq!(json!(task.fields), json!({"note": "steep", "priority": priority}));
    }
}

/// The name of X and whether it is closed, as `device` lists them.
fn get_label(fleet: &Fleet, device: usize) -> (String, bool) {
    let info = fleet.replicas[device].view().get_board_info(fleet.boards[&'X']);
    (info.name.unwrap(), info.closed)
}

#[test]
fn a_device_without_the_board_drops_a_written_off_label_until_its_reissue_is_archived() {
    let (mut fleet, bystander) = (Fleet::new(&["X", "X", "*", "Y"]), 3);
    let (backup, first_label) = (fleet.replicas[ARCHIVE].store().clone(), get_label(&fleet, ARCHIVE));
    let update = BoardUpdate { name: Some("renamed"), closed: Some(true) };
    let lost = fleet.replicas[AUTHOR].update_board(fleet.boards[&'X'], update, None, fleet.now).unwrap();
    fleet.flush(AUTHOR);
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    let mut deliveries = fleet.replicas[ARCHIVE].view().create_bootstrap(&[fleet.boards[&'X']]);
    deliveries.retain(|delivery| matches!(delivery, Delivery::Labels(_)));
    apply_deliveries(&mut fleet.replicas[bystander], deliveries, fleet.now).unwrap();
    assert_eq!(get_label(&fleet, bystander), ("renamed".into(), true));
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.run_meeting(bystander, TABLET, false);
    fleet.restart(bystander);
    assert_eq!(get_label(&fleet, bystander), first_label);
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(bystander, ARCHIVE, false);
    assert_eq!(get_label(&fleet, bystander), ("renamed".into(), true));
}

/// The author moves a task from X to Y, the tablet shows that, and the archive loses it. If the tablet lacks Y, a fourth
/// device has moved the task to Z just before.
fn lose_move(tablet_boards: &str) -> (Fleet, Dot) {
    let mut fleet = Fleet::new(&["XY", tablet_boards, "*", "XYZ"]);
    fleet.commit(
        AUTHOR,
        json!([{"op": "create", "board": fleet.boards[&'X'], "item": "task", "fields": {"crew": 7}}]),
    );
    fleet.meet_all();
    let backup = fleet.replicas[ARCHIVE].store().clone();
    if !tablet_boards.contains('Y') {
        fleet.commit(
            3,
            json!([{"op": "move", "board": fleet.boards[&'X'], "item": "task", "to": fleet.boards[&'Z']}]),
        );
    }
    fleet.pass_time(20);
    let lost = fleet.commit(
        AUTHOR,
        json!([{"op": "move", "board": fleet.boards[&'X'], "item": "task", "to": fleet.boards[&'Y']}]),
    );
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    (fleet, lost)
}

/// Writes `lost` off, and returns the boards on which the archive then shows the task.
fn find_task_after_write_off(fleet: &mut Fleet, lost: Dot) -> String {
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(fleet, ARCHIVE, lost);
    for _ in 0..3 {
        fleet.run_meeting(TABLET, ARCHIVE, false);
    }
    let view = fleet.replicas[ARCHIVE].view();
    let has_task =
        |name: &char| view.get_board(fleet.boards[name]).unwrap().task_ids().any(|id| id == "task");
    "XYZ".chars().filter(has_task).collect()
}

#[test]
fn a_tablet_does_not_copy_a_written_off_move_into_a_repair() {
    let (mut fleet, lost) = lose_move("XY");
    fleet.commit(
        TABLET,
        json!([{"op": "set", "board": fleet.boards[&'Y'], "item": "task", "fields": {"crew": 8}}]),
    );
    assert_eq!(find_task_after_write_off(&mut fleet, lost), "X");
    assert_eq!(fleet.hash_board(TABLET, 'X'), fleet.hash_board(ARCHIVE, 'X'));
}

#[test]
fn a_move_that_lost_to_a_written_off_one_does_not_stay_pending() {
    let (mut fleet, lost) = lose_move("XZ");
    fleet.run_meeting(TABLET, 3, false);
    let view = fleet.replicas[TABLET].view();
    assert_eq!(view.get_board(fleet.boards[&'Z']).unwrap().pending_tasks().count(), 1);
    assert_eq!(find_task_after_write_off(&mut fleet, lost), "Z");
    assert_eq!(fleet.hash_board(TABLET, 'Z'), fleet.hash_board(ARCHIVE, 'Z'));
}

#[test]
fn a_reissue_gives_the_values_that_its_original_would_have_given() {
    for (lost_value, other_value, edit_count) in [(1, 2, 1), (2, 1, 1), (1, 2, 2), (2, 1, 2)] {
        let [expected, actual] = [false, true].map(|is_written_off| {
            let (mut fleet, editor) = (Fleet::new(&["XY", "X", "*", "X"]), 3);
            let board = fleet.boards[&'X'];
            fleet.commit(AUTHOR, json!([{"op": "create", "board": board, "item": "task"}]));
            fleet.meet_all();
            fleet.pass_time(20);
            let backup = fleet.replicas[ARCHIVE].store().clone();
            let build_set =
                |value| json!({"op": "set", "board": board, "item": "task", "fields": {"crew": value}});
            let create = json!({"op": "create", "board": board, "item": "pump", "counters": {"count": 40}});
            let lost = fleet.commit(AUTHOR, json!([build_set(lost_value), create]));
            (0..edit_count).for_each(|_| _ = fleet.commit(editor, json!([build_set(other_value)])));
            fleet.run_meeting(AUTHOR, ARCHIVE, false);
            fleet.run_meeting(TABLET, ARCHIVE, false);
            fleet.commit(
                TABLET,
                json!([{"op": "add", "board": board, "item": "pump", "counter": "count", "delta": -3}]),
            );
            if is_written_off {
                fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
                fleet.run_meeting(TABLET, ARCHIVE, false);
                write_off(&mut fleet, ARCHIVE, lost);
                [TABLET, editor].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
            }
            fleet.meet_all();
            Vec::from_iter(fleet.replicas.iter().map(|replica| {
                let get_item = |id| replica.view().get_board(board).unwrap().get_item(board, id).unwrap();
                (get_item("task").fields, get_item("pump").counters["count"])
            }))
        });
        assert_eq!((&actual, expected[0].1), (&expected, 37));
    }
}

/// The author sets `crew` of a task on X and adds 1 to X and Y. The tablet shows that, and the archive loses it.
fn lose_value(other_replica_sets: &[&str], is_released: bool) -> (Fleet, Dot) {
    let mut fleet = Fleet::new(&[&["XY", "XZ", "*"], other_replica_sets].concat());
    let [x, y] = ['X', 'Y'].map(|name| fleet.boards[&name]);
    fleet.commit(AUTHOR, json!([{"op": "create", "board": x, "item": "task", "fields": {"crew": 7}}]));
    fleet.meet_all();
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let build_add =
        |board| json!({"op": "add", "board": board, "item": "supply", "counter": "count", "delta": 1});
    let set = json!({"op": "set", "board": x, "item": "task", "fields": {"crew": 8, "note": "lost"}});
    let lost = commit_in_format(&mut fleet, AUTHOR, json!([set, build_add(x), build_add(y)]), is_released);
    [AUTHOR, TABLET].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    (fleet, lost)
}

fn move_task(fleet: &mut Fleet, device: usize, from: char, to: char) {
    let [board, to] = [from, to].map(|name| fleet.boards[&name]);
    fleet.commit(device, json!([{"op": "move", "board": board, "item": "task", "to": to}]));
}

#[test]
fn a_move_carries_a_written_off_value_only_once_that_is_reissued() {
    for (is_move_late, is_released) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut fleet, lost) = lose_value(&[], is_released);
        if !is_move_late {
            move_task(&mut fleet, TABLET, 'X', 'Z');
        }
        fleet.run_meeting(TABLET, ARCHIVE, false);
        write_off(&mut fleet, ARCHIVE, lost);
        if is_move_late {
            fleet.restart(ARCHIVE);
            move_task(&mut fleet, TABLET, 'X', 'Z');
        }
        fleet.run_meeting(TABLET, ARCHIVE, false);
        let read_state = |fleet: &Fleet, device| (list_copies(fleet, device), fleet.get_count(device, 'X'));
        for device in [TABLET, ARCHIVE] {
            assert_eq!(read_state(&fleet, device), (json!({"Z": {"crew": 7}}), Some(0)));
        }
        fleet.meet_all();
        for device in [TABLET, ARCHIVE] {
            assert_eq!(read_state(&fleet, device), (json!({"Z": {"crew": 8, "note": "lost"}}), Some(1)));
        }
    }
}

#[test]
fn a_snapshot_with_a_lost_version_is_not_shown_after_its_notice() {
    let ((mut fleet, lost), reader, joiner) = (lose_value(&["XZ", ""], true), 3, 4);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    fleet.run_meeting(reader, ARCHIVE, false);
    move_task(&mut fleet, TABLET, 'X', 'Z');
    fleet.run_meeting(TABLET, reader, true);
    fleet.publish_repairs(reader);
    let deliveries = fleet.replicas[reader].view().create_bootstrap(&[fleet.boards[&'Z']]);
    [TABLET, joiner].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, true));
    fleet.change_replica_set(joiner, "Z", "");
    apply_deliveries(&mut fleet.replicas[joiner], deliveries, fleet.now).unwrap();
    assert_eq!(fleet.get_count(joiner, 'Z'), None);
    for device in [joiner, reader] {
        fleet.run_meeting(device, ARCHIVE, true);
        assert_eq!(list_copies(&fleet, device), json!({"Z": {"crew": 7}}));
    }
}

#[test]
fn a_tablet_that_rebases_at_a_mate_removes_a_written_off_value_from_its_own_move() {
    [false, true].into_iter().for_each(check_rebase_at_mate);
}

fn check_rebase_at_mate(is_released: bool) {
    let ((mut fleet, lost), mate) = (lose_value(&["XZ"], is_released), 3);
    let x = fleet.boards[&'X'];
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    fleet.run_meeting(mate, ARCHIVE, false);
    fleet.commit(TABLET, json!([{"op": "set", "board": x, "item": "task", "fields": {"note": "own"}}]));
    move_task(&mut fleet, TABLET, 'X', 'Z');
    let expected = (json!({"Z": {"crew": 7, "note": "own"}}), Some(0));
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, mate, true));
    for device in [TABLET, mate] {
        assert_eq!((list_copies(&fleet, device), fleet.get_count(device, 'X')), expected, "device {device}");
    }
}

#[test]
fn a_move_that_only_a_written_off_one_had_followed_is_listed_as_lost() {
    let mut fleet = Fleet::new(&["XYZ", "XYZ", "*"]);
    let [x, y] = ['X', 'Y'].map(|name| fleet.boards[&name]);
    fleet.commit(AUTHOR, json!([{"op": "create", "board": x, "item": "task"}]));
    fleet.meet_all();
    move_task(&mut fleet, AUTHOR, 'X', 'Y');
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let lost =
        fleet.commit(AUTHOR, json!([{"op": "move", "board": y, "item": "task", "to": fleet.boards[&'Z']}]));
    fleet.pass_time(20);
    move_task(&mut fleet, TABLET, 'X', 'Z');
    [AUTHOR, TABLET].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    // The archive marks the move to Y, and the tablet retracts that mark.
    (0..3).for_each(|_| _ = fleet.run_meeting(TABLET, ARCHIVE, false));
    write_off(&mut fleet, ARCHIVE, lost);
    (0..2).for_each(|_| _ = fleet.run_meeting(TABLET, ARCHIVE, false));
    for device in [TABLET, ARCHIVE] {
        let conflicts = fleet.replicas[device].view().list_conflicts(fleet.boards[&'Z']).unwrap();
        assert!(matches!(conflicts[..], [Conflict::SupersededMove { to, .. }] if to == y), "{conflicts:?}");
    }
}

const MATE: usize = 3;
const OTHER_AUTHOR: usize = 4;

/// In one second, two tablets each set `crew` of one of `items` on X. The archive loses both entries, and writes off the first, which
/// also adds 1 to Y. The mate on Y and Z rebases. The tablet has X from a snapshot, lacks the notice, and moves `task` to Z.
fn move_after_write_off(items: [&str; 2]) -> Fleet {
    let mut fleet = Fleet::new(&["XY", "Z", "*", "YZ", "X"]);
    let [x, y] = ['X', 'Y'].map(|name| fleet.boards[&name]);
    let build_write = |op, item, crew| json!({"op": op, "board": x, "item": item, "fields": {"crew": crew}});
    fleet.commit(AUTHOR, json!([build_write("create", "other", 7), build_write("create", "task", 7)]));
    [AUTHOR, OTHER_AUTHOR].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    fleet.pass_time(60);
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let add = json!({"op": "add", "board": y, "item": "supply", "counter": "count", "delta": 1});
    let lost = fleet.commit(AUTHOR, json!([build_write("set", items[0], 8), add]));
    fleet.commit(OTHER_AUTHOR, json!([build_write("set", items[1], 8)]));
    fleet.change_replica_set(TABLET, "X", "");
    for device in [AUTHOR, OTHER_AUTHOR, TABLET, MATE] {
        fleet.run_meeting(device, ARCHIVE, false);
    }
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    fleet.run_meeting(MATE, ARCHIVE, false);
    assert_eq!((fleet.get_count(MATE, 'Y'), fleet.get_status(MATE).needs_snapshots), (Some(0), false));
    move_task(&mut fleet, TABLET, 'X', 'Z');
    fleet
}

#[test]
fn a_mate_tells_a_written_off_value_from_a_saved_one_with_the_same_stamp() {
    for (items, expected) in [(["task", "other"], json!({})), (["other", "task"], json!({"Z": {"crew": 8}}))]
    {
        let mut fleet = move_after_write_off(items);
        fleet.run_meeting(TABLET, MATE, true);
        fleet.restart(MATE);
        let view = fleet.replicas[MATE].view();
        let pending = view.boards()[&fleet.boards[&'Z']].pending_tasks().map(|(_, task)| task.missing_fields);
        let expected_pending = Vec::from_iter((items[0] == "task").then(|| vec!["crew".to_owned()]));
        assert_eq!((list_copies(&fleet, MATE), Vec::from_iter(pending)), (expected, expected_pending));
    }
}

#[test]
fn an_archive_that_reissues_a_value_repairs_the_move_that_had_copied_it() {
    let (mut fleet, other_archive, mate) = (Fleet::new(&["X", "XZ", "*", "*", "Z"]), 3, 4);
    let x = fleet.boards[&'X'];
    fleet.commit(AUTHOR, json!([{"op": "create", "board": x, "item": "task", "fields": {"crew": 7}}]));
    fleet.meet_all();
    let lost =
        fleet.commit(AUTHOR, json!([{"op": "set", "board": x, "item": "task", "fields": {"crew": 8}}]));
    [AUTHOR, TABLET].into_iter().for_each(|device| _ = fleet.run_meeting(device, other_archive, false));
    move_task(&mut fleet, TABLET, 'X', 'Z');
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.run_meeting(TABLET, other_archive, false);
    write_off(&mut fleet, ARCHIVE, lost);
    let notice = SignedNotice { notice: Notice::WriteOff { range: lost.into() }, signature: Vec::new() };
    apply_deliveries(&mut fleet.replicas[other_archive], vec![Delivery::Notices(vec![notice])], fleet.now)
        .unwrap();
    (0..2).for_each(|_| _ = fleet.run_meeting(mate, other_archive, false));
    assert_eq!(list_copies(&fleet, mate), json!({"Z": {"crew": 8}}));
}

#[test]
fn a_mate_that_has_rebased_shows_the_saved_edits_of_a_tablet_that_lacks_the_write_off() {
    let mut fleet = move_after_write_off(["other", "task"]);
    fleet.add(TABLET, "Z");
    for _ in 0..10 {
        fleet.run_meeting(TABLET, MATE, true);
        fleet.run_meeting(MATE, ARCHIVE, true);
        fleet.pass_day();
    }
    assert_eq!((list_copies(&fleet, MATE), fleet.get_count(MATE, 'Z')), (json!({"Z": {"crew": 8}}), Some(1)));
}

#[test]
fn a_mate_shows_a_moved_value_after_the_search_of_an_archive_only_if_it_is_saved() {
    for (items, expected_crew) in [(["task", "other"], 7), (["other", "task"], 8)] {
        let mut fleet = move_after_write_off(items);
        fleet.run_meeting(TABLET, MATE, true);
        [OTHER_AUTHOR, MATE].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, true));
        assert_eq!(list_copies(&fleet, MATE), json!({"Z": {"crew": expected_crew}}), "items {items:?}");
    }
}

#[test]
fn the_tombstones_of_an_expiry_by_release_0_4_are_no_lost_versions() {
    let (mut fleet, lost) = lose_transaction(&[]);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    write_off(&mut fleet, ARCHIVE, lost);
    let board = fleet.boards[&'X'];
    fleet.commit(ARCHIVE, json!([{"op": "create", "board": board, "item": "task", "fields": {"crew": 7}}]));
    let deleted = fleet.commit(ARCHIVE, json!([{"op": "delete", "board": board, "item": "task"}]));
    let view = fleet.replicas[ARCHIVE].view();
    let slot = view.boards()[&board].slots().find(|slot| slot.id() == "task").unwrap().parse();
    let stamp = slot.location().unwrap().stamp;
    let fields =
        ["\0final_delete", "crew"].map(|name| StampedField::new(name.as_bytes(), stamp, ValueRef::Null));
    let content =
        Content { created: slot.content.created, fields: fields.into_iter().collect(), ..Content::default() };
    let (effect, mut slice) = (Effect::Repair { content, locations: Default::default() }, Vec::new());
    let (item, birth, incarnation) = (slot.id, slot.birth, slot.incarnation);
    SliceOperation { item, birth, incarnation, effect, ..SliceOperation::default() }.write(&mut slice);
    let dot = Dot::new(WriterId::new(DeviceId(9), 1), 1);
    let expiry = Entry::new(dot, stamp.successor(), Some(&[deleted]), [(board, &slice[..])]);
    apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![Delivery::Entries(vec![expiry])], fleet.now).unwrap();
    let view = fleet.replicas[ARCHIVE].view();
    let slot = view.boards()[&board].slots().find(|slot| slot.id() == "task").unwrap().parse();
    let tombstone_count = slot.content.fields.iter().filter(|field| field.value == ValueRef::Null).count();
    assert_eq!((tombstone_count, view.excluded_dots().count_dots()), (2, 0));
}
