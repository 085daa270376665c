//! The first sets of a session, which both sides must have without sending them.
//!
//! The dialer names a cut by the number of entries of each device. A writer's first entry depends on the last one of
//! the device's previous writer, so a cut has each device's oldest entries, and the listener finds them among the dots
//! that it knows. That fails if the listener lacks some, or if a restored disk has forked a device's history, so it
//! accepts its result only if the hash is equal. The counts are coded against a baseline from an earlier session.

use serde::{Deserialize, Serialize};

use crate::causality::select_prefix_by_stamp;
use crate::codec::{decode_device_counts, encode_device_counts};
use crate::dot_set::{DeviceCounts, get_bucket};
use crate::session::wire::{Base, BaselineSets, Mismatch};
use crate::state::State;
use crate::store::StoreReader;
use crate::store::peer_cache::CacheKey;
use crate::types::serialization::compute_hash;
use crate::{BoardSet, DecodeError, Delivery, DeviceId, DotSet};

/// The latest baseline can be lost on its way to the dialer, so a device keeps this many for each peer.
const BASELINE_COUNT: usize = 2;

/// A cut, and the boards that one of two devices showed and had the names of. `Cut` is a set, or its counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Baseline<Cut> {
    pub cut: Cut,
    pub scope: BoardSet,
    pub directory: BoardSet,
}

impl From<&BaselineSets> for Baseline<DeviceCounts> {
    fn from(sets: &BaselineSets) -> Self {
        Self {
            cut: sets.cut.count_by_device(),
            scope: sets.scope.set.clone(),
            directory: sets.directory.set.clone(),
        }
    }
}

impl Baseline<DeviceCounts> {
    /// The baselines that this device has stored for `peer`, the latest first.
    pub fn load_all(store: &dyn StoreReader, peer: DeviceId) -> Vec<Self> {
        CacheKey::Baselines(peer).load_value(store).unwrap_or_default()
    }

    /// The delivery that makes this the latest baseline for `peer`, unless it is that already. The baseline `proposed_id`
    /// stays, since `peer` may have no later one.
    pub fn store(
        self,
        store: &dyn StoreReader,
        peer: DeviceId,
        proposed_id: Option<u32>,
    ) -> Option<Delivery> {
        let mut baselines = Self::load_all(store, peer);
        (baselines.first() != Some(&self)).then(|| {
            if let Some(id) = proposed_id {
                baselines.sort_by_cached_key(|baseline| baseline.compute_id() != id);
            }
            baselines.insert(0, self);
            baselines.truncate(BASELINE_COUNT);
            CacheKey::Baselines(peer).store_value(&baselines)
        })
    }

    /// Depends only on the members of the sets, so it is equal in every release.
    fn compute_id(&self) -> u32 {
        let boards = [&self.scope, &self.directory].map(|boards| boards.iter().collect::<Vec<_>>());
        compute_hash(&(self.cut.iter().collect::<Vec<_>>(), boards)) as u32
    }
}

/// A baseline, and the device for which the listener has stored it.
pub type BaselineHint = (DeviceId, Baseline<DeviceCounts>);

/// The dialer's side.
#[derive(Debug, Default)]
pub struct Proposer {
    baseline: Option<BaselineHint>,
    /// The cut of the last proposal.
    cut: DotSet,
    mismatch_count: u32,
}

impl Proposer {
    /// `cut` is the largest one that the listener probably knows.
    pub fn new(state: &State, cut: DotSet, baseline: Option<BaselineHint>) -> Self {
        let known =
            baseline.as_ref().map(|(_, baseline)| state.collect_known_dots().select_prefix(&baseline.cut));
        let known = known.unwrap_or_default();
        // Counts save about 4 bytes for each writer that the baseline lacks, and risk a round trip.
        let is_summarized =
            cut.count_ranges() >= known.count_ranges() + state.settings().tuning.min_summary_writer_count;
        Self { baseline, cut: if is_summarized { cut } else { known }, mismatch_count: 0 }
    }

    /// The device for which the listener is to have stored the proposed baseline.
    pub fn get_baseline_owner(&self) -> Option<DeviceId> {
        self.baseline.as_ref().map(|(owner, _)| *owner)
    }

    /// The message, and the sets that the tables start with if it is accepted.
    pub fn propose_base(&self) -> (Base, Baseline<DotSet>) {
        let Baseline { cut: counts, scope, directory } = self.baseline.clone().unwrap_or_default().1;
        let base = Base {
            baseline: self.baseline.as_ref().map(|(owner, baseline)| (*owner, baseline.compute_id())),
            counts: encode_device_counts(&self.cut.count_by_device(), &counts),
            hash: self.cut.compute_hash().to_le_bytes(),
        };
        (base, Baseline { cut: self.cut.clone(), scope, directory })
    }

    /// Chooses the next proposal: without the baseline; then the part that the listener has too; then no cut. Returns
    /// false if the rejected one had nothing left to omit.
    pub fn record_rejection(&mut self, mismatch: Option<&Mismatch>) -> Result<bool, DecodeError> {
        let Some(mismatch) = mismatch else { return Ok(self.baseline.take().is_some()) };
        let has_cut = !self.cut.is_empty();
        let common =
            self.cut.select_prefix(&decode_device_counts(&mismatch.counts, &self.cut.count_by_device())?);
        let hashes = shorten_hashes(&common);
        self.mismatch_count += 1;
        self.cut = common.filter_devices(|device| {
            self.mismatch_count == 1
                && mismatch.bucket_hashes.get(get_bucket(device)) == hashes.get(get_bucket(device))
        });
        Ok(has_cut)
    }
}

/// The listener's side: the sets that `base` names, or the content of `BaseRejected`.
pub fn resolve_base(
    base: &Base,
    state: &State,
    store: &dyn StoreReader,
) -> Result<Result<Baseline<DotSet>, Option<Mismatch>>, DecodeError> {
    let find_baseline = |(owner, id)| {
        Baseline::load_all(store, owner).into_iter().find(|baseline| baseline.compute_id() == id)
    };
    let Some(Baseline { cut: reference, scope, directory }) =
        base.baseline.map_or(Some(Baseline::default()), find_baseline)
    else {
        return Ok(Err(None));
    };
    let (counts, known) = (decode_device_counts(&base.counts, &reference)?, state.collect_known_dots());
    let has_hash = |cut: &DotSet| cut.compute_hash().to_le_bytes() == base.hash;
    let by_id = known.select_prefix(&counts);
    // The ids of the writers of releases before 0.4 do not ascend by age.
    let order_by_stamp = || select_prefix_by_stamp(&known, &counts, &[state.retention().expired()], store);
    let cut = Some(by_id.clone())
        .filter(has_hash)
        .or_else(|| state.role().is_archive().then(order_by_stamp).filter(has_hash));
    Ok(cut.map(|cut| Baseline { cut, scope, directory }).ok_or_else(|| {
        let counts = encode_device_counts(&by_id.count_by_device(), &counts);
        // Listing the writers of a few devices is shorter than the hashes.
        let bucket_hashes =
            if by_id.count_ranges() > MIN_HASHED_RANGE_COUNT { shorten_hashes(&by_id) } else { Vec::new() };
        Some(Mismatch { counts, bucket_hashes })
    }))
}

const MIN_HASHED_RANGE_COUNT: usize = 64;

/// A collision causes another rejection.
fn shorten_hashes(cut: &DotSet) -> Vec<[u8; 2]> {
    cut.compute_bucket_hashes().into_iter().map(|hash| (hash as u16).to_le_bytes()).collect()
}
