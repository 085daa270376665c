//! Signatures on data that reaches other devices outside a session.

use super::Node;
use crate::{DeviceInfo, DeviceSignature, Error, Result};

impl Node {
    /// Signs `message` as this device. `context` names the purpose, and the signature is invalid for any other.
    pub fn sign_message(&self, context: &str, message: &[u8]) -> DeviceSignature {
        self.0.signer.sign_message(context, message)
    }

    /// Returns the device that has signed `message`, if this device would accept a session with it, or is that device.
    pub fn verify_signature(
        &self,
        context: &str,
        message: &[u8],
        signature: &DeviceSignature,
    ) -> Result<DeviceInfo> {
        let signer = signature.verify(&self.host().trust, context, message)?;
        let DeviceInfo { device, name, .. } = &signer;
        if self.view().is_revoked(*device) || self.writer().unsaved_revocations.contains(*device) {
            return Err(Error::InvalidArgument(format!(
                "the signer, device {} ({name:?}), is revoked",
                device.0
            )));
        }
        Ok(signer)
    }
}
