//! The identity files of a data directory.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::Path;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::certificate::{DeviceInfo, FleetTrust};
use super::issuer::parse_seed;
use crate::files::open_private_file;
use crate::storage::read_intact_content;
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
    Ok(read_enrolled_file(data_directory, TOKEN_FILE_NAME)?.trim().to_owned())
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
    hex::encode(rand::random::<[u8; 32]>())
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
        let text = read_enrolled_file(data_directory, IDENTITY_FILE_NAME)?;
        Self::parse(text.as_bytes())
            .map_err(|reason| Error::invalid_file(&data_directory.join(IDENTITY_FILE_NAME), reason))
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

fn read_enrolled_file(data_directory: &Path, file_name: &str) -> Result<String> {
    let path = data_directory.join(file_name);
    fs::read_to_string(&path).map_err(|cause| match cause.kind() {
        ErrorKind::NotFound => Error::InvalidArgument(format!(
            "data directory {} has no {file_name}; create it with `ridgesync enroll`",
            data_directory.display()
        )),
        _ => Error::for_path("read", &path)(cause),
    })
}
