//! Memoizes operations on large [`DotSet`]s, for a thread that runs many replicas with nearly the same sets.

use std::any::Any;
use std::cell::RefCell;

use foldhash::HashMap;

use crate::{DotRange, DotSet};

/// An operation with a shorter operand costs less than its look-up.
const MIN_RANGE_COUNT: usize = 256;

/// The cache starts anew once its sets have this many ranges: 64 MiB.
const MAX_RANGE_COUNT: usize = 4 << 20;

thread_local! {
    static CACHE: RefCell<Option<SetCache>> = const { RefCell::new(None) };
}

/// Calls `run`, and meanwhile computes each operation on large sets once. No result changes.
///
/// A node leaves this off, since it takes up to 64 MiB. It shortens a simulation of thousands of writers
/// (journal/simulator.md).
pub fn with_set_cache<T>(run: impl FnOnce() -> T) -> T {
    let outer = CACHE.replace(Some(SetCache::default()));
    let result = run();
    CACHE.set(outer);
    result
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum SetOperation {
    IsSubset,
    Union,
    Intersection,
    Difference,
    Encode,
}

/// Returns `compute(left, right)`, which must depend only on `operation` and on the contents of both sets.
#[inline]
pub(crate) fn memoize_operation<T: Any + Clone>(
    operation: SetOperation,
    [left, right]: [&DotSet; 2],
    compute: impl FnOnce(&DotSet, &DotSet) -> T,
) -> T {
    let is_large = |set: &DotSet| set.count_ranges() >= MIN_RANGE_COUNT;
    // An encoding against a short reference is the most expensive one.
    let is_expensive = is_large(left) && (is_large(right) || operation == SetOperation::Encode);
    let Some(mut cache) = is_expensive.then(|| CACHE.take()).flatten() else { return compute(left, right) };
    if cache.range_count > MAX_RANGE_COUNT {
        cache = SetCache::default();
    }
    let [left, right] = [left, right].map(|set| cache.intern_set(set));
    let key = (operation, [&left, &right].map(|set| set.get_address()));
    let compute_result = || -> Box<dyn Any> {
        let result: Box<dyn Any> = Box::new(compute(&left, &right));
        let is_new = |set: &&DotSet| !cache.by_address.contains_key(&set.get_address());
        cache.range_count += result.downcast_ref().filter(is_new).map_or(0, |set| set.count_ranges());
        result
    };
    let result = cache.results.entry(key).or_insert_with(compute_result).downcast_ref().cloned();
    CACHE.set(Some(cache));
    result.expect("each operation has one result type")
}

/// The address of a set's ranges. The cache keeps the set alive, so that no other gets that address.
type Address = *const DotRange;

#[derive(Default)]
struct SetCache {
    /// Each set seen, with the first one that had the same content.
    by_address: HashMap<Address, [DotSet; 2]>,
    /// Those first sets, by range count and dot count.
    by_size: HashMap<(usize, u64), Vec<DotSet>>,
    results: HashMap<(SetOperation, [Address; 2]), Box<dyn Any>>,
    range_count: usize,
}

impl SetCache {
    fn intern_set(&mut self, set: &DotSet) -> DotSet {
        let [_, interned] = self.by_address.entry(set.get_address()).or_insert_with(|| {
            self.range_count += set.count_ranges();
            let candidates = self.by_size.entry((set.count_ranges(), set.count_dots())).or_default();
            let equal = candidates.iter().find(|candidate| *candidate == set).cloned();
            candidates.extend(equal.is_none().then(|| set.clone()));
            [set.clone(), equal.unwrap_or_else(|| set.clone())]
        });
        interned.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode_dot_set;
    use crate::{Dot, WriterId};

    #[test]
    fn the_cache_changes_no_result_for_sets_of_equal_size() {
        let create_vector = |longer_writer: u64| {
            let create_dot = |writer| Dot::new(WriterId(writer), 1 + u32::from(writer == longer_writer));
            DotSet::from_prefixes((0..MIN_RANGE_COUNT as u64).map(create_dot))
        };
        let compute_results = || {
            let operands = (0..18).map(|index| [index % 3, index / 3 % 3].map(create_vector));
            Vec::from_iter(operands.map(|[left, right]| {
                let sets = [left.union(&right), left.intersection(&right), left.difference(&right)];
                (sets, left.is_subset(&right), encode_dot_set(&left, &right))
            }))
        };
        assert_eq!(with_set_cache(compute_results), compute_results());
    }
}
