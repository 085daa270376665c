//! Finds the transaction that last changed an item. A tablet's log has gaps, so the answer is checked against the item.

use std::collections::BTreeSet;

use ridgesync_core::items::find_wall_s;
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, Dot, Stamp, View};

use super::index::HistoryIndex;
use super::item::find_postings;
use super::operations::list_edits;
use super::scan::read_page;
use super::types::HistoryCursor;

/// The entries that are read at once. The first usually decides.
const PAGE_LENGTH: usize = 8;

/// The latest transaction of which the item shows an effect, and its wall time, unless the item has a later stamp that
/// no entry in the log wrote.
pub(crate) fn find_last_change(
    view: &View,
    reader: &(dyn StoreReader + Sync),
    index: &HistoryIndex,
    (board, item): (BoardId, &str),
    now_s: u64,
) -> Result<Option<(Dot, u64)>, StoreError> {
    let Some(slot) = view.boards().get(&board).and_then(|state| state.get_slot(item.as_bytes())) else {
        return Ok(None);
    };
    let data = slot.parse();
    let postings = find_postings(view, reader, index, board, data.id, &[])?.into_values().flatten();
    let cursors: BTreeSet<_> =
        postings.map(|posting| HistoryCursor { stamp: posting.stamp, dot: posting.dot }).collect();
    let cursors: Vec<_> = cursors.into_iter().rev().collect();
    let mut unexplained: BTreeSet<Stamp> = data.list_stamps().collect();
    let (mut latest, mut remaining) = (None, &cursors[..]);
    while !remaining.is_empty() {
        let (entries, last_read) = read_page(reader, remaining, PAGE_LENGTH)?;
        remaining =
            last_read.map_or(&[], |last| &remaining[remaining.partition_point(|cursor| *cursor >= last)..]);
        for entry in &entries {
            let edits = list_edits(entry.as_ref(), |board| view.boards().contains_key(&board));
            for (_, operation) in
                edits.filter(|(board, edit)| data.shows_operation(*board, entry.stamp, edit))
            {
                let (stamp, wall_s) = (operation.get_stamp(entry.stamp), find_wall_s(entry.as_ref()));
                unexplained.remove(&stamp);
                // A time in the future does not show that the writes with lower stamps were earlier.
                if latest.is_none() && wall_s <= now_s {
                    unexplained.retain(|other| *other > stamp);
                }
                latest = latest.or(Some((entry.dot, wall_s)));
            }
            if unexplained.is_empty() {
                return Ok(latest);
            }
        }
    }
    Ok(None)
}
