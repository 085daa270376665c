//! Excludes a void copy that only adds, on a tablet that cannot rebuild its boards.
//!
//! All copies of a request have the same amounts, so any one in the log tells what to subtract. The time of a counter's last
//! change cannot be restored, so the boards are unverified afterwards.

use crate::items::{BoardState, SliceOperation, parse_slice, strip_suffix};
use crate::state::{Defect, State};
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Change, Dot, DotSet, EntryRef, Stamp};

impl State {
    /// Each shown void copy that can be subtracted, with the copy in the log that has its amounts.
    pub fn find_void_additions(&self, store: &dyn StoreReader) -> Result<Vec<(Dot, Dot)>, StoreError> {
        let mut pairs = Vec::new();
        if self.replacements.get_boards(Defect::VoidEntry).is_empty()
            || self.role.is_archive()
            || self.replacements.shows_written_off()
            || self.has_provisional_boards()
        {
            return Ok(pairs);
        }
        let (index, excluded) = (self.get_copy_index(), self.replacements.excluded_dots());
        for dot in
            self.get_void_dots().difference(excluded).iter().filter(|dot| index.has_only_additions(*dot))
        {
            let (boards, lower) =
                (self.select_copy_boards(dot), DotSet::from_iter(index.list_lower_copies(dot)));
            // The boards must go on showing one copy.
            if lower.intersection(self.visible()).is_subset(excluded) {
                continue;
            }
            let mut source = None;
            store.scan_dots(&lower.union(&DotSet::from_iter([dot])), &mut |entry| {
                source = source.or(self.has_unambiguous_additions(entry, &boards).then_some(entry.dot))
            })?;
            pairs.extend(source.map(|source| (dot, source)));
        }
        Ok(pairs)
    }

    /// Applies the result of [`State::find_void_additions`].
    pub(super) fn subtract_void_additions(
        &mut self,
        pairs: &[(Dot, Dot)],
        store: &dyn StoreReader,
    ) -> Result<Change, StoreError> {
        let mut changed = BoardSet::default();
        for &(dot, source) in pairs {
            let boards = self.select_copy_boards(dot);
            store.scan_entries(&[source.into()], &mut |entry| {
                for (board, slice) in entry.slices().filter(|(board, _)| boards.contains(*board)) {
                    self.visibility.boards.entry(board).or_default().subtract_additions(board, slice);
                }
            })?;
            changed = changed.union(&boards);
        }
        self.add_excluded(&pairs.iter().map(|(dot, _)| *dot).collect());
        self.update_void_copies();
        self.mark_defective(Defect::Unverified, &changed);
        Ok(self.activate_boards(&changed))
    }

    /// The active boards on which the copy `dot` has slices.
    fn select_copy_boards(&self, dot: Dot) -> BoardSet {
        BoardSet::from_iter(self.get_copy_index().list_boards(&DotSet::from_iter([dot])))
            .intersection(self.active())
    }

    /// Whether `entry` has additions on exactly `boards` of the active ones, which every copy has made to the same slots.
    fn has_unambiguous_additions(&self, entry: EntryRef<'_>, boards: &BoardSet) -> bool {
        let slices = Vec::from_iter(entry.slices().filter(|(board, _)| self.active().contains(*board)));
        let is_unambiguous = |&(board, slice): &(BoardId, &[u8])| {
            parse_slice(slice).all(|operation| {
                !self.get_copy_index().has_redirection(operation.item)
                    && is_addition_to_only_slot(&self.boards()[&board], &operation)
            })
        };
        slices.iter().map(|(board, _)| *board).eq(boards.iter()) && slices.iter().all(is_unambiguous)
    }
}

/// Whether `operation` only adds, and its id has never named another item of `slots`.
fn is_addition_to_only_slot(slots: &BoardState, operation: &SliceOperation<'_>) -> bool {
    operation.effect.is_addition()
        && strip_suffix(operation.item).is_none()
        && slots.slots_with_id(operation.item).count() == 1
        && slots.get_slot_by_key(operation.key()).is_some_and(|slot| slot.parse().incarnation == Stamp::ZERO)
}
