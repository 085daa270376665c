//! A base snapshot as its difference from a later state of its board.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::items::{Birth, BoardState, ItemKey, Slot};
use crate::state::Piece;
use crate::{DecodeError, DotSet};

/// The id and the birth of a slot's key.
type SlotKey = (Box<[u8]>, Birth);

/// It keeps no chunk of its own once it has been rebased, and needs no slot of the board until it is used.
#[derive(Clone, Debug)]
pub(crate) struct BasePiece {
    /// It has the slots of the later state.
    reference: Piece,
    /// What the snapshot has for each key whose slot may differ in `reference`.
    slots: OrdMap<SlotKey, Option<Slot>>,
}

/// A [`BasePiece`] whose reference is the stored board.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredPiece {
    pub cut_id: u64,
    pub heads: DotSet,
    pub slots: Vec<(SlotKey, Option<serde_bytes::ByteBuf>)>,
}

impl BasePiece {
    /// `piece` must have a whole board.
    pub fn new(piece: Piece) -> Self {
        Self { reference: piece, slots: OrdMap::new() }
    }

    pub fn cut_id(&self) -> u64 {
        self.reference.cut_id
    }

    /// The same snapshot with `board` as its reference. It reads only the chunks that the two references do not share.
    pub fn rebase(&self, board: &BoardState) -> Self {
        let mut slots = self.slots.clone();
        for (earlier, later) in self.reference.slots.diff(board).filter(|(earlier, later)| earlier != later) {
            let ItemKey { id, birth } = earlier.or(later).expect("the slots differ").key();
            slots.entry((id.into(), birth)).or_insert_with(|| earlier.cloned());
        }
        Self { reference: Piece { slots: board.clone(), ..self.reference.clone() }, slots }
    }

    pub fn to_piece(&self) -> Piece {
        if self.slots.is_empty() {
            return self.reference.clone();
        }
        let mut sorted = Vec::from_iter(self.reference.slots.slots().filter(|slot| {
            let ItemKey { id, birth } = slot.key();
            !self.slots.contains_key(&(id.into(), birth))
        }));
        sorted.extend(self.slots.values().flatten());
        sorted.sort_by_key(|slot| slot.key());
        let mut slots = BoardState::default();
        sorted.into_iter().for_each(|slot| slots.push_slot(slot.clone()).expect("the keys are distinct"));
        Piece { slots, ..self.reference.clone() }
    }

    /// The stored form, given the `board` that is stored with it.
    pub fn to_stored(&self, board: &BoardState) -> StoredPiece {
        let Self { reference: Piece { cut_id, heads, .. }, slots } = self.rebase(board);
        let slots =
            slots.into_iter().map(|(key, slot)| (key, slot.map(|slot| slot.as_bytes().to_vec().into())));
        StoredPiece { cut_id, heads, slots: slots.collect() }
    }

    /// Reverses [`BasePiece::to_stored`].
    pub fn from_stored(stored: StoredPiece, board: &BoardState) -> Result<Self, DecodeError> {
        let StoredPiece { cut_id, heads, slots } = stored;
        let slots = slots
            .into_iter()
            .map(|(key, bytes)| Ok((key, bytes.map(|bytes| Slot::from_bytes(&bytes)).transpose()?)));
        Ok(Self {
            reference: Piece { cut_id, heads, start: String::new(), end: None, slots: board.clone() },
            slots: slots.collect::<Result<_, DecodeError>>()?,
        })
    }
}
