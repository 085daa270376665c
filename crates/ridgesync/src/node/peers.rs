//! The live peers, those of them that survive a restart, and network changes.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::DropGuard;

use super::peer_file::PeerFile;
use super::{Node, dialer};
use crate::net::is_address_lost;
use crate::{PeerConfig, PeerFailure, Result, SyncOptions};

/// The peers of one node.
pub(super) struct Peers {
    live: Mutex<BTreeMap<String, LivePeer>>,
    saved: Mutex<PeerFile>,
    /// Orders the changes of `saved`, whose readers do not wait for the disk.
    save_lock: Mutex<()>,
}

/// A peer that the node keeps dialing.
struct LivePeer {
    config: PeerConfig,
    failure: Arc<Mutex<Option<PeerFailure>>>,
    _cancellation_guard: DropGuard,
}

impl Peers {
    pub(super) fn load(data_directory: &Path) -> Self {
        let saved = Mutex::new(PeerFile::load(data_directory));
        Self { live: Mutex::default(), saved, save_lock: Mutex::default() }
    }

    pub(super) fn list_failures(&self) -> Vec<PeerFailure> {
        self.live.lock().values().filter_map(|peer| peer.failure.lock().clone()).collect()
    }

    pub(super) fn get_load_error(&self) -> Option<String> {
        self.saved.lock().load_error().map(str::to_owned)
    }
}

impl Node {
    /// Adds the saved peers and `configured`, which replaces those with the same address.
    pub(super) fn add_initial_peers(&self, configured: Vec<PeerConfig>) -> Result<()> {
        let peers = self.list_saved_peers().into_iter().chain(configured);
        let by_address = BTreeMap::from_iter(peers.map(|peer| (peer.address.clone(), peer)));
        by_address.into_values().try_for_each(|peer| self.add_peer(peer))
    }

    /// A meeting at the address of a live peer uses the same link.
    pub(super) fn apply_link_settings(&self, address: &str, options: SyncOptions) -> SyncOptions {
        self.0.peers.live.lock().get(address).map_or(options, |peer| SyncOptions {
            metered: options.metered || peer.config.metered,
            local: options.local || peer.config.local,
            ..options
        })
    }

    /// Keeps a live session with `peer` until it is removed or the node stops. Replaces a live peer with the
    /// same address, and dials at once.
    pub fn add_peer(&self, peer: PeerConfig) -> Result<()> {
        peer.validate()?;
        let network = &self.0.network;
        let cancellation = network.shutdown.child_token();
        let failure = Arc::<Mutex<_>>::default();
        let keep_connected =
            dialer::keep_peer_connected(network.clone(), peer.clone(), failure.clone(), cancellation.clone());
        network.spawn_task(cancellation.clone(), keep_connected);
        self.0.peers.live.lock().insert(
            peer.address.clone(),
            LivePeer { config: peer, failure, _cancellation_guard: cancellation.drop_guard() },
        );
        Ok(())
    }

    /// Ends the live session with `address`, and returns whether it was a live peer. A saved peer returns at the next start.
    pub fn remove_peer(&self, address: &str) -> bool {
        self.0.peers.live.lock().remove(address).is_some()
    }

    /// The live peers, by address.
    pub fn list_peers(&self) -> Vec<PeerConfig> {
        self.0.peers.live.lock().values().map(|peer| peer.config.clone()).collect()
    }

    /// Removes the live peers with the addresses `remove`, then adds `add`.
    pub(crate) fn change_live_peers(&self, add: Vec<PeerConfig>, remove: &[String]) -> Result<()> {
        remove.iter().for_each(|address| _ = self.remove_peer(address));
        add.into_iter().try_for_each(|peer| self.add_peer(peer))
    }

    /// Removes the addresses `remove` from the live and the saved peers, then adds `add` to both. Each start adds the
    /// saved peers. Returns after they are synced to disk.
    pub async fn change_saved_peers(&self, add: Vec<PeerConfig>, remove: Vec<String>) -> Result<()> {
        add.iter().try_for_each(PeerConfig::validate)?;
        let node = self.clone();
        let save = move || {
            let peers = &node.0.peers;
            let _save_guard = peers.save_lock.lock();
            let previous = peers.saved.lock().clone();
            let changed = previous.write_change(&add, &remove)?;
            *peers.saved.lock() = changed;
            node.change_live_peers(add, &remove)
        };
        self.run_with_locked_directory(save).await
    }

    /// The peers that each start adds, by address.
    pub fn list_saved_peers(&self) -> Vec<PeerConfig> {
        self.0.peers.saved.lock().peers().to_vec()
    }

    /// Tells the node that the device's network has changed. It ends the sessions whose local address is gone, dials
    /// each live peer without a session at once, and restarts discovery. Returns the number of ended sessions.
    pub fn notify_network_changed(&self) -> usize {
        let mut sessions = self.host().registry.list_sessions();
        sessions.retain(|session| {
            !session.cancellation.is_cancelled() && is_address_lost(session.get_local_address())
        });
        sessions.iter().for_each(|session| session.cancellation.cancel());
        self.0.network.changes.send_replace(());
        tracing::info!(ended_session_count = sessions.len(), "the network has changed");
        sessions.len()
    }
}
