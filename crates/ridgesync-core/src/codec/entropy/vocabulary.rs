//! Sets of symbols that grow as a stream introduces them.

use std::hash::BuildHasher;

use hashbrown::HashTable;

use super::counts::{DenseCounts, UNIT};
use super::numbers::BitModel;
use super::range_coder::Coder;

/// Numbers distinct byte strings from 0.
#[derive(Default)]
pub struct Interner {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    /// Each symbol with its hash, so that growing the table reads no strings.
    symbols: HashTable<(u32, u32)>,
    hasher: foldhash::fast::RandomState,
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
        self.find_hashed(string, self.hasher.hash_one(string) as u32)
    }

    /// Gives `string`, which should be new, the next symbol.
    pub fn push(&mut self, string: &[u8]) -> u32 {
        let (symbol, hash) = (self.len(), self.hasher.hash_one(string) as u32);
        self.bytes.extend_from_slice(string);
        self.ends.push(self.bytes.len() as u32);
        if self.find_hashed(string, hash).is_none() {
            self.symbols.insert_unique(spread_hash(hash), (symbol, hash), |&(_, hash)| spread_hash(hash));
        }
        symbol
    }

    #[inline]
    fn find_hashed(&self, string: &[u8], hash: u32) -> Option<u32> {
        let is_match = |&(symbol, other): &(u32, u32)| other == hash && self.get(symbol) == string;
        self.symbols.find(spread_hash(hash), is_match).map(|&(symbol, _)| symbol)
    }
}

fn spread_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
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
