//! The authority's statements on access groups, and the membership that a set of them gives.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::{DeviceId, Notice, SignedNotice};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::keys::{FIRST_KEY_ID, GroupKey, KeyId, ReplacedKey, WrappedKey};
use crate::{Error, Result};

/// The content of a [`Notice::Statement`]. A device ignores one that it cannot decode.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Statement {
    /// Gives each of `keys`' devices the key `key_id`, and so all that it has replaced. `is_renewal` is true if the
    /// rotation to that key has issued it.
    Grant { group: String, key_id: KeyId, is_renewal: bool, keys: Vec<(DeviceId, WrappedKey)> },
    /// Replaces keys by `key_id`. Each of `devices` is no member until a grant gives it that key. The rotation
    /// renews the grants of `renewal_count` devices.
    Withdrawal {
        group: String,
        key_id: KeyId,
        replaced: Vec<ReplacedKey>,
        devices: Vec<DeviceId>,
        renewal_count: usize,
    },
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
    /// The `renewal_count` of each rotation.
    issued_renewal_counts: BTreeMap<KeyId, usize>,
    /// The number of devices in the known renewals of each rotation.
    known_renewal_counts: BTreeMap<KeyId, usize>,
}

impl Statement {
    pub fn to_notice(&self) -> Notice {
        Notice::Statement(postcard::to_stdvec(self).expect("every field has a known length").into())
    }

    pub fn parse(signed: &SignedNotice) -> Option<Self> {
        if let Notice::Statement(content) = &signed.notice {
            postcard::from_bytes(content).ok()
        } else {
            None
        }
    }

    pub fn may_concern_device(&self, device: DeviceId) -> bool {
        match self {
            // A renewal can complete a rotation that omits `device`.
            Self::Grant { is_renewal, keys, .. } => {
                *is_renewal || keys.iter().any(|(member, _)| *member == device)
            }
            // The keys that it replaces can include one that withdrew `device`.
            Self::Withdrawal { .. } => true,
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

    /// Whether the withdrawal and all renewals of the rotation `id` are known.
    fn is_rotation_complete(&self, id: KeyId) -> bool {
        let known_count = self.known_renewal_counts.get(&id).copied().unwrap_or(0);
        self.issued_renewal_counts.get(&id).is_some_and(|&issued_count| known_count >= issued_count)
    }

    /// Whether `device` has a grant, and has been given the key of each of its withdrawals. A rotation that was issued
    /// without knowledge of a withdrawal does not replace that key, so it cannot undo the withdrawal.
    fn has_valid_grant(&self, device: DeviceId) -> bool {
        self.has_had_grant(device)
            && self.withdrawals.get(&device).is_none_or(|ids| ids.is_subset(&self.collect_key_ids(device)))
    }

    pub fn has_had_grant(&self, device: DeviceId) -> bool {
        self.grants.contains_key(&device)
    }

    pub fn has_key_grant(&self, device: DeviceId, id: KeyId) -> bool {
        self.grants.get(&device).is_some_and(|grants| grants.contains_key(&id))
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
    pub fn select_latest_keys(&self, ids: &BTreeSet<KeyId>) -> Vec<KeyId> {
        let replaced = ids.iter().flat_map(|&id| self.list_replaced_keys(id)).map(|replaced| replaced.id);
        ids.difference(&replaced.collect()).copied().collect()
    }

    /// The keys of the grants of `device` that `unwrap_key` opens, and all that those have replaced.
    pub fn collect_keys(
        &self,
        device: DeviceId,
        unwrap_key: impl Fn(KeyId, &WrappedKey) -> Option<GroupKey>,
    ) -> BTreeMap<KeyId, GroupKey> {
        let Some(grants) = self.grants.get(&device) else { return BTreeMap::new() };
        let latest = self.select_latest_keys(&self.collect_key_ids(device));
        let unwrapped = latest.into_iter().filter_map(|id| Some((id, unwrap_key(id, grants.get(&id)?)?)));
        self.add_replaced_keys(unwrapped.collect(), GroupKey::decrypt_replaced_key)
    }

    /// The keys that `device` can decrypt.
    fn collect_key_ids(&self, device: DeviceId) -> BTreeSet<KeyId> {
        let granted = self.grants.get(&device).into_iter().flat_map(BTreeMap::keys).map(|&id| (id, ()));
        self.add_replaced_keys(granted.collect(), |(), _| ()).into_keys().collect()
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

/// By name.
pub(super) fn collect_groups<'a>(
    statements: impl IntoIterator<Item = &'a SignedNotice>,
) -> BTreeMap<String, GroupState> {
    let mut groups = BTreeMap::<_, GroupState>::new();
    for statement in statements.into_iter().filter_map(Statement::parse) {
        match statement {
            Statement::Grant { group, key_id, is_renewal, keys } => {
                let state = groups.entry(group).or_default();
                if is_renewal {
                    *state.known_renewal_counts.entry(key_id).or_default() += keys.len();
                }
                for (device, key) in keys {
                    state.grants.entry(device).or_default().insert(key_id, key);
                }
            }
            Statement::Withdrawal { group, key_id, replaced, devices, renewal_count } => {
                let state = groups.entry(group).or_default();
                state.rotations.insert(key_id, replaced);
                state.issued_renewal_counts.insert(key_id, renewal_count);
                for device in devices {
                    state.withdrawals.entry(device).or_default().insert(key_id);
                }
            }
        }
    }
    groups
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
