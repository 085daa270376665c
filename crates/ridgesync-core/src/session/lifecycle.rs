//! The states of a meeting on one side. `docs/internals/protocol.md` has the table of transitions.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lifecycle {
    /// The active boards may lack entries that the peer can send.
    #[default]
    CatchingUp,
    /// They do not. Joins and relay data remain.
    Current,
    /// This side has sent `Synced`, and serves the peer's remaining requests.
    Synced,
    /// Both sides have sent `Synced`. A single meeting closes, and a live session stays in this state.
    Complete,
    /// This side stores nothing more, and never completes. It was current before if `is_current`.
    ServingOnly { is_current: bool },
}

#[derive(Clone, Copy, Debug)]
pub enum LifecycleEvent {
    BoardsCurrent,
    /// This side has stored and applied all that it has asked for.
    RequestsFinished,
    PeerSynced,
    DiskFull,
}

impl Lifecycle {
    /// Returns whether `event` changes the state. Each event is a lasting condition, so a caller repeats one that has come too early.
    pub fn apply_event(&mut self, event: LifecycleEvent) -> bool {
        let next = match (*self, event) {
            (Self::CatchingUp, LifecycleEvent::BoardsCurrent) => Self::Current,
            (Self::Current, LifecycleEvent::RequestsFinished) => Self::Synced,
            (Self::Synced, LifecycleEvent::PeerSynced) => Self::Complete,
            (state, LifecycleEvent::DiskFull) => Self::ServingOnly { is_current: state.is_current() },
            (state, _) => state,
        };
        std::mem::replace(self, next) != next
    }

    pub fn is_current(self) -> bool {
        !matches!(self, Self::CatchingUp | Self::ServingOnly { is_current: false })
    }

    pub fn is_complete(self) -> bool {
        self == Self::Complete
    }

    pub fn is_serving_only(self) -> bool {
        matches!(self, Self::ServingOnly { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::LifecycleEvent::{BoardsCurrent, DiskFull, PeerSynced, RequestsFinished};
    use super::*;

    #[test]
    fn a_meeting_completes_only_in_order_and_never_after_a_full_disk() {
        for (events, expected) in [
            (&[PeerSynced, RequestsFinished][..], Lifecycle::CatchingUp),
            (&[BoardsCurrent, PeerSynced], Lifecycle::Current),
            (&[BoardsCurrent, RequestsFinished, PeerSynced, BoardsCurrent], Lifecycle::Complete),
            (&[DiskFull, BoardsCurrent], Lifecycle::ServingOnly { is_current: false }),
            (
                &[BoardsCurrent, RequestsFinished, DiskFull, PeerSynced],
                Lifecycle::ServingOnly { is_current: true },
            ),
        ] {
            let mut state = Lifecycle::default();
            events.iter().for_each(|event| _ = state.apply_event(*event));
            assert_eq!(state, expected, "{events:?}");
        }
    }
}
