//! The counters of a slot.

use super::context::{CHANGE_CLASS_COUNT, SharedState, SlotContext};
use super::stamps::{Bounds, StampRole};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, SignedModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::values::{AmountKind, NameSymbol};
use crate::items::Counter;
use crate::{DecodeError, Stamp};

/// The models of everything in a counter but its name.
#[derive(Default)]
pub struct CounterModel {
    /// Whether the initial stamp is the slot's create stamp, and else whether it is 0.
    is_initial_known: [BitModel; 2],
    /// By whether it has an initial stamp.
    has_initial: [BitModel; 2],
    /// By whether it has an initial stamp: whether that is the stamp of the last change, and else `latest_change`.
    is_change_known: [[BitModel; 2]; 2],
    /// In a coalesced difference, every addition has this stamp.
    latest_change: Stamp,
    /// The last class is for a counter without additions.
    sums: [SignedModel; CHANGE_CLASS_COUNT + 1],
    sum_overflows: UnaryModel<1>,
    /// By whether the sum is positive.
    increase_counts: [UnaryModel<4>; 2],
}

impl CounterModel {
    /// Codes `source`, the counter `name`. The result has an empty name.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, name): (Counter<'_>, NameSymbol),
        slot: &SlotContext<'_>,
        SharedState { values, stamps, .. }: &mut SharedState,
    ) -> Result<Counter<'static>, DecodeError> {
        coder.set_column(Column::CounterStamps);
        let mut code_stamp =
            |coder: &mut C, stamp: Stamp, candidates: [Stamp; 2], models: &mut [BitModel; 2]| {
                let mut candidates = candidates.into_iter().zip(models);
                match candidates.find_map(|(other, model)| model.code(coder, stamp == other).then_some(other))
                {
                    Some(candidate) => Ok(candidate),
                    None => stamps.code(coder, stamp, StampRole::Write, Bounds::default()),
                }
            };
        let initial_stamp =
            code_stamp(coder, source.initial_stamp, [slot.created, Stamp::ZERO], &mut self.is_initial_known)?;
        let has_stamp = usize::from(initial_stamp != Stamp::ZERO);
        let candidates = [initial_stamp, self.latest_change];
        let changed = code_stamp(coder, source.changed, candidates, &mut self.is_change_known[has_stamp])?;
        self.latest_change = self.latest_change.max(changed);

        coder.set_column(Column::Amounts);
        let has_initial = self.has_initial[has_stamp].code(coder, source.initial != 0);
        let initial = if has_initial {
            values.code_amount(coder, name, AmountKind::Initial, source.initial)
        } else {
            0
        };
        let class = if changed == initial_stamp { CHANGE_CLASS_COUNT } else { slot.change_class };
        let low = self.sums[class].code(coder, source.sum as i64);
        let high = self.sum_overflows.code(coder, (source.sum.wrapping_sub(low.into()) >> 64) as u64);
        let sum = (i128::from(high) << 64).wrapping_add(low.into());
        let increase_count = self.increase_counts[usize::from(sum > 0)].code(coder, source.increase_count);
        Ok(Counter { name: &[], initial_stamp, initial, changed, sum, increase_count })
    }
}
