//! Finds the postings of the items that have had one id on a board, and tells those items apart on every board.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ridgesync_core::items::{Birth, ItemKey, Slot};
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, Notice, View};

use super::index::HistoryIndex;
use super::operations::{TRANSLATED_BIRTH_HASH, hash_birth};
use super::posting::{Posting, hash_id, push_postings};
use super::scan::collect_in_parallel;
use super::segment::{PageCache, Segment};
use super::types::HistoryCursor;

/// A slot among those with one id: its board and its birth.
pub(super) type SlotKey = (BoardId, Birth);

/// A *lineage* is the set of slots of one item, which its moves link. The birth of one of them names it.
///
/// Births alone do not tell items apart: supplies on different boards and all items of releases before 0.4 have equal
/// births, and a move can give such a task another.
#[derive(Default)]
pub(super) struct Lineages<'a> {
    by_slot: BTreeMap<SlotKey, Birth>,
    /// The lineage of each board's provisional slot, which has also applied operations with a translated birth.
    provisional: BTreeMap<BoardId, Birth>,
    postings: Vec<(Birth, Posting)>,
    /// The slots on active boards, with their lineages.
    slots: Vec<(Birth, &'a Slot)>,
}

impl<'a> Lineages<'a> {
    /// Finds the lineage of each item that has had `id` on `board`, except those with `excluded_births`.
    pub(super) fn find(
        view: &'a View,
        reader: &(dyn StoreReader + Sync),
        index: &HistoryIndex,
        (board, id): (BoardId, &[u8]),
        excluded_births: &[Birth],
    ) -> Result<Self, StoreError> {
        loop {
            let contents = index.get_contents();
            let mut unindexed = collect_in_parallel(
                reader,
                &view.visible_cut().difference(&contents.dots),
                |entry, output| {
                    push_postings(
                        entry,
                        |board| view.boards().contains_key(&board),
                        |other| other == id,
                        output,
                    )
                },
            )?;
            unindexed.sort_unstable();
            match Self::follow_moves(view, &contents.segments, &unindexed, (board, id), excluded_births) {
                Ok(lineages) => return Ok(lineages),
                // The segment is damaged, or a merge has removed it.
                Err(segment) => index.replace_segments(&[segment], None),
            }
        }
    }

    pub(super) fn get_lineage(&self, slot: SlotKey) -> Option<Birth> {
        self.by_slot.get(&slot).or(self.provisional.get(&slot.0).filter(|_| slot.1.is_translated())).copied()
    }

    pub(super) fn list_slots(&self, lineage: Birth) -> impl Iterator<Item = &'a Slot> {
        self.slots.iter().filter(move |(other, _)| *other == lineage).map(|(_, slot)| *slot)
    }

    /// The slot that shows the item of `lineage`, or lists it as pending.
    pub(super) fn find_located_slot(&self, lineage: Birth) -> Option<&'a Slot> {
        self.list_slots(lineage).find(|slot| slot.is_located())
    }

    /// The entries of the lineages that satisfy `is_selected`, ascending.
    pub(super) fn list_cursors(&self, is_selected: impl Fn(Birth) -> bool) -> Vec<HistoryCursor> {
        self.list_changes(is_selected).into_iter().map(|(cursor, _)| cursor).collect()
    }

    /// Like [`Lineages::list_cursors`], with the wall time of each entry.
    pub(super) fn list_changes(&self, is_selected: impl Fn(Birth) -> bool) -> Vec<(HistoryCursor, u64)> {
        let postings = self.postings.iter().filter(|(lineage, _)| is_selected(*lineage));
        let mut changes = Vec::from_iter(postings.map(|&(_, Posting { stamp, dot, lead_s, .. })| {
            (HistoryCursor { stamp, dot }, stamp.seconds().saturating_sub(lead_s))
        }));
        changes.sort_unstable();
        changes.dedup_by_key(|(cursor, _)| *cursor);
        changes
    }

    /// Fails with a segment that cannot be read.
    fn follow_moves(
        view: &'a View,
        segments: &[Arc<Segment>],
        unindexed: &[Posting],
        (first_board, id): (BoardId, &[u8]),
        excluded_births: &[Birth],
    ) -> Result<Self, Arc<Segment>> {
        let mut caches = vec![PageCache::new(); segments.len()];
        let mut read_postings = |board: BoardId| -> Result<_, Arc<Segment>> {
            let start = unindexed.partition_point(|posting| posting.board < board);
            let mut postings =
                unindexed[start..unindexed.partition_point(|posting| posting.board <= board)].to_vec();
            for (segment, cache) in segments.iter().zip(&mut caches) {
                segment
                    .find_postings(hash_id(id), board, cache, &mut postings)
                    .map_err(|_| segment.clone())?;
            }
            let mut by_birth = BTreeMap::<_, Vec<_>>::new();
            for posting in postings.into_iter().filter(|posting| view.visible_cut().contains(posting.dot)) {
                by_birth.entry(posting.birth_hash).or_default().push(posting);
            }
            Ok(by_birth)
        };
        let list_births = |board: BoardId| {
            view.boards()
                .get(&board)
                .into_iter()
                .flat_map(|state| state.slots_with_id(id))
                .map(|slot| slot.key().birth)
        };
        let unlinked = collect_unlinked_boards(view, segments, unindexed, id)?;
        let (mut lineages, mut postings_by_board) = (Self::default(), BTreeMap::new());
        for lineage in list_births(first_board).filter(|birth| !excluded_births.contains(birth)) {
            let mut pending = vec![(first_board, lineage)];
            if lineage.board().is_some() && !lineage.is_from_earlier_release() {
                let boards = unlinked.get(&hash_birth(lineage)).into_iter().flatten();
                pending.extend(boards.map(|&board| (board, lineage)));
            }
            while let Some(key @ (board, birth)) = pending.pop() {
                if lineages.by_slot.contains_key(&key) {
                    continue;
                }
                lineages.by_slot.insert(key, lineage);
                let postings = match postings_by_board.get(&board) {
                    Some(postings) => postings,
                    None => postings_by_board.entry(board).or_insert(read_postings(board)?),
                };
                let slot =
                    view.boards().get(&board).and_then(|state| state.get_slot_by_key(ItemKey { id, birth }));
                let is_provisional = slot.is_some_and(|slot| slot.is_provisional(board));
                lineages.provisional.extend(is_provisional.then_some((board, lineage)));
                let hashes =
                    [hash_birth(birth)].into_iter().chain(is_provisional.then_some(TRANSLATED_BIRTH_HASH));
                // After a collision of birth hashes, a posting names an entry that has no edit of the lineage.
                for &posting in hashes.filter_map(|hash| postings.get(&hash)).flatten() {
                    lineages.postings.push((lineage, posting));
                    pending.extend(
                        (slot.is_some() || !birth.is_translated()).then_some((posting.linked_board, birth)),
                    );
                }
                lineages.slots.extend(slot.map(|slot| (lineage, slot)));
                // A transaction that creates and moves a task has no arrival that leads back to the board of the create.
                pending.extend(birth.board().map(|birth_board| (birth_board, birth)));
                // A tablet's log keeps the untranslated operations of a task that its board shows with a birth.
                let is_only_released =
                    || list_births(board).filter(|other| other.is_from_earlier_release()).eq([birth]);
                if birth.is_successor_on(board) || (birth.is_translated() && is_only_released()) {
                    pending.push((board, Birth::Unknown));
                } else if birth == Birth::Unknown {
                    pending.extend(
                        list_births(board)
                            .filter(|birth| birth.is_successor_on(board))
                            .map(|birth| (board, birth)),
                    );
                }
            }
        }
        Ok(lineages)
    }
}

/// By the hash of the birth, the boards with edits of `id` to which no move need lead. A written-off move has no postings, but the
/// edits on its destination stay. Without a write-off, the result is empty.
fn collect_unlinked_boards(
    view: &View,
    segments: &[Arc<Segment>],
    unindexed: &[Posting],
    id: &[u8],
) -> Result<BTreeMap<u16, BTreeSet<BoardId>>, Arc<Segment>> {
    let mut boards = BTreeMap::<_, BTreeSet<_>>::new();
    if view.notices().any(|signed| matches!(signed.notice, Notice::WriteOff { .. })) {
        let mut postings = unindexed.to_vec();
        for segment in segments {
            segment.find_all_postings(hash_id(id), &mut postings).map_err(|_| segment.clone())?;
        }
        for posting in postings {
            boards.entry(posting.birth_hash).or_default().insert(posting.board);
        }
    }
    Ok(boards)
}
