//! Holds back each move or repair that may have copied a written-off version, until an archive has searched it.
//!
//! An author whose boards show no written-off entry tags its copies with the digest of its write-offs. Any other copy is *unchecked*.

use crate::entry::Exemption;
use crate::items::parse_slice;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet, WriterId};

/// The tag of a new local entry with `slices`, if it needs one.
pub(super) fn find_checked_tag<'a>(state: &State, mut slices: impl Iterator<Item = &'a [u8]>) -> Option<Dot> {
    get_exemption(state).filter(|_| slices.any(has_copy)).map(Exemption::to_header_dot)
}

/// The unchecked entries outside the visible cut that have a copy on an active board.
pub(super) fn find_unchecked_copies(state: &State, store: &dyn StoreReader) -> Result<DotSet, StoreError> {
    let Some(exemption) = get_exemption(state).filter(|_| !state.keeps_whole_log()) else {
        return Ok(DotSet::new());
    };
    let waiting = state.whole().difference(state.visible()).difference(state.archived());
    let mut dots = Vec::new();
    store.scan_dots(&waiting.difference(&state.select_own_dots(&waiting)), &mut |entry| {
        let mut shown = entry.slices().filter(|(board, _)| state.active().contains(*board));
        if !entry.has_exemption(exemption) && shown.any(|(_, slice)| has_copy(slice)) {
            dots.push(entry.dot);
        }
    })?;
    Ok(DotSet::from_iter(dots))
}

/// `None` without write-offs, and while the boards may show one.
fn get_exemption(state: &State) -> Option<Exemption> {
    let is_rebased =
        !state.notices().applied_write_offs().is_empty() && !state.replacements().shows_written_off();
    is_rebased
        .then(|| Exemption::new(Dot::new(WriterId(state.notices().compute_write_off_digest().into()), 0)))
}

fn has_copy(slice: &[u8]) -> bool {
    parse_slice(slice).any(|operation| operation.effect.content().is_some())
}
