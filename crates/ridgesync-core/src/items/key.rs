//! The identity of an item: the id that its client chose, and the create that it comes from.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::types::serialization::compute_hash;
use crate::varint::{Reader, write_varint};
use crate::{BoardId, DecodeError, Stamp};

/// From this generation on, a release before 0.4 has created the task. The lower bits are a hash of its incarnation.
const FIRST_TRANSLATED_GENERATION: u32 = 1 << 30;

/// From this generation on, release 0.4 or 0.5 has chosen the birth of such a task, in a move or a repair.
const FIRST_FORMER_GENERATION: u32 = 1 << 31;

/// Names one item on every board. Slots and the operations of a slice are ascending by key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ItemKey<'a> {
    /// The item id, UTF-8.
    pub id: &'a [u8],
    /// Distinguishes the items with this id.
    pub birth: Birth,
}

/// Where an item was created. Concurrent creates of one id and kind on one board have equal births, so they merge.
///
/// `generation` is the number of earlier items of the kind that the board had created with the id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum Birth {
    /// Created by a release before 0.4, which recorded neither board nor generation. Translation gives a task another.
    #[default]
    Unknown,
    /// A supply. It never leaves the board of its create.
    Supply {
        /// See [`Birth`].
        generation: u32,
    },
    /// A task.
    Task {
        /// The board of the create.
        board: BoardId,
        /// See [`Birth`].
        generation: u32,
    },
}

impl ItemKey<'_> {
    /// A hash that is equal on every device. The store has it.
    #[inline]
    pub(crate) fn compute_hash(self) -> u64 {
        let Self { id, birth } = self;
        let board = birth.board().map_or(u64::from(birth == Birth::Unknown), |board| board.0.wrapping_add(2));
        // A short input is only added to the seed, so similar seeds and similar ids would collide.
        let birth = u128::from(board) << 32 | u128::from(birth.generation());
        xxh3_64_with_seed(id, xxh3_64(&birth.to_le_bytes()))
    }
}

impl Birth {
    /// The board that created a task.
    #[inline]
    pub fn board(self) -> Option<BoardId> {
        if let Self::Task { board, .. } = self { Some(board) } else { None }
    }

    /// The generation, or 0 if the birth is unknown.
    #[inline]
    pub fn generation(self) -> u32 {
        if let Self::Supply { generation } | Self::Task { generation, .. } = self { generation } else { 0 }
    }

    /// The same kind and board with another `generation`.
    #[inline]
    pub fn with_generation(self, generation: u32) -> Self {
        match self {
            Self::Unknown => self,
            Self::Supply { .. } => Self::Supply { generation },
            Self::Task { board, .. } => Self::Task { board, generation },
        }
    }

    /// The birth of the task that a release before 0.4 has created on `board` with `incarnation`.
    pub fn from_released_create(board: BoardId, incarnation: Stamp) -> Self {
        let hash = if incarnation == Stamp::ZERO { 0 } else { compute_hash(&incarnation) as u32 };
        Self::Task { board, generation: FIRST_TRANSLATED_GENERATION + hash % FIRST_TRANSLATED_GENERATION }
    }

    /// Whether a release before 0.4 has created the item.
    #[inline]
    pub fn is_from_earlier_release(self) -> bool {
        matches!(self, Self::Unknown | Self::Task { generation: FIRST_TRANSLATED_GENERATION.., .. })
    }

    /// Whether it is a result of [`Birth::from_released_create`].
    #[inline]
    pub fn is_translated(self) -> bool {
        self.is_from_earlier_release() && !self.is_untranslated()
    }

    /// Whether it is unknown or former.
    #[inline]
    pub fn is_untranslated(self) -> bool {
        self == Self::Unknown || self.is_former()
    }

    /// Whether release 0.4 or 0.5 has given it to a task without a birth.
    #[inline]
    pub(super) fn is_former(self) -> bool {
        matches!(self, Self::Task { generation: FIRST_FORMER_GENERATION.., .. })
    }

    /// Whether it is a former birth, which a move from `board` can have chosen.
    pub fn is_successor_on(self, board: BoardId) -> bool {
        self.is_former() && self.board() == Some(board)
    }

    /// Whether it is the former birth that a repair of release 0.5 chose for the task created on `origin`.
    pub(super) fn is_separated_from(self, origin: BoardId) -> bool {
        self.generation() == FIRST_FORMER_GENERATION | compute_hash(&origin) as u32
    }

    /// A hash that is equal on every device.
    pub fn compute_hash(self) -> u32 {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        xxh3_64(&bytes) as u32
    }

    /// Appends nothing for [`Birth::Unknown`], so the container needs a flag.
    #[inline]
    pub(super) fn write(self, output: &mut Vec<u8>) {
        if self != Self::Unknown {
            write_varint(output, u64::from(self.generation()) << 1 | u64::from(self.board().is_some()));
        }
        if let Some(board) = self.board() {
            output.extend_from_slice(&board.0.to_le_bytes());
        }
    }

    #[inline(always)]
    pub(super) fn read(reader: &mut Reader<'_>, is_known: bool) -> Result<Self, DecodeError> {
        if !is_known {
            return Ok(Self::Unknown);
        }
        let head = reader.read_varint()?;
        let generation = (head >> 1) as u32;
        Ok(match head & 1 {
            0 => Self::Supply { generation },
            _ => Self::Task { board: BoardId(reader.read_u64()?), generation },
        })
    }
}
