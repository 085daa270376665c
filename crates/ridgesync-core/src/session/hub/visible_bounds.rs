//! The [`StampBounds`] of an archive's visible cut.

use crate::DotSet;
use crate::items::stamp_bounds::{BoundedCut, MAX_ROW_COUNT, StampBounds};
use crate::state::State;
use crate::store::StoreReader;

/// Reading more new entries than this takes longer than reading all slots again.
const MAX_ADDED_COUNT: u64 = 1 << 16;

/// Empty until a stamp is first ahead of a clock.
#[derive(Debug, Default)]
pub struct VisibleBounds {
    all: Option<BoundedCut>,
    /// Only of the tasks that have moved. Empty until a statement has no room for `all`.
    moved: Option<BoundedCut>,
}

impl VisibleBounds {
    /// Bounds on the visible cut of `state`. They have rows only if a stamp is ahead of `wall_s`.
    pub fn compute_bounds(&mut self, state: &State, store: &dyn StoreReader, wall_s: u64) -> StampBounds {
        let latest = state.counters().latest_stamp();
        if latest.seconds() <= wall_s {
            return StampBounds::from_floor(latest);
        }
        self.all.take_if(|known| {
            let added = state.visible().difference(&known.cut);
            !is_readable(&added, state) || known.add_entries(store, &added, 0, MAX_ROW_COUNT).is_err()
        });
        let read_slots = || BoundedCut {
            cut: state.visible().to_dots(),
            bounds: StampBounds::from_boards(state.boards()),
        };
        self.all.get_or_insert_with(read_slots).bounds.clone()
    }

    /// Bounds on the tasks that the visible cut of `state` has moved.
    pub fn compute_moved_bounds(&mut self, state: &State, store: &dyn StoreReader) -> StampBounds {
        self.moved.take_if(|known| {
            let added = state.visible().difference(&known.cut);
            known.cut = known.cut.union(&added);
            !is_readable(&added, state)
                || store
                    .scan_dots(&added, &mut |entry| known.bounds.add_moved_tasks(entry, state.boards()))
                    .is_err()
        });
        let read_slots = || BoundedCut {
            cut: state.visible().to_dots(),
            bounds: StampBounds::from_moved_tasks(state.boards()),
        };
        self.moved.get_or_insert_with(read_slots).bounds.clone()
    }
}

fn is_readable(added: &DotSet, state: &State) -> bool {
    added.count_dots() <= MAX_ADDED_COUNT && added.is_subset(state.whole())
}
