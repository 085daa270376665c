//! What the encoder of a transfer derives from the entries that the receiver lacks.

use crate::codec::shared::dictionary::{Dictionary, DictionaryBuilder};
use crate::items::{BoardMap, BoardState, Coalescer, Difference, find_wall_s};
use crate::types::board_slices::BoardSlices;
use crate::{Dot, Entry, Stamp};

/// The sender's view of the receiver's boards. The default is that of a transfer without a dictionary.
#[derive(Default)]
pub struct TransferDictionary {
    pub(super) dictionary: Dictionary,
    /// The length of the later entries, and a recent stamp among them.
    pub(super) entry_length: usize,
    pub(super) origin: Option<Stamp>,
}

impl TransferDictionary {
    /// `boards` are the sender's copies of the dictionary's boards, and `later_entries` are the entries in them that the
    /// dictionary's cut lacks.
    pub fn new(boards: BoardMap, later_entries: &[Entry]) -> Self {
        Self::from_parts(Dictionary::new(boards, [later_entries, &[]]), later_entries.iter())
    }

    /// The results of [`coalesce_entries`](crate::items::coalesce_entries) and of [`TransferDictionary::new`] in one pass.
    ///
    /// `entries` are in stamp order. The difference stands for those that are not
    /// `is_later`, and the dictionary's cut has those that are `is_shown`.
    pub fn with_difference(
        (boards, dictionary_boards): (&BoardMap, BoardMap),
        entries: &[&Entry],
        is_later: impl Fn(Dot) -> bool,
        is_shown: impl Fn(Dot) -> bool,
    ) -> (Difference, Self) {
        let flags = Vec::from_iter(entries.iter().map(|entry| (is_later(entry.dot), is_shown(entry.dot))));
        let (slices, mut coalescer) = (BoardSlices::new(entries), Coalescer::default());
        let empty_state = BoardState::default();
        let slice_count = if dictionary_boards.is_empty() { 0 } else { slices.count_slices() };
        let mut builder = DictionaryBuilder::new(dictionary_boards, slice_count);
        for (board, slices) in slices.list_boards() {
            let state = boards.get(&board);
            builder.start_board(board, slices.len());
            for slice in slices {
                let (entry, (is_later, is_shown)) = (entries[slice.entry_index], flags[slice.entry_index]);
                coalescer.add_slice(slice, is_later || state.is_none(), |operation| {
                    if !is_shown {
                        builder.add_operation(entry, slice, operation);
                    }
                });
            }
            builder.finish_board();
            coalescer.finish_board(board, state.unwrap_or(&empty_state));
        }
        let later_entries = entries.iter().zip(&flags).filter(|(_, (_, is_shown))| !is_shown);
        (coalescer.difference, Self::from_parts(builder.dictionary, later_entries.map(|(entry, _)| *entry)))
    }

    fn from_parts<'a>(
        dictionary: Dictionary,
        later_entries: impl Iterator<Item = &'a Entry> + Clone,
    ) -> Self {
        let entry_length = later_entries.clone().map(|entry| entry.body.len()).sum();
        // A wrong clock can put a few stamps far ahead.
        let mut times_s = Vec::from_iter(later_entries.map(|entry| find_wall_s(entry.as_ref())));
        let origin_s =
            times_s.len().checked_sub(1).map(|last| *times_s.select_nth_unstable(last - last / 4).1);
        Self { dictionary, entry_length, origin: origin_s.map(Stamp::from_seconds) }
    }
}
