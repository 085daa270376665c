//! The embeddable ridgesync node: storage, TLS sessions, discovery and the HTTP API.

#![forbid(unsafe_code)]
#![allow(dead_code, unused_imports)]

mod error;
mod files;
mod identity;
mod store;

pub use error::{Error, Result};
pub use identity::{
    DeviceInfo, DeviceRecord, Enrollment, MAX_DEVICE_NAME_LENGTH, enroll_device, enroll_devices,
    enroll_devices_with_ids, init_fleet, init_fleet_with_seed, list_devices, read_api_token,
    read_device_info,
};
pub use ridgesync_core as core;
pub use store::{DiskReader, DiskStore, STORE_FORMAT_VERSION};
