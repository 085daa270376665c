//! Sets of symbols that grow as a stream introduces them.

use std::hash::BuildHasher;

use super::counts::{DenseCounts, UNIT};
use super::numbers::BitModel;
use super::range_coder::Coder;

/// The number of buckets for the first string.
const MIN_BUCKET_COUNT: usize = 8;

/// Numbers distinct byte strings from 0.
#[derive(Default)]
pub struct Interner {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    /// A hash table with linear probing, so that [`Interner::prefetch`] knows where a search starts. Its length is 0 or a
    /// power of two, and at least a quarter of it is empty.
    buckets: Vec<Bucket>,
    hasher: foldhash::fast::RandomState,
}

#[derive(Clone, Copy)]
struct Bucket {
    symbol: u32,
    /// That of the symbol's string, so that growing the table reads no strings.
    hash: u32,
}

impl Bucket {
    const EMPTY: Self = Self { symbol: u32::MAX, hash: 0 };

    #[inline]
    fn is_empty(self) -> bool {
        self.symbol == Self::EMPTY.symbol
    }
}

impl Interner {
    /// The number of strings.
    #[inline]
    pub fn len(&self) -> u32 {
        self.ends.len() as u32
    }

    /// The string of `symbol`.
    #[inline]
    pub fn get(&self, symbol: u32) -> &[u8] {
        let start = self.ends.get((symbol as usize).wrapping_sub(1)).copied().unwrap_or(0);
        &self.bytes[start as usize..self.ends[symbol as usize] as usize]
    }

    /// The lowest symbol of `string`.
    #[inline]
    pub fn find(&self, string: &[u8]) -> Option<u32> {
        self.find_hashed(string, self.compute_hash(string))
    }

    /// The argument of [`Interner::find_hashed`] and [`Interner::prefetch`] for `string`.
    #[inline]
    pub fn compute_hash(&self, string: &[u8]) -> u32 {
        self.hasher.hash_one(string) as u32
    }

    /// Like [`Interner::find`], for a `string` that has `hash`.
    #[inline]
    pub fn find_hashed(&self, string: &[u8], hash: u32) -> Option<u32> {
        let bucket = *self.buckets.get(self.find_bucket(string, hash))?;
        (!bucket.is_empty()).then_some(bucket.symbol)
    }

    /// Loads into the CPU's cache what the searches for `hashes` read first. A search has three dependent misses, and
    /// those of different searches overlap only in a loop without unpredictable branches.
    #[inline]
    pub fn prefetch(&self, hashes: impl Iterator<Item = u32>) {
        let (Some(last_end), Some(last_byte)) =
            (self.ends.len().checked_sub(1), self.bytes.len().checked_sub(1))
        else {
            return;
        };
        let read_string = |hash| {
            let symbol = self.buckets[self.get_index(hash as usize)].symbol as usize;
            self.bytes[(self.ends[symbol.min(last_end)] as usize).wrapping_sub(1).min(last_byte)]
        };
        std::hint::black_box(hashes.fold(0, |sum, hash| sum ^ read_string(hash)));
    }

    /// Gives `string`, which should be new, the next symbol.
    pub fn push(&mut self, string: &[u8]) -> u32 {
        let (symbol, hash) = (self.len(), self.compute_hash(string));
        if 4 * self.ends.len() >= 3 * self.buckets.len() {
            self.grow_table();
        }
        let index = self.find_bucket(string, hash);
        if self.buckets[index].is_empty() {
            self.buckets[index] = Bucket { symbol, hash };
        }
        self.bytes.extend_from_slice(string);
        self.ends.push(self.bytes.len() as u32);
        symbol
    }

    /// The index of the bucket of `string`, or else of the empty one that would get it.
    #[inline]
    fn find_bucket(&self, string: &[u8], hash: u32) -> usize {
        self.probe_buckets(hash, |bucket| bucket.hash == hash && self.get(bucket.symbol) == string)
    }

    /// The first index for `hash` whose bucket `is_match`, is empty or does not exist.
    #[inline]
    fn probe_buckets(&self, hash: u32, is_match: impl Fn(Bucket) -> bool) -> usize {
        let mut index = self.get_index(hash as usize);
        while self.buckets.get(index).is_some_and(|&bucket| !bucket.is_empty() && !is_match(bucket)) {
            index = self.get_index(index + 1);
        }
        index
    }

    #[inline]
    fn get_index(&self, position: usize) -> usize {
        position & self.buckets.len().saturating_sub(1)
    }

    #[cold]
    fn grow_table(&mut self) {
        let buckets = vec![Bucket::EMPTY; MIN_BUCKET_COUNT.max(2 * self.buckets.len())];
        for bucket in
            std::mem::replace(&mut self.buckets, buckets).into_iter().filter(|bucket| !bucket.is_empty())
        {
            let index = self.probe_buckets(bucket.hash, |_| false);
            self.buckets[index] = bucket;
        }
    }
}

/// A distribution over the symbols introduced so far, with an escape for the next one.
#[derive(Default)]
pub struct Vocabulary {
    symbol_count: u32,
    is_new: BitModel,
    counts: DenseCounts,
}

impl Vocabulary {
    /// Codes a known symbol, or `None`. After `None` the caller codes the new symbol's meaning, and its number
    /// is the count of earlier symbols.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, symbol: Option<u32>) -> Option<u32> {
        if self.symbol_count == 0 || self.is_new.code_drifting(coder, symbol.is_none()) {
            self.observe(self.symbol_count);
            return None;
        }
        Some(self.counts.code(coder, (symbol.unwrap_or(0), self.symbol_count), 1))
    }

    /// Counts `symbol`, which is known or the next one, without coding it.
    #[inline]
    pub fn observe(&mut self, symbol: u32) {
        self.counts.add(symbol, UNIT);
        self.symbol_count = self.symbol_count.max(symbol + 1);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn an_interner_finds_the_lowest_symbol_of_each_string(
            strings in prop::collection::vec(prop::collection::vec(0..4u8, 0..5), 0..300),
        ) {
            let mut interner = Interner::default();
            for (index, string) in strings.iter().enumerate() {
                interner.prefetch([interner.compute_hash(string)].into_iter());
                let expected = strings[..index].iter().position(|other| other == string);
                prop_assert_eq!(interner.find(string), expected.map(|index| index as u32));
                prop_assert_eq!(interner.push(string), index as u32);
                prop_assert_eq!(interner.get(index as u32), &string[..]);
            }
        }
    }
}
