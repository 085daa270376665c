//! What the log is known to hold of the entries that it does not hold whole.
//!
//! A record `(scope, dots)` states: for each of these dots, the log has every slice on these boards.
//! Whatever no record and no whole entry covers is a gap. Forgetting coverage is always safe.

use serde::{Deserialize, Serialize};

use crate::types::board_set::Scope;
use crate::{BoardSet, Dot, DotSet};

/// Above this count, records are merged into weaker ones.
const MAX_RECORD_COUNT: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The most recently extended record is last.
    pub records: Vec<(Scope, DotSet)>,
}

impl Coverage {
    /// Adds a record that also states what was known of `scope`, so that older records lose its boards, or join it.
    pub fn insert(&mut self, mut scope: Scope, dots: &DotSet, whole: &DotSet) {
        let covered = dots.union(&match &scope {
            Scope::Only(boards) => self.find_covered(boards, whole),
            Scope::Except(_) => {
                let wider = self.records.iter().filter(|(other, _)| other.intersection(&scope) == scope);
                wider.fold(whole.clone(), |covered, (_, dots)| covered.union(dots))
            }
        });
        let dots = covered.difference(whole);
        self.records.retain(|(other, other_dots)| {
            let is_equal = dots.is_subset(other_dots) && other_dots.is_subset(&covered);
            if is_equal {
                scope = scope.union(other);
            }
            !is_equal && !other_dots.is_subset(whole)
        });
        self.records.retain_mut(|(other, other_dots)| {
            if !other_dots.is_subset(&covered) {
                return true;
            }
            // A complement stays as it is, since `find_gap_boards` needs its short list.
            let rest = other.difference(&scope);
            let is_needed = rest.count_boards() > 0;
            if matches!(other, Scope::Only(_)) {
                *other = rest;
            }
            is_needed
        });
        self.records.push((scope, dots));
        if self.records.len() > MAX_RECORD_COUNT {
            self.merge_oldest_record();
        }
    }

    /// The dots of each record, to be replaced by equal sets.
    pub fn list_sets_mut(&mut self) -> impl Iterator<Item = &mut DotSet> {
        self.records.iter_mut().map(|(_, dots)| dots)
    }

    pub fn remove_dots(&mut self, removed: &DotSet) {
        self.records.retain_mut(|(_, dots)| {
            *dots = dots.difference(removed);
            !dots.is_empty()
        });
    }

    /// The dots of which the log may hold a trimmed entry.
    pub fn collect_dots(&self) -> DotSet {
        self.records.iter().rev().fold(DotSet::new(), |union, (_, dots)| union.union(dots))
    }

    /// The members of `candidates` that are in `collect_dots`, in time that follows their number.
    pub fn select_dots(&self, candidates: &DotSet) -> DotSet {
        let uncovered = self.records.iter().fold(candidates.clone(), |rest, (_, dots)| rest.difference(dots));
        candidates.difference(&uncovered)
    }

    /// The dots that are covered on every one of `boards`, which must not be empty.
    pub fn find_covered(&self, boards: &BoardSet, whole: &DotSet) -> DotSet {
        let classes = self.partition(boards, whole).into_iter().map(|(_, covered)| covered);
        classes.reduce(|left, right| left.intersection(&right)).unwrap_or_else(|| whole.clone())
    }

    /// Whether the records cover `dot` on every one of `boards`.
    pub fn covers_dot(&self, boards: &BoardSet, dot: Dot) -> bool {
        let scopes = self.records.iter().filter(|(_, dots)| dots.contains(dot));
        scopes.fold(boards.clone(), |rest, (scope, _)| rest.difference(&scope.select(&rest))).is_empty()
    }

    /// Those of `boards` on which the records do not cover all of `dots`.
    pub fn find_uncovered_boards(&self, boards: &BoardSet, dots: &DotSet) -> BoardSet {
        BoardSet::union_all(self.list_gaps(boards, dots).into_iter().map(|(members, _)| members))
    }

    /// Splits off the classes of `boards` on which the records cover only a part of `dots`, each with the rest.
    ///
    /// A class is dropped once nothing is missing on it, so the work follows the gaps and not the number of boards.
    pub fn list_gaps(&self, boards: &BoardSet, dots: &DotSet) -> Vec<(BoardSet, DotSet)> {
        let mut classes = Vec::from_iter((!dots.is_empty()).then(|| (boards.clone(), dots.clone())));
        for (scope, covered) in self.records.iter().rev() {
            let mut reduced = Vec::new();
            classes.retain_mut(|(members, missing)| {
                let included = scope.select(members);
                let rest = if included.is_empty() { missing.clone() } else { missing.difference(covered) };
                if rest != *missing {
                    *members = members.difference(&included);
                    reduced.extend((!rest.is_empty()).then_some((included, rest)));
                }
                !members.is_empty()
            });
            reduced.into_iter().for_each(|(members, rest)| insert_class(&mut classes, members, rest));
        }
        classes
    }

    /// Splits `boards` into classes of equal coverage, each with its covered dots.
    ///
    /// Overlapping scopes can give each board its own combination of records, so classes of equal coverage
    /// are merged after each record. The latest records, which often include the others, go first.
    pub fn partition(&self, boards: &BoardSet, whole: &DotSet) -> Vec<(BoardSet, DotSet)> {
        let mut classes = Vec::new();
        insert_class(&mut classes, boards.clone(), whole.clone());
        for (scope, dots) in self.records.iter().rev() {
            let (selected, mut extended) = (scope.select(boards), Vec::new());
            classes.retain_mut(|(members, covered)| {
                let included = members.intersection(&selected);
                if !included.is_empty() && !dots.is_subset(covered) {
                    *members = members.difference(&included);
                    extended.push((included, covered.union(dots)));
                }
                !members.is_empty()
            });
            extended.into_iter().for_each(|(members, covered)| insert_class(&mut classes, members, covered));
        }
        classes
    }

    /// The boards on which `dots` may have gaps, if the records name them explicitly.
    pub fn find_gap_boards(&self, dots: &DotSet, whole: &DotSet) -> Option<BoardSet> {
        let mut remaining = dots.difference(whole);
        let mut gap_boards = BoardSet::default();
        for (scope, covered) in self.records.iter().rev() {
            if let Scope::Except(excluded) = scope {
                let uncovered = remaining.difference(covered);
                if uncovered != remaining {
                    (remaining, gap_boards) = (uncovered, gap_boards.union(excluded));
                }
            }
        }
        remaining.is_empty().then_some(gap_boards)
    }

    /// Merges the oldest record into the one with which it shares the most boards.
    fn merge_oldest_record(&mut self) {
        let (scope, dots) = self.records.remove(0);
        let older_half = self.records.iter_mut().take(MAX_RECORD_COUNT / 2);
        if let Some(target) = older_half.max_by_key(|(other, _)| other.intersection(&scope).count_boards()) {
            *target = (target.0.intersection(&scope), target.1.union(&dots));
        }
    }
}

/// The most recently extended record comes last.
impl FromIterator<(Scope, DotSet)> for Coverage {
    fn from_iter<Records: IntoIterator<Item = (Scope, DotSet)>>(records: Records) -> Self {
        Self { records: records.into_iter().collect() }
    }
}

/// Adds `members` to the class with the dots `covered`.
pub(crate) fn insert_class(classes: &mut Vec<(BoardSet, DotSet)>, members: BoardSet, covered: DotSet) {
    if members.is_empty() {
        return;
    }
    match classes.iter_mut().find(|(_, existing)| *existing == covered) {
        Some((existing_members, _)) => *existing_members = existing_members.union(&members),
        None => classes.push((members, covered)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{BoardId, WriterId};

    fn create_boards(mask: u8) -> BoardSet {
        (0..8).filter(|bit| mask >> bit & 1 == 1).map(BoardId).collect()
    }

    fn create_dots(mask: u8) -> DotSet {
        (0..8).filter(|bit| mask >> bit & 1 == 1).map(|bit| Dot::new(WriterId(1), bit + 1)).collect()
    }

    proptest! {
        #[test]
        fn merged_records_state_exactly_what_was_inserted(
            insertions in prop::collection::vec((any::<bool>(), 0..128u8, any::<[u8; 2]>(), 0..40u8), 1..16),
        ) {
            let (mut coverage, mut expected, mut whole) = (Coverage::default(), [0; 8], 0);
            for (is_complement, board_mask, [left, right], whole_bit) in insertions {
                whole |= 1u8.checked_shl(whole_bit.into()).unwrap_or(0);
                let scope = if is_complement { Scope::Except } else { Scope::Only }(create_boards(board_mask));
                for board in scope.select(&create_boards(u8::MAX)).iter() {
                    expected[board.0 as usize] |= left & right;
                }
                coverage.insert(scope, &create_dots(left & right), &create_dots(whole));
                for (board, dot_mask) in expected.iter().enumerate() {
                    let covered = coverage.find_covered(&create_boards(1 << board), &create_dots(whole));
                    prop_assert_eq!(covered, create_dots(dot_mask | whole));
                }
                let needed = left & !whole;
                let uncovered = (0..8).filter(|&board| needed & !expected[board as usize] != 0).map(BoardId);
                let found = coverage.find_uncovered_boards(&create_boards(u8::MAX), &create_dots(needed));
                prop_assert_eq!(found, uncovered.collect());
            }
        }
    }

    #[test]
    fn steps_that_reach_one_cut_on_different_boards_leave_one_record() {
        let mut coverage = Coverage::default();
        for (board_mask, dot_mask) in [(0b011, 0b001), (0b110, 0b011), (0b001, 0b110), (0b110, 0b100)] {
            coverage.insert(Scope::Only(create_boards(board_mask)), &create_dots(dot_mask), &DotSet::new());
        }
        assert_eq!(coverage.records, [(Scope::Only(create_boards(0b111)), create_dots(0b111))]);
    }
}
