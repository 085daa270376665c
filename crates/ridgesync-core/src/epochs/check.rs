//! Compares the latest epoch with the log and the boards of its archive, for randomized tests. It reads everything.

use super::SealedEpochs;
use super::sealing::find_void_dots;
use crate::duplicates::Exclusion;
use crate::items::{BoardMap, BoardState};
use crate::store::StoreReader;
use crate::{BoardId, Dot, DotSet, Stamp, View};

impl SealedEpochs {
    /// Describes the first difference between the latest epoch and a plain application of its cut. `view` must be one from which
    /// the sealer has made a step. A log that cannot be read, or has lost entries, proves nothing.
    pub fn check_against_log(&self, view: &View, store: &dyn StoreReader) -> Result<(), String> {
        let (state, epoch) = (&*view.0, self.get_latest());
        let (cut, exclusions, mut entries) = (self.compute_cut(epoch), epoch.exclusions(), Vec::new());
        let check = |is_valid: bool, violation: &str| {
            if is_valid { Ok(()) } else { Err(format!("epoch {} {violation}", epoch.number())) }
        };
        check(cut.is_subset(state.visible()), "has an entry that is not visible")?;
        check(self.has_write_offs_of(state), "has other write-offs than its archive")?;
        if !cut.is_subset(state.whole())
            || store.scan_dots(&cut, &mut |entry| entries.push(entry.to_entry())).is_err()
        {
            return Ok(());
        }
        entries.sort_by_key(|entry| (entry.stamp, entry.dot));
        let dependencies =
            DotSet::from_prefixes(entries.iter().flat_map(|entry| entry.as_ref().dependencies()));
        check(dependencies.is_subset(&cut), "has a cut that is not closed")?;
        let heads = DotSet::from_prefixes(cut.last_dots().filter(|dot: &Dot| !dependencies.contains(*dot)));
        check(heads == self.compute_heads(epoch), "has other heads than its cut")?;
        let max_stamp = entries.last().map_or(Stamp::default(), |entry| entry.stamp);
        check(max_stamp == epoch.max_stamp(), "has another greatest stamp than its cut")?;

        let no_dots = DotSet::new();
        let exclusion =
            Exclusion::new(state.get_copy_index(), &exclusions.void_dots, [&exclusions.write_offs, &no_dots]);
        let mut applied = BoardMap::new();
        for entry in &entries {
            for (board, slice) in entry.as_ref().slices() {
                let slice = exclusion.filter_slice(entry.as_ref(), board, slice);
                applied.entry(board).or_default().apply_slice(board, entry.stamp, &slice);
            }
        }
        let has_final_exclusions = find_void_dots(state, &cut) == exclusions.void_dots;
        let is_shown = cut == *state.visible()
            && state.has_exact_boards(state.active())
            && *state.replacements().excluded_dots() == exclusions.void_dots;
        let references =
            [(has_final_exclusions, &applied, "its entries"), (is_shown, state.boards(), "its archive")];
        for (_, boards, source) in references.into_iter().filter(|(is_comparable, ..)| *is_comparable) {
            let differing = find_differing_board(self.get_boards(), boards);
            check(differing.is_none(), &format!("has other items on board {differing:?} than {source}"))?;
        }
        Ok(())
    }
}

fn find_differing_board(left: &BoardMap, right: &BoardMap) -> Option<BoardId> {
    let describe_board = |boards: &BoardMap, board| {
        let slots = boards.get(&board).cloned().unwrap_or_else(BoardState::default);
        let pending_ids = Vec::from_iter(slots.pending_tasks().map(|(id, _)| id.to_owned()));
        (slots.content_hash(), pending_ids, slots.list_conflicts(board))
    };
    left.keys()
        .chain(right.keys())
        .copied()
        .find(|&board| describe_board(left, board) != describe_board(right, board))
}
