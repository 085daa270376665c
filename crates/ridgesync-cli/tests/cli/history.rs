//! `ridgesync history`.

use crate::support::{Fleet, assert_contains};

#[test]
fn an_archive_lists_who_drew_a_supply_and_what_a_tablet_changed() {
    let fleet = Fleet::new();
    let (archive, tablet) =
        (fleet.start_device("headquarters", &["--archive"]), fleet.start_tablet("engine-12"));
    archive.run(&["board", "create", "Cache"]);
    archive.run(&["item", "create", "hose", "--board", "Cache", "--count", "40"]);
    tablet.join_boards(&archive, &["Cache"]);
    tablet.run(&["item", "add", "hose", "-3"]);
    tablet.run(&["item", "delete", "hose"]);
    tablet.sync_with(&archive);

    let text = archive.run(&["history", "item", "hose", "--board", "Cache"]);
    assert_contains(&text, &["headquarters", "create count=40", "engine-12", "add -3 to count", "delete"]);
    assert_contains(
        &archive.run(&["history", "item", "hose", "--board", "Cache", "--limit", "1"]),
        &["--before"],
    );
    let changes = archive.run_json(&["history", "device", "engine-12", "--since", "1h"])["changes"].clone();
    assert_eq!((changes.as_array().unwrap().len(), &changes[0]["ops"][0]["delta"]), (2, &(-3).into()));
    assert_contains(
        &tablet.run(&["history", "device", "engine-12"]),
        &["add -3 to count", "an archive keeps all"],
    );
}
