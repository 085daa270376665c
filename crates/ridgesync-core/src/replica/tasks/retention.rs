//! Keeps archived history while there is room (journal/decisions/retention.md).
//!
//! Without room, a tablet first trims whole entries to its neighborhood, then drops what is older than the retention
//! period, and last trims the rest to its active boards.

use crate::replica::log::{finish_removal, remove_entries};
use crate::replica::staging::Staging;
use crate::state::{ArchiveTime, LogEvent, RetentionEvent};
use crate::store::{Store, StoreError};
use crate::types::board_set::{BoardFilter, Scope};
use crate::{Cut, Delivery, DotSet};

/// History is evicted in this many parts per retention period.
const CHECKPOINTS_PER_RETENTION: u64 = 10;

/// Records the archive time of `delivery`, if it changes the dates of history.
pub fn learn_archive_clock(
    staging: &mut Staging<impl Store>,
    delivery: &Delivery,
    wall_s: u64,
) -> Result<(), StoreError> {
    let archive_time = match delivery {
        Delivery::ArchiveTime(archive_time, _) => Some(*archive_time),
        Delivery::TransferStarted(transfer) => transfer.archive_time,
        _ => None,
    };
    match archive_time.filter(|archive_time| {
        staging.state.accepts_archive_clock(archive_time.time_s, wall_s, staging.state.settings().retention_s)
    }) {
        Some(ArchiveTime { time_s, .. }) => {
            staging.record(RetentionEvent::ArchiveClockLearned { time_s, wall_s })
        }
        None => Ok(()),
    }
}

pub fn update_retention_checkpoints(
    staging: &mut Staging<impl Store>,
    wall_s: u64,
) -> Result<(), StoreError> {
    let (date_s, retention_s) =
        (staging.state.get_checkpoint_date_s(wall_s), staging.state.settings().retention_s);
    let max_date_s = date_s.saturating_add(retention_s);
    if staging.state.retention().checkpoints().iter().any(|(set_s, _)| *set_s > max_date_s) {
        staging.record(RetentionEvent::FutureCheckpointsRemoved { max_date_s })?;
    }
    let state = &staging.state;
    let is_recent =
        |(set_s, _): &(u64, Cut)| set_s.abs_diff(date_s) < retention_s / CHECKPOINTS_PER_RETENTION;
    if state.retention().checkpoints().last().is_some_and(is_recent)
        || state.find_evictable().is_subset(state.retention().expired())
    {
        return Ok(());
    }
    staging.record(RetentionEvent::CheckpointSet { wall_s })
}

/// Evicts old history so that new history fits. That since the last but one retention checkpoint stays.
pub fn make_room_for_history(staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
    if !staging.state.budget().lacks_room_for_history() && !staging.state.budget().has_oversized_store() {
        return Ok(());
    }
    let mut cuts = Vec::from_iter(staging.state.retention().checkpoints().iter().map(|(_, cut)| cut.clone()));
    let aged_cuts = cuts[..staging.state.count_aged_checkpoints(wall_s)].to_vec();
    cuts.pop();
    // The store's size is known again at the next call, so an oversized store gives up one part per call.
    for cut in &cuts {
        if trim_to_neighborhood(staging, cut)? && !staging.state.budget().lacks_room_for_history() {
            return Ok(());
        }
    }
    for cut in aged_cuts {
        expire_history(staging, cut)?;
        if !staging.state.budget().lacks_room_for_history() {
            return Ok(());
        }
    }
    let state = &staging.state;
    match cuts.iter().find(|cut| !cut.is_subset(state.retention().relay_floor())) {
        Some(cut) if state.budget().lacks_room_for_history() && state.budget().count_relay_bytes() > 0 => {
            trim_to_active_boards(staging, cut)
        }
        _ => Ok(()),
    }
}

/// Keeps of the other devices' whole entries in `cut` only the slices on the replica set and the neighborhood, if that
/// frees any relay bytes. Returns whether it does. It reads only those entries, however long the log is.
pub fn trim_to_neighborhood(staging: &mut Staging<impl Store>, cut: &Cut) -> Result<bool, StoreError> {
    let state = &staging.state;
    let trimmed = state.budget().select_foreign_dots(cut).intersection(state.whole());
    let boards =
        state.relay().neighborhood().collect_all_boards().union(state.active()).union(state.joining());
    let (filter, mut kept, mut freed_bytes) = (BoardFilter::new(&boards), Vec::new(), 0);
    staging.store.scan_dots(&trimmed, &mut |entry| {
        let rest = filter.is_touched_by(entry).then(|| entry.trim(|board| filter.contains(board)));
        let kept_bytes = rest.as_ref().map_or(0, |rest| state.budget().count_foreign_bytes(rest.as_ref()));
        freed_bytes += state.budget().count_foreign_bytes(entry).saturating_sub(kept_bytes);
        kept.extend(rest);
    })?;
    if freed_bytes == 0 {
        return Ok(false);
    }
    remove_entries(staging, &trimmed)?;
    staging.store.put_entries(&kept)?;
    staging.record(LogEvent::Covered(Scope::Only(boards), trimmed))?;
    staging.record(RetentionEvent::TrimmedToNeighborhood(cut.clone()))?;
    staging.state.adjust_foreign_bytes(0, freed_bytes);
    // The journal can refer to the removed entries.
    staging.write_save_point()?;
    Ok(true)
}

pub fn expire_history(staging: &mut Staging<impl Store>, cut: Cut) -> Result<(), StoreError> {
    staging.record(RetentionEvent::Expired(cut))?;
    let state = &staging.state;
    if state.role().is_archive() {
        return staging.write_save_point();
    }
    let removed = state.budget().select_foreign_dots(state.retention().expired());
    staging.state.advance_base_snapshots(&removed, &staging.store)?;
    remove_entries(staging, &removed)?;
    finish_removal(staging)
}

/// Keeps of the other devices' entries in `cut` only the slices on the active boards.
pub fn trim_to_active_boards(staging: &mut Staging<impl Store>, cut: &Cut) -> Result<(), StoreError> {
    let state = &staging.state;
    let removed = state.budget().select_foreign_dots(cut);
    // A gateway's boards count against the budget, and so does their history.
    let covered = if state.role().is_gateway() {
        DotSet::new()
    } else {
        removed.intersection(&state.find_covered(state.active()))
    };
    let (filter, mut kept) = (state.replica_set().active_filter(), Vec::new());
    staging.store.scan_dots(&covered, &mut |entry| {
        kept.extend(filter.is_touched_by(entry).then(|| entry.trim(|board| filter.contains(board))));
    })?;
    remove_entries(staging, &removed)?;
    staging.store.put_entries(&kept)?;
    staging.record(LogEvent::Covered(Scope::Only(staging.state.active().clone()), covered))?;
    staging.record(RetentionEvent::TrimmedToActiveBoards(cut.clone()))?;
    finish_removal(staging)
}
