//! The operator's side: creating a fleet, enrolling devices and signing notices.

use std::collections::HashSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use rcgen::{CertifiedIssuer, KeyPair, SigningKey};
use ridgesync_core::{DeviceId, Notice, SignedNotice};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};

use super::certificate::{MAX_DEVICE_NAME_LENGTH, build_authority_parameters, build_device_parameters};
use super::device::{IDENTITY_FILE_NAME, TOKEN_FILE_NAME, generate_token};
use super::register::{DeviceRecord, Register, has_devices, list_devices, read_fleet_file};
use crate::files::{create_private_directory, replace_file, sync_parent_directory};
use crate::{Error, Result};

const AUTHORITY_FILE_NAME: &str = "authority.pem";

/// The PKCS #8 encoding of an Ed25519 private key, up to its 32-byte seed (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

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
    init_fleet_with_seed(fleet_directory, rand::random())
}

/// Like [`init_fleet`], with `seed` as the authority's private key, so that several machines can create
/// the same test fleet. Whoever knows the seed can enroll devices.
pub fn init_fleet_with_seed(fleet_directory: &Path, seed: [u8; 32]) -> Result<()> {
    create_private_directory(fleet_directory).map_err(Error::for_path("create", fleet_directory))?;
    let mut register = Register::lock(fleet_directory)?;
    let path = fleet_directory.join(AUTHORITY_FILE_NAME);
    if path.exists() {
        let directory = fleet_directory.display();
        return Err(Error::InvalidArgument(format!("fleet directory {directory} already holds a fleet")));
    }
    if has_devices(fleet_directory)? {
        return Err(describe_missing_authority(&path));
    }
    register.save()?;
    let authority = build_authority(derive_key(seed));
    let pem = authority.key().serialize_pem() + &authority.pem();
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
    let authority = load_authority(fleet_directory)?;
    let register = Register::open(fleet_directory)?;
    // `issue_identities` refuses the indexes above the maximum, which follow once none is free.
    let devices = register
        .list_free_indexes(enrollments.len())
        .into_iter()
        .chain((DeviceId::MAX.0 + 1..).map(DeviceId));
    let enrollments: Vec<_> = devices.zip(enrollments.iter().cloned()).collect();
    issue_identities(&authority, register, &enrollments)?;
    Ok(enrollments.into_iter().map(|(device, _)| device).collect())
}

/// Enrolls devices under indexes that the caller picks, for a fleet that enrolls on several machines.
/// The caller must not give one index to two devices.
pub fn enroll_devices_with_ids(fleet_directory: &Path, enrollments: &[(DeviceId, Enrollment)]) -> Result<()> {
    issue_identities(&load_authority(fleet_directory)?, Register::open(fleet_directory)?, enrollments)
}

/// Signs a revocation or a write-off, for any node's [`submit_notice`](crate::Node::submit_notice).
/// A revocation is also recorded in the register.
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
    if let Notice::Revocation { device } = notice {
        let mut register = Register::open(fleet_directory)?;
        register.records.iter_mut().for_each(|record| record.is_revoked |= record.device == device);
        register.save()?;
    }
    Ok(result)
}

fn build_signed_notice(fleet_directory: &Path, notice: Notice) -> Result<SignedNotice> {
    let authority = load_authority(fleet_directory)?;
    match notice {
        Notice::Revocation { device } => {
            if !list_devices(fleet_directory)?.iter().any(|record| record.device == device) {
                return Err(Error::InvalidArgument(format!("device {} is not in the register", device.0)));
            }
        }
        Notice::WriteOff { range } if !notice.is_valid() => {
            let (first, last, limit) = (range.first, range.last, Notice::MAX_WRITE_OFF_COUNT);
            return Err(Error::InvalidArgument(format!(
                "write-off range {first} to {last} must have 1 to {limit} entries"
            )));
        }
        Notice::WriteOff { .. }
        | Notice::Duplicates { .. }
        | Notice::ProvenRetry { .. }
        | Notice::Redirection(_)
        | Notice::LostVersions(_) => {}
    }
    let signature = authority.key().sign(&notice.to_bytes()).expect("Ed25519 signing cannot fail");
    Ok(SignedNotice { notice, signature })
}

type Authority = CertifiedIssuer<'static, KeyPair>;

fn derive_key(seed: [u8; 32]) -> KeyPair {
    KeyPair::try_from([&PKCS8_PREFIX[..], &seed].concat()).expect("any 32 bytes are an Ed25519 seed")
}

fn build_authority(key: KeyPair) -> Authority {
    CertifiedIssuer::self_signed(build_authority_parameters(), key).expect("the parameters are constant")
}

fn load_authority(fleet_directory: &Path) -> Result<Authority> {
    let path = fleet_directory.join(AUTHORITY_FILE_NAME);
    if !path.exists() && has_devices(fleet_directory)? {
        return Err(describe_missing_authority(&path));
    }
    let pem = read_fleet_file(&path)?;
    let key =
        PrivatePkcs8KeyDer::from_pem_slice(&pem).map_err(|reason| Error::invalid_file(&path, reason))?;
    let key = KeyPair::try_from(&key).map_err(|reason| Error::invalid_file(&path, reason))?;
    // Any 32 bytes are a key, so only the certificate shows that they have changed.
    let public_key = key.public_key_raw();
    let lacks_key = |certificate: CertificateDer<'_>| {
        !certificate.windows(public_key.len()).any(|part| part == public_key)
    };
    if CertificateDer::from_pem_slice(&pem).is_ok_and(lacks_key) {
        return Err(Error::invalid_file(
            &path,
            "its key does not match its certificate; restore it from a backup",
        ));
    }
    Ok(build_authority(key))
}

fn describe_missing_authority(path: &Path) -> Error {
    Error::InvalidArgument(format!(
        "{} does not exist, but its fleet directory has enrolled devices; put the fleet's key back, or use another \
         directory for a new fleet",
        path.display()
    ))
}

/// Saves the register before any certificate, so that a crash cannot give one index to two devices.
fn issue_identities(
    authority: &Authority,
    mut register: Register,
    enrollments: &[(DeviceId, Enrollment)],
) -> Result<()> {
    let mut devices: HashSet<_> = register.records.iter().map(|record| record.device).collect();
    let mut directories = HashSet::new();
    for &(device, ref enrollment) in enrollments {
        validate_enrollment(enrollment)?;
        if device > DeviceId::MAX || !devices.insert(device) {
            let (index, maximum) = (device.0, DeviceId::MAX.0);
            return Err(Error::InvalidArgument(format!(
                "device index {index} is taken or exceeds {maximum}"
            )));
        }
        if !directories.insert(&enrollment.data_directory) {
            let directory = enrollment.data_directory.display();
            return Err(Error::InvalidArgument(format!("data directory {directory} is listed twice")));
        }
        let (name, is_archive) = (enrollment.name.clone(), enrollment.is_archive);
        register.add_record(DeviceRecord { device, name, is_archive, is_revoked: false });
    }
    for directory in directories {
        create_private_directory(directory).map_err(Error::for_path("create", directory))?;
    }
    register.save()?;
    enrollments.par_iter().try_for_each(|(device, enrollment)| write_identity(authority, *device, enrollment))
}

fn validate_enrollment(Enrollment { data_directory, name, .. }: &Enrollment) -> Result<()> {
    if !(1..=MAX_DEVICE_NAME_LENGTH).contains(&name.len()) || name.contains(char::is_control) {
        return Err(Error::InvalidArgument(format!(
            "device name {name:?} must have 1 to {MAX_DEVICE_NAME_LENGTH} bytes and no control characters"
        )));
    }
    let mut entries = match fs::read_dir(data_directory) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries.map_err(Error::for_path("list", data_directory))?,
    };
    // The root of a newly formatted ext4 volume holds `lost+found`.
    if entries.any(|entry| !entry.is_ok_and(|entry| entry.file_name() == "lost+found")) {
        let directory = data_directory.display();
        return Err(Error::InvalidArgument(format!("data directory {directory} is not empty")));
    }
    Ok(())
}

fn write_identity(authority: &Authority, device: DeviceId, enrollment: &Enrollment) -> Result<()> {
    let key = derive_key(rand::random());
    let certificate = build_device_parameters(device, &enrollment.name, enrollment.is_archive)
        .signed_by(&key, authority)
        .expect("a UTF-8 name and a serial number can always be encoded");
    let identity = key.serialize_pem() + &certificate.pem() + &authority.pem();
    let token = generate_token();
    let directory = &enrollment.data_directory;
    replace_file(&directory.join(TOKEN_FILE_NAME), token.as_bytes())
        .and_then(|()| replace_file(&directory.join(IDENTITY_FILE_NAME), identity.as_bytes()))
        .and_then(|()| sync_parent_directory(directory))
        .map_err(Error::for_path("write to", directory))
}
