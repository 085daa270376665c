//! What a host gives a session, and what it gets back.

use crate::store::{StoreError, StoreReader};
use crate::{DecodeError, DeviceId, Time, View};

/// What the host knows about a connection.
#[derive(Clone, Copy, Debug)]
pub struct SessionConfig {
    /// The authenticated peer.
    pub peer: DeviceId,
    /// Whether the peer is an archive.
    pub is_peer_archive: bool,
    /// Whether this side opened the connection. It is true on exactly one side.
    pub is_dialer: bool,
    /// Whether this side downloads relay data. An archive always does.
    pub relay: bool,
    /// Whether relay data includes the fleet's archived history also on an uplink.
    pub is_courier: bool,
    /// Whether this side downloads board names although `relay` is false.
    pub names: bool,
    /// Whether the operator has declared the link metered, which makes it an uplink at any rate.
    pub is_metered: bool,
    /// Whether the operator has declared the link local. That holds at any rate, unless either side declares it metered.
    pub is_local: bool,
    /// If false, the host ends the session once it is complete, so it starts no round after that.
    pub is_live: bool,
    /// The round trip of the handshake.
    pub round_trip_ms: u64,
    /// On the dialer, the time from the first packet of the connection to the end of its handshake.
    pub dial_ms: u64,
}

impl SessionConfig {
    /// A live session with the default settings, on a link without delay.
    pub fn new(peer: DeviceId, is_peer_archive: bool, is_dialer: bool) -> Self {
        Self {
            peer,
            is_peer_archive,
            is_dialer,
            relay: true,
            is_courier: false,
            names: false,
            is_metered: false,
            is_local: false,
            is_live: true,
            round_trip_ms: 0,
            dial_ms: 0,
        }
    }
}

/// The device's state at the time of one call.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The latest flushed state. It must include every delivery that was taken from the session.
    pub view: &'a View,
    /// The replica's store.
    pub store: &'a dyn StoreReader,
    /// The current time.
    pub now: Time,
}

/// The reason why a session cannot continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum SessionError {
    /// The peer's bytes do not follow the wire format.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// A well-formed message is not allowed at this point.
    #[error("protocol violation: {message} arrived {circumstance}")]
    Unexpected {
        /// The kind of the message.
        message: &'static str,
        /// The state in which it is not allowed.
        circumstance: &'static str,
    },
    /// A message names a set that is in neither table of the session.
    #[error("protocol violation: set id {0} is not in the session's tables")]
    UnknownSet(u32),
    /// A response does not fit the request of its stream, or the stream is not open.
    #[error("protocol violation: a response does not fit stream {0}")]
    UnexpectedResponse(u8),
    /// The peer has been silent for this many milliseconds.
    #[error("the peer was silent for {} s", .0 / 1000)]
    Timeout(u64),
    /// Neither side has anything to send although the meeting is not complete.
    #[error("both sides wait although the meeting is not complete")]
    Stalled,
    /// The fleet authority has revoked the peer.
    #[error("device {} is revoked", .0.0)]
    Revoked(DeviceId),
    /// The local store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// One kind of output of a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutputQueue {
    /// Whether any is waiting to be written.
    pub is_waiting: bool,
    /// Grows whenever some is written.
    pub served_count: u64,
}

/// What waits for a session's direction of the link. A simulation checks the scheduling with it.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutputQueues {
    /// The urgent responses, and those with undelivered entries.
    pub responses: OutputQueue,
    /// The changes of the view that a live session has not considered for a push, unless the peer is catching up.
    pub changes: OutputQueue,
    /// The responses with carried entries for an archive.
    pub carried_entries: OutputQueue,
}

/// How far a session has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Whether this side's active boards have caught up with the peer once.
    pub is_current: bool,
    /// Whether they have fallen behind again, and are downloading the difference.
    pub has_backlog: bool,
    /// Whether the peer is sending entries for them, also in the first catch-up.
    pub is_receiving_backlog: bool,
    /// Whether the peer may have entries for them that this session leaves to another.
    pub has_deferred_news: bool,
    /// Whether each side has stored and applied all that it requests of what the other had at the start.
    pub is_complete: bool,
    /// Whether the link is treated as an uplink: declared metered, measured as slow, or not measured yet and
    /// between an archive and a tablet.
    pub is_uplink: bool,
    /// Entries sent, whole or trimmed.
    pub entries_sent: u64,
    /// Entries received. One that arrives trimmed and then whole counts once.
    pub entries_received: u64,
    /// The value of `entries_received` at which the active boards will be current.
    pub expected_entries: u64,
    /// The encoded length of the slices sent.
    pub operation_bytes_sent: u64,
}

impl Progress {
    pub(super) fn count_sent(&mut self, entry_count: usize, operation_length: usize) {
        self.entries_sent += entry_count as u64;
        self.operation_bytes_sent += operation_length as u64;
    }
}
