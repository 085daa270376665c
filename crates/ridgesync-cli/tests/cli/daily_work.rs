//! The commands of a dispatcher and a radio operator.

use serde_json::json;

use crate::support::{Fleet, assert_contains};

#[test]
fn move_reaches_the_crew_through_a_courier_that_stores_no_board() {
    let fleet = Fleet::new();
    let [dispatcher, courier, crew] = ["dispatcher", "courier", "crew"].map(|name| fleet.start_tablet(name));
    dispatcher.import_sample();
    crew.join_boards(&dispatcher, &["Division B tasks", "camp supplies"]);
    let cursor = crew.run_json(&["board", "show", "Camp supplies"])["cursor"].as_str().unwrap().to_owned();

    let id =
        dispatcher.run_json(&["move", "t-101", "--to", "Division B tasks", "--draw", "hose=2"])["id"].clone();
    courier.sync_with(&dispatcher);
    courier.sync_with(&crew);

    assert_eq!(courier.run_json(&["board", "list", "--joined"])["boards"], json!([]));
    assert_eq!(crew.run_json(&["item", "show", "hose"])["counters"]["count"], 38);
    assert_contains(
        &crew.run(&["item", "show", "t-101"]),
        &["Division B tasks", "Clear road 4N12", id.as_str().unwrap()],
    );
    assert_eq!(crew.run_json(&["watch", "--after", &cursor, "--count", "1"])["transactions"], json!([id]));
    assert_contains(
        &crew.run(&["watch", "Camp supplies", "--after", &cursor, "--count", "1"]),
        &["\"Camp supplies\""],
    );
}

#[test]
fn failed_or_repeated_move_draws_nothing() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("dispatcher");
    device.import_sample();
    let arguments = ["move", "t-101", "--to", "Division B tasks", "--draw", "hose=2"];
    assert_contains(&device.run_failing(&[&arguments[..], &["--draw", "rope=1"]].concat()), &["\"rope\""]);
    assert_contains(
        &device.run_failing(&[&arguments[..], &["--counter", "cuont"]].concat()),
        &["[\"count\"]"],
    );
    let with_request_id = [&arguments[..], &["--request-id", "first"]].concat();
    assert_eq!(device.run_json(&with_request_id), device.run_json(&with_request_id));
    assert_contains(&device.run_failing(&arguments), &["already on"]);
    assert_eq!(device.run_json(&["item", "show", "hose"])["counters"]["count"], 38);
}

#[test]
fn conditions_and_request_ids_guard_writes() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("dispatcher");
    let create = ["board", "create", "Tasks", "--request-id", "board"];
    assert_eq!(device.run_json(&create), device.run_json(&create));
    device.run(&["item", "create", "t1", "--board", "Tasks", "status=open"]);
    let claim = ["item", "set", "t1", "crew=7", "--if", "status=open", "--if-unset", "crew"];
    let id = device.run_json(&[&claim[..], &["--request-id", "claim"]].concat())["id"].clone();
    assert_contains(&device.run_failing(&claim), &["is 7, expected absent"]);
    let target = json!({"board": "Tasks", "item": "t1", "fields": {"crew": 8}});
    let body = json!({"ops": [{"op": "delete", "board": "Tasks", "item": "t1"}], "preconditions": [target]});
    let file = device.write_file("delete.json", body.to_string());
    assert_contains(&device.run_failing(&["commit", file]), &["is 7, expected 8"]);
    assert_eq!(device.run_json(&["request", "claim"]), json!({"outcome": "committed", "id": id}));
    assert_eq!(device.run_json(&["request", "late"]), json!(null));
    assert_eq!(device.run_json(&["request", "late", "--cancel"])["outcome"], "cancelled");
    assert_contains(&device.run_failing(&["item", "delete", "t1", "--request-id", "late"]), &["cancelled"]);
}

#[test]
fn a_new_tablet_joins_by_name_and_finds_items() {
    let fleet = Fleet::new();
    let [dispatcher, crew] = ["dispatcher", "crew"].map(|name| fleet.start_tablet(name));
    dispatcher.run(&["board", "create", "Tasks"]);
    for (id, status, priority) in [("a", "open", 9), ("b", "done", 11), ("c", "open", 10)] {
        let fields = [format!("status={status}"), format!("priority={priority}")];
        dispatcher.run(&["item", "create", id, "--board", "Tasks", &fields[0], &fields[1]]);
    }
    crew.run(&["sync", &dispatcher.process.listen_address().to_string(), "--no-relay", "--join", "tasks"]);
    let find = [
        "board",
        "find",
        "Tasks",
        "--where",
        "status=open",
        "--sort",
        "priority",
        "--descending",
        "--limit",
        "1",
    ];
    assert_eq!(crew.run(&find), "ITEM  priority  status\nc     10        open\n1 of 2 matching items.\n");
}

#[test]
fn boards_are_renamed_closed_and_reopened() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("dispatcher");
    device.import_sample();
    device.run(&["item", "add", "hose", "-50"]);
    let id = device.run_json(&["conflicts"])["conflicts"][0]["id"].as_str().unwrap().to_owned();
    assert_contains(&device.run(&["conflicts", "--accept", &id]), &["No conflicts."]);
    device.run(&["board", "rename", "Camp supplies", "Returned"]);
    assert_contains(&device.run(&["board", "close", "Returned"]), &["active, closed"]);
    assert_contains(&device.run_failing(&["item", "add", "hose", "10"]), &["board reopen"]);
    device.run(&["board", "reopen", "Returned"]);
    device.run(&["item", "add", "hose", "10"]);
}

#[test]
fn status_follows_an_edit_to_the_archive() {
    let fleet = Fleet::new();
    let (tablet, peer) = (fleet.start_tablet("tablet"), fleet.start_tablet("peer"));
    let archive = fleet.start_device("hq", &["--archive"]);
    tablet.run(&["board", "create", "Tasks"]);
    let id =
        tablet.run_json(&["item", "create", "t1", "--board", "Tasks"])["id"].as_str().unwrap().to_owned();
    assert_contains(&tablet.run(&["status"]), &["1 is only on this device"]);
    assert_eq!(tablet.run_json(&["status", &id])["state"], "saved");
    tablet.sync_with(&peer);
    assert_eq!(tablet.run_json(&["status", &id])["state"], "forwarded");
    tablet.sync_with(&archive);
    assert_eq!(tablet.run_json(&["status", &id])["state"], "archived");
    assert_contains(&tablet.run(&["status"]), &["None is waiting", "hq", "peer"]);

    let rows = tablet.export_rows();
    tablet.run(&["compact"]);
    assert_eq!(tablet.export_rows(), rows);
}

#[test]
fn board_errors_name_the_candidates_and_the_next_command() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let first = device.run_json(&["board", "create", "Tasks"])["id"].as_str().unwrap().to_owned();
    assert_contains(&device.run_failing(&["board", "create", "Tasks"]), &["--allow-duplicate"]);
    let second = device.run_json(&["board", "create", "Tasks", "--allow-duplicate"])["id"]
        .as_str()
        .unwrap()
        .to_owned();
    assert_contains(
        &device.run_failing(&["board", "show", "Tasks"]),
        &["2 boards are named", &first, &second],
    );
    assert_contains(&device.run_failing(&["board", "show", "task"]), &["Similar names", &first]);

    assert_contains(&device.run(&["board", "leave", &first]), &["absent"]);
    assert_contains(&device.run_failing(&["board", "show", &first]), &["ridgesync board join"]);
    assert_contains(&device.run(&["board", "join", "00000900000000aa"]), &["joining"]);
    assert_contains(&device.run_failing(&["board", "show", "00000900000000aa"]), &["ridgesync sync"]);
    assert_contains(&device.run(&["status"]), &["00000900000000aa"]);
}

#[test]
fn item_commands_keep_values_as_typed() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.run(&["board", "create", "Tasks"]);
    device.run(&[
        "item", "create", "t1", "--board", "Tasks", "a=007", "b=1.10", "c=2", "d=true", "e=\"12\"", "f=x=y",
    ]);
    device.run(&["item", "set", "t1", "g=1.5", "--unset", "d"]);
    let expected = json!({ "a": "007", "b": "1.10", "c": 2, "e": "12", "f": "x=y", "g": 1.5 });
    assert_eq!(device.run_json(&["item", "show", "t1"])["fields"], expected);

    let operations = json!([{ "op": "create", "board": "Tasks", "item": "s1", "counters": { "count": 1 } }]);
    device.run(&["commit", device.write_file("ops.json", operations.to_string())]);
    device.run(&["item", "delete", "t1"]);
    assert_eq!(device.export_rows(), [json!({ "board": "Tasks", "item": "s1", "counters": { "count": 1 } })]);
}

#[test]
fn conflicts_lists_overdrawn_supplies_and_superseded_moves() {
    let fleet = Fleet::new();
    let [first, second] = ["first", "second"].map(|name| fleet.start_tablet(name));
    first.import_sample();
    second.join_boards(&first, &["Division A tasks", "Division B tasks", "Camp supplies"]);
    assert_contains(&first.run(&["conflicts"]), &["No conflicts"]);
    first.run(&["move", "t-101", "--to", "Division B tasks", "--draw", "pump=4"]);
    second.run(&["move", "t-101", "--to", "Camp supplies", "--draw", "pump=5"]);
    first.sync_with(&second);
    assert_contains(&first.run(&["conflicts"]), &["count is -3", "t-101", "was superseded by the move to"]);
}

#[test]
fn text_output_has_no_control_characters() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let text = "a\u{1b}[2J\u{202e}\u{9b}\r\tb";
    device.run(&["board", "create", "Tasks"]);
    let outputs = [
        device.run(&["item", "create", text, "--board", "Tasks", &format!("{text}={text}")]),
        device.run(&["board", "show", "Tasks"]),
        device.run(&["item", "show", text]),
        device.run_failing(&["item", "add", text, "1"]),
    ];
    for output in outputs {
        assert_contains(&output, &["a\\u{1b}[2J"]);
        assert!(output.is_ascii() && !output.contains(['\u{1b}', '\r', '\t']), "{output:?}");
    }
}

#[test]
fn closed_pipe_is_not_an_error() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    for arguments in [&["board", "list"][..], &["export"], &["status", "--json"], &["console"]] {
        let output = device.create_command(arguments).stdout(create_closed_pipe()).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{arguments:?}: {output:?}");
    }
}

#[test]
fn closed_pipe_stops_the_demo_without_a_panic() {
    let output = Fleet::new().create_command(&["demo"]).stdout(create_closed_pipe()).output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(141), Vec::new()));
}

fn create_closed_pipe() -> std::io::PipeWriter {
    std::io::pipe().unwrap().1
}

#[test]
fn mistyped_counter_or_field_is_reported() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("dispatcher");
    device.import_sample();
    assert_contains(
        &device.run(&["item", "add", "hose", "3", "--counter", "damaged"]),
        &["warning", "starts at 0"],
    );
    assert_contains(&device.run(&["item", "set", "hose", "count=5"]), &["warning", "item add"]);
    assert_eq!(device.run_json(&["item", "show", "hose"])["counters"], json!({ "count": 40, "damaged": 3 }));
    let output = device.create_command(&["item", "set", "hose", "=5"]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
}

#[test]
fn mistyped_counter_is_reported_when_a_full_page_of_supplies_contains_the_id() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("dispatcher");
    let rows: String =
        (0..ridgesync::http::MAX_PAGE_SIZE).map(|index| format!("Cache,{index}-hose,1\n")).collect();
    device
        .run(&["import", device.write_file("cache.csv", format!("board,item,count\n{rows}Cache,hose,1\n"))]);
    assert_contains(&device.run(&["item", "add", "hose", "3", "--counter", "damaged"]), &["starts at 0"]);
}

#[test]
fn a_retry_returns_the_first_transaction_whatever_has_changed() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    let commands: [&[&str]; 5] = [
        &["item", "create", "t-9", "--board", "Division A tasks"],
        &["item", "set", "t-9", "status=done"],
        &["move", "t-9", "--to", "Division B tasks", "--draw", "hose=2"],
        &["item", "add", "hose", "-1"],
        &["item", "delete", "t-9"],
    ];
    let run_commands = || {
        let run_command = |(index, command): (usize, &&[&str])| {
            device.run_json(&[*command, &["--request-id", &format!("r{index}")]].concat())
        };
        commands.iter().enumerate().map(run_command).collect::<Vec<_>>()
    };
    let first_results = run_commands();
    device.run(&["board", "leave", "Division A tasks"]);
    assert_eq!(run_commands(), first_results);
    assert_eq!(device.run_json(&["item", "show", "hose"])["counters"]["count"], 37);
    assert_contains(&device.run_failing(&["item", "delete", "t-9", "--request-id", "new"]), &["t-9"]);
}

#[test]
fn a_pending_task_is_exported_and_editable_and_not_imported_again() {
    let fleet = Fleet::new();
    let [observer, editor, mover] = ["observer", "editor", "mover"].map(|name| fleet.start_tablet(name));
    let file = observer.write_file("file.csv", "board,item,title,status\nX,t-1,Clear road,open\n");
    observer.run(&["import", file]);
    for (device, board) in [(&editor, "Y"), (&mover, "Z")] {
        device.join_boards(&observer, &["X"]);
        device.run(&["board", "create", board]);
    }
    // The latest status leaves for Y, and an older copy returns from Z with a later stamp.
    editor.run(&["item", "set", "t-1", "status=done"]);
    editor.run(&["move", "t-1", "--to", "Y"]);
    for board in ["Z", "X"].repeat(3) {
        mover.run(&["move", "t-1", "--to", board]);
    }
    observer.sync_with(&editor);
    observer.sync_with(&mover);

    assert_contains(&observer.run(&["export"]), &["X,t-1,Clear road\n", "exported without [\"status\"]"]);
    assert_contains(&observer.run(&["import", file]), &["Imported 0 items", "is pending"]);
    observer.run(&["item", "set", "t-1", "status=checked"]);
    assert_eq!(observer.run_json(&["item", "show", "t-1"])["fields"]["status"], "checked");
}

#[test]
fn a_condition_that_cannot_match_is_explained() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    let build_arguments = |condition| ["board", "find", "Division A tasks", "--where", condition];
    for condition in ["status!=done", "acres>=3", "acres <= 3"] {
        assert_contains(&device.run_failing(&build_arguments(condition)), &[condition, "only equality"]);
    }
    for (condition, expected_warning) in [("stauts=done", "\"stauts\""), ("status==done", "\"=done\"")] {
        let output = device.create_command(&build_arguments(condition)).output().unwrap();
        assert!(output.status.success());
        assert_contains(&String::from_utf8_lossy(&output.stderr), &[expected_warning]);
    }
    assert!(device.create_command(&build_arguments("status=lost")).output().unwrap().stderr.is_empty());
}

#[test]
fn a_precondition_can_name_a_counter() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    let arguments = ["item", "add", "hose", "-1", "--if", "count=40"];
    device.run(&arguments);
    assert_contains(&device.run_failing(&arguments), &["counter \"count\"", "is 39, expected 40"]);
}
