//! How a session names sets: each travels once, coded against one that both sides have, and is then an id.

mod base;
mod coding;
mod table;

pub(super) use self::base::{Baseline, BaselineHint, Proposer, resolve_base};
pub(super) use self::coding::{Encoding, WireSet, decode_heads, encode_heads};
use self::table::SetTable;
use super::config::SessionError;
use super::wire::{Message, SetCode, SetRef, SetVisitor, write_frame};
use crate::dot_set::WriterTable;
use crate::{BoardSet, DecodeError, DeviceId, Dot, DotRange, DotSet};

/// The parts of a long set each have this fraction of the ranges at which it is divided.
const PART_COUNT_DIVISOR: usize = 8;

/// The set tables of one session.
#[derive(Debug)]
pub(super) struct Sets {
    dots: SetTable<DotSet>,
    boards: SetTable<BoardSet>,
    /// See [`Tuning::max_set_range_count`](crate::Tuning::max_set_range_count).
    max_range_count: usize,
    /// The union of the parts that the peer has sent of its next dot set.
    parts: DotSet,
    pub has_sent_parts: bool,
    /// The replica's table as of the last poll, which every dot set shares.
    writer_table: WriterTable,
}

impl Sets {
    pub fn new(base: &Baseline<DotSet>, max_range_count: usize) -> Self {
        Self {
            dots: SetTable::new(&[&base.cut]),
            boards: SetTable::new(&[&base.scope, &base.directory]),
            max_range_count,
            parts: DotSet::new(),
            has_sent_parts: false,
            writer_table: WriterTable::default(),
        }
    }

    /// Converts the dot sets to `table`, and returns true, unless they use it already.
    pub fn share_table(&mut self, table: &WriterTable) -> bool {
        if self.writer_table.is_same(table) {
            return false;
        }
        self.writer_table = table.clone();
        self.dots.list_sets_mut().chain([&mut self.parts]).for_each(|dots| dots.use_table(table));
        true
    }

    /// Appends `message` to `output`, after those of its sets that the tables lack. `output` starts at the stream
    /// offset `offset`.
    pub fn write_message(&mut self, mut message: Message, output: &mut Vec<u8>, offset: u64) {
        message.visit_sets(&mut Exporter { sets: self, output });
        write_frame(output, &message);
        let end_offset = offset + output.len() as u64;
        self.dots.trim_sent(end_offset);
        self.boards.trim_sent(end_offset);
    }

    /// Fills in the sets of `message`. Returns how many sets the peer keeps for this side until an acknowledgement.
    pub fn import_sets(&mut self, message: &mut Message) -> Result<usize, SessionError> {
        let mut importer = Importer { sets: self, result: Ok(()) };
        message.visit_sets(&mut importer);
        importer.result.map(|()| self.dots.trim_received() + self.boards.trim_received())
    }

    pub fn receive_dots(&mut self, code: &SetCode) -> Result<(), SessionError> {
        let dots = self.dots.push_received(code, &std::mem::take(&mut self.parts))?;
        dots.use_table(&self.writer_table);
        Ok(())
    }

    /// Returns the dots of the part.
    pub fn receive_dots_part(&mut self, bytes: &[u8]) -> Result<DotSet, DecodeError> {
        let mut part = DotSet::decode(bytes, &DotSet::new(), Encoding::Compact)?;
        part.use_table(&self.writer_table);
        self.parts = self.parts.union(&part);
        Ok(part)
    }

    pub fn receive_boards(&mut self, code: &SetCode) -> Result<(), SessionError> {
        self.boards.push_received(code, &BoardSet::default()).map(drop)
    }

    pub fn record_ack(&mut self, acked_bytes: u64) {
        self.dots.record_ack(acked_bytes);
        self.boards.record_ack(acked_bytes);
    }
}

struct Exporter<'a> {
    sets: &'a mut Sets,
    output: &'a mut Vec<u8>,
}

impl Exporter<'_> {
    /// Sends `added` in parts by device.
    fn write_parts(&mut self, added: &DotSet) {
        let (mut first_device, mut range_count) = (DeviceId(0), 0);
        let mut devices = added.count_ranges_by_device().peekable();
        while let Some((device, count)) = devices.next() {
            range_count += count;
            if range_count >= self.sets.max_range_count / PART_COUNT_DIVISOR || devices.peek().is_none() {
                let part = added.filter_devices(|other| (first_device..=device).contains(&other));
                write_frame(self.output, &Message::DotsPart(part.encode(&DotSet::new(), Encoding::Compact)));
                (first_device, range_count) = (DeviceId(device.0.saturating_add(1)), 0);
            }
        }
        self.sets.has_sent_parts = true;
    }
}

impl SetVisitor for Exporter<'_> {
    fn visit_dots(&mut self, dots: &mut SetRef<DotSet>) {
        dots.id = self.sets.dots.find_id(dots).unwrap_or_else(|| {
            let (reference_id, mut reference) = self.sets.dots.find_nearest(dots);
            let is_long = |added: &DotSet| added.count_ranges() > self.sets.max_range_count;
            // A part has no reference, and names each writer. Continuing a known one takes a sixth of those bytes.
            let is_continued = |range: &DotRange| {
                range.first > 1 && reference.contains(Dot::new(range.writer, range.first - 1))
            };
            let added = Some(dots.difference(&reference)).filter(is_long);
            if let Some(added) =
                added.map(|added| added.difference(&added.filter_ranges(is_continued))).filter(is_long)
            {
                self.write_parts(&added);
                reference = reference.union(&added);
            }
            let difference = dots.encode(&reference, Encoding::Compact);
            write_frame(self.output, &Message::Dots(SetCode { reference_id, difference }));
            self.sets.dots.push_sent(dots.set.clone())
        });
    }

    fn visit_cut(&mut self, cut: &mut SetRef<DotSet>) {
        self.visit_dots(cut);
    }

    fn visit_boards(&mut self, boards: &mut SetRef<BoardSet>) {
        boards.id = self.sets.boards.find_id(boards).unwrap_or_else(|| {
            let (reference_id, reference) = self.sets.boards.find_nearest(boards);
            let difference = boards.encode(&reference, Encoding::Compact);
            write_frame(self.output, &Message::Boards(SetCode { reference_id, difference }));
            self.sets.boards.push_sent(boards.set.clone())
        });
    }
}

struct Importer<'a> {
    sets: &'a Sets,
    result: Result<(), SessionError>,
}

impl Importer<'_> {
    fn fill<Set>(&mut self, target: &mut SetRef<Set>, set: Result<Set, SessionError>) {
        match set {
            Ok(set) => *target = set.into(),
            Err(error) => self.result = Err(error),
        }
    }
}

impl SetVisitor for Importer<'_> {
    fn visit_dots(&mut self, dots: &mut SetRef<DotSet>) {
        self.fill(dots, self.sets.dots.get_set(dots.id));
    }

    fn visit_cut(&mut self, cut: &mut SetRef<DotSet>) {
        self.visit_dots(cut);
        if !cut.is_vector() {
            self.result = Err(DecodeError::Malformed("a cut is not a version vector").into());
        }
    }

    fn visit_boards(&mut self, boards: &mut SetRef<BoardSet>) {
        self.fill(boards, self.sets.boards.get_set(boards.id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WriterId;
    use crate::session::wire::Inventory;

    #[test]
    fn a_cut_that_only_continues_known_writers_takes_no_parts() {
        const DEVICE_COUNT: u32 = 2_000;
        let create_cut = |sequence| {
            let create_writer =
                |device: u32| WriterId::new(DeviceId(device), device.wrapping_mul(0x9e37_79b9));
            DotSet::from_prefixes((0..DEVICE_COUNT).map(|device| Dot::new(create_writer(device), sequence)))
        };
        let send_cut = |cut: DotSet| {
            let mut sets = Sets::new(&Baseline { cut, ..Baseline::default() }, 1_000);
            let (inventory, mut output) =
                (Inventory { archived: create_cut(30).into(), ..Inventory::default() }, Vec::new());
            sets.write_message(Message::Inventory(inventory), &mut output, 0);
            (sets.has_sent_parts, output.len() / DEVICE_COUNT as usize)
        };
        assert_eq!(send_cut(create_cut(10)), (false, 0));
        assert_eq!(send_cut(DotSet::new()), (true, 4));
    }
}
