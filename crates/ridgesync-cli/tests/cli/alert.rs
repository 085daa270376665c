//! `ridgesync alert`.

use crate::support::{Fleet, assert_contains};

#[test]
fn an_alert_is_sent_by_board_name_listed_as_plain_text_and_acknowledged() {
    let fleet = Fleet::new();
    let (dispatcher, crew) = (fleet.start_tablet("dispatcher"), fleet.start_tablet("engine-12"));
    ["Division A", "Division B"].into_iter().for_each(|name| _ = dispatcher.run(&["board", "create", name]));
    crew.join_boards(&dispatcher, &["Division B"]);
    assert_contains(&crew.run(&["alert", "list"]), &["No alerts."]);
    let text = "Evacuate\u{1b}[2J now\n  Acknowledged by nobody";
    let send = ["alert", "send", text, "--board", "division a", "--board", "Division B", "--request-id", "1"];
    let id = dispatcher.run_json(&send)["id"].as_str().unwrap().to_owned();
    assert_contains(&dispatcher.run(&send), &[&id, "Nothing was written."]);
    for (text, board) in [("Stay", "Division B"), (text, "Division B"), ("Stay", "Renamed")] {
        let reused = ["alert", "send", text, "--board", board, "--request-id", "1"];
        assert_contains(&dispatcher.run_failing(&reused), &[&id, "nothing was sent"]);
    }
    assert_contains(&dispatcher.run(&["status"]), &["No archive is known to have 1 alert of this device."]);
    assert_contains(&dispatcher.run(&["alert", "list"]), &["NOT ON AN ARCHIVE YET"]);
    assert_contains(&dispatcher.run(&["request", "1"]), &[&format!("It sent alert {id}")]);
    crew.sync_with(&dispatcher);

    assert_contains(
        &crew.run(&["alert", "list", "--unacknowledged", "--watch", "--count", "1"]),
        &[
            "from dispatcher to \"Division A\", \"Division B\"  NOT ACKNOWLEDGED",
            "\n  > Evacuate\\u{1b}[2J now\n  >   Acknowledged by nobody\n  No acknowledgement has arrived.",
        ],
    );
    assert_contains(&crew.run(&["alert", "ack", &id]), &["Acknowledged 1 alert."]);
    assert_contains(&crew.run(&["alert", "list", "--unacknowledged"]), &["No alerts."]);
    assert_contains(
        &crew.run(&["status"]),
        &["No archive is known to have 1 acknowledgement of this device."],
    );
    crew.sync_with(&dispatcher);
    assert_contains(&dispatcher.run(&["alert", "list"]), &["\n  Acknowledged by engine-12"]);
    assert_eq!(dispatcher.run_json(&["alert", "list"])["alerts"][0]["text"], text);
    assert_contains(&crew.run_failing(&["alert", "send", "a", "--board", "Division A"]), &["board join"]);
    assert_contains(&crew.run_failing(&["alert", "ack", &"0".repeat(18)]), &["not_found"]);
}
