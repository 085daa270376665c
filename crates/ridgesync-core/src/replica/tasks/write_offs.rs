//! What a write-off does to the log. `state::notices::write_offs` explains the rule.

use std::collections::BTreeSet;

use crate::DotSet;
use crate::replica::log::{append_entry, finish_removal, remove_entries, store_entries};
use crate::replica::staging::Staging;
use crate::state::{
    CustodyEvent, Defect, MAX_REISSUE_HEAD_COUNT, NoticeEvent, ReplacementEvent, VisibilityEvent,
    create_placeholder,
};
use crate::store::{Store, StoreError};

/// Acts on the write-offs that have not been applied, which includes those of an archive of release 0.3.
/// Returns whether anything changed.
pub fn apply_write_offs(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let state = &staging.state;
    let mut dots = state.notices().collect_write_offs().difference(state.notices().applied_write_offs());
    if dots.is_empty() {
        return complete_write_offs(staging);
    }
    let reissued_dots = state.notices().compute_reissued_dots();
    let (mut entries, mut reissued, mut empty) = (Vec::new(), Vec::new(), Vec::new());
    staging.store.scan_dots(&dots.intersection(state.whole()), &mut |entry| match reissued_dots
        .reissue_entry(entry)
    {
        Some(reissue) => {
            entries.push(reissue);
            reissued.push(entry.dot);
        }
        None => empty.push(entry.dot),
    })?;
    let reissued = DotSet::from_iter(reissued);
    if state.role().is_archive() {
        // An archive has applied exactly its log, whereas a tablet can have had the content from a snapshot.
        let empty = DotSet::from_iter(empty);
        dots = dots.difference(&empty);
        staging.record(NoticeEvent::EmptyEntriesWrittenOff(empty))?;
    }
    let state = &staging.state;
    let known = state.whole().union(state.archived());
    let own = state.select_own_dots(&reissued_dots.map_dots(&reissued)).difference(&known);
    let pinned = reissued_dots.map_dots(&reissued.intersection(state.custody().pinned_dots()));
    staging.record(CustodyEvent::Reissued(own))?;
    staging.record(CustodyEvent::Pinned(pinned))?;
    entries.extend(dots.iter().map(create_placeholder));
    remove_entries(staging, &dots)?;
    store_entries(staging, entries)?;
    let previous = staging.state.visible().clone();
    staging.record(NoticeEvent::WriteOffsApplied { dots, reissued })?;
    let reissues = staging.state.visible().difference(&previous);
    if !reissues.is_empty() && staging.state.keeps_whole_log() {
        mark_copying_boards(staging)?;
    }
    if reissues.count_ranges() > MAX_REISSUE_HEAD_COUNT
        && staging.writes_repairs()
        && !staging.state.active().is_empty()
    {
        let stamp = staging.state.issue_successor();
        let head = append_entry(staging, stamp, None, &[])?;
        staging.record(VisibilityEvent::HeadsReplaced(head))?;
    } else if !reissues.is_empty() {
        staging.record(VisibilityEvent::HeadsAdded(reissues))?;
    }
    finish_removal(staging).map(|()| true)
}

/// Marks the boards on which a move or a repair has copied a version from a written-off entry. This device shows that entry under
/// its reissue. But the devices that apply such a copy from now on remove the version, and need a repair that carries it.
fn mark_copying_boards(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let (no_copies, mut boards) = (DotSet::new(), BTreeSet::new());
    let exclusion = staging.state.create_exclusion(&no_copies);
    staging.store.scan_dots(&staging.state.visible().intersection(staging.state.whole()), &mut |entry| {
        let changed =
            entry.slices().filter(|&(board, slice)| exclusion.filter_slice(entry, board, slice) != slice);
        boards.extend(changed.map(|(board, _)| board));
    })?;
    staging.record(ReplacementEvent::DefectFound(Defect::Unverified, boards.into_iter().collect()))
}

/// Reacts to reissues of unverified write-offs, and stores evicted placeholders again.
fn complete_write_offs(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let state = &staging.state;
    let evicted = state.notices().applied_write_offs().difference(state.whole());
    let reissued = state.find_reissued_unverified();
    if !reissued.is_empty() {
        staging.record(NoticeEvent::UnverifiedReissued(reissued))?;
        staging.invalidations.mark_frontier();
        staging.write_save_point()?;
    } else if !evicted.is_empty() {
        store_entries(staging, evicted.iter().map(create_placeholder).collect())?;
    } else {
        return Ok(false);
    }
    Ok(true)
}
