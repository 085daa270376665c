//! Proves that this store has committed an entry, and that no other store of the device has been in use since.

use super::duplicates::record_notices;
use super::staging::Staging;
use crate::store::{Store, StoreError, Table};
use crate::{Notice, Replacement, WriterId};

/// Begins the key under which each own writer has its lineage, its verified period and the earlier ones. No entry
/// determines those, so they are in [`Table::Requests`], which has a second copy. No `request_id` has this byte.
const LINEAGE_PREFIX: u8 = 0xfe;

/// The same in [`Table::RequestEntries`], for the writers of release 0.6. They have only a lineage.
const RELEASED_LINEAGE_PREFIX: u8 = 1;

/// What a host knows besides [`ReplicaConfig::lineage`](super::ReplicaConfig::lineage), if a returning snapshot of its file system
/// can keep that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct LineageEvidence {
    /// Equal at two starts of one lineage only if no start from other files on this host can have been between them.
    pub verified_period: u64,
    /// The latest periods of this lineage that ended before `verified_period` began.
    pub earlier_periods: [Option<u64>; 4],
    /// The latest lineages of this device that began before the present one.
    pub earlier_lineages: [Option<(u64, Replacement)>; 4],
}

/// Records that this store has committed under `writer`.
pub fn record_lineage(staging: &mut Staging<impl Store>, writer: WriterId) -> Result<(), StoreError> {
    let evidence = staging.author.lineage_evidence();
    let earlier_periods = evidence.earlier_periods.into_iter().flatten();
    let fields = [staging.author.lineage(), evidence.verified_period].into_iter().chain(earlier_periods);
    let value = Vec::from_iter(fields.flat_map(u64::to_be_bytes));
    staging.store.put_value(Table::Requests, &create_lineage_key(LINEAGE_PREFIX, writer), Some(&value))
}

/// Must precede a commit that can be a retry. A store of an earlier lineage that returns then learns that it was replaced.
pub fn report_earlier_lineages(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let lineages = staging.author.lineage_evidence().earlier_lineages.into_iter().flatten();
    let notices = lineages.map(|(lineage, replacement)| Notice::ReplacedLineage(lineage, replacement));
    record_notices(staging, notices.collect()).map(drop)
}

/// Whether this store has committed under `writer`, and has not been replaced by a copy since.
pub fn is_from_lineage(staging: &Staging<impl Store>, writer: WriterId) -> Result<bool, StoreError> {
    let read_row = |table, prefix| staging.store.get_value(table, &create_lineage_key(prefix, writer));
    let row = read_row(Table::Requests, LINEAGE_PREFIX)?
        .or(read_row(Table::RequestEntries, RELEASED_LINEAGE_PREFIX)?);
    let (lineage, evidence) = (staging.author.lineage(), staging.author.lineage_evidence());
    let Some(periods) = row.as_ref().and_then(|row| row.strip_prefix(&lineage.to_be_bytes())) else {
        return Ok(false);
    };
    let is_verified = periods.starts_with(&evidence.verified_period.to_be_bytes());
    let follows_period = |period: u64| periods.chunks(8).skip(1).any(|bytes| bytes == period.to_be_bytes());
    let [first, last] = [Replacement::Unverified, Replacement::AfterPeriod(u64::MAX)]
        .map(|replacement| Notice::ReplacedLineage(lineage, replacement));
    Ok(staging.state.notices().all().range(first..=last).all(|(notice, _)| match notice {
        Notice::ReplacedLineage(_, Replacement::AfterPeriod(period)) => {
            is_verified || follows_period(*period)
        }
        Notice::ReplacedLineage(_, Replacement::OnSameHost) => is_verified,
        _ => false,
    }))
}

/// It is shorter than the key of a request hash.
fn create_lineage_key(prefix: u8, writer: WriterId) -> Vec<u8> {
    [&[prefix][..], &writer.0.to_be_bytes()].concat()
}
