//! The unarchived entries by board, so that a meeting does not read those on other boards again.

use foldhash::HashMap;

use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Dot, DotSet};

#[derive(Debug, Default)]
pub struct UnarchivedIndex {
    indexed: DotSet,
    dots: HashMap<BoardId, Vec<Dot>>,
}

impl UnarchivedIndex {
    /// The dots of `candidates`, which are whole and outside `archived`, whose entries have a slice on `boards`.
    pub fn select_dots(
        &mut self,
        store: &dyn StoreReader,
        (candidates, archived): (&DotSet, &DotSet),
        boards: &BoardSet,
    ) -> Result<DotSet, StoreError> {
        // Starting over once most entries are archived bounds the memory, at a constant cost per entry.
        if 2 * self.indexed.difference(archived).count_dots() < self.indexed.count_dots() {
            *self = Self::default();
        }
        let mut scanned = Vec::new();
        let result = store.scan_dots(&candidates.difference(&self.indexed), &mut |entry| {
            entry.slices().for_each(|(board, _)| self.dots.entry(board).or_default().push(entry.dot));
            scanned.push(entry.dot);
        });
        self.indexed = self.indexed.union(&scanned.into_iter().collect());
        let dots = boards.iter().filter_map(|board| self.dots.get(&board)).flatten().copied();
        result.map(|()| dots.filter(|dot| candidates.contains(*dot)).collect())
    }
}
