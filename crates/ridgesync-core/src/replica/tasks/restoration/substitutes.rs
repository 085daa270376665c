//! On a tablet, replaces a substitute by its reissued original before any view has both. A move gives a substitute a later
//! address than the original has, so the merge alone would keep it until an archive's correction.

use super::LogSearch;
use crate::Time;
use crate::items::{ItemKey, build_substitute_correction, filter_map_changed_slots, has_substitute};
use crate::replica::staging::Staging;
use crate::replica::tasks::repair::ImmediateRepair;
use crate::store::{Store, StoreError};

/// Corrects the tasks whose slots have changed since the last flush.
pub fn correct_substitutes(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
) -> Result<(), StoreError> {
    let (state, flushed) = (&staging.state, staging.flushed());
    let write_offs = state.notices().applied_write_offs();
    if write_offs.is_empty() || state.role().is_archive() || !staging.writes_repairs() {
        return Ok(());
    }
    let slots = filter_map_changed_slots(state.boards(), flushed.boards(), |board, slot| {
        has_substitute(slot).then(|| (slot.id_bytes().to_vec(), slot.key().birth, board))
    });
    if slots.is_empty() {
        return Ok(());
    }
    let reissues = state.notices().compute_reissued_dots().map_dots(write_offs).intersection(state.visible());
    if reissues.is_empty() {
        return Ok(());
    }
    let mut search = LogSearch::new(slots);
    staging.store.scan_dots(&reissues, &mut |entry| search.add_entry(state, entry))?;
    // The flushed boards have the reissues that came as state, unless they show what is written off.
    let is_exact =
        flushed.notices().applied_write_offs() == write_offs && !flushed.replacements().shows_written_off();
    let earlier_boards = if is_exact { flushed.boards().clone() } else { Default::default() };
    let now = Time { wall_s: state.freshness().wall_s().unwrap_or(staging.wall_s), ..Time::default() };
    for (id, birth, board) in &search.slots {
        let key = ItemKey { id, birth: *birth };
        let log = Vec::from_iter(search.list_operations(id).filter(|logged| logged.has_key(key)));
        let earlier = earlier_boards.get(board).and_then(|slots| slots.get_slot_by_key(key));
        if let Some(slice) = build_substitute_correction(staging.state.boards(), (*board, key), &log, earlier)
        {
            repair.append_restoration(staging, &mut [slice], now)?;
        }
    }
    Ok(())
}
