//! What the log is known to hold of the entries that it does not hold whole.
//!
//! A record `(scope, dots)` states: for each of these dots, the log has every slice on these boards.
//! Whatever no record and no whole entry covers is a gap. Forgetting coverage is always safe.

use serde::{Deserialize, Serialize};

use crate::board_set::Scope;
use crate::{BoardSet, DotSet};

/// Above this count, records are merged into weaker ones. At most the width of `RecordMask`.
const MAX_RECORD_COUNT: usize = 32;

/// One bit per record.
type RecordMask = u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The most recently extended record is last.
    records: Vec<(Scope, DotSet)>,
}

impl Coverage {
    pub fn insert(&mut self, mut scope: Scope, mut dots: DotSet, whole: &DotSet) {
        if let (Scope::Only(boards), Some((Scope::Only(last_boards), last_dots))) =
            (&mut scope, self.records.last())
            && *last_dots == dots
        {
            *boards = boards.union(last_boards);
        }
        if let Some(index) = self.records.iter().position(|(existing, _)| *existing == scope) {
            dots = self.records.remove(index).1.union(&dots);
        } else {
            self.records.retain(|(existing, existing_dots)| {
                let is_subsumed =
                    existing.intersection(&scope) == *existing && existing_dots.is_subset(&dots);
                !is_subsumed && !existing_dots.is_subset(whole)
            });
        }
        self.records.push((scope, dots));
        if self.records.len() > MAX_RECORD_COUNT {
            self.merge_oldest_record();
        }
    }

    pub fn remove_dots(&mut self, removed: &DotSet) {
        self.records.retain_mut(|(_, dots)| {
            *dots = dots.difference(removed);
            !dots.is_empty()
        });
    }

    /// The dots of which the log may hold a trimmed entry.
    pub fn collect_dots(&self) -> DotSet {
        self.unite_records(RecordMask::MAX, &DotSet::new())
    }

    /// The dots that are covered on every one of `boards`, which must not be empty.
    pub fn find_covered(&self, boards: &BoardSet, whole: &DotSet) -> DotSet {
        let masks: Vec<RecordMask> = self.classify(boards).into_iter().map(|(mask, _)| mask).collect();
        // A class whose records include another class's cannot shrink the intersection.
        let is_minimal =
            |mask: &&RecordMask| !masks.iter().any(|other| other != *mask && other & **mask == *other);
        let classes = masks.iter().filter(is_minimal).map(|&mask| self.unite_records(mask, whole));
        classes.reduce(|left, right| left.intersection(&right)).unwrap_or_else(|| whole.clone())
    }

    /// Splits `boards` into classes of equal coverage, each with its covered dots.
    pub fn partition(&self, boards: &BoardSet, whole: &DotSet) -> Vec<(BoardSet, DotSet)> {
        let mut classes: Vec<(BoardSet, DotSet)> = Vec::new();
        for (mask, members) in self.classify(boards) {
            let covered = self.unite_records(mask, whole);
            match classes.iter_mut().find(|(_, existing)| *existing == covered) {
                Some((existing_members, _)) => *existing_members = existing_members.union(&members),
                None => classes.push((members, covered)),
            }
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

    /// Groups `boards` by the records whose scope includes them.
    fn classify(&self, boards: &BoardSet) -> Vec<(RecordMask, BoardSet)> {
        let mut classes = vec![(0, boards.clone())];
        for (index, (scope, _)) in self.records.iter().enumerate() {
            let split_class = |(mask, members): (RecordMask, BoardSet)| {
                let included = scope.select(&members);
                [(mask, members.difference(&included)), (mask | 1 << index, included)]
            };
            classes = classes
                .into_iter()
                .flat_map(split_class)
                .filter(|(_, members)| !members.is_empty())
                .collect();
        }
        classes
    }

    fn unite_records(&self, mask: RecordMask, whole: &DotSet) -> DotSet {
        let records = self.records.iter().enumerate().rev().filter(|(index, _)| mask >> index & 1 == 1);
        records.fold(whole.clone(), |covered, (_, (_, dots))| covered.union(dots))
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
