//! What a delta contains, and what its sender and its receiver must agree on.

use serde::{Deserialize, Serialize};

use super::compact::decode_body;
use super::plain::decode_plain_delta;
use crate::codec::Lexicon;
use crate::codec::delta::DeltaModels;
use crate::items::{Birth, BoardMap, BoardState, ItemKey, Slot};
use crate::{BoardId, DecodeError, DotSet};

/// A limit on the decoded bytes of one delta that admits the join of 7 million slots.
pub const MAX_DELTA_LENGTH: usize = 1 << 30;

/// What the receiver of a delta has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeltaMode {
    /// Its boards exactly at the first epoch. The delta can refer to their slots.
    Base,
    /// Its boards at any cut that includes the first epoch. The delta has each changed slot whole.
    NoBase,
    /// Nothing. The delta has every slot.
    Join,
}

/// The encoding of a delta.
#[derive(Clone, Copy, Debug)]
pub enum DeltaFormat<'a> {
    /// The exact slots under zstd, for fast links.
    Plain,
    /// For uplinks.
    Compact {
        /// The cut of the last epoch, which names the writers of dots.
        cut: &'a DotSet,
        /// The parts of a lexicon that both sides have.
        lexicon: Option<&'a Lexicon>,
        /// Whether forwarding records get the key and the field stamps of their task's last slot. The receiver must then
        /// repair an arrival that such a record hides. A decoder ignores it.
        compresses_paths: bool,
    },
}

/// What the sender and the receiver of a delta both know. Its bytes repeat none of it.
#[derive(Clone, Copy, Debug)]
pub struct DeltaContext<'a> {
    /// The scope, strictly ascending.
    pub boards: &'a [BoardId],
    /// What the receiver has of those boards.
    pub mode: DeltaMode,
    /// In [`DeltaMode::Base`], the boards of the scope that are sent as in [`DeltaMode::NoBase`], ascending.
    pub boards_without_base: &'a [BoardId],
    /// The encoding.
    pub format: DeltaFormat<'a>,
}

/// The part of a delta on one board. No key is in both lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BoardChanges {
    /// The board.
    pub board: BoardId,
    /// The slots that replace those with their keys, ascending by key. The receiver assigns the suffixes of their ids.
    pub slots: Vec<Slot>,
    /// The keys whose slots are removed, ascending.
    pub removed: Vec<OwnedKey>,
}

/// An [`ItemKey`] that owns its id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnedKey {
    /// The item id, UTF-8.
    pub id: Box<[u8]>,
    /// Distinguishes the items with this id.
    pub birth: Birth,
}

/// Why a delta does not decode.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeltaError {
    /// The receiver can ask again with [`DeltaMode::NoBase`].
    #[error("the base of a delta differs from the sender's boards at its first epoch")]
    BaseMismatch,
    /// The bytes do not follow the format, or exceed a limit.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// The boards that the delta `bytes` changes, ascending. All are in the scope of `context`, and their slots are valid.
///
/// Only a compact delta in [`DeltaMode::Base`] reads `base`, in which a missing board is empty. It fails if the decoded
/// length would exceed `max_length`. That counts each slot with 64 bytes more, and in the compact format also the records and
/// values from which the slots are built, which about doubles it.
pub fn decode_delta(
    context: &DeltaContext<'_>,
    bytes: &[u8],
    base: &BoardMap,
    max_length: usize,
) -> Result<Vec<BoardChanges>, DeltaError> {
    let changes = match context.get_models() {
        Some(models) => decode_body((context, models), bytes, base, max_length)?,
        None => decode_plain_delta(bytes, max_length)?.0,
    };
    if !changes.is_sorted_by(|left, right| left.board < right.board) {
        return Err(DecodeError::Malformed("the boards of a delta are not ascending").into());
    }
    changes.iter().try_for_each(|changes| changes.validate(context))?;
    Ok(changes)
}

impl<'a> DeltaContext<'a> {
    /// Whether a delta can refer to the receiver's slots on `board`.
    pub(super) fn has_base(&self, board: BoardId) -> bool {
        self.mode == DeltaMode::Base && self.boards_without_base.binary_search(&board).is_err()
    }

    /// The input of the models, or `None` for the plain format.
    pub(super) fn get_models(&self) -> Option<DeltaModels<'a>> {
        let DeltaFormat::Compact { cut, lexicon, compresses_paths } = self.format else { return None };
        Some(DeltaModels { boards: self.boards, cut, lexicon, compresses_paths })
    }
}

impl BoardChanges {
    /// No changes on `board`.
    pub fn new(board: BoardId) -> Self {
        Self { board, slots: Vec::new(), removed: Vec::new() }
    }

    /// Every slot of `state`, which is that of `board`.
    pub fn from_board(board: BoardId, state: &BoardState) -> Self {
        let mut changes = Self::new(board);
        state.scan_slots(|slot| changes.slots.push(slot.clone()));
        changes
    }

    /// Whether it has neither a slot nor a tombstone.
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.removed.is_empty()
    }

    fn validate(&self, context: &DeltaContext<'_>) -> Result<(), DecodeError> {
        if context.boards.binary_search(&self.board).is_err() {
            return Err(DecodeError::for_value("a board of a delta", self.board, "one of its scope"));
        }
        let has_slot =
            |key: &OwnedKey| self.slots.binary_search_by(|slot| slot.key().cmp(&key.as_key())).is_ok();
        let is_valid = self.slots.iter().map(Slot::key).is_sorted_by(|left, right| left < right)
            && self.removed.is_sorted_by(|left, right| left < right)
            && !self.removed.iter().any(has_slot);
        is_valid
            .then_some(())
            .ok_or(DecodeError::Malformed("the keys of a delta repeat or are not ascending"))
    }
}

impl OwnedKey {
    /// Borrows the key.
    pub fn as_key(&self) -> ItemKey<'_> {
        ItemKey { id: &self.id, birth: self.birth }
    }
}

impl From<ItemKey<'_>> for OwnedKey {
    fn from(key: ItemKey<'_>) -> Self {
        Self { id: key.id.into(), birth: key.birth }
    }
}
