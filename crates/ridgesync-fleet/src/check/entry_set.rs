//! Sets of entry indexes, as ranges. The checker does not rely on the engine's set algebra, which it tests.

use std::ops::Range;

use super::entries::{Entries, Frontier};

/// Unlike a [`Frontier`], it can lack entries in the middle of a chain.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct EntrySet {
    /// The start and the end of each range, strictly ascending.
    bounds: Vec<u32>,
}

impl EntrySet {
    pub fn from_frontier(entries: &Entries, frontier: &Frontier) -> Self {
        entries.chains.iter().zip(frontier).map(|(chain, &end)| chain.entries.start..end).collect()
    }

    /// The largest frontier within the set.
    pub fn to_frontier(&self, entries: &Entries) -> Frontier {
        // The chains ascend, so one pass over the bounds serves all.
        let mut index = 0;
        let mut find_end = |chain: &Range<u32>| {
            index += self.bounds[index..].iter().take_while(|&&bound| bound <= chain.start).count();
            if index % 2 == 1 { self.bounds[index].min(chain.end) } else { chain.start }
        };
        entries.chains.iter().map(|chain| find_end(&chain.entries)).collect()
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        self.bounds.chunks_exact(2).map(|bounds| bounds[0]..bounds[1])
    }

    pub fn contains(&self, entry: u32) -> bool {
        self.bounds.partition_point(|&bound| bound <= entry) % 2 == 1
    }

    pub fn union(&self, other: &Self) -> Self {
        self.combine(other, |is_in_self, is_in_other| is_in_self || is_in_other)
    }

    pub fn difference(&self, other: &Self) -> Self {
        self.combine(other, |is_in_self, is_in_other| is_in_self && !is_in_other)
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.combine(other, |is_in_self, is_in_other| is_in_self && is_in_other)
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.difference(other).bounds.is_empty()
    }

    fn combine(&self, other: &Self, is_member: impl Fn(bool, bool) -> bool) -> Self {
        let (mut left, mut right) = (&self.bounds[..], &other.bounds[..]);
        let mut bounds = Vec::with_capacity(left.len());
        let count_below = |bounds: &[u32], others: &[u32]| {
            others
                .first()
                .map_or(bounds.len(), |limit| bounds.iter().take_while(|&bound| bound < limit).count())
        };
        while !(left.is_empty() && right.is_empty()) {
            // In a run of bounds of one set, or of both, either each or none toggles the result's membership.
            let common_count = left.iter().zip(right).take_while(|(left, right)| left == right).count();
            let left_count = common_count + count_below(left, right);
            let right_count = common_count + count_below(right, left);
            let (is_in_left, is_in_right) = (left.len() % 2 == 1, right.len() % 2 == 1);
            if is_member(is_in_left, is_in_right)
                != is_member(is_in_left ^ (left_count > 0), is_in_right ^ (right_count > 0))
            {
                bounds.extend_from_slice(if left_count > 0 {
                    &left[..left_count]
                } else {
                    &right[..right_count]
                });
            }
            (left, right) = (&left[left_count..], &right[right_count..]);
        }
        Self { bounds }
    }
}

/// Accepts ranges in any order.
impl FromIterator<Range<u32>> for EntrySet {
    fn from_iter<Ranges: IntoIterator<Item = Range<u32>>>(ranges: Ranges) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        let mut bounds: Vec<u32> = Vec::new();
        for range in ranges {
            match bounds.last_mut() {
                Some(end) if range.start <= *end => *end = range.end.max(*end),
                _ => bounds.extend([range.start, range.end]),
            }
        }
        Self { bounds }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn operations_match_those_of_a_btree_set(sets in prop::array::uniform2(prop::collection::btree_set(0..24u32, 0..20))) {
            let convert = |set: &BTreeSet<u32>| set.iter().rev().map(|&entry| entry..entry + 1).collect::<EntrySet>();
            let ([left, right], [actual_left, actual_right]) = (&sets, sets.each_ref().map(convert));
            prop_assert_eq!(&actual_left.ranges().flatten().collect::<BTreeSet<_>>(), left);
            prop_assert_eq!(actual_left.union(&actual_right), convert(&(left | right)));
            prop_assert_eq!(actual_left.difference(&actual_right), convert(&(left - right)));
            prop_assert_eq!(actual_left.intersection(&actual_right), convert(&(left & right)));
            prop_assert_eq!(actual_left.is_subset(&actual_right), left.is_subset(right));
        }
    }
}
