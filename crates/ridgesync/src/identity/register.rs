//! The fleet's list of devices, which assigns their indexes.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rand::Rng;
use ridgesync_core::DeviceId;
use serde::{Deserialize, Serialize};

use super::continuation::TokenDirectory;
use crate::files::{open_private_file, replace_file};
use crate::system_random::get_system_generator;
use crate::{DeviceInfo, Error, Result};

const REGISTER_FILE_NAME: &str = "devices.json";
const DELEGATES_FILE_NAME: &str = "delegates.json";
/// Holds the next index, and the token without which it does not apply.
const NEXT_INDEX_FILE_NAME: &str = "next-index";

/// [`DeviceId::MAX`] is not assigned, since it stands for an unknown device.
pub(super) const ALL_INDEXES: Range<u32> = 0..DeviceId::MAX.0;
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
    /// Its Ed25519 key in hexadecimal. Releases up to 0.5 recorded none, and a delegate records its tablets' by itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_key: Option<String>,
}

/// A directory that can enroll tablets with the indexes from `first` to `last`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegateRecord {
    /// It differs from that of each other delegate.
    pub name: String,
    /// The lowest index.
    pub first: DeviceId,
    /// The highest index.
    pub last: DeviceId,
    /// Whether a revocation of all its tablets has been issued.
    pub is_revoked: bool,
}

impl DelegateRecord {
    /// Whether `device` is among its indexes.
    pub fn contains(&self, device: DeviceId) -> bool {
        (self.first..=self.last).contains(&device)
    }

    /// What the fleet's own register calls one of its tablets, whose name only the delegate has recorded.
    pub fn name_unregistered_device(&self) -> String {
        format!("delegated by {}", self.name)
    }
}

/// Lists the delegates of the fleet, oldest first.
pub fn list_delegates(fleet_directory: &Path) -> Result<Vec<DelegateRecord>> {
    let path = fleet_directory.join(DELEGATES_FILE_NAME);
    match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        json => serde_json::from_slice(&json.map_err(Error::for_path("read", &path))?)
            .map_err(|reason| Error::invalid_file(&path, reason)),
    }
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
        && !(list_devices(fleet_directory)?.is_empty() && list_delegates(fleet_directory)?.is_empty()))
}

/// The register of a fleet directory, locked against other processes until it is dropped.
pub(super) struct Register {
    pub records: Vec<DeviceRecord>,
    pub delegates: Vec<DelegateRecord>,
    /// Those that the directory's key may certify.
    indexes: Range<u32>,
    next_index: u32,
    tokens: Option<TokenDirectory>,
    path: PathBuf,
    _lock: File,
}

impl Register {
    /// Waits for the lock, and starts without records.
    pub(super) fn create(fleet_directory: &Path, indexes: Range<u32>) -> Result<Self> {
        let lock_path = fleet_directory.join("register.lock");
        let lock = open_private_file(&lock_path).map_err(Error::for_path("create", &lock_path))?;
        fs4::FileExt::lock(&lock).map_err(Error::for_path("lock", &lock_path))?;
        Ok(Self {
            records: Vec::new(),
            delegates: Vec::new(),
            next_index: indexes.start,
            indexes,
            tokens: TokenDirectory::open(fleet_directory),
            path: fleet_directory.join(REGISTER_FILE_NAME),
            _lock: lock,
        })
    }

    pub(super) fn open(fleet_directory: &Path, indexes: Range<u32>) -> Result<Self> {
        let mut register = Self::load_records(fleet_directory, indexes)?;
        register.next_index = register.read_next_index()?;
        Ok(register)
    }

    /// Like [`Register::open`], for a caller that assigns no index, and saves with [`Register::save_records`].
    pub(super) fn load_records(fleet_directory: &Path, indexes: Range<u32>) -> Result<Self> {
        let mut register = Self::create(fleet_directory, indexes)?;
        register.records = list_devices(fleet_directory)?;
        register.delegates = list_delegates(fleet_directory)?;
        Ok(register)
    }

    /// Returns the test for an index that the directory may certify, and that no device or delegate has.
    pub(super) fn build_free_check(&self) -> impl Fn(DeviceId) -> bool {
        let taken: HashSet<_> = self.records.iter().map(|record| record.device).collect();
        move |device| {
            (self.indexes.contains(&device.0) || (device, &self.indexes) == (DeviceId::MAX, &ALL_INDEXES))
                && !taken.contains(&device)
                && !self.delegates.iter().any(|delegate| delegate.contains(device))
        }
    }

    /// The next `count` free indexes.
    pub(super) fn list_free_indexes(&self, count: usize) -> Result<Vec<DeviceId>> {
        let is_free = self.build_free_check();
        let free =
            Vec::from_iter(self.list_indexes().map(DeviceId).filter(|&device| is_free(device)).take(count));
        if free.len() < count {
            let (directory, total) = (self.path.parent().unwrap_or(&self.path).display(), self.indexes.len());
            return Err(Error::InvalidArgument(format!(
                "fleet directory {directory} has {} of its {total} enrollments left, and the call needs {count}",
                free.len()
            )));
        }
        Ok(free)
    }

    /// The next `count` free indexes that are consecutive.
    pub(super) fn find_free_range(&self, count: u32) -> Option<Range<u32>> {
        let (is_free, mut range) = (self.build_free_check(), 0..0);
        for index in self.list_indexes().filter(|&index| is_free(DeviceId(index))) {
            range = if range.end == index { range.start } else { index }..index + 1;
            if range.end - range.start == count {
                return Some(range);
            }
        }
        None
    }

    pub(super) fn add_record(&mut self, record: DeviceRecord) {
        self.skip_index(record.device);
        self.records.push(record);
    }

    pub(super) fn add_delegate(&mut self, delegate: DelegateRecord) {
        self.skip_index(delegate.last);
        self.delegates.push(delegate);
    }

    /// Records the verified `info` and `public_key` of a device, unless its index has another key.
    pub(super) fn record_key(&mut self, info: &DeviceInfo, public_key: String) -> Result<()> {
        let DeviceInfo { device, is_archive, .. } = *info;
        let known = self.records.iter().find(|record| record.device == device);
        if known.and_then(|record| record.public_key.as_ref()).is_some_and(|other| *other != public_key) {
            let message = format!("the register has another key for device {} ({:?})", device.0, info.name);
            return Err(Error::InvalidArgument(message));
        }
        let is_revoked = known.is_some_and(|record| record.is_revoked)
            || self.delegates.iter().any(|delegate| delegate.is_revoked && delegate.contains(device));
        self.records.retain(|record| record.device != device);
        self.records.push(DeviceRecord {
            device,
            name: info.name.clone(),
            is_archive,
            is_revoked,
            public_key: Some(public_key),
        });
        Ok(())
    }

    /// Records the revocation of the devices and delegates within `first..=last`.
    pub(super) fn mark_revoked(&mut self, first: DeviceId, last: DeviceId) {
        let is_registered = self.records.iter().any(|record| record.device == first);
        if let Some(delegate) = self.delegates.iter().find(|delegate| delegate.contains(first))
            && first == last
            && !is_registered
        {
            let name = delegate.name_unregistered_device();
            self.records.push(DeviceRecord {
                device: first,
                name,
                is_archive: false,
                is_revoked: true,
                public_key: None,
            });
        }
        self.records
            .iter_mut()
            .for_each(|record| record.is_revoked |= (first..=last).contains(&record.device));
        for delegate in &mut self.delegates {
            delegate.is_revoked |= first <= delegate.first && delegate.last <= last;
        }
    }

    /// All indexes, from the next one on.
    fn list_indexes(&self) -> impl Iterator<Item = u32> {
        (self.next_index..self.indexes.end).chain(self.indexes.start..self.next_index)
    }

    fn skip_index(&mut self, device: DeviceId) {
        let next_index = self.next_index.max(device.0 + 1);
        self.next_index = if self.indexes.contains(&next_index) { next_index } else { self.indexes.start };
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
        let first = if self.indexes == ALL_INDEXES { MIN_RANDOM_INDEX } else { self.indexes.start };
        let stored_index = stored_index.filter(|index| self.indexes.contains(index));
        Ok(stored_index.unwrap_or_else(|| get_system_generator().random_range(first..self.indexes.end)))
    }

    pub(super) fn save_records(&mut self) -> Result<()> {
        self.records.sort_by_key(|record| record.device);
        let json = serde_json::to_vec_pretty(&self.records).expect("records have only string keys");
        replace_file(&self.path, &json).map_err(Error::for_path("write", &self.path))?;
        if !self.delegates.is_empty() {
            let path = self.path.with_file_name(DELEGATES_FILE_NAME);
            let json = serde_json::to_vec_pretty(&self.delegates).expect("records have only string keys");
            replace_file(&path, &json).map_err(Error::for_path("write", &path))?;
        }
        Ok(())
    }

    pub(super) fn save(&mut self) -> Result<()> {
        self.save_records()?;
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
