//! Finds the transactions of superseded moves.

use std::collections::HashSet;

use ridgesync_core::items::{Operation, SliceOperation};
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, DotSet, EntryRef, Stamp, View};

use super::index::HistoryIndex;
use super::operations::{describe_entry, list_edits};
use super::posting::hash_id;
use super::scan::collect_in_parallel;
use super::segment::PageCache;
use super::types::HistoryChange;

/// The move of `item` to the board `to` at `stamp`.
#[derive(Clone)]
pub(crate) struct RecordedMove {
    pub item: String,
    pub to: BoardId,
    pub stamp: Stamp,
}

/// Returns the transaction of each of `moves`, if the log has it. A tablet scans its log once for all of them.
pub(crate) fn find_moves(
    view: &View,
    reader: &(dyn StoreReader + Sync),
    index: &HistoryIndex,
    moves: &[RecordedMove],
) -> Result<Vec<Option<HistoryChange>>, StoreError> {
    let (contents, mut postings) = (index.get_contents(), Vec::new());
    for segment in &contents.segments {
        let mut cache = PageCache::new();
        for recorded in moves {
            // An item's history repairs a segment that cannot be read. Here it only leaves a move unexplained.
            segment
                .find_postings(hash_id(recorded.item.as_bytes()), recorded.to, &mut cache, &mut postings)
                .ok();
        }
    }
    let stamps: HashSet<Stamp> = moves.iter().map(|recorded| recorded.stamp).collect();
    let indexed: DotSet = postings
        .iter()
        .filter(|posting| stamps.contains(&posting.stamp))
        .map(|posting| posting.dot)
        .collect();
    let candidates = view.visible_cut().difference(&contents.dots).union(&indexed);
    let list_stamps = |entry: EntryRef<'_>| {
        let edits = list_edits(entry, |board| view.boards().contains_key(&board));
        edits.map(|(_, operation)| operation.get_stamp(entry.stamp)).collect::<Vec<_>>().into_iter()
    };
    let entries = collect_in_parallel(reader, &candidates, |entry, output| {
        output.extend(list_stamps(entry).any(|stamp| stamps.contains(&stamp)).then(|| entry.to_entry()))
    })?;
    let find_move = |recorded: &RecordedMove| {
        let is_selected = |_, operation: &SliceOperation<'_>| operation.item == recorded.item.as_bytes();
        let is_move =
            |operation: &Operation| matches!(operation, Operation::Move { to, .. } if *to == recorded.to);
        (entries.iter().filter(|entry| list_stamps(entry.as_ref()).any(|stamp| stamp == recorded.stamp)))
            .map(|entry| describe_entry(view, entry.as_ref(), is_selected).0)
            .find(|change| change.ops.iter().any(is_move))
    };
    Ok(moves.iter().map(find_move).collect())
}
