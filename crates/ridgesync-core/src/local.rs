//! Meetings between replicas in one process: the smallest host of a [`Session`].
//!
//! ```
//! use ridgesync_core::memory_store::MemoryStore;
//! use ridgesync_core::{DeviceId, Replica, ReplicaConfig, Time, local};
//!
//! let open = |id| Replica::open(ReplicaConfig::new(DeviceId(id), false, id.into()), MemoryStore::new());
//! let (mut holder, mut joiner, now) = (open(1)?, open(2)?, Time::default());
//! let board = holder.create_board("Division A tasks")?;
//! joiner.change_replica_set(&[board], &[])?;
//! local::run_meeting(&mut joiner, &mut holder, true, now)?;
//! assert!(joiner.view().get_board(board).is_ok());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

use crate::store::{Store, StoreError};
use crate::{Change, Context, Delivery, Hub, Replica, Session, SessionConfig, SessionError, Time};

/// Ingests `deliveries`, applies what can be applied, and flushes. Notices are taken as verified.
pub fn apply_deliveries<S: Store>(
    replica: &mut Replica<S>,
    deliveries: Vec<Delivery>,
    now: Time,
) -> Result<Vec<Change>, StoreError> {
    deliveries.into_iter().try_for_each(|delivery| replica.ingest(delivery, now))?;
    while replica.advance(now)? {}
    replica.flush()
}

/// Plays one complete meeting on a link without delay, and returns the bytes of both directions.
/// `relay` applies to the dialer. The changes that the replicas flush are discarded.
pub fn run_meeting<A: Store, B: Store>(
    dialer: &mut Replica<A>,
    listener: &mut Replica<B>,
    relay: bool,
    now: Time,
) -> Result<u64, SessionError> {
    let mut byte_count = 0;
    match run_meeting_over(dialer, listener, relay, now, |bytes| byte_count += bytes.len() as u64)? {
        true => Ok(byte_count),
        false => Err(SessionError::Stalled),
    }
}

/// Like [`run_meeting`], but `link` sees each transmission and may shorten or change it. Ends when the
/// meeting is complete or no bytes move, and returns whether it is complete.
pub fn run_meeting_over<A: Store, B: Store>(
    dialer: &mut Replica<A>,
    listener: &mut Replica<B>,
    relay: bool,
    now: Time,
    mut link: impl FnMut(&mut Vec<u8>),
) -> Result<bool, SessionError> {
    let (mut dialing, mut listening) = (
        open_session(dialer, listener, (true, relay), now)?,
        open_session(listener, dialer, (false, true), now)?,
    );
    let mut to_dialer = Vec::new();
    loop {
        let mut to_listener = exchange_bytes(dialer, &mut dialing, &to_dialer, now)?;
        link(&mut to_listener);
        to_dialer = exchange_bytes(listener, &mut listening, &to_listener, now)?;
        link(&mut to_dialer);
        if dialing.progress().is_complete || (to_listener.is_empty() && to_dialer.is_empty()) {
            return Ok(dialing.progress().is_complete);
        }
    }
}

fn open_session<A: Store, B: Store>(
    replica: &mut Replica<A>,
    peer: &Replica<B>,
    (is_dialer, relay): (bool, bool),
    now: Time,
) -> Result<Session, StoreError> {
    apply_deliveries(replica, Vec::new(), now)?;
    let peer = peer.view();
    let config = SessionConfig {
        relay,
        is_live: false,
        ..SessionConfig::new(peer.0.device(), peer.0.role().is_archive(), is_dialer)
    };
    Ok(Session::new(config, &Hub::default(), &Context { view: &replica.view(), store: replica.store(), now }))
}

/// Gives `input` to `session`, and returns all that it has to send.
pub(crate) fn exchange_bytes<S: Store>(
    replica: &mut Replica<S>,
    session: &mut Session,
    input: &[u8],
    now: Time,
) -> Result<Vec<u8>, SessionError> {
    session.receive(input, &Context { view: &replica.view(), store: replica.store(), now })?;
    let (mut output, mut is_idle) = (Vec::new(), false);
    loop {
        let deliveries = session.take_deliveries();
        if !deliveries.is_empty() {
            apply_deliveries(replica, deliveries, now)?;
        } else if is_idle {
            return Ok(output);
        }
        let bytes = session.poll_transmit(&Context { view: &replica.view(), store: replica.store(), now })?;
        is_idle = bytes.is_none();
        output.extend(bytes.unwrap_or_default());
    }
}
