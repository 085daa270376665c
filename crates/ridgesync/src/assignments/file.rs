//! The file of the assignments that a tablet follows.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::Path;

use ridgesync_core::BoardId;
use ridgesync_core::store::StoreError;
use ridgesync_core::varint::Reader;

use crate::redundant_file::{load_redundant_file, replace_redundant_file};
use crate::storage::{is_space_error, read_checksummed, write_checksummed};
use crate::{Error, Result};

const FILE_NAME: &str = "followed-assignments";

/// For the board of each followed assignment, the boards that it had when it was last applied.
pub(super) type Followed = BTreeMap<BoardId, BTreeSet<BoardId>>;

pub(super) fn read_followed(data_directory: &Path) -> Result<Followed> {
    let path = data_directory.join(FILE_NAME);
    match load_redundant_file(&path, parse_followed) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Followed::new()),
        Err(cause) if cause.kind() == ErrorKind::InvalidData => Err(Error::invalid_file(&path, cause)),
        result => result.map_err(Error::for_path("read", &path)),
    }
}

fn parse_followed(bytes: &[u8]) -> io::Result<Followed> {
    let content = read_checksummed(&mut Reader::new(bytes))
        .map_err(|reason| io::Error::new(ErrorKind::InvalidData, reason))?;
    postcard::from_bytes(content).map_err(|reason| io::Error::new(ErrorKind::InvalidData, reason))
}

pub(super) fn write_followed(data_directory: &Path, followed: &Followed) -> Result<()> {
    let (path, mut bytes) = (data_directory.join(FILE_NAME), Vec::new());
    write_checksummed(&mut bytes, &postcard::to_stdvec(followed).expect("every field has a known length"));
    replace_redundant_file(&path, &bytes, || Ok(())).map_err(|cause| match is_space_error(&cause) {
        true => StoreError::Full.into(),
        false => Error::for_path("write", &path)(cause),
    })
}
