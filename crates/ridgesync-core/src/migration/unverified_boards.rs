//! Finds the boards and snapshots of a released store that have [`Defect::Unverified`].

use super::store5;
use crate::state::{Defect, Replacements, State};
use crate::{BoardSet, Cut, DotSet};

/// Stops trusting all that release 0.4.0 has derived from snapshots and summaries. An archive takes no snapshots.
pub(crate) fn mark_all_unverified(state: &mut State) {
    // Only the stores of earlier releases need a first save point. Those had neither fault, but their snapshots could
    // have the effects of written-off entries.
    if state.is_archive || (state.volatile.needs_first_save_point && state.unverified_write_offs.is_empty()) {
        return;
    }
    state.known_cuts.iter_mut().for_each(|known| known.summary = None);
    // A head that the dependencies have lost was unarchived, and can still be among those of its board.
    let heads = state.board_heads.values().flat_map(DotSet::last_dots);
    let unarchived = DotSet::from_prefixes(heads.filter(|dot| !state.archived.contains(*dot)));
    state.dependencies = state.dependencies.union(&unarchived.intersection(&state.visible));
    let (snapshots, replacements) = (&state.snapshots, &mut state.replacements);
    replacements.mark_boards(Defect::Unverified, &state.active);
    snapshots.staged.keys().for_each(|&board| replacements.mark_staged(board, Defect::Unverified));
    snapshots.retained.keys().for_each(|&board| replacements.mark_retained(board, Some(Defect::Unverified)));
    // A complete snapshot can be the only copy of its board. An incomplete one can resume at a wrong id.
    let incomplete = snapshots.get_staged_boards().difference(snapshots.get_complete_boards());
    state.drop_snapshots(&incomplete, &BoardSet::default());
}

pub(super) fn convert_marks(
    written_off: DotSet,
    min_cut: Cut,
    unverified: store5::Unverified,
) -> Replacements {
    let mut replacements = Replacements::new(written_off, min_cut);
    replacements.mark_boards(Defect::Unverified, &unverified.active);
    unverified.staged.into_iter().for_each(|board| replacements.mark_staged(board, Defect::Unverified));
    unverified
        .retained
        .into_iter()
        .for_each(|board| replacements.mark_retained(board, Some(Defect::Unverified)));
    replacements
}

/// Updates `is_unverified` of the staged transfer for the next `event`, and marks the boards that such a transfer changes.
pub(super) fn track_transfer(event: &store5::Event, is_unverified: &mut bool, state: &mut State) {
    match event {
        store5::Event::TransferStarted(_) => *is_unverified = false,
        store5::Event::TransferUnverified | store5::Event::StoreUpgraded => *is_unverified = true,
        store5::Event::TransferApplied if *is_unverified => {
            let changed = state.transfer.iter().flat_map(|transfer| &transfer.difference);
            state.mark_defective(Defect::Unverified, &changed.map(|(board, _)| *board).collect());
        }
        _ => {}
    }
}
