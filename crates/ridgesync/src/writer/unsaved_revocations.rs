//! The revocations that a session has delivered, and that the store could not take.
//!
//! Each is the name of an empty file, which needs no block of a full disk.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use ridgesync_core::DeviceId;

use crate::files::{open_private_file, sync_parent_directory};
use crate::{Error, Result};

const FILE_NAME_PREFIX: &str = "revoked-";

pub(crate) struct UnsavedRevocations {
    data_directory: PathBuf,
    devices: Mutex<BTreeSet<DeviceId>>,
}

impl UnsavedRevocations {
    pub(super) fn load(data_directory: &Path) -> Result<Self> {
        let entries = fs::read_dir(data_directory).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
        let devices =
            entries.map_err(Error::for_path("list", data_directory))?.into_iter().filter_map(|entry| {
                entry.file_name().to_str()?.strip_prefix(FILE_NAME_PREFIX)?.parse().ok().map(DeviceId)
            });
        Ok(Self { data_directory: data_directory.to_owned(), devices: Mutex::new(devices.collect()) })
    }

    pub(crate) fn contains(&self, device: DeviceId) -> bool {
        self.devices.lock().contains(&device)
    }

    pub(crate) fn insert(&self, device: DeviceId) {
        self.devices.lock().insert(device);
        let path = self.data_directory.join(format!("{FILE_NAME_PREFIX}{}", device.0));
        if let Err(error) = open_private_file(&path).and_then(|_| sync_parent_directory(&path)) {
            tracing::warn!(%error, device = device.0, "cannot record a revocation; it lasts until the node stops");
        }
    }
}
