//! The authority's statements on access groups, and the membership that a set of them gives.

use std::collections::BTreeMap;

use ridgesync_core::{DeviceId, Notice, SignedNotice};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::keys::{Epoch, WrappedKey};
use crate::{Error, Result};

/// The content of a [`Notice::Statement`] after its bucket. A device ignores one that it cannot decode.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Statement {
    /// Gives each of `keys`' devices the key of `epoch`, and so all earlier ones.
    Grant { group: String, epoch: Epoch, keys: Vec<(DeviceId, WrappedKey)> },
    /// Ends the grants of `devices` that precede `epoch`.
    Withdrawal { group: String, epoch: Epoch, devices: Vec<DeviceId> },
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
    pub epoch: Epoch,
    grants: BTreeMap<DeviceId, (Epoch, WrappedKey)>,
    withdrawals: BTreeMap<DeviceId, Epoch>,
}

impl Statement {
    pub fn to_notice(&self, bucket: u8) -> Notice {
        Notice::Statement(
            postcard::to_extend(self, vec![bucket]).expect("every field has a known length").into(),
        )
    }

    pub fn parse(signed: &SignedNotice) -> Option<Self> {
        if let Notice::Statement(content) = &signed.notice {
            postcard::from_bytes(content.get(1..)?).ok()
        } else {
            None
        }
    }

    pub fn names_device(&self, device: DeviceId) -> bool {
        match self {
            Self::Grant { keys, .. } => keys.iter().any(|(member, _)| *member == device),
            Self::Withdrawal { devices, .. } => devices.contains(&device),
        }
    }
}

impl GroupState {
    /// The latest grant of `device`, unless that is withdrawn.
    pub fn find_grant(&self, device: DeviceId) -> Option<&(Epoch, WrappedKey)> {
        self.grants.get(&device).filter(|(epoch, _)| Some(epoch) >= self.withdrawals.get(&device))
    }

    pub fn has_had_grant(&self, device: DeviceId) -> bool {
        self.grants.contains_key(&device)
    }

    /// Ascending.
    pub fn list_members(&self) -> Vec<DeviceId> {
        self.grants.keys().copied().filter(|&device| self.find_grant(device).is_some()).collect()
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
        let (Statement::Grant { group, epoch, .. } | Statement::Withdrawal { group, epoch, .. }) = &statement;
        let (state, epoch) = (groups.entry(group.clone()).or_default(), *epoch);
        state.epoch = state.epoch.max(epoch);
        match statement {
            Statement::Grant { keys, .. } => {
                for (device, key) in keys {
                    if state.grants.get(&device).is_none_or(|(latest, _)| *latest < epoch) {
                        state.grants.insert(device, (epoch, key));
                    }
                }
            }
            Statement::Withdrawal { devices, .. } => {
                for device in devices {
                    let latest = state.withdrawals.entry(device).or_default();
                    *latest = epoch.max(*latest);
                }
            }
        }
    }
    groups
}

/// Ascending by name, as `device` sees them.
pub(crate) fn list_access_groups<'a>(
    statements: impl IntoIterator<Item = &'a SignedNotice>,
    device: DeviceId,
) -> Vec<AccessGroup> {
    let describe_group = |(name, state): (String, GroupState)| AccessGroup {
        name,
        epoch: state.epoch,
        members: state.list_members(),
        is_granted: state.find_grant(device).is_some(),
    };
    collect_groups(statements).into_iter().map(describe_group).collect()
}
