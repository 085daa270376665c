//! Mutual TLS 1.3 with the fewest bytes: one key share, one signature scheme, one certificate a side, or two
//! for a tablet that a delegate has enrolled.
//!
//! Session tickets are off. journal/decisions/tls.md has the byte counts with and without them.

use std::fmt;
use std::sync::Arc;

use ridgesync_core::{DeviceId, PROTOCOL_VERSION};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

use crate::identity::{FleetTrust, Identity};

const ALGORITHMS: WebPkiSupportedAlgorithms = WebPkiSupportedAlgorithms {
    all: &[webpki::ring::ED25519],
    mapping: &[(SignatureScheme::ED25519, &[webpki::ring::ED25519])],
};

/// The end reason of a session whose peer has the revocation of this device.
pub(crate) const OWN_REVOCATION_REASON: &str = "this device is revoked";

/// Tells whether a device has been revoked.
pub(crate) type RevocationCheck = Box<dyn Fn(DeviceId) -> bool + Send + Sync>;

/// The ALPN name of the wire protocol.
pub(super) fn get_protocol_name() -> String {
    format!("ridgesync/{PROTOCOL_VERSION}")
}

/// The ALPN name of a connection that continues the byte stream of an open session.
pub(super) fn get_redial_name() -> String {
    format!("{}/redial", get_protocol_name())
}

pub(super) fn build_configs(
    identity: &Identity,
    is_revoked: RevocationCheck,
) -> Result<(ClientConfig, ServerConfig), Error> {
    #[expect(deprecated, reason = "a post-quantum key share would take over half of the 4 KB of a reconnect")]
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    });
    let verifier =
        FleetVerifier { trust: identity.trust.clone(), own_device: identity.info.device, is_revoked };
    let verifier = Arc::new(verifier);
    let chain = identity.chain.clone();

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_auth_cert(chain.clone(), identity.key.clone_key())?;
    client.alpn_protocols = vec![get_protocol_name().into_bytes()];
    client.resumption = Resumption::disabled();
    client.enable_sni = false;

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, identity.key.clone_key())?;
    server.alpn_protocols = [&client.alpn_protocols[..], &[get_redial_name().into_bytes()]].concat();
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Explains an error of a TLS stream in the fleet's terms.
pub(crate) fn describe_error(error: &std::io::Error) -> String {
    let description = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(
            Error::NoApplicationProtocol | Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => {
            return describe_version_mismatch();
        }
        Some(Error::InvalidCertificate(CertificateError::Revoked)) => "the peer is revoked",
        Some(Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure)) => {
            "the peer has this device's own identity"
        }
        Some(Error::InvalidCertificate(_) | Error::NoCertificatesPresented) => {
            "the peer is not a device of this fleet"
        }
        Some(Error::AlertReceived(AlertDescription::CertificateRevoked)) => OWN_REVOCATION_REASON,
        Some(Error::AlertReceived(AlertDescription::UnknownCA)) => "the peer belongs to another fleet",
        Some(Error::AlertReceived(AlertDescription::AccessDenied)) => {
            "the peer has this device's own identity"
        }
        _ => return error.to_string(),
    };
    description.to_owned()
}

pub(super) fn describe_version_mismatch() -> String {
    format!("the peer does not speak protocol {}; upgrade the older of the two", get_protocol_name())
}

/// Accepts exactly the fleet's other devices that are not revoked. Host names and dates play no part.
struct FleetVerifier {
    trust: FleetTrust,
    own_device: DeviceId,
    is_revoked: RevocationCheck,
}

impl FleetVerifier {
    fn verify_peer(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
    ) -> Result<(), Error> {
        let peer = self
            .trust
            .verify_device(certificate, intermediates)
            .map_err(|_| CertificateError::UnknownIssuer)?
            .device;
        if peer == self.own_device {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        if (self.is_revoked)(peer) { Err(CertificateError::Revoked.into()) } else { Ok(()) }
    }
}

impl fmt::Debug for FleetVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FleetVerifier").field("trust", &self.trust).finish_non_exhaustive()
    }
}

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &ALGORITHMS)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            ALGORITHMS.supported_schemes()
        }
    };
}

impl ServerCertVerifier for FleetVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_peer(certificate, intermediates).map(|()| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for FleetVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_peer(certificate, intermediates).map(|()| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
