//! Finds the boards and snapshots of a released store that have [`Defect::Unverified`].

use super::store5;
use crate::state::{Defect, Event, ReplacementEvent, Replacements, State};
use crate::{Cut, DotSet};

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

/// Updates `is_unverified` of the staged transfer for the next `event`, and returns the event that marks the boards which such a transfer changes.
pub(super) fn track_transfer(
    event: &store5::Event,
    is_unverified: &mut bool,
    state: &State,
) -> Option<Event> {
    match event {
        store5::Event::TransferStarted(_) => *is_unverified = false,
        store5::Event::TransferUnverified | store5::Event::StoreUpgraded => *is_unverified = true,
        store5::Event::TransferApplied if *is_unverified => {
            let changed = state.transfers().staged().into_iter().flat_map(|transfer| &transfer.difference);
            return Some(
                ReplacementEvent::DefectFound(Defect::Unverified, changed.map(|(board, _)| *board).collect())
                    .into(),
            );
        }
        _ => {}
    }
    None
}
