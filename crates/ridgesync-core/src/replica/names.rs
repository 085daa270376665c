//! Extends the labels of boards from peers, from entries, and from the boards themselves.

use std::collections::BTreeMap;

use super::staging::Staging;
use crate::items::BoardUpdate;
use crate::legacy::convert_labels;
use crate::state::{DirectoryEvent, Label, NameOrigin};
use crate::store::{Store, StoreError};
use crate::{BoardId, Change, DotSet, Entry, EntryRef};

/// Merges `labels` into the known ones.
pub fn learn_labels(
    staging: &mut Staging<impl Store>,
    labels: impl IntoIterator<Item = (BoardId, Label)>,
) -> Result<(), StoreError> {
    let (state, mut changed) = (&staging.state, BTreeMap::new());
    for (board, mut label) in labels {
        let is_final = matches!(label.first_name, Some((NameOrigin::CompleteArchive, _)))
            && state.directory().labels().get_incomplete_boards().contains(board)
            && !state.notices().applied_write_offs().is_empty();
        // Tablets ask archives for first names until they get a confirmed one.
        if let Some((origin, _)) = &mut label.first_name {
            *origin = if state.role().is_archive() {
                NameOrigin::Confirmed
            } else {
                NameOrigin::Confirmed.min(*origin)
            };
        }
        let known = changed.get(&board).cloned().unwrap_or_else(|| state.directory().collect_label(board));
        let merged = label.merge(if is_final { state.collect_proven_label(board) } else { known.clone() });
        if merged != known || is_final {
            changed.insert(board, merged);
        }
    }
    if changed.is_empty() {
        return Ok(());
    }
    let named =
        changed.iter().filter(|(_, label)| label.first_name.is_some()).map(|(board, _)| *board).collect();
    record_names(staging, named, DirectoryEvent::BoardsLabeled(changed.into_iter().collect()))
}

/// Records `event`, which has first names of `boards`, and stages a change for the shown ones that have had none.
fn record_names(
    staging: &mut Staging<impl Store>,
    mut boards: Vec<BoardId>,
    event: DirectoryEvent,
) -> Result<(), StoreError> {
    let state = &staging.state;
    boards.retain(|&board| !state.directory().boards().contains(board) && state.get_board(board).is_ok());
    staging.record(event)?;
    if !boards.is_empty() {
        boards.sort_unstable();
        // Clients can read a restricted board only once it has its name.
        let (replaced_boards, boards) = boards.into_iter().partition(|board| board.has_restricted_marker());
        staging.push_change(Change { boards, replaced_boards, ..Change::default() });
    }
    Ok(())
}

/// Adds the unknown boards of `names` to the directory, with those first names.
pub fn learn_names(
    staging: &mut Staging<impl Store>,
    mut names: Vec<(BoardId, String)>,
) -> Result<(), StoreError> {
    names.retain(|(board, _)| !staging.state.directory().boards().contains(*board));
    if names.is_empty() {
        return Ok(());
    }
    record_names(staging, names.iter().map(|(board, _)| *board).collect(), DirectoryEvent::BoardsNamed(names))
}

/// Learns the board updates in `entries`, which need not be visible.
pub fn learn_board_updates(staging: &mut Staging<impl Store>, entries: &[Entry]) -> Result<(), StoreError> {
    learn_labels(staging, entries.iter().flat_map(|entry| list_labels(entry.as_ref())))
}

/// Learns the board updates in the stored entries `dots`.
pub fn learn_stored_updates(staging: &mut Staging<impl Store>, dots: &DotSet) -> Result<(), StoreError> {
    let mut labels = Vec::new();
    staging.store.scan_dots(dots, &mut |entry| labels.extend(list_labels(entry)))?;
    learn_labels(staging, labels)
}

/// Converts the names and labels of an earlier release, and finds the dots of their updates in the log.
pub fn upgrade_labels(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let released = staging.state.take_released_labels();
    convert_labels(released, &staging.state, &staging.store)
        .into_iter()
        .try_for_each(|event| staging.record(event))?;
    let mut dots = staging.state.log().collect_stored_dots();
    while !staging.state.directory().labels().get_incomplete_boards().is_empty() {
        match learn_stored_updates(staging, &dots) {
            // Damage must not prevent the start. Peers have the dots too.
            Err(StoreError::DamagedEntries(range)) => {
                let intact = dots.difference(&DotSet::from_iter([range]));
                if std::mem::replace(&mut dots, intact) == dots {
                    break;
                }
            }
            result => return result,
        }
    }
    Ok(())
}

fn list_labels(entry: EntryRef<'_>) -> impl Iterator<Item = (BoardId, Label)> {
    entry.slices().filter_map(move |(board, slice)| {
        let (stamp, update) = BoardUpdate::from_slice(slice, entry.stamp)?;
        Some((board, Label::from_update(stamp, update, Some(entry.dot))))
    })
}
