//! A client's socket, which hyper reads and writes while a handler can wait for the end of its stream.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

/// Unread data keeps a socket readable, so the end of its stream is polled.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The stream that hyper owns.
pub(super) struct SharedSocket(Arc<TcpStream>);

/// A request extension that observes the client's socket, and can neither read nor write it.
#[derive(Clone, Default)]
pub(super) struct SocketObserver(Weak<TcpStream>);

impl SharedSocket {
    pub(super) fn new(stream: TcpStream) -> (Self, SocketObserver) {
        let stream = Arc::new(stream);
        let observer = SocketObserver(Arc::downgrade(&stream));
        (Self(stream), observer)
    }
}

impl SocketObserver {
    /// Returns once the client has closed the connection or its sending side. Only a write can tell those apart.
    pub(super) async fn wait_for_end_of_stream(&self) {
        let Some(stream) = self.0.upgrade() else { return std::future::pending().await };
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if !stream.ready(Interest::READABLE).await.is_ok_and(|readiness| !readiness.is_read_closed()) {
                return;
            }
        }
    }
}

impl AsyncRead for SharedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.poll_read_ready(context))?;
            match self.0.try_read_buf(buffer) {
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
        loop {
            ready!(self.0.poll_write_ready(context))?;
            match self.0.try_write_vectored(slices) {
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
        Poll::Ready(socket2::SockRef::from(&*self.0).shutdown(std::net::Shutdown::Write))
    }
}
