//! The rows of [`StampBounds`](super::stamp_bounds::StampBounds): for one task, a bound on each register.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::reserved_names::Target;
use super::{Birth, ItemKey};
use crate::Stamp;

/// The hash of the births of all tasks with an id. Release 0.6 had one row for them.
const EVERY_BIRTH: u32 = 0;

/// The hash of each birth that translation can still replace.
const UNTRANSLATED_BIRTH: u32 = 1;

/// The hashes of the id and of the birth of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TaskHash {
    #[serde(with = "postcard::fixint::le")]
    id: u32,
    #[serde(with = "postcard::fixint::le")]
    birth: u32,
}

/// The hash of the location or of a field's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RegisterHash(#[serde(with = "postcard::fixint::le")] u16);

/// The registers of a task that have a bound, grouped by that bound. Both levels ascend.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Row(Vec<(Stamp, SmallVec<[RegisterHash; 8]>)>);

impl TaskHash {
    pub fn new(key: ItemKey<'_>) -> Self {
        let birth = match key.birth.is_untranslated() {
            true => UNTRANSLATED_BIRTH,
            false => key.birth.compute_hash().max(UNTRANSLATED_BIRTH + 1),
        };
        Self { id: xxh3_64(key.id) as u32, birth }
    }

    pub fn from_id_hash(id: u32) -> Self {
        Self { id, birth: EVERY_BIRTH }
    }

    /// The hashes of all tasks with the same id.
    pub fn to_namesake_range(self) -> std::ops::RangeInclusive<Self> {
        Self { birth: 0, ..self }..=Self { birth: u32::MAX, ..self }
    }

    /// The part with `index` of `bucket_count` equal ranges of hashes.
    pub fn get_bucket_range(index: usize, bucket_count: usize) -> std::ops::RangeInclusive<Self> {
        let get_start = |index| ((index as u64) << u32::BITS) / bucket_count as u64;
        let last_id = (get_start(index + 1) - 1) as u32;
        Self { id: get_start(index) as u32, birth: 0 }..=Self { id: last_id, birth: u32::MAX }
    }

    /// Whether this row of a namesake can stand for the task with `birth`, although their hashes differ.
    pub fn may_include_birth(self, birth: Birth) -> bool {
        birth.is_untranslated()
            || self.birth == EVERY_BIRTH
            || (self.birth == UNTRANSLATED_BIRTH && birth.is_from_earlier_release())
    }
}

impl RegisterHash {
    /// Stands for all registers of a task.
    pub const EVERY: Self = Self(0);
    pub const LOCATION: Self = Self(1);

    pub fn new(target: Target<'_>) -> Self {
        match target {
            Target::Location => Self::LOCATION,
            Target::Field(name) => Self((xxh3_64(name) as u16).max(Self::LOCATION.0 + 1)),
        }
    }
}

impl Row {
    /// One bound for all registers.
    pub fn from_stamp(stamp: Stamp) -> Self {
        Self(vec![(stamp, SmallVec::from_slice(&[RegisterHash::EVERY]))])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_bounds(&self) -> impl Iterator<Item = (RegisterHash, Stamp)> {
        self.0.iter().flat_map(|(stamp, registers)| registers.iter().map(|register| (*register, *stamp)))
    }

    /// The bound that names `register` itself, or 0.
    pub fn get_bound(&self, register: RegisterHash) -> Stamp {
        let groups = self.0.iter().filter(|(_, registers)| registers.contains(&register));
        groups.map(|(stamp, _)| *stamp).max().unwrap_or_default()
    }

    pub fn get_greatest_bound(&self) -> Stamp {
        self.0.iter().map(|(stamp, _)| *stamp).max().unwrap_or_default()
    }

    /// Its size, in which a stamp counts as much as four registers.
    pub fn measure_size(&self) -> usize {
        self.0.iter().map(|(_, registers)| 4 + registers.len()).sum()
    }

    pub fn raise_bound(&mut self, register: RegisterHash, stamp: Stamp) {
        if stamp <= self.get_bound(register) {
            return;
        }
        self.0.retain_mut(|(_, registers)| {
            registers.retain(|other| *other != register);
            !registers.is_empty()
        });
        let index = self.0.partition_point(|(other, _)| *other < stamp);
        if self.0.get(index).is_none_or(|(other, _)| *other != stamp) {
            self.0.insert(index, (stamp, SmallVec::new()));
        }
        let registers = &mut self.0[index].1;
        registers.insert(registers.partition_point(|other| *other < register), register);
    }

    /// An equal row whose bytes are the same on every device.
    pub fn remove_dots(&self) -> Self {
        Self(self.0.iter().map(|(stamp, registers)| (stamp.with_dot(None), registers.clone())).collect())
    }

    /// The row without the bounds up to `floor`, if it has any.
    pub fn remove_bounds_up_to(&self, floor: Stamp) -> Option<Self> {
        let is_above = |(stamp, _): &&(Stamp, _)| *stamp > floor;
        (!self.0.iter().all(|group| is_above(&group)))
            .then(|| Self(self.0.iter().filter(is_above).cloned().collect()))
    }
}
