//! Divides the process's file descriptors, so that peers cannot use up those of the store and the local API.

/// The most connections of each kind. Together they leave 3/16 of the descriptors free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionLimits {
    /// Peer connections that have not authenticated. One more ends the oldest.
    pub handshake_count: usize,
    /// Open sessions. Further peer connections are closed at once.
    pub session_count: usize,
    /// API connections that have not shown the token. One more ends the oldest.
    pub unauthenticated_api_count: usize,
}

/// Beyond this many API connections that have not shown the token, a new one closes the oldest. The bound is at
/// most 1/16 of the process's descriptor limit.
pub const MAX_UNAUTHENTICATED_CONNECTION_COUNT: usize = 256;

/// It also bounds the handshakes, since all tablets dial at once when an outage ends.
const MAX_SESSION_COUNT: usize = 4096;

impl ConnectionLimits {
    /// The limits under the present soft limit of the process.
    pub(crate) fn read_from_process() -> Self {
        #[cfg(unix)]
        let descriptor_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        #[cfg(not(unix))]
        let descriptor_limit: Option<u64> = None;
        let descriptor_limit = descriptor_limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX);
        Self {
            handshake_count: (descriptor_limit / 4).clamp(1, MAX_SESSION_COUNT),
            session_count: (descriptor_limit / 2).clamp(1, MAX_SESSION_COUNT),
            unauthenticated_api_count: (descriptor_limit / 16).clamp(1, MAX_UNAUTHENTICATED_CONNECTION_COUNT),
        }
    }
}

/// Raises the soft limit on the process's file descriptors to the hard limit. Call it before
/// [`Node::start`](crate::Node::start), which admits at most half as many sessions as the soft limit.
pub fn raise_descriptor_limit() {
    #[cfg(unix)]
    {
        use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
        /// Apple's systems refuse a soft limit above `OPEN_MAX`, also under an infinite hard limit.
        const APPLE_OPEN_MAX: u64 = 10_240;
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        let set_limit = |limit| setrlimit(Resource::Nofile, Rlimit { current: limit, maximum });
        if set_limit(maximum).is_err() && current.is_some_and(|limit| limit < APPLE_OPEN_MAX) {
            let _ = set_limit(Some(APPLE_OPEN_MAX));
        }
    }
}
