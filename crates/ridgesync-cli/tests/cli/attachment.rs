//! `ridgesync attachment`.

use std::fs;

use crate::support::{Fleet, assert_contains};

#[test]
fn a_file_is_attached_to_an_item_and_fetched_on_another_device() {
    let fleet = Fleet::new();
    let (archive, crew) = (fleet.start_device("hq", &["--archive"]), fleet.start_tablet("crew"));
    archive.run(&["board", "create", "Tasks"]);
    archive.run(&["item", "create", "line", "--board", "Tasks"]);
    let content = "contour ".repeat(40_000);
    let map = archive.write_file("map.pdf", &content);
    archive.run_failing(&["attachment", "add", map, "--item", "mistyped", "--board", "Tasks"]);
    assert_eq!(archive.run_json(&["status"])["attachments"]["used_bytes"], 0);
    archive.run(&["attachment", "add", map, "--item", "line", "--field", "map.pdf"]);
    crew.join_boards(&archive, &["Tasks"]);

    let reference = crew.run_json(&["item", "show", "line"])["fields"]["map.pdf"].to_string();
    assert_contains(&crew.run_failing(&["attachment", "get", &reference, "copy.pdf"]), &["is requested"]);
    assert_contains(&crew.run(&["status"]), &["1 requested"]);
    crew.sync_with(&archive);
    assert_contains(&crew.run(&["attachment", "get", &reference, "copy.pdf"]), &["320.0 kB"]);
    let directory = crew.create_command(&[]).get_current_dir().unwrap().to_owned();
    assert_eq!(fs::read_to_string(directory.join("copy.pdf")).unwrap(), content);
    assert_contains(&crew.run_failing(&["attachment", "get", &reference, map]), &["exists"]);
    assert_contains(&crew.run(&["attachment", "status", &reference]), &["on an archive"]);
}

#[test]
fn a_reference_and_text_like_one_survive_an_export_and_an_import() {
    let fleet = Fleet::new();
    let source = fleet.start_tablet("source");
    let reference = source.run(&["attachment", "add", source.write_file("photo", "pixels")]);
    let fields = [format!("photo={}", reference.trim()), format!("note={:?}", reference.trim())];
    source.run(&["board", "create", "Tasks"]);
    source.run(&["item", "create", "line", "--board", "Tasks", &fields[0], &fields[1]]);
    let expected = source.run_json(&["item", "show", "line"])["fields"].take();
    assert!(expected["photo"].is_object() && expected["note"].is_string(), "{expected}");
    for name in ["csv", "jsonl"] {
        let (target, path) = (fleet.start_tablet(name), format!("boards.{name}"));
        source.run(&["export", "--output", &path]);
        target.run(&["import", &path]);
        assert_eq!(target.run_json(&["item", "show", "line"])["fields"], expected, "{name}");
    }
}
