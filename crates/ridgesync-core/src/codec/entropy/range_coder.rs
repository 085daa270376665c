//! A range coder with a 64-bit interval that moves 32 bits at a time.
//!
//! Every model is written once, generic over [`Coder`]. Its `code_*` functions take the value, which a
//! decoder ignores, and return the value that was coded.

use crate::DecodeError;
use crate::codec::columns::Column;

/// Probabilities are fractions of `1 << PROBABILITY_BITS`.
pub const PROBABILITY_BITS: u32 = 16;

/// The number of zero bytes that a decoder may read past the end of its input.
const MAX_PADDING: usize = 8;

/// One direction of the range coder.
pub trait Coder {
    /// Whether the values passed to `code_*` functions are meaningful.
    const IS_ENCODER: bool;
    /// Whether this is the [`Trainer`].
    const IS_TRAINER: bool = false;

    /// Codes `bit`, which is true with `probability`, from 1 to `(1 << PROBABILITY_BITS) - 1`.
    fn code_bit(&mut self, bit: bool, probability: u32) -> bool;

    /// Divides the interval into `total` parts, at least 1. A decoder returns the part that its input is
    /// in. [`Coder::select_parts`] must follow.
    fn divide_interval(&mut self, total: u32) -> u32;

    /// Narrows the interval to `count` parts, at least 1, from the part `start`.
    fn select_parts(&mut self, start: u32, count: u32);

    /// The bits that an encoder has written so far, to within one. A decoder returns 0.
    fn get_bit_position(&self) -> usize {
        0
    }

    /// Fails if a decoder has run out of input. Loops with a decoded bound call it.
    fn check_input(&self) -> Result<(), DecodeError> {
        Ok(())
    }

    /// Attributes the following symbols to `column`, if this coder keeps accounts.
    #[inline]
    fn set_column(&mut self, _column: Column) {}

    /// Codes `value`, one of `count` equally likely values.
    #[inline]
    fn code_uniform(&mut self, value: u32, count: u32) -> u32 {
        if count == 1 {
            return 0;
        }
        let decoded = self.divide_interval(count);
        let value = if Self::IS_ENCODER { value } else { decoded };
        self.select_parts(value, 1);
        value
    }

    /// Codes `index`, one of `count` equally likely indices. Fails if `count` is 0.
    #[inline]
    fn code_index(&mut self, index: usize, count: usize) -> Result<usize, DecodeError> {
        if count == 0 {
            return Err(DecodeError::Malformed("an index refers to an empty list"));
        }
        Ok(self.code_uniform(index as u32, count as u32) as usize)
    }

    /// Codes `bytes` without a model. A decoder appends them to `output`.
    fn code_raw_bytes(&mut self, bytes: &[u8], output: &mut Vec<u8>) -> Result<(), DecodeError> {
        for index in 0..self.code_raw_bits(bytes.len() as u64, 32) as usize {
            self.check_input()?;
            let byte = self.code_uniform(bytes.get(index).copied().unwrap_or(0).into(), 256);
            output.extend((!Self::IS_ENCODER).then_some(byte as u8));
        }
        Ok(())
    }

    /// Codes the low `bit_count` bits of `value` without a model, and returns them.
    #[inline]
    fn code_raw_bits(&mut self, value: u64, mut bit_count: u32) -> u64 {
        let mut result = 0;
        while bit_count > 0 {
            let width = bit_count.min(16);
            bit_count -= width;
            let part = self.code_uniform((value >> bit_count) as u32 & ((1 << width) - 1), 1 << width);
            result = result << width | u64::from(part);
        }
        result
    }
}

/// Writes one frame.
pub struct Encoder {
    low: u64,
    range: u64,
    part_width: u64,
    output: Vec<u8>,
}

impl Encoder {
    /// Starts an empty frame.
    pub fn new() -> Self {
        Self { low: 0, range: u64::MAX, part_width: 0, output: Vec::new() }
    }

    /// The exact information content of the frame so far.
    pub fn count_bits(&self) -> f64 {
        self.output.len() as f64 * 8.0 + 64.0 - (self.range as f64).log2()
    }

    /// Ends the frame with the fewest bytes that, followed by zeros, lie in the interval.
    pub fn finish(mut self) -> Vec<u8> {
        for byte_count in 0..=8 {
            let mask = u64::MAX.checked_shr(byte_count * 8).unwrap_or(0);
            let offset = self.low.wrapping_neg() & mask;
            if offset < self.range {
                self.raise_low(offset);
                self.output.extend_from_slice(&self.low.to_be_bytes()[..byte_count as usize]);
                break;
            }
        }
        self.output
    }

    #[inline]
    fn raise_low(&mut self, offset: u64) {
        let has_carry;
        (self.low, has_carry) = self.low.overflowing_add(offset);
        if has_carry {
            for byte in self.output.iter_mut().rev() {
                *byte = byte.wrapping_add(1);
                if *byte != 0 {
                    break;
                }
            }
        }
    }

    #[inline]
    fn narrow_range(&mut self, offset: u64, range: u64) {
        self.raise_low(offset);
        self.range = range;
        if range >> 32 == 0 {
            self.output.extend_from_slice(&((self.low >> 32) as u32).to_be_bytes());
            self.low <<= 32;
            self.range <<= 32;
        }
    }
}

impl Coder for Encoder {
    const IS_ENCODER: bool = true;

    #[inline]
    fn code_bit(&mut self, bit: bool, probability: u32) -> bool {
        let (_, offset, range) = split_range(self.range, probability, |_| bit);
        self.narrow_range(offset, range);
        bit
    }

    #[inline]
    fn divide_interval(&mut self, total: u32) -> u32 {
        self.part_width = self.range / u64::from(total);
        0
    }

    #[inline]
    fn select_parts(&mut self, start: u32, count: u32) {
        debug_assert!(count > 0, "a symbol with count 0 cannot be encoded");
        self.narrow_range(self.part_width * u64::from(start), self.part_width * u64::from(count));
    }

    #[inline]
    fn get_bit_position(&self) -> usize {
        self.output.len() * 8 + self.range.leading_zeros() as usize
    }
}

/// An encoder without output. Coding data that both sides have with it trains a model.
pub struct Trainer;

impl Coder for Trainer {
    const IS_ENCODER: bool = true;
    const IS_TRAINER: bool = true;

    #[inline]
    fn code_bit(&mut self, bit: bool, _probability: u32) -> bool {
        bit
    }

    #[inline]
    fn divide_interval(&mut self, _total: u32) -> u32 {
        0
    }

    #[inline]
    fn select_parts(&mut self, _start: u32, _count: u32) {}
}

/// Reads one frame. Any input decodes to some symbols.
pub struct Decoder<'a> {
    /// The input's distance from the low end of the interval.
    offset: u64,
    range: u64,
    part_width: u64,
    input: &'a [u8],
    position: usize,
}

impl<'a> Decoder<'a> {
    /// Starts at the first symbol of `input`.
    pub fn new(input: &'a [u8]) -> Self {
        let mut decoder = Self { offset: 0, range: u64::MAX, part_width: 0, input, position: 0 };
        decoder.offset = decoder.read_word() << 32 | decoder.read_word();
        decoder
    }

    /// Checks that the symbols read so far account for the whole input.
    pub fn finish(self) -> Result<(), DecodeError> {
        if self.position < self.input.len() {
            return Err(DecodeError::Malformed("bytes follow the end of a range-coded frame"));
        }
        self.check_input()
    }

    fn read_word(&mut self) -> u64 {
        let remaining = self.input.get(self.position..).unwrap_or_default();
        self.position += 4;
        let word = remaining.first_chunk().copied();
        let pad_word = || std::array::from_fn(|index| remaining.get(index).copied().unwrap_or(0));
        u32::from_be_bytes(word.unwrap_or_else(pad_word)).into()
    }

    #[inline]
    fn narrow_range(&mut self, offset: u64, range: u64) {
        self.offset -= offset;
        self.range = range;
        if range >> 32 == 0 {
            self.offset = self.offset << 32 | self.read_word();
            self.range <<= 32;
        }
    }
}

impl Coder for Decoder<'_> {
    const IS_ENCODER: bool = false;

    #[inline]
    fn code_bit(&mut self, _bit: bool, probability: u32) -> bool {
        let (bit, offset, range) = split_range(self.range, probability, |bound| self.offset < bound);
        self.narrow_range(offset, range);
        bit
    }

    #[inline]
    fn divide_interval(&mut self, total: u32) -> u32 {
        self.part_width = self.range / u64::from(total);
        (self.offset / self.part_width).min(u64::from(total - 1)) as u32
    }

    #[inline]
    fn select_parts(&mut self, start: u32, count: u32) {
        self.narrow_range(self.part_width * u64::from(start), self.part_width * u64::from(count));
    }

    #[inline]
    fn check_input(&self) -> Result<(), DecodeError> {
        if self.position > self.input.len() + MAX_PADDING {
            return Err(DecodeError::Malformed("a range-coded frame ends inside a symbol"));
        }
        Ok(())
    }
}

/// Gives the part of `range` below a bound to a true bit. Returns the bit that `choose_bit` picks for that bound,
/// with the offset and the length of its part.
#[inline(always)]
fn split_range(range: u64, probability: u32, choose_bit: impl FnOnce(u64) -> bool) -> (bool, u64, u64) {
    let bound = (range >> PROBABILITY_BITS) * u64::from(probability);
    std::hint::select_unpredictable(choose_bit(bound), (true, 0, bound), (false, bound, range - bound))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn code_symbols(coder: &mut impl Coder, symbols: &[(bool, u32, u32, u32)]) -> Vec<(bool, u32)> {
        let code_symbol = |&(bit, probability, value, count): &(bool, u32, u32, u32)| {
            (coder.code_bit(bit, probability), coder.code_uniform(value % count, count))
        };
        symbols.iter().map(code_symbol).collect()
    }

    proptest! {
        #[test]
        fn symbols_round_trip_within_one_byte_of_their_information(
            symbols in prop::collection::vec(
                (any::<bool>(), prop_oneof![Just(1), Just(65535), 1..65536u32], any::<u32>(), prop_oneof![1..4u32, 1..=u32::MAX]),
                0..200,
            ),
        ) {
            let mut encoder = Encoder::new();
            let expected = code_symbols(&mut encoder, &symbols);
            let bit_count = encoder.count_bits();
            let bytes = encoder.finish();
            prop_assert!(bytes.len() as f64 <= bit_count / 8.0 + 1.0);
            let mut decoder = Decoder::new(&bytes);
            prop_assert_eq!(code_symbols(&mut decoder, &symbols), expected);
            prop_assert_eq!(decoder.finish(), Ok(()));
        }
    }
}
