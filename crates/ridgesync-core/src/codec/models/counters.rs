//! The counters of a slot, in a snapshot or a difference.

use super::stamps::{AgeModel, StoredStampModel, Timeline};
use super::values::AmountKind;
use crate::Stamp;
use crate::codec::entropy::numbers::{BitModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::items::Counter;

/// The models of everything in a counter but its name and its amounts.
#[derive(Default)]
pub struct CounterModel {
    initial_stamps: StoredStampModel,
    /// By whether it has an initial stamp.
    has_initial: [BitModel; 2],
    changed_stamps: StoredStampModel,
    /// In a difference, every addition has this stamp.
    latest_change: Stamp,
    ages: AgeModel,
    sum_overflows: UnaryModel<1>,
}

impl CounterModel {
    /// Codes `source`, except its name, in a slot with the create stamp `created`.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Counter<'_>,
        created: Stamp,
        timeline: Timeline<'_>,
        mut code_amount: impl FnMut(&mut C, AmountKind, i64) -> i64,
    ) -> Counter<'static> {
        let candidates = [created, Stamp(0)];
        let initial_stamp =
            self.initial_stamps.code(coder, source.initial_stamp, &candidates, (&mut self.ages, timeline));
        let initial =
            match self.has_initial[usize::from(initial_stamp.0 != 0)].code(coder, source.initial != 0) {
                true => code_amount(coder, AmountKind::Initial, source.initial),
                false => 0,
            };
        let candidates = [initial_stamp, self.latest_change];
        let changed =
            self.changed_stamps.code(coder, source.changed, &candidates, (&mut self.ages, timeline));
        self.latest_change = self.latest_change.max(changed);
        let kind = if changed == initial_stamp { AmountKind::Delta } else { AmountKind::Sum };
        let low = code_amount(coder, kind, source.sum as i64);
        let high = self.sum_overflows.code(coder, (source.sum.wrapping_sub(low.into()) >> 64) as u64);
        Counter {
            name: &[],
            initial_stamp,
            initial,
            changed,
            sum: (i128::from(high) << 64).wrapping_add(low.into()),
        }
    }
}
