//! Path compression: a transfer gives each forwarding record of a task the key and the field stamps of its last slot.
//!
//! A *compressed* slot knows of more moves and writes than its board's slices do. That changes what the board shows only
//! if an older copy of the task arrives. The device then writes a repair in the same atomic step, which gives every
//! holder the same knowledge (journal/decisions/forwarding-records.md).

use bytes::Bytes;
use foldhash::HashMap;
use smallvec::smallvec;

use super::{Birth, Content, Difference, ItemKey, Location, Register, SlotData, SlotDifference};
use crate::BoardId;
use crate::varint::Reader;

/// The slot with a task's highest key. Of two with that key, the one that has the task is later.
struct LastSlot<'a> {
    rank: (Location, bool),
    board: BoardId,
    bytes: &'a [u8],
}

/// `difference` with each forwarding record that has no conflict compressed, if its task has a later slot.
pub fn compress_paths(difference: &Difference) -> Difference {
    let mut last_slots = HashMap::<ItemKey<'_>, LastSlot<'_>>::default();
    for (board, bytes) in difference {
        visit_slots(bytes, |SlotDifference { change, .. }, bytes| {
            let Some(key) = change.location().filter(|_| matches!(change.birth, Birth::Task { .. })) else {
                return;
            };
            let slot = LastSlot { rank: (key, key.board == Some(*board)), board: *board, bytes };
            let get_rank = |slot: &LastSlot<'_>| (slot.rank.0.rank(), slot.rank.1);
            if last_slots.get(&change.key()).is_none_or(|last| get_rank(last) < get_rank(&slot)) {
                last_slots.insert(change.key(), slot);
            }
        });
    }
    let compress_board = |(board, bytes): &(BoardId, Bytes)| {
        let mut output = Vec::with_capacity(bytes.len());
        visit_slots(bytes, |slot, bytes| {
            let last = slot.change.has_departed(*board).then(|| last_slots.get(&slot.change.key())).flatten();
            match last.is_some_and(|last| slot.change.compress(*board, last)) {
                true => slot.write(*board, &mut output),
                false => output.extend_from_slice(bytes),
            }
        });
        output.shrink_to_fit();
        (*board, output.into())
    };
    difference.iter().map(compress_board).collect()
}

/// Calls `visit` with each slot of `bytes` and its encoding.
fn visit_slots<'a>(bytes: &'a [u8], mut visit: impl FnMut(&mut SlotDifference<'a>, &'a [u8])) {
    let (mut reader, mut slot, mut start) = (Reader::new(bytes), SlotDifference::default(), bytes);
    while slot.read_in_place(&mut reader).is_ok() {
        visit(&mut slot, &start[..start.len() - reader.remaining.len()]);
        start = reader.remaining;
    }
}

impl<'a> SlotData<'a> {
    /// Replaces the keys and the fields of this departure from `board` by those of `last`. Returns whether they differed.
    fn compress(
        &mut self,
        board: BoardId,
        &LastSlot { rank: (key, _), board: last_board, bytes }: &LastSlot<'a>,
    ) -> bool {
        if last_board == board
            || key.board.is_none_or(|to| to == board)
            || !self.content.fields.is_empty()
            || !self.is_regular()
        {
            return false;
        }
        let Ok(SlotDifference { change: last, .. }) = SlotDifference::read(&mut Reader::new(bytes)) else {
            return false;
        };
        let absent = last.content.without_values(last_board).absent;
        let is_compressible = last.is_regular()
            && absent.iter().all(|field| Some(field.address.board) == key.board)
            && self.is_covered_by(&last.content, last_board)
            && (self.location() != Some(key) || self.content.absent != absent);
        if is_compressible {
            (self.locations, self.content.absent, self.is_compressed) = (smallvec![key], absent, true);
        }
        is_compressible
    }

    /// Whether the slot has no trace of a conflict, and no reserved field.
    fn is_regular(&self) -> bool {
        !self.is_due
            && self.lost_moves.is_empty()
            && self.locations.iter().all(|key| key.board.is_some() && !key.is_settled)
            && self.content.registers(BoardId::default()).all(|field| !field.name.starts_with(b"\0"))
    }

    /// Whether `content`, which is on `board`, has each absent field of this slot, or a version that beats it.
    fn is_covered_by(&self, content: &Content<'_>, board: BoardId) -> bool {
        let mut others = content.registers(board);
        self.list_client_fields().filter(|field| field.value.is_none()).all(|field: Register<'_>| {
            others.find(|other| other.name == field.name).is_some_and(|other| other.rank() >= field.rank())
        })
    }

    /// Whether `board` could show the task if this slot were not compressed.
    #[inline]
    pub(super) fn may_hide_arrival(&self, board: BoardId) -> bool {
        self.is_compressed
            && self.location().is_some_and(|key| key.board.is_some())
            && self.locations.iter().any(|key| key.board == Some(board) && !key.is_settled)
    }

    /// Prepares this slot on `board` for the compressed `change`. If it `is_base`, its arrival precedes the departure that
    /// `change` stands for.
    pub(super) fn start_compression(&mut self, board: BoardId, change: &SlotData<'_>, is_base: bool) {
        let departure = change.location().filter(|_| is_base).map(|key| key.rank());
        self.locations.retain(|key| key.board != Some(board) || Some(key.rank()) >= departure);
        self.is_compressed = true;
    }

    /// Ends the compression if a repair on `board` with `content` and `locations`, which is merged, has all that it added.
    pub(super) fn end_repaired_compression(
        &mut self,
        board: BoardId,
        content: &Content<'_>,
        locations: &[Location],
    ) {
        self.is_compressed = self.is_compressed
            && !(locations.iter().map(Location::rank).max() == self.location().map(|key| key.rank())
                && self.is_covered_by(content, board));
    }

    /// Ends the compression if `board` shows the task, whose key and fields then beat all that it added.
    #[inline]
    pub(super) fn end_shown_compression(&mut self, board: BoardId) {
        self.is_compressed =
            self.is_compressed && !(self.content.absent.is_empty() && self.is_located(board));
    }
}
