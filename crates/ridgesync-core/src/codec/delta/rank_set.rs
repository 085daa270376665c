//! A set of indices with the rank of each in constant time.

use crate::codec::entropy::counts::find_last_index;

const WORD_BITS: usize = 64;
const WORDS_PER_BLOCK: usize = 64;

/// A set of the indices below a length. It only grows.
pub struct RankSet {
    words: Vec<u64>,
    /// For each word, the members in the earlier words of its block.
    word_ranks: Vec<[u16; WORDS_PER_BLOCK]>,
    /// For each block, the members in the earlier ones.
    block_ranks: Vec<u32>,
}

impl RankSet {
    /// The empty set. [`RankSet::count_below`] also takes `length` itself.
    pub fn new(length: usize) -> Self {
        let block_count = length / (WORD_BITS * WORDS_PER_BLOCK) + 1;
        let words = vec![0; block_count * WORDS_PER_BLOCK];
        Self { words, word_ranks: vec![[0; WORDS_PER_BLOCK]; block_count], block_ranks: vec![0; block_count] }
    }

    #[inline]
    pub fn contains(&self, index: u32) -> bool {
        self.words[index as usize / WORD_BITS] >> (index as usize % WORD_BITS) & 1 == 1
    }

    /// Adds `index`, which is not a member.
    #[inline]
    pub fn insert(&mut self, index: u32) {
        let word = index as usize / WORD_BITS;
        self.words[word] |= 1 << (index as usize % WORD_BITS);
        let position = (word % WORDS_PER_BLOCK) as u16;
        (0..)
            .zip(&mut self.word_ranks[word / WORDS_PER_BLOCK])
            .for_each(|(other, rank)| *rank += u16::from(other > position));
        self.block_ranks[word / WORDS_PER_BLOCK + 1..].iter_mut().for_each(|rank| *rank += 1);
    }

    /// The number of indices below `index` that are members if `is_member`, and otherwise that are not.
    #[inline]
    pub fn count_below(&self, index: u32, is_member: bool) -> u32 {
        let word = index as usize / WORD_BITS;
        let count = self.count_below_word(word, true)
            + (self.words[word] & ((1 << (index as usize % WORD_BITS)) - 1)).count_ones();
        if is_member { count } else { index - count }
    }

    /// The member, or the other index, for which [`RankSet::count_below`] gives `rank`. It must exist.
    #[inline]
    pub fn find_index(&self, rank: u32, is_member: bool) -> u32 {
        let word =
            find_last_index(0..self.words.len(), |word| self.count_below_word(word, is_member) <= rank);
        let bits = if is_member { self.words[word] } else { !self.words[word] };
        let rank = rank - self.count_below_word(word, is_member);
        (word * WORD_BITS
            + find_last_index(0..WORD_BITS, |bit| (bits & ((1 << bit) - 1)).count_ones() <= rank))
            as u32
    }

    #[inline]
    fn count_below_word(&self, word: usize, is_member: bool) -> u32 {
        let block = word / WORDS_PER_BLOCK;
        let count = self.block_ranks[block] + u32::from(self.word_ranks[block][word % WORDS_PER_BLOCK]);
        if is_member { count } else { (word * WORD_BITS) as u32 - count }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ranks_and_indices_agree_with_a_list(members in prop::collection::btree_set(0..9000u32, 0..300)) {
            let mut set = RankSet::new(9000);
            members.iter().for_each(|&index| set.insert(index));
            let others = BTreeSet::from_iter((0..9000).filter(|index| !members.contains(index)));
            for (indices, is_member) in [(members, true), (others, false)] {
                prop_assert_eq!(set.count_below(9000, is_member) as usize, indices.len());
                for (rank, index) in (0..).zip(indices) {
                    let actual = (set.contains(index), set.count_below(index, is_member), set.find_index(rank, is_member));
                    prop_assert_eq!(actual, (is_member, rank, index));
                }
            }
        }
    }
}
