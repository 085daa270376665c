//! The fleet's key together with its register, for a change that reads and writes the fleet directory.

use std::path::Path;

use ridgesync_core::{DeviceId, Notice, SignedNotice};

use super::certificate::FleetTrust;
use super::issuer::Issuer;
use super::register::{DeviceRecord, Register};
use crate::Result;

/// Keeps other processes out of the fleet directory until it is dropped.
pub(crate) struct LockedAuthority {
    pub trust: FleetTrust,
    pub(super) register: Register,
    issuer: Issuer,
}

impl LockedAuthority {
    pub(crate) fn open(fleet_directory: &Path) -> Result<Self> {
        let issuer = Issuer::load_authority(fleet_directory)?;
        Ok(Self {
            trust: issuer.build_trust(),
            register: Register::load_records(fleet_directory, issuer.indexes())?,
            issuer,
        })
    }

    pub(crate) fn find_record(&self, device: DeviceId) -> Option<&DeviceRecord> {
        self.register.records.iter().find(|record| record.device == device)
    }

    /// A delegate's tablet has no record until its certificate is registered, and loses it in a restore of the directory.
    pub(crate) fn is_revoked(&self, device: DeviceId) -> bool {
        self.find_record(device).is_some_and(|record| record.is_revoked)
            || self.register.delegates.iter().any(|delegate| delegate.is_revoked && delegate.contains(device))
    }

    pub(crate) fn sign_notice(&self, notice: Notice) -> SignedNotice {
        SignedNotice { signature: self.issuer.sign_bytes(&notice.to_bytes()), notice }
    }

    /// The seed of the authority's Ed25519 key.
    pub(crate) fn get_seed(&self) -> [u8; 32] {
        self.issuer.get_seed()
    }
}
