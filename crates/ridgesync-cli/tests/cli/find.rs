//! `ridgesync find`.

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::support::{Device, Fleet, assert_contains};

fn create_boards(device: &Device) {
    for board in ["North", "South"] {
        device.run(&["board", "create", board]);
    }
    device.run(&["item", "create", "line", "--board", "North", "crew=12", "title=Cut\u{1b}[2J line"]);
    device.run(&["item", "create", "scout", "--board", "South", "crew=12", "status=done"]);
    device.run(&["item", "create", "mop", "--board", "South", "crew=7"]);
    device.run(&["item", "create", "hose", "--board", "South", "--count", "4"]);
}

#[test]
fn find_lists_the_matching_items_of_all_boards() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("crew");
    create_boards(&device);
    let find_ids = |arguments: &[&str]| {
        let rows = device.run_json(&[&["find"], arguments].concat())["rows"].take();
        Value::from_iter(rows.as_array().unwrap().iter().map(|row| row["item"].clone()))
    };
    assert_eq!(find_ids(&["--where", "crew=12", "--where", "status!=done"]), json!(["line"]));
    assert_eq!(find_ids(&["--where", "crew in 7,12", "--board", "south"]), json!(["mop", "scout"]));
    assert_eq!(find_ids(&["--where", "count<10"]), json!(["hose"]));
    assert_eq!(find_ids(&["--kind", "task", "--sort", "crew", "--limit", "2"]), json!(["mop", "line"]));
    assert_eq!(find_ids(&["cut"]), json!(["line"]));

    device.run(&["board", "join", "0000090000000001"]);
    let text = device.run(&["find", "--where", "crew=12"]);
    assert_contains(&text, &["North  line", "Cut\\u{1b}[2J line", "South  scout", "2 of 2 matching items."]);
    assert_contains(&text, &["Not searched, since joining: \"0000090000000001\"."]);
    assert_contains(
        &device.run(&["find", "--where", "crow=12"]),
        &["0 of 0", "a field or a counter \"crow\""],
    );
    assert_contains(&device.run_failing(&["find", "--board", "East"]), &["no board is named \"East\""]);
    assert_contains(&device.run_failing(&["find", "--where", "crew<null"]), &["op \"lt\" expects a string"]);
}

#[test]
fn find_with_watch_prints_each_change_to_the_result() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("crew");
    create_boards(&device);
    let mut command = device.create_command(&["find", "--where", "crew=12", "--watch", "--count", "3"]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut stdout = BufReader::new(child.stdout.take().unwrap());
    let mut read_line = || stdout.by_ref().lines().next().unwrap().unwrap();
    while read_line() != "2 of 2 matching items." {}

    device.run(&["move", "line", "--to", "South"]);
    assert_contains(&read_line(), &["moved    line from \"North\" to \"South\"  crew=12, title=Cut\\u{1b}"]);
    device.run(&["item", "add", "hose", "1"]);
    device.run(&["item", "set", "mop", "crew=12"]);
    assert_contains(&read_line(), &["added    mop on \"South\"  crew=12"]);
    device.run(&["item", "delete", "scout"]);
    assert_contains(&read_line(), &["removed  scout on \"South\""]);
    assert!(child.wait().unwrap().success());
}
