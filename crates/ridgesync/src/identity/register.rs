//! The fleet's list of devices, which assigns their indexes.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use ridgesync_core::DeviceId;
use serde::{Deserialize, Serialize};

use super::continuation::TokenDirectory;
use crate::files::{open_private_file, replace_file};
use crate::{Error, Result};

const REGISTER_FILE_NAME: &str = "devices.json";
/// Holds the next index, and the token without which it does not apply.
const NEXT_INDEX_FILE_NAME: &str = "next-index";

/// [`DeviceId::MAX`] is not assigned, since it stands for an unknown device.
const INDEX_COUNT: u32 = DeviceId::MAX.0;
/// The lower indexes are left to the enrollments that directly follow `init`.
const MIN_RANDOM_INDEX: u32 = 1 << 16;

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
    tokens: Option<TokenDirectory>,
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
            tokens: TokenDirectory::open(fleet_directory),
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

    /// Continues the indexes if the directory is known to have the latest enrollment. Otherwise they start anew at a random
    /// one, apart from those that it may lack.
    fn read_next_index(&self) -> Result<u32> {
        let path = self.path.with_file_name(NEXT_INDEX_FILE_NAME);
        let text = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => String::new(),
            result => String::from_utf8_lossy(&result.map_err(Error::for_path("read", &path))?).into_owned(),
        };
        let stored_index = text.trim().split_once(' ').and_then(|(index, token)| {
            self.tokens.as_ref()?.consume_token(token.parse().ok()?).then(|| index.parse::<u32>().ok())?
        });
        Ok(stored_index.unwrap_or_else(|| rand::random_range(MIN_RANDOM_INDEX..INDEX_COUNT)) % INDEX_COUNT)
    }

    pub(super) fn save(&mut self) -> Result<()> {
        self.records.sort_by_key(|record| record.device);
        let json = serde_json::to_vec_pretty(&self.records).expect("records have only string keys");
        replace_file(&self.path, &json).map_err(Error::for_path("write", &self.path))?;
        let index_path = self.path.with_file_name(NEXT_INDEX_FILE_NAME);
        let token = self.tokens.as_ref().and_then(TokenDirectory::create_token).unwrap_or(0);
        replace_file(&index_path, format!("{} {token}\n", self.next_index).as_bytes())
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
