//! The history of an item: one page of its changes.

use std::collections::HashMap;

use ridgesync_core::items::Birth;
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, Entry, View};

use super::causality::CausalSearch;
use super::index::HistoryIndex;
use super::lineage::Lineages;
use super::losses::{Coverage, mark_losses};
use super::overrides::OverridingEntries;
use super::registers::ItemChange;
use super::scan::{has_complete_log, read_page};
use super::time_order::{TimeOrder, sort_by_time};
use super::types::{HistoryCursor, ItemHistory, ItemHistoryQuery};

/// The reads of the log that one query spends on finding lost values, about 80 ms.
const MAX_SEARCH_READ_COUNT: usize = 1200;

/// The changes outside a page are searched for the winners over its values in batches of this many.
const LOOKAHEAD_COUNT: usize = 200;

/// Reads the history of every item that has had the id `query.id` on `board`, on all boards that it has visited.
pub(crate) fn read_item_history(
    view: &View,
    reader: &(dyn StoreReader + Sync),
    index: &HistoryIndex,
    board: BoardId,
    query: &ItemHistoryQuery,
    limit: usize,
) -> Result<ItemHistory, StoreError> {
    let (id, excluded_births) = resolve_id(view, board, &query.id);
    let lineages = Lineages::find(view, reader, index, (board, id), &excluded_births)?;
    // The empty id is that of the board's properties.
    let order = TimeOrder::new(&lineages.list_changes(|_| !id.is_empty()), reader)?;
    let end = query.before.map_or(order.cursors.len(), |before| order.count_earlier(before));
    let (earlier, later) = order.cursors.split_at(end);
    let earlier = &Vec::from_iter(earlier.iter().rev().copied())[..];
    let (mut entries, previous) = read_page(reader, earlier, limit)?;
    entries.reverse();
    let describe = |entry: &Entry| ItemChange::new(view, entry.as_ref(), id, &lineages);
    let mut changes: Vec<_> = entries.iter().map(describe).collect();

    let max_read_count = if query.exact { usize::MAX } else { MAX_SEARCH_READ_COUNT };
    let mut overriding = OverridingEntries::new(&changes);
    // Returns whether it has read all of `cursors`.
    let mut search_entries = |all_cursors: &[HistoryCursor]| -> Result<bool, StoreError> {
        let mut cursors = &all_cursors[..all_cursors.len().min(max_read_count)];
        while !cursors.is_empty() {
            let (entries, last_read) = read_page(reader, cursors, LOOKAHEAD_COUNT)?;
            entries.iter().for_each(|entry| overriding.observe_entry(entry, describe(entry)));
            cursors = skip_cursors(cursors, last_read);
        }
        Ok(all_cursors.len() <= max_read_count)
    };
    let (has_earlier, has_later) = (search_entries(skip_cursors(earlier, previous))?, search_entries(later)?);
    let mut outside: HashMap<_, _> = overriding.into_entries().map(|entry| (entry.dot, entry)).collect();
    let [before, after] = [&order.cursors[..end], later]
        .map(|cursors| Vec::from_iter(cursors.iter().filter_map(|cursor| outside.remove(&cursor.dot))));
    changes.splice(..0, before.iter().map(describe));
    changes.extend(after.iter().map(describe));

    let has_first =
        previous.is_none() && view.is_archive() && view.visible_cut().is_subset(view.whole_dots());
    let coverage =
        Coverage { page: before.len()..before.len() + entries.len(), has_first, has_earlier, has_later };
    let mut search = CausalSearch::new(reader, max_read_count);
    mark_losses(view, &mut changes, &lineages, &coverage, &mut search)?;
    let changes = changes.drain(coverage.page).map(|change| change.change);
    let mut changes = Vec::from_iter(changes.filter(|change| !change.ops.is_empty()));
    if !order.is_exact {
        sort_by_time(&mut changes, reader)?;
    }
    Ok(ItemHistory { changes, previous, is_complete: has_complete_log(view) })
}

/// The rest of `cursors` after the call of [`read_page`] that returned `last_read`.
fn skip_cursors(cursors: &[HistoryCursor], last_read: Option<HistoryCursor>) -> &[HistoryCursor] {
    cursors.iter().position(|cursor| Some(*cursor) == last_read).map_or(&[], |index| &cursors[index + 1..])
}

/// The id that slices have for the item that clients see as `id`, and the births of the items with that id which
/// are not meant. An id with a suffix names one item. One without names all that are not shown with a suffix.
fn resolve_id<'a>(view: &View, board: BoardId, id: &'a str) -> (&'a [u8], Vec<Birth>) {
    let list_slots = |id: &str| {
        Vec::from_iter(
            view.boards().get(&board).into_iter().flat_map(|state| state.slots_with_id(id.as_bytes())),
        )
    };
    let (mut key_id, mut slots) = (id, list_slots(id));
    if slots.is_empty()
        && let Some((stem, _)) = id.rsplit_once('~')
        && let Some(index) = list_slots(stem).iter().position(|slot| slot.with_suffix(true).id() == id)
    {
        (key_id, slots) = (stem, list_slots(stem));
        slots.remove(index);
    } else {
        slots.retain(|slot| slot.id() != id);
    }
    (key_id.as_bytes(), slots.iter().map(|slot| slot.key().birth).collect())
}
