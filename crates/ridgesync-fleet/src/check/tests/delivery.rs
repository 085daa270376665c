//! Which missing transactions are undelivered, and which drops a full disk excuses.

use ridgesync_core::{Dot, DotSet, MissingTransactions};
use serde_json::{Value, json};

use super::script::{Script, build_meeting, build_write, get_dot};
use crate::history::Disk;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const X: usize = 0;
const Y: usize = 1;
const Z: usize = 2;

fn build_wifi_meeting(at: u32, devices: [&str; 2]) -> Value {
    build_meeting(at, 10, "wifi", devices)
}

impl Script {
    fn without_relay_budgets(mut self) -> Self {
        self.scenario.devices.iter_mut().for_each(|device| device.relay_budget_bytes = Some(0));
        self
    }

    fn drop_entry_on_x(&mut self, device: usize, at: f64, dot: Dot) {
        self.recorders[device].record_drop(at, &DotSet::from_iter([dot]), &[X], &DotSet::new());
    }
}

#[test]
fn only_a_meeting_with_enough_capacity_counts() {
    for (duration_s, expected) in [(3, 0), (60, 1)] {
        let mut script =
            Script::new(&[build_write(1, "a", &["y"]), build_meeting(10, duration_s, "<slow>", ["a", "b"])]);
        script.commit(0);
        assert_eq!(script.count_undelivered(), expected);
    }
}

#[test]
fn a_meeting_counts_for_the_others_when_its_first_device_is_down() {
    let mut script = Script::new(&[
        build_write(1, "a", &["y"]),
        json!({"type": "fault", "at": 2, "device": "c", "kind": "destroy"}),
        json!({"type": "meeting", "at": 10, "duration_s": 10, "link": "wifi", "devices": ["c", "a", "b"]}),
    ]);
    script.commit(0);
    assert_eq!(script.count_undelivered(), 1);
}

#[test]
fn a_drop_excuses_a_relay_only_until_it_is_offered_the_entry_again() {
    for (dropped_at, expected) in [(30.0, 1), (60.0, 0), (90.0, 1)] {
        let mut script = Script::new(&[
            build_write(1, "a", &["x"]),
            build_wifi_meeting(10, ["a", "b"]),
            build_wifi_meeting(40, ["a", "b"]),
            build_wifi_meeting(70, ["b", "c"]),
        ]);
        let dot = script.commit(0);
        script.drop_entry_on_x(B, dropped_at, dot);
        assert_eq!(script.count_undelivered(), expected, "dropped_at {dropped_at}");
    }
}

#[test]
fn a_drop_excuses_only_the_dropped_entry_and_its_successors() {
    let mut script = Script::new(&[
        build_write(1, "a", &["x"]),
        build_write(2, "a", &["x"]),
        build_write(3, "a", &["x"]),
        build_write(4, "b", &["z"]),
        build_wifi_meeting(10, ["a", "b"]),
        build_wifi_meeting(40, ["b", "c"]),
    ]);
    let dots = [0, 1, 2, 3].map(|event| script.commit(event));
    script.drop_entry_on_x(B, 30.0, dots[1]);
    assert_eq!(script.count_undelivered(), 2);
}

#[test]
fn a_relay_passes_on_the_successor_of_a_dropped_entry_to_a_device_that_has_that_entry() {
    let mut script = Script::new(&[
        build_write(1, "a", &["x"]),
        build_wifi_meeting(10, ["a", "c"]),
        build_write(30, "a", &["x"]),
        build_wifi_meeting(40, ["a", "b"]),
        build_wifi_meeting(70, ["b", "c"]),
    ]);
    let [first, _] = [0, 2].map(|event| script.commit(event));
    script.show(C, 11.0, &[first]);
    script.drop_entry_on_x(B, 60.0, first);
    assert_eq!(script.count_undelivered(), 1);
}

#[test]
fn only_relay_data_may_be_dropped() {
    let list_violations = |device: usize, prepare: &dyn Fn(&mut Script, [Dot; 2])| {
        let mut script = Script::new(&[build_write(1, "a", &["x"]), build_write(2, "a", &["y"])]);
        let dots = [0, 1].map(|event| script.commit(event));
        prepare(&mut script, dots);
        script.drop_entry_on_x(device, 30.0, dots[0]);
        script.check().violations.iter().map(ToString::to_string).collect::<Vec<_>>()
    };
    assert_eq!(list_violations(B, &|_, _| ()), [""; 0]);
    assert_eq!(list_violations(A, &|_, _| ()), ["Saved: a at 30 s: dropped its own entry 0-1"]);
    assert_eq!(
        list_violations(B, &|script, _| script.recorders[B].record_join(20.0, X)),
        ["Saved: b at 30 s: dropped an unarchived entry on x, which is in its replica set"]
    );
    let expected =
        ["Saved: b at 30 s: dropped the unarchived entry 0-1, which is visible or precedes what is"];
    assert_eq!(list_violations(B, &|script, [_, on_y]| script.show(B, 20.0, &[on_y])), expected);
    let drop_from_cut = |script: &mut Script, [on_x, _]: [Dot; 2]| {
        let dots = DotSet::from_iter([on_x]);
        script.recorders[B].record_drop(30.0, &dots, &[X], &dots);
    };
    assert_eq!(list_violations(B, &drop_from_cut), expected);
}

#[test]
fn without_a_budget_a_device_passes_on_only_the_causal_past_of_its_boards() {
    for (boards, expected) in [(["x", "y"], 1), (["y", "x"], 0)] {
        let mut script = Script::new(&[
            build_write(1, "a", &boards[..1]),
            build_write(2, "a", &boards[1..]),
            build_wifi_meeting(10, ["a", "b"]),
            build_wifi_meeting(40, ["b", "c"]),
        ])
        .without_relay_budgets();
        let dots = [0, 1].map(|event| script.commit(event));
        script.show(B, 11.0, &[dots[usize::from(boards[1] == "y")]]);
        assert_eq!(script.count_undelivered(), expected, "boards {boards:?}");
    }
}

#[test]
fn without_a_budget_a_device_takes_the_transactions_on_its_boards() {
    let mut script = Script::new(&[build_write(1, "a", &["y"]), build_wifi_meeting(10, ["a", "b"])])
        .without_relay_budgets();
    script.commit(0);
    assert_eq!(script.count_undelivered(), 1);
}

#[test]
fn no_relay_excuses_only_the_relay_data_of_the_dialer() {
    for (board, devices, expected) in
        [("y", ["b", "a"], 1), ("y", ["a", "b"], 1), ("x", ["b", "a"], 0), ("x", ["a", "b"], 1)]
    {
        let mut script = Script::new(&[
            build_write(1, "a", &[board]),
            build_meeting(10, 60, "<slow>", devices),
            build_wifi_meeting(100, ["b", "c"]),
        ]);
        script.scenario.links[1].no_relay = true;
        script.commit(0);
        assert_eq!(script.count_undelivered(), expected, "board {board}, devices {devices:?}");
    }
}

#[test]
fn a_device_passes_on_what_a_short_meeting_delivered_after_the_author_has_lost_it() {
    for is_archive in [false, true] {
        let mut script = Script::new(&[
            build_write(1, "a", &["x", "y"]),
            build_meeting(10, 1, "wifi", ["a", "b"]),
            build_wifi_meeting(40, ["b", "c"]),
        ]);
        script.scenario.devices[B].archive = is_archive;
        script.recorders[A].record_backup(0.5);
        let dot = script.commit(0);
        script.show(B, 10.5, &[dot]);
        script.recorders[A].record_restart(20.0, Disk::Restored, &[X, Y], &DotSet::new());
        assert_eq!(script.count_undelivered(), 1, "is_archive {is_archive}");
    }
}

#[test]
fn a_transaction_is_due_only_with_the_repairs_in_its_authors_snapshots() {
    for (has_repair, expected) in [(false, 0), (true, 1)] {
        let mut script = Script::new(&[build_write(5, "a", &["y"]), build_wifi_meeting(10, ["a", "b"])])
            .without_relay_budgets();
        script.scenario.devices[C].archive = true;
        let repair = get_dot(C as u32, 0);
        script.show(C, 1.0, &[repair]);
        for device in [A].into_iter().chain(has_repair.then_some(B)) {
            script.recorders[device].record_change(2.0, &[], &[Y], &[], &DotSet::from_prefixes([repair]));
        }
        script.commit(0);
        assert_eq!(script.count_undelivered(), expected, "has_repair {has_repair}");
    }
}

#[test]
fn a_damaged_entry_excuses_only_itself_and_its_successors() {
    let mut script = Script::new(&[
        build_write(1, "a", &["y"]),
        build_write(2, "a", &["y"]),
        build_write(3, "a", &["y"]),
        build_wifi_meeting(10, ["a", "b"]),
    ]);
    let dots = [0, 1, 2].map(|event| script.commit(event));
    script.scenario.devices[C].archive = true;
    script.show(C, 4.0, &dots[..2]);
    script.recorders[A].record_damage(5.0, &DotSet::from_iter([dots[1]]));
    assert_eq!(script.count_undelivered(), 1);
}

/// The archive c writes off b's first write, and shows b's second one. Both follow a's write on y, which c lacks.
/// Returns the script and the id of a's write.
fn build_write_off_script(later_events: &[Value]) -> (Script, Dot) {
    let writes = [build_write(1, "a", &["y"]), build_write(3, "b", &["z"]), build_write(4, "b", &["z"])];
    let mut script = Script::new(&[&writes, later_events].concat());
    script.scenario.devices[C].archive = true;
    let predecessor = script.commit(0);
    script.show(B, 2.0, &[predecessor]);
    let [written_off, successor] = [1, 2].map(|event| script.commit(event));
    script.recorders[C].record_write_off(5.0, &MissingTransactions { first: written_off, last: written_off });
    script.show(C, 6.0, &[successor]);
    (script, predecessor)
}

#[test]
fn the_past_of_a_written_off_entry_is_due_only_after_a_meeting_could_bring_it() {
    let meeting = build_wifi_meeting(10, ["a", "c"]);
    for (events, expected) in [(&[][..], 0), (&[meeting][..], 1)] {
        assert_eq!(build_write_off_script(events).0.count_undelivered(), expected, "events {events:?}");
    }
}

#[test]
fn an_archive_passes_on_the_past_of_a_written_off_entry_only_after_showing_it() {
    for (is_shown, expected) in [(false, 0), (true, 1)] {
        let (mut script, predecessor) = build_write_off_script(&[build_wifi_meeting(10, ["a", "c"])]);
        script.recorders[A].record_restart(7.0, Disk::Wiped, &[X, Y], &DotSet::new());
        if is_shown {
            script.show(C, 8.0, &[predecessor]);
        }
        assert_eq!(script.count_undelivered(), expected, "is_shown {is_shown}");
    }
}

#[test]
fn a_write_off_excuses_no_predecessor_of_an_entry_that_does_not_follow_it() {
    // `None` omits the successor of the written-off entry. It is otherwise shown before, with or after a's second write.
    for successor_shown_at in [None, Some(7.0), Some(8.0), Some(9.0)] {
        let writes = [(1, "a", "y"), (3, "b", "z"), (4, "b", "z"), (5, "a", "x")];
        let mut script = Script::new(&writes.map(|(at, device, board)| build_write(at, device, &[board])));
        script.scenario.devices[C].archive = true;
        let predecessor = script.commit(0);
        script.show(B, 2.0, &[predecessor]);
        let [written_off, successor, unrelated] = [1, 2, 3].map(|event| script.commit(event));
        script.recorders[C]
            .record_write_off(6.0, &MissingTransactions { first: written_off, last: written_off });
        for at in [7.0, 8.0, 9.0] {
            let dots =
                [(at == 8.0).then_some(unrelated), (successor_shown_at == Some(at)).then_some(successor)];
            script.show(C, at, &dots.into_iter().flatten().collect::<Vec<_>>());
        }
        assert_eq!(script.count_undelivered(), 1, "successor_shown_at {successor_shown_at:?}");
    }
}

/// Each of b's writes follows a write of the archive a, which b need not pass on to the archive c.
#[test]
fn a_delivered_successor_of_a_written_off_entry_is_due_without_that_entrys_past() {
    for (is_written_off, is_delivered, expected) in [(true, true, 1), (true, false, 0), (false, true, 0)] {
        let mut events =
            vec![build_write(1, "a", &["y"]), build_write(3, "b", &["z"]), build_write(4, "b", &["z"])];
        events.extend(is_delivered.then(|| build_wifi_meeting(10, ["b", "c"])));
        let mut script = Script::new(&events);
        script.scenario.devices[A].archive = true;
        script.scenario.devices[C].archive = true;
        let predecessor = script.commit(0);
        script.show(B, 2.0, &[predecessor]);
        let [first, _] = [1, 2].map(|event| script.commit(event));
        if is_written_off {
            script.recorders[C].record_write_off(5.0, &MissingTransactions { first, last: first });
        }
        assert_eq!(
            script.count_undelivered(),
            expected,
            "is_written_off {is_written_off}, is_delivered {is_delivered}"
        );
    }
}

/// a's two writes are on both sides of b's, which the archive c writes off. c shows only the second.
#[test]
fn a_write_off_excuses_no_earlier_entry_of_the_same_writer() {
    // The first write of a is on a board of c, or it follows a write of b that is.
    for follows_other_writer in [false, true] {
        let writes = [(1, "b", "y"), (3, "a", "y"), (5, "b", "y"), (7, "a", "x")];
        let mut script = Script::new(&writes.map(|(at, device, board)| build_write(at, device, &[board])));
        script.scenario.devices[C].archive = true;
        if follows_other_writer {
            let predecessor = script.commit(0);
            script.show(A, 2.0, &[predecessor]);
        }
        let first = script.commit(1);
        script.show(B, 4.0, &[first]);
        let written_off = script.commit(2);
        script.show(A, 6.0, &[written_off]);
        let second = script.commit(3);
        script.recorders[C]
            .record_write_off(8.0, &MissingTransactions { first: written_off, last: written_off });
        script.show(C, 9.0, &[second]);
        let expected = 1 + usize::from(follows_other_writer);
        assert_eq!(script.count_undelivered(), expected, "follows_other_writer {follows_other_writer}");
    }
}

/// Restores take a's archived write from a and from the archive c. It precedes b's first write, which c writes off.
/// The tablet a does not relay. It hears of the write-off from c, and gets b's third write from b.
#[test]
fn a_tablet_that_does_not_relay_takes_the_successor_of_a_written_off_entry() {
    for (is_delivered, expected) in [(true, 1), (false, 0)] {
        let writes = [(1, "a", "y"), (3, "b", "z"), (4, "b", "z"), (20, "b", "y")];
        let mut events = writes.map(|(at, device, board)| build_write(at, device, &[board])).to_vec();
        events.push(build_wifi_meeting(30, ["a", "c"]));
        events.extend(is_delivered.then(|| build_wifi_meeting(50, ["a", "b"])));
        let mut script = Script::new(&events).without_relay_budgets();
        script.scenario.devices[C].archive = true;
        [A, C].into_iter().for_each(|device| script.recorders[device].record_backup(0.5));
        let predecessor = script.commit(0);
        [B, C].into_iter().for_each(|device| script.show(device, 2.0, &[predecessor]));
        let [written_off, successor, _] = [1, 2, 3].map(|event| script.commit(event));
        script.recorders[A].record_restart(4.5, Disk::Restored, &[X, Y], &DotSet::new());
        script.recorders[C].record_restart(4.5, Disk::Restored, &[X, Y, Z], &DotSet::new());
        script.recorders[C]
            .record_write_off(5.0, &MissingTransactions { first: written_off, last: written_off });
        script.show(C, 6.0, &[successor]);
        assert_eq!(script.count_undelivered(), expected, "is_delivered {is_delivered}");
    }
}

/// The archive a's write reaches the relay b at 10 s, is damaged there at 30 s, and is offered to b again at 40 s.
#[test]
fn an_offer_restores_a_damaged_entry_only_after_the_relay_has_found_the_damage() {
    for (found_at, expected) in [(Some(35.0), 1), (Some(60.0), 0), (Some(71.0), 0), (None, 0)] {
        let mut script = Script::new(&[
            build_write(1, "a", &["x"]),
            build_wifi_meeting(10, ["a", "b"]),
            build_wifi_meeting(40, ["a", "b"]),
            build_wifi_meeting(70, ["b", "c"]),
        ]);
        script.scenario.devices[A].archive = true;
        let dots = DotSet::from_iter([script.commit(0)]);
        script.recorders[B].record_damage(30.0, &dots);
        found_at.into_iter().for_each(|at| script.recorders[B].record_damage_removal(at, &dots));
        assert_eq!(script.count_undelivered(), expected, "found_at {found_at:?}");
    }
}
