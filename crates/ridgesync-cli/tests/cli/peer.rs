//! `ridgesync peer`.

use std::net::TcpListener;

use ridgesync_fleet::run::NodeCommand;
use serde_json::json;

use crate::support::{EXECUTABLE, Fleet, assert_contains};

#[test]
fn only_saved_changes_of_the_peers_survive_a_kill() {
    let fleet = Fleet::new();
    let mut tablet = fleet.start_tablet("tablet");
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [saved, unsaved] = listeners.each_ref().map(|listener| listener.local_addr().unwrap().to_string());
    assert_contains(&tablet.run(&["peer", "list"]), &["No live or saved peers."]);
    assert_contains(&tablet.run_failing(&["peer", "add", "no port", "--save"]), &["HOST:PORT"]);
    assert_contains(
        &tablet.run(&["peer", "add", &saved, "--save", "--metered"]),
        &["now and after a restart", "metered"],
    );
    assert_contains(&tablet.run(&["peer", "add", &unsaved]), &["now, not saved"]);
    assert_contains(&tablet.run(&["peer", "remove", &saved]), &["  after a restart"]);
    assert_contains(&tablet.run(&["peer", "redial"]), &["Ended 0 sessions"]);

    drop(tablet.process);
    tablet.process = NodeCommand::new(EXECUTABLE, &tablet.data_directory).start().unwrap();
    let expected = json!([{"address": saved, "relay": true, "metered": true, "courier": false}]);
    assert_eq!(tablet.run_json(&["peer", "list"]), json!({"peers": expected, "saved": expected}));
    assert_eq!(tablet.run_json(&["peer", "remove", &saved, "--save"]), json!({"peers": []}));

    drop(tablet.process);
    for name in ["saved-peers", "saved-peers.copy"] {
        std::fs::write(tablet.data_directory.join(name), "{").unwrap();
    }
    tablet.process = NodeCommand::new(EXECUTABLE, &tablet.data_directory).start().unwrap();
    assert_contains(&tablet.run(&["status"]), &["The saved peers are not dialed", "saved-peers"]);
}
