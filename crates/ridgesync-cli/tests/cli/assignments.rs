//! Dispatch assigns boards to a crew, and its tablets join and leave them.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::support::{Device, Fleet, assert_contains};

/// An archive with the boards `Crew`, `A`, `B` and `C`, and a tablet that follows the first, which assigns `A`.
fn start_crew(fleet: &Fleet) -> (Device, Device) {
    let (hq, tablet) = (fleet.start_device("hq", &["--archive"]), fleet.start_tablet("tablet"));
    for name in ["A", "B", "C"] {
        hq.run(&["board", "create", name]);
        hq.run(&["item", "create", &format!("task-{name}"), "--board", name]);
    }
    let crew = hq.run_json(&["board", "create", "Crew"])["id"].clone();
    hq.run(&["assignment", "set", "Crew", "A"]);
    tablet.run(&["assignment", "follow", crew.as_str().unwrap()]);
    tablet.sync_with(&hq);
    assert_eq!(list_boards(&tablet), "A Crew");
    (hq, tablet)
}

/// The names of the active boards, and in parentheses those of the joining ones.
fn list_boards(device: &Device) -> String {
    let boards = device.run_json(&["board", "list", "--joined"])["boards"].clone();
    let names = boards.as_array().unwrap().iter().map(|board| {
        let name = board["name"].as_str().unwrap_or("?");
        if board["state"] == "active" { name.to_owned() } else { format!("({name})") }
    });
    Vec::from_iter(names).join(" ")
}

#[track_caller]
fn wait_for_boards(device: &Device, expected: &str) {
    wait_until_listed(device, expected, |boards| boards == expected);
}

/// The timeout only keeps a failing test from hanging.
#[track_caller]
fn wait_until_listed(device: &Device, expected: &str, is_expected: impl Fn(&str) -> bool) {
    let start = Instant::now();
    while !is_expected(&list_boards(device)) {
        assert!(
            start.elapsed() < Duration::from_secs(120),
            "expected {expected}, found {}",
            list_boards(device)
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn one_sync_moves_a_tablet_to_its_new_boards_and_loses_no_edit() {
    let fleet = Fleet::new();
    let (hq, tablet) = start_crew(&fleet);
    tablet.join_boards(&hq, &["C"]);
    let relay = fleet.start_tablet("relay");
    hq.run(&["alert", "send", "Evacuate A", "--board", "A"]);
    hq.run(&["assignment", "set", "Crew", "B"]);
    tablet.run(&["item", "set", "task-A", "status=done"]);
    tablet.sync_with(&hq);
    assert_contains(&tablet.run(&["alert", "list"]), &["Evacuate A"]);
    assert_eq!(list_boards(&tablet), "B C Crew");
    assert_eq!(hq.run_json(&["item", "show", "task-A"])["fields"]["status"], "done");
    assert_eq!(tablet.run_json(&["find"])["total_count"], 2);
    assert_contains(&tablet.run(&["assignment", "list"]), &["Crew", "yes", "B", "active"]);

    hq.run(&["assignment", "add", "Crew", "A"]);
    for _ in 0..4 {
        [&hq, &tablet].into_iter().for_each(|peer| drop(relay.sync_with(peer)));
        // A listener applies an assignment up to 100 ms after its meeting, which can be longer than three round trips.
        let assigned = tablet.run_json(&["assignment", "list"])["assignments"][0]["boards"].clone();
        if assigned.as_array().unwrap().len() == 2 {
            wait_until_listed(&tablet, "A", |boards| boards.contains('A'));
        }
    }
    tablet.sync_with(&relay);
    assert_eq!(list_boards(&tablet), "A B C Crew");

    assert_contains(&tablet.run_failing(&["board", "leave", "B"]), &["unfollow that first"]);
    tablet.run(&["assignment", "unfollow", "Crew", "--leave"]);
    assert_eq!(list_boards(&tablet), "C");
    assert_eq!(tablet.run_json(&["alert", "list"])["alerts"], json!([]));
}

#[test]
fn concurrent_changes_merge_and_a_board_stays_while_any_followed_assignment_has_it() {
    let fleet = Fleet::new();
    let (hq, tablet) = start_crew(&fleet);
    let dispatcher = fleet.start_tablet("dispatcher");
    dispatcher.join_boards(&hq, &["Crew"]);
    hq.run(&["board", "create", "Strike team"]);
    hq.run(&["assignment", "set", "Strike team", "A"]);
    tablet.sync_with(&hq);
    tablet.run(&["assignment", "follow", "Strike team"]);
    tablet.run(&["peer", "add", &hq.process.listen_address().to_string()]);
    wait_for_boards(&tablet, "A Crew Strike team");
    hq.run(&["assignment", "set", "Crew", "B"]);
    dispatcher.run(&["assignment", "add", "Crew", "C"]);
    dispatcher.sync_with(&hq);
    wait_for_boards(&tablet, "A B C Crew Strike team");
    assert_eq!(list_boards(&dispatcher), "Crew");
    hq.run(&["assignment", "remove", "Strike team", "A"]);
    wait_for_boards(&tablet, "B C Crew Strike team");

    hq.run(&["board", "close", "B"]);
    wait_for_boards(&tablet, "C Crew Strike team");
    hq.run(&["board", "reopen", "B"]);
    wait_for_boards(&tablet, "B C Crew Strike team");
    hq.run(&["board", "close", "Crew"]);
    wait_for_boards(&tablet, "B C Strike team");
    tablet.run(&["board", "leave", "B"]);
}

#[test]
fn kills_during_reassignments_leave_exactly_the_assigned_boards() {
    let fleet = Fleet::new();
    let (hq, mut tablet) = start_crew(&fleet);
    tablet.run(&["peer", "add", &hq.process.listen_address().to_string(), "--save"]);
    let client = ridgesync::http::client::Client::from_data_directory(&hq.data_directory).unwrap();
    let boards = client.list_boards().unwrap();
    let find_board = |name: &str| boards.iter().find(|board| board.name.as_deref() == Some(name)).unwrap().id;
    for index in 0..30 {
        let name = ["B", "C", "A"][index % 3];
        let request = serde_json::from_value(json!({"boards": [find_board(name)]})).unwrap();
        client.change_assignment(find_board("Crew"), &request).unwrap();
        std::thread::sleep(Duration::from_millis(95 + index as u64));
        tablet.process.kill();
        tablet = fleet.start_enrolled("tablet");
        if index % 5 == 4 {
            wait_for_boards(&tablet, &[name, "Crew"].join(" "));
        }
    }
}

#[test]
fn forbidden_boards_wait_for_their_grant_and_bad_input_or_a_damaged_file_changes_no_board() {
    let fleet = Fleet::new();
    let (hq, tablet) = start_crew(&fleet);
    hq.run(&["grant", "hq", "medical"]);
    hq.run(&["board", "create", "Ward", "--access-group", "medical"]);
    hq.run(&["assignment", "add", "Crew", "Ward"]);
    tablet.sync_with(&hq);
    assert_contains(&tablet.run(&["assignment", "list"]), &["no grant"]);
    hq.run(&["grant", "tablet", "medical"]);
    tablet.sync_with(&hq);
    assert_eq!(list_boards(&tablet), "A Crew Ward");

    assert_contains(&hq.run_failing(&["assignment", "follow", "Crew"]), &["an archive stores every board"]);
    assert_contains(&hq.run_failing(&["assignment", "add", "Crew", "Crew"]), &["its own assignment"]);
    let ids = Vec::from_iter((0..4096).map(|index| format!("00000900{index:08x}")));
    let arguments =
        Vec::from_iter(["assignment", "add", "Crew"].into_iter().chain(ids.iter().map(String::as_str)));
    assert_contains(&hq.run_failing(&arguments), &["4098 exceeds the limit 4096"]);
    hq.run(&["assignment", "set", "Crew", "A", "Ward"]);
    tablet.sync_with(&hq);

    tablet.process.stop().unwrap();
    for name in ["followed-assignments", "followed-assignments.copy"] {
        fs::write(fleet.get_path("tablet").join(name), "damaged").unwrap();
    }
    let tablet = fleet.start_enrolled("tablet");
    assert_contains(&tablet.run(&["assignment", "list"]), &["followed-assignments is invalid"]);
    tablet.run(&["assignment", "follow", "Crew"]);
    assert_eq!(tablet.run_json(&["assignment", "list"])["error"], json!(null));
    assert_eq!(list_boards(&tablet), "A Crew Ward");
}
