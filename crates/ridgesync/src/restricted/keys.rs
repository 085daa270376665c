//! The keys of a group's epochs, and their encryption for one device.
//!
//! The key of an epoch is the hash of the next one's (key regression), and the last one is derived from the authority's
//! key. So one key opens all earlier values, and the fleet directory stores no further secret.

use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use ring::digest::{SHA512, digest};
use ring::hmac;
use serde::{Deserialize, Serialize};

/// Counts the rotations of a group's key.
pub(super) type Epoch = u16;

/// The secret of one epoch of one group.
#[derive(Clone, PartialEq)]
pub(super) struct EpochKey([u8; 32]);

/// An [`EpochKey`] that only one device can decrypt: HPKE (RFC 9180) to the X25519 form of its certificate's key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct WrappedKey {
    encapsulated_key: [u8; 32],
    ciphertext: Vec<u8>,
}

impl EpochKey {
    pub fn derive(authority_seed: &[u8; 32], group: &str, epoch: Epoch) -> Self {
        let last = Self(*authority_seed).derive_secret(&format!("ridgesync access group 1\0{group}"));
        (epoch..Epoch::MAX).fold(Self(last), |key, _| key.derive_previous())
    }

    pub fn derive_previous(&self) -> Self {
        Self(self.derive_secret("previous epoch"))
    }

    /// An independent secret for each `purpose`.
    pub fn derive_secret(&self, purpose: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose.as_bytes());
        tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// Returns `None` unless `public_key` is a valid Ed25519 key.
    pub fn wrap_for(&self, public_key: [u8; 32], group: &str, epoch: Epoch) -> Option<WrappedKey> {
        let point = CompressedEdwardsY(public_key).decompress()?.to_montgomery();
        let recipient = Deserializable::from_bytes(point.as_bytes()).ok()?;
        let info = encode_info(group, epoch);
        let (encapsulated_key, ciphertext) = hpke::single_shot_seal::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeS::Base,
            &recipient,
            &info,
            &self.0,
            &[],
        )
        .ok()?;
        Some(WrappedKey { encapsulated_key: encapsulated_key.to_bytes().into(), ciphertext })
    }
}

impl WrappedKey {
    /// `seed` is that of the device's Ed25519 key. The first half of its SHA-512 is the scalar (RFC 8032).
    pub fn unwrap_with(&self, seed: &[u8; 32], group: &str, epoch: Epoch) -> Option<EpochKey> {
        let private_key = Deserializable::from_bytes(&digest(&SHA512, seed).as_ref()[..32]).ok()?;
        let key = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeR::Base,
            &private_key,
            &Deserializable::from_bytes(&self.encapsulated_key).ok()?,
            &encode_info(group, epoch),
            &self.ciphertext,
            &[],
        );
        Some(EpochKey(key.ok()?.try_into().ok()?))
    }
}

fn encode_info(group: &str, epoch: Epoch) -> Vec<u8> {
    format!("ridgesync grant 1\0{group}\0{epoch}").into_bytes()
}
