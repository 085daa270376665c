//! Finds the versions that moves and repairs have copied from written-off entries (journal/decisions/write-offs.md).
//!
//! A device whose log has its whole visible cut searches before each flush. So a flushed state has no such version, and the
//! next search only examines what has changed since. An archive with gaps in its log does so for the tasks that no gap concerns.
//! Another tablet can only examine its own entries, when it rebases.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::duplicates::LostVersions;
use crate::items::{BoardMap, ItemKey, VersionSearch};
use crate::replica::duplicates::record_notices;
use crate::replica::staging::Staging;
use crate::replica::tasks::repair::ImmediateRepair;
use crate::replica::tasks::replacement::replace_boards;
use crate::state::{BoardSource, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{BoardId, DotSet, Notice};

/// The versions that a search examines.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchScope {
    /// Those that no flushed state has had.
    Staged,
    All,
}

/// Reports the lost versions, and replaces the boards that have them. Returns whether there were any.
pub fn exclude_lost_versions(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
) -> Result<bool, StoreError> {
    exclude_versions(staging, repair, SearchScope::Staged)
}

/// Like [`exclude_lost_versions`], for boards that a release before 0.6 has flushed without a search.
pub fn exclude_released_lost_versions(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
) -> Result<bool, StoreError> {
    exclude_versions(staging, repair, SearchScope::All)
}

fn exclude_versions(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    scope: SearchScope,
) -> Result<bool, StoreError> {
    let mut has_excluded = false;
    // The version that a lost one has overwritten can be lost too.
    while let Some(notice) = find_lost_versions(staging, scope)?
        && record_notices(staging, [notice].into())?
    {
        replace_boards(staging)?;
        staging.invalidations.mark_inconsistencies();
        repair.run_step(staging)?;
        has_excluded = true;
    }
    Ok(has_excluded)
}

/// The notice about the lost versions in `scope`.
fn find_lost_versions(
    staging: &Staging<impl Store>,
    scope: SearchScope,
) -> Result<Option<Notice>, StoreError> {
    let (state, flushed) = (&staging.state, staging.flushed());
    if state.notices().applied_write_offs().is_empty()
        || !staging.writes_repairs()
        || !can_find_originals(state)
    {
        return Ok(None);
    }
    let new_write_offs =
        state.notices().applied_write_offs().difference(flushed.notices().applied_write_offs());
    let gaps = state.find_log_gaps();
    // An entry that fills a gap can complete any task.
    let was_searchable = can_find_originals(flushed) && flushed.find_log_gaps().is_subset(&gaps);
    let is_searched = scope == SearchScope::Staged
        && (flushed.notices().applied_write_offs().is_empty() || was_searchable)
        && new_write_offs.intersection(flushed.visible()).is_empty();
    let (no_boards, no_dots) = (BoardMap::default(), DotSet::new());
    let (earlier, earlier_cut) =
        if is_searched { (flushed.boards(), &**flushed.visible()) } else { (&no_boards, &no_dots) };
    let mut search = VersionSearch::new(state.boards(), earlier);
    // Nearly every version is from a new entry.
    for dots in [&state.visible().difference(earlier_cut), earlier_cut] {
        if !search.is_finished() {
            staging
                .store
                .scan_dots(&dots.difference(&gaps), &mut |entry| search.remove_versions(entry, false))?;
        }
    }
    if gaps.is_empty() || search.is_finished() {
        return Ok(build_report(state, &search));
    }
    let mut versions = BTreeSet::new();
    search.visit_remaining(|board, key, stamp| {
        _ = versions.insert(((key.id.to_vec(), key.birth), stamp, board))
    });
    let tasks = versions.iter().map(|(task, ..)| task.clone()).collect();
    let logged = state.select_logged_tasks(tasks, &staging.store)?;
    versions.retain(|(task, ..)| logged.contains(task));
    // A report without ids would also name the tasks that a gap concerns. The next search finds the other versions.
    let report = LostVersions::new(state.notices().applied_write_offs(), |visit| {
        for ((id, birth), stamp, board) in versions.iter().take(LostVersions::MAX_NAMED_COUNT) {
            visit(*board, ItemKey { id, birth: *birth }, *stamp);
        }
    });
    Ok((!versions.is_empty()).then(|| Notice::LostVersions(Arc::new(report))))
}

/// Reports the lost versions that this tablet's own unarchived entries would bring back in a rebase on `sources`, which adds
/// `added` to the visible cut. Returns whether there were any.
pub fn report_replayed_versions(
    staging: &mut Staging<impl Store>,
    sources: &[(BoardId, BoardSource)],
    added: &DotSet,
) -> Result<bool, StoreError> {
    let state = &staging.state;
    let own_dots = state.select_own_dots(state.visible()).difference(state.archived());
    if !state.replacements().shows_written_off() || state.keeps_whole_log() || own_dots.is_empty() {
        return Ok(false);
    }
    let (mut trial, mut snapshots) = (state.clone(), BoardMap::default());
    trial.apply_event(
        VisibilityEvent::Installed { boards: sources.to_vec(), added: added.clone() }.into(),
        &staging.store,
    )?;
    for (board, _) in sources.iter().filter(|(_, source)| *source == BoardSource::Staged) {
        for piece in &state.snapshots().staged()[board] {
            let slots = piece.slots.select_range(&piece.start, piece.end.as_deref());
            snapshots.entry(*board).or_default().append(&slots);
        }
    }
    let mut search = VersionSearch::new(trial.boards(), &snapshots);
    // Any other entry can have copied its versions from a board that this tablet lacks.
    staging.store.scan_dots(trial.visible(), &mut |entry| {
        let has_sources = entry.slices().all(|(board, _)| state.active().contains(board));
        search.remove_versions(entry, !(own_dots.contains(entry.dot) && has_sources));
    })?;
    let notices = build_report(&staging.state, &search).into_iter().collect();
    record_notices(staging, notices)
}

fn build_report(state: &State, search: &VersionSearch<'_>) -> Option<Notice> {
    let write_offs = state.notices().applied_write_offs();
    (!search.is_finished()).then(|| {
        Notice::LostVersions(Arc::new(LostVersions::new(write_offs, |visit| search.visit_remaining(visit))))
    })
}

/// Whether the log has the original of each version in the boards, unless that has been copied through a write-off or is in
/// one of [`State::find_log_gaps`].
fn can_find_originals(state: &State) -> bool {
    state.keeps_whole_log()
        && !state.replacements().shows_written_off()
        && (state.role().is_archive() || state.visible().is_subset(state.whole()))
}
