//! The operator's side: granting and withdrawing access.
//!
//! The fleet directory records each statement before any node gets it, and also learns those that the node has. So
//! either may be outdated, and repeating a call completes it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use ridgesync_core::{DeviceId, Notice, SignedNotice};

use super::cipher::GroupId;
use super::keys::{FIRST_KEY_ID, GroupKey, KeyId};
use super::statement::{GroupState, SignedStatement, Statement, collect_groups};
use crate::files::replace_file;
use crate::identity::{LockedAuthority, validate_name};
use crate::system_random::generate_random;
use crate::{Error, Result};

const FILE_NAME: &str = "statements.json";

/// The most devices with a grant of one group. A withdrawal sends each device of the fleet about 95 bytes for each.
pub const MAX_GROUP_MEMBER_COUNT: usize = 1000;

/// Statements stay below 1 kB, so that a short meeting passes on some of a rotation.
const KEYS_PER_GRANT: usize = 7;
const KEYS_PER_RENEWAL: usize = 10;
const DEVICES_PER_STATEMENT: usize = 200;

/// Gives `devices` the key of `group`, which the first grant creates. `known` are the statements of a running node, from
/// [`Node::list_statements`](crate::Node::list_statements). Returns those to [submit](crate::Node::submit_notices) to it.
pub fn grant_access(
    fleet_directory: &Path,
    group: &str,
    devices: &[DeviceId],
    known: &[SignedNotice],
) -> Result<Vec<SignedNotice>> {
    validate_name("access group", group)?;
    StatementFile::update(fleet_directory, known, |file| {
        if let Some(&device) = devices.iter().find(|&&device| file.authority.is_revoked(device)) {
            let name = file.authority.find_record(device).map(|record| format!(" ({:?})", record.name));
            return Err(Error::InvalidArgument(format!(
                "device {}{} is revoked",
                device.0,
                name.unwrap_or_default()
            )));
        }
        let mut groups = collect_groups(file.statements.values());
        let state = groups.remove(group).unwrap_or_default();
        if let Some(other) = groups.keys().find(|other| GroupId::new(other) == GroupId::new(group)) {
            return Err(Error::InvalidArgument(format!("access group {group:?} has the hash of {other:?}")));
        }
        let member_count = BTreeSet::from_iter(state.list_grantees().iter().chain(devices)).len();
        if member_count > MAX_GROUP_MEMBER_COUNT {
            return Err(Error::InvalidArgument(format!(
                "access group {group:?} would have {member_count} devices, which exceeds the limit {MAX_GROUP_MEMBER_COUNT}"
            )));
        }
        list_latest_keys(&state).into_iter().try_for_each(|key_id| {
            let lacks_key = |device: &DeviceId| !state.has_key_grant(*device, key_id);
            file.add_grants(
                (group, &state),
                key_id,
                false,
                BTreeSet::from_iter(devices.iter().copied().filter(lacks_key)),
            )
        })
    })
}

/// Ends the grants of `devices`, and gives the other members of `group` a new key. See [`grant_access`].
pub fn withdraw_access(
    fleet_directory: &Path,
    group: &str,
    devices: &[DeviceId],
    known: &[SignedNotice],
) -> Result<Vec<SignedNotice>> {
    StatementFile::update(fleet_directory, known, |file| {
        let state = collect_groups(file.statements.values()).remove(group).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "no access group has the name {group:?}; `ridgesync groups` lists them"
            ))
        })?;
        if let Some(device) = devices.iter().find(|&&device| !state.has_had_grant(device)) {
            let message = format!("device {} has never had a grant of access group {group:?}", device.0);
            return Err(Error::InvalidArgument(message));
        }
        file.rotate_key(group, &state, devices)
    })
}

/// Withdraws every grant of the devices that the register has as revoked. See [`grant_access`].
pub fn withdraw_revoked_devices(fleet_directory: &Path, known: &[SignedNotice]) -> Result<Vec<SignedNotice>> {
    StatementFile::update(fleet_directory, known, |file| {
        collect_groups(file.statements.values())
            .iter()
            .try_for_each(|(group, state)| file.rotate_key(group, state, &[]))
    })
}

/// The keys that together open every value of the group, as far as `state` knows.
fn list_latest_keys(state: &GroupState) -> Vec<KeyId> {
    Some(state.list_latest_rotations()).filter(|ids| !ids.is_empty()).unwrap_or_else(|| vec![FIRST_KEY_ID])
}

/// The statements of a locked fleet directory.
struct StatementFile {
    authority: LockedAuthority,
    path: PathBuf,
    statements: BTreeMap<Notice, SignedNotice>,
    /// Not signed yet.
    added: Vec<Statement>,
}

impl StatementFile {
    /// Records `known` and what `change` adds, and returns the statements that `known` lacks.
    fn update(
        fleet_directory: &Path,
        known: &[SignedNotice],
        change: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Vec<SignedNotice>> {
        let mut file = Self::open(fleet_directory)?;
        let recorded_count = file.statements.len();
        for signed in known {
            if !file.insert_statement(signed.clone()) {
                let directory = fleet_directory.display();
                return Err(Error::InvalidArgument(format!(
                    "the node belongs to another fleet than {directory}"
                )));
            }
        }
        change(&mut file)?;
        file.sign_added();
        if file.statements.len() > recorded_count {
            let statements =
                Vec::from_iter(file.statements.values().filter_map(SignedStatement::from_notice));
            let json = serde_json::to_vec_pretty(&statements).expect("statements have only string keys");
            replace_file(&file.path, &json).map_err(Error::for_path("write", &file.path))?;
        }
        known.iter().for_each(|signed| _ = file.statements.remove(&signed.notice));
        Ok(file.statements.into_values().collect())
    }

    fn open(fleet_directory: &Path) -> Result<Self> {
        let (authority, path) = (LockedAuthority::open(fleet_directory)?, fleet_directory.join(FILE_NAME));
        let recorded: Vec<SignedStatement> = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Vec::new(),
            json => serde_json::from_slice(&json.map_err(Error::for_path("read", &path))?)
                .map_err(|reason| Error::invalid_file(&path, reason))?,
        };
        let mut file = Self { authority, path, statements: BTreeMap::new(), added: Vec::new() };
        match recorded.iter().all(|text| text.to_notice().is_ok_and(|signed| file.insert_statement(signed))) {
            true => Ok(file),
            false => {
                Err(Error::invalid_file(&file.path, "a signature does not match; restore it from a backup"))
            }
        }
    }

    /// Returns false if the authority has not signed it.
    fn insert_statement(&mut self, signed: SignedNotice) -> bool {
        let is_valid = self.statements.contains_key(&signed.notice)
            || matches!(signed.notice, Notice::Statement(_)) && self.authority.trust.is_authentic(&signed);
        if is_valid {
            self.statements.entry(signed.notice.clone()).or_insert(signed);
        }
        is_valid
    }

    /// Withdraws the members among `devices`, and the revoked ones. Without any, the key stays.
    fn rotate_key(&mut self, group: &str, state: &GroupState, devices: &[DeviceId]) -> Result<()> {
        let (withdrawn, kept): (Vec<_>, Vec<_>) = state
            .list_grantees()
            .into_iter()
            .partition(|&member| devices.contains(&member) || self.authority.is_revoked(member));
        if withdrawn.is_empty() {
            return Ok(());
        }
        let key_id = std::iter::repeat_with(generate_random)
            .find(|&id| id != FIRST_KEY_ID && !state.has_rotation(id))
            .expect("the iterator is endless");
        let derive_key = |id| GroupKey::derive(&self.authority.get_seed(), group, id);
        let encrypt_key = |id| derive_key(key_id).encrypt_replaced_key(id, &derive_key(id));
        let replaced = Vec::from_iter(list_latest_keys(state).into_iter().map(encrypt_key));
        for devices in withdrawn.chunks(DEVICES_PER_STATEMENT) {
            self.added.push(Statement::Withdrawal {
                group: group.to_owned(),
                key_id,
                key_digest: derive_key(key_id).compute_digest(),
                replaced: replaced.clone(),
                devices: devices.to_vec(),
                device_count: withdrawn.len() + kept.len(),
                renewal_count: kept.len(),
            });
        }
        self.add_grants((group, state), key_id, true, kept)
    }

    fn add_grants(
        &mut self,
        (group, state): (&str, &GroupState),
        key_id: KeyId,
        is_renewal: bool,
        devices: impl IntoIterator<Item = DeviceId>,
    ) -> Result<()> {
        let key = GroupKey::derive(&self.authority.get_seed(), group, key_id);
        let wrap_key = |device: DeviceId| {
            let record = self.authority.find_record(device);
            assert!(
                !self.authority.is_revoked(device),
                "device {} is revoked, and must get no key",
                device.0
            );
            let public_key =
                record.and_then(|record| hex::decode(record.public_key.as_ref()?).ok()?.try_into().ok());
            // A restored register can lack a member, which must not prevent a rotation.
            let public_key = public_key.or_else(|| state.get_public_key(device));
            let wrapped = public_key.and_then(|public_key| Some((key.wrap_for(public_key, group, key_id)?, public_key))).ok_or_else(|| {
                Error::InvalidArgument(format!(
                    "the register lacks the key of device {}, since a delegate or an earlier release has enrolled it; run \
                     `ridgesync enrollment certificate` on it, and give the output to `ridgesync enrollment register`",
                    device.0
                ))
            })?;
            Ok(((device, wrapped.0), wrapped.1))
        };
        let max_count = if is_renewal { KEYS_PER_RENEWAL } else { KEYS_PER_GRANT };
        for chunk in devices.into_iter().map(wrap_key).collect::<Result<Vec<_>>>()?.chunks(max_count) {
            let (keys, public_keys) = chunk.iter().cloned().unzip();
            self.added.push(Statement::Grant {
                group: group.to_owned(),
                key_id,
                is_renewal,
                keys,
                public_keys: if is_renewal { Vec::new() } else { public_keys },
            });
        }
        Ok(())
    }

    fn sign_added(&mut self) {
        let signed = self.added.iter().map(|statement| self.authority.sign_notice(statement.to_notice()));
        self.statements.extend(signed.map(|signed| (signed.notice.clone(), signed)));
    }
}
