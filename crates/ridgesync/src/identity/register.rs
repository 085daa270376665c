//! The fleet's list of devices, which assigns their indexes.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ridgesync_core::DeviceId;
use serde::{Deserialize, Serialize};

use crate::files::{open_private_file, replace_file};
use crate::{Error, Result};

const REGISTER_FILE_NAME: &str = "devices.json";
/// Holds the next index, and the version of the register's file to which it applies.
const NEXT_INDEX_FILE_NAME: &str = "next-index";

const INDEX_COUNT: u32 = DeviceId::MAX.0 + 1;
/// The indexes that a copy of the register leaves to the enrollments that it may lack.
const GAP_LENGTHS: Range<u32> = 1 << 16..1 << 20;

/// One enrolled device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceRecord {
    /// The index, which is never reused.
    pub device: DeviceId,
    /// The name given at enrollment. Names may repeat.
    pub name: String,
    /// Whether the device stores every board.
    pub is_archive: bool,
    /// Whether a revocation has been issued.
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
    next_index: u32,
    path: PathBuf,
    _lock: File,
}

impl Register {
    /// Waits for the lock, without reading the records.
    pub(super) fn lock(fleet_directory: &Path) -> Result<Self> {
        let lock_path = fleet_directory.join("register.lock");
        let lock = open_private_file(&lock_path).map_err(Error::for_path("create", &lock_path))?;
        fs4::FileExt::lock(&lock).map_err(Error::for_path("lock", &lock_path))?;
        Ok(Self {
            records: Vec::new(),
            next_index: 0,
            path: fleet_directory.join(REGISTER_FILE_NAME),
            _lock: lock,
        })
    }

    pub(super) fn open(fleet_directory: &Path) -> Result<Self> {
        let mut register = Self::lock(fleet_directory)?;
        register.records = list_devices(fleet_directory)?;
        register.next_index = register.read_next_index()?;
        Ok(register)
    }

    /// The next `count` indexes that no record has, or fewer if the fleet has no more.
    pub(super) fn list_free_indexes(&self, count: usize) -> Vec<DeviceId> {
        let taken: HashSet<_> = self.records.iter().map(|record| record.device).collect();
        let indexes = (self.next_index..INDEX_COUNT).chain(0..self.next_index).map(DeviceId);
        indexes.filter(|device| !taken.contains(device)).take(count).collect()
    }

    pub(super) fn add_record(&mut self, record: DeviceRecord) {
        self.next_index = self.next_index.max(record.device.0 + 1) % INDEX_COUNT;
        self.records.push(record);
    }

    /// A copy of the register can be older than its original. Its indexes continue after a gap, whose random length
    /// keeps several copies apart.
    fn read_next_index(&self) -> Result<u32> {
        let path = self.path.with_file_name(NEXT_INDEX_FILE_NAME);
        let text = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => String::new(),
            result => String::from_utf8_lossy(&result.map_err(Error::for_path("read", &path))?).into_owned(),
        };
        let stored = text
            .trim()
            .split_once(' ')
            .and_then(|(index, version)| Some((index.parse::<u32>().ok()?, version)));
        let index = match stored {
            Some((index, version)) if version == self.read_file_version()? => return Ok(index % INDEX_COUNT),
            Some((index, _)) => index,
            None => self.records.iter().map(|record| record.device.0).max().unwrap_or(0),
        };
        Ok(index.wrapping_add(rand::random_range(GAP_LENGTHS)) % INDEX_COUNT)
    }

    /// A text that no copy of the register's file has, also if the copy is written over it with its times preserved.
    fn read_file_version(&self) -> Result<String> {
        let metadata = fs::metadata(&self.path).map_err(Error::for_path("look up", &self.path))?;
        #[cfg(unix)]
        return Ok(format!("{}:{}.{:09}", metadata.ino(), metadata.ctime(), metadata.ctime_nsec()));
        #[cfg(not(unix))]
        return Ok(format!("{:?}:{:?}", metadata.created().ok(), metadata.modified().ok()));
    }

    pub(super) fn save(&mut self) -> Result<()> {
        self.records.sort_by_key(|record| record.device);
        let json = serde_json::to_vec_pretty(&self.records).expect("records have only string keys");
        replace_file(&self.path, &json).map_err(Error::for_path("write", &self.path))?;
        let index_path = self.path.with_file_name(NEXT_INDEX_FILE_NAME);
        replace_file(&index_path, format!("{} {}\n", self.next_index, self.read_file_version()?).as_bytes())
            .map_err(Error::for_path("write", &index_path))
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
