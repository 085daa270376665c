//! The transactions that snapshots have made visible on a device that must list every id. It fetches their entries later.

use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::{BoardSet, DotSet};

/// Beyond this many sets of boards, the last gap takes further dots and boards.
const MAX_GAP_COUNT: usize = 16;

/// Disjoint sets of visible dots that no change has listed, each with the boards that were shown when they became visible.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UnlistedTransactions {
    gaps: Vec<(BoardSet, DotSet)>,
}

impl UnlistedTransactions {
    pub fn insert_gap(&mut self, boards: BoardSet, dots: DotSet) {
        let is_full = self.gaps.len() >= MAX_GAP_COUNT;
        match self.gaps.last_mut().filter(|(last_boards, _)| is_full || *last_boards == boards) {
            Some(last) => *last = (last.0.union(&boards), last.1.union(&dots)),
            None => self.gaps.push((boards, dots)),
        }
    }

    pub fn remove_dots(&mut self, removed: &DotSet) {
        self.gaps.retain_mut(|(_, dots)| {
            *dots = dots.difference(removed);
            !dots.is_empty()
        });
    }
}

impl State {
    /// Each set of unlisted dots, the oldest first, after those of its boards that are still shown.
    pub(crate) fn list_unlisted_gaps(&self) -> impl Iterator<Item = (BoardSet, &DotSet)> {
        let gaps = self.visibility.unlisted_transactions.gaps.iter();
        gaps.map(|(boards, dots)| (boards.intersection(self.active()).difference(self.hidden()), dots))
    }
}
