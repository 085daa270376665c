//! A TCP stream that counts its bytes and can limit how many it reads.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use boot_time::Instant;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// The bytes of a session's TCP streams so far, TLS included.
#[derive(Debug, Default)]
pub(crate) struct ByteCounts {
    sent: AtomicU64,
    read_count: AtomicU64,
    /// What the handshakes of redials have received. It does not show that the peer's session works.
    redial_received: AtomicU64,
    last_read_at: Mutex<Option<Instant>>,
}

impl ByteCounts {
    pub(crate) fn get_sent(&self) -> u64 {
        self.sent.load(Ordering::Relaxed)
    }

    pub(crate) fn get_received(&self) -> u64 {
        self.get_read_count() + self.redial_received.load(Ordering::Relaxed)
    }

    /// The received bytes without the handshakes of redials.
    pub(crate) fn get_read_count(&self) -> u64 {
        self.read_count.load(Ordering::Relaxed)
    }

    /// The time since the last read, including any suspend of the system.
    pub(crate) fn measure_silence(&self) -> Duration {
        self.last_read_at.lock().map_or(Duration::ZERO, |read_at| read_at.elapsed())
    }
}

pub(crate) struct MeteredStream {
    socket: TcpStream,
    pub(super) counts: Arc<ByteCounts>,
    /// Reading fails once this many bytes have been received.
    read_limit: u64,
}

impl MeteredStream {
    pub(super) fn new(socket: TcpStream, read_limit: u64) -> Self {
        Self { socket, counts: Arc::default(), read_limit }
    }

    /// Lifts the limit on reading, and stops the TCP keepalive probes.
    pub(super) fn end_handshake(&mut self) {
        self.read_limit = u64::MAX;
        if let Err(error) = socket2::SockRef::from(&self.socket).set_keepalive(false) {
            tracing::debug!(%error, "cannot disable TCP keepalive");
        }
    }

    /// Adds the bytes so far, which are those of a redial's handshake, to `counts`, and counts all further ones there.
    pub(super) fn share_counts(&mut self, counts: Arc<ByteCounts>) {
        counts.sent.fetch_add(self.counts.get_sent(), Ordering::Relaxed);
        counts.redial_received.fetch_add(self.counts.get_received(), Ordering::Relaxed);
        self.counts = counts;
    }

    pub(super) fn socket(&self) -> &TcpStream {
        &self.socket
    }

    pub(super) async fn wait_until_readable(&self) -> io::Result<()> {
        self.socket.readable().await
    }

    /// Ends the stream, and discards input until the peer ends it too. Closing a socket with unread input
    /// resets the connection, which can destroy output that has not been delivered.
    pub(super) async fn close_gracefully(mut self, linger_timeout: Duration) {
        if self.socket.shutdown().await.is_ok() {
            let _ = timeout(linger_timeout, tokio::io::copy(&mut self, &mut tokio::io::sink())).await;
        }
    }

    fn count_sent(&self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        result.map_ok(|length| {
            self.counts.sent.fetch_add(length as u64, Ordering::Relaxed);
            length
        })
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.counts.get_received() >= self.read_limit {
            return Poll::Ready(Err(io::Error::other(format!(
                "the handshake exceeds {} bytes",
                self.read_limit
            ))));
        }
        let length_before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.counts.read_count.fetch_add((buffer.filled().len() - length_before) as u64, Ordering::Relaxed);
        *self.counts.last_read_at.lock() = Some(Instant::now());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.count_sent(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, buffers);
        self.count_sent(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
