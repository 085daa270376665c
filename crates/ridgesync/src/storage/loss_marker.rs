//! The file that tells an archive's next rebuild which named boards without entries may have had some.
//!
//! It is empty while the log lacks entries, which can be on any board. Otherwise it lists the boards that an earlier rebuild
//! has omitted and no peer has named since. Without such boards it does not exist.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::store::StoreError;
use ridgesync_core::varint::Reader;
use ridgesync_core::{BoardSet, Replica};

use super::mirroring::MirrorContents;
use crate::DiskStore;
use crate::files::{open_private_file, sync_parent_directory};
use crate::storage::store::{
    STORE_DIRECTORY_NAME, is_space_error, read_checksummed, read_mirror, write_checksummed,
};

const FILE_NAME: &str = "lost-entries";

/// Keeps the file equal to the state of a running replica.
pub(super) struct LossMarker {
    /// The mirror's boards that the replica does not list. `None` if the mirror is unreadable.
    omitted_boards: Option<BoardSet>,
    /// Whether the file is durably empty.
    is_set: bool,
    /// Whether the file differs from `omitted_boards`.
    is_outdated: bool,
}

/// The boards that a rebuild from `store_directory` must not restore as empty. `None` stands for all boards.
pub(super) fn read_omitted_boards(store_directory: &Path) -> Option<BoardSet> {
    match fs::read(store_directory.join(FILE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Some(BoardSet::default()),
        content => postcard::from_bytes(read_checksummed(&mut Reader::new(&content.ok()?)).ok()?).ok(),
    }
}

/// Records durably that the log of `store` can lack entries on any board.
pub(super) fn set_loss_marker(store: &DiskStore) -> Result<(), StoreError> {
    let Some(path) = get_marker_path(store) else { return Ok(()) };
    let create_empty_file = || {
        let file = open_private_file(&path)?;
        if file.metadata()?.len() > 0 {
            file.set_len(0).and_then(|()| file.sync_all())?;
        }
        sync_parent_directory(&path)
    };
    create_empty_file().map_err(|error| match is_space_error(&error) {
        true => StoreError::Full,
        false => StoreError::Io(format!("cannot create {}: {error}", path.display())),
    })
}

impl LossMarker {
    /// `replica` must have nothing staged.
    pub(super) fn open(replica: &Replica<DiskStore>) -> Self {
        let store = replica.store();
        let is_outdated = get_marker_path(store).is_some_and(|path| !matches!(path.try_exists(), Ok(false)));
        let omitted_boards = match is_outdated {
            true => read_mirror(&store.directory_lock().path)
                .ok()
                .map(|bytes| MirrorContents::decode(&bytes).state.get_directory().clone()),
            false => Some(BoardSet::default()),
        };
        let mut marker = Self { omitted_boards, is_set: false, is_outdated };
        marker.update_after_flush(replica);
        marker
    }

    /// Sets the marker if the staged state of `replica` lacks entries.
    pub(super) fn update_before_flush(&mut self, replica: &Replica<DiskStore>) -> Result<(), StoreError> {
        if !self.is_set && replica.is_incomplete_archive() {
            self.is_outdated = true;
            set_loss_marker(replica.store())?;
            self.is_set = true;
        }
        Ok(())
    }

    /// Reduces the marker to the omitted boards, unless `replica` lacks entries. That needs no sync, and can fail: an
    /// outdated or torn file only omits more boards.
    pub(super) fn update_after_flush(&mut self, replica: &Replica<DiskStore>) {
        let Some(boards) = &mut self.omitted_boards else { return };
        let unnamed = replica.view().select_unnamed_boards(boards);
        self.is_outdated |= std::mem::replace(boards, unnamed).len() != boards.len();
        if !self.is_outdated || replica.is_incomplete_archive() {
            return;
        }
        (self.is_set, self.is_outdated) = (false, false);
        if let Some(Err(error)) = get_marker_path(replica.store()).map(|path| write_boards(&path, boards)) {
            tracing::warn!(%error, "cannot update {FILE_NAME}");
        }
    }
}

/// A store in memory has no file.
fn get_marker_path(store: &DiskStore) -> Option<PathBuf> {
    (!store.is_in_memory()).then(|| store.directory_lock().path.join(STORE_DIRECTORY_NAME).join(FILE_NAME))
}

fn write_boards(path: &Path, boards: &BoardSet) -> io::Result<()> {
    if boards.is_empty() {
        return fs::remove_file(path);
    }
    let mut content = Vec::new();
    write_checksummed(&mut content, &postcard::to_stdvec(boards).map_err(io::Error::other)?);
    open_private_file(path)?.write_all(&content)
}
