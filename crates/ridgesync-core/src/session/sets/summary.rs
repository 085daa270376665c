//! Describes an archived cut by the number of entries of each device, whatever the number of its writers.
//!
//! A writer's first entry depends on the last one of the device's previous writer, so a cut has each device's
//! oldest entries, and an archive can find them in its log. That fails if a restored disk has forked a device's
//! history or if the archive lacks entries, so the archive accepts its result only if the hash is equal.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::codec::{decode_device_counts, encode_device_counts};
use crate::state::{State, serialize};
use crate::store::StoreReader;
use crate::{DecodeError, DotRange, DotSet};

/// A summary saves about 4 bytes for each writer that the reference lacks. With fewer of those, that is not worth
/// the risk of a round trip.
const MIN_NEW_WRITER_COUNT: usize = 512;

/// After a rejection, only the writers of the buckets of devices that differ are listed.
const BUCKET_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CutSummary {
    /// [`DotSet::count_by_device`], coded against that of the reference.
    counts: Vec<u8>,
    hash: [u8; 16],
}

impl CutSummary {
    /// Describes `vector` to an archive that knows `reference`.
    pub fn new(vector: &DotSet, reference: &DotSet) -> Self {
        let counts = encode_device_counts(&vector.count_by_device(), &reference.count_by_device());
        Self { counts, hash: hash_vector(vector) }
    }

    /// The described vector, or else the hashes of the different one that this archive has found.
    pub fn expand(
        &self,
        reference: &DotSet,
        state: &State,
        store: &dyn StoreReader,
    ) -> Result<Result<DotSet, BucketHashes>, DecodeError> {
        let counts = decode_device_counts(&self.counts, &reference.count_by_device())?;
        let base = select_base(&counts, [&state.expired, reference]);
        let vector = add_oldest_entries(&base, &state.visible.difference(&base), &counts, store);
        Ok(if hash_vector(&vector) == self.hash { Ok(vector) } else { Err(BucketHashes::new(&vector)) })
    }
}

/// For each bucket of devices, a hash of their ranges in a vector. A collision causes another rejection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BucketHashes(Vec<[u8; 2]>);

impl BucketHashes {
    fn new(vector: &DotSet) -> Self {
        let mut hashes = [0; BUCKET_COUNT];
        for range in vector.ranges() {
            hashes[get_bucket(&range)] ^= xxh3_64_with_seed(&range.writer.0.to_le_bytes(), range.last.into());
        }
        Self(hashes.map(|hash| (hash as u16).to_le_bytes()).to_vec())
    }
}

/// What a session's next summary describes.
#[derive(Debug, Default)]
pub enum SummaryAttempt {
    #[default]
    WholeCut,
    /// The buckets in which the archive's result, which has these hashes, was right.
    EqualBuckets(BucketHashes),
    Nothing,
}

impl SummaryAttempt {
    pub fn record_rejection(&mut self, hashes: BucketHashes) {
        *self = if matches!(self, Self::WholeCut) { Self::EqualBuckets(hashes) } else { Self::Nothing };
    }

    /// The vector to describe so that `cut` can be coded against it, unless `reference` serves as well.
    pub fn select_vector(&self, cut: &DotSet, reference: &DotSet) -> Option<DotSet> {
        let vector = match self {
            Self::WholeCut => cut.clone(),
            Self::EqualBuckets(BucketHashes(actual)) => {
                let BucketHashes(expected) = BucketHashes::new(cut);
                let is_equal =
                    |range: &DotRange| actual.get(get_bucket(range)) == expected.get(get_bucket(range));
                cut.filter_ranges(is_equal).union(&reference.filter_ranges(|range| !is_equal(range)))
            }
            Self::Nothing => return None,
        };
        (vector.count_ranges() >= reference.count_ranges() + MIN_NEW_WRITER_COUNT).then_some(vector)
    }
}

/// For each device, its longest part of any of `cuts` that is within its count; of equal ones, the last. The log
/// is read only for the writers beyond that.
fn select_base(counts: &DotSet, cuts: [&DotSet; 2]) -> DotSet {
    let cuts = cuts.map(|cut| (cut, cut.count_by_device()));
    let select_part = |count: DotRange| {
        let lengths = cuts.iter().map(|(cut, lengths)| (lengths.get_prefix_length(count.writer), cut));
        let longest = lengths.filter(|(length, _)| *length <= count.last).max_by_key(|(length, _)| *length);
        longest.map_or(&[][..], |(_, cut)| cut.get_device_ranges(count.writer.device()))
    };
    counts.ranges().flat_map(select_part).copied().collect()
}

/// `base` with as many of each device's `candidates` as bring it to its count, by the age of their writers.
fn add_oldest_entries(
    base: &DotSet,
    candidates: &DotSet,
    counts: &DotSet,
    store: &dyn StoreReader,
) -> DotSet {
    let missing = counts.difference(&base.count_by_device());
    let get_candidates = |missing: DotRange| candidates.get_device_ranges(missing.writer.device());
    let unordered = missing.ranges().map(get_candidates).filter(|ranges| ranges.len() > 1);
    let first_dots: Vec<DotRange> = unordered.flatten().map(|range| range.first_dot().into()).collect();
    let mut stamps = HashMap::default();
    // An unreadable entry gives a wrong order, which the hash detects.
    let _ = store.scan_entries(&first_dots, &mut |entry| _ = stamps.insert(entry.dot.writer, entry.stamp));

    let mut added = Vec::new();
    for missing in missing.ranges() {
        let (mut ranges, mut missing_count) = (get_candidates(missing).to_vec(), missing.count_dots());
        ranges.sort_by_cached_key(|range| stamps.get(&range.writer));
        for range in ranges {
            let count = range.count_dots().min(missing_count);
            added.extend((count > 0).then(|| DotRange { last: range.first + (count - 1), ..range }));
            missing_count -= count;
        }
    }
    base.union(&added.into_iter().collect())
}

fn hash_vector(vector: &DotSet) -> [u8; 16] {
    xxh3_128(&serialize(vector)).to_le_bytes()
}

fn get_bucket(range: &DotRange) -> usize {
    range.writer.device().0 as usize % BUCKET_COUNT
}
