//! The state from which an archive derives the dictionary of a session's first response.
//!
//! A repair rewrites all fields of an item, so the state after it no longer proves which of them the receiver has.
//! The state from before the peer's upload, with that upload applied, has none of the repairs that it caused.

use super::plan::Plan;
use crate::items::BoardMap;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{DotSet, Entry};

/// A longer upload is not applied a second time.
const MAX_REPLAYED_COUNT: u64 = 16_384;

/// The sender's side of a dictionary.
pub struct DictionarySource {
    /// A cut that contains the base of the response.
    pub cut: DotSet,
    /// The boards of the scope at `cut`.
    pub boards: BoardMap,
    /// The entries on the scope above the base that are not sent. Those outside `cut` are ignored.
    pub unsent: Vec<Entry>,
}

/// An archive's visible cut and its boards at the start of a session.
pub struct InitialState {
    cut: DotSet,
    boards: BoardMap,
    write_off_digest: u32,
}

impl InitialState {
    pub fn new(state: &State) -> Self {
        Self {
            cut: state.visible.clone(),
            boards: state.boards.clone(),
            write_off_digest: state.compute_write_off_digest(),
        }
    }

    /// Lowers the cut of the dictionary of `plan`, which was made from `state`, to this one joined with the base.
    pub fn rewind_dictionary(
        &self,
        plan: &mut Plan,
        state: &State,
        store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        let Some(dictionary) = &mut plan.dictionary else { return Ok(()) };
        let (uploaded, cut) = (plan.base.difference(&self.cut), self.cut.union(&plan.base));
        if cut == dictionary.cut
            || self.write_off_digest != state.compute_write_off_digest()
            || !cut.is_subset(&dictionary.cut)
            || !uploaded.is_subset(&state.whole)
            || uploaded.count_dots() > MAX_REPLAYED_COUNT
        {
            return Ok(());
        }
        let mut entries = Vec::new();
        store.scan_dots(&uploaded, &mut |entry| entries.push(entry.to_entry()))?;
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        let get_board = |board| (board, self.boards.get(&board).cloned().unwrap_or_default());
        let mut boards: BoardMap = dictionary.boards.keys().copied().map(get_board).collect();
        for entry in &entries {
            for (board, slice) in entry.as_ref().slices() {
                boards
                    .get_mut(&board)
                    .into_iter()
                    .for_each(|slots| slots.apply_slice(board, entry.stamp, slice));
            }
        }
        (dictionary.cut, dictionary.boards) = (cut, boards);
        Ok(())
    }
}
