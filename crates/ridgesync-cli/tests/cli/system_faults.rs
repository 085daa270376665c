//! A node under failing system calls and resource limits. `faults.c` lists the faults.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use ridgesync::core::BoardId;
use ridgesync::core::items::Operation;
use ridgesync::history::ItemHistoryQuery;
use ridgesync::http::client::{Client, ClientError};
use ridgesync_fleet::run::NodeCommand;

use crate::support::{Device, Fleet, expect_success};

/// A tablet that has joined a board, so that a rebuild of its store would leave that board `joining`.
struct FaultyTablet {
    device: Device,
    command: NodeCommand,
    board: BoardId,
    _fleet: Fleet,
}

impl FaultyTablet {
    /// `shell_command` runs in the node's process before it starts.
    fn start(shell_command: &str) -> Self {
        let fleet = Fleet::new();
        let (holder, mut device) = (fleet.start_tablet("holder"), fleet.start_tablet("tablet"));
        let client = Client::from_data_directory(&holder.data_directory).unwrap();
        let (board, counters) =
            (client.create_board("cache").unwrap(), BTreeMap::from([("count".into(), 40)]));
        let create = Operation::Create { board, item: "hose".into(), fields: BTreeMap::new(), counters };
        client.commit(&[create], None).unwrap();
        device.join_boards(&holder, &[&board.to_string()]);
        device.process.stop().unwrap();

        let [library, script] =
            ["faults.so", "start.sh"].map(|name| device.data_directory.with_file_name(name));
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/faults.c");
        expect_success(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
        let environment = format!("LD_PRELOAD={library:?} FAULT_DIRECTORY={:?}", device.data_directory);
        let text = format!(
            "#!/bin/bash\n{shell_command}\n{environment} exec {:?} \"$@\"\n",
            env!("CARGO_BIN_EXE_ridgesync")
        );
        // A child writes the script, since a descriptor that another test's fork inherits would block its execution.
        expect_success(Command::new("bash").args(["-c", r#"printf %s "$1" > "$0""#]).arg(&script).arg(text));
        fs::set_permissions(&script, fs::Permissions::from_mode(0o700)).unwrap();
        let command = NodeCommand::new(&script, &device.data_directory);
        device.process = command.start().unwrap();
        Self { device, command, board, _fleet: fleet }
    }

    fn set_fault(&self, name: &str, failure_count: usize) {
        fs::write(self.device.data_directory.join(name), vec![0; failure_count]).unwrap();
    }

    fn count_remaining_failures(&self, name: &str) -> u64 {
        fs::metadata(self.device.data_directory.join(name)).unwrap().len()
    }

    fn connect_client(&self) -> Client {
        Client::from_data_directory(&self.device.data_directory).unwrap()
    }

    /// Takes 1 from the count, and writes a note of `note_length` bytes.
    fn commit_draw(&self, note_length: usize, request_id: Option<&str>) -> Result<(), ClientError> {
        let (board, note) = (self.board, Some("n".repeat(note_length).into()));
        let operations = [
            Operation::Add { board, item: "hose".into(), counter: "count".into(), delta: -1 },
            Operation::Set { board, item: "hose".into(), fields: BTreeMap::from([("note".into(), note)]) },
        ];
        self.connect_client().commit(&operations, request_id).map(drop)
    }

    fn read_count(&self) -> i64 {
        self.device.run_json(&["item", "show", "hose"])["counters"]["count"].as_i64().unwrap()
    }

    fn kill_and_restart(mut self) -> Self {
        self.device.process.kill();
        self.device.process = self.command.start().unwrap();
        self
    }

    /// Commits until `condition` holds. The timeout only keeps a failing test from hanging.
    fn commit_until(&self, note_length: usize, condition: impl Fn(ridgesync::DiskUsage) -> bool) -> i64 {
        let (deadline, mut commit_count) = (Instant::now() + Duration::from_secs(120), 0);
        while !condition(self.connect_client().get_status().unwrap().disk) {
            assert!(Instant::now() < deadline, "the condition is false after {commit_count} commits");
            self.commit_draw(note_length, None).unwrap();
            commit_count += 1;
        }
        commit_count
    }
}

#[test]
fn failed_reads_at_the_start_keep_the_boards() {
    let mut tablet = FaultyTablet::start("");
    tablet.device.process.stop().unwrap();
    fs::write(tablet.device.data_directory.join("read"), [0; 1000]).unwrap();
    assert!(tablet.command.start().is_err());
    fs::write(tablet.device.data_directory.join("read"), [0]).unwrap();
    tablet.device.process = tablet.command.start().unwrap();
    assert_eq!((tablet.count_remaining_failures("read"), tablet.read_count()), (0, 40));
}

#[test]
fn failed_reads_of_a_running_node_keep_the_boards() {
    let tablet = FaultyTablet::start("");
    // No cache has the pages of so long an entry.
    tablet.commit_draw(200_000, None).unwrap();
    let query = ItemHistoryQuery { id: "hose".into(), ..ItemHistoryQuery::default() };
    let read_history = || tablet.connect_client().read_item_history(tablet.board, &query);
    tablet.set_fault("read", 1000);
    assert_eq!(read_history().unwrap_err().code(), Some("storage_failed"));
    tablet.set_fault("read", 1);
    read_history().unwrap();
    assert_eq!(tablet.connect_client().get_status().unwrap().totals.damage_count, 0);
    assert_eq!(tablet.count_remaining_failures("read"), 0);
    tablet.commit_draw(0, None).unwrap();
    assert_eq!(tablet.kill_and_restart().read_count(), 38);
}

#[test]
fn a_commit_whose_sync_fails_has_no_effect_after_a_restart() {
    let mut tablet = FaultyTablet::start("");
    for (expected_count, note_length) in [(39, 0), (38, 200_000)] {
        tablet.commit_draw(0, None).unwrap();
        tablet.set_fault("sync-log", 1);
        assert_eq!(tablet.commit_draw(note_length, None).unwrap_err().code(), Some("storage_failed"));
        tablet = tablet.kill_and_restart();
        assert_eq!(tablet.read_count(), expected_count);
    }
}

#[test]
fn a_commit_that_cannot_be_revoked_says_so_and_counts_once_when_repeated() {
    let tablet = FaultyTablet::start("");
    tablet.commit_draw(0, None).unwrap();
    tablet.set_fault("sync-log", 1000);
    assert_eq!(tablet.commit_draw(0, Some("draw")).unwrap_err().code(), Some("outcome_unknown"));
    tablet.set_fault("sync-log", 0);
    let tablet = tablet.kill_and_restart();
    tablet.commit_draw(0, Some("draw")).unwrap();
    assert_eq!(tablet.read_count(), 38);
}

#[test]
fn failing_checkpoints_are_reported_until_one_succeeds() {
    let tablet = FaultyTablet::start("");
    tablet.set_fault("sync-database", 1000);
    let mut commit_count = tablet.commit_until(100_000, |disk| disk.checkpoint_error.is_some());
    tablet.set_fault("sync-database", 0);
    commit_count += tablet.commit_until(0, |disk| disk.checkpoint_error.is_none());
    assert_eq!(tablet.kill_and_restart().read_count(), 40 - commit_count);
}

#[test]
fn a_quota_releases_the_reserve() {
    let tablet = FaultyTablet::start("");
    tablet.set_fault("quota", 1);
    (0..20).for_each(|_| tablet.commit_draw(10_000, None).unwrap());
    assert_eq!(tablet.read_count(), 20);
}

#[test]
fn a_file_size_limit_is_a_full_disk() {
    let tablet = FaultyTablet::start("ulimit -f 8192");
    let (commit_count, error) =
        (0..1000).find_map(|index| Some((index, tablet.commit_draw(100_000, None).err()?))).unwrap();
    assert_eq!(error.code(), Some("storage_full"));
    assert!(tablet.connect_client().get_status().unwrap().disk.is_full);
    assert_eq!(tablet.kill_and_restart().read_count(), 40 - commit_count);
}

#[test]
fn idle_peer_connections_leave_descriptors_for_commits() {
    let tablet = FaultyTablet::start("ulimit -n 128");
    let address = tablet.device.process.listen_address();
    let mut connections = Vec::new();
    for _ in 0..8 {
        connections.extend((0..50).map(|_| TcpStream::connect(address).unwrap()));
        tablet.commit_draw(0, None).unwrap();
    }
    assert_eq!(tablet.read_count(), 32);
}
