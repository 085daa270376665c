//! Decides which additions of a repeated request are cancelled.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::{Slices, WriteTarget};
use crate::entry::RequestHash;
use crate::items::{Amount, Birth, Effect, SliceOperation, collect_slices, parse_slice};
use crate::serialization::compute_hash;
use crate::{BoardId, Entry, EntryRef, Stamp};

/// A hash of the additions of `entry` as its request names them, without births.
pub(crate) fn hash_additions(entry: EntryRef<'_>) -> u64 {
    compute_hash(&Vec::from_iter(negate_additions(entry).map(|(board, operation)| {
        (
            board,
            encode_operation(&SliceOperation { birth: Birth::Unknown, incarnation: Stamp(0), ..operation }),
        )
    })))
}

/// The request hashes and the slices of the compensations for `copies` of the request `hash`, which are ascending by stamp.
/// It omits those among `stored_hashes`.
///
/// One copy counts: that with the latest births among those that may be the first commit, or that add to a supply for which
/// `may_be_retried_create` holds. Such a create has discarded the addition of the first commit.
pub(crate) fn build_compensations(
    hash: RequestHash,
    copies: &[Entry],
    stored_hashes: &BTreeSet<u64>,
    may_be_retried_create: impl Fn(&WriteTarget) -> bool,
) -> Vec<(RequestHash, Slices)> {
    let mut groups = BTreeMap::<(Vec<(Birth, Stamp)>, Slices), (u64, bool)>::new();
    for (index, copy) in copies.iter().map(Entry::as_ref).enumerate() {
        let births =
            negate_additions(copy).map(|(_, operation)| (operation.birth, operation.incarnation)).collect();
        let operations = Vec::from_iter(
            negate_additions(copy).map(|(board, operation)| (board, encode_operation(&operation))),
        );
        let (copy_count, may_count) = groups.entry((births, collect_slices(&operations))).or_default();
        *copy_count += 1;
        *may_count |= index == 0
            || !follows_unknown_requests(copy)
            || negate_additions(copy).any(|(board, operation)| {
                may_be_retried_create(&WriteTarget::new(board, operation.key(), None))
            });
    }
    let (mut compensations, mut counted) = (Vec::new(), None);
    for ((_, slices), (copy_count, may_count)) in
        groups.into_iter().filter(|((_, slices), _)| !slices.is_empty())
    {
        // Only copies with the same births share an index, so a further copy changes no earlier hash.
        let hashes = (1..=copy_count).map(|index| hash.derive_hash(compute_hash(&slices)).derive_hash(index));
        for hash in hashes.filter(|hash| !stored_hashes.contains(&hash.0)) {
            counted = counted.max(Some((may_count, compensations.len())));
            compensations.push((hash, slices.clone()));
        }
    }
    if let Some((_, index)) = counted {
        compensations.remove(index);
    }
    compensations
}

/// Whether `slice` is the slice `compensation`, apart from its times.
pub(crate) fn is_same_compensation(slice: &[u8], compensation: &[u8]) -> bool {
    let list_effects = |slice| parse_slice(slice).map(|operation| (operation.key(), operation.effect));
    list_effects(slice).eq(list_effects(compensation))
}

/// Whether `entry` has reserved the stamp of a write-back, which shows that its author showed own entries without their hashes.
/// Any other copy may be the first commit, and the one with a lower stamp a retry from a slow clock.
fn follows_unknown_requests(entry: EntryRef<'_>) -> bool {
    entry.slices().flat_map(|(_, slice)| parse_slice(slice)).all(|operation| {
        operation.time.is_some_and(|time| time.stamp < entry.stamp && time.wall_s == entry.stamp.seconds())
    })
}

/// The operations that cancel the additions of `entry`, ascending by board and key.
fn negate_additions(entry: EntryRef<'_>) -> impl Iterator<Item = (BoardId, SliceOperation<'_>)> {
    let operations =
        entry.slices().flat_map(|(board, slice)| parse_slice(slice).map(move |operation| (board, operation)));
    operations.filter_map(|(board, operation)| match &operation.effect {
        Effect::Create { deltas, .. } | Effect::Update { deltas, .. } if !deltas.is_empty() => {
            let deltas = deltas.iter().map(|delta| Amount { value: delta.value.saturating_neg(), ..*delta });
            let effect = Effect::Update { fields: SmallVec::new(), deltas: deltas.collect() };
            Some((board, SliceOperation { stated_count: None, time: None, effect, ..operation }))
        }
        _ => None,
    })
}

fn encode_operation(operation: &SliceOperation<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    operation.write(&mut bytes);
    bytes
}
