//! Strings that no vocabulary has, byte by byte.
//!
//! A byte takes one to three steps, each a choice among 32 symbols under a mixture of four contexts. A context has
//! the prefix sums of all 32 counts, so mixing, searching and counting are a few vector instructions each.

use std::array::from_fn;

use foldhash::HashMap;
use wide::u16x32;

use crate::DecodeError;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::shares::{Prediction, Shares};
use crate::codec::limits::MAX_MODELLED_LENGTH;

/// Further contexts of a level are not recorded.
const MAX_CONTEXT_COUNT: usize = 14 << 10;

/// Later positions share their probability of ending the string.
const POSITION_COUNT: usize = 24;

const LEVEL_COUNT: usize = 4;
const CLASS_COUNT: usize = 36;
const SYMBOL_COUNT: usize = 32;
const MAX_TOTAL: u16 = 1000;

/// In the first step, the symbols below this are the lowercase letters. The others select from [`BLOCKS`].
const LETTER_COUNT: usize = 26;
/// The first bytes of the blocks of 32. The last symbol of the first step stands for all but the first four:
/// digits and punctuation, capitals, and the continuation bytes of UTF-8.
const BLOCKS: [u8; 8] = [0x20, 0x40, 0x80, 0xa0, 0xc0, 0xe0, 0x60, 0x00];

/// Predicts each byte from contexts that the caller derives from the bytes before it.
#[derive(Default)]
pub struct LiteralModel {
    levels: [HashMap<u32, u32>; LEVEL_COUNT],
    /// The first ones stand in for each level's contexts that are not recorded.
    contexts: Vec<Context>,
    shares: Shares,
    /// By position, and by how often the string has ended in the third context.
    is_end: Vec<[BitModel; BitModel::CLASS_COUNT]>,
}

#[derive(Clone, Default)]
struct Context {
    /// For each symbol, the sum of its count and of the lower symbols' counts.
    sums: [u16; SYMBOL_COUNT],
    distinct_count: u16,
    ends: BitModel,
}

impl LiteralModel {
    /// Codes `string` and appends it to `output`. `get_keys` hashes a prefix into contexts, the least specific
    /// first.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (string, max_length): (&[u8], usize),
        output: &mut Vec<u8>,
        get_keys: impl Fn(&[u8]) -> [u32; LEVEL_COUNT],
    ) -> Result<(), DecodeError> {
        self.contexts.resize(self.contexts.len().max(LEVEL_COUNT), Context::default());
        self.is_end.resize(POSITION_COUNT, Default::default());
        let start = output.len();
        for position in 0..=max_length {
            coder.check_input()?;
            let keys = get_keys(&output[start..]);
            let contexts = self.find_contexts(keys);
            let (byte, ends) = (string.get(position).copied(), &mut self.contexts[contexts[2]].ends);
            if ends.code_by_class(coder, byte.is_none(), &mut self.is_end[position.min(POSITION_COUNT - 1)]) {
                return Ok(());
            }
            output.push(self.code_byte(coder, byte.unwrap_or(0), keys, contexts));
        }
        Err(DecodeError::Malformed("a literal string exceeds max_length"))
    }

    /// Codes a word or a name, each byte in the context of the three before it.
    pub fn code_word<C: Coder>(
        &mut self,
        coder: &mut C,
        word: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        self.code(coder, (word, MAX_MODELLED_LENGTH), output, |prefix| {
            let get_byte =
                |distance| prefix.get(prefix.len().wrapping_sub(distance)).map_or(0, |&byte| u32::from(byte));
            let pair = get_byte(2) << 8 | get_byte(1);
            [0, get_byte(1), pair, get_byte(3) << 16 | pair]
        })
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.contexts.len() * 100
    }

    #[inline]
    fn code_byte<C: Coder>(
        &mut self,
        coder: &mut C,
        byte: u8,
        keys: [u32; LEVEL_COUNT],
        contexts: [usize; LEVEL_COUNT],
    ) -> u8 {
        let find_block = || BLOCKS.iter().position(|&first| byte & 0xe0 == first).unwrap_or(0);
        let symbol = match byte {
            b'a'..=b'z' => usize::from(byte - b'a'),
            _ => (LETTER_COUNT + find_block()).min(SYMBOL_COUNT - 1),
        };
        let symbol = self.code_step(coder, symbol, contexts);
        let Some(mut block) = symbol.checked_sub(LETTER_COUNT) else { return b'a' + symbol as u8 };
        let mut code_later_step = |step: usize, symbol: usize| {
            let contexts = self.find_contexts(keys.map(|key| key ^ (step as u32 + 1) << 28));
            self.code_step(coder, symbol, contexts)
        };
        if symbol == SYMBOL_COUNT - 1 {
            block = code_later_step(BLOCKS.len(), find_block()) % BLOCKS.len();
        }
        BLOCKS[block] + code_later_step(block, usize::from(byte) % SYMBOL_COUNT) as u8
    }

    /// A context is recorded only once the less specific one has occurred before.
    #[inline]
    fn find_contexts(&mut self, keys: [u32; LEVEL_COUNT]) -> [usize; LEVEL_COUNT] {
        let (mut contexts, mut may_insert) = ([0; LEVEL_COUNT], true);
        for (level, recorded) in self.levels.iter_mut().enumerate() {
            contexts[level] = if let Some(&index) = recorded.get(&keys[level]) {
                index as usize
            } else if std::mem::take(&mut may_insert) && recorded.len() < MAX_CONTEXT_COUNT {
                recorded.insert(keys[level], self.contexts.len() as u32);
                self.contexts.push(Context::default());
                self.contexts.len() - 1
            } else {
                self.contexts[level] = Context::default();
                level
            };
        }
        contexts
    }

    fn code_step<C: Coder>(&mut self, coder: &mut C, symbol: usize, contexts: [usize; LEVEL_COUNT]) -> usize {
        self.shares.start_symbol(LEVEL_COUNT * CLASS_COUNT);
        let mut predictions = [Prediction::default(); LEVEL_COUNT];
        let (mut sums, mut remainder) = (u16x32::ZERO, f32::from(u16::MAX - 2 * SYMBOL_COUNT as u16));
        for level in (0..LEVEL_COUNT).rev() {
            let context = &self.contexts[contexts[level]];
            let (share_index, total) = (level * CLASS_COUNT + context.get_class(), context.total().into());
            predictions[level] = Prediction { share_index, count: 0, total };
            let scale = self.shares.take_scale(share_index, (total, 0.0), &mut remainder) as u16;
            sums += u16x32::from_array(context.sums) * scale;
        }
        let uniform_scale = remainder as u16 / SYMBOL_COUNT as u16 + 1;
        let vector = sums + u16x32::from_array(from_fn(|symbol| symbol as u16 + 1)) * uniform_scale;
        let sums = vector.to_array();

        let part = coder.divide_interval(sums[SYMBOL_COUNT - 1].into()) as u16;
        let find_symbol = || vector.simd_gt(u16x32::splat(part)).to_bitmask().trailing_zeros() as usize;
        let symbol = if C::IS_ENCODER { symbol } else { find_symbol() } % SYMBOL_COUNT;
        let count = get_count(&sums, symbol);
        coder.select_parts((sums[symbol] - count).into(), count.into());

        for level in 0..LEVEL_COUNT {
            predictions[level].count = self.contexts[contexts[level]].observe(symbol).into();
        }
        if self.shares.is_learning() {
            self.shares.learn(&predictions, SYMBOL_COUNT as u32);
        }
        symbol
    }
}

impl Context {
    #[inline]
    fn total(&self) -> u16 {
        self.sums[SYMBOL_COUNT - 1]
    }

    /// Below [`CLASS_COUNT`]: how many symbols it has counted, and how many distinct ones.
    #[inline]
    fn get_class(&self) -> usize {
        ((self.total() | 1).ilog2().min(8) * 4 + (self.distinct_count | 1).ilog2().min(3)) as usize
    }

    /// Counts `symbol`, at a discount the first time, and returns its earlier count.
    #[inline(always)]
    fn observe(&mut self, symbol: usize) -> u16 {
        static STEPS: [[u16; SYMBOL_COUNT]; 2] = [[0; SYMBOL_COUNT], [1; SYMBOL_COUNT]];
        let (count, is_full) = (get_count(&self.sums, symbol), self.total() > MAX_TOTAL);
        self.distinct_count += u16::from(count == 0);
        let steps = STEPS.as_flattened()[SYMBOL_COUNT - symbol..].first_chunk().expect("STEPS has two rows");
        self.sums = (u16x32::from_array(self.sums) + u16x32::from_array(*steps) * (1 + u16::from(count > 0)))
            .to_array();
        if is_full {
            self.halve_counts();
        }
        count
    }

    #[cold]
    fn halve_counts(&mut self) {
        let mut sum = 0;
        self.sums = from_fn(|symbol| {
            sum += get_count(&self.sums, symbol).div_ceil(2);
            sum
        });
    }
}

#[inline(always)]
fn get_count(sums: &[u16; SYMBOL_COUNT], symbol: usize) -> u16 {
    sums[symbol] - u16::from(symbol > 0) * sums[symbol.wrapping_sub(1) % SYMBOL_COUNT]
}
