//! Lets a client name the item that it has read, although ids are reused and suffixes come and go.

use serde::{Deserialize, Serialize};

use super::{Birth, BoardMap, ItemKey, Slot};
use crate::BoardId;
use crate::types::serialization::compute_hash;

/// Opaque texts that name an item, and one state of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemTags {
    /// Differs between items with one id, and is unchanged by edits.
    pub identity: String,
    /// Also changes with each field value and count, including the values that a pending task lacks.
    pub version: String,
}

impl Birth {
    /// The end of the id of an item with this birth, while another item on its board has that id.
    pub fn format_suffix(self) -> String {
        format!("~{:08x}", self.compute_hash())
    }

    /// Whether a create gave this birth to an item after the one with the birth `earlier` had left their common first board.
    pub fn reuses_id_of(self, earlier: Self) -> bool {
        self.with_generation(earlier.generation()) == earlier
            && earlier.generation() < self.generation()
            && !self.is_from_earlier_release()
    }
}

impl Slot {
    /// Whether an archive of release 0.4 has made the delete of this task final, and no move has overruled that.
    pub fn is_finally_deleted(&self) -> bool {
        let data = self.parse();
        data.content.find_final_delete().is_some() && data.location().is_some_and(|key| key.board.is_none())
    }

    /// Whether the location keys lead from this slot of `board`, through `boards` alone, to a delete.
    pub fn leads_to_delete(&self, _board: BoardId, boards: &BoardMap) -> bool {
        let (mut slot, mut previous_stamp) = (self, None);
        let find_slot = |board: BoardId, key: ItemKey<'_>| boards.get(&board)?.get_slot_by_key(key);
        loop {
            let data = slot.parse();
            let Some(location) = data.location() else { return false };
            let Some(address) = location.to_address() else {
                return true;
            };
            let is_later = previous_stamp.replace(address.stamp) < Some(address.stamp);
            let Some(next) = find_slot(address.board, self.key()).filter(|_| is_later) else { return false };
            slot = next;
        }
    }

    /// The tags of this slot of `board`.
    pub fn compute_tags(&self, board: BoardId) -> ItemTags {
        let (identity, mut values) = (self.compute_identity(board), Vec::new());
        self.parse_shown().write_values(&mut values);
        ItemTags { version: format!("{:016x}", compute_hash(&(&identity, values))), identity }
    }

    fn compute_identity(&self, board: BoardId) -> String {
        let key = self.key();
        let origin = match key.birth {
            Birth::Task { board, generation } => (0, board.0, u64::from(generation)),
            Birth::Supply { generation } => (1, board.0, u64::from(generation)),
            Birth::Unknown => {
                let data = self.parse();
                (2, data.incarnation.to_bits(), data.content.created.to_bits())
            }
        };
        format!("{:016x}", compute_hash(&(key.id, origin)))
    }
}

/// The board and the slot that now hold the item with `identity`, which `start` has shown as `id`.
pub fn locate_item<'a>(
    boards: &'a BoardMap,
    start: BoardId,
    id: &str,
    identity: &str,
) -> Option<(BoardId, &'a Slot)> {
    let find_slot = |board: BoardId| {
        let state = boards.get(&board)?;
        let key_ids = [id].into_iter().chain(id.rsplit_once('~').map(|(stem, _)| stem));
        let mut slots = key_ids.flat_map(|key_id| state.slots_with_id(key_id.as_bytes()));
        slots.find(|slot| slot.compute_identity(board) == identity).map(|slot| (board, slot))
    };
    match find_slot(start) {
        Some((_, slot)) if slot.is_located() => Some((start, slot)),
        Some((_, slot)) if slot.key().birth == Birth::Unknown => follow_location_keys(boards, start, slot),
        _ => (boards.keys().filter_map(|&board| find_slot(board)))
            .find(|(_, slot)| slot.is_located() && slot.key().birth != Birth::Unknown),
    }
}

/// Items without a birth can have equal identities, so only location keys link the slots of such a task.
fn follow_location_keys<'a>(
    boards: &'a BoardMap,
    mut board: BoardId,
    mut slot: &'a Slot,
) -> Option<(BoardId, &'a Slot)> {
    let mut previous_stamp = None;
    while !slot.is_located() {
        let data = slot.parse();
        let address = data.location()?.to_address()?;
        if previous_stamp.replace(address.stamp) >= Some(address.stamp) {
            return None;
        }
        (board, slot) = (address.board, boards.get(&address.board)?.get_slot_by_key(slot.key())?);
    }
    Some((board, slot))
}
