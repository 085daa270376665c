//! Which boards only their creator has written on.
//!
//! A peer sends only what it covers on all boards of the requester, so one board that it has never carried would keep a tablet
//! from catching up there. Archives know that no other device has written on such a board, and tablets pass that on. The
//! creator has its own entries, so the peer then needs no history of the board.

use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::{BoardId, BoardSet, DotSet, EntryRef};

/// Each entry of `dots` with a slice outside `boards` is one of that board's creator. A union of such statements is true too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ForeignWrites {
    /// Empty in the state of an archive, where the statement holds for the visible cut.
    pub(crate) dots: DotSet,
    pub(crate) boards: BoardSet,
}

impl ForeignWrites {
    pub(crate) fn extend(&mut self, other: &Self) {
        *self = Self { dots: self.dots.union(&other.dots), boards: self.boards.union(&other.boards) };
    }

    /// What `extend` needs to add this statement to `known`.
    pub(crate) fn difference(&self, known: &Self) -> Self {
        Self { dots: self.dots.difference(&known.dots), boards: self.boards.difference(&known.boards) }
    }

    /// The boards that `entry` adds to `boards`.
    pub(in crate::state) fn list_new_boards(&self, entry: EntryRef<'_>) -> impl Iterator<Item = BoardId> {
        let (author, boards) = (entry.dot.writer.device(), entry.slices().map(|(board, _)| board));
        boards.filter(move |board| board.creator() != author && !self.boards.contains(*board))
    }
}

impl State {
    /// The archived entries for which the boards of [`ForeignWrites`] are complete.
    pub fn find_classified_dots(&self) -> DotSet {
        match self.role.is_archive() && !self.persistence.predates_format_5() {
            true => self.find_evictable().to_dots(),
            false => self.remote.foreign_writes().dots.clone(),
        }
    }

    /// Like [`State::find_covered`]. An entry that is known to have no slice on a board counts as covered there.
    pub fn find_servable_dots(&self, boards: &BoardSet) -> DotSet {
        let known = self.remote.foreign_writes();
        let (shared, exclusive) = (boards.intersection(&known.boards), boards.difference(&known.boards));
        if exclusive.is_empty() || known.dots.is_subset(self.whole()) {
            return self.find_covered(boards);
        }
        let classes = self.log.partition(&exclusive).into_iter().map(|(class, covered)| {
            let creators: foldhash::HashSet<_> = class.iter().map(BoardId::creator).collect();
            covered.union(&known.dots.filter_devices(|device| !creators.contains(&device)))
        });
        let classes = classes.chain((!shared.is_empty()).then(|| self.find_covered(&shared)));
        classes.reduce(|left, right| left.intersection(&right)).expect("exclusive is not empty")
    }
}
