//! Files as people and spreadsheets save them.

use std::fmt::Write;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::support::{Fleet, SAMPLE, assert_contains};

/// Imports `content` on a new device, and returns its rows.
fn import_rows(content: impl AsRef<[u8]>, options: &[&str]) -> Vec<Value> {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.run(&[&["import", device.write_file("file.csv", content)], options].concat());
    device.export_rows()
}

#[test]
fn sample_has_the_expected_values() {
    let rows = import_rows(SAMPLE, &[]);
    assert_eq!(rows.len(), 8);
    let hose = json!({ "board": "Camp supplies", "item": "hose", "fields": { "title": "Hose, 100 ft" }, "counters": { "count": 40 } });
    assert_eq!(rows[0], hose);
    let fields = json!({
        "title": "Check the \"Old Mill\" bridge", "status": "done", "crew": "Crew 9", "acres": 3, "urgent": false,
        "radio_code": "1207",
    });
    assert_eq!(rows[5], json!({ "board": "Division A tasks", "item": "t-103", "fields": fields }));
}

#[test]
fn other_spellings_of_the_sample_give_the_same_rows() {
    let expected = import_rows(SAMPLE, &[]);
    let (header, body) = SAMPLE.split_once('\n').unwrap();
    let replace_separator =
        |separator: &str| SAMPLE.replace(',', separator).replace(&format!("{separator} "), ", ");
    let variants = [
        ("byte order mark and CRLF", format!("\u{feff}{}", SAMPLE.replace('\n', "\r\n"))),
        ("CR", SAMPLE.replace('\n', "\r")),
        ("tabs", replace_separator("\t")),
        ("spaces", replace_separator(" , ")),
        (
            "decimal commas",
            replace_separator(";").replace('.', ",").replace("1250", "1.250").replace("1200", "1.200"),
        ),
        ("thousands", SAMPLE.replace("1250.75", "\"1,250.75\"").replace("1200", "1\u{a0}200")),
        (
            "number formats",
            SAMPLE.replace(",40", ",40.00").replace("12.5", "1.25E+01").replace("true", "TRUE"),
        ),
        ("title", format!("Item\n\"Fire 2027,,\n,,,\n{SAMPLE}")),
        ("header words", format!("{}\n{body}", header.to_uppercase().replace('_', " "))),
        ("empty rows and column", SAMPLE.replace('\n', ",\n\n ,,\n")),
        (
            "repeated header",
            SAMPLE.replace("Camp supplies,hose", &format!("\u{feff}{header}\nCamp supplies,hose")),
        ),
        ("full-width digits", SAMPLE.replace("12.5", "１２．５")),
        ("totals", format!("{SAMPLE}Total:,,,,,1306.50,,,1246\n")),
        ("decomposed accents", SAMPLE.replace('ñ', "n\u{303}")),
    ];
    for (name, content) in variants {
        assert_eq!(import_rows(content, &[]), expected, "{name}");
    }
    let utf16: Vec<u8> = format!("\u{feff}{SAMPLE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(import_rows(utf16, &[]), expected);
    assert_eq!(
        import_rows(encoding_rs::WINDOWS_1252.encode(SAMPLE).0, &["--encoding", "windows-1252"]),
        expected
    );
}

#[test]
fn identifiers_stay_text_and_options_map_columns() {
    let content = "No.;Serial;Phone;Host;Road;Litres;Note;Qty\n007;12345678901234567;+15551234567;192.168.100.200;4E12;1.250;'tis;3\n";
    let options =
        ["--board", "Stock", "--item-column", "No.", "--count-column", "qty", "--decimal-mark", "comma"];
    let fields = json!({ "serial": "12345678901234567", "phone": "+15551234567", "host": "192.168.100.200",
        "road": "4E12", "litres": 1250, "note": "'tis" });
    let expected = json!({ "board": "Stock", "item": "007", "fields": fields, "counters": { "count": 3 } });
    assert_eq!(import_rows(content, &options), [expected]);
}

#[test]
fn jsonl_accepts_nulls_and_whole_float_counts() {
    let content =
        r#"{"board":"A","item":"a","fields":{"x":null,"y":1.0},"counters":{"count":40.0,"z":null}}"#;
    let expected = json!({ "board": "A", "item": "a", "fields": { "y": 1.0 }, "counters": { "count": 40 } });
    assert_eq!(import_rows(content, &["--format", "jsonl"]), [expected]);
}

#[test]
fn text_in_a_number_column_is_kept_with_a_warning() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let output = device.run(&["import", device.write_file("file.csv", SAMPLE.replace("12.5", "n/a"))]);
    assert_contains(&output, &["warning: line 2, \"n/a\"", "acres (number)"]);
    assert_eq!(device.run_json(&["item", "show", "t-101"])["fields"]["acres"], "n/a");
}

#[test]
fn bad_row_is_named_and_imports_nothing() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let append_row = |row: &str| format!("{SAMPLE}{row}\n").into_bytes();
    let cases: Vec<(Vec<u8>, &[&str])> = vec![
        (append_row("Camp supplies,rope,,,,,,,2.5"), &["line 10", "\"2.5\"", "whole number"]),
        (append_row("Checked by Ana,,,,,,,,"), &["line 10", "Checked by Ana", "no item id"]),
        (append_row(",t-300,,,,,,,"), &["line 10", "\"t-300\"", "--board"]),
        (append_row("Camp supplies,hose,,,,,,,1"), &["line 10", "\"hose\"", "line 7"]),
        (append_row("Other,t-101,,,,,,,"), &["line 10", "line 2", "--allow-repeated-ids"]),
        (append_row("Other,t-300,Cut, then haul,open,,1,true,0001,"), &["line 10", "10 cells", "quotes"]),
        (append_row("Other,t-300,\"Cut,open,,1,true,0001,"), &["line 10", "not closed"]),
        (append_row("Other,1.23457E+17,,,,,,,"), &["line 10", "1.23457E+17", "rounded"]),
        (append_row(&format!("Other,{},,,,,,,", "x".repeat(300))), &["line 10", "300", "256"]),
        (append_row(&format!("{},t-300,,,,,,,", "x".repeat(5000))), &["line 10", "5000"]),
        (b"board;item;litres\nA;a;\"1\n\"\nA;b;1.234\n".into(), &["line 4", "\"1.234\"", "--decimal-mark"]),
        (b"board,item,Title,title\nA,a,x,y\n".into(), &["line 1", "columns 3 and 4"]),
        (b"board,name\nA,a\n".into(), &["--item-column"]),
        (b"board,item\nA,Pe\xf1a\n".into(), &["line 2", "--encoding"]),
        (b"".into(), &["empty"]),
    ];
    for (content, expected_parts) in cases {
        assert_contains(
            &device.run_failing(&["import", device.write_file("file.csv", content)]),
            expected_parts,
        );
    }
    let jsonl = "{\"board\":\"A\",\"item\":\"a\"}\n\n{\"board\":\"A\",\"item\":\"b\",\"feilds\":{}}\n";
    assert_contains(
        &device.run_failing(&["import", device.write_file("file.jsonl", jsonl)]),
        &["line 3", "feilds"],
    );
    device.run(&["import", device.write_file("file.csv", SAMPLE), "--dry-run"]);
    assert_eq!(device.run_json(&["board", "list"])["boards"], json!([]));
}

#[test]
fn repeated_import_keeps_later_edits() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    device.run(&["move", "t-101", "--to", "Division B tasks", "--draw", "hose=2"]);
    let rows = device.export_rows();
    let output = device.run(&["import", "sample.csv"]);
    assert_contains(&output, &["Imported 0 items", "Skipped 8", "line 2, \"t-101\"", "line 7, \"hose\""]);
    assert_eq!(device.export_rows(), rows);
}

#[test]
fn import_completes_after_the_node_is_killed() {
    const ITEM_COUNT: usize = 20_000;
    let fleet = Fleet::new();
    let mut device = fleet.start_tablet("tablet");
    let mut content = "board,item,count\n".to_owned();
    (0..ITEM_COUNT).for_each(|index| writeln!(content, "b{},s{index},{index}", index % 1000).unwrap());
    let file = device.write_file("file.csv", content);
    device.run(&["board", "create", "b0"]);
    let cursor = device.run_json(&["board", "show", "b0"])["cursor"].as_str().unwrap().to_owned();

    let mut import =
        device.create_command(&["import", file]).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    device.run(&["watch", "--after", &cursor, "--count", "5"]);
    let command = device.process.command().clone();
    device.process.kill();
    import.wait().unwrap();
    device.process = command.start().unwrap();

    let summary = device.run_json(&["import", file]);
    assert_eq!(summary["warnings"], json!([]));
    assert_eq!(device.export_rows().len(), ITEM_COUNT);
    assert_eq!(device.run_json(&["status"])["active_board_count"], 1000);
}

#[test]
fn board_name_in_another_letter_case_gives_a_warning() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    let file =
        device.write_file("more.csv", "board,item\nNorth,t-1\ncamp supplies,t-2\nNORTH,t-3\nSouth,t-4\n");
    assert_contains(
        &device.run(&["import", file, "--dry-run"]),
        &["line 3, \"camp supplies\", and 1 more", "letter case"],
    );
}
