//! The groups that a device knows of, the keys that it has, and which group a board belongs to.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::items::{BoardState, ValueRef};
use ridgesync_core::store::StoreError;
use ridgesync_core::{
    BoardId, Delivery, DeviceId, Notice, Replica, SignedNotice, Statements, StoredBoard, Time,
};

use super::BoardAccess;
use super::cipher::{GroupCipher, GroupId};
use super::keys::KeyId;
use super::statement::{GroupState, collect_groups, hash_grants};
use crate::DiskStore;

/// What one set of statements gives one device.
#[derive(Debug, Default)]
pub(super) struct Keyring {
    names: BTreeMap<GroupId, String>,
    groups: BTreeMap<String, GroupState>,
    /// Of the groups whose grant the device has.
    ciphers: BTreeMap<GroupId, GroupCipher>,
}

/// Whether a board is restricted, which never changes once it is known.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum BoardKind {
    Ordinary,
    Restricted(GroupId),
    /// Its id has the marker of a restricted board, and neither its name nor a value has arrived.
    Unknown,
}

impl Keyring {
    pub fn new(statements: &Statements, device: DeviceId, seed: &[u8; 32]) -> Self {
        let mut keyring = Self::default();
        for (name, state) in collect_groups(statements.iter()) {
            let group = GroupId::new(&name);
            if state.is_member(device) {
                match state.collect_keys(&name, device, seed) {
                    None => tracing::warn!(group = name, "the grant is for another key than this device's"),
                    Some(keys) => {
                        let sealing_ids = state.select_sealing_keys(keys.keys().copied());
                        keyring.ciphers.insert(group, GroupCipher::new(group, keys, &sealing_ids));
                    }
                }
            }
            keyring.names.insert(group, name.clone());
            keyring.groups.insert(name, state);
        }
        keyring
    }

    pub fn get_cipher(&self, group: GroupId) -> Option<&GroupCipher> {
        self.ciphers.get(&group)
    }

    pub fn get_name(&self, group: GroupId) -> String {
        self.names.get(&group).cloned().unwrap_or_else(|| group.to_string())
    }

    pub fn is_member(&self, group: GroupId, device: DeviceId) -> bool {
        self.names.get(&group).is_some_and(|name| self.groups[name].is_member(device))
    }

    /// What [`compute_grant_hash`] returns on `device` once all of these statements have reached it.
    pub fn compute_grant_hash(&self, device: DeviceId) -> u32 {
        hash_grants(&self.groups, device)
    }

    pub fn has_same_keys(&self, other: &Self) -> bool {
        self.ciphers.keys().eq(other.ciphers.keys())
            && self
                .ciphers
                .values()
                .zip(other.ciphers.values())
                .all(|(left, right)| left.has_same_keys(right))
    }
}

impl BoardKind {
    /// The id of a restricted board has a marker. Its first name is sealed, and so is each of its values.
    pub fn new(StoredBoard { id, first_name, slots }: StoredBoard<'_>) -> Self {
        if !id.has_restricted_marker() {
            return Self::Ordinary;
        }
        let group =
            first_name.map(|name| GroupId::parse(name.as_bytes())).or_else(|| find_first_group(slots?));
        group.map_or(Self::Unknown, |group| group.map_or(Self::Ordinary, Self::Restricted))
    }
}

/// Ingests `notices`, and the keys that this device then forwards. Stages a change for the active boards that it gains or loses,
/// or gets a key of.
pub(crate) fn ingest_notices(
    replica: &mut Replica<DiskStore>,
    notices: Vec<SignedNotice>,
    BoardAccess { device, seed, .. }: &BoardAccess,
    now: Time,
) -> Result<(), StoreError> {
    let read_groups = |replica: &Replica<DiskStore>| collect_groups(replica.get_staged_statements().iter());
    let is_statement =
        |signed: &SignedNotice| matches!(signed.notice, Notice::Statement(_) | Notice::UnsignedStatement(_));
    let earlier =
        notices.iter().any(is_statement).then(|| list_granted_groups(&read_groups(replica), *device));
    replica.ingest(Delivery::Notices(notices), now)?;
    let Some(earlier) = earlier else { return Ok(()) };
    let (groups, view) = (read_groups(replica), replica.create_staged_view());
    let forwarded = groups.iter().flat_map(|(name, state)| {
        state.forward_keys(name, (*device, seed), |device| view.is_revoked(device))
    });
    let forwarded = Vec::from_iter(forwarded.map(|notice| SignedNotice { notice, signature: Vec::new() }));
    if !forwarded.is_empty() {
        replica.ingest(Delivery::Notices(forwarded), now)?;
    }
    let later = list_granted_groups(&groups, *device);
    let list_boards = |is_selected: &dyn Fn(&GroupId) -> bool| {
        let is_in_group = |board: &BoardId| matches!(BoardKind::new(view.get_stored_board(*board)), BoardKind::Restricted(group) if is_selected(&group));
        view.boards().keys().copied().filter(is_in_group).collect()
    };
    replica.announce_access(
        list_boards(&|group| later.contains_key(group) && later.get(group) != earlier.get(group)),
        list_boards(&|group| earlier.contains_key(group) && !later.contains_key(group)),
    );
    Ok(())
}

/// A hash of the groups and keys that `statements` give `device`, for its report.
pub(crate) fn compute_grant_hash(statements: &Statements, device: DeviceId) -> u32 {
    hash_grants(&collect_groups(statements.iter()), device)
}

/// The groups of which `device` is a member, with its keys of each.
fn list_granted_groups(
    groups: &BTreeMap<String, GroupState>,
    device: DeviceId,
) -> BTreeMap<GroupId, BTreeSet<KeyId>> {
    let granted = groups.iter().filter(|(_, state)| state.is_member(device));
    granted.map(|(name, state)| (GroupId::new(name), state.collect_key_ids(device))).collect()
}

/// The group of the first sealed value on `slots`, or `Some(None)` if they have only other values. Release 0.7.0 could store
/// a plain value on a restricted board, so one of those proves nothing.
fn find_first_group(slots: &BoardState) -> Option<Option<GroupId>> {
    let mut result = None;
    for slot in slots.slots().filter(|slot| !slot.id().is_empty()) {
        for field in slot.parse().content.fields.iter().filter(|field| field.value != ValueRef::Null) {
            let group = if let ValueRef::Text(text) = field.value { GroupId::parse(text) } else { None };
            if result.insert(group).is_some() {
                return result;
            }
        }
    }
    result
}
