//! When an archive first showed each entry, so that an [`Age`](crate::state::Age) proves which entries a device has.
//!
//! The record has one value for each block of a writer's sequence numbers. If the table is lost, the record starts
//! again, and all earlier entries count as having arrived then.

use serde::{Deserialize, Serialize};

use crate::peer_cache::CacheKey;
use crate::serialization::serialize;
use crate::store::{Store, StoreError, StoreReader, Table};
use crate::{Dot, DotSet};

const BLOCK_LENGTH: u32 = 64;

/// The flush in which an entry became visible on this archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Arrival {
    /// The size of the visible cut after that flush.
    pub entry_count: u64,
    pub wall_s: u64,
}

/// The arrivals of one block, each with the last sequence number that it brought. Ascending.
type Block = Vec<(u32, Arrival)>;

/// Records that the visible cut has grown from `previous` to `visible`.
pub(crate) fn record_arrivals(
    store: &mut impl Store,
    previous: &DotSet,
    visible: &DotSet,
    wall_s: u64,
) -> Result<(), StoreError> {
    let added = visible.difference(previous);
    if !added.is_empty() && CacheKey::FirstArrival.load_value::<Arrival>(store).is_none() {
        let first = Arrival { entry_count: previous.count_dots(), wall_s };
        store.put_value(Table::Baselines, &CacheKey::FirstArrival.to_bytes(), Some(&serialize(&first)))?;
    }
    let arrival = Arrival { entry_count: visible.count_dots(), wall_s };
    for range in added.ranges() {
        for index in range.first / BLOCK_LENGTH..=range.last / BLOCK_LENGTH {
            let key = CacheKey::Arrivals(range.writer, index);
            let mut block = load_block(store, key)?;
            block.push((range.last, arrival));
            store.put_value(Table::Baselines, &key.to_bytes(), Some(&serialize(&block)))?;
        }
    }
    Ok(())
}

/// An arrival that is not earlier than that of the visible entry `dot`, unless none has been recorded since it.
pub(crate) fn find_arrival(store: &dyn StoreReader, dot: Dot) -> Result<Option<Arrival>, StoreError> {
    let block = load_block(store, CacheKey::Arrivals(dot.writer, dot.sequence / BLOCK_LENGTH))?;
    let arrival = block.into_iter().find(|(last, _)| *last >= dot.sequence).map(|(_, arrival)| arrival);
    Ok(arrival.or_else(|| CacheKey::FirstArrival.load_value(store)))
}

/// A failed read is an error, since an empty block would date its entries too early.
fn load_block(store: &dyn StoreReader, key: CacheKey) -> Result<Block, StoreError> {
    let Some(bytes) = store.get_value(Table::Baselines, &key.to_bytes())? else { return Ok(Block::new()) };
    postcard::from_bytes(&bytes).map_err(crate::store::describe_damage)
}
