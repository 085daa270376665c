//! The transactions that snapshots have made visible on a device that must list every id. It fetches their entries later.

use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::{BoardSet, Cut, DotSet};

/// Beyond this many sets of boards, the last gap takes further dots and boards.
const MAX_GAP_COUNT: usize = 16;

/// Visible dots that no change has listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UnlistedGap {
    /// The boards that were shown when the dots became visible.
    pub boards: BoardSet,
    /// The visible cut before that. A request must start from it: the visible dots outside the gap are not causally closed.
    pub base: Cut,
    pub dots: DotSet,
}

/// Disjoint gaps, the oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UnlistedTransactions {
    pub gaps: Vec<UnlistedGap>,
}

impl UnlistedTransactions {
    pub fn insert_gap(&mut self, gap: UnlistedGap) {
        let is_full = self.gaps.len() >= MAX_GAP_COUNT;
        match self.gaps.last_mut().filter(|last| is_full || last.boards == gap.boards) {
            Some(UnlistedGap { boards, base, dots }) => {
                (*boards, *base, *dots) =
                    (boards.union(&gap.boards), base.meet(&gap.base), dots.union(&gap.dots));
            }
            None => self.gaps.push(gap),
        }
    }

    pub fn remove_dots(&mut self, removed: &DotSet) {
        self.gaps.retain_mut(|gap| {
            gap.dots = gap.dots.difference(removed);
            !gap.dots.is_empty()
        });
    }
}

impl State {
    /// The gaps, the oldest first, each with those of its boards that are still shown.
    pub(crate) fn list_unlisted_gaps(&self) -> impl Iterator<Item = UnlistedGap> {
        self.visibility.unlisted_transactions.gaps.iter().map(|gap| UnlistedGap {
            boards: gap.boards.intersection(self.active()).difference(self.hidden()),
            ..gap.clone()
        })
    }
}
