//! Enrollment and the node's life cycle.

use crate::support::{Device, Fleet, assert_contains, expect_failure, expect_success};

#[test]
fn acknowledged_edits_survive_sigterm_and_sigkill() {
    let fleet = Fleet::new();
    let mut device = fleet.start_tablet("tablet");
    let command = device.process.command().clone();
    device.import_sample();
    device.process.stop().unwrap();
    device.process = command.start().unwrap();
    device.run(&["item", "add", "hose", "-3"]);
    device.process.kill();
    device.process = command.start().unwrap();
    assert_eq!(device.run_json(&["item", "show", "hose"])["counters"]["count"], 37);
}

#[test]
fn second_node_on_a_data_directory_is_refused_and_leaves_the_first_reachable() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let error =
        device.run_failing(&["node", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--no-discovery"]);
    assert_contains(&error, &["in use"]);
    assert_eq!(device.run_json(&["status"])["name"], "tablet");
}

#[test]
fn errors_say_how_to_reach_a_node() {
    let fleet = Fleet::new();
    let Device { process, data_directory, .. } = fleet.start_tablet("tablet");
    assert_contains(
        &expect_failure(&mut fleet.create_command(&["status"])),
        &["--data-dir", "RIDGESYNC_DATA_DIR"],
    );

    let address = process.api_address().to_string();
    let token = ridgesync::read_api_token(&data_directory).unwrap();
    let create_command = |token| fleet.create_command(&["status", "--api", &address, "--token", token]);
    assert_contains(&expect_success(&mut create_command(&token)), &["tablet"]);
    assert_contains(&expect_failure(&mut create_command("wrong")), &["belong to the same device"]);

    process.stop().unwrap();
    let error = expect_failure(&mut fleet.create_command(&["status", "--data-dir", "tablet"]));
    assert_contains(&error, &["ridgesync node --data-dir"]);
}

#[test]
fn revoked_device_is_refused_by_a_peer_that_received_the_notice() {
    let fleet = Fleet::new();
    let [office, camp, lost] = ["office", "camp", "lost"].map(|name| fleet.start_tablet(name));
    lost.sync_with(&camp);
    assert_contains(&office.run_failing(&["revoke", "office"]), &["Select another"]);
    assert_contains(&office.run_failing(&["revoke", "nobody"]), &["ridgesync devices"]);
    office.run(&["revoke", "lost"]);
    camp.sync_with(&office);
    lost.run_failing(&["sync", &camp.process.listen_address().to_string()]);
    assert_contains(&lost.run(&["status"]), &["Revoked", "no longer spread"]);
    assert_eq!(camp.run_json(&["status"])["is_revoked"], false);
    assert_eq!(office.run_json(&["devices"])["devices"][2]["is_revoked"], true);
}

#[test]
fn write_off_takes_a_range_of_one_writer() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("office");
    assert_contains(&device.run_failing(&["write-off", "700000001-5", "700000002-6"]), &["LAST 700000002-6"]);
    assert_contains(
        &device.run_failing(&["write-off", "700000001-1", "700000001-6"]),
        &["700000001-1 to 700000001-6", "not an archive"],
    );
}

#[test]
fn only_an_unreachable_node_prompts_a_repeat_of_a_notice() {
    const ADVICE: &str = "repeat the command";
    let fleet = Fleet::new();
    let device = fleet.start_tablet("office");
    let write_off = ["write-off", "700000001-1"];
    let refusal = device.run_failing(&write_off);
    assert!(refusal.contains("not an archive") && !refusal.contains(ADVICE), "{refusal}");

    let mut command = device.create_command(&write_off);
    device.process.kill();
    assert_contains(&expect_failure(&mut command), &[ADVICE]);
}
