//! Opens further connections to the address of a session.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::connection::{Connection, Endpoint};
use crate::{Error, Result};

/// Each socket that waits for a connection is dropped after this many later ones have started.
const CONNECT_LIFETIME_FACTOR: u32 = 3;

pub(crate) struct Redialer {
    pub(super) endpoint: Endpoint,
    pub(super) address: SocketAddr,
}

impl Redialer {
    /// Starts a TCP connection at each `connect_interval`, until the first is established or refused. Only that one gets a TLS
    /// handshake, so a peer that is paused or overloaded finds one connection in its backlog.
    pub(crate) async fn dial(
        &self,
        connect_interval: Duration,
        handshake_timeout: Duration,
    ) -> Result<Connection> {
        let address = self.address.to_string();
        let create_error = |reason: String| Error::Connect { address: address.clone(), reason };
        let mut attempts = FuturesUnordered::new();
        let socket = loop {
            attempts
                .push(timeout(CONNECT_LIFETIME_FACTOR * connect_interval, TcpStream::connect(self.address)));
            let wait_for_result = async {
                loop {
                    if let Ok(result) = attempts.next().await? {
                        return Some(result);
                    }
                }
            };
            if let Ok(Some(result)) = timeout(connect_interval, wait_for_result).await {
                break result.map_err(|cause| create_error(cause.to_string()))?;
            }
        };
        drop(attempts);
        timeout(handshake_timeout, self.endpoint.authenticate_redial(socket, self.address))
            .await
            .map_err(|_| create_error("the handshake timed out".into()))?
    }
}
