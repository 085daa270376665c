//! The authority's statements on access groups, and the membership that a set of them gives.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ridgesync_core::{DeviceId, Notice, SignedNotice};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::keys::{FIRST_KEY_ID, GroupKey, KeyDigest, KeyId, PublicKey, ReplacedKey, WrappedKey};
use crate::{Error, Result};

/// The content of a [`Notice::Statement`]. A device ignores one that it cannot decode.
///
/// The first byte of a grant is 0, so a withdrawal reaches a device after the grants of its rotation.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Statement {
    /// Gives each of `keys`' devices the key `key_id`, and so all that it has replaced. `is_renewal` is true if the
    /// rotation to that key has issued it. Otherwise `public_keys` has the key of each device.
    Grant {
        group: String,
        key_id: KeyId,
        is_renewal: bool,
        keys: Vec<(DeviceId, WrappedKey)>,
        public_keys: Vec<PublicKey>,
    },
    /// Replaces keys by `key_id`. Each of `devices` is no member until a grant gives it that key. The rotation
    /// withdraws or renews the grants of `device_count` devices, and renews those of `renewal_count`.
    Withdrawal {
        group: String,
        key_id: KeyId,
        key_digest: KeyDigest,
        replaced: Vec<ReplacedKey>,
        devices: Vec<DeviceId>,
        device_count: usize,
        renewal_count: usize,
    },
}

/// The content of a [`Notice::UnsignedStatement`]: a member passes the key of a rotation to a `device` whose grant the issuer
/// lacked. It makes no grant valid, and `device` accepts only the key whose digest the authority has signed.
#[derive(Debug, Serialize, Deserialize)]
struct ForwardedKey {
    group: String,
    key_id: KeyId,
    device: DeviceId,
    key: WrappedKey,
}

/// An access group, as far as its statements have reached this device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccessGroup {
    /// The name in its first grant.
    pub name: String,
    /// How often its key has been rotated.
    pub epoch: u16,
    /// The indexes of the devices with a grant, ascending.
    #[schema(value_type = Vec<u32>)]
    pub members: Vec<DeviceId>,
    /// Whether this device is among them.
    pub is_granted: bool,
}

/// A [`Notice::Statement`] and its signature as text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedStatement {
    /// Hexadecimal.
    pub content: String,
    /// Hexadecimal.
    pub signature: String,
}

/// What the statements of one group add up to, in any order.
#[derive(Debug, Default)]
pub(super) struct GroupState {
    grants: BTreeMap<DeviceId, BTreeMap<KeyId, WrappedKey>>,
    withdrawals: BTreeMap<DeviceId, BTreeSet<KeyId>>,
    /// The keys that the key of each rotation replaces.
    rotations: BTreeMap<KeyId, Vec<ReplacedKey>>,
    key_digests: BTreeMap<KeyId, KeyDigest>,
    /// The `device_count` of each rotation.
    issued_device_counts: BTreeMap<KeyId, usize>,
    /// The number of devices in the known withdrawals and renewals of each rotation.
    known_device_counts: BTreeMap<KeyId, usize>,
    public_keys: BTreeMap<DeviceId, PublicKey>,
    forwarded_keys: BTreeMap<DeviceId, Vec<(KeyId, WrappedKey)>>,
}

impl Statement {
    pub fn to_notice(&self) -> Notice {
        Notice::Statement(encode_content(self))
    }

    fn parse(signed: &SignedNotice) -> Option<Self> {
        if let Notice::Statement(content) = &signed.notice {
            postcard::from_bytes(content).ok()
        } else {
            None
        }
    }
}

impl GroupState {
    /// Whether `device` has a valid grant whose keys lead to the first key, and to the key of each complete rotation.
    /// An incomplete rotation does not count, so that an interrupted meeting takes no board from a remaining member.
    pub fn is_member(&self, device: DeviceId) -> bool {
        let ids = self.collect_key_ids(device);
        self.has_valid_grant(device)
            && ids.contains(&FIRST_KEY_ID)
            && self.rotations.keys().all(|&id| ids.contains(&id) || !self.is_rotation_complete(id))
    }

    /// Whether all withdrawals and renewals of the rotation `id` are known.
    fn is_rotation_complete(&self, id: KeyId) -> bool {
        let known_count = self.known_device_counts.get(&id).copied().unwrap_or(0);
        self.issued_device_counts.get(&id).is_some_and(|&issued_count| known_count >= issued_count)
    }

    /// Whether `device` has a grant, and the authority has given it the key of each of its withdrawals. A rotation that was issued
    /// without knowledge of a withdrawal does not replace that key, so it cannot undo the withdrawal.
    fn has_valid_grant(&self, device: DeviceId) -> bool {
        self.has_had_grant(device)
            && self
                .withdrawals
                .get(&device)
                .is_none_or(|ids| ids.is_subset(&self.add_replaced_ids(self.list_granted_ids(device))))
    }

    pub fn has_had_grant(&self, device: DeviceId) -> bool {
        self.grants.contains_key(&device)
    }

    pub fn has_key_grant(&self, device: DeviceId, id: KeyId) -> bool {
        self.grants.get(&device).is_some_and(|grants| grants.contains_key(&id))
    }

    /// The key for which the authority has signed a grant of `device`.
    pub fn get_public_key(&self, device: DeviceId) -> Option<PublicKey> {
        self.public_keys.get(&device).copied()
    }

    pub fn has_rotation(&self, id: KeyId) -> bool {
        self.rotations.contains_key(&id)
    }

    /// Ascending.
    pub fn list_members(&self) -> Vec<DeviceId> {
        self.grants.keys().copied().filter(|&device| self.is_member(device)).collect()
    }

    /// The devices with a valid grant, ascending. Unlike a member, such a device may lack keys.
    pub fn list_grantees(&self) -> Vec<DeviceId> {
        self.grants.keys().copied().filter(|&device| self.has_valid_grant(device)).collect()
    }

    /// The keys of rotations that no other has replaced, ascending. It is empty before the first rotation.
    pub fn list_latest_rotations(&self) -> Vec<KeyId> {
        self.select_latest_keys(&self.rotations.keys().copied().collect())
    }

    /// Those of `ids` that no other of them replaces directly, ascending.
    fn select_latest_keys(&self, ids: &BTreeSet<KeyId>) -> Vec<KeyId> {
        let replaced = ids.iter().flat_map(|&id| self.list_replaced_keys(id)).map(|replaced| replaced.id);
        ids.difference(&replaced.collect()).copied().collect()
    }

    /// The keys under which a device with the keys `ids` seals. A key counts once its withdrawal is known, since all grants of
    /// its rotation then precede the values.
    pub fn select_sealing_keys(&self, ids: impl Iterator<Item = KeyId>) -> Vec<KeyId> {
        self.select_latest_keys(&ids.filter(|&id| id == FIRST_KEY_ID || self.has_rotation(id)).collect())
    }

    /// The keys of the member `device`, whose Ed25519 key has `seed`. Returns `None` if it cannot decrypt one of them.
    pub fn collect_keys(
        &self,
        group: &str,
        device: DeviceId,
        seed: &[u8; 32],
    ) -> Option<BTreeMap<KeyId, GroupKey>> {
        let unwrap_key = |id: KeyId| match self.grants.get(&device)?.get(&id) {
            Some(wrapped) => wrapped.unwrap_with(seed, group, id),
            None => (self.list_forwarded_keys(device))
                .filter_map(|(_, wrapped)| wrapped.unwrap_with(seed, group, id))
                .find(|key| self.key_digests.get(&id) == Some(&key.compute_digest())),
        };
        let latest = self.select_latest_keys(&self.collect_key_ids(device));
        let unwrapped = latest.into_iter().map(|id| Some((id, unwrap_key(id)?))).collect::<Option<_>>()?;
        Some(self.add_replaced_keys(unwrapped, GroupKey::decrypt_replaced_key))
    }

    /// The notices by which the member `device` passes the latest keys to the grantees that their rotations have omitted.
    ///
    /// A key yields all that it has replaced, so it is passed on only once every withdrawal of those rotations is known.
    pub fn forward_keys(
        &self,
        group: &str,
        (device, seed): (DeviceId, &[u8; 32]),
        is_revoked: impl Fn(DeviceId) -> bool,
    ) -> Vec<Notice> {
        let mut ids = self.list_latest_rotations();
        ids.retain(|&id| {
            let yielded = self.add_replaced_ids([id]);
            yielded.into_iter().all(|id| id == FIRST_KEY_ID || self.is_rotation_complete(id))
        });
        if ids.is_empty() || !self.is_member(device) {
            return Vec::new();
        }
        let keys = LazyCell::new(|| self.collect_keys(group, device, seed).unwrap_or_default());
        let create_notice = |grantee: DeviceId, key_id: KeyId| {
            let key = keys.get(&key_id)?.wrap_for(*self.public_keys.get(&grantee)?, group, key_id)?;
            let forwarded = ForwardedKey { group: group.to_owned(), key_id, device: grantee, key };
            Some(Notice::UnsignedStatement(encode_content(&forwarded)))
        };
        let mut notices = Vec::new();
        for grantee in self.list_grantees().into_iter().filter(|&grantee| !is_revoked(grantee)) {
            let missing = ids.iter().filter(|&&id| !self.has_key_grant(grantee, id));
            notices.extend(missing.filter_map(|&id| create_notice(grantee, id)));
        }
        notices
    }

    /// The keys that `device` can decrypt.
    pub fn collect_key_ids(&self, device: DeviceId) -> BTreeSet<KeyId> {
        let forwarded = self.list_forwarded_keys(device).map(|(id, _)| *id);
        self.add_replaced_ids(self.list_granted_ids(device).chain(forwarded))
    }

    fn list_granted_ids(&self, device: DeviceId) -> impl Iterator<Item = KeyId> {
        self.grants.get(&device).into_iter().flat_map(BTreeMap::keys).copied()
    }

    /// Those that `device` can check against a digest.
    fn list_forwarded_keys(&self, device: DeviceId) -> impl Iterator<Item = &(KeyId, WrappedKey)> {
        self.forwarded_keys.get(&device).into_iter().flatten().filter(|(id, _)| self.has_rotation(*id))
    }

    fn add_replaced_ids(&self, ids: impl IntoIterator<Item = KeyId>) -> BTreeSet<KeyId> {
        self.add_replaced_keys(ids.into_iter().map(|id| (id, ())).collect(), |(), _| ()).into_keys().collect()
    }

    /// `pending`, and each key that one of them has replaced, also indirectly.
    fn add_replaced_keys<T>(
        &self,
        mut pending: Vec<(KeyId, T)>,
        decrypt: impl Fn(&T, &ReplacedKey) -> T,
    ) -> BTreeMap<KeyId, T> {
        let mut keys = BTreeMap::new();
        while let Some((id, key)) = pending.pop() {
            keys.entry(id).or_insert_with(|| {
                pending.extend(
                    self.list_replaced_keys(id).map(|replaced| (replaced.id, decrypt(&key, replaced))),
                );
                key
            });
        }
        keys
    }

    fn list_replaced_keys(&self, id: KeyId) -> impl Iterator<Item = &ReplacedKey> {
        self.rotations.get(&id).into_iter().flatten()
    }
}

impl SignedStatement {
    /// Returns `None` for another kind of notice.
    pub fn from_notice(signed: &SignedNotice) -> Option<Self> {
        let Notice::Statement(content) = &signed.notice else { return None };
        Some(Self { content: hex::encode(content), signature: hex::encode(&signed.signature) })
    }

    /// Does not verify the signature.
    pub fn to_notice(&self) -> Result<SignedNotice> {
        let decode_hex = |parameter, text| {
            hex::decode(text).map_err(|error| Error::InvalidArgument(format!("{parameter}: {error}")))
        };
        let notice = Notice::Statement(decode_hex("content", &self.content)?.into());
        Ok(SignedNotice { notice, signature: decode_hex("signature", &self.signature)? })
    }
}

fn encode_content(content: &impl Serialize) -> Arc<[u8]> {
    postcard::to_stdvec(content).expect("every field has a known length").into()
}

/// By name. The signed `statements` must precede the others.
pub(super) fn collect_groups<'a>(
    statements: impl IntoIterator<Item = &'a SignedNotice>,
) -> BTreeMap<String, GroupState> {
    let mut groups = BTreeMap::<_, GroupState>::new();
    for signed in statements {
        if let Notice::UnsignedStatement(content) = &signed.notice
            && let Ok(ForwardedKey { group, key_id, device, key }) = postcard::from_bytes(content)
            && let Some(state) = groups.get_mut(&group)
        {
            state.forwarded_keys.entry(device).or_default().push((key_id, key));
        }
        let Some(statement) = Statement::parse(signed) else { continue };
        match statement {
            Statement::Grant { group, key_id, is_renewal, keys, public_keys } => {
                let state = groups.entry(group).or_default();
                if is_renewal {
                    *state.known_device_counts.entry(key_id).or_default() += keys.len();
                }
                state.public_keys.extend(keys.iter().map(|(device, _)| *device).zip(public_keys));
                for (device, key) in keys {
                    state.grants.entry(device).or_default().insert(key_id, key);
                }
            }
            Statement::Withdrawal { group, key_id, key_digest, replaced, devices, device_count, .. } => {
                let state = groups.entry(group).or_default();
                state.rotations.insert(key_id, replaced);
                state.key_digests.insert(key_id, key_digest);
                state.issued_device_counts.insert(key_id, device_count);
                *state.known_device_counts.entry(key_id).or_default() += devices.len();
                for device in devices {
                    state.withdrawals.entry(device).or_default().insert(key_id);
                }
            }
        }
    }
    groups
}

/// Refuses a withdrawal in `submitted` unless all renewals of its rotation are there or in `known`. A member without
/// its renewal would keep sealing values under a key that the withdrawn devices have.
pub(crate) fn check_renewals<'a>(
    submitted: &'a [SignedNotice],
    known: impl IntoIterator<Item = &'a SignedNotice>,
) -> Result<()> {
    let renewed = LazyCell::new(|| {
        let mut renewed = BTreeMap::<_, BTreeSet<_>>::new();
        for statement in known.into_iter().chain(submitted).filter_map(Statement::parse) {
            if let Statement::Grant { group, key_id, is_renewal: true, keys, .. } = statement {
                renewed.entry((group, key_id)).or_default().extend(keys.iter().map(|(device, _)| *device));
            }
        }
        renewed
    });
    for statement in submitted.iter().filter_map(Statement::parse) {
        let Statement::Withdrawal { group, key_id, renewal_count, .. } = statement else { continue };
        let known_count = renewed.get(&(group.clone(), key_id)).map_or(0, BTreeSet::len);
        if known_count < renewal_count {
            return Err(Error::InvalidArgument(format!(
                "a withdrawal from access group {group:?} needs the new grants of {renewal_count} devices, but this node \
                 would have {known_count}; submit those before it or with it"
            )));
        }
    }
    Ok(())
}

/// A hash of the groups of which `device` is a member, and of its keys of each. It is 0 without any.
pub(super) fn hash_grants(groups: &BTreeMap<String, GroupState>, device: DeviceId) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for (name, state) in groups.iter().filter(|(_, state)| state.is_member(device)) {
        let grant = (name, state.collect_key_ids(device));
        hasher.update(&postcard::to_stdvec(&grant).expect("every field has a known length"));
    }
    hasher.finalize()
}

/// Ascending by name, as `device` sees them.
pub(crate) fn list_access_groups<'a>(
    statements: impl IntoIterator<Item = &'a SignedNotice>,
    device: DeviceId,
) -> Vec<AccessGroup> {
    let describe_group = |(name, state): (String, GroupState)| AccessGroup {
        name,
        epoch: state.rotations.len().try_into().unwrap_or(u16::MAX),
        members: state.list_members(),
        is_granted: state.is_member(device),
    };
    collect_groups(statements).into_iter().map(describe_group).collect()
}
