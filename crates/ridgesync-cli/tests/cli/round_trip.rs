//! An export imports to the same boards, whatever they contain.

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value, json};

use crate::support::Fleet;

/// Texts that CSV, the header syntax or a spreadsheet gives a meaning to.
const FRAGMENTS: &[&str] = &[
    "=SUM(A1)",
    "+",
    "-",
    "@",
    "'",
    "\"",
    ",",
    ";",
    "\t",
    "|",
    " ",
    "\n",
    "\r",
    "\u{a0}",
    "\u{feff}",
    "n\u{303}",
    "0",
    "007",
    "1.234",
    "1,5",
    "1.23457E+17",
    "12345678901234567890",
    "true",
    "FALSE",
    "board",
    "board_id",
    "board_closed",
    "Item",
    "item",
    "count",
    ":text",
    ":counter",
    "Title",
    "Total",
    "#tag",
    "2",
    "1.10",
    "31/01/2027",
    "a",
];

fn generate_text(min_fragment_count: usize) -> impl Strategy<Value = String> {
    vec(select(FRAGMENTS), min_fragment_count..4).prop_map(|fragments| fragments.concat())
}

fn generate_value() -> impl Strategy<Value = Value> {
    let float = prop_oneof![proptest::num::f64::NORMAL, select(&[0.0, -0.0, 40.0, 1.234, -1e-7, 1e21][..])];
    prop_oneof![
        4 => generate_text(0).prop_map(Value::from),
        1 => any::<bool>().prop_map(Value::from),
        1 => prop_oneof![any::<i64>(), -2000..2000i64].prop_map(Value::from),
        1 => any::<u64>().prop_map(Value::from),
        1 => float.prop_map(Value::from),
    ]
}

/// Boards by position, so that names can repeat and boards can be empty.
fn generate_file() -> impl Strategy<Value = String> {
    let item = (
        btree_map(generate_text(0), generate_value(), 0..5),
        btree_map(generate_text(1), any::<i64>(), 0..2),
    );
    let board = (
        select(&["Tasks", "=Tasks", "tasks", "007", "a, \"b\""][..]),
        btree_map(generate_text(1), item, 0..20),
    );
    vec(board, 1..10).prop_map(|boards| {
        let mut lines = Vec::new();
        for (index, (name, items)) in boards.into_iter().enumerate() {
            let id = format!("{:016x}", (9 << 40) + index as u64);
            lines.push(json!({ "board": name, "board_id": id }).to_string());
            for (item, (fields, counters)) in items {
                let row = json!({ "board": name, "board_id": id, "item": item, "fields": fields, "counters": counters });
                lines.push(row.to_string());
            }
        }
        lines.join("\n")
    })
}

/// Whether the item on `line` of JSON Lines has the CSV cells `board` and `Item`. An export escapes `item`.
fn is_header_like_row(line: &str) -> bool {
    let row: Value = serde_json::from_str(line).unwrap();
    ["board", "Item"].iter().all(|name| {
        row["item"] == *name
            || row["fields"].as_object().is_some_and(|fields| fields.values().any(|value| value == name))
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 200, failure_persistence: None, ..Default::default() })]

    #[test]
    fn export_then_import_is_exact(content in generate_file()) {
        let has_header_like_row = content.lines().any(is_header_like_row);
        let fleet = Fleet::new();
        let source = fleet.start_tablet("source");
        source.run(&["import", source.write_file("source.jsonl", content), "--allow-repeated-ids"]);
        let expected = source.export_rows();
        for file in ["export.csv", "export.jsonl"] {
            source.run(&["export", "--output", file]);
            let target = fleet.start_tablet(&file.replace('.', "-"));
            // The second import finds every board and item.
            for _ in 0..2 {
                let summary = target.run_json(&["import", file, "--allow-repeated-ids"]);
                let warnings = summary["warnings"].as_array().unwrap();
                let expected_count = usize::from(file == "export.csv" && has_header_like_row);
                prop_assert_eq!(warnings.len(), expected_count, "{:?}", warnings);
                prop_assert!(warnings.iter().all(|warning| warning.to_string().contains("looks like a header")));
                prop_assert_eq!(json!(target.export_rows()).to_string(), json!(expected).to_string());
            }
        }
    }
}

#[test]
fn exported_boards_whose_names_are_similar_stay_distinct() {
    let fleet = Fleet::new();
    let [source, target] = ["source", "target"].map(|name| fleet.start_tablet(name));
    for (index, name) in ["Peña", "peña", "Pena"].into_iter().enumerate() {
        source.run(&["board", "create", name, "--allow-duplicate"]);
        source.run(&["item", "create", &format!("t-{index}"), "--board", name]);
    }
    source.run(&["export", "--output", "export.csv"]);
    assert_eq!(target.run_json(&["import", "export.csv"])["warnings"], json!([]));
    assert_eq!(target.export_rows(), source.export_rows());
}

#[test]
fn exported_text_is_not_a_formula() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let fields = json!({ "=name": "@x", "a": "-1+2", "b": -3, "c": "\t=1", "d": "x;=1" });
    let row = json!({ "board": "+Tasks", "item": "=1+1", "fields": fields });
    device.run(&["import", device.write_file("file.jsonl", row.to_string())]);
    let expected =
        "\u{feff}board,item,'=name:text,a,b,c,d\n'+Tasks,'=1+1,'@x,'-1+2,-3,\"'\t'=1\",\"'x;'=1\"\n";
    assert_eq!(device.run(&["export"]), expected);
}

#[test]
fn export_keeps_the_permissions_of_the_file_that_it_replaces() {
    use std::os::unix::fs::PermissionsExt;

    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    let file = tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o600)).tempfile().unwrap();
    device.run(&["export", "--output", file.path().to_str().unwrap()]);
    let metadata = file.path().metadata().unwrap();
    assert!(metadata.len() > 0);
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
}
