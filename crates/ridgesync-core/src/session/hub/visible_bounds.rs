//! The [`StampBounds`] of an archive's visible cut.

use crate::items::stamp_bounds::{BoundedCut, MAX_ROW_COUNT, StampBounds};
use crate::state::State;
use crate::store::StoreReader;

/// Reading more new entries than this takes longer than reading all slots again.
const MAX_ADDED_COUNT: u64 = 1 << 16;

/// Empty until a stamp is first ahead of a clock.
#[derive(Debug, Default)]
pub struct VisibleBounds(Option<BoundedCut>);

impl VisibleBounds {
    /// Bounds on the visible cut of `state`. They have rows only if a stamp is ahead of `wall_s`.
    pub fn compute_bounds(&mut self, state: &State, store: &dyn StoreReader, wall_s: u64) -> StampBounds {
        let latest = state.counters().latest_stamp();
        if latest.seconds() <= wall_s {
            return StampBounds::from_floor(latest);
        }
        self.0.take_if(|known| {
            let added = state.visible().difference(&known.cut);
            let is_readable = added.count_dots() <= MAX_ADDED_COUNT && added.is_subset(state.whole());
            !is_readable || known.add_entries(store, &added, 0, MAX_ROW_COUNT).is_err()
        });
        let read_slots = || BoundedCut {
            cut: state.visible().to_dots(),
            bounds: StampBounds::from_boards(state.boards()),
        };
        self.0.get_or_insert_with(read_slots).bounds.clone()
    }
}
