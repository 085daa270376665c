//! The file of the assignments that a tablet follows.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use ridgesync_core::BoardId;
use ridgesync_core::store::StoreError;
use ridgesync_core::varint::Reader;

use crate::files::replace_file;
use crate::storage::{is_space_error, read_checksummed, write_checksummed};
use crate::{Error, Result};

const FILE_NAME: &str = "followed-assignments";

/// For the board of each followed assignment, the boards that it had when it was last applied.
pub(super) type Followed = BTreeMap<BoardId, BTreeSet<BoardId>>;

pub(super) fn read_followed(data_directory: &Path) -> Result<Followed> {
    let path = data_directory.join(FILE_NAME);
    let bytes = match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(Followed::new()),
        bytes => bytes.map_err(Error::for_path("read", &path))?,
    };
    let content =
        read_checksummed(&mut Reader::new(&bytes)).map_err(|reason| Error::invalid_file(&path, reason))?;
    postcard::from_bytes(content).map_err(|reason| Error::invalid_file(&path, reason))
}

pub(super) fn write_followed(data_directory: &Path, followed: &Followed) -> Result<()> {
    let (path, mut bytes) = (data_directory.join(FILE_NAME), Vec::new());
    write_checksummed(&mut bytes, &postcard::to_stdvec(followed).expect("every field has a known length"));
    replace_file(&path, &bytes).map_err(|cause| match is_space_error(&cause) {
        true => StoreError::Full.into(),
        false => Error::for_path("write", &path)(cause),
    })
}
