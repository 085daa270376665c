//! The keys of a group, and their encryption for one device.
//!
//! Each key is derived from the authority's and from its id, so the fleet directory stores no further secret. A rotation
//! publishes the keys that it replaces under the new one, so the latest keys open all earlier values.

use std::convert::Infallible;

use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::rand_core::{TryCryptoRng, TryRng, utils};
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use ring::digest::{SHA512, digest};
use ring::hmac;
use serde::{Deserialize, Serialize};

/// Names a key of a group. A rotation draws it at random, since a restored fleet directory would repeat a counter.
pub(super) type KeyId = u32;

/// The key before any rotation.
pub(super) const FIRST_KEY_ID: KeyId = 0;

/// The Ed25519 key in a device's certificate.
pub(super) type PublicKey = [u8; 32];

/// Identifies a [`GroupKey`], and reveals nothing of it.
pub(super) type KeyDigest = [u8; 16];

/// One secret of one group.
#[derive(Clone, PartialEq)]
pub(super) struct GroupKey([u8; 32]);

/// A [`GroupKey`] that only one device can decrypt: HPKE (RFC 9180) to the X25519 form of its certificate's key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct WrappedKey {
    encapsulated_key: [u8; 32],
    ciphertext: Vec<u8>,
}

/// A [`GroupKey`] that only the holders of the key which replaces it can decrypt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReplacedKey {
    pub id: KeyId,
    ciphertext: [u8; 32],
}

/// The pseudorandom bytes that follow from a secret.
struct DerivedRandom(GroupKey);

impl GroupKey {
    pub fn derive(authority_seed: &[u8; 32], group: &str, id: KeyId) -> Self {
        Self(Self(*authority_seed).derive_secret(&format!("ridgesync access group 2\0{id}\0{group}")))
    }

    /// A key that only a holder of both can derive.
    pub fn combine_with(&self, other: &Self) -> Self {
        Self(self.derive_secret(&format!("combination {}", hex::encode(other.0))))
    }

    pub fn encrypt_replaced_key(&self, id: KeyId, key: &Self) -> ReplacedKey {
        ReplacedKey { id, ciphertext: self.apply_keystream(id, key.0) }
    }

    pub fn decrypt_replaced_key(&self, replaced: &ReplacedKey) -> Self {
        Self(self.apply_keystream(replaced.id, replaced.ciphertext))
    }

    /// Each keystream encrypts only the key `id`, and the authority's signature protects the result.
    fn apply_keystream(&self, id: KeyId, bytes: [u8; 32]) -> [u8; 32] {
        let keystream = self.derive_secret(&format!("replaced key {id}"));
        std::array::from_fn(|index| bytes[index] ^ keystream[index])
    }

    /// An independent secret for each `purpose`.
    pub fn derive_secret(&self, purpose: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose.as_bytes());
        tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    pub fn compute_digest(&self) -> KeyDigest {
        *self.derive_secret("digest").first_chunk().expect("a secret has 32 bytes")
    }

    /// Returns `None` unless `public_key` is a valid Ed25519 key. The result is equal on all devices that have this key, so
    /// their statements coincide.
    pub fn wrap_for(&self, public_key: PublicKey, group: &str, id: KeyId) -> Option<WrappedKey> {
        let point = CompressedEdwardsY(public_key).decompress()?.to_montgomery();
        let recipient = Deserializable::from_bytes(point.as_bytes()).ok()?;
        let info = encode_info(group, id);
        let random = Self(self.derive_secret(&format!("encapsulation {}", hex::encode(public_key))));
        let (encapsulated_key, ciphertext) =
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, Kem>(
                &OpModeS::Base,
                &recipient,
                &info,
                &self.0,
                &[],
                &mut DerivedRandom(random),
            )
            .ok()?;
        Some(WrappedKey { encapsulated_key: encapsulated_key.to_bytes().into(), ciphertext })
    }
}

impl WrappedKey {
    /// `seed` is that of the device's Ed25519 key. The first half of its SHA-512 is the scalar (RFC 8032).
    pub fn unwrap_with(&self, seed: &[u8; 32], group: &str, id: KeyId) -> Option<GroupKey> {
        let private_key = Deserializable::from_bytes(&digest(&SHA512, seed).as_ref()[..32]).ok()?;
        let key = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeR::Base,
            &private_key,
            &Deserializable::from_bytes(&self.encapsulated_key).ok()?,
            &encode_info(group, id),
            &self.ciphertext,
            &[],
        );
        Some(GroupKey(key.ok()?.try_into().ok()?))
    }
}

impl TryRng for DerivedRandom {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        for chunk in bytes.chunks_mut(32) {
            chunk.copy_from_slice(&self.0.derive_secret("output")[..chunk.len()]);
            self.0 = GroupKey(self.0.derive_secret("successor"));
        }
        Ok(())
    }
}

impl TryCryptoRng for DerivedRandom {}

fn encode_info(group: &str, id: KeyId) -> Vec<u8> {
    format!("ridgesync grant 1\0{group}\0{id}").into_bytes()
}
