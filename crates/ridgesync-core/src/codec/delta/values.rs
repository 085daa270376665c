//! The new values of a delta, in the order of their slots.

use super::layouts::NameSymbol;
use super::lexicon_texts::{LexiconTexts, MIN_TEXT_LENGTH};
use super::plan::LengthBudget;
use crate::DecodeError;
use crate::codec::Lexicon;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::MAX_TRANSFER_MEMORY;
use crate::codec::models::values::ValueModel;
use crate::items::limits::MAX_VALUE_LENGTH;
use crate::items::{SEALED_PREFIX, ValueRef};
use crate::types::prefetch::{PREFETCH_COUNT, prefetch_bytes};

/// Further names share the models of these.
const MODELLED_NAME_COUNT: usize = 256;

/// The digits of a sealed value, ascending.
const BASE64_DIGITS: &[u8; 64] = b"-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";
/// The first digits of a sealed value name its transaction and its keys, so they can equal those of the previous one.
const HEADER_DIGIT_COUNT: usize = 96;

/// The most bytes of a [`Primer`], with 8 more for each value. Training on a byte takes as long as coding one.
const MAX_PRIMER_LENGTH: usize = 384 << 10;

/// The first values that the receiver has of the changed items. They train the models before the new ones.
#[derive(Default)]
pub struct Primer<'a> {
    values: Vec<(NameSymbol, ValueRef<'a>)>,
    length: usize,
}

/// The values that a decoder has read.
#[derive(Default)]
pub struct DecodedValues {
    texts: Vec<u8>,
    /// Each value with an empty text in place of its own, and the end of that in `texts`.
    values: Vec<(ValueRef<'static>, usize)>,
}

/// Sealed values, whose digits are random. The text model would learn each as a word.
struct SealedModel {
    lengths: NumberModel,
    /// By position, and by whether the two previous digits were.
    is_repeated: [[BitModel; 4]; HEADER_DIGIT_COUNT],
    /// The indices of the digits of the last value.
    digits: Vec<u8>,
}

/// The models of all values.
struct ValueCoder<'a, 'b> {
    lexicon: Option<&'b Lexicon>,
    model: ValueModel,
    /// By the index of a name, its symbol in `model`.
    names: [Option<u32>; MODELLED_NAME_COUNT],
    lexicon_texts: Option<LexiconTexts<'a>>,
    is_lexicon_text: [BitModel; MODELLED_NAME_COUNT],
    sealed: SealedModel,
    /// By whether the previous value was.
    is_sealed: [BitModel; 2],
    was_sealed: bool,
}

/// Codes the values of `sources`. A decoder has only their names, and returns them.
pub fn code_values<C: Coder>(
    coder: &mut C,
    sources: &[(NameSymbol, ValueRef<'_>)],
    (primer, lexicon): (&Primer<'_>, Option<&Lexicon>),
    budget: &mut LengthBudget,
) -> Result<DecodedValues, DecodeError> {
    coder.set_column(Column::PayloadValues);
    let lexicon = lexicon.filter(|lexicon| !lexicon.parts().is_empty() && !sources.is_empty());
    let (mut values, mut output) = (ValueCoder::new(lexicon), DecodedValues::default());
    values.learn_values(if sources.is_empty() { &[] } else { &primer.values });
    for batch in sources.chunks(PREFETCH_COUNT) {
        if C::IS_ENCODER {
            prefetch_bytes(batch.iter().map(|(_, value)| get_text(*value)));
            values.start_batch(batch);
        }
        for (index, &(name, source)) in batch.iter().enumerate() {
            coder.check_input()?;
            let start = output.texts.len();
            let value = values.code_value(
                coder,
                (index, name as usize % MODELLED_NAME_COUNT),
                source,
                &mut output.texts,
            )?;
            if !C::IS_ENCODER {
                output.push_value(value);
                budget.add_length(output.texts.len() - start)?;
            }
        }
    }
    Ok(output)
}

impl<'a, 'b> ValueCoder<'a, 'b> {
    fn new(lexicon: Option<&'b Lexicon>) -> Self {
        Self {
            lexicon,
            model: ValueModel::new(lexicon.cloned()),
            names: [None; _],
            lexicon_texts: lexicon.map(LexiconTexts::new),
            is_lexicon_text: [BitModel::default(); _],
            sealed: SealedModel {
                lengths: NumberModel::default(),
                is_repeated: [Default::default(); _],
                digits: Vec::new(),
            },
            is_sealed: Default::default(),
            was_sealed: false,
        }
    }

    /// Trains the value model on `values`, which both sides have.
    fn learn_values(&mut self, values: &[(NameSymbol, ValueRef<'_>)]) {
        for &(name, value) in values {
            let name = self.get_name_symbol(name as usize % MODELLED_NAME_COUNT);
            if get_text(value).len() < MIN_TEXT_LENGTH || !self.model.uses_lexicon_frequencies(name) {
                self.model.observe_value(name, value);
            }
        }
    }

    #[inline]
    fn get_name_symbol(&mut self, name: usize) -> u32 {
        *self.names[name].get_or_insert_with(|| self.model.observe_name(&name.to_le_bytes()[..2]))
    }

    /// Prepares an encoder's next values.
    fn start_batch(&mut self, batch: &[(NameSymbol, ValueRef<'a>)]) {
        let Some(texts) = &mut self.lexicon_texts else { return };
        texts.start_batch(batch.iter().map(|&(name, value)| {
            match self.names[name as usize % MODELLED_NAME_COUNT] {
                Some(name) if self.model.uses_lexicon_frequencies(name) => get_text(value),
                _ => &[],
            }
        }));
    }

    /// Codes `source`, which is at `index` of the batch. A decoder returns it, except for a part of its text that it has
    /// appended to `output`.
    #[inline]
    fn code_value<C: Coder>(
        &mut self,
        coder: &mut C,
        (index, name): (usize, usize),
        source: ValueRef<'_>,
        output: &mut Vec<u8>,
    ) -> Result<ValueRef<'_>, DecodeError> {
        if let Some(texts) = &mut self.lexicon_texts
            && self.is_lexicon_text[name].code_drifting(coder, texts.has_text(index))
        {
            return texts.code_text(coder, (index, name), output).map(|()| ValueRef::Text(&[]));
        }
        let digits = find_sealed_digits(source);
        self.was_sealed = self.is_sealed[usize::from(self.was_sealed)].code(coder, digits.is_some());
        if self.was_sealed {
            return self
                .sealed
                .code_digits(coder, digits.unwrap_or_default(), output)
                .map(|()| ValueRef::Text(&[]));
        }
        if self.model.get_memory_usage() > MAX_TRANSFER_MEMORY {
            (self.model, self.names) = (ValueModel::new(self.lexicon.cloned()), [None; _]);
        }
        let name = self.get_name_symbol(name);
        let symbol = self.model.code_value(coder, name, source)?;
        Ok(if C::IS_ENCODER { ValueRef::Null } else { self.model.get_value(name, symbol) })
    }
}

/// The text of `value`, or nothing.
#[inline]
pub fn get_text(value: ValueRef<'_>) -> &[u8] {
    if let ValueRef::Text(text) = value { text } else { &[] }
}

#[inline]
fn find_sealed_digits(value: ValueRef<'_>) -> Option<&[u8]> {
    let digits = get_text(value).strip_prefix(SEALED_PREFIX.as_bytes())?;
    digits
        .iter()
        .all(|&byte| byte.is_ascii_alphanumeric() | (byte == b'-') | (byte == b'_'))
        .then_some(digits)
}

impl<'a> Primer<'a> {
    #[inline]
    pub fn add_value(&mut self, name: NameSymbol, value: ValueRef<'a>) {
        let length = self.length + get_text(value).len() + 8;
        if length <= MAX_PRIMER_LENGTH && find_sealed_digits(value).is_none() {
            self.values.push((name, value));
            self.length = length;
        }
    }
}

impl DecodedValues {
    #[inline]
    pub fn get_value(&self, index: u32) -> ValueRef<'_> {
        let start = self.values.get((index as usize).wrapping_sub(1)).map_or(0, |&(_, end)| end);
        match self.values[index as usize] {
            (ValueRef::Text(_), end) => ValueRef::Text(&self.texts[start..end]),
            (value, _) => value,
        }
    }

    /// Appends `value`, whose text follows any that `texts` has beyond the last value.
    #[inline]
    fn push_value(&mut self, value: ValueRef<'_>) {
        self.texts.extend_from_slice(get_text(value));
        let value = match value {
            ValueRef::Null => ValueRef::Null,
            ValueRef::Bool(value) => ValueRef::Bool(value),
            ValueRef::Int(value) => ValueRef::Int(value),
            ValueRef::UInt(value) => ValueRef::UInt(value),
            ValueRef::Float(bits) => ValueRef::Float(bits),
            ValueRef::Text(_) => ValueRef::Text(&[]),
        };
        self.values.push((value, self.texts.len()));
    }
}

impl SealedModel {
    /// Codes the digits of a sealed value. A decoder appends that value to `output`.
    fn code_digits<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let length = self.lengths.code_count(coder, source.len());
        DecodeError::check_limit("the length of a sealed value", length, MAX_VALUE_LENGTH)?;
        self.digits.resize(length.max(HEADER_DIGIT_COUNT), 0);
        let mut history = 0;
        for (position, digit) in self.digits[..length].iter_mut().enumerate() {
            let source = source
                .get(position)
                .map_or(0, |byte| BASE64_DIGITS.partition_point(|other| other < byte) as u8);
            let Some(models) = self.is_repeated.get_mut(position) else {
                *digit = coder.code_uniform(source.into(), 64) as u8;
                continue;
            };
            history = history % 2 * 2 + usize::from(models[history].code(coder, source == *digit));
            if history % 2 == 0 {
                let step = coder.code_uniform((source.wrapping_sub(*digit + 1) % 64).into(), 63) as u8;
                *digit = (*digit + 1 + step) % 64;
            }
        }
        if !C::IS_ENCODER {
            output.extend_from_slice(SEALED_PREFIX.as_bytes());
            output.extend(self.digits[..length].iter().map(|&digit| BASE64_DIGITS[usize::from(digit)]));
        }
        Ok(())
    }
}
