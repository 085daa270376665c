//! A hash table that has short words inside its buckets. A search takes one cache miss, where that of an `Interner` takes three.

use std::hash::BuildHasher;

/// The longest word in the table.
pub const MAX_SHORT_LENGTH: usize = 12;

/// A bucket has a [`Key`] in its high bits, and the word's index in these low ones. An empty one is 0.
const INDEX_BITS: u32 = 24;

/// The bytes of a word, and its length.
#[derive(Clone, Copy)]
pub struct Key(u128);

impl Key {
    /// The key of the first [`MAX_SHORT_LENGTH`] bytes of `word`.
    #[inline]
    pub fn new(word: &[u8]) -> Self {
        let length = word.len().min(MAX_SHORT_LENGTH);
        // Three parts that may overlap cover the word, so that no loop depends on its length.
        let bytes = if length >= 4 {
            let read_part =
                |start: usize| word[start..].first_chunk().map_or(0, |part| u32::from_le_bytes(*part));
            [read_part(0), read_part(length / 2 - 2), read_part(length - 4)]
        } else {
            [0, 1, 2].map(|index| word.get(index).copied().unwrap_or(0).into())
        };
        Self(bytes.into_iter().fold(length as u128 + 1, |key, part| key << u32::BITS | u128::from(part)))
    }
}

/// The indices of short words, with linear probing.
pub struct ShortWords {
    /// Its length is a power of two, and at least a fifth of it is empty.
    buckets: Vec<u128>,
    hasher: foldhash::fast::RandomState,
}

impl ShortWords {
    /// Takes the short ones of fewer than 2^24 `words`. The first ones are the fastest to find.
    pub fn new<'a>(words: impl ExactSizeIterator<Item = &'a [u8]>) -> Self {
        let buckets = vec![0; (words.len() * 5 / 4 + 1).next_power_of_two()];
        let mut table = Self { buckets, hasher: Default::default() };
        for (index, word) in (0..).zip(words).filter(|(_, word)| word.len() <= MAX_SHORT_LENGTH) {
            let key = Key::new(word);
            let position = table.find_bucket(key);
            if table.buckets[position] == 0 {
                table.buckets[position] = key.0 << INDEX_BITS | index;
            }
        }
        table
    }

    /// Loads into the CPU's cache what the searches for `keys` read first.
    #[inline]
    pub fn prefetch(&self, keys: &[Key]) {
        std::hint::black_box(keys.iter().fold(0, |sum, &key| sum ^ self.buckets[self.get_start(key)] as u64));
    }

    /// The lowest index of the word with `key`.
    #[inline]
    pub fn find(&self, key: Key) -> Option<u32> {
        let bucket = self.buckets[self.find_bucket(key)];
        (bucket != 0).then_some(bucket as u32 % (1 << INDEX_BITS))
    }

    #[inline]
    fn get_start(&self, key: Key) -> usize {
        self.hasher.hash_one(key.0) as usize & (self.buckets.len() - 1)
    }

    /// The position of the bucket of `key`, or else of the empty one that would get it.
    #[inline]
    fn find_bucket(&self, key: Key) -> usize {
        let mut position = self.get_start(key);
        while self.buckets[position] >> INDEX_BITS != key.0 && self.buckets[position] != 0 {
            position = (position + 1) & (self.buckets.len() - 1);
        }
        position
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_of_two_letters_has_its_own_index() {
        let spell_word =
            |number: u32| Vec::from_iter((0..number.ilog2()).map(|bit| (number >> bit & 1) as u8));
        let words = Vec::from_iter((1..2 << MAX_SHORT_LENGTH).map(spell_word));
        let table = ShortWords::new(words.iter().step_by(3).map(Vec::as_slice));
        for (index, word) in (0..).zip(&words) {
            assert_eq!(table.find(Key::new(word)), (index % 3 == 0).then_some(index / 3), "word {word:?}");
        }
    }
}
