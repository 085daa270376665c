//! Restricted boards on real nodes: what a device with a grant sees, and what no other device can.

use std::fs;
use std::path::Path;
use std::time::Duration;

use ridgesync::core::BoardId;
use ridgesync::http::client::{Client, ClientError};
use ridgesync::http::query_types::QueryRequest;
use ridgesync::http::types::ReadRequest;
use serde_json::{Value, json};

use crate::support::{Device, Fleet, assert_contains};

/// Each restricted name, value and alert contains it.
const SECRET: &str = "Zylberstein";
const BOARD: &str = "Zylberstein ward";

fn connect(device: &Device) -> Client {
    Client::from_data_directory(&device.data_directory).unwrap().with_timeout(Duration::from_secs(120))
}

/// An archive without the grant, and two tablets with it that store one restricted board.
fn start_ward(fleet: &Fleet) -> (Device, [Device; 2], BoardId) {
    let hq = fleet.start_device("hq", &["--archive"]);
    let medics = ["medic", "nurse"].map(|name| fleet.start_tablet(name));
    hq.run(&["grant", "medic", "nurse", "medical"]);
    medics[0].sync_with(&hq);
    let id = medics[0].run_json(&["board", "create", BOARD, "--access-group", "medical"])["id"].clone();
    medics[0].run(&[
        "item",
        "create",
        "p1",
        "--board",
        BOARD,
        "title=Zylberstein, A.",
        "age=41",
        "stable=true",
    ]);
    medics[0].sync_with(&hq);
    medics[1].run(&["sync", &hq.process.listen_address().to_string(), "--join", BOARD]);
    (hq, medics, id.as_str().unwrap().parse().unwrap())
}

fn read_fields(device: &Device, item: &str) -> Value {
    device.run_json(&["item", "show", item])["fields"].clone()
}

#[track_caller]
fn assert_forbidden<T: std::fmt::Debug>(result: Result<T, ClientError>) {
    assert!(
        matches!(&result, Err(ClientError::Api { status: 403, code, .. }) if code == "board_forbidden"),
        "{result:?}"
    );
}

fn assert_no_secret_in(path: &Path) {
    match fs::read_dir(path) {
        Ok(entries) => entries.for_each(|entry| assert_no_secret_in(&entry.unwrap().path())),
        Err(_) => {
            let bytes = fs::read(path).unwrap_or_default();
            assert!(!bytes.windows(SECRET.len()).any(|part| part == SECRET.as_bytes()), "{}", path.display());
        }
    }
}

/// The output of each command that lists something without naming a board.
fn list_everything(device: &Device) -> String {
    let commands: [&[&str]; 6] = [
        &["board", "list"],
        &["find"],
        &["conflicts"],
        &["alert", "list"],
        &["status"],
        &["export", "--format", "jsonl"],
    ];
    let mut output = String::from_iter(commands.map(|command| device.run(&[command, &["--json"]].concat())));
    for record in device.run_json(&["devices"])["devices"].as_array().unwrap() {
        output += &device.run(&["history", "device", &format!("#{}", record["device"]), "--json"]);
    }
    assert!(!output.contains("\\u0000s:"), "a sealed value is shown: {output}");
    output
}

#[test]
fn members_see_plain_values_through_every_read_and_no_disk_or_other_device_does() {
    let fleet = Fleet::new();
    let (hq, [medic, nurse], board) = start_ward(&fleet);
    let contractor = fleet.start_tablet("contractor");
    assert_eq!(read_fields(&nurse, "p1"), json!({"title": "Zylberstein, A.", "age": 41, "stable": true}));
    for name in ["Zylberstein annex", "Zylberstein transport"] {
        medic.run(&["board", "create", name, "--access-group", "medical"]);
    }
    nurse.join_boards(&medic, &["Zylberstein annex", "Zylberstein transport"]);
    medic.run(&["move", "p1", "--to", "Zylberstein annex", "--set", "note=Zylberstein lost"]);
    nurse.run(&["move", "p1", "--to", "Zylberstein transport", "--set", "note=Zylberstein won"]);
    medic.run(&["board", "rename", BOARD, "Zylberstein east"]);
    medic.run(&[
        "item",
        "create",
        "saline",
        "--board",
        "Zylberstein east",
        "--count",
        "5",
        "lot=Zylberstein",
    ]);
    medic.run(&["alert", "send", "Zylberstein is critical", "--board", "Zylberstein east"]);
    // The contractor is the only path between the two, and the archive's only source.
    for _ in 0..3 {
        [&medic, &nurse, &hq].into_iter().for_each(|peer| drop(contractor.sync_with(peer)));
    }

    assert_eq!(medic.export_rows(), nurse.export_rows());
    assert_eq!(nurse.run_json(&["find", "--where", "age>=40"])["rows"][0]["item"], "p1");
    assert_eq!(nurse.run_json(&["conflicts"])["conflicts"][0]["title"], "Zylberstein, A.");
    assert_contains(&nurse.run(&["history", "item", "p1"]), &["Zylberstein lost", "Zylberstein won"]);
    assert_contains(&list_everything(&nurse), &["Zylberstein east", "Zylberstein is critical"]);
    nurse.run(&["item", "set", "p1", "age=42", "--if", "age=41"]);
    assert_contains(
        &nurse.run_failing(&["item", "set", "p1", "age=43", "--if", "age=41"]),
        &["is 42, expected 41"],
    );

    for device in [&hq, &contractor] {
        let client = connect(device);
        assert!(!list_everything(device).contains(SECRET));
        assert_eq!(device.run_json(&["conflicts"])["conflicts"], json!([]));
        assert_forbidden(client.read(&ReadRequest { boards: Some(vec![board]), ..ReadRequest::default() }));
        assert_forbidden(client.change_replica_set(&[board], &[]));
        assert_forbidden(client.create_board_in_group("Mine", Some("medical"), None));
        assert_forbidden(client.send_alert(&[board], "Hello", None));
        for op in [
            json!({"op": "delete"}),
            json!({"op": "add", "counter": "count", "delta": 1}),
            json!({"op": "create"}),
        ] {
            let mut op = op;
            (op["board"], op["item"]) = (json!(board), json!("saline"));
            assert_forbidden(client.commit(&[serde_json::from_value(op).unwrap()], None));
        }
    }
    medic.run(&["bundle", "export", "ward.bundle", "--board", "Zylberstein east"]);
    assert_no_secret_in(&fleet.get_path(""));

    hq.run(&["grant", "hq", "medical"]);
    assert_contains(
        &list_everything(&hq),
        &["Zylberstein east", "Zylberstein is critical", "Zylberstein lost"],
    );
}

#[test]
fn attachment_passes_an_archive_without_the_grant() {
    let fleet = Fleet::new();
    let (hq, [medic, nurse], _) = start_ward(&fleet);
    let content = "Zylberstein's chart. ".repeat(20_000);
    medic.run(&[
        "attachment",
        "add",
        medic.write_file("chart", &content),
        "--item",
        "p1",
        "--field",
        "chart",
    ]);
    [&medic, &nurse].into_iter().for_each(|device| drop(device.sync_with(&hq)));
    let reference = read_fields(&nurse, "p1")["chart"].clone();
    assert_contains(
        &nurse.run_failing(&["attachment", "get", &reference.to_string(), "copy"]),
        &["is requested"],
    );
    nurse.sync_with(&hq);
    nurse.run(&["attachment", "get", &reference.to_string(), "copy"]);
    assert_eq!(fs::read_to_string(fleet.get_path("copy")).unwrap(), content);
    assert!(!list_everything(&hq).contains(reference["blob"].as_str().unwrap()));
    assert_no_secret_in(&hq.data_directory);

    hq.run(&["grant", "hq", "medical"]);
    hq.run(&["backup", "backup"]);
    fleet.start_enrolled("backup").run(&["attachment", "get", &reference.to_string(), "restored"]);
    assert_eq!(fs::read_to_string(fleet.get_path("restored")).unwrap(), content);
}

#[test]
fn withdrawal_rotates_the_key_and_an_earlier_edit_still_arrives() {
    let fleet = Fleet::new();
    let (hq, [medic, nurse], board) = start_ward(&fleet);
    let query = QueryRequest::default();
    let (result, mut updates) = connect(&nurse).follow_query(&query).unwrap();
    assert_eq!(result.rows.len(), 1);
    let cursor = nurse.run_json(&["find"])["cursor"].as_str().unwrap().to_owned();
    hq.run(&["withdraw", "nurse", "medical"]);
    medic.sync_with(&hq);
    medic.run(&["item", "set", "p1", "after=Zylberstein after"]);
    medic.sync_with(&hq);
    let set_before = ["item", "set", "p1", "before=Zylberstein before", "--request-id", "before"];
    nurse.run(&set_before);
    let transaction = nurse.run_json(&["request", "before"])["id"].clone();
    let cursor_before = nurse.run_json(&["find"])["cursor"].as_str().unwrap().to_owned();
    assert_ne!(cursor, cursor_before);
    nurse.sync_with(&hq);

    assert!(updates.any(|update| update.unwrap().removed.len() == 1));
    let change = nurse.run_json(&["watch", "--after", &cursor_before, "--count", "1"]);
    assert_eq!(change["removed_boards"], json!([board]));
    nurse.process.kill();
    let nurse = fleet.start_enrolled("nurse");
    assert!(!list_everything(&nurse).contains(SECRET));
    let op = json!({"op": "set", "board": board, "item": "p1", "fields": {"before": "again"}});
    let operations = [serde_json::from_value(op).unwrap()];
    assert_forbidden(connect(&nurse).commit(&operations, None));
    assert_eq!(json!(connect(&nurse).commit(&operations, Some("before")).unwrap()), transaction);

    medic.sync_with(&hq);
    let expected = read_fields(&medic, "p1");
    assert_eq!([&expected["before"], &expected["after"]], ["Zylberstein before", "Zylberstein after"]);
    hq.run(&["grant", "nurse", "medical"]);
    nurse.sync_with(&hq);
    assert_eq!(read_fields(&nurse, "p1"), expected);

    hq.run(&["revoke", "medic"]);
    let group = hq.run_json(&["groups"])["access_groups"][0].clone();
    assert_eq!((&group["epoch"], group["members"].as_array().unwrap().len()), (&json!(2), 1));
    assert_contains(&hq.run_failing(&["grant", "medic", "medical"]), &["is revoked"]);
}

#[test]
fn outdated_node_or_fleet_directory_does_not_undo_a_withdrawal() {
    let fleet = Fleet::new();
    let (hq, [medic, _nurse], _) = start_ward(&fleet);
    let [driver, _clerk] = ["driver", "clerk"].map(|name| fleet.start_tablet(name));
    let [medic_index, driver_index] =
        [&medic, &driver].map(|device| device.run_json(&["status"])["device"].clone());
    let outdated_file = fs::read(fleet.get_path("fleet/statements.json")).unwrap();
    hq.run(&["withdraw", "nurse", "medical"]);
    let group = medic.run_json(&["grant", "driver", "medical"]);
    assert_eq!((&group["epoch"], &group["members"]), (&json!(1), &json!([medic_index, driver_index])));
    fs::write(fleet.get_path("fleet/statements.json"), outdated_file).unwrap();
    let group = medic.run_json(&["withdraw", "driver", "medical"]);
    assert_eq!((&group["epoch"], &group["members"]), (&json!(2), &json!([medic_index])));
    assert_eq!(medic.run_json(&["withdraw", "driver", "medical"]), group);
    assert_contains(&medic.run_failing(&["withdraw", "clerk", "medical"]), &["never had a grant"]);
    assert_contains(&medic.run_failing(&["withdraw", "medic", "Medical"]), &["no access group"]);
    assert_eq!(read_fields(&medic, "p1")["age"], 41);
}

#[test]
fn data_cannot_cross_the_border_of_its_group_and_limits_are_named() {
    let fleet = Fleet::new();
    let (_hq, [medic, _nurse], board) = start_ward(&fleet);
    medic.run(&["grant", "medic", "law"]);
    medic.run(&["board", "create", "Cases", "--access-group", "law"]);
    medic.run(&["board", "create", "Open"]);
    medic.run(&["item", "create", "t1", "--board", "Open"]);
    for (task, destination) in [("p1", "Open"), ("p1", "Cases"), ("t1", BOARD)] {
        assert_contains(
            &medic.run_failing(&["move", task, "--to", destination]),
            &["access group", "invalid_request"],
        );
    }
    assert_contains(
        &medic.run_failing(&["alert", "send", "Hi", "--board", "Open", "--board", BOARD]),
        &["one alert to each"],
    );
    assert_contains(
        &medic.run_failing(&["board", "rename", BOARD, &"x".repeat(701)]),
        &["701 exceeds the limit 700"],
    );

    let (client, open) =
        (connect(&medic), medic.run_json(&["board", "list", "Open"])["boards"][0]["id"].clone());
    let set_note = |board: Value, item: &str, note: &str| {
        let op = json!({"op": "set", "board": board, "item": item, "fields": {"note": note}});
        client.commit(&[serde_json::from_value(op).unwrap()], None)
    };
    assert_eq!(
        set_note(json!(board), "p1", &"x".repeat(196_001)).unwrap_err().code(),
        Some("limit_exceeded")
    );
    for note in ["x".repeat(196_000), "\0s:AAAAAAAAAAAA".to_owned(), String::new()] {
        for (board, item) in [(json!(board), "p1"), (open.clone(), "t1")] {
            set_note(board, item, &note).unwrap();
            assert_eq!(read_fields(&medic, item)["note"], note);
        }
    }
    assert_eq!(client.create_board("\0s:AAAAAAAAAAAA").unwrap_err().code(), Some("invalid_request"));

    let file = medic.write_file("rows.csv", "item,title\nr1,Zylberstein\n");
    let import = |board| ["import", file, "--board", board, "--access-group", "medical"];
    assert_contains(&medic.run_failing(&import("Open")), &["outside access group"]);
    medic.run(&import("Imported"));
    assert_eq!(read_fields(&medic, "r1")["title"], SECRET);
    assert_no_secret_in(&medic.data_directory);
}

#[test]
fn tablet_of_a_delegate_is_granted_access_after_its_certificate_is_registered() {
    let fleet = Fleet::new();
    let (hq, _medics, _) = start_ward(&fleet);
    let number =
        hq.run_json(&["delegate", "camp", "--count", "1", "--output-dir", "camp"])["first"].to_string();
    let spare = fleet.start_device("spare", &["--fleet-dir", "camp"]);
    assert_contains(&hq.run_failing(&["grant", &number, "medical"]), &["enrollment certificate"]);
    let certificates = spare.run(&["enrollment", "certificate"]) + &hq.run(&["enrollment", "certificate"]);
    let other_fleet = Fleet::new();
    let foreign = other_fleet.start_tablet("foreign").run(&["enrollment", "certificate"]);
    let register = |text: &str| ["enrollment", "register", hq.write_file("certificates", text)];
    assert_contains(
        &hq.run_failing(&register(&(certificates.clone() + &foreign))),
        &["certificate 3 is not"],
    );
    assert_contains(&hq.run(&register(&certificates)), &["2 devices"]);
    hq.run(&["grant", "spare", "medical"]);
    spare.run(&["sync", &hq.process.listen_address().to_string(), "--join", BOARD]);
    assert_eq!(read_fields(&spare, "p1")["age"], 41);
}
