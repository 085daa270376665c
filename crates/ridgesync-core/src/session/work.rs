//! The classes in which a host schedules the planning and encoding of its sessions' responses.

use std::cmp::Ordering;

/// Work whose cost grows with the data. A lower value is more urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// The next frames of an urgent response, the rest of a join, or any response to an archive.
    Continuation,
    /// The assembly of a delta, which reads no log and takes a tenth of the time of a plan.
    Delta,
    /// Any other response that the peer needs to become current or to join boards.
    CatchUp,
    /// Telling the peer what has changed.
    Announcement,
    /// A response on the boards of a peer that has been current in this session, or with entries on their way to an archive.
    Update,
    /// A response of relay data.
    RelayData,
}

/// Work that waits for a planner. The lowest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingWork {
    /// Its class.
    pub work: Work,
    /// The monotonic time at which the wait began, less the estimated time on the link. Long responses thus start
    /// early, and all end at about the same time.
    pub start_ms: i64,
}

impl Ord for PendingWork {
    /// Announcements and updates share one queue. Steady commits renew the former without end, which would starve the latter.
    fn cmp(&self, other: &Self) -> Ordering {
        let get_rank = |&Self { work, start_ms }: &Self| {
            (if work == Work::Announcement { Work::Update } else { work }, start_ms, work)
        };
        get_rank(self).cmp(&get_rank(other))
    }
}

impl PartialOrd for PendingWork {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// What the host allows the session's next polls to do, and what they have had to postpone.
pub struct WorkPermit {
    /// The least urgent class that is allowed.
    pub allowed: Option<Work>,
    pub postponed: Option<PendingWork>,
}

impl Default for WorkPermit {
    fn default() -> Self {
        Self { allowed: Some(Work::RelayData), postponed: None }
    }
}

impl WorkPermit {
    /// Returns whether `pending` is allowed, and records it otherwise.
    pub fn request_work(&mut self, pending: PendingWork) -> bool {
        let is_allowed = self.allowed >= Some(pending.work);
        if !is_allowed {
            self.postponed = self.postponed.into_iter().chain([pending]).min();
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_announcement_does_not_overtake_an_update() {
        let expected = [
            (Work::CatchUp, 9),
            (Work::Announcement, 1),
            (Work::Update, 2),
            (Work::Announcement, 3),
            (Work::RelayData, 0),
        ];
        assert!(expected.map(|(work, start_ms)| PendingWork { work, start_ms }).is_sorted());
    }
}
