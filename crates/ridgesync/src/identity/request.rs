//! Enrollment in which the private key never leaves its device: a request, its approval, and the completion.
//!
//! The request, the approval and an exported certificate are single lines of text without secrets.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rcgen::{KeyPair, SigningKey};
use ridgesync_core::varint::Reader;
use ridgesync_core::{BoardId, DeviceId};
use rustls::pki_types::CertificateDer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::authority::{check_role, validate_name, write_identity};
use super::certificate::{DeviceInfo, PublicKey, build_device_parameters, encode_pem};
use super::device::{IDENTITY_FILE_NAME, Identity};
use super::issuer::{Issuer, derive_key, get_public_key, parse_private_key};
use super::locked_authority::LockedAuthority;
use super::register::{DeviceRecord, Register};
use crate::files::{
    check_empty_directory, create_private_directory, remove_temporary_file, replace_file,
    sync_parent_directory,
};
use crate::storage::{read_checksummed, write_checksummed};
use crate::system_random::generate_random;
use crate::{Error, Result, open_replica};

/// The private key of a device between its request and the completion.
const KEY_FILE_NAME: &str = "enrollment-key.pem";

const REQUEST_PREFIX: &str = "ridgesync-request-1:";
const APPROVAL_PREFIX: &str = "ridgesync-approval-1:";
const CERTIFICATE_PREFIX: &str = "ridgesync-certificate-1:";

/// The result of [`approve_enrollment`].
#[derive(Clone, Debug, Serialize)]
pub struct ApprovedEnrollment {
    /// The device's index.
    pub device: DeviceId,
    /// The name in its request.
    pub name: String,
    /// The text for [`complete_enrollment`].
    pub approval: String,
}

#[derive(Serialize, Deserialize)]
struct Request {
    name: String,
    public_key: [u8; 32],
    /// Proves that the sender has the private key.
    signature: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Approval {
    /// From the device's certificate to the authority's.
    chain: Vec<Vec<u8>>,
    boards: Vec<BoardId>,
}

/// Creates a private key in the empty `data_directory`, and returns the text for [`approve_enrollment`]. A repeated call
/// uses the same key.
pub fn request_enrollment(data_directory: &Path, name: &str) -> Result<String> {
    validate_name("device", name)?;
    let key = match read_key(data_directory)? {
        Some(key) => key,
        None => {
            let (key, path) = (derive_key(generate_random()), data_directory.join(KEY_FILE_NAME));
            remove_temporary_file(&path);
            check_empty_directory("data directory", data_directory)?;
            create_private_directory(data_directory)
                .and_then(|()| replace_file(&path, key.serialize_pem().as_bytes()))
                .and_then(|()| sync_parent_directory(data_directory))
                .map_err(Error::for_path("write to", data_directory))?;
            key
        }
    };
    let signature = key.sign(&encode_signed_name(name)).expect("Ed25519 signing cannot fail");
    let request = Request { name: name.to_owned(), public_key: get_public_key(&key).0, signature };
    Ok(encode_text(REQUEST_PREFIX, &request))
}

/// Enrolls the device that made `request`, which will join `boards`. A repeated request keeps its index.
pub fn approve_enrollment(
    fleet_directory: &Path,
    request: &str,
    is_archive: bool,
    boards: &[BoardId],
) -> Result<ApprovedEnrollment> {
    let Request { name, public_key, signature } = decode_text("request", REQUEST_PREFIX, request)?;
    validate_name("device", &name)?;
    let public_key = PublicKey(public_key);
    if !public_key.is_signer(&encode_signed_name(&name), &signature) {
        return Err(Error::InvalidArgument("the request has an invalid signature".to_owned()));
    }
    if is_archive && !boards.is_empty() {
        return Err(Error::InvalidArgument("an archive stores every board, so it joins none".to_owned()));
    }
    let issuer = Issuer::load(fleet_directory)?;
    check_role(&issuer, is_archive)?;
    let mut register = Register::open(fleet_directory, issuer.indexes())?;
    let key_text = Some(hex::encode(public_key.0));
    let device = match register.records.iter().find(|record| record.public_key == key_text) {
        Some(record) if record.is_revoked || (&record.name, record.is_archive) != (&name, is_archive) => {
            return Err(Error::InvalidArgument(format!(
                "the key of the request belongs to device {} ({:?}), which is revoked or has another name or role; \
                 make a request in an empty data directory",
                record.device.0, record.name
            )));
        }
        Some(record) => record.device,
        None => {
            let (device, name) = (register.list_free_indexes(1)?[0], name.clone());
            let record = DeviceRecord { device, name, is_archive, is_revoked: false, public_key: key_text };
            register.add_record(record);
            device
        }
    };
    register.save()?;
    let chain = issuer.issue_chain(&build_device_parameters(device, &name, is_archive), &public_key);
    let approval =
        Approval { chain: chain.iter().map(|der| der.to_vec()).collect(), boards: boards.to_vec() };
    Ok(ApprovedEnrollment { device, name, approval: encode_text(APPROVAL_PREFIX, &approval) })
}

/// Makes the `data_directory` of a request that of the approved device, and joins the approval's boards. An interrupted
/// call can be repeated.
pub fn complete_enrollment(data_directory: &Path, approval: &str) -> Result<DeviceInfo> {
    let Approval { chain, boards } = decode_text("approval", APPROVAL_PREFIX, approval)?;
    let (directory, identity_path) = (data_directory.display(), data_directory.join(IDENTITY_FILE_NAME));
    let Some(key) = read_key(data_directory)? else {
        let state = if identity_path.exists() { "is already enrolled" } else { "has made no request" };
        return Err(Error::InvalidArgument(format!("data directory {directory} {state}")));
    };
    let chain = Vec::from_iter(chain.into_iter().map(CertificateDer::from));
    let pem = encode_pem(&key, &chain);
    let info = Identity::parse(pem.as_bytes())
        .map_err(|reason| Error::InvalidArgument(format!("the approval is invalid: {reason}")))?
        .info;
    if PublicKey::parse(&chain[0]) != Ok(get_public_key(&key)) {
        return Err(Error::InvalidArgument(format!(
            "the approval is for the request of {:?} in another data directory than {directory}",
            info.name
        )));
    }
    if !identity_path.exists() {
        write_identity(data_directory, &pem)?;
    } else if Identity::load(data_directory)?.info != info {
        return Err(Error::InvalidArgument(format!("data directory {directory} has used another approval")));
    }
    if !boards.is_empty() {
        let mut replica = open_replica(data_directory)?;
        replica.change_replica_set(&boards, &[])?;
        replica.flush()?;
    }
    let key_path = data_directory.join(KEY_FILE_NAME);
    fs::remove_file(&key_path).map_err(Error::for_path("remove", &key_path))?;
    Ok(info)
}

/// The certificate of the device in `data_directory`, for [`register_certificates`]. The node may be running.
pub fn export_certificate(data_directory: &Path) -> Result<String> {
    let chain = Identity::load(data_directory)?.chain;
    Ok(encode_text(CERTIFICATE_PREFIX, &Vec::from_iter(chain.iter().map(|der| der.to_vec()))))
}

/// Records the names and public keys of devices that a delegate or an earlier release has enrolled, so that they can be
/// granted access. `text` has one or more results of [`export_certificate`]. If one is invalid, none is recorded.
pub fn register_certificates(fleet_directory: &Path, text: &str) -> Result<Vec<DeviceInfo>> {
    let (mut authority, mut devices) = (LockedAuthority::open(fleet_directory)?, Vec::new());
    let text = String::from_iter(text.split_whitespace());
    let mut starts = Vec::from_iter(text.match_indices(CERTIFICATE_PREFIX).map(|(start, _)| start));
    starts.retain(|&start| start > 0);
    for (number, bounds) in (1..).zip([&[0], &starts[..], &[text.len()]].concat().windows(2)) {
        let noun = format!("certificate {number}");
        let chain: Vec<Vec<u8>> = decode_text(&noun, CERTIFICATE_PREFIX, &text[bounds[0]..bounds[1]])?;
        let (info, key) = authority.trust.verify_chain(&chain).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "the {noun} is not of a device of fleet {}",
                authority.trust.fingerprint()
            ))
        })?;
        authority.register.record_key(&info, hex::encode(key.0))?;
        devices.push(info);
    }
    authority.register.save_records()?;
    Ok(devices)
}

fn read_key(data_directory: &Path) -> Result<Option<KeyPair>> {
    let path = data_directory.join(KEY_FILE_NAME);
    match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        pem => parse_private_key(&pem.map_err(Error::for_path("read", &path))?)
            .map(Some)
            .map_err(|reason| Error::invalid_file(&path, reason)),
    }
}

fn encode_signed_name(name: &str) -> Vec<u8> {
    [REQUEST_PREFIX, name].concat().into_bytes()
}

fn encode_text(prefix: &str, value: &impl Serialize) -> String {
    let mut bytes = Vec::new();
    write_checksummed(&mut bytes, &postcard::to_stdvec(value).expect("every field has a known length"));
    prefix.to_owned() + &BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

/// Ignores white space, which a messenger may have inserted.
fn decode_text<T: DeserializeOwned>(noun: &str, prefix: &str, text: &str) -> Result<T> {
    let text = String::from_iter(text.split_whitespace());
    let body = text.strip_prefix(prefix).ok_or_else(|| {
        Error::InvalidArgument(format!("the {noun} starts with {:?}: expected {prefix:?}", get_start(&text)))
    })?;
    let decode_body = || {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(body).ok()?;
        postcard::from_bytes(read_checksummed(&mut Reader::new(&bytes)).ok()?).ok()
    };
    decode_body()
        .ok_or_else(|| Error::InvalidArgument(format!("the {noun} is truncated or altered; copy it again")))
}

fn get_start(text: &str) -> &str {
    &text[..text.floor_char_boundary(APPROVAL_PREFIX.len())]
}
