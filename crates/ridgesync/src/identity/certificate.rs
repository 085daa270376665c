//! The certificate profile, and the checks that need only the authority's public key.
//!
//! A device certificate is X.509 with an Ed25519 key and no extensions, about 200 bytes. Its serial
//! number is a role byte and the 24-bit device index, and its common name is the device name.

use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, date_time_ymd};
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

/// The DER bytes before the name in a subject that has only a common name of under 118 bytes.
const SUBJECT_PREFIX_LENGTH: usize = 11;

/// Certificates are checked as of 2020 instead of the wall clock, so no clock locks a device out.
const VERIFICATION_TIME: Duration = Duration::from_secs(1_600_000_000);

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

    /// Checks that the authority signed `certificate`, and returns the device that it names.
    pub(crate) fn verify_device(
        &self,
        certificate: &CertificateDer<'_>,
    ) -> Result<DeviceInfo, webpki::Error> {
        EndEntityCert::try_from(certificate)?.verify_for_usage(
            &[webpki::ring::ED25519],
            std::slice::from_ref(&self.anchor),
            &[],
            UnixTime::since_unix_epoch(VERIFICATION_TIME),
            KeyUsage::client_auth(),
            None,
            None,
        )?;
        self.parse_device(certificate)
    }

    /// Whether the authority signed `notice`, or it needs no signature.
    pub(crate) fn is_authentic(&self, notice: &SignedNotice) -> bool {
        let key_info = &self.anchor.subject_public_key_info;
        let key = UnparsedPublicKey::new(
            &ED25519,
            &key_info[key_info.len().saturating_sub(ED25519_PUBLIC_KEY_LEN)..],
        );
        !notice.notice.is_order() || key.verify(&notice.notice.to_bytes(), &notice.signature).is_ok()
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
