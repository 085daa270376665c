//! The field value that names an attachment.

use ridgesync_core::items::{BlobReference, MAX_BLOB_SIZE, Value, ValueRef};
use serde_json::json;

#[test]
fn a_reference_keeps_its_type_and_no_text_becomes_one() {
    let json = json!({"blob": "0a".repeat(32), "size": 5});
    for json in [json!(json.to_string()), json!(format!("\u{ff}{} 5", "0a".repeat(32))), json] {
        let value: Value = serde_json::from_value(json.clone()).unwrap();
        assert_eq!(json!(value.as_ref().to_value()), json);
    }
}

#[test]
fn a_reference_keeps_its_file_name() {
    let unnamed = BlobReference::new("0a".repeat(32).parse().unwrap(), 5).unwrap();
    for name in ["map.pdf", " 7 \"a\"\n\\é🔥 ", &"x".repeat(1024)] {
        let json = json!({"blob": "0a".repeat(32), "size": 5, "name": name});
        let value: Value = serde_json::from_value(json.clone()).unwrap();
        let stored = BlobReference::from_value(value.as_ref()).unwrap();
        assert_eq!(serde_json::from_str::<serde_json::Value>(&stored.to_string()).unwrap(), json);
        assert_eq!(stored.get_unnamed_bytes(), unnamed.get_unnamed_bytes());
        assert_eq!(stored, unnamed.with_name("other").unwrap().with_name(name).unwrap());
    }
}

#[test]
fn other_objects_and_other_stored_forms_are_refused() {
    let hash = "0a".repeat(32);
    for json in [
        json!({}),
        json!({"blob": hash}),
        json!({"blob": "0a", "size": 1}),
        json!({"blob": hash, "size": MAX_BLOB_SIZE + 1}),
        json!({"blob": hash, "size": 1, "title": "map"}),
        json!({"blob": hash, "size": 1, "name": ""}),
        json!({"blob": hash, "size": 1, "name": "../map"}),
        json!({"blob": hash, "size": 1, "name": "x".repeat(1025)}),
    ] {
        assert!(serde_json::from_value::<Value>(json.clone()).is_err(), "{json}");
    }
    let padded = [&[0xff], format!("{hash} 05").as_bytes()].concat();
    assert_eq!(BlobReference::from_value(ValueRef::Text(&padded)), None);
}
