//! Orders concurrent changes by their wall times. Stamps do that only while none of them is ahead of its author's clock.

use std::collections::BTreeSet;

use ridgesync_core::Stamp;
use ridgesync_core::store::{StoreError, StoreReader};

use super::causality::CausalSearch;
use super::types::{HistoryChange, HistoryCursor};

/// The reads of the log, and the searches, that a query spends on the order of all changes, and again on that of its page.
const MAX_READ_COUNT: usize = 400;
const MAX_SEARCH_COUNT: usize = 4_096;

/// The order of all changes of an item, from which pages are cut.
pub(super) struct TimeOrder {
    pub cursors: Vec<HistoryCursor>,
    /// Whether each search had a result. Without one, two changes keep the order of their stamps.
    pub is_exact: bool,
}

impl TimeOrder {
    /// `changes` are in stamp order, with their wall times. Each is sorted by the stamp that it would have if its author had
    /// seen only this item. That depends on its causal past alone, so a later arrival moves no change across a cursor.
    pub(super) fn new(
        changes: &[(HistoryCursor, u64)],
        reader: &dyn StoreReader,
    ) -> Result<Self, StoreError> {
        if changes.iter().all(|(cursor, wall_s)| cursor.stamp.seconds() <= *wall_s) {
            return Ok(Self { cursors: changes.iter().map(|(cursor, _)| *cursor).collect(), is_exact: true });
        }
        let (mut search, mut search_count, mut is_exact) =
            (CausalSearch::new(reader, MAX_READ_COUNT), 0, true);
        let mut sorted: BTreeSet<(Stamp, HistoryCursor)> = BTreeSet::new();
        for &(cursor, wall_s) in changes {
            if cursor.stamp.seconds() <= wall_s {
                sorted.insert((cursor.stamp, cursor));
                continue;
            }
            let mut followed = Stamp::ZERO;
            for &(key, earlier) in sorted.iter().rev() {
                let is_ancestor = if key.seconds() <= wall_s {
                    Some(true)
                } else if search_count < MAX_SEARCH_COUNT {
                    search_count += 1;
                    search.is_ancestor((earlier.dot, earlier.stamp), cursor.dot, MAX_READ_COUNT)?
                } else {
                    None
                };
                is_exact &= is_ancestor.is_some();
                if is_ancestor != Some(false) {
                    followed = key;
                    break;
                }
            }
            sorted.insert((followed.follow_at(wall_s).min(cursor.stamp), cursor));
        }
        Ok(Self { cursors: sorted.into_iter().map(|(_, cursor)| cursor).collect(), is_exact })
    }

    /// The number of changes that precede `cursor`. A tablet's log can have dropped its change.
    pub(super) fn count_earlier(&self, cursor: HistoryCursor) -> usize {
        let index = self.cursors.iter().position(|other| *other == cursor);
        index.unwrap_or_else(|| self.cursors.iter().take_while(|other| **other < cursor).count())
    }
}

/// Moves each of `changes`, which are in a causal order, ahead of those that have later times and that it does not follow.
pub(super) fn sort_by_time(
    changes: &mut [HistoryChange],
    reader: &dyn StoreReader,
) -> Result<(), StoreError> {
    let (mut search, mut search_count) = (CausalSearch::new(reader, MAX_READ_COUNT), 0);
    for end in 1..changes.len() {
        for index in (1..=end).rev() {
            let (previous, change) = (&changes[index - 1], &changes[index]);
            if previous.changed_at_s <= change.changed_at_s || search_count == MAX_SEARCH_COUNT {
                break;
            }
            search_count += 1;
            let ancestor = (previous.transaction, previous.stamp);
            if search.is_ancestor(ancestor, change.transaction, MAX_READ_COUNT)? != Some(false) {
                break;
            }
            changes.swap(index - 1, index);
        }
    }
    Ok(())
}
