//! The counters of a slot, against those of the receiver's shown supply.

use super::item_state::{ELEMENT_OVERHEAD, ITEM_CLASS_COUNT, SharedState, SlotContext};
use super::layouts::LayoutSymbol;
use super::plan::{NONE, mix_hash};
use super::records::{ContentRecord, CounterRecord, ZERO_STAMP};
use super::stamps::{StampRole, StampUse};
use crate::DecodeError;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, SignedModel, UnaryModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::items::{Counter, SlotData};

#[derive(Default)]
pub struct CounterModel {
    has_same_layout: [BitModel; ITEM_CLASS_COUNT],
    /// The next four are by whether the receiver has the counter.
    is_unchanged: [BitModel; 2],
    has_expected_create: [BitModel; 2],
    initial_values: [SignedModel; 2],
    increase_counts: [UnaryModel<6>; 2],
    /// By the number of new increases.
    sums: [SignedModel; 4],
    high_sums: SignedModel,
    is_new_stamp: [BitModel; 2],
    /// The layout and the counters of the receiver's slot.
    layout: LayoutSymbol,
    known: Vec<CounterRecord>,
}

impl CounterModel {
    #[inline]
    pub fn start_item(&mut self) {
        self.layout = 0;
        self.known.clear();
    }

    /// Makes `counters`, which the receiver's shown slot has, those of the item.
    #[inline]
    pub fn load_base(&mut self, shared: &mut SharedState<'_, '_>, counters: &[Counter<'_>]) {
        if counters.is_empty() {
            return;
        }
        self.layout = shared.records.layouts.observe_layout(counters.iter().map(|counter| counter.name));
        for (index, &Counter { name, initial_stamp, initial, changed, sum, increase_count }) in
            counters.iter().enumerate()
        {
            let parts = [
                xxhash_rust::xxh3::xxh3_64(name),
                initial as u64,
                sum as u64,
                (sum >> 64) as u64,
                increase_count,
            ];
            shared.base_hash = parts.into_iter().fold(shared.base_hash, mix_hash);
            let [initial_stamp, changed] =
                [initial_stamp, changed].map(|stamp| shared.add_base_stamp(&stamp));
            let name = shared.records.layouts.get_names(self.layout)[index];
            self.known.push(CounterRecord { name, initial_stamp, changed, initial, sum, increase_count });
        }
    }

    /// Codes the counters of `source`.
    #[inline]
    pub fn code_counters<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: &mut SharedState<'_, '_>,
        source: &SlotData<'_>,
        slot: &SlotContext,
        record: &mut ContentRecord,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::Shapes);
        let (layouts, names) =
            (&mut shared.records.layouts, source.counters.iter().map(|counter| counter.name));
        let known = if source.counters.is_empty() { Some(0) } else { layouts.find_layout(names.clone()) };
        let layout = match self.has_same_layout[shared.item.class].code(coder, known == Some(self.layout)) {
            true => self.layout,
            false => layouts.code_layout(coder, (names, known), self.layout, shared.budget)?,
        };
        let start = shared.records.counters.len();
        for index in 0..layouts.get_names(layout).len() {
            shared.budget.add_length(ELEMENT_OVERHEAD)?;
            let (layouts, source) =
                (&shared.records.layouts, source.counters.get(index).copied().unwrap_or_default());
            let name = layouts.get_names(layout)[index];
            let known = self
                .known
                .binary_search_by_key(&layouts.get_name(name), |known| layouts.get_name(known.name));
            let known = known.ok().map(|index| self.known[index]);
            let counter = self.code_counter(coder, shared, (&source, known), slot)?;
            shared.records.counters.push(CounterRecord { name, ..counter });
        }
        record.counters = start..shared.records.counters.len();
        Ok(())
    }

    fn code_counter<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: &mut SharedState<'_, '_>,
        (source, known): (&Counter<'_>, Option<CounterRecord>),
        slot: &SlotContext,
    ) -> Result<CounterRecord, DecodeError> {
        coder.set_column(Column::Amounts);
        let (context, initial_stamp) = (usize::from(known.is_some()), shared.item.created);
        let new = CounterRecord {
            name: NONE,
            initial_stamp,
            changed: ZERO_STAMP,
            initial: 0,
            sum: 0,
            increase_count: 0,
        };
        let mut counter = known.unwrap_or(new);
        let has_create =
            C::IS_ENCODER && *shared.records.get_stamp(counter.initial_stamp) == source.initial_stamp;
        let has_create = self.has_expected_create[context]
            .code(coder, has_create && (known.is_none() || source.initial == counter.initial));
        if !has_create {
            let stamp_use = StampUse::new(source.initial_stamp, StampRole::Counter, [slot.board, NONE]);
            counter.initial_stamp = shared.code_stamp(coder, stamp_use, &mut self.is_new_stamp[0])?;
        }
        if !has_create || known.is_none() {
            counter.initial = self.initial_values[context].code(coder, source.initial);
            counter.changed = counter.initial_stamp;
        }
        let is_unchanged = C::IS_ENCODER
            && (source.sum, source.increase_count) == (counter.sum, counter.increase_count)
            && *shared.records.get_stamp(counter.changed) == source.changed;
        if self.is_unchanged[context].code(coder, is_unchanged) {
            return Ok(counter);
        }
        let increase_count = self.increase_counts[context]
            .code(coder, source.increase_count.wrapping_sub(counter.increase_count));
        let added = source.sum.wrapping_sub(counter.sum);
        let low = self.sums[increase_count.min(3) as usize].code(coder, added as i64);
        let high = self.high_sums.code(coder, (added.wrapping_sub(low.into()) >> 64) as i64);
        counter.increase_count = counter.increase_count.wrapping_add(increase_count);
        counter.sum = counter.sum.wrapping_add(low.into()).wrapping_add(i128::from(high) << 64);
        // The more additions a counter has had, the more recent is the last.
        let activity = if increase_count == 0 {
            get_width(low.unsigned_abs() / 8, 3)
        } else {
            3 + get_width(increase_count, 6)
        };
        let stamp_use =
            StampUse::new(source.changed, StampRole::Counter, [slot.board, NONE]).with_context(1 + activity);
        counter.changed = shared.code_stamp(coder, stamp_use, &mut self.is_new_stamp[1])?;
        Ok(counter)
    }
}
