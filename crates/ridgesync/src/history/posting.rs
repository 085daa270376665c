//! A posting: the fact that an entry changed an item on a board.

use ridgesync_core::items::find_wall_s;
use ridgesync_core::{BoardId, Dot, EntryRef, Stamp};
use xxhash_rust::xxh3::xxh3_64;

use super::operations::{find_linked_board, hash_birth, list_edits};

/// Postings sort by item id and then by board, so the boards that a task has visited are adjacent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Posting {
    pub id_hash: u32,
    pub board: BoardId,
    pub stamp: Stamp,
    pub dot: Dot,
    /// The seconds by which `stamp` is ahead of its author's clock.
    pub lead_s: u64,
    /// Distinguishes the items with one id.
    pub birth_hash: u16,
    /// The other board of a move, and otherwise `board`.
    pub linked_board: BoardId,
}

pub(super) fn hash_id(id: &[u8]) -> u32 {
    xxh3_64(id) as u32
}

/// Appends a posting for each edit of `entry` on a board and item id that satisfy the predicates.
pub(super) fn push_postings(
    entry: EntryRef<'_>,
    is_board_selected: impl Fn(BoardId) -> bool,
    is_id_selected: impl Fn(&[u8]) -> bool,
    postings: &mut Vec<Posting>,
) {
    let mut sources = None;
    for (board, operation) in list_edits(entry, is_board_selected) {
        if is_id_selected(operation.item) {
            postings.push(Posting {
                id_hash: hash_id(operation.item),
                board,
                stamp: entry.stamp,
                dot: entry.dot,
                lead_s: entry.stamp.seconds().saturating_sub(find_wall_s(entry)),
                birth_hash: hash_birth(operation.birth),
                linked_board: find_linked_board(entry, board, &operation, &mut sources).unwrap_or(board),
            });
        }
    }
}
