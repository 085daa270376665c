//! `/v1/blobs`, and references as field values.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use ridgesync::bundle::BundleOptions;
use ridgesync::core::items::MAX_BLOB_SIZE;
use serde_json::{Value, json};

use crate::support::{Device, Fleet};

const ABC_HASH: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

impl Device {
    fn add_blob(&self, content: &str) -> (Value, String) {
        let reference = self.send("POST /v1/blobs", content).parse_json();
        let path = format!("/v1/blobs/{}", reference["blob"].as_str().unwrap());
        (reference, path)
    }

    fn get_blob_state(&self, path: &str) -> Value {
        self.send(&format!("GET {path}/status"), "").parse_json()["state"].take()
    }

    /// Declares a body of `length` bytes, sends three, and returns the response.
    fn send_short_blob(&self, length: u64) -> String {
        let (mut stream, mut response) = (TcpStream::connect(self.client.address()).unwrap(), String::new());
        let token = &self.token;
        write!(
            stream,
            "POST /v1/blobs HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\nabc"
        )
        .unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        stream.read_to_string(&mut response).unwrap();
        response
    }
}

#[test]
fn a_reference_syncs_as_a_field_value_and_its_bytes_follow_a_request() {
    let fleet = Fleet::new();
    let [archive, crew] = ["archive", "crew"].map(|name| fleet.start_device(name));
    let (board, (reference, path), (other, _)) =
        (archive.create_sample_board(), archive.add_blob("abc"), archive.add_blob("other"));
    assert_eq!(reference, json!({"blob": ABC_HASH, "size": 3}));
    let fields = json!({"map": reference, "note": reference.to_string()});
    archive.commit(json!([{"op": "create", "board": board, "item": "plan", "fields": fields}]));
    crew.sync_with(&archive, &[board]);
    let later_fields = json!({"map": other});
    archive.commit(json!([{"op": "create", "board": board, "item": "later", "fields": later_fields}]));
    crew.sync_with(&archive, &[]);
    let items = &crew.send("POST /v1/read", "").parse_json()["boards"][board.to_string()]["items"];
    assert_eq!([&items["plan"]["fields"], &items["later"]["fields"]], [&fields, &later_fields]);
    let query = json!({"where": [{"field": "map", "op": "eq", "value": reference}]});
    let rows = crew.send("POST /v1/query", query).parse_json()["rows"].take();
    assert_eq!((rows.as_array().unwrap().len(), &rows[0]["fields"]), (1, &fields));

    let pending = crew.send(&format!("GET {path}"), "");
    assert_eq!(
        (pending.status, pending.parse_json()),
        (202, json!({"state": "requested", "size": null, "received_bytes": 0}))
    );
    crew.sync_with(&archive, &[]);
    let response = crew.send(&format!("GET {path}"), "");
    assert_eq!(
        (response.status, &*response.text, &response.headers["content-length"]),
        (200, "abc", &3.into())
    );
    assert_eq!(crew.send(&format!("DELETE {path}"), "").status, 200);
    assert_eq!(crew.get_blob_state(&path), "absent");
    archive.send(&format!("DELETE {path}"), "").assert_error(409, "precondition_failed", "only copy");
    assert_eq!(archive.send(&format!("DELETE {path}?force=true"), "").status, 200);
}

#[test]
fn an_oversized_or_interrupted_upload_and_a_malformed_reference_store_nothing() {
    let fleet = Fleet::new();
    let crew = fleet.start_device("crew");
    assert!(crew.send_short_blob(MAX_BLOB_SIZE + 1).starts_with("HTTP/1.1 413"));
    assert!(crew.send_short_blob(4).starts_with("HTTP/1.1 400"));
    let oversized = crew.runtime.block_on(crew.node.add_attachment(std::io::repeat(0)));
    assert_eq!(oversized.unwrap_err().code(), "limit_exceeded");
    assert_eq!(std::fs::read_dir(crew.node.data_directory().join("attachments")).unwrap().count(), 0);
    crew.send("GET /v1/blobs/abc", "").assert_error(400, "invalid_request", "64 hexadecimal digits");
    let ops = json!([{"op": "set", "board": crew.create_sample_board(), "item": "line", "fields": {"map": {"blob": ABC_HASH}}}]);
    crew.send("POST /v1/transactions", json!({"ops": ops})).assert_error(
        400,
        "invalid_request",
        "missing field `size`",
    );
}

#[test]
fn a_bundle_carries_attachments_to_the_archive_and_requested_ones_back() {
    let fleet = Fleet::new();
    let [archive, crew] = ["archive", "crew"].map(|name| fleet.start_device(name));
    let (photo, map, unrequested) =
        (crew.add_blob(&"photo".repeat(30_000)).1, archive.add_blob("map").1, archive.add_blob("other").1);
    assert_eq!(crew.send(&format!("GET {map}"), "").status, 202);
    let bytes = crew.export_bytes(&[], None);
    assert!(archive.import_bytes(&bytes[..bytes.len() - 1], None).is_err());
    assert_eq!(archive.get_blob_state(&photo), "absent");

    let report = archive.import_bytes(&bytes, None).unwrap();
    assert_eq!(
        (report.new_attachment_count, archive.send(&format!("GET {photo}"), "").text.len()),
        (1, 150_000)
    );
    let (options, path) = (
        BundleOptions { attachments: report.reply_attachments, ..Default::default() },
        fleet.fleet_directory().join("reply"),
    );
    archive.client.export_bundle(&options, &path).unwrap();
    crew.import_bytes(&std::fs::read(path).unwrap(), None).unwrap();
    assert_eq!(
        [&photo, &map, &unrequested].map(|path| crew.get_blob_state(path)),
        ["archived", "archived", "absent"]
    );
    assert!(archive.import_bytes(&bytes, None).unwrap().is_redundant);
}
