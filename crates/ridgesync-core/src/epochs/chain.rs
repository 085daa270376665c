//! Epoch records, and the chains that they form.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::store::StoreReader;
use crate::store::peer_cache::CacheKey;
use crate::versions::EpochNumber;
use crate::{Delivery, DotSet};

/// A hash of an epoch's parent, cut, exclusions and sealed slots. The default is the id of the empty epoch 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EpochId(pub [u8; 16]);

/// What an archive needs, beside its log and the parent epoch, to seal the same epoch as the record's author.
///
/// No record is trusted. The sealer computes the id again, and drops a record that has another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EpochRecord {
    pub id: EpochId,
    /// The cut, coded against the parent's.
    #[serde(with = "serde_bytes")]
    pub cut_code: Box<[u8]>,
    /// The dots that either this epoch or its parent excludes as void, but not both.
    pub changed_void_dots: Option<Box<DotSet>>,
    /// A hash of the written-off dots in the cut.
    pub write_off_hash: u64,
    /// The time of its author. It only decides when the epoch's versions expire.
    pub wall_s: u64,
    /// See [`Epoch::is_repaired`](super::Epoch::is_repaired).
    pub is_repaired: bool,
}

/// The records from epoch 1 on, each the parent of the next. Cloning takes constant time.
#[derive(Clone, Debug, Default)]
pub(crate) struct Chain(imbl::Vector<Arc<EpochRecord>>);

impl Chain {
    /// Reads the records that [`Chain::list_store_changes`] has stored, up to the first that is missing.
    pub fn load(store: &dyn StoreReader) -> Self {
        Self((1..).map_while(|number| CacheKey::EpochRecord(number).load_value(store)).collect())
    }

    /// The deliveries that replace the chain `stored` by this one.
    pub fn list_store_changes(&self, stored: &Self) -> Vec<Delivery> {
        let last_number = self.get_last_number().max(stored.get_last_number());
        let create_delivery = |number| match self.get_record(number) {
            Some(record) => CacheKey::EpochRecord(number).store_value(record),
            None => CacheKey::EpochRecord(number).remove_value(),
        };
        (self.find_fork(stored) + 1..=last_number).map(create_delivery).collect()
    }

    pub fn get_last_number(&self) -> EpochNumber {
        self.0.len() as EpochNumber
    }

    /// The number and the id of the last epoch. Every archive follows the chain with the greatest.
    pub fn get_head(&self) -> (EpochNumber, EpochId) {
        (self.get_last_number(), self.0.last().map_or(EpochId::default(), |record| record.id))
    }

    pub fn get_record(&self, number: EpochNumber) -> Option<&Arc<EpochRecord>> {
        self.0.get(usize::try_from(number.checked_sub(1)?).ok()?)
    }

    pub fn get_id(&self, number: EpochNumber) -> Option<EpochId> {
        if number == 0 { Some(EpochId::default()) } else { Some(self.get_record(number)?.id) }
    }

    pub fn contains(&self, (number, id): (EpochNumber, EpochId)) -> bool {
        self.get_id(number) == Some(id)
    }

    /// The number of the last epoch that `other` has too.
    pub fn find_fork(&self, other: &Self) -> EpochNumber {
        let last_number = self.get_last_number().min(other.get_last_number());
        find_last_number(0, last_number, |number| self.get_id(number) == other.get_id(number))
    }

    /// The last epoch and ancestors at doubling distances, from which another archive finds a common epoch.
    pub fn list_ancestors(&self) -> Vec<(EpochNumber, EpochId)> {
        let distances = (0..EpochNumber::BITS).map(|exponent| (1 << exponent) - 1);
        let numbers = distances.map_while(|distance| self.get_last_number().checked_sub(distance));
        numbers.filter_map(|number| Some((number, self.get_id(number)?))).collect()
    }

    pub fn push_record(&mut self, record: Arc<EpochRecord>) {
        self.0.push_back(record);
    }

    /// Removes the epochs after `number`.
    pub fn truncate_after(&mut self, number: EpochNumber) {
        self.0.truncate(number.min(self.get_last_number()) as usize);
    }
}

/// The greatest number up to `last` for which `predicate` holds. It must hold for `first`, and for no number after a failure.
pub(super) fn find_last_number(
    mut first: EpochNumber,
    mut last: EpochNumber,
    predicate: impl Fn(EpochNumber) -> bool,
) -> EpochNumber {
    while first < last {
        let middle = last - (last - first) / 2;
        (first, last) = if predicate(middle) { (middle, last) } else { (first, middle - 1) };
    }
    first
}
