//! Moves bytes between a TLS stream and a session's queues.
//!
//! Reading and writing are independent, so two peers that both have much to send never block each other,
//! and input that arrived before a write failed is still delivered.

use std::convert::Infallible;
use std::future::pending;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgesync_core::ReplayBuffer;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::SessionHandle;
use super::redial::{ConnectionSource, RedialRequest};
use crate::net::{Connection, Stream, describe_error};

/// The end reason after end-of-file, which is how a peer ends a session.
pub(super) const CONNECTION_CLOSED: &str = "the connection was closed";

/// The plaintext of one TLS record.
const READ_LENGTH: usize = 16 << 10;

/// Input waits in at most this many reads, about 1 MiB. Beyond that, TCP slows the sender down.
const MAX_QUEUED_READ_COUNT: usize = 64;

/// Bytes that are sent again have TLS records of about a frame's length, since a record is readable only when it is whole.
const REPLAY_WRITE_LENGTH: usize = 4 << 10;

/// A dialer keeps this many earlier connections open until a redial is answered.
const MAX_SUPERSEDED_COUNT: usize = 4;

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
    replay_buffer: Arc<Mutex<ReplayBuffer>>,
}

impl Output {
    pub(super) fn send_frame(&self, frame: Vec<u8>) {
        self.backlog.send_modify(|length| *length += frame.len());
        let _ = self.frames.send(frame);
    }

    /// Frees the bytes before `acked_offset`, which no redial needs.
    pub(super) fn record_ack(&self, acked_offset: u64) {
        self.replay_buffer.lock().discard_before(acked_offset);
    }

    pub(super) fn get_backlog(&self) -> usize {
        *self.backlog.borrow()
    }

    /// Never returns once a write has failed.
    pub(super) async fn wait_for_backlog_below(&self, limit: usize) {
        let _ = self.backlog.subscribe().wait_for(|&length| length < limit).await;
    }
}

/// Serves the queues of one session, on one connection at a time.
pub(super) struct Pump {
    connection: Connection,
    /// The connections that a redial has replaced, until the peer has left them too. Closing one earlier could end its session.
    superseded: Vec<Connection>,
    source: ConnectionSource,
    reader: PumpReader,
    writer: PumpWriter,
}

struct PumpReader {
    reads: mpsc::Sender<Result<Vec<u8>, String>>,
    /// The bytes that it has passed to `reads`.
    received_offset: u64,
    has_ended: bool,
}

struct PumpWriter {
    frames: mpsc::UnboundedReceiver<Vec<u8>>,
    output: Output,
    /// The part of the backlog that has left `frames`.
    pending_length: usize,
}

/// What a new connection carries before the stream continues.
#[derive(Clone, Copy)]
enum Greeting {
    Request(RedialRequest),
    /// With the dialer's received offset.
    Reply(u64),
}

/// Returns the two queues, and the pump that serves them.
pub(super) fn build_transport(connection: Connection, source: ConnectionSource) -> (Input, Output, Pump) {
    let (read_sender, reads) = mpsc::channel(MAX_QUEUED_READ_COUNT);
    let (frames, frame_receiver) = mpsc::unbounded_channel();
    let output = Output { frames, backlog: watch::Sender::new(0), replay_buffer: Arc::default() };
    let pump = Pump {
        connection,
        superseded: Vec::new(),
        source,
        reader: PumpReader { reads: read_sender, received_offset: 0, has_ended: false },
        writer: PumpWriter { frames: frame_receiver, output: output.clone(), pending_length: 0 },
    };
    (Input { reads, bytes: Vec::new(), end_reason: None }, output, pump)
}

impl Pump {
    /// Runs until it is dropped.
    pub(super) async fn run(&mut self, handle: &SessionHandle) -> Infallible {
        let mut greeting = None;
        for number in 1.. {
            let Self { connection, superseded, source, reader, writer } = self;
            let monitor = connection.create_monitor();
            let exchange = async {
                let mut replayed = Vec::new();
                if let Some(greeting) = greeting {
                    match greet_peer(connection, greeting, reader.received_offset, &writer.output).await {
                        Ok(bytes) => replayed = bytes,
                        Err(error) => {
                            reader.end_input(describe_read_error(&error)).await;
                            return pending().await;
                        }
                    }
                    connection.share_counts(handle.counts.clone());
                    handle.record_redial(connection);
                    superseded.drain(..).for_each(Connection::abort);
                }
                let (read_half, write_half) = tokio::io::split(&mut connection.stream);
                let _ = tokio::join!(reader.read_all(read_half), writer.write_all(write_half, replayed));
                pending::<Infallible>().await
            };
            let (next, peer_offset) = tokio::select! {
                never = exchange => match never {},
                next = source.wait_for_connection(&monitor) => next,
            };
            // Another device at the peer's address has no session to continue.
            if self.reader.has_ended || next.peer.device != handle.peer.device {
                self.reader.end_input(CONNECTION_CLOSED.into()).await;
                break;
            }
            let request =
                RedialRequest { token: handle.token, number, received_offset: self.reader.received_offset };
            greeting = Some(peer_offset.map_or(Greeting::Request(request), Greeting::Reply));
            self.superseded.push(std::mem::replace(&mut self.connection, next));
            if self.superseded.len() > MAX_SUPERSEDED_COUNT {
                self.superseded.remove(0).abort();
            }
        }
        pending().await
    }

    pub(super) fn into_connection(self) -> Connection {
        self.connection
    }
}

impl PumpReader {
    /// Cancel-safe.
    async fn read_all(&mut self, mut reader: ReadHalf<&mut Stream>) {
        let mut buffer = Vec::with_capacity(READ_LENGTH);
        while !self.has_ended
            && let Ok(permit) = self.reads.reserve().await
        {
            buffer.clear();
            let read = match reader.read_buf(&mut buffer).await {
                Ok(1..) => Ok(buffer.clone()),
                Ok(0) => Err(CONNECTION_CLOSED.into()),
                Err(error) => Err(describe_read_error(&error)),
            };
            (self.received_offset, self.has_ended) =
                (self.received_offset + buffer.len() as u64, read.is_err());
            permit.send(read);
        }
    }

    async fn end_input(&mut self, end_reason: String) {
        if !self.has_ended && self.reads.send(Err(end_reason)).await.is_ok() {
            self.has_ended = true;
        }
    }
}

impl PumpWriter {
    /// Writes the `replayed` bytes, and then all frames. After a cancellation, the replay buffer has what was not written.
    async fn write_all(&mut self, mut writer: WriteHalf<&mut Stream>, replayed: Vec<u8>) -> io::Result<()> {
        for bytes in replayed.chunks(REPLAY_WRITE_LENGTH) {
            writer.write_all(bytes).await?;
            writer.flush().await?;
        }
        drop(replayed);
        loop {
            self.output.backlog.send_modify(|length| *length -= std::mem::take(&mut self.pending_length));
            let frame = self.frames.recv().await.expect("the pump has a sender");
            self.pending_length = frame.len();
            self.output.replay_buffer.lock().append_bytes(&frame);
            writer.write_all(&frame).await?;
            writer.flush().await?;
        }
    }
}

/// Exchanges the received offsets on a new `connection`. Returns the bytes that the peer lacks.
async fn greet_peer(
    connection: &mut Connection,
    greeting: Greeting,
    received_offset: u64,
    output: &Output,
) -> io::Result<Vec<u8>> {
    let peer_offset = match greeting {
        Greeting::Request(request) => {
            request.write_to(connection).await?;
            connection.stream.read_u64().await?
        }
        Greeting::Reply(peer_offset) => {
            connection.stream.write_all(&received_offset.to_be_bytes()).await?;
            connection.stream.flush().await?;
            peer_offset
        }
    };
    output.replay_buffer.lock().copy_from(peer_offset).ok_or_else(|| {
        io::Error::other(format!(
            "protocol violation: a redial asks for offset {peer_offset}, which is acknowledged or unsent"
        ))
    })
}

fn describe_read_error(error: &io::Error) -> String {
    if error.kind() == ErrorKind::UnexpectedEof { CONNECTION_CLOSED.into() } else { describe_error(error) }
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
