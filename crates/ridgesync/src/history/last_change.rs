//! Finds the transaction that last changed an item. A tablet's log has gaps, so the answer is checked against the item.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::items::{Effect, SliceOperation, SlotData, find_wall_s};
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, Dot, DotSet, Stamp, View};

use super::causality::CausalSearch;
use super::index::HistoryIndex;
use super::lineage::Lineages;
use super::operations::{list_edits, list_moved_fields};
use super::scan::read_page;

/// The entries that are read at once. The first usually decides.
const PAGE_LENGTH: usize = 8;

/// The reads of the log that one query spends on deciding which changes follow others.
const MAX_SEARCH_READ_COUNT: usize = 400;

/// A transaction of which the item shows an effect.
#[derive(Clone, Copy)]
struct ShownChange {
    dot: Dot,
    stamp: Stamp,
    wall_s: u64,
}

/// Selects the latest by wall time of the changes that no other follows. It gets them by descending stamps.
struct LatestChange<'a> {
    search: CausalSearch<'a>,
    latest: Option<ShownChange>,
    /// The last change of each writer so far.
    followers: Vec<Dot>,
}

/// The effects on an item that no entry read so far has written.
struct UnexplainedEffects<'a> {
    /// Each with the name of its field, since writes of two fields can have one stamp. The location, the counters and the
    /// engine's markers, which can take the stamp of an operation that does not list them, have none.
    stamps: BTreeSet<(Stamp, Option<&'a [u8]>)>,
    /// The sum of the additions to each counter.
    sums: BTreeMap<&'a [u8], i128>,
}

/// The latest transaction of which the item shows an effect, and its wall time, unless the item shows an effect that
/// may be later and that no entry in the log wrote.
///
/// `list_later_transactions` gives the transactions on `board` that became visible with or after one, if all are known.
pub(crate) fn find_last_change(
    view: &View,
    reader: &(dyn StoreReader + Sync),
    index: &HistoryIndex,
    (board, item): (BoardId, &str),
    now_s: u64,
    list_later_transactions: impl Fn(Dot) -> Option<DotSet>,
) -> Result<Option<(Dot, u64)>, StoreError> {
    let Some(slot) = view.boards().get(&board).and_then(|state| state.get_slot(item.as_bytes())) else {
        return Ok(None);
    };
    let data = slot.parse_shown();
    let lineages = Lineages::find(view, reader, index, (board, data.id), &[])?;
    let lineage = lineages.get_lineage((board, data.birth));
    let mut cursors = lineages.list_cursors(|other| Some(other) == lineage);
    cursors.reverse();
    let has_later_entries = |dot| -> Result<bool, StoreError> {
        let Some(later) = list_later_transactions(dot) else { return Ok(false) };
        let (later, mut stored_count) = (later.intersection(view.visible_cut()), 0);
        reader.scan_dots(&later, &mut |_| stored_count += 1)?;
        Ok(stored_count == later.count_dots())
    };
    let has_all_entries = view.is_archive() && view.visible_cut().is_subset(view.whole_dots());
    let mut unexplained = UnexplainedEffects::new(&data);
    let search = CausalSearch::new(reader, MAX_SEARCH_READ_COUNT);
    let (mut changes, mut remaining) =
        (LatestChange { search, latest: None, followers: Vec::new() }, &cursors[..]);
    while !remaining.is_empty() {
        let (entries, last_read) = read_page(reader, remaining, PAGE_LENGTH)?;
        remaining =
            last_read.map_or(&[], |last| &remaining[remaining.partition_point(|cursor| *cursor >= last)..]);
        for entry in &entries {
            // A stamp is at least its entry's wall time, so no further entry is later.
            if unexplained.is_empty()
                && changes.latest.is_some_and(|latest| latest.wall_s >= entry.stamp.seconds())
            {
                remaining = &[];
                break;
            }
            let edits = list_edits(entry.as_ref(), |board| view.boards().contains_key(&board));
            for (board, mut operation) in edits.filter(|(_, edit)| edit.item == data.id) {
                if lineages.get_lineage((board, operation.birth)) != lineage {
                    continue;
                }
                // A task that a move has given a birth shows the edits from before that too.
                operation.birth = data.birth;
                if !data.shows_operation(board, entry.stamp, &operation) {
                    continue;
                }
                let (stamp, wall_s) = (operation.get_stamp(entry.stamp), find_wall_s(entry.as_ref()));
                unexplained.remove_operation(stamp, &operation);
                // A time in the future does not show that the writes with lower stamps were earlier.
                if changes.latest.is_none() && wall_s <= now_s {
                    if has_all_entries || has_later_entries(entry.dot)? {
                        let may_be_later = |other: Stamp| other > stamp || other.wall_s() > wall_s;
                        unexplained.stamps.retain(|(other, _)| may_be_later(other.resolve_import_time()));
                        unexplained.sums.clear();
                    } else {
                        unexplained.remove_arrivals(&data, stamp);
                    }
                }
                let is_create = matches!(operation.effect, Effect::Create { .. });
                if !changes
                    .observe_change(ShownChange { dot: entry.dot, stamp: entry.stamp, wall_s }, is_create)?
                {
                    return Ok(None);
                }
            }
        }
    }
    Ok(changes.latest.filter(|_| unexplained.is_empty()).map(|latest| (latest.dot, latest.wall_s)))
}

impl LatestChange<'_> {
    /// Returns `false` if the log does not show whether `change` is the latest. Edits follow a create, unless the log shows otherwise.
    fn observe_change(&mut self, change: ShownChange, is_create: bool) -> Result<bool, StoreError> {
        if self.followers.iter().any(|dot| dot.writer == change.dot.writer) {
            return Ok(true);
        }
        if self.latest.is_none_or(|latest| change.wall_s > latest.wall_s) {
            match self.find_follower(change)? {
                None if !is_create => return Ok(false),
                Some(false) => self.latest = Some(change),
                _ => {}
            }
        }
        self.followers.push(change.dot);
        Ok(true)
    }

    /// Whether any of the changes so far follows `change`, if the log shows that.
    fn find_follower(&mut self, change: ShownChange) -> Result<Option<bool>, StoreError> {
        let mut outcome = Some(false);
        for &dot in self.followers.iter().rev() {
            match self.search.is_ancestor((change.dot, change.stamp), dot, MAX_SEARCH_READ_COUNT)? {
                Some(true) => return Ok(Some(true)),
                other => outcome = outcome.and(other),
            }
        }
        Ok(outcome)
    }
}

impl<'a> UnexplainedEffects<'a> {
    fn new(data: &SlotData<'a>) -> Self {
        let sums = data.counters.iter().map(|counter| (counter.name, counter.sum));
        let is_marker = |name: &[u8]| name.starts_with(b"\0");
        let fields = data
            .content
            .fields
            .iter()
            .map(|field| (field.stamp, Some(field.name).filter(|name| !is_marker(name))));
        let others =
            data.counters.iter().map(|counter| counter.changed).chain(data.location().map(|key| key.stamp));
        Self { stamps: fields.chain(others.map(|stamp| (stamp, None))).collect(), sums: sums.collect() }
    }

    fn is_empty(&self) -> bool {
        self.stamps.is_empty() && self.sums.values().all(|sum| *sum == 0)
    }

    /// Removes the effects of `operation`, which writes `stamp`, and the writes that it is known to follow.
    fn remove_operation(&mut self, stamp: Stamp, operation: &SliceOperation<'_>) {
        let mut names = Vec::from_iter(list_moved_fields(operation).iter().map(|field| field.name));
        if let Effect::Create { fields, deltas, .. }
        | Effect::Update { fields, deltas }
        | Effect::Delete { fields, deltas, .. } = &operation.effect
        {
            names.extend(fields.iter().map(|field| field.name));
            for delta in deltas {
                if let Some(sum) = self.sums.get_mut(delta.name) {
                    *sum = sum.wrapping_sub(delta.value.into());
                }
            }
        }
        let carried = list_moved_fields(operation).iter().map(|field| field.stamp);
        let (stamps, names) =
            (BTreeSet::from_iter(carried.chain(operation.list_stamps(stamp))), BTreeSet::from_iter(names));
        self.stamps.retain(|(stamp, name)| {
            !stamps.contains(stamp) || name.is_some_and(|name| !names.contains(name))
        });
    }

    /// Removes the create and the last move if they are below `stamp`, since neither then follows the write of `stamp`.
    /// A `set` or an `add` from a slow clock can follow a write and have a lower stamp, and so can a move that has carried it.
    fn remove_arrivals(&mut self, data: &SlotData<'_>, stamp: Stamp) {
        let has_carried =
            |key: Stamp| data.content.fields.iter().any(|field| (field.stamp, field.arrival) == (stamp, key));
        let last_move = data.location().map(|key| key.stamp).filter(|key| !has_carried(*key));
        let arrivals = last_move.into_iter().chain([data.content.created]);
        for arrival in arrivals.filter(|arrival| *arrival < stamp) {
            self.stamps.retain(|(other, _)| *other != arrival);
        }
    }
}
