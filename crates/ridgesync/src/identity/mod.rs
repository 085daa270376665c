//! Who belongs to a fleet: its certificate authority and register, and each device's certificate.

mod authority;
mod certificate;
mod continuation;
mod device;
mod register;

pub use authority::{
    Enrollment, enroll_device, enroll_devices, enroll_devices_with_ids, init_fleet, init_fleet_with_seed,
    issue_notice, sign_notice,
};
pub(crate) use certificate::FleetTrust;
pub use certificate::{DeviceInfo, MAX_DEVICE_NAME_LENGTH};
pub(crate) use device::Identity;
pub(crate) use device::{has_bad_sector, read_or_replace_api_token};
pub use device::{read_api_token, read_device_info};
pub use register::{DeviceRecord, list_devices};
