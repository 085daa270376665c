//! Recognizes the *corrections* with which release 0.5 undid a copy: a compensation has the opposite additions, and a write-back
//! has the overwritten values. They are void with that copy, which would otherwise be undone twice.

use smallvec::SmallVec;

use super::RequestCopy;
use crate::entry::RequestHash;
use crate::items::{Amount, Effect, SliceOperation, parse_slice};
use crate::types::serialization::compute_hash;
use crate::{Dot, EntryRef};

/// The request hash of every write-back.
pub(crate) const WRITE_BACK_HASH: RequestHash = RequestHash(1);

/// Adds the whole `entry` to `copies` if it corrects any of them. Returns the corrected copy, if only one fits.
pub(crate) fn add_correction(copies: &mut Vec<RequestCopy>, entry: EntryRef<'_>) -> Option<Dot> {
    let hash = entry.request_hash()?;
    let is_corrected = |copy: &&RequestCopy| match hash {
        WRITE_BACK_HASH => is_write_back_of(entry, copy),
        _ => {
            copy.dot.writer.device() == entry.dot.writer.device()
                && copy.list_compensation_hashes(copies.len()).any(|other| other == hash)
        }
    };
    let corrected = Vec::from_iter(copies.iter().filter(is_corrected).map(|copy| copy.dot));
    if !corrected.is_empty() && copies.iter().all(|copy| copy.dot != entry.dot) {
        copies.push(RequestCopy { is_correction: true, ..RequestCopy::new(entry) });
        copies.sort();
    }
    corrected.first().copied().filter(|_| corrected.len() == 1)
}

/// Whether each stamp that `entry` writes directly follows that of `copy` on the same item.
fn is_write_back_of(entry: EntryRef<'_>, copy: &RequestCopy) -> bool {
    entry.slices().all(|(board, slice)| {
        parse_slice(slice).all(|operation| {
            let mut writes = copy.writes.iter().filter(|write| write.may_name_item(board, operation.key()));
            writes.any(|write| write.stamp.successor() == operation.get_stamp(entry.stamp))
        })
    })
}

/// The request hashes that the corrections of `copies` can have.
pub(crate) fn list_correction_hashes(copies: &[RequestCopy]) -> impl Iterator<Item = RequestHash> {
    copies.iter().flat_map(|copy| copy.list_compensation_hashes(copies.len())).chain([WRITE_BACK_HASH])
}

impl RequestCopy {
    /// The request hashes that its compensations can have, if the request has `copy_count` copies.
    fn list_compensation_hashes(&self, copy_count: usize) -> impl Iterator<Item = RequestHash> {
        let seeds = self.compensation_seed.into_iter();
        seeds.flat_map(move |seed| {
            (1..=copy_count as u64).map(move |index| RequestHash(seed).derive_hash(index))
        })
    }
}

/// A hash of the request hash of `entry`, and of the slices with its opposite additions.
pub(super) fn compute_compensation_seed(entry: EntryRef<'_>) -> Option<u64> {
    let mut slices = Vec::from_iter(entry.slices().map(|(board, slice)| (board, negate_additions(slice))));
    slices.retain(|(_, slice)| !slice.is_empty());
    Some(entry.request_hash().filter(|_| !slices.is_empty())?.derive_hash(compute_hash(&slices)).0)
}

fn negate_additions(slice: &[u8]) -> Vec<u8> {
    let mut negated = Vec::new();
    for operation in parse_slice(slice) {
        if let Effect::Create { deltas, .. } | Effect::Update { deltas, .. } = &operation.effect
            && !deltas.is_empty()
        {
            let deltas = deltas.iter().map(|delta| Amount { value: delta.value.saturating_neg(), ..*delta });
            let effect = Effect::Update { fields: SmallVec::new(), deltas: deltas.collect() };
            SliceOperation {
                stated_count: None,
                time: None,
                field_stamps: Vec::new(),
                dot: None,
                facts: None,
                effect,
                ..operation
            }
            .write(&mut negated);
        }
    }
    negated
}
