//! An operator's commands on an archive whose tablets meet only a gateway.

use serde_json::{Value, json};

use crate::support::{Device, Fleet, assert_contains};

struct Camp {
    archive: Device,
    gateway: Device,
    engine: Device,
    hotshots: Device,
    _fleet: Fleet,
}

impl Camp {
    /// Both tablets store the board "Cache", which has 40 of `hose`.
    fn start() -> Self {
        let fleet = Fleet::new();
        let archive = fleet.start_device("headquarters", &["--archive"]);
        let [gateway, engine, hotshots] =
            ["gateway", "engine-12", "hotshots"].map(|name| fleet.start_tablet(name));
        archive.run(&["board", "create", "Cache"]);
        archive.run(&["item", "create", "hose", "--board", "Cache", "--count", "40"]);
        let camp = Self { archive, gateway, engine, hotshots, _fleet: fleet };
        camp.use_uplink();
        let address = camp.gateway.process.listen_address().to_string();
        for tablet in [&camp.engine, &camp.hotshots] {
            tablet.run(&["sync", &address, "--join", "Cache"]);
        }
        camp.use_uplink();
        for tablet in [&camp.engine, &camp.hotshots] {
            tablet.sync_with(&camp.gateway);
        }
        camp.use_uplink();
        camp
    }

    fn use_uplink(&self) -> Value {
        self.gateway.run_json(&["sync", &self.archive.process.listen_address().to_string(), "--metered"])
    }
}

#[test]
fn contacts_lists_the_tablets_behind_a_gateway() {
    let camp = Camp::start();
    let devices = camp.archive.run_json(&["contacts", "ENGINE"])["devices"].clone();
    let [device] = devices.as_array().unwrap().as_slice() else { panic!("expected one device: {devices}") };
    assert_eq!(
        json!([device["name"], device["path"], device["release"], device["board_count"]]),
        json!(["engine-12", ["gateway"], env!("CARGO_PKG_VERSION"), 1])
    );
    assert!(device["current_as_of_s"].as_u64().unwrap() <= device["last_contact_s"].as_u64().unwrap());
    let text = camp.archive.run(&["contacts"]);
    for (name, expected_path) in [("hotshots", "gateway"), ("gateway", "direct")] {
        let row = text.lines().find(|line| line.starts_with(name)).unwrap();
        assert_contains(&row[name.len()..], &[expected_path, env!("CARGO_PKG_VERSION")]);
    }
    assert_contains(&camp.archive.run(&["contacts", "no such name"]), &["No devices."]);
    assert_contains(&camp.engine.run_failing(&["contacts"]), &["\"engine-12\" is not an archive"]);
}

#[test]
fn holders_confirms_a_tablet_only_after_its_report_has_arrived() {
    let camp = Camp::start();
    let order = camp.archive.run_json(&["item", "set", "hose", "status=return"]);
    let [engine, hotshots] =
        [&camp.engine, &camp.hotshots].map(|tablet| tablet.run_json(&["status"])["device"].take());
    let command = ["holders", order["id"].as_str().unwrap()];
    camp.use_uplink();
    camp.engine.sync_with(&camp.gateway);
    assert_eq!(
        camp.archive.run_json(&command),
        json!({"shown": [], "unconfirmed": ["engine-12", "hotshots"], "tasks": [], "is_complete": true,
            "shown_devices": [], "unconfirmed_devices": [engine, hotshots]})
    );
    camp.use_uplink();
    assert_eq!(
        camp.archive.run_json(&command),
        json!({"shown": ["engine-12"], "unconfirmed": ["hotshots"], "tasks": [], "is_complete": true,
            "shown_devices": [engine], "unconfirmed_devices": [hotshots]})
    );
    let text = camp.archive.run(&command);
    let rows: Vec<_> =
        text.lines().skip(1).map(|line| Vec::from_iter(line.split_whitespace()).join(" ")).collect();
    assert_eq!(rows, ["hotshots not confirmed", "engine-12 shown"]);

    let draw = camp.hotshots.run_json(&["item", "add", "hose", "-1"]);
    let error = camp.archive.run_failing(&["holders", draw["id"].as_str().unwrap()]);
    assert_contains(&error, &["has not reached this archive"]);
}

#[test]
fn links_separates_the_uplink_from_the_local_network() {
    let camp = Camp::start();
    let sum_uplink_bytes = || {
        let days = camp.gateway.run_json(&["links"])["days"].clone();
        let links = days.as_array().unwrap().iter().flat_map(|day| day["links"].as_array().unwrap());
        let uplinks =
            links.inspect(|link| assert_eq!(link["is_uplink"], link["peer_name"] == "headquarters"));
        uplinks.filter(|link| link["is_uplink"] == true).map(sum_bytes).sum::<u64>()
    };
    let initial_bytes = sum_uplink_bytes();
    camp.engine.sync_with(&camp.gateway);
    assert_eq!(sum_uplink_bytes(), initial_bytes);
    let report = camp.use_uplink();
    // The closing of the connection, which follows the report, has one TLS alert in each direction.
    let added_bytes = sum_uplink_bytes() - initial_bytes;
    assert!(added_bytes.abs_diff(sum_bytes(&report)) <= 100, "{added_bytes} counted, reported {report}");

    assert_contains(
        &camp.gateway.run(&["links", "--days", "2"]),
        &["uplink  headquarters", "local   engine-12"],
    );
    assert_contains(&camp.gateway.run(&["status"]), &["on uplinks"]);
    assert_contains(&camp.gateway.run_failing(&["links", "--days", "401"]), &["day_count 401"]);
}

fn sum_bytes(counts: &Value) -> u64 {
    counts["bytes_sent"].as_u64().unwrap() + counts["bytes_received"].as_u64().unwrap()
}

#[test]
fn a_closed_board_leaves_the_camp_and_an_edit_in_flight_is_kept_and_reported() {
    let camp = Camp::start();
    camp.engine.run(&["item", "add", "hose", "-3"]);
    camp.archive.run(&["board", "rename", "Cache", "Ridge Fire cache"]);
    camp.archive.run(&["board", "close", "ridge fire cache"]);
    camp.use_uplink();
    camp.engine.sync_with(&camp.gateway);
    assert_contains(&camp.engine.run(&["board", "list"]), &["active, closed", "Ridge Fire cache"]);
    camp.use_uplink();
    for tablet in [&camp.engine, &camp.hotshots] {
        tablet.sync_with(&camp.gateway);
        assert_contains(&tablet.run(&["board", "list"]), &["absent, closed", "Ridge Fire cache"]);
    }
    assert_contains(&camp.archive.run(&["conflicts"]), &["Ridge Fire cache", "hose", "had not seen"]);
    assert_contains(
        &camp.archive.run(&["history", "item", "hose"]),
        &["engine-12", "Ridge Fire cache", "add -3"],
    );
    assert_eq!(camp.archive.run_json(&["item", "show", "hose"])["counters"]["count"], 37);
}
