//! Sets of boards.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::types::range_list::{KeyedRange, RangeList, append_ranks, append_selection};
use crate::{BoardId, DeviceId, EntryRef};

/// The boards of one creator from `first` to `last`, inclusive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BoardRange {
    pub first: BoardId,
    pub last: BoardId,
}

impl BoardRange {
    /// The board of `creator` with `counter` and the next `extra_count`, unless that exceeds the bounds of an id.
    pub fn new(creator: DeviceId, counter: u64, extra_count: u64) -> Option<Self> {
        let last_counter =
            counter.checked_add(extra_count).filter(|last| last >> BoardId::COUNTER_BITS == 0)?;
        let range = Self { first: BoardId::new(creator, counter), last: BoardId::new(creator, last_counter) };
        (creator <= DeviceId::MAX).then_some(range)
    }
}

impl KeyedRange for BoardRange {
    type Key = DeviceId;

    #[inline]
    fn key(self) -> DeviceId {
        self.first.creator()
    }

    #[inline]
    fn first(self) -> u64 {
        self.first.counter()
    }

    #[inline]
    fn last(self) -> u64 {
        self.last.counter()
    }

    #[inline]
    fn with_bounds(self, first: u64, last: u64) -> Self {
        Self { first: BoardId::new(self.key(), first), last: BoardId::new(self.key(), last) }
    }

    #[inline]
    fn precedes(self, other: Self) -> bool {
        self.last < other.first
    }
}

/// A set of boards. A device numbers the boards of one run consecutively, so the set is kept as ranges. Cloning is O(1).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BoardSet(RangeList<BoardRange>);

impl BoardSet {
    /// Whether `board` is in the set.
    #[inline]
    pub fn contains(&self, board: BoardId) -> bool {
        self.0.find_including(BoardRange { first: board, last: board }).is_some()
    }

    /// Every board, ascending.
    pub fn iter(&self) -> impl Iterator<Item = BoardId> + '_ {
        self.0.iter().flat_map(|range| (range.first.0..=range.last.0).map(BoardId))
    }

    /// The number of boards.
    pub fn len(&self) -> usize {
        usize::try_from(self.0.count_members()).unwrap_or(usize::MAX)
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

    /// The boards in any of `sets`. Merging in pairs copies each range a logarithmic number of times.
    pub(crate) fn union_all(sets: impl IntoIterator<Item = Self>) -> Self {
        let mut sets: VecDeque<Self> = sets.into_iter().collect();
        while let Some(left) = sets.pop_front() {
            let Some(right) = sets.pop_front() else { return left };
            sets.push_back(left.union(&right));
        }
        Self::default()
    }

    /// The boards in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        Self(self.0.intersection(&other.0))
    }

    /// The boards that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        Self(self.0.difference(&other.0))
    }

    pub(crate) fn from_ranges(ranges: impl IntoIterator<Item = BoardRange>) -> Self {
        Self(ranges.into_iter().collect())
    }

    pub(crate) fn ranges(&self) -> &[BoardRange] {
        &self.0
    }

    /// The indices in [`BoardSet::iter`] of the boards of `subset`: ascending, and not adjacent.
    pub(crate) fn find_ranks(&self, subset: &Self) -> Vec<Range<u64>> {
        let (mut ranks, mut subset, mut offset) = (Vec::new(), subset.ranges(), 0);
        for &range in self.ranges() {
            offset += append_ranks(range, offset, &mut subset, &mut ranks);
        }
        ranks
    }

    /// Reverses [`BoardSet::find_ranks`].
    pub(crate) fn select_ranks(&self, mut ranks: &[Range<u64>]) -> Self {
        let (mut selected, mut offset) = (Vec::new(), 0);
        for &range in self.ranges() {
            offset += append_selection(range, offset, &mut ranks, &mut selected);
        }
        Self::from_ranges(selected)
    }
}

impl FromIterator<BoardId> for BoardSet {
    fn from_iter<Boards: IntoIterator<Item = BoardId>>(boards: Boards) -> Self {
        Self::from_ranges(boards.into_iter().map(|board| BoardRange { first: board, last: board }))
    }
}

/// For each range, the distance of its first id from the previous range's last, and its number of further boards.
impl Serialize for BoardSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = BoardId(0);
        serializer.collect_seq(self.0.iter().map(|&BoardRange { first, last }| {
            (first.0 - std::mem::replace(&mut previous, last).0, last.0 - first.0)
        }))
    }
}

impl<'de> Deserialize<'de> for BoardSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut previous = BoardId(0);
        let create_range = |(distance, extra_count): (u64, u64)| {
            let first = BoardId(previous.0.wrapping_add(distance));
            let range = BoardRange::new(first.creator(), first.counter(), extra_count).ok_or_else(|| {
                de::Error::custom(format_args!(
                    "the {extra_count} boards after {first} exceed its creator's ids"
                ))
            })?;
            previous = range.last;
            Ok(range)
        };
        Vec::deserialize(deserializer)?.into_iter().map(create_range).collect::<Result<_, _>>().map(Self)
    }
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

/// The bits of a [`BoardFilter`]'s bitmap.
const BITMAP_LENGTH: usize = 1 << 15;

/// A bitmap of more boards would reject too few others to be worth building.
const MAX_BITMAP_BOARD_COUNT: usize = BITMAP_LENGTH / 4;

/// A membership test that is fast enough to run on every slice of a log scan, and is built in bounded time.
#[derive(Clone, Debug)]
pub(crate) enum BoardFilter {
    All,
    /// Most slices are on other boards, which the bitmap rejects before the set is searched.
    Only(BoardSet, Box<[u64; BITMAP_LENGTH / 64]>),
}

impl BoardFilter {
    pub fn new(boards: &BoardSet) -> Self {
        let mut bitmap = Box::new([0; BITMAP_LENGTH / 64]);
        if boards.len() > MAX_BITMAP_BOARD_COUNT {
            bitmap.fill(u64::MAX);
        } else {
            boards.iter().map(get_bit_index).for_each(|index| bitmap[index / 64] |= 1 << (index % 64));
        }
        Self::Only(boards.clone(), bitmap)
    }

    #[inline]
    pub fn contains(&self, board: BoardId) -> bool {
        let Self::Only(boards, bitmap) = self else { return true };
        let index = get_bit_index(board);
        bitmap[index / 64] >> (index % 64) & 1 == 1 && boards.contains(board)
    }

    /// Whether `entry` has a slice on one of the boards.
    #[inline]
    pub fn is_touched_by(&self, entry: EntryRef<'_>) -> bool {
        entry.slices().any(|(board, _)| self.contains(board))
    }
}

impl Default for BoardFilter {
    fn default() -> Self {
        Self::new(&BoardSet::default())
    }
}

/// Each creator's counter starts at a random value, so the low bits are uniform.
#[inline]
fn get_bit_index(board: BoardId) -> usize {
    board.0 as usize % BITMAP_LENGTH
}
