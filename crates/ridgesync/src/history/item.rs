//! The history of an item: finding its entries across boards, and describing a page of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ridgesync_core::items::SliceOperation;
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, Entry, View};

use super::causality::CausalSearch;
use super::index::HistoryIndex;
use super::losses::{ItemChange, mark_losses};
use super::operations::hash_birth;
use super::posting::{Posting, hash_id, push_postings};
use super::scan::{collect_in_parallel, read_page};
use super::segment::{PageCache, Segment};
use super::types::{HistoryCursor, ItemHistory, ItemHistoryQuery};

/// The reads of the log that one query spends on finding lost values, about 80 ms.
const MAX_SEARCH_READ_COUNT: usize = 1200;

/// The changes after a page among which the winners over its values are looked for.
const LOOKAHEAD_COUNT: usize = 200;

/// The postings of each item, by board and birth hash.
pub(super) type PostingsBySlot = BTreeMap<(BoardId, u16), Vec<Posting>>;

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
    let slots = find_postings(view, reader, index, board, id, &excluded_births)?;
    let postings = slots.values().flatten();
    let mut cursors: Vec<_> =
        postings.map(|&Posting { stamp, dot, .. }| HistoryCursor { stamp, dot }).collect();
    cursors.sort_unstable();
    cursors.dedup();
    let end = query.before.map_or(cursors.len(), |before| cursors.partition_point(|&cursor| cursor < before));
    let (earlier, later) = cursors.split_at_mut(end);
    earlier.reverse();
    let (mut entries, previous) = read_page(reader, earlier, limit)?;
    entries.reverse();
    let (later_entries, next) = read_page(reader, later, LOOKAHEAD_COUNT)?;

    let is_selected = |board, operation: &SliceOperation<'_>| {
        operation.item == id && slots.contains_key(&(board, hash_birth(operation.birth)))
    };
    let describe = |entry: &Entry| ItemChange::new(view, entry.as_ref(), is_selected);
    let mut changes: Vec<_> = entries.iter().chain(&later_entries).map(describe).collect();
    let is_complete = view.is_archive() && view.visible_cut().is_subset(view.whole_dots());
    let mut search = CausalSearch::new(reader, if query.exact { usize::MAX } else { MAX_SEARCH_READ_COUNT });
    mark_losses(&mut changes, entries.len(), is_complete && previous.is_none(), next.is_none(), &mut search)?;
    let changes = changes.into_iter().take(entries.len()).map(|change| change.change);
    Ok(ItemHistory {
        changes: changes.filter(|change| !change.ops.is_empty()).collect(),
        previous,
        is_complete,
    })
}

/// The id that slices have for the item that clients see as `id`, and the birth hashes of the items with that id which
/// are not meant. An id with a suffix names one item. One without names all that are not shown with a suffix.
fn resolve_id<'a>(view: &View, board: BoardId, id: &'a str) -> (&'a [u8], Vec<u16>) {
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
    (key_id.as_bytes(), slots.iter().map(|slot| hash_birth(slot.key().birth)).collect())
}

pub(super) fn find_postings(
    view: &View,
    reader: &(dyn StoreReader + Sync),
    index: &HistoryIndex,
    board: BoardId,
    id: &[u8],
    excluded_births: &[u16],
) -> Result<PostingsBySlot, StoreError> {
    loop {
        let contents = index.get_contents();
        let mut unindexed =
            collect_in_parallel(reader, &view.visible_cut().difference(&contents.dots), |entry, output| {
                push_postings(entry, |board| view.boards().contains_key(&board), |other| other == id, output)
            })?;
        unindexed.sort_unstable();
        match follow_moves(view, &contents.segments, &unindexed, board, hash_id(id), excluded_births) {
            Ok(slots) => return Ok(slots),
            // The segment is damaged, or a merge has removed it.
            Err(segment) => index.replace_segments(&[segment], None),
        }
    }
}

/// Collects the postings on `first_board`, and those of the same items on the boards that their moves link. Fails with
/// a segment that cannot be read.
fn follow_moves(
    view: &View,
    segments: &[Arc<Segment>],
    unindexed: &[Posting],
    first_board: BoardId,
    id_hash: u32,
    excluded_births: &[u16],
) -> Result<PostingsBySlot, Arc<Segment>> {
    let mut caches = vec![PageCache::new(); segments.len()];
    let (mut slots, mut visited) = (PostingsBySlot::new(), BTreeSet::new());
    let mut pending = vec![(first_board, None)];
    while let Some((board, birth_hash)) = pending.pop() {
        let start = unindexed.partition_point(|posting| posting.board < board);
        let mut postings =
            unindexed[start..unindexed.partition_point(|posting| posting.board <= board)].to_vec();
        for (segment, cache) in segments.iter().zip(&mut caches) {
            segment.find_postings(id_hash, board, cache, &mut postings).map_err(|_| segment.clone())?;
        }
        postings.retain(|posting| {
            birth_hash
                .map_or(!excluded_births.contains(&posting.birth_hash), |hash| hash == posting.birth_hash)
                && view.visible_cut().contains(posting.dot)
        });
        for posting in postings {
            slots.entry((board, posting.birth_hash)).or_default().push(posting);
            let is_other_board = ![board, first_board].contains(&posting.linked_board);
            if is_other_board && visited.insert((posting.linked_board, posting.birth_hash)) {
                pending.push((posting.linked_board, Some(posting.birth_hash)));
            }
        }
    }
    Ok(slots)
}
