//! Directories for the data of child nodes.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

/// The layout of the work directory. Devices go by index, because their names are arbitrary text.
pub(super) struct Directories(pub PathBuf);

impl Directories {
    pub fn get_authority_directory(&self) -> PathBuf {
        self.0.join("fleet")
    }

    pub fn get_data_directory(&self, device: usize) -> PathBuf {
        self.0.join(format!("device-{device}"))
    }

    pub fn get_backup_directory(&self, device: usize) -> PathBuf {
        self.0.join(format!("backup-{device}"))
    }
}

/// Removes `directory` with its contents, if it exists.
pub(super) fn remove_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() { fs::remove_dir_all(directory) } else { Ok(()) }
}

/// Replaces `destination` by a copy of `source`, with its permissions.
pub(crate) fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    remove_directory(destination)?;
    fs::create_dir_all(destination)?;
    fs::set_permissions(destination, fs::metadata(source)?.permissions())?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
