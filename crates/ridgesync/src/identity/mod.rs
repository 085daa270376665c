//! Who belongs to a fleet: its certificate authority and register, and each device's certificate.

mod authority;
mod certificate;
mod continuation;
mod delegate;
mod device;
mod issuer;
mod locked_authority;
mod register;
mod request;
mod signature;

pub(crate) use authority::validate_name;
pub use authority::{
    Enrollment, check_fleet, enroll_device, enroll_devices, enroll_devices_with_ids, init_fleet,
    init_fleet_with_seed, issue_notice, sign_notice,
};
pub(crate) use certificate::FleetTrust;
pub use certificate::{DeviceInfo, MAX_DEVICE_NAME_LENGTH};
pub use delegate::{MAX_DELEGATED_COUNT, create_delegate};
pub(crate) use device::{IDENTITY_FILE_NAME, Identity};
pub(crate) use device::{has_bad_sector, read_or_replace_api_token};
pub use device::{read_api_token, read_device_info};
pub(crate) use locked_authority::LockedAuthority;
pub use register::{DelegateRecord, DeviceRecord, list_delegates, list_devices};
pub use request::{
    ApprovedEnrollment, approve_enrollment, complete_enrollment, export_certificate, register_certificates,
    request_enrollment,
};
pub use signature::DeviceSignature;
pub(crate) use signature::DeviceSigner;
