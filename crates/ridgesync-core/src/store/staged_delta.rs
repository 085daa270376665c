//! The bytes of the deltas that a tablet has received in part. They are cached values, so losing them costs only bytes.

use serde::{Deserialize, Serialize};

use super::peer_cache::CacheKey;
use super::{Store, StoreError, StoreReader, Table};
use crate::types::serialization::serialize;

/// After this many deltas in a row have been of no use, a tablet asks for steps or snapshots, which keep all that arrives.
const MAX_LOST_COUNT: u8 = 3;

/// The boards of a delta. One of each kind can be staged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DeltaKind {
    Active = 0,
    Join = 1,
}

/// A change of the staged delta of one kind.
#[derive(Clone, Debug)]
pub(crate) enum StagingUpdate {
    /// A delta with this hash begins, and replaces the staged one.
    Started { hash: u64, description: Vec<u8> },
    /// Bytes of the delta with this hash. Two sessions can deliver the same ones.
    Extended { hash: u64, offset: u64, bytes: Vec<u8> },
    /// The delta is of no use. If that `is_final`, the next one would be of none either.
    Lost { is_final: bool },
    /// The boards have all that an archive could send, in any form.
    Completed,
}

/// Invariant: the rows `CacheKey::DeltaPart` of its kind below `part_count` have the first `length` bytes of the delta.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StagedDelta {
    /// What the session that has started it needs to resume it. It is empty if no delta is staged.
    pub description: Vec<u8>,
    /// The number of consecutive deltas that have been of no use.
    pub lost_count: u8,
    hash: u64,
    length: u64,
    part_count: u32,
}

impl StagedDelta {
    /// `None` if the last response of `kind` was complete.
    pub fn load(kind: DeltaKind, store: &dyn StoreReader) -> Option<Self> {
        CacheKey::StagedDelta(kind as u8).load_value(store)
    }

    /// Whether the tablet asks for no delta until a response without one is complete.
    pub fn has_failed(&self) -> bool {
        self.lost_count >= MAX_LOST_COUNT
    }

    /// The staged bytes, unless a part is unreadable.
    pub fn read_bytes(&self, kind: DeltaKind, store: &dyn StoreReader) -> Option<Vec<u8>> {
        let read_part = |index| {
            store.get_value(Table::Baselines, &CacheKey::DeltaPart(kind as u8, index).to_bytes()).ok()?
        };
        Some((0..self.part_count).map(read_part).collect::<Option<Vec<_>>>()?.concat())
    }

    /// Stages the writes of `update`.
    pub fn apply_update(
        kind: DeltaKind,
        update: StagingUpdate,
        store: &mut impl Store,
    ) -> Result<(), StoreError> {
        let staged = Self::load(kind, store).unwrap_or_default();
        let next = match update {
            StagingUpdate::Started { hash, description } => {
                let lost_count = staged.lost_count.saturating_add((staged.length > 0).into());
                Some(Self { description, lost_count, hash, ..Self::default() })
            }
            StagingUpdate::Extended { hash, offset, bytes } => {
                let is_staged = !staged.description.is_empty() && staged.hash == hash;
                let new_bytes =
                    staged.length.checked_sub(offset).and_then(|count| bytes.get(count as usize..));
                return match new_bytes.filter(|bytes| is_staged && !bytes.is_empty()) {
                    Some(bytes) => staged.append_part(kind, bytes, store),
                    None => Ok(()),
                };
            }
            StagingUpdate::Lost { is_final } => {
                let lost_count = if is_final { MAX_LOST_COUNT } else { staged.lost_count.saturating_add(1) };
                Some(Self { lost_count, ..Self::default() })
            }
            StagingUpdate::Completed => None,
        };
        for index in 0..staged.part_count {
            store.put_value(Table::Baselines, &CacheKey::DeltaPart(kind as u8, index).to_bytes(), None)?;
        }
        let value = next.as_ref().map(serialize);
        store.put_value(Table::Baselines, &CacheKey::StagedDelta(kind as u8).to_bytes(), value.as_deref())
    }

    /// Stages the removal of the deltas of both kinds.
    pub fn remove_all(store: &mut impl Store) -> Result<(), StoreError> {
        for kind in [DeltaKind::Active, DeltaKind::Join] {
            if Self::load(kind, store).is_some() {
                Self::apply_update(kind, StagingUpdate::Completed, store)?;
            }
        }
        Ok(())
    }

    fn append_part(
        mut self,
        kind: DeltaKind,
        bytes: &[u8],
        store: &mut impl Store,
    ) -> Result<(), StoreError> {
        store.put_value(
            Table::Baselines,
            &CacheKey::DeltaPart(kind as u8, self.part_count).to_bytes(),
            Some(bytes),
        )?;
        (self.length, self.part_count) = (self.length + bytes.len() as u64, self.part_count + 1);
        store.put_value(
            Table::Baselines,
            &CacheKey::StagedDelta(kind as u8).to_bytes(),
            Some(&serialize(&self)),
        )
    }
}
