//! Removes the values that are cached for peers.

use std::ops::RangeBounds;

use crate::replica::staging::Staging;
use crate::store::peer_cache::CacheKey;
use crate::store::{Store, StoreError, Table};

/// How far the cached values have expired.
#[derive(Debug, Default)]
pub struct CacheExpiry {
    /// The cached values of the peers that were last met before this wall time have been removed.
    cutoff_s: u64,
}

impl CacheExpiry {
    /// Removes the cached values whose lifetime has ended at `wall_s`.
    pub fn run_step(&mut self, staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
        let cutoff_s = wall_s.saturating_sub(staging.state.settings().tuning.replica.cache_lifetime_s);
        remove_cached_values(staging, self.cutoff_s..cutoff_s)?;
        self.cutoff_s = cutoff_s;
        Ok(())
    }
}

/// Removes the cached values of each peer whose last meeting is within `times_s`.
pub fn remove_cached_values(
    staging: &mut Staging<impl Store>,
    times_s: impl RangeBounds<u64>,
) -> Result<(), StoreError> {
    let meetings =
        staging.state.freshness().meetings().iter().filter(|(_, (met_s, _))| times_s.contains(met_s));
    let mut keys = meetings.flat_map(|(peer, _)| CacheKey::list_peer_keys(*peer));
    keys.try_for_each(|key| staging.store.put_value(Table::Baselines, &key.to_bytes(), None))
}
