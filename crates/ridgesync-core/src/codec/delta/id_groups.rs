//! Sets of ids with one *pattern*: equal lengths, and equal bytes wherever those are neither letters nor digits.
//!
//! Each position has an alphabet, so an id is a number in a mixed radix. The ids ascend, and their leading digits go as
//! differences. That codes UUIDs, serial numbers and generated ids near their entropy, without knowing any of those forms.

use crate::DecodeError;
use crate::codec::entropy::numbers::{BitModel, NumberModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::items::limits::MAX_ID_LENGTH;

/// Fewer ids do not pay for their alphabets.
const MIN_ID_COUNT: usize = 8;

/// In a smaller group, an alphabet with several bytes of one of [`BYTE_RANGES`] has them all.
const MIN_EXACT_ID_COUNT: usize = 256;
const BYTE_RANGES: [(u8, u8); 5] = [(b'0', b'9'), (b'a', b'f'), (b'g', b'z'), (b'A', b'F'), (b'G', b'Z')];

/// The most values of the leading digits.
const MAX_PREFIX_COUNT: u64 = 1 << 62;
/// The most values of the further digits that are coded at once.
const MAX_PART_COUNT: u64 = 1 << 20;

/// The bytes that occur at one position.
#[derive(Clone, PartialEq)]
struct Alphabet {
    /// Ascending.
    bytes: Vec<u8>,
    /// For each of `bytes`, its index.
    digits: [u8; 256],
}

/// The model of one group.
pub struct IdGroup {
    alphabets: Vec<Alphabet>,
    /// The leading positions with several bytes, and the further ones.
    prefix_positions: Vec<u8>,
    further_positions: Vec<u8>,
    /// The last id, the number that its leading digits form, and the increase of that number.
    pub id: Vec<u8>,
    prefix: u64,
    pub gap: u64,
    gaps: [NumberModel; 8],
    shared_counts: NumberModel,
}

/// What the groups of a delta share.
#[derive(Default)]
pub struct AlphabetModel {
    lengths: NumberModel,
    is_repeated: [BitModel; 2],
    counts: NumberModel,
    /// For the first byte, and for the others.
    gaps: [NumberModel; 2],
}

/// Replaces the contents of `pattern` by the pattern of `id`.
#[inline]
pub fn extract_pattern(id: &[u8], pattern: &mut Vec<u8>) {
    pattern.clear();
    pattern.extend(id.iter().map(|&byte| if byte.is_ascii_alphanumeric() { b'0' } else { byte }));
}

impl IdGroup {
    /// The model of `ids`, which have one pattern, unless they are too few or are words rather than numbers.
    pub fn from_ids<'a>(ids: impl ExactSizeIterator<Item = &'a [u8]> + Clone) -> Option<Self> {
        let length = ids.clone().next().filter(|_| ids.len() >= MIN_ID_COUNT)?.len();
        let mut counts = vec![[0u32; 256]; length];
        for id in ids.clone() {
            counts.iter_mut().zip(id).for_each(|(counts, &byte)| counts[usize::from(byte)] += 1);
        }
        let alphabets = Vec::from_iter(counts.iter().map(|counts| Alphabet::from_counts(counts, ids.len())));
        let variable = counts.iter().zip(&alphabets).filter(|(_, alphabet)| alphabet.bytes.len() > 1);
        let digit_counts =
            variable.clone().flat_map(|(counts, _)| &counts[usize::from(b'0')..=usize::from(b'9')]);
        let digit_count: usize = digit_counts.map(|&count| count as usize).sum();
        (digit_count * 8 >= variable.count() * ids.len()).then(|| Self::new(alphabets))
    }

    /// Codes the alphabets of `source`, and returns a group that has not coded an id.
    pub fn code(
        coder: &mut impl Coder,
        source: Option<&Self>,
        model: &mut AlphabetModel,
    ) -> Result<Self, DecodeError> {
        let sources = source.map_or(&[][..], |group| &group.alphabets);
        let length = model.lengths.code_count(coder, sources.len());
        DecodeError::check_limit("the length of an item id", length, MAX_ID_LENGTH)?;
        let (mut alphabets, mut largest, mut is_repeated) = (Vec::new(), Alphabet::new(vec![0]), false);
        for position in 0..length {
            let source = sources.get(position);
            is_repeated = model.is_repeated[usize::from(is_repeated)].code(coder, source == Some(&largest));
            alphabets.push(if is_repeated { largest.clone() } else { Alphabet::code(coder, source, model)? });
            if alphabets[position].bytes.len() >= largest.bytes.len() {
                largest.clone_from(&alphabets[position]);
            }
        }
        Ok(Self::new(alphabets))
    }

    /// The number that the leading digits of `id` form. It has the order of the ids.
    #[inline]
    pub fn compute_prefix(&self, id: &[u8]) -> u64 {
        self.pack_digits(id, &self.prefix_positions)
    }

    /// Codes `source`, whose `prefix` is at least that of the last id, and makes it the last id.
    #[inline]
    pub fn code_id<C: Coder>(&mut self, coder: &mut C, source: &[u8], prefix: u64) {
        self.gap = self.gaps[get_width(self.gap, 14) / 2].code(coder, prefix.wrapping_sub(self.prefix));
        self.prefix = self.prefix.wrapping_add(self.gap);
        let mut id = std::mem::take(&mut self.id);
        if !C::IS_ENCODER {
            self.unpack_digits(self.prefix, &self.prefix_positions, &mut id);
        }
        let mut positions = &self.further_positions[..];
        if self.gap == 0 && !positions.is_empty() {
            let is_shared =
                |&&position: &&u8| source.get(usize::from(position)) == id.get(usize::from(position));
            let count = self.shared_counts.code_count(coder, positions.iter().take_while(is_shared).count());
            positions = positions.get(count..).unwrap_or_default();
        }
        while !positions.is_empty() {
            let (length, count) = self.select_digits(positions, MAX_PART_COUNT);
            let part = if C::IS_ENCODER { self.pack_digits(source, &positions[..length]) } else { 0 };
            let part = coder.code_uniform(part as u32, count as u32);
            if !C::IS_ENCODER {
                self.unpack_digits(part.into(), &positions[..length], &mut id);
            }
            positions = &positions[length..];
        }
        if C::IS_ENCODER {
            source.clone_into(&mut id);
        }
        self.id = id;
    }

    fn new(alphabets: Vec<Alphabet>) -> Self {
        let positions = (0..=u8::MAX).zip(&alphabets).filter(|(_, alphabet)| alphabet.bytes.len() > 1);
        let mut group = Self {
            prefix_positions: positions.map(|(position, _)| position).collect(),
            further_positions: Vec::new(),
            id: alphabets.iter().map(|alphabet| alphabet.bytes[0]).collect(),
            alphabets,
            prefix: 0,
            gap: u64::MAX,
            gaps: Default::default(),
            shared_counts: NumberModel::default(),
        };
        let (length, _) = group.select_digits(&group.prefix_positions, MAX_PREFIX_COUNT);
        group.further_positions = group.prefix_positions.split_off(length);
        group
    }

    /// The most leading `positions` whose digits have at most `max_count` values together, and that number of values.
    #[inline]
    fn select_digits(&self, positions: &[u8], max_count: u64) -> (usize, u64) {
        let mut count = 1u64;
        for (index, &position) in positions.iter().enumerate() {
            match count.saturating_mul(self.alphabets[usize::from(position)].bytes.len() as u64) {
                product if product > max_count => return (index, count),
                product => count = product,
            }
        }
        (positions.len(), count)
    }

    #[inline]
    fn pack_digits(&self, id: &[u8], positions: &[u8]) -> u64 {
        positions.iter().map(|&position| usize::from(position)).fold(0, |number, position| {
            let alphabet = &self.alphabets[position];
            number * alphabet.bytes.len() as u64 + u64::from(alphabet.digits[usize::from(id[position])])
        })
    }

    #[inline]
    fn unpack_digits(&self, mut number: u64, positions: &[u8], id: &mut [u8]) {
        for position in positions.iter().rev().map(|&position| usize::from(position)) {
            let bytes = &self.alphabets[position].bytes;
            (id[position], number) =
                (bytes[(number % bytes.len() as u64) as usize], number / bytes.len() as u64);
        }
    }
}

impl Alphabet {
    fn new(bytes: Vec<u8>) -> Self {
        let mut digits = [0; 256];
        (0..=u8::MAX).zip(&bytes).for_each(|(digit, &byte)| digits[usize::from(byte)] = digit);
        Self { bytes, digits }
    }

    /// The alphabet of a position that has each byte `counts` times in `id_count` ids.
    fn from_counts(counts: &[u32; 256], id_count: usize) -> Self {
        let mut has_bytes = counts.map(|count| count > 0);
        if id_count < MIN_EXACT_ID_COUNT && has_bytes.iter().filter(|&&has_byte| has_byte).count() > 4 {
            for (first, last) in BYTE_RANGES {
                let range = &mut has_bytes[usize::from(first)..=usize::from(last)];
                range.fill(range.contains(&true));
            }
        }
        Self::new((0..=u8::MAX).filter(|&byte| has_bytes[usize::from(byte)]).collect())
    }

    fn code(
        coder: &mut impl Coder,
        source: Option<&Self>,
        model: &mut AlphabetModel,
    ) -> Result<Self, DecodeError> {
        let (sources, mut bytes, mut next) =
            (source.map_or(&[0][..], |source| &source.bytes), Vec::new(), 0usize);
        for index in 0..=model.counts.code_count(coder, sources.len() - 1) {
            let gap = sources.get(index).map_or(0, |&byte| usize::from(byte).wrapping_sub(next));
            let byte = next.saturating_add(model.gaps[index.min(1)].code_count(coder, gap));
            DecodeError::check_limit("a byte of an item id", byte, u8::MAX.into())?;
            bytes.push(byte as u8);
            next = byte + 1;
        }
        Ok(Self::new(bytes))
    }
}
