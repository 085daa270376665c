//! Finds the postings of the items that have had one id on a board, and tells those items apart on every board.

use std::collections::BTreeMap;
use std::sync::Arc;

use ridgesync_core::items::{Birth, Slot};
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, View};

use super::index::HistoryIndex;
use super::operations::hash_birth;
use super::posting::{Posting, hash_id, push_postings};
use super::scan::collect_in_parallel;
use super::segment::{PageCache, Segment};
use super::types::HistoryCursor;

/// A slot among those with one id: its board and its birth hash.
pub(super) type SlotKey = (BoardId, u16);

/// A *lineage* is the set of slots of one item, which its moves link. The birth hash of one of them names it.
///
/// Births alone do not tell items apart: supplies on different boards and all items of releases before 0.4 have equal
/// births, and a move can give such a task another.
#[derive(Default)]
pub(super) struct Lineages<'a> {
    by_slot: BTreeMap<SlotKey, u16>,
    postings: Vec<(u16, Posting)>,
    /// The slots on active boards, with their lineages.
    slots: Vec<(u16, &'a Slot)>,
}

impl<'a> Lineages<'a> {
    /// Finds the lineage of each item that has had `id` on `board`, except those with `excluded_births`.
    pub(super) fn find(
        view: &'a View,
        reader: &(dyn StoreReader + Sync),
        index: &HistoryIndex,
        (board, id): (BoardId, &[u8]),
        excluded_births: &[u16],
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

    pub(super) fn get_lineage(&self, slot: SlotKey) -> Option<u16> {
        self.by_slot.get(&slot).copied()
    }

    pub(super) fn list_slots(&self, lineage: u16) -> impl Iterator<Item = &'a Slot> {
        self.slots.iter().filter(move |(other, _)| *other == lineage).map(|(_, slot)| *slot)
    }

    /// The entries of the lineages that satisfy `is_selected`, ascending.
    pub(super) fn list_cursors(&self, is_selected: impl Fn(u16) -> bool) -> Vec<HistoryCursor> {
        let postings = self.postings.iter().filter(|(lineage, _)| is_selected(*lineage));
        let mut cursors =
            Vec::from_iter(postings.map(|&(_, Posting { stamp, dot, .. })| HistoryCursor { stamp, dot }));
        cursors.sort_unstable();
        cursors.dedup();
        cursors
    }

    /// Fails with a segment that cannot be read.
    fn follow_moves(
        view: &'a View,
        segments: &[Arc<Segment>],
        unindexed: &[Posting],
        (first_board, id): (BoardId, &[u8]),
        excluded_births: &[u16],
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
        let index_slots = |board: BoardId| {
            let slots = view.boards().get(&board).into_iter().flat_map(|state| state.slots_with_id(id));
            let mut by_birth = BTreeMap::<_, Vec<_>>::new();
            slots.for_each(|slot| by_birth.entry(hash_birth(slot.key().birth)).or_default().push(slot));
            by_birth
        };
        let unknown_birth = hash_birth(Birth::Unknown);
        let (mut lineages, mut boards) = (Self::default(), BTreeMap::new());
        for lineage in index_slots(first_board).into_keys().filter(|hash| !excluded_births.contains(hash)) {
            let mut pending = vec![(first_board, lineage)];
            while let Some(key @ (board, birth_hash)) = pending.pop() {
                if lineages.by_slot.contains_key(&key) {
                    continue;
                }
                lineages.by_slot.insert(key, lineage);
                let (postings, slots) = match boards.get_mut(&board) {
                    Some(content) => content,
                    None => boards.entry(board).or_insert((read_postings(board)?, index_slots(board))),
                };
                for posting in postings.remove(&birth_hash).unwrap_or_default() {
                    lineages.postings.push((lineage, posting));
                    pending.push((posting.linked_board, birth_hash));
                }
                let is_successor = |slot: &&Slot| slot.key().birth.is_successor_on(board);
                let own_slots = slots.get(&birth_hash).map_or(&[][..], Vec::as_slice);
                lineages.slots.extend(own_slots.iter().map(|slot| (lineage, *slot)));
                if own_slots.iter().any(is_successor) {
                    pending.push((board, unknown_birth));
                } else if birth_hash == unknown_birth {
                    let successors = slots.iter().filter(|(_, slots)| slots.iter().any(is_successor));
                    pending.extend(successors.map(|(hash, _)| (board, *hash)));
                }
            }
        }
        Ok(lineages)
    }
}
