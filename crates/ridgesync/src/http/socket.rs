//! A client's socket, which hyper reads and writes while a handler can wait for the client to close it.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// While unread data keeps a socket readable, the end of its stream is polled.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Every response starts with these bytes, so they can precede its status.
const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";

/// For each byte of `RESPONSE_PREFIX`, its time after the end of the client's stream. A tunnel resets only the second.
const PROBE_TIMES_MS: [u64; RESPONSE_PREFIX.len()] = [0, 400, 1_500, 4_000, 10_000, 25_000, 60_000];

/// After those bytes, keep-alives notice that the client's kernel has dropped its socket.
const KEEP_ALIVE_TIME: Duration = Duration::from_secs(10);

struct Socket {
    stream: TcpStream,
    output: Mutex<Output>,
}

#[derive(Default)]
struct Output {
    /// The bytes of `RESPONSE_PREFIX` that were sent ahead of the next response.
    probe_length: usize,
    /// Whether hyper may have further bytes of an earlier response.
    is_unflushed: bool,
}

/// The stream that hyper owns.
pub(super) struct SharedSocket(Arc<Socket>);

/// A request extension that observes the client's socket.
#[derive(Clone, Default)]
pub(super) struct SocketObserver(Weak<Socket>);

impl SharedSocket {
    pub(super) fn new(stream: TcpStream) -> (Self, SocketObserver) {
        let socket = Arc::new(Socket { stream, output: Mutex::default() });
        let observer = SocketObserver(Arc::downgrade(&socket));
        (Self(socket), observer)
    }
}

impl SocketObserver {
    /// Returns once the client has closed the connection. Only a write tells that from a close of its sending side, so this
    /// sends the first bytes of the response, which a closed socket answers with a reset.
    pub(super) async fn wait_for_close(&self) {
        let Some(socket) = self.0.upgrade() else { return std::future::pending().await };
        tokio::time::sleep(POLL_INTERVAL).await;
        socket.wait_for_end_of_stream().await;
        let keep_alive = TcpKeepalive::new().with_time(KEEP_ALIVE_TIME);
        let _ = SockRef::from(&socket.stream).set_tcp_keepalive(&keep_alive);
        let start = Instant::now();
        // A socket that was reset has no peer.
        while socket.send_probe(start.elapsed()).is_ok() && socket.stream.peer_addr().is_ok() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once the client has closed the connection or its sending side.
    pub(super) async fn wait_for_end_of_stream(&self) {
        let Some(socket) = self.0.upgrade() else { return std::future::pending().await };
        socket.wait_for_end_of_stream().await;
    }

    /// Returns once the connection has failed, as it does after a write to a client that has closed it.
    pub(super) async fn wait_for_reset(&self) {
        let Some(socket) = self.0.upgrade() else { return std::future::pending().await };
        let _ = socket.stream.ready(Interest::ERROR).await;
    }
}

impl Socket {
    async fn wait_for_end_of_stream(&self) {
        while self.stream.peek(&mut [0]).await.is_ok_and(|length| length > 0)
            && self.stream.ready(Interest::READABLE).await.is_ok_and(|readiness| !readiness.is_read_closed())
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends the next byte of `RESPONSE_PREFIX`, if that is due `elapsed` after the end of the client's stream.
    fn send_probe(&self, elapsed: Duration) -> io::Result<()> {
        let mut output = self.output.lock();
        let index = output.probe_length;
        let is_due =
            PROBE_TIMES_MS.get(index).is_some_and(|&due_ms| elapsed >= Duration::from_millis(due_ms));
        if is_due && !output.is_unflushed {
            match self.stream.try_write(&RESPONSE_PREFIX[index..=index]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => output.probe_length += result?,
            }
        }
        Ok(())
    }
}

impl AsyncRead for SharedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.stream.poll_read_ready(context))?;
            match self.0.stream.try_read_buf(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

impl AsyncWrite for SharedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut output = self.0.output.lock();
        output.is_unflushed = true;
        if output.probe_length > 0 {
            let skipped_length = output.probe_length.min(slices.iter().map(|slice| slice.len()).sum());
            output.probe_length -= skipped_length;
            return Poll::Ready(Ok(skipped_length));
        }
        loop {
            ready!(self.0.stream.poll_write_ready(context))?;
            match self.0.stream.try_write_vectored(slices) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.output.lock().is_unflushed = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&self.0.stream).shutdown(std::net::Shutdown::Write))
    }
}
