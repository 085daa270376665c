//! Live peers, saved peers and network changes.

use ridgesync::PeerConfig;

use crate::node::Node;
use crate::types::RidgesyncError;

/// A peer that the node keeps dialing, with the options of `PATCH /v1/peers`.
#[uniffi::remote(Record)]
pub struct PeerConfig {
    pub address: String,
    pub relay: bool,
    pub metered: bool,
    pub local: bool,
    pub courier: bool,
}

#[uniffi::export]
impl Node {
    /// Keeps a live session with the peer at `address`, with reconnects, until the node shuts down.
    /// With `metered`, the link is an uplink at any rate.
    #[uniffi::method(default(relay = true, metered = false))]
    pub fn add_peer(&self, address: String, relay: bool, metered: bool) -> Result<(), RidgesyncError> {
        Ok(self.node.add_peer(PeerConfig { relay, metered, ..PeerConfig::new(address) })?)
    }

    /// Ends the live session with `address`, and returns whether it was a live peer. A saved peer returns at the next start.
    pub fn remove_peer(&self, address: &str) -> bool {
        self.node.remove_peer(address)
    }

    /// Lists the live peers, by address.
    pub fn list_peers(&self) -> Vec<PeerConfig> {
        self.node.list_peers()
    }

    /// Like `add_peer`, and each later start adds the peer too. Returns after that is synced to disk.
    #[uniffi::method(default(relay = true, metered = false))]
    pub fn add_saved_peer(&self, address: String, relay: bool, metered: bool) -> Result<(), RidgesyncError> {
        let peer = PeerConfig { relay, metered, ..PeerConfig::new(address) };
        Ok(self.runtime.block_on(self.node.change_saved_peers(vec![peer], Vec::new()))?)
    }

    /// Like `remove_peer`, and no later start adds the peer. Returns after that is synced to disk.
    pub fn remove_saved_peer(&self, address: String) -> Result<(), RidgesyncError> {
        Ok(self.runtime.block_on(self.node.change_saved_peers(Vec::new(), vec![address]))?)
    }

    /// Lists the peers that each start adds, by address.
    pub fn list_saved_peers(&self) -> Vec<PeerConfig> {
        self.node.list_saved_peers()
    }

    /// Ends the sessions whose local address is gone, dials each live peer without a session at once, and restarts
    /// discovery. Returns the number of ended sessions, without waiting for the network.
    pub fn notify_network_changed(&self) -> u64 {
        self.node.notify_network_changed() as u64
    }
}
