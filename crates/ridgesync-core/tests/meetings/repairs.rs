//! Which devices write repairs, and when.

use ridgesync_core::items::limits::MAX_VALUE_LENGTH;
use ridgesync_core::items::{SliceOperation, list_current_conflicts, parse_slice};
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{Delivery, DeviceId, Dot, Download, EntryRef, Notice, SignedNotice, Tuning, WriterId};
use serde_json::json;

use crate::fleet::Fleet;

const HOUR_S: u64 = 3_600;

/// Devices 1 and 2 have concurrently moved and edited a task, and only device 3 has both entries. The edit lost
/// to a later one on the destination, so the repair changes no item.
fn create_conflict() -> Fleet {
    let mut fleet = Fleet::new(&["*", "AB", "A", "A"]);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    fleet.commit(1, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.meet_all();
    let edited = fleet.commit(2, json!([{"op": "set", "board": source, "item": "task", "fields": {"a": 1}}]));
    fleet.now.wall_s += 10;
    let moved = fleet.commit(
        1,
        json!([
            {"op": "move", "board": source, "item": "task", "to": destination},
            {"op": "set", "board": destination, "item": "task", "fields": {"a": 2}},
        ]),
    );
    fleet.copy_entry(edited, 2, 3);
    fleet.copy_entry(moved, 1, 3);
    fleet
}

#[test]
fn a_holder_repairs_only_48_to_72_hours_after_it_last_met_an_archive() {
    let mut fleet = create_conflict();
    fleet.now.wall_s += 40 * HOUR_S;
    let meeting = Delivery::Met { peer: DeviceId(0), is_archive: true };
    apply_deliveries(&mut fleet.replicas[3], vec![meeting], fleet.now).unwrap();
    for (elapsed_hours, expected_count) in [(47, 0), (25, 1)] {
        fleet.now.wall_s += elapsed_hours * HOUR_S;
        fleet.flush(3);
        assert_eq!(fleet.get_status(3).repair_count, expected_count);
    }
}

#[test]
fn without_an_archive_the_authors_repair_a_board_that_they_have_left() {
    let mut fleet = Fleet::new(&["AB", "AB"]);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    fleet.commit(0, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.meet_all();
    fleet.commit(0, json!([{"op": "move", "board": source, "item": "task", "to": destination}]));
    fleet.commit(1, json!([{"op": "set", "board": source, "item": "task", "fields": {"a": 1}}]));
    for device in 0..2 {
        fleet.replicas[device].change_replica_set(&[], &[source]).unwrap();
        fleet.flush(device);
    }
    fleet.meet_all();
    for device in 0..2 {
        let view = fleet.replicas[device].view();
        assert!(view.boards().keys().eq([&destination]));
        assert_eq!(view.get_board(source).unwrap_err().code(), "board_not_replicated");
        assert_eq!(fleet.get_status(device).active_board_count, 1);
        let task = view.get_board(destination).unwrap().get_item(destination, "task").unwrap();
        assert_eq!(json!(task.fields), json!({"a": 1}));
    }
    fleet.replicas[0].change_replica_set(&[source], &[]).unwrap();
    assert_eq!(fleet.replicas[0].flush().unwrap()[0].replaced_boards, [source]);
}

/// Device 0 moves a task from A to B, while device 1 edits it. Device 2 stores both boards. Returns the move and the edit.
fn create_concurrent_edit() -> (Fleet, [Dot; 2]) {
    let mut fleet = Fleet::new(&["AB", "A", "AB"]);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    fleet.commit(0, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.meet_all();
    let moved = fleet.commit(0, json!([{"op": "move", "board": source, "item": "task", "to": destination}]));
    let edited = fleet.commit(1, json!([{"op": "set", "board": source, "item": "task", "fields": {"a": 1}}]));
    (fleet, [moved, edited])
}

#[test]
fn a_holder_of_both_boards_publishes_the_edit_with_the_move() {
    let (mut fleet, [moved, edited]) = create_concurrent_edit();
    let destination = fleet.boards[&'B'];
    fleet.copy_entry(edited, 1, 2);
    fleet.copy_entry(moved, 0, 2);
    let task =
        fleet.replicas[2].view().get_board(destination).unwrap().get_item(destination, "task").unwrap();
    assert_eq!(json!(task.fields), json!({"a": 1}));
}

/// Device 2 stores both boards and has applied a move. Returns the concurrent edit, which only device 1 has.
fn create_stranded_edit() -> (Fleet, Dot) {
    let (mut fleet, [moved, edited]) = create_concurrent_edit();
    fleet.copy_entry(moved, 0, 2);
    (fleet, edited)
}

fn report_download(fleet: &mut Fleet, peer: u32, download: Download) {
    let delivery = Delivery::Download(DeviceId(peer), download);
    apply_deliveries(&mut fleet.replicas[2], vec![delivery], fleet.now).unwrap();
}

fn count_shown_fields(fleet: &Fleet) -> usize {
    let board = fleet.boards[&'B'];
    fleet.replicas[2].view().get_board(board).unwrap().get_item(board, "task").unwrap().fields.len()
}

#[test]
fn a_tablet_writes_no_repair_that_the_rest_of_its_download_has() {
    let (mut fleet, edited) = create_stranded_edit();
    report_download(&mut fleet, 0, Download::ActiveBoards);
    fleet.copy_entry(edited, 1, 0);
    fleet.copy_entry(edited, 1, 2);
    assert_eq!(count_shown_fields(&fleet), 1);
    let cut = fleet.replicas[0].view().visible_cut().clone();
    let repair =
        cut.difference(fleet.replicas[2].view().visible_cut()).iter().find(|dot| *dot != edited).unwrap();
    fleet.copy_entry(repair, 0, 2);
    report_download(&mut fleet, 0, Download::Idle);
    assert_eq!((count_shown_fields(&fleet), fleet.get_status(2).repair_count), (1, 0));
}

#[test]
fn a_conflict_waits_for_no_download() {
    let (mut fleet, edited) = create_stranded_edit();
    (0..2).for_each(|peer| report_download(&mut fleet, peer, Download::ActiveBoards));
    fleet.copy_entry(edited, 1, 2);
    assert_eq!((count_shown_fields(&fleet), fleet.get_status(2).repair_count), (1, 0));
}

#[test]
fn a_complete_meeting_does_not_wait_for_the_download_from_another_peer() {
    let (mut fleet, [moved, edited]) = create_concurrent_edit();
    let archive = fleet.add_device("*");
    // The response has several steps, of which the first has the conflict without its repair.
    fleet.now.wall_s += 10;
    (0..100).for_each(|index| fleet.create_large_item(0, 'A', &index.to_string(), 1, 2_000));
    [0, 1, 1].into_iter().for_each(|author| _ = fleet.run_meeting(author, archive, false));
    report_download(&mut fleet, 0, Download::ActiveBoards);
    fleet.run_meeting(2, archive, false);
    assert!([moved, edited].iter().all(|dot| fleet.replicas[2].view().visible_cut().contains(*dot)));
    assert_eq!((count_shown_fields(&fleet), fleet.get_status(2).held_back_count), (1, 0));
}

#[test]
fn stranded_edits_that_exceed_one_entry_are_published_with_the_move() {
    const EDIT_COUNT: usize = 36;
    let mut fleet = Fleet::new(&[["AB"; 2].as_slice(), &["A"; EDIT_COUNT]].concat());
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    let created = fleet.commit(0, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.copy_entry(created, 0, 1);
    for editor in 2..2 + EDIT_COUNT {
        fleet.copy_entry(created, 0, editor);
        let fields = json!({editor.to_string(): "x".repeat(MAX_VALUE_LENGTH)});
        let edited =
            fleet.commit(editor, json!([{"op": "set", "board": source, "item": "task", "fields": fields}]));
        fleet.copy_entry(edited, editor, 1);
    }
    let moved = fleet.commit(0, json!([{"op": "move", "board": source, "item": "task", "to": destination}]));
    fleet.copy_entry(moved, 0, 1);
    let task =
        fleet.replicas[1].view().get_board(destination).unwrap().get_item(destination, "task").unwrap();
    assert_eq!(task.fields.len(), EDIT_COUNT);
}

#[test]
fn a_tablet_drops_expired_values_and_still_merges_late_moves_without_an_archive() {
    let mut fleet = Fleet::new(&["*", "ABC", "ABC"]);
    let [first, second, third] = ['A', 'B', 'C'].map(|name| fleet.boards[&name]);
    for item in ["moved", "deleted"] {
        fleet.commit(1, json!([{"op": "create", "board": first, "item": item, "fields": {"note": "old"}}]));
        fleet.commit(1, json!([{"op": "move", "board": first, "item": item, "to": second}]));
    }
    fleet.meet_all();
    fleet.commit(1, json!([{"op": "set", "board": second, "item": "moved", "fields": {"note": "new"}}]));
    fleet.commit(1, json!([{"op": "move", "board": second, "item": "moved", "to": third}]));
    fleet.commit(1, json!([{"op": "delete", "board": second, "item": "deleted"}]));
    for (elapsed_days, expected_has_value) in
        [(0, true), (6, true), (2, false), (1, false), (8, false), (8, false)]
    {
        fleet.now.wall_s += elapsed_days * 24 * HOUR_S;
        (0..2).for_each(|device| fleet.replicas[device].maintain(fleet.now).unwrap());
        (0..2).for_each(|device| fleet.flush(device));
        fleet.run_meeting(1, 0, true);
        let bytes = fleet.replicas[1].view().get_board(second).unwrap().to_bytes();
        assert_eq!(bytes.windows(3).any(|window| window == b"old"), expected_has_value);
    }
    for item in ["moved", "deleted"] {
        fleet.commit(2, json!([{"op": "move", "board": second, "item": item, "to": first}]));
    }
    for (peer, devices) in [(2, 1..3), (0, 0..3)] {
        fleet.run_meeting(1, peer, true);
        for view in devices.map(|device| fleet.replicas[device].view()) {
            let counts =
                [first, second, third].map(|board| view.get_board(board).unwrap().task_ids().count());
            assert_eq!(counts, [2, 0, 0]);
            for (item, note) in [("moved", "new"), ("deleted", "old")] {
                let task = view.get_board(first).unwrap().get_item(first, item).unwrap();
                assert_eq!(json!(task.fields), json!({"note": note}));
            }
        }
    }
}

#[test]
fn a_refilling_archive_does_not_repeat_the_repairs_that_are_still_to_arrive() {
    let mut fleet = create_conflict();
    (0..100).for_each(|index| fleet.create_large_item(3, 'A', &index.to_string(), 1, 2_000));
    fleet.run_meeting(3, 0, true);
    fleet.run_meeting(3, 0, true);
    assert_eq!(fleet.get_status(0).repair_count, 1);
    let refilling = fleet.add_device("*");
    assert!(!fleet.meet_briefly(refilling, 0, 60_000));
    // The response of another session ends.
    apply_deliveries(
        &mut fleet.replicas[refilling],
        vec![Delivery::Download(DeviceId(1), Download::Idle)],
        fleet.now,
    )
    .unwrap();
    fleet.run_meeting(refilling, 0, true);
    assert_eq!(fleet.get_status(refilling).repair_count, 0);
    assert_eq!(fleet.hash_board(refilling, 'B'), fleet.hash_board(0, 'B'));
}

/// Tablet 1 holds back an edit of a task whose move only archive 0 has. Its download causes a repair, which it cannot push
/// before the edit. Its join causes a second request, which reaches the archive together with the end of the edit's upload.
#[test]
fn a_repair_that_precedes_a_second_request_is_archived_in_the_same_meeting() {
    let mut fleet = Fleet::new(&["*", "AB", "AB", "ABC"]);
    // Without a holder's delay, the tablet publishes the repair when the download ends.
    (fleet.tuning.replica.min_repair_delay_s, fleet.tuning.replica.repair_delay_spread_s) = (0, 1);
    fleet.restart(1);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    fleet.commit(3, json!([{"op": "create", "board": source, "item": "task"}]));
    fleet.meet_all();
    // The archive's first urgent request is for this entry.
    let shown = fleet.add(2, "A");
    fleet.copy_entry(shown, 2, 1);
    let dependency = fleet.add(3, "A");
    fleet.copy_entry(dependency, 3, 2);
    // The upload of the edit takes several windows, so the first response precedes its end.
    let padding = fleet.describe_large_item('A', "map", 4, 40_000);
    let edited =
        fleet.commit(2, json!([{"op": "set", "board": source, "item": "task", "fields": {"a": 1}}, padding]));
    fleet.copy_entry(edited, 2, 1);
    fleet.commit(3, json!([{"op": "move", "board": source, "item": "task", "to": destination}]));
    fleet.run_meeting(3, 0, false);
    fleet.change_replica_set(1, "C", "");
    fleet.run_meeting(1, 0, false);
    let status = fleet.get_status(1);
    assert_eq!((status.repair_count, status.unarchived_count), (1, 0));
}

/// The join of tablet 2 causes a second round, whose response defers the repairs that the tablet's upload has caused.
#[test]
fn the_repairs_that_a_second_round_defers_arrive_in_the_same_meeting() {
    let mut fleet = Fleet::new(&["ABCD", "ABC", "B", "*"]);
    let [source, first, second] = ['A', 'B', 'C'].map(|name| fleet.boards[&name]);
    let items: Vec<String> = (0..4_000).map(|index| format!("task-{index}")).collect();
    fleet
        .commit(0, items.iter().map(|item| json!({"op": "create", "board": source, "item": item})).collect());
    fleet.meet_all();
    let dependency = fleet.add(1, "A");
    let [_, conflicting] = [(0, first), (1, second)].map(|(device, to)| {
        fleet.now.wall_s += 10;
        let create_move = |item| json!({"op": "move", "board": source, "item": item, "to": to});
        fleet.commit(device, items.iter().map(create_move).collect())
    });
    fleet.run_meeting(0, 3, false);
    fleet.copy_entry(dependency, 1, 2);
    fleet.copy_entry(conflicting, 1, 3);
    fleet.tuning =
        Tuning { min_long_span: 0, max_undivided_repair_count: 1, max_push_count: 1, ..fleet.tuning };
    fleet.restart(3);
    fleet.change_replica_set(2, "D", "");
    fleet.run_meeting(2, 3, false);
    assert_eq!(fleet.hash_board(2, 'B'), fleet.hash_board(3, 'B'));
}

/// Gives device 0 the entry `dot` of `author` as a release before 0.6 writes it.
fn upload_without_facts(fleet: &mut Fleet, dot: Dot, author: usize) {
    let mut entries = Vec::new();
    let mut convert_entry = |entry: EntryRef<'_>| {
        let mut slices = Vec::new();
        for (board, slice) in entry.slices() {
            let (_, output) = slices.push_mut((board, Vec::new()));
            parse_slice(slice)
                .for_each(|operation| SliceOperation { facts: None, ..operation }.write(output));
        }
        entries.push(entry.with_slices(slices.iter().map(|(board, slice)| (*board, &slice[..]))));
    };
    fleet.replicas[author].store().scan_entries(&[dot.into()], &mut convert_entry).unwrap();
    apply_deliveries(&mut fleet.replicas[0], vec![Delivery::Entries(entries)], fleet.now).unwrap();
    fleet.flush(0);
}

#[test]
fn an_archive_decides_from_its_log_whether_a_released_departure_ends_a_return() {
    for is_concurrent in [true, false] {
        let mut fleet = Fleet::new(&["*", "ABC", "ABC", "AC"]);
        let [first, second, third] = ['A', 'B', 'C'].map(|name| fleet.boards[&name]);
        let build_move = |board, to| json!([{"op": "move", "board": board, "item": "task", "to": to}]);
        fleet.commit(1, json!([{"op": "create", "board": first, "item": "task"}]));
        fleet.meet_all();
        fleet.commit(1, build_move(first, second));
        fleet.commit(1, build_move(second, first));
        if !is_concurrent {
            fleet.run_meeting(2, 1, false);
        }
        // The departure is not stated in either history.
        fleet.commit(1, json!([{"op": "set", "board": first, "item": "task", "fields": {"a": 1}}]));
        fleet.run_meeting(1, 0, false);
        fleet.now.wall_s += 60;
        let departure = fleet.commit(2, build_move(first, third));
        upload_without_facts(&mut fleet, departure, 2);
        for device in [1, 3, 1, 3] {
            fleet.run_meeting(device, 0, false);
        }
        for device in [0, 1, 3] {
            let conflict_count = list_current_conflicts(fleet.replicas[device].view().boards(), third).len();
            assert_eq!(conflict_count, usize::from(is_concurrent), "device {device}");
        }
    }
}

#[test]
fn an_archive_retracts_the_mark_of_a_move_that_a_late_released_departure_has_ended() {
    for (has_facts, has_write_off) in [(true, false), (false, false), (false, true)] {
        let mut fleet = Fleet::new(&["*", "ABCD", "ABCD", "AC"]);
        let [source, stopover, winning, losing] = ['A', 'B', 'C', 'D'].map(|name| fleet.boards[&name]);
        let build_move = |board, to| json!([{"op": "move", "board": board, "item": "task", "to": to}]);
        fleet.commit(1, json!([{"op": "create", "board": source, "item": "task"}]));
        if has_write_off {
            let range = Dot::new(WriterId::new(DeviceId(9), 1), 1).into();
            let notice = SignedNotice { notice: Notice::WriteOff { range }, signature: Vec::new() };
            apply_deliveries(&mut fleet.replicas[0], vec![Delivery::Notices(vec![notice])], fleet.now)
                .unwrap();
        }
        fleet.meet_all();
        fleet.commit(1, build_move(source, stopover));
        fleet.run_meeting(1, 0, false);
        let departure = fleet.commit(1, build_move(stopover, losing));
        fleet.now.wall_s += 60;
        fleet.commit(2, build_move(source, winning));
        fleet.run_meeting(2, 0, false);
        match has_facts {
            true => fleet.copy_entry(departure, 1, 0),
            false => upload_without_facts(&mut fleet, departure, 1),
        }
        [2, 3, 2, 3].into_iter().for_each(|device| _ = fleet.run_meeting(device, 0, false));
        for device in [0, 2, 3] {
            let view = fleet.replicas[device].view();
            let slot = view.boards()[&winning].get_slot(b"task").unwrap().parse();
            let marked = Vec::from_iter(slot.lost_moves.list_marks().map(|(board, _)| board));
            let context = format!("device {device}, has_facts {has_facts}, has_write_off {has_write_off}");
            assert_eq!((marked, view.excluded_dots().count_dots()), (vec![losing], 0), "{context}");
        }
    }
}

/// The second archive has only the later of two repairs, as if the first archive had lost its disk and the earlier one.
#[test]
fn a_repair_behind_a_lost_one_is_held_back_only_once_a_transaction_follows_it() {
    let mut fleet = Fleet::new(&["*", "*", "AB", "A", "AB"]);
    let [source, destination] = ['A', 'B'].map(|name| fleet.boards[&name]);
    let items = ["first", "second"];
    fleet.commit(
        2,
        items.map(|item| json!({"op": "create", "board": source, "item": item})).into_iter().collect(),
    );
    fleet.meet_all();
    for item in items {
        let moved =
            fleet.commit(2, json!([{"op": "move", "board": source, "item": item, "to": destination}]));
        let edited =
            fleet.commit(3, json!([{"op": "set", "board": source, "item": item, "fields": {"a": 1}}]));
        fleet.copy_entry(moved, 2, 0);
        fleet.copy_entry(edited, 3, 0);
    }
    let cut = fleet.replicas[0].view().visible_cut().difference(fleet.replicas[1].view().visible_cut());
    let (repairs, others): (Vec<Dot>, Vec<Dot>) =
        cut.iter().partition(|dot| dot.writer.device() == DeviceId(0));
    others.into_iter().chain([repairs[1]]).for_each(|dot| fleet.copy_entry(dot, 0, 1));
    let count_waiting =
        |fleet: &Fleet| (fleet.get_status(1).held_back_count, fleet.get_status(1).missing_count);
    assert_eq!(count_waiting(&fleet), (0, 0));
    fleet.run_meeting(4, 0, false);
    let later = fleet.add(4, "B");
    fleet.copy_entry(later, 4, 1);
    assert_eq!(count_waiting(&fleet), (2, 1));
}
