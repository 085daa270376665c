//! The identity files of a data directory.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use ring::signature::{Ed25519KeyPair, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::certificate::{DeviceInfo, FleetTrust, PublicKey};
use super::issuer::parse_seed;
use crate::files::open_private_file;
use crate::redundant_file::{load_redundant_file, read_redundant_file};
use crate::storage::read_intact_content;
use crate::system_random::generate_random;
use crate::{Error, Result};

/// The device's private key, its certificate, its delegate's if it has one, and the authority's.
pub(crate) const IDENTITY_FILE_NAME: &str = "identity.pem";
pub(super) const TOKEN_FILE_NAME: &str = "api-token";

/// Reads which device `data_directory` belongs to. The node may be running.
pub fn read_device_info(data_directory: &Path) -> Result<DeviceInfo> {
    Ok(Identity::load(data_directory)?.info)
}

/// Reads the bearer token of the HTTP API.
pub fn read_api_token(data_directory: &Path) -> Result<String> {
    let token = fs::read_to_string(data_directory.join(TOKEN_FILE_NAME));
    Ok(token.map_err(|cause| describe_read_error(data_directory, TOKEN_FILE_NAME, cause))?.trim().to_owned())
}

/// Like [`read_api_token`], but replaces a token that is missing, or that no client could send.
pub(crate) fn read_or_replace_api_token(data_directory: &Path) -> Result<String> {
    let path = data_directory.join(TOKEN_FILE_NAME);
    if has_bad_sector(&path, data_directory) {
        fs::remove_file(&path).map_err(Error::for_path("remove", &path))?;
    }
    let token = String::from_utf8(read_intact_content(&path)?).unwrap_or_default().trim().to_owned();
    if !token.is_empty() && !token.contains(char::is_control) {
        return Ok(token);
    }
    tracing::error!("{} is missing or damaged; clients must read the new token", path.display());
    let token = generate_token();
    // Overwriting the file needs no free space.
    let write_token = |mut file: fs::File| {
        file.write_all(token.as_bytes())?;
        file.set_len(token.len() as u64).and_then(|()| file.sync_all())
    };
    open_private_file(&path).and_then(write_token).map_err(Error::for_path("write", &path))?;
    Ok(token)
}

/// Whether each of three reads of `path` fails with `EIO`, while the identity in `data_directory` stays readable.
pub(crate) fn has_bad_sector(path: &Path, data_directory: &Path) -> bool {
    const EIO: i32 = 5;
    let control_path = &data_directory.join(IDENTITY_FILE_NAME);
    let is_io_error = |error: std::io::Error| cfg!(unix) && error.raw_os_error() == Some(EIO);
    (0..3).all(|_| fs::read(path).is_err_and(is_io_error) && fs::read(control_path).is_ok())
}

pub(super) fn generate_token() -> String {
    hex::encode(generate_random::<[u8; 32]>())
}

/// A device's credentials.
pub(crate) struct Identity {
    pub info: DeviceInfo,
    pub key: PrivateKeyDer<'static>,
    /// The 32 bytes from which `key` is derived.
    pub seed: [u8; 32],
    /// The device's certificate, and its delegate's if it has one.
    pub chain: Vec<CertificateDer<'static>>,
    pub trust: FleetTrust,
}

impl Identity {
    pub(crate) fn load(data_directory: &Path) -> Result<Self> {
        Ok(Self::read_file(data_directory)?.0)
    }

    /// The identity and its PEM, from the copy of the file if that is missing or damaged.
    pub(crate) fn read_file(data_directory: &Path) -> Result<(Self, Vec<u8>)> {
        read_redundant_file(&data_directory.join(IDENTITY_FILE_NAME), Self::parse_file)
            .map_err(|cause| describe_read_error(data_directory, IDENTITY_FILE_NAME, cause))
    }

    /// Writes the file or its copy again, if one is missing or damaged. The caller must hold the directory's lock.
    pub(crate) fn repair_file(data_directory: &Path) {
        // The start has read the identity already.
        let _ = load_redundant_file(&data_directory.join(IDENTITY_FILE_NAME), Self::parse_file);
    }

    /// No signature covers the private key, so only a comparison with the certificate detects its damage.
    fn parse_file(pem: &[u8]) -> io::Result<Self> {
        let describe_damage = |reason: String| io::Error::new(ErrorKind::InvalidData, reason);
        let identity = Self::parse(pem).map_err(|reason| describe_damage(reason.to_string()))?;
        let key = Ed25519KeyPair::from_pkcs8_maybe_unchecked(identity.key.secret_der()).ok();
        let is_matching = PublicKey::parse(&identity.chain[0])
            .is_ok_and(|public_key| key.is_some_and(|key| key.public_key().as_ref() == public_key.0));
        if is_matching {
            Ok(identity)
        } else {
            Err(describe_damage("the private key does not match the certificate".into()))
        }
    }

    pub(super) fn parse(pem: &[u8]) -> Result<Self, Box<dyn std::error::Error>> {
        let mut chain = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
        let [certificate, intermediates @ .., authority] = chain.as_slice() else {
            return Err(format!("expected 2 certificates, found {}", chain.len()).into());
        };
        let trust = FleetTrust::new(authority)?;
        let info = trust.verify_device(certificate, intermediates)?;
        chain.pop();
        let key = PrivateKeyDer::from_pem_slice(pem)?;
        let seed = parse_seed(key.secret_der()).ok_or("the private key is not an Ed25519 key")?;
        Ok(Self { info, key, seed, chain, trust })
    }
}

fn describe_read_error(data_directory: &Path, file_name: &str, cause: io::Error) -> Error {
    let path = data_directory.join(file_name);
    match cause.kind() {
        ErrorKind::NotFound => Error::InvalidArgument(format!(
            "data directory {} has no {file_name}; create it with `ridgesync enroll`",
            data_directory.display()
        )),
        ErrorKind::InvalidData => Error::invalid_file(&path, cause),
        _ => Error::for_path("read", &path)(cause),
    }
}
