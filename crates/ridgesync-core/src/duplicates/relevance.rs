//! Which notices of repeated requests can change what a device shows of some boards and entries.

use foldhash::HashSet;

use super::index::CopyIndex;
use crate::items::{Birth, BoardState, ItemKey, parse_slice};
use crate::{BoardId, BoardSet, Dot, EntryRef, Notice};

/// The copies that concern a scope, and the slots and entries that have been added.
pub(crate) struct Relevance<'a> {
    index: &'a CopyIndex,
    scope: &'a BoardSet,
    /// The copies and redirections that are among those entries, or write one of those items.
    dots: HashSet<Dot>,
    /// Those that have been compared with the writes without an id, and whether their id was empty.
    births: HashSet<(BoardId, Birth, bool)>,
}

impl<'a> Relevance<'a> {
    pub fn new(index: &'a CopyIndex, scope: &'a BoardSet) -> Self {
        Self { index, scope, dots: HashSet::default(), births: HashSet::default() }
    }

    /// A move can have brought a void version to `board` from any other.
    pub fn insert_slots(&mut self, board: BoardId, slots: &BoardState) {
        slots.slots().for_each(|slot| self.insert_item(board, slot.key()));
    }

    /// Adds the slices of `entry` on the scope, or the entry with all its slices if `is_sent_whole`.
    pub fn insert_entry(&mut self, entry: EntryRef<'_>, is_sent_whole: bool) {
        if is_sent_whole && self.index.contains(entry.dot) {
            self.dots.insert(entry.dot);
        }
        let scope = self.scope;
        for (board, slice) in entry.slices().filter(|(board, _)| is_sent_whole || scope.contains(*board)) {
            parse_slice(slice).for_each(|operation| self.insert_item(board, operation.key()));
        }
    }

    /// Returns whether a notice must precede that data. All notices of one request have the same result.
    pub fn into_predicate(self) -> impl Fn(&Notice) -> bool {
        let Self { index, scope, mut dots, .. } = self;
        dots.extend(index.list_dots_on_boards(scope));
        index.add_related_dots(&mut dots);
        move |notice| {
            let is_relevant = |dot: &Dot| !index.contains(*dot) || dots.contains(dot);
            notice.list_copy_dots().is_none_or(|copies| copies.iter().any(is_relevant))
        }
    }

    fn insert_item(&mut self, board: BoardId, key: ItemKey<'_>) {
        self.dots.extend(self.index.list_writes_with_id(board, key).map(|write| write.dot));
        if self.births.insert((board, key.birth, key.id.is_empty())) {
            self.dots.extend(self.index.list_writes_without_id(board, key).map(|write| write.dot));
        }
    }
}
