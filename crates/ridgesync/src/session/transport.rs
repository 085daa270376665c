//! Moves bytes between a TLS stream and a session's queues.
//!
//! Reading and writing are independent, so two peers that both have much to send never block each other,
//! and input that arrived before a write failed is still delivered.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::net::{Stream, describe_error};

/// The end reason after end-of-file, which is how a peer ends a session.
pub(super) const CONNECTION_CLOSED: &str = "the connection was closed";

/// The plaintext of one TLS record.
const READ_LENGTH: usize = 16 << 10;

/// Input waits in at most this many reads, about 1 MiB. Beyond that, TCP slows the sender down.
const MAX_QUEUED_READ_COUNT: usize = 64;

/// The session's end of the input queue.
pub(super) struct Input {
    reads: mpsc::Receiver<Result<Vec<u8>, String>>,
    bytes: Vec<u8>,
    /// Why nothing follows `bytes`.
    pub end_reason: Option<String>,
}

impl Input {
    /// Waits until there are bytes, or the stream has ended. Cancel-safe.
    pub(super) async fn wait_for_bytes(&mut self) {
        let read = self.reads.recv().await;
        self.append(read.expect("the pump runs as long as the session"));
    }

    /// Waits for bytes, and then for more while they follow within `max_gap` and `can_postpone` accepts all so far.
    /// Cancel-safe.
    pub(super) async fn wait_for_batch(
        &mut self,
        max_gap: Duration,
        mut can_postpone: impl FnMut(&[u8]) -> bool,
    ) {
        self.wait_for_bytes().await;
        while self.end_reason.is_none()
            && can_postpone(&self.bytes)
            && timeout(max_gap, self.wait_for_bytes()).await.is_ok()
        {}
    }

    /// The number of bytes that have arrived.
    pub(super) fn count_bytes(&mut self) -> usize {
        while self.bytes.len() < MAX_QUEUED_READ_COUNT * READ_LENGTH
            && let Ok(read) = self.reads.try_recv()
        {
            self.append(read);
        }
        self.bytes.len()
    }

    /// Returns the bytes that have arrived.
    pub(super) fn take_bytes(&mut self) -> Vec<u8> {
        self.count_bytes();
        std::mem::take(&mut self.bytes)
    }

    fn append(&mut self, read: Result<Vec<u8>, String>) {
        match read {
            Ok(bytes) if self.bytes.is_empty() => self.bytes = bytes,
            Ok(bytes) => self.bytes.extend_from_slice(&bytes),
            Err(end_reason) => self.end_reason = Some(end_reason),
        }
    }
}

/// The session's end of the output queue.
#[derive(Clone)]
pub(super) struct Output {
    frames: mpsc::UnboundedSender<Vec<u8>>,
    /// The bytes that the kernel has not accepted. The session keeps them below a limit.
    backlog: watch::Sender<usize>,
}

impl Output {
    pub(super) fn send_frame(&self, frame: Vec<u8>) {
        self.backlog.send_modify(|length| *length += frame.len());
        let _ = self.frames.send(frame);
    }

    pub(super) fn get_backlog(&self) -> usize {
        *self.backlog.borrow()
    }

    /// Never returns once a write has failed.
    pub(super) async fn wait_for_backlog_below(&self, limit: usize) {
        let _ = self.backlog.subscribe().wait_for(|&length| length < limit).await;
    }
}

/// Returns the two queues, and the future that serves them until it is dropped.
pub(super) fn build_transport<'a>(
    reader: &'a mut ReadHalf<Stream>,
    writer: &'a mut WriteHalf<Stream>,
) -> (Input, Output, impl Future<Output = Infallible> + 'a) {
    let (read_sender, reads) = mpsc::channel(MAX_QUEUED_READ_COUNT);
    let (frames, mut frame_receiver) = mpsc::unbounded_channel::<Vec<u8>>();
    let backlog = watch::Sender::new(0);
    let output = Output { frames, backlog: backlog.clone() };
    let pump = async move {
        let read_all = async {
            let mut buffer = Vec::with_capacity(READ_LENGTH);
            loop {
                let read = read_once(reader, &mut buffer).await;
                let is_last = read.is_err();
                if read_sender.send(read).await.is_err() || is_last {
                    break;
                }
            }
        };
        let write_all = async {
            while let Some(frame) = frame_receiver.recv().await {
                if writer.write_all(&frame).await.is_err() || writer.flush().await.is_err() {
                    break;
                }
                backlog.send_modify(|length| *length -= frame.len());
            }
        };
        tokio::join!(read_all, write_all);
        std::future::pending().await
    };
    (Input { reads, bytes: Vec::new(), end_reason: None }, output, pump)
}

async fn read_once(reader: &mut ReadHalf<Stream>, buffer: &mut Vec<u8>) -> Result<Vec<u8>, String> {
    buffer.clear();
    match reader.read_buf(buffer).await {
        Ok(1..) => Ok(buffer.clone()),
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(describe_error(&error)),
        _ => Err(CONNECTION_CLOSED.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_batch_ends_with_urgent_bytes_with_silence_or_with_the_stream() {
        let (sender, reads) = mpsc::channel(8);
        let mut input = Input { reads, bytes: Vec::new(), end_reason: None };
        for read in [&b"a"[..], b"b!", b"c"] {
            sender.send(Ok(read.to_vec())).await.unwrap();
        }
        let can_postpone = |bytes: &[u8]| !bytes.ends_with(b"!");
        input.wait_for_batch(Duration::MAX, can_postpone).await;
        assert_eq!(std::mem::take(&mut input.bytes), b"ab!");
        input.wait_for_batch(Duration::ZERO, can_postpone).await;
        assert_eq!(input.take_bytes(), b"c");
        for read in [Ok(b"d".to_vec()), Err(CONNECTION_CLOSED.into())] {
            sender.send(read).await.unwrap();
        }
        input.wait_for_batch(Duration::MAX, can_postpone).await;
        assert_eq!(
            (input.take_bytes(), input.end_reason.as_deref()),
            (b"d".to_vec(), Some(CONNECTION_CLOSED))
        );
    }
}
