//! Sets of boards.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::{BoardId, DecodeError, Dot, DotSet, EntryRef, WriterId};

const COUNTER_BITS: u32 = 24;
const COUNTER_MASK: u64 = (1 << COUNTER_BITS) - 1;

/// The most boards in a set from a peer: 50 times a fleet of 20,000.
const MAX_BOARD_COUNT: u64 = 1 << 20;

/// A set of boards. A device numbers its boards consecutively, so the set is kept, and sent, as the
/// ranges of a [`DotSet`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoardSet(DotSet);

impl BoardSet {
    /// Whether `board` is in the set.
    pub fn contains(&self, board: BoardId) -> bool {
        self.0.contains(to_dot(board))
    }

    /// Every board, ascending.
    pub fn iter(&self) -> impl Iterator<Item = BoardId> + '_ {
        self.0.iter().map(|dot| BoardId(dot.writer.0 << COUNTER_BITS | u64::from(dot.sequence - 1)))
    }

    /// The number of boards.
    pub fn len(&self) -> usize {
        self.0.count_dots() as usize
    }

    /// Whether the set has no board.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether every board is also in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.is_subset(&other.0)
    }

    /// The boards in either set.
    pub fn union(&self, other: &Self) -> Self {
        Self(self.0.union(&other.0))
    }

    /// The boards in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        Self(self.0.intersection(&other.0))
    }

    /// The boards that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        Self(self.0.difference(&other.0))
    }

    pub(crate) fn as_dots(&self) -> &DotSet {
        &self.0
    }

    /// The inverse of `as_dots`, for a set from a peer.
    pub(crate) fn from_dots(dots: DotSet) -> Result<Self, DecodeError> {
        let is_valid = dots.count_dots() <= MAX_BOARD_COUNT
            && dots.last_dots().all(|dot| {
                dot.writer.0 <= u64::MAX >> COUNTER_BITS && u64::from(dot.sequence - 1) <= COUNTER_MASK
            });
        is_valid.then_some(Self(dots)).ok_or(DecodeError("board set is invalid or exceeds MAX_BOARD_COUNT"))
    }
}

impl FromIterator<BoardId> for BoardSet {
    fn from_iter<Boards: IntoIterator<Item = BoardId>>(boards: Boards) -> Self {
        Self(boards.into_iter().map(to_dot).collect())
    }
}

fn to_dot(board: BoardId) -> Dot {
    Dot::new(WriterId(board.0 >> COUNTER_BITS), (board.0 & COUNTER_MASK) as u32 + 1)
}

/// A set of boards, or all boards but a set. The second form includes boards that do not exist yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// These boards.
    Only(BoardSet),
    /// Every other board.
    Except(BoardSet),
}

impl Scope {
    /// The members of `boards` that are in the scope.
    pub(crate) fn select(&self, boards: &BoardSet) -> BoardSet {
        match self {
            Self::Only(included) => boards.intersection(included),
            Self::Except(excluded) => boards.difference(excluded),
        }
    }

    pub(crate) fn intersection(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Except(left), Self::Except(right)) => Self::Except(left.union(right)),
            (Self::Only(boards), scope) | (scope, Self::Only(boards)) => Self::Only(scope.select(boards)),
        }
    }

    pub(crate) fn union(&self, other: &Self) -> Self {
        self.complement().difference(other).complement()
    }

    pub(crate) fn difference(&self, other: &Self) -> Self {
        self.intersection(&other.complement())
    }

    fn complement(&self) -> Self {
        match self {
            Self::Only(boards) => Self::Except(boards.clone()),
            Self::Except(boards) => Self::Only(boards.clone()),
        }
    }

    /// The number of boards, counting down from `usize::MAX` for a complement.
    pub(crate) fn count_boards(&self) -> usize {
        match self {
            Self::Only(included) => included.len(),
            Self::Except(excluded) => usize::MAX - excluded.len(),
        }
    }
}

/// A membership test that is fast enough to run on every slice of a log scan.
#[derive(Clone, Debug)]
pub(crate) enum BoardFilter {
    All,
    Only(HashSet<BoardId>),
}

impl BoardFilter {
    pub fn new(boards: &BoardSet) -> Self {
        Self::Only(boards.iter().collect())
    }

    #[inline]
    pub fn contains(&self, board: BoardId) -> bool {
        match self {
            Self::All => true,
            Self::Only(boards) => boards.contains(&board),
        }
    }

    /// Whether `entry` has a slice on one of the boards.
    #[inline]
    pub fn is_touched_by(&self, entry: EntryRef<'_>) -> bool {
        entry.slices().any(|(board, _)| self.contains(board))
    }
}

impl Default for BoardFilter {
    fn default() -> Self {
        Self::Only(HashSet::default())
    }
}
