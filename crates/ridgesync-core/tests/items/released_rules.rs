//! The slots of release 0.1, for boards with one task.

use std::cmp::Reverse;

use ridgesync_core::items::{BoardState, Effect, Location, parse_slice};
use ridgesync_core::{BoardId, Stamp};

/// Applies `slice`. A repair removes no location key, and states only a map that equals its own.
pub fn apply_released_slice(state: &mut BoardState, board: BoardId, stamp: Stamp, slice: &[u8]) {
    let (previous_state, Some(operation)) = (state.clone(), parse_slice(slice).next()) else { return };
    let mut before = previous_state.get_slot(operation.item).map(|slot| slot.parse()).unwrap_or_default();
    before.id = operation.item;
    let mut after = before.clone();
    after.apply(board, stamp, &operation);
    if let Effect::Repair { locations, fields, .. } = &operation.effect {
        after.locations = before.locations.iter().chain(locations).copied().collect();
        after.locations.sort_by_key(|key| (key.board, Reverse((key.stamp, key.is_superseded))));
        after.locations.dedup_by_key(|key| key.board);
        let has_keys = |keys: &[Location]| {
            let get_rank = |key: &Location| (key.stamp, key.board);
            after.locations.iter().map(get_rank).eq(keys.iter().map(get_rank))
        };
        let is_shown = after.is_shown(board);
        let is_stated = has_keys(locations) && (is_shown || after.content.fields[..] == fields[..]);
        let has_changed = !has_keys(&before.locations) || (!is_shown && after.content != before.content);
        after.is_due = !is_stated && (has_changed || before.is_due);
    }
    *state = BoardState::default();
    state.push_slot(after.to_slot(board, &mut Vec::new())).unwrap();
}
