//! One-time signals between the threads of a shard, and between shards.
//!
//! A message between shards is the plan's fingerprint, a session index and a stage. It carries no command.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

const ABORT_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);
const MESSAGE_LENGTH: usize = 17;

/// How far a session has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    /// The acceptor has played everything that precedes the session.
    AcceptorReady,
    /// The dialer has cut the link.
    LinkCut,
    /// The dialer's observations are recorded.
    DialerFinished,
    /// The acceptor's observations are recorded.
    AcceptorFinished,
}

/// A session index and its stage.
pub(super) type Signal = (usize, Stage);

#[derive(Default)]
struct Latch {
    is_set: Mutex<bool>,
    condition: Condvar,
}

/// The signals that have been raised on this shard.
pub(super) struct Signals {
    latches: Mutex<HashMap<Signal, Arc<Latch>>>,
    failure: OnceLock<String>,
    fingerprint: u64,
    timeout: Duration,
}

impl Signals {
    /// `fingerprint` identifies the plan. `timeout` bounds every wait and every delivery.
    pub fn new(fingerprint: u64, timeout: Duration) -> Arc<Self> {
        Arc::new(Self { latches: Mutex::default(), failure: OnceLock::new(), fingerprint, timeout })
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

    /// Raises `signal` on the shard at `address`, or on this one.
    pub fn raise(&self, signal: Signal, address: Option<SocketAddr>) -> Result<()> {
        let Some(address) = address else {
            self.set_latch(signal);
            return Ok(());
        };
        let deadline = Instant::now() + self.timeout;
        loop {
            match self.send_message(signal, address) {
                Ok(true) => return Ok(()),
                Ok(false) => bail!("the shard at {address} has another scenario, host list or options"),
                Err(error) if Instant::now() > deadline => {
                    return Err(error).context(format!("cannot reach the shard at {address}"));
                }
                Err(_) => self.sleep_until(Instant::now() + RETRY_INTERVAL)?,
            }
        }
    }

    /// Waits until `signal` has been raised on this shard.
    pub fn wait_for(&self, signal: Signal) -> Result<()> {
        let deadline = Instant::now() + self.timeout;
        let latch = self.get_latch(signal);
        let mut is_set = latch.is_set.lock().expect("no code panics under this lock");
        while !*is_set {
            self.check_failure()?;
            let (session, stage) = signal;
            ensure!(
                Instant::now() < deadline,
                "session {session} did not reach {stage:?} in {:?}",
                self.timeout
            );
            is_set = latch.condition.wait_timeout(is_set, ABORT_POLL_INTERVAL).expect("see above").0;
        }
        Ok(())
    }

    /// Sleeps until `deadline`, unless the run is aborted first.
    pub fn sleep_until(&self, deadline: Instant) -> Result<()> {
        while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
            self.check_failure()?;
            thread::sleep(remaining.min(ABORT_POLL_INTERVAL));
        }
        self.check_failure()
    }

    /// Aborts the run if `result` is an error. The first error is kept.
    pub fn abort_on_error(&self, result: Result<()>) {
        if let Err(error) = result {
            self.failure.get_or_init(|| format!("{error:#}"));
        }
    }

    /// Returns the error that aborted the run, if any.
    pub fn check_failure(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |failure| bail!("{failure}"))
    }

    fn get_latch(&self, signal: Signal) -> Arc<Latch> {
        self.latches.lock().expect("no code panics under this lock").entry(signal).or_default().clone()
    }

    fn set_latch(&self, signal: Signal) {
        let latch = self.get_latch(signal);
        *latch.is_set.lock().expect("no code panics under this lock") = true;
        latch.condition.notify_all();
    }

    /// Returns whether the other shard accepted the message.
    fn send_message(&self, (session, stage): Signal, address: SocketAddr) -> io::Result<bool> {
        let mut stream = TcpStream::connect_timeout(&address, SOCKET_TIMEOUT)?;
        stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        let (fingerprint, session) = (self.fingerprint.to_le_bytes(), (session as u64).to_le_bytes());
        stream.write_all(&[&fingerprint[..], &session, &[stage as u8]].concat())?;
        let mut reply = [0];
        stream.read_exact(&mut reply)?;
        Ok(reply == [1])
    }

    fn receive_message(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        let mut message = [0; MESSAGE_LENGTH];
        stream.read_exact(&mut message)?;
        let read_u64 =
            |offset: usize| u64::from_le_bytes(std::array::from_fn(|index| message[offset + index]));
        let stage =
            [Stage::AcceptorReady, Stage::LinkCut].into_iter().find(|&stage| stage as u8 == message[16]);
        let stage = stage.filter(|_| read_u64(0) == self.fingerprint);
        // The reply goes first: the signal may let this process exit.
        stream.write_all(&[u8::from(stage.is_some())])?;
        if let Some(stage) = stage {
            self.set_latch((read_u64(8) as usize, stage));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    fn start_shard(fingerprint: u64) -> (Arc<Signals>, SocketAddr) {
        let (signals, listener) =
            (Signals::new(fingerprint, TIMEOUT), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap();
        signals.serve(listener);
        (signals, address)
    }

    #[test]
    fn signal_reaches_a_shard_with_the_same_plan_only() {
        let (receiver, address) = start_shard(1);
        let error = Signals::new(2, TIMEOUT).raise((7, Stage::LinkCut), Some(address)).unwrap_err();
        assert!(error.to_string().contains("another scenario"), "{error}");
        Signals::new(1, TIMEOUT).raise((7, Stage::LinkCut), Some(address)).unwrap();
        assert!(receiver.wait_for((7, Stage::LinkCut)).is_ok());
    }

    #[test]
    fn first_failure_ends_every_wait() {
        let signals = Signals::new(1, TIMEOUT);
        signals.abort_on_error(Err(anyhow::anyhow!("first")));
        signals.abort_on_error(Err(anyhow::anyhow!("second")));
        assert_eq!(signals.wait_for((0, Stage::AcceptorReady)).unwrap_err().to_string(), "first");
    }
}
