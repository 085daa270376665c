//! Overwrite and replay: how a board that shows entries beyond an epoch takes that epoch's versions.
//!
//! A version has exactly the operations of its epoch on its slot. So after [`BoardChanges::overwrite_slots`], the receiver
//! repeats on those slots each slice that it shows outside the epoch. Its other slots have those slices already.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::{ByteBuf, Bytes};

use super::{BoardChanges, OwnedKey};
use crate::items::{BoardState, ItemKey, Slot, parse_slice};
use crate::{BoardId, Stamp};

impl BoardChanges {
    /// Puts the versions in place of their slots in `state`, and removes the slots of the tombstones.
    pub fn overwrite_slots(&self, state: &mut BoardState) {
        self.removed.iter().for_each(|key| state.remove_slot(key.as_key()));
        self.slots.iter().for_each(|slot| state.install_slot(slot));
    }

    /// Applies those operations of `slice` whose slots were overwritten. `state` has shown that slice of an entry with
    /// `stamp`, which is outside the epoch. Returns whether those are all of its operations.
    ///
    /// If that holds for every such slice, `state` was the board at the epoch before the first call.
    pub fn replay_slice(&self, state: &mut BoardState, stamp: Stamp, slice: &[u8]) -> bool {
        let mut is_whole = true;
        for operation in parse_slice(slice) {
            match self.contains_key(operation.key()) {
                true => state.apply_operation(self.board, stamp, &operation),
                false => is_whole = false,
            }
        }
        is_whole
    }

    fn contains_key(&self, key: ItemKey<'_>) -> bool {
        self.slots.binary_search_by(|slot| slot.key().cmp(&key)).is_ok()
            || self.removed.binary_search_by(|removed| removed.as_key().cmp(&key)).is_ok()
    }
}

/// The form in a tablet's journal.
impl Serialize for BoardChanges {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let slots = Vec::from_iter(self.slots.iter().map(|slot| Bytes::new(slot.as_bytes())));
        (self.board, slots, &self.removed).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BoardChanges {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (board, slots, removed) = <(BoardId, Vec<ByteBuf>, Vec<OwnedKey>)>::deserialize(deserializer)?;
        let slots = slots.into_iter().map(|bytes| Slot::from_bytes(&bytes).map_err(D::Error::custom));
        Ok(Self { board, slots: slots.collect::<Result<_, _>>()?, removed })
    }
}
