//! The fleet's list of devices, which assigns their indexes.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use ridgesync_core::DeviceId;
use serde::{Deserialize, Serialize};

use crate::files::{open_private_file, replace_file};
use crate::{Error, Result};

const REGISTER_FILE_NAME: &str = "devices.json";
/// Keeps indexes unique if only the register is restored from an older copy.
const NEXT_INDEX_FILE_NAME: &str = "next-index";

/// One enrolled device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceRecord {
    /// The index, which is never reused.
    pub device: DeviceId,
    /// The name given at enrollment. Names may repeat.
    pub name: String,
    /// Whether the device stores every board.
    pub is_archive: bool,
    /// Whether a revocation has been signed.
    pub is_revoked: bool,
}

/// Lists the devices of the fleet, ascending by index.
pub fn list_devices(fleet_directory: &Path) -> Result<Vec<DeviceRecord>> {
    let path = fleet_directory.join(REGISTER_FILE_NAME);
    serde_json::from_slice(&read_fleet_file(&path)?).map_err(|reason| Error::invalid_file(&path, reason))
}

/// Whether `fleet_directory` has a register that is not empty.
pub(super) fn has_devices(fleet_directory: &Path) -> Result<bool> {
    let path = fleet_directory.join(REGISTER_FILE_NAME);
    Ok(path.try_exists().map_err(Error::for_path("look up", &path))?
        && !list_devices(fleet_directory)?.is_empty())
}

/// The register of a fleet directory, locked against other processes until it is dropped.
pub(super) struct Register {
    pub records: Vec<DeviceRecord>,
    path: PathBuf,
    _lock: File,
}

impl Register {
    /// Waits for the lock, without reading the records.
    pub(super) fn lock(fleet_directory: &Path) -> Result<Self> {
        let lock_path = fleet_directory.join("register.lock");
        let lock = open_private_file(&lock_path).map_err(Error::for_path("create", &lock_path))?;
        fs4::FileExt::lock(&lock).map_err(Error::for_path("lock", &lock_path))?;
        Ok(Self { records: Vec::new(), path: fleet_directory.join(REGISTER_FILE_NAME), _lock: lock })
    }

    pub(super) fn open(fleet_directory: &Path) -> Result<Self> {
        let mut register = Self::lock(fleet_directory)?;
        register.records = list_devices(fleet_directory)?;
        Ok(register)
    }

    /// The lowest index above every one that this fleet directory has given.
    pub(super) fn read_next_index(&self) -> Result<u32> {
        let path = self.path.with_file_name(NEXT_INDEX_FILE_NAME);
        let stored_index = match fs::read_to_string(&path) {
            Ok(text) => text.trim().parse().map_err(|reason| Error::invalid_file(&path, reason))?,
            Err(cause) if cause.kind() == ErrorKind::NotFound => 0,
            Err(cause) => return Err(Error::for_path("read", &path)(cause)),
        };
        Ok(self.records.iter().map(|record| record.device.0 + 1).fold(stored_index, u32::max))
    }

    pub(super) fn save(&mut self) -> Result<()> {
        let index_path = self.path.with_file_name(NEXT_INDEX_FILE_NAME);
        replace_file(&index_path, format!("{}\n", self.read_next_index()?).as_bytes())
            .map_err(Error::for_path("write", &index_path))?;
        self.records.sort_by_key(|record| record.device);
        let json = serde_json::to_vec_pretty(&self.records).expect("records have only string keys");
        replace_file(&self.path, &json).map_err(Error::for_path("write", &self.path))
    }
}

pub(super) fn read_fleet_file(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).map_err(|cause| match cause.kind() {
        ErrorKind::NotFound => Error::InvalidArgument(format!(
            "{} does not exist; create the fleet directory with `ridgesync init`",
            path.display()
        )),
        _ => Error::for_path("read", path)(cause),
    })
}
