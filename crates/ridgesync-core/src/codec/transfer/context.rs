//! What both sides know when they code a slot.

use std::sync::Arc;

use super::base::{BaseBoards, ForwardingRecord};
use super::items::{ItemIndex, ItemTable};
use super::origins::OriginModel;
use super::references::{ReferencedTask, ReferencedTasks};
use super::stamps::StampModel;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::models::boards::{BoardIndex, BoardModel};
use crate::codec::models::values::ValueModel;
use crate::codec::shared::slots::SlotClass;
use crate::codec::writers::{DotModel, WriterModel};
use crate::items::{ItemKey, Slot, Tallies};
use crate::{BoardId, DotSet, Stamp};

/// The classes of the receiver's slots, and one for a slot that it lacks.
pub const CLASS_COUNT: usize = SlotClass::ALL.len() + 1;
pub const CHANGE_CLASS_COUNT: usize = BitModel::CLASS_COUNT;

/// The state that the models of a transfer share.
pub struct SharedState {
    pub base: BaseBoards,
    pub boards: BoardModel,
    pub values: ValueModel,
    pub stamps: StampModel,
    pub origins: OriginModel,
    pub items: ItemTable,
    pub dots: DotModel,
    pub writers: WriterModel,
    /// Their names and values are those of `values`.
    pub references: Arc<ReferencedTasks>,
}

impl SharedState {
    /// Starts a transfer on `scope` that leads to `cut`.
    pub fn new(scope: &[BoardId], base: BaseBoards, cut: DotSet) -> Self {
        let (values, stamps, origins, items, dots, references) = Default::default();
        let (boards, writers) = (BoardModel::new(scope), WriterModel::new(cut));
        Self { base, boards, values, stamps, origins, items, dots, writers, references }
    }

    /// An estimate of the bytes allocated, other than for the dictionary.
    pub fn get_memory_usage(&self) -> usize {
        self.boards.get_memory_usage()
            + self.values.get_memory_usage()
            + self.origins.get_memory_usage()
            + self.items.get_memory_usage()
            + self.writers.get_memory_usage()
    }
}

/// What the list of a segment's keys has told about one slot.
#[derive(Clone, Default)]
pub struct SlotHead {
    /// The receiver's slot and its tallies.
    pub base: Option<(Slot, Tallies)>,
    /// How likely that slot was to change, as a class of [`BitModel`].
    pub change_class: usize,
    /// The item, if it has had a slot on an earlier board.
    pub item: Option<ItemIndex>,
    /// The stamp of a key on an earlier board that names this one, or 0.
    pub arrival: Stamp,
    /// The receiver's slot on another board by which the key was named.
    pub foreign_base: Option<(BoardIndex, Slot)>,
    /// The receiver's record of the task on another board, if it shows the task on none.
    pub record: Option<ForwardingRecord>,
    /// The create stamp, if it was coded with the key.
    pub created: Option<Stamp>,
}

/// The slot being coded.
#[derive(Clone, Copy)]
pub struct SlotContext<'a> {
    pub key: ItemKey<'a>,
    pub board: BoardIndex,
    pub board_id: BoardId,
    pub task: Option<&'a ReferencedTask>,
    /// Below [`CLASS_COUNT`].
    pub class: usize,
    /// Below [`CHANGE_CLASS_COUNT`].
    pub change_class: usize,
    /// See [`SlotHead::arrival`].
    pub arrival: Stamp,
    /// The create stamp in the slot, or 0.
    pub created: Stamp,
    /// See [`SlotData::is_compressed`](crate::items::SlotData::is_compressed). It is coded after the location keys.
    pub is_compressed: bool,
}

impl SlotContext<'_> {
    /// Whether the receiver shows the item on this board.
    #[inline]
    pub fn is_shown_in_base(&self) -> bool {
        self.class < SlotClass::Hidden as usize
    }

    /// Whether the slot has the create of its item, and that was on this board.
    #[inline]
    pub fn is_created_here(&self) -> bool {
        self.created != Stamp::ZERO && self.key.birth.board().is_none_or(|board| board == self.board_id)
    }
}
