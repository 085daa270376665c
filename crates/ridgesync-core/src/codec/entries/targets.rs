//! Which slot each operation is on: by rank if both sides know the slot, and otherwise by item id.

use smallvec::SmallVec;

use super::EntryContext;
use super::slot_hashes::SlotHashModel;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::check_length;
use crate::codec::models::boards::{BoardIndex, BoardRole};
use crate::codec::models::item_keys::ItemKeyModel;
use crate::codec::models::shapes::{OperationKind, Signature};
use crate::codec::shared::SharedModels;
use crate::codec::shared::slots::{SlotClass, SlotIndex};
use crate::items::ItemKey;
use crate::{BoardId, DecodeError};

/// An operation with its slot.
#[derive(Clone, Copy, Default)]
pub struct Target {
    /// On an encoder, the index of the operation in the source entry.
    pub source: usize,
    /// The slot.
    pub slot: SlotIndex,
    /// A slot of the same item that was known before.
    pub payload_slot: Option<SlotIndex>,
    /// The class and the rank, if the slot is known.
    pub position: Option<(SlotClass, usize)>,
}

/// The targets of one run of operations.
pub type Targets = SmallVec<[Target; 4]>;

/// The models of targets.
#[derive(Default)]
pub struct TargetModel {
    /// Present if the receiver has every slot that an entry changes and the stream has not added.
    pub hashes: Option<SlotHashModel>,
    /// By kind, likely class and what is known of the board: is the slot unknown, is it of the likely class,
    /// is it of the first other class.
    classes: [[[[BitModel; 3]; 8]; 2]; OperationKind::ALL.len()],
    has_payload_slot: [BitModel; 2],
    /// For creates of tasks, other operations on tasks, and operations on supplies.
    keys: [ItemKeyModel; 3],
    id: Vec<u8>,
}

impl TargetModel {
    /// Codes the slots of `count` operations with one `signature` on the open `board`. An encoder passes their
    /// indices as `sources`, ascending by item.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (board, signature): (BoardIndex, &Signature),
        (sources, count): (&[usize], usize),
        context: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<Targets, DecodeError> {
        coder.set_column(Column::Ranks);
        let is_supply = !signature.counters.is_empty()
            || matches!(signature.kind, OperationKind::DeleteSupply | OperationKind::UpdateAndDelete);
        let [likely, first_other, second_other] = match signature.kind {
            OperationKind::Create | OperationKind::MoveIn => {
                [SlotClass::Hidden, SlotClass::Task, SlotClass::Supply]
            }
            _ if is_supply => [SlotClass::Supply, SlotClass::Hidden, SlotClass::Task],
            _ => [SlotClass::Task, SlotClass::Hidden, SlotClass::Supply],
        };
        let get_item = |source: usize| {
            context.source.operations.get(source).map(|source| source.operation.key()).unwrap_or_default()
        };
        let find_target = |&source: &usize| Target {
            source,
            position: shared.slots.find_slot(board, get_item(source), likely),
            ..Target::default()
        };
        let mut targets: Targets = sources.iter().map(find_target).collect();
        targets.sort_by_key(|target| target.position);
        targets.resize(count, Target::default());

        let coverage = match shared.is_in_dictionary(board) {
            true if likely != SlotClass::Hidden => 7,
            _ => get_width(shared.slots.count_slots(board, likely) as u64, 6),
        };
        let [is_unknown, is_likely, is_first_other] =
            &mut self.classes[signature.kind as usize][usize::from(is_supply)][coverage];
        for target in &mut targets {
            let (class, rank) = target.position.unwrap_or((likely, 0));
            target.position = if is_unknown.code(coder, target.position.is_none()) {
                None
            } else if is_likely.code(coder, class == likely) {
                Some((likely, rank))
            } else if is_first_other.code(coder, class == first_other) {
                Some((first_other, rank))
            } else {
                Some((second_other, rank))
            };
        }
        let mut id_length = 0;
        let get_class = |target: &Target| target.position.map(|(class, _)| class);
        for run in targets.chunk_by_mut(|a, b| get_class(a) == get_class(b)) {
            let (mut min_rank, run_length) = (0, run.len());
            for (index, target) in run.iter_mut().enumerate() {
                coder.check_input()?;
                if let Some((class, rank)) = target.position {
                    coder.set_column(Column::Ranks);
                    let (slot, rank) =
                        shared.slots.code_rank(coder, (board, class), rank, min_rank, run_length - index)?;
                    (target.slot, target.payload_slot, min_rank) = (slot, Some(slot), rank + 1);
                } else {
                    coder.set_column(Column::NewIds);
                    let key = get_item(target.source);
                    target.payload_slot = self.code_departure(coder, key, signature.kind, context, shared)?;
                    let has_slot = !matches!(signature.kind, OperationKind::Create | OperationKind::MoveIn);
                    let known_key = match (target.payload_slot, &mut self.hashes) {
                        (Some(slot), _) => Some(shared.slots.get_key(slot)),
                        (None, Some(hashes)) if has_slot => {
                            // A task can leave its first board in the entry that gives it its birth.
                            let source = context.source.operations.get(target.source);
                            let is_new =
                                source.is_some_and(|source| source.operation.stated_count == Some(0));
                            hashes.code(coder, key, shared.boards.get_id(board), is_new)?
                        }
                        _ => None,
                    };
                    let key = match known_key {
                        Some(key) => key,
                        None => {
                            let model = if is_supply {
                                2
                            } else {
                                usize::from(signature.kind != OperationKind::Create)
                            };
                            self.keys[model].code(coder, key, (board, context.group), &mut shared.boards)?
                        }
                    };
                    let birth = key.birth;
                    key.id.clone_into(&mut self.id);
                    id_length += self.id.len();
                    check_length(id_length)?;
                    target.slot = shared.add_slot(board, ItemKey { id: &self.id, birth });
                }
            }
        }
        Ok(targets)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.keys.iter().map(ItemKeyModel::get_memory_usage).sum()
    }

    /// Codes whether `key` is that of a hidden slot on another board, and returns that slot.
    fn code_departure<C: Coder>(
        &mut self,
        coder: &mut C,
        key: ItemKey<'_>,
        kind: OperationKind,
        context: &EntryContext<'_, '_>,
        shared: &mut SharedModels,
    ) -> Result<Option<SlotIndex>, DecodeError> {
        if matches!(kind, OperationKind::MoveIn | OperationKind::Repair) {
            let departure = if C::IS_ENCODER { shared.find_departure(key) } else { None };
            if self.has_payload_slot[usize::from(kind == OperationKind::Repair)]
                .code(coder, departure.is_some())
            {
                let board_id = departure.map_or(BoardId(0), |(board, _)| shared.boards.get_id(board));
                let board = shared.boards.code(coder, board_id, context.group, BoardRole::Source)?;
                shared.open_board::<C>(board);
                let rank = departure.map_or(0, |(_, rank)| rank);
                let (payload_slot, _) =
                    shared.slots.code_rank(coder, (board, SlotClass::Hidden), rank, 0, 1)?;
                return Ok(Some(payload_slot));
            }
        }
        Ok(None)
    }
}
