//! Files as people and spreadsheets save them.

use std::fmt::Write;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::support::{Device, Fleet, SAMPLE, assert_contains};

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
        (
            "fixed decimals",
            SAMPLE.replace("12.5", "12.50").replace("9,3,", "9,3.00,").replace("12,40,", "12,40.00,"),
        ),
        ("board names", SAMPLE.replace("Camp supplies,water", "CAMP  SUPPLIES ,water")),
        ("declared separator", format!("sep=;\n{}", replace_separator(";"))),
        ("total with a board", format!("{SAMPLE}Camp supplies,Total,,,,,,,1246\n")),
        ("outdated total", format!("{SAMPLE}camp supplies,GRAND TOTAL:,,,,,,,1240\n")),
        ("subtotals", format!("{SAMPLE}Camp supplies Total,,,,,,,,1246\n,,Summe,,,,,,1246\n")),
        ("title", format!("Item\n\"Fire 2027,,\n,,,\n{SAMPLE}")),
        ("header words", format!("{}\n{body}", header.to_uppercase().replace('_', " "))),
        ("empty rows and column", SAMPLE.replace('\n', ",\n\n ,,\n")),
        (
            "repeated header",
            SAMPLE.replace("Camp supplies,hose", &format!("\u{feff}{header}\nCamp supplies,hose")),
        ),
        (
            "quoted repeated header",
            SAMPLE.replace(
                "Camp supplies,hose",
                &format!("\u{feff}\"{}\"\nCamp supplies,hose", header.replace(',', "\",\"")),
            ),
        ),
        ("full-width digits", SAMPLE.replace("12.5", "１２．５")),
        ("totals", format!("{SAMPLE}Total:,,,,,1306.50,,,1246\n")),
        ("decomposed accents", SAMPLE.replace('ñ', "n\u{303}")),
    ];
    for (name, content) in variants {
        assert_eq!(import_rows(content, &[]), expected, "{name}");
    }
    let titled_total = format!("{SAMPLE}Camp supplies,Total supplies,All items,,,,,,\"1,246\"\n");
    assert_refused(&titled_total, &["line 10", "--totals skip"]);
    assert_eq!(import_rows(titled_total, &["--totals", "skip"]), expected);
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

/// Imports `cells` as one column, and returns their values and the warnings.
fn import_column(device: &Device, cells: &[&str], options: &[&str]) -> (Value, String) {
    let board = format!("b{}", device.run_json(&["status"])["active_board_count"]);
    let rows = cells.iter().enumerate().map(|(index, cell)| format!("{board},{board}-{index},\"{cell}\"\n"));
    let file = device.write_file("file.csv", "board,item,x\n".to_owned() + &rows.collect::<String>());
    let summary = device.run_json(&[&["import", file], options].concat());
    let rows = device.export_rows().into_iter().filter(|row| row["board"] == *board);
    (rows.map(|row| row["fields"]["x"].clone()).collect(), summary["warnings"].to_string())
}

#[test]
fn cells_that_a_number_would_change_stay_text() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let cells = [
        "1.10",
        "168.050",
        "1,10",
        "007",
        "-007",
        "01.5",
        "1e5",
        "1E-5",
        "12E-10",
        "1E-400",
        "12345678901234567890",
        "-123456789012345678901",
        "0.12345678901234567890123",
        "9007199254740993.5",
    ];
    for cell in cells {
        assert_eq!(import_column(&device, &[cell], &[]).0, json!([cell]));
        assert_eq!(import_column(&device, &["3", "4", cell], &[]).0[2], cell);
    }
    let outline = ["1.1", "1.2", "1.10", "2.0", "3.00"];
    let (values, warnings) = import_column(&device, &outline, &[]);
    assert_eq!(values, json!(outline));
    assert_contains(&warnings, &["line 4", "1.10", ":number"]);
}

#[test]
fn a_number_in_another_spelling_gives_a_warning() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let (values, warnings) = import_column(&device, &["2.0", "-0.25", "1,234.5", "17"], &[]);
    assert_eq!((values, &*warnings), (json!([2.0, -0.25, 1234.5, 17]), "[]"));
    for (cell, expected) in
        [("40.00", json!(40)), ("+5", json!(5)), ("1E+05", json!(100_000)), (".5", json!(0.5))]
    {
        let (values, warnings) = import_column(&device, &[cell], &[]);
        assert_eq!(values[0], expected);
        assert_contains(&warnings, &[cell, ":text"]);
    }
}

#[test]
fn spellings_of_dates_give_the_same_values() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let expected = ["2027-01-31", "2027-02-03 14:30", "TBD"];
    assert_eq!(import_column(&device, &expected, &[]), (json!(expected), "[]".to_owned()));
    let spellings = [
        ["31/01/2027", "03/02/2027 14:30", "TBD"],
        ["1/31/2027", "2/3/2027 14:30", "TBD"],
        ["31.01.2027", "3.2.2027 14:30", "TBD"],
        ["2027/01/31", "2027-02-03 14:30", "TBD"],
        ["31 Jan 2027", "February 3, 2027 14:30", "TBD"],
    ];
    for cells in spellings {
        let (values, warnings) = import_column(&device, &cells, &[]);
        assert_eq!(values, json!(expected));
        assert_contains(&warnings, &["YYYY-MM-DD", ":text"]);
    }
    let (values, warnings) = import_column(&device, &["2/3/2027"], &[]);
    assert_eq!(values, json!(["2/3/2027"]));
    assert_contains(&warnings, &["--date-order"]);
    assert_eq!(
        import_column(&device, &["2/3/2027"], &["--date-order", "day-first"]).0,
        json!(["2027-03-02"])
    );
    let codes = ["2027-1-5", "1.2.10", "24/1/15", "31/02/2027"];
    assert_eq!(import_column(&device, &codes, &[]).0, json!(codes));
}

#[test]
fn items_named_like_totals_are_imported() {
    let content = "board,item,title,count\nA,hose,,4\nA,total-station,Survey kit,1\nA,'Total,,5\nA,sum,,\n";
    let ids: Vec<_> = import_rows(content, &[]).into_iter().map(|row| row["item"].clone()).collect();
    assert_eq!(ids, ["Total", "hose", "sum", "total-station"]);
}

/// Imports `content` on a new device, and returns each item as `BOARD/ID`, and the warnings.
fn import_ids(content: &str, options: &[&str]) -> (String, String) {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let summary = device
        .run_json(&[&["import", device.write_file("file.csv", content), "--board", "D"], options].concat());
    let format_id = |row: &Value| format!("{}/{}", row["board"], row["item"]).replace('"', "");
    (Vec::from_iter(device.export_rows().iter().map(format_id)).join(" "), summary["warnings"].to_string())
}

/// Each case is a file and the expected ids. Every file must give `expected_warning`.
#[track_caller]
fn assert_imports(cases: &[(&str, &str)], expected_warning: &str) {
    for (content, expected_ids) in cases {
        let (ids, warnings) = import_ids(content, &[]);
        assert_eq!(ids, *expected_ids, "{content:?}");
        assert!(warnings.contains(expected_warning), "{content:?} gives the warnings {warnings}");
    }
}

#[test]
fn totals_with_row_counts_and_amounts_are_ignored() {
    let cases = [
        ("board,item,count\nA,a,40\nA,b,2\nTotal,2,42\n", "A/a A/b"),
        ("board,item,count\nA,a,4\nA Total,1,4\nB,b,2\nB,c,1\nB Total,2,3\nGrand Total,3,7\n", "A/a B/b B/c"),
        ("board,item,title\nA,a,x\nA,b,y\nTotal,2,\n", "A/a A/b"),
        ("title,item,count\nHose,a,40\nPump,b,2\nTotal,2,42\n", "D/a D/b"),
        ("item,u,v,w,x,y\na,,,,,\nTotal,\"$1,200.00\",100%,27:30:00,($5), $ - \n", "D/a"),
        ("item;u;v;w\na;;;\nSumme;1\u{a0}200,50\u{a0}€;CHF 1'200;12 ha\n", "D/a"),
    ];
    assert_imports(&cases, "a row of totals is ignored");
}

/// Asserts that `content` is refused with `expected_fragments`, and that nothing is imported.
#[track_caller]
fn assert_refused(content: &str, expected_fragments: &[&str]) {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let error = device.run_failing(&["import", device.write_file("file.csv", content), "--board", "D"]);
    assert_contains(&error, expected_fragments);
    assert_eq!(device.run_json(&["status"])["active_board_count"], 0);
}

#[test]
fn ambiguous_totals_need_an_option() {
    let cases = [
        ("board,item,count\nA,a,40\nB,a,2\nTotal,a,42\n", 4, "A/a B/a Total/a", "A/a B/a"),
        ("item,title,cost\na,Dozer,$5\nTotal,Crew 7,$5\n", 3, "D/Total D/a", "D/a"),
        ("item,cost\na,$5\ntotal-station,$9\n", 3, "D/a D/total-station", "D/a"),
        ("item,loss,acres\n0,None,1\n1,None,1\n2,Total,5\n", 4, "D/0 D/1 D/2", "D/0 D/1"),
        ("item,title,count\n1,Hose,40\n2,Pump,2\n3,Total,42\n", 4, "D/1 D/2 D/3", "D/1 D/2"),
        ("board,item\nA,1\nTotal,1\nTotal,2\n", 3, "A/1 Total/1 Total/2", "A/1"),
        (
            "crew,item,acres\nT,a,1\nT Total,1,1\nU,b,2\nU,c,3\nTotal U,2,5\n",
            3,
            "D/1 D/2 D/a D/b D/c",
            "D/a D/b D/c",
        ),
    ];
    for (content, line, kept_ids, remaining_ids) in cases {
        assert_refused(content, &[&format!("line {line}:"), "--totals skip", "--totals keep"]);
        assert_eq!(import_ids(content, &["--totals", "keep"]).0, kept_ids);
        assert_eq!(import_ids(content, &["--totals", "skip"]).0, remaining_ids);
    }
}

#[test]
fn a_row_of_tags_is_ignored_only_below_the_header() {
    let cases = [
        ("item,title,status\n#activity +code,,#status\na,x,y\n#b,#c,\n", "D/#b D/a"),
        ("item,status\n,#status\na,open\n", "D/a"),
    ];
    assert_imports(&cases, "a row of column tags is ignored");
    assert_imports(
        &[("item,title\n'#a,#b\n", "D/#a"), ("item\n#a\n", "D/#a"), ("item,x\n#1,#2\n", "D/#1")],
        "[]",
    );
}

#[test]
fn a_row_of_tags_that_can_be_an_item_needs_an_option() {
    for (content, line, kept_ids) in [
        ("item,channel\n#A12,#ops\nb,x\n", 2, "D/#A12 D/b"),
        ("item,channel\n#A12+b,\nb,x\n", 2, "D/#A12+b D/b"),
        ("item,channel\nb,x\nitem,channel\n#event,#ops+night\n", 4, "D/#event D/b"),
    ] {
        assert_refused(content, &[&format!("line {line}:"), "--tags skip", "--tags keep"]);
        assert_eq!(import_ids(content, &["--tags", "keep"]).0, kept_ids);
        assert_eq!(import_ids(content, &["--tags", "skip"]).0, "D/b");
    }
}

#[test]
fn a_preamble_is_ignored_with_a_warning() {
    let cases = [
        ("Sorted by,Item\nItem,Title\na,x\n", "D/a"),
        ("Report,Stock,\nKey:,Item,\nYear,2027,\n,,\nItem,Title,Count\na,x,1\n", "D/a"),
        ("Grouped by,Item\nSorted by,Item\nTitle;Item\nx;a\n", "D/a"),
        ("Sortiert nach;Item\n\nItem;Count\na;1\n", "D/a"),
        ("sep=;\nb;2\nitem;count\na;1\n", "D/a"),
    ];
    assert_imports(&cases, "lines above the header are ignored");
}

#[test]
fn an_ambiguous_header_needs_an_option() {
    let cases = [
        ("title,item\nItem,a\nHose,b\n", "2", "D/a D/b", "D/Hose"),
        ("Item,(All)\nCrew,(All)\n,\nTitle,Item\nHose,h1\n", "4", "D/Crew D/Hose D/Title", "D/h1"),
        ("Sorted by,Item,Up\nItem,2026,2027\nhose,30,40\n", "2", "D/2026 D/30", "D/hose"),
    ];
    for (content, line, first_ids, later_ids) in cases {
        assert_refused(content, &["--header-line 1", &format!("--header-line {line}")]);
        assert_eq!(import_ids(content, &["--header-line", "1"]).0, first_ids);
        assert_eq!(import_ids(content, &["--header-line", line]).0, later_ids);
    }
    assert_refused("title,item\nHose,a\n\nitem,title,count\nb,Pump,2\n", &["line 1", "line 4"]);
    assert_imports(&[("title,item\nKit,a\nItem,b\nKit,c\n", "D/a D/b D/c")], "If the header is line 3");
}

#[test]
fn unambiguous_files_give_no_warning() {
    let cases = [
        ("\u{feff}\u{feff}board,item\nA,a\n\u{feff}\u{feff}board,item\nA,b\n", "A/a A/b"),
        ("sep=,\n\u{feff}\"board\",item\nA,a\n", "A/a"),
        ("sep=;\n;\ntitle;item\nx;a\ntitle;item\ny;b\n", "D/a D/b"),
        ("item,type\na,Item\n", "D/a"),
        ("title,item\nItem,Board\n", "D/Board"),
        ("name,item,type,unit\nHose,a,Item,Count\n", "D/a"),
        ("item,x,y:number\n'1E+17,'1e+17,1e+17\n", "D/1E+17"),
    ];
    assert_imports(&cases, "[]");
}

#[test]
fn every_notation_of_a_rounded_id_is_reported() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    for cell in ["1E+17", "1.23457e+17"] {
        let file = device.write_file("file.csv", format!("board,item\nA,{cell}\n"));
        assert_contains(&device.run_failing(&["import", file]), &[cell, "rounded"]);
        assert_contains(&import_column(&device, &[cell], &[]).1, &[cell, "rounded"]);
        assert_contains(&import_column(&device, &[cell, "0412"], &[]).1, &[cell, "rounded"]);
    }
}

#[test]
fn a_board_id_overrides_another_name_with_a_warning() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.run(&["board", "create", "North"]);
    let export = device.run(&["export"]);
    device.run(&["board", "create", "South"]);
    for (name, has_warning) in [("NORTH", false), ("South", true), ("West", true)] {
        let content = format!("{}{name}-1\n", export.trim_end().replace("North", name));
        let output = device.run(&["import", device.write_file("file.csv", content)]);
        assert_eq!(output.contains("board_id selects the board \"North\""), has_warning, "{output}");
    }
}

#[test]
fn ids_that_a_suffix_takes_above_the_limit_are_imported_once() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let prefix = "é".repeat(127);
    let rows = ["aa", "aa~0123abcd", "ab", "ab~0123abcd"].map(|end| format!("A,{prefix}{end},{end}\n"));
    let file = device.write_file("file.csv", format!("board,item,title\n{}", rows.concat()));
    assert_contains(&device.run(&["import", file]), &["Imported 4 items", "a hash replaces its end"]);
    let summary = device.run_json(&["import", file]);
    assert_eq!((&summary["existing_item_count"], &summary["warnings"]), (&json!(4), &json!([])));
}

#[test]
fn huge_input_gives_a_short_error() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let huge = "x".repeat(1 << 20);
    let files = [
        ("file.csv", format!("board,item,count\nA,a,{huge}\n"), "whole number"),
        ("file.csv", format!("board,item\nA,\"{huge}\n"), "not closed"),
        ("file.csv", format!("board,item\nA,a,{huge}\n"), "no name"),
        ("file.csv", format!("board,item,note\nA,,{huge}\n"), "no item id"),
        ("file.csv", format!("board,item,{huge},{huge}\n"), "columns 3 and 4"),
        ("file.csv", format!("board,board_id,item\nA,{huge},a\n"), "board_id"),
        ("file.csv", ",".repeat(1 << 20), "exceeds the limit 131072"),
        ("file.csv", format!("board,item\nA,a{}", ",".repeat(1 << 20)), "exceeds the limit 131072"),
        ("file.jsonl", format!(r#"{{"board":"A","item":"a","fields":"{huge}"}}"#), "line 1"),
    ];
    for (name, content, expected) in files {
        let error = device.run_failing(&["import", device.write_file(name, content)]);
        assert!(error.len() < 2000, "{expected}: the error has {} bytes", error.len());
        assert_contains(&error, &[expected]);
    }
}

#[test]
fn jsonl_accepts_nulls_and_whole_float_counts() {
    let content =
        r#"{"board":"A","item":"a","fields":{"x":null,"y":1.0},"counters":{"count":40.0,"z":null}}"#;
    let expected = json!({ "board": "A", "item": "a", "fields": { "y": 1.0 }, "counters": { "count": 40 } });
    assert_eq!(import_rows(content, &["--format", "jsonl"]), [expected]);
}

#[test]
fn a_json_number_that_would_be_rounded_is_refused() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.run(&["board", "create", "A"]);
    let members = r#""board":"A","item":"a","fields":{"serial":98765432109876543210}"#;
    for (command, content) in
        [("import", format!("{{{members}}}")), ("commit", format!(r#"[{{"op":"create",{members}}}]"#))]
    {
        let error = device.run_failing(&[command, device.write_file("file.jsonl", content)]);
        assert_contains(&error, &["serial", "98765432109876543210"]);
    }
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
        (append_row("Board,Item,crew,,,,,,"), &["line 10", "header with other columns"]),
        (append_row("board,item,crew,,,,,,"), &["line 10", "header with other columns"]),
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
fn repeated_import_skips_a_task_that_moved_to_a_board_of_another_device() {
    let fleet = Fleet::new();
    let [dispatcher, crew] = ["dispatcher", "crew"].map(|name| fleet.start_tablet(name));
    dispatcher.import_sample();
    crew.join_boards(&dispatcher, &["Division A tasks"]);
    crew.run(&["board", "create", "Crew"]);
    crew.run(&["move", "t-101", "--to", "Crew", "--set", "status=done"]);
    crew.sync_with(&dispatcher);
    let rows = crew.export_rows();
    for options in [&[][..], &["--allow-repeated-ids"]] {
        let output = dispatcher.run(&[&["import", "sample.csv"], options].concat());
        assert_contains(&output, &["Imported 0 items", "line 2, \"t-101\"", "has moved"]);
    }
    crew.sync_with(&dispatcher);
    assert_eq!(crew.export_rows(), rows);
}

#[test]
fn another_spelling_of_an_existing_id_creates_no_second_item() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    device.run(&["item", "create", "Pen\u{303}a", "--board", "Division B tasks"]);
    let rows = device.export_rows();
    let content = "board,item,count\nCamp supplies,HOSE,1\nDivision A tasks,Peña,\nDivision A tasks,T-101,\n";
    let file = device.write_file("file.csv", content);
    assert_contains(
        &device.run(&["import", file]),
        &["Imported 0 items", "\"HOSE\", and 2 more", "letter case"],
    );
    assert_eq!(device.export_rows(), rows);
    assert_contains(&device.run(&["import", file, "--allow-repeated-ids"]), &["Imported 3 items"]);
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
fn spellings_of_a_board_name_mean_one_board() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let decomposed = "Can\u{303}o\u{301}n";
    device.run(&["board", "create", decomposed]);
    assert_contains(&device.run_failing(&["board", "create", "CAÑÓN"]), &["exists"]);
    let content = format!("board,item\n{decomposed},t-1\ncañón,t-2\nStraße,t-3\nSTRASSE,t-4\nCanon,t-5\n");
    let output = device.run(&["import", device.write_file("file.csv", content)]);
    assert_contains(&output, &["5 items on 3 boards (2 new)", "line 6, \"Canon\"", "accents"]);
    let boards: Vec<_> = device.export_rows().into_iter().map(|row| row["board"].clone()).collect();
    assert_eq!(boards, ["Canon", decomposed, decomposed, "Straße", "Straße"]);
    assert_contains(&device.run(&["board", "show", " cañón"]), &["t-1", "t-2"]);
    assert_eq!(device.run_json(&["board", "list", "canon "])["boards"].as_array().unwrap().len(), 2);
}

#[test]
fn tasks_with_one_id_on_two_boards_are_both_imported_once() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    device.import_sample();
    let file = device.write_file("file.csv", format!("{SAMPLE}Other,t-101,,,,,,,\n"));
    assert_contains(&device.run(&["import", file]), &["Imported 1 item", "line 10, \"t-101\"", "two tasks"]);
    assert_contains(&device.run(&["import", file]), &["Imported 0 items"]);
}

#[test]
fn an_ambiguous_number_is_never_silently_decided_by_a_cell_that_may_be_no_number() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let build_arguments =
        |content| ["import", device.write_file("file.csv", content), "--board", "A", "--dry-run"];
    for content in [
        "item,shelves,litres\na,\"3,4\",1.234\n",
        "item;version;count\na;2.5;1.000\n",
        "item;shelves;count\na;3,4;2,000\n",
        "item\tshelves\tlitres\na\t3,4\t2,125\n",
        "item,count\na,2.000\n",
    ] {
        assert_contains(&device.run_failing(&build_arguments(content)), &["line 2", "--decimal-mark"]);
    }
    for content in ["item;shelves;channel\na;3,4;154.281\n", "item,shelves\na,\"3,4\"\n"] {
        assert_contains(&device.run(&build_arguments(content)), &["warning: line 2", "--decimal-mark"]);
    }
}

#[test]
fn boards_of_one_name_from_another_fleet_are_matched_by_their_items() {
    let fleet = Fleet::new();
    let device = fleet.start_tablet("tablet");
    let format_row =
        |index: u64| format!("Cache,{:016x},hose,{index}\nCache,{0:016x},lot-{index},1\n", (9 << 40) + index);
    for indexes in [&[1, 2, 3][..], &[4, 3, 1, 2]] {
        let rows: String = indexes.iter().copied().map(format_row).collect();
        let file = device.write_file("file.csv", format!("board,board_id,item,count\n{rows}"));
        assert_eq!(device.run_json(&["import", file])["warnings"], json!([]));
        assert_eq!(device.export_rows().len(), 2 * indexes.len());
    }
}
