//! The stages of sessions, signaled between the threads of a shard and between shards.
//!
//! A message between shards is the plan's fingerprint, a session index and a stage, and the reply says
//! whether the session is cancelled. It carries no command.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::{Condvar, Mutex};

use super::failures::Failures;

/// How often a wait checks for an abort, and asks the other shard whether the session is cancelled.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLLS_PER_QUERY: usize = 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);
const MESSAGE_LENGTH: usize = 17;

const REPLY_WRONG_PLAN: u8 = 0;
const REPLY_ACCEPTED: u8 = 1;
const REPLY_CANCELLED: u8 = 2;

/// How far a session has come. Each is one bit of a set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Says nothing, so sending it only asks whether the session is cancelled.
    Planned = 0,
    /// The acceptor has played everything that precedes the session.
    AcceptorReady = 1,
    /// The dialer has cut the link.
    LinkCut = 2,
    /// The dialer's observations are recorded.
    DialerFinished = 4,
    /// The acceptor's observations are recorded.
    AcceptorFinished = 8,
    /// One end has failed or cannot be reached.
    Cancelled = 16,
}

/// A session index and its stage.
pub(super) type Signal = (usize, Stage);

#[derive(Default)]
struct ReachedStages {
    bits: Mutex<u8>,
    condition: Condvar,
}

/// The signals that have been raised on this shard.
pub(super) struct Signals {
    sessions: Mutex<HashMap<usize, Arc<ReachedStages>>>,
    lost_shards: Mutex<HashSet<SocketAddr>>,
    failures: Arc<Failures>,
    fingerprint: u64,
    timeout: Duration,
}

impl Signals {
    /// `fingerprint` identifies the plan. A shard that is unreachable for `timeout` is lost for good.
    pub fn new(fingerprint: u64, timeout: Duration, failures: Arc<Failures>) -> Arc<Self> {
        let (sessions, lost_shards) = Default::default();
        Arc::new(Self { sessions, lost_shards, failures, fingerprint, timeout })
    }

    /// Receives other shards' signals on `listener`, for the rest of the process's life.
    pub fn serve(self: &Arc<Self>, listener: TcpListener) {
        let signals = self.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let signals = signals.clone();
                thread::spawn(move || signals.receive_message(stream));
            }
        });
    }

    /// Raises `signal` on this shard.
    pub fn raise(&self, (session, stage): Signal) {
        let stages = self.get_stages(session);
        *stages.bits.lock() |= stage as u8;
        stages.condition.notify_all();
    }

    /// Raises `signal` on `shard`, or on this one. Cancels the session if `shard` has, or is lost.
    pub fn send(&self, signal: Signal, shard: Option<SocketAddr>) -> Result<()> {
        match shard {
            None => self.raise(signal),
            Some(shard) if !self.deliver(signal, shard, || false)? => {
                self.raise((signal.0, Stage::Cancelled))
            }
            Some(_) => {}
        }
        Ok(())
    }

    /// Waits until `shard`, or this one, has raised `signal` here. Returns false if the session is cancelled.
    pub fn wait_for(&self, (session, stage): Signal, shard: Option<SocketAddr>) -> Result<bool> {
        let (stages, awaited_bits) = (self.get_stages(session), stage as u8 | Stage::Cancelled as u8);
        loop {
            for _ in 0..POLLS_PER_QUERY {
                self.failures.check_abort()?;
                let is_pending = |bits: &mut u8| *bits & awaited_bits == 0;
                let mut bits = stages.bits.lock();
                stages.condition.wait_while_for(&mut bits, is_pending, POLL_INTERVAL);
                if *bits & awaited_bits != 0 {
                    return Ok(*bits & Stage::Cancelled as u8 == 0);
                }
            }
            // The other shard may exit right after its signal, so a query ends when that has arrived.
            if let Some(shard) = shard
                && !self.deliver((session, Stage::Planned), shard, || self.has_reached((session, stage)))?
            {
                self.raise((session, Stage::Cancelled));
            }
        }
    }

    /// Whether `signal` has been raised on this shard.
    pub fn has_reached(&self, (session, stage): Signal) -> bool {
        *self.get_stages(session).bits.lock() & stage as u8 != 0
    }

    fn get_stages(&self, session: usize) -> Arc<ReachedStages> {
        self.sessions.lock().entry(session).or_default().clone()
    }

    /// Sends `signal` until `shard` replies or is lost, or `is_obsolete`. Returns whether the session goes on.
    fn deliver(&self, signal: Signal, shard: SocketAddr, is_obsolete: impl Fn() -> bool) -> Result<bool> {
        let deadline = Instant::now() + self.timeout;
        let error = loop {
            if is_obsolete() || self.lost_shards.lock().contains(&shard) {
                return Ok(is_obsolete());
            }
            match self.send_message(signal, shard) {
                Ok(REPLY_WRONG_PLAN) => break anyhow!("it has another scenario, host list or options"),
                Ok(reply) => return Ok(reply == REPLY_ACCEPTED),
                Err(error) if Instant::now() > deadline => break error.into(),
                Err(_) => self.failures.sleep_until(Instant::now() + RETRY_INTERVAL)?,
            }
        };
        if self.lost_shards.lock().insert(shard) {
            self.failures.report(error.context(format!("skipping all sessions with the shard at {shard}")));
        }
        Ok(false)
    }

    /// Returns the reply.
    fn send_message(&self, (session, stage): Signal, address: SocketAddr) -> io::Result<u8> {
        let mut stream = TcpStream::connect_timeout(&address, SOCKET_TIMEOUT)?;
        stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        let (fingerprint, session) = (self.fingerprint.to_le_bytes(), (session as u64).to_le_bytes());
        stream.write_all(&[&fingerprint[..], &session, &[stage as u8]].concat())?;
        let mut reply = [0];
        stream.read_exact(&mut reply)?;
        Ok(reply[0])
    }

    fn receive_message(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        let mut message = [0; MESSAGE_LENGTH];
        stream.read_exact(&mut message)?;
        let read_u64 =
            |offset: usize| u64::from_le_bytes(std::array::from_fn(|index| message[offset + index]));
        let mut stages = [Stage::Planned, Stage::AcceptorReady, Stage::LinkCut].into_iter();
        let stage = stages.find(|&stage| stage as u8 == message[16] && read_u64(0) == self.fingerprint);
        let Some(stage) = stage else { return stream.write_all(&[REPLY_WRONG_PLAN]) };
        let session = read_u64(8) as usize;
        let is_cancelled = self.has_reached((session, Stage::Cancelled));
        // The reply goes first: the signal may let this process exit.
        stream.write_all(&[if is_cancelled { REPLY_CANCELLED } else { REPLY_ACCEPTED }])?;
        self.raise((session, stage));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_signals(fingerprint: u64) -> Arc<Signals> {
        Signals::new(fingerprint, Duration::ZERO, Arc::default())
    }

    fn start_shard(fingerprint: u64) -> (Arc<Signals>, Option<SocketAddr>) {
        let (signals, listener) = (create_signals(fingerprint), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap();
        signals.serve(listener);
        (signals, Some(address))
    }

    #[test]
    fn signal_reaches_a_shard_with_the_same_plan_only() {
        let ((receiver, shard), other_plan) = (start_shard(1), create_signals(2));
        other_plan.send((7, Stage::LinkCut), shard).unwrap();
        let error = other_plan.failures.check_outcome().unwrap_err();
        assert!(error.to_string().contains("another scenario"), "{error}");
        assert!(!receiver.has_reached((7, Stage::LinkCut)));
        create_signals(1).send((7, Stage::LinkCut), shard).unwrap();
        assert!(receiver.wait_for((7, Stage::LinkCut), None).unwrap());
    }

    #[test]
    fn reply_cancels_a_session_that_the_other_shard_has_cancelled() {
        let ((receiver, shard), sender) = (start_shard(1), create_signals(1));
        receiver.raise((7, Stage::Cancelled));
        sender.send((7, Stage::AcceptorReady), shard).unwrap();
        assert!(!sender.wait_for((7, Stage::LinkCut), shard).unwrap());
    }

    #[test]
    fn abort_ends_every_wait() {
        let signals = create_signals(1);
        signals.failures.abort();
        assert!(signals.wait_for((0, Stage::AcceptorReady), None).is_err());
    }
}
