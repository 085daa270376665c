//! The [`StampBounds`] of an archive's visible cut.

use crate::DotSet;
use crate::items::stamp_bounds::{BoundedCut, MAX_ROW_COUNT, StampBounds};
use crate::state::State;
use crate::store::StoreReader;

/// Reading more new entries than this takes longer than reading all slots again.
const MAX_ADDED_COUNT: u64 = 1 << 16;

/// The rows that are kept while they include each bound that is ahead of the archive's clock. Each statement reads all.
const BASE_ROW_COUNT: usize = 4_096;

/// Empty until a stamp is first ahead of a clock.
#[derive(Debug, Default)]
pub struct VisibleBounds {
    known: Option<BoundedCut>,
    /// Whether `known` keeps [`MAX_ROW_COUNT`] rows in place of [`BASE_ROW_COUNT`].
    is_extended: bool,
}

impl VisibleBounds {
    /// Bounds on the visible cut of `state`. They have rows only if a stamp is ahead of `earlier_s`, which is at most the
    /// archive's own `wall_s`.
    pub fn compute_bounds(
        &mut self,
        state: &State,
        store: &dyn StoreReader,
        (earlier_s, wall_s): (u64, u64),
    ) -> StampBounds {
        let latest = state.counters().latest_stamp();
        if latest.seconds() <= earlier_s {
            return StampBounds::from_floor(latest);
        }
        let bounds = self.update_bounds(state, store);
        if self.is_extended {
            self.is_extended =
                bounds.count_rows_after(wall_s) > BASE_ROW_COUNT / 2 || bounds.floor().seconds() > wall_s;
        } else if bounds.floor().seconds() > wall_s {
            *self = Self { known: None, is_extended: true };
            return self.update_bounds(state, store);
        }
        bounds
    }

    fn update_bounds(&mut self, state: &State, store: &dyn StoreReader) -> StampBounds {
        let row_count = if self.is_extended { MAX_ROW_COUNT } else { BASE_ROW_COUNT };
        self.known.take_if(|known| {
            let added = state.visible().difference(&known.cut);
            !is_readable(&added, state) || known.add_entries(store, &added, 0, row_count).is_err()
        });
        let read_slots = || BoundedCut {
            cut: state.visible().to_dots(),
            bounds: StampBounds::from_boards(state.boards(), row_count),
        };
        self.known.get_or_insert_with(read_slots).bounds.clone()
    }
}

fn is_readable(added: &DotSet, state: &State) -> bool {
    added.count_dots() <= MAX_ADDED_COUNT && added.is_subset(state.whole())
}
