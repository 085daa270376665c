//! Imports: a layer of values below all ordinary writes (journal/decisions/import-layer.md).
//!
//! An import skips the items that exist. If an earlier create had not reached its device, reads hide its layer instead.
//! A slot has only its latest create, and no mark of a counter that an earlier release began. A repair adds both from the log.

use std::collections::BTreeMap;

use super::reserved_names::{IGNORED_IMPORT_FIELD, format_counter_marker};
use super::value::to_str;
use super::{Conflict, Content, Counter, Effect, LoggedOperation, Slot, SlotData, StampedField, ValueRef};
use crate::{BoardId, Stamp};

/// The stamps of imports have these counters in each of the seconds 1 to 512. Second 0 marks a slot without a create, or the
/// substitute for a written-off one. Under earlier releases, a clock that was reset to 1970 issued the other counters.
const FIRST_IMPORT_COUNTER: u64 = 1 << (Stamp::COUNTER_BITS - 3);
const IMPORT_COUNTER_COUNT: u64 = 1 << (Stamp::COUNTER_BITS - 1);

/// The stamps fall as their index rises, so the earlier of two imports wins. Below this index are those of release 0.5,
/// which used the Unix time. They are never hidden, so that an upgrade changes no item.
const FIRST_LAYER_INDEX: u64 = 1 << 31;
const LAST_INDEX: u64 = u32::MAX as u64;

/// The time of `FIRST_LAYER_INDEX`, 2020-01-01. The last is in 2088.
const LAYER_EPOCH_S: u64 = 1_577_836_800;

impl Stamp {
    /// Exceeds the stamp of every import. Each ordinary write follows it, whatever its clock reads.
    pub(crate) const ABOVE_IMPORTS: Self = Self::new(LAST_INDEX / IMPORT_COUNTER_COUNT + 2, 0);

    /// The stamp of an import at `wall_s`.
    pub(crate) fn from_import_time(wall_s: u64) -> Self {
        let offset = (LAST_INDEX - FIRST_LAYER_INDEX).saturating_sub(wall_s.saturating_sub(LAYER_EPOCH_S));
        Self::new(1 + offset / IMPORT_COUNTER_COUNT, FIRST_IMPORT_COUNTER + offset % IMPORT_COUNTER_COUNT)
    }

    /// This stamp, or the wall time of its import.
    pub fn resolve_import_time(self) -> Self {
        self.to_layer_time().or_else(|| self.to_import_index()).map_or(self, Self::from_seconds)
    }

    /// Whether this is the stamp of an import which loses to a `create` with no later wall time.
    #[inline]
    fn is_hidden_by(self, create: Self) -> bool {
        self < create
            && self.to_layer_time().is_some_and(|wall_s| create.resolve_import_time().wall_s() <= wall_s)
    }

    /// The inverse of [`Stamp::from_import_time`].
    #[inline]
    fn to_layer_time(self) -> Option<u64> {
        Some(self.to_import_index()?.checked_sub(FIRST_LAYER_INDEX)? + LAYER_EPOCH_S)
    }

    #[inline]
    fn to_import_index(self) -> Option<u64> {
        let offset = u64::from(self.counter())
            .checked_sub(FIRST_IMPORT_COUNTER)
            .filter(|offset| *offset < IMPORT_COUNTER_COUNT)?;
        LAST_INDEX.checked_sub(self.seconds().checked_sub(1)? * IMPORT_COUNTER_COUNT + offset)
    }
}

impl Slot {
    /// Parses the slot as clients see it: without the values of a hidden import.
    #[inline]
    pub fn parse_shown(&self) -> SlotData<'_> {
        let mut data = self.parse();
        if self.may_have_conflict() && data.has_hidden_import() {
            data = data.without_hidden_import();
        }
        data
    }

    /// The stamp of the winning create, move or delete. That of an import is replaced by its wall time, and a task that
    /// release 0.5 has separated from another counts as arriving then.
    pub(super) fn get_arrival_stamp(&self) -> Option<Stamp> {
        let separation = self.find_former_birth().map(|(stamp, _)| stamp);
        self.parse().location().map(|key| key.stamp.resolve_import_time()).max(separation)
    }
}

/// Whether the log can show that `slot` on `board` has values of an import that must be hidden, unless it has been searched for
/// the `earlier` state of that slot. Every create has an operation on the board of its item's birth.
pub(crate) fn may_show_ignored_import<'a>(
    (board, slot): (BoardId, &Slot),
    get_earlier: impl FnOnce() -> Option<&'a Slot>,
) -> bool {
    if slot.key().birth.board().is_some_and(|birth_board| birth_board != board)
        || slot.tallies().slice_count < 2
    {
        return false;
    }
    let data = slot.parse();
    let has_other_creates = |earlier: &Slot| {
        let earlier = earlier.parse();
        (
            earlier.tallies.task_balance,
            earlier.tallies.supply_balance,
            earlier.content.created,
            &earlier.locations,
        ) != (data.tallies.task_balance, data.tallies.supply_balance, data.content.created, &data.locations)
    };
    data.list_imported_counters().next().is_some()
        || (data.list_shown_imports().next().is_some() && get_earlier().is_none_or(has_other_creates))
}

/// The repair that hides the imported values of `slot` which `log`, the operations on its key, shows to be ignored.
pub(crate) fn build_import_repair(slot: &Slot, log: &[LoggedOperation<'_>]) -> Option<Vec<u8>> {
    let mut data = slot.parse();
    let creates = log.iter().filter(|logged| matches!(logged.operation.effect, Effect::Create { .. }));
    let is_hidden = |import: &Stamp| creates.clone().any(|create| import.is_hidden_by(create.stamp));
    let hidden_import = data.list_shown_imports().filter(is_hidden).max();
    let mut markers = Vec::from_iter(hidden_import.map(|stamp| (IGNORED_IMPORT_FIELD.to_vec(), stamp)));
    let own_marker =
        hidden_import.map(|stamp| StampedField::new(IGNORED_IMPORT_FIELD, stamp, ValueRef::Null));
    data.content.merge_fields(BoardId::default(), own_marker.into_iter());
    for counter in data.list_imported_counters() {
        // An earlier release records no facts, and never receives an import of the layer.
        let addition = log.iter().filter(|logged| logged.operation.facts.is_none()).find(|logged| {
            matches!(&logged.operation.effect, Effect::Create { deltas, .. } | Effect::Update { deltas, .. }
                if deltas.iter().any(|delta| delta.name == counter.name))
        });
        markers.extend(addition.map(|logged| (format_counter_marker(counter.name), logged.stamp)));
    }
    let mut content = Content::default();
    let fields = markers.iter().map(|(name, stamp)| StampedField::new(name, *stamp, ValueRef::Null));
    content.merge_fields(BoardId::default(), fields).then(|| data.encode_repair(content))
}

impl<'a> SlotData<'a> {
    /// Whether `stamp` is that of an import which lost to a create with no later wall time.
    #[inline]
    pub fn hides_import(&self, stamp: Stamp) -> bool {
        self.has_merged_import(stamp)
            && (stamp.is_hidden_by(self.content.created)
                || self.content.get_stamp(IGNORED_IMPORT_FIELD) >= Some(stamp))
    }

    /// Whether `stamp` is that of an import which lost to another create.
    #[inline]
    fn has_merged_import(&self, stamp: Stamp) -> bool {
        stamp < self.content.created && stamp.to_layer_time().is_some()
    }

    /// The stamps of the values that count although their import lost to another create.
    fn list_shown_imports(&self) -> impl Iterator<Item = Stamp> {
        let stamps = self.content.registers(BoardId::default()).map(|field| field.stamp);
        (stamps.chain(self.counters.iter().map(|counter| counter.initial_stamp)))
            .filter(|stamp| self.has_merged_import(*stamp) && !self.hides_import(*stamp))
    }

    /// The counters that keep the initial value of a hidden import.
    fn list_imported_counters(&self) -> impl Iterator<Item = &Counter<'a>> {
        self.counters.iter().filter(|counter| {
            self.hides_import(counter.initial_stamp) && self.find_shown_counter(counter) == Some(**counter)
        })
    }

    #[inline]
    pub(super) fn has_hidden_import(&self) -> bool {
        self.content.fields.iter().any(|field| self.hides_import(field.stamp))
            || self.counters.iter().any(|counter| self.hides_import(counter.initial_stamp))
    }

    /// The conflict that lists the values which the item `id` lacks because their import is hidden.
    pub(super) fn find_ignored_import(&self, id: &str) -> Option<Conflict> {
        let fields: BTreeMap<_, _> = (self.content.fields.iter())
            .filter(|field| self.hides_import(field.stamp))
            .filter_map(|field| Some((to_str(field.name).to_owned(), field.value.to_value()?)))
            .collect();
        let is_ignored = |counter: &&Counter<'a>| {
            self.find_shown_counter(counter)
                .is_none_or(|shown| shown != **counter && shown.value() != counter.initial)
        };
        let ignored = self.counters.iter().filter(is_ignored);
        let counters: BTreeMap<_, _> =
            ignored.map(|counter| (to_str(counter.name).to_owned(), counter.initial)).collect();
        (!fields.is_empty() || !counters.is_empty()).then(|| Conflict::IgnoredImport {
            item: id.to_owned(),
            fields,
            counters,
        })
    }

    fn without_hidden_import(&self) -> Self {
        let mut shown = self.clone();
        shown.content.fields.retain(|field| !self.hides_import(field.stamp));
        shown.counters =
            self.counters.iter().filter_map(|counter| self.find_shown_counter(counter)).collect();
        shown
    }

    /// `counter` as clients see it. It keeps the initial value of a hidden import if it has additions, and none of them
    /// began it: their authors all showed that value.
    pub(super) fn find_shown_counter(&self, counter: &Counter<'a>) -> Option<Counter<'a>> {
        if !self.hides_import(counter.initial_stamp) {
            return Some(*counter);
        }
        match self.content.get_stamp(&format_counter_marker(counter.name)) {
            Some(_) => Some(Counter { initial_stamp: Stamp::ZERO, initial: 0, ..*counter }),
            None => (counter.changed != counter.initial_stamp).then_some(*counter),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_import_of_release_0_5_keeps_its_time_and_is_no_layer() {
        let stamp = Stamp::new(298, 5_647_871);
        assert_eq!((stamp.resolve_import_time().seconds(), stamp.to_layer_time()), (1_800_000_000, None));
        assert!(Stamp::from_import_time(0) < stamp);
    }

    proptest! {
        #[test]
        fn an_import_stamp_has_its_time_and_falls_with_it(wall_s in LAYER_EPOCH_S..3_700_000_000) {
            let stamp = Stamp::from_import_time(wall_s);
            prop_assert_eq!(stamp.to_layer_time(), Some(wall_s));
            prop_assert!(Stamp::from_import_time(wall_s + 1) < stamp);
        }
    }
}
