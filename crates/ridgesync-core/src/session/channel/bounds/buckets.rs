//! Transfers a large table of rows in buckets, which the receiver requests and caches. So the transfer resumes in a
//! later session with any peer, and a device downloads only the buckets that differ from its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::items::bound_rows::{Row, TaskHash};
use crate::items::stamp_bounds::StampBounds;
use crate::session::channel::Inputs;
use crate::session::config::SessionError;
use crate::session::wire::bounds::{Bucket, RowsMessage, RowsOffer};
use crate::store::peer_cache::CacheKey;
use crate::types::serialization::serialize;
use crate::{Delivery, DotSet};

/// An offer cannot resume, so its digests take at most 2 KiB.
const MAX_BUCKET_COUNT: usize = 256;
const MIN_MEAN_ROW_COUNT: usize = 16;

/// The requested buckets have about this many rows together, which limits how long an alert waits behind them.
const WINDOW_ROW_COUNT: usize = 1_024;

/// After this many consecutive downloads that found no fewer buckets missing, a device declines as many offers.
const MAX_STALLED_COUNT: u32 = 4;

/// The receiver's side of a transfer.
pub(super) struct RowsDownload {
    digests: Vec<[u8; 8]>,
    /// The offered floor, and the rows of the buckets that are present.
    pub bounds: StampBounds,
    /// The indexes of the other buckets, of which the first `requested_count` have been requested.
    missing_indexes: VecDeque<u8>,
    requested_count: usize,
    max_requested_count: usize,
    /// Shared with the hub and with each other open download.
    token: Arc<()>,
}

/// The cached record of the downloads since the last complete one.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct DownloadProgress {
    min_missing_share: f32,
    stalled_count: u32,
}

impl RowsOffer {
    pub fn new(cut: DotSet, bounds: &StampBounds) -> Self {
        let bucket_count = count_buckets(bounds);
        let compute_digest = |index| Bucket::collect_rows(bounds, index, bucket_count).compute_digest();
        Self {
            cut: cut.into(),
            floor: bounds.floor(),
            row_count: bounds.count_rows() as u32,
            digests: (0..bucket_count).map(compute_digest).collect(),
        }
    }
}

impl Bucket {
    /// The bucket with `index` in the offer of `bounds`.
    pub fn from_offered(bounds: &StampBounds, index: u8) -> Result<Self, SessionError> {
        let (index, bucket_count) = (usize::from(index), count_buckets(bounds));
        (index < bucket_count).then(|| Self::collect_rows(bounds, index, bucket_count)).ok_or(
            SessionError::Unexpected { message: "a request for rows", circumstance: "with an unknown index" },
        )
    }

    fn collect_rows(bounds: &StampBounds, index: usize, bucket_count: usize) -> Self {
        let mut groups: BTreeMap<Row, Vec<TaskHash>> = BTreeMap::new();
        for (task, row) in bounds.list_rows(TaskHash::get_bucket_range(index, bucket_count)) {
            groups.entry(row.remove_dots()).or_default().push(*task);
        }
        Self(groups.into_iter().collect())
    }

    fn compute_digest(&self) -> [u8; 8] {
        xxh3_64(&serialize(self)).to_le_bytes()
    }

    fn insert_into(self, bounds: &mut StampBounds) {
        for (row, tasks) in self.0 {
            tasks.into_iter().for_each(|task| bounds.set_row(task, row.clone()));
        }
    }
}

impl RowsDownload {
    /// Takes each bucket of `offer` that this device has in its bounds or in its cache.
    pub fn new(offer: RowsOffer, inputs: &Inputs<'_>) -> Result<Self, SessionError> {
        let RowsOffer { floor, row_count, digests, .. } = offer;
        let bucket_count = digests.len();
        if !(1..=MAX_BUCKET_COUNT).contains(&bucket_count) {
            let circumstance = "with an invalid number of digests";
            return Err(SessionError::Unexpected { message: "an offer of rows", circumstance });
        }
        let mut own = inputs.state.remote().archived_bounds().bounds.clone();
        own.raise_floor(floor);
        let (mut bounds, mut missing_indexes) = (StampBounds::from_floor(floor), VecDeque::new());
        for (index, digest) in (0..=u8::MAX).zip(&digests) {
            let is_offered = |bucket: &Bucket| bucket.compute_digest() == *digest;
            let load_cached = || CacheKey::BoundsBucket(index).load_value(inputs.store).filter(is_offered);
            let own_bucket = Bucket::collect_rows(&own, index.into(), bucket_count);
            match Some(own_bucket).filter(is_offered).or_else(load_cached) {
                Some(bucket) => bucket.insert_into(&mut bounds),
                None => missing_indexes.push_back(index),
            }
        }
        let max_requested_count = (WINDOW_ROW_COUNT * bucket_count / (row_count as usize).max(1)).max(2);
        let token = inputs.hub.clone_rows_download_token();
        Ok(Self { digests, bounds, missing_indexes, requested_count: 0, max_requested_count, token })
    }

    pub fn is_complete(&self) -> bool {
        self.missing_indexes.is_empty()
    }

    /// Records the start of this download. Returns false if rows change faster than this device's meetings carry them.
    pub fn record_attempt(&self, inputs: &Inputs<'_>, deliveries: &mut Vec<Delivery>) -> bool {
        // Concurrent downloads are one attempt.
        if Arc::strong_count(&self.token) > 2 {
            return true;
        }
        let missing_share = self.missing_indexes.len() as f32 / self.digests.len() as f32;
        let earlier: Option<DownloadProgress> = CacheKey::BoundsDownload.load_value(inputs.store);
        let progress = match earlier.filter(|earlier| earlier.min_missing_share <= missing_share) {
            Some(earlier) if earlier.stalled_count + 1 < 2 * MAX_STALLED_COUNT => {
                DownloadProgress { stalled_count: earlier.stalled_count + 1, ..earlier }
            }
            _ => DownloadProgress { min_missing_share: missing_share, stalled_count: 0 },
        };
        deliveries.push(CacheKey::BoundsDownload.store_value(&progress));
        progress.stalled_count < MAX_STALLED_COUNT
    }

    /// The next request, once half of the window is free.
    pub fn poll_request(&mut self) -> Option<RowsMessage> {
        let end = self.missing_indexes.len().min(self.max_requested_count);
        (self.requested_count < end && self.requested_count <= self.max_requested_count / 2).then(|| {
            let start = std::mem::replace(&mut self.requested_count, end);
            RowsMessage::Request(self.missing_indexes.range(start..end).copied().collect())
        })
    }

    pub fn receive_bucket(&mut self, bucket: Bucket) -> Result<Delivery, SessionError> {
        let digest = bucket.compute_digest();
        let is_requested = |index: &mut u8| self.digests[usize::from(*index)] == digest;
        let Some(index) = self.missing_indexes.pop_front_if(is_requested) else {
            return Err(SessionError::Unexpected {
                message: "a bucket",
                circumstance: "with another digest",
            });
        };
        self.requested_count -= 1;
        let delivery = CacheKey::BoundsBucket(index).store_value(&bucket);
        bucket.insert_into(&mut self.bounds);
        Ok(delivery)
    }
}

pub(super) fn has_cached_download(inputs: &Inputs<'_>) -> bool {
    CacheKey::BoundsDownload.load_value::<DownloadProgress>(inputs.store).is_some()
}

/// The deliveries that empty the cache, once the replica has the rows.
pub(super) fn list_cache_removals() -> impl Iterator<Item = Delivery> {
    (0..=u8::MAX).map(CacheKey::BoundsBucket).chain([CacheKey::BoundsDownload]).map(CacheKey::remove_value)
}

fn count_buckets(bounds: &StampBounds) -> usize {
    bounds.count_rows().div_ceil(2 * MIN_MEAN_ROW_COUNT).next_power_of_two().min(MAX_BUCKET_COUNT)
}
