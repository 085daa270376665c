//! Requests that a restored device has committed more than once (journal/decisions/repeated-requests.md).
//!
//! Such entries are *copies* of the request, and a [`Notice::Duplicates`](crate::Notice) lists them. Of the copies in a cut, one
//! counts and the others are *void*. Boards are computed without the void copies, which stay whole in the log.

mod comparison;
mod corrections;
mod exclusion;
mod index;

use serde::{Deserialize, Serialize};

pub(crate) use self::comparison::is_same_request;
pub(crate) use self::corrections::{WRITE_BACK_HASH, add_correction, list_correction_hashes};
pub(crate) use self::exclusion::Exclusion;
pub(crate) use self::index::CopyIndex;
use crate::items::{Birth, Effect, ItemKey, find_wall_s, parse_slice};
use crate::{BoardId, Dot, EntryRef, Stamp};

/// A copy that writes more items lists only their births. Every device receives each notice ahead of all entries.
const MAX_LISTED_ID_COUNT: usize = 64;

/// What a device must know of an entry to exclude it. It may never receive that entry, but only moves that copied from it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestCopy {
    dot: Dot,
    stamp: Stamp,
    wall_s: u64,
    /// Whether release 0.5 wrote the entry to undo a copy. See [`corrections`].
    is_correction: bool,
    /// The hash from which the request hashes of the entry's compensations derive, if it has additions.
    compensation_seed: Option<u64>,
    boards: Vec<BoardId>,
    writes: Vec<ItemWrite>,
}

/// The version that an entry gives the fields or the location of an item.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ItemWrite {
    board: BoardId,
    /// `None` stands for every id.
    id: Option<Vec<u8>>,
    birth: Birth,
    stamp: Stamp,
    /// Whether the item is created on `board`, or moves there.
    is_arrival: bool,
}

impl RequestCopy {
    /// Describes the whole `entry`.
    pub(crate) fn new(entry: EntryRef<'_>) -> Self {
        let mut writes = Vec::new();
        for (board, slice) in entry.slices() {
            let operations = parse_slice(slice).filter(|operation| !operation.effect.is_addition());
            writes.extend(operations.map(|operation| ItemWrite {
                board,
                id: Some(operation.item.to_vec()),
                birth: operation.birth,
                stamp: operation.get_stamp(entry.stamp),
                is_arrival: matches!(operation.effect, Effect::Create { .. } | Effect::MoveIn { .. }),
            }));
        }
        if writes.len() > MAX_LISTED_ID_COUNT {
            writes.iter_mut().for_each(|write| write.id = None);
            writes.sort();
            writes.dedup();
        }
        Self {
            dot: entry.dot,
            stamp: entry.stamp,
            wall_s: find_wall_s(entry),
            is_correction: false,
            compensation_seed: corrections::compute_compensation_seed(entry),
            boards: entry.slices().map(|(board, _)| board).collect(),
            writes,
        }
    }

    pub(crate) fn get_dot(&self) -> Dot {
        self.dot
    }
}

impl ItemWrite {
    /// Whether the slot of `key` on `board` may belong to the written item.
    fn may_name_item(&self, board: BoardId, key: ItemKey<'_>) -> bool {
        self.id.as_ref().is_none_or(|id| id == key.id)
            && match (self.birth, key.birth) {
                (Birth::Task { .. }, Birth::Task { .. }) => self.birth == key.birth,
                (Birth::Supply { .. }, _) | (_, Birth::Supply { .. }) => {
                    (self.board, self.birth) == (board, key.birth)
                }
                // The empty id is that of a board's properties.
                _ => self.board == board || self.id.as_ref().is_some_and(|id| !id.is_empty()),
            }
    }
}
