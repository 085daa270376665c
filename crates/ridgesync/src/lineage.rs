//! Tells a restart from a restore, for [`ReplicaConfig::lineage`](ridgesync_core::ReplicaConfig::lineage).
//!
//! Each start creates the file `lineage` anew, with the value and that file's own inode number and time of creation. A copy of
//! the file has others, and so has a later file that a restore overwrites.

use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use crate::files::open_private_file;

const FILE_NAME: &str = "lineage";

/// The lineage of the last start in `data_directory`, or a new one if its files may have been replaced since.
pub(crate) fn renew_lineage(data_directory: &Path) -> u64 {
    let path = data_directory.join(FILE_NAME);
    let lineage = read_lineage(&path).unwrap_or_else(rand::random);
    // The next start draws a new value if this fails or is lost, so it needs no sync.
    if let Err(error) = write_lineage(&path, lineage) {
        tracing::debug!(%error, path = %path.display(), "cannot write the lineage");
    }
    lineage
}

fn read_lineage(path: &Path) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let (lineage, identity) = text.split_once(' ')?;
    lineage.parse().ok().filter(|_| fs::metadata(path).is_ok_and(|other| format_identity(&other) == identity))
}

fn write_lineage(path: &Path, lineage: u64) -> io::Result<()> {
    // The earlier file still exists, so the new one cannot take its inode number.
    let temporary_path = path.with_added_extension("new");
    let _ = fs::remove_file(&temporary_path);
    let mut file = open_private_file(&temporary_path)?;
    let text = format!("{lineage} {}", format_identity(&file.metadata()?));
    let result = file.write_all(text.as_bytes());
    fs::rename(&temporary_path, path).and(result)
}

fn format_identity(metadata: &Metadata) -> String {
    #[cfg(unix)]
    let inode = std::os::unix::fs::MetadataExt::ino(metadata);
    #[cfg(not(unix))]
    let inode = 0;
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("{inode} {}\n", created.unwrap_or_default().as_nanos())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_keeps_the_lineage_and_a_restore_ends_it() {
        let [directory, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [path, backup_path] = [&directory, &backup].map(|other| other.path().join(FILE_NAME));
        let first = renew_lineage(directory.path());
        fs::copy(&path, &backup_path).unwrap();
        assert_eq!(renew_lineage(directory.path()), first);
        fs::copy(&backup_path, &path).unwrap();
        assert_ne!(renew_lineage(directory.path()), first);
        assert_ne!(renew_lineage(backup.path()), first);
    }
}
