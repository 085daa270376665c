//! Finds the device that a signing command means.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use ridgesync::DelegateRecord;
use ridgesync::core::DeviceId;
use ridgesync::http::client::Client;

/// Finds devices by name or number. The register lacks the tablets of delegates, and after a restore the latest devices and
/// revocations, so it also has those that the node knows of.
pub struct DeviceResolver {
    devices: BTreeMap<DeviceId, KnownDevice>,
    delegates: Vec<DelegateRecord>,
}

#[derive(Default)]
struct KnownDevice {
    /// The node's name precedes the register's, which can be a placeholder.
    names: Vec<String>,
    is_revoked: bool,
}

pub struct ResolvedDevice {
    pub device: DeviceId,
    pub name: String,
    pub is_revoked: bool,
    /// Whether it is revoked and was given by a name that a delegate can have given to its replacement since.
    may_be_replaced: bool,
}

impl DeviceResolver {
    pub fn load(fleet_directory: &Path, client: &Client) -> Result<Self> {
        let (records, status) = (ridgesync::list_devices(fleet_directory)?, client.get_status()?);
        ridgesync::check_fleet(fleet_directory, &status.info)?;
        let contacts = if status.info.is_archive { client.list_devices(None)? } else { Vec::new() };
        let met = status.device_names.into_iter().chain([(status.info.device, status.info.name)]);
        let mut devices = BTreeMap::<_, KnownDevice>::new();
        for (device, name, is_revoked) in (met.map(|(device, name)| (device, name, false)))
            .chain(contacts.into_iter().map(|contact| (contact.device, contact.name, contact.is_revoked)))
            .chain(records.into_iter().map(|record| (record.device, record.name, record.is_revoked)))
        {
            let known = devices.entry(device).or_default();
            known.names.push(name);
            known.is_revoked |= is_revoked;
        }
        Ok(Self { devices, delegates: ridgesync::list_delegates(fleet_directory)? })
    }

    /// A revocation is permanent, and so is what a grant reveals, so a `reference` that fits several devices is an error.
    pub fn resolve_device(&self, reference: &str) -> Result<ResolvedDevice> {
        let name = Some(reference).filter(|reference| !reference.starts_with("device:"));
        let number = reference.strip_prefix("device:").unwrap_or(reference).parse().ok().map(DeviceId);
        let has_name = |known: &KnownDevice| known.names.iter().any(|other| name == Some(other));
        let named = self.devices.iter().filter(|&(device, known)| has_name(known) && number != Some(*device));
        let named = named.filter_map(|(&device, _)| self.find_device(device, true));
        let mut matches =
            Vec::from_iter(named.chain(number.and_then(|number| self.find_device(number, false))));
        matches.sort_by_key(|found| found.device);
        match matches.len() {
            0 => bail!(
                "no device has the name or number {reference:?}. `ridgesync devices` lists them. Give a delegate's tablet that \
                 this node has not heard of by its number, which `ridgesync devices` shows with the delegate's --fleet-dir"
            ),
            1 => Ok(matches.remove(0)),
            _ => {
                let format_reference = |found: &ResolvedDevice| {
                    format!("device:{}{}", found.device.0, if found.is_revoked { " (revoked)" } else { "" })
                };
                let references = Vec::from_iter(matches.iter().map(format_reference));
                bail!("{reference:?} fits several devices. Give one of {}", references.join(", "))
            }
        }
    }

    fn find_device(&self, device: DeviceId, is_named: bool) -> Option<ResolvedDevice> {
        let known = self.devices.get(&device);
        let delegate = self.delegates.iter().find(|delegate| delegate.contains(device));
        let name = known.map(|known| known.names[0].clone());
        let name = name.or_else(|| delegate.map(DelegateRecord::name_unregistered_device))?;
        let is_revoked = known.is_some_and(|known| known.is_revoked)
            || delegate.is_some_and(|delegate| delegate.is_revoked);
        let may_be_replaced =
            is_revoked && is_named && self.delegates.iter().any(|delegate| !delegate.is_revoked);
        Some(ResolvedDevice { device, name, is_revoked, may_be_replaced })
    }
}

impl ResolvedDevice {
    /// Fails if the name may stand for a tablet that neither the register nor the node knows of.
    pub fn check_not_replaced(&self) -> Result<()> {
        ensure!(
            !self.may_be_replaced,
            "{self} was already revoked. If a delegate has enrolled another tablet under that name, this node has not heard of \
             it: give its number, which `ridgesync devices` shows with the delegate's --fleet-dir. Otherwise give device:{}",
            self.device.0
        );
        Ok(())
    }
}

impl fmt::Display for ResolvedDevice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "device {} ({:?})", self.device.0, self.name)
    }
}
