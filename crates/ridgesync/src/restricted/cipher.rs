//! Sealed values: text that the engine handles like any other.
//!
//! After [`PREFIX`] it is the Base64 of the group's id, a nonce, the count and the ids of its keys, and the padded value under
//! ChaCha20-Poly1305.

use std::collections::BTreeMap;
use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use ridgesync_core::items::{SEALED_IDENTITY_LENGTH, SEALED_PREFIX, Value, ValueRef};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use ring::hmac;

use super::keys::{FIRST_KEY_ID, GroupKey, KeyId};
use crate::system_random::generate_random;

/// The longest text value on a restricted board, in bytes.
pub const MAX_RESTRICTED_VALUE_LENGTH: usize = 196_000;
/// The longest name of a restricted board, and the longest text of an alert to one, in bytes.
pub const MAX_RESTRICTED_TEXT_LENGTH: usize = 700;

/// No client can start a board's name or an alert's text with it.
pub(super) const PREFIX: &str = SEALED_PREFIX;

/// Values of up to 14 bytes, numbers and booleans all have one length.
const PADDING_LENGTH: usize = 16;

const GROUP_ID_LENGTH: usize = 6;
/// The header up to the ids of the keys.
const HEADER_START_LENGTH: usize = GROUP_ID_LENGTH + NONCE_LEN + 1;
/// The documented limits hold for this many rotations that were issued without knowledge of each other.
const CONCURRENT_ROTATION_COUNT: usize = 6;
const _: () = assert!((GROUP_ID_LENGTH + NONCE_LEN) * 4 == SEALED_IDENTITY_LENGTH * 3);

/// The start of the hash of a group's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupId([u8; GROUP_ID_LENGTH]);

/// Seals under the combination of a group's latest keys, and opens what any of its keys have sealed.
///
/// Rotations that were issued without knowledge of each other can each give their key to a device that the other withdraws.
/// None of those devices has all latest keys.
pub(super) struct GroupCipher {
    group: GroupId,
    keys: BTreeMap<KeyId, GroupKey>,
    /// As a header encodes them.
    latest_ids: Vec<u8>,
    /// For each single key and for the latest keys, by their encoded ids.
    value_keys: BTreeMap<Vec<u8>, LessSafeKey>,
}

/// Chooses the nonces of one write.
///
/// With a `request_id` they follow from the request and from a secret of the device, and from no key of the group. So the engine
/// recognizes a retry on a restored disk, and no other device can test a guess of the value against its nonce.
pub(super) struct NonceSource(Option<(hmac::Key, String)>);

impl NonceSource {
    pub fn new(seed: &[u8; 32], request_id: Option<&str>) -> Self {
        Self(request_id.map(|request_id| (hmac::Key::new(hmac::HMAC_SHA256, seed), request_id.to_owned())))
    }

    /// `target` is the item and the field that get `value`, so that equal values of one request differ.
    fn create_nonce(&self, target: [&str; 2], value: ValueRef<'_>) -> [u8; NONCE_LEN] {
        let Some((key, request_id)) = &self.0 else { return generate_random() };
        let input = postcard::to_stdvec(&("ridgesync nonce 1", request_id, target, value))
            .expect("every field has a known length");
        *hmac::sign(key, &input).as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }

    /// Whether this request has sealed `value` for `target` as `text`. That needs no key of the group.
    pub fn has_sealed(&self, text: &str, target: [&str; 2], value: ValueRef<'_>) -> bool {
        let bytes =
            text.strip_prefix(PREFIX).and_then(|digits| BASE64.decode(digits).ok()).unwrap_or_default();
        bytes.get(GROUP_ID_LENGTH..GROUP_ID_LENGTH + NONCE_LEN) == Some(&self.create_nonce(target, value))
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
    /// `latest_ids` are those of `keys` under which it seals, ascending.
    pub fn new(group: GroupId, keys: BTreeMap<KeyId, GroupKey>, latest_ids: &[KeyId]) -> Self {
        let latest_ids = encode_ids(latest_ids);
        let mut cipher = Self { group, keys, latest_ids, value_keys: BTreeMap::new() };
        let id_lists = cipher.keys.keys().map(|&id| encode_ids(&[id])).chain([cipher.latest_ids.clone()]);
        cipher.value_keys =
            id_lists.filter_map(|ids| Some((ids.clone(), cipher.derive_value_key(&ids)?))).collect();
        cipher
    }

    pub fn has_same_keys(&self, other: &Self) -> bool {
        self.keys.keys().eq(other.keys.keys())
    }

    /// Seals `value` for the item and the field `target`.
    pub fn seal_value(&self, value: ValueRef<'_>, nonces: &NonceSource, target: [&str; 2]) -> String {
        let (nonce, key_count) =
            (nonces.create_nonce(target, value), self.latest_ids.len() / size_of::<KeyId>());
        let header = [&self.group.0[..], &nonce, &[key_count as u8], &self.latest_ids].concat();
        let mut body = encode_padded_value(value);
        self.value_keys[&self.latest_ids]
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(&header), &mut body)
            .expect("a value is far below the cipher's limit");
        let mut text = PREFIX.to_owned();
        BASE64.encode_string([header, body].concat(), &mut text);
        text
    }

    /// Returns `None` unless `text` is a value that keys of this cipher have sealed. The result borrows `buffer`.
    pub fn open_value<'a>(&self, text: &[u8], buffer: &'a mut Vec<u8>) -> Option<ValueRef<'a>> {
        buffer.clear();
        BASE64.decode_vec(text.strip_prefix(PREFIX.as_bytes())?, buffer).ok()?;
        let key_count = usize::from(*buffer.get(HEADER_START_LENGTH - 1)?);
        let (header, body) =
            buffer.split_at_mut_checked(HEADER_START_LENGTH + key_count * size_of::<KeyId>())?;
        let (nonce, ids) = (header[GROUP_ID_LENGTH..].first_chunk()?, &header[HEADER_START_LENGTH..]);
        let derived_key;
        let key = match self.value_keys.get(ids) {
            Some(key) => key,
            None => {
                derived_key = self.derive_value_key(ids)?;
                &derived_key
            }
        };
        let plaintext =
            key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(&*header), body).ok()?;
        postcard::from_bytes(plaintext).ok()
    }

    /// Whether `text` is a value of this group that names a key which this cipher lacks.
    pub fn lacks_key(&self, text: &[u8]) -> bool {
        let digits =
            text.strip_prefix(PREFIX.as_bytes()).filter(|_| GroupId::parse(text) == Some(self.group));
        let bytes = digits.and_then(|digits| BASE64.decode(digits).ok()).unwrap_or_default();
        let ids = bytes.get(HEADER_START_LENGTH - 1..).and_then(<[u8]>::split_first);
        let ids = ids.and_then(|(&count, rest)| rest.get(..usize::from(count) * size_of::<KeyId>()));
        ids.is_some_and(|ids| self.derive_value_key(ids).is_none())
    }

    /// Returns `None` if one of the encoded `ids` is not among `keys`.
    fn derive_value_key(&self, ids: &[u8]) -> Option<LessSafeKey> {
        let mut ids = ids.as_chunks().0.iter().copied().map(KeyId::from_le_bytes);
        let first = self.keys.get(&ids.next().unwrap_or(FIRST_KEY_ID))?.clone();
        let combined =
            ids.try_fold(first, |combined, id| Some(combined.combine_with(self.keys.get(&id)?)))?;
        let key = UnboundKey::new(&CHACHA20_POLY1305, &combined.derive_secret("values"));
        Some(LessSafeKey::new(key.expect("the key has 32 bytes")))
    }
}

/// Omits the keys.
impl fmt::Debug for GroupCipher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("GroupCipher").field("key_ids", &self.keys.keys()).finish_non_exhaustive()
    }
}

/// Text with the length that the limits of an item and of a transaction count for `value` on a restricted board, at most.
pub fn create_sealed_placeholder(value: &Value) -> Value {
    let header_length = HEADER_START_LENGTH + CONCURRENT_ROTATION_COUNT * size_of::<KeyId>();
    let length = header_length + encode_padded_value(value.as_ref()).len() + CHACHA20_POLY1305.tag_len();
    "-".repeat(PREFIX.len() + (length * 4).div_ceil(3)).into()
}

fn encode_padded_value(value: ValueRef<'_>) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(&value).expect("every field has a known length");
    bytes.resize(bytes.len().next_multiple_of(PADDING_LENGTH), 0);
    bytes
}

/// Every member has had the first key, so it adds nothing to a combination.
fn encode_ids(ids: &[KeyId]) -> Vec<u8> {
    let rotated = ids.iter().filter(|&&id| id != FIRST_KEY_ID).take(u8::MAX.into());
    rotated.flat_map(|id| id.to_le_bytes()).collect()
}

#[cfg(test)]
mod tests {
    use ridgesync_core::items::limits::MAX_VALUE_LENGTH;
    use ridgesync_core::{MAX_ALERT_TEXT_LENGTH, MAX_BOARD_NAME_LENGTH};

    use super::*;

    /// With the keys `ids`, of which those from `first_latest_index` on are the latest.
    fn create_cipher_with(group: &str, ids: &[KeyId], first_latest_index: usize) -> GroupCipher {
        let keys = ids.iter().map(|&id| (id, GroupKey::derive(&[7; 32], group, id)));
        GroupCipher::new(GroupId::new(group), keys.collect(), &ids[first_latest_index..])
    }

    fn create_cipher(group: &str, rotation_count: KeyId) -> GroupCipher {
        create_cipher_with(group, &Vec::from_iter(0..=rotation_count), rotation_count as usize)
    }

    #[test]
    fn a_cipher_opens_only_what_its_own_keys_have_sealed() {
        let (value, mut buffer) = (ValueRef::Text(b"burns"), Vec::new());
        let text = create_cipher("medical", 2).seal_value(value, &NonceSource(None), ["", ""]);
        assert_eq!(GroupId::parse(text.as_bytes()), Some(GroupId::new("medical")));
        for (group, rotation_count, is_opened) in
            [("medical", 2, true), ("medical", 9, true), ("medical", 1, false), ("law", 2, false)]
        {
            let opened = create_cipher(group, rotation_count).open_value(text.as_bytes(), &mut buffer);
            assert_eq!(opened, Some(value).filter(|_| is_opened), "{group} {rotation_count}");
            assert_eq!(create_cipher(group, rotation_count).lacks_key(text.as_bytes()), rotation_count == 1);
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
        let seal_identity = |rotation_count, seed, field| {
            let nonces = NonceSource::new(&[seed; 32], Some("request"));
            let text = create_cipher("medical", rotation_count).seal_value(
                ValueRef::Int(1),
                &nonces,
                ["item", field],
            );
            text[..PREFIX.len() + SEALED_IDENTITY_LENGTH].to_owned()
        };
        assert_eq!(seal_identity(0, 1, "a"), seal_identity(5, 1, "a"));
        assert_ne!(seal_identity(0, 1, "a"), seal_identity(0, 2, "a"));
        assert_ne!(seal_identity(0, 1, "a"), seal_identity(0, 1, "b"));
        for value in [ValueRef::Text(b"fourteen bytes"), ValueRef::Int(i64::MIN), ValueRef::Float(u64::MAX)] {
            assert_eq!(seal(value).len(), seal(ValueRef::Bool(false)).len());
        }
        let cipher =
            create_cipher_with("medical", &Vec::from_iter(0..=CONCURRENT_ROTATION_COUNT as KeyId), 1);
        let measure = |length| {
            let value = Value::from("x".repeat(length));
            let sealed_length = cipher.seal_value(value.as_ref(), &NonceSource(None), ["", ""]).len();
            assert_eq!(create_sealed_placeholder(&value), "-".repeat(sealed_length).into());
            sealed_length
        };
        assert!(measure(MAX_RESTRICTED_VALUE_LENGTH) <= MAX_VALUE_LENGTH);
        assert!(measure(MAX_RESTRICTED_TEXT_LENGTH) <= MAX_BOARD_NAME_LENGTH.min(MAX_ALERT_TEXT_LENGTH));
    }
}
