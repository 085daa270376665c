//! The new values of a delta, in the order of their slots.

use super::layouts::NameSymbol;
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

/// Codes the values of `sources`. A decoder has only their names, and returns them.
pub fn code_values<C: Coder>(
    coder: &mut C,
    sources: &[(NameSymbol, ValueRef<'_>)],
    lexicon: Option<&Lexicon>,
    budget: &mut LengthBudget,
) -> Result<DecodedValues, DecodeError> {
    coder.set_column(Column::PayloadValues);
    let lexicon = lexicon.filter(|lexicon| !lexicon.parts().is_empty());
    let (mut model, mut names) = (ValueModel::new(lexicon.cloned()), [None; MODELLED_NAME_COUNT]);
    let mut sealed = SealedModel {
        lengths: NumberModel::default(),
        is_repeated: [Default::default(); _],
        digits: Vec::new(),
    };
    let (mut output, mut is_sealed, mut was_sealed) =
        (DecodedValues::default(), <[BitModel; 2]>::default(), false);
    for batch in sources.chunks(PREFETCH_COUNT) {
        prefetch_bytes(batch.iter().map(|(_, value)| get_text(*value)));
        for &(name, source) in batch {
            coder.check_input()?;
            let (start, digits) = (output.texts.len(), find_sealed_digits(source));
            was_sealed = is_sealed[usize::from(was_sealed)].code(coder, digits.is_some());
            let value = if was_sealed {
                sealed.code_digits(coder, digits.unwrap_or_default(), &mut output.texts)?;
                ValueRef::Text(&[])
            } else {
                if model.get_memory_usage() > MAX_TRANSFER_MEMORY {
                    (model, names) = (ValueModel::new(lexicon.cloned()), [None; _]);
                }
                let index = name as usize % MODELLED_NAME_COUNT;
                let name = *names[index].get_or_insert_with(|| model.observe_name(&index.to_le_bytes()[..2]));
                let symbol = model.code_value(coder, name, source)?;
                if C::IS_ENCODER { continue } else { model.get_value(name, symbol) }
            };
            if !C::IS_ENCODER {
                output.push_value(value);
                budget.add_length(output.texts.len() - start)?;
            }
        }
    }
    Ok(output)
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
