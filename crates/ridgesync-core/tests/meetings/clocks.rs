//! Wall clocks that are wrong, or were.

use ridgesync_core::items::{Value, find_wall_s};
use ridgesync_core::store::StoreReader;
use ridgesync_core::{Dot, SessionConfig};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

const DAY_S: i64 = 86_400;

/// From a reset to 1970 to a century ahead.
const CLOCK_ERRORS_S: [i64; 9] =
    [-1_800_000_000, -20 * DAY_S, -DAY_S, -40, 40, 3_600, DAY_S, 365 * DAY_S, 36_500 * DAY_S];

/// Device 0 has created the tasks `first` and `second` on X, and every device has them.
fn create_fleet(replica_sets: &[&str]) -> Fleet {
    let mut fleet = Fleet::new(replica_sets);
    let board = fleet.boards[&'X'];
    let create = |item| json!({"op": "create", "board": board, "item": item, "fields": {"status": "open"}});
    fleet.commit(0, json!([create("first"), create("second")]));
    fleet.meet_all();
    fleet.now.wall_s += 10;
    fleet
}

fn set_field(fleet: &mut Fleet, device: usize, (board, item): (char, &str), name: &str, value: &str) -> Dot {
    fleet.commit(
        device,
        json!([{"op": "set", "board": fleet.boards[&board], "item": item, "fields": {name: value}}]),
    )
}

fn move_task(fleet: &mut Fleet, device: usize, (board, item): (char, &str), to: char) {
    fleet.commit(
        device,
        json!([{"op": "move", "board": fleet.boards[&board], "item": item, "to": fleet.boards[&to]}]),
    );
}

fn run_with_clock_error<T>(fleet: &mut Fleet, error_s: i64, action: impl FnOnce(&mut Fleet) -> T) -> T {
    let true_s = fleet.now.wall_s;
    fleet.now.wall_s = true_s.saturating_add_signed(error_s);
    let result = action(fleet);
    fleet.now.wall_s = true_s;
    result
}

/// The status on every device that stores `board`, which must be equal.
fn read_status(fleet: &Fleet, (board, item): (char, &str)) -> Option<String> {
    let board = fleet.boards[&board];
    let views = fleet.replicas.iter().map(|replica| replica.view());
    let mut items: Vec<_> =
        views.filter_map(|view| Some(view.get_board(board).ok()?.get_item(board, item))).collect();
    items.dedup();
    assert_eq!(items.len(), 1, "{items:?}");
    match &items.pop()??.fields["status"] {
        Value::Text(text) => Some(text.to_string()),
        other => panic!("status is {other:?}"),
    }
}

fn read_wall_s(fleet: &Fleet, device: usize, dot: Dot) -> u64 {
    let mut wall_s = 0;
    fleet.replicas[device]
        .store()
        .scan_entries(&[dot.into()], &mut |entry| wall_s = find_wall_s(entry))
        .unwrap();
    wall_s
}

#[test]
fn the_later_edit_wins_on_a_field_that_a_wrong_clock_wrote() {
    for (error_s, gap_s, (earlier, later)) in CLOCK_ERRORS_S
        .into_iter()
        .flat_map(|error_s| [(error_s, 3, (0, 1)), (error_s, 3, (1, 0)), (error_s, 100_000, (0, 1))])
    {
        for has_moved in [false, true] {
            let mut fleet = create_fleet(&["XY", "XY", "*"]);
            if has_moved {
                move_task(&mut fleet, 0, ('X', "first"), 'Y');
            }
            let task = (if has_moved { 'Y' } else { 'X' }, "first");
            run_with_clock_error(&mut fleet, error_s, |fleet| set_field(fleet, 0, task, "status", "wrong"));
            fleet.meet_all();
            assert_eq!(read_status(&fleet, task).unwrap(), "wrong", "{error_s}");
            fleet.now.wall_s += 10;
            (0..5).for_each(|_| _ = set_field(&mut fleet, earlier, task, "status", "was earlier"));
            fleet.now.wall_s += gap_s;
            let dot = set_field(&mut fleet, later, task, "status", "later");
            fleet.meet_all();
            assert_eq!(read_status(&fleet, task).unwrap(), "later", "{error_s} {gap_s} {has_moved}");
            assert_eq!(read_wall_s(&fleet, 2, dot), fleet.now.wall_s, "{error_s}");
        }
    }
}

#[test]
fn a_tablet_that_never_saw_the_wrong_clock_wins_with_a_later_edit_or_move() {
    let (wrong, informed, offline) = (0, 1, 2);
    for error_s in CLOCK_ERRORS_S {
        let mut fleet = create_fleet(&["XY", "XY", "XY"]);
        run_with_clock_error(&mut fleet, error_s, |fleet| {
            set_field(fleet, wrong, ('X', "first"), "note", "wrong")
        });
        fleet.run_meeting(wrong, informed, true);
        fleet.now.wall_s += 10;
        set_field(&mut fleet, informed, ('X', "first"), "status", "was earlier");
        fleet.commit(informed, json!([{"op": "delete", "board": fleet.boards[&'X'], "item": "second"}]));
        fleet.now.wall_s += 3;
        set_field(&mut fleet, offline, ('X', "first"), "status", "later");
        move_task(&mut fleet, offline, ('X', "second"), 'Y');
        fleet.meet_all();
        assert_eq!(read_status(&fleet, ('X', "first")).unwrap(), "later", "{error_s}");
        assert_eq!(read_status(&fleet, ('Y', "second")).unwrap(), "open", "{error_s}");
    }
}

#[test]
fn a_write_wins_against_an_edit_that_it_follows_and_that_is_still_on_another_board() {
    let (mover, editor, follower) = (0, 1, 2);
    for (editor_error_s, follower_error_s) in [(365 * DAY_S, 0), (0, -DAY_S)] {
        let mut fleet = create_fleet(&["XY", "XZ", "YZ"]);
        move_task(&mut fleet, mover, ('X', "first"), 'Y');
        fleet.run_meeting(mover, follower, false);
        fleet.now.wall_s += 10;
        let edit = run_with_clock_error(&mut fleet, editor_error_s, |fleet| {
            set_field(fleet, editor, ('X', "first"), "status", "stranded")
        });
        let witness = fleet.add(editor, "Z");
        [edit, witness].into_iter().for_each(|dot| fleet.copy_entry(dot, editor, follower));
        assert_eq!(fleet.get_count(follower, 'Z'), Some(1));
        fleet.now.wall_s += 10;
        run_with_clock_error(&mut fleet, follower_error_s, |fleet| {
            set_field(fleet, follower, ('Y', "first"), "status", "follows")
        });
        fleet.meet_all();
        assert_eq!(read_status(&fleet, ('Y', "first")).unwrap(), "follows");
    }
}

#[test]
fn a_held_back_transaction_has_its_true_time_after_a_stamp_from_the_future() {
    let mut fleet = create_fleet(&["X", "X"]);
    run_with_clock_error(&mut fleet, 365 * DAY_S, |fleet| fleet.add(0, "X"));
    let later = fleet.add(0, "X");
    fleet.copy_entry(later, 0, 1);
    assert_eq!(fleet.get_status(1).blocked[0].since_s, fleet.now.wall_s);
}

#[test]
fn a_repair_has_its_true_time_after_a_stamp_from_the_future() {
    let (mut fleet, archive) = (create_fleet(&["XY", "X", "*"]), 2);
    run_with_clock_error(&mut fleet, 365 * DAY_S, |fleet| fleet.add(0, "X"));
    move_task(&mut fleet, 0, ('X', "first"), 'Y');
    set_field(&mut fleet, 1, ('X', "first"), "status", "done");
    fleet.run_meeting(0, archive, false);
    fleet.run_meeting(1, archive, false);
    let cut = fleet.replicas[archive].view().visible_cut().clone();
    let repair = cut.iter().find(|dot| dot.writer.device().0 == archive as u32).unwrap();
    assert_eq!(read_wall_s(&fleet, archive, repair), fleet.now.wall_s);
}

#[test]
fn the_later_edit_of_a_moved_task_wins_after_a_wrong_clock_wrote_another() {
    let (wrong, informed, offline) = (0, 1, 2);
    for error_s in CLOCK_ERRORS_S {
        let mut fleet = create_fleet(&["XY", "XY", "XY"]);
        move_task(&mut fleet, wrong, ('X', "first"), 'Y');
        fleet.meet_all();
        run_with_clock_error(&mut fleet, error_s, |fleet| {
            set_field(fleet, wrong, ('X', "second"), "status", "wrong")
        });
        fleet.run_meeting(wrong, informed, true);
        for (device, status) in [(informed, "was first"), (informed, "was earlier"), (offline, "later")] {
            fleet.now.wall_s += 10;
            set_field(&mut fleet, device, ('Y', "first"), "status", status);
        }
        fleet.meet_all();
        assert_eq!(read_status(&fleet, ('Y', "first")).unwrap(), "later", "{error_s}");
    }
}

#[test]
fn a_write_wins_against_an_omitted_edit_that_it_follows_through_a_later_entry() {
    let (mover, editor, follower, archive) = (0, 1, 2, 3);
    let mut fleet = create_fleet(&["XY", "XZ", "YZ", "*"]);
    let moved = fleet.commit(
        mover,
        json!([{"op": "move", "board": fleet.boards[&'X'], "item": "first", "to": fleet.boards[&'Y']}]),
    );
    fleet.now.wall_s += 10;
    run_with_clock_error(&mut fleet, DAY_S, |fleet| {
        set_field(fleet, editor, ('X', "first"), "status", "stranded")
    });
    fleet.run_meeting(editor, archive, false);
    fleet.run_meeting(follower, archive, false);
    fleet.copy_entry(moved, mover, follower);
    let witness = fleet.add(editor, "Z");
    fleet.copy_entry(witness, editor, follower);
    assert_eq!(fleet.get_count(follower, 'Z'), Some(1));
    fleet.now.wall_s += 10;
    set_field(&mut fleet, follower, ('Y', "first"), "status", "follows");
    fleet.meet_all();
    assert_eq!(read_status(&fleet, ('Y', "first")).unwrap(), "follows");
}

#[test]
fn the_later_edit_of_a_moved_task_wins_after_a_trimmed_entry_from_a_fast_clock() {
    let (fast, informed, offline, archive, mate) = (0, 1, 2, 3, 4);
    for (source, restarts, moves) in [(archive, false, false), (archive, true, true), (mate, true, false)] {
        let mut fleet = create_fleet(&["XYZ", "YZ", "Y", "*", "YZ"]);
        move_task(&mut fleet, fast, ('X', "first"), 'Y');
        fleet.meet_all();
        run_with_clock_error(&mut fleet, DAY_S, |fleet| fleet.add(fast, "XY"));
        for (device, peer) in [(fast, archive), (mate, archive), (informed, source)] {
            fleet.run_meeting(device, peer, false);
        }
        if restarts {
            fleet.restart(informed);
        }
        fleet.now.wall_s += 10;
        let task = (if moves { 'Z' } else { 'Y' }, "first");
        if moves {
            move_task(&mut fleet, informed, ('Y', "first"), 'Z');
        }
        set_field(&mut fleet, informed, task, "status", "was earlier");
        fleet.now.wall_s += 10;
        set_field(&mut fleet, offline, ('Y', "first"), "status", "later");
        fleet.meet_all();
        assert_eq!(read_status(&fleet, task).unwrap(), "later", "{source} {restarts} {moves}");
    }
}

#[test]
fn a_burst_of_edits_after_a_fast_clock_takes_one_stamp_for_each() {
    let mut fleet = create_fleet(&["X", "X", "X", "*"]);
    for (error_s, item) in [(DAY_S, "first"), (DAY_S + 60, "second")] {
        run_with_clock_error(&mut fleet, error_s, |fleet| set_field(fleet, 0, ('X', item), "status", "fast"));
    }
    fleet.meet_all();
    (0..8)
        .for_each(|index| _ = set_field(&mut fleet, 1, ('X', "first"), "status", &format!("sooner {index}")));
    fleet.now.wall_s += 1;
    set_field(&mut fleet, 2, ('X', "first"), "status", "later");
    fleet.meet_all();
    assert_eq!(read_status(&fleet, ('X', "first")).as_deref(), Some("later"));
}

/// Has `earlier` set the status of `first` on Y three times, and `later` once after that. Returns the status that wins.
fn edit_concurrently(fleet: &mut Fleet, (earlier, later): (usize, usize), error_s: i64) -> String {
    for (device, status) in
        [(earlier, "was first"), (earlier, "was second"), (earlier, "was third"), (later, "later")]
    {
        fleet.now.wall_s += 3;
        run_with_clock_error(fleet, error_s, |fleet| {
            set_field(fleet, device, ('Y', "first"), "status", status)
        });
    }
    fleet.meet_all();
    read_status(fleet, ('Y', "first")).unwrap()
}

fn create_future_tasks(fleet: &mut Fleet, device: usize, ids: std::ops::Range<usize>) {
    create_future_tasks_on(fleet, (device, 'Y'), ids);
}

fn create_future_tasks_on(fleet: &mut Fleet, (device, board): (usize, char), ids: std::ops::Range<usize>) {
    let board = fleet.boards[&board];
    let creates = ids.map(|index| json!({"op": "create", "board": board, "item": index.to_string()}));
    run_with_clock_error(fleet, DAY_S, |fleet| fleet.commit(device, creates.collect()));
}

#[test]
fn the_later_edit_of_a_moved_task_wins_after_a_fast_mate_whose_past_is_omitted() {
    let (fast, informed, offline, archive) = (0, 1, 2, 3);
    let mut fleet = create_fleet(&["XYZ", "Y", "Y", "*"]);
    move_task(&mut fleet, fast, ('X', "first"), 'Y');
    fleet.meet_all();
    fleet.add(fast, "Z");
    [fast, informed].into_iter().for_each(|device| _ = fleet.run_meeting(device, archive, false));
    create_future_tasks(&mut fleet, fast, 0..1);
    fleet.run_meeting(informed, fast, false);
    assert_eq!(edit_concurrently(&mut fleet, (informed, offline), 0), "later");
}

#[test]
fn the_later_edit_of_a_moved_task_wins_after_a_fast_clock_wrote_thousands_of_others() {
    let (fast, informed, offline, archive, mate) = (0, 1, 2, 3, 4);
    let mut fleet = create_fleet(&["XYZ", "Y", "Y", "*", "Y"]);
    move_task(&mut fleet, fast, ('X', "first"), 'Y');
    fleet.meet_all();
    fleet.add(fast, "Z");
    create_future_tasks(&mut fleet, fast, 0..4_000);
    for (device, peer) in [(fast, archive), (mate, archive), (informed, mate)] {
        fleet.run_meeting(device, peer, false);
    }
    assert_eq!(edit_concurrently(&mut fleet, (informed, offline), 0), "later");
}

#[test]
fn the_later_edit_of_a_moved_task_wins_between_two_slow_clocks() {
    let mut fleet = create_fleet(&["XYZ", "Y", "Y", "*"]);
    move_task(&mut fleet, 0, ('X', "first"), 'Y');
    fleet.now.wall_s += 10;
    fleet.add(0, "Z");
    (0..3).for_each(|device| _ = fleet.run_meeting(device, 3, false));
    assert_eq!(edit_concurrently(&mut fleet, (1, 2), -400 * DAY_S), "later");
}

#[test]
fn the_later_edit_wins_after_one_of_several_fast_clocks_has_passed() {
    let mut fleet = create_fleet(&["X", "X", "X"]);
    for error_s in [14_600 * DAY_S, 13 * DAY_S, DAY_S, 60] {
        run_with_clock_error(&mut fleet, error_s, |fleet| {
            set_field(fleet, 0, ('X', "first"), "status", "fast")
        });
    }
    fleet.meet_all();
    set_field(&mut fleet, 1, ('X', "first"), "status", "was earlier");
    fleet.now.wall_s += 3_600;
    set_field(&mut fleet, 2, ('X', "first"), "status", "later");
    fleet.meet_all();
    assert_eq!(read_status(&fleet, ('X', "first")).unwrap(), "later");
}

#[test]
fn the_later_edit_of_a_moved_task_wins_after_a_fast_clock_wrote_more_tasks_than_have_rows() {
    let (fast, informed, offline, archive, mate) = (0, 1, 2, 3, 4);
    for source in [archive, mate] {
        let mut fleet = create_fleet(&["XYZ", "Y", "Y", "*", "Y"]);
        move_task(&mut fleet, fast, ('X', "first"), 'Y');
        fleet.meet_all();
        fleet.add(fast, "Z");
        create_future_tasks(&mut fleet, fast, 0..3_000);
        create_future_tasks(&mut fleet, fast, 3_000..6_000);
        for (device, peer) in [(fast, archive), (mate, archive), (informed, source)] {
            fleet.run_meeting(device, peer, false);
        }
        assert_eq!(edit_concurrently(&mut fleet, (informed, offline), 0), "later", "{source}");
    }
}

#[test]
fn the_later_edit_of_a_moved_task_wins_after_a_meeting_in_which_both_clocks_were_fast() {
    let (fast, informed, offline, archive) = (0, 1, 2, 3);
    let mut fleet = create_fleet(&["XYZ", "Y", "Y", "*"]);
    move_task(&mut fleet, fast, ('X', "first"), 'Y');
    fleet.meet_all();
    fleet.add(fast, "Z");
    create_future_tasks(&mut fleet, fast, 0..1);
    run_with_clock_error(&mut fleet, DAY_S + 60, |fleet| {
        [fast, informed].into_iter().for_each(|device| _ = fleet.run_meeting(device, archive, false));
    });
    assert_eq!(edit_concurrently(&mut fleet, (informed, offline), 0), "later");
}

const ARCHIVE: usize = 1;

/// Tablets 2 and 3 store Y with the moved task `first`, and lack an addition there that follows 3,000 future creates on Z.
fn create_network_with_future_tasks() -> Network {
    let mut fleet = create_fleet(&["XYZ", "*", "Y", "Y"]);
    move_task(&mut fleet, 0, ('X', "first"), 'Y');
    fleet.meet_all();
    create_future_tasks_on(&mut fleet, (0, 'Z'), 0..3_000);
    fleet.add(0, "Y");
    fleet.run_meeting(0, ARCHIVE, false);
    Network::new(fleet, ARCHIVE)
}

/// Runs meetings of 8,000 bytes, each after `prepare` and a restart, until `tablet` shows the addition.
fn meet_in_short_windows(network: &mut Network, tablet: usize, mut prepare: impl FnMut(&mut Fleet, usize)) {
    for index in 0..12 {
        prepare(&mut network.fleet, index);
        network.fleet.restart(tablet);
        network.hubs[tablet] = Default::default();
        network.interrupt_meeting([tablet, ARCHIVE], 8_000);
        if network.fleet.get_count(tablet, 'Y') == Some(1) {
            return;
        }
    }
    panic!("the addition has not arrived");
}

#[test]
fn the_rows_of_thousands_of_tasks_resume_in_short_windows_and_precede_their_entries() {
    let (mut network, informed, offline) = (create_network_with_future_tasks(), 2, 3);
    meet_in_short_windows(&mut network, informed, |_, _| {});
    assert_eq!(edit_concurrently(&mut network.fleet, (informed, offline), 0), "later");
}

#[test]
fn rows_that_change_faster_than_short_windows_carry_them_do_not_stall_a_catch_up() {
    meet_in_short_windows(&mut create_network_with_future_tasks(), 2, |fleet, index| {
        create_future_tasks_on(fleet, (0, 'Z'), (index + 3) * 1_000..(index + 4) * 1_000);
        fleet.run_meeting(0, ARCHIVE, false);
    });
}

#[test]
fn requested_rows_leave_in_short_writes() {
    let mut network = create_network_with_future_tasks();
    network.dial_archive(2);
    let link = network.complete_meetings().remove(0);
    assert!(link.byte_count > 24_000, "{}", link.byte_count);
    assert!(link.max_write_length < 2_000, "{}", link.max_write_length);
}

#[test]
fn declined_rows_follow_the_relay_data_of_a_short_window() {
    let (fast, relay, mate) = (0, 2, 3);
    let mut fleet = create_fleet(&["XYWZ", "*", "Y", "W"]);
    fleet.meet_all();
    fleet.run_meeting(relay, mate, true);
    create_future_tasks_on(&mut fleet, (fast, 'Z'), 0..3_000);
    let mut network = Network::new(fleet, ARCHIVE);
    network.relay = true;
    let is_relayed = (3..15).any(|index| {
        let fleet = &mut network.fleet;
        create_future_tasks_on(fleet, (fast, 'Z'), index * 1_000..(index + 1) * 1_000);
        ["Y", "W"].into_iter().for_each(|board| _ = fleet.add(fast, board));
        fleet.run_meeting(fast, ARCHIVE, false);
        network.configure = |config| SessionConfig { is_metered: true, ..config };
        network.interrupt_meeting([relay, ARCHIVE], 10_000);
        network.fleet.run_meeting(mate, relay, true);
        network.fleet.get_count(mate, 'W') > Some(0)
    });
    assert!(is_relayed);
}
