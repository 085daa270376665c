//! The compact format of an epoch delta: one range-coded message that lists each changed item once, with its slots.
//!
//! Its sections, in order: the items that the receiver has (`anchors`) and the others (`new_items`); the structure of each
//! item's slots (`items`, `keys`, `fields`, `counters`); the new values (`values`); the new stamps (`stamps`) and their dots
//! (`dots`). The structure only refers to values and stamps, so a decoder builds the slots last (`records`).

mod anchors;
mod boards;
mod counters;
mod dots;
mod fields;
mod id_groups;
mod item_state;
mod items;
mod keys;
mod layouts;
mod lexicon_texts;
mod new_items;
mod plan;
mod rank_set;
mod records;
mod stamp_table;
mod stamps;
mod values;

use self::items::{ItemCoder, ItemSource};
use self::new_items::NewKeys;
use self::plan::LengthBudget;
pub(crate) use self::plan::{
    Anchor, ChangedItem, ChangedSlot, DeltaModels, DeltaPlan, SLOT_OVERHEAD, SlotClass,
};
use self::records::Records;
use super::columns::{Column, ColumnBits};
use super::entropy::metered_encoder::MeteredEncoder;
use super::entropy::range_coder::{Coder, Decoder, Encoder};
use crate::DecodeError;
use crate::items::{BoardState, Slot};
use crate::types::prefetch::{PREFETCH_COUNT, prefetch_bytes};

/// The error for a base that differs from the sender's.
pub(crate) const BASE_MISMATCH: DecodeError =
    DecodeError::Malformed("the base of a delta has another checksum");

/// Encodes `plan`, and adds the bits of each column to `bits`. Fails if the models cannot code it.
pub(crate) fn encode_compact_delta(
    plan: &DeltaPlan<'_>,
    models: DeltaModels<'_>,
    bits: Option<&mut ColumnBits>,
) -> Result<Vec<u8>, DecodeError> {
    let mut encoder = Encoder::new();
    match bits {
        Some(bits) => encode_sections(&mut MeteredEncoder::new(&mut encoder, bits), plan, models)?,
        None => encode_sections(&mut encoder, plan, models)?,
    }
    Ok(encoder.finish())
}

/// For each board of the scope, the changed slots in no order. `base` has the receiver's slots on each of them.
pub(crate) fn decode_compact_delta(
    bytes: &[u8],
    models: DeltaModels<'_>,
    base: &[BoardState],
    max_length: usize,
) -> Result<Vec<Vec<Slot>>, DecodeError> {
    let mut decoder = Decoder::new(bytes);
    let (coder, budget) = (&mut decoder, &mut LengthBudget::new(max_length));
    let anchors = anchors::decode_anchors(coder, base)?;
    let (new_keys, boards) = new_items::decode_new_items(coder, models.boards, budget)?;
    let anchored = anchors.iter().map(|&(board, slot)| (slot.key(), Some((board, slot))));
    let mut items = ItemCoder::new(boards, base, budget);
    for (key, anchor) in anchored.chain(new_keys.list_keys().map(|key| (key, None))) {
        items.code_item(coder, &ItemSource { key, anchor, changes: &[], compresses_paths: false })?;
    }
    let mut records = items.finish(coder)?;
    let values = code_columns(coder, &mut records, models, budget)?;
    decoder.finish()?;
    records.build_slots(&values, budget)
}

fn encode_sections(
    coder: &mut impl Coder,
    plan: &DeltaPlan<'_>,
    models: DeltaModels<'_>,
) -> Result<(), DecodeError> {
    anchors::encode_anchors(coder, plan)?;
    let (anchored, new_items) = plan.items.split_at(plan.items.partition_point(|item| item.anchor.is_some()));
    let get_first_slot = |item: &ChangedItem<'_>| plan.changes[item.changes.start as usize].slot;
    let (mut new_keys, mut slots) = (NewKeys::default(), Vec::new());
    for batch in new_items.chunks(PREFETCH_COUNT) {
        slots.extend(batch.iter().map(get_first_slot));
        prefetch_slots(&slots);
        slots.drain(..).for_each(|slot| new_keys.push_key(slot.key()));
    }
    let (order, boards) =
        new_items::encode_new_items(coder, models.boards, &Vec::from_iter(new_keys.list_keys()))?;
    let order = Vec::from_iter(anchored.iter().chain(order.iter().map(|&index| &new_items[index as usize])));
    let budget = &mut LengthBudget::new(usize::MAX);
    let mut items = ItemCoder::new(boards, &[], budget);
    items.reserve_columns(plan.changes.len());
    for batch in order.chunks(PREFETCH_COUNT / 2) {
        std::hint::black_box(batch.iter().fold(0, |sum, item| sum ^ plan.get_changes(item)[0].board));
        slots.clear();
        for change in batch.iter().flat_map(|item| plan.get_changes(item)) {
            slots.extend([change.slot, change.base.unwrap_or(change.slot)]);
        }
        slots.extend(batch.iter().filter_map(|item| Some(item.anchor?.slot)));
        prefetch_slots(&slots);
        for item in batch {
            let (key, anchor) =
                (get_first_slot(item).key(), item.anchor.map(|anchor| (anchor.board, anchor.slot)));
            let (changes, compresses_paths) = (plan.get_changes(item), models.compresses_paths);
            items.code_item(coder, &ItemSource { key, anchor, changes, compresses_paths })?;
        }
    }
    let mut records = items.finish(coder)?;
    code_columns(coder, &mut records, models, budget)?;
    coder.set_column(Column::Framing);
    Ok(())
}

/// Loads `slots` into the CPU's cache: first their pointers, and then their bytes.
pub(crate) fn prefetch_slots(slots: &[&Slot]) {
    std::hint::black_box(slots.iter().map(|slot| slot.as_bytes().len()).sum::<usize>());
    prefetch_bytes(slots.iter().map(|slot| slot.as_bytes()));
}

/// Codes the values and the stamps that `records` refer to. A decoder returns the values, and stores the stamps.
fn code_columns(
    coder: &mut impl Coder,
    records: &mut Records<'_>,
    models: DeltaModels<'_>,
    budget: &mut LengthBudget,
) -> Result<values::DecodedValues, DecodeError> {
    let values = values::code_values(coder, &records.new_values, (&records.primer, models.lexicon), budget)?;
    stamps::code_stamps(coder, &mut records.stamp_uses, records.boards.count_boards(), models.cut)?;
    Ok(values)
}
