//! A fleet in a temporary directory, and assertions on commands.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use ridgesync_fleet::run::{NodeCommand, NodeProcess};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_ridgesync");
pub const SAMPLE: &str = include_str!("../../../../examples/boards.csv");

pub struct Fleet {
    directory: TempDir,
}

pub struct Device {
    pub process: NodeProcess,
    pub data_directory: PathBuf,
    root: PathBuf,
}

impl Fleet {
    pub fn new() -> Self {
        let fleet = Self { directory: TempDir::new().unwrap() };
        expect_success(&mut fleet.create_command(&["init"]));
        fleet
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        create_command(self.directory.path(), arguments)
    }

    pub fn start_tablet(&self, name: &str) -> Device {
        self.start_device(name, &[])
    }

    pub fn start_device(&self, name: &str, enroll_options: &[&str]) -> Device {
        expect_success(
            self.create_command(&["enroll", "--data-dir", name, "--name", name]).args(enroll_options),
        );
        self.start_enrolled(name)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Starts the node of the data directory `name`.
    pub fn start_enrolled(&self, name: &str) -> Device {
        let root = self.directory.path().to_owned();
        let data_directory = root.join(name);
        Device {
            process: NodeCommand::new(EXECUTABLE, &data_directory).start().unwrap(),
            data_directory,
            root,
        }
    }
}

impl Device {
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(&self.root, arguments);
        command.env("RIDGESYNC_DATA_DIR", &self.data_directory);
        command
    }

    /// Returns standard output followed by standard error.
    pub fn run(&self, arguments: &[&str]) -> String {
        expect_success(&mut self.create_command(arguments))
    }

    pub fn run_json(&self, arguments: &[&str]) -> Value {
        let output = self.run(&[arguments, &["--json"]].concat());
        serde_json::from_str(output.lines().next().unwrap()).unwrap()
    }

    /// Returns standard error.
    pub fn run_failing(&self, arguments: &[&str]) -> String {
        expect_failure(&mut self.create_command(arguments))
    }

    /// Writes a file into the commands' working directory, and returns its name.
    pub fn write_file<'a>(&self, name: &'a str, content: impl AsRef<[u8]>) -> &'a str {
        fs::write(self.root.join(name), content).unwrap();
        name
    }

    pub fn import_sample(&self) {
        self.run(&["import", self.write_file("sample.csv", SAMPLE)]);
    }

    /// Every active board's rows, without the board ids, which differ between fleets.
    pub fn export_rows(&self) -> Vec<Value> {
        let parse_row = |line: &str| {
            let mut row: Value = serde_json::from_str(line).unwrap();
            row.as_object_mut().unwrap().remove("board_id");
            row
        };
        self.run(&["export", "--format", "jsonl"]).lines().map(parse_row).collect()
    }

    pub fn sync_with(&self, peer: &Device) -> String {
        self.run(&["sync", &peer.process.listen_address().to_string()])
    }

    pub fn join_boards(&self, holder: &Device, boards: &[&str]) {
        self.sync_with(holder);
        self.run(&[&["board", "join"], boards].concat());
        self.sync_with(holder);
    }
}

#[track_caller]
pub fn expect_success(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{command:?} failed: {text}");
    text
}

#[track_caller]
pub fn expect_failure(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{command:?}: {output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "expected {part:?} in:\n{text}");
    }
}

pub fn create_command(root: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(EXECUTABLE);
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("RIDGESYNC_")) {
        command.env_remove(name);
    }
    command.args(arguments).current_dir(root).env("RIDGESYNC_FLEET_DIR", "fleet").stdin(Stdio::null());
    command
}
