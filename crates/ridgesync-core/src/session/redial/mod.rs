//! Moves a session's byte stream from a silent connection to a new one (journal/decisions/redial.md).
//!
//! The [`Session`](super::Session) does not notice the move, so it keeps its requests, its turn and its position in the
//! peer's queue. A host dials when the [`RedialSchedule`] says so, exchanges the numbers of received bytes with the peer, and
//! sends the rest again from a [`ReplayBuffer`].

mod replay_buffer;
mod schedule;

pub use self::replay_buffer::ReplayBuffer;
pub use self::schedule::{RedialSchedule, UnansweredProbe};
