//! Situations that have broken other sync systems: wrong clocks, short windows, crashes and silent links.

use ridgesync_core::items::{Conflict, Value};
use ridgesync_core::{Context, DeviceId, Hub, Session, SessionConfig, SessionError, Time};
use serde_json::json;

use crate::fleet::Fleet;

/// What a 10-second satellite window carries after its handshake.
const WINDOW_BYTES: usize = 150_000;

#[test]
fn causal_order_wins_over_wrong_clocks() {
    let mut fleet = Fleet::new(&["X", "X"]);
    let (board, true_s) = (fleet.boards[&'X'], fleet.now.wall_s);
    let set_status = |fleet: &mut Fleet, device, wall_s, status: &str| {
        fleet.now.wall_s = wall_s;
        fleet.commit(
            device,
            json!([{"op": "set", "board": board, "item": "supply", "fields": {"status": status}}]),
        );
    };
    let assert_status = |fleet: &mut Fleet, status: &str| {
        fleet.now.wall_s = true_s;
        fleet.run_meeting(1, 0, true);
        for replica in &fleet.replicas {
            let item = replica.view().boards()[&board].get_item(board, "supply").unwrap();
            assert_eq!(item.fields["status"], Value::Text(status.to_owned()));
        }
    };
    for (device, wall_s, status) in
        [(0, true_s + 365 * 86_400, "open"), (1, true_s, "done"), (0, 0, "closed")]
    {
        set_status(&mut fleet, device, wall_s, status);
        assert_status(&mut fleet, status);
    }
    set_status(&mut fleet, 1, true_s, "synced");
    assert_status(&mut fleet, "synced");
    for (earlier, later) in [(0, 1), (1, 0)] {
        let start_s = true_s + 600 * (earlier as u64 + 1);
        set_status(&mut fleet, earlier, start_s, "the earlier");
        set_status(&mut fleet, later, start_s + 60, "later");
        fleet.run_meeting(1, 0, true);
        let item = fleet.replicas[0].view().boards()[&board].get_item(board, "supply").unwrap();
        assert_eq!(item.fields["status"], Value::Text("later".to_owned()));
    }
}

#[test]
fn every_short_window_shows_more_of_a_backlog_from_any_peer() {
    for replica_sets in [&["X", "X", "X"][..], &["X", "X", "X", "*"]] {
        let mut fleet = Fleet::new(replica_sets);
        for index in 0..50_000 {
            match index % 50 {
                0 => fleet.create_large_item(1, 'X', &index.to_string(), 1, 1_500),
                _ => _ = fleet.add(1, "X"),
            }
        }
        for peer in (2..replica_sets.len()).rev() {
            fleet.run_meeting(peer, 1, false);
        }
        let mut counts = vec![Some(0)];
        while !fleet.meet_briefly(0, 1 + counts.len() % (replica_sets.len() - 1), WINDOW_BYTES) {
            fleet.restart(0);
            assert!(fleet.get_count(0, 'X') > counts[counts.len() - 1], "{counts:?}");
            counts.push(fleet.get_count(0, 'X'));
        }
        assert!(counts.len() > 4, "{counts:?}");
        assert_eq!(fleet.hash_board(0, 'X'), fleet.hash_board(1, 'X'));
    }
}

#[test]
fn the_largest_transaction_resumes_inside_itself() {
    let mut fleet = Fleet::new(&["X", "X", "X"]);
    let items = ["first", "second", "third"].map(|item| fleet.describe_large_item('X', item, 11, 31_500));
    fleet.commit(1, json!(items));
    fleet.add(1, "X");
    fleet.run_meeting(2, 1, false);
    let window_count = (1..8).find(|window| {
        fleet.restart(0);
        fleet.meet_briefly(0, 1 + window % 2, WINDOW_BYTES)
    });
    assert!(window_count > Some(3), "{window_count:?}");
    assert_eq!(fleet.hash_board(0, 'X'), fleet.hash_board(1, 'X'));
}

#[test]
fn a_snapshot_resumes_while_its_board_changes() {
    let mut fleet = Fleet::new(&["X", "*"]);
    (0..1_000).for_each(|index| fleet.create_large_item(0, 'X', &format!("task-{index}"), 1, 1_000));
    fleet.run_meeting(0, 1, false);
    let joiner = fleet.add_device("X");
    let window_count = (1..9).find(|window| {
        fleet.create_large_item(0, 'X', &format!("task-{window}-added"), 1, 10);
        fleet.add(0, "X");
        fleet.run_meeting(0, 1, false);
        fleet.restart(joiner);
        fleet.meet_briefly(joiner, window % 2, WINDOW_BYTES)
    });
    assert!(window_count > Some(3), "{window_count:?}");
    assert_eq!(fleet.hash_board(joiner, 'X'), fleet.hash_board(0, 'X'));
}

#[test]
fn a_write_survives_a_leave_and_a_crash_during_the_rejoin() {
    for byte_limit in (0..3_000).step_by(100) {
        let mut fleet = Fleet::new(&["X", "X"]);
        fleet.create_large_item(0, 'X', "task", 1, 3_000);
        fleet.add(1, "X");
        fleet.change_replica_set(1, "", "X");
        fleet.change_replica_set(1, "X", "");
        fleet.meet_briefly(1, 0, byte_limit);
        fleet.restart(1);
        fleet.run_meeting(1, 0, false);
        assert_eq!([fleet.get_count(0, 'X'), fleet.get_count(1, 'X')], [Some(1); 2]);
        assert_eq!(fleet.hash_board(0, 'X'), fleet.hash_board(1, 'X'));
    }
}

#[test]
fn an_overdrawn_supply_is_reported_on_both_devices() {
    let mut fleet = Fleet::new(&["X", "X"]);
    let board = fleet.boards[&'X'];
    let create_add = |delta: i64| json!([{"op": "add", "board": board, "item": "supply", "counter": "count", "delta": delta}]);
    fleet.commit(0, create_add(10));
    fleet.meet_all();
    fleet.commit(0, create_add(-7));
    fleet.commit(1, create_add(-6));
    fleet.meet_all();
    for replica in &fleet.replicas {
        assert!(matches!(
            replica.view().boards()[&board].list_conflicts(board)[..],
            [Conflict::NegativeCount { value: -3, .. }]
        ));
    }
}

#[test]
fn a_session_outlasts_a_stall_and_ends_on_a_silent_link() {
    let fleet = Fleet::new(&["X"]);
    let (view, store) = (fleet.replicas[0].view(), fleet.replicas[0].store());
    let create_context =
        |monotonic_ms| Context { view: &view, store, now: Time { monotonic_ms, ..fleet.now } };
    let config = SessionConfig { round_trip_ms: 700, ..SessionConfig::new(DeviceId(9), true, true) };
    let mut session = Session::new(config, &Hub::default(), &create_context(0));
    let mut now_ms = 0;
    let error = loop {
        match session.poll_transmit(&create_context(now_ms)) {
            Ok(Some(_)) => {}
            Ok(None) => now_ms = session.next_deadline_ms(),
            Err(error) => break error,
        }
    };
    assert_eq!((error, now_ms), (SessionError::Timeout(100_000), 100_000));
}

#[test]
fn a_large_item_resumes_while_its_board_changes() {
    let mut fleet = Fleet::new(&["X"]);
    fleet.create_large_item(0, 'X', "task", 15, 32_000);
    let joiner = fleet.add_device("X");
    let window_count = (1..7).find(|window| {
        fleet.create_large_item(0, 'X', &format!("task-{window}"), 1, 10);
        fleet.add(0, "X");
        fleet.meet_briefly(joiner, 0, WINDOW_BYTES)
    });
    assert!(window_count > Some(1), "{window_count:?}");
    assert_eq!(fleet.hash_board(joiner, 'X'), fleet.hash_board(0, 'X'), "{window_count:?}");
}

#[test]
fn a_left_board_with_an_unarchived_write_is_still_served_to_a_joiner() {
    let mut fleet = Fleet::new(&["*", "AB"]);
    fleet.add(1, "A");
    fleet.change_replica_set(1, "", "A");
    fleet.pass_day();
    let joiner = fleet.add_device("A");
    fleet.run_meeting(joiner, 1, true);
    assert_eq!(fleet.get_count(joiner, 'A'), Some(1));
}
