//! Sealed values: text that the engine handles like any other.
//!
//! After [`PREFIX`] it is the Base64 of the group's id, a nonce, the epoch, and the padded value under ChaCha20-Poly1305.

use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use ridgesync_core::items::{SEALED_IDENTITY_LENGTH, SEALED_PREFIX, ValueRef};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use ring::hmac;

use super::keys::{Epoch, EpochKey};

/// The longest text value on a restricted board, in bytes.
pub const MAX_RESTRICTED_VALUE_LENGTH: usize = 196_000;
/// The longest name of a restricted board, and the longest text of an alert to one, in bytes.
pub const MAX_RESTRICTED_TEXT_LENGTH: usize = 700;

/// No client can start a board's name or an alert's text with it.
pub(super) const PREFIX: &str = SEALED_PREFIX;

/// Values of up to 14 bytes, numbers and booleans all have one length.
const PADDING_LENGTH: usize = 16;

const GROUP_ID_LENGTH: usize = 6;
const HEADER_LENGTH: usize = GROUP_ID_LENGTH + NONCE_LEN + size_of::<Epoch>();
const _: () = assert!((GROUP_ID_LENGTH + NONCE_LEN) * 4 == SEALED_IDENTITY_LENGTH * 3);

/// The start of the hash of a group's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupId([u8; GROUP_ID_LENGTH]);

/// Seals under one epoch of a group, and opens that and all earlier ones.
pub(super) struct GroupCipher {
    group: GroupId,
    /// By epoch.
    keys: Vec<LessSafeKey>,
}

/// Chooses the nonces of one write.
///
/// With a `request_id` they follow from the request and from a secret of the device, and from no epoch. So the engine
/// recognizes a retry on a restored disk, and no other device can test a guess of the value against its nonce.
pub(super) struct NonceSource(Option<(hmac::Key, String)>);

impl NonceSource {
    pub fn new(seed: &[u8; 32], request_id: Option<&str>) -> Self {
        Self(request_id.map(|request_id| (hmac::Key::new(hmac::HMAC_SHA256, seed), request_id.to_owned())))
    }

    /// `target` is the item and the field that get `value`, so that equal values of one request differ.
    fn create_nonce(&self, target: [&str; 2], value: ValueRef<'_>) -> [u8; NONCE_LEN] {
        let Some((key, request_id)) = &self.0 else { return rand::random() };
        let input = postcard::to_stdvec(&("ridgesync nonce 1", request_id, target, value))
            .expect("every field has a known length");
        *hmac::sign(key, &input).as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }
}

impl GroupId {
    pub fn new(name: &str) -> Self {
        Self(*digest(&SHA256, name.as_bytes()).as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// The group of `text`, if that is sealed.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let digits = text.strip_prefix(PREFIX.as_bytes())?.get(..GROUP_ID_LENGTH / 3 * 4)?;
        let mut id = [0; GROUP_ID_LENGTH];
        BASE64.decode_slice(digits, &mut id).ok().map(|_| Self(id))
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{}", hex::encode(self.0))
    }
}

impl GroupCipher {
    pub fn new(group: GroupId, epoch: Epoch, key: EpochKey) -> Self {
        let build_key = |key: EpochKey| {
            let key = UnboundKey::new(&CHACHA20_POLY1305, &key.derive_secret("values"));
            LessSafeKey::new(key.expect("the key has 32 bytes"))
        };
        let chain = std::iter::successors(Some(key), |key| Some(key.derive_previous()));
        let mut keys = Vec::from_iter(chain.take(usize::from(epoch) + 1).map(build_key));
        keys.reverse();
        Self { group, keys }
    }

    pub fn get_epoch(&self) -> Epoch {
        (self.keys.len() - 1) as Epoch
    }

    /// Seals `value` for the item and the field `target`.
    pub fn seal_value(&self, value: ValueRef<'_>, nonces: &NonceSource, target: [&str; 2]) -> String {
        let nonce = nonces.create_nonce(target, value);
        let header = [&self.group.0[..], &nonce, &self.get_epoch().to_le_bytes()].concat();
        let mut body = postcard::to_stdvec(&value).expect("every field has a known length");
        body.resize(body.len().next_multiple_of(PADDING_LENGTH), 0);
        self.keys[self.keys.len() - 1]
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(&header), &mut body)
            .expect("a value is far below the cipher's limit");
        let mut text = PREFIX.to_owned();
        BASE64.encode_string([header, body].concat(), &mut text);
        text
    }

    /// Returns `None` if `text` is not a value that this group has sealed up to this epoch. The result borrows `buffer`.
    pub fn open_value<'a>(&self, text: &[u8], buffer: &'a mut Vec<u8>) -> Option<ValueRef<'a>> {
        buffer.clear();
        BASE64.decode_vec(text.strip_prefix(PREFIX.as_bytes())?, buffer).ok()?;
        let (header, body) = buffer.split_first_chunk_mut::<HEADER_LENGTH>()?;
        let nonce = header[GROUP_ID_LENGTH..].first_chunk()?;
        let key = self.keys.get(usize::from(Epoch::from_le_bytes(*header.last_chunk()?)))?;
        let plaintext =
            key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(*header), body).ok()?;
        postcard::from_bytes(plaintext).ok()
    }
}

/// Omits the keys.
impl fmt::Debug for GroupCipher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("GroupCipher").field("epoch", &self.get_epoch()).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use ridgesync_core::items::limits::MAX_VALUE_LENGTH;
    use ridgesync_core::{MAX_ALERT_TEXT_LENGTH, MAX_BOARD_NAME_LENGTH};

    use super::*;

    fn create_cipher(group: &str, epoch: Epoch) -> GroupCipher {
        GroupCipher::new(GroupId::new(group), epoch, EpochKey::derive(&[7; 32], group, epoch))
    }

    #[test]
    fn a_key_opens_only_its_own_group_up_to_its_epoch() {
        let (value, mut buffer) = (ValueRef::Text(b"burns"), Vec::new());
        let text = create_cipher("medical", 2).seal_value(value, &NonceSource(None), ["", ""]);
        assert_eq!(GroupId::parse(text.as_bytes()), Some(GroupId::new("medical")));
        for (group, epoch, is_opened) in
            [("medical", 2, true), ("medical", 9, true), ("medical", 1, false), ("law", 2, false)]
        {
            let opened = create_cipher(group, epoch).open_value(text.as_bytes(), &mut buffer);
            assert_eq!(opened, Some(value).filter(|_| is_opened), "{group} {epoch}");
        }
        let cipher = create_cipher("medical", 2);
        for index in 0..text.len() {
            let mut altered = text.clone().into_bytes();
            altered[index] = if altered[index] == b'A' { b'Q' } else { b'A' };
            assert_eq!(cipher.open_value(&altered, &mut buffer), None);
            assert_eq!(cipher.open_value(&text.as_bytes()[..index], &mut buffer), None);
        }
    }

    #[test]
    fn sealed_values_hide_equality_and_short_lengths_and_fit_the_limits() {
        let cipher = create_cipher("medical", 0);
        let seal = |value| cipher.seal_value(value, &NonceSource(None), ["", ""]);
        assert_ne!(seal(ValueRef::Bool(true)), seal(ValueRef::Bool(true)));
        let seal_identity = |epoch, seed, field| {
            let nonces = NonceSource::new(&[seed; 32], Some("request"));
            let text = create_cipher("medical", epoch).seal_value(ValueRef::Int(1), &nonces, ["item", field]);
            text[..PREFIX.len() + SEALED_IDENTITY_LENGTH].to_owned()
        };
        assert_eq!(seal_identity(0, 1, "a"), seal_identity(5, 1, "a"));
        assert_ne!(seal_identity(0, 1, "a"), seal_identity(0, 2, "a"));
        assert_ne!(seal_identity(0, 1, "a"), seal_identity(0, 1, "b"));
        for value in [ValueRef::Text(b"fourteen bytes"), ValueRef::Int(i64::MIN), ValueRef::Float(u64::MAX)] {
            assert_eq!(seal(value).len(), seal(ValueRef::Bool(false)).len());
        }
        let measure = |length| {
            cipher.seal_value(ValueRef::Text(&vec![b'x'; length]), &NonceSource(None), ["", ""]).len()
        };
        assert!(measure(MAX_RESTRICTED_VALUE_LENGTH) <= MAX_VALUE_LENGTH);
        assert!(measure(MAX_RESTRICTED_TEXT_LENGTH) <= MAX_BOARD_NAME_LENGTH.min(MAX_ALERT_TEXT_LENGTH));
    }
}
