//! Joins that the catch-ups on the active boards keep overtaking.
//!
//! A snapshot needs its board's slices up to the visible cut. If another path always brings the active boards further than the
//! relays bring that board, the join never ends. Once relays have closed such a gap only to leave a new one, archived entries
//! therefore wait for their slices on that board too, as they will when it is active. A timeout ends that if no relay returns.

use serde::{Deserialize, Serialize};

use super::{MAX_LAG_S, State};
use crate::{BoardSet, Cut, DotSet};

/// The timeout is twice the time that the last gap took to close, from this up to [`MAX_LAG_S`].
const MIN_TIMEOUT_S: u64 = 3_600;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OvertakenJoins {
    /// The joining boards whose snapshots did not reach `cut`, which was the visible one at the wall time `since_s`.
    behind: BoardSet,
    pub cut: Cut,
    since_s: u64,
    /// Those of them that had reached the cut before that. The visible cut waits for them until `timeout_s` later.
    awaited: BoardSet,
    timeout_s: u64,
}

impl State {
    /// Updates [`OvertakenJoins`] at the end of a meeting.
    pub(super) fn update_overtaken_joins(&mut self, wall_s: u64) {
        let joining = if self.is_gateway() { BoardSet::default() } else { self.joining.clone() };
        let (previous, behind) =
            (&self.added.overtaken_joins, self.find_uncovered_snapshots(&joining, &self.visible));
        let advanced = behind.difference(&self.find_uncovered_snapshots(&behind, &previous.cut));
        let is_tracked = !previous.behind.intersection(&joining).is_empty();
        if !is_tracked && behind.is_empty() {
            self.added.overtaken_joins = OvertakenJoins::default();
        } else if !is_tracked || !advanced.is_empty() {
            self.added.overtaken_joins = OvertakenJoins {
                awaited: advanced.intersection(&previous.behind),
                timeout_s: (2 * wall_s.abs_diff(previous.since_s)).clamp(MIN_TIMEOUT_S, MAX_LAG_S),
                behind,
                cut: self.visible.clone(),
                since_s: wall_s,
            };
        }
    }

    /// The joining boards for which the visible cut waits.
    pub fn select_overtaken_joins(&self) -> BoardSet {
        let OvertakenJoins { awaited, since_s, timeout_s, .. } = &self.added.overtaken_joins;
        let is_waiting = self.volatile.wall_s.is_some_and(|wall_s| wall_s.abs_diff(*since_s) < *timeout_s);
        if is_waiting && !self.shows_written_off() {
            awaited.intersection(&self.joining)
        } else {
            BoardSet::default()
        }
    }

    /// Whether showing `cut` would widen the gap of any of those boards.
    pub fn overtakes_join(&self, cut: &DotSet) -> bool {
        let boards = self.select_overtaken_joins();
        if boards.is_empty() {
            return false;
        }
        let added = cut.difference(&self.visible).difference(&self.whole);
        let incomplete = boards.difference(self.snapshots.get_complete_boards());
        !self.find_uncovered_snapshots(&boards, &added).is_empty()
            || !self.coverage.find_uncovered_boards(&incomplete, &added).is_empty()
    }
}
