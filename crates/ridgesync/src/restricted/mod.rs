//! Restricted boards, whose names and field values are encrypted at the node's API. See `docs/internals/restricted-boards.md`.
//!
//! The engine stores, merges and sends *sealed* values as ordinary text. Each read passes [`BoardAccess::present_view`],
//! and each write a [`WriteGuard`]. Nothing else checks a grant.

mod cipher;
mod guard;
mod issuing;
mod keyring;
mod keys;
mod presentation;
mod statement;

use std::sync::Arc;

use parking_lot::Mutex;
use ridgesync_core::{DeviceId, Statements};

pub use self::cipher::{MAX_RESTRICTED_TEXT_LENGTH, MAX_RESTRICTED_VALUE_LENGTH, create_sealed_placeholder};
pub(crate) use self::guard::WriteGuard;
pub use self::issuing::{MAX_GROUP_MEMBER_COUNT, grant_access, withdraw_access, withdraw_revoked_devices};
use self::keyring::Keyring;
pub(crate) use self::keyring::{compute_grant_hash, ingest_notices};
use self::presentation::BoardCache;
pub(crate) use self::presentation::{AlertPosition, needs_board_cache, present_changes};
pub use self::statement::{AccessGroup, SignedStatement};
pub(crate) use self::statement::{check_renewals, list_access_groups};

/// One device's keys, and its decrypted boards.
pub(crate) struct BoardAccess {
    device: DeviceId,
    /// The seed of the device's Ed25519 key.
    seed: [u8; 32],
    /// With the statements that it was built from.
    keyring: Mutex<(Statements, Arc<Keyring>)>,
    /// The writer thread never takes this lock, since a first read holds it while it decrypts whole boards.
    boards: Mutex<BoardCache>,
}

impl BoardAccess {
    pub(crate) fn new(device: DeviceId, seed: [u8; 32]) -> Self {
        Self { device, seed, keyring: Mutex::default(), boards: Mutex::default() }
    }

    fn get_keyring(&self, statements: Statements) -> Arc<Keyring> {
        let mut cached = self.keyring.lock();
        if !cached.0.is_same(&statements) {
            let keyring = Keyring::new(&statements, self.device, &self.seed);
            *cached = (statements, Arc::new(keyring));
        }
        cached.1.clone()
    }
}
