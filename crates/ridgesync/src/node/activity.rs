//! Lets a host postpone its own upkeep while the node is idle.

use tokio::sync::watch;

use super::Node;
use crate::changes::PublishedState;

/// Observes whether a node has work. It comes from [`Node::watch_activity`].
pub struct ActivityWatcher {
    sessions: watch::Receiver<()>,
    states: watch::Receiver<PublishedState>,
}

impl Node {
    /// Observes the sessions and the views from now on, so that a host needs no polling timer.
    pub fn watch_activity(&self) -> ActivityWatcher {
        ActivityWatcher {
            sessions: self.host().registry.watch_sessions(),
            states: self.writer().publisher.watch_states(),
        }
    }
}

impl ActivityWatcher {
    /// Returns once a session has begun or ended, or a view has been published, since the last call returned. Cancel-safe.
    pub async fn wait_for_activity(&mut self) {
        tokio::select! {
            Ok(()) = self.sessions.changed() => {}
            Ok(()) = self.states.changed() => {}
            else => std::future::pending().await,
        }
        self.sessions.mark_unchanged();
        self.states.mark_unchanged();
    }
}
