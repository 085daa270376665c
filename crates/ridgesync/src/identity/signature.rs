//! Signatures by a device, which any other device of the fleet can verify.

use ring::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize};

use super::certificate::{DeviceInfo, FleetTrust};
use super::device::Identity;
use crate::{Error, Result};

/// A signature, and the certificates of the device that made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceSignature {
    chain: Vec<Vec<u8>>,
    signature: Vec<u8>,
}

/// Signs as one device.
pub(crate) struct DeviceSigner {
    key: Ed25519KeyPair,
    chain: Vec<Vec<u8>>,
}

impl DeviceSigner {
    pub(crate) fn new(identity: &Identity) -> Result<Self, ring::error::KeyRejected> {
        Ok(Self {
            key: Ed25519KeyPair::from_pkcs8_maybe_unchecked(identity.key.secret_der())?,
            chain: identity.chain.iter().map(|certificate| certificate.to_vec()).collect(),
        })
    }

    pub(crate) fn sign_message(&self, context: &str, message: &[u8]) -> DeviceSignature {
        let signature = self.key.sign(&encode_message(context, message)).as_ref().to_vec();
        DeviceSignature { chain: self.chain.clone(), signature }
    }
}

impl DeviceSignature {
    /// Returns the signer, which may be revoked.
    pub(crate) fn verify(&self, trust: &FleetTrust, context: &str, message: &[u8]) -> Result<DeviceInfo> {
        let (signer, key) = trust.verify_chain(&self.chain).ok_or_else(|| {
            Error::InvalidArgument(format!("the signer is not a device of fleet {}", trust.fingerprint()))
        })?;
        if !key.is_signer(&encode_message(context, message), &self.signature) {
            let (index, name) = (signer.device.0, signer.name);
            return Err(Error::InvalidArgument(format!(
                "the signature of device {index} ({name:?}) does not match the data"
            )));
        }
        Ok(signer)
    }
}

/// The prefix differs from that of a TLS handshake, which the same key signs.
fn encode_message(context: &str, message: &[u8]) -> Vec<u8> {
    postcard::to_extend(&(context, message), b"ridgesync device signature 1\0".to_vec())
        .expect("every field has a known length")
}
