//! Path compression: a transfer gives each forwarding record of a task the key and the field stamps of its last slot.
//!
//! A *compressed* slot knows of more moves and writes than its board's slices do. That changes what the board shows only
//! if an older copy of the task arrives. The device then writes a repair in the same atomic step, which gives every
//! holder the same knowledge (journal/decisions/forwarding-records.md).

use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use smallvec::smallvec;

use super::{AbsentField, Birth, Content, Difference, ItemKey, Location, Register, SlotData, SlotDifference};
use crate::BoardId;
use crate::types::prefetch::prefetch_bytes;
use crate::varint::Reader;

/// The slot with a task's highest key. Of two with that key, the one that has the task is later.
struct LastSlot<'a> {
    key: ItemKey<'a>,
    rank: (Location, bool),
    board: BoardId,
    bytes: &'a [u8],
}

/// A forwarding record without a conflict.
struct Record {
    /// Its position in the slots of its board.
    range: Range<usize>,
    /// The index of its task's [`LastSlot`].
    task_index: usize,
}

/// `difference` with each forwarding record that has no conflict compressed, if its task has a later slot.
pub fn compress_paths(difference: &Difference) -> Difference {
    let (last_slots, records) = index_tasks(difference);
    let (mut slot, mut last_slot, mut output) =
        (SlotDifference::default(), SlotDifference::default(), Vec::new());
    let mut compressed = Difference::with_capacity(difference.len());
    for ((board, bytes), mut records) in difference.iter().zip(records) {
        records.retain(|record| last_slots[record.task_index].board != *board);
        prefetch_bytes(records.iter().map(|record| last_slots[record.task_index].bytes));
        output.clear();
        let mut copied_length = 0;
        for Record { range, task_index } in records {
            let last = &last_slots[task_index];
            if slot.read_in_place(&mut Reader::new(&bytes[range.clone()])).is_ok()
                && last_slot.read_in_place(&mut Reader::new(last.bytes)).is_ok()
                && slot.change.compress(*board, last, &last_slot.change)
            {
                output.extend_from_slice(&bytes[copied_length..range.start]);
                slot.write(*board, &mut output);
                copied_length = range.end;
            }
        }
        let bytes = match copied_length {
            0 => bytes.clone(),
            _ => Bytes::from([&output[..], &bytes[copied_length..]].concat()),
        };
        compressed.push((*board, bytes));
    }
    compressed
}

/// The last slot of each task of `difference`, and the records on each of its boards.
fn index_tasks(difference: &Difference) -> (Vec<LastSlot<'_>>, Vec<Vec<Record>>) {
    let (mut last_slots, mut all_records) = (Vec::<LastSlot<'_>>::new(), Vec::new());
    // Each index into `last_slots` has its hash, so that growing the table reads no id.
    let (mut indices, hasher) = (HashTable::<(u64, usize)>::new(), foldhash::fast::RandomState::default());
    for (board, bytes) in difference {
        let (mut records, mut end) = (Vec::new(), 0);
        visit_slots(bytes, |SlotDifference { change, .. }, bytes| {
            end += bytes.len();
            let Some(winner) = change.location().filter(|_| matches!(change.birth, Birth::Task { .. }))
            else {
                return;
            };
            let (key, rank) = (change.key(), (winner, winner.board == Some(*board)));
            let (slot, hash) = (LastSlot { key, rank, board: *board, bytes }, hasher.hash_one(key));
            let is_same = |&(other, index): &(u64, usize)| other == hash && last_slots[index].key == key;
            let task_index = match indices.entry(hash, is_same, |(hash, _)| *hash) {
                Entry::Occupied(entry) => entry.get().1,
                Entry::Vacant(entry) => entry.insert((hash, last_slots.len())).get().1,
            };
            let get_rank = |slot: &LastSlot<'_>| (slot.rank.0.rank(), slot.rank.1);
            match last_slots.get_mut(task_index) {
                None => last_slots.push(slot),
                Some(last) if get_rank(last) < get_rank(&slot) => *last = slot,
                Some(_) => {}
            }
            if change.has_departed(*board) && change.content.fields.is_empty() && change.is_regular() {
                records.push(Record { range: end - bytes.len()..end, task_index });
            }
        });
        all_records.push(records);
    }
    (last_slots, all_records)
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
    /// Replaces the keys and the fields of this [`Record`] on `board` by those of its last slot, which is on another board
    /// and has the data `last`. Returns whether they differed.
    fn compress(
        &mut self,
        board: BoardId,
        &LastSlot { rank: (key, _), board: last_board, .. }: &LastSlot<'a>,
        last: &SlotData<'a>,
    ) -> bool {
        if key.board.is_none_or(|to| to == board) {
            return false;
        }
        let to_absent = |Register { name, stamp, address, .. }| AbsentField { name, stamp, address };
        let absent = || last.content.registers(last_board).map(to_absent);
        let is_compressible = last.is_regular()
            && absent().all(|field| Some(field.address.board) == key.board)
            && self.is_covered_by(&last.content, last_board)
            && (self.location() != Some(key) || absent().ne(self.content.absent.iter().copied()));
        if is_compressible {
            (self.locations, self.is_compressed) = (smallvec![key], true);
            self.content.absent.clear();
            self.content.absent.extend(absent());
        }
        is_compressible
    }

    /// Removes the key of `board`, which holds this slot. That matters only while it wins, or if it has a verdict.
    #[inline]
    pub(crate) fn remove_arrival_key(&mut self, board: BoardId) {
        if self.locations.len() > 1 && !self.is_located(board) && !self.lost_moves.has_verdict(board) {
            self.locations.retain(|key| key.board != Some(board));
        }
    }

    /// Whether this slot on `board` is a forwarding record that [`SlotData::copy_compressed`] can replace. `last` is a later
    /// slot of its task, on `last_board`.
    pub(crate) fn can_copy_compressed(&self, board: BoardId, (last_board, last): (BoardId, &Self)) -> bool {
        let (Some(departure), Some(key)) = (self.location(), last.location()) else { return false };
        matches!(self.birth, Birth::Task { .. })
            && (self.content.fields.is_empty() && self.counters.is_empty())
            && [departure, key].iter().all(|key| key.board.is_some_and(|to| to != board))
            && departure.rank() <= key.rank()
            && self.incarnation == last.incarnation
            && self.content.created.is_same_version(&last.content.created)
            && (self.is_regular() && last.is_regular())
            && last.content.registers(last_board).all(|field| Some(field.address.board) == key.board)
            && self.is_covered_by(&last.content, last_board)
    }

    /// Makes this slot a compressed record with the winning key and the field stamps of `last`, which is on `last_board`.
    pub(crate) fn copy_compressed(&mut self, last_board: BoardId, last: &Self) {
        (self.is_due, self.is_compressed, self.incarnation) = (false, true, last.incarnation);
        (self.locations, self.content) =
            (last.location().into_iter().collect(), last.content.without_values(last_board));
        (self.lost_moves, self.counters) = Default::default();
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
