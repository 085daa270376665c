//! Writes an archive's *barriers*: entries without slices, which follow all that it shows (journal/decisions/barriers.md).
//!
//! A barrier names concurrent entries once, so that each later commit of each tablet names only the barrier.

use crate::replica::log::append_entry;
use crate::replica::recovery::check_own_past;
use crate::replica::staging::Staging;
use crate::store::{Store, StoreError};

/// Appends a barrier if an archive has more than `Tuning::max_dependency_count` dependencies. Returns whether it has.
pub fn write_barrier(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let state = &staging.state;
    if !state.role().is_archive()
        || state.visibility().dependencies().count_ranges() <= state.settings().tuning.max_dependency_count
        || !staging.writes_repairs()
        || check_own_past(state).is_err()
    {
        return Ok(false);
    }
    let stamp = staging.state.issue_successor();
    append_entry(staging, stamp, None, &[]).map(|_| true)
}
