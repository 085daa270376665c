//! Reads a device's attachments and requests from its data directory.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use ridgesync_core::AttachmentId;

use super::confirmations::Confirmations;
use super::format::{Flags, HEADER_LENGTH, generate_addition_id, is_valid_length, read_header};
use super::index::{Download, Entry, Index, Progress};
use super::inventory::{Custody, Inventory};
use super::store::{DIRECTORY_NAME, PARTIAL_EXTENSION, REQUESTS_FILE_NAME};

/// Reads the header of each file, and removes the temporary ones.
pub(super) fn load_index(data_directory: &Path, is_archive: bool) -> Index {
    let (directory, mut index) = (data_directory.join(DIRECTORY_NAME), Index::new(is_archive));
    let requests = fs::read(directory.join(REQUESTS_FILE_NAME)).unwrap_or_default();
    index.requests = postcard::from_bytes(&requests).unwrap_or_default();
    index.confirmations = Confirmations::load(&directory);
    index.inventory = Inventory::load(data_directory);
    let mut kept = Vec::new();
    for path in fs::read_dir(&directory).into_iter().flatten().flatten().map(|file| file.path()) {
        match load_entry(&path, is_archive) {
            Ok(Some((id, entry))) if index.find_offer(id).is_none() => {
                kept.extend(entry.is_kept(is_archive).then_some(id));
                index.insert_entry(id, entry)
            }
            // A temporary file, or a part that is of no use.
            Ok(_) if path.extension().is_some() => _ = fs::remove_file(&path),
            Ok(_) => {}
            Err(error) => tracing::error!("cannot read {}: {error}", path.display()),
        }
    }
    index.inventory.set_states(&kept, Some(Custody::Kept));
    for id in Vec::from_iter(index.inventory.list_kept()) {
        index.update_missing(id, None);
    }
    if let count @ 1.. = index.missing.len() {
        tracing::error!(count, "attachments are missing or damaged, and must come from peers again");
    }
    index
}

/// The id in the name of a complete or a partial attachment.
pub(super) fn parse_id(path: &Path) -> Option<AttachmentId> {
    let id = hex::decode(path.file_stem()?.as_encoded_bytes()).ok()?.try_into().ok()?;
    path.extension().is_none_or(|extension| extension == PARTIAL_EXTENSION).then_some(AttachmentId(id))
}

/// `None` for a file that is no attachment.
pub(super) fn load_entry(path: &Path, is_archive: bool) -> io::Result<Option<(AttachmentId, Entry)>> {
    let Some(id) = parse_id(path) else { return Ok(None) };
    let (file, is_complete) = (File::open(path)?, path.extension().is_none());
    let metadata = file.metadata()?;
    let stored_length = metadata.len().saturating_sub(HEADER_LENGTH).try_into().unwrap_or(u32::MAX);
    // Without its flags, a complete attachment may be the only copy.
    let addition_id = generate_addition_id(0, None);
    let guess = (
        stored_length,
        Flags { is_own: true, is_used: true, addition_id, is_archived: is_archive, ..Flags::default() },
    );
    let Some((length, flags)) =
        read_header(&file).or((is_complete && is_valid_length(stored_length)).then_some(guess))
    else {
        return Ok(None);
    };
    let progress = Progress { stored_length: stored_length.min(length), ..Progress::default() };
    let download =
        (!is_complete).then(|| Download { progress: Arc::new(progress.into()), ..Download::default() });
    let last_use_s = metadata.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    Ok(Some((id, Entry { length, flags, last_use_s, download })))
}
