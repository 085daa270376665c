//! Copies the attachments of a data directory, and verifies that the copy has each one that the device must have.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use ridgesync_core::{AttachmentId, AttachmentStore};

use super::directory::{load_entry, parse_id};
use super::format::AttachmentFile;
use super::inventory::Inventory;
use super::store::{Attachments, DIRECTORY_NAME};
use super::{AttachmentKey, generations};
use crate::files::replace_file;
use crate::{Error, Result};

/// The names in a data directory that [`copy_attachments`] is responsible for start with this.
pub(crate) const NAME_PREFIX: &str = "attachment";

/// The ids that a backup could not verify. The node may never read those files by itself.
const SUSPECTS_FILE_NAME: &str = "attachment-suspects";

/// The error names this many files.
const MAX_NAMED_COUNT: usize = 10;

/// The attachments in a backup.
#[derive(Default)]
pub(crate) struct CopiedAttachments {
    pub complete_count: u64,
    /// Downloads, and damaged copies that the device need not keep.
    pub incomplete_count: u64,
}

/// `copy_named` copies a relative path from `source` to `target`, unless it is missing.
pub(crate) fn copy_attachments(
    (source, target): (&Path, &Path),
    is_archive: bool,
    copy_named: impl Fn(&Path) -> Result<()>,
) -> Result<CopiedAttachments> {
    let (directory, describe_error) =
        (Path::new(DIRECTORY_NAME), || Error::for_path("copy the attachments to", target));
    let inventory = Inventory::load(source);
    copy_named(generations::FILE_NAME.as_ref())?;
    copy_named(directory)?;
    inventory.copy_unchanged(&Inventory::load(source), target).map_err(describe_error())?;
    let mut required = BTreeSet::from_iter(Inventory::load(target).list_kept());
    let (mut intact, mut incomplete) = (BTreeSet::new(), BTreeSet::new());
    let files = target.join(directory).exists().then(|| fs::read_dir(target.join(directory))).transpose();
    for file in files.map_err(describe_error())?.into_iter().flatten() {
        let path = file.map_err(describe_error())?.path();
        let Some(id) = parse_id(&path) else { continue };
        let (is_intact, is_kept) = verify_file(&path, is_archive).map_err(describe_error())?;
        if is_intact { &mut intact } else { &mut incomplete }.insert(id);
        required.extend((is_kept || path.extension().is_none()).then_some(id));
    }
    let mut lacking = Vec::new();
    for id in &required - &intact {
        // A download that ended during the copy has renamed its file.
        let name = directory.join(AttachmentKey(id).to_string());
        if !target.join(&name).exists() {
            copy_named(&name)?;
        }
        match verify_file(&target.join(name), is_archive) {
            Ok((true, _)) => _ = intact.insert(id),
            _ => lacking.push(id),
        }
    }
    if !lacking.is_empty() {
        let _ = replace_file(
            &source.join(SUSPECTS_FILE_NAME),
            &Vec::from_iter(lacking.iter().flat_map(|id| id.0)),
        );
        return Err(describe_lacking(source, &lacking));
    }
    Ok(CopiedAttachments {
        complete_count: intact.len() as u64,
        incomplete_count: incomplete.difference(&intact).count() as u64,
    })
}

/// Returns whether the file has all of its attachment intact, and whether the device must have that.
fn verify_file(path: &Path, is_archive: bool) -> io::Result<(bool, bool)> {
    let Some((id, entry)) = load_entry(path, is_archive)? else { return Ok((false, false)) };
    let file = AttachmentFile { file: File::open(path)?, id, length: entry.length };
    let is_intact = file.verify_chunks(0..file.length)? == file.length;
    Ok((is_intact, entry.is_kept(is_archive)))
}

fn describe_lacking(source: &Path, ids: &[AttachmentId]) -> Error {
    let names = Vec::from_iter(ids.iter().take(MAX_NAMED_COUNT).map(|id| AttachmentKey(*id).to_string()));
    let rest = match ids.len() - names.len() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    Error::Io {
        action: format!("copy {}", source.join(DIRECTORY_NAME).display()),
        cause: io::Error::other(format!(
            "an attachment is damaged or missing: {}{rest}. Keep the earlier backups. The node requests each such file from its peers. \
             You can also stop it and take the file from an earlier backup, or give the file up with `ridgesync attachment cancel ID`",
            names.join(", ")
        )),
    }
}

impl Attachments {
    /// Reads the files that a backup could not verify, so that they are requested.
    pub(super) fn verify_suspects(&self) {
        let path = self.directory.with_file_name(SUSPECTS_FILE_NAME);
        if let Ok(bytes) = fs::read(&path) {
            bytes.as_chunks().0.iter().for_each(|id| _ = self.verify_attachment(AttachmentId(*id)));
            let _ = fs::remove_file(path);
        }
    }
}
