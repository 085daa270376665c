//! The revocations that a session has delivered, and that the store could not take.
//!
//! Each is the name of an empty file, which needs no block of a full disk. It has the index or `FIRST_LAST`, and the signed notice in hexadecimal.

use std::collections::HashSet;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use ridgesync_core::varint::Reader;
use ridgesync_core::{DeviceId, SignedNotice};

use crate::files::{open_private_file, sync_parent_directory};
use crate::storage::store::{read_checksummed, write_checksummed};
use crate::{Error, Result};

const FILE_NAME_PREFIX: &str = "revoked-";

pub(crate) struct UnsavedRevocations {
    data_directory: PathBuf,
    devices: Mutex<HashSet<RangeInclusive<DeviceId>>>,
}

impl UnsavedRevocations {
    pub(crate) fn load(data_directory: &Path) -> Result<Self> {
        let names = list_names(data_directory).map_err(Error::for_path("list", data_directory))?;
        let devices = names.iter().filter_map(|name| {
            let indexes = name.split('-').next()?;
            let (first, last) = indexes.split_once('_').unwrap_or((indexes, indexes));
            Some(DeviceId(first.parse().ok()?)..=DeviceId(last.parse().ok()?))
        });
        Ok(Self { data_directory: data_directory.to_owned(), devices: Mutex::new(devices.collect()) })
    }

    pub(crate) fn contains(&self, device: DeviceId) -> bool {
        self.devices.lock().iter().any(|devices| devices.contains(&device))
    }

    pub(crate) fn insert(&self, signed: &SignedNotice) {
        let Some(devices) = signed.notice.get_revoked_devices() else { return };
        let mut bytes = Vec::new();
        write_checksummed(&mut bytes, &postcard::to_stdvec(signed).expect("every field has a known length"));
        let (first, last) = (devices.start().0, devices.end().0);
        let indexes = if first == last { first.to_string() } else { format!("{first}_{last}") };
        self.devices.lock().insert(devices);
        let path = self.data_directory.join(format!("{FILE_NAME_PREFIX}{indexes}-{}", hex::encode(bytes)));
        if let Err(error) = open_private_file(&path).and_then(|_| sync_parent_directory(&path)) {
            tracing::warn!(%error, device = indexes, "cannot record a revocation; it lasts until the node stops");
        }
    }
}

/// The signed notices of the revocations that [`UnsavedRevocations::insert`] has recorded in `data_directory`.
pub(super) fn read_unsaved_notices(data_directory: &Path) -> Vec<SignedNotice> {
    let decode_notice = |name: String| {
        let bytes = hex::decode(name.split_once('-')?.1).ok()?;
        postcard::from_bytes(read_checksummed(&mut Reader::new(&bytes)).ok()?).ok()
    };
    list_names(data_directory).into_iter().flatten().filter_map(decode_notice).collect()
}

/// The file names that start with `FILE_NAME_PREFIX`, without it.
fn list_names(data_directory: &Path) -> std::io::Result<Vec<String>> {
    let entries = fs::read_dir(data_directory)?.collect::<std::io::Result<Vec<_>>>()?;
    let strip_prefix =
        |entry: &fs::DirEntry| Some(entry.file_name().to_str()?.strip_prefix(FILE_NAME_PREFIX)?.to_owned());
    Ok(entries.iter().filter_map(strip_prefix).collect())
}
