//! Backups, bulk enrollment, delegates and the metrics of stale devices.

use std::fs;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use ridgesync::core::BoardId;
use ridgesync::core::items::Operation;
use ridgesync::http::client::Client;
use serde_json::Value;

use crate::support::{Device, Fleet, assert_contains, expect_failure, expect_success};

fn connect(device: &Device) -> Client {
    Client::from_data_directory(&device.data_directory).unwrap()
}

fn read_count(device: &Device, item: &str) -> i64 {
    device.run_json(&["item", "show", item])["counters"]["count"].as_i64().unwrap()
}

/// Adds 1 to two supplies, and makes the store grow.
fn build_increment(board: BoardId) -> Vec<Operation> {
    let add = |item: &str| Operation::Add { board, item: item.into(), counter: "count".into(), delta: 1 };
    let fields = [("note".to_owned(), Some("x".repeat(4000).into()))].into();
    vec![add("left"), Operation::Set { board, item: "left".into(), fields }, add("right")]
}

fn create_supplies(device: &Device) -> BoardId {
    let board = connect(device).create_board("Supplies").unwrap();
    for item in ["left", "right"] {
        device.run(&["item", "create", item, "--board", "Supplies", "--count", "0"]);
    }
    board
}

/// Runs `enrollment request`, `approve` with `options`, and `complete`.
fn enroll_by_request(fleet: &Fleet, name: &str, options: &[&str]) -> Value {
    let run = |arguments: &[&str]| fleet.create_command(arguments).output().unwrap().stdout;
    fs::write(fleet.get_path("request"), run(&["enrollment", "request", "--data-dir", name, "--name", name]))
        .unwrap();
    fs::write(fleet.get_path("approval"), run(&[&["enrollment", "approve", "request"], options].concat()))
        .unwrap();
    let complete = ["enrollment", "complete", "approval", "--data-dir", name, "--json"];
    serde_json::from_str(&expect_success(&mut fleet.create_command(&complete))).unwrap()
}

#[test]
fn backup_under_load_has_every_acknowledged_commit_and_a_killed_one_never_starts() {
    for options in [&["--archive"][..], &[]] {
        let fleet = Fleet::new();
        let device = fleet.start_device("device", options);
        let (board, client) = (create_supplies(&device), connect(&device));
        let (acknowledged_count, is_done) = (AtomicI64::new(0), AtomicBool::new(false));
        let backups: Vec<_> = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::SeqCst) && client.commit(&build_increment(board), None).is_ok()
                {
                    acknowledged_count.fetch_add(1, Ordering::SeqCst);
                }
            });
            let create_backup = |index: u64| {
                let (name, count) = (format!("backup-{index}"), acknowledged_count.load(Ordering::SeqCst));
                let mut child =
                    device.create_command(&["backup", &name]).stdout(Stdio::null()).spawn().unwrap();
                let is_killed = index % 2 == 1;
                if is_killed {
                    std::thread::sleep(Duration::from_millis(3 * index));
                    child.kill().unwrap();
                }
                (name, count, child.wait().unwrap().success() || is_killed)
            };
            let backups = (0..12).map(create_backup).collect();
            is_done.store(true, Ordering::SeqCst);
            backups
        });
        assert_eq!(read_count(&device, "left"), acknowledged_count.into_inner());
        assert_eq!(device.run_json(&["status"])["totals"]["damage_count"], 0);
        for (index, (name, count, has_succeeded)) in backups.into_iter().enumerate() {
            assert!(has_succeeded, "{name}");
            if index % 2 == 1 && !fleet.get_path(&name).join("identity.pem").exists() {
                continue;
            }
            let restored = fleet.start_enrolled(&name);
            assert!(read_count(&restored, "left") >= count, "{name} lacks some of {count} commits");
            assert_eq!(read_count(&restored, "left"), read_count(&restored, "right"), "{name}");
            assert_eq!(restored.run_json(&["status"])["totals"]["damage_count"], 0, "{name}");
        }
    }
}

#[test]
fn backup_of_a_killed_node_restores_and_a_damaged_store_leaves_no_backup() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let (board, client) = (create_supplies(&device), connect(&device));
    (0..20).for_each(|_| _ = client.commit(&build_increment(board), None).unwrap());
    device.run(&["peer", "add", "127.0.0.1:1", "--save"]);
    assert_contains(&device.run_failing(&["backup", "tablet/copy"]), &["inside data directory"]);
    assert_contains(&device.run_failing(&["backup", "fleet"]), &["fleet is not empty"]);
    device.process.kill();
    expect_success(&mut fleet.create_command(&["backup", "copy", "--data-dir", "tablet"]));
    let restored = fleet.start_enrolled("copy");
    assert_eq!(read_count(&restored, "left"), 20);
    assert_contains(&restored.run(&["peer", "list"]), &["127.0.0.1:1"]);

    restored.process.stop().unwrap();
    let path = fleet.get_path("copy/store/store.db");
    let mut bytes = fs::read(&path).unwrap();
    for page in bytes.chunks_mut(4096).filter(|page| page[2000..2100] == [b'x'; 100]) {
        page[2050] = b'y';
    }
    fs::write(&path, bytes).unwrap();
    let error = expect_failure(&mut fleet.create_command(&["backup", "second", "--data-dir", "copy"]));
    assert_contains(&error, &["damaged", "Keep the earlier backups"]);
    assert_eq!(fs::read_dir(fleet.get_path("second")).unwrap().count(), 0);
}

#[test]
fn bulk_enrollment_checks_every_name_first_and_assigns_consecutive_indexes() {
    let fleet = Fleet::new();
    let create_command = |names: &str| {
        fs::write(fleet.get_path("names"), names).unwrap();
        fleet.create_command(&["enroll", "--names", "names", "--output-dir", "tablets", "--json"])
    };
    for (names, expected) in
        [("a\n../b", "line 2"), ("a\nb\na", "line 3"), ("\n", "no names"), ("a\nb\u{7}", "control")]
    {
        assert_contains(&expect_failure(&mut create_command(names)), &[expected]);
    }
    assert!(!fleet.get_path("tablets").exists());
    let names = String::from_iter((0..300).map(|index| format!("Équipe {index:03}\r\n")));
    let report: Value = serde_json::from_str(&expect_success(&mut create_command(&names))).unwrap();
    let indexes = Vec::from_iter((0..300).map(|index| report["devices"][index]["device"].as_u64().unwrap()));
    assert_eq!(indexes, Vec::from_iter(indexes[0]..indexes[0] + 300));
    let [first, last] = ["tablets/Équipe 000", "tablets/Équipe 299"].map(|name| fleet.start_enrolled(name));
    first.sync_with(&last);
    assert_eq!(last.run_json(&["status"])["name"], "Équipe 299");
}

#[test]
fn camp_replaces_a_tablet_offline_and_headquarters_revokes_the_spare_and_the_delegate() {
    let fleet = Fleet::new();
    let hq = fleet.start_device("hq", &["--archive"]);
    let [gateway, broken] = ["gateway", "broken"].map(|name| fleet.start_tablet(name));
    hq.run(&["delegate", "camp-7", "--count", "2", "--output-dir", "camp"]);
    create_supplies(&broken);
    broken.run(&["item", "add", "left", "7"]);
    for (dialer, listener) in [(&broken, &gateway), (&gateway, &hq), (&broken, &gateway)] {
        dialer.sync_with(listener);
    }
    drop(broken);

    let info = enroll_by_request(
        &fleet,
        "spare",
        &["--fleet-dir", "camp", "--like", "broken", "--data-dir", "gateway"],
    );
    let spare = fleet.start_enrolled("spare");
    spare.sync_with(&gateway);
    assert_eq!(read_count(&spare, "left"), 7);
    gateway.sync_with(&spare);

    let enroll = |name| ["enroll", "--fleet-dir", "camp", "--data-dir", name, "--name", name];
    assert_contains(
        &hq.run_failing(&[&enroll("server")[..], &["--archive"]].concat()),
        &["cannot enroll an archive"],
    );
    hq.run(&enroll("second"));
    assert_contains(&hq.run_failing(&enroll("third")), &["0 of its 2 enrollments left"]);
    assert_contains(&hq.run_failing(&["revoke", "spare", "--fleet-dir", "camp"]), &["is a delegate's"]);
    assert_contains(&hq.run_failing(&["init", "--fleet-dir", "camp"]), &["already holds a fleet"]);
    let second = fleet.start_enrolled("second");
    second.sync_with(&spare);

    let address = gateway.process.listen_address().to_string();
    hq.run(&["revoke", &info["device"].to_string()]);
    gateway.sync_with(&hq);
    assert_contains(&spare.run_failing(&["sync", &address]), &["revoked"]);
    second.sync_with(&gateway);
    assert_contains(&hq.run(&["devices"]), &["delegated by camp-7", "revoked"]);

    hq.run(&["revoke", "camp-7", "--delegate"]);
    gateway.sync_with(&hq);
    gateway.process.kill();
    let gateway = fleet.start_enrolled("gateway");
    assert_contains(
        &second.run_failing(&["sync", &gateway.process.listen_address().to_string()]),
        &["revoked"],
    );
    assert_eq!(hq.run_json(&["devices"])["delegates"][0]["is_revoked"], true);
    fleet.start_tablet("later").sync_with(&gateway);
}

#[test]
fn altered_or_misdirected_enrollment_messages_are_refused_and_a_repeat_uses_no_index() {
    let fleet = Fleet::new();
    let info = enroll_by_request(&fleet, "first", &[]);
    let run_failing = |arguments: &[&str]| expect_failure(&mut fleet.create_command(arguments));
    let again = expect_success(&mut fleet.create_command(&["enrollment", "approve", "request", "--json"]));
    assert_eq!(serde_json::from_str::<Value>(&again).unwrap()["device"], info["device"]);
    assert_contains(
        &run_failing(&["enrollment", "complete", "approval", "--data-dir", "first"]),
        &["already enrolled"],
    );
    assert_contains(
        &run_failing(&["enrollment", "approve", "approval"]),
        &["expected \"ridgesync-request-1:\""],
    );

    expect_success(&mut fleet.create_command(&[
        "enrollment",
        "request",
        "--data-dir",
        "second",
        "--name",
        "second",
    ]));
    let complete = ["enrollment", "complete", "approval", "--data-dir", "second"];
    assert_contains(&run_failing(&complete), &["for the request of \"first\""]);
    let approval = fs::read(fleet.get_path("approval")).unwrap();
    fs::write(fleet.get_path("approval"), &approval[..approval.len() - 9]).unwrap();
    assert_contains(&run_failing(&complete), &["truncated or altered"]);
    enroll_by_request(&fleet, "second", &[]);
    fleet.start_enrolled("second").sync_with(&fleet.start_enrolled("first"));
}

#[test]
fn archive_counts_stale_devices_without_the_revoked_ones() {
    let fleet = Fleet::new();
    let hq = fleet.start_device("hq", &["--archive"]);
    let tablets = ["stale", "revoked", "fresh"].map(|name| fleet.start_tablet(name));
    create_supplies(&tablets[0]);
    tablets.iter().chain(&tablets).for_each(|tablet| drop(tablet.sync_with(&hq)));
    hq.run(&["revoke", "revoked"]);
    [&hq, &tablets[2]].into_iter().for_each(|device| connect(device).set_clock_offset(30 * 3600).unwrap());
    tablets[2].sync_with(&hq);
    assert_contains(
        &connect(&hq).get_metrics().unwrap(),
        &[
            "ridgesync_known_devices 2\n",
            "ridgesync_stale_devices{older_than_seconds=\"86400\"} 1\n",
            "ridgesync_stale_devices{older_than_seconds=\"172800\"} 0\n",
            "ridgesync_outdated_devices{older_than_seconds=\"86400\"} 1\n",
        ],
    );
    assert!(!connect(&tablets[2]).get_metrics().unwrap().contains("known_devices"));
}
