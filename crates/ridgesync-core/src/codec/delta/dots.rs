//! The dots of the table of stamps, in the order of time: a device by the boards of its uses, then its next dot in the cut.

use std::ops::Range;

use super::boards::BoardSymbol;
use super::plan::NONE;
use crate::codec::columns::Column;
use crate::codec::entropy::counts::{DenseCounts, SparseCounts, UNIT};
use crate::codec::entropy::mixer::{Guess, Mixer};
use crate::codec::entropy::numbers::{
    BitModel, NumberModel, SignedModel, UnaryModel, get_half_octave, get_width,
};
use crate::codec::entropy::range_coder::Coder;
use crate::{DecodeError, Dot, DotSet, Stamp, WriterId};

const EXPECTATION_CLASS_COUNT: usize = 20;

/// What the uses of a stamp tell of its author.
#[derive(Clone, Copy)]
pub struct RowContext {
    /// The first of [`StampUse::boards`](super::stamps::StampUse) that a version has had, and any other board.
    pub home_board: BoardSymbol,
    other_board: BoardSymbol,
    /// Its index among the rows with that home board.
    pub home_index: u32,
    /// An earlier row that one of its items has.
    predecessor: u32,
    /// The uses by versions, which have dots.
    pub use_count: u32,
}

/// A device of the cut that has had a stamp.
struct Author {
    /// Its elements of [`DotCoder::writers`].
    writers: Range<usize>,
    /// The index of the writer of its last dot, that dot's sequence number, and its row.
    writer: usize,
    sequence: u32,
    row: u32,
    /// Its recent dots that the table lacks, and the rows between which they lie.
    skipped_count: f32,
    row_count: f32,
}

#[derive(Default)]
struct DotCoder {
    /// The last dot of each writer of the cut, ascending.
    writers: Vec<Dot>,
    /// For each device of the cut, its first element of `writers`.
    device_starts: Vec<usize>,
    /// An encoder's results of [`DotCoder::find_writer`].
    found_writers: foldhash::HashMap<WriterId, Option<(u32, u32)>>,
    /// By the index of a device in the cut, its index in `authors`, or [`NONE`].
    symbols: Vec<u32>,
    authors: Vec<Author>,
    /// By row, its index in `authors`, or [`NONE`].
    row_authors: Vec<u32>,
    frequencies: DenseCounts,
    /// By board, its authors.
    board_authors: Vec<SparseCounts>,
    mixer: Mixer<1, 2>,
    is_known_author: BitModel,
    /// A new author, no dot, or a dot that the cut lacks.
    kinds: UnaryModel<2>,
    first_writers: UnaryModel<4>,
    first_sequences: [NumberModel; 8],
    is_same_writer: [[BitModel; EXPECTATION_CLASS_COUNT / 2]; 6],
    writer_steps: SignedModel,
    gaps: [[UnaryModel<4>; EXPECTATION_CLASS_COUNT]; 2],
    foreign_writer: u64,
    is_same_foreign_writer: BitModel,
    foreign_sequences: NumberModel,
}

/// Codes the dot of each of `stamps` that a version uses. A decoder stores it there.
pub fn code_dots<C: Coder>(
    coder: &mut C,
    stamps: &mut [Stamp],
    contexts: &[RowContext],
    board_count: usize,
    cut: &DotSet,
) -> Result<(), DecodeError> {
    if stamps.is_empty() {
        return Ok(());
    }
    let mut model = DotCoder::new(cut, board_count);
    for (stamp, context) in stamps.iter_mut().zip(contexts) {
        coder.check_input()?;
        let row = model.row_authors.len() as u32;
        model.row_authors.push(NONE);
        if context.use_count > 0 {
            *stamp = stamp.with_dot(model.code_dot(coder, stamp.dot(), (row, context))?);
        }
    }
    Ok(())
}

impl Default for RowContext {
    fn default() -> Self {
        Self { home_board: NONE, other_board: NONE, home_index: NONE, predecessor: NONE, use_count: 0 }
    }
}

impl RowContext {
    /// Adds a use with `boards`. Returns whether the first of them has become the home board.
    #[inline]
    pub fn add_use(&mut self, boards: [BoardSymbol; 2], is_version: bool, predecessor: Option<u32>) -> bool {
        self.use_count += u32::from(is_version);
        self.predecessor = predecessor.unwrap_or(self.predecessor);
        let is_first = is_version && self.home_board == NONE && boards[0] != NONE;
        if is_first {
            self.home_board = boards[0];
        }
        if self.other_board == NONE {
            self.other_board =
                boards.into_iter().find(|&board| board != NONE && board != self.home_board).unwrap_or(NONE);
        }
        is_first
    }
}

impl DotCoder {
    fn new(cut: &DotSet, board_count: usize) -> Self {
        let mut model = Self { writers: cut.last_dots().collect(), ..Self::default() };
        let mut start = 0;
        for writers in model.writers.chunk_by(|left, right| left.writer.device() == right.writer.device()) {
            model.device_starts.push(start);
            start += writers.len();
        }
        model.symbols = vec![NONE; model.device_starts.len()];
        model.board_authors.resize_with(board_count, SparseCounts::default);
        model
    }

    #[inline]
    fn code_dot<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Option<Dot>,
        (row, context): (u32, &RowContext),
    ) -> Result<Option<Dot>, DecodeError> {
        coder.set_column(Column::VersionWriters);
        let dot = source.unwrap_or_default();
        let indices = source.and_then(|dot| self.find_writer(dot.writer));
        let (writer, device) =
            indices.filter(|&(writer, _)| dot.sequence <= self.writers[writer].sequence).unzip();
        let known = device.map(|device| self.symbols[device]).filter(|&symbol| symbol != NONE);
        let source_dot = (writer.unwrap_or(0), dot.sequence);
        let symbol = if !self.authors.is_empty() && self.is_known_author.code_drifting(coder, known.is_some())
        {
            let symbol = self.code_author(coder, known.unwrap_or(0), context);
            self.code_next_dot(coder, source_dot, symbol, row)?;
            symbol
        } else {
            match self.kinds.code(coder, if device.is_some() { 0 } else { 1 + u64::from(source.is_some()) }) {
                0 => self.code_first_dot(coder, device.unwrap_or(0), source_dot, (row, context))?,
                1 => return Ok(None),
                _ => return self.code_foreign_dot(coder, dot).map(Some),
            }
        };
        self.row_authors[row as usize] = symbol;
        let Author { writer, sequence, .. } = self.authors[symbol as usize];
        let last = self.writers[writer];
        if !(1..=last.sequence).contains(&sequence) {
            return Err(DecodeError::for_value(
                "the sequence number of a version",
                sequence,
                "one of the cut",
            ));
        }
        Ok(Some(Dot { sequence, ..last }))
    }

    /// The indices of `writer` and of its device in the cut.
    #[inline]
    fn find_writer(&mut self, writer: WriterId) -> Option<(usize, usize)> {
        let search_cut = || {
            let index = self.writers.binary_search_by_key(&writer, |last| last.writer).ok()?;
            Some((index as u32, self.device_starts.partition_point(|&start| start <= index) as u32 - 1))
        };
        let (index, device) = (*self.found_writers.entry(writer).or_insert_with(search_cut))?;
        Some((index as usize, device as usize))
    }

    #[inline]
    fn code_author(&mut self, coder: &mut impl Coder, symbol: u32, context: &RowContext) -> u32 {
        let mut unused = <[SparseCounts; 2]>::default();
        let [first_unused, second_unused] = &mut unused;
        let boards = [context.other_board, context.home_board].map(|board| board as usize);
        let sparse = match boards.map(|board| board < self.board_authors.len()) {
            [true, true] if boards[0] != boards[1] => {
                self.board_authors.get_disjoint_mut(boards).expect("the boards differ")
            }
            [_, true] => [first_unused, &mut self.board_authors[boards[1]]],
            [true, false] => [&mut self.board_authors[boards[0]], second_unused],
            [false, false] => [first_unused, second_unused],
        };
        let guess = self.row_authors.get(context.predecessor as usize).filter(|&&symbol| symbol != NONE);
        let guess = guess.map(|&symbol| Guess {
            symbol,
            class: get_width((self.row_authors.len() as u32 - context.predecessor).into(), 31),
        });
        self.mixer.code(coder, (symbol, self.authors.len() as u32), [&mut self.frequencies], sparse, guess)
    }

    /// Codes the index of a new author's `device`, and the index of its `writer` with a `sequence` number. Returns its symbol.
    fn code_first_dot(
        &mut self,
        coder: &mut impl Coder,
        device: usize,
        (writer, sequence): (usize, u32),
        (row, context): (u32, &RowContext),
    ) -> Result<u32, DecodeError> {
        let (device, symbol) = (coder.code_index(device, self.symbols.len())?, self.authors.len() as u32);
        if std::mem::replace(&mut self.symbols[device], symbol) != NONE {
            return Err(DecodeError::Malformed("a delta introduces one device twice"));
        }
        coder.set_column(Column::VersionSequences);
        let writers = self.device_starts[device]
            ..self.device_starts.get(device + 1).copied().unwrap_or(self.writers.len());
        let age = self.first_writers.code(coder, (writers.end - 1).wrapping_sub(writer) as u64);
        DecodeError::check_limit("the age of a writer", age, writers.len() as u64 - 1)?;
        let writer = writers.end - 1 - age as usize;
        let model = &mut self.first_sequences[get_width(self.writers[writer].sequence.into(), 7)];
        let sequence = model.code(coder, sequence.into()) as u32;
        self.authors.push(Author {
            writers,
            writer,
            sequence,
            row,
            skipped_count: 1.0,
            row_count: row as f32 / 2.0 + 1.0,
        });
        self.frequencies.add(symbol, UNIT / 2);
        if let Some(authors) = self.board_authors.get_mut(context.home_board as usize) {
            authors.observe(symbol);
        }
        Ok(symbol)
    }

    /// Codes the index of a `writer` of the author `symbol` with a `sequence` number, and makes that its last dot.
    #[inline]
    fn code_next_dot(
        &mut self,
        coder: &mut impl Coder,
        (writer, sequence): (usize, u32),
        symbol: u32,
        row: u32,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::VersionSequences);
        let author = &mut self.authors[symbol as usize];
        let row_count = (row - author.row) as f32;
        let expected = author.skipped_count / author.row_count * row_count;
        let class = get_half_octave((expected * 8.0).min(1e9) as u32, EXPECTATION_CLASS_COUNT - 1);
        let remaining_count = self.writers[author.writer].sequence - author.sequence;
        let is_same = writer == author.writer && sequence > author.sequence;
        let is_last = author.writer + 1 == author.writers.end;
        let context = if is_last && remaining_count > 0 { 5 } else { get_width(remaining_count.into(), 4) };
        let is_same = self.is_same_writer[context][class / 2].code(coder, is_same);
        let (mut skipped_count, mut start) = (0, author.sequence);
        if !is_same {
            let next = self.writer_steps.code_relative(coder, writer as u64, author.writer as u64 + 1);
            if !usize::try_from(next).is_ok_and(|next| author.writers.contains(&next)) {
                return Err(DecodeError::Malformed("a version names a writer that the cut lacks"));
            }
            (skipped_count, start, author.writer) = (remaining_count, 0, next as usize);
        }
        let gap = match is_same && remaining_count == 1 {
            true => 0,
            false => self.gaps[usize::from(is_same)][class]
                .code(coder, sequence.wrapping_sub(start).wrapping_sub(1).into()) as u32,
        };
        (author.sequence, author.row) = (start.wrapping_add(gap).wrapping_add(1), row);
        author.skipped_count = author.skipped_count * 0.97 + skipped_count.saturating_add(gap) as f32 + 0.01;
        author.row_count = author.row_count * 0.97 + row_count;
        Ok(())
    }

    /// Codes a dot that the cut lacks, such as that of a substitute.
    fn code_foreign_dot(&mut self, coder: &mut impl Coder, source: Dot) -> Result<Dot, DecodeError> {
        if !self.is_same_foreign_writer.code(coder, source.writer.0 == self.foreign_writer) {
            self.foreign_writer = coder.code_raw_bits(source.writer.0, 64);
        }
        let dot = Dot::new(
            WriterId(self.foreign_writer),
            self.foreign_sequences.code(coder, source.sequence.into()) as u32,
        );
        dot.is_valid()
            .then_some(dot)
            .ok_or(DecodeError::Malformed("the sequence number of a version is out of range"))
    }
}
