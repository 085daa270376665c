//! A small file with a second copy beside it. The file itself decides while it is intact.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::files::{replace_file, replace_file_with};

const COPY_EXTENSION: &str = "copy";

/// What `parse` makes of `path`, or else of its copy, and those bytes. The error is `NotFound` only if both are missing.
pub(crate) fn read_redundant_file<T>(
    path: &Path,
    parse: impl Fn(&[u8]) -> io::Result<T>,
) -> io::Result<(T, Vec<u8>)> {
    let read = |path: &Path| fs::read(path).and_then(|bytes| Ok((parse(&bytes)?, bytes)));
    read(path).or_else(|error| {
        read(&get_copy_path(path))
            .map_err(|copy_error| if error.kind() == ErrorKind::NotFound { copy_error } else { error })
    })
}

/// Like [`read_redundant_file`], and writes the other file again if it differs. The caller must hold the directory's lock.
pub(crate) fn load_redundant_file<T>(path: &Path, parse: impl Fn(&[u8]) -> io::Result<T>) -> io::Result<T> {
    let (value, bytes) = read_redundant_file(path, parse)?;
    let is_different = |other: &Path| !fs::read(other).is_ok_and(|other| other == bytes);
    if is_different(path) {
        tracing::error!("{} is missing or damaged; restoring it from its copy", path.display());
    }
    for path in [path, &get_copy_path(path)].into_iter().filter(|path| is_different(path)) {
        if let Err(error) = replace_file(path, &bytes) {
            tracing::warn!(%error, "cannot write {}; each start tries again", path.display());
        }
    }
    Ok(value)
}

/// Replaces `path` and its copy with `content`. Both are written before either is renamed, so a full disk changes neither.
/// `before_rename` runs in between.
pub(crate) fn replace_redundant_file(
    path: &Path,
    content: &[u8],
    before_rename: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let write = |mut file: &File| file.write_all(content).and_then(|()| file.sync_all());
    replace_file_with(&get_copy_path(path), |copy| {
        write(copy)?;
        replace_file_with(path, |file| write(file).and_then(|()| before_rename()))
    })
}

fn get_copy_path(path: &Path) -> PathBuf {
    path.with_added_extension(COPY_EXTENSION)
}
