//! A listening socket that is bound again when the system invalidates it, as iOS does for a suspended app.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::connection::bind_listener;
use super::tcp_options::enable_fast_open_accept;

/// An invalidated socket may never become readable, so its pending error is polled at this interval. Linux reports a
/// socket that was shut down or destroyed as readable, so there the poll is rare, and an idle tablet stays asleep.
const CHECK_INTERVAL: Duration =
    Duration::from_secs(if cfg!(any(target_os = "linux", target_os = "android")) { 600 } else { 5 });

const BIND_RETRY_DELAY: Duration = Duration::from_secs(1);

/// One failure can belong to a single connection. This many in a row belong to the socket.
const MAX_FAILURE_COUNT: usize = 3;

pub(crate) struct Listener {
    address: SocketAddr,
    /// `None` from a failure until the address is bound again.
    socket: Option<TcpListener>,
    has_fast_open: bool,
    failure_count: usize,
    error: watch::Sender<Option<String>>,
}

impl Listener {
    pub(crate) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = bind_listener(address)?;
        let address = socket.local_addr()?;
        Ok(Self {
            address,
            socket: Some(socket),
            has_fast_open: false,
            failure_count: 0,
            error: watch::Sender::new(None),
        })
    }

    /// Accepts data in a SYN. That can arrive twice, so it must be harmless, as the first message of a TLS handshake is.
    pub(crate) fn enable_fast_open(&mut self) {
        self.has_fast_open = true;
        self.socket.iter().for_each(enable_fast_open_accept);
    }

    /// The address, with the actual port. It stays the same when the socket is replaced.
    pub(crate) fn address(&self) -> SocketAddr {
        self.address
    }

    /// Follows why the address is not bound. The value is also set, to `None`, whenever the socket is replaced.
    pub(crate) fn watch_error(&self) -> watch::Receiver<Option<String>> {
        self.error.subscribe()
    }

    /// Waits for a connection. Fails only for lack of descriptors or memory. Cancel-safe.
    pub(crate) async fn accept(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        loop {
            let Some(socket) = &self.socket else {
                self.rebind_socket().await;
                continue;
            };
            let error = match timeout(CHECK_INTERVAL, socket.accept()).await {
                Ok(Ok(connection)) => {
                    self.failure_count = 0;
                    return Ok(connection);
                }
                Ok(Err(error)) if is_resource_error(&error) => return Err(error),
                Ok(Err(error)) => {
                    self.failure_count += 1;
                    Some(error).filter(|_| self.failure_count >= MAX_FAILURE_COUNT)
                }
                Err(_) => socket2::SockRef::from(socket).take_error().unwrap_or_else(Some),
            };
            if let Some(error) = error {
                tracing::warn!(%error, address = %self.address, "the listening socket failed; binding it again");
                (self.socket, self.failure_count) = (None, 0);
                self.error.send_replace(Some(error.to_string()));
                sleep(BIND_RETRY_DELAY / 10).await;
            }
        }
    }

    async fn rebind_socket(&mut self) {
        match bind_listener(self.address) {
            Ok(socket) => {
                tracing::info!(address = %self.address, "listening again");
                if self.has_fast_open {
                    enable_fast_open_accept(&socket);
                }
                self.socket = Some(socket);
                self.error.send_replace(None);
            }
            Err(error) => {
                let message = Some(error.to_string());
                if *self.error.borrow() != message {
                    tracing::warn!(%error, address = %self.address, "cannot listen; retrying every second");
                    self.error.send_replace(message);
                }
                sleep(BIND_RETRY_DELAY).await;
            }
        }
    }
}

#[cfg(unix)]
fn is_resource_error(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM))
}

#[cfg(not(unix))]
fn is_resource_error(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_invalidated_socket_is_reported_and_bound_again() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, mut error) = (listener.address(), listener.watch_error());
        socket2::SockRef::from(listener.socket.as_ref().unwrap()).shutdown(std::net::Shutdown::Both).unwrap();
        let connect = async {
            error.wait_for(Option::is_some).await.unwrap();
            error.wait_for(Option::is_none).await.unwrap();
            TcpStream::connect(address).await.unwrap()
        };
        let (accepted, client) = tokio::join!(listener.accept(), connect);
        assert_eq!(accepted.unwrap().1, client.local_addr().unwrap());
    }
}
