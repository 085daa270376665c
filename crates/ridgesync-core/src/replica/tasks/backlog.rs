//! Bounds the archived entries that are held back. An archive has them, so dropping one loses nothing.
//!
//! Requests for relay data state how many more the device takes. Entries that were unarchived when they arrived, and
//! those on a board that became active later, can still exceed the bound.

use crate::Time;
use crate::delivery::Download;
use crate::replica::log::forget_entries;
use crate::replica::staging::Staging;
use crate::store::{Store, StoreError};

/// Drops the archived entries that are held back, if they are too many and no response is about to release them.
pub fn limit_backlog(staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
    if !staging.state.role().is_tablet() || staging.downloads.is_open(Download::Other, now) {
        return Ok(());
    }
    staging.state.count_backlog(&staging.store)?;
    let state = &staging.state;
    let max_count = u64::from(state.settings().tuning.max_backlog_count) * 3 / 2;
    let archived = state.collect_archived_backlog().difference(&state.snapshot_needs().collect_rebase_dots());
    let archived = state.budget().select_foreign_dots(&archived);
    if archived.count_dots() <= max_count {
        return Ok(());
    }
    // The entries of an interrupted step are not held back, and let it resume.
    let held_back =
        archived.intersection(&state.list_cuts().fold(state.whole().clone(), |all, cut| all.union(cut)));
    if held_back.count_dots() > max_count { forget_entries(staging, &held_back) } else { Ok(()) }
}
