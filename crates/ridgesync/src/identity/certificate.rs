//! The certificate profile, and the checks that need only the authority's public key.
//!
//! A device certificate is X.509 with an Ed25519 key and no extensions, about 200 bytes. Its serial
//! number is a role byte and the 24-bit device index, and its common name is the device name.
//!
//! A delegate's certificate can stand between it and the authority's. Its serial number is a role byte, and the first
//! and the end of the indexes that it may certify.

use std::ops::Range;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, KeyPair, date_time_ymd};
use ridgesync_core::{DeviceId, SignedNotice};
use ring::digest::{SHA256, digest};
use ring::signature::{ED25519, ED25519_PUBLIC_KEY_LEN, UnparsedPublicKey};
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use serde::{Deserialize, Serialize};
use webpki::{EndEntityCert, KeyUsage};

/// What a device's certificate says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DeviceInfo {
    /// The index in the fleet's register.
    #[schema(value_type = u32)]
    pub device: DeviceId,
    /// The name given at enrollment.
    pub name: String,
    /// Whether the device stores every board.
    pub is_archive: bool,
    /// The fingerprint of the fleet's authority, 16 hexadecimal digits.
    pub fleet: String,
}

/// The longest device name, in UTF-8 bytes.
pub const MAX_DEVICE_NAME_LENGTH: usize = 64;

const TABLET_ROLE: u8 = 1;
const ARCHIVE_ROLE: u8 = 2;
const DELEGATE_ROLE: u8 = 3;

/// The DER bytes before the name in a subject that has only a common name of under 118 bytes.
const SUBJECT_PREFIX_LENGTH: usize = 11;

/// Certificates are checked as of 2020 instead of the wall clock, so no clock locks a device out.
const VERIFICATION_TIME: Duration = Duration::from_secs(1_600_000_000);

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PublicKey(pub [u8; ED25519_PUBLIC_KEY_LEN]);

impl PublicKey {
    /// The key that `certificate` certifies.
    pub(crate) fn parse(certificate: &CertificateDer<'_>) -> Result<Self, webpki::Error> {
        Self::from_key_info(&EndEntityCert::try_from(certificate)?.subject_public_key_info())
    }

    pub(super) fn is_signer(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }

    fn from_key_info(key_info: &[u8]) -> Result<Self, webpki::Error> {
        key_info.last_chunk().copied().map(Self).ok_or(webpki::Error::BadDer)
    }
}

/// The public half of a fleet's certificate authority.
#[derive(Clone, Debug)]
pub(crate) struct FleetTrust {
    anchor: TrustAnchor<'static>,
    fingerprint: String,
}

impl FleetTrust {
    pub(crate) fn new(certificate: &CertificateDer<'_>) -> Result<Self, webpki::Error> {
        let anchor = webpki::anchor_from_trusted_cert(certificate)?.to_owned();
        let fingerprint = hex::encode(&digest(&SHA256, &anchor.subject_public_key_info).as_ref()[..8]);
        Ok(Self { anchor, fingerprint })
    }

    pub(crate) fn fingerprint(&self) -> &str {
        &self.fingerprint
    }

    /// Checks that the authority signed `certificate`, or a delegate in `intermediates` that may certify it, and returns
    /// the device that it names.
    pub(crate) fn verify_device(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
    ) -> Result<DeviceInfo, webpki::Error> {
        if intermediates.len() > 1 {
            return Err(webpki::Error::MaximumPathDepthExceeded);
        }
        EndEntityCert::try_from(certificate)?.verify_for_usage(
            &[webpki::ring::ED25519],
            std::slice::from_ref(&self.anchor),
            intermediates,
            UnixTime::since_unix_epoch(VERIFICATION_TIME),
            KeyUsage::client_auth(),
            None,
            None,
        )?;
        let info = self.parse_device(certificate)?;
        for delegate in intermediates {
            if info.is_archive || !parse_delegated_indexes(delegate)?.contains(&info.device.0) {
                return Err(webpki::Error::NameConstraintViolation);
            }
        }
        Ok(info)
    }

    /// Like [`FleetTrust::verify_device`], for a device's certificate followed by its delegate's. Also returns its key.
    pub(super) fn verify_chain(&self, chain: &[Vec<u8>]) -> Option<(DeviceInfo, PublicKey)> {
        let chain = Vec::from_iter(chain.iter().map(|bytes| CertificateDer::from(bytes.as_slice())));
        let (certificate, intermediates) = chain.split_first()?;
        Some((self.verify_device(certificate, intermediates).ok()?, PublicKey::parse(certificate).ok()?))
    }

    /// Whether the authority signed `notice`, or it needs no signature.
    pub(crate) fn is_authentic(&self, notice: &SignedNotice) -> bool {
        !notice.notice.is_order()
            || PublicKey::from_key_info(&self.anchor.subject_public_key_info)
                .is_ok_and(|key| key.is_signer(&notice.notice.to_bytes(), &notice.signature))
    }

    /// Returns the device that a verified `certificate` names.
    pub(crate) fn parse_device(&self, certificate: &CertificateDer<'_>) -> Result<DeviceInfo, webpki::Error> {
        let certificate = EndEntityCert::try_from(certificate)?;
        let &[role @ (TABLET_ROLE | ARCHIVE_ROLE), high, middle, low] = certificate.serial() else {
            return Err(webpki::Error::InvalidSerialNumber);
        };
        let name = certificate.subject().get(SUBJECT_PREFIX_LENGTH..).ok_or(webpki::Error::BadDer)?;
        Ok(DeviceInfo {
            device: DeviceId(u32::from_be_bytes([0, high, middle, low])),
            name: String::from_utf8_lossy(name).into_owned(),
            is_archive: role == ARCHIVE_ROLE,
            fleet: self.fingerprint.clone(),
        })
    }
}

/// The fields of the authority's self-signed certificate.
pub(super) fn build_authority_parameters() -> CertificateParams {
    let mut parameters = build_parameters("fleet");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters
}

/// The fields of the certificate of a delegate that may certify tablets with `indexes`.
pub(super) fn build_delegate_parameters(indexes: &Range<u32>) -> CertificateParams {
    let serial_number = [&[DELEGATE_ROLE][..], &indexes.start.to_be_bytes(), &indexes.end.to_be_bytes()];
    let mut parameters = build_parameters("delegate");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.serial_number = Some(serial_number.concat().into());
    parameters
}

/// The indexes in a delegate's `certificate`, which are never empty.
pub(super) fn parse_delegated_indexes(certificate: &CertificateDer<'_>) -> Result<Range<u32>, webpki::Error> {
    let certificate = EndEntityCert::try_from(certificate)?;
    let parse_serial_number = || {
        let (&[start, end], []) = certificate.serial().strip_prefix(&[DELEGATE_ROLE])?.as_chunks::<4>()
        else {
            return None;
        };
        Some(u32::from_be_bytes(start)..u32::from_be_bytes(end)).filter(|indexes| !indexes.is_empty())
    };
    parse_serial_number().ok_or(webpki::Error::InvalidSerialNumber)
}

/// The content of a key file.
pub(super) fn encode_pem(key: &KeyPair, chain: &[CertificateDer<'_>]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let certificates = Vec::from_iter(chain.iter().map(|der| pem::Pem::new("CERTIFICATE", der.to_vec())));
    key.serialize_pem() + &String::from_iter(certificates.iter().map(|pem| pem::encode_config(pem, config)))
}

/// The fields of a device's certificate.
pub(super) fn build_device_parameters(device: DeviceId, name: &str, is_archive: bool) -> CertificateParams {
    let mut serial_number = device.0.to_be_bytes();
    serial_number[0] = if is_archive { ARCHIVE_ROLE } else { TABLET_ROLE };
    let mut parameters = build_parameters(name);
    parameters.serial_number = Some(serial_number.to_vec().into());
    parameters
}

fn build_parameters(common_name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = date_time_ymd(1970, 1, 1);
    parameters.not_after = date_time_ymd(9999, 12, 31);
    parameters
}
