//! The tails of stamps that exceed their 128 bits (journal/decisions/long-stamps.md).
//!
//! Such a tail has its last element, and the index of the others in a table of this process. All writes that follow the same
//! future times share one row, so the table grows only where a slower clock overwrites such a stamp. No format has an index.

use std::sync::{LazyLock, PoisonError, RwLock};

use foldhash::HashMap;

use super::{LOGARITHM_BITS, Stamp, TailElement};

type Prefix = &'static [TailElement];

#[derive(Default)]
struct PrefixTable {
    prefixes: Vec<Prefix>,
    indexes: HashMap<Prefix, usize>,
}

static TABLE: LazyLock<RwLock<PrefixTable>> = LazyLock::new(RwLock::default);

/// The code of an element never starts with `LOGARITHM_BITS` zeros.
pub(super) fn is_long_tail(tail: (u64, u64)) -> bool {
    tail.0 != 0 && tail.0.leading_zeros() >= LOGARITHM_BITS
}

/// The index of `prefix` plus 1, and `last`. Equal elements give equal results.
#[cold]
pub(super) fn encode_long_tail(prefix: &[TailElement], last: TailElement) -> (u64, u64) {
    let mut table = TABLE.write().unwrap_or_else(PoisonError::into_inner);
    let PrefixTable { prefixes, indexes } = &mut *table;
    let index = indexes.get(prefix).copied().unwrap_or_else(|| {
        let prefix: Prefix = Box::leak(prefix.into());
        indexes.insert(prefix, prefixes.len());
        prefixes.push(prefix);
        prefixes.len() - 1
    });
    (index as u64 + 1, last.distance_s << Stamp::COUNTER_BITS | last.counter)
}

/// Reverses [`encode_long_tail`].
#[cold]
pub(super) fn decode_long_tail(tail: (u64, u64)) -> (Prefix, TailElement) {
    let prefix = TABLE.read().unwrap_or_else(PoisonError::into_inner).prefixes[tail.0 as usize - 1];
    let counter = tail.1 & ((1 << Stamp::COUNTER_BITS) - 1);
    (prefix, TailElement { distance_s: tail.1 >> Stamp::COUNTER_BITS, counter })
}
