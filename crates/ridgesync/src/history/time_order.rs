//! Orders concurrent changes by their wall times. Stamps do that only while none of them is ahead of its author's clock.

use ridgesync_core::store::{StoreError, StoreReader};

use super::causality::CausalSearch;
use super::types::HistoryChange;

/// The reads of the log, and the searches, that one page spends on its order.
const MAX_READ_COUNT: usize = 400;
const MAX_SEARCH_COUNT: usize = 4_096;

/// Moves each of `changes`, which are in stamp order, ahead of those that have later times and that it does not follow.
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
