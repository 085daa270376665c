//! Proves that this store has committed an entry, and that no other store of the device has been in use since.

use super::duplicates::record_notices;
use super::staging::Staging;
use crate::store::{Store, StoreError, Table};
use crate::{Notice, WriterId};

/// Begins the key under which each own writer has its lineage and its [`LineageEvidence::verified_period`]. No entry
/// determines those, so they are in [`Table::Requests`], which has a second copy. No `request_id` has this byte.
const LINEAGE_PREFIX: u8 = 0xfe;

/// The same in [`Table::RequestEntries`], for the writers of release 0.6. They have only a lineage.
const RELEASED_LINEAGE_PREFIX: u8 = 1;

/// What a host knows besides [`ReplicaConfig::lineage`](super::ReplicaConfig::lineage), if a returning snapshot of its file system
/// can keep that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct LineageEvidence {
    /// Equal at two starts of one lineage only if no start from other files can have been between them.
    pub verified_period: u64,
    /// The latest lineages of this device that began before the present one.
    pub earlier_lineages: [Option<u64>; 4],
}

/// Records that this store has committed under `writer`.
pub fn record_lineage(staging: &mut Staging<impl Store>, writer: WriterId) -> Result<(), StoreError> {
    let value = [staging.author.lineage(), staging.author.lineage_evidence().verified_period];
    let (key, value) = (create_lineage_key(LINEAGE_PREFIX, writer), value.map(u64::to_be_bytes));
    staging.store.put_value(Table::Requests, &key, Some(value.as_flattened()))
}

/// Must precede a commit that can be a retry. A store of an earlier lineage that returns then learns that it was replaced.
pub fn report_earlier_lineages(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let lineages = staging.author.lineage_evidence().earlier_lineages.into_iter().flatten();
    record_notices(staging, lineages.map(Notice::ReplacedLineage).collect()).map(drop)
}

/// Whether this store has committed under `writer`, and has not been replaced by a copy since.
pub fn is_from_lineage(staging: &Staging<impl Store>, writer: WriterId) -> Result<bool, StoreError> {
    let read_row = |table, prefix| staging.store.get_value(table, &create_lineage_key(prefix, writer));
    let row = read_row(Table::Requests, LINEAGE_PREFIX)?
        .or(read_row(Table::RequestEntries, RELEASED_LINEAGE_PREFIX)?);
    let (lineage, evidence) = (staging.author.lineage(), staging.author.lineage_evidence());
    let is_replaced = staging.state.notices().all().contains_key(&Notice::ReplacedLineage(lineage));
    let period = row.as_ref().and_then(|row| row.strip_prefix(&lineage.to_be_bytes()));
    Ok(period.is_some_and(|period| !is_replaced || period == evidence.verified_period.to_be_bytes()))
}

/// It is shorter than the key of a request hash.
fn create_lineage_key(prefix: u8, writer: WriterId) -> Vec<u8> {
    [&[prefix][..], &writer.0.to_be_bytes()].concat()
}
