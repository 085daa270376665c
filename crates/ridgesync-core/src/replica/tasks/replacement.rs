//! Replaces the boards that `state::replacements` has marked: from the log where that has their history, and otherwise
//! from a peer's snapshots or the device's own base snapshots.

use super::births::postpone_replacement;
use super::restoration::lost_versions::report_replayed_versions;
use crate::items::Slot;
use crate::replica::staging::Staging;
use crate::state::{BoardSource, Defect, SnapshotEvent, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, DotSet};

/// The fields of an [`VisibilityEvent::Installed`].
type Installation = (Vec<(BoardId, BoardSource)>, DotSet);

/// Replaces in one step the marked boards that can be replaced now. Returns whether the state changed.
pub fn replace_boards(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let state = &staging.state;
    let rebase = plan_rebase(state);
    let is_rebase = rebase.is_some();
    let Some((boards, added)) = rebase.or_else(|| plan_at_visible_cut(state)) else {
        return match state.can_replay_with_gaps() {
            true => staging.record(VisibilityEvent::ReplayedWithGaps).map(|()| true),
            false => Ok(replace_from_base_snapshots(staging)? || subtract_void_additions(staging)?),
        };
    };
    if (!is_rebase && postpone_replacement(staging, &boards)?)
        || report_replayed_versions(staging, &boards, &added)?
    {
        return Ok(true);
    }
    let truncated = find_truncated_snapshots(staging, &boards, &added)?;
    match truncated.is_empty() {
        true => staging.record(VisibilityEvent::Installed { boards, added })?,
        false => {
            staging.record(SnapshotEvent::Dropped { staged: truncated, retained: BoardSet::default() })?
        }
    }
    Ok(true)
}

/// Excludes the void copies, if a base snapshot gives each of their boards that the log and the staged snapshots do not.
fn replace_from_base_snapshots(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let (state, replacements) = (&staging.state, staging.state.replacements());
    let marked = replacements.get_boards(Defect::VoidEntry);
    if marked.is_empty()
        || replacements.shows_written_off()
        || !marked.intersection(replacements.get_boards(Defect::ProvisionalIds)).is_empty()
    {
        return Ok(false);
    }
    let rebuilt = state.find_rebuildable_boards(marked, state.visible());
    let staged = state.snapshot_needs().find_ready_replacements().intersection(marked).difference(&rebuilt);
    let remaining = marked.difference(&rebuilt).difference(&staged);
    let bases = state.find_base_snapshots(&remaining);
    if bases.iter().map(|(_, pieces)| pieces.len()).sum::<usize>() < remaining.len() {
        return Ok(false);
    }
    let sources =
        [(rebuilt, BoardSource::Log), (staged, BoardSource::Staged), (remaining, BoardSource::Retained)];
    let mut boards = Vec::from_iter(
        sources.iter().flat_map(|(boards, source)| boards.iter().map(|board| (board, *source))),
    );
    boards.sort_by_key(|(board, _)| *board);
    for (snapshot_cut, pieces) in bases {
        staging.record(SnapshotEvent::BasesRetained(snapshot_cut, pieces))?;
    }
    staging.record(VisibilityEvent::Installed { boards, added: DotSet::new() }).map(|()| true)
}

/// Excludes the void copies that only add, although no source gives their boards. Returns whether there were any.
fn subtract_void_additions(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let pairs = staging.state.find_void_additions(&staging.store)?;
    if pairs.is_empty() {
        Ok(false)
    } else {
        staging.record(VisibilityEvent::AdditionsSubtracted(pairs)).map(|()| true)
    }
}

/// The defective snapshots among `sources` that would remove an item which their board shows. A slot is never removed
/// and keeps the stamp of its create, unless that create counts as empty or translation changes its key.
fn find_truncated_snapshots(
    staging: &Staging<impl Store>,
    sources: &[(BoardId, BoardSource)],
    added: &DotSet,
) -> Result<BoardSet, StoreError> {
    let state = &staging.state;
    let is_defective = |&&(board, source): &&(BoardId, BoardSource)| {
        source == BoardSource::Staged && state.replacements().get_defect(board, source).is_some()
    };
    let defective: BoardSet = sources.iter().filter(is_defective).map(|(board, _)| *board).collect();
    let checked = defective.difference(&state.replacements().select_withheld_boards(&defective));
    if checked.is_empty() {
        return Ok(checked);
    }
    let mut trial = state.clone();
    trial.apply_event(
        VisibilityEvent::Installed { boards: sources.to_vec(), added: added.clone() }.into(),
        &staging.store,
    )?;
    let is_created = |slot: &Slot| slot.parse().content.created != Default::default();
    let is_truncated = |board: &BoardId| {
        let is_provisional = [BoardSource::Shown, BoardSource::Staged]
            .into_iter()
            .any(|source| state.replacements().get_defect(*board, source) == Some(Defect::ProvisionalIds));
        let has_final_key = |slot: &Slot| !(is_provisional && slot.key().birth.is_from_earlier_release());
        let mut items = state.boards()[board]
            .slots()
            .filter(|slot| slot.is_located() && is_created(slot) && has_final_key(slot));
        items.any(|slot| !trial.boards()[board].get_slot_by_key(slot.key()).is_some_and(is_created))
    };
    let checked = checked.difference(&state.find_boards_with_void_copies(trial.visible()));
    Ok(checked.iter().filter(is_truncated).collect())
}

/// Takes all active boards to the cut of their staged snapshots.
pub fn plan_rebase(state: &State) -> Option<Installation> {
    if !state.snapshot_needs().has_begun_rebase() {
        return None;
    }
    let cut = state.snapshot_needs().find_rebase_cut();
    let (added, replaced) =
        (cut.difference(state.visible()), state.snapshot_needs().find_boards_to_replace(&cut));
    if !replaced.is_subset(state.snapshots().get_complete_boards())
        || (added.is_empty() && !state.replacements().shows_written_off())
        || !added.difference(state.archived()).is_subset(state.whole())
    {
        return None;
    }
    let mut sources = state.snapshot_needs().choose_snapshots(&replaced, &cut);
    if sources.len() < replaced.len() {
        return None;
    }
    let rebuilt = state.snapshot_needs().find_boards_to_rebuild(&cut);
    for board in state.active().difference(&replaced).iter() {
        sources.push((board, if rebuilt.contains(board) { BoardSource::Log } else { BoardSource::Shown }));
    }
    Some((sources, added))
}

/// Replaces each marked board that has a source without a defect, unless another board of its group has none.
fn plan_at_visible_cut(state: &State) -> Option<Installation> {
    let marked =
        state.collect_defective_boards().union(&state.replacements().select_withheld_boards(state.active()));
    // An archive may have the reissue of a written-off entry. A rebase shows that in the step which removes the original.
    if marked.is_empty()
        || (state.replacements().shows_written_off()
            && !state.role().is_archive()
            && !state.archived().is_empty())
    {
        return None;
    }
    let rebuilt = state.find_rebuildable_boards(&marked, state.visible());
    let ready = rebuilt.union(&state.snapshot_needs().find_ready_replacements());
    let incomplete = state.list_replacement_groups().into_iter().filter(|group| !group.is_subset(&ready));
    let boards = ready.difference(&BoardSet::union_all(incomplete));
    let get_source = |board| if rebuilt.contains(board) { BoardSource::Log } else { BoardSource::Staged };
    (!boards.is_empty())
        .then(|| (boards.iter().map(|board| (board, get_source(board))).collect(), DotSet::new()))
}
