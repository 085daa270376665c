//! Proves that a fleet directory has its latest enrollment.
//!
//! Nothing in the directory can: a copy or a rollback of its file system restores all of it. So each enrollment leaves a
//! *token* in memory, which the next one consumes. A token soon expires, since a virtual machine's snapshot can include it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::files::{open_memory_directory, open_private_file};
use crate::system_random::generate_random;

const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

/// The user's tokens, as empty files in a file system in memory. A system without one has no tokens.
pub(super) struct TokenDirectory(PathBuf);

impl TokenDirectory {
    /// Also removes the expired tokens.
    pub fn open(fleet_directory: &Path) -> Option<Self> {
        let path = open_memory_directory("enrollment", fleet_directory)?;
        for entry in fs::read_dir(&path).ok()?.flatten().filter(|entry| !is_recent(&entry.path())) {
            let _ = fs::remove_file(entry.path());
        }
        Some(Self(path))
    }

    pub fn create_token(&self) -> Option<u64> {
        let token = generate_random();
        open_private_file(&self.get_path(token)).ok().map(|_| token)
    }

    /// Returns true at most once for each token, and only within its lifetime.
    pub fn consume_token(&self, token: u64) -> bool {
        is_recent(&self.get_path(token)) && fs::remove_file(self.get_path(token)).is_ok()
    }

    fn get_path(&self, token: u64) -> PathBuf {
        self.0.join(token.to_string())
    }
}

fn is_recent(path: &Path) -> bool {
    let time = fs::metadata(path).and_then(|metadata| metadata.modified());
    time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age < TOKEN_LIFETIME))
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_token_is_valid_once_and_only_within_its_lifetime() {
        let path = tempfile::tempdir().unwrap();
        let directory = TokenDirectory(path.path().into());
        let token = directory.create_token().unwrap();
        assert_eq!([token, token].map(|token| directory.consume_token(token)), [true, false]);
        for time in [SystemTime::now() - TOKEN_LIFETIME, SystemTime::now() + TOKEN_LIFETIME] {
            let token = directory.create_token().unwrap();
            open_private_file(&directory.get_path(token)).unwrap().set_modified(time).unwrap();
            assert!(!directory.consume_token(token));
        }
    }
}
