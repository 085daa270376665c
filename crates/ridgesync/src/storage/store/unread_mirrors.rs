//! Mirrors that a recovery could not read. Bad sectors look like an outage of the file, so each start tries them again.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use super::mirror::{MIRROR_FILE_NAME, read_content, read_mirror_for_recovery};
use crate::files::{replace_file, sync_parent_directory};
use crate::identity::has_bad_sector;

/// The files, oldest first. One that has been merged is empty until the later ones have been too.
pub(crate) struct UnreadMirrors {
    data_directory: PathBuf,
    paths: Vec<PathBuf>,
    merged_paths: Vec<PathBuf>,
}

impl UnreadMirrors {
    pub(crate) fn list(data_directory: &Path) -> Self {
        let paths = (0..).map(|index| get_path(data_directory, index)).take_while(|path| path.exists());
        Self { data_directory: data_directory.into(), paths: paths.collect(), merged_paths: Vec::new() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    /// Whether the mirror has gained records that the store may lack.
    pub(crate) fn has_merged(&self) -> bool {
        !self.merged_paths.is_empty()
    }

    /// Moves the mirror to these files, if most of it keeps failing while other files are readable. Returns whether it has.
    pub(crate) fn add_unreadable_mirror(&mut self) -> bool {
        let (directory, path) = (&self.data_directory, get_path(&self.data_directory, self.paths.len()));
        let mirror_path = directory.join(MIRROR_FILE_NAME);
        let is_moved = has_bad_sector(&mirror_path, directory)
            && read_mirror_for_recovery(directory).is_err()
            && fs::rename(mirror_path, &path).and_then(|()| sync_parent_directory(&path)).is_ok();
        self.paths.extend(is_moved.then_some(path));
        is_moved
    }

    /// Inserts the records of the files that have become readable before those of the mirror.
    pub(crate) fn merge_readable(&mut self) -> io::Result<()> {
        let (paths, mut contents): (Vec<_>, Vec<_>) = (self.paths.iter())
            .filter_map(|path| Some((path.clone(), read_content(path, false).ok()?)))
            .filter(|(_, content)| !content.is_empty())
            .unzip();
        if !paths.is_empty() {
            contents.push(read_mirror_for_recovery(&self.data_directory).map_err(io::Error::other)?);
            replace_file(&self.data_directory.join(MIRROR_FILE_NAME), &contents.concat())?;
        }
        self.merged_paths = paths;
        Ok(())
    }

    /// Must follow a recovery from the mirror.
    pub(crate) fn remove_merged(self) -> io::Result<()> {
        self.merged_paths.iter().try_for_each(|path| fs::write(path, []))?;
        let is_empty = |path: &&PathBuf| fs::metadata(path).is_ok_and(|metadata| metadata.len() == 0);
        self.paths.iter().rev().take_while(is_empty).try_for_each(fs::remove_file)
    }
}

fn get_path(data_directory: &Path, index: usize) -> PathBuf {
    data_directory.join(format!("unread-mirror-{index}"))
}
