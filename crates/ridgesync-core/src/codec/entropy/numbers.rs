//! Adaptive models of bits and integers.

use super::range_coder::{Coder, PROBABILITY_BITS};

/// A model averages over about this many recent observations.
const MAX_COUNT: usize = 1023;

/// `65536 / (count + 2)`: with it, a [`BitModel`] is the Krichevsky-Trofimov estimator.
static RATES: [u16; MAX_COUNT + 1] = {
    let mut rates = [0; MAX_COUNT + 1];
    let mut count = 0;
    while count <= MAX_COUNT {
        rates[count] = (65536 / (count + 2)) as u16;
        count += 1;
    }
    rates
};

/// The probability of a true bit, less one half, in the high 22 bits; an observation count in the low 10.
#[derive(Clone, Copy, Default)]
pub struct BitModel(i32);

impl BitModel {
    /// The number of results of [`BitModel::get_class`].
    pub const CLASS_COUNT: usize = 7;

    /// Codes `bit` and adapts to it.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, bit: bool) -> bool {
        let bit = coder.code_bit(bit, self.get_probability());
        self.update(bit);
        bit
    }

    /// Codes `bit` with the one of `models` that this history's class selects, and adapts both to it.
    #[inline(always)]
    pub fn code_by_class<C: Coder>(&mut self, coder: &mut C, bit: bool, models: &mut [Self]) -> bool {
        let bit = models[self.get_class()].code(coder, bit);
        self.update(bit);
        bit
    }

    /// The probability of a true bit, as [`Coder::code_bit`] takes it.
    #[inline]
    pub fn get_probability(self) -> u32 {
        ((self.0 >> (32 - PROBABILITY_BITS)) + (1 << (PROBABILITY_BITS - 1))) as u32
    }

    /// A summary of the observations, as a context for another model: one of [`BitModel::CLASS_COUNT`].
    #[inline]
    pub fn get_class(self) -> usize {
        if self.0 as usize & MAX_COUNT == 0 {
            return 0;
        }
        // Finer near 0 and 1.
        const CLASSES: &[u8; 64] = b"1222223333333333333344444444444444444444444455555555555555666666";
        usize::from(CLASSES[self.get_probability() as usize >> (PROBABILITY_BITS - 6) & 63] - b'0')
    }

    /// Whether it has seen enough bits, about half of them true, that coding more without a model loses little.
    #[inline]
    pub fn is_unbiased(self) -> bool {
        (self.0 as usize & MAX_COUNT >= 128) & (self.0.unsigned_abs() < 1 << 28)
    }

    /// Codes `bit`, adapting faster than [`BitModel::code`]: for rates that fall as a model learns.
    #[inline]
    pub fn code_drifting<C: Coder>(&mut self, coder: &mut C, bit: bool) -> bool {
        let bit = self.code(coder, bit);
        let rarity = self.get_probability().min((1 << PROBABILITY_BITS) - self.get_probability());
        // The window holds about the same number of the rarer outcome whatever its probability.
        let is_window_full = (self.0 as u32 & MAX_COUNT as u32) * rarity > 8 << PROBABILITY_BITS;
        self.0 -= i32::from(is_window_full);
        bit
    }

    /// Adapts to `bit`.
    #[inline]
    pub fn update(&mut self, bit: bool) {
        let count = self.0 as usize & MAX_COUNT;
        // No step passes its target, so the probability stays within the range that the coder takes.
        let target = if bit { (1 << 21) - 64 } else { 64 - (1 << 21) };
        let step = (i64::from(target - (self.0 >> 10)) * i64::from(RATES[count])) >> 16;
        self.0 = self.0.wrapping_add((step as i32).wrapping_shl(10) + i32::from(count < MAX_COUNT));
    }
}

/// Codes the low `bit_count` bits of `value`, highest first, each in the context of those before it.
/// `models` has at least `1 << bit_count` elements.
#[inline]
pub fn code_tree<C: Coder>(coder: &mut C, models: &mut [BitModel], value: u32, bit_count: u32) -> u32 {
    let mut node = 1;
    for shift in (0..bit_count).rev() {
        node = node * 2 + usize::from(models[node].code(coder, value >> shift & 1 == 1));
    }
    node as u32 - (1 << bit_count)
}

/// Values up to this many bits have their leading bits modelled.
const MAX_MODELLED_WIDTH: u32 = 12;
const MODELLED_BIT_COUNT: u32 = 3;

/// A distribution over `u64`: the bit width, then the leading bits. Allocates on first use.
#[derive(Clone, Default)]
pub struct NumberModel(Option<Box<NumberTables>>);

#[derive(Clone)]
struct NumberTables {
    width_classes: [BitModel; 6],
    widths: [BitModel; 64],
    leading_bits: [[BitModel; 1 << MODELLED_BIT_COUNT]; MAX_MODELLED_WIDTH as usize + 1],
}

impl NumberModel {
    /// Codes `value` and adapts to it.
    pub fn code<C: Coder>(&mut self, coder: &mut C, value: u64) -> u64 {
        let tables = self.0.get_or_insert_with(|| {
            let widths = [BitModel::default(); 64];
            Box::new(NumberTables {
                width_classes: Default::default(),
                widths,
                leading_bits: Default::default(),
            })
        });
        // `width + 1` in an Elias gamma code. Class 6 holds only widths 63 and 64.
        let code = 65 - value.leading_zeros();
        let mut class = 0;
        while class < 6 && tables.width_classes[class as usize].code(coder, code >> (class + 1) != 0) {
            class += 1;
        }
        let low_bits = match class {
            6 => coder.code_raw_bits(code.into(), 1) as u32,
            _ => code_tree(coder, &mut tables.widths[1 << class..], code, class),
        };
        let width = (1 << class) + low_bits - 1;
        if width <= 1 {
            return width.into();
        }
        let modelled_count =
            if width <= MAX_MODELLED_WIDTH { (width - 1).min(MODELLED_BIT_COUNT) } else { 0 };
        let raw_count = width - 1 - modelled_count;
        let models = &mut tables.leading_bits[width.min(MAX_MODELLED_WIDTH) as usize];
        let leading = code_tree(coder, models, (value >> raw_count) as u32, modelled_count);
        u64::from(1 << modelled_count | leading) << raw_count | coder.code_raw_bits(value, raw_count)
    }

    /// Codes a length or an index. A decoder saturates at `u32::MAX`.
    #[inline]
    pub fn code_count<C: Coder>(&mut self, coder: &mut C, count: usize) -> usize {
        self.code(coder, count as u64).min(u32::MAX.into()) as usize
    }
}

/// A distribution over `u64` that is faster than [`NumberModel`] for values that are mostly below `N`.
#[derive(Clone)]
pub struct UnaryModel<const N: usize> {
    is_equal: [BitModel; N],
    excesses: NumberModel,
}

impl<const N: usize> Default for UnaryModel<N> {
    fn default() -> Self {
        Self { is_equal: [BitModel::default(); N], excesses: NumberModel::default() }
    }
}

impl<const N: usize> UnaryModel<N> {
    /// Codes `value` and adapts to it.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, value: u64) -> u64 {
        for (model, candidate) in self.is_equal.iter_mut().zip(0..) {
            if model.code(coder, value == candidate) {
                return candidate;
            }
        }
        self.excesses.code(coder, value.wrapping_sub(N as u64)).wrapping_add(N as u64)
    }
}

/// A distribution over `i64`, with separate magnitudes for each sign.
#[derive(Clone, Default)]
pub struct SignedModel {
    is_negative: BitModel,
    magnitudes: [NumberModel; 2],
}

impl SignedModel {
    /// Codes `value` and adapts to it.
    #[inline]
    pub fn code<C: Coder>(&mut self, coder: &mut C, value: i64) -> i64 {
        let is_negative = self.is_negative.code(coder, value < 0);
        let mask = -i64::from(is_negative);
        self.magnitudes[usize::from(is_negative)].code(coder, (value ^ mask) as u64) as i64 ^ mask
    }

    /// Codes `value` as its wrapping difference from `base`.
    #[inline]
    pub fn code_relative<C: Coder>(&mut self, coder: &mut C, value: u64, base: u64) -> u64 {
        base.wrapping_add(self.code(coder, value.wrapping_sub(base) as i64) as u64)
    }

    /// Codes `value`, a count of random events with expectation `mean`. The unit of the modelled residual
    /// grows with the standard deviation, so that one model serves a wide range of means.
    #[inline]
    pub fn code_near<C: Coder>(&mut self, coder: &mut C, value: i64, mean: u32) -> i64 {
        let unit = i64::from(((f64::from(mean).sqrt() * 0.7) as u32).max(1));
        let residual = value.wrapping_sub(mean.into());
        let quotient = self.code(coder, residual.div_euclid(unit));
        let remainder = coder.code_uniform(residual.rem_euclid(unit) as u32, unit as u32);
        quotient.wrapping_mul(unit).wrapping_add(i64::from(remainder) + i64::from(mean))
    }
}

/// The number of significant bits of `value`, at most `max_width`: a logarithmic context.
#[inline]
pub fn get_width(value: u64, max_width: usize) -> usize {
    (64 - value.leading_zeros() as usize).min(max_width)
}

/// `log2(value)` in steps of one half, at most `max_class`: a finer context than [`get_width`].
#[inline]
pub fn get_half_octave(value: u32, max_class: usize) -> usize {
    get_width(u64::from(value) * u64::from(value), max_class)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::entropy::range_coder::{Decoder, Encoder};

    fn code_numbers(coder: &mut impl Coder, numbers: &[(u64, u32)]) -> Vec<[u64; 3]> {
        let (mut unsigned, mut signed) = (NumberModel::default(), SignedModel::default());
        let code_number = |&(value, mean): &(u64, u32)| {
            let small = value >> 32;
            [
                unsigned.code(coder, value),
                signed.code_relative(coder, value, mean.into()),
                signed.code_near(coder, small as i64, mean) as u64,
            ]
        };
        numbers.iter().map(code_number).collect()
    }

    proptest! {
        #[test]
        fn numbers_of_every_width_round_trip(draws in prop::collection::vec((any::<u64>(), 0..64u32, any::<u32>()), 0..100)) {
            let numbers: Vec<_> = draws.iter().map(|&(value, shift, mean)| (value >> shift, mean >> (shift / 2))).collect();
            let mut encoder = Encoder::new();
            code_numbers(&mut encoder, &numbers);
            let bytes = encoder.finish();
            let means: Vec<_> = numbers.iter().map(|&(_, mean)| (0, mean)).collect();
            let expected: Vec<_> = numbers.iter().map(|&(value, _)| [value, value, value >> 32]).collect();
            prop_assert_eq!(code_numbers(&mut Decoder::new(&bytes), &means), expected);
        }
    }

    #[test]
    fn a_constant_bit_costs_almost_nothing() {
        for bit in [false, true] {
            let (mut encoder, mut model) = (Encoder::new(), BitModel::default());
            (0..100_000).for_each(|_| _ = model.code(&mut encoder, bit));
            assert!(encoder.count_bits() < 100.0, "bit {bit} cost {} bits", encoder.count_bits());
        }
    }
}
