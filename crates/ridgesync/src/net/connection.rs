//! Dialing and accepting: socket options, and the handshake with its limits.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::addresses::resolve_address;
use super::metered_stream::{ByteCounts, MeteredStream};
use super::redialer::Redialer;
use super::tcp_options::{SocketMonitor, enable_fast_open_connect, select_bbr};
use super::tls::{self, RevocationCheck};
use crate::identity::{FleetTrust, Identity};
use crate::{DeviceInfo, Error, Result};

/// What an unauthenticated peer may send. A handshake takes under 1 KB in each direction, but TLS reads on
/// to the end of the first record of data, up to 17 KiB, before it reports the handshake complete.
const MAX_HANDSHAKE_LENGTH: u64 = 32 << 10;

/// The kernel accepts no more writes while this much is unsent, so that a frame of a higher class never
/// queues behind seconds of relay data on a satellite link.
#[cfg(any(target_os = "linux", target_os = "android"))]
const MAX_UNSENT_LENGTH: u32 = 8 << 10;

/// A dialer that waits in the handshake sends nothing, so only a probe gets the reset of a peer that has lost power.
/// Probes end with the handshake, since a session has keep-alives of its own.
#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
const TCP_KEEPALIVE: socket2::TcpKeepalive = socket2::TcpKeepalive::new()
    .with_time(Duration::from_secs(12))
    .with_interval(Duration::from_secs(5))
    .with_retries(30);

/// A host's next address is dialed after this long without a connection: more than both handshakes take by satellite.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_secs(3);

/// On a link with a shorter round trip, any congestion control recovers from a loss at once, and BBR's pacing costs CPU time.
const MIN_BBR_ROUND_TRIP: Duration = Duration::from_millis(100);

/// How long a closed connection waits for the peer to close it too.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

/// Holds the connections of a whole fleet's camps that arrive at once.
const LISTEN_BACKLOG: u32 = 4096;

pub(crate) type Stream = TlsStream<MeteredStream>;

/// Names a session in a redial. Both sides derive it from the keys of the session's first connection.
pub(crate) type SessionToken = [u8; 16];

/// An authenticated connection.
pub(crate) struct Connection {
    pub stream: Stream,
    pub peer: DeviceInfo,
    pub address: SocketAddr,
    pub local_address: SocketAddr,
    pub round_trip: Duration,
    /// On the dialer, the time of both handshakes.
    pub dial_duration: Duration,
    /// Whether the dialer continues an open session on it.
    pub is_redial: bool,
    pub token: SessionToken,
    pub counts: Arc<ByteCounts>,
    /// On the dialer.
    pub redialer: Option<Redialer>,
}

impl Connection {
    pub(crate) fn create_monitor(&self) -> SocketMonitor {
        SocketMonitor::new(self.stream.get_ref().0.socket())
    }

    /// Counts the bytes of a redial with those of its session.
    pub(crate) fn share_counts(&mut self, counts: Arc<ByteCounts>) {
        self.stream.get_mut().0.share_counts(counts.clone());
        self.counts = counts;
    }

    /// Ends the TCP stream after what has been flushed. Frames delimit themselves, so the 24 bytes of a
    /// TLS `close_notify` would add nothing.
    pub(crate) async fn close_gracefully(self) {
        let stream = match self.stream {
            TlsStream::Client(stream) => stream.into_inner().0,
            TlsStream::Server(stream) => stream.into_inner().0,
        };
        stream.close_gracefully(LINGER_TIMEOUT).await;
    }

    /// Resets the connection, so that the kernel sends none of its queued bytes again.
    pub(crate) fn abort(self) {
        let _ = socket2::SockRef::from(self.stream.get_ref().0.socket()).set_linger(Some(Duration::ZERO));
    }
}

/// Authenticates connections as one device.
#[derive(Clone)]
pub(crate) struct Endpoint {
    connector: TlsConnector,
    redial_connector: TlsConnector,
    acceptor: TlsAcceptor,
    trust: FleetTrust,
    handshake_timeout: Duration,
}

impl Endpoint {
    pub(crate) fn new(
        identity: &Identity,
        is_revoked: RevocationCheck,
        handshake_timeout: Duration,
    ) -> Result<Self, rustls::Error> {
        let (client, server) = tls::build_configs(identity, is_revoked)?;
        let mut redial_client = client.clone();
        redial_client.alpn_protocols = vec![tls::get_redial_name().into_bytes()];
        let [connector, redial_connector] = [client, redial_client].map(|config| Arc::new(config).into());
        Ok(Self {
            connector,
            redial_connector,
            acceptor: Arc::new(server).into(),
            trust: identity.trust.clone(),
            handshake_timeout,
        })
    }

    /// Dials `address`, which is `HOST:PORT`. The host's socket addresses are tried in order, and an attempt stays open
    /// while the next ones start.
    pub(crate) async fn connect(&self, address: &str, connect_timeout: Duration) -> Result<Connection> {
        validate_address(address)?;
        let socket_addresses = limit_duration(resolve_address(address), address, connect_timeout).await?;
        self.connect_to_any(socket_addresses.into(), address, connect_timeout).await
    }

    async fn connect_to_any(
        &self,
        mut socket_addresses: VecDeque<SocketAddr>,
        address: &str,
        connect_timeout: Duration,
    ) -> Result<Connection> {
        let mut attempts = FuturesUnordered::new();
        let mut error =
            Error::Connect { address: address.to_owned(), reason: "the host has no address".into() };
        loop {
            attempts.extend(
                socket_addresses.pop_front().map(|next| self.connect_to(next, address, connect_timeout)),
            );
            match timeout(NEXT_ADDRESS_DELAY, attempts.next()).await {
                Ok(Some(Ok(connection))) => return Ok(connection),
                // A refused handshake explains more than an unreachable address.
                Ok(Some(Err(cause))) if !matches!(error, Error::Handshake { .. }) => error = cause,
                Ok(None) => return Err(error),
                Ok(Some(Err(_))) | Err(_) => {}
            }
        }
    }

    /// `connect_timeout` covers the TCP handshake, and again the peer's first byte, since a proxy can accept a
    /// connection while its link is down.
    async fn connect_to(
        &self,
        socket_address: SocketAddr,
        address: &str,
        connect_timeout: Duration,
    ) -> Result<Connection> {
        let dial_start = Instant::now();
        let connect = async {
            let socket = create_socket(socket_address)?;
            enable_fast_open_connect(&socket);
            socket.connect(socket_address).await
        };
        let socket = limit_duration(connect, address, connect_timeout).await?;
        // With Fast Open the SYN waits for the first write, so the TLS handshake can include TCP's.
        let (is_syn_deferred, monitor) = (socket.peer_addr().is_err(), SocketMonitor::new(&socket));
        let handshake =
            self.run_handshake((socket, socket_address), address, async |stream: MeteredStream| {
                let start = Instant::now();
                let counts = stream.counts.clone();
                let wait_for_silence = async {
                    sleep(connect_timeout).await;
                    if counts.get_received() > 0 {
                        std::future::pending::<()>().await
                    }
                    io::Error::other(format!("no answer in {} s", connect_timeout.as_secs()))
                };
                let stream = tokio::select! {
                    stream = self.connector.connect(socket_address.ip().into(), stream) => stream?,
                    error = wait_for_silence => return Err(error),
                };
                let syn_delay = if is_syn_deferred { monitor.measure_syn_delay() } else { Duration::ZERO };
                Ok((stream.into(), start.elapsed().saturating_sub(syn_delay)))
            });
        let redialer = Redialer { endpoint: self.clone(), address: socket_address };
        let connection = handshake.await?;
        Ok(Connection { redialer: Some(redialer), dial_duration: dial_start.elapsed(), ..connection })
    }

    pub(super) async fn authenticate_redial(
        &self,
        socket: TcpStream,
        address: SocketAddr,
    ) -> Result<Connection> {
        self.run_handshake((socket, address), &address.to_string(), async |stream: MeteredStream| {
            let start = Instant::now();
            Ok((self.redial_connector.connect(address.ip().into(), stream).await?.into(), start.elapsed()))
        })
        .await
    }

    /// Authenticates a connection that the listener accepted from `address`.
    pub(crate) async fn accept(&self, socket: TcpStream, address: SocketAddr) -> Result<Connection> {
        self.run_handshake((socket, address), &address.to_string(), async |stream: MeteredStream| {
            // The round trip runs from the client's first flight to its second.
            stream.wait_until_readable().await?;
            let start = Instant::now();
            match self.acceptor.accept(stream).into_fallible().await {
                Ok(stream) => Ok((stream.into(), start.elapsed())),
                Err((error, stream)) => {
                    // Lets the alert that names the reason reach the client.
                    stream.close_gracefully(LINGER_TIMEOUT).await;
                    Err(error)
                }
            }
        })
        .await
    }

    async fn run_handshake(
        &self,
        (socket, socket_address): (TcpStream, SocketAddr),
        address_text: &str,
        handshake: impl AsyncFnOnce(MeteredStream) -> io::Result<(Stream, Duration)>,
    ) -> Result<Connection> {
        let establish = async {
            configure_socket(&socket)?;
            let local_address = socket.local_addr()?;
            let (stream, round_trip) = handshake(MeteredStream::new(socket, MAX_HANDSHAKE_LENGTH)).await?;
            Ok::<_, io::Error>((stream, local_address, round_trip))
        };
        let address = address_text.to_owned();
        let (mut stream, local_address, round_trip) = match timeout(self.handshake_timeout, establish).await {
            Ok(Ok(established)) => established,
            Ok(Err(cause)) if cause.kind() == io::ErrorKind::InvalidData => {
                return Err(Error::Handshake { address, reason: tls::describe_error(&cause) });
            }
            Ok(Err(cause)) => return Err(Error::Connect { address, reason: cause.to_string() }),
            Err(_) => return Err(Error::Connect { address, reason: "the handshake timed out".into() }),
        };
        let token = export_token(&stream);
        let (metered_stream, state) = stream.get_mut();
        if state.alpn_protocol().is_none() {
            return Err(Error::Handshake { address, reason: tls::describe_version_mismatch() });
        }
        let is_redial = state.alpn_protocol() == Some(tls::get_redial_name().as_bytes());
        let certificate = state.peer_certificates().and_then(<[_]>::first);
        let peer = certificate.and_then(|certificate| self.trust.parse_device(certificate).ok());
        let peer = peer.expect("the verifier has parsed the peer's certificate");
        metered_stream.end_handshake();
        let counts = metered_stream.counts.clone();
        if round_trip >= MIN_BBR_ROUND_TRIP {
            select_bbr(metered_stream.socket());
        }
        Ok(Connection {
            stream,
            peer,
            address: socket_address,
            local_address,
            round_trip,
            dial_duration: Duration::ZERO,
            is_redial,
            token,
            counts,
            redialer: None,
        })
    }
}

/// Awaits one `step` of dialing `address`.
async fn limit_duration<T>(
    step: impl Future<Output = io::Result<T>>,
    address: &str,
    connect_timeout: Duration,
) -> Result<T> {
    let connect_error = |reason| Error::Connect { address: address.to_owned(), reason };
    timeout(connect_timeout, step)
        .await
        .map_err(|_| connect_error(format!("no answer in {} s", connect_timeout.as_secs())))?
        .map_err(|cause| connect_error(cause.to_string()))
}

fn export_token(stream: &Stream) -> SessionToken {
    let (token, label) = (SessionToken::default(), b"EXPORTER-ridgesync-session");
    let result = match stream {
        TlsStream::Client(stream) => stream.get_ref().1.export_keying_material(token, label, None),
        TlsStream::Server(stream) => stream.get_ref().1.export_keying_material(token, label, None),
    };
    result.expect("the handshake is complete")
}

/// Listens on `address`, also while connections of an earlier process linger there.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    #[cfg(unix)]
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Checks that `address` has the form `HOST:PORT`.
pub(crate) fn validate_address(address: &str) -> Result<()> {
    let is_valid_host = |host: &str| (1..=253).contains(&host.len()) && !host.contains(['/', ' ', '\0']);
    match address.rsplit_once(':') {
        Some((host, port)) if is_valid_host(host) && port.parse().is_ok_and(|port: u16| port > 0) => Ok(()),
        _ => Err(Error::InvalidArgument(format!(
            "address {address:.300?} is not HOST:PORT with a port from 1 to 65535"
        ))),
    }
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(any(target_os = "linux", target_os = "android"))]
    if let Err(error) = socket2::SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_LENGTH) {
        tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT");
    }
    #[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
    if let Err(error) = socket2::SockRef::from(socket).set_tcp_keepalive(&TCP_KEEPALIVE) {
        tracing::debug!(%error, "cannot enable TCP keepalive");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn create_endpoints() -> [Endpoint; 2] {
        let directory = tempfile::tempdir().unwrap();
        let fleet_directory = directory.path().join("fleet");
        crate::init_fleet(&fleet_directory).unwrap();
        ["dialer", "acceptor"].map(|name| {
            let data_directory = directory.path().join(name);
            crate::enroll_device(&fleet_directory, &data_directory, name, false).unwrap();
            let identity = Identity::load(&data_directory).unwrap();
            Endpoint::new(&identity, Box::new(|_| false), Duration::MAX).unwrap()
        })
    }

    #[tokio::test]
    async fn a_silent_address_does_not_prevent_the_next() {
        let [dialer, acceptor] = create_endpoints();
        let listeners = [0; 2].map(|port| bind_listener(([127, 0, 0, 1], port).into()).unwrap());
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let dial = async { dialer.connect_to_any(addresses.into(), "host:1", Duration::MAX).await.unwrap() };
        let accept = async {
            let (socket, address) = listeners[1].accept().await.unwrap();
            acceptor.accept(socket, address).await.unwrap()
        };
        assert_eq!(tokio::join!(dial, accept).0.address, addresses[1]);
    }

    /// Both ends share one task, so the acceptor finds the data behind the last handshake message.
    #[tokio::test]
    async fn long_first_flight_does_not_count_as_handshake() {
        let [dialer, acceptor] = create_endpoints();
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, sent) = (listener.local_addr().unwrap().to_string(), vec![7; 100_000]);
        let dial = async {
            let mut connection = dialer.connect(&address, Duration::MAX).await.unwrap();
            connection.stream.write_all(&sent).await.unwrap();
            connection.stream.flush().await.unwrap();
            connection
        };
        let accept = async {
            let (socket, address) = listener.accept().await.unwrap();
            let mut connection = acceptor.accept(socket, address).await.unwrap();
            let mut received = vec![0; sent.len()];
            connection.stream.read_exact(&mut received).await.unwrap();
            received
        };
        assert_eq!(tokio::join!(dial, accept).1, sent);
    }
}
