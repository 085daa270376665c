//! A client's socket, and telling a client that has gone from one that has only ended its sending side.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Every HTTP/1.1 client must skip an interim response that it does not expect (RFC 9110, 15.2).
const INTERIM_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// The first byte of every response.
const RESPONSE_START: &[u8] = b"H";

pub(super) struct ClientSocket {
    stream: TcpStream,
    /// Whether [`RESPONSE_START`] has been sent, and hyper has not written it yet.
    is_response_started: AtomicBool,
}

impl From<TcpStream> for ClientSocket {
    fn from(stream: TcpStream) -> Self {
        Self { stream, is_response_started: AtomicBool::new(false) }
    }
}

/// A stream for hyper that leaves the socket accessible to [`wait_for_disconnect`].
pub(super) struct SharedSocket(pub Arc<ClientSocket>);

/// Returns once the client has closed `socket`. No response may be written meanwhile.
///
/// A close and a half-close both arrive as the end of the stream. Only after a close is further data answered by a
/// reset, so this sends an interim response if `allows_interim_response`. HTTP/1.0 does not, and gets the first byte
/// of its response early.
pub(super) async fn wait_for_disconnect(socket: Option<Arc<ClientSocket>>, allows_interim_response: bool) {
    let Some(ClientSocket { stream: socket, is_response_started }) = socket.as_deref() else {
        return std::future::pending().await;
    };
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        match socket.ready(Interest::READABLE).await {
            Ok(readiness) if !readiness.is_read_closed() => {}
            _ => break,
        }
    }
    let probe = if allows_interim_response { INTERIM_RESPONSE } else { RESPONSE_START };
    let is_broken = match socket.try_write(probe) {
        Ok(length) => {
            is_response_started.store(!allows_interim_response, Ordering::Relaxed);
            length < probe.len()
        }
        Err(error) => error.kind() != ErrorKind::WouldBlock,
    };
    while !is_broken && matches!(socket.take_error(), Ok(None)) {
        tokio::time::sleep(POLL_INTERVAL).await;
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
        if slices.iter().any(|slice| !slice.is_empty())
            && self.0.is_response_started.swap(false, Ordering::Relaxed)
        {
            return Poll::Ready(Ok(RESPONSE_START.len()));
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
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(socket2::SockRef::from(&self.0.stream).shutdown(std::net::Shutdown::Write))
    }
}
