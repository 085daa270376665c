//! What SIGINT and SIGTERM do: abort the run, or remove its temporary directory and end the process.

use std::fs;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use super::failures::Failures;

/// A node that is still running can create a file while its directory is being removed.
const REMOVAL_ATTEMPT_COUNT: usize = 10;
const INTERRUPTED_EXIT_CODE: i32 = 130;

/// Creates a directory that is removed on drop. From now on SIGINT and SIGTERM remove it and end the process.
pub(crate) fn create_temporary_directory() -> Result<TempDir> {
    let directory = TempDir::with_prefix("ridgesync-").context("cannot create a temporary directory")?;
    let path = directory.path().to_owned();
    let _context = super::proxy::RUNTIME.enter();
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::spawn(async move {
        loop {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
            let Some(failures) = replace_interrupted_run(None) else { break };
            failures.abort();
        }
        let _ = (0..REMOVAL_ATTEMPT_COUNT).find(|_| fs::remove_dir_all(&path).is_ok());
        std::process::exit(INTERRUPTED_EXIT_CODE);
    });
    Ok(directory)
}

/// Makes the next SIGINT or SIGTERM abort the run of `failures`, which then writes its history, instead of
/// ending the process. Returns the previous run.
pub(super) fn replace_interrupted_run(failures: Option<Arc<Failures>>) -> Option<Arc<Failures>> {
    static RUN: Mutex<Option<Arc<Failures>>> = Mutex::new(None);
    std::mem::replace(&mut RUN.lock(), failures)
}
