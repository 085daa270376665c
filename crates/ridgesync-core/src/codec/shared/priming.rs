//! Priming: before a stream's first value, both sides train the value models on fields that the encoder knows to be
//! the receiver's.

use smallvec::SmallVec;

use super::dictionary::{Base, Dictionary};
use super::slots::SlotClass;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, get_half_octave};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::shapes::SignatureModel;
use crate::codec::models::values::ValueModel;
use crate::items::{StampedField, ValueRef, is_removable_marker};
use crate::{BoardId, DecodeError};

/// Priming stops when the value models have grown to this many bytes.
const MAX_PRIMED_MEMORY: usize = 16 << 20;

/// The bytes of slots that priming reads start as a fraction of the sent length, grow with each token that it
/// learns, and end at a multiple of the sent length.
const INITIAL_CREDIT_DIVISOR: usize = 50;
const CREDIT_PER_TOKEN: usize = 200;
const MAX_CREDIT_FACTOR: usize = 6;

/// A shorter text does not repay the bits that name its field.
const MIN_NAMED_TEXT_LENGTH: usize = 16;
const MAX_NAMED_TEXT_COUNT: usize = 4;

const RANK_CLASS_COUNT: usize = 14;

/// For the first boards of the scope, by the index among a board's slots: whether the slot's fields are unchanged,
/// if priming has told.
pub type UnchangedSlots = Vec<Vec<Option<bool>>>;

/// Codes which fields on `scope` train `values`. `sent_length`, which a decoder ignores, is the uncompressed length
/// of what the stream will carry.
pub fn code_priming<C: Coder>(
    coder: &mut C,
    (dictionary, scope): (&Dictionary, &[BoardId]),
    sent_length: usize,
    values: &mut ValueModel,
) -> Result<UnchangedSlots, DecodeError> {
    coder.set_column(Column::Priming);
    let mut has_room = BitModel::default();
    let mut name_lists = SignatureModel::default();
    let mut is_shown_unchanged = [[[BitModel::default(); BitModel::CLASS_COUNT]; RANK_CLASS_COUNT]; 2];
    let (mut length, mut result) = (0, UnchangedSlots::new());
    for (board_index, &board) in scope.iter().enumerate() {
        result.push(Vec::new());
        let mut history = BitModel::default();
        let tasks = dictionary
            .get_slots(board)
            .enumerate()
            .filter(|(_, (_, tallies, _))| SlotClass::from_tallies(*tallies) == SlotClass::Task);
        for (rank, (index, (slot, tallies, is_unchanged))) in (1..).zip(tasks) {
            coder.check_input()?;
            let credit =
                sent_length / INITIAL_CREDIT_DIVISOR + values.count_informative_tokens() * CREDIT_PER_TOKEN;
            if values.get_memory_usage() + name_lists.get_memory_usage() > MAX_PRIMED_MEMORY
                || !has_room.code(coder, length < credit.min(sent_length.saturating_mul(MAX_CREDIT_FACTOR)))
            {
                return Ok(result);
            }
            length += slot.as_bytes().len();
            let rank_class = get_half_octave(rank, RANK_CLASS_COUNT - 1);
            let models = &mut is_shown_unchanged[usize::from(tallies.slice_count > 1)][rank_class];
            let is_unchanged = history.code_by_class(coder, is_unchanged, models);
            result[board_index].resize(index, None);
            result[board_index].push(Some(is_unchanged));
            if is_unchanged {
                for field in
                    slot.parse().content.fields.iter().filter(|field| !is_removable_marker(field.name))
                {
                    let name = values.observe_name(field.name);
                    values.observe_value(name, field.value);
                }
            } else {
                code_shared_texts(coder, &dictionary.parse_base(board, slot), &mut name_lists, values)?;
            }
        }
    }
    Ok(result)
}

/// Names and observes the texts of a changed slot that are still the receiver's.
fn code_shared_texts<C: Coder>(
    coder: &mut C,
    base: &Base<'_>,
    name_lists: &mut SignatureModel,
    values: &mut ValueModel,
) -> Result<(), DecodeError> {
    let is_useful = |&&(field, is_shared): &&(StampedField<'_>, bool)| {
        is_shared && matches!(field.value, ValueRef::Text(text) if text.len() >= MIN_NAMED_TEXT_LENGTH)
    };
    let texts: SmallVec<[_; MAX_NAMED_TEXT_COUNT]> =
        base.fields.iter().filter(is_useful).map(|(field, _)| *field).take(MAX_NAMED_TEXT_COUNT).collect();
    for &name in name_lists.code_names(coder, &texts, &[], values)?.fields.iter().take(MAX_NAMED_TEXT_COUNT) {
        let field = base.find_shared_field(values.get_name(name));
        values.observe_value(
            name,
            field.ok_or(DecodeError::Malformed("a primed field is not in the dictionary"))?.value,
        );
    }
    Ok(())
}
