//! An encoder that keeps accounts.

use super::range_coder::{Coder, Encoder};
use crate::codec::columns::{Column, ColumnBits};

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
