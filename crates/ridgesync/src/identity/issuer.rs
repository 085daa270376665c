//! The key of a fleet directory: the authority's, or a delegate's.

use std::ops::Range;
use std::path::Path;

use rcgen::{CertificateParams, CertifiedIssuer, KeyPair, PublicKeyData, SigningKey};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};

use super::certificate::{
    FleetTrust, PublicKey, build_authority_parameters, build_delegate_parameters, encode_pem,
    parse_delegated_indexes,
};
use super::register::{ALL_INDEXES, has_devices, read_fleet_file};
use crate::{Error, Result};

pub(super) const AUTHORITY_FILE_NAME: &str = "authority.pem";
/// A delegate's private key, its certificate and the authority's certificate.
pub(super) const DELEGATE_FILE_NAME: &str = "delegate.pem";

/// The PKCS #8 encoding of an Ed25519 private key, up to its 32-byte seed (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// Signs certificates.
pub(crate) struct Issuer {
    signer: rcgen::Issuer<'static, KeyPair>,
    /// The certificates from the issuer's own to the authority's.
    chain: Vec<CertificateDer<'static>>,
    /// The device indexes that it may certify.
    indexes: Range<u32>,
}

impl Issuer {
    pub(super) fn from_authority_key(key: KeyPair) -> Self {
        let parameters = build_authority_parameters();
        let certified =
            CertifiedIssuer::self_signed(parameters.clone(), &key).expect("the parameters are constant");
        let chain = vec![certified.der().clone()];
        Self { signer: rcgen::Issuer::new(parameters, key), chain, indexes: ALL_INDEXES }
    }

    /// Loads the authority or the delegate of `fleet_directory`.
    pub(super) fn load(fleet_directory: &Path) -> Result<Self> {
        let path = fleet_directory.join(DELEGATE_FILE_NAME);
        if !path.exists() {
            return Self::load_authority(fleet_directory);
        }
        let (key, chain) = read_key_file(&path)?;
        let [certificate, authority] = chain.as_slice() else {
            return Err(Error::invalid_file(
                &path,
                format!("expected 2 certificates, found {}", chain.len()),
            ));
        };
        let indexes = FleetTrust::new(authority)
            .and(parse_delegated_indexes(certificate))
            .map_err(|reason| Error::invalid_file(&path, reason))?;
        Ok(Self { signer: rcgen::Issuer::new(build_delegate_parameters(&indexes), key), chain, indexes })
    }

    /// Refuses the directory of a delegate.
    pub(crate) fn load_authority(fleet_directory: &Path) -> Result<Self> {
        let path = fleet_directory.join(AUTHORITY_FILE_NAME);
        if fleet_directory.join(DELEGATE_FILE_NAME).exists() {
            return Err(Error::InvalidArgument(format!(
                "fleet directory {} is a delegate's, which can only enroll tablets; use the fleet's own directory",
                fleet_directory.display()
            )));
        }
        if !path.exists() && has_devices(fleet_directory)? {
            return Err(describe_missing_authority(&path));
        }
        Ok(Self::from_authority_key(read_key_file(&path)?.0))
    }

    pub(super) fn indexes(&self) -> Range<u32> {
        self.indexes.clone()
    }

    pub(super) fn build_trust(&self) -> FleetTrust {
        FleetTrust::new(&self.chain[self.chain.len() - 1])
            .expect("the authority's certificate was built or checked")
    }

    pub(super) fn get_seed(&self) -> [u8; 32] {
        parse_seed(self.signer.key().serialized_der()).expect("the key is an Ed25519 key")
    }

    pub(super) fn is_delegate(&self) -> bool {
        self.chain.len() > 1
    }

    /// Certifies `subject`, and returns the chain from its certificate to the authority's.
    pub(super) fn issue_chain(
        &self,
        parameters: &CertificateParams,
        subject: &PublicKey,
    ) -> Vec<CertificateDer<'static>> {
        let certificate = parameters
            .signed_by(subject, &self.signer)
            .expect("a UTF-8 name and a serial number can always be encoded");
        [certificate.into()].into_iter().chain(self.chain.iter().cloned()).collect()
    }

    pub(super) fn sign_bytes(&self, bytes: &[u8]) -> Vec<u8> {
        self.signer.key().sign(bytes).expect("Ed25519 signing cannot fail")
    }

    /// The content of its key file.
    pub(super) fn encode_pem(&self) -> String {
        encode_pem(self.signer.key(), &self.chain)
    }
}

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

pub(super) fn derive_key(seed: [u8; 32]) -> KeyPair {
    KeyPair::try_from([&PKCS8_PREFIX[..], &seed].concat()).expect("any 32 bytes are an Ed25519 seed")
}

/// The inverse of [`derive_key`], for the PKCS #8 encoding `der`.
pub(super) fn parse_seed(der: &[u8]) -> Option<[u8; 32]> {
    der.get(PKCS8_PREFIX.len()..)?.first_chunk().copied()
}

pub(super) fn get_public_key(key: &KeyPair) -> PublicKey {
    PublicKey(key.public_key_raw().try_into().expect("the key is an Ed25519 key"))
}

pub(super) fn parse_private_key(pem: &[u8]) -> Result<KeyPair, Box<dyn std::error::Error>> {
    Ok(KeyPair::from_pkcs8_der_and_sign_algo(
        &PrivatePkcs8KeyDer::from_pem_slice(pem)?,
        &rcgen::PKCS_ED25519,
    )?)
}

pub(super) fn describe_missing_authority(path: &Path) -> Error {
    Error::InvalidArgument(format!(
        "{} does not exist, but its fleet directory has enrolled devices; put the fleet's key back, or use another \
         directory for a new fleet",
        path.display()
    ))
}

/// Returns the key, and the readable certificates.
fn read_key_file(path: &Path) -> Result<(KeyPair, Vec<CertificateDer<'static>>)> {
    let pem = read_fleet_file(path)?;
    let key = parse_private_key(&pem).map_err(|reason| Error::invalid_file(path, reason))?;
    let chain = Vec::from_iter(CertificateDer::pem_slice_iter(&pem).map_while(Result::ok));
    // Any 32 bytes are a key, so only the certificate shows that they have changed.
    let public_key = key.public_key_raw();
    if chain.first().is_some_and(|own| !own.windows(public_key.len()).any(|part| part == public_key)) {
        return Err(Error::invalid_file(
            path,
            "its key does not match its certificate; restore it from a backup",
        ));
    }
    Ok((key, chain))
}
