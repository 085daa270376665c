//! The stamps in an item's content: that of its create, and those of its fields.

use std::collections::BTreeMap;

use super::boards::GroupIndex;
use super::stamps::{AgeModel, StoredStampModel, Timeline};
use super::values::NAME_CLASS_COUNT;
use crate::Stamp;
use crate::codec::entropy::counts::{DenseCounts, SparseCounts, UNIT};
use crate::codec::entropy::mixer::Mixer;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::models::fields::KnownField;

/// The stamps of the fields of one item, in order.
#[derive(Default)]
pub struct FieldStampModel {
    /// By name, and by whether an earlier field was edited.
    models: [[StoredStampModel; 2]; NAME_CLASS_COUNT],
    ages: AgeModel,
}

impl FieldStampModel {
    /// Codes the stamp of `field`: that of the create, of one of the `earlier` fields, the latest one, or any other.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        field: KnownField,
        earlier: &[KnownField],
        created: Stamp,
        timeline: Timeline<'_>,
    ) -> Stamp {
        let edited = earlier.iter().rev().take(4).map(|field| field.stamp).filter(|&stamp| stamp != created);
        let (first, last) = edited.fold((None, created), |(first, _), stamp| (first.or(Some(stamp)), stamp));
        let model = &mut self.models[field.name as usize % NAME_CLASS_COUNT][usize::from(first.is_some())];
        model.code(
            coder,
            field.stamp,
            &[created, last, first.unwrap_or(created), timeline.latest],
            (&mut self.ages, timeline),
        )
    }
}

/// Create stamps. Items with adjacent ids were often created together, and a group moves items of few origins.
#[derive(Default)]
pub struct CreatedStampModel {
    /// By the start of an item id, the index of its create stamp.
    by_id: BTreeMap<u128, u32>,
    stamps: Vec<Stamp>,
    /// Only an encoder fills it.
    indices: foldhash::HashMap<Stamp, u32>,
    /// By the length of the prefix that the neighbor shares, counted from the end of the id.
    is_neighbor: [[BitModel; 8]; 2],
    is_new: [BitModel; 8],
    frequencies: DenseCounts,
    groups: Vec<SparseCounts>,
    mixer: Mixer<1, 1>,
    new_stamps: [AgeModel; 2],
    memory_usage: usize,
}

impl CreatedStampModel {
    /// Codes the create stamp of the item `id`, which a writer of `group` carries.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        (id, group): (&[u8], GroupIndex),
        timeline: Timeline<'_>,
    ) -> Stamp {
        let key = u128::from_be_bytes(std::array::from_fn(|index| id.get(index).copied().unwrap_or(0)));
        let describe = |(&other, &index): (&u128, &u32)| {
            let shared_length = (key ^ other).leading_zeros() as usize / 8;
            (id.len().min(16).saturating_sub(shared_length).min(7), key.abs_diff(other), index)
        };
        let mut neighbors =
            [self.by_id.range(..key).next_back(), self.by_id.range(key..).next()].map(|n| n.map(describe));
        neighbors.sort_unstable_by_key(|neighbor| (neighbor.is_none(), *neighbor));
        let mut rejected = None;
        for (models, &(distance, _, index)) in self.is_neighbor.iter_mut().zip(neighbors.iter().flatten()) {
            if rejected.replace(index) != Some(index)
                && models[distance].code(coder, self.stamps[index as usize] == stamp)
            {
                return self.record_item(key, index);
            }
        }
        let (distance, neighbor) =
            neighbors[0].map_or((7, timeline.latest), |n| (n.0, self.stamps[n.2 as usize]));
        let (group, count) = (get_or_grow(&mut self.groups, group as usize), self.stamps.len() as u32);
        let known = self.indices.get(&stamp).copied();
        if count > 0 && !self.is_new[distance].code_drifting(coder, known.is_none()) {
            let index =
                self.mixer.code(coder, (known.unwrap_or(0), count), [&mut self.frequencies], [group], None);
            return self.record_item(key, index);
        }
        self.frequencies.add(count, UNIT);
        group.observe(count);
        let stamp = self.new_stamps[usize::from(distance > 3)].code(coder, stamp, neighbor, timeline);
        if C::IS_ENCODER {
            self.indices.insert(stamp, count);
        }
        self.stamps.push(stamp);
        self.record_item(key, count)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage
    }

    fn record_item(&mut self, key: u128, index: u32) -> Stamp {
        self.memory_usage += 64;
        self.by_id.insert(key, index);
        self.stamps[index as usize]
    }
}
