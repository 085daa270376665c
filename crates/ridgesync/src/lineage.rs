//! Tells a restart from a restore, for [`ReplicaConfig::lineage`](ridgesync_core::ReplicaConfig::lineage).
//!
//! Each start creates an empty marker file anew, and writes the value with that marker's inode number and change time to the
//! file `lineage`. A copy of the marker has others, and so has a later marker that a restore leaves in place. A directory that
//! is moved keeps its marker, but gets a change time after its modification time.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use crate::files::open_private_file;

const FILE_NAME: &str = "lineage";
const MARKER_EXTENSION: &str = "marker";

/// The lineage of the last start in `data_directory`, or a new one if its files may have been replaced since. Call it
/// before any file is created there, which would hide a move.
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
    let is_same_marker = read_identity(&path.with_added_extension(MARKER_EXTENSION)).ok()? == identity;
    lineage
        .parse()
        .ok()
        .filter(|_| is_same_marker && is_in_moved_directory(path).is_ok_and(|is_moved| !is_moved))
}

/// Whether the last change of a directory above `path` can be a move, and follows the last write of `path`.
#[cfg(unix)]
fn is_in_moved_directory(path: &Path) -> io::Result<bool> {
    use std::os::unix::fs::MetadataExt;

    let get_modification_time = |metadata: &fs::Metadata| (metadata.mtime(), metadata.mtime_nsec());
    let write_time = get_modification_time(&fs::metadata(path)?);
    Ok(fs::canonicalize(path)?.ancestors().skip(1).flat_map(fs::metadata).any(|directory| {
        (directory.ctime(), directory.ctime_nsec()) > get_modification_time(&directory).max(write_time)
    }))
}

#[cfg(not(unix))]
fn is_in_moved_directory(_: &Path) -> io::Result<bool> {
    Err(io::ErrorKind::Unsupported.into())
}

fn write_lineage(path: &Path, lineage: u64) -> io::Result<()> {
    let marker_path = path.with_added_extension(MARKER_EXTENSION);
    let _ = fs::remove_file(&marker_path);
    let _ = fs::remove_file(path);
    open_private_file(&marker_path)?;
    open_private_file(path)?.write_all(format!("{lineage} {}", read_identity(&marker_path)?).as_bytes())
}

#[cfg(unix)]
fn read_identity(path: &Path) -> io::Result<String> {
    use std::os::unix::fs::MetadataExt;

    let metadata = fs::metadata(path)?;
    Ok(format!("{} {}.{:09}\n", metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
}

#[cfg(not(unix))]
fn read_identity(_: &Path) -> io::Result<String> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_restart_keeps_the_lineage_and_a_restore_ends_it() {
        let [directory, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [path, backup_path] = [&directory, &backup].map(|other| other.path().join(FILE_NAME));
        let first = renew_lineage(directory.path());
        fs::copy(&path, &backup_path).unwrap();
        fs::write(backup_path.with_added_extension(MARKER_EXTENSION), "").unwrap();
        // The change time has the resolution of a timer tick, and the inode number can be used again.
        std::thread::sleep(std::time::Duration::from_millis(20));
        assert_eq!(renew_lineage(directory.path()), first);
        fs::copy(&backup_path, &path).unwrap();
        assert_ne!(renew_lineage(directory.path()), first);
        assert_ne!(renew_lineage(backup.path()), first);
    }

    #[test]
    fn moving_the_directory_or_its_parent_away_and_back_ends_the_lineage() {
        for moved in ["parent", "parent/data"] {
            let root = tempfile::tempdir().unwrap();
            let [directory, path, other_path] =
                ["parent/data", moved, "other"].map(|name| root.path().join(name));
            fs::create_dir_all(&directory).unwrap();
            let first = renew_lineage(&directory);
            // The change time has the resolution of a timer tick.
            std::thread::sleep(std::time::Duration::from_millis(30));
            fs::rename(&path, &other_path).and_then(|()| fs::rename(&other_path, &path)).unwrap();
            let second = renew_lineage(&directory);
            assert_ne!(second, first, "{moved}");
            assert_eq!(renew_lineage(&directory), second, "{moved}");
        }
    }
}
