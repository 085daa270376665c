//! Whether a peer has refused this device as revoked. An empty file records that, also on a full disk.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use crate::files::{open_private_file, sync_parent_directory};

const FILE_NAME: &str = "identity-revoked";

pub(crate) struct OwnRevocation {
    path: PathBuf,
    is_recorded: AtomicBool,
}

impl OwnRevocation {
    pub(super) fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        Self { is_recorded: path.exists().into(), path }
    }

    pub(crate) fn is_recorded(&self) -> bool {
        self.is_recorded.load(Ordering::Relaxed)
    }

    /// The refusal must come from an authenticated peer, since anyone can send an alert during a handshake.
    pub(super) fn record_refusal(&self) {
        if !self.is_recorded.swap(true, Ordering::Relaxed)
            && let Err(error) = open_private_file(&self.path).and_then(|_| sync_parent_directory(&self.path))
        {
            tracing::warn!(%error, "cannot create {FILE_NAME}; the status shows the revocation until the node stops");
        }
    }
}
