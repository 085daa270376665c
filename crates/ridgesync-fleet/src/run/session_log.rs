//! The times and bytes of each session in compressed time, which show what limits a run.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

/// One session, as its dialer saw it.
#[derive(Serialize)]
pub(super) struct SessionRecord<'a> {
    /// The scenario time.
    pub at: f64,
    pub dialer: &'a str,
    pub acceptor: &'a str,
    /// When both devices were ready, in seconds after the run's start.
    pub start_s: f64,
    pub duration_s: f64,
    pub bytes: u64,
}

/// The file of `--session-log`, if that is given.
pub(super) struct SessionLog(Option<File>);

impl SessionLog {
    pub fn create(path: Option<&Path>) -> Result<Self> {
        let create_file = |path: &Path| {
            File::create(path).with_context(|| format!("cannot create --session-log {}", path.display()))
        };
        path.map(create_file).transpose().map(Self)
    }

    /// Appends `record` as a line of JSON, in one write, so that the lines of two threads do not mix.
    pub fn append(&self, record: &SessionRecord) -> Result<()> {
        let Some(mut file) = self.0.as_ref() else { return Ok(()) };
        let line = serde_json::to_string(record)? + "\n";
        file.write_all(line.as_bytes()).context("cannot write --session-log")
    }
}
