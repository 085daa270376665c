//! Names the changed items that the receiver has, each by the rank of one of its slots.

use super::BASE_MISMATCH;
use super::plan::{DeltaPlan, SlotClass, mix_hash};
use crate::DecodeError;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, code_tree, get_half_octave, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::items::{BoardState, Slot};

const DENSITY_BITS: u32 = 4;
const DENSITY_COUNT: usize = 1 << DENSITY_BITS;
const POSITION_COUNT: usize = 12;

/// One flag for each slot of a class, by the density of that class's anchors on the board and by the slot's position.
#[derive(Default)]
struct RankModel {
    densities: [BitModel; DENSITY_COUNT],
    is_anchor: [[BitModel; POSITION_COUNT]; DENSITY_COUNT],
}

pub fn encode_anchors(coder: &mut impl Coder, plan: &DeltaPlan<'_>) -> Result<(), DecodeError> {
    code_base_counts(coder, &plan.base_counts)?;
    let (mut models, mut ranks) = (<[RankModel; SlotClass::COUNT]>::default(), Vec::new());
    let mut anchors = plan.items.iter().map_while(|item| item.anchor).peekable();
    for (board, counts) in (0..).zip(&plan.base_counts) {
        for (class, model) in models.iter_mut().enumerate() {
            ranks.clear();
            while let Some(anchor) =
                anchors.next_if(|anchor| (anchor.board, anchor.class as usize) == (board, class))
            {
                ranks.push(anchor.rank);
            }
            model.code_ranks(coder, &ranks, counts[class], |_| {});
        }
    }
    assert!(anchors.next().is_none(), "the anchors of a plan are ascending by board and class");
    Ok(())
}

/// The anchors among `base`, each with the index of its board.
pub fn decode_anchors<'a>(
    coder: &mut impl Coder,
    base: &'a [BoardState],
) -> Result<Vec<(u32, &'a Slot)>, DecodeError> {
    let count_slots = |state: &BoardState| {
        let mut counts = [0; SlotClass::COUNT];
        state.slots().for_each(|slot| counts[SlotClass::from_slot(slot) as usize] += 1);
        counts
    };
    code_base_counts(coder, &Vec::from_iter(base.iter().map(count_slots)))?;
    let (mut models, mut anchors) = (<[RankModel; SlotClass::COUNT]>::default(), Vec::new());
    let mut classes = <[Vec<&Slot>; SlotClass::COUNT]>::default();
    for (board, state) in (0..).zip(base) {
        state.slots().for_each(|slot| classes[SlotClass::from_slot(slot) as usize].push(slot));
        for (model, slots) in models.iter_mut().zip(&mut classes) {
            model.code_ranks(coder, &[], slots.len() as u32, |rank| {
                anchors.push((board, slots[rank as usize]))
            });
            slots.clear();
        }
    }
    Ok(anchors)
}

/// Codes a checksum of `counts`, so that a decoder with other slots fails before it misreads the ranks.
fn code_base_counts(coder: &mut impl Coder, counts: &[[u32; SlotClass::COUNT]]) -> Result<(), DecodeError> {
    let checksum = counts.as_flattened().iter().map(|&count| count.into()).fold(1, mix_hash) >> 48;
    coder.set_column(Column::Ranks);
    if coder.code_raw_bits(checksum, 16) == checksum { Ok(()) } else { Err(BASE_MISMATCH) }
}

impl RankModel {
    /// Codes the ascending `ranks`, which are below `slot_count`, and calls `visit` with each.
    fn code_ranks(
        &mut self,
        coder: &mut impl Coder,
        ranks: &[u32],
        slot_count: u32,
        mut visit: impl FnMut(u32),
    ) {
        if slot_count == 0 {
            return;
        }
        let density = match (u64::from(slot_count) * 8).checked_div(ranks.len() as u64) {
            None => 0,
            // Half octaves from a density of 1 to one of 1/16, and octaves below that.
            Some(inverse @ ..128) => get_half_octave(inverse as u32, usize::MAX) - 6,
            Some(inverse) => get_width(inverse, DENSITY_COUNT - 2) + 1,
        };
        let density = code_tree(coder, &mut self.densities, density as u32, DENSITY_BITS);
        if density == 0 {
            return;
        }
        let (models, mut ranks) = (&mut self.is_anchor[density as usize], ranks);
        for rank in 0..slot_count {
            // Both ends have finer classes, since ids that sort by age put the active items there.
            let position = match rank.min(slot_count - 1 - rank) {
                distance if distance == rank => get_width(distance.into(), 7),
                distance => POSITION_COUNT - 1 - get_width(distance.into(), 7) / 2,
            };
            if models[position].code(coder, ranks.first() == Some(&rank)) {
                ranks.split_off_first();
                visit(rank);
            }
        }
    }
}
