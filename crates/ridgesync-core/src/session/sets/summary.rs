//! Describes an archived cut by the number of entries of each device, whatever the number of its writers.
//!
//! A writer's first entry depends on the last one of the device's previous writer, so a cut has each device's
//! oldest entries, and an archive can find them in its log. That fails if a restored disk has forked a device's
//! history or if the archive lacks entries, so the archive accepts its result only if the hash is equal.

use serde::{Deserialize, Serialize};

use crate::causality::select_prefix_by_stamp;
use crate::codec::{decode_device_counts, encode_device_counts};
use crate::dot_set::get_bucket;
use crate::state::State;
use crate::store::StoreReader;
use crate::{DecodeError, DotSet};

/// A summary saves about 4 bytes for each writer that the reference lacks. With fewer of those, that is not worth
/// the risk of a round trip.
const MIN_NEW_WRITER_COUNT: usize = 512;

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
        let vector = select_prefix_by_stamp(&state.visible, &counts, &[&state.expired, reference], store);
        Ok(if hash_vector(&vector) == self.hash { Ok(vector) } else { Err(BucketHashes::new(&vector)) })
    }
}

/// For each bucket of devices, a hash of their ranges in a vector. A collision causes another rejection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BucketHashes(Vec<[u8; 2]>);

impl BucketHashes {
    fn new(vector: &DotSet) -> Self {
        Self(vector.compute_bucket_hashes().into_iter().map(|hash| (hash as u16).to_le_bytes()).collect())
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
                let is_equal = |device| actual.get(get_bucket(device)) == expected.get(get_bucket(device));
                cut.filter_devices(is_equal).union(&reference.filter_devices(|device| !is_equal(device)))
            }
            Self::Nothing => return None,
        };
        (vector.count_ranges() >= reference.count_ranges() + MIN_NEW_WRITER_COUNT).then_some(vector)
    }
}

fn hash_vector(vector: &DotSet) -> [u8; 16] {
    vector.compute_hash().to_le_bytes()
}
