//! Accounts of where the bits of a stream go.

use std::collections::BTreeMap;

use super::entropy::range_coder::{Coder, Encoder};

/// A kind of information in an entry stream. Snapshots use the columns that correspond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub enum Column {
    /// Frame ends, checksums, and entries that are not in canonical form.
    Framing,
    /// The list of the receiver's slots that train the value models.
    Priming,
    /// The authors of entries.
    Writers,
    /// The sequence numbers of entries.
    Sequences,
    /// The stamps of entries.
    Stamps,
    /// The dependencies of whole entries.
    Dependencies,
    /// Operation kinds and field names.
    Shapes,
    /// The boards of slices.
    Boards,
    /// Items by rank on their board.
    Ranks,
    /// Item ids that the board does not have.
    NewIds,
    /// The boards and generations of new items' creates.
    Births,
    /// The create stamps of slots.
    CreateStamps,
    /// The stamps of the fields of slots.
    FieldStamps,
    /// The stamps of counters.
    CounterStamps,
    /// The addresses of the fields of slots.
    Addresses,
    /// Stated slice counts and incarnations.
    SlotVersions,
    /// Destinations of moves that are not slices of the entry, and the locations in repairs.
    Destinations,
    /// Counter deltas and initial counts.
    Amounts,
    /// Field values of updates.
    SetValues,
    /// Field values of creates.
    CreatedValues,
    /// References from moves and repairs to what the receiver has.
    PayloadReferences,
    /// Field names and values that moves and repairs carry.
    PayloadValues,
    /// Field stamps that moves and repairs carry.
    PayloadStamps,
}

/// Bits by column.
pub type ColumnBits = BTreeMap<Column, f64>;

/// An encoder that counts the bits of each column.
pub struct MeteredEncoder<'a> {
    encoder: &'a mut Encoder,
    bits: &'a mut ColumnBits,
    column: Column,
    accounted_bits: f64,
}

impl<'a> MeteredEncoder<'a> {
    /// Adds to `bits` what is coded with `encoder`, up to the last [`Coder::set_column`].
    pub fn new(encoder: &'a mut Encoder, bits: &'a mut ColumnBits) -> Self {
        Self { accounted_bits: encoder.count_bits(), encoder, bits, column: Column::Framing }
    }
}

impl Coder for MeteredEncoder<'_> {
    const IS_ENCODER: bool = true;

    fn code_bit(&mut self, bit: bool, probability: u32) -> bool {
        self.encoder.code_bit(bit, probability)
    }

    fn divide_interval(&mut self, total: u32) -> u32 {
        self.encoder.divide_interval(total)
    }

    fn select_parts(&mut self, start: u32, count: u32) {
        self.encoder.select_parts(start, count);
    }

    fn get_bit_position(&self) -> usize {
        self.encoder.get_bit_position()
    }

    fn set_column(&mut self, column: Column) {
        let total = self.encoder.count_bits();
        *self.bits.entry(self.column).or_default() += total - self.accounted_bits;
        (self.column, self.accounted_bits) = (column, total);
    }
}
