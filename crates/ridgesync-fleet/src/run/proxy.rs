//! A TCP proxy that counts, delays, shapes, limits and cuts the link between two peers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

const MAX_CHUNK_LENGTH: usize = 64 * 1024;
const MIN_CHUNK_LENGTH: usize = 1_000;
/// Chunks in flight in one direction. A shaped chunk lasts at least 2 ms, so this covers 2 s of delay.
const MAX_SHAPED_CHUNKS_IN_FLIGHT: usize = 1_024;
const MAX_UNSHAPED_CHUNKS_IN_FLIGHT: usize = 16;
/// A small receive buffer makes a sender see the back pressure of a slow link.
const SLOW_LINK_RECEIVE_BUFFER_BYTES: u32 = 32 * 1024;
const SLOW_LINK_BYTES_PER_S: u64 = 200_000;
/// A timer that fires this much late does not lower the rate.
const TIMER_TOLERANCE: Duration = Duration::from_millis(5);
/// How long a peer may take to close its socket after a cut.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// The same as a node's, whose own probes end at the proxy. They detect a target that lost power in a handshake.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(12))
    .with_interval(Duration::from_secs(5))
    .with_retries(30);

pub(super) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let worker_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name("proxy")
        .enable_all()
        .build()
        .expect("the proxy runtime needs only threads and one epoll descriptor")
});

/// A transmission rate for both directions together. Connections that hold clones of it divide it.
#[derive(Clone, Debug)]
pub struct Rate {
    bytes_per_s: u64,
    busy_until: Arc<Mutex<Instant>>,
}

impl Rate {
    /// A rate of `bytes_per_s`, at least 1.
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s: bytes_per_s.max(1), busy_until: Arc::new(Mutex::new(Instant::now())) }
    }

    /// Queues `length` bytes and returns when their transmission ends.
    fn reserve_bytes(&self, length: usize) -> Instant {
        let mut busy_until = self.busy_until.lock();
        let start = (*busy_until).max(Instant::now() - TIMER_TOLERANCE);
        *busy_until = start + Duration::from_secs_f64(length as f64 / self.bytes_per_s as f64);
        *busy_until
    }

    fn get_chunk_length(&self) -> usize {
        ((self.bytes_per_s / 200) as usize).clamp(MIN_CHUNK_LENGTH, MAX_CHUNK_LENGTH)
    }
}

/// What a [`Proxy`] does to its connections. The default only counts bytes.
#[derive(Clone, Debug, Default)]
pub struct LinkConditions {
    /// The rate limit.
    pub rate: Option<Rate>,
    /// Each direction is delayed by half of this.
    pub round_trip: Duration,
    /// Delays only the target's first reply. Both peers then measure the link's round trip in the TLS
    /// handshake, while the rest of the session runs at full speed.
    pub handshake_delay: Duration,
    /// Whether the dialer should declare the link metered, so that it is an uplink at any rate.
    pub is_metered: bool,
    /// The link is cut once it has delivered exactly this many bytes, over all connections.
    pub byte_limit: Option<u64>,
    /// The link is cut at this time.
    pub cut_at: Option<std::time::Instant>,
    /// Selects the loopback address that both peers see. Links with one index seem to be behind one
    /// NAT. 0 is 127.0.0.1; others need Linux.
    pub address_index: u32,
}

impl LinkConditions {
    /// A link with a rate of its own. Clones of the result share that rate.
    pub fn shaped(bytes_per_s: u64, round_trip: Duration) -> Self {
        Self { rate: Some(Rate::new(bytes_per_s)), round_trip, ..Self::default() }
    }

    /// A metered link at full speed, on which only the handshake takes `round_trip`.
    pub fn unshaped(round_trip: Duration) -> Self {
        Self { is_metered: true, handshake_delay: round_trip, ..Self::default() }
    }

    fn get_loopback_address(&self) -> SocketAddr {
        let offset = if cfg!(target_os = "linux") { self.address_index % 0xff_fff0 } else { 0 };
        (Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + offset), 0).into()
    }

    fn create_socket(&self, ip: IpAddr) -> io::Result<TcpSocket> {
        let socket = if ip.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        let has_slow_rate = self.rate.as_ref().is_some_and(|rate| rate.bytes_per_s <= SLOW_LINK_BYTES_PER_S);
        if has_slow_rate || !self.handshake_delay.is_zero() {
            socket.set_recv_buffer_size(SLOW_LINK_RECEIVE_BUFFER_BYTES)?;
        }
        Ok(socket)
    }
}

/// Forwards connections from a loopback port to one target. Dropping it cuts the link.
///
/// It runs on its own threads, so it works with or without an async runtime.
#[derive(Debug)]
pub struct Proxy {
    address: SocketAddr,
    link: Arc<Link>,
}

impl Proxy {
    /// See [`LinkConditions::is_metered`].
    pub fn is_metered(&self) -> bool {
        self.link.conditions.is_metered
    }

    /// Starts listening on a free loopback port.
    pub fn start(target: SocketAddr, conditions: LinkConditions) -> io::Result<Self> {
        let _context = RUNTIME.enter();
        let bind_address = conditions.get_loopback_address();
        let socket = conditions.create_socket(bind_address.ip())?;
        socket.bind(bind_address)?;
        let listener = socket.listen(1_024)?;
        let address = listener.local_addr()?;
        let is_cut = conditions.byte_limit == Some(0);
        let link = Arc::new(Link {
            target,
            conditions,
            admitted_bytes: AtomicU64::new(0),
            delivered_bytes: AtomicU64::new(0),
            uploaded_bytes: AtomicU64::new(0),
            is_cut: watch::Sender::new(is_cut),
        });
        RUNTIME.spawn(accept_connections(listener, link.clone()));
        RUNTIME.spawn(cut_on_time(link.clone()));
        Ok(Self { address, link })
    }

    /// The address to dial in place of the target.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The bytes delivered so far, in both directions.
    pub fn byte_count(&self) -> u64 {
        self.link.delivered_bytes.load(Ordering::SeqCst)
    }

    /// The part of [`Proxy::byte_count`] that went to the target.
    pub fn uploaded_byte_count(&self) -> u64 {
        self.link.uploaded_bytes.load(Ordering::SeqCst)
    }

    /// Whether the link has been cut, by [`Proxy::cut`] by the byte limit or by the time.
    pub fn is_cut(&self) -> bool {
        *self.link.is_cut.borrow()
    }

    /// Drops the bytes in flight, gives both peers end-of-file and refuses new connections.
    pub fn cut(&self) {
        self.link.is_cut.send_replace(true);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.cut();
    }
}

#[derive(Debug)]
struct Link {
    target: SocketAddr,
    conditions: LinkConditions,
    admitted_bytes: AtomicU64,
    delivered_bytes: AtomicU64,
    uploaded_bytes: AtomicU64,
    is_cut: watch::Sender<bool>,
}

/// Bytes and their time of delivery. No bytes means end-of-file.
type Chunk = (Instant, Vec<u8>);

impl Link {
    /// Runs `future` until it ends or the link is cut.
    async fn run_until_cut<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut is_cut = self.is_cut.subscribe();
        tokio::select! {
            biased;
            _ = is_cut.wait_for(|is_cut| *is_cut) => None,
            output = future => Some(output),
        }
    }

    async fn connect_target(&self) -> io::Result<TcpStream> {
        let socket = self.conditions.create_socket(self.target.ip())?;
        if self.target.is_ipv4() && self.target.ip().is_loopback() {
            socket.bind(self.conditions.get_loopback_address())?;
        }
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
        socket.connect(self.target).await
    }

    async fn receive_chunks(
        &self,
        source: &mut OwnedReadHalf,
        chunks: mpsc::Sender<Chunk>,
        mut delay: Duration,
    ) {
        let LinkConditions { rate, round_trip, byte_limit, .. } = &self.conditions;
        let mut buffer = vec![0; rate.as_ref().map_or(MAX_CHUNK_LENGTH, Rate::get_chunk_length)];
        loop {
            let read_length = source.read(&mut buffer).await.unwrap_or(0);
            let offset = self.admitted_bytes.fetch_add(read_length as u64, Ordering::SeqCst);
            let length =
                byte_limit.unwrap_or(u64::MAX).saturating_sub(offset).min(read_length as u64) as usize;
            if length == 0 && read_length > 0 {
                continue;
            }
            if let Some(rate) = rate {
                sleep_if_before(rate.reserve_bytes(length)).await;
            }
            let delivery_time = Instant::now() + *round_trip / 2 + std::mem::take(&mut delay);
            if chunks.send((delivery_time, buffer[..length].to_vec())).await.is_err() || length == 0 {
                return;
            }
        }
    }

    async fn deliver_chunks(
        &self,
        mut chunks: mpsc::Receiver<Chunk>,
        destination: &mut OwnedWriteHalf,
        is_upload: bool,
    ) {
        while let Some((delivery_time, bytes)) = chunks.recv().await {
            sleep_if_before(delivery_time).await;
            // Counted first, so that the count includes whatever a peer has received.
            let length = bytes.len() as u64;
            let total = self.delivered_bytes.fetch_add(length, Ordering::SeqCst) + length;
            if is_upload {
                self.uploaded_bytes.fetch_add(length, Ordering::SeqCst);
            }
            // A destination that has gone is noticed by the other direction, as end-of-file.
            let _ = destination.write_all(&bytes).await;
            if self.conditions.byte_limit.is_some_and(|limit| total >= limit) {
                self.is_cut.send_replace(true);
            }
        }
    }

    async fn forward_stream(
        &self,
        mut source: OwnedReadHalf,
        mut destination: OwnedWriteHalf,
        is_upload: bool,
    ) {
        let delay = if is_upload { Duration::ZERO } else { self.conditions.handshake_delay };
        let is_shaped = self.conditions.rate.is_some() || !self.conditions.round_trip.is_zero();
        let (sender, receiver) = mpsc::channel(if is_shaped {
            MAX_SHAPED_CHUNKS_IN_FLIGHT
        } else {
            MAX_UNSHAPED_CHUNKS_IN_FLIGHT
        });
        self.run_until_cut(async {
            tokio::join!(
                self.receive_chunks(&mut source, sender, delay),
                self.deliver_chunks(receiver, &mut destination, is_upload)
            )
        })
        .await;
        drop(destination);
        // Closing a socket with unread bytes would reset it, and discard bytes that were counted.
        let _ = timeout(DRAIN_TIMEOUT, tokio::io::copy(&mut source, &mut tokio::io::sink())).await;
    }
}

/// Unlike `sleep_until`, does not wait for the next timer tick when `deadline` has passed.
async fn sleep_if_before(deadline: Instant) {
    if Instant::now() < deadline {
        sleep_until(deadline).await;
    }
}

async fn cut_on_time(link: Arc<Link>) {
    if let Some(cut_at) = link.conditions.cut_at {
        link.run_until_cut(sleep_until(cut_at.into())).await;
        link.is_cut.send_replace(true);
    }
}

async fn accept_connections(listener: TcpListener, link: Arc<Link>) {
    while let Some(Ok((client, _))) = link.run_until_cut(listener.accept()).await {
        tokio::spawn(forward_connection(client, link.clone()));
    }
}

async fn forward_connection(client: TcpStream, link: Arc<Link>) {
    let Some(Ok(server)) = link.run_until_cut(link.connect_target()).await else { return };
    if client.set_nodelay(true).and(server.set_nodelay(true)).is_err() {
        return;
    }
    let (client_reader, client_writer) = client.into_split();
    let (server_reader, server_writer) = server.into_split();
    tokio::join!(
        link.forward_stream(client_reader, server_writer, true),
        link.forward_stream(server_reader, client_writer, false)
    );
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    /// Returns the proxy, and the client and server ends of one connection through it.
    fn connect_through(conditions: LinkConditions) -> (Proxy, TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Proxy::start(listener.local_addr().unwrap(), conditions).unwrap();
        let client = TcpStream::connect(proxy.address()).unwrap();
        (proxy, client, listener.accept().unwrap().0)
    }

    fn read_all(stream: &mut TcpStream) -> Vec<u8> {
        let mut bytes = Vec::new();
        stream.read_to_end(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn shaped_link_forwards_and_counts_both_directions() {
        let (proxy, mut client, mut server) =
            connect_through(LinkConditions::shaped(1_000_000, Duration::from_millis(10)));
        let request: Vec<u8> = (0..20_000).map(|index| index as u8).collect();
        client.write_all(&request).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_all(&mut server), request);
        server.write_all(b"reply").unwrap();
        drop(server);
        assert_eq!(read_all(&mut client), b"reply");
        assert_eq!((proxy.byte_count(), proxy.uploaded_byte_count()), (20_005, 20_000));
    }

    #[test]
    fn byte_limit_delivers_exactly_that_prefix() {
        let (proxy, mut client, mut server) =
            connect_through(LinkConditions { byte_limit: Some(1_234), ..LinkConditions::default() });
        client.write_all(&[7; 30_000]).unwrap();
        assert_eq!(read_all(&mut server).len(), 1_234);
        assert_eq!(read_all(&mut client), b"");
        assert_eq!((proxy.byte_count(), proxy.is_cut()), (1_234, true));
    }

    #[test]
    fn cut_gives_both_peers_end_of_file() {
        let (proxy, mut client, mut server) = connect_through(LinkConditions::default());
        proxy.cut();
        assert_eq!((read_all(&mut client), read_all(&mut server)), (vec![], vec![]));
    }

    #[test]
    fn clones_of_a_rate_queue_behind_each_other() {
        let rate = Rate::new(1_000);
        let first_end = rate.reserve_bytes(3_600_000);
        assert_eq!(rate.clone().reserve_bytes(2_000) - first_end, Duration::from_secs(2));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn address_index_selects_the_address_that_both_peers_see() {
        let (_proxy, client, server) =
            connect_through(LinkConditions { address_index: 4, ..LinkConditions::default() });
        assert_eq!(client.peer_addr().unwrap().ip(), Ipv4Addr::new(127, 0, 0, 5));
        assert_eq!(server.peer_addr().unwrap().ip(), Ipv4Addr::new(127, 0, 0, 5));
    }
}
