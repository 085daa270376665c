//! `ridgesync bundle`.

use std::fs;

use crate::support::{Fleet, assert_contains};

#[test]
fn a_driver_carries_a_file_to_the_archive_and_its_reply_back() {
    let fleet = Fleet::new();
    let (archive, crew, medic) =
        (fleet.start_device("hq", &["--archive"]), fleet.start_tablet("crew"), fleet.start_tablet("medic"));
    ["Tasks", "Supplies"].into_iter().for_each(|name| _ = archive.run(&["board", "create", name]));
    medic.join_boards(&archive, &["Tasks", "Supplies"]);
    // A file may lack a board that only its creator has written on.
    medic.run(&["item", "create", "hose", "--board", "Supplies", "title=Hose"]);
    medic.sync_with(&archive);
    crew.join_boards(&archive, &["Tasks", "Supplies"]);
    medic.run(&["item", "create", "line", "--board", "Tasks", "title=Cut line"]);
    medic.sync_with(&archive);
    crew.run(&["item", "create", "pump", "--board", "Supplies", "title=Pump"]);

    assert_contains(&archive.run(&["bundle", "export", "part", "--board", "tasks"]), &["1 board"]);
    assert_contains(
        &crew.run_failing(&["bundle", "import", "part"]),
        &["lacks these boards", "\"Supplies\""],
    );

    let passphrase = ["--passphrase-file", crew.write_file("passphrase", "correct horse\r\n")];
    assert_contains(&crew.run(&[&["bundle", "export", "out"], &passphrase[..]].concat()), &["1 transaction"]);
    assert_contains(&archive.run_failing(&["bundle", "import", "out"]), &["encrypted", "--passphrase-file"]);
    let output = archive.run(&[&["bundle", "import", "out", "--reply", "back"], &passphrase[..]].concat());
    assert_contains(&output, &["from crew", "1 new transaction", "Wrote back", "2 boards"]);
    let import = [&["bundle", "import", "back"], &passphrase[..]].concat();
    assert_contains(&crew.run(&import), &["1 updated board"]);
    assert_eq!(crew.export_rows(), archive.export_rows());
    assert_contains(&crew.run(&import), &["nothing new"]);

    let directory = crew.create_command(&[]).get_current_dir().unwrap().to_owned();
    let truncated = crew.write_file("truncated", &fs::read(directory.join("part")).unwrap()[..100]);
    assert_contains(&crew.run_failing(&["bundle", "import", truncated]), &["truncated after 100 bytes"]);
    assert_contains(&crew.run_failing(&["bundle", "import", "."]), &["not a file"]);
}
