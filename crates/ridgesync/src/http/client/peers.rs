//! The client of the live peers.

use ureq::http::Method;

use super::{Client, Result};
use crate::PeerConfig;
use crate::http::types::{Empty, NetworkChangeResponse, PeerList, PeersRequest};

impl Client {
    /// The live peers of `GET /v1/peers`.
    pub fn list_peers(&self) -> Result<Vec<PeerConfig>> {
        Ok(self.get_peer_list()?.peers)
    }

    /// `GET /v1/peers`
    pub fn get_peer_list(&self) -> Result<PeerList> {
        self.get_json("/v1/peers")
    }

    /// `PATCH /v1/peers`, without `save`.
    pub fn change_peers(&self, add: &[PeerConfig], remove: &[String]) -> Result<()> {
        self.change_peers_with(&PeersRequest { add: add.into(), remove: remove.into(), save: false })
            .map(drop)
    }

    /// `PATCH /v1/peers`
    pub fn change_peers_with(&self, request: &PeersRequest) -> Result<PeerList> {
        self.send_json(Method::PATCH, "/v1/peers", request)
    }

    /// `POST /v1/network-change`
    pub fn notify_network_changed(&self) -> Result<NetworkChangeResponse> {
        self.send_json(Method::POST, "/v1/network-change", &Empty {})
    }
}
