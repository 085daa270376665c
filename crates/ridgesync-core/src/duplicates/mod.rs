//! Requests that a restored device has committed more than once (journal/decisions/repeated-requests.md).
//!
//! Such entries are *copies* of the request, and a [`Notice::Duplicates`](crate::Notice) lists them. Of the copies in a cut, one
//! counts and the others are *void*. Boards are computed without the void copies, which stay whole in the log.

mod announcements;
mod comparison;
mod corrections;
mod exclusion;
mod index;
mod lost_versions;
mod notice;
mod redirection;
mod relevance;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub(crate) use self::announcements::{build_announcements, list_announced_requests};
pub(crate) use self::comparison::{is_same_request, may_come_from};
pub(crate) use self::corrections::{WRITE_BACK_HASH, add_correction, list_correction_hashes};
pub(crate) use self::exclusion::Exclusion;
pub(crate) use self::index::CopyIndex;
pub use self::lost_versions::LostVersions;
pub use self::notice::{Notice, Replacement, SignedNotice};
pub use self::redirection::Redirection;
pub(crate) use self::redirection::{CausalPast, VoidCreate, find_redirections};
pub(crate) use self::relevance::Relevance;
use crate::items::{Birth, Effect, ItemKey, SliceOperation, find_wall_s, parse_slice};
use crate::types::serialization::compute_hash;
use crate::{BoardId, Dot, EntryRef, Stamp};

/// A copy that writes more items lists only their births. Every device receives and keeps each notice.
const MAX_LISTED_ID_COUNT: usize = 64;

/// What a device must know of an entry to exclude it. It may never receive that entry, but only moves that copied from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestCopy {
    dot: Dot,
    stamp: Stamp,
    wall_s: u64,
    /// Whether release 0.5 wrote the entry to undo a copy. See [`corrections`].
    is_correction: bool,
    /// The hash from which the request hashes of the entry's compensations derive, if it has additions.
    compensation_seed: Option<u64>,
    /// A hash of the keys of the items that it creates.
    creation_hash: u32,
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
    kind: WriteKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum WriteKind {
    Create { incarnation: Stamp },
    MoveIn,
    Other,
}

impl RequestCopy {
    /// Describes the whole `entry`.
    pub(crate) fn new(entry: EntryRef<'_>) -> Self {
        let mut copy = Self::with_all_ids(entry);
        shorten_writes(&mut copy.writes);
        copy
    }

    /// Like [`RequestCopy::new`], without the limit of a notice.
    pub(crate) fn with_all_ids(entry: EntryRef<'_>) -> Self {
        let mut writes = Vec::new();
        for (board, slice) in entry.slices() {
            let operations = parse_slice(slice).filter(|operation| !operation.effect.is_addition());
            for operation in operations {
                let write = ItemWrite::new(entry, board, &operation);
                let field_stamps = BTreeSet::from_iter(operation.list_stamps(entry.stamp).skip(1));
                writes.push(write.clone());
                writes.extend(field_stamps.into_iter().map(|stamp| ItemWrite {
                    stamp,
                    kind: WriteKind::Other,
                    ..write.clone()
                }));
            }
        }
        let created_keys =
            writes.iter().filter(|write| write.is_create()).map(|write| (&write.id, write.birth));
        Self {
            dot: entry.dot,
            stamp: entry.stamp,
            wall_s: find_wall_s(entry),
            is_correction: false,
            compensation_seed: corrections::compute_compensation_seed(entry),
            creation_hash: compute_hash(&Vec::from_iter(created_keys)) as u32,
            boards: entry.slices().map(|(board, _)| board).collect(),
            writes,
        }
    }

    pub(crate) fn get_dot(&self) -> Dot {
        self.dot
    }

    fn list_creates(&self) -> impl Iterator<Item = &ItemWrite> {
        self.writes.iter().filter(|write| write.is_create())
    }
}

/// Removes the ids from `writes` if they are too many for a notice.
fn shorten_writes(writes: &mut Vec<ItemWrite>) {
    if writes.len() > MAX_LISTED_ID_COUNT {
        writes.iter_mut().for_each(|write| write.id = None);
        writes.sort();
        writes.dedup();
    }
}

impl ItemWrite {
    /// Describes `operation`, which `entry` has on `board`.
    fn new(entry: EntryRef<'_>, board: BoardId, operation: &SliceOperation<'_>) -> Self {
        Self {
            board,
            id: Some(operation.item.to_vec()),
            birth: operation.birth,
            stamp: operation.get_stamp(entry.stamp),
            kind: match operation.effect {
                Effect::Create { .. } => WriteKind::Create { incarnation: operation.incarnation },
                Effect::MoveIn { .. } => WriteKind::MoveIn,
                _ => WriteKind::Other,
            },
        }
    }

    fn is_create(&self) -> bool {
        matches!(self.kind, WriteKind::Create { .. })
    }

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
