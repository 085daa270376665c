//! The operator's side: creating a fleet, enrolling devices and signing notices.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use ridgesync_core::{DeviceId, Notice, SignedNotice};

use super::certificate::{MAX_DEVICE_NAME_LENGTH, build_device_parameters, encode_pem};
use super::device::{IDENTITY_FILE_NAME, TOKEN_FILE_NAME, generate_token};
use super::issuer::{
    AUTHORITY_FILE_NAME, DELEGATE_FILE_NAME, Issuer, derive_key, describe_missing_authority, get_public_key,
};
use super::register::{ALL_INDEXES, DeviceRecord, Register, has_devices, list_delegates, list_devices};
use crate::files::{check_empty_directory, create_private_directory, replace_file, sync_parent_directory};
use crate::system_random::generate_random;
use crate::{DeviceInfo, Error, Result};

/// A device to enroll.
#[derive(Clone, Debug)]
pub struct Enrollment {
    /// Where its identity is written. Must be missing or empty.
    pub data_directory: PathBuf,
    /// From 1 to [`MAX_DEVICE_NAME_LENGTH`] bytes, without control characters.
    pub name: String,
    /// Whether it stores every board.
    pub is_archive: bool,
}

/// Creates a certificate authority and an empty register in `fleet_directory`.
pub fn init_fleet(fleet_directory: &Path) -> Result<()> {
    init_fleet_with_seed(fleet_directory, generate_random())
}

/// Like [`init_fleet`], with `seed` as the authority's private key, so that several machines can create
/// the same test fleet. Whoever knows the seed can enroll devices.
pub fn init_fleet_with_seed(fleet_directory: &Path, seed: [u8; 32]) -> Result<()> {
    create_private_directory(fleet_directory).map_err(Error::for_path("create", fleet_directory))?;
    let mut register = Register::create(fleet_directory, ALL_INDEXES)?;
    let path = fleet_directory.join(AUTHORITY_FILE_NAME);
    if path.exists() || fleet_directory.join(DELEGATE_FILE_NAME).exists() {
        let directory = fleet_directory.display();
        return Err(Error::InvalidArgument(format!("fleet directory {directory} already holds a fleet")));
    }
    if has_devices(fleet_directory)? {
        return Err(describe_missing_authority(&path));
    }
    register.save()?;
    let pem = Issuer::from_authority_key(derive_key(seed)).encode_pem();
    replace_file(&path, pem.as_bytes()).map_err(Error::for_path("write", &path))
}

/// Creates a device's key, certificate and API token in `data_directory`, and returns its index.
pub fn enroll_device(
    fleet_directory: &Path,
    data_directory: &Path,
    name: &str,
    is_archive: bool,
) -> Result<DeviceId> {
    let enrollment = Enrollment { data_directory: data_directory.into(), name: name.into(), is_archive };
    Ok(enroll_devices(fleet_directory, &[enrollment])?[0])
}

/// Enrolls devices in parallel under the next free indexes, which it returns in order.
pub fn enroll_devices(fleet_directory: &Path, enrollments: &[Enrollment]) -> Result<Vec<DeviceId>> {
    let issuer = Issuer::load(fleet_directory)?;
    let register = Register::open(fleet_directory, issuer.indexes())?;
    let devices = register.list_free_indexes(enrollments.len())?;
    let enrollments: Vec<_> = devices.into_iter().zip(enrollments.iter().cloned()).collect();
    issue_identities(&issuer, register, &enrollments)?;
    Ok(enrollments.into_iter().map(|(device, _)| device).collect())
}

/// Enrolls devices under indexes that the caller picks, for a fleet that enrolls on several machines.
/// The caller must not give one index to two devices.
pub fn enroll_devices_with_ids(fleet_directory: &Path, enrollments: &[(DeviceId, Enrollment)]) -> Result<()> {
    let issuer = Issuer::load(fleet_directory)?;
    issue_identities(&issuer, Register::open(fleet_directory, issuer.indexes())?, enrollments)
}

/// Fails unless `device` belongs to the fleet of `fleet_directory`.
pub fn check_fleet(fleet_directory: &Path, device: &DeviceInfo) -> Result<()> {
    let trust = Issuer::load(fleet_directory)?.build_trust();
    if trust.fingerprint() != device.fleet {
        return Err(Error::InvalidArgument(format!(
            "device {:?} belongs to fleet {}, and {} to fleet {}",
            device.name,
            device.fleet,
            fleet_directory.display(),
            trust.fingerprint()
        )));
    }
    Ok(())
}

/// Signs a revocation or a write-off, for any node's [`submit_notice`](crate::Node::submit_notice).
/// A revocation is also recorded in the register. [`withdraw_revoked_devices`](crate::withdraw_revoked_devices) then rotates the
/// keys of its access groups.
pub fn sign_notice(fleet_directory: &Path, notice: Notice) -> Result<SignedNotice> {
    issue_notice(fleet_directory, notice, Ok)
}

/// Like [`sign_notice`], but records a revocation only once `submit` has succeeded with it.
pub fn issue_notice<T, E: From<Error>>(
    fleet_directory: &Path,
    notice: Notice,
    submit: impl FnOnce(SignedNotice) -> Result<T, E>,
) -> Result<T, E> {
    let result = submit(build_signed_notice(fleet_directory, notice.clone())?)?;
    if let Some(devices) = notice.get_revoked_devices() {
        let mut register = Register::open(fleet_directory, ALL_INDEXES)?;
        register.mark_revoked(*devices.start(), *devices.end());
        register.save()?;
    }
    Ok(result)
}

fn build_signed_notice(fleet_directory: &Path, notice: Notice) -> Result<SignedNotice> {
    let authority = Issuer::load_authority(fleet_directory)?;
    let delegates = list_delegates(fleet_directory)?;
    match notice {
        Notice::Revocation { device }
            if !delegates.iter().any(|delegate| delegate.contains(device))
                && !list_devices(fleet_directory)?.iter().any(|record| record.device == device) =>
        {
            return Err(Error::InvalidArgument(format!("device {} is not in the register", device.0)));
        }
        Notice::RangeRevocation { first, last }
            if !delegates.iter().any(|delegate| (delegate.first, delegate.last) == (first, last)) =>
        {
            let (first, last) = (first.0, last.0);
            return Err(Error::InvalidArgument(format!(
                "devices {first} to {last} are not those of a delegate"
            )));
        }
        Notice::WriteOff { range } if !notice.is_valid() => {
            let (first, last, limit) = (range.first, range.last, Notice::MAX_WRITE_OFF_COUNT);
            return Err(Error::InvalidArgument(format!(
                "write-off range {first} to {last} must have 1 to {limit} entries"
            )));
        }
        _ => {}
    }
    let signature = authority.sign_bytes(&notice.to_bytes());
    Ok(SignedNotice { notice, signature })
}

/// Saves the register before any certificate, so that a crash cannot give one index to two devices.
fn issue_identities(
    issuer: &Issuer,
    mut register: Register,
    enrollments: &[(DeviceId, Enrollment)],
) -> Result<()> {
    validate_enrollments(issuer, &register, enrollments)?;
    let keys: Vec<_> = enrollments.par_iter().map(|_| derive_key(generate_random())).collect();
    for ((device, Enrollment { data_directory, name, is_archive }), key) in enrollments.iter().zip(&keys) {
        create_private_directory(data_directory).map_err(Error::for_path("create", data_directory))?;
        register.add_record(DeviceRecord {
            device: *device,
            name: name.clone(),
            is_archive: *is_archive,
            is_revoked: false,
            public_key: Some(hex::encode(get_public_key(key).0)),
        });
    }
    register.save()?;
    enrollments.par_iter().zip(&keys).try_for_each(|((device, enrollment), key)| {
        let parameters = build_device_parameters(*device, &enrollment.name, enrollment.is_archive);
        let chain = issuer.issue_chain(&parameters, &get_public_key(key));
        write_identity(&enrollment.data_directory, &encode_pem(key, &chain))
    })
}

fn validate_enrollments(
    issuer: &Issuer,
    register: &Register,
    enrollments: &[(DeviceId, Enrollment)],
) -> Result<()> {
    let (is_free, mut devices, mut directories) =
        (register.build_free_check(), HashSet::new(), HashSet::new());
    for &(device, Enrollment { ref data_directory, ref name, is_archive }) in enrollments {
        validate_name("device", name)?;
        check_role(issuer, is_archive)?;
        check_empty_directory("data directory", data_directory)?;
        if !is_free(device) || !devices.insert(device) {
            let (index, maximum) = (device.0, DeviceId::MAX.0);
            return Err(Error::InvalidArgument(format!(
                "device index {index} is taken or exceeds {maximum}, or is not among those of this delegate"
            )));
        }
        if !directories.insert(data_directory) {
            let directory = data_directory.display();
            return Err(Error::InvalidArgument(format!("data directory {directory} is listed twice")));
        }
    }
    Ok(())
}

/// `noun` says what has the name.
pub(crate) fn validate_name(noun: &str, name: &str) -> Result<()> {
    if !(1..=MAX_DEVICE_NAME_LENGTH).contains(&name.len()) || name.contains(char::is_control) {
        return Err(Error::InvalidArgument(format!(
            "{noun} name {name:?} must have 1 to {MAX_DEVICE_NAME_LENGTH} bytes and no control characters"
        )));
    }
    Ok(())
}

pub(super) fn check_role(issuer: &Issuer, is_archive: bool) -> Result<()> {
    if is_archive && issuer.is_delegate() {
        let message = "a delegate cannot enroll an archive; use the fleet's own directory";
        return Err(Error::InvalidArgument(message.to_owned()));
    }
    Ok(())
}

/// Writes a new API token and the identity `pem`.
pub(super) fn write_identity(directory: &Path, pem: &str) -> Result<()> {
    replace_file(&directory.join(TOKEN_FILE_NAME), generate_token().as_bytes())
        .and_then(|()| replace_file(&directory.join(IDENTITY_FILE_NAME), pem.as_bytes()))
        .and_then(|()| sync_parent_directory(directory))
        .map_err(Error::for_path("write to", directory))
}
