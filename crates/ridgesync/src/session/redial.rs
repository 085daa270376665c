//! Gives a session a new connection when its uplink is silent (journal/decisions/redial.md).
//!
//! The dialer opens it with the ALPN name of a redial, and sends a [`RedialRequest`]. The listener answers with the number of
//! bytes that it has received, or closes the connection if the session has ended. Then both continue the byte stream.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ridgesync_core::{RedialSchedule, Tuning, UnansweredProbe};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::clock::Clock;
use crate::net::{ByteCounts, Connection, Redialer, SessionToken, SocketMonitor};

/// The dialer's first bytes on the new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RedialRequest {
    pub token: SessionToken,
    /// Counts the session's redials, so that a delayed one cannot replace a later one.
    pub number: u64,
    /// The bytes of the stream that the dialer has received. It reads no further ones from an earlier connection.
    pub received_offset: u64,
}

impl RedialRequest {
    pub(crate) async fn read_from(connection: &mut Connection) -> io::Result<Self> {
        let (reader, mut token) = (&mut connection.stream, SessionToken::default());
        reader.read_exact(&mut token).await?;
        Ok(Self { token, number: reader.read_u64().await?, received_offset: reader.read_u64().await? })
    }

    pub(super) async fn write_to(self, connection: &mut Connection) -> io::Result<()> {
        let bytes =
            [&self.token[..], &self.number.to_be_bytes(), &self.received_offset.to_be_bytes()].concat();
        connection.stream.write_all(&bytes).await?;
        connection.stream.flush().await
    }
}

/// A probe that was unanswered when the session had received `read_count` bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Silence {
    pub probe: UnansweredProbe,
    pub read_count: u64,
}

/// Where the new connections of one session come from.
pub(super) enum ConnectionSource {
    Dialer(Box<SilenceDialer>),
    /// With the number of the last request.
    Listener(mpsc::Receiver<(Connection, RedialRequest)>, u64),
}

impl ConnectionSource {
    /// Waits for a connection to replace that of `monitor`. On the listener, it comes with the dialer's received offset.
    pub(super) async fn wait_for_connection(&mut self, monitor: &SocketMonitor) -> (Connection, Option<u64>) {
        match self {
            Self::Dialer(dialer) => (dialer.dial_during_silence(monitor).await, None),
            Self::Listener(requests, last_number) => loop {
                let Some((connection, request)) = requests.recv().await else { return pending().await };
                if request.number > *last_number {
                    *last_number = request.number;
                    return (connection, Some(request.received_offset));
                }
            },
        }
    }
}

pub(super) struct SilenceDialer {
    redialer: Redialer,
    silences: watch::Receiver<Option<Silence>>,
    schedule: RedialSchedule,
    counts: Arc<ByteCounts>,
    clock: Arc<Clock>,
}

impl SilenceDialer {
    pub(super) fn new(
        redialer: Redialer,
        silences: watch::Receiver<Option<Silence>>,
        counts: Arc<ByteCounts>,
        clock: Arc<Clock>,
    ) -> Self {
        Self { redialer, silences, schedule: RedialSchedule::new(Tuning::default().link), counts, clock }
    }

    /// Returns a connection whose whole handshake fell into one silence. The link works then, and the old connection
    /// waits for a retransmission timer or has lost its address.
    async fn dial_during_silence(&mut self, monitor: &SocketMonitor) -> Connection {
        let mut silences = self.silences.clone();
        loop {
            let silence = *silences.borrow_and_update();
            if let Some(silence) = silence {
                let mut changes = silences.clone();
                let wait_for_recovery =
                    async { while changes.changed().await.is_ok() && monitor.is_retransmitting() {} };
                let connection = tokio::select! {
                    connection = self.dial_until_connected(silence, monitor) => connection,
                    () = wait_for_recovery => None,
                };
                if let Some(connection) = connection {
                    return connection;
                }
            }
            if silences.changed().await.is_err() {
                return pending().await;
            }
        }
    }

    /// Returns `None` once the old connection works. Input shows that for one direction, while the other can still wait for
    /// its retransmission timer.
    async fn dial_until_connected(
        &mut self,
        silence: Silence,
        monitor: &SocketMonitor,
    ) -> Option<Connection> {
        let counts = self.counts.clone();
        let is_stalled = || counts.get_read_count() == silence.read_count || monitor.is_retransmitting();
        let probe = silence.probe;
        while is_stalled() {
            let start_ms = self.clock.now().monotonic_ms;
            let segment_ms =
                monitor.measure_silence_ms().map(|silence_ms| start_ms.saturating_sub(silence_ms));
            let attempt_ms = self.schedule.get_attempt_ms(probe, segment_ms);
            if start_ms < attempt_ms {
                sleep(self.clock.get_duration_until(attempt_ms)).await;
                continue;
            }
            let connect_interval = Duration::from_millis(self.schedule.get_connect_interval_ms());
            let handshake_timeout = Duration::from_millis(self.schedule.get_handshake_timeout_ms(probe));
            match self.redialer.dial(connect_interval, handshake_timeout).await {
                Ok(connection) => {
                    let stream_length = self.counts.get_sent() + self.counts.get_received();
                    self.schedule.record_handshake(probe, stream_length, self.clock.now().monotonic_ms);
                    if is_stalled() {
                        return Some(connection);
                    }
                }
                Err(error) => {
                    tracing::debug!(%error, "a redial has failed");
                    self.schedule.record_failure(start_ms);
                }
            }
        }
        None
    }
}
